//! A partition's producers, and how they judge a batch.

use std::sync::Arc;

use weir_types::{Offset, Pipelining, ProducerId, Sequence};

use super::earlier::EarlierLeaders;
use super::evicted::Evicted;
use super::eviction::Rows;
use super::gaps::Gaps;
use super::reuse::remembered;
use super::{Age, Table, newest_to_evict, retain};
use crate::Refusal;
use crate::gaps::precedes;
use crate::producers::producer::{Content, FirstCopy, Producer};
use crate::producers::rules::{ATTEMPTS, ATTEMPTS_AT_A_NEW_LEADER};
use crate::producers::{PRODUCER_LIFETIME, SequenceCheck, Uptime};

#[derive(Clone, Debug, Default)]
pub(crate) struct Producers {
    pub known: Table<Producer>,
    /// None of them was last seen before this. It spares most cuts a look at every producer.
    pub all_seen_since: Uptime,
    /// The partition's end when its present leader took over, unless that is its first.
    pub leader_began: Option<Offset>,
    pub earlier: EarlierLeaders,
    pub evicted: Evicted,
    pub gaps: Gaps,
}

impl Producers {
    /// Judges a batch and, if it is new, remembers that it went to `base`.
    /// `rows` counts the rows of all the shard's partitions.
    #[inline]
    pub fn admit(
        &mut self,
        batch: Sequence,
        content: Content,
        base: Offset,
        now: Uptime,
        rows: &mut Rows,
    ) -> SequenceCheck {
        if let Some(producer) = Arc::make_mut(&mut self.known).get_mut(&batch.producer)
            && (producer.epoch, producer.next) == (batch.epoch, batch.first)
            && Some(producer.base) >= self.leader_began
        {
            producer.remember(remembered(content, &self.earlier), base, now);
            // Were it evicted, a gap that has closed would pass for a batch that it has yet to send again.
            if self.gaps.len() > 0 && content.fingerprint.is_some() {
                self.passed_over(batch.producer, rows);
            }
            return SequenceCheck::New;
        }
        *rows -= self.rows();
        let check = self.admit_rarer(batch, content, base, now);
        *rows += self.rows();
        check
    }

    /// Every batch but one that continues what its producer has written under the present leader.
    fn admit_rarer(
        &mut self,
        batch: Sequence,
        content: Content,
        base: Offset,
        now: Uptime,
    ) -> SequenceCheck {
        let id = batch.producer;
        if let Some(producer) = Arc::make_mut(&mut self.known).get_mut(&id)
            && (producer.epoch, producer.next) == (batch.epoch, batch.first)
        {
            self.earlier.keep(id, producer, now);
            self.gaps.remove(id);
            producer.remember(remembered(content, &self.earlier), base, now);
            return SequenceCheck::New;
        }
        // Before cluster version 4 an id said nothing of its producer, and a batch had no fingerprint.
        let pipelining = content.fingerprint.map_or(Pipelining::Several, |it| it.pipelining(id));
        let known = self.known.get(&id);
        if pipelining == Pipelining::ReusesSequences
            && known.is_none_or(|it| it.epoch <= batch.epoch)
        {
            return self.admit_with_reuse(batch, content, base, now);
        }
        let is_unknown = known.is_none();
        if let Some(copy) = self.find(batch, content) {
            // librdkafka takes this answer for that of every earlier batch too, and never sends those again.
            if is_unknown && pipelining == Pipelining::Several && self.follows_a_lost_one(batch) {
                if self.gaps.falls_short(batch) || !self.is_oldest(batch, base, now) {
                    return SequenceCheck::Refused(Refusal::UnknownProducer);
                }
                self.gaps.remove(id);
            }
            return SequenceCheck::Duplicate(copy.base, copy.earlier_by);
        }
        let refusal = match known {
            Some(producer) if producer.epoch > batch.epoch => Some(Refusal::StaleProducerEpoch),
            Some(producer) if producer.epoch == batch.epoch => {
                let is_stale = precedes(batch.first, producer.next);
                Some(if is_stale {
                    Refusal::StaleSequence
                } else {
                    self.name_gap(batch, base, now)
                })
            }
            _ if batch.first == 0 => None,
            Some(_) => Some(self.name_gap(batch, base, now)),
            None if pipelining == Pipelining::OneAtATime => None,
            None if content.fingerprint.is_some() && self.gaps.falls_short(batch) => {
                Some(Refusal::UnknownProducer)
            }
            None => (!self.is_oldest(batch, base, now)).then_some(Refusal::UnknownProducer),
        };
        if let Some(refusal) = refusal {
            return SequenceCheck::Refused(refusal);
        }
        self.gaps.remove(id);
        let row = Producer::new(batch, content, base, now);
        // The retry of a later batch that was kept would continue this row, and be stored twice.
        if !(is_unknown && self.was_lost(batch) && self.earlier.set_aside(id, &row)) {
            Arc::make_mut(&mut self.known).insert(id, row);
        }
        SequenceCheck::New
    }

