//! Makes the requests by which a broker learns whether its bucket is the cluster's (I13), and those
//! that show `weir restore` that it is running.

use bytes::Bytes;
use tokio::time::timeout;
use weir_archive::{BucketHeartbeat, RollCall, check_holds_archive, has_segment, look_for_a_claim};
use weir_bucket::{Bucket, retry};
use weir_catalog::{ArchiveError, Catalog, Claim};
use weir_index::BucketError;
use weir_node::job::{CheckJob, Checked, Marker};
use weir_types::Timestamp;

/// How the name of a trial's object begins, among its broker's markers.
const TRIAL: &str = "trial-";
/// S3's limit. The size comes from another broker.
const LARGEST_PUT: u64 = 5 << 30;

pub(crate) async fn run(job: CheckJob, bucket: &dyn Bucket, wall: Timestamp) -> Checked {
    match job {
        CheckJob::Own(catalog, marker) => Checked::Own(check_own(bucket, &catalog, marker).await),
        CheckJob::Peer(question) => {
            Checked::Peer(question, has_marker(bucket, question.marker).await.ok())
        }
        CheckJob::DeleteEarlierMarkers(catalog, marker) => {
            // The next process tries again.
            let _ = delete_earlier_markers(bucket, &catalog, marker).await;
            Checked::MarkersDeleted
        }
        CheckJob::Trial(marker, bytes) => Checked::Trial(trial(bucket, marker, bytes, wall).await),
        CheckJob::DeleteTrials(marker) => {
            Checked::TrialsDeleted { is_done: delete_trials(bucket, marker).await.is_ok() }
        }
        CheckJob::LookForAClaim(catalog) => {
            Checked::Claim(catalog.archive_end().claim, look_for_a_claim(bucket, &catalog).await)
        }
        CheckJob::Segment(founding, end) => {
            Checked::Segment(end, has_segment(bucket, founding, end.number, end.through).await)
        }
        CheckJob::AnswerRollCall { cluster, generation, me, marker, within } => {
            let read = RollCall(cluster, generation).answer(bucket, me);
            let write = async {
                match marker {
                    Some(marker) => write_marker(bucket, marker).await,
                    None => Ok(()),
                }
            };
            let both = timeout(within, async { tokio::try_join!(biased; read, write).map(drop) });
            let late = |_| Err(BucketError::Unavailable("no answer in time".into()));
            Checked::RollCall(both.await.unwrap_or_else(late).map(|()| bucket.time()))
        }
        CheckJob::Heartbeat { cluster, generation, me, may_delete } => {
            let heartbeat = BucketHeartbeat { cluster, generation, broker: me, at: wall };
            let is_written = heartbeat.write(bucket).await.is_ok();
            if is_written && may_delete {
                // The next heartbeat tries again.
                let _ = heartbeat.delete_expired(bucket).await;
            }
            Checked::Heartbeat { is_written }
        }
    }
}

/// In this order, so that nothing is written to a bucket that is plainly not the cluster's.
async fn check_own(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    marker: Option<Marker>,
) -> Result<(), ArchiveError> {
    check_holds_archive(bucket, catalog).await?;
    if let Some(marker) = marker {
        write_marker(bucket, marker).await?;
    }
    Ok(())
}

async fn write_marker(bucket: &dyn Bucket, marker: Marker) -> Result<(), BucketError> {
    let key = key_of(marker);
    let note = || vec!["A broker shows the others that it uses this bucket.\n".into()];
    match retry(|| bucket.create(&key, note())).await {
        Err(BucketError::AlreadyExists) => Ok(()),
        outcome => outcome,
    }
}

