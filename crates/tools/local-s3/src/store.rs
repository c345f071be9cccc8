//! Objects as plain files: `DIR/BUCKET/KEY` holds an object's bytes and nothing else.
//!
//! Invariant: the files are the only record, so one that is damaged or removed by hand is served
//! as it then is. A file gets its name in one step, after its bytes are on disk, and is shown
//! only once that name is on disk too.

use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use s3s::{S3Error, S3Result, s3_error};

use crate::listing::{self, unless_missing};
use crate::staging::Staged;
use crate::stats::{Counter, Counters, Stats};
use crate::trash::{self, Trash};

/// No bucket's name starts with a dot.
const STAGING: &str = ".staging";
const MAX_FILE_NAME_BYTES: usize = 255;
/// A process that was just killed holds its lock until its last write returns.
const WAIT_FOR_THE_LOCK: Duration = Duration::from_secs(5);

pub struct Store {
    root: PathBuf,
    /// Held to make, fill or remove a directory, so that none vanishes under a new object.
    directories: Mutex<()>,
    /// Files that may have their names already, but not on disk. One for each PUT.
    unsynced: Mutex<Vec<PathBuf>>,
    pub counters: Counters,
    trash: Trash,
    _lock: File,
}

/// A bucket and a key that together name a file inside the store. `s3s` has checked the bucket.
pub struct Location {
    bucket: PathBuf,
    file: PathBuf,
}

#[derive(Clone, Copy, PartialEq)]
pub enum PutMode {
    CreateOnly,
    Overwrite,
}

/// Why the store did not do something.
pub enum Refusal {
    NoSuchBucket,
    NoSuchKey,
    KeyExists,
    /// A file and a directory cannot share a name, so neither can the keys `a` and `a/b`.
    KeyClash,
    Disk(io::Error),
}

impl Store {
    pub fn open(root: &Path) -> io::Result<Self> {
        fs::create_dir_all(root.join(STAGING))?;
        let _lock = lock(&root.join(STAGING))?;
        for unfinished in fs::read_dir(root.join(STAGING))? {
            fs::remove_file(unfinished?.path())?;
        }
        let (directories, unsynced, counters) = Default::default();
        let trash = Trash::start()?;
        let store = Self { root: root.into(), directories, unsynced, counters, trash, _lock };
        store.create_bucket(crate::BUCKET)?;
        Ok(store)
    }