    /// Whether a restore from a copy lost this batch, but kept a later one.
    fn was_lost(&self, batch: Sequence) -> bool {
        self.former_rows(batch.producer).any(|row| row.lacks(batch))
    }

    fn follows_a_lost_one(&self, batch: Sequence) -> bool {
        self.former_rows(batch.producer).any(|row| row.lacks_one_before(batch))
    }

    fn former_rows(&self, id: ProducerId) -> impl Iterator<Item = &Producer> {
        self.earlier.0.iter().chain(&self.evicted.0).filter_map(move |it| it.before.get(&id))
    }

    pub(super) fn find(&self, batch: Sequence, content: Content) -> Option<FirstCopy> {
        let recent = self.known.get(&batch.producer).and_then(|it| it.find(batch, content));
        recent
            .or_else(|| self.earlier.find(batch, content))
            .or_else(|| self.evicted.find(batch, content))
    }

    /// Whether a producer that is not known has shown that it will send nothing before this batch.
    ///
    /// Kafka takes any batch from such a producer. But if that has overtaken one which was refused
    /// or is still at an old leader, the retry of that one is out of order for good.
    fn is_oldest(&mut self, batch: Sequence, end: Offset, now: Uptime) -> bool {
        let needed = if self.earlier.is_leader_new() { ATTEMPTS_AT_A_NEW_LEADER } else { ATTEMPTS };
        self.gaps.attempt(batch, None, end, now) >= needed
    }

    /// What to tell a known producer whose batch skips ahead.
    ///
    /// Told that it is out of order, librdkafka starts a new epoch for all its partitions, and so
    /// writes again whatever had committed without its knowing. So it is asked to retry for as long
    /// as the missing batch may be on its way back from an old leader.
    fn name_gap(&mut self, batch: Sequence, end: Offset, now: Uptime) -> Refusal {
        let producer = &self.known[&batch.producer];
        // One that has sent this leader five batches has none left with the old one.
        let may_overtake = producer.fifth_last() < self.leader_began;
        if may_overtake
            && self.gaps.attempt(batch, Some(producer.base), end, now) < ATTEMPTS_AT_A_NEW_LEADER
        {
            return Refusal::Overtaking;
        }
        Refusal::OutOfOrder
    }

    /// One of its batches was stored, or refused unjudged, so no other has shown itself to be the oldest.
    #[cold]
    pub fn passed_over(&mut self, id: ProducerId, rows: &mut Rows) {
        *rows -= self.rows();
        self.gaps.remove(id);
        *rows += self.rows();
    }

    /// Where its producer's next batch begins, if that is known to be past this one.
    pub fn next_past(&self, batch: Sequence) -> Option<i32> {
        self.known.get(&batch.producer)?.next_past(batch)
    }

    pub fn leader_changed(&mut self, end: Offset) {
        self.begin_again(end, Table::default());
    }

