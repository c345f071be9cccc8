//! The S3 client against the local bucket, and the bucket in memory against the same story.

use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use weir_bucket::*;
use weir_index::*;
use weir_local_s3::{ACCESS_KEY, BUCKET, LocalS3, SECRET_KEY};
use weir_types::Offset;

use crate::world::*;

fn start() -> (LocalS3, BucketConfig, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let server = LocalS3::start(dir.path()).unwrap();
    let config = BucketConfig {
        endpoint: Some(server.url()),
        name: BUCKET.into(),
        access_key: Some(ACCESS_KEY.into()),
        secret_key: Some(SECRET_KEY.into()),
        ..BucketConfig::default()
    };
    (server, config, dir)
}

async fn listing(bucket: &dyn Bucket, prefix: &str, after: Option<&str>) -> Vec<String> {
    bucket.list(prefix, after).await.unwrap().into_iter().map(|listed| listed.key).collect()
}

#[tokio::test]
async fn both_buckets_create_once_read_ranges_list_and_delete_alike() {
    let (_server, config, _dir) = start();
    let s3 = S3Bucket::new(&BucketConfig { prefix: "east/one".into(), ..config.clone() }).unwrap();
    for bucket in [&s3 as &dyn Bucket, &MemoryBucket::new(0)] {
        for key in ["a/2", "a/1", "b/1"] {
            bucket.create(key, vec!["012".into(), "345".into()]).await.unwrap();
        }
        assert_eq!(bucket.create("a/1", vec!["x".into()]).await, Err(BucketError::AlreadyExists));
        assert_eq!(bucket.get("a/1", None).await.unwrap(), "012345");
        assert_eq!(bucket.get("a/1", Some(2..4)).await.unwrap(), "23");
        assert_eq!(bucket.get("a/1", Some(4..9)).await.unwrap(), "45");
        assert_eq!(bucket.get("a/3", None).await, Err(BucketError::NotFound));
        assert_eq!(listing(bucket, "a/", None).await, ["a/1", "a/2"]);
        assert_eq!(listing(bucket, "", Some("a/1")).await, ["a/2", "b/1"]);
        bucket.delete(&["a/1".into(), "a/2".into(), "a/3".into()]).await.unwrap();
        assert!(listing(bucket, "a/", None).await.is_empty());
    }
    assert_eq!(listing(&S3Bucket::new(&config).unwrap(), "", None).await, ["east/one/b/1"]);
    assert_eq!((s3.counts().puts, s3.counts().errors), (4, 0));
    assert_eq!(s3.get("b/1", Some(7..9)).await.unwrap(), "");
}

#[tokio::test]
async fn a_paced_put_takes_its_time_and_is_otherwise_like_any_other() {
    let (_server, config, _dir) = start();
    let s3 = S3Bucket::new(&config).unwrap();
    let parts = vec![Bytes::from(vec![1; 700_000]), "two".into(), Bytes::from(vec![3; 300_000])];
    for bucket in [&s3 as &dyn Bucket, &MemoryBucket::new(0)] {
        let pace = || Pacer::new(Pace { bytes: 1_000_000, over: Duration::from_millis(400) });
        let started = tokio::time::Instant::now();
        pace().govern(bucket).create("a", parts.clone()).await.unwrap();
        assert!(started.elapsed() > Duration::from_millis(300));
        assert_eq!(bucket.get("a", None).await.unwrap(), parts.concat());
        let again = pace().govern(bucket).create("a", vec!["x".into()]).await;
        assert_eq!(again, Err(BucketError::AlreadyExists));
    }
}

