//! This broker's copy of the catalog, and the replica that keeps it up to date.
//!
//! The copy only ever shows committed facts, but may show old ones.

mod borrowing;
mod contact;
pub(crate) mod decoding;
pub(crate) mod incarnations;
mod large_commands;
pub(crate) mod producer_ids;
pub(crate) mod proposals;
pub(crate) mod revival;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use weir_catalog::{Catalog, Command, Founding, Outcome, Rejection};
use weir_log::{
    Change, Checkpoint, Entry, EntryKind, Lineage, Membership, Provenance, Recovered, Vote,
    footprint,
};
use weir_machine::interface::job::{AppliedCommand, BlockingJob, CommandResult};
use weir_machine::interface::message::Body;
use weir_machine::interface::message::Forwarded;
use weir_machine::interface::message::Proposal;
use weir_machine::interface::shard_event::Purpose;
use weir_machine::output::Output;
use weir_machine::{quotas, voters};
use weir_raft::Replica;
use weir_types::{
    BrokerId, ClusterId, ClusterVersion, Incarnation, LogId, LogIndex, Moment, Position, ShardId,
    Term, Ticket, format,
};

use self::borrowing::Borrowing;
use self::contact::Contact;
use self::decoding::{Decoding, Ready};
use self::large_commands::{LargeCommands, is_large};
use self::proposals::{Proposals, Taken};
use crate::archive_witness::{ArchiveWitness, SealedEnds};
use crate::peer_table::PeerTable;
use crate::{NodeConfig, Refusal};

/// The catalog's log is dropped behind a checkpoint as often as this much has been added.
const CHECKPOINT_EVERY: u64 = 16 << 20;
/// Or sooner, once it holds this many new terms and changes of membership.
const MOST_TERMS_AND_MEMBERSHIPS: u64 = 32;
/// A larger checkpoint takes over a millisecond to decode.
const DECODES_AT_ONCE: u64 = 256 << 10;
/// A share of the quota. The rest is left for changes of membership and of leader.
const TAKES_COMMANDS_BELOW: f64 = 0.9;
/// No seal is taken while more than one part in this many of the quota waits for the archive. A seal
/// frees nothing until it is archived, and a backlog of them could take the last room on a voter's
/// disk, which `Archived` needs (I11).
const UNARCHIVED_PARTS: u64 = 16;
/// Likewise for users' changes. Every checkpoint holds them, and takes its room from all the logs.
const UNARCHIVED_PARTS_FOR_USERS: u64 = 4;

/// Why a proposal was made, and what came of it: the catalog's answer, or why there is none.
pub(crate) type Settled = (Purpose, Result<Result<Outcome, Rejection>, Refusal>);

pub(crate) struct CatalogCopy {
    pub replica: Replica,
    /// Of the replica's log. While that is empty, `catalog` may be of an earlier one.
    incarnation: Incarnation,
    /// The one that the disk still holds, while this broker writes the log that it has revived.
    replaces: Option<Incarnation>,
    /// Empty, and of cluster 0, until a checkpoint has been read or received.
    pub catalog: Arc<Catalog>,
    pub proposals: Proposals,
    /// The term that this broker leads, once it has applied all earlier ones.
    pub leading: Option<Term>,
    pub has_news: bool,
    /// Some broker is reviving the catalog, and would not have a change that was made now.
    pub holds_changes: bool,
    pub borrowing: Borrowing,
    pub contact: Contact,
    pub witness: ArchiveWitness,
    /// Its disk has a proof, and no leader has yet had the chance to bring it what the archive has.
    pub may_only_lag: bool,
    pub sealed_ends: SealedEnds,
    pub large_commands: LargeCommands,
    me: BrokerId,
    /// The newest cluster version whose commands this build applies as every other does.
    knows: ClusterVersion,
    /// What this broker has proposed for others, in the term that it leads.
    taken: Taken,
    /// Each shard's last seal that found no room. To wait until it is sent again would leave the archive idle.
    waiting_seals: BTreeMap<ShardId, Forwarded>,
    decoding: Decoding,
    /// The next checkpoint is its own, from its disk or a revival, and nothing works without it.
    starts_its_log: bool,
    /// The replica's checkpoint, kept so that another thread can be the one to free it.
    checkpoint: Bytes,
    applied: Position,
    /// What the disk showed to be committed when this process began, until that has been applied.
    replays_through: Option<LogIndex>,
    /// The footprint of the entries applied since the last checkpoint was begun.
    since_checkpoint: u64,
}

