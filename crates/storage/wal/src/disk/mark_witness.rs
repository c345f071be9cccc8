//! A witness in `/dev/shm` for a mark that could be rolled back together with its log (I12).
//!
//! Invariant: the witness names the last mark that was stored, and no earlier one. While a mark is
//! being stored it names that too, so a crash costs no proof.

#![expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use weir_types::crc32c;

const FOLDER: &str = "/dev/shm";
const PREFIX: &str = "weir-witness-";
/// A mark begins with its length and its checksum, which name it.
const NAME: usize = 8;
/// Where the file has the names of the last mark and the next, and then the mark's path.
const LAST: u64 = 0;
const NEXT: u64 = NAME as u64;
const PATH: usize = 2 * NAME;
/// Another container's mark may be there, and only out of this one's sight.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

pub(super) struct MarkWitness(File);

impl MarkWitness {
    pub fn path_for(mark: &Path) -> PathBuf {
        let (path, name) = (mark.as_os_str().as_bytes(), mark.file_stem().unwrap_or_default());
        Path::new(FOLDER).join(format!("{PREFIX}{:08x}-{}", crc32c(path), name.display()))
    }

    /// Erases the mark unless the witness names it. A new witness takes it on trust if `is_trusted`.
    pub fn check(file: File, mark: &File, path: &Path, is_trusted: bool) -> io::Result<Self> {
        let (mut found, mut named) = ([0; NAME], [0; PATH + 1]);
        mark.read_exact_at(&mut found, 0)?;
        file.read_exact_at(&mut named, 0)?;
        let is_new = named[PATH] == 0;
        let witness = Self(file);
        if !(named.chunks(NAME).any(|it| it == found) || (is_new && is_trusted)) {
            found = [0; NAME];
        }
        witness.store(mark, &found)?;
        if is_new {
            witness.0.write_all_at(path.as_os_str().as_bytes(), PATH as u64)?;
            remove_the_abandoned();
        }
        Ok(witness)
    }

    pub fn store(&self, mark: &File, bytes: &[u8]) -> io::Result<()> {
        let name = &bytes[..NAME.min(bytes.len())];
        self.0.write_all_at(name, NEXT)?;
        mark.write_all_at(bytes, 0)?;
        self.0.write_all_at(name, LAST)
    }
}

/// Whoever deletes a `log.mark_dir` does not know of its witnesses, and `/dev/shm` is small.
fn remove_the_abandoned() {
    let is_abandoned = |entry: &fs::DirEntry| {
        let metadata = entry.metadata().ok().filter(|it| it.is_file() && it.len() <= 1 << 16)?;
        metadata.modified().ok()?.elapsed().ok().filter(|&age| age > ABANDONED_AFTER)?;
        let bytes = fs::read(entry.path()).ok()?;
        let mark = bytes.get(PATH..)?.split(|&byte| byte == 0).next()?;
        let is_gone = !Path::new(std::ffi::OsStr::from_bytes(mark)).try_exists().ok()?;
        // A broker that runs holds the lock, however long it has had nothing to write. Ours is
        // shared, so that two who look at once do not take each other for that broker.
        Some(is_gone && File::open(entry.path()).ok()?.try_lock_shared().is_ok())
    };
    for entry in fs::read_dir(FOLDER).into_iter().flatten().flatten() {
        if entry.file_name().as_bytes().starts_with(PREFIX.as_bytes())
            && is_abandoned(&entry) == Some(true)
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}
