//! Gives a restored catalog another revision of each object whose own a copy of the bucket lacks.
//!
//! Erasure moves old records into new objects, which may reach a copy after the segment that names them.
//! What they replace stays for a backup window, so the copy has that instead. A regrouped object has no earlier
//! revision, but the index object above it has, and that names the shared objects. If the copy lacks some of each kind,
//! every extent is taken from whichever it has.
//!
//! Invariant (P2): a revision is taken only if it has every record that is still wanted. If none has, the
//! object's range is left unfolded, where `late_objects` finds that it is missing.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_bucket::{Bucket, read_index, retry};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{
    BucketError, Extent, ObjectKey, ObjectRef, Parts, ReadFailure, Revision, Root, Table,
    open_index, unfold,
};

use crate::late_objects::{Recent, exists, is_released, missing, objects_of};
use crate::stand_ins::archive_error;

const DATA_READS: usize = 32;
/// On each level.
const INDEX_READS: usize = 4;

/// The objects of `oldest` are older than the copy. `latest` is as near to the lost cluster's last catalog as can be told.
pub(crate) async fn replace_missing_revisions(
    bucket: &dyn Bucket,
    recent: &Recent<'_>,
    oldest: &Catalog,
    latest: &Catalog,
    catalog: &mut Catalog,
) -> Result<(), ArchiveError> {
    let oldest = Recent::new(oldest, oldest, [].into_iter());
    let search = Search { bucket, recent, oldest, catalog, reads: Semaphore::new(DATA_READS) };
    let mut mended = BTreeMap::new();
    for shard in catalog.history().shards() {
        if [latest, catalog].iter().any(|it| it.history().erasure(shard).last_replacing > 0) {
            let roots = search.mend_all(catalog.history().roots(shard), Doubt::Each).await?;
            mended.extend(roots.map(|roots| (shard, roots)));
        }
    }
    catalog.take_other_revisions(mended);
    Ok(())
}

/// Which objects are looked for, besides the recent ones.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    None,
    Each,
    /// Likewise, and all that was made with this revision, whose step may never have been recorded.
    Under(Revision),
}

struct Search<'a> {
    bucket: &'a dyn Bucket,
    recent: &'a Recent<'a>,
    oldest: Recent<'a>,
    catalog: &'a Catalog,
    reads: Semaphore,
}

/// The roots to have instead, or `None` if nothing is missing.
type Mended = Result<Option<Vec<Root>>, ArchiveError>;

/// The ways to the records under one index object, and how many offsets each lacks.
#[derive(Default)]
struct Ways(Vec<(u64, Vec<Root>)>);

impl Ways {
    fn offer(&mut self, lacking: u64, roots: Vec<Root>) {
        self.0.push((lacking, roots));
    }

    fn has_a_whole_one(&self) -> bool {
        self.0.iter().any(|(lacking, _)| *lacking == 0)
    }

    /// The first that lacks the fewest.
    fn best(self) -> Option<Vec<Root>> {
        self.0.into_iter().min_by_key(|(lacking, _)| *lacking).map(|(_, roots)| roots)
    }
}

