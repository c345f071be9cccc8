//! Finds objects in listings, where one request answers for a thousand.
//!
//! Keys sort by their ranges within each directory. So whoever asks in the order of a shard's log
//! needs only the latest page of each.

use std::collections::BTreeMap;

use weir_index::{BucketError, ObjectRef, ReadFailure};

use crate::{Bucket, LISTING_PAGE, Listed, retry};

#[derive(Default)]
pub(super) struct Inventory {
    directories: BTreeMap<String, Window>,
}

/// Every key of a directory from `after` on, up to the last that is listed.
#[derive(Default)]
struct Window {
    after: String,
    listed: Vec<Listed>,
    /// No key follows those.
    is_last: bool,
}

impl Inventory {
    /// Fails unless the object is there, with the right size.
    pub async fn find(
        &mut self,
        bucket: &dyn Bucket,
        object: &ObjectRef,
    ) -> Result<(), ReadFailure> {
        let key = object.key.to_string();
        let directory = &key[..=key.rfind('/').expect("every key is in a directory")];
        let window = self.directories.entry(directory.to_owned()).or_default();
        if !window.spans(&key) {
            // An upload's objects do not sort by their numbers, so it is listed from its start.
            let listing = Window::list(bucket, directory, object.key.upload_prefix(), &key).await;
            *window = listing.map_err(|error| ReadFailure::Bucket(object.key, error))?;
        }
        match window.listed.binary_search_by(|listed| listed.key.cmp(&key)) {
            Ok(at) if window.listed[at].size == object.size() => Ok(()),
            Ok(_) => Err(ReadFailure::Corrupt(object.key)),
            Err(_) => Err(ReadFailure::Missing(object.key)),
        }
    }
}

impl Window {
    async fn list(
        bucket: &dyn Bucket,
        directory: &str,
        after: String,
        through: &str,
    ) -> Result<Self, BucketError> {
        let mut window = Self { after, ..Self::default() };
        while !window.spans(through) {
            let after = window.listed.last().map_or(&window.after, |last| &last.key);
            let page = retry(|| bucket.list(directory, Some(after))).await?;
            window.is_last = page.len() < LISTING_PAGE;
            window.listed.extend(page);
        }
        Ok(window)
    }

    fn spans(&self, key: &str) -> bool {
        *self.after < *key && (self.is_last || self.listed.last().is_some_and(|it| *key <= *it.key))
    }
}
