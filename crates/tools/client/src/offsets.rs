//! Turns a place in a partition, as a person would name it, into an offset.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{BrokerId, ListOffsetsRequest};

use crate::partition::by_topic;
use crate::refusal::check;
use crate::{Client, Partition};

pub type Offsets = BTreeMap<Partition, i64>;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    Start,
    End,
    Offset(i64),
    /// So many offsets before the end, or else the start.
    BeforeEnd(i64),
    /// The first record of this time or later, in milliseconds since 1970, or else the end.
    Time(i64),
}

impl Client {
    pub async fn offsets(&self, partitions: &[Partition], position: Position) -> Result<Offsets> {
        let list = async |timestamp| self.list_offsets(partitions, timestamp).await;
        Ok(match position {
            Position::Start => list(EARLIEST).await?,
            Position::End => list(LATEST).await?,
            Position::Offset(offset) => partitions.iter().map(|it| (it.clone(), offset)).collect(),
            Position::BeforeEnd(count) => {
                let (starts, ends) = (list(EARLIEST).await?, list(LATEST).await?);
                let back = |((it, start), end): (_, i64)| (it, i64::max(start, end - count));
                starts.into_iter().zip(ends.into_values()).map(back).collect()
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
    /// would be refused there, and taken by the others.
    pub async fn offsets_within_ends(
        &self,
        partitions: &[Partition],
        position: Position,
    ) -> Result<Offsets> {
        let wanted = self.offsets(partitions, position).await?;
        for (partition, end) in self.offsets(partitions, Position::End).await? {
            ensure!(
                wanted.get(&partition) <= Some(&end),
                "{partition} ends at offset {end}; give no more than that, or name other partitions"
            );
        }
        Ok(wanted)
    }

    async fn list_offsets(&self, partitions: &[Partition], timestamp: i64) -> Result<Offsets> {
        let entry = |index, ()| {
            ListOffsetsPartition::default().with_partition_index(index).with_timestamp(timestamp)
        };
        let ask = async |(leader, partitions)| {
            let topics = by_topic(partitions, entry)
                .map(|(name, it)| ListOffsetsTopic::default().with_name(name).with_partitions(it));
            let request = ListOffsetsRequest::default()
                .with_replica_id(BrokerId(-1))
                .with_topics(topics.collect());
            self.call(&leader, &request).await
        };
        self.persist(async |_| {
            let asked = self.by_leader(partitions.iter().map(|it| (it, ()))).await?;
            let (responses, mut offsets) =
                (try_join_all(asked.into_iter().map(ask)), Offsets::new());
            for topic in responses.await?.into_iter().flat_map(|response| response.topics) {
                for found in topic.partitions {
                    check(found.error_code)?;
                    offsets
                        .insert(Partition::new(&topic.name, found.partition_index), found.offset);
                }
            }
            Ok(offsets)
        })
        .await
    }
}
