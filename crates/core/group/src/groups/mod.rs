//! The replicated part of a shard's groups: their offsets and their metadata.
//!
//! Invariants: this is a pure function of the changes applied (I1), and an offset falls only by a rewind,
//! or in a group that allows it (P7). P7 is decided here, not when a commit arrives, because two commits
//! can be on their way through the log at once. Every group has members or offsets.

pub mod pending;
pub mod rewind;
pub mod stored_group;
pub mod undelete;

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use weir_types::{PartitionId, ShardId, TopicId, TransactionRefusal};

use crate::deleted_offsets::KeptDeletions;
use crate::groups::stored_group::Group;
use crate::shares::Shares;
use crate::{
    ChangeCount, Charge, Committed, ConsumersChange, Deletion, GroupChange, GroupMetadata,
    GroupOutcome, GroupRefusal, LowerCommits, NotNow, PersistentMap, Rules, Split, Unanswered,
    limits, split,
};

/// Groups that weigh more than this do not lose a deleted topic's offsets in one step.
const WEIGHT_IN_ONE_STEP: usize = 256 << 10;
/// Groups that weigh less than this fit under any limit, and are not worth an entry.
const WEIGHT_THAT_KEEPS_ROOM: usize = 4 << 10;

/// A clone shares every group with the original until one of them changes it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Groups {
    pub(crate) groups: PersistentMap<Arc<str>, Arc<Group>>,
    /// What each owner's groups weigh, and how many they are.
    pub(crate) weights: Shares,
    pub(crate) counts: Shares,
    pub(crate) changes: ChangeCount,
    /// The sum of the ticks.
    pub(crate) clock: Duration,
    pub(crate) split: Split,
    pub(crate) backward_commits: u64,
    pub(crate) keeps_deleted_topics: bool,
    /// Since cluster version 7, the offsets that are set aside keep their room.
    pub(crate) reserves_for_deleted_topics: bool,
    /// Since cluster version 8, they say whether their group had members.
    pub(crate) notes_members_of_deleted_topics: bool,
    /// The most room that they have had. Their limit falls when a broker takes on more replicas,
    /// and a member that is refused for that ends with a fatal error.
    pub(crate) kept_room: usize,
    pub(crate) unanswered: Unanswered,
    pub(crate) deleted: KeptDeletions,
}

impl Groups {
    /// By the newest rules, for groups that have no transactions beside them.
    pub fn apply(&mut self, change: &GroupChange) -> GroupOutcome {
        self.apply_by(Rules::Sparing(&Default::default()), change)
    }

