//! Finds the records that the source has, and that a topic on Weir lacks or is about to lose.
//!
//! Kafka keeps records past their retention, until their whole segment may go. Weir goes by the batch, from the
//! promotion on. Such records matter only to a group that has yet to read them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use weir_client::{Client, Offsets, Partition};

use crate::batch::batches;
use crate::cluster::Clusters;
use crate::copier::Fetched;
use crate::groups::Commits;
use crate::linked::Keeping;
use crate::reading;
use crate::records::{Bound, PARTITION_BYTES};
use crate::survey::offsets;

/// One partition in the two clusters.
pub struct Starts {
    pub source: Range<i64>,
    pub weir: Range<i64>,
    pub keeping: Keeping,
}

pub type AllStarts = BTreeMap<Partition, Starts>;

/// The topics that begin on Weir after a record which the source has, and which their retention keeps.
pub async fn thinned(source: &Client, all: &AllStarts) -> Result<BTreeSet<String>> {
    let later = all.iter().filter(|(_, it)| it.weir.start > it.source.start);
    let kept = first_kept(source, later, |it| &it.source).await?;
    let lacking =
        kept.into_iter().filter(|(id, first)| *first < all[id].weir.start.min(all[id].source.end));
    Ok(lacking.map(|(id, _)| id.topic).collect())
}

/// Each group, with a topic, that would skip records on Weir which it would read at the source. Only with `is_thorough`
/// does it read history: to search the copy, and to weigh a backlog against `retention.bytes`.
pub async fn groups(
    Clusters { source, weir, .. }: &Clusters,
    all: &AllStarts,
    groups: &BTreeMap<String, Commits>,
    is_thorough: bool,
) -> Result<BTreeSet<String>> {
    let mut lagging = BTreeMap::<_, BTreeSet<_>>::new();
    for (group, commits) in groups {
        for topic in BTreeSet::from_iter(commits.keys().map(|it| &it.topic)) {
            let of_topic = all.range(Partition::new(topic, 0)..=Partition::new(topic, i32::MAX));
            for (id, Starts { source, .. }) in of_topic {
                // With no offset, or one that is out of range, it may begin at the start.
                let next = commits.get(id).map_or(0, |it| it.offset).max(source.start);
                if next < source.end {
                    lagging.entry(id).or_default().insert((next, group));
                }
            }
        }
    }
    let asked = || lagging.keys().map(|&id| (id, &all[id]));
    let mut kept = first_kept(source, asked(), |it| &it.source).await?;
    // The source's search stops at young markers and aborted records too, which the copy lacks.
    let copies = asked().filter(|(_, it)| is_thorough && !it.weir.is_empty());
    for (id, own) in first_kept(weir, copies, |it| &it.weir).await? {
        kept.entry(id).and_modify(|it| *it = own.max(*it));
    }
    let mut overtaken = BTreeSet::new();
    for (id, groups) in lagging {
        for (next, group) in groups {
            let limit = all[id].keeping.retention_bytes.filter(|_| is_thorough);
            if next >= kept[id].max(all[id].weir.start)
                && !outweighs(source, id, next, limit).await?
            {
                break;
            }
            overtaken.insert(format!("{group} in {}", id.topic));
        }
    }
    Ok(overtaken)
}

/// Of the offsets that `span` says this cluster has, by `retention.ms`.
async fn first_kept<'a>(
    client: &Client,
    all: impl Iterator<Item = (&'a Partition, &'a Starts)>,
    span: fn(&Starts) -> &Range<i64>,
) -> Result<Offsets> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let (mut kept, mut by_time) = (Offsets::new(), BTreeMap::<_, Vec<_>>::new());
    for (id, it) in all {
        match it.keeping.retention_ms.and_then(|age| now.checked_sub(age)) {
            Some(since) => {
                by_time.entry(since).or_default().push(id.clone());
                kept.insert(id.clone(), span(it).end)
            }
            None => kept.insert(id.clone(), span(it).start),
        };
    }
    for (since, partitions) in by_time {
        let found = offsets(client, &partitions, Bound::Time(since as i64)).await?;
        kept.extend(found.into_iter().filter(|(_, offset)| *offset >= 0));
    }
    Ok(kept)
}

async fn outweighs(
    source: &Client,
    partition: &Partition,
    from: i64,
    limit: Option<u64>,
) -> Result<bool> {
    let Some(limit) = limit else { return Ok(false) };
    let mut bytes = 0;
    let weigh = |mut next: i64, fetched: &Fetched| {
        for batch in batches(&fetched.records) {
            let batch = batch?;
            (bytes, next) = (bytes + batch.size() as u64, next.max(batch.offsets().end));
        }
        Ok(if bytes > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(next) })
    };
    reading::read(source, partition, from, PARTITION_BYTES, weigh).await?;
    Ok(bytes > limit)
}
