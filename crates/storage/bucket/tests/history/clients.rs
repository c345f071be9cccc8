//! The S3 client against the local bucket, and the bucket in memory against the same story.

use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use weir_bucket::*;
use weir_index::*;
use weir_local_s3::{ACCESS_KEY, BUCKET, LocalS3, OddAnswer, SECRET_KEY};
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
        retention_class: weir_index::RetentionClass {
            time: None,
            bytes: Some(topic.into()),
            is_compacted: false,
        },
        chunks: vec![chunk(topic)],
        aborted: Vec::new(),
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

fn answering(answer: OddAnswer, to: &str) -> weir_local_s3::Faults {
    let (odd_answer, odd_answers_to) = (Some(answer), Some(to.into()));
    weir_local_s3::Faults { odd_answer_rate: 1.0, odd_answer, odd_answers_to, ..Default::default() }
}

#[tokio::test]
async fn no_odd_answer_counts_as_stored_absent_listed_or_deleted() {
    let (server, config, _dir) = start();
    let s3 = S3Bucket::new(&config).unwrap();
    s3.create("old", vec!["bytes".into()]).await.unwrap();
    let large = || vec![Bytes::from(vec![1; 2 << 20])];
    let pace = || Pacer::new(Pace { bytes: 2 << 20, over: Duration::from_millis(10) });
    for &answer in OddAnswer::all().iter().filter(|&&it| it != OddAnswer::Silence) {
        let mut outcomes = Vec::new();
        for to in ["PUT", ""] {
            server.set_faults(answering(answer, to)).unwrap();
            outcomes.push(s3.create("new", vec!["bytes".into()]).await);
            outcomes.push(s3.create("new", large()).await);
            outcomes.push(s3.create_at(pace(), "new", large()).await);
        }
        outcomes.push(s3.get("old", None).await.map(drop));
        outcomes.push(s3.get("old", Some(1..3)).await.map(drop));
        outcomes.push(s3.list("", None).await.map(drop));
        outcomes.push(s3.delete(&["old".into()]).await);
        let is_unavailable = |it: &_| matches!(it, Err(BucketError::Unavailable(_)));
        assert!(outcomes.iter().all(is_unavailable), "{answer:?}: {outcomes:?}");
    }
}

#[tokio::test]
async fn a_put_that_is_confirmed_without_a_checksum_is_read_back() {
    let (server, config, _dir) = start();
    let s3 = S3Bucket::new(&config).unwrap();
    let object = |ending: &'static str| vec![Bytes::from(vec![1; 5000]), ending.into()];
    s3.create("a", object("end")).await.unwrap();
    probe(&s3).await.unwrap();
    server.set_faults(answering(OddAnswer::NoChecksum, "PUT")).unwrap();
    assert_eq!(s3.create("a", object("end")).await, Ok(()));
    for other in ["en", "END", "ending"] {
        assert_eq!(s3.create("a", object(other)).await, Err(BucketError::AlreadyExists));
    }
    assert_eq!(probe(&s3).await, Ok(()), "nothing was overwritten");
}

#[tokio::test]
async fn an_unanswered_put_is_sent_again_within_seconds() {
    let (server, config, _dir) = start();
    let (s3, object) = (S3Bucket::new(&config).unwrap(), Bytes::from(vec![1; 8 << 20]));
    server.set_faults(answering(OddAnswer::Silence, "PUT")).unwrap();
    let recovery = async {
        while server.stats().unwrap().odd_answers == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        server.set_faults(Default::default()).unwrap();
    };
    let put = tokio::time::timeout(Duration::from_secs(29), s3.create("a", vec![object.clone()]));
    assert_eq!(futures::join!(put, recovery).0, Ok(Ok(())));
    assert!(s3.get("a", None).await.unwrap() == object);
}

#[tokio::test]
async fn a_prefix_may_hold_what_urls_and_xml_must_escape() {
    let (_server, config, _dir) = start();
    let s3 = S3Bucket::new(&BucketConfig { prefix: " a+b &<é>=%41?#".into(), ..config }).unwrap();
    for key in ["1", "2"] {
        s3.create(key, vec![key.into()]).await.unwrap();
        assert_eq!(s3.get(key, None).await.unwrap(), key);
    }
    assert_eq!(listing(&s3, "", Some("1")).await, ["2"]);
    s3.delete(&["2".into()]).await.unwrap();
    assert_eq!(listing(&s3, "", None).await, ["1"]);
}

/// A store that answers each request's first line with some text, and then with so many spaces.
async fn scripted(script: fn(&str) -> (String, u64)) -> S3Bucket {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (mut socket, mut head) = (BufReader::new(socket), String::new());
            while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let (body, spaces) = script(head.lines().next().unwrap());
            let answer = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
            socket.write_all(answer.as_bytes()).await.unwrap();
            let _ = tokio::io::copy(&mut tokio::io::repeat(b' ').take(spaces), &mut socket).await;
        }
    });
    S3Bucket::new(&BucketConfig { endpoint, ..start().1 }).unwrap()
}

fn page_of(key: Option<&str>, token: &str) -> (String, u64) {
    let object = key.map(|it| format!("<Contents><Key>{it}</Key><Size>0</Size></Contents>"));
    let (object, is_truncated) = (object.unwrap_or_default(), !token.is_empty());
    let page = format!(
        "<ListBucketResult>{object}<IsTruncated>{is_truncated}</IsTruncated>\
         <NextContinuationToken>{token}</NextContinuationToken></ListBucketResult>"
    );
    (page, 0)
}

#[tokio::test]
async fn a_listing_goes_on_past_short_pages_and_leaves_out_folders() {
    let s3 = scripted(|line| match line.split_once("continuation-token=").map(|it| &it.1[..1]) {
        None => page_of(Some("a/"), "1"),
        Some("1") => page_of(None, "2"),
        _ => page_of(Some("a/1"), ""),
    });
    assert_eq!(listing(&s3.await, "a/", None).await, ["a/1"]);
}

#[tokio::test]
async fn a_listing_without_a_last_page_or_a_last_byte_is_an_error() {
    for script in [|_: &str| page_of(None, "again"), |_: &str| (String::new(), u64::MAX)] {
        let listed = scripted(script).await.list("", None).await;
        assert!(matches!(listed, Err(BucketError::Unavailable(_))), "{listed:?}");
    }
}

#[tokio::test]
async fn clients_that_share_a_downlink_have_only_a_few_long_answers_on_their_way() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    let (config, link) = (BucketConfig { endpoint, ..start().1 }, Downlink::default());
    let clients = [(); 2].map(|()| S3Bucket::new(&config).unwrap().sharing(&link));
    let gets = (0..1000).map(|it| clients[it % 2].get("object", Some(0..1 << 20)));
    // No answer ever ends, so more GETs go only as others become overdue: a few at a time.
    let accept = async {
        let (began, mut sockets) = (tokio::time::Instant::now(), Vec::new());
        while sockets.len() < 9 {
            let (mut socket, _) = listener.accept().await.unwrap();
            assert!(socket.read(&mut [0; 4096]).await.unwrap() > 0);
            let head = "HTTP/1.1 206 Partial Content\r\ncontent-length: 1048576\r\n\r\n";
            socket.write_all(head.as_bytes()).await.unwrap();
            sockets.push(socket);
        }
        began.elapsed()
    };
    tokio::select! {
        biased;
        took = accept => assert!(took >= Duration::from_millis(50), "{took:?}"),
        _ = futures::future::join_all(gets) => panic!("no answer was to end"),
    }
}
