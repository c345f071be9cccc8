//! The proof of a clean stop (I12), which stands in for the mark when the machine has been rebooted.
//!
//! A broker that is told to stop puts a numbered proof in the bucket, which does not roll back. Its
//! last write to the disk then names that proof and gives up the mark. The next start *claims* the
//! proof with a create-only PUT, so of all the copies of that disk only one ever can.
//!
//! Invariant: a disk that names a proof gets its voice back only by claiming it, or by a rejoin,
//! whose new disk id shuts out whichever copy claims it later.

use std::time::Duration;

use weir_catalog::Catalog;
use weir_index::BucketError;
use weir_log::CleanStop;
use weir_types::{BootId, BrokerId, ClusterId, Moment};

use crate::interface::job::BucketJob;
use crate::output::Output;
use crate::{BucketStanding, View};

/// A rejoin holds back this long for the first attempt at a claim.
pub(crate) const CLAIM_EXPECTED_WITHIN: Duration = Duration::from_secs(2);
const CLAIM_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Where one broker's proofs and claims are.
#[derive(Clone)]
pub struct Proofs {
    pub prefix: String,
    /// The bucket is known to be the cluster's, so old keys may be deleted from it.
    pub may_delete: bool,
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
            out.transfer(BucketJob::ClaimCleanStop { proofs, stop: self.stop, boot_id });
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
