//! A reader of sealed records is told of every abort among them, however much later its marker was sealed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use tokio::time::timeout;
use weir_bucket::{Faults, MemoryBucket};
use weir_cold::{ColdConfig, ColdError, UserId};
use weir_types::{Aborted, Offset, ProducerId};

use crate::sealed::Sealed;
use crate::stage::*;

/// Each range has so many offsets.
const OFFSETS: u64 = 20;

/// Thirty ranges, folded by threes. A third have no abort, and one abort in ten reaches far back.
async fn stage(seed: u64) -> (Stage, Vec<Aborted>) {
    let (bucket, mut random) = (MemoryBucket::new(seed), StdRng::seed_from_u64(seed));
    let (mut sealed, mut all) = (Sealed::new(Arc::new(bucket.clone()), 3), Vec::new());
    for range in 0..30 {
        for nth in 0..random.random_range(0..3) {
            let marker = range * OFFSETS + nth * 8 + random.random_range(1..8);
            let longest = if random.random_ratio(1, 10) { 400 } else { 10 };
            let span = random.random_range(1..longest);
            let (first, producer) =
                (Offset(marker.saturating_sub(span)), ProducerId(random.random()));
            sealed.aborted.push(Aborted { marker: Offset(marker), first, producer });
        }
        all.extend(&sealed.aborted);
        sealed.seal(&[(SCANS, 3300)], 0).await;
    }
    assert_eq!(sealed.history.sealed_end(SCANS), Offset(30 * OFFSETS));
    (Stage::over(bucket, sealed, ColdConfig::default()), all)
}

async fn search(
    stage: &Stage,
    offsets: Range<Offset>,
    end: u64,
) -> Result<Vec<Aborted>, ColdError> {
    stage.cold.aborted(stage.history.clone(), UserId::of(""), SCANS, offsets, Offset(end)).await
}

#[tokio::test(start_paused = true)]
async fn a_search_finds_exactly_the_aborts_that_touch_its_offsets() {
    for seed in 0..8 {
        let (stage, all) = stage(seed).await;
        for (from, length) in (0..590).step_by(7).zip([1, 10, 2, 60].into_iter().cycle()) {
            let offsets = Offset(from)..Offset(from + length);
            let mut found = search(&stage, offsets.clone(), 600).await.unwrap();
            found.sort();
            assert_eq!(
                found,
                Vec::from_iter(all.iter().copied().filter(|it| it.touches(&offsets)))
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_for_aborts_fails_if_a_list_is_lost_or_not_yet_in_this_catalog() {
    let (stage, _) = stage(1).await;
    let everything = Offset(0)..Offset(600);
    assert!(matches!(search(&stage, everything.clone(), 601).await, Err(ColdError::NotSealed(..))));
    for key in stage.data_objects() {
        weir_bucket::Bucket::delete(&stage.bucket, &[key]).await.unwrap();
    }
    assert!(matches!(search(&stage, everything, 600).await, Err(ColdError::Read(_))));
}

#[tokio::test(start_paused = true)]
async fn lists_of_aborts_are_downloaded_once_though_every_search_gives_up_before_they_come() {
    let gets_until_found = async |patience| {
        let (stage, _) = stage(1).await;
        let latency = Duration::from_secs(3);
        stage.bucket.set_faults(Faults { latency_p50: latency, latency_p99: latency, ..slow() });
        for _ in 0..100 {
            if let Ok(found) = timeout(patience, search(&stage, Offset(0)..Offset(600), 600)).await
            {
                return (found.unwrap(), stage.bucket.counts().gets);
            }
        }
        panic!("each search began from nothing");
    };
    let patient = gets_until_found(Duration::from_secs(1000)).await;
    assert_eq!(gets_until_found(Duration::from_secs(1)).await, patient);
}
