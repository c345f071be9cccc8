//! A shard's small state: next offsets, producers and group offsets. Encoded, it is a checkpoint.
//!
//! Invariant (I1): the ledger is a pure function of the committed log. So every replica, and a
//! read-back days later, gives each batch the same offset.

mod allowance;
pub(crate) mod departures;
pub(crate) mod partition;
mod producers;

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use weir_catalog::{Brief, Tenure, UnarchivedTopics};
use weir_group::Groups;
use weir_records::encoding::{self, Undecodable};
use weir_records::{
    CatalogVersion, LogIndex, Offset, PartitionId, ProducerId, Stripped, TopicId,
    UNSEALED_OFFSET_LIMIT,
};

use self::allowance::Allowance;
use self::partition::{Partition, Span};
use self::producers::{Admission, Age, Uptime};
use crate::{Appended, Bounds, Departures, Refusal, Verdict};

/// A day, as in Kafka.
const PRODUCER_LIFETIME: Uptime = Uptime(24 * 60 * 60);
/// A range counts for no more uptime than this, so that no one pause makes a shard forget.
const LONGEST_AGE: Duration = Duration::from_secs(3600);
/// A partition's producers move with it, through the catalog. This many are under 1 MB.
const PRODUCERS_MOVED: usize = 8192;
/// How many batches [`Ledger::warm_up`] takes at a time.
pub(crate) const LOOKED_UP_TOGETHER: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// The version of the last brief.
    pub adopted: CatalogVersion,
    pub writable: bool,
    pub groups: Groups,
    /// Summed over the partitions.
    pub producer_count: usize,
    pub departures: Departures,
    /// The whole cluster's, sorted.
    pub topics: Vec<TopicId>,
    /// As of the last brief.
    pub unarchived: UnarchivedTopics,
    partitions: FxHashMap<PartitionId, Partition>,
    uptime: Uptime,
    /// What the ranges' ages have come to beyond whole seconds.
    odd_millis: u16,
    allowance: Allowance,
}

impl Ledger {
    /// Refuses a checkpoint whose counts disagree with what they count.
    pub fn decode(checkpoint: &[u8]) -> Result<Self, Undecodable> {
        let mut ledger: Self = encoding::decode(checkpoint)?;
        ledger.count_producers();
        let is_sound = ledger.allowance.adds_up() && ledger.groups.adds_up();
        if is_sound { Ok(ledger) } else { Err(Undecodable::Malformed) }
    }

    pub fn bounds(&self, id: PartitionId) -> Option<Bounds> {
        let partition = self.partitions.get(&id)?;
        Some(Bounds { start: partition.start, end: partition.open.end })
    }

    pub fn open_span(&self, id: PartitionId) -> Option<Span> {
        self.partitions.get(&id).map(|partition| partition.open)
    }

    /// Brings what these batches will need into the processor's cache, and changes nothing.
    ///
    /// One append waits for memory four times in a row. In these short loops nothing depends on the
    /// step before, so the processor waits for many batches at once.
    pub fn warm_up(&self, batches: &[(PartitionId, Stripped)]) {
        let mut partitions = [None; LOOKED_UP_TOGETHER];
        for (partition, (id, _)) in partitions.iter_mut().zip(batches) {
            *partition = self.partitions.get(id);
        }
        for (partition, (_, batch)) in partitions.iter().zip(batches) {
            if let (Some(partition), Some(sequence)) = (partition, batch.sequence()) {
                std::hint::black_box((partition.open.end, partition.bytes_taken));
                partition.producers.warm_up(sequence.producer);
            }
        }
    }

    #[inline]
    pub fn append(&mut self, id: PartitionId, batch: &Stripped) -> Verdict {
        let Some(partition) = self.partitions.get_mut(&id) else {
            // If its topic is alive, it has moved away or is about to arrive.
            let is_alive = self.topics.binary_search(&id.topic).is_ok();
            let refusal = if is_alive { Refusal::NotLeader } else { Refusal::UnknownPartition };
            return Verdict::Refused(refusal);
        };
        if self.departures.is_frozen(id) {
            return Verdict::Refused(Refusal::NotLeader);
        }
        if !self.writable {
            return Verdict::Refused(Refusal::ReadOnly);
        }
        let (start, base) = (partition.start, partition.open.end);
        let count = batch.record_count();
        if !self.allowance.covers(count) {
            return Verdict::Refused(Refusal::LogFull);
        }
        if let Some(sequence) = batch.sequence() {
            let known = partition.producers.len();
            match partition.producers.admit(sequence, count, base, self.uptime) {
                Admission::New => self.producer_count += partition.producers.len() - known,
                Admission::Duplicate(base) => return Verdict::Duplicate(Appended { base, start }),
                Admission::OutOfOrder => {
                    return match partition.producers.fifth_last(sequence.producer) {
                        Some(offset) => Verdict::Gap(offset),
                        None => Verdict::Refused(Refusal::OutOfOrder),
                    };
                }
                Admission::StaleSequence => return Verdict::Refused(Refusal::StaleSequence),
                Admission::Forgotten => {
                    return Verdict::Refused(Refusal::UnknownProducer { start });
                }
                Admission::StaleEpoch => return Verdict::Refused(Refusal::StaleProducerEpoch),
            }
        }
        partition.open.end = base + count.into();
        partition.open.newest = partition.open.newest.max(batch.header.max_timestamp);
        self.allowance.take(count);
        partition.bytes_taken += batch.size() as u64;
        Verdict::Appended(Appended { base, start }, partition.tenure.shift)
    }

