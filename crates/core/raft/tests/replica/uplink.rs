//! One broker's link to the network, of limited speed. As with TCP, each lane to each peer keeps its
//! order and loses nothing, and the busy ones share the link evenly.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use weir_raft::Lane;

const PACKET_BYTES: usize = 1000;

pub struct Uplink {
    bytes_per_ms: usize,
    sockets: BTreeMap<(usize, Lane), Socket>,
}

#[derive(Default)]
struct Socket {
    frames: VecDeque<Bytes>,
    /// How much of the first frame has left.
    progress: usize,
    accepted: usize,
}

impl Uplink {
    pub fn new(bytes_per_ms: usize) -> Self {
        Self { bytes_per_ms, sockets: BTreeMap::new() }
    }

    pub fn send(&mut self, to: usize, lane: Lane, frame: Bytes) {
        let socket = self.sockets.entry((to, lane)).or_default();
        socket.accepted += frame.len();
        socket.frames.push_back(frame);
    }

    /// The frames that get through in one millisecond, with their receivers.
    pub fn carry(&mut self) -> Vec<(usize, Bytes)> {
        let (mut carried, mut bytes) = (Vec::new(), 0);
        while bytes < self.bytes_per_ms && self.sockets.values().any(|s| !s.frames.is_empty()) {
            for (&(to, _), socket) in &mut self.sockets {
                let Some(frame) = socket.frames.front() else { continue };
                let packet = PACKET_BYTES.min(frame.len() - socket.progress);
                bytes += packet;
                socket.progress += packet;
                if socket.progress == frame.len() {
                    socket.progress = 0;
                    carried.extend(socket.frames.pop_front().map(|frame| (to, frame)));
                }
            }
        }
        carried
    }

    /// All the bytes that it was ever given for this socket.
    pub fn accepted(&self, to: usize, lane: Lane) -> usize {
        self.sockets.get(&(to, lane)).map_or(0, |socket| socket.accepted)
    }

    /// Those that have not left yet.
    pub fn queued(&self, to: usize, lane: Lane) -> usize {
        self.sockets.get(&(to, lane)).map_or(0, |socket| socket.frames.iter().map(Bytes::len).sum())
    }
}