/// What founds a cluster, once written to the empty log of broker `me`: a catalog with one voter.
pub fn first_changes(me: BrokerId, catalog: &Catalog) -> Vec<(LogId, Change)> {
    let position = incarnations::first_position(catalog.incarnation());
    let membership = Membership { voters: [me].into(), ..Membership::default() };
    let checkpoint = Checkpoint { position, membership, state: catalog.encode() };
    let vote = Vote { term: position.term, voted_for: None };
    let (lineage, is_single) = (lineage_of(catalog), catalog.is_single());
    let changes = [
        Change::Upgrade(catalog.cluster_version()),
        Change::Provenance(Provenance { lineage, is_single, ..Provenance::default() }),
        Change::Reset(checkpoint),
        Change::Vote(vote),
        Change::Prove,
    ];
    changes.into_iter().map(|change| (LogId::Catalog, change)).collect()
}

/// For whoever reads the catalog's log while its broker is stopped.
pub fn apply_to_catalog(catalog: &mut Catalog, entry: &Entry) -> format::Decoded<()> {
    if entry.kind == EntryKind::Command && !entry.data.is_empty() {
        let Proposal { command, .. } = format::decode(&entry.data)?;
        // A rejected command changes nothing, here as in the broker.
        let _ = catalog.apply(command);
    }
    Ok(())
}

/// `None` for the catalog of a broker that has yet to read or receive one.
pub(crate) fn lineage_of(catalog: &Catalog) -> Option<Lineage> {
    let (cluster, generation) = (catalog.cluster(), catalog.generation());
    let restored_by = catalog.restored_by();
    (cluster != ClusterId(0)).then_some(Lineage { cluster, generation, restored_by })
}

impl CatalogCopy {
    pub fn open(now: Moment, config: &NodeConfig, recovered: Option<Recovered>) -> Self {
        let replica = config.replica(config.boot_id, quotas::for_catalog(config.log_capacity));
        let incarnation = recovered.as_ref().map_or(Incarnation(0), incarnations::of_log);
        let mut replica = Replica::open(replica, recovered, now);
        // Until its checkpoint says how many brokers there are.
        replica.expect_peers(usize::MAX);
        let unknown = Founding {
            cluster: ClusterId(0),
            brokers: 0,
            shards: 0,
            replicas: 0,
            version: ClusterVersion::NONE,
        };
        replica.doubt_being_alone(true);
        Self {
            witness: ArchiveWitness::new(!replica.is_mute()),
            may_only_lag: !replica.is_mute(),
            sealed_ends: SealedEnds::default(),
            replays_through: Some(replica.remains().committed.index),
            replica,
            incarnation,
            replaces: None,
            catalog: Arc::new(Catalog::found(unknown)),
            proposals: Proposals::new(config.boot_id),
            leading: None,
            has_news: true,
            holds_changes: false,
            borrowing: Borrowing::default(),
            contact: Contact::default(),
            me: config.me,
            knows: config.info.knows,
            taken: Taken::default(),
            waiting_seals: BTreeMap::new(),
            decoding: Decoding::default(),
            large_commands: LargeCommands::default(),
            starts_its_log: true,
            checkpoint: Bytes::new(),
            applied: Position::default(),
            since_checkpoint: 0,
        }
    }

    /// Applies what is committed, and returns the fates of this broker's own proposals.
    pub fn poll(&mut self, now: Moment, out: &mut Output) -> Vec<Settled> {
        let (mut settled, applied_before) = (Vec::new(), self.applied);
        if !self.apply_committed(now, out, &mut settled) {
            return settled;
        }
        // Nothing waits for a log that is damaged, or has been dropped.
        self.replays_through.take_if(|through| {
            self.applied.index >= self.replica.remains().committed.index.min(*through)
                || !self.replica.damage().is_empty()
        });
        if self.applied != applied_before {
            self.contact.log_has_moved(now);
            if self.is_regrowing() && self.replica.leading().is_some() {
                // It goes with the next write. The replica's own hint can be several segments late.
                out.write(LogId::Catalog, Change::Commit(self.applied.index));
            }
        }
        if self.proposals.take_overdue(now) {
            self.contact.proposal_is_overdue(now, self.catalog.unarchived_bytes());
        }
        settled.extend(self.proposals.expire(now).map(|(purpose, why)| (purpose, Err(why))));

        if self.elected_in().is_some() {
            // Its first entry is committed, so all before it is durable.
            self.replaces = None;
        }
        self.witness.compare(&self.catalog);
        let is_led = self.replica.leader().is_some() && self.replica.caught_up();
        self.may_only_lag &= !is_led && !voters::is_sole_voter(&self.replica, self.me);
        let leading = self.elected_in().filter(|_| !self.witness.objects());
        if leading != self.leading {
            self.leading = leading;
            self.taken = Taken::default();
            self.has_news = true;
        }
        if self.is_checkpoint_due() {
            self.since_checkpoint = 0;
            out.start(BlockingJob::EncodeCatalog {
                at: self.applied,
                catalog: self.catalog.clone(),
            });
        }
        settled
    }