    pub fn ends(&self) -> impl Iterator<Item = (PartitionId, Offset)> {
        self.partitions.iter().map(|(&id, partition)| (id, partition.open.end))
    }

    pub fn bytes_taken(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        self.partitions.iter().map(|(&id, partition)| (id, partition.bytes_taken))
    }

    pub fn tenure(&self, id: PartitionId) -> Option<Tenure> {
        self.partitions.get(&id).map(|partition| partition.tenure)
    }

    pub fn can_move(&self, id: PartitionId) -> bool {
        self.partitions.get(&id).is_some_and(|it| it.producers.len() <= PRODUCERS_MOVED)
    }

    pub fn to_hand_over(&self, id: PartitionId) -> Option<(Offset, Bytes)> {
        let partition = self.partitions.get(&id)?;
        Some((partition.open.end, encoding::encode(&partition.producers)))
    }

    pub fn freeze(&mut self, cut: LogIndex) {
        let mut departures = std::mem::take(&mut self.departures);
        departures.freeze(cut, |id| self.can_move(id));
        self.departures = departures;
    }

    /// Ends the open range at `index`, and says what it holds.
    pub fn cut(&mut self, index: LogIndex, age: Duration) -> FxHashMap<PartitionId, Span> {
        self.allowance.cut(index);
        // If brief ranges counted for nothing, a flood of producers would push out live ones.
        let millis = age.min(LONGEST_AGE).as_millis() as u32 + u32::from(self.odd_millis);
        self.uptime.0 = self.uptime.0.saturating_add(millis / 1000);
        self.odd_millis = (millis % 1000) as u16;
        let expired_before = Uptime(self.uptime.0.saturating_sub(PRODUCER_LIFETIME.0));
        self.forget_producers_before((expired_before, ProducerId(0)));

        let written = self.partitions.iter_mut().filter(|(_, p)| p.open.end > p.open.base);
        let close = |span: &mut Span| std::mem::replace(span, Span::empty(span.end));
        written.map(|(&id, partition)| (id, close(&mut partition.open))).collect()
    }

    /// Forgets the producers that were seen longest ago, until `most` are left. One producer has
    /// the same age in several partitions, so up to one more may be left in each.
    pub fn keep_only_producers(&mut self, most: usize) {
        let mut ages: Vec<_> = self.partitions.values().flat_map(|p| p.producers.ages()).collect();
        if let Some(excess) = ages.len().checked_sub(most.max(1)) {
            let (_, &mut oldest_that_fits, _) = ages.select_nth_unstable(excess);
            self.forget_producers_before(oldest_that_fits);
        }
    }

    fn forget_producers_before(&mut self, age: Age) {
        for partition in self.partitions.values_mut() {
            partition.producers.forget_before(age);
        }
        self.count_producers();
    }

    fn count_producers(&mut self) {
        self.producer_count = self.partitions.values().map(|p| p.producers.len()).sum();
    }

    /// Ignores an older brief than the last, which a leader whose catalog lags may propose.
    pub fn adopt(&mut self, brief: Brief) {
        if brief.version <= self.adopted {
            return;
        }
        self.adopted = brief.version;
        self.writable = brief.writable;
        self.allowance.sealed(brief.sealed);
        self.departures.adopt(&brief.passages, brief.sealed);
        self.adopt_partitions(&brief);
        self.adopt_topics(brief.topics);
        self.unarchived = brief.unarchived;
    }

    /// One that is not here has been deleted.
    pub fn skip_a_hole(&mut self, ids: impl Iterator<Item = PartitionId>) {
        for id in ids {
            if let Some(partition) = self.partitions.get_mut(&id) {
                partition.open = Span::empty(partition.open.end + UNSEALED_OFFSET_LIMIT);
                partition.producers.forget_all();
            }
        }
        self.count_producers();
    }

    /// Forgets the groups' offsets in the topics that have been deleted.
    fn adopt_topics(&mut self, topics: Vec<TopicId>) {
        // A commit can be ahead of the briefs, so a topic that is newer than any in them may exist.
        let newest = self.topics.last().max(topics.last()).copied();
        let live = |topic| Some(topic) > newest || topics.binary_search(&topic).is_ok();
        if !self.topics.iter().copied().all(live) {
            self.groups.retain_topics(live);
        }
        self.topics = topics;
    }

