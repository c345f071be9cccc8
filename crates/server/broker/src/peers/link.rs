//! One lane to one peer: a bounded queue, and a task that keeps a socket under it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::timeout;
use weir_node::{Event, Lane, PeerMessage};
use weir_types::BrokerId;

use super::{Peers, Socket, frame};

const QUEUE_BYTES: usize = 128 << 20;
const REDIAL_AFTER: Duration = Duration::from_millis(250);
const PARTS_PER_WRITE: usize = 64;

#[derive(Default)]
pub(super) struct Link {
    queue: RefCell<VecDeque<Bytes>>,
    queued_bytes: Cell<usize>,
    has_queued: Notify,
    hurried: Notify,
}

impl Link {
    pub fn spawn(peers: Peers, to: BrokerId, lane: Lane) -> Rc<Self> {
        let link = Rc::<Self>::default();
        tokio::task::spawn_local(link.clone().run(peers, to, lane));
        link
    }

    pub fn send(&self, message: PeerMessage) {
        if self.queued_bytes.get() >= QUEUE_BYTES {
            return;
        }
        let mut parts = Vec::new();
        message.encode(&mut parts);
        let mut queue = self.queue.borrow_mut();
        for part in [frame::header(&parts)].into_iter().chain(parts).filter(|p| !p.is_empty()) {
            self.queued_bytes.update(|bytes| bytes + part.len());
            queue.push_back(part);
        }
        self.has_queued.notify_one();
    }

    /// Ends the wait before the next dial.
    pub fn hurry(&self) {
        self.hurried.notify_one();
    }

    async fn run(self: Rc<Self>, peers: Peers, to: BrokerId, lane: Lane) {
        loop {
            // Most pairs of brokers share no shard, and never need their other lanes.
            while lane != Lane::Control && self.queued_bytes.get() == 0 {
                self.has_queued.notified().await;
            }
            let address = peers.shared.known.borrow()[&to].address.clone();
            if !peers.is_switched_off(to)
                && let Ok((answered, stream)) = peers.dial(&address).await
                && answered == to
            {
                peers.shared.node.tell(Event::PeerUp(to));
                let why = tokio::select! {
                    biased;
                    why = self.carry(stream) => why,
                    why = peers.replacement_of(to) => why,
                };
                tracing::debug!(peer = %to, ?lane, "lost a connection: {why}");
                peers.shared.node.tell(Event::PeerClosed(to));
            }
            // What waited for this socket is stale by now, and the node sends it again.
            self.queue.take();
            self.queued_bytes.set(0);
            let _ = timeout(REDIAL_AFTER, self.hurried.notified()).await;
        }
    }

    /// Writes the queue to `stream` until that breaks, and returns why it did.
    async fn carry(&self, stream: Socket) -> io::Error {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let write = async {
            let mut parts = VecDeque::new();
            loop {
                parts.append(&mut self.queue.borrow_mut());
                if parts.is_empty() {
                    if let Err(error) = writer.flush().await {
                        return error;
                    }
                    self.has_queued.notified().await;
                    continue;
                }
                let slices: Vec<_> =
                    parts.iter().take(PARTS_PER_WRITE).map(|part| IoSlice::new(part)).collect();
                match writer.write_vectored(&slices).await {
                    Ok(written) => self.forget(&mut parts, written),
                    Err(error) => return error,
                }
            }
        };
        // The peer never writes here, so a read ends only when the socket does. That is how a
        // follower learns within a millisecond that its leader's process has died.
        tokio::select! {
            biased;
            error = write => error,
            read = reader.read_u8() => read.err().unwrap_or(io::ErrorKind::InvalidData.into()),
        }
    }

    fn forget(&self, parts: &mut VecDeque<Bytes>, mut written: usize) {
        self.queued_bytes.update(|bytes| bytes - written);
        while let Some(part) = parts.pop_front_if(|part| part.len() <= written) {
            written -= part.len();
        }
        if let Some(part) = parts.front_mut() {
            part.advance(written);
        }
    }
}
