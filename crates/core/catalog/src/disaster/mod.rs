//! Going on after logs are lost: all of them (restore, then resume) or one shard's (revive).
//!
//! Invariant: nothing that the lost logs may have used is used again. The archive cannot say what
//! that was, so each kind of number has a limit on how far it may run ahead of the archive, and
//! skips that far here:
//!
//! | number | how far ahead | because |
//! |---|---|---|
//! | offset | `UNSEALED_OFFSET_LIMIT` | the shard refuses more |
//! | topic id, producer id | one, or one block, per unarchived command | the backlog is bounded |
//! | incarnation | not at all | no seed is granted before it is archived |
//! | leader epoch | one move of a partition | no source freezes before its move is archived |
//!
//! A copy of the bucket is further behind, and may have no trace of a disaster whose successor took
//! records. So a restore from one begins a new `era`.

pub mod doubted_moves;
pub mod era;
pub mod first_commits;
pub mod holds;
pub mod revival;
pub mod transactional_inputs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_index::{HistoryRejection, ObjectRef, Seal};
use weir_types::{
    BootId, BrokerId, CatalogVersion, Incarnation, LogEnd, LogIndex, Offset, PartitionId, ShardId,
    Timestamp, TopicId, UNSEALED_OFFSET_LIMIT,
};

use crate::backlog::Reveals;
use crate::catalog::{ArchiveEnd, Writes};
use crate::command::Accepted;
use crate::shards::Progress;
use crate::topics::numbering::Hole;
use crate::{Catalog, Outcome, Rejection, ShardInfo, placement};
use crate::{Closure, FinalSeals};

/// How often a broker looks for the question by which a restore asks who is still running.
pub const ANSWER_ROLL_CALL_EVERY: Duration = Duration::from_secs(4);
/// How often it leaves the time in the bucket, for a restore that comes while it is down.
pub const HEARTBEAT_EVERY: Duration = Duration::from_secs(60);

impl Catalog {
    /// Turns a wholly archived catalog into the next generation's, whose claim has the next segment.
    pub fn begin_generation(&mut self, brokers: u16, by: BootId) {
        let (claim, version) = (self.archive.next_segment, self.archive.through.next());
        self.archive = ArchiveEnd { next_segment: claim.next(), through: version, claim };
        (self.version, self.assignments_version) = (version, version);
        self.forget_changes(version);
        self.generation = self.generation.next();
        self.restored_by = Some(by);
        self.founding.brokers = brokers;
        (self.brokers, self.roles, self.shards) = Default::default();
        self.forget_lost_moves(|_, _| true);
        // No log of this generation will ever take records for a topic that is deleted by now.
        self.deleted_names = Default::default();
        (0..self.progress.len() as u16).for_each(|shard| self.end_log(ShardId(shard)));
        // A partition that the archive never heard of may be added again, on any shard.
        let incarnation = self.highest_incarnation().next();
        for progress in Arc::make_mut(&mut self.progress) {
            *progress =
                Progress { incarnation, began: version, assignment_version: version, ..*progress };
        }

        (0..self.progress.len() as u16).for_each(|shard| self.note_loss(ShardId(shard)));
        (self.revival, self.is_superseded) = (None, false);
        self.skip_unarchived_ids();
        for id in self.topics.ids() {
            self.restore_topic(id);
        }
        self.writes = Writes::AwaitResume { first_new: self.topics.next_id };
        // The archive may lack even the sign that the cluster had begun to use transactions.
        self.hold_transactions();
    }

    /// A number that rises whenever a shard is revived or restored, and at no other time.
    pub fn shard_losses(&self) -> u64 {
        self.losses.keys().map(|&shard| u64::from(self.progress(shard).incarnation.0)).sum()
    }

    /// The same, but 0 while [`Self::log_ends`] lacks one. So no transaction is aborted before its groups know why.
    pub fn announced_losses(&self) -> u64 {
        if self.log_ends().len() == self.log_ends.len() { self.shard_losses() } else { 0 }
    }

    /// With those that [`Self::log_ends`] still lacks.
    pub fn count_of_log_ends(&self) -> usize {
        self.log_ends.len()
    }

    /// Where disasters have cut logs off, as far as that is archived. So the list only ever grows.
    pub fn log_ends(&self) -> &[LogEnd] {
        self.log_ends_through(self.archive.through)
    }

