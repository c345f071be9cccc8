//! Where a part lies in its object, and what must be there.

use std::ops::Range;

use bytes::Bytes;
use weir_types::crc32c;

/// Where a part lies in its object, and the CRC32C of what must be there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub position: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Place {
    pub fn range(self) -> Range<u64> {
        let position = u64::from(self.position);
        position..position + u64::from(self.length)
    }

    pub fn holds(self, bytes: &[u8]) -> bool {
        bytes.len() == self.length as usize && crc32c(bytes) == self.checksum
    }

    /// This place's bytes, unchecked, out of those fetched from `start` on. Empty if they are not
    /// all there.
    pub fn slice(self, fetched: &Bytes, start: u64) -> Bytes {
        let Range { start: from, end } = self.range();
        if from < start || end - start > fetched.len() as u64 {
            return Bytes::new();
        }
        fetched.slice((from - start) as usize..(end - start) as usize)
    }
}
