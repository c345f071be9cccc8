//! Turns a place in a partition, as a person would name it, into an offset.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::list_offsets_response::ListOffsetsPartitionResponse;
use kafka_protocol::messages::{BrokerId, ListOffsetsRequest};

use crate::partition::by_topic;
use crate::refusal::check;
use crate::{Client, Partition};

pub type Offsets = BTreeMap<Partition, i64>;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// Weir's own field. It asks for the first offset and the end of each of a partition's holes.
pub const HOLES_TAG: i32 = 119;
/// Another. A search then goes by each record's age, as retention does.
const BY_AGE_TAG: i32 = 120;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    Start,
    End,
    Offset(i64),
    /// So many records before the end, or else the start.
    BeforeEnd(i64),
    /// The first record of this time or later, in milliseconds since 1970, or else the end.
    Time(i64),
}

/// The offsets of a partition that have records.
#[derive(Clone, Debug)]
pub struct Span {
    pub start: i64,
    pub end: i64,
    /// Those that disasters have skipped, in order.
    holes: Vec<Range<i64>>,
}

impl Span {
    /// How many records there are from `offset` on.
    pub fn records_from(&self, offset: i64) -> i64 {
        let first = offset.max(self.start);
        let among = |it: &Range<i64>| 0.max(it.end.min(self.end) - it.start.max(first));
        among(&(first..self.end)) - self.holes.iter().map(among).sum::<i64>()
    }

    fn before_end(&self, records: i64) -> i64 {
        let mut offset = self.end - records;
        for hole in self.holes.iter().rev().filter(|hole| hole.end <= self.end) {
            if (self.start..hole.end).contains(&offset) {
                offset -= hole.end - hole.start;
            }
        }
        offset.max(self.start)
    }
}

pub fn holes_in(answer: &ListOffsetsPartitionResponse) -> Vec<Range<i64>> {
    let field = answer.unknown_tagged_fields.get(&HOLES_TAG).cloned().unwrap_or_default();
    let (pairs, _) = field.as_chunks().0.as_chunks();
    pairs.iter().map(|&[from, to]| i64::from_be_bytes(from)..i64::from_be_bytes(to)).collect()
}

impl Client {
    pub async fn spans(&self, partitions: &[Partition]) -> Result<BTreeMap<Partition, Span>> {
        let starts = self.list_offsets(partitions, EARLIEST, Some(HOLES_TAG)).await?;
        let ends = self.list_offsets(partitions, LATEST, Some(HOLES_TAG)).await?;
        let spans = starts.into_values().zip(ends).map(|(start, (partition, end))| {
            (partition, Span { start: start.offset, end: end.offset, holes: holes_in(&end) })
        });
        Ok(spans.collect())
    }

    pub async fn offsets(&self, partitions: &[Partition], position: Position) -> Result<Offsets> {
        self.resolve(partitions, position, None).await
    }

    async fn resolve(
        &self,
        partitions: &[Partition],
        position: Position,
        tag: Option<i32>,
    ) -> Result<Offsets> {
        let list = async |timestamp| {
            let found = self.list_offsets(partitions, timestamp, tag).await?.into_iter();
            anyhow::Ok(Offsets::from_iter(found.map(|(partition, it)| (partition, it.offset))))
        };
        Ok(match position {
            Position::Start => list(EARLIEST).await?,
            Position::End => list(LATEST).await?,
            Position::Offset(offset) => partitions.iter().map(|it| (it.clone(), offset)).collect(),
            Position::BeforeEnd(count) => {
                let spans = self.spans(partitions).await?.into_iter();
                spans.map(|(partition, span)| (partition, span.before_end(count))).collect()
            }
            Position::Time(millis) => {
                // The ends first, or a record that came between the two requests would be passed.
                let mut offsets = list(LATEST).await?;
                offsets.extend(list(millis).await?.into_iter().filter(|(_, found)| *found >= 0));
                offsets
            }
        })
    }

    /// For a change that cannot be undone. Left to the brokers, an offset beyond one partition's end
    /// would be refused there, and taken by the others. And a record with no sound date is not taken for old.
    pub async fn offsets_within_ends(
        &self,
        partitions: &[Partition],
        position: Position,
    ) -> Result<Offsets> {
        let wanted = self.resolve(partitions, position, Some(BY_AGE_TAG)).await?;
        for (partition, end) in self.offsets(partitions, Position::End).await? {
            ensure!(
                wanted.get(&partition) <= Some(&end),
                "{partition} ends at offset {end}; give no more than that, or name other partitions"
            );
        }
        Ok(wanted)
    }

    async fn list_offsets(
        &self,
        partitions: &[Partition],
        timestamp: i64,
        tag: Option<i32>,
    ) -> Result<BTreeMap<Partition, ListOffsetsPartitionResponse>> {
        let entry = |index, ()| {
            ListOffsetsPartition::default().with_partition_index(index).with_timestamp(timestamp)
        };
        let ask = async |(leader, partitions)| {
            let topics = by_topic(partitions, entry)
                .map(|(name, it)| ListOffsetsTopic::default().with_name(name).with_partitions(it));
            let request = ListOffsetsRequest::default()
                .with_replica_id(BrokerId(-1))
                .with_isolation_level(self.isolation)
                .with_unknown_tagged_fields(
                    tag.map(|it| (it, Default::default())).into_iter().collect(),
                )
                .with_topics(topics.collect());
            self.call(&leader, &request).await
        };
        self.persist(async |_| {
            let asked = self.by_leader(partitions.iter().map(|it| (it, ()))).await?;
            let (responses, mut offsets) =
                (try_join_all(asked.into_iter().map(ask)), BTreeMap::new());
            for topic in responses.await?.into_iter().flat_map(|response| response.topics) {
                for found in topic.partitions {
                    check(found.error_code)?;
                    offsets.insert(Partition::new(&topic.name, found.partition_index), found);
                }
            }
            Ok(offsets)
        })
        .await
    }
}
