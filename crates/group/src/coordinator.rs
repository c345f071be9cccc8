//! Coordinates all groups of one shard for one term.
//!
//! Invariants: every ticket is answered once, or handed back by `abdicate`. No event costs more
//! than the size of the one group that it concerns, and a heartbeat or commit not even that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_records::{Moment, PartitionId, Term, Ticket};

use crate::horizon::Horizon;
use crate::member_id::MemberIds;
use crate::membership::Membership;
use crate::outbox::{Awaited, Outbox};
use crate::{
    ChangeId, Commit, Committed, GroupChange, GroupEffect, GroupOutcome, GroupRefusal, GroupReply,
    GroupRequest, Groups, Join, Leave, Roster, Topics, inspection, limits,
};

pub struct Coordinator {
    /// The groups that have members, or whose last member's leaving is not yet in the log.
    live: BTreeMap<Arc<str>, Live>,
    /// At most one a group. A heartbeat does not move it: it goes off early and is set again.
    timers: BTreeSet<(Moment, Arc<str>)>,
    weight: usize,
    ids: MemberIds,
    outbox: Outbox,
}

/// A group, and what `timers` and `weight` hold for it.
struct Live {
    membership: Membership,
    wake: Moment,
    weight: usize,
}

impl Coordinator {
    /// `groups` must have applied every entry of earlier terms.
    pub fn new(groups: &Groups, term: Term, now: Moment) -> Self {
        let mut coordinator = Self {
            live: BTreeMap::new(),
            timers: BTreeSet::new(),
            weight: 0,
            ids: MemberIds::new(term),
            outbox: Outbox::default(),
        };
        for name in groups.names() {
            if groups.roster(name).is_some_and(|roster| !roster.members.is_empty()) {
                coordinator.advance(now, groups, name);
            }
        }
        coordinator
    }

