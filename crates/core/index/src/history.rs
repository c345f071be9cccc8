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

use weir_types::{Generation, LogDigest, LogIndex, Offset, PartitionId, Position, ShardId, Term};

use crate::table::Table;
use crate::{Attempt, Erasure, Extent, ObjectKey, ObjectRef, RangeName, Seal, Spans};

/// Older ones are forgotten, which leaves them to be found as orphans.
const SUPERSEDED_CHECKPOINTS: usize = 256;
/// A restore reads them one after the other.
const MOST_DELTAS: usize = 30;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub(crate) shards: BTreeMap<ShardId, Arc<ShardHistory>>,
    /// Sorted by partition, then shard. Flat, because every seal copies it.
    pub(crate) holdings: Arc<Vec<Holding>>,
    pub(crate) prefixes: crate::prefix::Prefixes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ShardHistory {
    pub checkpoint: Option<ObjectRef>,
    /// If that is a delta, the checkpoints that it builds on. The first is whole.
    pub bases: Vec<ObjectRef>,
    pub retries_after: Option<LogIndex>,
    /// Of the entry at which the checkpoint was taken.
    pub last_term: Term,
    /// Of the log through that entry.
    pub log_digest: Option<LogDigest>,
    /// Earlier checkpoints that no sweep has deleted yet, oldest first.
    pub superseded: VecDeque<ObjectKey>,
    pub roots: Vec<Root>,
    pub erasure: Erasure,
}

/// One range and its extents (level 0), or one index object and a pointer for each partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Root {
    pub name: RootName,
    pub table: Arc<Table>,
}

/// Two roots of a shard with the same name are the same root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RootName {
    pub range: RangeName,
    pub level: u8,
    pub attempt: Attempt,
}

impl From<ObjectKey> for RootName {
    fn from(key: ObjectKey) -> Self {
        Self { range: key.range, level: key.kind.level(), attempt: key.attempt }
    }
}

/// What one shard has sealed of one partition. A partition that has moved has one on each shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    pub partition: PartitionId,
    pub shard: ShardId,
    /// Extents that end at or before this keep no object alive, and a sweep has seen to it.
    pub swept: Offset,
    pub end: Offset,
}

/// An uploaded index object, for the catalog to record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fold {
    pub(crate) inputs: Vec<RootName>,
    pub(crate) root: Root,
}

impl Fold {
    pub fn generation(&self) -> Generation {
        self.root.name.range.generation
    }

    pub fn inputs(&self) -> &[RootName] {
        &self.inputs
    }

    pub fn root(&self) -> &Root {
        &self.root
    }
}

/// What the history may forget after a sweep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Swept {
    pub shard: ShardId,
    /// How far each of these partitions has been swept.
    pub reached: Vec<(PartitionId, Offset)>,
    /// Partitions of deleted topics, sorted. Each is forgotten if it is swept to its end.
    pub deleted: Vec<PartitionId>,
    /// The roots in which nothing is left.
    pub roots: Vec<RootName>,
    /// The superseded checkpoints up to this cut are gone.
    pub checkpoints_through: LogIndex,
    /// Where it left released extents, in objects that have live ones too. `None` before cluster version 6.
    pub left: Option<Spans>,
    /// How far regrouping had come in the history that was swept.
    pub regrouped: LogIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryRejection {
    #[error("the shard's recorded history ends at entry {end}, and the range does not start there")]
    NotAtEnd { end: LogIndex },
    #[error("partition {partition} must continue at offset {expected}, not {found}")]
    NotDense { partition: PartitionId, expected: Offset, found: Offset },
    #[error("the roots or the prefixes that it was made from have changed since")]
    InputsChanged,
    #[error("the range is empty, or names objects of another range")]
    Malformed,
}

impl History {
    /// Where the shard's next range must start.
    pub fn recorded_end(&self, shard: ShardId) -> LogIndex {
        self.checkpoint(shard).map_or(LogIndex(0), |checkpoint| checkpoint.key.range.to)
    }

    /// The entry at the recorded end. It is committed, and so is all before it in a log that has it.
    pub fn last_recorded(&self, shard: ShardId) -> Option<Position> {
        let history = self.shards.get(&shard)?;
        Some(Position { term: history.last_term, index: history.checkpoint?.key.range.to })
    }

    /// That of the log whose range was recorded last, at the recorded end.
    pub fn log_digest(&self, shard: ShardId) -> Option<LogDigest> {
        self.shards.get(&shard)?.log_digest
    }

    /// The shard's state at its recorded end.
    pub fn checkpoint(&self, shard: ShardId) -> Option<ObjectRef> {
        self.shards.get(&shard)?.checkpoint
    }

    /// The checkpoints that the newest builds on, oldest first.
    pub fn checkpoint_bases(&self, shard: ShardId) -> &[ObjectRef] {
        self.shards.get(&shard).map_or(&[], |shard| &shard.bases)
    }

    /// No checkpoint of an earlier cut is needed.
    pub fn checkpoints_from(&self, shard: ShardId) -> LogIndex {
        self.checkpoint_bases(shard).first().map_or(self.recorded_end(shard), |it| it.key.range.to)
    }

