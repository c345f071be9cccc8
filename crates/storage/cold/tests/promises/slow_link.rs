//! Downloads that share too slow a link must not all run out of time together, nor flood a bucket
//! that limits requests.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use weir_bucket::{Bucket, Faults, Listed, MemoryBucket};
use weir_cold::{ColdConfig, ColdReader};
use weir_index::{BucketError, FANOUT};

use crate::sealed::partition;
use crate::stage::*;

const BYTES_A_MILLISECOND: u64 = 500;

/// Its GETs get equal shares of the link, as TCP's connections do.
struct SlowLink(MemoryBucket, Mutex<()>);

#[async_trait]
impl Bucket for SlowLink {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let bytes = self.0.get(key, range).await?;
        for _ in 0..bytes.len() as u64 / (10 * BYTES_A_MILLISECOND) {
            let _link = self.1.lock().await;
            sleep(Duration::from_millis(10)).await;
        }
        Ok(bytes)
    }

    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        self.0.create(key, parts).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.0.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

/// With 128 GETs at once each would take 26 s, and is given up after 20.
#[tokio::test(start_paused = true)]
async fn a_crowd_gets_most_of_a_link_that_is_too_slow_for_all_its_gets_at_once() {
    let sizes = Vec::from_iter((0..200).map(|topic| (partition(topic, 0), 100_000)));
    let mut stage = Stage::folded_by(FANOUT, 4, &sizes, ColdConfig::default()).await;
    let link = Arc::new(SlowLink(stage.bucket.clone(), Mutex::default()));
    stage.cold = ColdReader::new(link, Handle::current(), ColdConfig::default());

    let at_full_speed = Duration::from_millis(200 * 4 * 100_000 / BYTES_A_MILLISECOND);
    let replays = join_all((0..200).map(|n| stage.replay(n.into(), partition(n, 0), MIB)));
    let finished = timeout(at_full_speed * 3 / 2, replays).await;
    assert!(finished.is_ok(), "{:?}", stage.cold.stats());
}

#[tokio::test(start_paused = true)]
async fn a_crowd_slows_down_to_the_requests_that_the_bucket_allows_and_uses_most_of_them() {
    // With a small fan-out, many of the GETs are for pages of the index.
    for (fanout, allowed) in [(FANOUT, 20), (FANOUT, 200), (3, 20), (3, 200)] {
        let sizes = Vec::from_iter((0..200).map(|topic| (partition(topic, 0), 1000)));
        let stage = Stage::folded_by(fanout, 40, &sizes, ColdConfig::default()).await;
        stage.bucket.set_faults(Faults { requests_per_s: Some(allowed), ..slow() });
        let (began, before) = (tokio::time::Instant::now(), stage.bucket.counts().gets);
        join_all((0..200).map(|n| stage.replay(n.into(), partition(n, 0), MIB))).await;

        let (sent, refused) = (stage.bucket.counts().gets - before, stage.bucket.counts().errors);
        let served_per_s = (sent - refused) as f64 / began.elapsed().as_secs_f64();
        println!(
            "{allowed} allowed: {refused} of {sent} refused, {served_per_s:.0} served a second"
        );
        assert!(refused < sent / 5 && served_per_s > 0.8 * f64::from(allowed));
    }
}
