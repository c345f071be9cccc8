//! Whole groups at work, each fetching many partitions as a broker does for them.

use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use weir_bucket::Faults;
use weir_cold::ColdConfig;
use weir_index::FANOUT;
use weir_types::PartitionId;

use crate::sealed::partition;
use crate::stage::*;

const FETCH_WAIT: Duration = Duration::from_millis(500);
const TEN_SECONDS: Duration = Duration::from_secs(10);

/// Topics whose partitions differ in size as `peak`'s do. Each has about `bytes` in a range.
fn skewed(topics: u32, partitions: u32, bytes: u64) -> Vec<(PartitionId, u64)> {
    let share = |index: u32| f64::from(1 + index * 7 % partitions).powf(-0.8);
    let scale = bytes as f64 / (0..partitions).map(share).sum::<f64>();
    let size =
        |n| (partition(n / partitions, n % partitions), (scale * share(n % partitions)) as u64);
    (0..topics * partitions).map(size).collect()
}

/// One connection, with an offset in each partition of a topic.
struct Group<'a> {
    stage: &'a Stage,
    id: u64,
    offsets: Vec<(PartitionId, u64)>,
}

impl<'a> Group<'a> {
    /// `from` is a share of the history.
    fn new(stage: &'a Stage, id: u64, topic: u32, from: f64) -> Self {
        let own = stage.history.partitions().filter(|(partition, _)| partition.topic.0 == topic);
        let offsets = own.map(|(partition, end)| (partition, (end.0 as f64 * from) as u64));
        Self { stage, id, offsets: offsets.collect() }
    }

    /// Asks for the partitions that are not past this share of the history. It takes those that are
    /// ready, or else waits for the first. A failure is no news. Returns the bytes, unless there was nothing to ask for.
    async fn fetch(&mut self, until: f64) -> Option<usize> {
        let (stage, reads) = (self.stage, FuturesUnordered::new());
        for (place, &(partition, offset)) in self.offsets.iter().enumerate() {
            if (offset as f64) < stage.history.sealed_end(partition).0 as f64 * until.min(1.0) {
                let read = stage.read(self.id, partition, offset, MIB);
                reads.push(read.map(move |served| served.ok().map(|served| (place, served))));
            }
        }
        if reads.is_empty() {
            return None;
        }
        let news = reads.filter_map(std::future::ready).chain(futures::stream::pending());
        let mut news = std::pin::pin!(news);
        let mut next = timeout(FETCH_WAIT, news.next()).await.ok().flatten();
        let mut bytes = 0;
        while let Some((place, served)) = next {
            bytes += served.iter().map(|batches| batches.len()).sum::<usize>();
            let (partition, offset) = &mut self.offsets[place];
            *offset = check(*partition, *offset, &served);
            next = news.next().now_or_never().flatten();
        }
        Some(bytes)
    }

