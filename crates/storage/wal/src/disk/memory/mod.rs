//! A disk in memory that fails on demand, the same way for the same seed.

mod handle;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_types::BrokerId;

use self::handle::{Handle, OpenFile};
use crate::{Disk, DiskFile, Inode};

const SECTOR: usize = 512;

/// A handle: its clones are the same disk. Drop the [`Log`](crate::Log) before a fault that stands
/// for the end of its process.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<MemoryDiskState>>);

/// The files at one moment, as a backup would hold them: without the mark.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, FileContents>);

#[derive(Clone, Default)]
struct FileContents {
    bytes: Vec<u8>,
    /// What each sector held before a write that was never synced.
    unsynced: BTreeMap<usize, Vec<u8>>,
    /// The sectors that cannot be read until they are written again.
    unreadable: BTreeSet<usize>,
}

struct MemoryDiskState {
    files: BTreeMap<String, FileContents>,
    open: BTreeMap<String, Weak<OpenFile>>,
    last_inode: u64,
    marks: BTreeMap<BrokerId, Vec<u8>>,
    rng: StdRng,
    changes_until_crash: Option<u64>,
    crashed: bool,
    fail_next_sync: bool,
    reads_fail: bool,
    failing_reads: Range<u64>,
    full: bool,
    sees_only_holes: bool,
    size: u64,
    reads: u64,
    bytes_read: u64,
    bytes_written: u64,
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(MemoryDiskState {
            files: BTreeMap::new(),
            open: BTreeMap::new(),
            last_inode: 0,
            marks: BTreeMap::new(),
            rng: StdRng::seed_from_u64(seed),
            changes_until_crash: None,
            crashed: false,
            fail_next_sync: false,
            reads_fail: false,
            failing_reads: 0..0,
            full: false,
            sees_only_holes: false,
            size: u64::MAX,
            reads: 0,
            bytes_read: 0,
            bytes_written: 0,
        })))
    }

    /// Lets this many more changes through (a `Log::write` is usually two: the write and the mark).
    /// The process dies in the middle of the next, and all else fails until [`Self::restart`] or
    /// [`Self::power_loss`].
    pub fn crash_after(&self, changes: u64) {
        self.state().changes_until_crash = Some(changes);
    }

    /// Like a file system with a bug in `SEEK_DATA`, it will call every file blank.
    pub fn see_only_holes(&self) {
        self.state().sees_only_holes = true;
    }

    pub fn has_crashed(&self) -> bool {
        self.state().crashed
    }

    /// A new process on the same machine: it sees the mark, and writes that were never synced.
    pub fn restart(&self) {
        let mut state = self.state();
        state.changes_until_crash = None;
        state.crashed = false;
    }

    /// Each unsynced sector is kept, lost or garbled, and the mark is gone.
    pub fn power_loss(&self) {
        self.restart();
        let MemoryDiskState { files, marks, rng, .. } = &mut *self.state();
        marks.clear();
        files.values_mut().for_each(|file| file.tear(rng));
    }

    /// Another disk with the same files and the same mark, on which no fault is waiting.
    pub fn duplicate(&self) -> Self {
        let (copy, state) = (Self::new(0), self.state());
        copy.state().files = state.files.clone();
        copy.state().marks = state.marks.clone();
        copy
    }

    pub fn image(&self) -> DiskImage {
        DiskImage(self.state().files.clone())
    }

    /// Leaves the mark as it is.
    pub fn roll_back(&self, image: &DiskImage) {
        self.state().files = image.0.clone();
    }

    /// Leaves the mark as it is.
    pub fn wipe(&self) {
        self.files().iter().for_each(|(name, _)| self.remove_file(name));
    }

    /// Each disk goes to the other's machine, and leaves its mark behind.
    pub fn swap_files(&self, other: &Self) {
        std::mem::swap(&mut self.state().files, &mut other.state().files);
    }

    pub fn swap_marks(&self, other: &Self) {
        std::mem::swap(&mut self.state().marks, &mut other.state().marks);
    }

    /// Each file's name and size.
    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.state();
        state.files.iter().map(|(name, file)| (name.clone(), file.bytes.len() as u64)).collect()
    }

    /// The file and the byte at which `needle` first occurs, so that a test can aim its damage.
    pub fn find(&self, needle: &[u8]) -> Option<(String, u64)> {
        self.state().files.iter().find_map(|(name, file)| {
            let at = file.bytes.windows(needle.len()).position(|window| window == needle)?;
            Some((name.clone(), at as u64))
        })
    }

    /// Flips one bit of the byte at `at`, if there is one.
    pub fn flip_bit(&self, name: &str, at: u64) {
        let MemoryDiskState { files, rng, .. } = &mut *self.state();
        if let Some(byte) = files.get_mut(name).and_then(|file| file.bytes.get_mut(at as usize)) {
            *byte ^= 1 << rng.random_range(0..8);
        }
    }

    /// Any read of the sector around `at` fails with EIO, until that sector is written again.
    pub fn spoil_sector(&self, name: &str, at: u64) {
        if let Some(file) = self.state().files.get_mut(name) {
            file.unreadable.insert(at as usize / SECTOR * SECTOR);
        }
    }

    /// The spoiled sectors can be read again, and hold what they did.
    pub fn mend_sectors(&self) {
        self.state().files.values_mut().for_each(|file| file.unreadable.clear());
    }

    pub fn truncate_file(&self, name: &str, size: u64) {
        if let Some(file) = self.state().files.get_mut(name) {
            file.bytes.truncate(size as usize);
        }
    }

    pub fn remove_file(&self, name: &str) {
        self.state().remove(name);
    }

    /// Meanwhile every read fails with EIO. Writes go on, and no byte is harmed.
    pub fn set_reads_fail(&self, fail: bool) {
        self.state().reads_fail = fail;
    }

    /// Likewise for some of the reads to come, of which the next is 0.
    pub fn fail_reads(&self, which: Range<u64>) {
        let mut state = self.state();
        state.failing_reads = state.reads + which.start..state.reads + which.end;
    }

    pub fn reads_fail(&self) -> bool {
        self.state().reads_fail
    }

    /// The next write is torn, and reports that its sync failed.
    pub fn fail_next_sync(&self) {
        self.state().fail_next_sync = true;
    }

    /// Calls off a crash or a failed sync that has not happened yet.
    pub fn disarm(&self) {
        let mut state = self.state();
        state.changes_until_crash = None;
        state.fail_next_sync = false;
    }

    /// While someone else has filled the disk, no file can be made or lengthened.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// What its files may come to. Those that are there already stay.
    pub fn set_size(&self, bytes: u64) {
        self.state().size = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    pub fn reads(&self) -> u64 {
        self.state().reads
    }

    pub fn bytes_read(&self) -> u64 {
        self.state().bytes_read
    }

    pub fn bytes_written(&self) -> u64 {
        self.state().bytes_written
    }

    fn state(&self) -> MutexGuard<'_, MemoryDiskState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn alive(&self) -> io::Result<MutexGuard<'_, MemoryDiskState>> {
        let state = self.state();
        if state.crashed { Err(crash()) } else { Ok(state) }
    }

    /// Makes a change, which is told whether the process dies before it is complete.
    fn change(
        &self,
        make: impl FnOnce(&mut MemoryDiskState, bool) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut state = self.alive()?;
        let dies = state.changes_until_crash == Some(0);
        state.changes_until_crash = state.changes_until_crash.and_then(|left| left.checked_sub(1));
        state.crashed = dies;
        make(&mut state, dies)?;
        if dies { Err(crash()) } else { Ok(()) }
    }

    fn handle(&self, name: &str) -> Arc<dyn DiskFile> {
        let file = self.state().open(name);
        Arc::new(Handle { disk: self.clone(), name: name.to_owned(), file })
    }
}

