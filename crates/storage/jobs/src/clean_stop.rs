//! Publishes and claims the proof of a clean stop (I12). The node's `clean_stop` says what it is for.
//!
//! Invariant: only one process ever claims a proof. The keys of the highest number are never
//! deleted, so a claim whose key was deleted is given away by a higher one.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use weir_bucket::{Bucket, LISTING_PAGE};
use weir_index::BucketError;
use weir_log::CleanStop;
use weir_node::Proofs;
use weir_types::BootId;

const DELETION_MAY_LAG: Duration = Duration::from_millis(500);

/// The proof means nothing until `Log::close` names it, so an attempt may be given up at any
/// point. It deletes the older ones, which leaves each broker four keys at most.
pub async fn publish_proof(
    bucket: &dyn Bucket,
    proofs: &Proofs,
    boot_id: BootId,
) -> Result<CleanStop, BucketError> {
    let keys = list(bucket, proofs).await?;
    let highest = keys.iter().map(|(number, _)| *number).max().unwrap_or(0);
    let old = keys.into_iter().filter(|(number, _)| *number < highest);
    let old: Vec<_> = old.map(|(_, key)| key).collect();
    // They only take up room, and the next stop tries again. So a stop waits only briefly for this.
    let mut deleting = pin!(async {
        if proofs.may_delete && !old.is_empty() {
            let _ = bucket.delete(&old).await;
        }
    });
    let stop = CleanStop { number: highest.saturating_add(1), boot_id };
    let key = key_of(proofs, stop);
    let mut creating = pin!(bucket.create(&key, vec![note(boot_id)]));
    let created = tokio::select! {
        biased;
        () = &mut deleting => creating.await,
        created = &mut creating => {
            let _ = tokio::time::timeout(DELETION_MAY_LAG, deleting).await;
            created
        }
    };
    match created {
        Ok(()) | Err(BucketError::AlreadyExists) => Ok(stop),
        Err(error) => Err(error),
    }
}

/// Whether this boot is the only one ever to have claimed the proof. It may ask again.
pub(crate) async fn claim_proof(
    bucket: &dyn Bucket,
    proofs: &Proofs,
    stop: CleanStop,
    boot_id: BootId,
) -> Result<bool, BucketError> {
    // In any other bucket than the one that has the proof, every claim would succeed.
    if !list(bucket, proofs).await?.iter().any(|(_, key)| *key == key_of(proofs, stop)) {
        return Ok(false);
    }
    let key = format!("{}{:020}-taken", proofs.prefix, stop.number);
    let is_ours = match bucket.create(&key, vec![note(boot_id)]).await {
        Ok(()) => true,
        Err(BucketError::AlreadyExists) => bucket.get(&key, None).await? == note(boot_id),
        Err(error) => return Err(error),
    };
    Ok(is_ours && list(bucket, proofs).await?.iter().all(|(number, _)| *number <= stop.number))
}

fn key_of(proofs: &Proofs, CleanStop { number, boot_id }: CleanStop) -> String {
    format!("{}{number:020}-stopped-{:016x}", proofs.prefix, boot_id.0)
}

/// Each key, with its number.
async fn list(bucket: &dyn Bucket, proofs: &Proofs) -> Result<Vec<(u64, String)>, BucketError> {
    let (mut keys, mut after) = (Vec::new(), None);
    loop {
        let page = bucket.list(&proofs.prefix, after.as_deref()).await?;
        after = page.last().map(|listed| listed.key.clone());
        let is_last = page.len() < LISTING_PAGE;
        keys.extend(page.into_iter().filter_map(|listed| {
            let (number, _) = listed.key.strip_prefix(&proofs.prefix)?.split_once('-')?;
            Some((number.parse().ok()?, listed.key))
        }));
        if is_last {
            return Ok(keys);
        }
    }
}

fn note(boot_id: BootId) -> Bytes {
    format!("{:016x}\n", boot_id.0).into()
}

#[cfg(test)]
mod tests {
    use weir_bucket::MemoryBucket;

    use super::*;

    fn proofs() -> Proofs {
        Proofs { prefix: "stops/1-0/7/".into(), may_delete: true }
    }

    #[tokio::test(start_paused = true)]
    async fn only_one_boot_ever_claims_a_proof_and_few_keys_are_left() {
        let (bucket, proofs, mut stops) = (MemoryBucket::new(1), proofs(), Vec::new());
        for boot_id in (1..10).map(BootId) {
            let stop = publish_proof(&bucket, &proofs, boot_id).await.unwrap();
            // The second time is a retry after a lost reply.
            for _ in 0..2 {
                assert_eq!(
                    claim_proof(&bucket, &proofs, stop, BootId(boot_id.0 + 1)).await,
                    Ok(true)
                );
            }
            stops.push(stop);
            for &stop in &stops {
                assert_eq!(claim_proof(&bucket, &proofs, stop, BootId(99)).await, Ok(false));
            }
            assert!(bucket.keys().len() <= 4);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_proof_that_lands_again_after_it_was_deleted_stays_spent() {
        let (bucket, proofs) = (MemoryBucket::new(1), proofs());
        let first = publish_proof(&bucket, &proofs, BootId(1)).await.unwrap();
        assert_eq!(claim_proof(&bucket, &proofs, first, BootId(2)).await, Ok(true));
        for boot_id in [BootId(2), BootId(3)] {
            publish_proof(&bucket, &proofs, boot_id).await.unwrap();
        }
        bucket.create(&key_of(&proofs, first), vec![note(BootId(1))]).await.unwrap();
        assert_eq!(claim_proof(&bucket, &proofs, first, BootId(99)).await, Ok(false));
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_claimed_in_a_bucket_that_lacks_the_proof() {
        let stop = publish_proof(&MemoryBucket::new(1), &proofs(), BootId(1)).await.unwrap();
        let another = MemoryBucket::new(2);
        assert_eq!(claim_proof(&another, &proofs(), stop, BootId(2)).await, Ok(false));
        assert!(another.keys().is_empty());
    }
}
