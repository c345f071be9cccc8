//! Uploads a range: its records as data objects, and its checkpoint as one more.
//!
//! Invariant: a [`Seal`] exists only once every object that it names is in the bucket. An object
//! that has landed is not sent again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, future, stream};
use tokio::time::{Instant, sleep, sleep_until};
use weir_types::{BatchView, Term, Timestamp};

use crate::bucket::{Backoff, Rank};
use crate::landings::Landings;
use crate::object::{Closed, Draft, Parts};
use crate::table::Table;
use crate::{
    Attempt, Bucket, BucketError, Extent, FinishedRun, Kind, Layout, ObjectKey, ObjectRef,
    RangeName, ReadFailure, UploadWindow,
};

/// Enough for all of a range's objects at once. Each further wave would wait for its slowest PUT.
const PARALLEL_PUTS: usize = 128;
/// A run fails once an object has been refused for this long, so that its leader can say why, and
/// so that one that has been deposed stops trying.
const PATIENCE: Duration = Duration::from_secs(10);

/// An uploaded range, for the catalog to record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    pub range: RangeName,
    /// Of the range's last entry.
    pub last_term: Term,
    pub checkpoint: ObjectRef,
    /// All that the shard had acknowledged by this time is in this range or an earlier one. Only
    /// the leader that proposed the cut knows it.
    pub cut_at: Option<Timestamp>,
    pub(crate) table: Arc<Table>,
}

impl Seal {
    /// Sorted by partition and offset.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.table.extents()
    }

    /// The data objects.
    pub fn objects(&self) -> &[ObjectRef] {
        self.table.objects()
    }
}

/// One attempt at one range. It can be run again after an error, and goes on where it was.
/// Clones share their progress.
#[derive(Clone, Debug)]
pub struct Upload {
    pub range: RangeName,
    last_term: Term,
    attempt: Attempt,
    window: UploadWindow,
    rank: Rank,
    landings: Arc<Landings>,
}

/// An [`Upload`] that is run once, shares its window with no other, and comes from no log.
pub async fn upload(
    bucket: &dyn Bucket,
    range: RangeName,
    attempt: Attempt,
    layout: Layout,
    checkpoint: Bytes,
) -> Result<Seal, BucketError> {
    let upload = Upload::new(range, Term::default(), attempt, &UploadWindow::default());
    upload.run(bucket, layout, checkpoint).await
}

impl Upload {
    pub fn new(range: RangeName, last_term: Term, attempt: Attempt, window: &UploadWindow) -> Self {
        let (window, rank) = (window.clone(), window.next_rank());
        Self { range, last_term, attempt, window, rank, landings: Arc::default() }
    }

    /// Every run should be given the same layout and checkpoint. After `AlreadyExists` a key holds
    /// something else, and only a new attempt can succeed.
    pub async fn run(
        &self,
        bucket: &dyn Bucket,
        layout: Layout,
        checkpoint: Bytes,
    ) -> Result<Seal, BucketError> {
        let puts: Vec<_> = (layout.objects.into_iter().zip(0..))
            .map(|(runs, number)| self.put_data(bucket, Kind::Data(number), runs))
            .collect();
        // One failure does not drop the other PUTs: nobody would know which of those had landed.
        let data = stream::iter(puts).buffer_unordered(PARALLEL_PUTS).collect::<Vec<_>>();
        let (data, checkpoint) = future::join(data, self.put_checkpoint(bucket, checkpoint)).await;

        let mut data = data.into_iter().collect::<Result<Vec<_>, _>>()?;
        data.sort_by_key(|(object, _)| object.key);
        let (objects, extents): (Vec<_>, Vec<_>) = data.into_iter().unzip();
        let table = Table::new(objects, extents.concat()).expect("every chunk holds a record");
        let Self { range, last_term, .. } = *self;
        Ok(Seal { range, last_term, checkpoint: checkpoint?, cut_at: None, table: table.into() })
    }

    /// Each of `runs` becomes one extent.
    async fn put_data(
        &self,
        bucket: &dyn Bucket,
        kind: Kind,
        runs: Vec<FinishedRun>,
    ) -> Result<(ObjectRef, Vec<Extent>), BucketError> {
        let mut draft = Draft::new(self.key(kind));
        let extents: Vec<_> =
            runs.into_iter().map(|run| push_extent(&mut draft, self.key(kind), run)).collect();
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
        self.put(bucket, draft.close(Parts::Checkpoint(place))).await
    }

    async fn put(&self, bucket: &dyn Bucket, closed: Closed) -> Result<ObjectRef, BucketError> {
        let key = closed.object.key;
        let (deadline, mut backoff) = (Instant::now() + PATIENCE, Backoff::new(&key.to_string()));
        while !self.landings.has_landed(closed.object) {
            let permit = tokio::select! {
                biased;
                permit = self.window.enter(self.rank) => permit,
                () = self.throttled_past(deadline) => return Err(BucketError::Throttled),
            };
            let outcome = self.landings.store(bucket, &closed).await;
            permit.report(&outcome);
            match outcome {
                Ok(()) => {}
                // It keeps its permit meanwhile. A bucket that refuses at once would otherwise be
                // asked hundreds of times a second even through a window of one.
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    backoff.pause().await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(closed.object)
    }

    /// To wait behind PUTs that are merely slow is no error.
    async fn throttled_past(&self, deadline: Instant) {
        sleep_until(deadline).await;
        while !self.window.is_throttled() {
            sleep(PATIENCE).await;
        }
    }

    fn key(&self, kind: Kind) -> ObjectKey {
        ObjectKey { range: self.range, attempt: self.attempt, kind }
    }
}

fn push_extent(draft: &mut Draft, object: ObjectKey, run: FinishedRun) -> Extent {
    let FinishedRun { partition, chunks, .. } = run;
    let (base, end) = (chunks[0].base, chunks[chunks.len() - 1].end);
    let timestamps = chunks.iter().map(|chunk| chunk.max_timestamp);
    let max_timestamp = timestamps.max().unwrap_or(Timestamp::MIN);
    let first_batch = BatchView::first_of(&chunks[0].bytes);
    let first_timestamp = first_batch.map_or(max_timestamp, BatchView::first_timestamp);
    let place = draft.push(chunks.into_iter().map(|chunk| chunk.bytes));
    let bytes = place.length.into();
    Extent { partition, base, end, first_timestamp, max_timestamp, bytes, object, place }
}

/// Reads back what an [`Upload`] stored, for a log that starts anew from it.
pub async fn download_checkpoint(
    bucket: &dyn Bucket,
    checkpoint: &ObjectRef,
) -> Result<Bytes, ReadFailure> {
    let open = |parts, object: &Bytes| {
        let Parts::Checkpoint(place) = parts else {
            return Err(ReadFailure::malformed(checkpoint.key));
        };
        let state = place.slice(object, 0);
        if place.holds(&state) { Ok(state) } else { Err(ReadFailure::Corrupt(checkpoint.key)) }
    };
    checkpoint.read_whole(bucket, open).await
}