    pub fn request(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn Topics,
        ticket: Ticket,
        request: GroupRequest,
        out: &mut Vec<GroupEffect>,
    ) {
        match self.serve(now, groups, topics, ticket, request) {
            Ok(None) => {}
            Ok(Some(reply)) => self.outbox.reply(ticket, reply),
            Err(refusal) => self.outbox.refuse(ticket, refusal),
        }
        out.append(&mut self.outbox.effects);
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
            Some(Awaited::Roster { group }) if self.live.contains_key(&*group) => {
                self.with_group(now, groups, &group, |membership, this| {
                    membership.saved(now, change, outcome, &mut this.outbox);
                });
            }
            Some(awaited) => self.outbox.conclude(awaited, outcome),
            None => {}
        }
        out.append(&mut self.outbox.effects);
    }

    pub fn poll(&mut self, now: Moment, groups: &Groups, out: &mut Vec<GroupEffect>) {
        while let Some((_, name)) = self.timers.first().filter(|(at, _)| *at <= now).cloned() {
            self.advance(now, groups, &name);
        }
        out.append(&mut self.outbox.effects);
    }

    pub fn next_wake(&self) -> Moment {
        self.timers.first().map_or(Moment::NEVER, |(at, _)| *at)
    }

    /// Gives up, and returns every ticket that is still unanswered.
    pub fn abdicate(self) -> Vec<Ticket> {
        let held = self.live.values().flat_map(|live| live.membership.held());
        held.chain(self.outbox.awaited.values().filter_map(Awaited::ticket)).collect()
    }

    /// `None` if the reply comes by way of the outbox, now or later.
    fn serve(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn Topics,
        ticket: Ticket,
        request: GroupRequest,
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        let room = limits::LIVE_BYTES.saturating_sub(self.weight);
        Ok(match request {
            GroupRequest::Join(join) => {
                check_join(groups, &join)?;
                self.with_group(now, groups, &join.group, |membership, this| {
                    membership.join(now, ticket, &join, &mut this.ids, room, &mut this.outbox)
                })?;
                None
            }
            GroupRequest::Sync(sync) => {
                self.with_group(now, groups, &sync.group, |membership, this| {
                    membership.sync(now, ticket, &sync, topics, room, &mut this.outbox)
                })?;
                None
            }
            GroupRequest::Heartbeat(beat) => {
                let live = self.live.get_mut(&*beat.group).ok_or(GroupRefusal::UnknownMember)?;
                live.membership.heartbeat(now, &beat.caller)?;
                Some(GroupReply::Done)
            }
            GroupRequest::Leave(leave) => Some(self.leave(now, groups, &leave)),
            GroupRequest::Commit(commit) => self.commit(now, groups, ticket, commit)?,
            GroupRequest::FetchOffsets { group, partitions } => {
                Some(GroupReply::Offsets(inspection::offsets(groups, &group, partitions)))
            }
            GroupRequest::Describe { group } => {
                let live = self.membership(&group);
                Some(GroupReply::Described(inspection::description(groups, &group, live)))
            }
            GroupRequest::List => {
                let names: BTreeSet<_> =
                    groups.names().chain(self.live.keys().map(|name| &**name)).collect();
                let listing = |name| inspection::listing(groups, name, self.membership(name));
                Some(GroupReply::Listed(names.into_iter().map(listing).collect()))
            }
            GroupRequest::Delete { group } => {
                if self.membership(&group).is_some_and(|live| !live.members.is_empty()) {
                    return Err(GroupRefusal::NotEmpty);
                }
                self.outbox.propose(GroupChange::Delete { group }, Awaited::Whole(ticket));
                None
            }
            GroupRequest::DeleteOffsets { group, partitions } => {
                self.delete_offsets(ticket, group, &partitions)?
            }
        })
    }

    fn leave(&mut self, now: Moment, groups: &Groups, leave: &Leave) -> GroupReply {
        self.with_group(now, groups, &leave.group, |membership, this| {
            let results = leave.members.iter().map(|leaver| match &leaver.member {
                // It was offered an id, and leaves without ever having joined.
                Some(id) if this.ids.claim(id) => Ok(()),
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
        commit: Commit,
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        let Commit { group, caller, offsets } = commit;
        match self.live.get_mut(&*group) {
            Some(live) => live.membership.permit_commit(now, caller.as_ref())?,
            None if caller.is_some() => return Err(GroupRefusal::UnknownMember),
            None if group.len() > limits::GROUP_ID_BYTES => {
                return Err(GroupRefusal::InvalidGroupId);
            }
            None => {}
        }
        let horizon =
            self.membership(&group).map_or(Horizon::NONE, |it| it.horizon(caller.as_ref()));
        let mut in_doubt = Vec::new();
        let (screened, mut offsets) = screen(offsets, |(partition, committed)| {
            if horizon.excludes(partition.topic) {
                in_doubt.push(*partition);
                return Some(GroupRefusal::UnknownMember);
            }
            let is_too_long = committed.metadata.len() > limits::OFFSET_METADATA_BYTES;
            is_too_long.then_some(GroupRefusal::MetadataTooLarge)
        });
        if let Some(caller) = caller.as_ref().filter(|_| !in_doubt.is_empty()) {
            self.with_group(now, groups, &group, |membership, this| {
                membership.expel(now, &caller.member, &mut this.outbox);
            });
            // Told "nowhere", it might start at the end, past records that it has not read.
            offsets.extend(in_doubt.into_iter().map(|partition| (partition, Committed::default())));
        }
        if offsets.is_empty() {
            return Ok(Some(GroupReply::Each(screened)));
        }
        let change = GroupChange::Commit { group, from_member: caller.is_some(), offsets };
        self.outbox.propose(change, Awaited::Items { ticket, screened });
        Ok(None)
    }

    fn delete_offsets(
        &mut self,
        ticket: Ticket,
        group: String,
        partitions: &[(String, PartitionId)],
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        let subscribed = inspection::subscribed(self.membership(&group))?;
        let (screened, free) = screen(partitions, |(topic, _)| {
            subscribed.contains(topic.as_bytes()).then_some(GroupRefusal::Subscribed)
        });
        let partitions = free.into_iter().map(|(_, partition)| *partition).collect();
        let change = GroupChange::DeleteOffsets { group, partitions };
        self.outbox.propose(change, Awaited::Items { ticket, screened });
        Ok(None)
    }

    fn membership(&self, group: &str) -> Option<&Membership> {
        self.live.get(group).map(|live| &live.membership)
    }

    /// Lets the time alone act on a group.
    fn advance(&mut self, now: Moment, groups: &Groups, name: &str) {
        self.with_group(now, groups, name, |_, _| ());
    }

    /// Takes a group out, or loads it, lets `event` and then the time act on it, and files it again.
    fn with_group<T>(
        &mut self,
        now: Moment,
        groups: &Groups,
        name: &str,
        event: impl FnOnce(&mut Membership, &mut Self) -> T,
    ) -> T {
        let (name, mut membership) = match self.live.remove_entry(name) {
            Some((name, live)) => {
                self.timers.remove(&(live.wake, name.clone()));
                self.weight -= live.weight;
                (name, live.membership)
            }
            None => {
                let none = Roster::default();
                let roster = groups.roster(name).unwrap_or(&none);
                (name.into(), Membership::new(name.into(), roster, now))
            }
        };
        let result = event(&mut membership, self);
        membership.advance(now, &mut self.outbox);
        if !membership.is_spent() {
            let live =
                Live { wake: membership.next_wake(), weight: membership.weight(), membership };
            if live.wake != Moment::NEVER {
                self.timers.insert((live.wake, name.clone()));
            }
            self.weight += live.weight;
            self.live.insert(name, live);
        }
        result
    }
}

fn check_join(groups: &Groups, join: &Join) -> Result<(), GroupRefusal> {
    if join.group.is_empty() || join.group.len() > limits::GROUP_ID_BYTES {
        Err(GroupRefusal::InvalidGroupId)
    } else if !limits::SESSION_TIMEOUT.contains(&join.session_timeout) {
        Err(GroupRefusal::InvalidSessionTimeout)
    } else if !groups.admits(&join.group) {
        Err(GroupRefusal::Full)
    } else {
        Ok(())
    }
}

/// A result for every item, and the items that passed.
fn screen<T>(
    items: impl IntoIterator<Item = T>,
    mut refusal_of: impl FnMut(&T) -> Option<GroupRefusal>,
) -> (Vec<Result<(), GroupRefusal>>, Vec<T>) {
    let (mut results, mut passed) = (Vec::new(), Vec::new());
    for item in items {
        if let Some(refusal) = refusal_of(&item) {
            results.push(Err(refusal));
        } else {
            results.push(Ok(()));
            passed.push(item);
        }
    }
    (results, passed)
}