    pub fn apply_by(&mut self, rules: Rules, change: &GroupChange) -> GroupOutcome {
        let outcome = match change {
            GroupChange::Commit { group, charge, from_member, lower, offsets } => {
                self.commit(rules, group, charge, *from_member, *lower, offsets)
            }
            GroupChange::Rewind { group, as_of, offsets } => self.rewind(group, *as_of, offsets),
            // Whoever holds the transactions takes this one first.
            GroupChange::CommitInTransaction { .. } => {
                Err(GroupRefusal::Transaction(TransactionRefusal::InvalidState))
            }
            GroupChange::GroupMetadata { group, charge, group_metadata } => {
                self.set_metadata(rules, group, charge, group_metadata)
            }
            GroupChange::Consumers { group, charge, change } => {
                self.change_consumers(rules, group, charge, change)
            }
            GroupChange::Delete { group } => self.delete(group),
            GroupChange::DeleteOffsets { group, partitions } => {
                self.delete_offsets(group, partitions)
            }
            GroupChange::DeleteOnce { group, partitions, deletion, most } => {
                self.delete_once(group, partitions.as_deref(), Some(*deletion), *most)
            }
            GroupChange::DeleteAndKeep { group, partitions, once, most, catalog_version } => {
                let partitions = partitions.as_deref();
                let delete = |it: &mut Self| it.delete_once(group, partitions, *once, *most);
                match partitions {
                    None => self.keeping_all(group, *catalog_version, delete),
                    _ => self.keeping(group, partitions, None, *catalog_version, delete),
                }
            }
            GroupChange::SetAside { group, topic } => self.set_aside(group, *topic),
            GroupChange::Undelete { group, id } => self.undelete(rules, group, *id),
            GroupChange::Purge(ids) => {
                ids.iter().for_each(|&id| self.deleted.remove(None, id));
                Ok(GroupOutcome::Done)
            }
            GroupChange::DateDeletions { through, at } => {
                self.deleted.date(*through, *at);
                Ok(GroupOutcome::Done)
            }
            GroupChange::DeletionsAnswered(deletions) => {
                self.unanswered.answered(deletions);
                Ok(GroupOutcome::Done)
            }
            GroupChange::Expire { group, as_of, partitions } => {
                self.expire(group, *as_of, partitions.as_deref())
            }
            GroupChange::Tick(elapsed) => {
                self.clock = self.clock.saturating_add(*elapsed);
                self.shorten_holds(*elapsed);
                Ok(GroupOutcome::Done)
            }
            GroupChange::Split { shard, shards } => {
                self.split_keeping(*shard, *shards, []);
                Ok(GroupOutcome::Done)
            }
            GroupChange::AdoptSplit(split) => self.adopt_split(split),
            GroupChange::KeepDeletedTopics => {
                self.keeps_deleted_topics = true;
                Ok(GroupOutcome::Done)
            }
            GroupChange::KeepRoom(bytes) => {
                self.kept_room = self.kept_room.max(*bytes);
                Ok(GroupOutcome::Done)
            }
            GroupChange::Absences { group, absences } => self.edit(group, |group| {
                group.absences = group.of_members(absences);
                GroupOutcome::Done
            }),
            GroupChange::Delays { group, delays, in_assigning } => self.edit(group, |group| {
                group.delays = group.of_members(delays);
                group.delays_in_assigning = group.of_members(in_assigning);
                GroupOutcome::Done
            }),
        };
        self.make_room();
        outcome.unwrap_or_else(GroupOutcome::Refused)
    }