    /// The checkpoint on which this range's may be a delta. Once the deltas outweigh the whole one, or are
    /// many, a new whole one is due.
    pub fn base_for(&self, range: RangeName) -> Option<ObjectRef> {
        let newest = self.checkpoint(range.shard)?;
        let follows =
            RangeName { from: newest.key.range.to, to: range.to, ..newest.key.range } == range;
        let bases = self.checkpoint_bases(range.shard);
        let mut sizes = bases.iter().chain([&newest]).map(ObjectRef::size);
        let (whole, deltas) = (sizes.next()?, sizes.sum::<u64>());
        (follows && deltas < whole && bases.len() < MOST_DELTAS).then_some(newest)
    }

    /// The shard's batches up to this entry are past their retry window. `None` before cluster version 5.
    pub fn retries_after(&self, shard: ShardId) -> Option<LogIndex> {
        self.shards.get(&shard)?.retries_after
    }

    /// The end of the partition's last extent, even if that has been released.
    pub fn sealed_end(&self, partition: PartitionId) -> Offset {
        last_end(self.holdings_of(partition))
    }

    /// Every partition that has sealed records, with its sealed end.
    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, Offset)> {
        let by_partition = self.holdings.chunk_by(|a, b| a.partition == b.partition);
        by_partition.map(|holdings| (holdings[0].partition, last_end(holdings)))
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
        let has_its_base = seal.base.is_none() || seal.base == self.checkpoint(range.shard);
        if range.to <= range.from
            || !has_its_base
            || objects.any(|object| object.key.range != range)
        {
            return Err(HistoryRejection::Malformed);
        }
        let holdings = self.check_density(&seal, next)?;
        self.extend_holdings(holdings);

        let shard = Arc::make_mut(self.shards.entry(range.shard).or_default());
        (shard.last_term, shard.log_digest) = (seal.last_term, seal.log_digest);
        shard.retries_after = shard.retries_after.max(seal.retries_after);
        shard.bases.extend(shard.checkpoint.replace(seal.checkpoint));
        if seal.base.is_none() {
            shard.supersede_bases();
        }
        if !seal.objects().is_empty() {
            shard.roots.push(Root { name: seal.checkpoint.key.into(), table: seal.table });
        }
        Ok(())
    }

    /// Puts another checkpoint of the same cut in place of a shard's newest.
    pub fn replace_checkpoint(&mut self, stand_in: ObjectRef) {
        let shard = Arc::make_mut(self.shards.entry(stand_in.key.range.shard).or_default());
        let lost = shard.checkpoint.replace(stand_in);
        shard.supersede_bases();
        assert_eq!(lost.map(|it| it.key.range), Some(stand_in.key.range));
    }

    /// For a restore that has lost some of the shard's extents. Each partition then ends with the last
    /// that is left, or at its `start`, which is `None` for a deleted topic.
    pub fn replace_roots(
        &mut self,
        shard: ShardId,
        roots: Vec<Root>,
        start: impl Fn(PartitionId) -> Option<Offset>,
    ) {
        for holding in Arc::make_mut(&mut self.holdings).iter_mut().filter(|it| it.shard == shard) {
            let Some(start) = start(holding.partition) else { continue };
            let left = roots.iter().flat_map(|root| root.table.extents_of(holding.partition));
            let end = left.map(|extent| extent.end).fold(start.max(holding.swept), Offset::max);
            holding.end = holding.end.min(end);
        }
        let shard = Arc::make_mut(self.shards.entry(shard).or_default());
        // What has been unfolded may have gone back to its shared objects.
        let unfolded = roots.iter().find(|root| root.name.level == 0);
        let from = &mut shard.erasure.regroups_from;
        *from = unfolded.map_or(*from, |root| root.name.range.from.min(*from));
        shard.roots = roots;
    }

    /// For a restore that makes up some of the extents that it has lost. Their range must not be folded.
    pub fn add_to_range(&mut self, seal: &Seal) {
        let roots = &mut Arc::make_mut(self.shards.entry(seal.range.shard).or_default()).roots;
        let at = roots.partition_point(|it| it.name.range.to < seal.range.to);
        // Ranges that were regrouped make one root, even if it has lost all its regrouped objects.
        if let Some(root) = roots.get_mut(at).filter(|it| it.name.range.from <= seal.range.from) {
            let objects = [root.table.objects(), seal.table.objects()].concat();
            let extents = root.table.extents().chain(seal.table.extents()).collect();
            root.table = Arc::new(crate::Table::new(objects, extents).expect("they lie in gaps"));
        } else {
            roots.insert(at, Root { name: seal.checkpoint.key.into(), table: seal.table.clone() });
        }
        for holding in
            Arc::make_mut(&mut self.holdings).iter_mut().filter(|it| it.shard == seal.range.shard)
        {
            let ends = seal.table.extents_of(holding.partition).map(|it| it.end);
            holding.end = ends.fold(holding.end, Offset::max);
        }
    }

    /// Puts an index object in place of the roots that it was made from, if all are still there.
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
    pub fn forget(&mut self, swept: &Swept) {
        let Some(shard) = self.shards.get_mut(&swept.shard).map(Arc::make_mut) else { return };
        shard.roots.retain(|root| !swept.roots.contains(&root.name));
        shard.superseded.retain(|key| key.range.to > swept.checkpoints_through);
        swept.left.iter().for_each(|left| shard.erasure.plan(left));
        // It saw the objects that those were made from, and cannot say what it has left in them.
        if !swept.reached.is_empty() {
            shard.erasure.plan_regrouped_since(swept.regrouped);
        }

        let holdings = Arc::make_mut(&mut self.holdings);
        for &(partition, reached) in &swept.reached {
            if let Ok(at) = find_holding(holdings, partition, swept.shard) {
                holdings[at].swept = holdings[at].swept.max(reached);
            }
        }
        holdings.retain(|holding| {
            let is_spent = holding.shard == swept.shard && holding.swept >= holding.end;
            !(is_spent && swept.deleted.binary_search(&holding.partition).is_ok())
        });
    }

    pub fn roots(&self, shard: ShardId) -> &[Root] {
        self.shards.get(&shard).map_or(&[], |shard| &shard.roots)
    }

    /// The bucket's bytes for each byte of batches, in the newest range that has records and is not
    /// yet folded.
    pub fn stored_ratio(&self, shard: ShardId) -> Option<f64> {
        let has_records = |root: &&Root| root.name.level == 0 && !root.table.rows().is_empty();
        let table = &self.roots(shard).iter().rfind(has_records)?.table;
        let (stored, batches) = table.extents().fold((0.0, 0.0), |(stored, batches), extent| {
            (stored + f64::from(extent.place.length), batches + extent.bytes as f64)
        });
        Some(stored / batches)
    }

    pub fn superseded_checkpoints(&self, shard: ShardId) -> Vec<ObjectKey> {
        self.shards.get(&shard).map_or(Vec::new(), |shard| shard.superseded.clone().into())
    }

    pub fn holdings_in(&self, shard: ShardId) -> impl Iterator<Item = &Holding> {
        self.holdings.iter().filter(move |holding| holding.shard == shard)
    }

    pub fn holdings_of(&self, partition: PartitionId) -> &[Holding] {
        let rest = &self.holdings
            [self.holdings.partition_point(|holding| holding.partition < partition)..];
        &rest[..rest.iter().take_while(|holding| holding.partition == partition).count()]
    }

    /// Whether a sweep has been past the extent, or its whole topic has been forgotten.
    pub fn is_swept(&self, extent: &Extent) -> bool {
        match find_holding(&self.holdings, extent.partition, extent.object.range.shard) {
            Ok(at) => extent.end <= self.holdings[at].swept,
            Err(_) => true,
        }
    }

    /// Checks that each extent goes on where its partition ends. Returns the holdings that the
    /// seal would make if the shard had none yet.
    fn check_density(
        &self,
        seal: &Seal,
        next: impl Fn(PartitionId, Offset) -> Option<Offset>,
    ) -> Result<Vec<Holding>, HistoryRejection> {
        let mut holdings: Vec<Holding> = Vec::new();
        for Extent { partition, base, end, .. } in seal.extents() {
            let holding = holdings.last_mut().filter(|holding| holding.partition == partition);
            let so_far =
                holding.as_ref().map_or_else(|| self.sealed_end(partition), |holding| holding.end);
            let swept = match next(partition, so_far) {
                Some(expected) if expected == base => Offset(0),
                Some(expected) => {
                    return Err(HistoryRejection::NotDense { partition, expected, found: base });
                }
                // The topic is deleted. All before this extent may have been swept and forgotten.
                None => base,
            };
            match holding {
                Some(holding) => holding.end = end,
                None => holdings.push(Holding { partition, shard: seal.range.shard, swept, end }),
            }
        }
        Ok(holdings)
    }

    fn extend_holdings(&mut self, newer: Vec<Holding>) {
        let holdings = Arc::make_mut(&mut self.holdings);
        let mut first_holdings = Vec::new();
        for holding in newer {
            match find_holding(holdings, holding.partition, holding.shard) {
                Ok(at) => holdings[at].end = holdings[at].end.max(holding.end),
                Err(_) => first_holdings.push(holding),
            }
        }
        if !first_holdings.is_empty() {
            holdings.append(&mut first_holdings);
            holdings.sort_by_key(|holding| (holding.partition, holding.shard));
        }
    }
}

impl ShardHistory {
    fn supersede_bases(&mut self) {
        self.superseded.extend(self.bases.drain(..).map(|it| it.key));
        self.superseded.drain(..self.superseded.len().saturating_sub(SUPERSEDED_CHECKPOINTS));
    }
}

fn find_holding(
    holdings: &[Holding],
    partition: PartitionId,
    shard: ShardId,
) -> Result<usize, usize> {
    holdings.binary_search_by_key(&(partition, shard), |holding| (holding.partition, holding.shard))
}

fn last_end(holdings: &[Holding]) -> Offset {
    holdings.iter().map(|holding| holding.end).max().unwrap_or_default()
}
