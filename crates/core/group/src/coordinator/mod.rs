//! Coordinates all groups of one shard for one term.
//!
//! Invariants: every ticket is answered once, or handed back by `abdicate`. No event costs more
//! than the size of the one group that it concerns, and a heartbeat or commit not even that.

use std::ops::Bound;

use weir_types::{Moment, PartitionId, Term, Ticket};

use crate::classic::ClassicGroup;
use crate::classic::member_id::MemberIds;
use crate::commit::Screened;
use crate::expiry::Expiry;
use crate::live::LiveGroups;
use crate::outbox::{Awaited, Outbox};
use crate::queue::Queue;
use crate::topic_id_fence::TopicIdFence;
use crate::{
    ChangeId, Commit, ExpiryRules, GroupChange, GroupEffect, GroupMetadata, GroupOutcome,
    GroupRefusal, GroupReply, GroupRequest, Groups, Join, KnownTopics, Leave, inspection, limits,
};

/// The timers of one poll stop at the group that brings them to this many members.
const MEMBERS_IN_A_POLL: usize = 4096;
/// A commit or a fetch of offsets that is no larger than this never waits for its turn.
const SMALL_REQUEST_BYTES: usize = 16 << 10;
const TROUBLE_FROM_PERCENT: usize = 80;

pub struct Coordinator {
    live: LiveGroups,
    ids: MemberIds,
    queue: Queue,
    expiry: Expiry,
    outbox: Outbox,
}

impl Coordinator {
    /// `groups` must have applied every entry of earlier terms.
    pub fn new(groups: &Groups, term: Term, expiry: ExpiryRules, now: Moment) -> Self {
        let mut coordinator = Self {
            live: LiveGroups::default(),
            ids: MemberIds::new(term),
            queue: Queue::default(),
            expiry: Expiry::new(expiry, groups, now),
            outbox: Outbox::default(),
        };
        for (name, group) in groups.after(None) {
            if !group.group_metadata().members.is_empty() {
                coordinator.advance(now, groups, name);
            }
        }
        coordinator
    }

    /// The groups' limit follows the quota of their shard's log. Call before any request.
    pub fn set_quota(&mut self, quota: u64) {
        self.outbox.limit = limits::stored_bytes(quota);
    }

    pub fn request(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        request: GroupRequest,
        out: &mut Vec<GroupEffect>,
    ) {
        if let Err(refusal) = request.check() {
            self.outbox.refuse(ticket, refusal);
        } else if self.size(groups, &request).is_none() || self.queue.is_open(now) {
            self.serve(now, groups, topics, ticket, request);
        } else {
            let name = request.group().unwrap_or_default();
            let owner = self.owner(groups, name).unwrap_or(request.user());
            let line = if owner.is_empty() { name } else { owner }.to_owned();
            if !self.queue.push(&line, ticket, request) {
                self.outbox.refuse(ticket, GroupRefusal::Unavailable);
            }
        }
        self.flush(now, out);
    }

    /// Reports on a proposal. Without an outcome, the log has refused it and never will apply it.
    pub fn applied(
        &mut self,
        now: Moment,
        groups: &Groups,
        change: ChangeId,
        outcome: Option<GroupOutcome>,
        out: &mut Vec<GroupEffect>,
    ) {
        let outcome = outcome.unwrap_or(GroupOutcome::Refused(GroupRefusal::Unavailable));
        match self.outbox.awaited.remove(&change) {
            Some(Awaited::GroupMetadata { group }) if self.live.get(&group).is_some() => {
                self.with_group(now, groups, &group, "", |membership, this| {
                    membership.saved(now, change, outcome, &mut this.outbox);
                });
            }
            Some(Awaited::Nobody) => self.expiry.concluded(now, change),
            Some(awaited) => self.outbox.conclude(awaited, outcome),
            None => {}
        }
        self.flush(now, out);
    }