#[tokio::test(start_paused = true)]
async fn a_paced_put_soon_gives_up_on_a_bucket_that_takes_no_connection() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    // A listener whose queue is full answers no more.
    let silent = socket.listen(1).unwrap();
    let address = silent.local_addr().unwrap();
    // With no limit, or a pause of this thread could pass for a full queue while there is room.
    let _first = TcpStream::connect(address).unwrap();
    let connect = || TcpStream::connect_timeout(&address, Duration::from_millis(200)).ok();
    let _queued = Vec::from_iter(std::iter::from_fn(connect));

    let config = BucketConfig { endpoint: Some(format!("http://{address}")), ..start().1 };
    let (s3, started) = (S3Bucket::new(&config).unwrap(), tokio::time::Instant::now());
    let put = s3
        .create_at(
            Pacer::new(Pace { bytes: 1, over: Duration::from_secs(1) }),
            "a",
            vec!["x".into()],
        )
        .await;
    assert!(matches!(put, Err(BucketError::Unavailable(_))));
    assert!(started.elapsed() < Duration::from_secs(10));
}

#[tokio::test]
async fn an_error_says_what_to_fix() {
    let (_server, config, _dir) = start();
    let wrong = BucketConfig { secret_key: Some("guess".into()), ..config.clone() };
    let wrong = S3Bucket::new(&wrong).unwrap();
    assert!(matches!(probe(&wrong).await, Err(BucketError::Denied(_))));
    assert!(matches!(wrong.list("", None).await, Err(BucketError::Denied(_))));

    let absent = S3Bucket::new(&BucketConfig { name: "absent".into(), ..config }).unwrap();
    let no_bucket = BucketError::NoSuchBucket("absent".into());
    assert_eq!(probe(&absent).await.unwrap_err(), no_bucket);
    assert_eq!(absent.get("a", None).await.unwrap_err(), no_bucket);
    assert_eq!(absent.list("", None).await.unwrap_err(), no_bucket);
}

#[tokio::test]
async fn a_bucket_that_overwrites_fails_the_probe() {
    let (server, config, _dir) = start();
    let bucket = S3Bucket::new(&config).unwrap();
    assert_eq!((probe(&bucket).await, probe(&bucket).await), (Ok(()), Ok(())));
    let careless = weir_local_s3::Faults { ignore_create_only: true, ..Default::default() };
    server.set_faults(careless).unwrap();
    assert_eq!(probe(&bucket).await, Err(BucketError::IgnoresCreateOnly));
}

#[tokio::test]
async fn an_upload_outlasts_errors_and_lost_replies() {
    let (server, config, _dir) = start();
    let bucket = S3Bucket::new(&config).unwrap();
    let faults =
        weir_local_s3::Faults { error_rate: 0.1, lost_reply_rate: 0.1, ..Default::default() };
    server.set_faults(faults).unwrap();
    let chunk = |topic| chunk(partition(topic), Offset(0), 0);
    let run = |topic: u32| FinishedRun {
        partition: partition(topic),
        retention_class: weir_index::RetentionClass { time: None, bytes: Some(topic.into()) },
        chunks: vec![chunk(topic)],
    };
    let (range, runs) = (World::new(0).next_range(SHARD), Vec::from_iter((0..60).map(run)));
    let seal =
        upload(&bucket, range, Attempt(1), Layout::new(runs, None), Bytes::new()).await.unwrap();

    server.set_faults(Default::default()).unwrap();
    for (extent, topic) in seal.extents().zip(0..) {
        assert_eq!(read_extent(&bucket, &extent).await.unwrap(), chunk(topic).bytes);
    }
    let stats = server.stats().unwrap();
    assert_eq!((stats.objects, stats.overwrites), (61, 0));
}

#[tokio::test(start_paused = true)]
async fn the_bucket_in_memory_throttles_and_lands_puts_late() {
    let bucket = MemoryBucket::new(0);
    bucket.set_faults(Faults { late_put_rate: 1.0, requests_per_s: Some(2), ..Faults::default() });
    assert!(bucket.create("a", vec!["x".into()]).await.unwrap_err().is_transient());
    assert_eq!(bucket.get("a", None).await, Err(BucketError::NotFound));
    assert_eq!(bucket.get("a", None).await, Err(BucketError::Throttled));
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(bucket.get("a", None).await.unwrap(), "x");
}
