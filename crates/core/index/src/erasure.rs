//! Takes swept extents out of the objects that they share with live ones.
//!
//! No object is changed. It is copied without them, as a new [`Revision`] of its key, and so is each index
//! object above it. One [`ErasureStep`] then puts the new root in place of the old. Regrouping ends in such
//! a step too.
//!
//! Invariants:
//! - A revision has every record that was not swept when it was made. An extent that `trim` has not
//!   shortened has the very same bytes.
//! - A shard's steps are recorded in the order of their numbers, each once. So a revision whose step has
//!   been passed is either named, or never will be.
//! - An object that holds a swept extent beside a live one lies in the spans of this pass or the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use weir_types::{ClusterVersion, Generation, LogIndex, Medium, Offset, PartitionId, ShardId};

use crate::fold::write_index;
use crate::{
    Closed, Draft, Erasure, Extent, History, HistoryRejection, ObjectKey, ObjectRef, Parts, Place,
    ReadFailure, Revision, Root, RootName, Spans, Table,
};

/// What one step has done, for the catalog to record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErasureStep {
    pub shard: ShardId,
    pub generation: Generation,
    pub number: u32,
    /// The pass is done with the ranges up to here.
    pub through: LogIndex,
    /// Objects that could not be read. The next pass tries them again.
    pub skipped: Spans,
    /// A root, and the one that takes its place.
    pub replaces: Option<(RootName, Root)>,
    /// If the step is one of regrouping, that is done with the ranges up to here.
    pub regrouped: Option<LogIndex>,
}

impl History {
    pub fn erasure(&self, shard: ShardId) -> &Erasure {
        const EMPTY: Spans = Spans(Vec::new());
        static NONE: Erasure = Erasure {
            steps: 0,
            last_replacing: 0,
            pass: EMPTY,
            next_pass: EMPTY,
            regroups_from: LogIndex(0),
            last_regrouped: LogIndex(0),
        };
        self.shards.get(&shard).map_or(&NONE, |shard| &shard.erasure)
    }

    /// For when it is unknown where swept extents were left, as it is before cluster version 6.
    pub fn plan_erasure_everywhere(&mut self, shard: ShardId) {
        let Some(shard) = self.shards.get_mut(&shard).map(Arc::make_mut) else { return };
        let all = shard.roots.last().map(|last| (LogIndex(0), last.name.range.to));
        shard.erasure.plan(&Spans(all.into_iter().collect()));
    }

    /// How far the extent's partition has been swept, if that lies inside the extent.
    pub fn swept_within(&self, extent: &Extent) -> Option<Offset> {
        let mut holdings = self.holdings_of(extent.partition).iter();
        let holding = holdings.find(|it| it.shard == extent.object.range.shard)?;
        extent.straddles(holding.swept).then_some(holding.swept)
    }

    /// Each of the table's objects, with its extents that have not been swept.
    pub fn unswept(&self, table: &Table) -> Vec<(ObjectRef, Vec<Extent>)> {
        let mut entries = table.by_object();
        for (_, extents) in &mut entries {
            extents.retain(|extent| !self.is_swept(extent));
        }
        entries
    }

    /// Records a step, whose generation the caller has found current.
    pub fn erase(&mut self, step: ErasureStep) -> Result<(), HistoryRejection> {
        let is_next = self.erasure(step.shard).steps.checked_add(1) == Some(step.number);
        let is_swept_into = |it: Extent| self.is_swept(&it) || self.swept_within(&it).is_some();
        let replacing = step.replaces.as_ref().filter(|_| step.regrouped.is_some());
        let has_swept_records = replacing.map(|(_, new)| new.table.extents().any(is_swept_into));
        let shard = self.shards.get_mut(&step.shard).filter(|_| is_next);
        let shard = Arc::make_mut(shard.ok_or(HistoryRejection::InputsChanged)?);
        if let Some((old, new)) = step.replaces {
            // With the same name, a fold that was made from the old root would still be recorded.
            if new.name == old || (new.name.range, new.name.level) != (old.range, old.level) {
                return Err(HistoryRejection::Malformed);
            }
            let root = shard.roots.iter_mut().find(|root| root.name == old);
            *root.ok_or(HistoryRejection::InputsChanged)? = new;
            shard.erasure.last_replacing = step.number;
        }
        shard.erasure.steps = step.number;
        shard.erasure.pass.remove_through(step.through);
        shard.erasure.plan(&step.skipped);
        if let Some(through) = step.regrouped {
            let from = std::mem::replace(&mut shard.erasure.regroups_from, through);
            if has_swept_records.is_some() {
                shard.erasure.last_regrouped = through;
            }
            // No sweep has seen the new objects, and none will come back for what it has passed.
            if has_swept_records == Some(true) {
                shard.erasure.plan_regrouped_since(from);
            }
        }
        Ok(())
    }
}

/// A data object that has been downloaded, and in some of whose extents a start lies.
pub struct ObjectTrim {
    pub key: ObjectKey,
    pub bytes: Bytes,
    pub live: Vec<Extent>,
    pub starts: BTreeMap<PartitionId, Offset>,
    pub revision: Revision,
}

/// A revision of a data object, and where its extents now lie.
pub type Revised = Result<(Closed, Vec<Extent>), ReadFailure>;

impl ObjectTrim {
    /// This may inflate a batch for each start, of up to 64 MiB.
    pub fn run(self) -> Revised {
        revise_trimming(self.key, &self.bytes, &self.live, self.revision, &self.starts)
    }
}

/// A revision of a data object with only the `live` extents, out of all its bytes, and where they now lie.
pub fn revise_data(key: ObjectKey, bytes: &Bytes, live: &[Extent], revision: Revision) -> Revised {
    revise_trimming(key, bytes, live, revision, &BTreeMap::new())
}

/// Likewise, and an extent in which one of the `starts` lies keeps only the records from there on.
fn revise_trimming(
    key: ObjectKey,
    bytes: &Bytes,
    live: &[Extent],
    revision: Revision,
    starts: &BTreeMap<PartitionId, Offset>,
) -> Revised {
    let mut draft = draft_of(key, revision);
    let object = draft.key;
    let copy = |draft: &mut Draft, place: Place| draft.copy(key, place, place.slice(bytes, 0));
    let mut extents = Vec::new();
    for extent in live {
        extents.push(match starts.get(&extent.partition).filter(|&&it| extent.straddles(it)) {
            Some(&start) => {
                let trimmed = extent.append_from(start, bytes, &mut draft)?;
                trimmed.with_aborts_moved(|place| copy(&mut draft, place))?
            }
            None => extent.moved(object, |place| copy(&mut draft, place))?,
        });
    }
    Ok((draft.close(Parts::Data(extents.clone())), extents))
}

/// A revision of an index object that has `below` under it, and its pointers.
pub fn revise_index(
    history: &History,
    key: ObjectKey,
    below: &Table,
    revision: Revision,
) -> (Closed, Vec<Extent>) {
    write_index(history, draft_of(key, revision), below)
}

fn draft_of(key: ObjectKey, revision: Revision) -> Draft {
    let mut draft = Draft::new(ObjectKey { revision, ..key });
    draft.format = draft.format.max(ClusterVersion::SIXTH.format_of(Medium::Bucket));
    draft
}
