//! Judges the keys in a listing of the bucket.
//!
//! Invariant: an object is called an orphan only if the history does not name it, or has swept all
//! that is in it, and no history that follows can name it anew (I8). Its age plays no part.

use std::collections::VecDeque;

use weir_index::{
    Child, History, ObjectKey, ObjectRef, Parts, ReadFailure, Revision, live_children,
};
use weir_types::{ClusterId, Generation, Incarnation};

use crate::Bucket;
use crate::pages::read_index;
use crate::read::read_contents;

/// Listings go through a shard's ranges in order, so a few paths down the index are enough. Each
/// is about half a megabyte.
const REMEMBERED_INDEX_OBJECTS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectStatus {
    /// The history names it. If it is released, a sweep deletes it.
    Named,
    /// It may yet be recorded, or belongs to a later generation, which alone may judge it.
    Pending,
    /// An earlier generation made it in place of this object, which the history still names. That cluster
    /// may go on to delete the named one, and replication may bring the deletion here.
    Replaces(ObjectKey),
    Orphan,
    /// Another cluster made it.
    Foreign,
}

pub struct Judge<'a> {
    bucket: &'a dyn Bucket,
    history: &'a History,
    cluster: ClusterId,
    generation: Generation,
    remembered: VecDeque<(ObjectKey, Vec<Child>)>,
}

impl<'a> Judge<'a> {
    /// `history` and `generation` must come from the *archived* catalog.
    pub fn new(
        bucket: &'a dyn Bucket,
        history: &'a History,
        cluster: ClusterId,
        generation: Generation,
    ) -> Self {
        Self { bucket, history, cluster, generation, remembered: VecDeque::new() }
    }

    /// `incarnation` is that of the key's shard, in the same catalog.
    pub async fn status(
        &mut self,
        key: &ObjectKey,
        incarnation: Incarnation,
    ) -> Result<ObjectStatus, ReadFailure> {
        Ok(if key.range.cluster != self.cluster {
            ObjectStatus::Foreign
        } else if self.may_be_recorded(key, incarnation) {
            ObjectStatus::Pending
        } else {
            match self.named_revision(key).await? {
                Some(named) if named == *key => ObjectStatus::Named,
                Some(named) if named < *key && key.revision.generation < self.generation => {
                    ObjectStatus::Replaces(named)
                }
                _ => ObjectStatus::Orphan,
            }
        })
    }

    fn may_be_recorded(&self, key: &ObjectKey, incarnation: Incarnation) -> bool {
        let (range, level) = (key.range, key.kind.level());
        if key.revision != Revision::ORIGINAL {
            let recorded = (self.generation, self.history.erasure(range.shard).steps);
            return (key.revision.generation, key.revision.step) > recorded;
        }
        if range.generation != self.generation {
            return range.generation > self.generation;
        }
        if key.is_regrouped() {
            return self.history.may_regroup(range);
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

    /// Follows the one path down the index on which `key` could be.
    async fn named_revision(&mut self, key: &ObjectKey) -> Result<Option<ObjectKey>, ReadFailure> {
        let shard = key.range.shard;
        if self.history.checkpoint(shard).is_some_and(|newest| newest.key == *key)
            || self.history.checkpoint_bases(shard).iter().any(|base| base.key == *key)
            || self.history.superseded_checkpoints(shard).contains(key)
        {
            return Ok(Some(*key));
        }
        let mut tables = self.history.roots(shard).iter().map(|root| &root.table);
        let table = tables.find(|table| table.objects().iter().any(|object| leads_to(object, key)));
        let mut next = table.and_then(|table| toward(&live_children(self.history, table), key));
        while let Some(Child { object, .. }) = next {
            if object.key.original() == key.original() {
                return Ok(Some(object.key));
            }
            next = self.step_down(&object, key).await?;
        }
        Ok(None)
    }

    /// The live child of `index` that leads to `key`. Being listed there is not enough: a late PUT
    /// can bring back an object that was swept, and no sweep will come by again.
    async fn step_down(
        &mut self,
        index: &ObjectRef,
        key: &ObjectKey,
    ) -> Result<Option<Child>, ReadFailure> {
        let known = self.remembered.iter().position(|(key, _)| *key == index.key);
        let mut children = match known.and_then(|at| self.remembered.remove(at)) {
            Some((_, children)) => children,
            None => match read_contents(self.bucket, index).await? {
                Parts::Index(contents) => contents.children,
                _ => return Err(ReadFailure::malformed(index.key)),
            },
        };
        // A witness that has been swept proves nothing. Another extent may keep its object alive.
        if toward(&children, key).is_some_and(|child| self.history.is_swept(&child.witness)) {
            children = live_children(self.history, &read_index(self.bucket, index).await?);
        }
        // Every step must go down a level, or the search could go round in circles.
        if children.iter().any(|child| child.object.key.kind.level() >= index.key.kind.level()) {
            return Err(ReadFailure::malformed(index.key));
        }
        let child = toward(&children, key);
        self.remembered.push_front((index.key, children));
        self.remembered.truncate(REMEMBERED_INDEX_OBJECTS);
        Ok(child)
    }
}

fn toward(children: &[Child], key: &ObjectKey) -> Option<Child> {
    children.iter().find(|child| leads_to(&child.object, key)).copied()
}

/// Whether `object` is a revision of `key`, or the one index object of its level that could name it.
pub(crate) fn leads_to(object: &ObjectRef, key: &ObjectKey) -> bool {
    let (outer, inner) = (object.key.range, key.range);
    let is_above = object.key.kind.level() > key.kind.level();
    object.key.original() == key.original()
        || (is_above && outer.from <= inner.from && inner.to <= outer.to)
}
