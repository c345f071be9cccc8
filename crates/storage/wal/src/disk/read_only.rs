//! A real disk that is only looked at. What a recovery would mend or note is dropped, and reaches no file.

#![expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use weir_types::BrokerId;

use crate::{Disk, DiskFile, FileDisk, Inode};

pub(crate) struct ReadOnlyDisk<'a>(pub &'a FileDisk);

/// One that is absent reads as zeros.
struct ReadOnlyFile(Option<File>);

impl Disk for ReadOnlyDisk<'_> {
    fn location(&self) -> &str {
        self.0.location()
    }

    fn block_size(&self) -> usize {
        self.0.block_size()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(ReadOnlyFile(Some(File::open(Path::new(self.location()).join(name))?))))
    }

    fn inode_of(&self, name: &str) -> io::Result<Option<Inode>> {
        self.0.inode_of(name)
    }

    fn allocate(&self, name: &str, _size: u64) -> io::Result<Arc<dyn DiskFile>> {
        match self.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Ok(Arc::new(ReadOnlyFile(None)))
            }
            opened => opened,
        }
    }

    fn free_bytes(&self) -> u64 {
        u64::MAX
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    fn load_mark(&self, broker: BrokerId) -> io::Result<Vec<u8>> {
        Ok(fs::read(self.0.mark_path(broker)).unwrap_or_default())
    }

    fn store_mark(&self, _: BrokerId, _mark: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for ReadOnlyFile {
    fn inode(&self) -> io::Result<Inode> {
        self.0.as_ref().map_or(Ok(Inode { device: 0, number: 0 }), DiskFile::inode)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.as_ref().map_or(Ok(0), DiskFile::size)
    }

    fn is_blank(&self) -> bool {
        self.0.as_ref().is_none_or(DiskFile::is_blank)
    }

    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        self.0.as_ref().map_or(Ok(()), |file| file.read_at(at, buffer))
    }

    fn write_at(&self, _at: u64, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
