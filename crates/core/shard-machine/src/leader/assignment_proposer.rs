//! Copies the catalog's assignments into a shard's log.
//!
//! The first of a term is whole, and each later one says only what has changed.
//!
//! An assignment that does not fit waits. That holds up no sealing: each replica drops a range as
//! soon as its own copy of the catalog says so (`shard_replica::draining`).

use std::time::Duration;

use weir_catalog::{AmendmentBase, Catalog, Command as CatalogCommand};
use weir_log::footprint;
use weir_machine::interface::shard_event::Purpose;
use weir_raft::Replica;
use weir_shard::{Room, Shard, ShardCommand};
use weir_types::{CatalogVersion, Moment, ShardId};

use crate::turn::Turn;

/// To build an assignment of many partitions is slow, so one that did not fit is not built at every
/// turn.
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(50);
const GIVE_BACK_AGAIN_AFTER: Duration = Duration::from_millis(500);

pub(super) struct AssignmentProposer {
    proposed: CatalogVersion,
    /// Of that one, if this leader proposed it. Then it is sure to be applied before the next.
    base: Option<AmendmentBase>,
    /// It would take no more than this if it were whole.
    whole_bytes: usize,
    /// The last assignment had no room in the log.
    withheld: Option<Withheld>,
    /// The catalog's version when a lost change was last given back to it, and when to try again.
    giving_back: Option<(CatalogVersion, Moment)>,
}

struct Withheld {
    bytes: u64,
    retry_at: Moment,
}

impl AssignmentProposer {
    pub fn new(shard: &Shard) -> Self {
        Self {
            proposed: shard.adopted(),
            base: None,
            whole_bytes: 0,
            withheld: None,
            giving_back: None,
        }
    }

    /// A revived catalog may lack topics or hand-overs that this log has taken records for, and its assignment
    /// would drop them. So it is told of them first. Returns whether its assignments may go in.
    pub fn give_back_lost_changes(
        &mut self,
        turn: &mut Turn,
        id: ShardId,
        shard: &Shard,
        takes_chunks: bool,
    ) -> bool {
        if turn.catalog.revived_at().is_none_or(|revived| self.proposed >= revived) {
            return true;
        }
        // An assignment of the lost catalog may still be on its way through the log. So may the
        // chunks after which a partition takes records.
        if shard.adopted() < self.proposed || takes_chunks {
            return false;
        }
        let lost_topic = turn.catalog.lost_change(shard.unarchived_topics(), shard.adopted());
        let lost_hand_over = || turn.catalog.lost_hand_over(id, &shard.logged_arrivals());
        let Some(lost) =
            lost_topic.or_else(lost_hand_over).or_else(|| lost_starts(turn.catalog, shard))
        else {
            self.giving_back = None;
            return true;
        };
        let version = turn.catalog.version();
        if self.giving_back.is_none_or(|(then, again_at)| version > then || turn.now >= again_at) {
            self.giving_back = Some((version, turn.now + GIVE_BACK_AGAIN_AFTER));
            turn.out.propose(lost, Purpose::Unwatched);
        }
        false
    }

    pub fn is_giving_back(&self) -> bool {
        self.giving_back.is_some()
    }

    /// Whether the log lacks the catalog's assignment, and it is time to offer it.
    pub fn is_due(&self, now: Moment, catalog: &Catalog, id: ShardId) -> bool {
        catalog.assignment_version(id) > self.proposed
            && self.withheld.as_ref().is_none_or(|withheld| now >= withheld.retry_at)
    }

    pub fn offer(&mut self, turn: &Turn, id: ShardId, shard: &Shard, replica: &mut Replica) {
        let logged_start = |partition| shard.bounds(partition).map(|bounds| bounds.start);
        let (mut assignment, base) =
            turn.catalog.assignment_after(self.base.as_ref(), id, logged_start);
        // A restored checkpoint lacks a partition whose deletion the catalog has lost, and until the
        // cluster is resumed no hole says where that ends.
        if !turn.catalog.is_writable() && turn.catalog.fenced_by().is_none() {
            for told in assignment.partitions.iter_mut().filter(|it| shard.bounds(it.id).is_none())
            {
                told.floor = told.floor.max(turn.catalog.history().sealed_end(told.id));
            }
        }
        let version = assignment.version;
        let entry = ShardCommand::Adopt(assignment).encode();
        let room = Room::Assignments.bytes_left(replica.fullness(), replica.smallest_quota());
        // The whole one must fit too. Or the ledger could grow, in small steps, beyond what a checkpoint
        // or a new leader has room for. Its rows have higher numbers than an amendment's, and so are longer.
        let whole_bytes = match self.whole_bytes + 2 * entry.len() {
            _ if self.base.is_none() => entry.len(),
            at_most if footprint(at_most) <= room => at_most,
            _ => ShardCommand::Adopt(turn.catalog.assignment(id)).encode().len(),
        };
        let bytes = footprint(whole_bytes.max(entry.len()));
        if bytes <= room && replica.propose(entry).is_ok() {
            (self.proposed, self.withheld) = (version, None);
            (self.base, self.whole_bytes) = (Some(base), whole_bytes);
        } else {
            self.withheld = Some(Withheld { bytes, retry_at: turn.now + TRY_AGAIN_AFTER });
        }
    }

    /// The size of the assignment that the log has no room for, if there is one.
    pub fn withheld_bytes(&self) -> Option<u64> {
        self.withheld.as_ref().map(|withheld| withheld.bytes)
    }
}

/// Without these, records that were deleted would be back once their partition moved.
fn lost_starts(catalog: &Catalog, shard: &Shard) -> Option<CatalogCommand> {
    let partitions = catalog.stored_topics().flat_map(|topic| topic.partitions());
    let starts = partitions.filter_map(|id| Some((id, shard.bounds(id)?.start)));
    let lost = Vec::from_iter(starts.filter(|&(id, start)| catalog.start(id) < Some(start)));
    (!lost.is_empty()).then_some(CatalogCommand::RaiseStart(lost))
}
