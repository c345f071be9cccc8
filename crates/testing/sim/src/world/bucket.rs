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
use weir_catalog::{ArchiveSegment, Catalog, Command};
use weir_index::{
    BucketError, Extent, OBJECTS, ObjectKey, ObjectRef, PREFIXES, Parts, Role, StoredKey,
};
use weir_types::{Medium, crc32c, format};

pub const ARCHIVE: &str = "archive/";

pub struct WatchedBucket {
    pub store: MemoryBucket,
    /// Ranges are then uploaded and recorded, but never sealed.
    pub refuses_the_archive: AtomicBool,
    /// It refuses the segments that have a hand-over, also after it has been healed.
    pub fails_at_a_hand_over: AtomicBool,
    /// It is not the cluster's, and one broker has it by mistake.
    is_wrong: bool,
    checksums: Mutex<BTreeMap<String, u32>>,
    /// Of every data object that was ever sent.
    extents: Mutex<BTreeMap<ObjectKey, Vec<Extent>>>,
}

impl WatchedBucket {
    pub fn new(seed: u64) -> Self {
        let store = MemoryBucket::new(seed);
        store.set_faults(healthy());
        Self {
            store,
            refuses_the_archive: false.into(),
            fails_at_a_hand_over: false.into(),
            is_wrong: false,
            checksums: Mutex::default(),
            extents: Mutex::default(),
        }
    }

    pub fn wrong(store: MemoryBucket, down: bool) -> Self {
        store.set_faults(Faults { down, ..healthy() });
        Self { store, is_wrong: true, ..Self::new(0) }
    }

    /// The keys that hold any extent which this catalog has released, among the ranges that it has.
    pub fn holding_released(&self, catalog: &Catalog) -> Vec<String> {
        let extents = self.extents.lock().unwrap();
        let is_released = |it: &Extent| {
            it.object.range.from < catalog.recorded_end(it.object.range.shard)
                && catalog.uncompacted_start(it.partition).is_none_or(|start| it.end <= start)
        };
        let holds_any = |key: &StoredKey| {
            extents[&key.object].iter().any(|it| is_released(it) && key.overlaps(&it.range()))
        };
        self.holders().iter().filter(|it| holds_any(it)).map(ToString::to_string).collect()
    }

    pub fn remnants_sent(&self) -> u64 {
        let checksums = self.checksums.lock().unwrap();
        let keys = checksums.keys().filter_map(|key| StoredKey::parse(key, 0));
        keys.filter(|it| !matches!(it.role, Role::Original | Role::Note(_))).count() as u64
    }

    fn holders(&self) -> Vec<StoredKey> {
        let parse = |key: &String| StoredKey::parse(key, self.store.peek(key)?.len() as u64);
        let keys = self.store.keys();
        keys.iter().filter_map(parse).filter(|it| !matches!(it.role, Role::Note(_))).collect()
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
            let bytes = Bytes::from(parts.concat());
            if let Some(object) =
                ObjectKey::parse(key).and_then(|it| ObjectRef::from_trailer(it, &bytes))
                && let Ok(Parts::Data(extents)) = object.contents_in(&bytes)
            {
                self.extents.lock().unwrap().insert(object.key, extents);
            }
            let checksum = crc32c(&bytes);
            let first = *self.checksums.lock().unwrap().entry(key.into()).or_insert(checksum);
            assert_eq!(first, checksum, "I6: two different objects were both named {key}");
        }
        if self.fails_at_a_hand_over.load(Ordering::Relaxed)
            && key.starts_with(ARCHIVE)
            && has_a_hand_over(&parts[0])
        {
            return Err(BucketError::Throttled);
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
        self.store.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        assert!(!self.is_wrong, "I13: {keys:?} are deleted from the wrong bucket");
        self.store.delete(keys).await
    }
}

fn has_a_hand_over(segment: &[u8]) -> bool {
    format::decode_versioned::<ArchiveSegment>(Medium::Bucket, segment)
        .is_ok_and(|it| it.commands().any(|it| matches!(it, Command::HandOver(_))))
}