    /// Returns false once it has come to a cluster version that this build does not run.
    fn apply_committed(
        &mut self,
        now: Moment,
        out: &mut Output,
        settled: &mut Vec<Settled>,
    ) -> bool {
        let at_once = match std::mem::take(&mut self.starts_its_log) {
            true => usize::MAX,
            false => (self.replica.smallest_wanted_quota() / 64).min(DECODES_AT_ONCE) as usize,
        };
        // A copy that is catching up counts as done once its replica is, so nothing of that may wait.
        let may_wait = self.caught_up() && !self.is_replaying();
        let mut committed =
            out.poll_replica(now, LogId::Catalog, self.incarnation, &mut self.replica).into_iter();
        if self.is_beginning() {
            out.outbox.messages.retain(|(_, it)| !matches!(it.body, Body::Replica(..)));
        }
        loop {
            let version = self.catalog.cluster_version();
            if version > self.knows || version.check_runs().is_err() {
                return false;
            }
            match self.decoding.pop() {
                Some(Ready::Catalog(checkpoint, catalog)) => self.restore(checkpoint, *catalog),
                Some(Ready::Entry(entry)) if may_wait && self.is_large(&entry) => {
                    let Some(applied) = self.large_commands.apply(&self.catalog, &entry, out)
                    else {
                        self.decoding.put_back(entry);
                        committed.for_each(|next| self.decoding.push(next, at_once, out));
                        return true;
                    };
                    settled.extend(self.apply(entry, Some(*applied), out));
                }
                Some(Ready::Entry(entry)) => settled.extend(self.apply(entry, None, out)),
                None => match committed.next() {
                    Some(next) => self.decoding.push(next, at_once, out),
                    None => return true,
                },
            }
        }
    }

    pub fn elected_in(&self) -> Option<Term> {
        self.replica.leading().filter(|&term| term == self.applied.term)
    }

    pub fn is_behind_the_archive(&self) -> bool {
        self.witness.objects() && !self.may_only_lag
    }

    /// It is the only voter of a larger cluster, after a revival or a growth.
    fn is_regrowing(&self) -> bool {
        self.catalog.may_rest_on_one_broker()
            && !self.catalog.is_single()
            && voters::is_sole_voter(&self.replica, self.me)
    }

    /// The archive has gone on without its log, and nothing that the log holds will change that.
    pub fn is_old_copy(&self) -> bool {
        if self.elected_in().is_some() {
            return self.witness.objects();
        }
        let is_alone = || self.replica.remains().voters.into_iter().eq([self.me]);
        let unapplied = |last: Position| last.index.0.saturating_sub(self.applied.index.0);
        let is_out_of_reach = |last| self.witness.objects_beyond(&self.catalog, unapplied(last));
        // To find out, a sole voter would have to elect itself, and could then overrule later voters.
        let must_not_try = self.is_regrowing()
            && !self.is_replaying()
            && self.witness.objects_to_more_than_one_segment(&self.catalog);
        self.witness.objects()
            && is_alone()
            && (must_not_try || self.replica.remains().last.is_some_and(is_out_of_reach))
    }

    /// A leader takes no command once the smallest voter is full, so it must not wait for more.
    fn checkpoint_every(&self) -> u64 {
        // A large catalog is not written again for so little.
        let every = CHECKPOINT_EVERY.max(self.checkpoint.len() as u64 / 4);
        every.min(self.replica.quota_for_ranges() / 4).max(1)
    }

    fn is_checkpoint_due(&mut self) -> bool {
        let ends_damage = self.replica.take_checkpoint_wanted().is_some()
            || self.replica.damage_to_outlive().is_some();
        (self.since_checkpoint >= self.checkpoint_every()
            && !self.replica.keeps_entries_for_a_peer())
            || (ends_damage && self.since_checkpoint > 0)
    }

