//! Each fault does what its name says, and stops when it is cleared.

mod client;

use std::time::{Duration, Instant};

use client::{Bucket, pattern};
use futures::future::join_all;
use serde_json::{Value, json};

async fn try_faults(bucket: &Bucket, faults: Value) -> u16 {
    let url = format!("{}/_weir/faults", bucket.server.url());
    reqwest::Client::new().put(url).json(&faults).send().await.unwrap().status().as_u16()
}

async fn start_with(faults: Value) -> Bucket {
    let bucket = Bucket::start();
    assert_eq!(try_faults(&bucket, faults).await, 200);
    bucket
}

#[tokio::test]
async fn an_error_or_an_outage_does_no_work_until_it_is_cleared() {
    for (faults, status) in [(json!({"error_rate": 1}), "500"), (json!({"down": true}), "503")] {
        let bucket = start_with(faults).await;
        let error = bucket.create("a", &pattern(8 << 20)).await.unwrap_err().to_string();
        assert!(error.contains(&format!("status code: {status}")), "{error}");
        assert_eq!((bucket.stats().objects, bucket.stats().errors), (0, 1));
        assert_eq!(try_faults(&bucket, json!({})).await, 200);
        bucket.create("a", b"x").await.unwrap();
    }
}

#[tokio::test]
async fn a_lost_reply_does_the_work_and_fails() {
    let bucket = start_with(json!({"lost_reply_rate": 1})).await;
    bucket.create("a", b"x").await.unwrap_err();
    assert!(bucket.file("a").exists());
}

#[tokio::test]
async fn a_late_put_fails_and_lands_seconds_later() {
    let bucket = start_with(json!({"late_put_rate": 1})).await;
    let started = Instant::now();
    bucket.create("a", b"late").await.unwrap_err();
    while bucket.get("a").await.is_err() {
        assert!(started.elapsed() < Duration::from_secs(120), "it never landed");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(started.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn a_corrupt_get_flips_one_bit_and_leaves_the_object_alone() {
    let bucket = start_with(json!({"corrupt_get_rate": 1})).await;
    let sound = pattern(2 << 20);
    bucket.create("a", &sound).await.unwrap();
    let served = bucket.get("a").await.unwrap();
    assert_eq!(sound.iter().zip(served).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>(), 1);
    assert!(std::fs::read(bucket.file("a")).unwrap() == sound);
}

#[tokio::test]
async fn a_look_alike_lets_a_create_overwrite() {
    let bucket = start_with(json!({"ignore_create_only": true})).await;
    bucket.create("a", b"first").await.unwrap();
    bucket.create("a", b"second").await.unwrap();
    assert_eq!(bucket.get("a").await.unwrap(), b"second");
    assert_eq!(bucket.stats().overwrites, 1);
}

#[tokio::test]
async fn a_request_over_the_rate_is_told_to_slow_down() {
    let bucket = start_with(json!({"requests_per_s": 0.001})).await;
    bucket.create("a", b"x").await.unwrap();
    assert!(bucket.get("a").await.unwrap_err().to_string().contains("SlowDown"));
}

#[tokio::test]
async fn all_puts_share_one_cap() {
    let bucket = start_with(json!({"put_mb_per_s": 4})).await;
    let (body, started) = (pattern(1_000_000), Instant::now());
    let outcomes = join_all(["a", "b", "c", "d"].map(|key| bucket.create(key, &body))).await;
    assert!(outcomes.iter().all(Result::is_ok));
    assert!(started.elapsed() > Duration::from_millis(850));
}

#[tokio::test]
async fn latency_delays_a_request() {
    let bucket = start_with(json!({"latency_ms": {"p50": 500, "p99": 500}})).await;
    let started = Instant::now();
    bucket.get("absent").await.unwrap_err();
    assert!(started.elapsed() > Duration::from_millis(490));
}

#[tokio::test]
async fn nonsense_is_refused_and_leaves_the_faults_as_they_were() {
    let bucket = start_with(json!({"down": true})).await;
    for nonsense in [
        json!({"error_rate": 2}),
        json!({"eror_rate": 1}),
        json!({"put_mb_per_s": 0}),
        json!({"latency_ms": {"p50": 9, "p99": 1}}),
    ] {
        assert_eq!(try_faults(&bucket, nonsense).await, 400);
    }
    let faults = reqwest::get(format!("{}/_weir/faults", bucket.server.url())).await.unwrap();
    assert_eq!(faults.json::<Value>().await.unwrap()["down"], true);
}
