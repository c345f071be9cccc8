//! Keeps a group's places through a topic's deletion, whichever protocol its members speak.
//!
//! A deletion makes members forget their positions: they are relieved of the partitions, are put out, or
//! restart by themselves. Once the topic is back, they might start at the end wherever their group has no
//! offset. So each such partition gets its start, before the request that could take it from its member.
//! So does a new topic that has taken a name which a member holds, or subscribes to. And so does one whose name
//! a member subscribes to only later, if the group was running when it lost the earlier topic: some clients drop
//! a deleted topic from their subscription, or stop being members until it is back.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::{Moment, PartitionId};

use super::Coordinator;
use crate::live::LiveGroup;
use crate::outbox::Awaited;
use crate::topic_id_fence::partitions_of;
use crate::{
    Committed, GroupChange, GroupEffect, GroupRefusal, GroupRequest, Groups, Join, KnownTopics,
    LowerCommits, MemberEpoch, PartitionSet, limits, subscription,
};

impl Coordinator {
    /// Returns the owner, and the bytes to book once the request itself has had its turn.
    pub(super) fn keep_places(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        request: &GroupRequest,
    ) -> Result<Option<(Arc<str>, usize)>, GroupRefusal> {
        let interrupted = self.interrupted(now, topics, request);
        let Some((group, interrupted)) = request.group().zip(interrupted) else { return Ok(None) };
        let rules = self.rules();
        let live = self.live.get_mut(group).expect("it has just been looked at");
        let owner = live.owner().clone();
        let lacking =
            Vec::from_iter(interrupted.iter().filter(|it| groups.position(group, *it).is_none()));
        if !lacking.is_empty() && !self.outbox.metadata_pace.take(now, &owner, 0) {
            let takes_nothing = matches!(request, GroupRequest::Heartbeat(_));
            return if takes_nothing { Ok(None) } else { Err(GroupRefusal::Busy) };
        }
        let bytes = lacking.len() * Committed::log_start().weight();
        if let LiveGroup::Classic(live) = live {
            if bytes > groups.room_for(rules, group, &owner, self.outbox.limit, 0) {
                let returns = lacking.iter().map(|it| topics.back_at(it.topic));
                live.interrupted_since = returns.chain(live.interrupted_since).min();
            }
            live.places_kept_at = Some(topics.topics_version());
        }
        if let LiveGroup::Consumer(live) = live {
            live.heirs_sought_at = Some(topics.next_id());
        }
        self.store_starts(topics, (group, &owner), &lacking);
        Ok((bytes > 0).then_some((owner, bytes)))
    }

    /// Gives the group the starts of the topics that this join subscribes to, if their namesakes were deleted under it.
    pub(super) fn start_heirs(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        join: &Join,
    ) -> Result<(), GroupRefusal> {
        let lost = groups.topics_deleted_under(&join.group);
        let names = BTreeSet::from_iter(lost.filter_map(|it| topics.last_name_of(it)));
        let Some(protocol) = join.protocols.first().filter(|_| !names.is_empty()) else {
            return Ok(());
        };
        let subscribed = subscription::topics(&protocol.metadata).into_iter().flatten();
        let subscribed = subscribed.filter_map(|it| names.get(str::from_utf8(it).ok()?));
        let heirs = subscribed.filter_map(|it| topics.named(it)).filter(|&it| {
            topics.continues_from(it).is_some() && !groups.has_given_up(&join.group, it)
        });
        let all = partitions_of(heirs.collect(), topics).take(limits::MOST_INTERRUPTED);
        let lacking = Vec::from_iter(all.filter(|it| groups.position(&join.group, *it).is_none()));
        self.store_starts_in_turn(now, topics, (&join.group, &join.user), &lacking)
    }

    /// A member's commit in these partitions has shown that their topics were created again under it.
    /// Its group begins at the start of their other partitions too.
    pub(super) fn start_the_rest(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        (group, user): (&str, &str),
        fenced: &BTreeSet<PartitionId>,
    ) -> Result<(), GroupRefusal> {
        let all = partitions_of(fenced.iter().map(|it| it.topic).collect(), topics);
        let rest = all.filter(|it| !fenced.contains(it) && groups.position(group, *it).is_none());
        self.store_starts_in_turn(now, topics, (group, user), &Vec::from_iter(rest))
    }