    /// A [`GroupChange::Split`] that also keeps these other names on this shard.
    pub fn split_keeping<'a>(
        &mut self,
        shard: ShardId,
        shards: u16,
        others: impl IntoIterator<Item = &'a str>,
    ) {
        if shards > self.split.shards {
            // A deletion's repeat, or its undoing, must come to the shard that knows of it. But a name
            // that an adopted split has passed on may be a group's elsewhere by now.
            let kept = self.deleted.all().map(|it| split::hash(&it.group));
            let kept = kept.chain(others.into_iter().map(split::hash));
            let deleted =
                self.unanswered.hashes().chain(kept).filter(|&it| !self.split.passes_on(it));
            let held = self.names().map(split::hash).chain(deleted);
            self.split = Split::new(shard, shards, held);
        }
        self.make_room();
    }

    /// Whether it is time for [`GroupChange::KeepDeletedTopics`].
    pub fn should_keep_deleted_topics(&self) -> bool {
        !self.keeps_deleted_topics && self.weight() > WEIGHT_IN_ONE_STEP
    }

    /// The change that keeps the room which `limit` gives them, unless they have that already.
    pub fn room_to_keep(&self, limit: usize) -> Option<GroupChange> {
        let room = self.left_by_split(limit);
        let is_due = room > self.kept_room
            && self.weight() + self.deleted.weight() >= WEIGHT_THAT_KEEPS_ROOM;
        is_due.then_some(GroupChange::KeepRoom(room))
    }

    /// Forgets the offsets of purged topics, unless that is left to the leader.
    pub fn retain_topics(&mut self, keep: impl Fn(TopicId) -> bool) {
        if self.keeps_deleted_topics {
            return;
        }
        let gone = self.from(Bound::Unbounded).filter_map(|(name, group)| {
            let gone = group.topics().filter(|&topic| !keep(topic));
            let gone = Vec::from_iter(gone.flat_map(|topic| group.partitions_of(topic)));
            (!gone.is_empty()).then(|| (name.to_owned(), gone))
        });
        for (name, partitions) in Vec::from_iter(gone) {
            self.delete_offsets(&name, &partitions).expect("the group was just found");
        }
    }

    pub fn committed(&self, group: &str, partition: PartitionId) -> Option<&Committed> {
        self.groups.get(group)?.offsets.get(&partition)
    }

    pub fn offsets(&self, group: &str) -> impl Iterator<Item = (PartitionId, &Committed)> {
        let offsets = self.groups.get(group).into_iter().flat_map(|group| &group.offsets);
        offsets.map(|(partition, committed)| (*partition, committed))
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.from(Bound::Unbounded).map(|(name, _)| name)
    }

    pub fn count(&self) -> usize {
        self.groups.len()
    }

    /// At least the bytes that they take in a checkpoint, besides a few counters and the deleted offsets.
    pub fn weight(&self) -> usize {
        self.weights.total() + self.split.weight() + self.unanswered.weight()
    }

    /// How many times a member has committed below a partition's stored offset.
    pub fn backward_commits(&self) -> u64 {
        self.backward_commits
    }

    pub fn split(&self) -> &Split {
        &self.split
    }

    /// For a restore that has given up some of the shards which the split passes names on to. The
    /// log then goes by the catalog's split, as any does that has lost its own.
    pub fn forget_split_beyond(&mut self, shards: u16) {
        if self.split.shards > shards {
            self.split = Split::default();
        }
    }

    pub(crate) fn get(&self, name: &str) -> Option<&Group> {
        self.groups.get(name).map(|group| &**group)
    }

    /// Whether it has any of these offsets, or without a list the group.
    pub(crate) fn has(&self, name: &str, partitions: Option<&[PartitionId]>) -> bool {
        self.get(name).is_some_and(|group| {
            partitions.is_none_or(|all| all.iter().any(|it| group.offsets.get(it).is_some()))
        })
    }

    /// In order of name.
    pub(crate) fn from<'a>(
        &'a self,
        name: Bound<&'a str>,
    ) -> impl Iterator<Item = (&'a str, &'a Group)> {
        let groups = self.groups.range::<str, _>((name, Bound::Unbounded));
        groups.map(|(name, group)| (&**name, &**group))
    }

    pub(crate) fn changes(&self) -> ChangeCount {
        self.changes
    }

    pub(crate) fn clock(&self) -> Duration {
        self.clock
    }

    pub(crate) fn admits_by(&self, rules: Rules, group: &str, user: &str, limit: usize) -> bool {
        self.get(group).is_some() || self.percent_used(rules, user, limit) < 100
    }

    /// The owner who is nearest to being refused new groups, and how near, in percent.
    pub(crate) fn fullest_owner(&self, rules: Rules, limit: usize) -> Option<(&str, usize)> {
        let owners = self.counts.users().chain(self.deleted.aside_counts.users());
        let owners = owners.map(|user| (user, self.percent_used(rules, user, limit)));
        owners.max_by_key(|&(_, percent)| percent)
    }

    /// The last third of a user's share is kept for its groups to grow in, so that a flood of new
    /// ones does not starve the old.
    fn percent_used(&self, rules: Rules, user: &str, limit: usize) -> usize {
        let reserved = rules.reserved(user);
        let percent = |held: usize, most: usize| (held * 100).checked_div(most).unwrap_or(100);
        let (own, others) = self.reserved_for_deleted_topics(user);
        let limit = self.left_by_split(limit).saturating_sub(others);
        let for_new_groups = rules.share(&self.weights, user, limit) / 3 * 2;
        let by_count = percent(
            self.counts.held(user) + reserved.1,
            rules.share(&self.counts, user, limits::GROUPS),
        );
        percent(self.weights.held(user) + own + reserved.0, for_new_groups).max(by_count)
    }

    pub(crate) fn left_by_split(&self, limit: usize) -> usize {
        limit.saturating_sub(self.split.weight())
    }

    /// Weighs a group that is not here yet, and counts it against its owner.
    pub(crate) fn insert(&mut self, name: &str, mut group: Group) {
        group.weigh(name);
        self.weights.replace(&group.owner, 0, group.weight);
        self.counts.replace(&group.owner, 0, 1);
        let earlier = self.groups.insert_cow(name.into(), Arc::new(group));
        assert!(earlier.is_none(), "group {name} was there already");
    }

    fn commit(
        &mut self,
        rules: Rules,
        name: &str,
        charge: &Charge,
        from_member: bool,
        lower: LowerCommits,
        offsets: &[(PartitionId, Committed)],
    ) -> Result<GroupOutcome, GroupRefusal> {
        let results = self.grow(rules, name, charge, 0, |group, most| {
            // It is no exactly-once group.
            if from_member {
                group.holds_trims_for = Duration::ZERO;
            }
            Vec::from_iter(
                offsets.iter().map(|(partition, new)| group.commit(*partition, new, lower, most)),
            )
        })?;
        self.count_ignored(name, lower, &results);
        if from_member {
            let backward = results.iter().filter(|it| **it == Err(GroupRefusal::Backward)).count();
            self.backward_commits = self.backward_commits.saturating_add(backward as u64);
        }
        Ok(GroupOutcome::Each(results))
    }

    fn set_metadata(
        &mut self,
        rules: Rules,
        name: &str,
        charge: &Charge,
        group_metadata: &Arc<GroupMetadata>,
    ) -> Result<GroupOutcome, GroupRefusal> {
        // The last member's leaving is never refused, or it would be proposed again for ever. The
        // group may since have been deleted, or may never have had room for its members.
        if group_metadata.members.is_empty() && self.get(name).is_none() {
            return Ok(GroupOutcome::Done);
        }
        let reserve = self.reserve_for_members(rules, name, charge);
        self.grow(rules, name, charge, reserve, |group, most| {
            group.set_metadata(group_metadata, most)
        })??;
        Ok(GroupOutcome::Done)
    }

    fn change_consumers(
        &mut self,
        rules: Rules,
        name: &str,
        charge: &Charge,
        change: &ConsumersChange,
    ) -> Result<GroupOutcome, GroupRefusal> {
        // Likewise, a removal is never refused.
        if change.saved.is_some() || self.get(name).is_some() {
            let members = self.get(name).and_then(|it| it.consumers.as_ref());
            let is_member = members
                .zip(change.saved.as_ref())
                .is_some_and(|(all, (id, _))| all.members.get(id).is_some());
            let reserve = if is_member { self.reserve_for_members(rules, name, charge) } else { 0 };
            self.grow(rules, name, charge, reserve, |group, most| {
                group.change_consumers(change, most)
            })??;
        }
        Ok(GroupOutcome::Done)
    }

    fn delete(&mut self, name: &str) -> Result<GroupOutcome, GroupRefusal> {
        let group = self.groups.remove_cow(name).ok_or(GroupRefusal::UnknownGroup)?;
        self.weights.replace(&group.owner, group.weight, 0);
        self.counts.replace(&group.owner, 1, 0);
        Ok(GroupOutcome::Done)
    }

    pub(crate) fn delete_offsets(
        &mut self,
        name: &str,
        partitions: &[PartitionId],
    ) -> Result<GroupOutcome, GroupRefusal> {
        self.edit(name, |group| {
            partitions.iter().for_each(|partition| group.delete_offset(*partition));
            GroupOutcome::Done
        })
    }

    fn delete_once(
        &mut self,
        name: &str,
        partitions: Option<&[PartitionId]>,
        deletion: Option<Deletion>,
        most: usize,
    ) -> Result<GroupOutcome, GroupRefusal> {
        // One that finds nothing to delete is not noted. Its repeat is then like a first one that is late.
        if let Some(deletion) = deletion.filter(|_| self.has(name, partitions)) {
            self.unanswered.admit(deletion, most).map_err(|why| match why {
                NotNow::MayRepeat(earlier) => GroupRefusal::MayBeRepeated(earlier),
                NotNow::NoRoom => GroupRefusal::Busy,
            })?;
        }
        match partitions {
            Some(partitions) => self.delete_offsets(name, partitions),
            None => self.delete(name),
        }
    }

    fn expire(
        &mut self,
        name: &str,
        as_of: ChangeCount,
        partitions: Option<&[PartitionId]>,
    ) -> Result<GroupOutcome, GroupRefusal> {
        match (self.get(name), partitions) {
            (Some(group), _) if group.last_change > as_of => Ok(GroupOutcome::Done),
            (_, Some(partitions)) => self.delete_offsets(name, partitions),
            (_, None) => self.delete(name),
        }
    }

    /// A group that the split did not keep had been deleted by then, in the part that was lost.
    fn adopt_split(&mut self, split: &Split) -> Result<GroupOutcome, GroupRefusal> {
        if split.shards >= self.split.shards {
            self.split = split.clone();
            for name in Vec::from_iter(self.names().filter(|it| !split.holds(it)).map(String::from))
            {
                self.delete(&name)?;
            }
            for it in
                Vec::from_iter(self.deleted.all().filter(|it| !split.holds(&it.group)).cloned())
            {
                self.deleted.remove(it.topic, it.id);
            }
        }
        Ok(GroupOutcome::Done)
    }

    /// Edits a group, which it first creates if need be. `edit` is told the most that it may weigh.
    fn grow<T>(
        &mut self,
        rules: Rules,
        name: &str,
        Charge { user, limit }: &Charge,
        reserve: usize,
        edit: impl FnOnce(&mut Group, usize) -> T,
    ) -> Result<T, GroupRefusal> {
        if !self.admits_by(rules, name, user, *limit) {
            return Err(GroupRefusal::Full);
        }
        let room = self.room_for(rules, name, user, *limit, reserve);
        self.grow_within(name, user, |_, _| room, edit)
    }

    /// By how much this user may make the group grow, if its owner has so much beyond its share.
    pub(crate) fn room_for(
        &self,
        rules: Rules,
        name: &str,
        user: &str,
        limit: usize,
        reserve: usize,
    ) -> usize {
        let owner = self.get(name).map_or(user, |it| &it.owner);
        let (own, others) = self.reserved_for_deleted_topics(owner);
        let limit = self.left_by_split(limit).max(self.kept_room).saturating_sub(others);
        let share = rules.share(&self.weights, owner, limit).saturating_sub(own);
        let bare = limits::GROUP_OVERHEAD + name.len() + user.len();
        let new = if self.get(name).is_none() { bare } else { 0 };
        let reserved = rules.reserved(owner).0.max(rules.reserved(user).0);
        (share + reserve).saturating_sub(self.weights.held(owner) + new + reserved)
    }

    /// Offsets cannot take this, so a group that is running has room for new assignments. It is a quarter
    /// of what its owner's share leaves to the other users.
    fn reserve_for_members(&self, rules: Rules, name: &str, charge: &Charge) -> usize {
        let running = self.get(name).filter(|it| rules.are_sparing() && it.member_count() > 0);
        let limit = self.left_by_split(charge.limit).max(self.kept_room);
        running.map_or(0, |it| rules.share(&self.weights, &it.owner, limit) / 12)
    }

    /// Likewise, but a new group may also take the room that is kept for its owner's old ones.
    /// `room` says by how much it may grow, given the weights and its owner.
    pub(crate) fn grow_within<T>(
        &mut self,
        name: &str,
        user: &str,
        room: impl FnOnce(&Shares, &str) -> usize,
        edit: impl FnOnce(&mut Group, usize) -> T,
    ) -> Result<T, GroupRefusal> {
        if self.get(name).is_none() {
            if !self.split.holds(name) {
                return Err(GroupRefusal::OnAnotherShard);
            }
            self.insert(name, Group { owner: user.into(), ..Group::default() });
        }
        let group = self.get(name).expect("it is there by now");
        let room = room(&self.weights, &group.owner);
        let most = limits::GROUP_BYTES.min(group.weight + room);
        self.changes.0 = self.changes.0.saturating_add(1);
        let now = (self.changes, self.clock);
        self.edit(name, |group| {
            (group.last_change, group.last_change_at) = now;
            edit(group, most)
        })
    }

    /// A group that is left with neither members nor offsets goes.
    pub(crate) fn edit<T>(
        &mut self,
        name: &str,
        edit: impl FnOnce(&mut Group) -> T,
    ) -> Result<T, GroupRefusal> {
        let group = self.groups.get_mut_cow(name).ok_or(GroupRefusal::UnknownGroup)?;
        let group = Arc::make_mut(group);
        let before = group.weight;
        let result = edit(group);
        self.weights.replace(&group.owner, before, group.weight);
        if group.is_empty() {
            self.delete(name)?;
        }
        Ok(result)
    }
}
