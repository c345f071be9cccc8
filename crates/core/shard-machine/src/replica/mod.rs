//! This broker's replica of a shard: its Raft state, its ledger, and the batches on their way through it.
//!
//! A batch goes into the log in `proposing`, and comes out of it in `applying`. What only the
//! shard's leader needs is kept apart, in a [`ShardLeader`]. A follower that has readers has a
//! [`ShardFollower`], which `following` begins and ends.

mod applying;
mod checkpoints;
mod draining;
mod following;
mod in_flight;
pub(crate) mod lost_checkpoint;
mod pace;
mod proposing;
mod proxying;
mod restoring;
mod transactions;

use std::time::Duration;

use weir_group::GroupCall;
use weir_log::{Damage, ReadError};
use weir_machine::interface::job::{ForGroups, ForTail, ReadBackError, TailOwner, Uploaded};
use weir_machine::interface::message::EndsRequest;
use weir_machine::interface::outbox::{ReplySlot, RouterId};
use weir_machine::interface::query::Query;
use weir_machine::{Holding, LogReport, NodeConfig, Refusal, Reply, memory};
use weir_raft::{DamagedPart, ReadRound, Replica, Trouble};
use weir_shard::{ProposalQueue, ReadWatch, RecentEntries, Shard};
use weir_types::{BrokerId, Incarnation, LogId, LogIndex, Moment, Position, ShardId, Term, Ticket};

use self::draining::Draining;
use self::in_flight::InFlight;
use self::lost_checkpoint::{CheckpointDownload, OwnDigest};
use self::pace::Pace;
use self::proxying::StandingIn;
use self::restoring::Restoring;
use crate::follower::ShardFollower;
use crate::leader::sealing::{has_diverged, lost_entry};
use crate::leader::{Reader, ShardLeader};
use crate::turn::Turn;
use crate::uploader::Uploader;

/// A shard is busy for this long after its pace has allowed the next entry.
const BUSY_FOR: Duration = Duration::from_millis(2);

pub(crate) struct ShardReplica {
    pub id: ShardId,
    pub incarnation: Incarnation,
    pub raft: Replica,
    pub uploader: Uploader,
    /// Something changed that the other brokers should hear of at once.
    pub has_news: bool,
    unrest: weir_group::Unrest,
    /// When `entry_pace` allows the next entry.
    pub next_entry_at: Moment,
    pace: Pace,
    wants_frames_until: Moment,
    shard: Shard,
    /// The last entry that `shard` has followed.
    applied: LogIndex,
    restoring: Option<Restoring>,
    recent: RecentEntries,
    leader: Option<ShardLeader>,
    follower: Option<ShardFollower>,
    draining: Draining,
    proposal_queue: ProposalQueue<ReplySlot>,
    in_flight: InFlight,
    standing_in: StandingIn,
    stepped_down_at: Moment,
    /// A term that it won with a log that ends before the shard's recorded history, and the round
    /// that shows whether it still led once it had seen that.
    outdated_in: Option<(Term, ReadRound)>,
    /// See [`has_diverged`]. It takes no records, but goes on serving those that only it has.
    has_diverged: bool,
    download: CheckpointDownload,
    own_digest: Option<(Position, OwnDigest)>,
    /// The last cut that is sealed. The log is truncated there once its checkpoint is at hand.
    truncate_at: Position,
    /// A later one, at which the log is not yet worth truncating, and since when none has been.
    put_off_truncation: Option<(Position, Moment)>,
    /// `NEVER` while a checkpoint is being rebuilt.
    rebuild_at: Moment,
    /// When the sweep of the producers' table may go on.
    sweep_at: Moment,
    has_put_off_reads: bool,
    /// It outlasts the lead, so that a disk which still hangs is not given that back.
    read_watch: ReadWatch,
}

impl ShardReplica {
    pub fn new(id: ShardId, incarnation: Incarnation, raft: Replica) -> Self {
        Self {
            id,
            incarnation,
            raft,
            uploader: Uploader::new(id, incarnation),
            has_news: false,
            unrest: Default::default(),
            next_entry_at: Moment::START,
            pace: Pace::default(),
            wants_frames_until: Moment::START,
            // A stand-in: the replica hands over its checkpoint before its first entry.
            shard: Shard::restore(LogIndex(0), Shard::first_checkpoint()).expect("just encoded"),
            applied: LogIndex(0),
            restoring: None,
            recent: RecentEntries::default(),
            leader: None,
            follower: None,
            draining: Draining::NotNeeded,
            proposal_queue: ProposalQueue::default(),
            in_flight: InFlight::default(),
            standing_in: StandingIn::default(),
            stepped_down_at: Moment::START,
            outdated_in: None,
            has_diverged: false,
            download: CheckpointDownload::default(),
            own_digest: None,
            truncate_at: Position::default(),
            put_off_truncation: None,
            rebuild_at: Moment::START,
            sweep_at: Moment::START,
            has_put_off_reads: false,
            read_watch: ReadWatch::default(),
        }
    }

