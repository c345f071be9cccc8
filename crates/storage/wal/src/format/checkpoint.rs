//! A checkpoint on disk is a stream of one entry, which has its position and its state. It is
//! written a little at a time, and counts for nothing until its replica's metadata names it.
//!
//! The entry's header is written last. It has the checksum of the state, and to work that out at
//! once for a catalog of a gigabyte would hold up every acknowledgement.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use weir_log::Checkpoint;
use weir_types::format::encode;
use weir_types::{LogId, Position};

use crate::format::entry;
use crate::format::frame::StreamId;
use crate::format::live_range::LiveRange;

/// The start of a checkpoint's state, as far as it has been written.
pub struct PartialState {
    pub position: Position,
    pub stream: StreamId,
    pub len: u64,
    checksum: Digest,
}

impl PartialState {
    pub fn new(position: Position, stream: StreamId) -> Self {
        Self { position, stream, len: 0, checksum: Digest::new(CrcAlgorithm::Crc32Iscsi) }
    }

    /// Returns the offset in the stream at which these bytes belong.
    pub fn extend(&mut self, bytes: &[u8]) -> u64 {
        let offset = entry::HEADER as u64 + self.len;
        self.len += bytes.len() as u64;
        self.checksum.update(bytes);
        offset
    }
}

/// A checkpoint that has not all been written yet.
pub struct PendingCheckpoint {
    pub log: LogId,
    pub position: Position,
    /// Encoded, for the metadata.
    pub membership: Bytes,
    pub live_range: LiveRange,
    written: PartialState,
    rest: Bytes,
    /// For the header, until that has been taken.
    secret: Option<u64>,
}

impl PendingCheckpoint {
    pub fn new(log: LogId, secret: u64, written: PartialState, checkpoint: &Checkpoint) -> Self {
        let (position, membership) = (checkpoint.position, encode(&checkpoint.membership));
        let (stream, offsets) =
            (written.stream, 0..(entry::HEADER + checkpoint.state.len()) as u64);
        let live_range = LiveRange { stream, offsets, first: position.index, last: position.index };
        let rest = checkpoint.state.slice(written.len as usize..);
        Self { log, position, membership, live_range, written, rest, secret: Some(secret) }
    }

    pub fn bytes_left(&self) -> usize {
        self.secret.map_or(0, |_| self.rest.len() + entry::HEADER)
    }

    /// The next bytes, and their offset. The header comes whole, even if it is more than `most`.
    pub fn take(&mut self, most: usize) -> (u64, Bytes) {
        if !self.rest.is_empty() {
            let part = self.rest.split_to(most.min(self.rest.len()));
            return (self.written.extend(&part), part);
        }
        let secret = self.secret.take().expect("nothing is taken after the header");
        let PartialState { position, stream, len, checksum } = self.written;
        let header =
            entry::header_of_state(secret, stream, position, len, checksum.finalize() as u32);
        (0, Bytes::copy_from_slice(&header))
    }
}
