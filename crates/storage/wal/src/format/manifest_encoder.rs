//! Encodes the manifest of one write after another.
//!
//! Between two writes nearly nothing changes but where some replicas' entries end. So the rest of what
//! is said of each replica is kept encoded. Protobuf lets the fields of a message come in any order.
//!
//! Invariant: the bytes decode to what [`Manifest::encode`]'s do, and are as many.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, message};
use weir_proto::log as proto;
use weir_types::format::Format;
use weir_types::{LogId, Medium};

use super::manifest::{Manifest, ReplicaMetadata};
use super::messages::{manifest_without_replicas, metadata_to_proto};

/// The numbers of `Manifest.replicas` and `ReplicaMetadata.entries` in `log.proto`.
const REPLICAS: u32 = 6;
const ENTRIES: u32 = 6;

#[derive(Default)]
pub struct ManifestEncoder {
    rows: BTreeMap<LogId, Row>,
    last_len: usize,
}

/// What is said of one replica.
struct Row {
    bytes: Vec<u8>,
    /// Where its live ranges begin, which come last.
    entries_at: usize,
    has_grown: bool,
}

impl ManifestEncoder {
    /// Anything about this replica may change before the next `encode`.
    pub fn forget(&mut self, log: LogId) {
        self.rows.remove(&log);
    }

    /// Only its live ranges may.
    pub fn forget_live_ranges(&mut self, log: LogId) {
        self.rows.get_mut(&log).into_iter().for_each(|row| row.has_grown = true);
    }

    pub fn encode(&mut self, manifest: &Manifest) -> Bytes {
        let mut bytes = Vec::with_capacity(self.last_len + 64);
        bytes.push(manifest.cluster_version.format_of(Medium::Log));
        manifest_without_replicas(manifest).encode_raw(&mut bytes);
        for (log, metadata) in &manifest.replicas {
            let row = self.rows.entry(*log).or_insert_with(|| Row::of(log, metadata));
            if std::mem::take(&mut row.has_grown) {
                row.bytes.truncate(row.entries_at);
                for live_range in &metadata.live_ranges {
                    message::encode(ENTRIES, &live_range.to_proto(), &mut row.bytes);
                }
            }
            encode_key(REPLICAS, WireType::LengthDelimited, &mut bytes);
            encode_varint(row.bytes.len() as u64, &mut bytes);
            bytes.extend_from_slice(&row.bytes);
        }
        debug_assert_eq!(proto::Manifest::decode(&bytes[1..]), Ok(manifest.to_proto()));
        self.last_len = bytes.len();
        bytes.into()
    }
}

impl Row {
    fn of(log: &LogId, metadata: &ReplicaMetadata) -> Self {
        let rest = proto::ReplicaMetadata { entries: vec![], ..metadata_to_proto(log, metadata) };
        let bytes = rest.encode_to_vec();
        Self { entries_at: bytes.len(), bytes, has_grown: true }
    }
}
