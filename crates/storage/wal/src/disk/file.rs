//! The real disk: a locked directory, and a mark in `/dev/shm`.

#![expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, IoSlice, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::io::Errno;
use weir_types::{BrokerId, crc32c};

use super::errands::Errands;
#[cfg(target_os = "linux")]
use super::mark_file::erase_if_of_another_boot;
use super::mark_file::open_own_file;
use super::mark_witness::MarkWitness;
use super::read_queue::{QueuedFile, ReadQueue};
use super::reserving::{BLOCK, reserve};
use crate::{Disk, DiskFile, Inode, LogError};

const LARGEST_MARK: u64 = 1 << 20;

pub struct FileDisk {
    folder: DataDir,
    location: String,
    foreseen: Mutex<Option<Foreseen>>,
    mark_dir: PathBuf,
    /// Tells its mark from that of a broker with the same id and path in another container.
    cluster: String,
    mark: OnceLock<Option<File>>,
    /// The last one could not be stored.
    lacks_mark: AtomicBool,
    /// Only for a mark that could be rolled back with the log.
    witness: OnceLock<MarkWitness>,
    reads: Arc<ReadQueue>,
    errands: Mutex<Errands>,
    most_segments: Option<usize>,
}

#[derive(Clone)]
struct DataDir {
    path: PathBuf,
    /// Holds the lock. It is on the directory itself, which has no lock file to delete by mistake.
    directory: Arc<File>,
}

/// A file that another thread is allocating.
struct Foreseen {
    name: String,
    size: u64,
    file: JoinHandle<io::Result<File>>,
}

