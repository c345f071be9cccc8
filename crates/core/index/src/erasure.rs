//! Takes swept extents out of the objects that they share with live ones.
//!
//! No object is changed. It is copied without them, as a new [`Revision`] of its key, and so is each index
//! object above it. One [`ErasureStep`] then puts the new root in place of the old.
//!
//! Invariants:
//! - A revision has every extent that was not swept when it was made, with the very same bytes.
//! - A shard's steps are recorded in the order of their numbers, each once. So a revision whose step has
//!   been passed is either named, or never will be.
//! - An object that holds a swept extent beside a live one lies in the spans of this pass or the next.

use std::sync::Arc;

use bytes::Bytes;
use weir_types::{ClusterVersion, Generation, LogIndex, Medium, ShardId};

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

/// A revision of a data object with only the `live` extents, out of all its bytes, and where they now lie.
pub fn revise_data(
    key: ObjectKey,
    bytes: &Bytes,
    live: &[Extent],
    revision: Revision,
) -> Result<(Closed, Vec<Extent>), ReadFailure> {
    let mut draft = draft_of(key, revision);
    let object = draft.key;
    let mut copy = |place: Place| {
        let copied = draft.push([place.slice(bytes, 0)]);
        let is_sound = Place { position: place.position, ..copied } == place;
        is_sound.then_some(copied).ok_or(ReadFailure::Corrupt(key))
    };
    let mut extents = Vec::new();
    for extent in live {
        let place = copy(extent.place)?;
        let aborts = extent.aborts.map(|it| copy(it.place).map(|place| Aborts { place, ..it }));
        extents.push(Extent { object, place, aborts: aborts.transpose()?, ..*extent });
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
