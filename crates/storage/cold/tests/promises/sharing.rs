//! Memory, GETs and bandwidth are bounded, shared and not wasted (I5, I10).

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use weir_bucket::Faults;
use weir_cold::{ColdConfig, ConsumerId, UserId};
use weir_index::FANOUT;
use weir_types::{Offset, PartitionId};

use crate::sealed::partition;
use crate::stage::*;

fn topics(count: u32, partitions: u32, bytes: u64) -> Vec<(PartitionId, u64)> {
    (0..count * partitions).map(|n| (partition(n / partitions, n % partitions), bytes)).collect()
}

#[tokio::test(start_paused = true)]
async fn many_readers_of_one_extent_cost_one_get() {
    let stage = Stage::new(9, &[(SCANS, 5000)], ColdConfig::default()).await;
    join_all((0..50).map(|reader| stage.read(reader, SCANS, 0, MIB))).await;
    assert_eq!((stage.cold.stats().gets, stage.cold.stats().page_reads), (1, 2));
}

#[tokio::test(start_paused = true)]
async fn the_partitions_of_one_fetch_share_a_get_in_whatever_order_they_come() {
    let stage = Stage::new(1, &topics(3, 10, 5000), ColdConfig::default()).await;
    let reads = (0..10).map(|n| stage.read(0, partition(1, (n + 4) % 10), 0, MIB));
    join_all(reads).await;
    let stats = stage.cold.stats();
    assert_eq!((stats.gets, stats.get_bytes), (1, stats.served_bytes));
}

