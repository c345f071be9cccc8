//! Tells apart two logs that hold different entries under the same index and term.

use crate::Position;

/// A checksum of a shard's commands up to some entry, each with its position.
///
/// A term has one leader, so a position nearly always says which log is meant. But an old copy of a
/// disk can lead the same term a second time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogDigest(pub u64);

impl LogDigest {
    #[must_use]
    pub fn followed_by(self, at: Position, command: &[u8]) -> Self {
        let crc64 = |bytes| crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes);
        let words = [self.0, at.term.0, at.index.0, crc64(command)].map(u64::to_le_bytes);
        Self(crc64(words.as_flattened()))
    }
}
