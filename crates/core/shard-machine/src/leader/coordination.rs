//! Joins a shard's group coordinator to its log: proposes its changes, and reports what they did.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{Catalog, Command as CatalogCommand};
use weir_group::{
    ChangeId, Commit, Coordinator, GroupCall, GroupChange, GroupEffect, GroupOutcome, GroupRefusal,
    GroupReply, GroupRequest,
};
use weir_log::footprint;
use weir_machine::interface::job::{BlockingJob, ForGroups};
use weir_machine::interface::shard_event::Purpose;
use weir_machine::output::Output;
use weir_machine::{GroupRoom, Refusal, Reply};
use weir_raft::Replica;
use weir_shard::{Room, Shard, ShardCommand};
use weir_transaction::Trims;
use weir_types::{Incarnation, LogId, Moment, ShardId, Term, Ticket};

use super::first_commits::FirstCommits;
use super::lowerings::Lowerings;
use super::transactional_commits::TransactionalCommits;
use super::unlisted_inputs::UnlistedInputs;
use crate::turn::Turn;

/// Shorter ones add up first, so that small changes still share a write.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const KEEP_HOUSE_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Coordination {
    log: LogId,
    term: Term,
    coordinator: Coordinator,
    /// Carried out at the next poll.
    effects: Vec<GroupEffect>,
    /// In the log's order, so all wait behind a large one whose entry a job is still encoding.
    unproposed: VecDeque<(ChangeId, Option<Bytes>)>,
    /// Not yet applied, in the log's order.
    proposed: VecDeque<ChangeId>,
    /// The unanswered requests to delete a group or its offsets.
    deletions: BTreeMap<Ticket, String>,
    lowerings: Lowerings,
    transactional_commits: TransactionalCommits,
    first_commits: FirstCommits,
    trims: Trims,
    keep_house_at: Moment,
    /// On a busy shard, changes wait for the next entry of batches, and share its write and its messages.
    pub paced_until: Moment,
    /// While the log is filling.
    slowed_until: Moment,
}

impl Coordination {
    pub fn new(
        turn: &Turn,
        (id, incarnation): (ShardId, Incarnation),
        term: Term,
        shard: &Shard,
    ) -> Self {
        let coordinator =
            Coordinator::new(shard.groups(), term, turn.config.group_expiry, turn.now);
        Self {
            log: LogId::Shard(id, incarnation),
            term,
            coordinator,
            effects: Vec::new(),
            unproposed: VecDeque::new(),
            proposed: VecDeque::new(),
            deletions: BTreeMap::new(),
            lowerings: Lowerings::new(id, incarnation),
            transactional_commits: TransactionalCommits::new(id),
            first_commits: FirstCommits::new(turn, (id, incarnation), term),
            trims: Trims::default(),
            keep_house_at: turn.now,
            paced_until: turn.now,
            slowed_until: turn.now,
        }
    }

    pub fn follow_quota(&mut self, replica: &Replica) {
        self.coordinator.set_quota(replica.smallest_wanted_quota());
    }

    pub fn follow_unrest(&mut self, unrest: &weir_group::Unrest) {
        self.coordinator.follow(unrest);
    }

