//! An open file of the disk in memory.

use std::io;
use std::sync::{Arc, Mutex};

use rand::Rng;

use super::{FileContents, MemoryDisk, MemoryDiskState, SECTOR};
use crate::{DiskFile, Inode};

/// Like a real one, it keeps its bytes and takes writes when its file is removed.
pub(super) struct Handle {
    pub disk: MemoryDisk,
    pub name: String,
    pub file: Arc<OpenFile>,
}

/// What the handles of one file share.
pub(super) struct OpenFile {
    pub inode: Inode,
    /// Its bytes, once no name leads to them.
    pub removed: Mutex<Option<FileContents>>,
}

impl Handle {
    fn with<T>(
        &self,
        state: &mut MemoryDiskState,
        work: impl FnOnce(&mut FileContents, &mut rand::rngs::StdRng) -> T,
    ) -> T {
        let mut removed = self.file.removed.lock().expect("nothing panics under it");
        let file = removed.as_mut().or_else(|| state.files.get_mut(&self.name));
        work(file.unwrap_or(&mut FileContents::default()), &mut state.rng)
    }
}

impl DiskFile for Handle {
    fn inode(&self) -> io::Result<Inode> {
        Ok(self.file.inode)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.with(&mut *self.disk.alive()?, |file, _| file.bytes.len() as u64))
    }

    fn is_blank(&self) -> bool {
        self.disk.alive().is_ok_and(|mut state| {
            state.sees_only_holes
                || self.with(&mut state, |file, _| {
                    file.unreadable.is_empty() && file.bytes.iter().all(|&byte| byte == 0)
                })
        })
    }

    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.alive()?;
        let reads_fail = state.reads_fail || state.failing_reads.contains(&state.reads);
        state.reads += 1;
        state.bytes_read += buffer.len() as u64;
        let wanted = at as usize..at as usize + buffer.len();
        self.with(&mut state, |file, _| {
            if reads_fail || file.unreadable.range(wanted).next().is_some() {
                return Err(rustix::io::Errno::IO.into());
            }
            let rest = file.bytes.get(at as usize..).unwrap_or_default();
            let (held, beyond) = buffer.split_at_mut(rest.len().min(buffer.len()));
            held.copy_from_slice(&rest[..held.len()]);
            beyond.fill(0);
            Ok(())
        })
    }

    fn write_at(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let at = at as usize;
        assert!(at.is_multiple_of(SECTOR) && bytes.len().is_multiple_of(SECTOR), "unaligned write");
        self.disk.change(|state, dies| {
            state.bytes_written += bytes.len() as u64;
            let fails = !dies && std::mem::take(&mut state.fail_next_sync);
            self.with(state, |file, rng| {
                let mut sectors = bytes.len() / SECTOR;
                if dies && rng.random() {
                    sectors = rng.random_range(0..=sectors);
                }
                for (at, new) in (at..).step_by(SECTOR).zip(bytes.chunks(SECTOR)).take(sectors) {
                    file.bytes.resize(file.bytes.len().max(at + SECTOR), 0);
                    let sector = &mut file.bytes[at..at + SECTOR];
                    if dies || fails {
                        file.unsynced.entry(at).or_insert_with(|| sector.to_vec());
                    } else {
                        file.unsynced.remove(&at);
                    }
                    sector.copy_from_slice(new);
                    file.unreadable.remove(&at);
                }
                if fails {
                    file.tear(rng);
                    return Err(io::Error::other("the sync failed"));
                }
                Ok(())
            })
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.with(&mut *self.disk.alive()?, |file, _| file.unsynced.clear());
        Ok(())
    }
}
