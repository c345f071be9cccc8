//! Paces the writes of group metadata that are larger than what their members have sent.
//!
//! In a rebalance every member sends its part of the group metadata. But a static member's return,
//! of a hundred bytes, saves all of it, and so does a rebalance that static members sit out. Such a
//! write waits for its owner's turn, and whatever else changes meanwhile is saved with it. Likewise
//! a small heartbeat can make a consumer group save its member, subscription and all.
//!
//! Invariant: beyond what its clients send, a user makes a shard log 4 MB of metadata a second at
//! most.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_types::Moment;

const TIME_FOR_A_BYTE: Duration = Duration::from_nanos(250);
/// A write that does not book may be this far ahead of its turn.
const BURST: Duration = Duration::from_millis(250);

/// When each owner's next turn begins, if that is still to come.
#[derive(Default)]
pub(crate) struct MetadataPace(BTreeMap<Arc<str>, Moment>);

impl MetadataPace {
    /// When the owner may log so many bytes.
    pub fn book(&mut self, now: Moment, owner: &Arc<str>, bytes: usize) -> Moment {
        self.0.retain(|_, next_turn| *next_turn > now);
        let next_turn = self.0.entry(owner.clone()).or_insert(now);
        std::mem::replace(next_turn, *next_turn + TIME_FOR_A_BYTE * bytes as u32)
    }

    /// Whether the owner may log so many bytes now. If not, nothing is booked.
    pub fn take(&mut self, now: Moment, owner: &Arc<str>, bytes: usize) -> bool {
        let is_due = self.0.get(owner).is_none_or(|next_turn| *next_turn <= now + BURST);
        if is_due {
            self.book(now, owner, bytes);
        }
        is_due
    }
}
