//! Coordinates all groups of one shard for one term.
//!
//! Invariants: every ticket is answered once, or handed back by `unanswered`. No event costs more
//! than the size of the one group that it concerns, and a heartbeat or commit not even that.

mod cost;
mod loading;
mod members;
mod offsets;
mod places;
pub mod queue;
mod roll_call;
pub mod rotation;
mod schedule;
mod version_6;

use std::ops::Bound;
use std::sync::LazyLock;
use std::time::Duration;

use weir_types::{ClusterVersion, Moment, Term, Ticket};

use self::roll_call::RollCalls;
pub use self::roll_call::Unrest;
use self::schedule::Schedule;
use crate::classic::member_id::MemberIds;
use crate::coordinator::queue::Queue;
use crate::expiry::Expiry;
use crate::live::{LiveGroup, LiveGroups};
use crate::outbox::{Awaited, Outbox};
use crate::{
    ChangeId, ExpiryRules, GroupCall, GroupChange, GroupEffect, GroupOutcome, GroupRefusal,
    GroupReply, GroupRequest, Groups, KnownTopics, Reserved, Rules, Targets, inspection, limits,
};

/// The timers of one poll stop at the group that brings them to this many members.
const MEMBERS_IN_A_POLL: usize = 4096;
const TROUBLE_FROM_PERCENT: usize = 80;

pub struct Coordinator {
    live: LiveGroups,
    /// Where the loading of the groups that an earlier coordinator left goes on, until it is done.
    load_from: Option<String>,
    roll_calls: RollCalls,
    version: ClusterVersion,
    session_timeout: Duration,
    ids: MemberIds,
    schedule: Schedule,
    queue: Queue,
    expiry: Expiry,
    outbox: Outbox,
}

impl Coordinator {
    /// `groups` must have applied every entry of earlier terms.
    pub fn new(groups: &Groups, term: Term, expiry: ExpiryRules, now: Moment) -> Self {
        let mut outbox = Outbox::default();
        outbox.lapsed = Some(Default::default());
        Self {
            live: LiveGroups::default(),
            load_from: Some(String::new()),
            roll_calls: RollCalls::default(),
            version: ClusterVersion::NONE,
            session_timeout: expiry.session_timeout,
            ids: MemberIds::new(term),
            schedule: Schedule::default(),
            queue: Queue::default(),
            expiry: Expiry::new(expiry, groups, now),
            outbox,
        }
    }

    /// The groups' limit follows the quota of their shard's log. Call before any request.
    pub fn set_quota(&mut self, quota: u64) {
        self.outbox.limit = limits::stored_bytes(quota);
    }

    /// It proposes nothing that this version does not allow.
    pub fn set_version(&mut self, version: ClusterVersion) {
        (self.version, self.outbox.version) = (version, version);
        let lapsed = self.outbox.lapsed.take();
        self.outbox.lapsed = self.guesses_at_stale_positions().then(|| lapsed.unwrap_or_default());
    }

    pub fn request(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        GroupCall { user, request }: GroupCall,
        out: &mut Vec<GroupEffect>,
    ) {
        if let Err(refusal) = request.check() {
            self.outbox.refuse(ticket, refusal);
        } else if self.size(groups, topics, &request).is_none() || self.queue.is_open(now) {
            self.serve(now, groups, topics, ticket, request);
        } else {
            // Where nobody logs in, each real group has a line of its own.
            let is_nobodys =
                |name: &&str| self.owner(groups, name).or(request.founder()) == Some("");
            let line = request.group().filter(is_nobodys).map_or(user, str::to_owned);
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
        change: ChangeId,
        outcome: Option<GroupOutcome>,
        out: &mut Vec<GroupEffect>,
    ) {
        let outcome = outcome.unwrap_or(GroupOutcome::Refused(GroupRefusal::Unavailable));
        match self.outbox.awaited.remove(&change) {
            Some(Awaited::Members { group }) => {
                self.with_live(now, &group, |group, out| group.saved(now, change, outcome, out));
            }
            Some(Awaited::Nobody) => self.expiry.concluded(now, change),
            Some(Awaited::Expulsion { group, ticket, screened }) => {
                let reply = Awaited::answer_to_items(screened, outcome);
                self.roll_calls.hold(now, &group, (ticket, reply));
            }
            Some(awaited) => self.outbox.conclude(awaited, outcome),
            None => {}
        }
        self.flush(now, out);
    }

    /// Takes the result of a [`GroupEffect::Assign`].
    pub fn assigned(&mut self, now: Moment, targets: &Targets, out: &mut Vec<GroupEffect>) {
        self.schedule.finished(now);
        self.with_live(now, &targets.group, |group, _| {
            if let LiveGroup::Consumer(group) = group {
                group.set_targets(targets);
            }
        });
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
            self.with_live(now, &name, |_, _| ());
        }
        self.load_some(now, groups);
        self.call_rolls(now, groups);
        let job = self.schedule.next_job(now, &self.live, groups, topics);
        self.outbox.effects.extend(job.map(GroupEffect::Assign));
        let is_live = |name: &str| self.live.get(name).is_some();
        self.expiry.poll(now, groups, topics, is_live, &mut self.outbox);
        self.flush(now, out);
    }

