//! Writes the disk's identity, without which no segment can be read.

use bytes::BufMut;
use memmap2::MmapMut;
use weir_types::ClusterVersion;

use crate::format::envelope;
use crate::format::identity::DiskIdentity;
use crate::{Disk, LogError, mark};

pub const FILES: [&str; 2] = ["identity", "identity-copy"];
/// It is repeated this far apart.
pub const SPACING: usize = 128;

impl DiskIdentity {
    pub fn write(&self, disk: &dyn Disk, name: &str) -> Result<(), LogError> {
        let failed = |source| LogError::io("write the log's identity", disk.location(), source);
        let mut block = MmapMut::map_anon(disk.block_size()).map_err(failed)?;
        let wrapped = envelope::wrap(ClusterVersion::FIRST, self);
        block.chunks_mut(SPACING).for_each(|mut place| place.put_slice(&wrapped));
        let file = disk.allocate(name, block.len() as u64).map_err(failed)?;
        file.write_at(0, &block).map_err(|source| mark::sync_failed(disk, self.broker, source))
    }
}
