//! Tells the catalog where deleted topics end, so that the next topic of each name can begin there.
//!
//! Invariant: an end is reported only once the ledger has the deletion, and so takes no more records.

use std::time::Duration;

use weir_machine::interface::shard_event::Purpose;
use weir_shard::Shard;
use weir_types::{CatalogVersion, Moment, ShardId};

use crate::turn::Turn;

const REPORT_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct EndReporter {
    /// The assignment that the ledger had at the last look, and when to look again.
    last_look: Option<(CatalogVersion, Moment)>,
}

impl EndReporter {
    pub fn poll(&mut self, turn: &mut Turn, id: ShardId, shard: &Shard) {
        let adopted = shard.adopted();
        let is_due = self.last_look.is_none_or(|(then, at)| then < adopted || at <= turn.now);
        if !is_due || !turn.catalog.awaits_ends() {
            return;
        }
        self.last_look = Some((adopted, turn.now + REPORT_AGAIN_AFTER));
        let end = |partition| Some(shard.bounds(partition)?.end);
        if let Some(ends) = turn.catalog.ends_to_report(id, adopted, end) {
            turn.out.propose(ends, Purpose::Unwatched);
        }
    }
}
