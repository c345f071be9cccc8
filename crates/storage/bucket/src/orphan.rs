//! Judges the keys in a listing of the bucket.
//!
//! Invariant: an object is called an orphan only if the history does not name it, or has swept all
//! that is in it, and no history that follows can name it anew (I8). Its age plays no part.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use weir_index::{
    Child, Extent, History, ObjectKey, ObjectRef, Parts, ReadFailure, Table, live_children,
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
    Orphan,
    /// Another cluster made it.
    Foreign,
}

pub struct Judge<'a> {
    bucket: &'a dyn Bucket,
    history: &'a History,
    cluster: ClusterId,
    generation: Generation,
    pub memory: IndexMemory,
}

/// What a judge has read of the index. A judge of a later history may take it over, since index
/// objects never change, and what was an orphan stays one.
#[derive(Default)]
pub struct IndexMemory {
    children: VecDeque<(ObjectKey, Vec<Child>)>,
    /// The last index object of each level whose pages were wanted.
    opened: BTreeMap<u8, (ObjectKey, Arc<Table>)>,
}

impl<'a> Judge<'a> {
    /// `history` and `generation` must come from the *archived* catalog.
    pub fn new(
        bucket: &'a dyn Bucket,
        history: &'a History,
        cluster: ClusterId,
        generation: Generation,
    ) -> Self {
        Self { bucket, history, cluster, generation, memory: IndexMemory::default() }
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
        } else if self.is_named(key).await? {
            ObjectStatus::Named
        } else {
            ObjectStatus::Orphan
        })
    }

    /// A data object that the history names, with those of its extents that no sweep has passed.
    pub async fn unswept_in(
        &mut self,
        key: &ObjectKey,
    ) -> Result<Option<(ObjectRef, Vec<Extent>)>, ReadFailure> {
        let toward = |table: &Arc<Table>, above: u8| {
            let mut objects = table.objects().iter().filter(|it| it.key.kind.level() < above);
            Some((*objects.find(|it| leads_to(it, key))?, table.clone()))
        };
        let mut roots = self.history.roots(key.range.shard).iter();
        let mut next = roots.find_map(|root| toward(&root.table, u8::MAX));
        while let Some((object, table)) = next {
            if object.key == *key {
                let unswept = table.extents_in(key).filter(|it| !self.history.is_swept(it));
                return Ok(Some((object, unswept.collect())));
            }
            let level = object.key.kind.level();
            if self.memory.opened.get(&level).is_none_or(|(opened, _)| *opened != object.key) {
                let below = read_index(self.bucket, &object).await?;
                self.memory.opened.insert(level, (object.key, below.into()));
            }
            next = toward(&self.memory.opened[&level].1, level);
        }
        Ok(None)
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

    /// Follows the one path down the index on which `key` could be.
    async fn is_named(&mut self, key: &ObjectKey) -> Result<bool, ReadFailure> {
        let shard = key.range.shard;
        if self.history.checkpoint(shard).is_some_and(|newest| newest.key == *key)
            || self.history.checkpoint_bases(shard).iter().any(|base| base.key == *key)
            || self.history.superseded_checkpoints(shard).contains(key)
        {
            return Ok(true);
        }
        let mut tables = self.history.roots(shard).iter().map(|root| &root.table);
        let table = tables.find(|table| table.objects().iter().any(|object| leads_to(object, key)));
        let mut next = table.and_then(|table| toward(&live_children(self.history, table), key));
        while let Some(Child { object, .. }) = next {
            if object.key == *key {
                return Ok(true);
            }
            next = self.step_down(&object, key).await?;
        }
        Ok(false)
    }

    /// The live child of `index` that leads to `key`. Being listed there is not enough: a late PUT
    /// can bring back an object that was swept, and no sweep will come by again.
    async fn step_down(
        &mut self,
        index: &ObjectRef,
        key: &ObjectKey,
    ) -> Result<Option<Child>, ReadFailure> {
        let known = self.memory.children.iter().position(|(key, _)| *key == index.key);
        let mut children = match known.and_then(|at| self.memory.children.remove(at)) {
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
        self.memory.children.push_front((index.key, children));
        self.memory.children.truncate(REMEMBERED_INDEX_OBJECTS);
        Ok(child)
    }
}

fn toward(children: &[Child], key: &ObjectKey) -> Option<Child> {
    children.iter().find(|child| leads_to(&child.object, key)).copied()
}

/// Whether `object` is `key`, or the one index object of its level that could name it.
pub(crate) fn leads_to(object: &ObjectRef, key: &ObjectKey) -> bool {
    let (outer, inner) = (object.key.range, key.range);
    let is_above = object.key.kind.level() > key.kind.level();
    object.key == *key || (is_above && outer.from <= inner.from && inner.to <= outer.to)
}
