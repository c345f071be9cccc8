//! Reads that fail, and reads under which the log changes.

use std::io;
use std::sync::Mutex;

use weir_log::{Damage, ReadError};
use weir_wal::{Disk, DiskFile, LogError, LogMemory};

use super::*;

/// Is called before each read of a segment, with its length, and may fail it.
type Hook = Box<dyn FnMut(usize) -> io::Result<()> + Send>;

#[derive(Clone)]
struct HookedDisk {
    disk: MemoryDisk,
    hook: Arc<Mutex<Option<Hook>>>,
}

struct HookedFile(Arc<dyn DiskFile>, HookedDisk);

impl HookedDisk {
    fn new(disk: &MemoryDisk) -> Self {
        Self { disk: disk.clone(), hook: Arc::default() }
    }

    fn open_log(&self, capacity: u64) -> Result<(Log, BTreeMap<LogId, Recovered>), LogError> {
        Log::open(Arc::new(self.clone()), config(capacity))
    }

    fn before_reads(&self, hook: impl FnMut(usize) -> io::Result<()> + Send + 'static) {
        *self.hook.lock().unwrap() = Some(Box::new(hook));
    }

    /// As another thread might, after the reader has looked its bytes up.
    fn before_next_read(&self, work: impl FnOnce() + Send + 'static) {
        let mut work = Some(work);
        self.before_reads(move |_| {
            work.take().into_iter().for_each(|work| work());
            Ok(())
        });
    }

    fn hooked(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        if name.starts_with("segment") { Arc::new(HookedFile(file, self.clone())) } else { file }
    }
}

impl Disk for HookedDisk {
    fn location(&self) -> &str {
        self.disk.location()
    }
    fn block_size(&self) -> usize {
        self.disk.block_size()
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.hooked(name, self.disk.open(name)?))
    }
    fn allocate(&self, name: &str, size: u64) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.hooked(name, self.disk.allocate(name, size)?))
    }
    fn inode_of(&self, name: &str) -> io::Result<Option<weir_wal::Inode>> {
        self.disk.inode_of(name)
    }
    fn free_bytes(&self) -> u64 {
        self.disk.free_bytes()
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }
    fn load_mark(&self, broker: BrokerId) -> io::Result<Vec<u8>> {
        self.disk.load_mark(broker)
    }
    fn store_mark(&self, broker: BrokerId, mark: &[u8]) -> io::Result<()> {
        self.disk.store_mark(broker, mark)
    }
}

