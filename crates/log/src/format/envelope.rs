//! Checksums around small things: the identity, the mark, and the headers of frames and entries.

use bytes::Buf;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_records::crc32c;
use weir_records::encoding::{Undecodable, decode, encode};

/// A value behind its length and checksum. These never change with the format, so that another
/// format can be told from a flipped bit.
pub fn wrap<T: Serialize>(value: &T) -> Vec<u8> {
    let body = encode(value);
    [&(body.len() as u32).to_le_bytes()[..], &crc32c(&body).to_le_bytes(), &body].concat()
}

pub fn unwrap<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Undecodable> {
    let (Ok(len), Ok(checksum)) = (bytes.try_get_u32_le(), bytes.try_get_u32_le()) else {
        return Err(Undecodable::Malformed);
    };
    let body = bytes.get(..len as usize).filter(|body| crc32c(body) == checksum);
    decode(body.ok_or(Undecodable::Malformed)?)
}

/// A header of `N` bytes: the start of `covered`, and then a checksum of all of it. The rest is not
/// stored, so the header passes only for a reader who expects that same rest.
#[inline]
pub fn checked_header<const N: usize>(covered: &[u8]) -> [u8; N] {
    let mut header = [0; N];
    header[..N - 4].copy_from_slice(&covered[..N - 4]);
    header[N - 4..].copy_from_slice(&crc32c(covered).to_le_bytes());
    header
}
