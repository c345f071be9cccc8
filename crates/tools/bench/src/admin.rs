//! The requests that set a run up and wind it down. Each is retried until its time runs out.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{
    CreateTopicsRequest, DeleteTopicsRequest, InitProducerIdRequest, ListOffsetsRequest,
    ProduceRequest,
};
use tokio::time::{Instant, sleep, timeout};

use crate::bench::Bench;
use crate::check::Offset;
use crate::client::{Address, BrokerId, REQUEST_TIMEOUT, connect, unless_refused};
use crate::layout::Partition;

pub const LATEST: i64 = -1;
pub const EARLIEST: i64 = -2;

const WAIT_FOR_THE_CLUSTER: Duration = Duration::from_secs(120);
/// Kafka refuses a request that would write more than 10,000 metadata records.
const PARTITIONS_A_REQUEST: u32 = 2000;

/// Tries `attempt` on one broker after another. A `ResponseError` that is not retriable ends it.
async fn persist<T>(
    bench: &Bench,
    patience: Duration,
    mut attempt: impl AsyncFnMut(Address) -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + patience;
    let mut turn = rand::random::<u32>() as usize;
    loop {
        let brokers = bench.leaders.brokers();
        turn += 1;
        let any = brokers[turn % brokers.len()].clone();
        let outcome = timeout(patience.min(REQUEST_TIMEOUT), attempt(any));
        let error = match outcome.await {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => error,
            Err(_) => anyhow!("no answer"),
        };
        let is_final =
            error.downcast_ref().is_some_and(|code: &ResponseError| !code.is_retriable());
        if is_final || Instant::now() > deadline {
            return Err(error);
        }
        bench.leaders.doubt();
        sleep(Duration::from_millis(100)).await;
    }
}

/// Learns of the brokers, and returns the version of Produce to use with them.
pub async fn discover(bench: &Bench) -> Result<i16> {
    let outcome = persist(bench, Duration::from_secs(10), async |address| {
        let mut connection = connect(&address).await?;
        bench.leaders.refresh(&mut connection, &bench.layout.topics).await?;
        connection.version::<ProduceRequest>()
    });
    outcome.await.context("no broker answered; check --bootstrap, and that the cluster is up")
}

/// Creates the run's topics, unless another part has, and waits until all partitions have leaders.
pub async fn create_topics(bench: &Bench) -> Result<()> {
    let spec = &bench.workload.topics;
    let configs = spec.config.iter().map(|(name, value)| {
        let value = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        CreatableTopicConfig::default()
            .with_name(name.clone().into())
            .with_value(Some(value.into()))
    });
    let like = CreatableTopic::default()
        .with_num_partitions(spec.partitions as i32)
        .with_replication_factor(
            spec.replicas.unwrap_or(bench.leaders.brokers().len().min(3) as i16),
        )
        .with_configs(configs.collect());
    let topics: Vec<_> =
        bench.layout.topics.all_names().map(|n| like.clone().with_name(n)).collect();

    for some in topics.chunks((PARTITIONS_A_REQUEST / spec.partitions).max(1) as usize) {
        let request =
            CreateTopicsRequest::default().with_topics(some.to_vec()).with_timeout_ms(25_000);
        let created = persist(bench, WAIT_FOR_THE_CLUSTER, async |any| {
            let mut connection = connect(&bench.leaders.controller().unwrap_or(any)).await?;
            for topic in connection.call(&request).await?.topics {
                if let Some(code) = topic.error_code.err()
                    && code != ResponseError::TopicAlreadyExists
                {
                    return Err(anyhow!(code).context(topic.error_message.unwrap_or_default()));
                }
            }
            Ok(())
        });
        created.await.context("creating topics")?;
    }
    await_leaders(bench).await
}

pub async fn await_leaders(bench: &Bench) -> Result<()> {
    let all = bench.layout.shares.len();
    let led = persist(bench, WAIT_FOR_THE_CLUSTER, async |address| {
        let mut connection = connect(&address).await?;
        for leaders in bench.all_leaders() {
            let led = leaders.refresh(&mut connection, &bench.layout.topics).await?;
            ensure!(led == all, "only {led} of {all} partitions have a leader");
        }
        Ok(())
    });
    led.await.context("waiting for the new topics")
}

