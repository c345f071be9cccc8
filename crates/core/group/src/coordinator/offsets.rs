//! Decides who may commit or delete a group's offsets, whichever protocol its members speak.

use std::collections::BTreeSet;

use weir_types::{Moment, PartitionId, Ticket, TopicId};

use super::Coordinator;
use crate::commit::Screened;
use crate::live::LiveGroup;
use crate::outbox::Awaited;
use crate::topic_id_fence::TopicIdFence;
use crate::{
    Caller, Commit, Committed, Deletion, GroupChange, GroupRefusal, GroupReply, Groups,
    KnownTopics, LowerCommits, inspection, limits,
};

impl Coordinator {
    pub(super) fn commit(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        mut commit: Commit,
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        self.put_out_if_past_lost_output(now, groups, &commit)?;
        let caller = commit.caller.as_ref();
        let instance = commit.transactor.as_ref().map(|it| it.instance);
        let guesses = self.guesses_at_stale_positions();
        let member = caller.map(|it| &*it.member).or_else(|| self.stale_holder(&commit, topics));
        let member = member.map(str::to_owned);
        let fence = match self.live.get_mut(&commit.group) {
            Some(LiveGroup::Classic(live)) => {
                match live.permit_commit(now, caller) {
                    // As in Kafka, a producer need not say which member it works for, nor wait for a rebalance.
                    Err(GroupRefusal::RebalanceInProgress) if instance.is_some() => {}
                    Err(_) if instance.is_some() && caller.is_none() => {}
                    permit => permit?,
                }
                live.fence(member.as_deref())
            }
            Some(LiveGroup::Consumer(live)) if instance.is_some() && caller.is_none() => {
                live.fence_of_unnamed_member(commit.offsets.iter().map(|(it, _)| *it), topics)
            }
            Some(LiveGroup::Consumer(live)) => {
                caller.filter(|_| instance.is_some()).map_or(Ok(()), |it| live.check_tenure(it))?;
                let partitions = commit.offsets.iter().map(|(partition, _)| *partition);
                live.permit_commit(now, caller, partitions, topics)?
            }
            None if caller.is_some() => return Err(GroupRefusal::UnknownMember),
            None => TopicIdFence::NONE,
        };
        let fence = if commit.caller.is_some() || guesses { fence } else { TopicIdFence::NONE };
        let lapsed = self.fence_of_lapsed_member(now, groups, &commit, topics);
        let stale = std::mem::take(&mut commit.stale);
        let is_fenced = |it: PartitionId| {
            let is_refused = |fence| refuses(fence, instance.is_some(), it.topic, topics);
            stale.contains(&it) || lapsed.into_iter().chain([fence]).any(is_refused)
        };
        if commit.caller.is_some() {
            commit.lift_old_positions(topics);
        }
        let fenced = commit.offsets.iter().map(|(it, _)| *it).filter(|&it| is_fenced(it));
        let fenced = BTreeSet::from_iter(fenced);
        let is_a_members =
            member.is_some() || lapsed.is_some() || self.live.consumer(&commit.group).is_some();
        let (deleted, given_up) = self.deleted_topics_in(&commit, topics)?;
        if is_a_members && !fenced.is_empty() {
            self.start_the_rest(now, groups, topics, (&commit.group, &commit.user), &fenced)?;
            self.outbox.lapsed.iter_mut().for_each(|it| it.note_refusal(now, &commit, topics));
        }
        let Screened { results, mut offsets, has_recreated_topics } =
            commit.screen(topics, is_a_members, is_fenced, &given_up);
        let Commit { group, user, caller, transactor, rewinds_from, .. } = commit;
        if let Some(as_of) = rewinds_from {
            results.iter().cloned().collect::<Result<(), _>>()?;
            if caller.is_some() || instance.is_some() || !self.version.can_rewind() {
                return Err(GroupRefusal::Backward);
            }
            for (_, it) in &mut offsets {
                it.was_taken_back = self.version.notes_offsets_taken_back();
            }
            let awaited = Awaited::Lowering { ticket, screened: results };
            self.outbox.propose(GroupChange::Rewind { group, as_of, offsets }, awaited);
            return Ok(None);
        }
        // The starts that stand in for fenced positions must not replace a commit that is in flight.
        let lower = match has_recreated_topics {
            true => LowerCommits::Refused,
            false => self.lower_commits(&group, topics),
        };
        // A consumer group assigns by topic id, so its member is told to give up the old topic anyway.
        if let Some(member) = member.filter(|_| has_recreated_topics) {
            self.with_live(now, &group, |live, out| {
                if let LiveGroup::Classic(live) = live {
                    live.expel(now, &member, out);
                }
            });
        }
        if offsets.is_empty() {
            return Ok(Some(GroupReply::Each(results)));
        }
        // It drops its id when it is answered, so the next coordinator must not wait for that id.
        let is_expelled =
            has_recreated_topics && matches!(self.live.get(&group), Some(LiveGroup::Classic(_)));
        let awaited = if is_expelled && !self.call_roll_at_once(now, groups, &group) {
            Awaited::Expulsion { group: group.clone(), ticket, screened: results }
        } else if lower == LowerCommits::Taken
            && caller.is_none()
            && instance.is_none()
            && groups.is_above_any(&group, &offsets)
        {
            Awaited::Lowering { ticket, screened: results }
        } else {
            Awaited::Items { ticket, screened: results }
        };
        if lower != LowerCommits::Taken {
            self.bring_starts_up_to_date(groups, topics, (&group, &user), &offsets);
        }
        let set_aside = |topic| GroupChange::SetAside { group: group.clone(), topic };
        let set_aside = Vec::from_iter(deleted.into_iter().map(set_aside));
        let (charge, from_member) = (self.outbox.charge(user), caller.is_some());
        let change = match transactor.map(|it| it.instance) {
            Some(instance) => {
                GroupChange::CommitInTransaction { group, charge, instance, lower, offsets }
            }
            None => GroupChange::Commit { group, charge, from_member, lower, offsets },
        };
        self.outbox.propose(change, awaited);
        for change in set_aside {
            self.outbox.propose(change, Awaited::Nobody);
        }
        Ok(None)
    }

