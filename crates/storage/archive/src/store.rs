//! The archive's objects: their keys, and a checksum on each.
//!
//! The first segment says whose the archive is. Every later key ends in that cluster's id, so a late
//! write of a cluster that had the prefix before is never read. One that was founded before cluster
//! version 5 keeps its keys without that.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use weir_bucket::{Bucket, KEYS_PER_DELETE, LISTING_PAGE, retry};
use weir_catalog::{
    ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Catalog, CatalogHeader, Era, Founding,
    Notice, check_is_known,
};
use weir_index::BucketError;
use weir_types::format::{Format, decode_versioned, encode_versioned};
use weir_types::{ClusterId, ClusterVersion, Medium, crc32c};

const SEGMENTS: &str = "archive/slots/";
pub(crate) const SNAPSHOTS: &str = "archive/snapshots/";
const NOTICES: &str = "archive/notices/";
const INTENTS: &str = "archive/intents/";

/// A checksum that fails may have been damaged on its way, and not in the bucket.
const READS_BEFORE_CORRUPT: usize = 5;

#[derive(Clone, Copy)]
pub(crate) struct Archive<'a> {
    pub bucket: &'a dyn Bucket,
    /// If the keys name it.
    cluster: Option<ClusterId>,
    /// Listings leave out later ones.
    last_era: Option<Era>,
}

impl<'a> Archive<'a> {
    pub fn of(bucket: &'a dyn Bucket, founding: Founding) -> Self {
        let cluster = founding.version.names_cluster_in_archive().then_some(founding.cluster);
        Self { bucket, cluster, last_era: None }
    }

    /// As it would be listed if no later era had begun.
    pub fn through(self, era: Era) -> Self {
        Self { last_era: Some(era), ..self }
    }

    /// That of whichever cluster has the bucket.
    pub async fn find(bucket: &'a dyn Bucket) -> Result<Self, ArchiveError> {
        let unnamed = Self { bucket, cluster: None, last_era: None };
        match unnamed.existing_segment(ArchiveSegmentNumber::FIRST).await {
            Err(ArchiveError::Missing { .. } | ArchiveError::Corrupt { .. }) => {}
            first => return Ok(Self::of(bucket, first?.founding)),
        }
        // Late writes are few, so it is the cluster that has most.
        let mut counts = BTreeMap::new();
        let first = unnamed.key(SEGMENTS, ArchiveSegmentNumber::FIRST);
        for (prefix, after) in [(SEGMENTS, Some(first.as_str())), (SNAPSHOTS, None)] {
            for listed in retry(|| bucket.list(prefix, after)).await? {
                let cluster = listed.key.rsplit_once("-c").and_then(|(_, id)| id.parse().ok());
                *counts.entry(cluster.map(ClusterId)).or_insert(0) += 1;
            }
        }
        let most = counts.into_iter().max_by_key(|&(_, count)| count);
        Ok(Self { cluster: most.and_then(|(cluster, _)| cluster), ..unnamed })
    }
}

