//! The entries that a replica has applied last, with what became of their batches.
//!
//! Consumers are nearly always a few milliseconds behind. When they come to a replica that has not kept
//! their records, a new leader or a follower, it serves them from these. Otherwise they would wait for a
//! whole range to be read back, since only a checkpoint says which offsets the batches after it got.
//!
//! Invariant (I9): a run that is made of them has no gap, whatever entries are missing here.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use weir_log::{Entry, footprint};
use weir_types::format::Undecodable;
use weir_types::{Offset, PartitionId};

use super::RANGES_IN_A_BUDGET;
use crate::command::{self, Decoded};
use crate::packing::Row;
use crate::packing::{LazyRecords, batches_in};
use crate::{AppendOutcome, Contents};

/// A copy shares the entries.
#[derive(Clone, Debug, Default)]
pub struct RecentEntries {
    entries: VecDeque<Arc<(Entry, Vec<AppendOutcome>)>>,
    bytes: u64,
    /// Of the entry that is being applied.
    outcomes: Vec<AppendOutcome>,
}

impl RecentEntries {
    #[inline]
    pub fn note(&mut self, outcomes: &[AppendOutcome]) {
        self.outcomes.extend_from_slice(outcomes);
    }

    /// Call once the outcome of each of its batches has been noted. It keeps an eighth of a
    /// range, which on a busy shard is most of a second.
    pub fn push(&mut self, entry: &Entry, seal_size: u64, tail_budget: u64) {
        if self.outcomes.is_empty() {
            return;
        }
        let applied = (entry.clone(), self.outcomes.clone());
        self.outcomes.clear();
        self.bytes += weight(&applied);
        self.entries.push_back(Arc::new(applied));
        while self.bytes > seal_size.min(tail_budget / RANGES_IN_A_BUDGET) / 8
            && let Some(oldest) = self.entries.pop_front()
        {
            self.bytes -= weight(&oldest);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// With `only`, just those partitions' records, from those offsets on.
    pub(super) fn into_contents(
        self,
        only: Option<FxHashMap<PartitionId, Offset>>,
    ) -> Result<Contents, Undecodable> {
        let mut contents = Contents::default();
        for (entry, outcomes) in self.entries.iter().map(Arc::as_ref) {
            let Decoded::Batches(body) = command::decode(&entry.data)? else {
                unreachable!("only batches have outcomes")
            };
            let (mut rows, mut records) = (body.rows(), LazyRecords::new(entry, None));
            for &outcome in outcomes {
                let Row { partition, header, .. } = rows.next().ok_or(Undecodable::Malformed)?;
                let from = only.as_ref().map_or(Some(&Offset(0)), |only| only.get(&partition));
                if let (AppendOutcome::Appended(appended, _), Some(&from)) = (outcome, from)
                    && from < appended.base + header.offsets().into()
                {
                    contents.start_over_at_a_gap(partition, outcome);
                    contents.keep(partition, &records.next(&header)?, outcome, entry.position.term);
                } else {
                    records.skip(&header);
                }
            }
        }
        Ok(contents.finish())
    }
}

/// An entry counts as it will be once it is inflated.
fn weight((entry, outcomes): &(Entry, Vec<AppendOutcome>)) -> u64 {
    let body = batches_in(&entry.data).ok().flatten().expect("it has been applied");
    footprint(body.plain_size()) + size_of_val(&outcomes[..]) as u64
}