    fn lower_commits(&self, group: &str, topics: &dyn KnownTopics) -> LowerCommits {
        match self.version.can_rewind() {
            false => LowerCommits::Refused,
            true if topics.allows_rewind(group) => LowerCommits::Taken,
            true => LowerCommits::RefusedAndCounted,
        }
    }

    /// Nothing less makes a consumer drop its positions. A transaction that names no member may be any of theirs.
    fn put_out_if_past_lost_output(
        &mut self,
        now: Moment,
        groups: &Groups,
        commit: &Commit,
    ) -> Result<(), GroupRefusal> {
        let Some(group) = commit.transactor.as_ref().and_then(|_| groups.get(&commit.group)) else {
            return Ok(());
        };
        let meant = match &commit.caller {
            Some(caller) => Vec::from_iter(group.past_lost_output.get(&*caller.member)),
            None => Vec::from_iter(&group.past_lost_output),
        };
        let is_at_version_6 = !self.version.holds_after_disasters();
        // Only a disaster at version 6 makes a group hold trims, and its guards outlast the upgrade.
        let refuses_retries = is_at_version_6 || groups.holds_trims(&commit.group);
        let may_be_unaware = commit.caller.is_none()
            && matches!(self.live.get(&commit.group), Some(LiveGroup::Classic(it))
                if it.may_have_an_unaware_outcast() || (is_at_version_6 && it.has_expelled_its_last()));
        if meant.is_empty() && !may_be_unaware {
            return Ok(());
        }
        self.with_live(now, &commit.group, |live, out| {
            for id in meant {
                match live {
                    LiveGroup::Classic(live) if refuses_retries => {
                        live.expel_past_lost_output(now, id, out)
                    }
                    LiveGroup::Classic(live) => live.expel(now, id, out),
                    LiveGroup::Consumer(live) => live.put_out(id, out),
                }
            }
        });
        Err(GroupRefusal::UnknownMember)
    }