    pub fn log(&self) -> LogId {
        LogId::Shard(self.id, self.incarnation)
    }

    /// As far as this replica has applied its log.
    pub fn shard(&self) -> &Shard {
        &self.shard
    }

    pub fn leading_since(&self) -> Option<Moment> {
        self.leader.as_ref().map(|leader| leader.since)
    }

    /// The read waits for a quorum to confirm this leader (I4), and then perhaps for records.
    pub fn read(&mut self, turn: &mut Turn, ticket: Ticket, query: Query) {
        // A consumer that is about to get records waits only for an entry that is sure to come.
        let may_wait = query.is_in_no_hurry(turn.now)
            || !self.proposal_queue.is_empty()
            || (!query.expects_records() && self.is_busy(turn.now));
        let Some(leader) = &mut self.leader else {
            return self.read_as_follower(turn, ticket, query);
        };
        leader.has_readers_in_its_rack |= query.may_follow();
        if query.is_at_its_limit() {
            leader.read_index.wait_for_no_entry(Reader::Records(ticket));
        } else {
            leader.read_index.wait(turn.now, may_wait, Reader::Records(ticket));
        }
        leader.reads.arrive(turn.now, ticket, query);
    }

    pub fn end_wait(&mut self, now: Moment, ticket: Ticket) {
        if let Some(leader) = &mut self.leader {
            leader.reads.end_wait(now, ticket);
        } else if let Some(follower) = &mut self.follower {
            follower.reads.end_wait(now, ticket);
        }
    }

    pub fn group(&mut self, turn: &mut Turn, ticket: Ticket, call: GroupCall) {
        let is_busy = self.is_busy(turn.now);
        match &mut self.leader {
            Some(leader) => leader.group(turn, is_busy, &self.shard, ticket, call),
            None => turn.out.reply(ticket, Reply::Group(Err(Refusal::NotLeader))),
        }
    }

