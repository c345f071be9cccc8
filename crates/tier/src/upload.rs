//! Uploads a range: its records as data objects, and its checkpoint as one more.
//!
//! Invariant: a [`Seal`] exists only once every object that it names is in the bucket.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use weir_records::{BatchView, Timestamp};

use crate::object::Draft;
use crate::table::Table;
use crate::{
    Attempt, Bucket, BucketError, Extent, FinishedRun, Kind, Layout, ObjectKey, ObjectRef, Place,
    RangeName, ReadFailure,
};

/// Enough for all of a range's objects at once. Each further wave would wait for its slowest PUT.
const PARALLEL_PUTS: usize = 128;

/// An uploaded range, for the catalog to record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub range: RangeName,
    pub checkpoint: ObjectRef,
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

/// Retries each PUT for a while. After an error, what was uploaded is orphaned: start again under
/// a new `attempt`.
pub async fn upload(
    bucket: &dyn Bucket,
    range: RangeName,
    attempt: Attempt,
    layout: Layout,
    checkpoint: Bytes,
) -> Result<Seal, BucketError> {
    let key = |kind| ObjectKey { range, attempt, kind };
    let puts: Vec<_> = (layout.objects.into_iter().zip(0..))
        .map(|(runs, number)| upload_data(bucket, key(Kind::Data(number)), runs))
        .collect();
    let data = stream::iter(puts).buffer_unordered(PARALLEL_PUTS).try_collect::<Vec<_>>();
    let checkpoint = upload_checkpoint(bucket, key(Kind::Checkpoint), checkpoint);
    let (mut data, checkpoint) = future::try_join(data, checkpoint).await?;

    data.sort_by_key(|(object, _)| object.key);
    let (objects, extents): (Vec<_>, Vec<_>) = data.into_iter().unzip();
    let table = Table::new(objects, extents.concat()).expect("every chunk holds a record");
    Ok(Seal { range, checkpoint, table: Arc::new(table) })
}

/// Each of `runs` becomes one extent.
async fn upload_data(
    bucket: &dyn Bucket,
    object: ObjectKey,
    runs: Vec<FinishedRun>,
) -> Result<(ObjectRef, Vec<Extent>), BucketError> {
    let mut draft = Draft::new(object);
    let extents: Vec<_> =
        runs.into_iter().map(|run| push_extent(&mut draft, object, run)).collect();
    // Checksums take milliseconds an object, and the thread is shared.
    tokio::task::yield_now().await;
    Ok((draft.create(bucket, &extents).await?, extents))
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

async fn upload_checkpoint(
    bucket: &dyn Bucket,
    key: ObjectKey,
    state: Bytes,
) -> Result<ObjectRef, BucketError> {
    let mut draft = Draft::new(key);
    let place = draft.push([state]);
    draft.create(bucket, &place).await
}

/// Reads back what [`upload`] stored, for a log that starts anew from it.
pub async fn download_checkpoint(
    bucket: &dyn Bucket,
    checkpoint: &ObjectRef,
) -> Result<Bytes, ReadFailure> {
    let open = |place: Place, object: &Bytes| {
        let state = place.slice(object, 0);
        if place.holds(&state) { Ok(state) } else { Err(ReadFailure::Corrupt(checkpoint.key)) }
    };
    checkpoint.read_whole(bucket, open).await
}
