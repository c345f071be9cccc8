//! Asks partitions' leaders for offsets and records, and gives them records. Nothing is tried twice here.
//!
//! Invariant: each partition has an outcome of its own, so one that fails holds up no other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{BrokerId, FetchRequest, ListOffsetsRequest, ProduceRequest};
use tokio::time::sleep;
use uuid::Uuid;
use weir_client::{
    Broker, Client, HOLES_TAG, Partition, WORK_WITHIN_MS, by_topic, check, check_explained,
    holes_in,
};

use crate::cluster::Leader;
use crate::copier::Fetched;

/// Of each response, and of each partition in it.
const FETCH_BYTES: i32 = 16 << 20;
pub const PARTITION_BYTES: i32 = 2 << 20;
/// Weir's own field. A search by time then goes by each record's age, as retention does.
const BY_AGE_TAG: i32 = 120;
const REQUEST_BYTES: usize = 4 << 20;
/// Half of what Weir takes.
const REQUEST_BATCHES: usize = 8192;
/// From this version a fetch or a produce names a topic by its id, and so cannot reach another of its name.
const TOPIC_IDS_FROM: i16 = 13;

pub type Outcomes<T> = BTreeMap<Partition, Result<T>>;
/// A partition, and something to ask of it or to give it.
pub type Asked<'a, T> = (&'a Partition, &'a Leader, T);

#[derive(Clone, Copy)]
pub enum Bound {
    Start,
    /// Where the first open transaction begins.
    StableEnd,
    End,
    /// The first record of this time or later, or else -1.
    Time(i64),
}

pub struct Listed {
    pub offset: i64,
    /// Only Weir says.
    pub holes: Vec<Range<i64>>,
}

pub async fn list(
    client: &Client,
    asked: &[(&Partition, &Leader)],
    bound: Bound,
) -> Outcomes<Listed> {
    let time = match bound {
        Bound::Start => -2,
        Bound::StableEnd | Bound::End => -1,
        Bound::Time(millis) => millis,
    };
    let entry = |index, ()| {
        ListOffsetsPartition::default().with_partition_index(index).with_timestamp(time)
    };
    at_leaders(client, asked.iter().map(|it| (it.0, it.1, ())), async |address, asked| {
        let topics = by_topic(asked.iter().map(|it| (it.0, ())), entry)
            .map(|(name, it)| ListOffsetsTopic::default().with_name(name).with_partitions(it));
        let request = ListOffsetsRequest::default()
            .with_replica_id(BrokerId(-1))
            .with_isolation_level(matches!(bound, Bound::StableEnd).into())
            .with_unknown_tagged_field(if time < 0 { HOLES_TAG } else { BY_AGE_TAG }, Bytes::new())
            .with_topics(topics.collect());
        let mut outcomes = Outcomes::new();
        for topic in client.call(address, &request).await?.topics {
            for it in topic.partitions {
                let listed = check(it.error_code)
                    .map(|()| Listed { offset: it.offset, holes: holes_in(&it) });
                outcomes.insert(
                    Partition::new(&topic.name, it.partition_index),
                    listed.map_err(Into::into),
                );
            }
        }
        Ok(outcomes)
    })
    .await
}

/// Committed records, from an offset of each. Those that are named first are served first.
pub async fn fetch<'a>(
    client: &Client,
    asked: impl Iterator<Item = Asked<'a, i64>>,
    partition_bytes: i32,
    wait_ms: i32,
) -> Outcomes<Fetched> {
    at_leaders(client, asked, async |address, asked| {
        let topics = asked.chunk_by(|a, b| a.0.topic == b.0.topic).map(|of_topic| {
            let partitions = of_topic.iter().map(|(partition, _, offset)| {
                FetchPartition::default()
                    .with_partition(partition.index)
                    .with_fetch_offset(*offset)
                    .with_partition_max_bytes(partition_bytes)
            });
            FetchTopic::default()
                .with_topic(weir_client::topic_name(&of_topic[0].0.topic))
                .with_topic_id(of_topic[0].1.topic_id)
                .with_partitions(partitions.collect())
        });
        let request = FetchRequest::default()
            .with_isolation_level(1)
            .with_min_bytes(1)
            .with_max_bytes(FETCH_BYTES)
            .with_max_wait_ms(wait_ms)
            .with_topics(topics.collect());
        let names =
            BTreeMap::from_iter(asked.iter().map(|it| (it.1.topic_id, it.0.topic.as_str())));
        let by_id = !names.contains_key(&Uuid::nil())
            && client.serves::<FetchRequest>(address, Some(TOPIC_IDS_FROM)).await?;
        let response = loop {
            let response =
                client.call_at(address, &request, by_id.then_some(TOPIC_IDS_FROM)).await?;
            // Over a quota, a broker answers with no partitions, and reads no more requests for that long.
            let throttled =
                Duration::from_millis(response.throttle_time_ms.try_into().unwrap_or(0));
            if throttled.is_zero() {
                break response;
            }
            sleep(throttled).await;
            if !response.responses.is_empty() {
                break response;
            }
        };
        check(response.error_code)?;
        let mut outcomes = Outcomes::new();
        for topic in response.responses {
            let name =
                names.get(&topic.topic_id).copied().filter(|_| by_id).unwrap_or(&topic.topic);
            for it in topic.partitions {
                let aborted = it.aborted_transactions.iter().flatten();
                let fetched = Fetched {
                    aborted: aborted.map(|it| (it.first_offset, it.producer_id.0)).collect(),
                    records: it.records.unwrap_or_default(),
                    stable_end: it.last_stable_offset,
                };
                let outcome = check(it.error_code).map(|()| fetched).map_err(Into::into);
                outcomes.insert(Partition::new(name, it.partition_index), outcome);
            }
        }
        Ok(outcomes)
    })
    .await
}

