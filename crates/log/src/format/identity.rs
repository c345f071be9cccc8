//! Whose log this is, and how to read it. Written once, in two files, so that one may be lost.

use bytes::BufMut;
use memmap2::MmapMut;
use serde::{Deserialize, Serialize};
use weir_records::BrokerId;
use weir_records::encoding::Undecodable;

use crate::format::envelope;
use crate::format::frame::SegmentId;
use crate::{Disk, LogConfig, LogError, disk, mark, space};

const FILES: [&str; 2] = ["identity", "identity-copy"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub broker: BrokerId,
    pub segment_size: u32,
    /// Goes into the checksum of every frame's header.
    pub secret: u64,
}

impl Identity {
    /// Reads the identity, mends a lost copy, or starts a new log where there is none.
    pub fn establish(disk: &dyn Disk, config: &LogConfig) -> Result<Self, LogError> {
        let failed = |source| LogError::io("read the log's identity", disk.location(), source);
        let names = disk.list().map_err(failed)?;
        let mut copies = [None; 2];
        for (name, copy) in FILES.into_iter().zip(&mut copies) {
            if names.iter().any(|listed| listed == name) {
                *copy = Self::read(disk, config.broker, name)?;
            }
        }
        let identity = match copies[0].or(copies[1]) {
            Some(Self { broker: found, .. }) if found != config.broker => {
                let dir = disk.location().to_owned();
                return Err(LogError::WrongDataDir { dir, found, id: config.broker });
            }
            Some(identity) => identity,
            None => {
                let segment_size = space::segment_size(config.capacity, disk.block_size())?;
                for name in names.iter().filter(|name| SegmentId::from_file_name(name).is_some()) {
                    tracing::warn!(name, "removing a segment that is unreadable with no identity");
                    disk.remove(name).map_err(failed)?;
                }
                Self { broker: config.broker, segment_size, secret: config.life.0 }
            }
        };
        for (name, copy) in FILES.into_iter().zip(copies) {
            if copy != Some(identity) {
                identity.write(disk, name)?;
            }
        }
        Ok(identity)
    }

    fn read(disk: &dyn Disk, broker: BrokerId, name: &str) -> Result<Option<Self>, LogError> {
        let failed = |source| LogError::io("read the log's identity", disk.location(), source);
        let (file, block) = (disk.open(name).map_err(failed)?, disk.block_size());
        file.sync().map_err(|source| mark::sync_failed(disk, broker, source))?;
        match envelope::unwrap::<Self>(&disk::read(&*file, block, 0..block).map_err(failed)?) {
            Ok(identity) => {
                let size = u64::from(identity.segment_size);
                let sane = (1..=space::LARGEST_SEGMENT).contains(&size) && size % block as u64 == 0;
                Ok(sane.then_some(identity))
            }
            Err(Undecodable::Malformed) => Ok(None),
            Err(Undecodable::OtherFormat(format)) => {
                Err(LogError::OtherFormat { dir: disk.location().to_owned(), format })
            }
        }
    }

    fn write(&self, disk: &dyn Disk, name: &str) -> Result<(), LogError> {
        let failed = |source| LogError::io("write the log's identity", disk.location(), source);
        let mut block = MmapMut::map_anon(disk.block_size()).map_err(failed)?;
        (&mut block[..]).put_slice(&envelope::wrap(self));
        let file = disk.allocate(name, block.len() as u64).map_err(failed)?;
        file.write_at(0, &block).map_err(|source| mark::sync_failed(disk, self.broker, source))
    }
}
