//! Gives the blocks of deleted objects back to the disk a few at a time.
//!
//! A file system that is mounted with `discard` tells the device of every block that it frees, and
//! retention deletes a second's worth of objects at once. The logs waited 30 ms behind that.
//!
//! Invariant: a file is cut only once it has no name and no reader. Readers hold a shared lock.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

const STEP_BYTES: u64 = 2 << 20;
const BETWEEN_STEPS: Duration = Duration::from_millis(1);
/// Each is an open descriptor. Beyond this, files are freed at once.
const MOST_WAITING: usize = 512;

pub struct Trash(SyncSender<File>);

impl Trash {
    pub fn start() -> io::Result<Self> {
        let (sender, files) = mpsc::sync_channel(MOST_WAITING);
        std::thread::Builder::new().name("trash".into()).spawn(move || {
            for file in files {
                // Closing it frees whatever is left.
                let _ = wear_down(&file);
            }
        })?;
        Ok(Self(sender))
    }

    /// `file` is open for writing, and has just been unlinked.
    pub fn put(&self, file: File) {
        let _ = self.0.try_send(file);
    }
}

/// Keeps the trash from cutting an open file. False if it has been deleted already.
pub fn hold(file: &File) -> io::Result<bool> {
    Ok(file.try_lock_shared().is_ok() && file.metadata()?.nlink() > 0)
}

fn wear_down(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.nlink() > 0 || file.try_lock().is_err() {
        return Ok(());
    }
    let mut size = metadata.len();
    while size > STEP_BYTES {
        size -= STEP_BYTES;
        file.set_len(size)?;
        std::thread::sleep(BETWEEN_STEPS);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_with_no_name_and_no_reader_is_cut() {
        let named = tempfile::NamedTempFile::new().unwrap();
        let (file, reader, late) =
            (named.reopen().unwrap(), named.reopen().unwrap(), named.reopen().unwrap());
        file.set_len(3 * STEP_BYTES).unwrap();
        let is_whole = || {
            wear_down(&file).unwrap();
            file.metadata().unwrap().len() == 3 * STEP_BYTES
        };
        assert!(is_whole());
        assert!(hold(&reader).unwrap());
        named.close().unwrap();
        assert!(is_whole());
        drop(reader);
        assert!(!is_whole());
        assert!(!hold(&late).unwrap());
    }
}
