//! Checksums around small things: the identity, the mark, and the headers of frames and entries.

use bytes::Buf;
use prost::Message;
use weir_types::format::{Decoded, Format, Undecodable, decode_versioned, encode_versioned};
use weir_types::{ClusterVersion, Medium, crc32c};

use crate::{Disk, LogError};

/// A value behind its length and checksum. These never change with the format, so that another
/// format can be told from a flipped bit.
pub fn wrap<T: Format<Proto: Message>>(version: ClusterVersion, value: &T) -> Vec<u8> {
    let body = encode_versioned(version.format_of(Medium::Log), value);
    [&(body.len() as u32).to_le_bytes()[..], &crc32c(&body).to_le_bytes(), &body].concat()
}

pub fn unwrap<T: Format<Proto: Message + Default>>(mut bytes: &[u8]) -> Decoded<T> {
    let (Ok(len), Ok(checksum)) = (bytes.try_get_u32_le(), bytes.try_get_u32_le()) else {
        return Err(Undecodable::Malformed);
    };
    let body = bytes.get(..len as usize).filter(|body| crc32c(body) == checksum);
    decode_versioned(Medium::Log, body.ok_or(Undecodable::Malformed)?)
}

/// `None` if it is damaged. Another format is not damage: to go on would destroy what it holds.
pub fn intact<T>(disk: &dyn Disk, decoded: Decoded<T>) -> Result<Option<T>, LogError> {
    match decoded {
        Ok(value) => Ok(Some(value)),
        Err(Undecodable::Malformed) => Ok(None),
        Err(Undecodable::TooOld) => unreachable!("the log decodes no command or checkpoint"),
        Err(Undecodable::OtherFormat(format)) => {
            Err(LogError::OtherFormat { dir: disk.location().to_owned(), format })
        }
    }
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