/// Waits until every leader answers for its partitions, which in Kafka is long after Metadata
/// names it, and says whether they are all empty.
pub async fn await_partitions(bench: &Bench) -> Result<bool> {
    let all: Vec<_> = bench.layout.topics.all_partitions().collect();
    let ends = list_offsets(bench, &all, LATEST, WAIT_FOR_THE_CLUSTER).await?;
    Ok(ends.values().all(|&end| end == Offset(0)))
}

pub async fn delete_topics(bench: &Bench) -> Result<()> {
    // Version 6, which the connection speaks, has no `topic_names`.
    let by_name = |name| DeleteTopicState::default().with_name(Some(name));
    let topics = bench.layout.topics.all_names().map(by_name).collect();
    let request = DeleteTopicsRequest::default().with_topics(topics).with_timeout_ms(25_000);
    let deleted = persist(bench, WAIT_FOR_THE_CLUSTER, async |any| {
        let mut connection = connect(&bench.leaders.controller().unwrap_or(any)).await?;
        let topics = connection.call(&request).await?.responses;
        let mut refusals = topics.iter().filter_map(|topic| topic.error_code.err());
        match refusals.find(|code| *code != ResponseError::UnknownTopicOrPartition) {
            Some(code) => bail!(code),
            None => Ok(()),
        }
    });
    deleted.await.context("deleting topics")
}

pub async fn producer_ids(bench: &Bench, count: usize) -> Result<Vec<i64>> {
    let request = InitProducerIdRequest::default().with_transactional_id(None);
    let mut ids = Vec::new();
    let granted = persist(bench, WAIT_FOR_THE_CLUSTER, async |address| {
        let mut connection = connect(&address).await?;
        while ids.len() < count {
            let response = connection.call(&request).await?;
            unless_refused(response.error_code)?;
            ids.push(response.producer_id.0);
        }
        Ok(())
    });
    granted.await.context("asking for producer ids")?;
    Ok(ids)
}

/// Each partition's first offset at or after `timestamp`, leaving out those that have none.
pub async fn list_offsets(
    bench: &Bench,
    partitions: &[Partition],
    timestamp: i64,
    patience: Duration,
) -> Result<BTreeMap<Partition, Offset>> {
    let topics = &bench.layout.topics;
    let mut answers = BTreeMap::new();
    let listed = persist(bench, patience, async |_| {
        let mut by_leader = BTreeMap::<BrokerId, Vec<_>>::new();
        for &partition in partitions.iter().filter(|p| !answers.contains_key(*p)) {
            let leader = bench.leaders.of(partition).context("a partition has no leader")?;
            let entry = ListOffsetsPartition::default()
                .with_partition_index(topics.index(partition))
                .with_current_leader_epoch(leader.epoch)
                .with_timestamp(timestamp);
            by_leader.entry(leader.broker).or_default().push((partition, entry));
        }
        let mut refusal = None;
        for (broker, entries) in by_leader {
            let nested = topics.nest(entries).map(|(name, partitions)| {
                ListOffsetsTopic::default().with_name(name).with_partitions(partitions)
            });
            let request = ListOffsetsRequest::default()
                .with_replica_id(BrokerId(-1))
                .with_topics(nested.collect());
            let address = bench.leaders.address(broker).context("a leader has no address")?;
            for topic in connect(&address).await?.call(&request).await?.topics {
                for entry in topic.partitions {
                    let partition = topics.find(topic.name.as_bytes(), entry.partition_index);
                    if let Some(code) = entry.error_code.err() {
                        refusal = Some(code);
                    } else if let Some(partition) = partition {
                        answers.insert(partition, Offset::from_wire(entry.offset));
                    }
                }
            }
        }
        if let Some(code) = refusal {
            bail!(code);
        }
        ensure!(answers.len() == partitions.len(), "the answer left partitions out");
        Ok(())
    });
    listed.await.context("listing offsets")?;
    Ok(answers.into_iter().filter_map(|(partition, offset)| Some((partition, offset?))).collect())
}
