//! A record as a line of JSON, which `consume --json` writes and `produce --from-json` reads.
//!
//! Invariant: nothing is lost on the way. Bytes that are not UTF-8 go as `{"base64": "…"}`.

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Serialize};
use weir_client::{Partition, Record};

use crate::time;

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JsonRecord {
    topic: Option<String>,
    pub partition: Option<i32>,
    offset: Option<i64>,
    /// Milliseconds since 1970.
    timestamp: Option<i64>,
    key: Option<Data>,
    value: Option<Data>,
    headers: Vec<Header>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    key: String,
    value: Option<Data>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Data {
    Text(String),
    Binary { base64: String },
}

impl JsonRecord {
    pub fn new(Partition { topic, index }: Partition, offset: i64, record: Record) -> Self {
        let header = |(key, value): (_, Option<_>)| Header { key, value: value.map(Data::new) };
        Self {
            topic: Some(topic),
            partition: Some(index),
            offset: Some(offset),
            timestamp: Some(record.timestamp),
            key: record.key.map(Data::new),
            value: record.value.map(Data::new),
            headers: record.headers.into_iter().map(header).collect(),
        }
    }

    pub fn into_record(self) -> Result<Record> {
        let bytes = |data: Option<Data>| data.map(Data::into_bytes).transpose();
        let header = |Header { key, value }| Ok((key, bytes(value)?));
        Ok(Record {
            timestamp: self.timestamp.unwrap_or_else(|| time::now().0),
            key: bytes(self.key)?,
            value: bytes(self.value)?,
            headers: self.headers.into_iter().map(header).collect::<Result<_>>()?,
        })
    }
}

impl Data {
    fn new(bytes: Vec<u8>) -> Self {
        match String::from_utf8(bytes) {
            Ok(text) => Self::Text(text),
            Err(not_text) => Self::Binary { base64: BASE64.encode(not_text.as_bytes()) },
        }
    }

    fn into_bytes(self) -> Result<Vec<u8>> {
        Ok(match self {
            Self::Text(text) => text.into(),
            Self::Binary { base64 } => BASE64.decode(base64)?,
        })
    }
}