    /// Those that the shard's present log begins with, whenever a replica asks.
    pub fn log_ends_before(&self, shard: ShardId) -> &[LogEnd] {
        self.log_ends_through(self.progress(shard).began)
    }

    fn log_ends_through(&self, version: CatalogVersion) -> &[LogEnd] {
        &self.log_ends[..self.log_ends.partition_point(|it| it.at <= version)]
    }

    fn end_log(&mut self, shard: ShardId) {
        let (incarnation, kept) = (self.progress(shard).incarnation, self.recorded_end(shard));
        let end = LogEnd { shard, incarnation, kept, at: self.version };
        Arc::make_mut(&mut self.log_ends).push(end);
    }

    /// For a restore that lacks sealed objects. Any transaction may have had records or parts in those.
    pub fn vouch_for_no_log(&mut self) {
        Arc::make_mut(&mut self.log_ends).iter_mut().for_each(|it| it.kept = LogIndex(0));
    }

    /// Whether a restore has come after this checkpoint. A single broker's growth begins a generation too, but is none.
    pub fn is_restored_since(&self, checkpoint: &ObjectRef) -> bool {
        checkpoint.key.range.generation + u32::from(self.began_by_growing()) < self.generation
    }

    /// A shard's replicas ask at different times, so the answer must last for the whole generation.
    fn began_by_growing(&self) -> bool {
        self.roles.began_by_growing
    }

    /// The times before [`Self::recorded_until`] after which a disaster may have cost the shard
    /// records. That of one which had no timed seal is 0.
    pub fn earlier_losses(&self, shard: ShardId) -> impl Iterator<Item = Timestamp> {
        let until = self.progress(shard).recorded_until;
        self.losses.get(&shard).into_iter().flatten().copied().filter(move |&it| Some(it) < until)
    }

    /// For a restored shard that lacks some records, or whose groups come from an older checkpoint or are lost.
    pub fn set_time_back(&mut self, shard: ShardId, until: Option<Timestamp>) {
        if let Some(progress) = self.progress_mut(shard).filter(|it| until < it.recorded_until) {
            progress.recorded_until = until;
            self.note_loss(shard);
        }
    }

    fn note_loss(&mut self, shard: ShardId) {
        let after = self.progress(shard).recorded_until.unwrap_or(Timestamp(0));
        Arc::make_mut(&mut self.losses).entry(shard).or_default().insert(after);
    }

    fn restore_topic(&mut self, id: TopicId) {
        let partitions = self.topics.get(id).into_iter().flat_map(|topic| topic.partitions());
        let ends: Vec<_> =
            partitions.map(|partition| self.sealed_end_past_holes(partition)).collect();
        let Some(topic) = Arc::make_mut(&mut self.topics).get_mut(id) else { return };
        // Records may have been deleted that were never sealed, and a start is never past the end.
        for (numbering, end) in topic.numberings.iter_mut().zip(ends) {
            numbering.start = numbering.start.min(end);
        }
    }

    pub(crate) fn resume(&mut self, version: CatalogVersion) -> Accepted {
        let held_expiry = std::mem::take(&mut self.holds.expiry);
        let Writes::AwaitResume { first_new } = self.writes else {
            return if held_expiry { Accepted::DONE } else { Accepted::Unchanged };
        };
        let disasters = 1 + std::mem::take(&mut self.unseen_disasters);
        self.make_holes(|partition, _| partition.topic < first_new, disasters, version);
        self.end_epochs_at_holes(version);
        self.writes = Writes::Allowed(version);
        Accepted::Changed(Outcome::Done, Reveals::Writable)
    }

    /// For each shard that has given a log up, or is about to: the first incarnation that may still
    /// take entries.
    pub fn open_incarnations(&self) -> BTreeMap<ShardId, Incarnation> {
        let first = |info: &ShardInfo| match info.closed {
            Some(_) => info.incarnation.next(),
            None => info.incarnation,
        };
        let all = self.shards.iter().map(|(&id, info)| (id, first(info)));
        all.filter(|&(_, first)| first > Incarnation(0)).collect()
    }

    /// Another broker's closure gives way, which voids that broker's `Revive`.
    pub(crate) fn close_shard(
        &mut self,
        shard: ShardId,
        incarnation: Incarnation,
        by: BrokerId,
        at: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        self.check_incarnation(shard, incarnation)?;
        if self.shards[&shard].closed.is_some_and(|closure| closure.by == by) {
            return Ok(Accepted::Unchanged);
        }
        self.shard_mut(shard)?.closed = Some(Closure { by, at });
        Ok(Accepted::DONE)
    }

