//! The last five batches that each producer wrote under each of a partition's earlier leaders.
//!
//! Java's limit of five requests in flight is for each connection. While it waits for the old
//! leader's answers it goes on at the new one, so a batch that it retries when that wait ends can
//! lie any distance back. But it is always among the last five that its leader took.
//!
//! Invariant: a producer's row is copied here before a batch under a new leader is added to it.

use std::sync::Arc;

use weir_types::{Offset, ProducerId, Sequence, UNSEALED_OFFSET_LIMIT};

use super::{Table, newest_to_evict, retain};
use crate::producers::Uptime;
use crate::producers::producer::{Content, FirstCopy, Producer};

/// Every duplicate is looked for under each of them.
const MOST_LEADERS: usize = 32;

/// One for each recent change of leader, oldest first.
#[derive(Clone, Debug, Default)]
pub(crate) struct EarlierLeaders(pub Vec<Snapshot>);

/// Producers' rows as they were at a change of leader, or when they were evicted.
#[derive(Clone, Debug, Default)]
pub(crate) struct Snapshot {
    /// The uptime at the first cut after it. An earlier one could be a whole range too early.
    pub at: Option<Uptime>,
    /// At a change of leader, only the producers that have written since.
    pub before: Table<Producer>,
    /// For each revival since, the offset from which it moved their batches past its hole.
    pub moved_from: Vec<Offset>,
}

impl Snapshot {
    pub fn find(&self, batch: Sequence, content: Content) -> Option<FirstCopy> {
        let copy = self.before.get(&batch.producer)?.find(batch, content)?;
        Some(FirstCopy { base: moved(copy.base, &self.moved_from), ..copy })
    }

    pub fn keep_batches(&mut self, is_kept: impl Fn(Offset) -> bool) {
        let is_kept = |base| is_kept(moved(base, &self.moved_from));
        Arc::make_mut(&mut self.before).retain(|_, producer| producer.go_back_to(is_kept));
    }
}

/// Where the batch that went to `base` lies after those revivals.
fn moved(base: Offset, moved_from: &[Offset]) -> Offset {
    let past = |base: Offset, &from| if base >= from { base + UNSEALED_OFFSET_LIMIT } else { base };
    moved_from.iter().fold(base, past)
}

impl EarlierLeaders {
    /// `before` has the rows that are to be kept whether or not their producers write again.
    pub fn leader_changed(&mut self, before: Table<Producer>) {
        self.0.retain(|change| !change.before.is_empty());
        self.0.push(Snapshot { at: None, before, moved_from: Vec::new() });
        self.0.drain(..self.0.len().saturating_sub(MOST_LEADERS));
    }

    /// Whether a client may still have requests with an earlier leader.
    pub fn is_leader_new(&self) -> bool {
        !self.0.is_empty()
    }

    /// The producer is about to write its first batch under the present leader.
    #[cold]
    pub fn keep(&mut self, id: ProducerId, producer: &Producer, now: Uptime) {
        if let Some(change) = self.0.last_mut().filter(|_| producer.last_seen.may_be_recent(now)) {
            Arc::make_mut(&mut change.before).insert(id, producer.clone());
        }
    }

    /// Remembers a row only for the sake of its retries, if need be in place of its producer's oldest.
    /// Returns whether there was room.
    pub fn set_aside(&mut self, id: ProducerId, row: &Producer) -> bool {
        let has_room = |it: &Snapshot| it.moved_from.is_empty() && !it.before.contains_key(&id);
        if !self.0.iter().any(has_room) && self.0.len() < MOST_LEADERS {
            self.0.push(Snapshot::default());
        }
        let unmoved = self.0.iter_mut().rev().filter(|it| it.moved_from.is_empty());
        let change = unmoved.min_by_key(|it| it.before.get(&id).map(|row| row.base));
        let Some(change) = change else { return false };
        Arc::make_mut(&mut change.before).insert(id, row.clone());
        true
    }

    pub fn find(&self, batch: Sequence, content: Content) -> Option<FirstCopy> {
        self.0.iter().find_map(|change| change.find(batch, content))
    }

    pub fn records_moved(&mut self, from: Offset) {
        self.0.iter_mut().for_each(|change| change.moved_from.push(from));
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|change| change.before.len()).sum()
    }

    /// Returns the rows that gave way.
    pub fn keep_only(&mut self, most: usize) -> Self {
        let ages = self.0.iter().flat_map(|it| it.before.iter().map(|(&id, row)| (row.base, id)));
        let Some(age) = newest_to_evict(ages, self.len(), most) else { return Self::default() };
        let split = |change: &mut Snapshot| {
            let mut oldest = change.clone();
            retain(&mut oldest.before, |id, row| (row.base, id) <= age);
            retain(&mut change.before, |id, row| (row.base, id) > age);
            oldest
        };
        Self(self.0.iter_mut().map(split).collect())
    }

    pub fn expire(&mut self, now: Uptime) {
        self.0.retain_mut(|change| change.at.get_or_insert(now).is_recent(now));
    }

    pub fn restart_clocks(&mut self) {
        self.0.iter_mut().for_each(|change| change.at = None);
    }
}
