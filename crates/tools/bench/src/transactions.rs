//! `weir bench transactions`: producers that each end one transaction after another, and readers at
//! `read_committed`.
//!
//! Invariant: the run passes only if every committed record was read once, and no other was read.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anstream::println;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use weir_client::{Consumer, Offsets, Partition, Position, Producer, Record, Topic};

use crate::Args;
use crate::compression::Compression;
use crate::small_client::{PATIENCE, block_on, bootstrap, connect};

const TIMEOUT: Duration = Duration::from_secs(60);
/// A record begins with its transaction's number, and the microseconds from the run's start to its own.
const STAMP_BYTES: usize = 16;

/// What `--set` can change.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Shape {
    producers: usize,
    partitions: usize,
    partitions_in_a_transaction: usize,
    record_bytes: usize,
    /// Of the transactions.
    aborted_share: f64,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            producers: 64,
            partitions: 64,
            partitions_in_a_transaction: 8,
            record_bytes: 200,
            aborted_share: 0.01,
        }
    }
}

struct Run<'a> {
    shape: Shape,
    bootstrap: &'a str,
    topic: Topic,
    began: Instant,
    /// Since `began`. A transaction counts if it begins within this.
    measured: std::ops::Range<Duration>,
    next_transaction: AtomicU64,
    unread: AtomicU64,
    is_over: AtomicBool,
}

/// The numbers of the transactions, one for each of their records, and the microseconds that they took.
#[derive(Default)]
struct Seen {
    records: Vec<(u64, i32)>,
    micros: Vec<u64>,
}

#[derive(Serialize)]
struct Report {
    committed_per_s: f64,
    /// From the first write until EndTxn is answered.
    commit_ms: Percentiles,
    /// From the first write until a record is read.
    committed_read_ms: Percentiles,
    records: usize,
    is_exact: bool,
}

#[derive(Serialize)]
struct Percentiles {
    p50: f64,
    p99: f64,
    max: f64,
}

pub fn run(args: &Args) -> Result<()> {
    let shape: Shape = toml::from_str(&args.set.join("\n")).context("reading --set")?;
    ensure!(
        shape.producers > 0
            && (1..=shape.partitions).contains(&shape.partitions_in_a_transaction)
            && shape.record_bytes >= STAMP_BYTES
            && (0.0..1.0).contains(&shape.aborted_share),
        "give a producer, enough partitions, {STAMP_BYTES} bytes to a record, and a share below 1"
    );
    let bootstrap = bootstrap(args)?;
    let id = args.run_id.clone().unwrap_or_else(|| format!("{:08x}", rand::random::<u32>()));
    let topic = block_on(create(&bootstrap, &format!("bench-{id}"), shape.partitions))?;
    let warmup = args.warmup.unwrap_or(Duration::from_secs(10));
    let run = Run {
        shape,
        bootstrap: &bootstrap,
        topic,
        began: Instant::now(),
        measured: warmup..warmup + args.duration.unwrap_or(Duration::from_secs(30)),
        next_transaction: AtomicU64::new(0),
        unread: AtomicU64::new(0),
        is_over: AtomicBool::new(false),
    };
    let (written, read) = run.on_threads(args)?;
    let report = Report::new(written, read, run.measured.end - run.measured.start);
    if args.delete_topics && report.is_exact {
        block_on(async { connect(&bootstrap).await?.delete_topic(&run.topic).await })?;
    }
    report.print(args.json)
}

