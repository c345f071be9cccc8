//! Rules that only an odd size, a failing call or a hostile record puts to use.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;

use weir_log::Standing;
use weir_wal::{Disk, DiskFile, FileDisk, LogError};

use super::*;

const ENTRY_HEADER: usize = 23;
const BLOCK: usize = 4096;

fn open_with(disk: &MemoryDisk, capacity: u64) -> (Log, BTreeMap<LogId, Recovered>) {
    Log::open(Arc::new(disk.clone()), config(capacity)).unwrap()
}

#[test]
fn a_log_whose_capacity_is_no_round_number_is_found_again() {
    let disk = MemoryDisk::new(0);
    seed(&mut open_with(&disk, CAPACITY + 7777).0);
    assert_eq!(open_with(&disk, CAPACITY + 7777).1[&A].standing, Standing::Current);
}

#[test]
fn a_part_of_a_checkpoint_may_be_larger_than_a_segment() {
    let (disk, mut log) = seeded();
    let large = checkpoint(9, 40_000);
    for change in parts_of(&large, 20_000).into_iter().chain([Change::Reset(large.clone())]) {
        log.write(&[(A, change)]).unwrap();
    }
    assert!(open(&disk).1[&A].checkpoint == large);
}

/// If a client could work a header out, its record could pass for an entry after damage.
#[test]
fn one_entry_has_a_different_header_in_each_log() {
    let headers = [seeded(), seeded()].map(|(disk, mut log)| {
        append(&mut log, A, 1, 1..=1, 100);
        let (name, at) = disk.find(label(A, 1, 1).as_bytes()).unwrap();
        let mut start = vec![0; (at as usize).next_multiple_of(BLOCK)];
        disk.open(&name).unwrap().read_at(0, &mut start).unwrap();
        start[at as usize - ENTRY_HEADER..at as usize].to_vec()
    });
    assert_ne!(headers[0], headers[1]);
}

#[test]
fn the_scrubber_checks_the_header_of_a_frame_that_has_no_neighbour() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=1, 100);
    let is_intact = || log.reader().scrub(A, LogIndex(1), 1000).damage.is_empty();
    assert!(is_intact());
    let (name, at) = disk.find(label(A, 1, 1).as_bytes()).unwrap();
    disk.flip_bit(&name, at - ENTRY_HEADER as u64 - 20);
    assert!(!is_intact());
}

/// Votes are in the manifest alone, so a segment with nothing live in it may hold the only copy.
#[test]
fn the_segment_with_the_newest_manifest_is_neither_written_over_nor_given_up() {
    let (disk, mut log) = seeded();
    append(&mut log, B, 1, 1..=300, 2000);
    log.write(&[(B, Change::Remove)]).unwrap();
    let (mut log, _) = open_with(&disk, CAPACITY / 4);
    for term in 1..200 {
        log.write(&[(A, vote(term))]).unwrap();
        tidy(&mut log);
    }
    let found = &open_with(&disk, CAPACITY / 4).1[&A];
    assert_eq!((found.vote.term, found.standing), (Term(199), Standing::Current));
}

#[test]
fn a_manifest_that_grows_much_in_one_write_still_fits_it() {
    for size in (0..16_000).step_by(250) {
        let (disk, mut log) = seeded();
        let shards = (2..60).map(|shard| LogId::Shard(ShardId(shard), Incarnation(0)));
        let entries = (A, Change::Append(entries(A, 1, 1..=1, size)));
        let votes = shards.map(|id| (id, vote(9)));
        log.write(&Vec::from_iter([entries].into_iter().chain(votes))).unwrap();
        assert_eq!(open(&disk).1[&A].last, position(1, 1));
    }
}

#[test]
fn a_large_membership_fits_the_manifest_of_its_write() {
    let (disk, mut log) = seeded();
    let mut membership = entries(A, 1, 1..=1, 1000);
    membership[0].kind = EntryKind::Membership;
    log.write(&[(A, Change::Append(membership.clone()))]).unwrap();
    assert_eq!(open(&disk).1[&A].membership_entries, membership);
}

type Meanwhile = Box<dyn Fn(&MemoryDisk) + Send>;

/// A disk on which time passes, as on a real one, so that the log may wait for a fault to end.
struct Patient {
    disk: MemoryDisk,
    has_waited: AtomicBool,
    /// The next file to be lengthened is deleted just before.
    deletes: AtomicBool,
    /// What else happens while the log waits.
    meanwhile: Mutex<Option<Meanwhile>>,
}

fn open_patiently(disk: &MemoryDisk) -> (Arc<Patient>, Log) {
    open_patiently_with(disk, CAPACITY)
}

fn open_patiently_with(disk: &MemoryDisk, capacity: u64) -> (Arc<Patient>, Log) {
    let (has_waited, deletes, meanwhile) = Default::default();
    let patient = Arc::new(Patient { disk: disk.clone(), has_waited, deletes, meanwhile });
    (patient.clone(), Log::open(patient, config(capacity)).unwrap().0)
}

