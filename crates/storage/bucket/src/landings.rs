//! Which of an upload's objects are in the bucket.
//!
//! A PUT that fails without an answer may have landed all the same. To send 32 MiB again is a dear
//! way to ask, and so is a GET for each object when requests are scarce. An upload's keys all begin
//! alike, so one listing answers for all of them.
//!
//! Invariant: an object whose fate is unknown is sent again only if a listing that began after its
//! PUT had failed does not show it. It counts as landed only once the bucket has vouched for its
//! bytes, by accepting them or by giving back their checksum.

use std::sync::{Mutex, MutexGuard, PoisonError};

use weir_index::{BucketError, Closed, Fate, ObjectKey, ObjectRef, Progress, UploadListing};

use crate::Bucket;
use crate::store::{confirm, send};

/// An upload's [`Progress`], while the PUTs of one run share it.
pub(crate) struct Landings {
    state: Mutex<Progress>,
    /// The last listing. It is locked while the next is under way, so that others wait for that.
    listing: tokio::sync::Mutex<Option<UploadListing>>,
}

/// Puts PUTs and listings in order.
type Tick = u64;

impl Landings {
    pub fn new(mut progress: Progress) -> Self {
        Self { listing: progress.last_listing.take().into(), state: progress.into() }
    }

    pub fn into_progress(self) -> Progress {
        let progress = self.state.into_inner().unwrap_or_else(PoisonError::into_inner);
        Progress { last_listing: self.listing.into_inner(), ..progress }
    }

    pub fn has_landed(&self, object: ObjectRef) -> bool {
        matches!(self.fate(object.key), Some(Fate::Landed(landed)) if landed == object)
    }

    /// One try. `AlreadyExists` means that the key holds something else.
    pub async fn store(&self, bucket: &dyn Bucket, closed: &Closed) -> Result<(), BucketError> {
        let key = closed.object.key;
        let is_there = match self.fate(key) {
            Some(Fate::UnknownSince(failed)) => self.is_listed(bucket, key, failed).await?,
            Some(Fate::Landed(_)) => true,
            None => false,
        };
        let sent =
            if is_there { Err(BucketError::AlreadyExists) } else { send(bucket, closed).await };
        if matches!(sent, Err(BucketError::AlreadyExists | BucketError::Unavailable(_))) {
            let fate = Fate::UnknownSince(self.tick());
            self.state().fates.insert(key.kind, fate);
        }
        if matches!(sent, Err(BucketError::Unavailable(_) | BucketError::Denied(_))) {
            let largest = &mut self.state().largest_failed;
            *largest = Some(closed.object.size()).max(*largest);
        }
        confirm(bucket, closed, sent).await?;
        self.state().fates.insert(key.kind, Fate::Landed(closed.object));
        Ok(())
    }

    async fn is_listed(
        &self,
        bucket: &dyn Bucket,
        key: ObjectKey,
        failed: Tick,
    ) -> Result<bool, BucketError> {
        let asked = self.tick();
        let mut last = self.listing.lock().await;
        // An error is shared too, or a hundred objects would each wait out a timeout in turn.
        let is_of_use =
            |it: &UploadListing| it.began > if it.keys.is_ok() { failed } else { asked };
        let listing = match last.take().filter(is_of_use) {
            Some(listing) => listing,
            None => {
                let began = self.tick();
                let listed = bucket.list(&key.upload_prefix(), None).await;
                let keys = listed.map(|listed| listed.into_iter().map(|it| it.key).collect());
                UploadListing { began, keys }
            }
        };
        let keys = last.insert(listing).keys.as_ref().map_err(Clone::clone)?;
        Ok(keys.contains(&key.to_string()))
    }

    fn fate(&self, key: ObjectKey) -> Option<Fate> {
        self.state().fates.get(&key.kind).copied()
    }

    fn tick(&self) -> Tick {
        let mut state = self.state();
        state.ticks += 1;
        state.ticks
    }

    fn state(&self) -> MutexGuard<'_, Progress> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
