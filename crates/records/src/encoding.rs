//! How Weir's own structures become bytes: a format version, then `postcard`.
//!
//! The version comes first so that a broker refuses any other format by name, instead of misreading
//! it or clearing it away as damage. Whoever stores or sends the bytes adds the checksum.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undecodable {
    #[error("written in format {0}, but this Weir reads format {FORMAT}; upgrade it or go back")]
    OtherFormat(u8),
    #[error("malformed")]
    Malformed,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_extend(value, vec![FORMAT]).expect("plain data always encodes").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    match bytes.split_first() {
        Some((&FORMAT, body)) => match postcard::take_from_bytes(body) {
            Ok((value, [])) => Ok(value),
            _ => Err(Undecodable::Malformed),
        },
        Some((&format, _)) if format != 0 => Err(Undecodable::OtherFormat(format)),
        _ => Err(Undecodable::Malformed),
    }
}