    pub(crate) fn reopen_shard(
        &mut self,
        shard: ShardId,
        closed_at: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let closure = self.shard_mut(shard)?.closed.take_if(|closure| closure.at == closed_at);
        Ok(closure.map_or(Accepted::Unchanged, |_| Accepted::DONE))
    }

    pub(crate) fn revive(
        &mut self,
        shard: ShardId,
        incarnation: Incarnation,
        among: &BTreeSet<BrokerId>,
        salvage: Box<FinalSeals>,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        self.check_incarnation(shard, incarnation)?;
        self.check_room_to_revive(shard)?;
        if salvage.closed_at.is_some()
            && salvage.closed_at != self.shards[&shard].closed.map(|closure| closure.at)
        {
            return Err(Rejection::RevivalCalledOff);
        }
        let candidates = self.candidates(among)?;
        let others = self.shards.iter().filter(|(other, _)| **other != shard);
        let held = others.flat_map(|(_, info)| info.replicas.iter().copied());
        let replicas = placement::place(&candidates, held, 0..1, crate::REPLICAS).concat();

        let is_arriving = |&id: &PartitionId| {
            self.stored_shard_of(id) == Some(shard) && self.unarchived_hand_over(id).is_some()
        };
        if self.moves.keys().any(is_arriving) {
            return Err(Rejection::NotArchivedYet);
        }

        self.check_no_target_is_awaited(shard)?;

        // Either seal may be rejected, and then nothing must have changed.
        let mut next = Self { version, ..self.clone() };
        next.record_salvaged(shard, salvage.committed)?;
        next.end_log(shard);
        next.make_holes(|_, on| on == shard, 1, version);
        if let Some(seal) = &salvage.uncertain {
            next.widen_holes_over_trimmed_records(shard, seal);
        }
        next.record_salvaged(shard, salvage.uncertain)?;
        *self = next;
        self.note_loss(shard);
        // The lost log may have had the only note of a shard that reads within transactions.
        self.hold_transactions();
        if self.cluster_version.holds_after_disasters() {
            self.ask_for_transactional_inputs(version);
        }

        if let Some(progress) = self.progress_mut(shard) {
            let incarnation = incarnation.next();
            *progress =
                Progress { incarnation, began: version, assignment_version: version, ..*progress };
        }
        self.end_epochs_at_holes(version);
        self.start_incarnation(shard, replicas);
        self.forget_lost_moves(|catalog, partition| {
            catalog.stored_shard_of(partition) == Some(shard)
        });
        self.give_up_on_target(shard, version);
        // Like any seal's, this changes the shard's assignment. It then learns that it may take
        // records.
        Ok(Accepted::Changed(Outcome::Done, Reveals::Sealed(shard, self.recorded_end(shard))))
    }

    fn record_salvaged(&mut self, shard: ShardId, seal: Option<Seal>) -> Result<(), Rejection> {
        match seal {
            Some(seal) if seal.range.shard != shard => Err(HistoryRejection::Malformed.into()),
            Some(seal) => self.record_seal(seal).map(drop),
            None => Ok(()),
        }
    }

    /// A survivor leaves trimmed batches out of those that it moves past the new holes.
    fn widen_holes_over_trimmed_records(&mut self, shard: ShardId, moved: &Seal) {
        let mut firsts = BTreeMap::new();
        moved.table.extents().for_each(|it| _ = firsts.entry(it.partition).or_insert(it.base));
        let all = self.stored_topics().flat_map(|topic| topic.partitions().zip(&topic.shards));
        for id in Vec::from_iter(all.filter(|(_, on)| **on == shard).map(|(id, _)| id)) {
            let topic = Arc::make_mut(&mut self.topics).get_mut(id.topic).expect("it is stored");
            let numbering = &mut topic.numberings[id.index as usize];
            let hole = numbering.holes.last_mut().expect("it was just made");
            let moved_start = numbering.start + UNSEALED_OFFSET_LIMIT;
            hole.to = hole.to.max(firsts.get(&id).map_or(moved_start, |it| moved_start.min(*it)));
        }
    }

