//! Finds a cursor's next extents in the index, before it needs them.

use std::sync::Arc;

use futures::FutureExt;
use weir_bucket::locate;
use weir_index::{Extent, History, ReadFailure};
use weir_types::{Offset, PartitionId};

use super::{Read, Schedule};
use crate::ConsumerId;
use crate::cursor::{Cursor, LONG_PLAN, LONGEST_PLAN, LookupState, SHORTEST_PLAN, USUAL_PLAN};
use crate::pages::CachedOnly;

/// The finding of a cursor's next extents, when that takes pages from the bucket.
pub(crate) struct Lookup {
    pub history: Arc<History>,
    pub consumer: ConsumerId,
    pub partition: PartitionId,
    pub from: Offset,
    /// The pages that lead to so many bytes of records from there on will soon be wanted.
    pub bytes_ahead: u64,
}

impl Schedule {
    /// Tops up a plan that runs short: at once if the index's pages are cached, or by a lookup.
    pub(super) fn plan(&mut self, read: &Read, cursor: &mut Cursor, pages: &CachedOnly) {
        let (partition, longest) = (read.partition, self.longest_plan());
        while cursor.plan_runs_short(USUAL_PLAN, longest)
            && cursor.planned_end < read.history.sealed_end(partition)
        {
            let from = cursor.planned_end;
            match locate(&read.history, pages, partition, from).now_or_never() {
                Some(Ok(extents)) => cursor.extend_plan(&extents, longest),
                Some(Err(failure)) => cursor.lookup = LookupState::Failed(failure),
                // A page of the index is not worth a GET until the cursor itself is about to need it.
                None if !cursor.plan_runs_short(SHORTEST_PLAN, longest) => {}
                None => {
                    cursor.lookup = LookupState::Running;
                    let (history, consumer) = (read.history.clone(), read.consumer);
                    let bytes_ahead =
                        if longest == LONGEST_PLAN { cursor.bytes_to_plan() } else { 0 };
                    self.lookups.push_back(Lookup {
                        history,
                        consumer,
                        partition,
                        from,
                        bytes_ahead,
                    });
                }
            }
            if cursor.planned_end == from || longest < LONGEST_PLAN {
                break;
            }
        }
    }

    pub fn next_lookup(&mut self) -> Option<Lookup> {
        self.lookups.pop_front()
    }

    pub fn finish_lookup(&mut self, lookup: &Lookup, found: Result<Vec<Extent>, ReadFailure>) {
        let asked = |cursor: &Cursor| {
            cursor.lookup == LookupState::Running && cursor.planned_end == lookup.from
        };
        self.with_consumer(lookup.consumer, |this, consumer| {
            let Some(key) = consumer.find(lookup.partition, asked) else { return };
            let Some(mut cursor) = consumer.take(key) else { return };
            cursor.lookup = match found {
                Ok(extents) => {
                    cursor.extend_plan(&extents, this.longest_plan());
                    LookupState::Idle
                }
                Err(failure) => LookupState::Failed(failure),
            };
            cursor.news.notify_waiters();
            consumer.put(key, cursor, &mut this.cache);
        });
    }

    /// Long plans give way before new cursors are refused.
    fn longest_plan(&self) -> usize {
        if self.is_half_full() {
            SHORTEST_PLAN
        } else if self.weight() + Cursor::weight_with(LONGEST_PLAN) > self.config.cursor_bytes() / 8
        {
            LONG_PLAN
        } else {
            LONGEST_PLAN
        }
    }
}