    fn store_starts_in_turn(
        &mut self,
        now: Moment,
        topics: &dyn KnownTopics,
        (group, user): (&str, &str),
        lacking: &[PartitionId],
    ) -> Result<(), GroupRefusal> {
        let bytes = lacking.len() * Committed::log_start().weight();
        if bytes > limits::UNPACED_BYTES
            && !self.outbox.metadata_pace.take(now, &user.into(), bytes)
        {
            return Err(GroupRefusal::Busy);
        }
        self.store_starts(topics, (group, user), lacking);
        Ok(())
    }

    /// An offset that follows the log start is read as the present one, so a commit must be compared with that too.
    pub(super) fn bring_starts_up_to_date(
        &mut self,
        groups: &Groups,
        topics: &dyn KnownTopics,
        (group, user): (&str, &str),
        offsets: &[(PartitionId, Committed)],
    ) {
        let outdated = offsets.iter().filter(|(id, new)| {
            groups.committed(group, *id).is_some_and(|old| {
                old.follows_start() && old.offset.max(new.offset) < topics.log_start(*id)
            })
        });
        self.store_starts(topics, (group, user), &Vec::from_iter(outdated.map(|(id, _)| *id)));
    }

    /// For a group that may have lost its first offsets there. Its caller sees in `groups` what came of it.
    pub fn give_starts(
        &mut self,
        topics: &dyn KnownTopics,
        (group, user): (&str, &str),
        lacking: &[PartitionId],
        out: &mut Vec<GroupEffect>,
    ) {
        self.store_starts(topics, (group, user), lacking);
        out.append(&mut self.outbox.effects);
    }

    fn store_starts(
        &mut self,
        topics: &dyn KnownTopics,
        (group, owner): (&str, &str),
        lacking: &[PartitionId],
    ) {
        let by_topic = lacking.chunk_by(|a, b| a.topic == b.topic);
        for part in by_topic.flat_map(|it| it.chunks(limits::PARTITIONS_AT_ONCE)) {
            let start = |it| Committed::log_start_from(topics.log_start(it));
            let commit = GroupChange::Commit {
                group: group.to_owned(),
                charge: self.outbox.charge(owner.to_owned()),
                from_member: false,
                // Even in a group that allows rewinds, a start must not replace a commit that is in flight.
                lower: LowerCommits::Refused,
                offsets: part.iter().map(|&it| (it, start(it))).collect(),
            };
            self.outbox.propose(commit, Awaited::Nobody);
            let set_aside = GroupChange::SetAside { group: group.to_owned(), topic: part[0].topic };
            if topics.can_be_undeleted(part[0].topic) {
                self.outbox.propose(set_aside, Awaited::Nobody);
            }
        }
    }

    /// `None` if this request calls for no look.
    fn interrupted(
        &mut self,
        now: Moment,
        topics: &dyn KnownTopics,
        request: &GroupRequest,
    ) -> Option<PartitionSet> {
        let name = request.group()?;
        let live = match (self.live.get(name)?, request) {
            (LiveGroup::Consumer(live), GroupRequest::ConsumerHeartbeat(it)) => {
                if it.epoch < MemberEpoch::JOIN {
                    return None;
                }
                let mut interrupted = match it.epoch {
                    MemberEpoch::JOIN => PartitionSet::default(),
                    _ => live.interrupted(&it.member, topics),
                };
                let mut heirs = BTreeSet::from_iter(live.newly_matched_heirs(it, topics));
                if live.may_have_new_heirs(topics) {
                    heirs.extend(live.subscribed_heirs(topics));
                    let (members, weight) = self.live.size(name);
                    self.queue.charge_for_reading(now, members, weight);
                }
                if !heirs.is_empty() {
                    let all = partitions_of(heirs, topics).take(limits::MOST_INTERRUPTED);
                    interrupted = interrupted.union(&all.collect());
                }
                return Some(interrupted);
            }
            (LiveGroup::Classic(it), _) if it.places_kept_at != Some(topics.topics_version()) => it,
            _ => return None,
        };
        let is_due = match request {
            GroupRequest::Join(_) | GroupRequest::Sync(_) | GroupRequest::Leave(_) => true,
            GroupRequest::Commit(commit) => self.may_expel(commit, topics),
            // It waits for no turn, so this is left to a later one while others wait for theirs.
            GroupRequest::Heartbeat(_) => self.queue.is_open(now),
            _ => false,
        };
        let interrupted =
            is_due.then(|| live.interrupted(topics, self.version.continues_offsets_of_names()))?;
        let (members, weight) = self.live.size(name);
        self.queue.charge_for_reading(now, members + interrupted.count(), weight);
        Some(interrupted)
    }
}