    /// Reads `from..to` of the history evenly over `time`. Returns how long it took.
    async fn replay(mut self, from: f64, to: f64, time: Duration) -> Duration {
        let started = Instant::now();
        loop {
            let due = to.min(from + (to - from) * started.elapsed().div_duration_f64(time));
            if self.fetch(due).await.is_none() {
                if due == to {
                    return started.elapsed();
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Each range has one batch of it, or a dozen, and so costs a GET of its own. The time is simulated.
#[tokio::test(start_paused = true)]
async fn a_quiet_partition_is_replayed_at_thousands_of_ranges_a_second() {
    for bytes in [1, 4000] {
        let ranges = 12_000;
        let stage =
            Stage::folded_by(FANOUT, ranges, &[(SCANS, bytes)], ColdConfig::default()).await;
        let began = Instant::now();
        stage.replay(0, SCANS, MIB).await;
        let per_second = ranges as f64 / began.elapsed().as_secs_f64();
        let stats = stage.cold.stats();
        assert!(per_second > 2000.0, "{per_second:.0} ranges a second");
        assert!(stats.gets < 13_000 && stats.page_reads < 200, "{stats:?}");
    }
}

/// Here the cursors' memory holds a seventh of them.
#[tokio::test(start_paused = true)]
async fn every_group_of_a_crowd_keeps_its_pace_though_their_cursors_do_not_fit() {
    let sizes = skewed(40, 33, 200_000);
    let stage = Stage::folded_by(FANOUT, 15, &sizes, memory(16 * MIB)).await;
    let replay = |id: u64| {
        let from = (id / 40) as f64 / 5.0;
        Group::new(&stage, id, id as u32 % 40, from).replay(from, from + 0.2, TEN_SECONDS)
    };
    let slowest = join_all((0..200).map(replay)).await.into_iter().max().unwrap();
    assert!(slowest.mul_f64(0.9) < TEN_SECONDS, "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn groups_that_replay_the_same_stretch_seconds_apart_share_its_downloads() {
    // Twenty topics are read at 1 MB/s each, so LRU would keep a block for under a second.
    let stage = Stage::folded_by(FANOUT, 40, &skewed(20, 4, 250_000), memory(24 * MIB)).await;
    let latency = Duration::from_millis(50);
    stage.bucket.set_faults(Faults { latency_p50: latency, latency_p99: latency, ..slow() });
    let replay = async |id: u64, topic, after_s| {
        sleep(Duration::from_secs(after_s)).await;
        Group::new(&stage, id, topic, 0.0).replay(0.0, 1.0, TEN_SECONDS).await
    };
    let followers = join_all((1..=3).map(|n| replay(20 + n, 0, 2 * n)));
    join(join_all((0..20).map(|id| replay(id, id as u32, 0))), followers).await;
    // What a group's predecessor had passed before it began is gone: a fifth, for each of the three.
    // Hedges add a little.
    let stats = stage.cold.stats();
    let again = stats.get_bytes as f64 / (stats.served_bytes as f64 / 23.0) - 20.0;
    assert!(again < 1.5, "the stretch was downloaded {again:.1} times more");
}

#[tokio::test(start_paused = true)]
async fn groups_that_come_back_rarely_do_not_hold_up_a_fast_one() {
    let stage = Stage::folded_by(FANOUT, 4, &skewed(21, 30, 4_000_000), memory(32 * MIB)).await;
    let slow = async |id: u64| {
        sleep(Duration::from_millis(100 * id)).await;
        let mut group = Group::new(&stage, id, id as u32, 0.0);
        while let Some(bytes) = group.fetch(1.0).await {
            sleep(Duration::from_secs(if bytes > 0 { 8 } else { 0 })).await;
        }
    };
    let fast = async {
        sleep(Duration::from_secs(3)).await;
        Group::new(&stage, 20, 20, 0.0).replay(0.0, 1.0, Duration::from_secs(1)).await
    };
    let (_, fast) = join(join_all((0..20).map(slow)), fast).await;
    assert!(fast < Duration::from_secs(2), "{fast:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_is_over_gives_its_memory_back() {
    let stage = Stage::folded_by(FANOUT, 10, &skewed(1, 4, 100_000), memory(16 * MIB)).await;
    Group::new(&stage, 0, 0, 0.0).replay(0.0, 1.0, TEN_SECONDS).await;
    assert!(stage.cold.stats().memory_bytes > 1_000_000);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(stage.cold.stats().memory_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_partition_gets_a_cursor_though_all_the_others_are_reading_ahead() {
    let sizes = Vec::from_iter((0..400).map(|index| (partition(1, index), 330)));
    let stage = Stage::folded_by(FANOUT, 8, &sizes, memory(4 * MIB)).await;
    // From its second fetch on, a cursor claims what comes next. Each partition begins a little later.
    let begin = async |&(partition, _): &(PartitionId, u64)| {
        sleep(Duration::from_millis(20) * partition.index).await;
        let mut offset = 0;
        for _ in 0..3 {
            offset = check(partition, offset, &stage.read(0, partition, offset, 1).await.unwrap());
        }
    };
    join_all(sizes.iter().map(begin)).await;
    sleep(Duration::from_secs(1)).await;
    let (partition, _) = sizes[0];
    assert!(stage.read(1, partition, 0, 1).await.is_ok(), "a group that comes later gets one too");
}