impl DiskFile for HookedFile {
    fn inode(&self) -> io::Result<weir_wal::Inode> {
        self.0.inode()
    }
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        // Taken out, since the hook may read too.
        let hook = self.1.hook.lock().unwrap().take();
        if let Some(mut hook) = hook {
            let outcome = hook(buffer.len());
            *self.1.hook.lock().unwrap() = Some(hook);
            outcome?;
        }
        self.0.read_at(at, buffer)
    }
    fn write_at(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(at, bytes)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

const EIO: i32 = 5;
const ENOMEM: i32 = 12;

/// A has entries 1 to 20.
fn hooked(capacity: u64) -> (HookedDisk, Log) {
    let disk = HookedDisk::new(&MemoryDisk::new(0));
    let (mut log, _) = disk.open_log(capacity).unwrap();
    seed(&mut log);
    append(&mut log, A, 1, 1..=20, 10);
    (disk, log)
}

#[test]
fn a_disk_that_has_gone_away_is_not_taken_for_an_empty_or_a_damaged_one() {
    let capacity = 64 << 20;
    let (disk, _) = hooked(capacity);
    // The error of every read that is longer than a block, and that of the others.
    for (long, short) in [(EIO, Some(EIO)), (EIO, Some(ENOMEM)), (ENOMEM, None)] {
        disk.before_reads(move |len| {
            let error = if len > 512 { Some(long) } else { short };
            error.map_or(Ok(()), |error| Err(io::Error::from_raw_os_error(error)))
        });
        let written = disk.disk.bytes_written();
        assert!(matches!(disk.open_log(capacity), Err(LogError::Io { .. })), "{long} {short:?}");
        assert_eq!(disk.disk.bytes_written(), written);
    }
    disk.before_reads(|_| Ok(()));
    assert_eq!(read_all(&disk.open_log(capacity).unwrap().0, A, 1..=20), entries(A, 1, 1..=20, 10));
}

#[test]
fn only_a_bad_sector_reads_as_damage_at_start() {
    let (disk, _) = hooked(CAPACITY);
    let mut follows_a_long_read = false;
    // A long read meets a bad sector, and one of the short ones that then replace it something else.
    disk.before_reads(move |len| {
        match (std::mem::replace(&mut follows_a_long_read, len > 512), len > 512) {
            (_, true) => Err(io::Error::from_raw_os_error(EIO)),
            (true, false) => Err(io::Error::from_raw_os_error(ENOMEM)),
            (false, false) => Ok(()),
        }
    });
    assert!(matches!(disk.open_log(CAPACITY), Err(LogError::Io { .. })));
}

/// A replica that pins every segment has the log copy all that is live out of the first one, which is
/// then written over.
fn go_round(log: &mut Log) {
    let pinning = LogId::Shard(ShardId(2), Incarnation(0));
    log.write(&[(pinning, Change::Reset(checkpoint(0, 10)))]).unwrap();
    for index in 1..=600 {
        append(log, B, 1, index..=index, 2000);
        log.write(&[(B, Change::Truncate(checkpoint(index, 10)))]).unwrap();
        append(log, pinning, 1, index..=index, 100);
        tidy(log);
    }
}

#[test]
fn a_segment_that_is_written_over_under_a_read_is_no_damage() {
    for is_scrub in [false, true] {
        let (disk, mut log) = hooked(CAPACITY);
        let reader = log.reader();
        disk.before_next_read(move || go_round(&mut log));
        if is_scrub {
            assert_eq!(reader.scrub(A, LogIndex(1), 100).damage, Damage::default());
        } else {
            let read = reader.read(A, LogIndex(1), LogIndex(1), usize::MAX);
            assert_eq!(read, Ok(entries(A, 1, 1..=1, 10)));
        }
    }
}

#[test]
fn entries_that_are_dropped_under_a_read_are_gone_or_replaced_and_not_damaged() {
    let replacement = entries(A, 2, 1..=20, 30);
    for (change, expected) in [
        (Change::Truncate(checkpoint(20, 10)), Err(ReadError::Gone)),
        (Change::Truncate(checkpoint(15, 10)), Err(ReadError::Gone)),
        (Change::Discard(LogIndex(2)), Err(ReadError::Gone)),
        (Change::Append(replacement.clone()), Ok(replacement[4..5].to_vec())),
    ] {
        for is_scrub in [false, true] {
            let (disk, mut log) = hooked(CAPACITY);
            let (reader, change) = (log.reader(), change.clone());
            disk.before_next_read(move || {
                log.write(&[(A, change)]).unwrap();
                go_round(&mut log);
            });
            if is_scrub {
                let step = reader.scrub(A, LogIndex(5), 1000);
                assert_eq!((step.damage, step.next), (Damage::default(), Some(LogIndex(5))));
            } else {
                assert_eq!(reader.read(A, LogIndex(5), LogIndex(5), usize::MAX), expected);
            }
        }
    }
}

/// Three replicas share each write, with entries of about the size that a busy broker has.
#[test]
fn a_replica_is_read_back_without_the_bytes_of_those_that_it_shares_the_disk_with() {
    const ENTRIES: u64 = 300;
    let disk = MemoryDisk::new(0);
    let (mut log, _) = Log::open(Arc::new(disk.clone()), config(2 << 30)).unwrap();
    let ids = [1, 2, 3].map(|shard| LogId::Shard(ShardId(shard), Incarnation(0)));
    log.write(&ids.map(|id| (id, Change::Reset(checkpoint(0, 10))))).unwrap();
    for index in 1..=ENTRIES {
        let size = 25_000 + index as usize * 7919 % 20_000;
        log.write(&ids.map(|id| (id, Change::Append(entries(id, 1, index..=index, size)))))
            .unwrap();
    }
    // As for a follower that is behind, and for a range.
    for piece in [256 << 10, 4 << 20] {
        let (before, reads_before, mut read) = (disk.bytes_read(), disk.reads(), Vec::new());
        while read.len() < ENTRIES as usize {
            let from = LogIndex(read.len() as u64 + 1);
            read.extend(log.reader().read(ids[1], from, LogIndex(ENTRIES), piece).unwrap());
        }
        let needed: usize = read.iter().map(|entry| entry.data.len()).sum();
        let ratio = (disk.bytes_read() - before) as f64 / needed as f64;
        assert!(ratio < 1.05, "{ratio} bytes were read for each, in pieces of {piece}");
        // No two of its entries lie together, so it cannot take fewer than one each.
        let reads = disk.reads() - reads_before;
        assert!(reads <= ENTRIES * 21 / 20, "it took {reads} reads, in pieces of {piece}");
    }
}

#[test]
fn recovery_hands_over_the_newest_entries_that_it_has_memory_for() {
    let (disk, mut log) = seeded();
    append(&mut log, B, 1, 1..=10, 1000);
    drop(log);
    // Each start begins a live range.
    append(&mut open(&disk).0, B, 1, 11..=20, 1000);
    for (memory, first) in [(0, 21), (5500, 16), (15_500, 6), (1 << 20, 1)] {
        let memory = LogMemory { newest_entries: memory, ..LogMemory::default() };
        let config = LogConfig { memory, ..config(CAPACITY) };
        let (_, recovered) = Log::open(Arc::new(disk.clone()), config).unwrap();
        assert_eq!(recovered[&B].newest_entries, entries(B, 1, first..=20, 1000));
    }
}
