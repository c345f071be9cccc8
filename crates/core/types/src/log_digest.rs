//! Tells apart two logs that hold different entries under the same index and term.

use crate::Position;

/// A checksum of a shard's commands up to some entry, each with its position.
///
/// A term has one leader, so a position nearly always says which log is meant. But an old copy of a
/// disk can lead the same term a second time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogDigest(pub u64);

impl LogDigest {
    /// It goes by the checksum that the command's entry already has.
    #[must_use]
    pub fn followed_by(self, at: Position, len: usize, checksum: u32) -> Self {
        let word = (len as u64) << 32 | u64::from(checksum);
        Self(crc64([self.0, at.term.0, at.index.0, word].map(u64::to_le_bytes).as_flattened()))
    }
}

fn crc64(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LogIndex, Term};

    #[test]
    fn a_digest_is_worked_out_as_the_schema_says() {
        let at = Position { term: Term(2), index: LogIndex(3) };
        let mut words = [0; 32];
        (words[0], words[8], words[16], words[24], words[28]) = (1, 2, 3, 5, 4);
        assert_eq!(LogDigest(1).followed_by(at, 4, 5), LogDigest(crc64(&words)));
    }
}
