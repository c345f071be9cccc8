//! What the local bucket promises when nothing is told to go wrong.

mod client;

use client::{Bucket, client, pattern};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};

#[tokio::test]
async fn an_object_reads_back_whole_and_by_range() {
    let bucket = Bucket::start();
    for size in [0, 1, 256 << 10, 3_000_001] {
        let key = format!("sizes/{size}");
        bucket.create(&key, &pattern(size)).await.unwrap();
        assert!(bucket.get(&key).await.unwrap() == pattern(size));
        assert_eq!(bucket.client.head(&key.into()).await.unwrap().size, size as u64);
    }
    let key = Path::from("sizes/3000001");
    let part = bucket.client.get_range(&key, 1000..2_000_000).await.unwrap();
    assert!(part == pattern(2_000_000)[1000..]);
    assert!(bucket.client.get_range(&key, 3_000_001..3_000_002).await.is_err());
}

#[tokio::test]
async fn exactly_one_of_many_racing_creates_wins() {
    let bucket = Bucket::start();
    let bodies: Vec<_> = (0..16).map(|racer| vec![racer; 300_000]).collect();
    let outcomes = join_all(bodies.iter().map(|body| bucket.create("a/b/c", body))).await;
    let refused = outcomes.iter().filter(|o| matches!(o, Err(Error::AlreadyExists { .. })));
    assert_eq!(refused.count(), 15);
    let winner = outcomes.iter().position(Result::is_ok).unwrap();
    assert!(bucket.get("a/b/c").await.unwrap() == bodies[winner]);
    assert_eq!((bucket.stats().puts, bucket.stats().overwrites), (1, 0));
}

#[tokio::test]
async fn the_counters_tell_what_happened() {
    let bucket = Bucket::start();
    bucket.create("a", b"12345").await.unwrap();
    bucket.create("b", b"1").await.unwrap();
    bucket.client.put(&"a".into(), "123".into()).await.unwrap();
    bucket.client.get_range(&"a".into(), 1..3).await.unwrap();
    bucket.client.delete(&"b".into()).await.unwrap();
    bucket.client.list_with_delimiter(None).await.unwrap();
    let stats = reqwest::get(format!("{}/_weir/stats", bucket.server.url())).await.unwrap();
    let expected = serde_json::json!({
        "objects": 1, "bytes": 3, "puts": 3, "put_bytes": 9, "overwrites": 1,
        "gets": 1, "get_bytes": 2, "deletes": 1, "lists": 1, "errors": 0, "odd_answers": 0,
    });
    assert_eq!(stats.json::<serde_json::Value>().await.unwrap(), expected);
}

#[tokio::test]
async fn a_file_changed_by_hand_is_served_as_it_then_is() {
    let bucket = Bucket::start();
    bucket.create("a/b", b"sound").await.unwrap();
    std::fs::write(bucket.file("a/b"), b"damaged").unwrap();
    assert_eq!(bucket.get("a/b").await.unwrap(), b"damaged");
    std::fs::remove_file(bucket.file("a/b")).unwrap();
    assert!(matches!(bucket.get("a/b").await, Err(Error::NotFound { .. })));
    assert_eq!(bucket.stats().objects, 0);
}

#[tokio::test]
async fn pages_hold_every_key_once_in_byte_order() {
    let bucket = Bucket::start();
    // `-` sorts before `/` and `0` after it, so the directory `a` falls between its siblings.
    let keys = ["a-1", "a/b/c", "a/b/d", "a/e", "a0", "b/f"];
    for key in keys {
        bucket.create(key, b"x").await.unwrap();
    }
    assert_eq!(one_by_one(&bucket, None, None, None).await, keys);
    assert_eq!(one_by_one(&bucket, Some("a/"), None, None).await, keys[1..4]);
    assert_eq!(one_by_one(&bucket, None, None, Some("a/b/c")).await, keys[2..]);
    assert_eq!(one_by_one(&bucket, None, Some("/"), None).await, ["a-1", "a/", "a0", "b/"]);
    assert_eq!(one_by_one(&bucket, Some("a/"), Some("/"), None).await, ["a/b/", "a/e"]);
    assert!(one_by_one(&bucket, Some("../"), None, None).await.is_empty());
}

async fn one_by_one(
    bucket: &Bucket,
    prefix: Option<&str>,
    delimiter: Option<&'static str>,
    start_after: Option<&str>,
) -> Vec<String> {
    let mut options = PaginatedListOptions {
        delimiter: delimiter.map(Into::into),
        offset: start_after.map(Into::into),
        max_keys: Some(1),
        ..Default::default()
    };
    let mut names = Vec::new();
    loop {
        let page = bucket.client.list_paginated(prefix, options.clone()).await.unwrap();
        assert!(page.result.objects.len() + page.result.common_prefixes.len() <= 1);
        names.extend(page.result.objects.iter().map(|object| object.location.to_string()));
        names.extend(page.result.common_prefixes.iter().map(|prefix| format!("{prefix}/")));
        options.page_token = page.page_token;
        if options.page_token.is_none() {
            return names;
        }
    }
}

#[tokio::test]
async fn a_batch_delete_removes_only_what_it_names() {
    let bucket = Bucket::start();
    for key in ["a/b/c", "a/d", "e"] {
        bucket.create(key, b"x").await.unwrap();
    }
    let keys = futures::stream::iter(["a/b/c", "e", "absent"].map(|key| Ok(key.into())));
    let deleted: Vec<_> = bucket.client.delete_stream(keys.boxed()).try_collect().await.unwrap();
    assert_eq!(deleted.len(), 3);
    assert_eq!(one_by_one(&bucket, None, None, None).await, ["a/d"]);
    assert!(!bucket.file("a/b").exists());
}

#[tokio::test]
async fn a_request_without_the_right_signature_is_refused() {
    let bucket = Bucket::start();
    bucket.create("a", b"x").await.unwrap();
    let refusal = client(&bucket.server, "a guess").get(&"a".into()).await;
    assert!(matches!(refusal, Err(Error::PermissionDenied { .. })));
    let unsigned = reqwest::get(format!("{}/weir/a", bucket.server.url())).await.unwrap();
    assert_eq!(unsigned.status(), 403);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_object_that_has_left_the_page_cache_reads_back() {
    let bucket = Bucket::start();
    bucket.create("a", &pattern(3_000_000)).await.unwrap();
    let file = std::fs::File::open(bucket.file("a")).unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    assert!(bucket.get("a").await.unwrap() == pattern(3_000_000));
}
