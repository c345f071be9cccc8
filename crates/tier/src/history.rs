//! The part of the index that lives in the catalog: a short list of roots for each shard.
//!
//! Invariants:
//! - A shard's recorded ranges follow one another with no gap or overlap, and so do a partition's
//!   extents, but for the holes that the catalog declares.
//! - A shard's roots are in the order of its log, and a root's level never falls.
//! - A refused change changes nothing.
//!
//! This is a pure state machine. It is changed on the thread that acknowledges produces, while
//! readers hold older clones, so every change copies little: tables are shared and never edited.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_records::{LogIndex, Offset, PartitionId, ShardId};

use crate::table::Table;
use crate::{Attempt, Extent, Fold, ObjectKey, ObjectRef, RangeName, Release, Seal};

/// Older ones are forgotten, which leaves them to be found as orphans.
const SUPERSEDED_CHECKPOINTS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    shards: BTreeMap<ShardId, Arc<ShardHistory>>,
    /// Sorted by partition, then shard. Flat, because every seal copies it.
    stays: Arc<Vec<Stay>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ShardHistory {
    checkpoint: Option<ObjectRef>,
    /// Earlier checkpoints that no sweep has deleted yet, oldest first.
    superseded: VecDeque<ObjectKey>,
    roots: Vec<Root>,
}

/// One range and its extents (level 0), or one index object and a pointer for each partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Root {
    pub name: RootName,
    pub table: Arc<Table>,
}

/// Two roots of a shard with the same name are the same root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RootName {
    pub range: RangeName,
    pub level: u8,
    pub attempt: Attempt,
}

impl From<ObjectKey> for RootName {
    fn from(key: ObjectKey) -> Self {
        Self { range: key.range, level: key.kind.level(), attempt: key.attempt }
    }
}

/// What one shard holds of one partition. A partition that has moved has several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stay {
    pub partition: PartitionId,
    pub shard: ShardId,
    /// Extents that end at or before this keep no object alive, and a sweep has seen to it.
    pub swept: Offset,
    pub end: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HistoryRejection {
    #[error("the shard's recorded history ends at entry {end}, and the range does not start there")]
    NotAtEnd { end: LogIndex },
    #[error("partition {partition} must continue at offset {expected}, not {found}")]
    NotDense { partition: PartitionId, expected: Offset, found: Offset },
    #[error("the fold's inputs have been folded or released since it was made")]
    InputsChanged,
    #[error("the range is empty, or names objects of another range")]
    Malformed,
}

impl History {
    /// Where the shard's next range must start.
    pub fn recorded_end(&self, shard: ShardId) -> LogIndex {
        self.checkpoint(shard).map_or(LogIndex(0), |checkpoint| checkpoint.key.range.to)
    }

    /// The shard's state at its recorded end.
    pub fn checkpoint(&self, shard: ShardId) -> Option<ObjectRef> {
        self.shards.get(&shard)?.checkpoint
    }

    /// The end of the partition's last extent, even if that has been released.
    pub fn sealed_end(&self, partition: PartitionId) -> Offset {
        last_end(self.stays_of(partition))
    }