/// A partition's outcome is its first refusal. Weir refuses all that follow one, since they name other offsets.
pub async fn append<'a>(
    client: &Client,
    asked: impl Iterator<Item = Asked<'a, &'a [Bytes]>>,
) -> Outcomes<()> {
    let entry = |index, batch: &Bytes| {
        PartitionProduceData::default().with_index(index).with_records(Some(batch.clone()))
    };
    at_leaders(client, asked, async |address, asked| {
        let all =
            Vec::from_iter(asked.iter().flat_map(|it| it.2.iter().map(|batch| (it.0, batch))));
        let ids = BTreeMap::from_iter(asked.iter().map(|it| (it.0.topic.as_str(), it.1.topic_id)));
        let names = BTreeMap::from_iter(ids.iter().map(|(name, id)| (*id, *name)));
        let (mut left, mut outcomes) = (&all[..], Outcomes::new());
        while !left.is_empty() {
            let mut bytes = 0;
            let fits = |it: &&(_, &Bytes)| {
                bytes += it.1.len();
                bytes <= REQUEST_BYTES
            };
            let count = left.iter().take(REQUEST_BATCHES).take_while(fits).count().max(1);
            let sent = left.split_off(..count).expect("it has that many");
            let topics = by_topic(sent.iter().copied(), entry).map(|(name, it)| {
                TopicProduceData::default()
                    .with_topic_id(ids[name.as_str()])
                    .with_partition_data(it)
            });
            let request = ProduceRequest::default()
                .with_acks(-1)
                .with_timeout_ms(WORK_WITHIN_MS)
                .with_topic_data(topics.collect());
            for topic in client.call_at(address, &request, Some(TOPIC_IDS_FROM)).await?.responses {
                let name = names.get(&topic.topic_id).copied().unwrap_or_default();
                for all in topic.partition_responses.chunk_by(|a, b| a.index == b.index) {
                    let outcome =
                        outcomes.entry(Partition::new(name, all[0].index)).or_insert(Ok(()));
                    if outcome.is_ok() {
                        *outcome = all.iter().try_for_each(|it| {
                            Ok(check_explained(it.error_code, &it.error_message)?)
                        });
                    }
                }
            }
        }
        Ok(outcomes)
    })
    .await
}

async fn at_leaders<'a, A, T>(
    client: &Client,
    asked: impl Iterator<Item = Asked<'a, A>>,
    ask: impl AsyncFn(&Broker, &[Asked<'a, A>]) -> Result<Outcomes<T>>,
) -> Outcomes<T> {
    let mut by_leader = BTreeMap::<_, Vec<_>>::new();
    asked.for_each(|it| by_leader.entry(&it.1.address).or_default().push(it));
    let answers = join_all(by_leader.iter().map(|(address, asked)| ask(address, asked))).await;
    let mut outcomes = Outcomes::new();
    for ((address, asked), mut answer) in by_leader.iter().zip(answers) {
        for &(partition, ..) in asked {
            let outcome = match &mut answer {
                Ok(all) => {
                    all.remove(partition).unwrap_or_else(|| Err(anyhow!("{address} left it out")))
                }
                Err(error) => Err(anyhow!("{error:#}")),
            };
            outcomes.insert(partition.clone(), outcome);
        }
    }
    if outcomes.values().any(Result::is_err) {
        client.doubt();
    }
    outcomes
}
