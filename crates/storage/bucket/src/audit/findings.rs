//! What an audit has found wrong.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_index::{Extent, History, ObjectKey, ObjectRef, ReadFailure};
use weir_types::{Offset, PartitionId};

use super::{Checked, PastHoles};
use crate::Starts;
use crate::sweep::is_released;

/// Each takes memory, and nobody reads so many.
const MOST_PROBLEMS: usize = 20_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error(transparent)]
    Unreadable(#[from] ReadFailure),
    #[error("{object} does not hold what the index says of partition {partition} at offset {base}")]
    Mismatch { object: ObjectKey, partition: PartitionId, base: Offset },
    #[error("partition {partition} has no readable records from offset {from} until {until}")]
    Gap { partition: PartitionId, from: Offset, until: Offset },
    #[error("partition {partition} has two records at offset {offset}")]
    Overlap { partition: PartitionId, offset: Offset },
}

/// What was found sound, and what was not.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    pub checked: Checked,
    pub problems: Vec<Problem>,
    /// The bucket failed, or there were too many problems. So not everything was looked at.
    pub is_cut_short: bool,
    /// What was wanted of each data or index object that was missing.
    missed: BTreeMap<ObjectKey, Vec<Extent>>,
}

impl Findings {
    /// Drops the problems that only come of a running cluster's deletions. The arguments are of a
    /// catalog that was archived by the audit's end, which covers every one of those (I8).
    pub fn excuse_deletions(&mut self, history: &History, starts: Starts, past_holes: PastHoles) {
        let is_checkpoint = |key: ObjectKey| {
            let shard = key.range.shard;
            history
                .checkpoint(shard)
                .iter()
                .chain(history.checkpoint_bases(shard))
                .any(|it| it.key == key)
        };
        self.problems.retain(|problem| match *problem {
            Problem::Unreadable(ReadFailure::Missing(key)) => {
                match (key.prefix_name(), self.missed.get(&key)) {
                    (Some(name), _) => history.has_prefix_in(name),
                    (None, Some(extents)) => {
                        !extents.iter().all(|extent| is_released(starts, extent))
                    }
                    (None, None) => is_checkpoint(key),
                }
            }
            Problem::Gap { partition, until, .. } => {
                starts(partition).is_some_and(|start| past_holes(partition, start) < until)
            }
            Problem::Unreadable(_) | Problem::Mismatch { .. } | Problem::Overlap { .. } => true,
        });
    }

    pub(super) fn note(&mut self, object: &ObjectRef, wanted: &[Extent], problem: Problem) {
        if problem == ReadFailure::Missing(object.key).into() && !wanted.is_empty() {
            self.missed.entry(object.key).or_default().extend(wanted);
        }
        // Every later request would fail too, each after its ten seconds of retries.
        let is_outage = matches!(problem, Problem::Unreadable(ReadFailure::Bucket(..)));
        self.problems.push(problem);
        self.is_cut_short |= is_outage || self.problems.len() >= MOST_PROBLEMS;
    }

    pub(super) fn note_gaps(
        &mut self,
        partition: PartitionId,
        live: Range<Offset>,
        past_holes: PastHoles,
    ) {
        let seen = self.checked.offsets_of(partition).iter().cloned();
        let mut reached = live.start;
        // An empty one at the very end shows up a gap after the last that was read.
        for offsets in seen.chain(std::iter::once(live.end.0..live.end.0)) {
            let (from, until) = (past_holes(partition, reached), Offset(offsets.start));
            if from < until {
                self.problems.push(Problem::Gap { partition, from, until });
            }
            reached = reached.max(Offset(offsets.end));
        }
    }
}