/// One try, since the node compares how each fares.
async fn trial(
    bucket: &dyn Bucket,
    marker: Marker,
    bytes: u64,
    wall: Timestamp,
) -> Result<(), BucketError> {
    const PIECE: u64 = 1 << 16;
    // A new key, since a bucket may refuse one that is taken before it has read the body.
    let key = format!("{}{TRIAL}{:016x}-{}", directory_of(marker), marker.boot_id.0, wall.0);
    let zeros = Bytes::from(vec![0; PIECE as usize]);
    let starts = (0..bytes.min(LARGEST_PUT)).step_by(PIECE as usize);
    let pieces = starts.map(|at| zeros.slice(..PIECE.min(bytes - at) as usize));
    let outcome = match bucket.create(&key, pieces.collect()).await {
        // The PUT was slow to be answered, and its hedge found it there.
        Err(BucketError::AlreadyExists) => Ok(()),
        outcome => outcome,
    };
    // One that failed may land all the same. The node has what this leaves deleted later.
    if outcome != Err(BucketError::Throttled) {
        let _ = delete_trials(bucket, marker).await;
    }
    outcome
}

async fn delete_trials(bucket: &dyn Bucket, marker: Marker) -> Result<(), BucketError> {
    let listed = bucket.list(&format!("{}{TRIAL}", directory_of(marker)), None).await?;
    let keys = Vec::from_iter(listed.into_iter().map(|listed| listed.key));
    if keys.is_empty() { Ok(()) } else { bucket.delete(&keys).await }
}

async fn has_marker(bucket: &dyn Bucket, marker: Marker) -> Result<bool, BucketError> {
    let key = key_of(marker);
    match retry(|| bucket.get(&key, None)).await {
        Err(BucketError::NotFound) => Ok(false),
        found => found.map(|_| true),
    }
}

/// Deletes those that the broker's earlier processes wrote.
async fn delete_earlier_markers(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    marker: Marker,
) -> Result<(), ArchiveError> {
    let directory = directory_of(marker);
    let listed = retry(|| bucket.list(&directory, None)).await?;
    let mut keys = Vec::from_iter(listed.into_iter().map(|listed| listed.key));
    let is_a_boot_id = |name: &str| name.len() == 16 && u64::from_str_radix(name, 16).is_ok();
    let is_ours = |name: &str| is_a_boot_id(name) || name.starts_with(TRIAL);
    keys.retain(|key| *key != key_of(marker) && is_ours(&key[directory.len()..]));
    // A restored broker of the same id writes its marker only after the restore's claim. So if the
    // listing has that marker, this look finds the claim.
    if !keys.is_empty()
        && !matches!(look_for_a_claim(bucket, catalog).await?, Some(Claim::Restored(_)))
    {
        retry(|| bucket.delete(&keys)).await?;
    }
    Ok(())
}

fn directory_of(marker: Marker) -> String {
    format!("markers/c{}/{}/", marker.cluster, marker.broker)
}

fn key_of(marker: Marker) -> String {
    format!("{}{:016x}", directory_of(marker), marker.boot_id.0)
}

#[cfg(test)]
mod tests {
    use weir_archive::{archived_catalog, claim_unused, restore};
    use weir_bucket::MemoryBucket;
    use weir_catalog::Founding;
    use weir_types::{BootId, BrokerId, ClusterId, ClusterVersion};

    use super::*;

    #[tokio::test]
    async fn a_survivor_of_a_restore_leaves_the_marker_of_the_restored_broker_with_its_id() {
        let (bucket, cluster, version) =
            (MemoryBucket::new(1), ClusterId(1), ClusterVersion::NEWEST);
        let founding = Founding { cluster, brokers: 1, shards: 1, replicas: 1, version };
        claim_unused(&bucket, &Catalog::found(founding)).await.unwrap();
        let old = archived_catalog(&bucket).await.unwrap();
        let new = restore(&bucket, 1, BootId(9)).await.unwrap();
        let [survivors, restored] =
            [1, 2].map(|boot| Marker { cluster, broker: BrokerId(0), boot_id: BootId(boot) });
        write_marker(&bucket, survivors).await.unwrap();
        write_marker(&bucket, restored).await.unwrap();

        delete_earlier_markers(&bucket, &old, survivors).await.unwrap();
        assert_eq!(has_marker(&bucket, restored).await, Ok(true));
        delete_earlier_markers(&bucket, &new, restored).await.unwrap();
        assert_eq!(has_marker(&bucket, survivors).await, Ok(false));
    }
}