    pub fn poll(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        out: &mut Vec<GroupEffect>,
    ) {
        if now < self.next_wake() {
            return;
        }
        while let Some((ticket, request)) = self.queue.pop(now) {
            self.serve(now, groups, topics, ticket, request);
            self.flush(now, out);
        }
        let mut members = 0;
        while members < MEMBERS_IN_A_POLL
            && let Some((_, name)) = self.live.next_timer().filter(|(at, _)| *at <= now)
        {
            members += 16 + self.live.size(&name).0;
            self.advance(now, groups, &name);
        }
        let is_live = |name: &str| self.live.get(name).is_some();
        self.expiry.poll(now, groups, topics, is_live, &mut self.outbox);
        self.flush(now, out);
    }

    pub fn next_wake(&self) -> Moment {
        self.live.next_wake().min(self.queue.next_wake()).min(self.expiry.next_wake())
    }

    /// For a change that no client waits for. Whoever wants it sees in `groups` what came of it.
    pub fn propose(&mut self, change: GroupChange, out: &mut Vec<GroupEffect>) {
        self.outbox.propose(change, Awaited::Nobody);
        out.append(&mut self.outbox.effects);
    }

    /// Says so if some user's groups are near a limit.
    pub fn trouble(&self, groups: &Groups) -> Option<String> {
        let stored = groups.fullest_owner(self.outbox.limit).map(|fullest| {
            let advice =
                "delete those that are unused, set groups.retention, or raise log.capacity";
            (fullest, "new groups are", advice)
        });
        let live = self.live.fullest_owner().map(|fullest| {
            (fullest, "new members are", "stop consumers, or let them subscribe to fewer topics")
        });
        let ((owner, percent), refused, advice) =
            stored.into_iter().chain(live).max_by_key(|((_, percent), ..)| *percent)?;
        (percent >= TROUBLE_FROM_PERCENT).then(|| {
            let whose = if owner.is_empty() { String::new() } else { format!(" of user {owner}") };
            format!(
                "groups{whose} are at {percent}% of the limit at which {refused} refused; {advice}"
            )
        })
    }

    /// Gives up, and returns every ticket that is still unanswered.
    pub fn abdicate(self) -> Vec<Ticket> {
        let awaiting_the_log = self.outbox.awaited.values().filter_map(Awaited::ticket);
        self.live.held().chain(self.queue.tickets()).chain(awaiting_the_log).collect()
    }

    fn flush(&mut self, now: Moment, out: &mut Vec<GroupEffect>) {
        self.queue.charge_for_logging(now, std::mem::take(&mut self.outbox.group_metadata_bytes));
        out.append(&mut self.outbox.effects);
    }

    /// How many members or offsets a request looks at, and how many bytes. `None` if it is cheap.
    fn size(&self, groups: &Groups, request: &GroupRequest) -> Option<(usize, usize)> {
        let name = request.group().unwrap_or_default();
        let stored = || groups.get(name).map_or((0, 0), |it| (it.offsets.len(), it.weight));
        let (members, weight) = self.live.size(name);
        let (items, bytes) = (request.items(), request.bytes());
        let unless_small = |size: (usize, usize)| (size.1 > SMALL_REQUEST_BYTES).then_some(size);
        match request {
            GroupRequest::Heartbeat(_) => None,
            GroupRequest::Commit(_) => unless_small((items, bytes)),
            GroupRequest::FetchOffsets { partitions: None, .. }
            | GroupRequest::FetchOffsetsAfter { .. } => {
                unless_small((stored().0.min(limits::PARTITIONS_AT_ONCE), stored().1))
            }
            GroupRequest::FetchOffsets { .. } => {
                let metadata = stored().1.min(items * limits::OFFSET_METADATA_BYTES);
                unless_small((items, bytes + metadata))
            }
            GroupRequest::List { .. } => {
                let listed = limits::LISTED_AT_ONCE.min(groups.names().len());
                Some((listed, listed * limits::ID_BYTES))
            }
            GroupRequest::Delete { .. } => Some(stored()),
            GroupRequest::Join(_) | GroupRequest::Sync(_) | GroupRequest::Leave(_) => {
                Some((members + items, bytes))
            }
            GroupRequest::Describe { .. } | GroupRequest::DeleteOffsets { .. } => {
                Some((members + items, weight + bytes))
            }
        }
    }

