//! Creates the topics, writes to every partition, and reads it all back.

use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, ensure};
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::{CreateTopicsRequest, MetadataRequest, TopicName};
use tokio::time::{Instant, sleep_until};
use weir_client::{Client, Partition, Producer};

use super::probe::{check, record, timed};
use super::run::{CLIENTS, Run, accepted, pieces};
use crate::client::security;
use crate::compression::Compression;
use crate::small_client::block_on;

/// Each topic may cost its reader a few requests to the bucket, one after the other.
const READERS: usize = 256;
const RECORDS_AT_ONCE: usize = 250;

pub fn measure(run: &Run) -> Result<()> {
    let (topics, each, rounds) = (run.shape.topics, run.shape.partitions_each, run.shape.rounds);
    if topics == 0 {
        return Ok(());
    }
    if !run.shape.only_check {
        timed(run, &format!("create {topics} topics of {each}"), || create(run))?;
        timed(run, "list them", || block_on(list(run)))?;
        timed(run, "write to every partition", || {
            run.with_clients(CLIENTS, async |number, client| write(run, number, client).await)?;
            Ok(format!("{rounds} rounds"))
        })?;
    }
    let began = Instant::now();
    let readers = (READERS / each).max(4 * CLIENTS);
    run.with_clients(readers, async |number, client| {
        for name in (number..topics).step_by(readers).map(|it| run.name(it)) {
            let topic = client.topic(&name).await?;
            ensure!(topic.partitions.len() == each, "{name} has another number of partitions");
            check(client, &topic, rounds).await.with_context(|| format!("reading {name}"))?;
        }
        Ok(())
    })?;
    println!("all {} records are right; read in {:.1?}", topics * each * rounds, began.elapsed());
    Ok(())
}

fn create(run: &Run) -> Result<String> {
    run.make_all(run.shape.topics, async |connection, numbers| {
        let topics = numbers.map(|number| {
            CreatableTopic::default()
                .with_name(TopicName(run.name(number).into()))
                .with_num_partitions(run.shape.partitions_each as i32)
                .with_replication_factor(-1)
        });
        let request = CreateTopicsRequest::default().with_topics(topics.collect());
        let response = connection.call(&request).await?;
        response.topics.iter().try_for_each(|it| accepted(it.error_code, &it.error_message))
    })
}

async fn list(run: &Run) -> Result<String> {
    let request = MetadataRequest::default().with_topics(None);
    let topics = security::connect(&run.brokers[0]).await?.call(&request).await?.topics;
    ensure!(topics.len() >= run.shape.topics, "Metadata lists only {} topics", topics.len());
    Ok(format!("{} partitions", topics.iter().map(|it| it.partitions.len()).sum::<usize>()))
}

async fn write(run: &Run, number: usize, client: &Client) -> Result<()> {
    let (each, began) = (run.shape.partitions_each, Instant::now());
    let all = run.shape.topics * each;
    let mut producer = Producer::new(client, Compression::None).await?;
    for round in 0..run.shape.rounds {
        for some in pieces(0..all, RECORDS_AT_ONCE).skip(number).step_by(CLIENTS) {
            let due = (round * all + some.start) as f64 / run.shape.records_per_s as f64;
            sleep_until(began + Duration::from_secs_f64(due)).await;
            let partitions =
                some.map(|it| Partition::new(&run.name(it / each), (it % each) as i32));
            producer.send(&Vec::from_iter(partitions.map(|it| record(it, round)))).await?;
        }
    }
    Ok(())
}