    pub fn next_wake(&self) -> Moment {
        let waiting = self.queue.next_wake().min(self.schedule.next_wake()).min(self.next_load());
        let waiting = self.outbox.short_of_room.as_ref().map_or(waiting, |it| it.1.min(waiting));
        waiting.min(self.live.next_wake()).min(self.next_roll_call()).min(self.expiry.next_wake())
    }

    /// For a change that no client waits for. Whoever wants it sees in `groups` what came of it.
    pub fn propose(&mut self, change: GroupChange, out: &mut Vec<GroupEffect>) {
        self.outbox.propose(change, Awaited::Nobody);
        out.append(&mut self.outbox.effects);
    }

    /// What the shard's groups may weigh together.
    pub fn stored_bytes_limit(&self) -> usize {
        self.outbox.limit
    }

    pub fn trouble(&self, groups: &Groups) -> Option<String> {
        self.lack_of_room(groups).or_else(|| {
            Some(format!(
                "group {:?} has given some partitions of its topics to no member, even after a \
                 rebalance; some clients take five minutes to see added partitions; if it lasts \
                 longer, restart its members, or check their assignor and their ACLs",
                self.live.with_unread_partitions()?
            ))
        })
    }

    /// Says so if some user's groups are near a limit.
    fn lack_of_room(&self, groups: &Groups) -> Option<String> {
        if let Some((name, _)) = &self.outbox.short_of_room {
            return Some(format!(
                "group {name:?} has no room for new topics or partitions, which may go unread; \
                 stop some of its members, split it, or raise log.capacity"
            ));
        }
        let stored = groups.fullest_owner(self.rules(), self.outbox.limit).map(|fullest| {
            let advice = match groups.reserved_for_deleted_topics(fullest.0) {
                (0, 0) => {
                    "delete those that are unused, set groups.retention, or raise log.capacity"
                }
                _ => {
                    "delete those that are unused, purge the deleted topics in which they have \
                     offsets, set groups.retention, or raise log.capacity"
                }
            };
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

    /// Every ticket that is still unanswered, for a leader that gives up.
    pub fn unanswered(&self) -> Vec<Ticket> {
        let awaiting_the_log = self.outbox.awaited.values().flat_map(Awaited::tickets);
        let held = self.live.held().into_iter().chain(self.roll_calls.held());
        held.chain(self.queue.tickets()).chain(awaiting_the_log).collect()
    }

    /// Whether dropping it would take long enough to be worth a job.
    pub fn is_large(&self) -> bool {
        self.live.weight() > 256 << 10
    }

    /// As the log will judge, but for what transactions have reserved, which a coordinator does not know.
    fn rules(&self) -> Rules<'static> {
        static NOTHING: LazyLock<Reserved> = LazyLock::new(Reserved::default);
        Rules::Sparing(&NOTHING)
    }

    fn flush(&mut self, now: Moment, out: &mut Vec<GroupEffect>) {
        self.outbox.short_of_room.take_if(|(_, until)| *until <= now);
        self.queue.charge_for_logging(now, std::mem::take(&mut self.outbox.group_metadata_bytes));
        out.append(&mut self.outbox.effects);
    }

    fn serve(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        request: GroupRequest,
    ) {
        if let Some((items, bytes)) = self.size(groups, topics, &request) {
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
        if let Some(name) = request.group() {
            self.load(now, groups, name);
            self.roll_calls.hasten(now, groups, name);
        }
        let kept = self.keep_places(now, groups, topics, &request)?;
        let reply = self.carry_out(now, groups, topics, ticket, request);
        if let Some((owner, bytes)) = kept {
            self.outbox.metadata_pace.book(now, &owner, bytes);
        }
        reply
    }

    fn carry_out(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        ticket: Ticket,
        request: GroupRequest,
    ) -> Result<Option<GroupReply>, GroupRefusal> {
        Ok(match request {
            GroupRequest::Join(join) => {
                self.start_heirs(now, groups, topics, &join)?;
                self.join(now, groups, topics, ticket, &join)?;
                None
            }
            GroupRequest::Sync(sync) => {
                self.sync(now, groups, topics, ticket, &sync)?;
                None
            }
            GroupRequest::Heartbeat(heartbeat) => {
                Some(self.heartbeat(now, groups, topics, &heartbeat)?)
            }
            GroupRequest::Leave(leave) => self.leave(now, groups, ticket, &leave)?,
            GroupRequest::ConsumerHeartbeat(heartbeat) => {
                self.consumer_heartbeat(now, groups, topics, ticket, *heartbeat)?;
                None
            }
            GroupRequest::Commit(commit) => self.commit(now, groups, topics, ticket, commit)?,
            GroupRequest::FetchOffsets { group, partitions, caller } => {
                Some(self.fetch_offsets(groups, topics, &group, partitions, caller)?)
            }
            GroupRequest::FetchOffsetsAfter { group, after } => {
                let page = inspection::page_of_offsets(groups, &group, Bound::Excluded(after));
                Some(GroupReply::Offsets(page))
            }
            // Whoever holds the transactions takes this one first, if it has any.
            GroupRequest::Unstable { .. } => Some(GroupReply::Unstable(Vec::new())),
            // Likewise whoever holds the log.
            GroupRequest::Seal | GroupRequest::StillNeeded(_) | GroupRequest::Forward(_) => {
                return Err(GroupRefusal::Unavailable);
            }
            GroupRequest::Describe { group } => {
                Some(inspection::description(groups, &group, self.live.get(&group)))
            }
            GroupRequest::List { after } => {
                Some(GroupReply::Listed(inspection::list(groups, &self.live, after.as_deref())))
            }
            GroupRequest::Delete { group, once } => {
                if self.live.get(&group).is_some_and(LiveGroup::has_members) {
                    return Err(GroupRefusal::NotEmpty);
                }
                self.outbox
                    .propose(self.deletion(topics, group, None, once), Awaited::Whole(ticket));
                None
            }
            GroupRequest::DeleteOffsets { group, partitions, once } => {
                self.delete_offsets(topics, ticket, group, &partitions, once)?;
                None
            }
            GroupRequest::ListDeleted { after } => {
                let page = groups.deleted.of(None, after).take(limits::LISTED_AT_ONCE);
                Some(GroupReply::ListedDeleted(page.cloned().collect()))
            }
            GroupRequest::Undelete { group, id } => {
                groups.deleted.get(&group, id).ok_or(GroupRefusal::UnknownDeletion)?;
                self.outbox.propose(GroupChange::Undelete { group, id }, Awaited::Whole(ticket));
                None
            }
            GroupRequest::Purge { group, id } => {
                groups.deleted.get(&group, id).ok_or(GroupRefusal::UnknownDeletion)?;
                self.outbox.propose(GroupChange::Purge(vec![id]), Awaited::Whole(ticket));
                None
            }
            GroupRequest::Peek { group, partitions } => {
                if groups.has(&group, partitions.as_deref()) {
                    return Err(GroupRefusal::NotEmpty);
                }
                Some(GroupReply::Done)
            }
            GroupRequest::DeletionsAnswered(deletions) => {
                self.outbox
                    .propose(GroupChange::DeletionsAnswered(deletions), Awaited::Whole(ticket));
                None
            }
        })
    }

    fn owner<'a>(&'a self, groups: &'a Groups, name: &str) -> Option<&'a str> {
        let live = self.live.get(name).map(|group| &**group.owner());
        live.or_else(|| Some(&groups.get(name)?.owner))
    }

    /// Lets `event` and then the time act on a group, if it is live.
    fn with_live(
        &mut self,
        now: Moment,
        name: &str,
        event: impl FnOnce(&mut LiveGroup, &mut Outbox),
    ) {
        if let Some(mut group) = self.live.take(name) {
            event(&mut group, &mut self.outbox);
            self.file(now, group);
        }
    }

    /// Lets the time act on a group that is new or was taken out, and keeps it.
    fn file(&mut self, now: Moment, mut group: LiveGroup) {
        group.advance(now, &mut self.outbox);
        if let LiveGroup::Consumer(group) = &group
            && group.wants_targets().is_some()
        {
            self.schedule.add(&group.owner, &group.name);
        }
        self.live.put(group);
    }
}
