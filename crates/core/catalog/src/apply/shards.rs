//! The shards: where their replicas are, who may seed one, and how far each is sealed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_index::ObjectKey;
use weir_types::{BootId, BrokerId, CatalogVersion, Incarnation, ShardId};

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::limits::MAX_SHARDS;
use crate::shards::Progress;
use crate::{Catalog, Outcome, Rejection, placement};
use crate::{Seed, ShardInfo};

/// Of each shard, given as many brokers.
pub const REPLICAS: usize = 3;

impl Catalog {
    /// How many replicas each shard should have by now, however small the cluster began.
    pub fn replicas_wanted(&self) -> usize {
        self.staying().count().min(REPLICAS).max(self.founding.replicas.into())
    }

    /// It has no state yet, and cannot start until the archive knows of it. Meanwhile it is given no
    /// share of the brokers' logs, which the others need most while the bucket is down.
    pub fn awaits_bucket(&self, shard: ShardId) -> bool {
        !self.is_incarnation_archived(shard) && self.history.checkpoint(shard).is_none()
    }

    /// Places every shard of a cluster that has just been founded or restored.
    pub(crate) fn place_first_shards(&mut self) {
        let placed = placement::place(&self.brokers, [], 0..self.progress.len(), REPLICAS);
        for (id, replicas) in (0..=u16::MAX).zip(placed) {
            self.start_incarnation(ShardId(id), replicas);
        }
    }

    pub(crate) fn add_shards(
        &mut self,
        total: u16,
        among: &BTreeSet<BrokerId>,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        self.check_placed()?;
        let (candidates, first) = (self.candidates(among)?, self.progress.len());
        if usize::from(total) <= first {
            return Ok(Accepted::Unchanged);
        }
        if total > MAX_SHARDS {
            return Err(Rejection::TooManyShards);
        }
        let held = self.shards.values().flat_map(|info| info.replicas.iter().copied());
        let placed = placement::place(&candidates, held, first..total.into(), REPLICAS);

        // Like a revived shard, a new one is not seeded before the archive knows of it.
        // Its epochs start no lower than the others': it may get a partition that a restore lost.
        let incarnation = self.highest_incarnation();
        let progress = Progress {
            incarnation,
            began: version,
            assignment_version: version,
            ..Progress::default()
        };
        Arc::make_mut(&mut self.progress).resize(total.into(), progress);
        for (id, replicas) in (first as u16..).zip(placed) {
            self.start_incarnation(ShardId(id), replicas);
        }
        Ok(Accepted::Changed(Outcome::Done, Reveals::Writable))
    }

    pub(crate) fn highest_incarnation(&self) -> Incarnation {
        self.progress.iter().map(|progress| progress.incarnation).max().unwrap_or_default()
    }

    /// Where new partitions go: not to a shard that was added or revived, and has yet to start.
    ///
    /// This must not ask how far the archive has come. A replay knows that sooner than the cluster
    /// did, and a restore would then put partitions on other shards than those that sealed them.
    pub(crate) fn open_shards(&self) -> Vec<ShardId> {
        let oldest = self.progress.iter().map(|progress| progress.began).min();
        let mut open = Vec::new();
        for (&id, info) in self.shards.iter() {
            let is_among_oldest = Some(self.progress(id).began) == oldest;
            let has_started = info.unseeded != info.seed.voters;
            if is_among_oldest || has_started {
                open.push(id);
            }
        }
        open
    }

    /// Starts the shard's present incarnation on these brokers, from its recorded end.
    pub(crate) fn start_incarnation(&mut self, shard: ShardId, replicas: Vec<BrokerId>) {
        let voters: BTreeSet<_> = replicas.iter().copied().collect();
        let seed = Seed {
            index: self.history.recorded_end(shard),
            checkpoint: self.history.checkpoint(shard),
            bases: self.history.checkpoint_bases(shard).to_vec(),
            voters: voters.clone(),
        };
        let incarnation = self.progress(shard).incarnation;
        let seeded_by = BTreeMap::new();
        let info =
            ShardInfo { incarnation, replicas, unseeded: voters, seeded_by, seed, closed: None };
        Arc::make_mut(&mut self.shards).insert(shard, info);
    }

    pub(crate) fn claim_seed(
        &mut self,
        shard: ShardId,
        incarnation: Incarnation,
        broker: BrokerId,
        seeded_by: Option<BootId>,
    ) -> Result<Accepted, Rejection> {
        self.check_incarnation(shard, incarnation)?;
        // An incarnation that the archive has not heard of would be used again after a restore.
        if self.progress(shard).began > self.archive.through {
            return Err(Rejection::NotArchivedYet);
        }
        let info = self.shard_mut(shard)?;
        if !info.unseeded.remove(&broker) {
            return Err(Rejection::SeedTaken);
        }
        info.seeded_by.extend(seeded_by.map(|it| (broker, it)));
        Ok(Accepted::Changed(Outcome::SeedGranted, Reveals::Nothing))
    }

    pub(crate) fn place(
        &mut self,
        shard: ShardId,
        replicas: Vec<BrokerId>,
    ) -> Result<Accepted, Rejection> {
        let distinct: BTreeSet<_> = replicas.iter().copied().collect();
        if distinct.is_empty() || distinct.len() < replicas.len() {
            return Err(Rejection::BadReplicas);
        }
        self.check_registered(&distinct)?;
        let info = self.shard_mut(shard)?;
        if info.replicas == replicas {
            return Ok(Accepted::Unchanged);
        }
        // Seeds stay: until the first voters have theirs, the log cannot change its members.
        info.replicas = replicas;
        Ok(Accepted::DONE)
    }

    /// Whether this is the checkpoint that a shard's present incarnation starts from. It is kept
    /// even once there is a newer one, because a slow broker may not have fetched it yet.
    pub fn is_seed(&self, key: &ObjectKey) -> bool {
        let seed = self.shards.get(&key.range.shard).map(|info| &info.seed);
        seed.is_some_and(|seed| seed.checkpoint.iter().chain(&seed.bases).any(|it| it.key == *key))
    }

    pub(crate) fn check_placed(&self) -> Result<(), Rejection> {
        if self.shards.is_empty() {
            let (registered, wanted) = (self.brokers.len(), self.founding.brokers);
            return Err(Rejection::NoShardsYet { registered, wanted });
        }
        Ok(())
    }

    pub(crate) fn check_incarnation(
        &self,
        shard: ShardId,
        incarnation: Incarnation,
    ) -> Result<(), Rejection> {
        self.check_placed()?;
        let current = self.shards.get(&shard).ok_or(Rejection::UnknownShard(shard))?.incarnation;
        if incarnation != current {
            return Err(Rejection::WrongIncarnation { shard, current });
        }
        Ok(())
    }

    pub(crate) fn shard_mut(&mut self, shard: ShardId) -> Result<&mut ShardInfo, Rejection> {
        Arc::make_mut(&mut self.shards).get_mut(&shard).ok_or(Rejection::UnknownShard(shard))
    }
}