    /// Runs `work` on a thread that may wait for the disk.
    pub async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Refusal> + Send + 'static,
    ) -> S3Result<T> {
        let store = self.clone();
        let outcome = tokio::task::spawn_blocking(move || work(&store)).await;
        Ok(outcome.map_err(S3Error::internal_error)??)
    }

    pub fn create_bucket(&self, name: &str) -> io::Result<()> {
        fs::create_dir_all(self.root.join(name))?;
        sync_directory(&self.root)
    }

    pub fn bucket(&self, name: &str) -> Result<PathBuf, Refusal> {
        Some(self.root.join(name)).filter(|path| path.is_dir()).ok_or(Refusal::NoSuchBucket)
    }

    pub fn buckets(&self) -> io::Result<Vec<String>> {
        let names = listing::children(&self.root)?.into_iter();
        let directories = names.filter_map(|name| Some(name.strip_suffix('/')?.to_owned()));
        Ok(directories.filter(|name| !name.starts_with('.')).collect())
    }

    pub fn locate(&self, bucket: &str, key: &str) -> S3Result<Location> {
        let is_file_name = |part: &str| {
            !matches!(part, "" | "." | "..")
                && !part.contains('\0')
                && part.len() <= MAX_FILE_NAME_BYTES
        };
        if !key.split('/').all(is_file_name) {
            return Err(s3_error!(InvalidArgument, "each part of a key must be a valid file name"));
        }
        let bucket = self.root.join(bucket);
        Ok(Location { file: bucket.join(key), bucket })
    }

    pub fn stage(&self, expected_bytes: u64) -> io::Result<Staged> {
        Staged::create(&self.root.join(STAGING), expected_bytes)
    }

    /// Makes a staged file the object at `at`, durably.
    pub fn publish(
        &self,
        staged: Staged,
        at: &Location,
        mode: PutMode,
    ) -> Result<Metadata, Refusal> {
        let file = staged.sync()?;
        let metadata = file.as_file().metadata()?;
        at.require_bucket()?;
        let directories = self.lock_directories();
        let parent = at.make_directories()?;
        self.unsynced().push(at.file.clone());
        let outcome = match file.persist_noclobber(&at.file) {
            Ok(_) => Ok(metadata),
            Err(taken) if taken.error.kind() != ErrorKind::AlreadyExists => Err(taken.error.into()),
            Err(_) if at.file.is_dir() => Err(Refusal::KeyClash),
            Err(_) if mode == PutMode::CreateOnly => Err(Refusal::KeyExists),
            Err(taken) => {
                let replaced = taken.file.persist(&at.file).map_err(io::Error::from);
                self.counters.add(Counter::Overwrites, replaced.is_ok().into());
                replaced.map(|_| metadata).map_err(Refusal::from)
            }
        };
        drop(directories);
        // Also for a refusal: a client that hears "it exists" relies on the object from then on.
        parent.sync_all()?;
        let mut unsynced = self.unsynced();
        let own = unsynced.iter().position(|it| *it == at.file).expect("it was noted above");
        unsynced.swap_remove(own);
        drop(unsynced);
        outcome.inspect(|metadata| {
            self.counters.add(Counter::Puts, 1);
            self.counters.add(Counter::PutBytes, metadata.len());
        })
    }

    pub fn read(&self, at: &Location) -> Result<(File, Metadata), Refusal> {
        if let Some(file) = unless_missing(File::open(&at.file))? {
            let metadata = file.metadata()?;
            if metadata.is_file() && trash::hold(&file)? {
                self.sync_names(|it| it == at.file)?;
                return Ok((file, metadata));
            }
        }
        at.require_bucket()?;
        Err(Refusal::NoSuchKey)
    }

    /// Call it between finding files and showing them. A reader relies on an object as its writer does.
    pub fn sync_names(&self, is_shown: impl Fn(&Path) -> bool) -> io::Result<()> {
        let shown = Vec::from_iter(self.unsynced().iter().filter(|it| is_shown(it)).cloned());
        let mut parents = shown.iter().filter_map(|file| file.parent());
        parents.try_for_each(|parent| unless_missing(sync_directory(parent)).map(drop))
    }

    /// Deleting what is not there succeeds. A power cut may undo a delete, which leaves an orphan.
    pub fn delete(&self, at: &Location) -> Result<(), Refusal> {
        let opened = File::options().write(true).open(&at.file);
        if unless_missing(fs::remove_file(&at.file))?.is_none() {
            return at.require_bucket();
        }
        if let Ok(file) = opened {
            self.trash.put(file);
        }
        self.counters.add(Counter::Deletes, 1);
        let _directories = self.lock_directories();
        // The first directory that still holds something refuses, which ends the pruning.
        let _ = at.directories().try_for_each(fs::remove_dir);
        Ok(())
    }

    pub fn stats(&self) -> io::Result<Stats> {
        let (mut objects, mut bytes) = (0, 0);
        for bucket in self.buckets()? {
            listing::walk(&self.root.join(bucket), "", "", |_, metadata| {
                objects += 1;
                bytes += metadata.len();
                ControlFlow::Continue(())
            })?;
        }
        Ok(self.counters.stats(objects, bytes))
    }

    fn unsynced(&self) -> MutexGuard<'_, Vec<PathBuf>> {
        self.unsynced.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_directories(&self) -> MutexGuard<'_, ()> {
        self.directories.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Location {
    fn require_bucket(&self) -> Result<(), Refusal> {
        if self.bucket.is_dir() { Ok(()) } else { Err(Refusal::NoSuchBucket) }
    }

    /// The directories between the file and its bucket, innermost first.
    fn directories(&self) -> impl Iterator<Item = &Path> {
        self.file.ancestors().skip(1).take_while(|directory| *directory != self.bucket)
    }

    /// Durably makes the directories that are missing, and opens the one that holds the file.
    fn make_directories(&self) -> Result<File, Refusal> {
        let mut parent = self.bucket.as_path();
        for directory in self.directories().collect::<Vec<_>>().into_iter().rev() {
            match fs::create_dir(directory) {
                Ok(()) => sync_directory(parent)?,
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
                Err(_) if !directory.is_dir() => return Err(Refusal::KeyClash),
                Err(_) => {}
            }
            parent = directory;
        }
        Ok(File::open(parent)?)
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

impl From<Refusal> for S3Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NoSuchBucket => s3_error!(NoSuchBucket),
            Refusal::NoSuchKey => s3_error!(NoSuchKey),
            Refusal::KeyExists => s3_error!(PreconditionFailed, "the key already exists"),
            Refusal::KeyClash => {
                s3_error!(InvalidArgument, "one key cannot be the directory of another; rename it")
            }
            Refusal::Disk(error) => s3_error!(InternalError, "check the bucket's disk: {error}"),
        }
    }
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn lock(directory: &Path) -> io::Result<File> {
    let file = File::open(directory)?;
    let started = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if started.elapsed() > WAIT_FOR_THE_LOCK => {
                return Err(io::Error::other("another local bucket is using it"));
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(20)),
        }
    }
}
