//! Times the upload of full ranges to a local bucket that answers in about 200 ms.
//!
//! `cargo run --release -p weir-bucket --example upload_speed`

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use weir_bucket::{BucketConfig, S3Bucket, upload};
use weir_index::{Attempt, Chunk, FinishedRun, Layout, RangeName};
use weir_local_s3::{ACCESS_KEY, BUCKET, Faults, Latency, LocalS3, SECRET_KEY};
use weir_types::*;

/// 256 MiB in 400 partitions.
fn full_range() -> Vec<FinishedRun> {
    let chunk = |n| Chunk {
        bytes: Bytes::from(vec![7; (256 << 20) / 1200]),
        base: Offset(n),
        end: Offset(n + 1),
        max_timestamp: Timestamp(0),
        arrival: None,
    };
    let run = |index| FinishedRun {
        partition: PartitionId::new(TopicId(1), index),
        retention_class: Default::default(),
        chunks: (0..3).map(chunk).collect(),
        aborted: Vec::new(),
    };
    (0..400).map(run).collect()
}

/// The client runs on this thread alone, and the bucket on others.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let dir = tempfile::tempdir()?;
    let server = LocalS3::start(dir.path())?;
    let latency_ms = Some(Latency { p50: 200.0, p99: 250.0 });
    server.set_faults(Faults { latency_ms, ..Faults::default() })?;
    let bucket = S3Bucket::new(&BucketConfig {
        endpoint: Some(server.url()),
        name: BUCKET.into(),
        access_key: Some(ACCESS_KEY.into()),
        secret_key: Some(SECRET_KEY.into()),
        ..BucketConfig::default()
    })?;
    let range = RangeName {
        cluster: ClusterId(1),
        generation: Generation(0),
        shard: ShardId(0),
        incarnation: Incarnation(0),
        from: LogIndex(0),
        to: LogIndex(1),
    };
    for attempt in (0..5).map(Attempt) {
        let runs = full_range();
        let (started, used_before) = (Instant::now(), processor_time());
        let seal = upload(&bucket, range, attempt, Layout::new(runs, None), Bytes::new()).await?;
        let (objects, used) = (seal.objects().len(), processor_time() - used_before);
        println!("256 MiB in {objects} objects: {:.2?}, processor {used:.2?}", started.elapsed());
    }
    Ok(())
}
