//! All that this crate needs from the rest of the broker.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;
use weir_node::{Appended, Refusal, Reply, Request, View};
use weir_types::{
    Aborted, Batch, BrokerId, CatalogVersion, ColdRecords, Demand, Moment, Offset, PartitionId,
    RecordTime, Since, Timestamp,
};

use crate::received::Received;

/// Tells one client connection from every other that this process has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// What was found at another broker's port for clients. The later, the likelier it is to serve them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Probed {
    /// It has just fallen silent, and its first probe has not ended.
    NotYet,
    Down,
    /// Its machine is off, or this port is behind a cut too.
    Unreachable,
    Running,
}

/// What the kernel knows of one client's socket.
pub trait Kernel: Send {
    /// When the bytes that were last read had come, at the latest.
    fn last_bytes(&self) -> Option<Received>;

    /// The age of the newest of the bytes that were last read. It makes no system call, and is only for metrics.
    fn age_of_last_read(&self) -> Duration {
        Duration::ZERO
    }

    fn has_unread_bytes(&self) -> bool;

    /// Whether the client is known to have closed or reset it, whatever is still unread.
    fn has_hung_up(&self) -> bool;

    /// Whether the client has closed it in order, and acknowledged all. `None` while it is open.
    fn has_read_all(&self) -> Option<bool> {
        self.has_hung_up().then(|| self.has_acknowledged_all())
    }

    /// Whether the client's kernel has acknowledged every byte that was written.
    fn has_acknowledged_all(&self) -> bool {
        true
    }

    /// How many segments have had to be sent again.
    fn retransmissions(&self) -> u32 {
        0
    }
}

/// One connection's part in the broker's bound on what lagging readers have in flight.
pub trait SendWindow: Send + Sync {
    /// Ends when a lagging reader may begin a fetch. `None` if it may now.
    fn turn(&self, lag: Lag) -> Option<oneshot::Receiver<()>>;

    /// The bytes of records that such a reader should get in one answer, just now.
    fn largest_answer(&self, lag: Lag) -> usize;

    /// So many of the next bytes that are written go through the window.
    fn hold(&self, lag: Lag, bytes: usize);
}

/// What decides a lagging reader's place in the line.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    pub kind: LagKind,
    /// When it last got records.
    pub served_at: Instant,
    /// How far those took it through the history of its busiest partition, by their own times.
    pub progress: Duration,
}

/// Each kind has a share of the link, so no number of replays keeps a consumer from returning to the tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LagKind {
    /// Its connection has been at the tail, and has not gone back since.
    FellBehind,
    /// It has begun close to the tail, as a consumer does that was restarted.
    StartedLate,
    Replays,
}

/// The node and the cold reader, as one thread sees them. Nothing here needs to be `Send`.
///
/// A cold search or read that gives `None` has failed, and may be tried again later.
pub trait Backend: 'static {
    type Answer: Future<Output = Reply> + Unpin;

    /// Cheap. One taken after a reply shows everything on which that reply depended.
    fn view(&self) -> Arc<View>;

    /// Enqueues the request before it returns, so requests reach the node in the order of the
    /// calls. Dropping the answer withdraws a change that has not left, and batches that are not proposed.
    fn ask(&self, request: Request) -> Self::Answer;

    /// Dropping this answer is to withdraw nothing.
    fn never_withdraw(&self, _answer: &mut Self::Answer) {}

    /// Asks for a produce of `batches`, which it empties. The reply may take the memory of `_results`.
    fn produce(
        &self,
        batches: &mut Vec<(PartitionId, Batch)>,
        _results: Vec<Result<Appended, Refusal>>,
    ) -> Self::Answer {
        self.ask(Request::Produce(std::mem::take(batches)))
    }

    fn wall(&self) -> Timestamp;

    /// What the node's clock showed at a time that has passed.
    fn moment(&self, at: Instant) -> Moment;

    /// For choices that need not be secret, so that a simulation can repeat them.
    fn random(&self) -> u64 {
        rand::random()
    }

    /// Of a broker that this one does not hear, while it is cut off or knows no leader of a shard.
    fn probed(&self, _silent: BrokerId) -> Probed {
        Probed::Running
    }

    /// For a request that is found now, in a socket that this thread was waiting on. It is known
    /// not to have come before the given time.
    fn received(&self, _not_before: Option<Instant>) -> Received {
        Received { seen: self.view().catalog.version(), at: Some(Instant::now()) }
    }

    /// Whether this thread has just stood still for a moment.
    fn has_just_paused(&self) -> bool {
        false
    }

    /// Bytes that this thread finds now, in a socket that it was waiting on, came after this version.
    fn read_through(&self) -> CatalogVersion {
        self.view().catalog.version()
    }

    /// Whole batches, from the one that holds `offset`. Ready at the first poll if they are
    /// cached; otherwise that poll starts a download, which outlives the future.
    fn read_cold(
        &self,
        user: &str,
        connection: ConnectionId,
        partition: PartitionId,
        offset: Offset,
        demand: Demand,
    ) -> impl Future<Output = Option<ColdRecords>> + 'static;

    /// The aborted transactions that touch `offsets`, and whose markers lie below `sealed_end`.
    fn aborted_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        sealed_end: Offset,
    ) -> impl Future<Output = Option<Vec<Aborted>>> + 'static;

    /// The first record among `offsets` that is no older than `time`.
    fn find_time_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Since,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static;

    /// The first record among `offsets` that has their highest timestamp.
    fn newest_cold(
        &self,
        user: &str,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Option<Option<RecordTime>>> + 'static;
}