    /// A consumer group's member commits as it gives up a deleted topic, and goes on from there if that
    /// comes back. Also returns the partitions that it has given up already, where it may not.
    fn deleted_topics_in(
        &self,
        commit: &Commit,
        topics: &dyn KnownTopics,
    ) -> Result<(BTreeSet<TopicId>, BTreeSet<PartitionId>), GroupRefusal> {
        let Some((live, caller)) = self.live.consumer(&commit.group).zip(commit.caller.as_ref())
        else {
            return Ok(Default::default());
        };
        let (member, _) = live.check_epoch(caller)?;
        let deleted = commit.offsets.iter().filter(|(it, _)| topics.can_be_undeleted(it.topic));
        let (owned, given_up): (BTreeSet<_>, _) =
            deleted.map(|(it, _)| *it).partition(|&it| member.owns(it));
        Ok((owned.iter().map(|it| it.topic).collect(), given_up))
    }

    /// Where the group had no room to keep a member's place, that member is told the log start all the same.
    pub(super) fn fetch_offsets(
        &self,
        groups: &Groups,
        topics: &dyn KnownTopics,
        group: &str,
        partitions: Option<Vec<PartitionId>>,
        caller: Option<Caller>,
    ) -> Result<GroupReply, GroupRefusal> {
        let member = self.live.consumer(group).zip(caller);
        let member = member.map(|(live, caller)| live.check_epoch(&caller)).transpose()?;
        let mut offsets = inspection::offsets(groups, group, partitions);
        let interrupted_since = match self.live.get(group) {
            Some(LiveGroup::Classic(live)) => live.interrupted_since,
            _ => member.and_then(|(it, _)| it.interrupted_since),
        };
        if let Some(since) = interrupted_since {
            for (PartitionId { topic, .. }, offset) in &mut offsets {
                let back_at = topics.as_new_as(*topic);
                if back_at != *topic && back_at >= since {
                    offset.get_or_insert_with(Committed::log_start);
                }
            }
        }
        Ok(GroupReply::Offsets(offsets))
    }

    pub(super) fn may_expel(&self, commit: &Commit, topics: &dyn KnownTopics) -> bool {
        let Some(LiveGroup::Classic(live)) = self.live.get(&commit.group) else { return false };
        let Some(caller) = &commit.caller else {
            return self.stale_holder(commit, topics).is_some();
        };
        let fence = live.fence(Some(&caller.member));
        let given = commit.offsets.iter().map(|(partition, _)| partition);
        let mut partitions = given.chain(commit.resets.iter().map(|(partition, _)| partition));
        let is_refused = |topic| refuses(fence, commit.transactor.is_some(), topic, topics);
        partitions.any(|it| commit.stale.contains(it) || is_refused(it.topic))
    }

    pub(super) fn delete_offsets(
        &mut self,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        group: String,
        asked: &[(String, PartitionId)],
        once: Option<Deletion>,
    ) -> Result<(), GroupRefusal> {
        let subscribed = inspection::subscribed(self.live.get(&group), asked)?;
        let is_free = |partition: &PartitionId| !subscribed.contains(&partition.topic);
        let result = |it| if is_free(it) { Ok(()) } else { Err(GroupRefusal::Subscribed) };
        let screened = asked.iter().map(|(_, partition)| result(partition)).collect();
        let partitions = asked.iter().map(|(_, partition)| *partition).filter(is_free).collect();
        let change = self.deletion(topics, group, Some(partitions), once);
        self.outbox.propose(change, Awaited::Items { ticket, screened });
        Ok(())
    }

    /// Of these offsets, or without a list of the group.
    pub(super) fn deletion(
        &self,
        topics: &dyn KnownTopics,
        group: String,
        partitions: Option<Vec<PartitionId>>,
        once: Option<Deletion>,
    ) -> GroupChange {
        let most = limits::unanswered(self.outbox.limit);
        let catalog_version = topics.catalog_version();
        GroupChange::DeleteAndKeep { group, partitions, once, most, catalog_version }
    }
}

/// A refusal makes the member read the new topic again. Only a transaction can take back what it has read,
/// and it must, since a consumer group may have given the same partition to another member.
fn refuses(
    fence: TopicIdFence,
    is_transaction: bool,
    topic: TopicId,
    topics: &dyn KnownTopics,
) -> bool {
    if is_transaction { fence.excludes(topic, topics) } else { fence.doubts(topic, topics) }
}