impl FileDisk {
    /// Creates `dir` if need be, and locks it. `mark_dir` must be in memory, so that a reboot
    /// empties it; the default is `/dev/shm`. Where it is missing, every start is a full rejoin.
    pub fn open(dir: &Path, mark_dir: Option<&Path>) -> Result<Self, LogError> {
        let location = dir.display().to_string();
        let failed = |source| LogError::io("open the log", &location, source);
        fs::create_dir_all(dir).map_err(failed)?;
        let path = dir.canonicalize().map_err(failed)?;
        let directory = File::open(&path).map_err(failed)?;
        match directory.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(LogError::Locked { dir: location }),
            Err(TryLockError::Error(source)) => return Err(failed(source)),
        }
        // A name is durable only once its directory is, and the last process may have died first.
        directory.sync_all().map_err(failed)?;
        for parent in path.ancestors().skip(1).filter_map(|parent| File::open(parent).ok()) {
            // One that cannot be synced, such as a read-only root, was not just made by us.
            let _ = parent.sync_all();
        }
        let mark_dir = mark_dir.unwrap_or(Path::new("/dev/shm")).to_owned();
        let folder = DataDir { path, directory: directory.into() };
        let (foreseen, cluster, mark, lacks_mark, witness, reads, most_segments) =
            Default::default();
        Ok(Self {
            folder,
            location,
            foreseen,
            mark_dir,
            cluster,
            mark,
            lacks_mark,
            witness,
            reads,
            errands: Mutex::default(),
            most_segments,
        })
    }

    /// `cluster` is any text that no other cluster on this machine has.
    pub fn of_cluster(mut self, cluster: String) -> Self {
        self.cluster = cluster;
        self
    }

    /// Each segment is an open file.
    pub fn with_most_segments(mut self, most: usize) -> Self {
        self.most_segments = Some(most);
        self
    }

    /// Where this directory's mark is kept, for whoever deletes the directory for good.
    pub fn mark_path(&self, broker: BrokerId) -> PathBuf {
        let path =
            [self.folder.path.as_os_str().as_encoded_bytes(), self.cluster.as_bytes()].join(&0);
        let reversed: Vec<u8> = path.iter().rev().copied().collect();
        let name = format!("weir-{broker}-{:08x}{:08x}.mark", crc32c(&path), crc32c(&reversed));
        self.mark_dir.join(name)
    }

    fn mark_file(&self, broker: BrokerId) -> Option<&File> {
        let open = || {
            let path = self.mark_path(broker);
            open_own_file(&path)
                .and_then(|mark| self.erase_if_stale(&mark, &path).map(|()| mark))
                .inspect_err(|error| {
                    let path = path.display();
                    tracing::warn!(%path, %error, "no mark can be kept: each start will rejoin");
                })
                .ok()
        };
        self.mark.get_or_init(open).as_ref()
    }

    #[cfg(target_os = "linux")]
    fn erase_if_stale(&self, mark: &File, path: &Path) -> io::Result<()> {
        const TMPFS_MAGIC: u32 = 0x0102_1994;
        let is_in_memory = rustix::fs::fstatfs(mark)?.f_type as u32 == TMPFS_MAGIC;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let note = path.with_file_name(format!("boot-of-{name}"));
        // An older build keeps neither a note nor a witness.
        let had_note = note.exists();
        if had_note || !is_in_memory {
            erase_if_of_another_boot(mark, &note)?;
        }
        if !is_in_memory || mark.inode()?.device == self.folder.directory.inode()?.device {
            let file = open_own_file(&MarkWitness::path_for(path))?;
            let _ = self.witness.set(MarkWitness::check(file, mark, path, !had_note)?);
        }
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    fn erase_if_stale(&self, _: &File, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn opened(&self, file: File) -> Arc<dyn DiskFile> {
        let (inode, position) = Default::default();
        Arc::new(QueuedFile { file, queue: self.reads.clone(), inode, position })
    }

    /// Waits for the foreseen file, if there is one.
    fn take_foreseen(&self) -> Option<(String, u64, File)> {
        let Foreseen { name, size, file } = self.foreseen.lock().ok()?.take()?;
        Some((name, size, file.join().ok()?.ok()?))
    }
}

impl Drop for FileDisk {
    fn drop(&mut self) {
        // Its thread shares the lock.
        self.take_foreseen();
    }
}

impl DataDir {
    fn allocate(&self, name: &str, size: u64) -> io::Result<File> {
        let file = self.open_file(name, true)?;
        reserve(&file, size)?;
        file.sync_all()?;
        self.directory.sync_all()?;
        Ok(file)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        self.directory.sync_all()
    }

    /// Past the page cache, where the file system allows it. Each write is durable either way.
    fn open_file(&self, name: &str, create: bool) -> io::Result<File> {
        let open = |flags: OFlags| {
            let mut options = OpenOptions::new();
            // Other local users have no right to the records.
            options.mode(0o600);
            options.read(true).write(true).create(create).custom_flags(flags.bits() as i32);
            options.open(self.path.join(name))
        };
        open(DURABLE | DIRECT).or_else(|error| {
            let unsupported = Errno::from_io_error(&error) == Some(Errno::INVAL);
            if unsupported { open(DURABLE) } else { Err(error) }
        })
    }
}

#[cfg(target_os = "linux")]
const DIRECT: OFlags = OFlags::DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT: OFlags = OFlags::empty();

/// Only on Linux does `O_DSYNC` flush the drive's own cache. Elsewhere each write is then synced.
#[cfg(target_os = "linux")]
const DURABLE: OFlags = OFlags::DSYNC;
#[cfg(not(target_os = "linux"))]
const DURABLE: OFlags = OFlags::empty();

impl Disk for FileDisk {
    fn location(&self) -> &str {
        &self.location
    }

    fn block_size(&self) -> usize {
        BLOCK
    }

    fn first_aligned(&self, bytes: &[u8]) -> usize {
        bytes.as_ptr().align_offset(BLOCK)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.folder.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.opened(self.folder.open_file(name, false)?))
    }

    fn inode_of(&self, name: &str) -> io::Result<Option<Inode>> {
        let DataDir { path, directory } = &self.folder;
        match inode_at(&path.join(name)) {
            Ok(found) => Ok(Some(found)),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            Err(_) if inode(&fs::metadata(path)?) == directory.inode()? => Ok(None),
            Err(_) => Err(io::Error::other("another directory has taken its place")),
        }
    }

    fn allocate(&self, name: &str, size: u64) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.opened(match self.take_foreseen() {
            Some((foreseen, its_size, file)) if foreseen == name && its_size == size => file,
            _ => self.folder.allocate(name, size)?,
        }))
    }

    fn foresee(&self, name: &str, size: u64) {
        let (folder, its_name) = (self.folder.clone(), name.to_owned());
        // A disk that fills part of the way leaves a short file, which no start could lengthen.
        let file = std::thread::Builder::new().spawn(move || {
            folder.allocate(&its_name, size).inspect_err(|_| drop(folder.remove(&its_name)))
        });
        if let (Ok(file), Ok(mut foreseen)) = (file, self.foreseen.lock()) {
            *foreseen = Some(Foreseen { name: name.into(), size, file });
        }
    }

    fn free_bytes(&self) -> u64 {
        // Where it cannot say, the log finds out when an allocation fails.
        let told = rustix::fs::fstatvfs(&*self.folder.directory).ok().filter(|it| it.f_blocks > 0);
        told.map_or(u64::MAX, |told| told.f_bavail.saturating_mul(told.f_frsize))
    }

    fn size_bytes(&self) -> u64 {
        let told = rustix::fs::fstatvfs(&*self.folder.directory).ok().filter(|it| it.f_blocks > 0);
        told.map_or(u64::MAX, |told| told.f_blocks.saturating_mul(told.f_frsize))
    }

    fn most_segments(&self) -> usize {
        self.most_segments.unwrap_or(usize::MAX)
    }

    fn read_unless_hung(&self, reads: Box<dyn FnOnce() + Send>) {
        self.errands.lock().unwrap_or_else(PoisonError::into_inner).run(reads);
    }

    fn wait_for_space(&self) -> bool {
        std::thread::sleep(Duration::from_millis(200));
        true
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        // It would lie beyond a gap, which the next start would have to find the space to fill.
        if let Some((foreseen, ..)) = self.take_foreseen().filter(|(it, ..)| it != name) {
            self.folder.remove(&foreseen)?;
        }
        self.folder.remove(name)
    }

    fn load_mark(&self, broker: BrokerId) -> io::Result<Vec<u8>> {
        let mut mark = Vec::new();
        if let Some(mut file) = self.mark_file(broker) {
            file.rewind()?;
            file.take(LARGEST_MARK).read_to_end(&mut mark)?;
        }
        Ok(mark)
    }

    fn store_mark(&self, broker: BrokerId, mark: &[u8]) -> io::Result<()> {
        // A signal does not interrupt the copy into one page, which holds about 100 replicas. A
        // longer mark that is torn fails its checksum, and the start that follows is a rejoin.
        let Some(file) = self.mark_file(broker) else { return Ok(()) };
        let store = |bytes: &[u8]| match self.witness.get() {
            Some(witness) => witness.store(file, bytes),
            None => file.write_all_at(bytes, 0),
        };
        let stored = store(mark);
        let has_failed_before = self.lacks_mark.swap(stored.is_err(), Ordering::Relaxed);
        // Only its first page is reserved. No mark is safe, but an old one would vouch for an old disk.
        stored.or_else(|error| {
            let path = self.mark_path(broker).display().to_string();
            if !has_failed_before {
                tracing::warn!(path, %error, "the mark cannot be stored: until it can, a start will rejoin");
            }
            store(&[0; 8]).map_err(|error| io::Error::other(format!("{path}: {error}")))
        })
    }
}

