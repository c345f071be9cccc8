//! Erases released extents from objects that they share with others, in two steps.
//!
//! 1. [`PartlyReleased::copy`] writes what is needed to remnants, reads them back, and then writes a note.
//! 2. Once that note is old enough for every copy of the bucket to have the remnants,
//!    [`PartlyReleased::superfluous`] lets their source be deleted.
//!
//! Invariant (I8): what is needed comes from an archived catalog, and can only shrink. All else is taken from a
//! listing, so either step may be interrupted, repeated or raced.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_index::{
    BucketError, Extent, ObjectKey, ObjectRef, Place, ReadFailure, StoredKey, StoredKeys,
};
use weir_types::{Offset, PartitionId, Timestamp};

use crate::read::read_key_patiently;
use crate::sweep::is_released;
use crate::{Bucket, Starts, retry};

const PARALLEL_PUTS: usize = 8;

/// Where an extent begins.
type Base = (PartitionId, Offset);

/// A data object that has bytes to be erased.
#[derive(Clone, Debug)]
pub struct PartlyReleased {
    pub object: ObjectKey,
    /// The parts that must stay, in order.
    needed: Vec<Place>,
    /// The bytes that must go, each with the partition and offset that wait for it, if any do.
    released: Vec<(Range<u64>, Option<Base>)>,
}

impl PartlyReleased {
    /// `extents` are all that the index has of the object, and `due` are those to be erased.
    pub fn new(object: ObjectKey, extents: &[Extent], due: &[Extent], starts: Starts) -> Self {
        assert!(due.iter().all(|it| is_released(starts, it)), "I8: {object} would lose records");
        let needed = extents.iter().filter(|it| !is_released(starts, it));
        let mut needed = Vec::from_iter(needed.flat_map(Extent::parts));
        needed.sort();
        let waiting = |it: &Extent| Some((it.partition, it.base));
        let released = due.iter().flat_map(|it| it.parts().map(|part| (part.range(), waiting(it))));
        Self { object, needed, released: released.collect() }
    }

    /// Everything but the `unswept` extents is to be erased. `None` if the object never had anything else.
    pub fn behind_the_sweep(
        object: &ObjectRef,
        unswept: &[Extent],
        starts: Starts,
    ) -> Option<Self> {
        let mut parts = Vec::from_iter(unswept.iter().flat_map(Extent::parts));
        parts.push(object.contents);
        parts.sort();
        let ends = [0].into_iter().chain(parts.iter().map(|it| it.range().end));
        let gaps = ends.zip(&parts).map(|(end, next)| end..next.range().start);
        let released = Vec::from_iter(gaps.filter(|it| !it.is_empty()).map(|it| (it, None)));
        (!released.is_empty())
            .then(|| Self { released, ..Self::new(object.key, unswept, &[], starts) })
    }

    /// Where the extents to be erased begin.
    pub fn due(&self) -> impl Iterator<Item = Base> {
        self.released.iter().filter_map(|(_, waiting)| *waiting)
    }

    /// Likewise, those that one of these keys still holds.
    pub fn still_held(&self, stored: &StoredKeys) -> impl Iterator<Item = Base> {
        let held = self.released.iter().filter(|it| stored.holders().any(|by| by.overlaps(&it.0)));
        held.filter_map(|(_, waiting)| *waiting)
    }

    /// Whether both steps are over, and have left no note behind.
    pub fn is_erased_from(&self, stored: &StoredKeys) -> bool {
        let is_clean =
            |key: &StoredKey| !self.released.iter().any(|(bytes, _)| key.overlaps(bytes));
        stored.0.iter().all(is_clean)
    }

    /// The keys for which the first step is due. No clock is believed that says `latest` has passed.
    pub fn sources(&self, stored: &StoredKeys, latest: Timestamp) -> Vec<StoredKey> {
        let is_due = |key: &&StoredKey| {
            self.released.iter().any(|(bytes, _)| key.overlaps(bytes))
                && stored.copied_by(key, &self.needed, latest).is_none()
        };
        stored.holders().filter(is_due).cloned().collect()
    }

    /// The first step, for one source. `now` must not be early. Returns the bytes that were written.
    pub async fn copy(
        &self,
        bucket: &dyn Bucket,
        stored: &mut StoredKeys,
        source: &StoredKey,
        now: impl Fn() -> Option<Timestamp>,
    ) -> Result<u64, ReadFailure> {
        let successors = stored.successors(source, &self.needed);
        let new = Vec::from_iter(successors.iter().filter(|it| !stored.0.contains(it)).cloned());
        let (fetched, start) = match new.first().zip(new.last()) {
            Some((first, last)) => {
                let bytes = first.bytes.start..last.bytes.end;
                (self.read(bucket, source, bytes).await?, first.bytes.start)
            }
            None => Default::default(),
        };
        let write = |remnant: StoredKey| {
            let within = |at| (at - start) as usize;
            let bytes = (new.contains(&remnant))
                .then(|| fetched.slice(within(remnant.bytes.start)..within(remnant.bytes.end)));
            async move {
                if let Some(bytes) = bytes {
                    put(bucket, &remnant, bytes).await?;
                }
                self.read(bucket, &remnant, remnant.bytes.clone()).await.map(drop)
            }
        };
        let writes = Vec::from_iter(successors.into_iter().map(write));
        stream::iter(writes).buffer_unordered(PARALLEL_PUTS).try_collect::<()>().await?;
        if let Some(now) = now() {
            put(bucket, &source.note(now), "Remnants hold all that is needed.\n".into()).await?;
        }
        let written = new.iter().map(StoredKey::length).sum();
        stored.0.extend(new);
        Ok(written)
    }

    /// The second step. Takes out of `stored` the keys that were copied by `ripe`, and their notes.
    pub fn superfluous(
        &self,
        stored: &mut StoredKeys,
        ripe: Timestamp,
        latest: Timestamp,
    ) -> Vec<StoredKey> {
        let stays =
            |it: &&StoredKey| stored.copied_by(it, &self.needed, latest).is_none_or(|at| at > ripe);
        let staying = Vec::from_iter(stored.holders().filter(stays).map(|it| it.bytes.clone()));
        stored.0.extract_if(.., |it| !staying.contains(&it.bytes)).collect()
    }

    /// Those of the original's bytes, out of `key`, with every needed part among them checked.
    async fn read(
        &self,
        bucket: &dyn Bucket,
        key: &StoredKey,
        bytes: Range<u64>,
    ) -> Result<Bytes, ReadFailure> {
        let check = |fetched: Bytes| {
            let mut parts = self.needed.iter().filter(|it| bytes.contains(&it.range().start));
            let is_whole = parts.all(|it| it.holds(&it.slice(&fetched, bytes.start)));
            if is_whole { Ok(fetched) } else { Err(ReadFailure::Corrupt(self.object)) }
        };
        read_key_patiently(bucket, key, bytes.clone(), check).await
    }
}

/// The key says what the bytes are, so it does not matter who has stored them.
async fn put(bucket: &dyn Bucket, key: &StoredKey, bytes: Bytes) -> Result<(), ReadFailure> {
    let name = key.to_string();
    match retry(|| bucket.create(&name, vec![bytes.clone()])).await {
        Ok(()) | Err(BucketError::AlreadyExists) => Ok(()),
        Err(error) => Err(ReadFailure::Bucket(key.object, error)),
    }
}
