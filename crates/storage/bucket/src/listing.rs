//! Lists the bucket's objects in the order of their ranges, whichever directory each is in.
//!
//! Listed one directory after another, petabytes take days, and whoever judges the keys reads the
//! whole index once for each directory. So the directories are listed side by side, and merged.

use futures::future::try_join_all;
use weir_index::{BucketError, OBJECTS, SPREAD};

use crate::{Bucket, LISTING_PAGE, Listed, retry};

pub struct Listing<'a> {
    bucket: &'a dyn Bucket,
    directories: Vec<Directory>,
    position: Option<String>,
}

struct Directory {
    prefix: String,
    /// The last key that the bucket gave.
    after: Option<String>,
    has_more: bool,
    listed: Vec<Listed>,
}

impl<'a> Listing<'a> {
    /// Goes on from an earlier listing's [`position`](Self::position), or starts at the beginning.
    pub fn new(bucket: &'a dyn Bucket, position: Option<String>) -> Self {
        let directory = |number| {
            let prefix = format!("{OBJECTS}{number:x}/");
            let after = position.as_ref().map(|name| format!("{prefix}{name}"));
            Directory { prefix, after, has_more: true, listed: Vec::new() }
        };
        Self { bucket, directories: (0..SPREAD).map(directory).collect(), position }
    }

    /// How far it has come. `None` at the beginning, and again once it has given every object.
    pub fn position(&self) -> Option<&String> {
        self.position.as_ref()
    }

    /// About a page from each directory. After an error it can be called again.
    pub async fn next(&mut self) -> Result<Vec<Listed>, BucketError> {
        let bucket = self.bucket;
        if self.position.is_none() {
            // One request is enough for a small bucket.
            let mut all = retry(|| bucket.list(OBJECTS, None)).await?;
            if all.len() < LISTING_PAGE {
                all.sort_by(|a, b| name(&a.key).cmp(name(&b.key)));
                return Ok(all);
            }
        }
        try_join_all(self.directories.iter_mut().map(|directory| directory.top_up(bucket))).await?;

        // Beyond the least of their last names, some directory may have keys that are not here yet.
        let unfinished = self.directories.iter().filter(|directory| directory.has_more);
        let position = unfinished.filter_map(|it| it.after.as_deref().map(name)).min();
        self.position = position.map(str::to_owned);
        let is_due = |it: &mut Listed| self.position.as_deref().is_none_or(|p| name(&it.key) <= p);
        let mut due = Vec::new();
        for directory in &mut self.directories {
            due.extend(directory.listed.extract_if(.., is_due));
        }
        due.sort_by(|a, b| name(&a.key).cmp(name(&b.key)));
        Ok(due)
    }
}

impl Directory {
    async fn top_up(&mut self, bucket: &dyn Bucket) -> Result<(), BucketError> {
        if self.has_more && self.listed.len() < LISTING_PAGE {
            let page = retry(|| bucket.list(&self.prefix, self.after.as_deref())).await?;
            self.has_more = page.len() >= LISTING_PAGE;
            self.after = page.last().map(|last| last.key.clone());
            self.listed.extend(page);
        }
        Ok(())
    }
}

/// A key without its directory.
fn name(key: &str) -> &str {
    key.splitn(3, '/').nth(2).unwrap_or_default()
}
