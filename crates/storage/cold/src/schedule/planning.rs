//! Finds a cursor's next extents in the index, before it needs them.

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use futures::FutureExt;
use weir_bucket::locate;
use weir_index::{Extent, History, ReadFailure};
use weir_types::{Offset, PartitionId};

use super::{Read, Schedule};
use crate::cursor::{Cursor, LONG_PLAN, LONGEST_PLAN, LookupState, SHORTEST_PLAN, USUAL_PLAN};
use crate::pages::CachedOnly;
use crate::{ConsumerId, UserId};

/// The finding of a cursor's next extents, when that takes pages from the bucket.
pub(crate) struct Lookup {
    pub history: Arc<History>,
    pub consumer: ConsumerId,
    pub partition: PartitionId,
    pub from: Offset,
    /// The pages that lead to so many bytes of records from there on will soon be wanted.
    pub bytes_ahead: u64,
}

/// Users take turns, and each user's lookups run in order. A user may have as many running as there are
/// places free, so one alone gets half of them, and there is always one for a newcomer.
#[derive(Default)]
pub(super) struct Lookups {
    waiting: BTreeMap<(UserId, u64), Lookup>,
    running: BTreeMap<UserId, usize>,
    added: u64,
    last_served: UserId,
}

impl Lookups {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    fn add(&mut self, lookup: Lookup) {
        self.added += 1;
        self.waiting.insert((lookup.consumer.user, self.added), lookup);
    }

    fn take_next(&mut self, free_places: usize) -> Option<Lookup> {
        let first_after = |user: UserId| {
            let later_users = self.waiting.range((Excluded((user, u64::MAX)), Unbounded));
            later_users.chain(&self.waiting).next().map(|(&key, _)| key)
        };
        let first = first_after(self.last_served)?;
        let next = |&(user, _): &_| first_after(user).filter(|&it| it != first);
        let key = successors(Some(first), next)
            .find(|(user, _)| *self.running.get(user).unwrap_or(&0) < free_places)?;
        self.last_served = key.0;
        *self.running.entry(key.0).or_default() += 1;
        self.waiting.remove(&key)
    }

    fn finished(&mut self, user: UserId) {
        let running = self.running.get_mut(&user).expect("it was running");
        *running -= 1;
        if *running == 0 {
            self.running.remove(&user);
        }
    }
}

impl Schedule {
    /// Tops up a plan that runs short: at once if the index's pages are cached, or by a lookup.
    pub(super) fn plan(&mut self, read: &Read, cursor: &mut Cursor, pages: &CachedOnly) {
        let (partition, longest) = (read.partition, self.longest_plan());
        while cursor.plan_runs_short(USUAL_PLAN, longest)
            && cursor.planned_end < read.history.sealed_end(partition)
            && cursor.revision == read.revision()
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
                    self.lookups.add(Lookup { history, consumer, partition, from, bytes_ahead });
                }
            }
            if cursor.planned_end == from || longest < LONGEST_PLAN {
                break;
            }
        }
    }

    pub fn next_lookup(&mut self, free_places: usize) -> Option<Lookup> {
        self.lookups.take_next(free_places)
    }

    pub fn finish_lookup(&mut self, lookup: &Lookup, found: Result<Vec<Extent>, ReadFailure>) {
        self.lookups.finished(lookup.consumer.user);
        let asked = |cursor: &Cursor| {
            cursor.lookup == LookupState::Running
                && cursor.planned_end == lookup.from
                && cursor.revision == lookup.history.revision(lookup.partition)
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
