//! The proof of a clean stop (I12), which stands in for the mark when the machine has been rebooted.
//!
//! A broker that is told to stop puts a numbered proof in the bucket, which does not roll back. Its
//! last write to the disk then names that proof and gives up the mark. The next start *claims* the
//! proof with a create-only PUT, so of all the copies of that disk only one ever can.
//!
//! Invariant: a disk that names a proof gets its voice back only by claiming it, or by a rejoin,
//! whose new disk id shuts out whichever copy claims it later. The keys of the highest number are
//! never deleted, so a claim whose key was deleted is given away by a higher one.

use std::time::Duration;

use bytes::Bytes;
use weir_catalog::Catalog;
use weir_index::{Bucket, BucketError};
use weir_types::{BootId, BrokerId, ClusterId, Moment};
use weir_wal::CleanStop;

use crate::interface::job::Transfer;
use crate::output::Output;
use crate::{BucketStanding, View};

/// A rejoin holds back this long for the first attempt at a claim.
pub(crate) const CLAIM_EXPECTED_WITHIN: Duration = Duration::from_secs(2);
const CLAIM_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Where one broker's proofs and claims are.
#[derive(Clone)]
pub struct Proofs {
    prefix: String,
    /// The bucket is known to be the cluster's, so old keys may be deleted from it.
    may_delete: bool,
}

/// Why a broker that is stopping does not try to leave a proof.
#[derive(Debug, thiserror::Error)]
pub enum NoProof {
    #[error("it has not joined a cluster yet")]
    NoCluster,
    #[error("another disk or process has its id")]
    Superseded,
    #[error("the next start can still claim that of the stop before")]
    Unclaimed,
    #[error("its bucket is not the cluster's")]
    WrongBucket,
}

impl Proofs {
    /// `None` for a broker that belongs to no cluster yet.
    pub(crate) fn of(catalog: &Catalog, broker: BrokerId) -> Option<Self> {
        let (cluster, generation) = (catalog.cluster(), catalog.generation());
        let prefix = format!("stops/{:016x}-{generation}/{broker}/", cluster.0);
        (cluster != ClusterId(0)).then_some(Self { prefix, may_delete: false })
    }

    /// For a broker that is stopping. A new proof voids the one before, so there is none while this
    /// disk still needs that, or the one that has taken its place may.
    pub fn for_stop(view: &View, broker: BrokerId) -> Result<Self, NoProof> {
        let standing = view.brokers.get(&broker).ok_or(NoProof::NoCluster)?.bucket.standing;
        let proofs = Self::of(&view.catalog, broker).ok_or(NoProof::NoCluster)?;
        match standing {
            _ if view.superseded => Err(NoProof::Superseded),
            _ if view.awaits_clean_stop => Err(NoProof::Unclaimed),
            BucketStanding::Wrong => Err(NoProof::WrongBucket),
            _ => Ok(Self { may_delete: standing == BucketStanding::Confirmed, ..proofs }),
        }
    }

    /// The proof means nothing until `Log::close` names it, so an attempt may be given up at any
    /// point. It deletes the older ones, which leaves each broker four keys at most.
    pub async fn publish(
        &self,
        bucket: &dyn Bucket,
        boot_id: BootId,
    ) -> Result<CleanStop, BucketError> {
        let keys = self.list(bucket).await?;
        let highest = keys.iter().map(|(number, _)| *number).max().unwrap_or(0);
        let old = keys.into_iter().filter(|(number, _)| *number < highest);
        let old: Vec<_> = old.map(|(_, key)| key).collect();
        if self.may_delete && !old.is_empty() {
            // They only take up room, and the next stop tries again.
            let _ = bucket.delete(&old).await;
        }
        let stop = CleanStop { number: highest.saturating_add(1), boot_id };
        match bucket.create(&self.proof(stop), vec![note(boot_id)]).await {
            Ok(()) | Err(BucketError::AlreadyExists) => Ok(stop),
            Err(error) => Err(error),
        }
    }

    /// Whether this boot is the only one ever to have claimed the proof. It may ask again.
    pub(crate) async fn claim(
        &self,
        bucket: &dyn Bucket,
        stop: CleanStop,
        boot_id: BootId,
    ) -> Result<bool, BucketError> {
        // In any other bucket than the one that has the proof, every claim would succeed.
        if !self.list(bucket).await?.iter().any(|(_, key)| *key == self.proof(stop)) {
            return Ok(false);
        }
        let key = format!("{}{:020}-taken", self.prefix, stop.number);
        let is_ours = match bucket.create(&key, vec![note(boot_id)]).await {
            Ok(()) => true,
            Err(BucketError::AlreadyExists) => bucket.get(&key, None).await? == note(boot_id),
            Err(error) => return Err(error),
        };
        Ok(is_ours && self.list(bucket).await?.iter().all(|(number, _)| *number <= stop.number))
    }

