//! One lane to one peer: a bounded queue that any thread may send to, and a socket under it.
//!
//! A sender only queues its message. The system call is a task of its own, which can move to another
//! thread than the sender's. It carries all that has been queued since the last.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::timeout;
use weir_node::{Event, Lane, PeerMessage};
use weir_types::BrokerId;

use super::{Peers, Socket, frame, receipts};
use crate::congestion::Watched;
use crate::mailbox::Mailbox;

const QUEUE_BYTES: usize = 128 << 20;
const REDIAL_AFTER: Duration = Duration::from_millis(250);
const PARTS_PER_WRITE: usize = 64;

/// The lanes to every peer that has been met.
#[derive(Clone, Default)]
pub(crate) struct Links(Arc<RwLock<BTreeMap<BrokerId, [Arc<Link>; 3]>>>);

#[derive(Default)]
struct Link {
    /// Whole frames, in their parts.
    queue: Mailbox<Bytes>,
    /// Of the queue, and of what has been taken from it but not yet written.
    unsent_bytes: AtomicUsize,
    hurried: Notify,
}

impl Links {
    /// Drops the message if the peer is unknown, or its lane is full.
    pub fn send(&self, to: BrokerId, message: PeerMessage) {
        let links = self.0.read().expect("a panic ends the process");
        let Some(link) = links.get(&to).map(|lanes| &lanes[message.lane() as usize]) else {
            return;
        };
        if link.unsent_bytes.load(Relaxed) < QUEUE_BYTES {
            link.push(frame::of(&message));
        }
    }

    /// Starts to dial a peer, and goes on for good.
    pub(super) fn open(&self, peers: &Peers, to: BrokerId) {
        let lanes = [Lane::Control, Lane::Data, Lane::Bulk].map(|lane| {
            let link = Arc::<Link>::default();
            tokio::task::spawn_local(link.clone().keep_connected(peers.clone(), to, lane));
            link
        });
        self.0.write().expect("a panic ends the process").insert(to, lanes);
    }

    /// Ends the wait before the next dial.
    pub(super) fn hurry(&self, to: BrokerId) {
        let links = self.0.read().expect("a panic ends the process");
        links[&to].iter().for_each(|link| link.hurried.notify_one());
    }
}

impl Link {
    fn push(&self, parts: Vec<Bytes>) {
        self.unsent_bytes.fetch_add(size(&parts), Relaxed);
        self.queue.post(parts);
    }

    async fn keep_connected(self: Arc<Self>, peers: Peers, to: BrokerId, lane: Lane) {
        // The first connection that is made gives the peer's own address, so every dial before it failed.
        for dials in 0.. {
            // Most pairs of brokers share no shard, and never need their other lanes.
            if lane != Lane::Control {
                self.queue.arrival().await;
            }
            let address = peers.shared.known.borrow()[&to].addresses.to_dial(dials);
            if !peers.is_switched_off(to)
                && let Ok((answered, mut stream)) = peers.dial(&address).await
                && answered == to
            {
                peers.shared.node.tell(Event::PeerUp(to));
                let socket = super::tcp(&mut stream).descriptor().filter(|_| lane == Lane::Data);
                let watched = socket.map(|it| peers.shared.node.congestion.watch(it));
                let traffic = self.clone().carry(stream, watched);
                let why = peers.carry(to, traffic).await;
                tracing::debug!(peer = %to, ?lane, "lost a connection: {why}");
                peers.shared.node.tell(Event::PeerClosed(to));
            }
            // What waited for this socket is stale by now, and the node sends it again.
            let mut stale = Vec::new();
            self.queue.take(&mut stale);
            self.unsent_bytes.fetch_sub(size(&stale), Relaxed);
            let _ = timeout(REDIAL_AFTER, self.hurried.notified()).await;
        }
    }

    /// Writes the queue to `stream` until that breaks, and returns why it did.
    async fn carry(self: Arc<Self>, mut stream: Socket, _watched: Option<Watched>) -> io::Error {
        // Borrowed, so that the watch ends before the socket's number is free.
        let (reader, writer) = tokio::io::split(&mut stream);
        // The peer writes only receipts here, so a read waits until the socket ends. That is how a
        // follower learns within a millisecond that its leader's process has died.
        let ping = || self.push(vec![Bytes::from_static(&frame::PING)]);
        let reading = receipts::watch(reader, ping);
        tokio::select! {
            biased;
            Err(error) = self.write_queue(writer) => error,
            error = reading => error,
        }
    }

    async fn write_queue(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let (mut taken, mut parts) = (Vec::new(), VecDeque::new());
        loop {
            self.queue.arrival().await;
            self.queue.take(&mut taken);
            let _taken = Taken { link: self, bytes: size(&taken) };
            parts.extend(taken.drain(..));
            while !parts.is_empty() {
                let slices: Vec<_> =
                    parts.iter().take(PARTS_PER_WRITE).map(|part| IoSlice::new(part)).collect();
                let written = writer.write_vectored(&slices).await?;
                skip(&mut parts, written);
            }
            writer.flush().await?;
        }
    }
}

/// Bytes that count against a lane's bound until they are written, or their socket is given up.
struct Taken<'a> {
    link: &'a Link,
    bytes: usize,
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        self.link.unsent_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

fn size(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

fn skip(parts: &mut VecDeque<Bytes>, mut bytes: usize) {
    while let Some(part) = parts.pop_front_if(|part| part.len() <= bytes) {
        bytes -= part.len();
    }
    if let Some(part) = parts.front_mut() {
        part.advance(bytes);
    }
}