    /// Each shard has an uptime of its own, so producers that come from another start afresh.
    pub fn arrived(&mut self, end: Offset, now: Uptime) {
        Arc::make_mut(&mut self.known).values_mut().for_each(|producer| producer.last_seen = now);
        self.all_seen_since = now;
        self.earlier.restart_clocks();
        self.evicted.restart_clocks();
        self.leader_changed(end);
    }

    /// After unsealed records were lost, any producer may have written batches that we never saw.
    /// So none is known any more, though a retry of a batch that was sealed is still a duplicate.
    pub fn records_lost(&mut self, end: Offset) {
        let sealed = std::mem::take(&mut self.known);
        self.begin_again(end, sealed);
    }

    /// Likewise, but the records at `from` and later were saved, and lie after the hole.
    pub fn records_moved(&mut self, from: Offset, end: Offset) {
        self.records_lost(end);
        self.earlier.records_moved(from);
        self.evicted.records_moved(from);
    }

    /// Forgets every batch but those whose first offset `is_kept`. To take the retry of a lost one for
    /// a duplicate would lose it for good.
    pub fn keep_batches(&mut self, is_kept: impl Fn(Offset) -> bool, end: Offset) {
        // A producer whose last batch is taken back would seem to have skipped that one.
        if !self.known.values().all(|it| is_kept(it.base)) {
            self.records_lost(end);
        }
        Arc::make_mut(&mut self.known).retain(|_, producer| producer.go_back_to(&is_kept));
        let snapshots = self.earlier.0.iter_mut().chain(&mut self.evicted.0);
        snapshots.for_each(|snapshot| snapshot.keep_batches(&is_kept));
    }

    fn begin_again(&mut self, end: Offset, before: Table<Producer>) {
        self.leader_began = Some(end);
        self.earlier.leader_changed(before);
        self.gaps.clear();
    }

    pub fn rows(&self) -> Rows {
        Rows { known: self.known.len(), temporary: self.earlier.len() + self.gaps.len() }
    }

    pub fn expire(&mut self, now: Uptime) {
        self.earlier.expire(now);
        self.evicted.expire(now);
        self.gaps.expire(now);
        let oldest_kept = Uptime(now.0.saturating_sub(PRODUCER_LIFETIME));
        if self.all_seen_since < oldest_kept {
            retain(&mut self.known, |_, producer| producer.last_seen >= oldest_kept);
            self.all_seen_since = self.known.values().map(|it| it.last_seen).min().unwrap_or(now);
        }
    }

    /// Of the known producers that must go, those that may yet retry are set aside for that:
    /// up to `evicted_per_known` for each that may stay. So are the rows of earlier leaders, since
    /// after a disaster nothing else tells a retry from a new batch.
    pub fn evict(&mut self, most: Rows, evicted_per_known: u8, now: Uptime) {
        if let Some(age) = self.newest_to_evict(most.known) {
            let may_retry = self.known.iter().filter(|&(&id, producer)| {
                (producer.base, id) <= age && producer.last_seen.may_be_recent(now)
            });
            let rows = may_retry.map(|(&id, producer)| (id, producer.clone())).collect();
            self.evicted.add(rows, now, most.known * usize::from(evicted_per_known));
        }
        let earlier = self.keep_only(most);
        if evicted_per_known > 0 {
            // A shard can have twice as many temporary rows as known ones.
            let room = most.temporary.saturating_mul(evicted_per_known.into()).div_ceil(2);
            self.evicted.add_earlier(earlier, room);
        }
    }

    fn newest_to_evict(&self, most: usize) -> Option<Age> {
        let ages = self.known.iter().map(|(&id, producer)| (producer.base, id));
        newest_to_evict(ages, self.known.len(), most)
    }

    /// Returns the rows of earlier leaders that gave way.
    pub fn keep_only(&mut self, most: Rows) -> EarlierLeaders {
        if let Some(age) = self.newest_to_evict(most.known) {
            retain(&mut self.known, |id, producer| (producer.base, id) > age);
        }
        self.gaps.keep_only(most.temporary);
        self.earlier.keep_only(most.temporary - self.gaps.len())
    }
}
