//! The bucket, with a check on every PUT.
//!
//! A create-only bucket would hide a name that is used twice, and the loser would take the winner's
//! object for its own. So the attempt alone breaks I6, whether or not it lands.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use weir_bucket::{Bucket, Faults, Listed, MemoryBucket};
use weir_index::{BucketError, OBJECTS, PREFIXES};
use weir_types::crc32c;

pub const ARCHIVE: &str = "archive/";

pub struct WatchedBucket {
    pub store: MemoryBucket,
    /// Ranges are then uploaded and recorded, but never sealed.
    pub refuses_the_archive: AtomicBool,
    /// It is not the cluster's, and one broker has it by mistake.
    is_wrong: bool,
    checksums: Mutex<BTreeMap<String, u32>>,
}

impl WatchedBucket {
    pub fn new(seed: u64) -> Self {
        let store = MemoryBucket::new(seed);
        store.set_faults(healthy());
        Self {
            store,
            refuses_the_archive: false.into(),
            is_wrong: false,
            checksums: Mutex::default(),
        }
    }

    pub fn wrong(store: MemoryBucket, down: bool) -> Self {
        store.set_faults(Faults { down, ..healthy() });
        Self { store, is_wrong: true, ..Self::new(0) }
    }

    pub fn heal(&self) {
        self.store.set_faults(healthy());
        self.refuses_the_archive.store(false, Ordering::Relaxed);
    }
}

pub fn healthy() -> Faults {
    let (latency_p50, latency_p99) = (Duration::from_millis(6), Duration::from_millis(40));
    Faults { latency_p50, latency_p99, ..Faults::default() }
}

#[async_trait]
impl Bucket for WatchedBucket {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        let is_object = key.starts_with(OBJECTS) || key.starts_with(PREFIXES);
        let matters = is_object || key.starts_with(ARCHIVE);
        assert!(!(self.is_wrong && matters), "I13: {key} goes to the wrong bucket");
        if is_object {
            let checksum = crc32c(&parts.concat());
            let first = *self.checksums.lock().unwrap().entry(key.into()).or_insert(checksum);
            assert_eq!(first, checksum, "I6: two different objects were both named {key}");
        }
        if key.starts_with(ARCHIVE) && self.refuses_the_archive.load(Ordering::Relaxed) {
            return Err(BucketError::Throttled);
        }
        self.store.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.store.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        // It draws no number, so that a run without compaction goes as it would if nobody looked for prefixes.
        let was_used = |it: &BTreeMap<String, u32>| it.keys().any(|key| key.starts_with(PREFIXES));
        if prefix.starts_with(PREFIXES) && !was_used(&self.checksums.lock().unwrap()) {
            return Ok(Vec::new());
        }
        self.store.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        assert!(!self.is_wrong, "I13: {keys:?} are deleted from the wrong bucket");
        self.store.delete(keys).await
    }
}
