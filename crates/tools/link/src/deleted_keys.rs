//! Finds keys that live on in a copy, since the source dropped their tombstones before they were copied.
//!
//! A gap does not say what it held, so this reads both partitions.
//!
//! Invariant: compaction leaves a key's last record unless that is a tombstone. So a key of which the source has no
//! record at all was deleted there, whatever the clocks and the topic's settings say.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow;
use std::time::SystemTime;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use weir_client::{Client, Partition};

use crate::assurance::Assurance;
use crate::batch::Record;
use crate::cluster::Clusters;
use crate::copier::Fetched;
use crate::linked::{self, Linked, LinkedTopic};
use crate::reading;
use crate::records::{Asked, Bound, PARTITION_BYTES};
use crate::standing::Stop;
use crate::survey::{Surveyed, offsets, survey_patiently};

pub const COMPARED_AT_ONCE: usize = 8;

/// The keys that have a value in the copy, by their digests, each with that value's offset.
#[derive(Default)]
struct LiveKeys {
    offsets: HashMap<[u64; 2], i64>,
    hasher: RandomState,
}

/// Each partition that has such keys. One that is not compacted now is read only if its copy stands before a gap.
pub async fn find(clusters: &Clusters, linked: &Linked) -> Result<BTreeMap<Partition, Stop>> {
    let surveyed = survey_patiently(clusters, linked).await?;
    let is_current = |it: &Partition| linked[&it.topic].is_current;
    let compared = stream::iter(linked::partitions(linked).filter(is_current)).map(async |it| {
        let topic = &linked[&it.topic];
        let stop = match surveyed[&it].as_ref().ok().and_then(|found| behind(&it, found)) {
            _ if topic.keeping.is_compacted => {
                compare(clusters, &it, topic, None).await.map(Result::err)
            }
            Some(asked) => find_ahead(clusters, asked, topic).await,
            None => Ok(None),
        };
        let stop = stop.with_context(|| format!("the keys of {it} cannot be compared"))?;
        anyhow::Ok(stop.map(|stop| (it, stop)))
    });
    let found: Vec<_> = compared.buffer_unordered(COMPARED_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

/// What a link would fetch next, if the copy has records and lacks others.
pub fn behind<'a>(partition: &'a Partition, it: &'a Surveyed) -> Option<Asked<'a, i64>> {
    let next = *it.next.as_ref().ok()?;
    (!it.weir.is_empty() && next < it.source.end).then_some((partition, &it.from, next))
}

/// What a link would find that is about to fetch from `next`. It compares only if there is a gap.
pub async fn find_ahead(
    clusters: &Clusters,
    (partition, leader, next): Asked<'_, i64>,
    topic: &LinkedTopic,
) -> Result<Option<Stop>> {
    if !reading::fetch(&clusters.source, (partition, leader, next), PARTITION_BYTES)
        .await?
        .cut_at_a_gap(next, |_| false)?
    {
        return Ok(None);
    }
    Ok(compare(clusters, partition, topic, None).await?.err())
}

/// The assurance is for the source's offsets from `copied_to` on, or else for none that it has so far.
pub async fn compare(
    Clusters { source, weir, .. }: &Clusters,
    partition: &Partition,
    topic: &LinkedTopic,
    copied_to: Option<i64>,
) -> Result<Result<Assurance, Stop>> {
    let (began, mut keys, mut tombstones) = (SystemTime::now(), LiveKeys::default(), Vec::new());
    let copy_end = read(weir, partition, 0, |it| keys.copied(it)).await.context("in Weir")?;
    let from = copied_to.unwrap_or(i64::MAX);
    let end = read(source, partition, from, |it| {
        tombstones.extend((it.offset >= from && it.is_a_tombstone()).then_some(it.offset));
    });
    let end = end.await.context("at the source")?;
    if !keys.offsets.is_empty() {
        // Only now, so that no value is seen whose tombstone expired before the reading above reached it.
        read(source, partition, 0, |it| keys.forget(it)).await.context("at the source")?;
        // A link may have copied a tombstone meanwhile, just before it expired.
        read(weir, partition, copy_end, |it| keys.forget(it)).await.context("in Weir")?;
    }
    // What retention or a trim has taken there goes here too, when the link follows it.
    let start = offset(source, partition, Bound::Start).await.context("at the source")?;
    let assurance =
        Assurance::of_comparison(from..end, tombstones, began, topic.keeping.delete_retention);
    Ok(keys.left_from(start).map_or(Ok(assurance), Err))
}

/// Every committed record from `next` on, and then where it ended. It goes on to the newest end, since a record that
/// compaction takes meanwhile has a later one.
async fn read(
    client: &Client,
    partition: &Partition,
    from: i64,
    mut each: impl FnMut(&Record),
) -> Result<i64> {
    let take = |next, fetched: &Fetched| {
        let (records, reached) = fetched.committed_from(next)?;
        records.iter().for_each(&mut each);
        Ok(ControlFlow::Continue(reached))
    };
    reading::read(client, partition, from, PARTITION_BYTES, take).await
}

async fn offset(client: &Client, partition: &Partition, bound: Bound) -> Result<i64> {
    Ok(offsets(client, std::slice::from_ref(partition), bound).await?[partition])
}

impl LiveKeys {
    fn copied(&mut self, record: &Record) {
        match self.digest(record) {
            Some(key) if record.is_a_tombstone() => drop(self.offsets.remove(&key)),
            Some(key) => drop(self.offsets.insert(key, record.offset)),
            None => {}
        }
    }

    /// For a record that the source has, or had just now. A tombstone counts too, since it can still be copied.
    fn forget(&mut self, record: &Record) {
        if let Some(key) = self.digest(record) {
            self.offsets.remove(&key);
        }
    }

    fn left_from(&self, start: i64) -> Option<Stop> {
        let left = || self.offsets.values().copied().filter(|&it| it >= start);
        Some(Stop::DeletedKeys { count: left().count(), first: left().min()? })
    }

    fn digest(&self, record: &Record) -> Option<[u64; 2]> {
        record.key().map(|key| [0u8, 1].map(|half| self.hasher.hash_one((half, key))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record is an offset, a key of one byte, and the length of its value, which is -1 or 0.
    fn left(copy: &[(i64, u8, i8)], source: &[(i64, u8, i8)], start: i64) -> Option<Stop> {
        let record = |&(offset, key, length): &(i64, u8, i8)| Record {
            offset,
            time: 0,
            body: vec![2, key, length.unsigned_abs(), 0].into(),
        };
        let mut keys = LiveKeys::default();
        copy.iter().for_each(|it| keys.copied(&record(it)));
        source.iter().for_each(|it| keys.forget(&record(it)));
        keys.left_from(start)
    }

    #[test]
    fn a_key_lives_on_only_if_the_copy_has_its_value_and_the_source_nothing_of_it() {
        let copy = [(0, b'a', 0), (1, b'b', 0), (2, b'c', 0), (3, b'c', -1)];
        assert_eq!(left(&copy, &[(7, b'a', 0), (8, b'b', -1)], 0), None);
        assert_eq!(left(&copy, &[(7, b'a', 0)], 0), Some(Stop::DeletedKeys { count: 1, first: 1 }));
        assert_eq!(left(&copy, &[], 0), Some(Stop::DeletedKeys { count: 2, first: 0 }));
    }

    #[test]
    fn a_value_that_the_source_has_trimmed_was_not_deleted() {
        let copy = [(0, b'a', 0), (1, b'b', 0)];
        assert_eq!(left(&copy, &[], 2), None);
        assert_eq!(left(&copy, &[], 1), Some(Stop::DeletedKeys { count: 1, first: 1 }));
    }
}