impl MemoryDiskState {
    fn open(&mut self, name: &str) -> Arc<OpenFile> {
        self.open.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            self.last_inode += 1;
            let inode = Inode { device: 0, number: self.last_inode };
            let file = Arc::new(OpenFile { inode, removed: Mutex::default() });
            self.open.insert(name.to_owned(), Arc::downgrade(&file));
            file
        })
    }

    /// False if there is no such file.
    fn remove(&mut self, name: &str) -> bool {
        let Some(contents) = self.files.remove(name) else { return false };
        if let Some(file) = self.open.remove(name).and_then(|file| file.upgrade()) {
            *file.removed.lock().expect("nothing panics under it") = Some(contents);
        }
        true
    }

    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        if self.full { 0 } else { self.size.saturating_sub(self.used_bytes()) }
    }
}

fn crash() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "the process has crashed")
}

impl FileContents {
    fn tear(&mut self, rng: &mut StdRng) {
        let kept = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        for (at, old) in std::mem::take(&mut self.unsynced) {
            match self.bytes.get_mut(at..at + SECTOR) {
                Some(_) if rng.random_bool(kept) => {}
                Some(sector) if rng.random_bool(0.1) => rng.fill(sector),
                Some(sector) => sector.copy_from_slice(&old),
                None => {}
            }
        }
    }
}

impl Disk for MemoryDisk {
    fn location(&self) -> &str {
        "memory"
    }

    fn block_size(&self) -> usize {
        SECTOR
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.alive()?.files.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let exists = self.alive()?.files.contains_key(name);
        if exists { Ok(self.handle(name)) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    fn inode_of(&self, name: &str) -> io::Result<Option<Inode>> {
        let mut state = self.alive()?;
        Ok(state.files.contains_key(name).then(|| state.open(name).inode))
    }

    fn allocate(&self, name: &str, size: u64) -> io::Result<Arc<dyn DiskFile>> {
        self.change(|state, dies| {
            let free = state.free_bytes();
            let bytes = &mut state.files.entry(name.to_owned()).or_default().bytes;
            if bytes.len() < size as usize && !dies {
                if size - bytes.len() as u64 > free {
                    return Err(io::ErrorKind::StorageFull.into());
                }
                bytes.resize(size as usize, 0);
            }
            Ok(())
        })?;
        Ok(self.handle(name))
    }

    fn free_bytes(&self) -> u64 {
        self.state().free_bytes()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(
            |state, _| {
                if state.remove(name) { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
            },
        )
    }

    fn load_mark(&self, broker: BrokerId) -> io::Result<Vec<u8>> {
        Ok(self.alive()?.marks.get(&broker).cloned().unwrap_or_default())
    }

    fn store_mark(&self, broker: BrokerId, mark: &[u8]) -> io::Result<()> {
        self.change(|state, dies| {
            if !dies || state.rng.random() {
                state.marks.insert(broker, mark.to_vec());
            }
            Ok(())
        })
    }
}