    pub fn request(
        &mut self,
        turn: &Turn,
        shard: &Shard,
        inputs: &mut UnlistedInputs,
        ticket: Ticket,
        call: GroupCall,
    ) {
        if let GroupRequest::Unstable { group, partitions } = &call.request
            && shard.groups().split().holds(group)
        {
            let unstable = shard.transactions().parts.unstable(group, partitions.as_deref());
            return self.effects.push(GroupEffect::Reply(ticket, GroupReply::Unstable(unstable)));
        }
        if let GroupRequest::StillNeeded(starts) = &call.request {
            let (state, ends) = (shard.transactions(), turn.catalog.log_ends());
            let needed = self.trims.still_needed(state, shard.groups(), ends, starts);
            return self.reply(ticket, needed);
        }
        if let GroupRequest::Commit(commit) = &call.request
            && let Err(why) = self.admit(turn, shard, inputs, (ticket, commit))
        {
            return self.reply(ticket, GroupReply::Refused(why));
        }
        if deletes_what_is_pending(&call.request, shard) {
            let refusal = GroupReply::Refused(GroupRefusal::NotEmpty);
            return self.effects.push(GroupEffect::Reply(ticket, refusal));
        }
        if let GroupRequest::Delete { group, .. } | GroupRequest::DeleteOffsets { group, .. } =
            &call.request
        {
            self.deletions.insert(ticket, group.clone());
        }
        self.lowerings.asked(ticket, &call.request);
        self.coordinator.set_version(turn.out.version);
        self.coordinator.request(
            turn.now,
            shard.groups(),
            turn.catalog,
            ticket,
            call,
            &mut self.effects,
        );
    }

    /// A transaction's commit asks for both of its listings at once, so that they are archived together.
    fn admit(
        &mut self,
        turn: &Turn,
        shard: &Shard,
        inputs: &mut UnlistedInputs,
        (ticket, commit): (Ticket, &Commit),
    ) -> Result<(), GroupRefusal> {
        if commit.transactor.is_none() || commit.offsets.is_empty() {
            return Ok(());
        }
        let verdict = self.transactional_commits.admit(turn, shard, inputs, (ticket, commit));
        let must_wait = matches!(verdict, Ok(()) | Err(GroupRefusal::Busy))
            && !self.first_commits.admits(turn, shard, (ticket, commit));
        if must_wait { Err(GroupRefusal::Busy) } else { verdict }
    }

    /// Whether it would be told "no offset" where a disaster may have taken one.
    pub fn owes_starts(&self, request: &GroupRequest, catalog: &Catalog, shard: &Shard) -> bool {
        use GroupRequest::{FetchOffsets, FetchOffsetsAfter};
        matches!(request, FetchOffsets { group, .. } | FetchOffsetsAfter { group, .. }
            if self.first_commits.owes_starts(catalog, shard, group))
    }

    pub fn take_wish_for_a_seal(&mut self) -> bool {
        std::mem::take(&mut self.first_commits.wants_a_seal)
    }

    pub fn reply(&mut self, ticket: Ticket, reply: GroupReply) {
        self.effects.push(GroupEffect::Reply(ticket, reply));
    }

    pub fn applied(&mut self, now: Moment, outcome: GroupOutcome) {
        let change = self.proposed.pop_front().expect("a term has one proposer");
        self.coordinator.applied(now, change, Some(outcome), &mut self.effects);
    }

    pub fn finished(&mut self, now: Moment, finished: ForGroups) {
        match finished {
            ForGroups::Assigned(targets) => {
                self.coordinator.assigned(now, &targets, &mut self.effects)
            }
            ForGroups::Encoded(id, entry) => {
                let waiting = self.unproposed.iter_mut().find(|(other, _)| *other == id);
                waiting.expect("a change waits for its job").1 = Some(entry);
            }
        }
    }

    /// Proposes the changes that no client asks for.
    pub fn keep_house(
        &mut self,
        turn: &mut Turn,
        id: ShardId,
        incarnation: Incarnation,
        shard: &Shard,
    ) {
        self.transactional_commits.complete_the_listing(turn, shard);
        for it in self.first_commits.poll(turn, shard) {
            let (of, lacking) = ((&*it.group, &*it.user), Vec::from_iter(it.partitions));
            self.coordinator.give_starts(turn.catalog, of, &lacking, &mut self.effects);
        }
        if turn.now < self.keep_house_at {
            return;
        }
        self.keep_house_at = turn.now + KEEP_HOUSE_EVERY;
        if shard.groups().should_keep_deleted_topics() {
            self.coordinator.propose(GroupChange::KeepDeletedTopics, &mut self.effects);
        }
        if let Some(change) = shard.groups().room_to_keep(self.coordinator.stored_bytes_limit()) {
            self.coordinator.propose(change, &mut self.effects);
        }
        let (time, groups) = (turn.view.time.witnessed(), shard.groups());
        let dates = time.at_the_latest().and_then(|now| groups.deletions_to_date(now));
        let expired = time.for_expiry().map(|now| now - turn.config.undelete_window);
        for change in dates.into_iter().chain(expired.and_then(|it| groups.deletions_to_purge(it)))
        {
            self.coordinator.propose(change, &mut self.effects);
        }
        self.split(turn, id, incarnation, shard);
    }

