//! Measures cold reads of one shard's history, from a local bucket with 50 ms of latency.
//!
//! `cargo run --release -p weir-cold --example replay -- partition|topics|crowd`

#[path = "../tests/promises/sealed.rs"]
mod sealed;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};
use sealed::{Sealed, partition};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep, sleep_until};
use weir_bucket::{BucketConfig, Downlink, S3Bucket};
use weir_cold::{ColdConfig, ColdReader, ConsumerId, UserId};
use weir_index::{FANOUT, History};
use weir_local_s3::{ACCESS_KEY, BUCKET, Faults, Latency, LocalS3, SECRET_KEY};
use weir_types::{Offset, PartitionId, batches};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TOPICS: u32 = 40;
const PARTITIONS: u32 = 10;

#[derive(Parser)]
struct Args {
    #[arg(required = true)]
    scenarios: Vec<Scenario>,
    /// As `cold.memory`; several are tried in turn
    #[arg(long, default_value = "1024", value_delimiter = ',')]
    memory_mib: Vec<u64>,
    /// Of 256 MiB each, in the temporary directory
    #[arg(long, default_value_t = 12)]
    ranges: u64,
    /// What a crowd takes in all, in MB/s. Each reader's pace is in proportion to its topic
    #[arg(long, default_value_t = 330.0)]
    pace: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Scenario {
    /// One reader of one partition with extents of 670 KB, as fast as it can
    Partition,
    /// One reader for each topic, as fast as they can
    Topics,
    /// 200 paced readers, five to a topic, each with a fifth of its history to itself
    Crowd,
}

/// One connection's work.
struct Replay {
    /// For each partition, the next offset and where to stop.
    cursors: Vec<(PartitionId, Offset, Offset)>,
    bytes_per_s: f64,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    for &scenario in &args.scenarios {
        let dir = tempfile::tempdir()?;
        let s3 = LocalS3::start(dir.path())?;
        let config = BucketConfig {
            endpoint: Some(s3.url()),
            name: BUCKET.into(),
            access_key: Some(ACCESS_KEY.into()),
            secret_key: Some(SECRET_KEY.into()),
            ..BucketConfig::default()
        };
        let sealed = Sealed::new(Arc::new(S3Bucket::new(&config)?), FANOUT);
        let history = Runtime::new()?.block_on(fill(sealed, scenario, args.ranges));
        let latency_ms = Some(Latency { p50: 50.0, p99: 200.0 });
        s3.set_faults(Faults { latency_ms, ..Faults::default() })?;
        for mib in &args.memory_mib {
            println!("{scenario:?}, with {mib} MiB");
            measure(mib << 20, &config, &history, replays(&args, scenario, &history))?;
        }
    }
    Ok(())
}

/// A shard at peak: 400 partitions of sizes that follow Zipf 0.8, with ranks shuffled.
async fn fill(mut sealed: Sealed, scenario: Scenario, ranges: u64) -> Arc<History> {
    let mut shares: Vec<_> = (1..=TOPICS * PARTITIONS).map(|n| f64::from(n).powf(-0.8)).collect();
    shares.shuffle(&mut StdRng::seed_from_u64(1));
    let scale = f64::from(256 << 20) / shares.iter().sum::<f64>();
    let size = |(n, share)| (partition(n / PARTITIONS, n % PARTITIONS), (scale * share) as u64);
    let (ranges, sizes): (u64, Vec<_>) = match scenario {
        Scenario::Partition => (ranges * 200, vec![(partition(0, 0), 670_000)]),
        Scenario::Topics | Scenario::Crowd => (ranges, (0..).zip(shares).map(size).collect()),
    };
    for _ in 0..ranges {
        sealed.seal(&sizes, 0).await;
    }
    sealed.history
}

fn replays(args: &Args, scenario: Scenario, history: &History) -> Vec<Replay> {
    let (topics, parts, bytes_per_s) = match scenario {
        Scenario::Partition => (1, 1, f64::INFINITY),
        Scenario::Topics => (TOPICS, 1, f64::INFINITY),
        Scenario::Crowd => (TOPICS, 5, args.pace * 1e6),
    };
    let all: u64 = history.partitions().map(|(_, end)| end.0).sum();
    let replay = |topic, part: u64| {
        let partitions = history.partitions().filter(|(id, _)| id.topic.0 == topic);
        let mark = |end: Offset, part| Offset(end.0 * part / parts);
        let cursors = partitions.map(|(id, end)| (id, mark(end, part), mark(end, part + 1)));
        let cursors: Vec<_> = cursors.collect();
        let own: u64 = cursors.iter().map(|(_, from, stop)| stop.0 - from.0).sum();
        Replay { cursors, bytes_per_s: bytes_per_s * own as f64 / all as f64 }
    };
    (0..topics * parts as u32).map(|n| replay(n % topics, (n / topics).into())).collect()
}

fn measure(
    memory: u64,
    config: &BucketConfig,
    history: &Arc<History>,
    replays: Vec<Replay>,
) -> anyhow::Result<()> {
    let cpu_micros = Arc::new(AtomicU64::new(0));
    let tally = cpu_micros.clone();
    let note_cpu = move || {
        let used = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        tally.fetch_add(used.as_micros() as u64, Relaxed);
    };
    let cold_threads = Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .on_thread_stop(note_cpu)
        .build()?;
    let bucket = Arc::new(S3Bucket::new(config)?.sharing(&Downlink::default()));
    let limits = ColdConfig::for_process_within(memory, config.bytes_of_a_connection());
    let cold = ColdReader::new(bucket.clone(), cold_threads.handle().clone(), limits);

    let (started, mut most_memory) = (Instant::now(), 0);
    let longest_waits = Runtime::new()?.block_on(async {
        let start = |(id, replay)| tokio::spawn(consume(cold.clone(), history.clone(), id, replay));
        let ids = (0..).map(|connection| ConsumerId { connection, user: UserId::of("") });
        let mut readers = join_all(ids.zip(replays).map(start));
        loop {
            most_memory = most_memory.max(cold.stats().memory_bytes);
            if let Some(done) = (&mut readers).now_or_never() {
                break done.into_iter().map(|waited| waited?).collect::<anyhow::Result<Vec<_>>>();
            }
            sleep(Duration::from_millis(10)).await;
        }
    })?;
    let (seconds, stats, counts) = (started.elapsed().as_secs_f64(), cold.stats(), bucket.counts());
    drop((cold, cold_threads));

    let gigabytes = stats.served_bytes as f64 / 1e9;
    let per_gb = |count: u64| count as f64 / gigabytes;
    println!("  {gigabytes:.2} GB in {seconds:.1} s: {:.0} MB/s", gigabytes * 1e3 / seconds);
    println!(
        "  {:.0} GETs per GB, {:.0} of them hedges",
        per_gb(counts.gets),
        per_gb(stats.hedges)
    );
    println!("  {:.3} bucket bytes per byte served", per_gb(stats.get_bytes) / 1e9);
    println!("  {} MiB of memory at most", most_memory >> 20);
    println!(
        "  {:.2} CPU seconds per GB on the cold threads",
        per_gb(cpu_micros.load(Relaxed)) / 1e6
    );
    println!("  longest fetch: {:.1?}", longest_waits.into_iter().max().unwrap_or_default());
    Ok(())
}

/// Fetches as a broker does: takes the partitions that are ready, or else waits for the first.
/// Returns the longest that a fetch took.
async fn consume(
    cold: ColdReader,
    history: Arc<History>,
    id: ConsumerId,
    Replay { mut cursors, bytes_per_s }: Replay,
) -> anyhow::Result<Duration> {
    let (started, mut taken, mut longest_wait) = (Instant::now(), 0, Duration::ZERO);
    while !cursors.is_empty() {
        let asked = Instant::now();
        let mut reads = FuturesUnordered::new();
        for (n, &(partition, offset, _)) in cursors.iter().enumerate() {
            let read = cold.read(history.clone(), id, partition, offset, 1 << 20);
            reads.push(read.map(move |served| (n, served)));
        }
        let mut next = reads.next().await;
        while let Some((n, served)) = next {
            let served = served?;
            taken += served.iter().map(|bytes| bytes.len()).sum::<usize>();
            let last = served.last().and_then(|bytes| batches(bytes).last());
            cursors[n].1 = last.expect("at least one batch").end_offset();
            next = reads.next().now_or_never().flatten();
        }
        drop(reads);
        cursors.retain(|(_, offset, stop)| offset < stop);
        longest_wait = longest_wait.max(asked.elapsed());
        sleep_until(started + Duration::from_secs_f64(taken as f64 / bytes_per_s)).await;
    }
    Ok(longest_wait)
}