    fn adopt_partitions(&mut self, brief: &Brief) {
        // One with another tenure has left and come back, between two briefs or two checkpoints.
        self.partitions.retain(|id, partition| {
            let told = brief.partitions.binary_search_by_key(id, |told| told.id);
            told.is_ok_and(|at| brief.partitions[at].tenure == partition.tenure)
        });
        for told in &brief.partitions {
            let new = || Partition::new(told, brief.passages.get(&told.id), self.uptime);
            let partition = self.partitions.entry(told.id).or_insert_with(new);
            // A hole: a log that was lost may have used the offsets up to the floor.
            if told.floor > partition.open.end {
                partition.open = Span::empty(told.floor);
                partition.producers.forget_all();
            }
            partition.start = partition.start.max(told.start.min(partition.open.end));
        }
        self.count_producers();
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::PartitionBrief;
    use weir_group::{Committed, GroupChange};
    use weir_records::{BatchBuilder, Sequence, Timestamp, UNSEALED_OFFSET_LIMIT};

    use super::*;

    fn brief(version: u64, topics: &[u32]) -> Brief {
        let topics = topics.iter().copied().map(TopicId).collect();
        Brief { version: CatalogVersion(version), topics, ..Brief::default() }
    }

    #[test]
    fn a_late_brief_forgets_the_offsets_of_a_deleted_topic_but_not_those_of_a_newer_one() {
        let [old, new] = [0, 1].map(|topic| PartitionId::new(TopicId(topic), 0));
        let mut ledger = Ledger::default();
        ledger.adopt(brief(1, &[0]));
        // The topic is deleted and created again. A commit reaches the log before either brief.
        let offsets = [old, new].map(|partition| (partition, Committed::default())).into();
        ledger.groups.apply(&GroupChange::Commit {
            group: "g".into(),
            charge: Default::default(),
            from_member: true,
            offsets,
        });

        ledger.adopt(brief(2, &[]));
        assert!(ledger.groups.offsets("g").map(|(partition, _)| partition).eq([new]));
        ledger.adopt(brief(3, &[1]));
        ledger.adopt(brief(4, &[]));
        assert_eq!(ledger.groups.offsets("g").count(), 0);
    }

    const SCANS: PartitionId = PartitionId { topic: TopicId(0), index: 0 };

    fn with_scans() -> Ledger {
        let (start, floor, tenure) = Default::default();
        let partitions = vec![PartitionBrief { id: SCANS, start, floor, tenure }];
        let mut ledger = Ledger::default();
        ledger.adopt(Brief { writable: true, partitions, ..brief(1, &[0]) });
        ledger
    }

    fn takes(ledger: &mut Ledger, producer: u64, first: i32) -> bool {
        let sequence = Sequence { producer: ProducerId(producer), epoch: 0, first };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
        matches!(ledger.append(SCANS, &batch.strip()), Verdict::Appended(..))
    }

    #[test]
    fn a_checkpoint_that_is_encoded_late_holds_the_producers_as_they_were_at_its_cut() {
        let mut ledger = with_scans();
        assert!(takes(&mut ledger, 7, 0));
        let checkpoint = crate::Checkpoint::of(ledger.clone());
        assert!(takes(&mut ledger, 7, 1) && takes(&mut ledger, 8, 0));

        let mut at_the_cut = Ledger::decode(&checkpoint.bytes()).unwrap();
        assert_eq!(at_the_cut.producer_count, 1);
        assert!(takes(&mut at_the_cut, 7, 1));
    }

    #[test]
    fn the_producers_that_were_seen_longest_ago_are_forgotten_first() {
        let mut ledger = with_scans();
        assert!((1..=4).all(|producer| takes(&mut ledger, producer, 0)));
        for cut in 1..=4 {
            ledger.cut(LogIndex(cut), Duration::from_millis(300));
        }
        assert!(takes(&mut ledger, 1, 1));
        ledger.keep_only_producers(2);
        let known = [(1, 2), (2, 1), (3, 1), (4, 1)].map(|(id, next)| takes(&mut ledger, id, next));
        assert_eq!(known, [true, false, false, true]);
    }

    #[test]
    fn a_producer_is_forgotten_after_a_day_of_silence_and_no_sooner() {
        let mut ledger = with_scans();
        for hour in 1..=60 {
            assert!(takes(&mut ledger, hour, 0));
            ledger.cut(LogIndex(hour), Duration::from_secs(3600));
            assert_eq!(ledger.producer_count as u64, hour.min(24));
        }
    }

    #[test]
    fn a_disaster_forgets_the_producers_of_a_partition_that_no_checkpoint_knew_of() {
        let (id, start) = (PartitionId::new(TopicId(0), 0), Offset(0));
        let floor = Offset(UNSEALED_OFFSET_LIMIT);
        let partitions = vec![PartitionBrief { id, start, floor, tenure: Tenure::default() }];
        let mut ledger = Ledger::default();
        ledger.adopt(Brief { writable: true, partitions, ..brief(1, &[0]) });

        let sequence = Sequence { producer: ProducerId(7), epoch: 0, first: 5 };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
        let forgotten = Verdict::Refused(Refusal::UnknownProducer { start });
        assert_eq!(ledger.append(id, &batch.strip()), forgotten);
        assert_eq!(ledger.bounds(id), Some(Bounds { start, end: floor }));
    }
}