/// Small extents are read many ranges ahead and large ones hardly at all, so neighbours are seldom
/// wanted at the same moment.
#[tokio::test(start_paused = true)]
async fn partitions_of_unlike_sizes_share_gets_though_each_is_read_at_its_own_pace() {
    let size = |index: u32| (200_000.0 / f64::from(1 + index * 7 % 33).powf(0.8)) as u64;
    let sizes: Vec<_> = (0..33).map(|index| (partition(1, index), size(index))).collect();
    let stage = Stage::folded_by(FANOUT, 40, &sizes, ColdConfig::default()).await;
    let started = Instant::now();
    let replay = async |&(partition, _): &(PartitionId, u64)| {
        let (mut offset, end) = (0, stage.history.sealed_end(partition).0);
        while offset < end {
            sleep_until(started + Duration::from_millis(40_000 * offset / end)).await;
            offset =
                check(partition, offset, &stage.read(0, partition, offset, MIB).await.unwrap());
        }
    };
    join_all(sizes.iter().map(replay)).await;
    let stats = stage.cold.stats();
    assert!(stats.gets <= 2 * 40, "{stats:?}");
    assert!(stats.get_bytes as f64 <= stats.served_bytes as f64 * 1.1, "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn a_fast_reader_is_read_ahead_for_and_a_slow_one_is_not() {
    // With pages of three extents, a fast reader would be waiting for the index instead.
    let stage = Stage::folded_by(FANOUT, 200, &[(SCANS, 50_000)], ColdConfig::default()).await;
    let mut offset = 0;
    for _ in 0..5 {
        offset = check(SCANS, offset, &stage.read(0, SCANS, offset, MIB).await.unwrap());
        sleep(Duration::from_secs(4)).await;
    }
    assert_eq!(stage.cold.stats().get_bytes, stage.cold.stats().served_bytes);

    let mut at_once = 0;
    while offset < stage.history.sealed_end(SCANS).0 {
        let asked = Instant::now();
        offset = check(SCANS, offset, &stage.read(0, SCANS, offset, 60_000).await.unwrap());
        at_once += u32::from(asked.elapsed().is_zero());
    }
    assert!(at_once > 100, "only {at_once} of 195 extents were there when asked for");
}

#[tokio::test(start_paused = true)]
async fn two_hundred_readers_stay_within_memory_and_none_starves_or_fetches_twice() {
    let limit = 48 * MIB;
    let stage = Stage::new(2, &topics(200, 4, 100_000), memory(limit)).await;
    let started = Instant::now();
    let readers = join_all((0..200).map(async |topic| {
        let replay = async |index| {
            let (partition, mut offset) = (partition(topic, index), 0);
            while offset < stage.history.sealed_end(partition).0 {
                let served = stage.read(topic.into(), partition, offset, 30_000).await.unwrap();
                assert!(stage.cold.stats().memory_bytes <= limit as u64);
                offset = check(partition, offset, &served);
                sleep(Duration::from_millis(100)).await;
            }
        };
        join_all((0..4).map(replay)).await;
        started.elapsed()
    }));
    let times = readers.await;
    let (first, last) = (times.iter().min().unwrap(), times.iter().max().unwrap());
    assert!(*last < *first * 3, "the first finished after {first:?}, the last after {last:?}");
    let stats = stage.cold.stats();
    assert!(stats.get_bytes as f64 <= stats.served_bytes as f64 * 1.05, "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn responses_count_against_memory_until_they_are_dropped() {
    let stage = Stage::new(1, &topics(3, 1, 400_000), memory(MIB)).await;
    let held = join_all((0..2).map(|n| stage.read(n.into(), partition(n, 0), 0, MIB))).await;
    let mut third = Box::pin(stage.read(2, partition(2, 0), 0, MIB));
    assert!(timeout(Duration::from_secs(60), &mut third).await.is_err());
    assert_eq!(stage.cold.stats().gets, 2);
    drop(held);
    check(partition(2, 0), 0, &third.await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_has_gone_gives_its_memory_back() {
    let stage = Stage::new(1, &topics(2, 1, 800_000), memory(MIB)).await;
    assert!(stage.read(0, partition(0, 0), 0, MIB).now_or_never().is_none());
    timeout(Duration::from_secs(15), stage.replay(1, partition(1, 0), MIB)).await.unwrap();
    sleep(Duration::from_secs(15)).await;
    assert_eq!(stage.cold.stats().cursors, 0);
}

#[tokio::test(start_paused = true)]
async fn an_extent_larger_than_memory_is_still_served() {
    let stage = Stage::new(3, &[(SCANS, 200_000)], memory(100_000)).await;
    timeout(Duration::from_secs(9), stage.replay(0, SCANS, MIB)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_bandwidth_cap_holds_and_a_greedy_reader_does_not_take_it_all() {
    let capped = ColdConfig { bytes_per_s: Some(1_000_000), ..memory(16 * MIB) };
    let sizes = topics(42, 1, 50_000);
    let stage = Stage::new(20, &sizes, capped).await;
    let started = Instant::now();
    let many = sizes.iter().step_by(2).map(|&(partition, _)| stage.replay(0, partition, MIB));
    let one = stage.replay(1, SCANS, MIB).map(|()| started.elapsed());
    let (_, modest) = join(join_all(many), one).await;
    let all = started.elapsed();
    assert!(stage.cold.stats().get_bytes as f64 <= (all.as_secs_f64() + 0.2) * 1e6);
    assert!(modest < all / 3, "{modest:?} of {all:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_gets_are_hedged_within_a_budget() {
    let stage = Stage::new(1, &topics(2000, 1, 330), ColdConfig::default()).await;
    stage.bucket.set_faults(Faults { latency_p99: Duration::from_secs(2), ..slow() });
    let mut stalls = 0;
    for topic in 0..2000 {
        let started = Instant::now();
        stage.read(0, partition(topic, 0), 0, MIB).await.unwrap();
        stalls += u32::from(started.elapsed() > Duration::from_secs(2));
    }
    // Unhedged, one GET in a hundred takes that long.
    assert!(stalls < 10, "{stalls}");
    assert!(stage.cold.stats().hedges <= 100);
}

#[tokio::test(start_paused = true)]
async fn downloads_make_way_while_sealing_is_behind() {
    let stage = Stage::new(1, &topics(200, 1, 330), ColdConfig::default()).await;
    stage.cold.set_sealing_behind(true);
    for topic in 0..200 {
        assert!(stage.read(topic.into(), partition(topic, 0), 0, MIB).now_or_never().is_none());
    }
    sleep(Duration::from_millis(5)).await;
    assert_eq!(stage.cold.stats().gets, 16);
    stage.cold.set_sealing_behind(false);
    sleep(Duration::from_millis(5)).await;
    assert_eq!(stage.cold.stats().gets, 128);
}

#[tokio::test(start_paused = true)]
async fn dropping_the_reader_stops_its_work() {
    let Stage { bucket, history, cold } = Stage::new(27, &[(SCANS, 330)], memory(MIB)).await;
    let consumer = ConsumerId { connection: 0, user: UserId::of("") };
    let read = cold.read(history, consumer, SCANS, Offset(0), MIB);
    assert!(timeout(Duration::from_millis(5), read).await.is_err());
    drop(cold);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(bucket.counts().gets, 1);
}

#[tokio::test(start_paused = true)]
async fn readers_that_sip_at_their_extents_for_ever_do_not_keep_another_out() {
    let stage = Stage::new(1, &topics(2, 100, 50_000), memory(2 * MIB)).await;
    let sip = async |index: u32| loop {
        let read = stage.read(index.into(), partition(0, index), 0, 1);
        drop(timeout(Duration::from_millis(500), read).await);
        sleep(Duration::from_millis(500)).await;
    };
    let another = async {
        sleep(Duration::from_secs(3)).await;
        timeout(Duration::from_secs(30), stage.read(1000, partition(1, 50), 0, MIB)).await
    };
    tokio::select! {
        _ = join_all((0..100).map(sip)) => unreachable!(),
        read = another => assert!(read.is_ok_and(|batches| batches.is_ok())),
    }
}

#[tokio::test(start_paused = true)]
async fn a_user_who_sips_on_many_connections_keeps_no_other_user_waiting() {
    let stage = Stage::new(1, &topics(2, 200, 50_000), memory(4 * MIB)).await;
    let sip = async |index: u32| loop {
        let read = stage.read(index.into(), partition(0, index), 0, 1);
        drop(timeout(Duration::from_millis(500), read).await);
        sleep(Duration::from_millis(500)).await;
    };
    let another = async {
        let consumer = ConsumerId { connection: 1000, user: UserId::of("billing") };
        for partition in (0..100).map(|index| partition(1, index)) {
            sleep(Duration::from_millis(330)).await;
            let read = stage.cold.read(stage.history.clone(), consumer, partition, Offset(0), MIB);
            timeout(Duration::from_secs(1), read).await.expect("no wait").unwrap();
        }
    };
    tokio::select! {
        _ = join_all((0..200).map(sip)) => unreachable!(),
        () = another => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_connects_anew_finds_what_it_asked_for_before_it_hung_up() {
    let stage = Stage::new(9, &[(SCANS, 5000)], ColdConfig::default()).await;
    assert!(timeout(Duration::from_millis(5), stage.read(0, SCANS, 0, MIB)).await.is_err());
    stage.cold.note_hang_up(0);
    sleep(Duration::from_secs(3)).await;
    assert!(stage.read(1, SCANS, 0, MIB).now_or_never().is_some_and(|it| it.is_ok()));
}

/// Twice a second a reader looks into 32 partitions, and then hangs up or falls silent.
#[tokio::test(start_paused = true)]
async fn readers_that_have_gone_do_not_hold_up_another_users_replay() {
    let replayed = partition(0, 0);
    let sizes = (0..32).map(|index| partition(1, index)).chain([replayed]);
    let mut sizes = Vec::from_iter(sizes.map(|it| (it, 50_000)));
    sizes.sort();
    let replay_beside = async |peekers: u64, bytes: usize, hang_up: bool| {
        let stage = Stage::folded_by(FANOUT, 100, &sizes, memory(bytes)).await;
        let (end, pause) = (stage.history.sealed_end(replayed).0, Duration::from_millis(500));
        let peek = async {
            for peeker in 0..peekers {
                let at = |index: u32| (peeker * 7 + u64::from(index) * 3) % 100 * end / 100;
                let reads = (0..32).map(|n| stage.read(peeker, partition(1, n), at(n), 1));
                drop(timeout(pause / 10, join_all(reads)).await);
                if hang_up {
                    stage.cold.note_hang_up(peeker);
                }
                sleep(pause).await;
            }
        };
        let replay = async {
            sleep(Duration::from_secs(9)).await;
            let consumer = ConsumerId { connection: 1000, user: UserId::of("billing") };
            let (began, mut offset) = (Instant::now(), 0);
            while offset < end {
                let history = stage.history.clone();
                let read = stage.cold.read(history, consumer, replayed, Offset(offset), MIB);
                offset = check(replayed, offset, &read.await.unwrap());
            }
            began.elapsed()
        };
        join(peek, replay).await.1
    };
    // Silent ones keep what they have claimed, so beside them the replay has only its share.
    for (bytes, hang_up, slower_by) in [(16 * MIB, true, 1.5), (48 * MIB, false, 3.0)] {
        let alone = replay_beside(0, bytes, hang_up).await;
        let beside = replay_beside(40, bytes, hang_up).await;
        assert!(beside < alone.mul_f64(slower_by), "{beside:?} against {alone:?} in {bytes} bytes");
    }
}

/// Every partition here needs pages of its own, two levels deep. The time is simulated.
#[tokio::test(start_paused = true)]
async fn a_users_replay_does_not_wait_for_the_index_behind_another_users_thousands() {
    let sizes = topics(6000, 1, 1);
    let stage = Stage::new(9, &sizes, ColdConfig::default()).await;
    let (others, own) = sizes.split_at(sizes.len() - 1);
    let crowd = others.iter().step_by(2).zip(0..).map(|(it, n)| stage.read(n / 15, it.0, 0, MIB));
    let lone = async {
        sleep(Duration::from_millis(20)).await;
        let consumer = ConsumerId { connection: u64::MAX, user: UserId::of("another") };
        let began = Instant::now();
        stage.cold.read(stage.history.clone(), consumer, own[0].0, Offset(0), MIB).await.unwrap();
        began.elapsed()
    };
    let (_, took) = join(join_all(crowd), lone).await;
    assert!(took < Duration::from_secs(1), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn readers_are_said_to_be_starved_only_while_memory_keeps_them_waiting() {
    for (bytes, is_starved) in [(4 * MIB, true), (1024 * MIB, false)] {
        let sizes = topics(40, 1, 500_000);
        let stage = Stage::new(1, &sizes, memory(bytes)).await;
        let latency = Duration::from_secs(8);
        let faults = Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() };
        stage.bucket.set_faults(faults);
        let replays = sizes.iter().zip(0..).map(|(&(id, _), n)| stage.replay(n, id, MIB));
        let mut was_starved = false;
        tokio::select! {
            _ = join_all(replays) => {}
            () = async {
                loop {
                    was_starved |= stage.cold.is_starved();
                    sleep(Duration::from_secs(1)).await;
                }
            } => {}
        }
        assert_eq!(was_starved, is_starved);
        sleep(Duration::from_secs(11)).await;
        assert!(!stage.cold.is_starved());
    }
}