    fn serve(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        request: GroupRequest,
    ) {
        if let Some((items, bytes)) = self.size(groups, &request) {
            self.queue.charge_for_reading(now, items, bytes);
        }
        match self.answer(now, groups, topics, ticket, request) {
            Ok(None) => {}
            Ok(Some(reply)) => self.outbox.reply(ticket, reply),
            Err(refusal) => self.outbox.refuse(ticket, refusal),
        }
    }

    /// `None` if the reply comes by way of the outbox, now or later.
    fn answer(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        request: GroupRequest,
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        // Above all, it must not say that a group has no offsets which has some elsewhere.
        if request.group().is_some_and(|group| !groups.split().holds(group)) {
            return Err(GroupRefusal::OnAnotherShard);
        }
        Ok(match request {
            GroupRequest::Join(join) => {
                self.join(now, groups, ticket, &join)?;
                None
            }
            GroupRequest::Sync(sync) => {
                self.with_group(now, groups, &sync.group, "", |membership, this| {
                    let room = this.live.room_for(membership);
                    membership.sync(now, ticket, &sync, topics, room, &mut this.outbox)
                })?;
                None
            }
            GroupRequest::Heartbeat(heartbeat) => {
                let live =
                    self.live.get_mut(&heartbeat.group).ok_or(GroupRefusal::UnknownMember)?;
                live.heartbeat(now, &heartbeat.caller)?;
                Some(GroupReply::Done)
            }
            GroupRequest::Leave(leave) => Some(self.leave(now, groups, &leave)),
            GroupRequest::Commit(commit) => self.commit(now, groups, ticket, commit)?,
            GroupRequest::FetchOffsets { group, partitions } => {
                Some(GroupReply::Offsets(inspection::offsets(groups, &group, partitions)))
            }
            GroupRequest::FetchOffsetsAfter { group, after } => {
                let page = inspection::page_of_offsets(groups, &group, Bound::Excluded(after));
                Some(GroupReply::Offsets(page))
            }
            GroupRequest::Describe { group } => {
                let live = self.live.get(&group);
                Some(GroupReply::Described(inspection::description(groups, &group, live)))
            }
            GroupRequest::List { after } => {
                Some(GroupReply::Listed(inspection::list(groups, &self.live, after.as_deref())))
            }
            GroupRequest::Delete { group } => {
                if self.live.get(&group).is_some_and(|live| !live.members.is_empty()) {
                    return Err(GroupRefusal::NotEmpty);
                }
                self.outbox.propose(GroupChange::Delete { group }, Awaited::Whole(ticket));
                None
            }
            GroupRequest::DeleteOffsets { group, partitions } => {
                self.delete_offsets(ticket, group, &partitions)?;
                None
            }
        })
    }

    fn join(
        &mut self,
        now: Moment,
        groups: &Groups,
        ticket: Ticket,
        join: &Join,
    ) -> Result<(), GroupRefusal> {
        if join.group.is_empty() {
            return Err(GroupRefusal::InvalidGroupId);
        } else if !limits::SESSION_TIMEOUT.contains(&join.session_timeout) {
            return Err(GroupRefusal::InvalidSessionTimeout);
        } else if !groups.admits(&join.group, &join.user, self.outbox.limit) {
            return Err(GroupRefusal::Full);
        }
        self.with_group(now, groups, &join.group, &join.user, |membership, this| {
            let room = this.live.room_for(membership);
            membership.join(now, ticket, join, &mut this.ids, room, &mut this.outbox)
        })
    }