    /// Spares a client the wait for a leader that would not take its command.  
    pub fn check_size(&self, command: &Command) -> Result<(), Rejection> {
        let catalog = &self.catalog;
        let is_short =
            !catalog.shards().is_empty() && catalog.voters().len() < catalog.voters_needed();
        match command.is_client_write() && is_short {
            true => Err(Rejection::TooFewVoters),
            false => Ok(()),
        }
    }

    pub fn propose_for_client(
        &mut self,
        now: Moment,
        until: Option<Moment>,
        command: Command,
        ticket: Ticket,
    ) {
        let deadline = until.unwrap_or(now + proposals::OVERDUE_AFTER);
        self.proposals.add(now, deadline, command, Purpose::Client(ticket));
    }

    /// Sends the proposals that are due. Returns whether this broker's own replica took any.
    pub fn forward(&mut self, now: Moment, peers: &PeerTable, out: &mut Output) -> bool {
        self.proposals
            .to_encode
            .drain(..)
            .for_each(|it| out.start(BlockingJob::EncodeProposal(Box::new(it))));
        let Some(report) = peers.logs.get(&LogId::Catalog) else { return false };
        let Some(leader) = report.leader else { return false };
        let reported = Position { term: report.term, index: report.applied };
        let mut due: Vec<_> = self.proposals.due(now, reported).collect();
        if leader == self.me && !self.waiting_seals.is_empty() && self.has_room_for_a_seal() {
            due.extend(std::mem::take(&mut self.waiting_seals).into_values());
        }
        let taken_here = leader == self.me && !due.is_empty();
        for forwarded in due {
            if leader == self.me {
                self.take(forwarded, out);
                continue;
            }
            // A link that carries heartbeats may still lose all that is large. One that does not
            // carry them brings no entries either, so a detour would be of no use.
            if self.proposals.needs_a_detour(now, forwarded.id)
                && peers.links().hear_each_other(self.me, leader)
                && let via @ Some(_) = peers.links().detour(now, self.me, leader)
            {
                out.send_via(via, leader, Body::Propose(forwarded.clone()));
            }
            out.send(leader, Body::Propose(forwarded));
        }
        taken_here
    }

    /// Proposes a command if we lead its term. If not, its origin will send it again.
    pub fn take(&mut self, forwarded: Forwarded, out: &mut Output) {
        if !self.may_take(&forwarded) {
            return;
        }
        if is_large(&forwarded.entry, self.replica.smallest_wanted_quota()) {
            return self.large_commands.begin_reading(forwarded, out);
        }
        let command = format::decode(&forwarded.entry).ok().map(|it: Proposal| it.command);
        self.take_decoded(forwarded, command);
    }

    fn may_take(&self, forwarded: &Forwarded) -> bool {
        [self.leading, self.replica.leading()] == [Some(forwarded.term); 2]
            && !self.taken.may_contain(forwarded)
            && self.replica.fullness() < TAKES_COMMANDS_BELOW
    }

    pub fn take_decoded(&mut self, forwarded: Forwarded, command: Option<Command>) {
        self.large_commands.end_reading(forwarded.id);
        // An entry that could not be decoded would stop every broker, again at each restart.
        let Some(command) = command.filter(|_| self.may_take(&forwarded)) else { return };
        let Forwarded { id, entry, .. } = forwarded.clone();
        let has_voters = voters::are_enough_for_writes(&self.replica, &self.catalog);
        let is_welcome = match &command {
            Command::Seal(seal) if !self.has_room_for_a_seal() => {
                self.waiting_seals.insert(seal.range.shard, forwarded);
                false
            }
            any if self.holds_changes && any.can_wait() => false,
            any if any.is_client_write() && !has_voters => false,
            Command::Requested { .. } => {
                let room = self.replica.quota_for_ranges() / UNARCHIVED_PARTS_FOR_USERS;
                !self.catalog.outgrows(room as usize, &command)
            }
            _ => true,
        };
        if is_welcome && let Ok(at) = self.replica.propose(entry) {
            self.taken.insert(at.index, id);
        }
    }

    fn has_room_for_a_seal(&self) -> bool {
        self.catalog.unarchived_bytes() <= self.replica.quota_for_ranges() / UNARCHIVED_PARTS
    }

    /// The copy may still lack what an earlier process had applied, and acted on.
    pub fn is_replaying(&self) -> bool {
        self.replays_through.is_some()
    }