impl Run<'_> {
    fn on_threads(&self, args: &Args) -> Result<(Seen, Seen)> {
        let threads = args.threads.map_or(self.shape.producers.div_ceil(16), usize::from);
        // One reader for each leader, so that no broker's answer waits for another's.
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        for (partition, placement) in &self.topic.partitions {
            by_leader.entry(placement.leader).or_default().push(partition.clone());
        }
        thread::scope(|scope| {
            let read = |partitions| scope.spawn(move || block_on(self.read(partitions)));
            let readers = Vec::from_iter(by_leader.into_values().map(read));
            let write = |thread| {
                let numbers = (thread..self.shape.producers).step_by(threads);
                scope.spawn(move || block_on(try_join_all(numbers.map(|it| self.write(it)))))
            };
            let writers = Vec::from_iter((0..threads).map(write));
            let written =
                Vec::from_iter(writers.into_iter().map(|it| it.join().expect("no panic")));
            let deadline = Instant::now() + args.drain;
            while self.unread.load(Relaxed) > 0
                && Instant::now() < deadline
                && !readers.iter().any(|it| it.is_finished())
            {
                thread::sleep(Duration::from_millis(10));
            }
            self.is_over.store(true, Relaxed);
            let read = readers.into_iter().map(|it| it.join().expect("no panic"));
            let written = written.into_iter().collect::<Result<Vec<_>>>()?;
            Ok((
                Seen::sum(written.into_iter().flatten()),
                Seen::sum(read.collect::<Result<Vec<_>>>()?),
            ))
        })
    }

    async fn write(&self, number: usize) -> Result<Seen> {
        let (client, id) =
            (connect(self.bootstrap).await?, format!("{}-{number}", self.topic.name));
        let mut producer =
            Producer::transactional(&client, Compression::None, &id, TIMEOUT).await?;
        let (partitions, mut seen) = (self.topic.select(&[])?, Seen::default());
        while let began = self.began.elapsed()
            && began < self.measured.end
        {
            let transaction = self.next_transaction.fetch_add(1, Relaxed);
            let chosen = partitions
                .choose_multiple(&mut rand::rng(), self.shape.partitions_in_a_transaction);
            let records =
                Vec::from_iter(chosen.map(|it| (it.clone(), self.record(transaction, began))));
            producer.send(&records).await?;
            if rand::random_bool(self.shape.aborted_share) {
                producer.end_transaction(false).await?;
                continue;
            }
            self.unread.fetch_add(records.len() as u64, Relaxed);
            producer.end_transaction(true).await?;
            seen.records.extend(records.iter().map(|(to, _)| (transaction, to.index)));
            seen.micros.extend(self.micros_since(began));
        }
        Ok(seen)
    }

    fn record(&self, transaction: u64, began: Duration) -> Record {
        let mut value = vec![0; self.shape.record_bytes];
        rand::fill(&mut value[..]);
        let stamp = [transaction, began.as_micros() as u64].map(u64::to_be_bytes);
        value[..STAMP_BYTES].copy_from_slice(stamp.as_flattened());
        let timestamp = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        Record { timestamp, value: Some(value), ..Record::default() }
    }

    async fn read(&self, partitions: Vec<Partition>) -> Result<Seen> {
        let client = connect(self.bootstrap).await?.reading_committed(true);
        let starts = client.offsets(&partitions, Position::Start).await?;
        let mut consumer =
            Consumer::new(&client, &self.topic, starts, Offsets::new()).always_waiting();
        let mut seen = Seen::default();
        while !self.is_over.load(Relaxed) {
            for (partition, offset, record) in consumer.poll().await?.unwrap_or_default() {
                let value = record.value.unwrap_or_default();
                let [transaction, began, ..] = *value.as_chunks().0 else {
                    anyhow::bail!("nobody wrote the record at {offset} of {partition}");
                };
                seen.records.push((u64::from_be_bytes(transaction), partition.index));
                seen.micros
                    .extend(self.micros_since(Duration::from_micros(u64::from_be_bytes(began))));
                self.unread.fetch_sub(1, Relaxed);
            }
        }
        Ok(seen)
    }

    fn micros_since(&self, began: Duration) -> Option<u64> {
        let taken = self.began.elapsed().saturating_sub(began);
        self.measured.contains(&began).then_some(taken.as_micros() as u64)
    }
}

impl Seen {
    fn sum(all: impl IntoIterator<Item = Self>) -> Self {
        let mut sum = Self::default();
        for it in all {
            sum.records.extend(it.records);
            sum.micros.extend(it.micros);
        }
        sum.records.sort_unstable();
        sum
    }

    fn percentiles(&self) -> Percentiles {
        let mut histogram = Histogram::<u64>::new(3).expect("three digits are few enough");
        self.micros.iter().for_each(|&it| histogram.record(it).expect("it grows as needed"));
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|it| histogram.value_at_quantile(it) as f64 / 1e3);
        Percentiles { p50, p99, max }
    }
}

impl Report {
    fn new(written: Seen, read: Seen, duration: Duration) -> Self {
        Self {
            committed_per_s: written.micros.len() as f64 / duration.as_secs_f64(),
            commit_ms: written.percentiles(),
            committed_read_ms: read.percentiles(),
            records: written.records.len(),
            is_exact: written.records == read.records,
        }
    }

    fn print(&self, json: bool) -> Result<()> {
        let line = |Percentiles { p50, p99, max }: &Percentiles| {
            format!("p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")
        };
        if json {
            println!("{}", serde_json::to_string(self)?);
        } else {
            println!("transactions    {:.0} committed a second", self.committed_per_s);
            println!("commit          {}", line(&self.commit_ms));
            println!("committed read  {}", line(&self.committed_read_ms));
            let verdict =
                if self.is_exact { "each read once, and no other" } else { "NOT what was read" };
            println!("check           {} records committed: {verdict}", self.records);
        }
        ensure!(self.is_exact, "the records that were read are not those that were committed");
        Ok(())
    }
}

async fn create(bootstrap: &str, name: &str, partitions: usize) -> Result<Topic> {
    let client = connect(bootstrap).await?;
    let is_new = client.create_topic(name, Some(partitions.try_into()?), &[]).await?;
    ensure!(is_new, "{name} exists; give another --run-id");
    let deadline = Instant::now() + PATIENCE;
    loop {
        match client.topic(name).await {
            Ok(topic) if topic.led().count() == partitions => return Ok(topic),
            _ => ensure!(Instant::now() < deadline, "some partitions of {name} have no leader"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
