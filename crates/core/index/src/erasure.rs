//! Takes swept extents out of the objects that they share with live ones.
//!
//! No object is changed. It is copied without them, as a new [`Revision`] of its key, and so is each index
//! object above it. One [`ErasureStep`] then puts the new root in place of the old.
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
    Aborts, Closed, Draft, Erasure, Extent, History, HistoryRejection, ObjectKey, Parts, Place,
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
}

impl History {
    pub fn erasure(&self, shard: ShardId) -> &Erasure {
        const EMPTY: Spans = Spans(Vec::new());
        static NONE: Erasure =
            Erasure { steps: 0, last_replacing: 0, pass: EMPTY, next_pass: EMPTY };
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

    /// Records a step, whose generation the caller has found current.
    pub fn erase(&mut self, step: ErasureStep) -> Result<(), HistoryRejection> {
        let is_next = self.erasure(step.shard).steps.checked_add(1) == Some(step.number);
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
    let copy = |draft: &mut Draft, place: Place| {
        let copied = draft.push([place.slice(bytes, 0)]);
        let is_sound = Place { position: place.position, ..copied } == place;
        is_sound.then_some(copied).ok_or(ReadFailure::Corrupt(key))
    };
    let mut extents = Vec::new();
    for extent in live {
        let moved = match starts.get(&extent.partition).filter(|&&it| extent.straddles(it)) {
            Some(&start) => extent.append_from(start, bytes, &mut draft)?,
            None => Extent { object, place: copy(&mut draft, extent.place)?, ..*extent },
        };
        let copy_list = |it: Aborts| copy(&mut draft, it.place).map(|place| Aborts { place, ..it });
        extents.push(Extent { aborts: extent.aborts.map(copy_list).transpose()?, ..moved });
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
    draft.format = ClusterVersion::SIXTH.format_of(Medium::Bucket);
    draft
}