    pub fn applied(&self) -> LogIndex {
        self.applied.index
    }

    pub fn encoded(&mut self, at: Position, state: Bytes, out: &mut Output) {
        self.replica.truncate(at, state.clone());
        let last = std::mem::replace(&mut self.checkpoint, state);
        if last.len() as u64 > CHECKPOINT_EVERY {
            out.start(BlockingJob::Free(Box::new(last)));
        }
    }

    pub fn decoded(&mut self, at: Position, catalog: Box<Catalog>) {
        self.decoding.decoded(at, catalog);
    }

    /// In this boot, the copy has had all that some leader had committed (P9).
    pub fn caught_up(&self) -> bool {
        self.replica.caught_up() && !self.decoding.is_under_way() && !self.borrowing.is_borrowed
    }

    /// All registered brokers follow the catalog, and a few of them vote.
    pub fn wanted_members(&self) -> Membership {
        let voters = self.catalog.voters();
        let others = self.catalog.brokers().keys().filter(|broker| !voters.contains(broker));
        let mut learners: BTreeSet<_> = others.copied().collect();
        // Its log may have their registrations unapplied, or it is old, and they may vote by now.
        if self.replica.is_mute() && voters::is_sole_voter(&self.replica, self.me) {
            learners.extend(self.witness.newcomers().filter(|it| !voters.contains(it)));
        }
        Membership { learners, voters }
    }

    fn expect_peers(&mut self) {
        self.replica.expect_peers(self.catalog.brokers_to_start().saturating_sub(1));
    }

    fn restore(&mut self, checkpoint: Checkpoint, catalog: Catalog) {
        self.incarnation = catalog.incarnation();
        self.catalog = Arc::new(catalog);
        self.expect_peers();
        self.borrowing.is_borrowed = false;
        self.checkpoint = checkpoint.state;
        self.applied = checkpoint.position;
        self.since_checkpoint = 0;
        self.has_news = true;
        self.proposals.lose_track();
        self.proposals.reached(checkpoint.position);
    }

    fn is_large(&self, entry: &Entry) -> bool {
        entry.kind == EntryKind::Command
            && is_large(&entry.data, self.replica.smallest_wanted_quota())
    }

    fn apply(
        &mut self,
        entry: Entry,
        by_a_job: Option<AppliedCommand>,
        out: &mut Output,
    ) -> Option<Settled> {
        assert!(!self.borrowing.is_borrowed, "entries follow their log's own checkpoint");
        assert_eq!(
            entry.position.index,
            self.applied.index.next(),
            "I1: entries are applied once, in order"
        );
        self.proposals.reached(entry.position);
        self.applied = entry.position;
        self.since_checkpoint += footprint(entry.data.len());
        if entry.kind == EntryKind::Membership || entry.data.is_empty() {
            // Every write of this broker's disk lists these, so they must not gather for months.
            self.since_checkpoint += self.checkpoint_every() / MOST_TERMS_AND_MEMBERSHIPS;
            return None;
        }
        let (version, cluster_version) = (self.catalog.version(), self.catalog.cluster_version());
        let CommandResult { id, is_client_write, outcome } = match by_a_job {
            Some(AppliedCommand { after, result, .. }) => {
                self.catalog = Arc::new(after);
                result
            }
            None => CommandResult::of_applying(&entry, Arc::make_mut(&mut self.catalog)),
        };
        let is_a_new_change = is_client_write && Some(entry.position.index) > self.replays_through;
        // So that no later build needs the rules by which the entries before this one were applied.
        if self.catalog.cluster_version() > cluster_version {
            self.since_checkpoint += self.checkpoint_every();
        }
        if is_a_new_change && self.catalog.version() > version {
            self.write_down_commit(out);
        }
        self.expect_peers();
        self.has_news = true;
        let purpose = self.proposals.applied(id)?;
        Some((purpose, Ok(outcome)))
    }

    /// A revival keeps all that its survivor knows to be committed, but only some of the rest. So that
    /// knowledge must outlive a crash.
    /// The replica's own hint waits for some later write.
    fn write_down_commit(&self, out: &mut Output) {
        // While the entry waited for a checkpoint to be decoded, the log may have been cut or replaced.
        if self.replica.holds(self.applied) {
            out.write(LogId::Catalog, Change::Commit(self.applied.index));
            out.write(LogId::Catalog, Change::Flush);
        }
    }
}
