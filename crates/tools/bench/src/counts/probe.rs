//! Times a step, and the acknowledgements of a light producer beside it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anstream::println;
use anyhow::{Context, Result, ensure};
use weir_client::{Client, Consumer, Offsets, Partition, Position, Producer, Record, Topic};

use super::run::Run;
use crate::compression::Compression;
use crate::small_client::{block_on, connect};

/// Enough for one on each shard of most clusters.
const PARTITIONS: i32 = 32;
const PAUSE: Duration = Duration::from_millis(2);

/// Prints a line, which ends with what `work` says.
pub fn timed(run: &Run, step: &str, work: impl FnOnce() -> Result<String>) -> Result<()> {
    let (is_over, (ready, is_ready)) = (AtomicBool::new(false), mpsc::channel());
    thread::scope(|scope| {
        let probe = scope.spawn(|| block_on(probe(run, ready, &is_over)));
        let outcome = is_ready.recv().map(|()| (Instant::now(), work(), Instant::now()));
        is_over.store(true, Relaxed);
        let mut waits = probe.join().expect("no panic").context("the probe")?;
        let (began, said, ended) = outcome?;
        waits.sort();
        let ms =
            |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
        println!(
            "{step}: {:.1} s; probe p50 {:.1}, p99 {:.1}, max {:.0} ms; {}",
            (ended - began).as_secs_f64(),
            ms(0.5),
            ms(0.99),
            ms(1.0),
            said.context(step.to_owned())?
        );
        Ok(())
    })
}

/// Writes to all its partitions at once, again and again. Returns how long the slowest took each time.
async fn probe(run: &Run, ready: mpsc::Sender<()>, is_over: &AtomicBool) -> Result<Vec<Duration>> {
    let client = connect(&run.bootstrap).await?;
    let name = run.name(format_args!("probe-{:08x}", rand::random::<u32>()));
    let topic = create(&client, &name, PARTITIONS).await?;
    let mut producer = Producer::new(&client, Compression::None).await?;
    let mut send = async |offset| {
        let records = Vec::from_iter(topic.partitions.keys().map(|it| record(it.clone(), offset)));
        let began = Instant::now();
        producer.send(&records).await.map(|_| began.elapsed())
    };
    send(0).await?;
    ready.send(())?;
    let mut waits = Vec::new();
    while waits.is_empty() || !is_over.load(Relaxed) {
        waits.push(send(waits.len() + 1).await?);
        tokio::time::sleep(PAUSE).await;
    }
    check(&client, &topic, waits.len() + 1).await?;
    Ok(waits)
}

pub async fn create(client: &Client, name: &str, partitions: i32) -> Result<Topic> {
    client.create_topic(name, Some(partitions), &[]).await?;
    client.topic(name).await
}

/// It says where it belongs.
pub fn record(partition: Partition, offset: usize) -> (Partition, Record) {
    let timestamp = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    let value = Some(format!("{partition} at {offset}").into_bytes());
    (partition, Record { timestamp, value, ..Record::default() })
}

/// Each partition must hold exactly its first `count` records.
pub async fn check(client: &Client, topic: &Topic, count: usize) -> Result<()> {
    let partitions = Vec::from_iter(topic.partitions.keys().cloned());
    let all_at = |offset| Offsets::from_iter(partitions.iter().map(|it| (it.clone(), offset)));
    let ends = client.offsets(&partitions, Position::End).await?;
    ensure!(
        ends == all_at(count as i64),
        "some partition of {} does not end at {count}",
        topic.name
    );
    let (mut consumer, mut read) = (Consumer::new(client, topic, all_at(0), ends), 0);
    while let Some(records) = consumer.poll().await? {
        for (partition, offset, found) in records {
            let (partition, sent) = record(partition, offset as usize);
            ensure!(found.value == sent.value, "{partition} has another record at {offset}");
            read += 1;
        }
    }
    ensure!(read == count * partitions.len(), "only {read} records of {} were read", topic.name);
    Ok(())
}
