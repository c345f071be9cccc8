//! A small value behind its length and checksum, as the identity and the mark are stored.
//!
//! The envelope never changes with the format, so that another format can be told from a flipped bit.

use bytes::Buf;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_records::crc32c;
use weir_records::encoding::{Undecodable, decode, encode};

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
