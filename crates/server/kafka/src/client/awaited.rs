//! What the bucket must have before a change is confirmed. `admin/archiving.rs` says why.

use tokio::time::Instant;
use weir_node::View;
use weir_types::{CatalogVersion, Incarnation, LogIndex, ShardId};

use crate::response::Response;

/// What one answer waits for, and until when at most.
pub struct Awaited(pub Vec<(Goal, Instant)>);

/// For an answer that waits on its connection.
pub struct Wait {
    pub awaited: Awaited,
    /// What is sent in its place if the wait runs out.
    pub timed_out: Response,
}

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    /// The bucket has the change, or is known to be down.
    Confirmed,
    TimedOut,
}

pub enum Goal {
    Archived(CatalogVersion),
    /// The same for a revocation. A broker that is cut off may still read the archive, and serves by
    /// what it finds there. So without the bucket, every broker must have this version.
    Revoked(CatalogVersion),
    Sealed(ShardId, Incarnation, LogIndex),
    /// The shard's next leader seals at once, but nobody here knows how far.
    Unknown,
    /// A group that a disaster takes forward skips records in silence, so no outage confirms a lower commit.
    Lowered(Box<Goal>),
}

impl Awaited {
    /// `None` while the wait goes on.
    pub fn end(&self, view: &View) -> Option<End> {
        // A wait can run out just before the brokers call an outage one. It has then seen the outage itself.
        let has_run_out = self.0.iter().all(|&(_, until)| Instant::now() >= until);
        let is_down = !view.is_archiving() || (has_run_out && view.own.fitness.bucket.is_silent);
        let lacking = self.0.iter().filter(|(goal, _)| goal.is_lacking(view, is_down));
        match lacking.map(|&(_, until)| until).max() {
            None => Some(End::Confirmed),
            Some(until) => (Instant::now() >= until).then_some(End::TimedOut),
        }
    }
}

impl Goal {
    fn is_lacking(&self, view: &View, is_down: bool) -> bool {
        let lacks = |version| view.catalog.archive_end().through < version;
        match *self {
            Self::Lowered(ref sealed) => sealed.is_lacking(view, false),
            Self::Revoked(version) if is_down => {
                let mut brokers = view.catalog.brokers().keys();
                lacks(version) && brokers.any(|&it| view.catalog_version(it) < version)
            }
            _ if is_down => false,
            Self::Archived(version) | Self::Revoked(version) => lacks(version),
            Self::Sealed(shard, incarnation, index) => {
                view.catalog.sealed_through(shard, incarnation).is_some_and(|it| it < index)
            }
            Self::Unknown => true,
        }
    }
}
