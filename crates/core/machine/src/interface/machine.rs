//! What the node and the shards have in common, and how events are addressed to them.
//!
//! Invariant: machines share no memory that changes. A driver may run them on any threads and in any
//! order, if it keeps to the four rules of [`Machine`].
//!
//! | from | to | what |
//! |---|---|---|
//! | the node | every thread | the view. It may lag, so it never proves that a broker leads. |
//! | the node | a shard | credit for space in the log, the outcome of its proposals, and the operator's commands |
//! | a shard | the node | its status, proposals for the catalog, and requests for credit |
//! | a shard | a shard | where a partition ends, to check a group's commit |
//! | a router | a shard | produces, fetches, lookups and groups' requests |
//! | a router | the node | commands for the catalog, and requests for a producer id |

use std::sync::Arc;
use std::time::Duration;

use weir_types::{BrokerId, LogId, Moment, Offset, PartitionId, ShardId, Timestamp};

use crate::interface::message::Body;
use crate::{Done, Event, FlushId, Outbox, PeerMessage, Sample, ShardEvent, View};

/// A state machine without I/O. One *turn* is `handle` for each event that waits, and then `poll`.
///
/// Its driver must see to this:
///
/// 1. Each machine gets another's mail, and a router's, in the order in which it was sent.
/// 2. An outbox is carried out in the order of its fields.
/// 3. A turn takes its events first, and then the latest view. So a shard never lags behind the
///    view that a request was routed by, or that the node's mail depends on.
/// 4. The node is told of the log's space before any machine is told of the flush that changed it.
pub trait Machine {
    type Event;

    fn address(&self) -> Address;

    /// The node has published this view since the last turn. It comes before the turn's events.
    fn see(&mut self, view: Arc<View>);

    /// The node is told the time of day before each turn's events. It was read just before `now`.
    fn set_wall(&mut self, _now: Moment, _wall: Timestamp) {}

    /// Takes note of an event. Most of the work waits for `poll`, where many events share it.
    fn handle(&mut self, now: Moment, event: Self::Event);

    /// Does all that is due. Call after each batch of events, and no later than `next_wake`.
    fn poll(&mut self, now: Moment) -> &mut Outbox;

    fn next_wake(&self, now: Moment) -> Moment;

    /// Until then it would only queue an event that [waits for the pace](ShardEvent::waits_for_the_pace).
    /// So a driver need not wake it for one, if it gives it a turn then.
    fn paced_until(&self) -> Moment {
        Moment::START
    }

    /// Its part of the broker's sample.
    fn sample(&mut self) -> Sample;

    /// The high watermark of a partition that it leads. No quorum confirms it, so it is only for show.
    fn end(&self, _: PartitionId) -> Option<Offset> {
        None
    }
}

/// A driver needs to know no more of a machine than this.
pub type AnyMachine<E> = Box<dyn Machine<Event = E> + Send>;

/// Deadlines that need no precision have no timers of their own, and are checked every 50 ms. All the
/// machines do that at the same moments, so that they share the wake-up.
pub fn next_housekeeping(now: Moment) -> Moment {
    now.next_tick(Duration::from_millis(50))
}

/// One of a broker's machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Address {
    Node,
    Shard(ShardId),
}

/// An event, and the machine that it is for. One for a shard that is not running is dropped.
pub enum Envelope {
    Node(Event),
    Shard(ShardId, ShardEvent),
}

impl Address {
    /// Every flush of this machine's up to `through` is durable.
    pub fn flushed(self, through: FlushId) -> Envelope {
        match self {
            Self::Node => Event::Flushed(through).into(),
            Self::Shard(shard) => ShardEvent::Flushed(through).to(shard),
        }
    }

    /// A job of this machine's has ended.
    pub fn done(self, done: Done) -> Envelope {
        match self {
            Self::Node => Event::Done(done).into(),
            Self::Shard(shard) => ShardEvent::Done(done).to(shard),
        }
    }
}

impl Envelope {
    pub fn message(from: BrokerId, message: PeerMessage) -> Self {
        let shard = match &message.body {
            Body::Replica(LogId::Shard(shard, _), ..)
            | Body::Proxy(LogId::Shard(shard, _), _)
            | Body::AskEnds(LogId::Shard(shard, _), _) => *shard,
            Body::Ends(response) => response.id.asker,
            Body::AskOffsets(id, _) | Body::Offsets(id, ..) => id.shard,
            Body::Transactions(notes) => notes.to,
            _ => return Event::Message(from, message).into(),
        };
        ShardEvent::Message(from, message).to(shard)
    }
}

impl From<Event> for Envelope {
    fn from(event: Event) -> Self {
        Self::Node(event)
    }
}

impl ShardEvent {
    /// A batch waits for the next entry, and so does a read, which that entry's commit confirms.
    /// A group's change shares that entry's write.
    pub fn waits_for_the_pace(&self) -> bool {
        match self {
            // Heartbeats confirm that one, and each moment of its round trip lowers its rate.
            Self::Read(_, query) => !query.is_at_its_limit(),
            other => matches!(other, Self::Produce(_) | Self::Group(..)),
        }
    }

    pub fn to(self, shard: ShardId) -> Envelope {
        Envelope::Shard(shard, self)
    }
}
