//! A shard's small state: next offsets, producers and group offsets. Encoded, it is a checkpoint.
//!
//! Invariant (I1): the ledger is a pure function of the committed log. So every replica, and a
//! read-back days later, gives each batch the same offset.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use weir_catalog::Brief;
use weir_group::Groups;
use weir_records::{
    BatchView, CatalogVersion, LogIndex, Offset, PartitionId, ProducerId, Timestamp, TopicId,
    UNSEALED_OFFSET_LIMIT,
};

use crate::producers::{Admission, Producers, Uptime};
use crate::{Appended, Refusal};

/// A day, as in Kafka.
const PRODUCER_LIFETIME: Uptime = Uptime(24 * 60 * 60);
/// A cut keeps this many of the most recently seen producers, counted once for each partition that
/// they write to. That is under 10 MB.
pub(crate) const PRODUCERS_KEPT: usize = 100_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub adopted: CatalogVersion,
    pub writable: bool,
    pub groups: Groups,
    pub producer_count: usize,
    topics: Vec<TopicId>,
    partitions: FxHashMap<PartitionId, Partition>,
    uptime: Uptime,
    /// How many records the shard had taken: by now, by its sealed end, and by each later cut.
    records: u64,
    records_sealed: u64,
    records_at_cuts: VecDeque<(LogIndex, u64)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Partition {
    start: Offset,
    open: Span,
    producers: Producers,
}

/// What one range holds of one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub base: Offset,
    pub end: Offset,
    pub newest: Timestamp,
}

impl Span {
    fn empty(at: Offset) -> Self {
        Self { base: at, end: at, newest: Timestamp::MIN }
    }
}

/// A partition holds the offsets `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub start: Offset,
    pub end: Offset,
}

/// What became of a committed batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Appended(Appended),
    /// An earlier copy was appended, there.
    Duplicate(Appended),
    Refused(Refusal),
}

impl Ledger {
    pub fn bounds(&self, id: PartitionId) -> Option<Bounds> {
        let partition = self.partitions.get(&id)?;
        Some(Bounds { start: partition.start, end: partition.open.end })
    }

    pub fn open_span(&self, id: PartitionId) -> Option<Span> {
        self.partitions.get(&id).map(|partition| partition.open)
    }

    #[inline]
    pub fn append(&mut self, id: PartitionId, batch: BatchView) -> Verdict {
        let Some(partition) = self.partitions.get_mut(&id) else {
            return Verdict::Refused(Refusal::UnknownPartition);
        };
        let (start, base, count) = (partition.start, partition.open.end, batch.record_count());
        if !self.writable {
            return Verdict::Refused(Refusal::ReadOnly);
        }
        // A restore skips this many offsets. To hand out more would let it reuse some.
        if self.records - self.records_sealed + u64::from(count) > UNSEALED_OFFSET_LIMIT {
            return Verdict::Refused(Refusal::LogFull);
        }
        if let Some(sequence) = batch.sequence() {
            let known = partition.producers.len();
            match partition.producers.admit(sequence, count, base, self.uptime) {
                Admission::New => self.producer_count += partition.producers.len() - known,
                Admission::Duplicate(base) => return Verdict::Duplicate(Appended { base, start }),
                Admission::OutOfOrder => return Verdict::Refused(Refusal::OutOfOrder),
                Admission::Forgotten => {
                    return Verdict::Refused(Refusal::UnknownProducer { start });
                }
                Admission::StaleEpoch => return Verdict::Refused(Refusal::StaleProducerEpoch),
            }
        }
        partition.open.end = base + count.into();
        partition.open.newest = partition.open.newest.max(batch.max_timestamp());
        self.records += u64::from(count);
        Verdict::Appended(Appended { base, start })
    }

    /// Ends the open range at `index`, and says what it holds.
    pub fn cut(&mut self, index: LogIndex, age: Duration) -> FxHashMap<PartitionId, Span> {
        self.records_at_cuts.push_back((index, self.records));
        self.uptime.0 = self.uptime.0.saturating_add(age.as_secs().min(3600) as u32);
        self.forget_old_producers();

        let written = self.partitions.iter_mut().filter(|(_, p)| p.open.end > p.open.base);
        let close = |span: &mut Span| std::mem::replace(span, Span::empty(span.end));
        written.map(|(&id, partition)| (id, close(&mut partition.open))).collect()
    }

    fn forget_old_producers(&mut self) {
        let mut oldest = (Uptime(self.uptime.0.saturating_sub(PRODUCER_LIFETIME.0)), ProducerId(0));
        if self.producer_count > PRODUCERS_KEPT {
            let mut ages: Vec<_> =
                self.partitions.values().flat_map(|p| p.producers.ages()).collect();
            let excess = ages.len() - PRODUCERS_KEPT;
            oldest = oldest.max(*ages.select_nth_unstable(excess).1);
        }
        for partition in self.partitions.values_mut() {
            partition.producers.forget_before(oldest);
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

        while let Some((_, records)) = self.records_at_cuts.pop_front_if(|c| c.0 <= brief.sealed) {
            self.records_sealed = records;
        }

        let live = |topic: TopicId| brief.topics.binary_search(&topic).is_ok();
        if !self.topics.iter().copied().all(live) {
            self.groups.retain_topics(live);
            self.partitions.retain(|id, _| live(id.topic));
        }
        self.topics = brief.topics;

        for told in brief.partitions {
            let partition = self.partitions.entry(told.id).or_insert_with(|| Partition {
                start: told.start,
                open: Span::empty(told.floor),
                producers: Producers::default(),
            });
            if told.floor > partition.open.end {
                partition.open = Span::empty(told.floor);
                partition.producers.forget_all();
            }
            partition.start = partition.start.max(told.start.min(partition.open.end));
        }
        self.count_producers();
    }
}