    fn leave(&mut self, now: Moment, groups: &Groups, leave: &Leave) -> GroupReply {
        self.with_group(now, groups, &leave.group, "", |membership, this| {
            let results = leave.members.iter().map(|leaver| match &leaver.member {
                // It was offered an id, and leaves without ever having joined.
                Some(id) if this.ids.claim(&leave.group, id) => Ok(()),
                _ => membership.leave(now, leaver, &mut this.outbox),
            });
            GroupReply::Each(results.collect())
        })
    }

    fn commit(
        &mut self,
        now: Moment,
        groups: &Groups,
        ticket: Ticket,
        mut commit: Commit,
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        let fence = match self.live.get_mut(&commit.group) {
            Some(live) => {
                live.permit_commit(now, commit.caller.as_ref())?;
                live.fence(commit.caller.as_ref())
            }
            None if commit.caller.is_some() => return Err(GroupRefusal::UnknownMember),
            None => TopicIdFence::NONE,
        };
        let Screened { results, offsets, has_recreated_topics } = commit.screen(fence);
        let Commit { group, user, caller, .. } = commit;
        if let Some(caller) = caller.as_ref().filter(|_| has_recreated_topics) {
            self.with_group(now, groups, &group, "", |membership, this| {
                membership.expel(now, &caller.member, &mut this.outbox);
            });
        }
        if offsets.is_empty() {
            return Ok(Some(GroupReply::Each(results)));
        }
        let (charge, from_member) = (self.outbox.charge(user), caller.is_some());
        let change = GroupChange::Commit { group, charge, from_member, offsets };
        self.outbox.propose(change, Awaited::Items { ticket, screened: results });
        Ok(None)
    }

    fn delete_offsets(
        &mut self,
        ticket: Ticket,
        group: String,
        asked: &[(String, PartitionId)],
    ) -> Result<(), GroupRefusal> {
        let topics = asked.iter().map(|(topic, _)| topic.as_bytes()).collect();
        let subscribed = inspection::subscribed(self.live.get(&group), &topics)?;
        let is_free = |topic: &String| !subscribed.contains(topic.as_bytes());
        let result = |topic| if is_free(topic) { Ok(()) } else { Err(GroupRefusal::Subscribed) };
        let screened = asked.iter().map(|(topic, _)| result(topic)).collect();
        let partitions = asked.iter().filter(|(topic, _)| is_free(topic)).map(|it| it.1).collect();
        let change = GroupChange::DeleteOffsets { group, partitions };
        self.outbox.propose(change, Awaited::Items { ticket, screened });
        Ok(())
    }

    fn owner<'a>(&'a self, groups: &'a Groups, name: &str) -> Option<&'a str> {
        let live = self.live.get(name).map(|membership| &*membership.owner);
        live.or_else(|| Some(&groups.get(name)?.owner))
    }

    /// Lets the time alone act on a group.
    fn advance(&mut self, now: Moment, groups: &Groups, name: &str) {
        self.with_group(now, groups, name, "", |_, _| ());
    }

    /// Takes a group out, or loads it, lets `event` and then the time act on it, and files it again.
    /// If there is no such group, `founder` owns what the event makes of it.
    fn with_group<T>(
        &mut self,
        now: Moment,
        groups: &Groups,
        name: &str,
        founder: &str,
        event: impl FnOnce(&mut ClassicGroup, &mut Self) -> T,
    ) -> T {
        let mut membership = self.live.take(name).unwrap_or_else(|| match groups.get(name) {
            Some(group) => {
                ClassicGroup::new(name.into(), group.owner.clone(), group.group_metadata(), now)
            }
            None => ClassicGroup::new(name.into(), founder.into(), &GroupMetadata::default(), now),
        });
        let result = event(&mut membership, self);
        membership.advance(now, &mut self.outbox);
        self.live.put(membership);
        result
    }
}