    fn proof(&self, CleanStop { number, boot_id }: CleanStop) -> String {
        format!("{}{number:020}-stopped-{:016x}", self.prefix, boot_id.0)
    }

    /// Each key, with its number.
    async fn list(&self, bucket: &dyn Bucket) -> Result<Vec<(u64, String)>, BucketError> {
        let (mut keys, mut after) = (Vec::new(), None);
        loop {
            let page = bucket.list(&self.prefix, after.as_deref()).await?;
            after = page.last().map(|listed| listed.key.clone());
            let is_last = page.len() < weir_index::LISTING_PAGE;
            keys.extend(page.into_iter().filter_map(|listed| {
                let (number, _) = listed.key.strip_prefix(&self.prefix)?.split_once('-')?;
                Some((number.parse().ok()?, listed.key))
            }));
            if is_last {
                return Ok(keys);
            }
        }
    }
}

fn note(boot_id: BootId) -> Bytes {
    format!("{:016x}\n", boot_id.0).into()
}

/// The claim of the proof that the disk names. The replicas rejoin meanwhile, so a start does not
/// depend on the bucket.
pub(crate) struct Claim {
    pub stop: CleanStop,
    try_at: Moment,
    pub failure: Option<String>,
}

impl Claim {
    pub fn new(stop: CleanStop, now: Moment) -> Self {
        Self { stop, try_at: now, failure: None }
    }

    pub fn try_if_due(&mut self, now: Moment, proofs: Proofs, boot_id: BootId, out: &mut Output) {
        if now >= self.try_at {
            self.try_at = Moment::NEVER;
            out.transfer(Transfer::ClaimCleanStop { proofs, stop: self.stop, boot_id });
        }
    }

    pub fn failed(&mut self, now: Moment, why: BucketError) {
        (self.try_at, self.failure) = (now + CLAIM_AGAIN_AFTER, Some(why.to_string()));
    }

    pub fn trouble(&self) -> Option<String> {
        let why = self.failure.as_ref()?;
        Some(format!("clean stop: its proof is in the bucket, and cannot be claimed yet: {why}"))
    }
}

#[cfg(test)]
mod tests {
    use weir_index::MemoryBucket;

    use super::*;

    fn proofs() -> Proofs {
        Proofs { prefix: "stops/1-0/7/".into(), may_delete: true }
    }

    #[tokio::test(start_paused = true)]
    async fn only_one_boot_ever_claims_a_proof_and_few_keys_are_left() {
        let (bucket, proofs, mut stops) = (MemoryBucket::new(1), proofs(), Vec::new());
        for boot_id in (1..10).map(BootId) {
            let stop = proofs.publish(&bucket, boot_id).await.unwrap();
            // The second time is a retry after a lost reply.
            for _ in 0..2 {
                assert_eq!(proofs.claim(&bucket, stop, BootId(boot_id.0 + 1)).await, Ok(true));
            }
            stops.push(stop);
            for &stop in &stops {
                assert_eq!(proofs.claim(&bucket, stop, BootId(99)).await, Ok(false));
            }
            assert!(bucket.keys().len() <= 4);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_proof_that_lands_again_after_it_was_deleted_stays_spent() {
        let (bucket, proofs) = (MemoryBucket::new(1), proofs());
        let first = proofs.publish(&bucket, BootId(1)).await.unwrap();
        assert_eq!(proofs.claim(&bucket, first, BootId(2)).await, Ok(true));
        for boot_id in [BootId(2), BootId(3)] {
            proofs.publish(&bucket, boot_id).await.unwrap();
        }
        bucket.create(&proofs.proof(first), vec![note(BootId(1))]).await.unwrap();
        assert_eq!(proofs.claim(&bucket, first, BootId(99)).await, Ok(false));
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_claimed_in_a_bucket_that_lacks_the_proof() {
        let stop = proofs().publish(&MemoryBucket::new(1), BootId(1)).await.unwrap();
        let another = MemoryBucket::new(2);
        assert_eq!(proofs().claim(&another, stop, BootId(2)).await, Ok(false));
        assert!(another.keys().is_empty());
    }
}