    /// Once shards have been added, splits this one's groups: in its log, and then in the catalog.
    fn split(&mut self, turn: &mut Turn, id: ShardId, incarnation: Incarnation, shard: &Shard) {
        let (logged, recorded) = (shard.groups().split(), turn.catalog.group_split(id));
        if logged.shards > recorded.map_or(0, |it| it.shards) {
            let record = CatalogCommand::SplitGroups { incarnation, split: logged.clone() };
            turn.out.propose(record, Purpose::Unwatched);
            self.keep_house_at = turn.now + 5 * KEEP_HOUSE_EVERY;
        } else if let Some(recorded) = recorded.filter(|it| *it != logged) {
            self.coordinator.propose(GroupChange::AdoptSplit(recorded.clone()), &mut self.effects);
        } else if let Some(shards) = turn.catalog.shards_to_split_for(id)
            && shards > logged.shards
            && turn.view.leader_of(LogId::Catalog).is_some()
        {
            // Until the catalog has the split too, nobody serves the names that it passes on.
            self.coordinator.propose(GroupChange::Split { shard: id, shards }, &mut self.effects);
        }
    }

    /// Changes are refused unless the log `takes_changes`.
    pub fn poll(
        &mut self,
        turn: &mut Turn,
        takes_changes: bool,
        shard: &Shard,
        replica: &mut Replica,
    ) {
        self.follow_quota(replica);
        self.coordinator.poll(turn.now, shard.groups(), turn.catalog, &mut self.effects);
        for effect in std::mem::take(&mut self.effects) {
            match effect {
                GroupEffect::Reply(ticket, reply) => {
                    if let Some(group) = self.deletions.remove(&ticket)
                        && !matches!(reply, GroupReply::Refused(_))
                    {
                        self.first_commits.close(&group);
                    }
                    self.transactional_commits.answered(ticket);
                    self.first_commits.answered(ticket);
                    let reply = self.lowerings.answer(turn, shard, ticket, reply);
                    turn.out.reply(ticket, Reply::Group(Ok(reply)))
                }
                // A restored cluster deletes nothing until it is resumed.
                GroupEffect::Propose(
                    id,
                    GroupChange::Tick(_) | GroupChange::Expire { .. } | GroupChange::Purge { .. },
                ) if !turn.catalog.is_writable() => {
                    self.coordinator.applied(turn.now, id, None, &mut self.effects)
                }
                GroupEffect::Propose(id, change) if change.is_large() => {
                    turn.out.start(BlockingJob::EncodeGroupChange {
                        log: self.log,
                        term: self.term,
                        id,
                        change,
                    });
                    self.unproposed.push_back((id, None));
                }
                GroupEffect::Propose(id, change) => {
                    self.unproposed.push_back((id, Some(ShardCommand::Group(change).encode())));
                }
                GroupEffect::Assign(job) => {
                    let (log, term, catalog) = (self.log, self.term, turn.view.catalog.clone());
                    turn.out.start(BlockingJob::Assign { log, term, job, catalog });
                }
            }
        }
        while turn.now >= self.may_propose_at()
            && let Some((id, Some(entry))) = self.unproposed.pop_front_if(|(_, it)| it.is_some())
        {
            let (fullness, quota) = (replica.fullness(), replica.smallest_quota());
            let room = Room::Groups.bytes_left(fullness, quota);
            let pause = Room::pause_of_groups(entry.len(), fullness, quota);
            if takes_changes && footprint(entry.len()) <= room && replica.propose(entry).is_ok() {
                self.proposed.push_back(id);
                self.slowed_until = self.slowed_until.max(turn.now) + pause;
            } else {
                self.coordinator.applied(turn.now, id, None, &mut self.effects);
            }
        }
    }

