//! The proof of a clean stop (I12), which stands in for the mark when the machine has been rebooted.
//!
//! A broker that is told to stop puts a numbered proof in the bucket, which does not roll back. Its
//! last write to the disk then names that proof and gives up the mark. The next start *claims* the
//! proof with a create-only PUT, so of all the copies of that disk only one ever can.
//!
//! Invariant: a disk that names a proof gets its voice back only by claiming it, or by a rejoin,
//! whose new disk id shuts out whichever copy claims it later.

use std::time::Duration;

use weir_index::BucketError;
use weir_log::CleanStop;
use weir_machine::interface::job::BucketJob;
use weir_machine::output::Output;
use weir_types::{BootId, Moment};

use crate::Proofs;

/// A rejoin holds back this long for a sign of the bucket, and then until the first attempt at a claim has ended.
pub(crate) const CLAIM_EXPECTED_WITHIN: Duration = Duration::from_secs(4);
/// That wait is renewed only this long after the start, since a bucket may answer reads and no PUT.
/// It is enough for a claim at 2 s a request.
pub(crate) const CLAIM_AWAITED_FOR: Duration = Duration::from_secs(12);
const CLAIM_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// The claim of the proof that the disk names. The replicas rejoin meanwhile, so a start does not
/// depend on the bucket.
pub(crate) struct Claim {
    pub stop: CleanStop,
    by: BootId,
    /// The replicas hold their rejoins back until then.
    pub expected_until: Moment,
    try_at: Moment,
    pub failure: Option<String>,
}

impl Claim {
    pub fn new(stop: CleanStop, by: BootId, now: Moment) -> Self {
        Self { stop, by, expected_until: now, try_at: now, failure: None }
    }

    pub fn try_if_due(&mut self, now: Moment, proofs: Proofs, out: &mut Output) {
        if now >= self.try_at {
            self.try_at = Moment::NEVER;
            out.transfer(BucketJob::ClaimCleanStop { proofs, stop: self.stop, boot_id: self.by });
        }
    }

    pub fn is_under_way(&self) -> bool {
        self.try_at == Moment::NEVER
    }

    pub fn failed(&mut self, now: Moment, why: BucketError) {
        (self.try_at, self.failure) = (now + CLAIM_AGAIN_AFTER, Some(why.to_string()));
    }

    pub fn trouble(&self) -> Option<String> {
        let why = self.failure.as_ref()?;
        Some(format!("clean stop: its proof is in the bucket, and cannot be claimed yet: {why}"))
    }
}