    /// Every partition that has sealed records, with its sealed end.
    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, Offset)> {
        let by_partition = self.stays.chunk_by(|a, b| a.partition == b.partition);
        by_partition.map(|stays| (stays[0].partition, last_end(stays)))
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    /// Records a range, whose generation and incarnation the caller has found current.
    ///
    /// Given where a partition's extents end, `next` says where they must go on: there, or past a
    /// hole. It gives `None` for a deleted topic, whose last records may be sealed long after it
    /// has been forgotten here.
    pub fn record(
        &mut self,
        seal: Seal,
        next: impl Fn(PartitionId, Offset) -> Option<Offset>,
    ) -> Result<(), HistoryRejection> {
        let range = seal.range;
        let end = self.recorded_end(range.shard);
        if range.from != end {
            return Err(HistoryRejection::NotAtEnd { end });
        }
        let mut objects = seal.objects().iter().chain(std::iter::once(&seal.checkpoint));
        if range.to <= range.from || objects.any(|object| object.key.range != range) {
            return Err(HistoryRejection::Malformed);
        }
        let stays = self.check_density(&seal, next)?;
        self.extend_stays(stays);

        let shard = Arc::make_mut(self.shards.entry(range.shard).or_default());
        if let Some(old) = shard.checkpoint.replace(seal.checkpoint) {
            shard.superseded.push_back(old.key);
        }
        if shard.superseded.len() > SUPERSEDED_CHECKPOINTS {
            shard.superseded.pop_front();
        }
        if !seal.objects().is_empty() {
            shard.roots.push(Root { name: seal.checkpoint.key.into(), table: seal.table });
        }
        Ok(())
    }

    /// Puts an index object in the place of the roots it was made from, if they are all still there.
    pub fn fold(&mut self, fold: Fold) -> Result<(), HistoryRejection> {
        let shard = fold.root.name.range.shard;
        let names: Vec<RootName> = self.roots(shard).iter().map(|root| root.name).collect();
        let first = (0..names.len())
            .find(|&first| !fold.inputs.is_empty() && names[first..].starts_with(&fold.inputs))
            .ok_or(HistoryRejection::InputsChanged)?;
        let shard = Arc::make_mut(self.shards.entry(shard).or_default());
        shard.roots.splice(first..first + fold.inputs.len(), [fold.root]);
        Ok(())
    }

    /// Forgets what a sweep has deleted. Applied late or twice, it does no harm.
    pub fn release(&mut self, release: &Release) {
        let Some(shard) = self.shards.get_mut(&release.shard).map(Arc::make_mut) else { return };
        shard.roots.retain(|root| !release.roots.contains(&root.name));
        shard.superseded.retain(|key| key.range.to > release.checkpoints_through);

        let stays = Arc::make_mut(&mut self.stays);
        for &(partition, swept) in &release.swept {
            if let Ok(at) = find_stay(stays, partition, release.shard) {
                stays[at].swept = stays[at].swept.max(swept);
            }
        }
        stays.retain(|stay| {
            let is_spent = stay.shard == release.shard && stay.swept >= stay.end;
            !(is_spent && release.deleted.binary_search(&stay.partition).is_ok())
        });
    }

    pub(crate) fn roots(&self, shard: ShardId) -> &[Root] {
        self.shards.get(&shard).map_or(&[], |shard| &shard.roots)
    }

    pub(crate) fn superseded_checkpoints(&self, shard: ShardId) -> Vec<ObjectKey> {
        self.shards.get(&shard).map_or(Vec::new(), |shard| shard.superseded.clone().into())
    }

    pub(crate) fn stays_in(&self, shard: ShardId) -> impl Iterator<Item = &Stay> {
        self.stays.iter().filter(move |stay| stay.shard == shard)
    }

    pub(crate) fn stays_of(&self, partition: PartitionId) -> &[Stay] {
        let rest = &self.stays[self.stays.partition_point(|stay| stay.partition < partition)..];
        &rest[..rest.iter().take_while(|stay| stay.partition == partition).count()]
    }

    /// Whether a sweep has been past the extent, or its whole topic has been forgotten.
    pub(crate) fn is_swept(&self, extent: &Extent) -> bool {
        match find_stay(&self.stays, extent.partition, extent.object.range.shard) {
            Ok(at) => extent.end <= self.stays[at].swept,
            Err(_) => true,
        }
    }

    /// Checks that each extent goes on where its partition ends. Returns the stays that the seal
    /// would make if the shard had none yet.
    fn check_density(
        &self,
        seal: &Seal,
        next: impl Fn(PartitionId, Offset) -> Option<Offset>,
    ) -> Result<Vec<Stay>, HistoryRejection> {
        let mut stays: Vec<Stay> = Vec::new();
        for Extent { partition, base, end, .. } in seal.extents() {
            let stay = stays.last_mut().filter(|stay| stay.partition == partition);
            let so_far = stay.as_ref().map_or_else(|| self.sealed_end(partition), |stay| stay.end);
            let swept = match next(partition, so_far) {
                Some(expected) if expected == base => Offset(0),
                Some(expected) => {
                    return Err(HistoryRejection::NotDense { partition, expected, found: base });
                }
                // The topic is deleted. All before this extent may have been swept and forgotten.
                None => base,
            };
            match stay {
                Some(stay) => stay.end = end,
                None => stays.push(Stay { partition, shard: seal.range.shard, swept, end }),
            }
        }
        Ok(stays)
    }

    fn extend_stays(&mut self, newer: Vec<Stay>) {
        let stays = Arc::make_mut(&mut self.stays);
        let mut first_stays = Vec::new();
        for stay in newer {
            match find_stay(stays, stay.partition, stay.shard) {
                Ok(at) => stays[at].end = stays[at].end.max(stay.end),
                Err(_) => first_stays.push(stay),
            }
        }
        if !first_stays.is_empty() {
            stays.append(&mut first_stays);
            stays.sort_by_key(|stay| (stay.partition, stay.shard));
        }
    }
}

fn find_stay(stays: &[Stay], partition: PartitionId, shard: ShardId) -> Result<usize, usize> {
    stays.binary_search_by_key(&(partition, shard), |stay| (stay.partition, stay.shard))
}

fn last_end(stays: &[Stay]) -> Offset {
    stays.iter().map(|stay| stay.end).max().unwrap_or_default()
}