    fn may_propose_at(&self) -> Moment {
        let slowed_for = (self.slowed_until - Moment::START).saturating_sub(SHORTEST_PAUSE);
        self.paced_until.max(Moment::START + slowed_for)
    }

    pub fn next_wake(&self) -> Moment {
        let can_propose = matches!(self.unproposed.front(), Some((_, Some(_))));
        let propose_at = if can_propose { self.may_propose_at() } else { Moment::NEVER };
        if self.effects.is_empty() {
            self.coordinator.next_wake().min(propose_at)
        } else {
            Moment::START
        }
    }

    pub fn room(&self, shard: &Shard) -> GroupRoom {
        let limit = self.coordinator.stored_bytes_limit() as u64;
        GroupRoom { bytes: shard.groups().weight() as u64, limit }
    }

    pub fn trouble(&self, shard: &Shard) -> Option<String> {
        self.coordinator.trouble(shard.groups())
    }

    /// Answers everyone who was waiting.
    pub fn abdicate(self, out: &mut Output) {
        for effect in self.effects {
            if let GroupEffect::Reply(ticket, reply) = effect {
                out.reply(ticket, Reply::Group(Ok(reply)));
            }
        }
        for ticket in self.coordinator.unanswered() {
            // Anything else can be asked again. A second deletion would take later commits.
            let is_deletion = self.deletions.contains_key(&ticket);
            let why = if is_deletion { Refusal::FateUnknown } else { Refusal::NotLeader };
            out.reply(ticket, Reply::Group(Err(why)));
        }
        if self.coordinator.is_large() {
            out.start(BlockingJob::Free(Box::new(self.coordinator)));
        }
    }
}

/// The transaction's commit would bring it back. An offset that is still on its way comes after the deletion.
fn deletes_what_is_pending(request: &GroupRequest, shard: &Shard) -> bool {
    let (group, among) = match request {
        GroupRequest::Delete { group, .. } => (group, None),
        GroupRequest::DeleteOffsets { group, partitions, .. } => {
            (group, Some(Vec::from_iter(partitions.iter().map(|(_, id)| *id))))
        }
        _ => return false,
    };
    !shard.transactions().parts.unstable(group, among.as_deref()).is_empty()
}

/// A copy of the catalog that is older than the log lacks the names of the newest topics, whose offsets
/// would read as "none". But a topic that both know has the same name in both, unless it was brought back.
/// A log that has yet to hear of such a topic's return still has its offsets set aside.
/// One that has yet to hear of a revival may have offsets that must go back.
pub(super) fn can_read(request: &GroupRequest, catalog: &Catalog, shard: &Shard) -> bool {
    if let GroupRequest::StillNeeded(_) = request {
        return shard.transactions().ends_seen() >= catalog.log_ends().len();
    }
    if shard.may_have_renamed_since(catalog.version())
        || shard.adopted() < catalog.last_undeletion()
        || shard.transactions().may_fall_back_for(catalog.log_ends())
    {
        return false;
    }
    // A revived catalog has a higher version, but is the older until it has been given back what it lost.
    let has_lost_some = catalog.lost_change(shard.unarchived_topics(), shard.adopted()).is_some();
    (catalog.version() >= shard.adopted() && !has_lost_some)
        || matches!(request, GroupRequest::FetchOffsets { partitions: Some(asked), .. }
            if asked.iter().all(|it| shard.topics().binary_search(&it.topic).is_ok()))
        // Its answer is in ids, and the offsets are asked for next.
        || matches!(request, GroupRequest::Unstable { .. })
}
