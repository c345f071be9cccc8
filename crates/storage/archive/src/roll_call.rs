//! How a restore finds out whether the cluster that it would end is still running.
//!
//! It leaves a question in the bucket, which every broker looks for and answers. So it needs no way
//! to the brokers and no clock, and a copy of the bucket is never taken for a running cluster's.
//! This only spares an operator a mistake: what fences a survivor is the claim.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_bucket::{Bucket, retry};
use weir_index::BucketError;
use weir_types::{BrokerId, ClusterId, Generation, assert_ascending};

/// Three of a broker's looks for the question, and time for a slow bucket to take an answer.
pub const ROLL_CALL_LASTS: Duration = Duration::from_secs(15);
assert_ascending!(weir_catalog::ANSWER_ROLL_CALL_EVERY.saturating_mul(3), ROLL_CALL_LASTS);
const LOOK_FOR_ANSWERS_EVERY: Duration = Duration::from_millis(500);

/// Of one generation of one cluster.
#[derive(Clone, Copy)]
pub struct RollCall(pub ClusterId, pub Generation);

impl RollCall {
    /// A broker's part.
    pub async fn answer(self, bucket: &dyn Bucket, me: BrokerId) -> Result<(), BucketError> {
        if self.is_open(bucket).await? {
            create(bucket, &format!("{}{me}", self.answers())).await?;
        }
        Ok(())
    }

    /// The first brokers to answer; none if all have been silent for [`ROLL_CALL_LASTS`].
    pub(crate) async fn call(self, bucket: &dyn Bucket) -> Result<BTreeSet<BrokerId>, BucketError> {
        loop {
            // A restore that was interrupted may have left answers from brokers that are gone now.
            self.clear_answers(bucket).await?;
            let (question, mut answered) = (self.question(), BTreeSet::new());
            create(bucket, &question).await?;
            let (deadline, mut is_over) = (Instant::now() + ROLL_CALL_LASTS, false);
            while answered.is_empty() && !is_over {
                sleep(LOOK_FOR_ANSWERS_EVERY).await;
                is_over = Instant::now() >= deadline;
                answered = self.answered(bucket).await?;
            }
            // Silence means nothing if a rival restore has taken the question away.
            if !answered.is_empty() || self.is_open(bucket).await? {
                retry(|| bucket.delete(std::slice::from_ref(&question))).await?;
                self.clear_answers(bucket).await?;
                return Ok(answered);
            }
        }
    }

    async fn is_open(self, bucket: &dyn Bucket) -> Result<bool, BucketError> {
        let question = self.question();
        match retry(|| bucket.get(&question, None)).await {
            Err(BucketError::NotFound) => Ok(false),
            found => found.map(|_| true),
        }
    }

    async fn answered(self, bucket: &dyn Bucket) -> Result<BTreeSet<BrokerId>, BucketError> {
        let prefix = self.answers();
        let listed = retry(|| bucket.list(&prefix, None)).await?;
        let ids = listed.iter().filter_map(|it| it.key.strip_prefix(&prefix)?.parse().ok());
        Ok(ids.map(BrokerId).collect())
    }

    async fn clear_answers(self, bucket: &dyn Bucket) -> Result<(), BucketError> {
        let answered = self.answered(bucket).await?;
        let keys = Vec::from_iter(answered.iter().map(|id| format!("{}{id}", self.answers())));
        if keys.is_empty() { Ok(()) } else { retry(|| bucket.delete(&keys)).await }
    }

    fn question(self) -> String {
        format!("roll-call/c{}-g{}/question", self.0, self.1)
    }

    fn answers(self) -> String {
        format!("roll-call/c{}-g{}/brokers/", self.0, self.1)
    }
}

async fn create(bucket: &dyn Bucket, key: &str) -> Result<(), BucketError> {
    let note = || vec!["`weir restore` asks which brokers are running.\n".into()];
    match retry(|| bucket.create(key, note())).await {
        Err(BucketError::AlreadyExists) => Ok(()),
        outcome => outcome,
    }
}