    pub(crate) fn make_holes(
        &mut self,
        lost: impl Fn(PartitionId, ShardId) -> bool,
        disasters: u32,
        version: CatalogVersion,
    ) {
        let ends: Vec<_> = self
            .stored_topics()
            .flat_map(|topic| topic.partitions().zip(&topic.shards))
            .filter(|&(partition, &shard)| lost(partition, shard))
            .map(|(partition, _)| (partition, self.sealed_end_past_holes(partition)))
            .collect();
        let topics = Arc::make_mut(&mut self.topics);
        let (names, is_restored) =
            (topics.used_names.clone(), matches!(self.writes, Writes::AwaitResume { .. }));
        for (partition, from) in ends {
            if let Some(topic) = topics.get_mut(partition.topic) {
                let to = from.max(topic.unseen_offsets_end)
                    + u64::from(disasters) * UNSEALED_OFFSET_LIMIT;
                // The lost cluster may have given a deleted topic's name to another.
                let name =
                    names.get(&topic.name).filter(|it| is_restored && it.holder == Some(topic.id));
                let hole = Hole::new(from, name.map_or(to, |it| to.max(it.floor)), version);
                topic.numberings[partition.index as usize].holes.push(hole);
            }
        }
    }

    /// Notes which leader epochs precede the holes that were `made` just now. Their shards must have
    /// their new incarnations.
    pub(crate) fn end_epochs_at_holes(&mut self, made: CatalogVersion) {
        let terms = Vec::from_iter(self.progress.iter().map(|it| it.incarnation.first_term()));
        let topics = Arc::make_mut(&mut self.topics);
        for id in topics.ids() {
            let topic = topics.get_mut(id).expect("it is listed");
            for (index, numbering) in topic.numberings.iter_mut().enumerate() {
                if let Some(hole) = numbering.holes.last_mut().filter(|hole| hole.made == made)
                    && let Some(&term) = terms.get(usize::from(topic.shards[index].0))
                {
                    hole.next_epoch = topic.placement_epochs[index].shift.epoch(term);
                }
            }
        }
    }

    /// Where the partition's next extent must start.
    pub(crate) fn sealed_end_past_holes(&self, partition: PartitionId) -> Offset {
        let end = self.history.sealed_end(partition);
        self.numbering(partition).map_or(end, |numbering| numbering.past_holes(end, self.version))
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{ClusterId, ClusterVersion};

    use super::*;
    use crate::{Command, Founding};

    fn grown(version: ClusterVersion) -> Catalog {
        let cluster = ClusterId(1);
        let mut catalog =
            Catalog::found(Founding { cluster, brokers: 1, shards: 1, replicas: 3, version });
        catalog.grow(3, BootId(1));
        catalog
    }

    #[test]
    fn a_broker_that_joins_a_revived_and_restored_catalog_does_not_make_its_restore_a_growth() {
        let mut catalog = grown(ClusterVersion::NEWEST);
        catalog.begin_incarnation(&BTreeSet::new());
        assert!(catalog.began_by_growing());

        catalog.begin_generation(3, BootId(2));
        for broker in (0..5).map(BrokerId) {
            catalog.apply(Command::Register { broker, info: Default::default() }).unwrap();
            assert!(!catalog.began_by_growing(), "broker {broker} has joined");
        }
        assert!(catalog.is_growth_unarchived());

        catalog.begin_generation(1, BootId(3));
        catalog.grow(3, BootId(4));
        assert!(catalog.began_by_growing());
    }

    #[test]
    fn a_growth_is_still_one_after_the_upgrade_and_a_restart() {
        let mut catalog = grown(ClusterVersion::OLDEST);
        catalog.upgrade(ClusterVersion::NEWEST, catalog.version).unwrap();
        assert!(Catalog::decode(&catalog.encode()).unwrap().began_by_growing());
    }

    #[test]
    fn only_a_disaster_puts_in_doubt_whether_a_users_rights_have_changed() {
        let mut catalog = grown(ClusterVersion::OLDEST);
        let deleted_at = catalog.version();
        catalog.apply(Command::Upgrade { to: ClusterVersion::NEWEST }).unwrap();
        assert!(catalog.has_same_rights_as_at("team", deleted_at));
        catalog.grow(3, BootId(2));
        assert!(catalog.has_same_rights_as_at("team", deleted_at));
        catalog.begin_generation(3, BootId(3));
        assert!(!catalog.has_same_rights_as_at("team", deleted_at));
    }
}