impl Search<'_> {
    fn mend_all<'a>(&'a self, roots: &'a [Root], doubt: Doubt) -> BoxFuture<'a, Mended> {
        let are_ranges = roots.iter().all(|root| root.name.level == 0);
        let mend = |root: &'a Root| match root.name.level {
            0 => self.mend_range(root, doubt).boxed(),
            _ => self.mend_index(root, doubt).boxed(),
        };
        let mended = stream::iter(Vec::from_iter(roots.iter().map(mend)));
        let mended = mended.buffered(if are_ranges { DATA_READS } else { INDEX_READS });
        let join = move |mended: Vec<Option<Vec<Root>>>| {
            let is_changed = mended.iter().any(Option::is_some);
            let all = mended.into_iter().zip(roots);
            is_changed
                .then(|| all.flat_map(|(new, old)| new.unwrap_or(vec![old.clone()])).collect())
        };
        mended.try_collect().map(move |mended| mended.map(join)).boxed()
    }

    async fn mend_range(&self, root: &Root, doubt: Doubt) -> Mended {
        let mut entries = root.table.by_object();
        let looks = entries.iter_mut().map(|(object, all)| self.mend_data(object, all, doubt));
        let was_missing = try_join_all(Vec::from_iter(looks)).await?.contains(&true);
        Ok(was_missing
            .then(|| vec![Root { name: root.name, table: Arc::new(Table::of_objects(entries)) }]))
    }

    /// Returns whether the object is missing.
    async fn mend_data(
        &self,
        object: &mut ObjectRef,
        extents: &mut Vec<Extent>,
        doubt: Doubt,
    ) -> Result<bool, ArchiveError> {
        let wanted = self.wanted(extents.iter().copied());
        let is_in_doubt = doubt != Doubt::None || self.oldest.has_revised(object.key);
        let _turn = self.reads.acquire().await;
        if wanted.is_empty() || !is_in_doubt || exists(self.bucket, object).await? {
            return Ok(false);
        }
        let open = |other, parts, _: &Bytes| {
            let Parts::Data(has) = parts else { return None };
            // Revisions may have trimmed an extent's front differently.
            let has = BTreeMap::from_iter(has.into_iter().map(|it| ((it.partition, it.end), it)));
            let found = wanted.iter().map(|it| {
                has.get(&(it.partition, it.end))
                    .copied()
                    .filter(|same| self.begins_in_time(same, it))
            });
            Some((other, found.collect::<Option<_>>()?))
        };
        let others = &mut self.other_revisions(object.key).await?;
        if let Some(other) = self.next_revision(others, open).await? {
            (*object, *extents) = other;
        }
        Ok(true)
    }

    async fn mend_index(&self, root: &Root, doubt: Doubt) -> Mended {
        let (index, wanted) = (root.table.objects().first(), self.wanted(root.table.extents()));
        let Some(index) = index.filter(|_| !wanted.is_empty()) else { return Ok(None) };
        let (key, is_original) = (index.key, index.key.revision == Revision::ORIGINAL);
        let is_recent = !self.oldest.is_older(root.name) || self.oldest.has_revised(key);
        if !is_recent && doubt == Doubt::None {
            return Ok(None);
        }
        let is_in_doubt = !is_original && doubt == Doubt::Under(key.revision);
        let mut ways = Ways::default();
        let failure = match read_index(self.bucket, index).await {
            Ok(_) if !is_recent && !is_in_doubt => return Ok(None),
            Ok(below) if below.is_regrouped() => {
                let Some(mended) = self.mend_all(&unfold(&below), Doubt::Each).await? else {
                    return Ok(None);
                };
                ways.offer(self.lacking(&mended).await?, mended);
                None
            }
            Ok(below) => {
                let doubt = if is_in_doubt { doubt } else { Doubt::None };
                let (roots, is_lowest) = (unfold(&below), key.kind.level() == 1);
                let mended = self.mend_all(&roots, doubt).await?;
                // The copy may have the objects of a regrouping that its archive has yet to hear of.
                let may_be_regrouped =
                    is_lowest && self.other_revisions(key).await?.iter().any(|&it| it > key);
                let ranges = mended.clone().unwrap_or(roots);
                match if may_be_regrouped { self.lacking(&ranges).await? } else { 0 } {
                    0 => return Ok(mended),
                    lacking => ways.offer(lacking, ranges),
                }
                None
            }
            Err(failure @ (ReadFailure::Missing(_) | ReadFailure::Corrupt(_))) => Some(failure),
            Err(failure) => return Err(archive_error(failure)),
        };
        // Revisions differ only in how many of each partition's first records they leave out.
        let open = |other: ObjectRef, parts, bytes: &Bytes| {
            let below = open_index(other.key, parts, bytes).ok()?;
            let has_all = wanted.iter().all(|it| {
                let first = below.extents_of(it.partition).next();
                first.is_some_and(|first| self.begins_in_time(&first, it))
            });
            has_all.then(|| (unfold(&below), Doubt::Under(other.key.revision)))
        };
        let (others, mut inputs) =
            (&mut self.other_revisions(key).await?, self.recent.inputs_of(key.into()));
        while !ways.has_a_whole_one() {
            let other = self.next_revision(others, &open).await?;
            let Some((roots, doubt)) = other.or_else(|| Some((inputs.take()?, Doubt::Each))) else {
                break;
            };
            match self.mend_all(&roots, doubt).await? {
                Some(mended) if key.kind.level() == 1 => {
                    ways.offer(self.lacking(&mended).await?, mended)
                }
                mended => ways.offer(0, mended.unwrap_or(roots)),
            }
        }
        if !ways.has_a_whole_one()
            && let Some(mixed) = self.mix(&ways).await?
        {
            ways.offer(self.lacking(&mixed).await?, mixed);
        }
        match (ways.best(), failure) {
            (None, Some(failure)) if !self.recent.is_older(root.name) => {
                Err(archive_error(failure))
            }
            (best, _) => Ok(best),
        }
    }

    /// A regrouped way, with each extent that it lacks taken from another that has it.
    async fn mix(&self, ways: &Ways) -> Result<Option<Vec<Root>>, ArchiveError> {
        let all = || ways.0.iter().flat_map(|(_, roots)| roots);
        let Some(regrouped) = all().find(|it| it.table.is_regrouped()) else { return Ok(None) };
        let wanted = self.wanted(all().flat_map(|it| it.table.extents()));
        let objects = objects_of(&Vec::from_iter(all().cloned()), &wanted);
        let missing = missing(self.bucket, objects).await?;
        let present = wanted.into_iter().filter(|it| !missing.contains(&it.object));
        let present = BTreeMap::from_iter(present.map(|it| ((it.partition, it.end), it)));
        let extents = regrouped.table.extents().map(|own| {
            let other =
                present.get(&(own.partition, own.end)).filter(|it| self.begins_in_time(it, &own));
            other.copied().filter(|_| missing.contains(&own.object)).unwrap_or(own)
        });
        // As regrouping leaves them: its own objects first, and then the others as they were sealed.
        let mut objects = Vec::from_iter(all().flat_map(|it| it.table.objects()).copied());
        objects.sort_by_key(|it| (!it.key.is_regrouped(), it.key.range.from, it.key));
        objects.dedup();
        let table = Table::new(objects, extents.collect());
        Ok(table.map(|table| vec![Root { name: regrouped.name, table: Arc::new(table) }]))
    }

    /// How many wanted offsets of these ranges lie in objects that are missing.
    async fn lacking(&self, ranges: &[Root]) -> Result<u64, ArchiveError> {
        let wanted = self.wanted(ranges.iter().flat_map(|root| root.table.extents()));
        let missing = missing(self.bucket, objects_of(ranges, &wanted)).await?;
        Ok(wanted
            .iter()
            .filter(|it| missing.contains(&it.object))
            .map(|it| it.end.0 - it.base.0)
            .sum())
    }

    /// Whether `other` begins at the first record of `wanted` that has not been released, or earlier.
    fn begins_in_time(&self, other: &Extent, wanted: &Extent) -> bool {
        other.base
            <= wanted.base.max(self.catalog.uncompacted_start(wanted.partition).unwrap_or_default())
    }

    fn wanted(&self, extents: impl Iterator<Item = Extent>) -> Vec<Extent> {
        extents.filter(|it| !is_released(it, self.catalog)).collect()
    }

    /// From the last: the earlier ones from the newest back, and then the later ones.
    async fn other_revisions(&self, key: ObjectKey) -> Result<Vec<ObjectKey>, ArchiveError> {
        let (original, prefix) = (key.original(), format!("{}.", key.original()));
        let listed = retry(|| self.bucket.list(&prefix, None)).await?;
        let revised = listed.iter().filter_map(|it| ObjectKey::parse(&it.key));
        let mut others = Vec::from_iter(revised.chain([original]).filter(|&it| it != key));
        others.sort_by_key(|&it| (it < key, it));
        Ok(others)
    }

    /// The next of those that `open` takes.
    async fn next_revision<T>(
        &self,
        others: &mut Vec<ObjectKey>,
        open: impl Fn(ObjectRef, Parts, &Bytes) -> Option<T>,
    ) -> Result<Option<T>, ArchiveError> {
        while let Some(other) = others.pop() {
            let name = other.to_string();
            let bytes = match retry(|| self.bucket.get(&name, None)).await {
                Err(BucketError::NotFound) => continue,
                bytes => bytes?,
            };
            if let Some(object) = ObjectRef::from_trailer(other, &bytes)
                && let Ok(parts) = object.contents_in(&bytes)
                && let Some(found) = open(object, parts, &bytes)
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}
