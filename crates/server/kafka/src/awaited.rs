//! What the bucket must have before a change is confirmed. `admin/archiving.rs` says why.

use tokio::time::Instant;
use weir_node::View;
use weir_types::{CatalogVersion, Incarnation, LogIndex, ShardId};

/// What one answer waits for, and until when at most.
#[derive(Default)]
pub struct Awaited(pub Vec<(Goal, Instant)>);

pub enum Goal {
    Archived(CatalogVersion),
    Sealed(ShardId, Incarnation, LogIndex),
    /// The shard's next leader seals at once, but nobody here knows how far.
    Unknown,
}

impl Awaited {
    pub fn is_nothing(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_over(&self, view: &View) -> bool {
        let is_lacking = |goal: &Goal| match *goal {
            Goal::Archived(version) => view.catalog.archive_end().through < version,
            Goal::Sealed(shard, incarnation, index) => {
                view.catalog.sealed_through(shard, incarnation).is_some_and(|it| it < index)
            }
            Goal::Unknown => true,
        };
        !self.0.iter().any(|(goal, until)| is_lacking(goal) && Instant::now() < *until)
            || !view.is_archiving()
    }
}
