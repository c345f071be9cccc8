//! Reads partitions from their leaders. It joins no group.
//!
//! Invariant: a position moves only past what `poll` has returned, or what holds no record. It is
//! never used in another topic of the same name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::partition::by_topic;
use crate::record::{Batch, decode, drop_aborted};
use crate::refusal::{Final, Refusal, check};
use crate::{Client, Offsets, Partition, Position, Record, Topic};

const BYTES_OF_A_PARTITION: i32 = 1 << 20;
const BYTES_OF_A_BROKER: i32 = 8 << 20;
const WAIT_MS: i32 = 250;
const FETCH_BY_TOPIC_ID: i16 = 13;

pub struct Consumer<'a> {
    client: &'a Client,
    topic: &'a Topic,
    positions: Offsets,
    /// Where to stop. A partition that is not here is read for ever.
    ends: Offsets,
    /// Offsets that were deleted before they could be read.
    pub missed: i64,
    /// The partitions that had a gap below their ends. Compaction may have taken a record there for one beyond the end.
    pub overtaken: BTreeSet<Partition>,
    follows_compaction: bool,
    is_caught_up: bool,
    always_waits: bool,
    /// Since when no position has moved, though some are short of their ends.
    stalled_since: Option<Instant>,
}

struct Fetched {
    batches: Vec<Batch>,
    /// It is beyond every record for which compaction has removed another from these batches.
    readable_end: i64,
}

impl<'a> Consumer<'a> {
    pub fn new(client: &'a Client, topic: &'a Topic, positions: Offsets, ends: Offsets) -> Self {
        Self {
            client,
            topic,
            positions,
            ends,
            missed: 0,
            overtaken: BTreeSet::new(),
            follows_compaction: false,
            is_caught_up: false,
            always_waits: false,
            stalled_since: None,
        }
    }

    /// For partitions that have one leader, so that no broker's wait holds up another's backlog.
    pub fn always_waiting(self) -> Self {
        Self { always_waits: true, ..self }
    }

    /// An end then rises at each gap, as far as the record can lie that has replaced the missing one. So the reader
    /// gets every key that had a value all along.
    pub fn following_compaction(self) -> Self {
        Self { follows_compaction: true, ..self }
    }

    /// The next records with their offsets, which may be none. `None` once all ends are reached.
    pub async fn poll(&mut self) -> Result<Option<Vec<(Partition, i64, Record)>>> {
        if self.unfinished().next().is_none() {
            return Ok(None);
        }
        let (mut records, before) = (Vec::new(), self.positions.clone());
        let is_unavailable = |it: &Refusal| it.code == ResponseError::NotLeaderOrFollower;
        let fetched = match self.client.persist(async |_| self.fetch().await).await {
            // A broker says that while its bucket is down, which a reader with no end waits out.
            Err(error)
                if self.ends.is_empty() && error.downcast_ref().is_some_and(is_unavailable) =>
            {
                BTreeMap::new()
            }
            fetched => fetched?,
        };
        for (partition, fetched) in fetched {
            let Some(Fetched { batches, readable_end }) = fetched else {
                self.skip_what_is_gone(partition).await?;
                continue;
            };
            let Some(position) = self.positions.get_mut(&partition) else { continue };
            if let Some(end) = self.ends.get_mut(&partition)
                && readable_end > *end
                && has_gap(&batches, *position..*end)
            {
                match self.follows_compaction {
                    true => *end = readable_end,
                    false => _ = self.overtaken.insert(partition.clone()),
                }
            }
            let end = self.ends.get(&partition).copied().unwrap_or(i64::MAX);
            for batch in batches {
                let wanted =
                    batch.records.into_iter().filter(|it| (*position..end).contains(&it.0));
                records.extend(wanted.map(|(offset, record)| (partition.clone(), offset, record)));
                *position = batch.end.min(end).max(*position);
            }
        }
        self.is_caught_up = records.is_empty();
        self.check_progress(&before)?;
        Ok(Some(records))
    }

    pub fn stop_reading(&mut self, partition: &Partition) {
        self.positions.remove(partition);
    }

    /// Takes on those of the topic's partitions that it does not read yet, from their starts.
    pub async fn add_new_partitions(&mut self) -> Result<()> {
        let mut new = self.client.topic(&self.topic.name).await?.select(&[])?;
        new.retain(|partition| !self.positions.contains_key(partition));
        self.positions.extend(self.client.offsets(&new, Position::Start).await?);
        Ok(())
    }

