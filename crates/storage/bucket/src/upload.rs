//! Uploads a range: its records as data objects, and its checkpoint as one more.
//!
//! Invariant: a [`Seal`] exists only once every object that it names is in the bucket. An object
//! that has landed is not sent again.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, future, stream};
use tokio::time::{Instant, sleep, sleep_until};
use weir_index::{
    Attempt, BucketError, Closed, Draft, Extent, ExtentDraft, Kind, Layout, ObjectKey, ObjectRef,
    Parts, RangeName, Seal, Table, Upload,
};
use weir_types::{ClusterVersion, Medium, Term};

use crate::client::{Backoff, Rank};
use crate::landings::Landings;
use crate::{Bucket, UploadWindow};

/// Enough for all of a range's objects at once. Each further wave would wait for its slowest PUT.
const PARALLEL_PUTS: usize = 128;
/// A run fails once an object has been refused for this long, so that its leader can say why.
const RETRY_AN_OBJECT_FOR: Duration = Duration::from_secs(10);

/// An [`Upload`] that is run once, shares its window with no other, and comes from no log.
pub async fn upload(
    bucket: &dyn Bucket,
    range: RangeName,
    attempt: Attempt,
    layout: Layout,
    checkpoint: Bytes,
) -> Result<Seal, BucketError> {
    let upload = &mut Upload::new(range, Term::default(), attempt);
    run_upload(bucket, &UploadWindow::default(), upload, layout, checkpoint).await
}

/// Every run should be given the same layout and checkpoint. After `AlreadyExists` a key holds
/// something else, and only a new attempt can succeed.
pub async fn run_upload(
    bucket: &dyn Bucket,
    window: &UploadWindow,
    upload: &mut Upload,
    layout: Layout,
    checkpoint: Bytes,
) -> Result<Seal, BucketError> {
    window.enqueue(upload);
    let rank = Rank(upload.rank.expect("it is in the queue"));
    let landings = Landings::new(std::mem::take(&mut upload.progress));
    let run = Run { upload, window, rank, landings };
    let seal = run.put_all(bucket, layout, checkpoint).await;
    upload.progress = run.landings.into_progress();
    seal
}

struct Run<'a> {
    upload: &'a Upload,
    window: &'a UploadWindow,
    rank: Rank,
    landings: Landings,
}

impl Run<'_> {
    async fn put_all(
        &self,
        bucket: &dyn Bucket,
        layout: Layout,
        checkpoint: Bytes,
    ) -> Result<Seal, BucketError> {
        let puts: Vec<_> = (layout.objects.into_iter().zip(0..))
            .map(|(extents, number)| self.put_data(bucket, Kind::Data(number), extents))
            .collect();
        // One failure does not drop the other PUTs: nobody would know which of those had landed.
        let data = stream::iter(puts).buffer_unordered(PARALLEL_PUTS).collect::<Vec<_>>();
        let (data, checkpoint) = future::join(data, self.put_checkpoint(bucket, checkpoint)).await;

        let mut data = data.into_iter().collect::<Result<Vec<_>, _>>()?;
        data.sort_by_key(|(object, _)| object.key);
        let (objects, extents): (Vec<_>, Vec<_>) = data.into_iter().unzip();
        let table = Table::new(objects, extents.concat()).expect("every chunk holds a record");
        let Upload { range, last_term, log_digest, retries_after, base, .. } = *self.upload;
        let (checkpoint, table) = (checkpoint?, table.into());
        Ok(Seal {
            range,
            last_term,
            log_digest,
            checkpoint,
            base: base.map(|(base, _)| base),
            retries_after,
            cut_at: None,
            table,
        })
    }

    async fn put_data(
        &self,
        bucket: &dyn Bucket,
        kind: Kind,
        extents: Vec<ExtentDraft>,
    ) -> Result<(ObjectRef, Vec<Extent>), BucketError> {
        let mut draft = Draft::new(self.key(kind));
        let extents = Vec::from_iter(extents.into_iter().map(|it| it.append_to(&mut draft)));
        // Checksums take milliseconds an object, and the thread is shared.
        tokio::task::yield_now().await;
        Ok((self.put(bucket, draft.close(Parts::Data(extents.clone()))).await?, extents))
    }

    async fn put_checkpoint(
        &self,
        bucket: &dyn Bucket,
        state: Bytes,
    ) -> Result<ObjectRef, BucketError> {
        let mut draft = Draft::new(self.key(Kind::Checkpoint));
        let place = draft.push([state]);
        let mut parts = Parts::Checkpoint(place);
        if let Some((base, _)) = self.upload.base {
            draft.format = ClusterVersion::FIFTH.format_of(Medium::Bucket);
            parts = Parts::CheckpointDelta(place, base);
        }
        self.put(bucket, draft.close(parts)).await
    }

    async fn put(&self, bucket: &dyn Bucket, closed: Closed) -> Result<ObjectRef, BucketError> {
        if let Some(seal) = &self.upload.recorded
            && seal.checkpoint != closed.object
            && !seal.objects().contains(&closed.object)
        {
            // The catalog has the checksum of other bytes for this key.
            return Err(BucketError::AlreadyExists);
        }
        let key = closed.object.key;
        let (deadline, mut backoff) =
            (Instant::now() + RETRY_AN_OBJECT_FOR, Backoff::new(&key.to_string()));
        while !self.landings.has_landed(closed.object) {
            let permit = tokio::select! {
                biased;
                permit = self.window.enter(self.rank) => permit,
                refusal = self.refused_past(deadline) => return Err(refusal),
            };
            let began = Instant::now();
            let outcome = self.landings.store(bucket, &closed).await;
            permit.report(&outcome, began.elapsed());
            match outcome {
                Ok(()) => {}
                // It keeps its permit meanwhile. A bucket that refuses at once would otherwise be
                // asked hundreds of times a second even through a window of one.
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    if self.window.is_down() {
                        backoff.skip_the_short_pauses();
                    }
                    backoff.pause().await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(closed.object)
    }

    /// To wait behind PUTs that are merely slow is no error.
    async fn refused_past(&self, deadline: Instant) -> BucketError {
        sleep_until(deadline).await;
        loop {
            match self.window.refusal() {
                Some(refusal) => return refusal,
                None => sleep(RETRY_AN_OBJECT_FOR).await,
            }
        }
    }

    fn key(&self, kind: Kind) -> ObjectKey {
        ObjectKey::new(self.upload.range, self.upload.attempt, kind)
    }
}
