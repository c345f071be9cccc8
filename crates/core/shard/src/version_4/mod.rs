//! How a ledger keeps its producers at cluster version 4: in a bounded table, from which the leader
//! evicts them. It is deleted whole, with `ledger::eviction`, once no build runs at that version.
//!
//! Invariant (I1): these rules never change, since brokers of the release before apply the same log.
//! A ledger follows them until an assignment says otherwise, and then converts every row.
//!
//! | module | holds |
//! |---|---|
//! | `producers` | a partition's producers, and how they judge a batch |
//! | `earlier` | the batches that each had written when the leader changed |
//! | `evicted` | those that it had written when it was evicted |
//! | `eviction` | which partitions must evict |
//! | `gaps` | the attempts at batches that seem to skip ahead |
//! | `recall` | what a restore learns from sealed batches |
//! | `reuse` | the rule for a producer that reuses sequences |
//! | `format` | all of that as bytes |

mod earlier;
mod evicted;
pub(crate) mod eviction;
pub(crate) mod format;
mod gaps;
pub(crate) mod producers;
mod recall;
mod reuse;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_types::{KeyedMap, Offset, ProducerId};

use self::eviction::Rows;
pub(crate) use self::producers::Producers;
use crate::producers::Uptime;
use crate::producers::census::Census;
use crate::producers::row::Row;

/// A range counts for no more uptime than this, so that no one pause makes a shard forget.
pub(crate) const LONGEST_AGE: Duration = Duration::from_secs(3600);
/// A partition's producers move with it, through the catalog. Any move can carry this many, which
/// are under 1 MB. The leader allows more known ones where the logs have room.
pub(crate) const PRODUCERS_MOVED: Rows = Rows { known: 8192, temporary: 8192 };

/// Shared with a checkpoint until that is encoded. A write before then copies the table.
type Table<T> = Arc<KeyedMap<ProducerId, T>>;

/// Orders a partition's rows by their last use, the same way on every replica.
type Age = (Offset, ProducerId);

/// If only `most` of these `count` rows may stay, those up to this age must go.
fn newest_to_evict(ages: impl Iterator<Item = Age>, count: usize, most: usize) -> Option<Age> {
    let last = count.checked_sub(most)?.checked_sub(1)?;
    Some(*Vec::from_iter(ages).select_nth_unstable(last).1)
}

/// Copies a shared table only if it loses a row.
fn retain<T: Clone>(table: &mut Table<T>, keeps: impl Fn(ProducerId, &T) -> bool) {
    if !table.iter().all(|(&id, row)| keeps(id, row)) {
        let rows = Arc::make_mut(table);
        rows.retain(|&id, row| keeps(id, row));
        rows.shrink_to(rows.len() * 2);
    }
}

impl Uptime {
    /// A batch is given the uptime at which its range began, though it may have come at the very end.
    fn may_be_recent(self, now: Self) -> bool {
        Self(self.0.saturating_add(LONGEST_AGE.as_secs() as u32)).is_recent(now)
    }
}

impl Producers {
    pub fn to_hand_over(&self) -> Bytes {
        let mut producers = self.clone();
        // It was frozen only because all that it knows can go along.
        producers.keep_only(Rows { known: eviction::NO_LIMIT, ..PRODUCERS_MOVED });
        producers.evicted.keep_only(PRODUCERS_MOVED.temporary);
        weir_types::format::encode(&producers)
    }

    /// A row's time may be a whole range too early, so each gets a new window. Attempts are counted afresh.
    pub fn convert(self, now: Uptime, census: &mut Census) -> crate::producers::Producers {
        let mut rows = BTreeMap::<ProducerId, Row>::new();
        for snapshot in self.evicted.0.iter().chain(&self.earlier.0) {
            for (&id, producer) in snapshot.before.iter() {
                let mut moved = Row { earlier: vec![producer.clone()], ..Row::default() };
                snapshot.moved_from.iter().for_each(|&from| moved.records_moved(from));
                let row = rows.entry(id).or_default();
                moved.earlier.into_iter().for_each(|it| row.keep_for_retries(it));
            }
        }
        for (&id, producer) in self.known.iter() {
            rows.entry(id).or_default().known = Some(producer.clone());
        }
        let since = if self.earlier.is_leader_new() { now } else { Uptime(0) };
        let leader_began = self.leader_began.map(|end| (end, since));
        let mut new =
            crate::producers::Producers { leader_began, rewritten: now, ..Default::default() };
        for (id, mut row) in rows {
            row.producers_mut().for_each(|producer| producer.last_seen = now);
            new.put(id, &Row { changed: now, ..row }, census);
        }
        new
    }
}