impl Archive<'_> {
    /// Writes a segment unless it is taken, and returns what it holds then. After a lost reply that
    /// is what was offered, but a deposed leader may have put less there, and a restore its claim.
    pub async fn fill(self, segment: ArchiveSegment) -> Result<ArchiveSegment, ArchiveError> {
        match self.create(&self.key(SEGMENTS, segment.number), &segment).await {
            Ok(()) => Ok(segment),
            Err(BucketError::AlreadyExists) => self.existing_segment(segment.number).await,
            Err(error) => Err(error.into()),
        }
    }

    pub async fn segment(
        self,
        number: ArchiveSegmentNumber,
    ) -> Result<Option<ArchiveSegment>, ArchiveError> {
        let key = self.key(SEGMENTS, number);
        self.read(&key).await?.map(|body| decode(&key, &body)).transpose()
    }

    pub async fn existing_segment(
        self,
        number: ArchiveSegmentNumber,
    ) -> Result<ArchiveSegment, ArchiveError> {
        self.segment(number).await?.ok_or_else(|| self.missing(number))
    }

    /// Reads only its first byte.
    pub async fn has_segment(self, number: ArchiveSegmentNumber) -> Result<bool, BucketError> {
        let key = self.key(SEGMENTS, number);
        match retry(|| self.bucket.get(&key, Some(0..1))).await {
            Err(BucketError::NotFound) => Ok(false),
            found => found.map(|_| true),
        }
    }

    pub fn missing(self, number: ArchiveSegmentNumber) -> ArchiveError {
        ArchiveError::Missing { key: self.key(SEGMENTS, number) }
    }

    /// Fails unless all are of the cluster that founded the archive. One that had the prefix before
    /// may have had a write on its way.
    pub async fn check_no_strays(
        self,
        snapshot: &Catalog,
        segments: impl Iterator<Item = &ArchiveSegment>,
    ) -> Result<(), ArchiveError> {
        let owner = match self.existing_segment(ArchiveSegmentNumber::FIRST).await {
            Err(ArchiveError::Missing { .. } | ArchiveError::Corrupt { .. }) => snapshot.cluster(),
            first => first?.founding.cluster,
        };
        let snapshot = (SNAPSHOTS, snapshot.archive_end().next_segment, snapshot.cluster());
        let segments = segments.map(|it| (SEGMENTS, it.number, it.founding.cluster));
        match std::iter::once(snapshot).chain(segments).find(|&(.., found)| found != owner) {
            Some((prefix, number, found)) => {
                Err(ArchiveError::Stray { key: self.key(prefix, number), found, owner })
            }
            None => Ok(()),
        }
    }

    /// It is never pruned. But the one that was listed may be, if later ones come before it is read.
    pub async fn newest_segment(self) -> Result<Option<ArchiveSegment>, ArchiveError> {
        let mut gone = None;
        loop {
            let listed = self.segments(ArchiveSegmentNumber::FIRST).await?.pop();
            let Some(newest) = listed.filter(|&it| Some(it) > gone) else {
                return gone.map_or(Ok(None), |number| Err(self.missing(number)));
            };
            match self.segment(newest).await? {
                None => gone = Some(newest),
                found => return Ok(found),
            }
        }
    }

    /// The segments from `first` on, in order.
    pub async fn segments(
        self,
        first: ArchiveSegmentNumber,
    ) -> Result<Vec<ArchiveSegmentNumber>, ArchiveError> {
        self.list(SEGMENTS, first).await
    }

    pub async fn delete_segments(
        self,
        numbers: &[ArchiveSegmentNumber],
    ) -> Result<(), ArchiveError> {
        self.delete(SEGMENTS, numbers).await
    }

    /// Every command that `catalog` has applied must be archived already.
    pub async fn write_snapshot(self, catalog: &Catalog) -> Result<(), ArchiveError> {
        self.write_catalog(&self.key(SNAPSHOTS, catalog.archive_end().next_segment), catalog).await
    }

    pub async fn write_catalog(self, key: &str, catalog: &Catalog) -> Result<(), ArchiveError> {
        self.create_if_absent(key, catalog).await
    }

    pub async fn snapshot(self, number: ArchiveSegmentNumber) -> Result<Catalog, ArchiveError> {
        self.read_catalog(self.key(SNAPSHOTS, number)).await
    }

    pub async fn read_catalog(self, key: String) -> Result<Catalog, ArchiveError> {
        let Some(body) = self.read(&key).await? else { return Err(ArchiveError::Missing { key }) };
        let CatalogHeader(version) = decode(&key, &body)?;
        check_is_known(version)?;
        decode(&key, &body)
    }

    /// In order.
    pub async fn snapshots(self) -> Result<Vec<ArchiveSegmentNumber>, ArchiveError> {
        self.list(SNAPSHOTS, ArchiveSegmentNumber::FIRST).await
    }

    pub async fn delete_snapshots(
        self,
        numbers: &[ArchiveSegmentNumber],
    ) -> Result<(), ArchiveError> {
        self.delete(SNAPSHOTS, numbers).await
    }

    /// Asks the generation that filled this segment to leave a later one free for a restore's claim.
    pub async fn give_notice(self, filled: ArchiveSegmentNumber) -> Result<(), ArchiveError> {
        self.create_if_absent(&self.key(NOTICES, filled), &Notice(filled)).await
    }

    /// Whether the generation that began with this claim has been given notice.
    pub async fn has_notice(self, claim: ArchiveSegmentNumber) -> Result<bool, ArchiveError> {
        Ok(!self.list(NOTICES, claim).await?.is_empty())
    }

    /// Says that a restore's claim to this segment may be on its way. Once the segment is filled,
    /// that means nothing.
    pub async fn declare_intent(self, segment: ArchiveSegmentNumber) -> Result<(), ArchiveError> {
        self.create_if_absent(&self.key(INTENTS, segment), &Notice(segment)).await
    }

    pub async fn has_intent(self, segment: ArchiveSegmentNumber) -> Result<bool, ArchiveError> {
        Ok(self.read(&self.key(INTENTS, segment)).await?.is_some())
    }

    /// Fails if the segment may have been pruned at some time, and so may have been filled twice.
    pub async fn check_never_pruned(
        self,
        segment: ArchiveSegmentNumber,
    ) -> Result<(), ArchiveError> {
        let beyond = self.list(SNAPSHOTS, segment.next()).await?;
        if beyond.is_empty() { Ok(()) } else { Err(ArchiveError::Overtaken { segment }) }
    }

    /// Padded, so that a listing is in order.
    fn key(self, prefix: &str, number: ArchiveSegmentNumber) -> String {
        match self.cluster.filter(|_| number > ArchiveSegmentNumber::FIRST) {
            Some(cluster) => format!("{prefix}{:020}-c{cluster}", number.0),
            None => format!("{prefix}{:020}", number.0),
        }
    }

    async fn create(
        self,
        key: &str,
        value: &impl Format<Proto: Message>,
    ) -> Result<(), BucketError> {
        let body = encode_versioned(ClusterVersion::FIRST.format_of(Medium::Bucket), value);
        let checksum = Bytes::copy_from_slice(&crc32c(&body).to_be_bytes());
        retry(|| self.bucket.create(key, vec![body.clone(), checksum.clone()])).await
    }

    async fn create_if_absent(
        self,
        key: &str,
        value: &impl Format<Proto: Message>,
    ) -> Result<(), ArchiveError> {
        match self.create(key, value).await {
            Ok(()) | Err(BucketError::AlreadyExists) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// The object without its checksum.
    async fn read(self, key: &str) -> Result<Option<Bytes>, ArchiveError> {
        for _ in 0..READS_BEFORE_CORRUPT {
            let bytes = match retry(|| self.bucket.get(key, None)).await {
                Err(BucketError::NotFound) => return Ok(None),
                bytes => bytes?,
            };
            if let Some((body, checksum)) = bytes.split_last_chunk()
                && crc32c(body) == u32::from_be_bytes(*checksum)
            {
                return Ok(Some(bytes.slice_ref(body)));
            }
        }
        Err(ArchiveError::Corrupt { key: key.to_owned() })
    }

    async fn list(
        self,
        prefix: &str,
        first: ArchiveSegmentNumber,
    ) -> Result<Vec<ArchiveSegmentNumber>, ArchiveError> {
        let mut numbers = Vec::new();
        let mut after = first.previous().map(|number| self.key(prefix, number));
        loop {
            let page = retry(|| self.bucket.list(prefix, after.as_deref())).await?;
            let listed = page.iter().filter_map(|listed| {
                let number = listed.key.strip_prefix(prefix)?.split('-').next()?.parse().ok()?;
                Some(ArchiveSegmentNumber(number)).filter(|&it| self.key(prefix, it) == listed.key)
            });
            numbers.extend(
                listed.filter(|&it| self.last_era.is_none_or(|last| Era::of_segment(it) <= last)),
            );
            // Going on to an empty page would chase a busy leader for ever.
            let Some(last) = page.get(LISTING_PAGE - 1) else { return Ok(numbers) };
            after = Some(last.key.clone());
        }
    }

    async fn delete(
        self,
        prefix: &str,
        numbers: &[ArchiveSegmentNumber],
    ) -> Result<(), ArchiveError> {
        for numbers in numbers.chunks(KEYS_PER_DELETE) {
            let keys: Vec<_> = numbers.iter().map(|&number| self.key(prefix, number)).collect();
            retry(|| self.bucket.delete(&keys)).await?;
        }
        Ok(())
    }
}

fn decode<T: Format<Proto: Message + Default>>(key: &str, body: &[u8]) -> Result<T, ArchiveError> {
    let value = decode_versioned(Medium::Bucket, body);
    value.map_err(|why| ArchiveError::Unreadable { key: key.to_owned(), why })
}