    /// A broker that cannot get records from its bucket answers as if there were none yet.
    fn check_progress(&mut self, before: &Offsets) -> Result<()> {
        let stalled_since = self.stalled_since.take().unwrap_or_else(Instant::now);
        let short_of_its_end = self.unfinished().find(|(it, _)| self.ends.contains_key(it));
        if let Some((partition, offset)) = short_of_its_end.filter(|_| self.positions == *before) {
            ensure!(
                stalled_since.elapsed() < self.client.patience,
                "{partition} gives no records from offset {offset} on; see `weir status` for the \
                 bucket, or wait longer with --timeout"
            );
            self.stalled_since = Some(stalled_since);
        }
        Ok(())
    }

    fn unfinished(&self) -> impl Iterator<Item = (&Partition, &i64)> {
        self.positions.iter().filter(|(it, at)| self.ends.get(it).is_none_or(|end| *at < end))
    }

    /// `None` for a partition that does not have the offset.
    async fn fetch(&self) -> Result<BTreeMap<Partition, Option<Fetched>>> {
        let entry = |index, &offset| {
            FetchPartition::default()
                .with_partition(index)
                .with_fetch_offset(offset)
                .with_partition_max_bytes(BYTES_OF_A_PARTITION)
        };
        let ask = async |(leader, mut positions): (_, Vec<_>)| {
            // A response fills from the front, so in one order the last would starve.
            positions.shuffle(&mut rand::rng());
            let topics = by_topic(positions, entry).map(|(_, it)| {
                FetchTopic::default().with_topic_id(self.topic.id).with_partitions(it)
            });
            let request = FetchRequest::default()
                // A broker with nothing new must not hold up one that has a backlog.
                .with_max_wait_ms(if self.is_caught_up || self.always_waits { WAIT_MS } else { 0 })
                .with_min_bytes(1)
                .with_isolation_level(self.client.isolation)
                .with_max_bytes(BYTES_OF_A_BROKER)
                .with_topics(topics.collect());
            self.client.call_at(&leader, &request, Some(FETCH_BY_TOPIC_ID)).await
        };
        let (asked, mut fetched) =
            (self.client.by_leader(self.unfinished()).await?, BTreeMap::new());
        for response in try_join_all(asked.into_iter().map(ask)).await? {
            check(response.error_code)?;
            for topic in response.responses {
                for it in topic.partitions {
                    let partition = Partition::new(&self.topic.name, it.partition_index);
                    if it.error_code == ResponseError::UnknownTopicId.code() {
                        self.client.check_is_same(self.topic).await?;
                    }
                    let batches = match check(it.error_code) {
                        Err(refusal) if refusal.code == ResponseError::OffsetOutOfRange => None,
                        outcome => {
                            outcome.with_context(|| format!("cannot read {partition}"))?;
                            let batches = decode(&it.records.unwrap_or_default());
                            let mut batches =
                                batches.with_context(|| format!("{partition} came damaged"))?;
                            let aborted = it.aborted_transactions.iter().flatten();
                            drop_aborted(
                                &mut batches,
                                aborted.map(|it| (it.first_offset, it.producer_id.0)).collect(),
                            );
                            let readable_end = match self.client.isolation {
                                0 => it.high_watermark,
                                _ => it.last_stable_offset,
                            };
                            Some(Fetched { batches, readable_end })
                        }
                    };
                    fetched.insert(partition, batches);
                }
            }
        }
        Ok(fetched)
    }

    async fn skip_what_is_gone(&mut self, partition: Partition) -> Result<()> {
        let starts = self.client.offsets(std::slice::from_ref(&partition), Position::Start).await?;
        let position = self.positions.entry(partition.clone()).or_default();
        let Some(&start) = starts.get(&partition).filter(|&start| start > position) else {
            let advice = format!("{partition} has no offset {position}; see `weir topic describe`");
            return Err(Final(advice).into());
        };
        self.missed += start - std::mem::replace(position, start);
        Ok(())
    }
}

/// Whether the batches, which were fetched from the start of `offsets`, may leave out any of those.
/// A disaster's hole counts too, since nothing shows whether compaction has widened it.
fn has_gap(batches: &[Batch], mut offsets: Range<i64>) -> bool {
    batches.iter().any(|batch| {
        let from = std::mem::replace(&mut offsets.start, batch.end);
        let width = batch.end - from.min(batch.base);
        from < offsets.end && batch.count < width
    })
}
