//! Uploads under a bucket that limits requests, in virtual time.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use weir_bucket::*;
use weir_index::*;
use weir_types::*;

use crate::world::*;

/// With its checkpoint, a range is 41 objects.
const TOPICS: u32 = 40;

fn bucket(faults: Faults) -> MemoryBucket {
    let bucket = MemoryBucket::new(1);
    bucket.set_faults(faults);
    bucket
}

fn taking(millis: u64, requests_per_s: Option<u32>) -> Faults {
    let latency_p50 = Duration::from_millis(millis);
    Faults { latency_p50, latency_p99: latency_p50 * 4, requests_per_s, ..Faults::default() }
}

/// Fails the test if an object is sent that is there already.
struct NoRepeats(MemoryBucket);

#[async_trait]
impl Bucket for NoRepeats {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        assert!(self.0.peek(key).is_none(), "{key} is sent again");
        self.0.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.0.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.0.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

/// Runs the upload again after each failure, as a shard's leader does.
async fn seal(bucket: &dyn Bucket, window: &UploadWindow, shard: u16, number: u64) -> Seal {
    let run = |topic| {
        let partition = PartitionId::new(TopicId(topic), 0);
        FinishedRun {
            partition,
            retention_class: Default::default(),
            chunks: vec![chunk(partition, Offset(0), 0)],
            aborted: Vec::new(),
        }
    };
    let range = World::new(0).next_range(ShardId(shard));
    let upload = &mut Upload::new(range, Default::default(), Attempt(number));
    loop {
        let layout = Layout::new((0..TOPICS).map(run).collect(), None);
        match run_upload(bucket, window, upload, layout, Bytes::new()).await {
            Ok(seal) => return seal,
            Err(_) => sleep(Duration::from_millis(500)).await,
        }
    }
}

/// Three brokers lead a shard each, and cut a range every 2 s: 61.5 requests a second.
#[tokio::test(start_paused = true)]
async fn with_three_tenths_of_requests_to_spare_the_backlog_of_an_outage_halves_in_two_minutes() {
    for latency_ms in [1, 50, 500] {
        let (bucket, began) = (&bucket(Faults { down: true, ..Faults::default() }), Instant::now());
        let sealed = &Cell::new(0);
        let lead = async |shard| {
            let window = &UploadWindow::default();
            let range = |number| async move {
                sleep_until(began + Duration::from_secs(2 * (number + 1))).await;
                seal(bucket, window, shard, number).await;
            };
            // A range counts only after those before it, and eight at most are under way.
            let ranges = stream::iter(0..).map(range).buffered(8);
            ranges.for_each(async |()| sealed.update(|count| count + 1)).await;
        };
        let backlog = || began.elapsed().as_secs() / 2 * 3 - sealed.get();
        let watch = async {
            sleep(Duration::from_secs(31)).await;
            let before = backlog();
            bucket.set_faults(taking(latency_ms, Some(80)));
            sleep(Duration::from_secs(120)).await;
            println!(
                "at {latency_ms} ms, {before} ranges became {}: {:?}",
                backlog(),
                bucket.counts()
            );
            assert!(backlog() * 2 <= before, "at {latency_ms} ms: {} of {before}", backlog());
        };
        tokio::select! {
            () = watch => {}
            _ = join_all((0..3).map(lead)) => unreachable!("the load never ends"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn at_one_request_a_second_ranges_are_sealed_oldest_first_and_no_object_is_sent_twice() {
    let (bucket, window) = (bucket(taking(50, Some(1))), UploadWindow::default());
    let began = Instant::now();
    let seconds_to_seal = async |number| {
        seal(&bucket, &window, 0, number).await;
        began.elapsed().as_secs()
    };
    let seconds = join_all((0..4).map(seconds_to_seal)).await;
    assert!(seconds.is_sorted() && seconds[0] < 2 * 41 && seconds[3] < 8 * 41, "{seconds:?}");
    let BucketCounts { puts, gets, errors, .. } = bucket.counts();
    assert_eq!((puts - errors, gets, bucket.keys().len()), (4 * 41, 0, 4 * 41));
}

#[tokio::test(start_paused = true)]
async fn what_landed_before_an_outage_is_not_sent_again_after_it() {
    let (bucket, window) = (bucket(taking(50, Some(10))), UploadWindow::default());
    let outage = async {
        sleep(Duration::from_secs(2)).await;
        assert!((1..41).contains(&bucket.keys().len()));
        bucket.set_faults(Faults { down: true, ..Faults::default() });
        sleep(Duration::from_secs(60)).await;
        bucket.set_faults(Faults::default());
    };
    let watched = NoRepeats(bucket.clone());
    futures::join!(seal(&watched, &window, 0, 0), outage);
    assert_eq!((bucket.counts().gets, bucket.keys().len()), (0, 41));
}

#[tokio::test(start_paused = true)]
async fn an_object_that_landed_is_not_sent_again_though_the_answer_was_lost() {
    let faults = Faults { lost_reply_rate: 0.5, error_rate: 0.2, ..taking(50, None) };
    let (bucket, window) = (NoRepeats(bucket(faults)), UploadWindow::default());
    join_all((0..8).map(|number| seal(&bucket, &window, 0, number))).await;
    assert_eq!(bucket.0.keys().len(), 8 * 41);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_run_again_with_other_bytes_is_not_taken_for_done() {
    let (bucket, range) = (bucket(Faults::default()), World::new(0).next_range(SHARD));
    let (window, upload) = (UploadWindow::default(), &mut Upload::new(range, Term(1), Attempt(1)));
    let mut run = async |state: &'static str| {
        run_upload(&bucket, &window, upload, Layout::new(Vec::new(), None), state.into()).await
    };
    assert!(run("one").await.is_ok());
    assert_eq!(run("two").await, Err(BucketError::AlreadyExists));
}

#[tokio::test(start_paused = true)]
async fn the_window_narrows_on_slow_down_and_widens_again() {
    let (bucket, window) = (bucket(taking(50, Some(20))), UploadWindow::default());
    join_all((0..8).map(|number| seal(&bucket, &window, 0, number))).await;
    assert!(window.width() <= 8, "{}", window.width());
    bucket.set_faults(taking(50, None));
    join_all((8..16).map(|number| seal(&bucket, &window, 0, number))).await;
    assert!(window.width() > 41, "{}", window.width());
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_down_is_asked_seldom_and_gets_the_whole_backlog_once_it_is_back() {
    let bucket = bucket(Faults { down: true, ..taking(10, None) });
    let (window, back_at) = (UploadWindow::default(), Instant::now() + Duration::from_secs(80));
    let requests = || bucket.counts().puts + bucket.counts().lists;
    let outage = async {
        sleep(Duration::from_secs(20)).await;
        let before = requests();
        sleep_until(back_at).await;
        assert!(requests() - before < 60 * 10, "{} in a minute", requests() - before);
        bucket.set_faults(taking(10, None));
    };
    futures::join!(join_all((0..8).map(|number| seal(&bucket, &window, 0, number))), outage);
    assert!(back_at.elapsed() < Duration::from_secs(4), "{:?}", back_at.elapsed());
}

/// Each PUT takes a descriptor.
#[tokio::test(start_paused = true)]
async fn only_so_many_objects_go_up_at_once_and_the_archive_does_not_wait_for_them() {
    let (bucket, window) = (bucket(taking(100_000, None)), UploadWindow::default());
    let look = async {
        sleep(Duration::from_secs(30)).await;
        assert_eq!(bucket.counts().puts, 512);
        assert!(futures::poll!(bucket.create("archive/a", Vec::new())).is_pending());
        assert_eq!(bucket.counts().puts, 513);
    };
    futures::join!(join_all((0..20).map(|number| seal(&bucket, &window, 0, number))), look);
    assert_eq!(bucket.keys().len(), 20 * 41);
}

/// Each object takes 10 s of a link that they all share, and is given up after 30 s.
struct Narrow(MemoryBucket, tokio::sync::Mutex<()>);

#[async_trait]
impl Bucket for Narrow {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        let send = async {
            for _ in 0..100 {
                let _link = self.1.lock().await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        let sent = timeout(Duration::from_secs(30), send).await;
        sent.map_err(|_| BucketError::Unavailable("no answer in time".into()))?;
        self.0.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.0.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.0.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_is_sealed_though_its_objects_together_take_longer_than_one_put_may() {
    let (bucket, window) = (Narrow(MemoryBucket::new(1), <_>::default()), UploadWindow::default());
    let (needs, began) = (Duration::from_secs(10) * (TOPICS + 1), Instant::now());
    let sealed = timeout(needs * 3 / 2, seal(&bucket, &window, 0, 0)).await;
    println!("{:?} for {needs:?}", began.elapsed());
    assert!(sealed.is_ok(), "{:?}", bucket.0.counts());
}