    pub fn finished_for_groups(&mut self, now: Moment, term: Term, finished: ForGroups) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == term) {
            leader.coordination.finished(now, finished);
        }
    }

    /// Answers once a quorum has confirmed this leader. A broker that does not lead says nothing.
    pub fn tell_ends(&mut self, now: Moment, requester: BrokerId, request: EndsRequest) {
        let is_busy = self.is_busy(now);
        if let Some(leader) = &mut self.leader {
            leader.read_index.wait(now, is_busy, Reader::Ends(requester, Box::new(request)));
        }
    }

    /// Apart from [`Self::trouble`], since the shard itself is well.
    pub fn trouble_with_groups(&self) -> Option<String> {
        let trouble = self.leader.as_ref()?.coordination.trouble(&self.shard)?;
        Some(format!("on shard {}, {trouble}", self.id))
    }

    pub fn finished(&mut self, now: Moment, owner: TailOwner, mut finished: ForTail) {
        if let ForTail::ReadBack { to, contents: Ok(Some(contents)) } = &mut finished
            && let Some(state) = contents.checkpoint.take()
            && let Some(range) = self.shard.range(*to)
        {
            self.checkpoint_encoded(range.to, state);
        }
        if let ForTail::ReadBack { contents: Err(ReadBackError::Log(error)), .. } = finished
            && let ReadError::Damaged { first, last } = error
        {
            self.raft.report_damage(now, Damage::of_entries(first, last));
        }
        match (owner, &mut self.leader, &mut self.follower) {
            (TailOwner::Leader(term), Some(leader), _) if leader.term == term => {
                leader.finished(now, finished);
            }
            (TailOwner::Drain(began), ..) => self.draining.finished(now, began, finished),
            (TailOwner::Follower, _, Some(follower)) => follower.finished(now, finished),
            (TailOwner::Leader(_) | TailOwner::Follower, ..) => {}
        }
    }

    /// Of a leader or a drain, which may have ended meanwhile.
    pub fn uploaded(&mut self, now: Moment, uploaded: Uploaded) {
        let (owner, to) = (uploaded.owner, uploaded.upload.range.to);
        let seal = self.uploader.finished(uploaded);
        let leaders = self.leader.iter_mut().map(|leader| &mut leader.sealing);
        if let Some(sealing) = leaders.chain(self.draining.sealing()).find(|it| it.owner == owner) {
            sealing.uploaded(now, to, seal);
        }
    }

    /// Applies twice, because polling the replica is also what sends the entries just proposed.
    pub fn poll(&mut self, turn: &mut Turn) {
        if let Some(follower) = &mut self.follower {
            follower.ask_if_due(turn.now, &mut self.raft);
        }
        self.raft.set_reads_hang_for(self.read_watch.hangs_for(turn.now));
        self.download_checkpoint_if_it_helps(turn);
        self.apply_committed(turn);
        self.pass_batches_on(turn);
        if self.is_restoring() {
            return self.refuse_the_overdue(turn);
        }
        self.step_down_if_outdated(turn);
        self.step_down_if_beyond_repair(turn);
        self.has_diverged = has_diverged(turn.catalog, self.id, self.incarnation, &self.shard)
            || self.headers_show_another_log(turn.catalog);
        if !self.has_diverged && !self.has_yet_to_compare(turn) {
            self.drop_sealed_ranges(turn);
        }
        self.raft.set_least_fullness(memory::fullness(self.raft.memory(), &self.shard));
        self.raft.lend_memory(self.leader.as_ref().map_or(0, |leader| leader.tail.excess()));
        self.seal_if_nobody_leads(turn);
        self.keep_producers(turn);
        self.measure_sealing(turn.now);
        if let Some(leader) = &mut self.leader {
            leader.coordination.paced_until = self.next_entry_at;
            // Before any batch, so that a partition exists by the time that its first one applies.
            leader.poll(
                turn,
                &self.shard,
                &mut self.raft,
                &mut self.uploader,
                &mut self.read_watch,
            );
            self.propose_batches(turn);
            self.apply_committed(turn);
        }
        self.truncate_if_overdue(turn);
        self.rebuild_a_checkpoint_if_needed(turn);
        self.refuse_the_overdue(turn);
        self.in_flight.waits_since().inspect(|&since| turn.out.activity.waited(turn.now - since));
    }

    /// Once in a turn, after `poll`. An outbox leaves only when its turn ends, so a leader's reads wait
    /// for the next turn if this one has an entry to send or producers to answer.
    pub fn answer_reads(&mut self, turn: &mut Turn) {
        if let Some(leader) = &mut self.leader {
            let is_urgent = turn.out.outbox.flush.is_some() || !turn.out.outbox.answers.is_empty();
            let is_prompt = std::mem::take(&mut leader.read_index.has_let_in_promptly);
            self.has_put_off_reads = is_urgent && !is_prompt && !self.has_put_off_reads;
            if !self.has_put_off_reads {
                leader.answer_reads(turn, &self.shard);
            }
        }
        self.serve_as_follower(turn);
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        let leader = self.leader.as_ref().map_or(Moment::NEVER, |leader| {
            leader.next_wake(&self.raft).min(self.transactions_wake())
        });
        let follower = self.follower.as_ref().map_or(Moment::NEVER, ShardFollower::next_wake);
        let may_sweep = self.shard.has_rows_to_sweep() && !self.is_restoring();
        let sweep = if may_sweep { self.sweep_at } else { Moment::NEVER };
        let sweep = sweep.min(self.standing_in.proxy.next_wake());
        self.raft.next_wake().min(sweep).min(leader).min(follower).min(self.next_entry_wake(now))
    }

    /// What to announce, if this broker leads.
    pub fn report(&self, now: Moment, config: &NodeConfig) -> Option<LogReport> {
        let leader = self.leader.as_ref()?;
        Some(LogReport {
            adopted: self.shard.adopted(),
            unsealed_bytes: self.unsealed_bytes(),
            unsealed_ms: leader.sealing.oldest_record_age(now, &self.shard).as_millis() as u64,
            groups: Some(leader.coordination.room(&self.shard)),
            quota: Some(self.raft.smallest_quota()),
            sealed: Some(self.shard.sealed_through()),
            producers: leader.producers.report.clone(),
            traffic: leader.gauge.traffic.clone(),
            ..LogReport::of(now, config.me, leader.term, &self.raft)
        })
    }

    pub fn holding(&self) -> Holding {
        let mut remains = self.raft.remains();
        // The bucket has a copy of that.
        remains.is_beyond_repair &= !self.raft.damage().checkpoint;
        remains.is_beyond_repair |= self.is_outdated();
        let former_voters = self.raft.voters_on_disk() - &remains.voters;
        Holding { remains, unsealed_bytes: self.shard.unsealed_bytes(), former_voters }
    }

    pub fn trouble(&self) -> Option<String> {
        if self.is_outdated() {
            let why = "its log ends before what the bucket holds, so its disks are old copies";
            return Some(format!("{why}; put the newer ones back, or else revive the shard"));
        }
        if self.has_diverged {
            let why =
                "the bucket holds another log's records, so it can seal nothing and takes none";
            return Some(format!("{why}; copy out what is unsealed before you revive the shard"));
        }
        match self.raft.trouble() {
            Some(Trouble::NoGoodCopy { part: part @ DamagedPart::Checkpoint(_), .. }) => {
                let why =
                    self.download.failure.as_ref().map(|it| format!(": {}", it.unconfirmed()));
                let why = why.unwrap_or_default();
                Some(format!(
                    "its log is damaged in {part}, and it waits for the bucket's copy{why}"
                ))
            }
            Some(trouble) => Some(trouble.to_string()),
            None => self.leader.as_ref()?.trouble(&self.shard, &self.raft),
        }
    }

    pub fn failed_put(&self) -> Option<u64> {
        self.uploader.failed_put(self.leader.as_ref()?.sealing.owner, self.shard.sealed_through())
    }

    /// This broker no longer holds the replica.
    pub fn close(mut self, turn: &mut Turn) {
        self.step_down(turn);
        self.stop_following(turn);
        self.in_flight.lose_track(turn);
        self.stop_standing_in(turn);
        self.proposal_queue.ask_for_rows_again(turn.now, Moment::NEVER);
        turn.out.refuse(self.proposal_queue.expire(turn.now, Duration::ZERO), Refusal::NotLeader);
        turn.out.disown_writes(self.log());
    }

    /// A true leader has applied every cut that was recorded. One that has not was deposed, or was
    /// elected by disks that all went back in time, and would hand out sealed offsets again (P3).
    fn step_down_if_outdated(&mut self, turn: &mut Turn) {
        let (cut, archived) = (self.shard.last_cut(), turn.view.own.sealed_ends.get(&self.id));
        if self.leader.is_some()
            && (turn.catalog.recorded_end(self.id) > cut
                || archived > Some(&(self.incarnation, cut)))
        {
            tracing::warn!(log = %self.log(), "stops serving: its log ends before what is sealed");
            self.outdated_in =
                self.raft.leading().map(|term| (term, self.raft.request_read_index()));
            self.step_down(turn);
        }
    }

    /// Only a revival gets past an entry that is on no disk and not in memory, and a leader rules that out.
    fn step_down_if_beyond_repair(&mut self, turn: &mut Turn) {
        if let Some(leader) = &self.leader
            && let Some(index) = lost_entry(&self.shard, &self.raft)
            && index > turn.catalog.recorded_end(self.id)
            && !leader.can_seal_from_memory(&self.shard, index)
        {
            self.raft.step_down_for_damage();
            self.step_down(turn);
        }
    }

    /// Only the last recorded cut can show whose the history is, and it is still on its way from the disk.
    /// The log's own assignments drop what is sealed meanwhile.
    fn has_yet_to_compare(&self, turn: &Turn) -> bool {
        self.raft.is_applying_from_disk()
            && self.raft.damage().is_empty()
            && turn.catalog.recorded_end(self.id) > self.shard.last_cut()
    }

    /// A leader that was deposed sees the same, but no quorum confirms it.
    fn is_outdated(&self) -> bool {
        self.outdated_in.is_some_and(|(term, round)| {
            self.raft.leading() == Some(term) && self.raft.confirmed() >= round
        })
    }

    fn step_down(&mut self, turn: &mut Turn) {
        let Some(leader) = self.leader.take() else { return };
        leader.abdicate(turn);
        // Their followers may send later batches to the next leader, before this one leads again (P3).
        let is_proxied = |slot: &ReplySlot| RouterId::of(slot.0) == RouterId::PROXIES;
        turn.out.refuse(self.proposal_queue.withdraw(turn.now, is_proxied), Refusal::NotLeader);
        self.stepped_down_at = turn.now;
        self.has_news = true;
    }

    /// Whether another entry is likely soon, whose commit would confirm a read at no cost.
    fn is_busy(&self, now: Moment) -> bool {
        now - self.next_entry_at < BUSY_FOR
    }

    /// Counts what is in flight too, so that the news travels ahead of the acknowledgement.
    fn unsealed_bytes(&self) -> u64 {
        self.shard.unsealed_bytes() + self.shard.unsealed_commit_bytes() + self.in_flight.bytes()
    }
}
