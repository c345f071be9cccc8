//! CRC32C, which guards all that is stored or sent.
//!
//! The checksum of a whole follows from those of its parts. So an entry is read once for its own, and
//! that serves for the frame that carries it and for the write that stores it.

use crc_fast::{CrcAlgorithm, Digest};

/// Bit-reflected, as the checksums are: the highest bit is the constant term.
const POLYNOMIAL: u32 = 0x82f6_3b78;
/// To read fewer bytes again is quicker than the arithmetic.
const WORTH_SKIPPING: usize = 8 << 10;
/// For each `k`: what a checksum is multiplied by when 2^k bytes follow.
const SHIFTS: [u32; usize::BITS as usize] = {
    let (mut shifts, mut k) = ([1 << (31 - 8); usize::BITS as usize], 1);
    while k < shifts.len() {
        shifts[k] = multiply(shifts[k - 1], shifts[k - 1]);
        k += 1;
    }
    shifts
};

pub fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// The checksum of all the bytes so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Crc32c(pub u32);

impl Crc32c {
    #[must_use]
    pub fn followed_by(self, bytes: &[u8]) -> Self {
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!self.0).into());
        digest.update(bytes);
        Self(digest.finalize() as u32)
    }

    /// Likewise, for bytes whose own checksum is known.
    #[must_use]
    pub fn followed_by_known(self, bytes: &[u8], checksum: u32) -> Self {
        if !Self::skips(bytes) {
            return self.followed_by(bytes);
        }
        let shifts = SHIFTS.iter().enumerate().filter(|(k, _)| bytes.len() >> k & 1 == 1);
        Self(shifts.fold(self.0, |so_far, (_, &shift)| multiply(so_far, shift)) ^ checksum)
    }

    /// Whether it is any use to know the checksum of these.
    pub fn skips(bytes: &[u8]) -> bool {
        bytes.len() >= WORTH_SKIPPING
    }
}

/// Two polynomials, modulo [`POLYNOMIAL`]. `crc_fast` squares a matrix for this, which takes longer than
/// to read most entries.
const fn multiply(mut one: u32, mut other: u32) -> u32 {
    let mut product = 0;
    while one != 0 {
        product ^= other * (one >> 31);
        one <<= 1;
        other = (other >> 1) ^ (POLYNOMIAL * (other & 1));
    }
    product
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checksum_of_a_whole_follows_from_those_of_its_parts() {
        let bytes = Vec::from_iter((0..3u32 << 20).map(|it| (it.wrapping_mul(it) >> 9) as u8));
        for head in [0, 1, 77, WORTH_SKIPPING] {
            for len in [0, 5, WORTH_SKIPPING - 1, WORTH_SKIPPING, 65_535, 1 << 20, 2_500_001] {
                let (first, rest) = bytes[..head + len + 9].split_at(head);
                let (known, last) = rest.split_at(len);
                let so_far = Crc32c::default().followed_by(first);
                let whole = so_far.followed_by_known(known, crc32c(known)).followed_by(last);
                assert_eq!(whole.0, crc32c(&bytes[..head + len + 9]), "{head} and {len} bytes");
            }
        }
    }
}