impl Disk for Patient {
    fn wait_for_space(&self) -> bool {
        self.disk.set_full(false);
        self.disk.set_reads_fail(false);
        self.meanwhile.lock().unwrap().take().inspect(|it| it(&self.disk));
        !self.has_waited.swap(true, Ordering::Relaxed)
    }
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
        self.disk.open(name)
    }
    fn allocate(&self, name: &str, size: u64) -> io::Result<Arc<dyn DiskFile>> {
        if self.disk.inode_of(name)?.is_some() && self.deletes.swap(false, Ordering::Relaxed) {
            self.disk.remove_file(name);
        }
        self.disk.allocate(name, size)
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

#[test]
fn a_write_that_fails_other_than_for_space_is_not_tried_again() {
    let (disk, _) = seeded();
    let (_, mut log) = open_patiently(&disk);
    disk.fail_next_sync();
    assert!(matches!(log.write(&[(A, vote(2))]), Err(LogError::SyncFailed { .. })));
}

#[test]
fn files_that_are_deleted_from_a_full_disk_are_kept_until_there_is_room_for_them() {
    for spares_the_identity in [true, false] {
        let (disk, _) = seeded();
        let (_, mut log) = open_patiently(&disk);
        append(&mut log, A, 1, 1..=3, 600);
        disk.set_full(true);
        let is_spared = |name: &str| spares_the_identity && name.starts_with("identity");
        disk.files().iter().filter(|it| !is_spared(&it.0)).for_each(|it| disk.remove_file(&it.0));
        log.look_at_disk().unwrap();
        assert_eq!(read_all(&open(&disk).0, A, 1..=3), entries(A, 1, 1..=3, 600));
    }
}

#[test]
fn a_copy_that_is_deleted_while_it_is_made_is_made_again() {
    let (disk, _) = seeded();
    let (patient, mut log) = open_patiently(&disk);
    append(&mut log, A, 1, 1..=3, 600);
    disk.remove_file(&disk.find(label(A, 1, 3).as_bytes()).unwrap().0);
    patient.deletes.store(true, Ordering::Relaxed);
    log.look_at_disk().unwrap();
    assert!(!patient.deletes.load(Ordering::Relaxed));
    assert_eq!(read_all(&log, A, 1..=3), entries(A, 1, 1..=3, 600));
    assert_eq!(read_all(&open(&disk).0, A, 1..=3), entries(A, 1, 1..=3, 600));
}

#[test]
fn files_that_are_deleted_while_reads_fail_are_kept_until_they_can_be_read() {
    // Only in segments of over a MiB does a read that fails throughout come as an error.
    for capacity in [CAPACITY, 128 << 20] {
        let disk = MemoryDisk::new(0);
        let (_, mut log) = open_patiently_with(&disk, capacity);
        seed(&mut log);
        append(&mut log, A, 1, 1..=3, 600);
        disk.set_reads_fail(true);
        disk.files().iter().for_each(|(name, _)| disk.remove_file(name));
        append(&mut log, A, 1, 4..=4, 600);
        disk.set_reads_fail(false);
        let (_, log) = open_patiently_with(&disk, capacity);
        assert_eq!(read_all(&log, A, 1..=4), entries(A, 1, 1..=4, 600));
    }
}

#[test]
fn a_bad_sector_in_a_deleted_file_costs_only_what_lies_in_it() {
    let (disk, mut log) = seeded();
    (1..=60).for_each(|index| append(&mut log, A, 1, index..=index, 600));
    let (file, at) = disk.find(label(A, 1, 2).as_bytes()).unwrap();
    disk.spoil_sector(&file, at);
    disk.files().iter().for_each(|(name, _)| disk.remove_file(name));
    drop(log.look_at_disk());
    let (log, found) = open(&disk);
    assert!(!found[&A].damage.is_empty());
    assert_eq!(read_all(&log, A, 50..=60), entries(A, 1, 50..=60, 600));
    assert!((3..=60).all(|index| disk.find(label(A, 1, index).as_bytes()).is_some()));
}

#[test]
fn what_is_deleted_again_while_a_bad_sector_is_waited_for_is_put_back_again() {
    let (disk, _) = seeded();
    let (patient, mut log) = open_patiently(&disk);
    (1..=60).for_each(|index| append(&mut log, A, 1, index..=index, 600));
    let (file, at) = disk.find(label(A, 1, 2).as_bytes()).unwrap();
    disk.spoil_sector(&file, at);
    let delete_all = |disk: &MemoryDisk| disk.files().iter().for_each(|it| disk.remove_file(&it.0));
    delete_all(&disk);
    *patient.meanwhile.lock().unwrap() = Some(Box::new(delete_all));
    drop(log.look_at_disk());
    assert!(patient.has_waited.load(Ordering::Relaxed));
    assert!((3..=60).all(|index| disk.find(label(A, 1, index).as_bytes()).is_some()));
    assert_eq!(read_all(&open(&disk).0, A, 50..=60), entries(A, 1, 50..=60, 600));
}

#[test]
fn a_write_does_not_count_if_its_file_is_deleted_while_another_is_put_back() {
    let (disk, _) = seeded();
    let (patient, mut log) = open_patiently(&disk);
    append(&mut log, A, 1, 1..=3, 600);
    let (active, _) = disk.find(label(A, 1, 3).as_bytes()).unwrap();
    let (last, _) = disk.files().pop().unwrap();
    ["identity", &last].iter().for_each(|name| disk.remove_file(name));
    // The identity finds room, and the segment has to wait for some.
    let (identity_bytes, used) = (BLOCK as u64, disk.used_bytes());
    disk.set_size(used + identity_bytes);
    *patient.meanwhile.lock().unwrap() = Some(Box::new(move |disk| {
        disk.set_size(u64::MAX);
        disk.remove_file(&active);
    }));
    append(&mut log, A, 1, 4..=4, 600);
    assert!(patient.has_waited.load(Ordering::Relaxed));
    assert_eq!(read_all(&open(&disk).0, A, 1..=4), entries(A, 1, 1..=4, 600));
}

/// B's next entry, of which it keeps the last few, and one that pins its segment for A.
fn fragment(log: &mut Log, index: u64) -> Result<(), LogError> {
    log.write(&[
        (A, Change::Append(entries(A, 1, index..=index, 60))),
        (B, Change::Append(entries(B, 1, index..=index, 2000))),
    ])?;
    log.write(&[(B, Change::Truncate(checkpoint(index, 100)))])
}

#[test]
fn a_log_that_runs_out_of_room_while_reads_fail_waits_for_them() {
    let (disk, _) = seeded();
    let (patient, mut log) = open_patiently(&disk);
    disk.set_reads_fail(true);
    (1..=600).for_each(|index| fragment(&mut log, index).unwrap());
    assert!(patient.has_waited.load(Ordering::Relaxed));
    assert_eq!(read_all(&open(&disk).0, A, 1..=600), entries(A, 1, 1..=600, 60));
}

#[test]
fn a_log_that_ran_out_of_room_while_reads_failed_restarts_with_all_its_entries_and_with_room() {
    for first_failure in [1, 100, 400, 700] {
        let (disk, mut log) = seeded();
        (1..first_failure).for_each(|index| fragment(&mut log, index).unwrap());
        disk.set_reads_fail(true);
        let failed = |index| Some((index, fragment(&mut log, index).err()?));
        let (failed_at, error) = (first_failure..).find_map(failed).unwrap();
        assert!(matches!(error, LogError::Unreadable { .. }), "{error}");
        disk.set_reads_fail(false);
        let (mut log, found) = open(&disk);
        assert!(found.values().all(|it| it.standing == Standing::Current));
        let (kept, last) = (failed_at - 1, failed_at + 300);
        assert_eq!(read_all(&log, A, 1..=kept), entries(A, 1, 1..=kept, 60));
        let next = found[&B].last.index.0 + 1;
        (next..=last).for_each(|index| fragment(&mut log, index).unwrap());
    }
}

fn real_disk() -> (tempfile::TempDir, FileDisk) {
    let root = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(root.path(), Some(root.path())).unwrap();
    (root, disk)
}

#[test]
fn a_file_that_was_made_ahead_of_need_is_given_only_to_whoever_asks_for_just_that() {
    let (root, disk) = real_disk();
    for (foreseen, foreseen_size, name) in [("a", 8192, "b"), ("c", 4096, "c")] {
        disk.foresee(foreseen, foreseen_size);
        assert_eq!(disk.allocate(name, 8192).unwrap().size().unwrap(), 8192);
        assert!(root.path().join(name).exists());
    }
    disk.foresee("d", 4096);
    ["a", "b"].into_iter().for_each(|name| disk.remove(name).unwrap());
    assert_eq!(disk.list().unwrap(), ["c"]);
}

#[test]
fn what_lies_past_the_end_of_a_real_file_reads_as_zeros() {
    let (root, _) = real_disk();
    let path = root.path().join("short");
    std::fs::write(&path, [1; 2 * BLOCK]).unwrap();
    let mut read = vec![2; 2 * BLOCK];
    std::fs::File::open(path).unwrap().read_at(BLOCK as u64, &mut read).unwrap();
    assert!(read == [[1; BLOCK], [0; BLOCK]].concat());
}

/// This device refuses a sync, which shows that one was asked for.
#[cfg(target_os = "linux")]
#[test]
fn a_real_file_is_really_synced_and_its_errors_are_passed_on() {
    let device = std::fs::File::options().write(true).open("/dev/null").unwrap();
    assert!(device.sync().is_err());
    assert!(device.read_at(0, &mut [0; BLOCK]).is_err());
}

#[test]
fn a_file_system_that_calls_written_segments_blank_loses_no_entry() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=100, 2000);
    drop(log);
    disk.see_only_holes();
    assert_eq!(read_all(&open(&disk).0, A, 1..=100), entries(A, 1, 1..=100, 2000));
}
