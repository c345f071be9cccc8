//! Finds the disk's identity, or gives it one. Without it no segment can be read, so it is written
//! in two files, and several times in each.

use memmap2::MmapMut;
use weir_types::BrokerId;
use weir_types::format::Undecodable;

use crate::format::envelope;
use crate::format::frame::SegmentId;
use crate::format::identity::DiskIdentity;
use crate::identity_files::{FILES, SPACING};
use crate::{Disk, LogConfig, LogError, disk, mark, space};

/// What one file holds.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FoundIdentity {
    identity: DiskIdentity,
    /// Every repetition of it is intact.
    is_whole: bool,
}

impl DiskIdentity {
    /// Reads the identity, mends a lost copy, or starts a new log where there is none.
    pub fn establish(disk: &dyn Disk, config: &LogConfig) -> Result<Self, LogError> {
        let failed = |source| LogError::io("read the log's identity", disk.location(), source);
        let names = disk.list().map_err(failed)?;
        let mut copies = [None; 2];
        let mut unreadable = None;
        for (name, copy) in FILES.into_iter().zip(&mut copies) {
            if names.iter().any(|listed| listed == name) {
                match Self::read(disk, config.broker, name) {
                    Err(LogError::Io { source, .. }) if disk::is_bad_sector(&source) => {
                        unreadable = Some(source);
                    }
                    read => *copy = read?,
                }
            }
        }
        let found = copies[0].or(copies[1]).map(|found| found.identity);
        // The disk may be unreadable only for now, and to start afresh would destroy its log.
        if let (None, Some(source)) = (found, unreadable) {
            return Err(failed(source));
        }
        let identity = match found {
            Some(Self { broker: found, .. }) if found != config.broker => {
                let dir = disk.location().to_owned();
                return Err(LogError::WrongDataDir { dir, found, id: config.broker });
            }
            Some(identity) => identity,
            None => {
                for name in names.iter().filter(|name| SegmentId::from_file_name(name).is_some()) {
                    tracing::warn!(name, "removing a segment that is unreadable with no identity");
                    disk.remove(name).map_err(failed)?;
                }
                let segment_size = space::segment_size(config.capacity, disk)?;
                Self { broker: config.broker, segment_size, secret: config.boot_id.0 }
            }
        };
        for (name, copy) in FILES.into_iter().zip(copies) {
            if copy != Some(FoundIdentity { identity, is_whole: true }) {
                identity.write(disk, name)?;
            }
        }
        Ok(identity)
    }

    fn read(
        disk: &dyn Disk,
        broker: BrokerId,
        name: &str,
    ) -> Result<Option<FoundIdentity>, LogError> {
        let failed = |source| LogError::io("read the log's identity", disk.location(), source);
        let (file, block) = (disk.open(name).map_err(failed)?, disk.block_size());
        file.sync().map_err(|source| mark::sync_failed(disk, broker, source))?;
        let mut bytes = MmapMut::map_anon(block).map_err(failed)?;
        file.read_at(0, &mut bytes).map_err(failed)?;
        let mut repetitions = bytes.chunks(SPACING).map(envelope::unwrap::<Self>);
        let is_whole = repetitions.clone().all(|it| it.is_ok());
        let first = repetitions.find(|it| !matches!(it, Err(Undecodable::Malformed)));
        let identity = envelope::intact(disk, first.unwrap_or(Err(Undecodable::Malformed)))?;
        let is_sane = |identity: &Self| {
            let size = u64::from(identity.segment_size);
            (1..=space::LARGEST_SEGMENT).contains(&size) && size % block as u64 == 0
        };
        Ok(identity.filter(is_sane).map(|identity| FoundIdentity { identity, is_whole }))
    }
}
