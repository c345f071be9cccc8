//! Judges the keys in a listing of the bucket.
//!
//! Invariant: an object is called an orphan only if the history does not name it and no history
//! that follows from it can (I8). Its age plays no part.

use std::collections::VecDeque;
use std::sync::Arc;

use weir_records::{Generation, Incarnation};

use crate::index::{IndexContents, read_index};
use crate::{Bucket, History, ObjectKey, ObjectRef, ReadFailure};

/// Listings go through a shard's ranges in order, so a few paths down the index are enough. Each
/// is some tens of kilobytes.
const REMEMBERED_INDEX_OBJECTS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The history names it. If it is released, a sweep deletes it.
    Named,
    /// It may yet be recorded, or belongs to a later generation, which alone may judge it.
    Pending,
    Orphan,
}

pub struct Judge<'a> {
    bucket: &'a dyn Bucket,
    history: &'a History,
    generation: Generation,
    remembered: VecDeque<(ObjectKey, Arc<[ObjectRef]>)>,
}

impl<'a> Judge<'a> {
    /// `history` and `generation` must come from the *archived* catalog.
    pub fn new(bucket: &'a dyn Bucket, history: &'a History, generation: Generation) -> Self {
        Self { bucket, history, generation, remembered: VecDeque::new() }
    }

    /// `incarnation` is that of the key's shard, in the same catalog.
    pub async fn verdict(
        &mut self,
        key: &ObjectKey,
        incarnation: Incarnation,
    ) -> Result<Verdict, ReadFailure> {
        Ok(if self.may_be_recorded(key, incarnation) {
            Verdict::Pending
        } else if self.is_named(key).await? {
            Verdict::Named
        } else {
            Verdict::Orphan
        })
    }

    fn may_be_recorded(&self, key: &ObjectKey, incarnation: Incarnation) -> bool {
        let (range, level) = (key.range, key.kind.level());
        if range.generation != self.generation {
            return range.generation > self.generation;
        }
        // A fold may take in ranges of earlier incarnations. A seal may not.
        if range.from >= self.history.recorded_end(range.shard) {
            return level > 0 || range.incarnation >= incarnation;
        }
        // A fold starts where its first input does. Below the recorded end, every root that there
        // will ever be starts where one does now, and is of that one's level or higher.
        let mut roots = self.history.roots(range.shard).iter();
        roots.any(|root| root.name.range.from == range.from && root.name.level < level)
    }

    async fn is_named(&mut self, key: &ObjectKey) -> Result<bool, ReadFailure> {
        let shard = key.range.shard;
        if self.history.checkpoint(shard).is_some_and(|newest| newest.key == *key)
            || self.history.superseded_checkpoints(shard).contains(key)
        {
            return Ok(true);
        }
        let roots = self.history.roots(shard).iter();
        let mut objects = roots.flat_map(|root| root.table.objects());
        let mut next = objects.find(|object| leads_to(object, key)).copied();
        let mut parent = None;
        while let Some(object) = next {
            if object.key == *key {
                return Ok(true);
            }
            next = match self.children(&object).await {
                Ok(children) => children.iter().find(|child| leads_to(child, key)).copied(),
                Err(ReadFailure::Missing(_)) if self.was_swept(&object, parent).await? => None,
                Err(failure) => return Err(failure),
            };
            parent = Some(object);
        }
        Ok(false)
    }

    async fn children(&mut self, index: &ObjectRef) -> Result<Arc<[ObjectRef]>, ReadFailure> {
        let known = self.remembered.iter().position(|(key, _)| *key == index.key);
        let children = match known.and_then(|at| self.remembered.remove(at)) {
            Some((_, children)) => children,
            None => index.read_contents::<IndexContents>(self.bucket).await?.children.into(),
        };
        self.remembered.push_front((index.key, children.clone()));
        self.remembered.truncate(REMEMBERED_INDEX_OBJECTS);
        Ok(children)
    }

    /// Tells an index object that a sweep deleted from one that was lost.
    async fn was_swept(
        &self,
        index: &ObjectRef,
        parent: Option<ObjectRef>,
    ) -> Result<bool, ReadFailure> {
        let Some(parent) = parent else { return Ok(false) };
        let table = read_index(self.bucket, &parent).await?;
        let mut pointers = table.extents().filter(|pointer| pointer.object == index.key);
        Ok(pointers.all(|pointer| self.history.is_swept(&pointer)))
    }
}

/// Whether `object` is `key`, or the one index object of its level that could name it.
fn leads_to(object: &ObjectRef, key: &ObjectKey) -> bool {
    let (outer, inner) = (object.key.range, key.range);
    let is_above = object.key.kind.level() > key.kind.level();
    object.key == *key || (is_above && outer.from <= inner.from && inner.to <= outer.to)
}