/// It asks for no times. Once those have been looked at, Linux gives the file new ones at its next write,
/// and that is a change for the file system's journal.
fn inode_at(path: &Path) -> io::Result<Inode> {
    #[cfg(target_os = "linux")]
    if let Ok(found) = {
        use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
        statx(CWD, path, AtFlags::empty(), StatxFlags::INO)
    } {
        let device = rustix::fs::makedev(found.stx_dev_major, found.stx_dev_minor);
        return Ok(Inode { device, number: found.stx_ino });
    }
    Ok(inode(&fs::metadata(path)?))
}

fn inode(metadata: &fs::Metadata) -> Inode {
    Inode { device: metadata.dev(), number: metadata.ino() }
}

impl DiskFile for File {
    fn inode(&self) -> io::Result<Inode> {
        Ok(inode(&self.metadata()?))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    /// Space that is only reserved counts as a hole. A file system that cannot tell says "data".
    fn is_blank(&self) -> bool {
        rustix::fs::seek(self, rustix::fs::SeekFrom::Data(0)) == Err(Errno::NXIO)
    }

    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut filled = 0;
        while filled < buffer.len() && filled % BLOCK == 0 {
            match FileExt::read_at(self, &mut buffer[filled..], at + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        buffer[filled..].fill(0);
        Ok(())
    }

    fn write_at(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, at)?;
        if DURABLE.is_empty() { self.sync_data() } else { Ok(()) }
    }

    /// The standard library has no `pwritev`. `QueuedFile` guards the file's position.
    fn write_pieces_at(&self, at: u64, mut pieces: &mut [IoSlice]) -> io::Result<()> {
        let mut file = self;
        file.seek(SeekFrom::Start(at))?;
        while !pieces.is_empty() {
            match file.write_vectored(pieces) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => IoSlice::advance_slices(&mut pieces, written),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        if DURABLE.is_empty() { self.sync_data() } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_all()?;
        // Pages whose write failed stay in the cache, marked clean, and would read as if written.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }

    fn forget_cached(&self) {
        // Only a file system that refuses direct reads has anything cached. This is a hint.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_refuses_direct_writes_is_still_opened_for_synced_ones() {
        let dir = tempfile::tempdir().unwrap();
        // The system refuses this device `O_DIRECT` with the same error as such a file system.
        std::os::unix::fs::symlink("/dev/null", dir.path().join("segment")).unwrap();
        let disk = FileDisk::open(dir.path(), Some(dir.path())).unwrap();
        for create in [false, true] {
            let file = disk.folder.open_file("segment", create).unwrap();
            let flags = rustix::fs::fcntl_getfl(&file).unwrap();
            assert_eq!(flags & (OFlags::DSYNC | OFlags::DIRECT), OFlags::DSYNC);
        }
    }
}
