//! Everything that can happen to the node.

use weir_catalog::Command;
use weir_log::Space;
use weir_types::{BrokerId, LogId, Moment, ShardId, Ticket};

use crate::interface::bucket_check::SegmentEnd;
use crate::{Done, FlushId, PeerMessage, ShardNews};

pub enum Event {
    /// A client's, with its deadline if it has one. The reply will carry the same ticket.
    Command(Ticket, Command, Option<Moment>),
    /// Nobody waits for that command any more, so it is not to be sent again.
    Withdraw(Ticket),
    ProducerId(Ticket),
    Shard(ShardId, ShardNews),
    Message(BrokerId, PeerMessage),
    /// Messages can now be sent to this peer.
    PeerUp(BrokerId),
    /// The peer's socket closed, which usually means that its process has ended.
    PeerClosed(BrokerId),
    /// Every flush up to this one is durable.
    Flushed(FlushId),
    /// What the log can take, with every flush that any machine has been told of. Until the node is
    /// told, it takes nothing.
    Space(Space),
    Done(Done),
    /// Something outside the node, named by the first field, has gone wrong or come right.
    Alarm(&'static str, Option<String>),
    /// Maintenance has put this into the archive, and waits for another broker to find it.
    WroteSegment(SegmentEnd),
    /// What a leader needs and this broker has nearly used up, outside the machines.
    Saturated(Option<&'static str>),
    /// Entries for several peers are waiting for this broker's link.
    LinkFull {
        /// In bytes a second.
        carries: u64,
        /// It carries clearly less than it used to, so the cause is a fault and not the load.
        has_shrunk: bool,
    },
    /// The whole process has just stood still for so long, and not for want of a processor.
    Stalled(std::time::Duration),
    /// Whether some peer hears another process under this broker's id, and so turns this one away.
    Duplicate(bool),
    /// A broker of a later generation of this cluster has been turned away.
    LaterGeneration,
    /// The operator says that this broker's disk is current, for one log or for all.
    Vouch(Option<LogId>),
    /// The operator gives up the log's other replicas. It is to go on from what this broker has of
    /// it, and from the bucket.
    Revive(LogId),
    /// The process will be told to leave in a few seconds, so its logs should become short.
    PrepareToLeave,
    /// The process is about to stop, and should first transfer every leadership that it has.
    Leave,
}
