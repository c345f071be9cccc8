//! One replica, whose peers the test plays by hand.
//!
//! Each of these rules matters only when messages cross in one order, or when a second rule has
//! failed too. A cluster seldom gets there, so it would not notice if the rule were gone.

mod disks;
mod elections;
mod raft;
mod rejoining;
mod repairing;
mod snapshots;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use weir_log::{
    Change, Checkpoint, Damage, DiskId, Entry, EntryKind, Membership, ReadError, Recovered,
    Registry, Standing, Vote,
};
use weir_types::{BootId, BrokerId, ClusterVersion, LogIndex, Moment, Position, Term};

use crate::message::{
    AppendRequest, Campaign, Challenge, Credentials, FollowerReport, HeartbeatRequest,
    HeartbeatResponse, Nonce, Piece, Rpc, VoteResponse,
};
use crate::{Effect, Message, ReadRound, Replica, ReplicaConfig, Timing};

const THREE: &[u16] = &[0, 1, 2];
const FIVE: &[u16] = &[0, 1, 2, 3, 4];

fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: LogIndex(index) }
}

fn entry(term: u64, index: u64) -> Entry {
    Entry::new(at(term, index), EntryKind::Command, "data".into())
}

fn members(voters: &[u16]) -> Membership {
    Membership { voters: voters.iter().copied().map(BrokerId).collect(), ..Membership::default() }
}

fn checkpoint(position: Position) -> Checkpoint {
    Checkpoint { position, membership: members(THREE), state: "state".into() }
}

/// A current disk in term 2. It has a checkpoint at 1, and entries 2 to 4 of that term. Entry 2 is
/// known to be committed.
fn disk(voters: &[u16]) -> Recovered {
    Recovered {
        newest_entries: Vec::new(),
        cluster_version: ClusterVersion::NEWEST,
        provenance: Default::default(),
        standing: Standing::Current,
        vote: Vote { term: Term(2), voted_for: None },
        commit: LogIndex(2),
        checkpoint: Checkpoint { membership: members(voters), ..checkpoint(at(2, 1)) },
        term_starts: Vec::new(),
        membership_entries: Vec::new(),
        last: at(2, 4),
        damage: Damage::default(),
        footprints: Vec::new(),
        dismissed_at: Position::default(),
        clean_stop: None,
        claimant: None,
        own_disk: Default::default(),
        seeded_by: None,
        registry: Registry::default(),
    }
}

fn with_damaged_checkpoint() -> Recovered {
    let mut disk = disk(THREE);
    (disk.damage.checkpoint, disk.checkpoint.state) = (true, Bytes::new());
    disk
}

fn heartbeat(term: u64) -> Rpc {
    let (term, commit) = (Term(term), LogIndex(0));
    Rpc::HeartbeatRequest(HeartbeatRequest { term, commit, goal: None, round: ReadRound(1) })
}

fn heartbeat_response(term: u64, round: ReadRound) -> Rpc {
    let report =
        FollowerReport { quota: u64::MAX, available: u64::MAX, ..FollowerReport::default() };
    Rpc::HeartbeatResponse(HeartbeatResponse { term: Term(term), round, report })
}

fn append(term: u64, after: Position, entries: Vec<Entry>) -> Rpc {
    let (term, base, commit) = (Term(term), LogIndex(0), LogIndex(0));
    Rpc::AppendRequest(AppendRequest {
        term,
        base,
        commit,
        piece: Piece { after, entries },
        is_late: false,
    })
}

fn acknowledgement(term: u64, through: u64) -> Rpc {
    Rpc::AppendAccepted { term: Term(term), through: LogIndex(through) }
}

fn config() -> ReplicaConfig {
    let (quota, memory) = (1 << 20, crate::Memory::small(1 << 20));
    ReplicaConfig { me: BrokerId(0), boot_id: BootId(7), timing: Timing::default(), quota, memory }
}

/// Broker 0's replica, with its disk and all that it has done.
struct Subject {
    replica: Replica,
    now: Moment,
    boot_id: BootId,
    boots: BTreeMap<u16, BootId>,
    /// What the peers know of whose disk is whose. Each of them speaks from the default disk.
    registry: Registry,
    is_disk_stalled: bool,
    said: Vec<(u16, Rpc)>,
    written: Vec<Change>,
    restored: Vec<Checkpoint>,
}

impl Subject {
    fn open(disk: Recovered) -> Self {
        Self::of(Replica::open(config(), Some(disk), Moment::START))
    }

    /// It has met brokers 1 to 4.
    fn of(replica: Replica) -> Self {
        let mut subject = Self {
            replica,
            now: Moment::START,
            boot_id: config().boot_id,
            boots: BTreeMap::new(),
            registry: Registry::default(),
            is_disk_stalled: false,
            said: Vec::new(),
            written: Vec::new(),
            restored: Vec::new(),
        };
        (1..=4).for_each(|peer| subject.boot(peer));
        subject
    }

    /// It leads in term 3, whose first entry, 5, is not committed yet.
    fn leader_of(voters: &[u16]) -> Self {
        let mut subject = Self::open(disk(voters));
        subject.replica.campaign();
        subject.settle();
        for campaign in [Campaign::PreVote, Campaign::Election] {
            voters[1..].iter().for_each(|&voter| subject.is_granted(voter, campaign));
        }
        assert_eq!(subject.replica.leading(), Some(Term(3)));
        subject
    }

    fn is_granted(&mut self, voter: u16, campaign: Campaign) {
        self.hear(
            voter,
            Rpc::VoteResponse(VoteResponse { term: Term(3), campaign, granted: true }),
        );
    }

    /// The peer starts, or starts again, and the two shake hands.
    fn boot(&mut self, peer: u16) {
        self.boots.entry(peer).or_insert(BootId(100 * u64::from(peer))).0 += 1;
        self.hear(peer, Rpc::Challenge(Challenge::default()));
        self.hear(peer, Rpc::ChallengeResponse(self.challenge_for(peer)));
    }

    fn challenge_for(&self, peer: u16) -> Challenge {
        let mut said = self.said_to(peer).rev();
        said.find_map(|it| if let Rpc::Challenge(it) = it { Some(*it) } else { None }).unwrap()
    }

    /// That of the last round in which it has asked the peer what its disk holds.
    fn nonce_for(&self, peer: u16) -> Nonce {
        let mut said = self.said_to(peer).rev();
        said.find_map(|it| if let Rpc::RecoveryRequest(it) = it { Some(*it) } else { None })
            .unwrap()
    }

    fn said_to(&self, peer: u16) -> impl DoubleEndedIterator<Item = &Rpc> {
        self.said.iter().filter(move |(to, _)| *to == peer).map(|(_, said)| said)
    }

    fn message(&self, from: u16, body: Rpc) -> Message {
        let registry = Some(self.registry.clone());
        let credentials = Credentials { disk: DiskId::default(), digest: 0, registry };
        Message { sender: self.boots[&from], receiver: Some(self.boot_id), credentials, body }
    }

    /// Returns what it says to that peer at once.
    fn hear(&mut self, from: u16, body: Rpc) -> Vec<Rpc> {
        self.receive(from, self.message(from, body))
    }

    fn receive(&mut self, from: u16, message: Message) -> Vec<Rpc> {
        let before = self.said_to(from).count();
        self.replica.receive(self.now, BrokerId(from), message);
        self.settle();
        self.said_to(from).skip(before).cloned().collect()
    }

    fn wait(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            self.settle();
        }
    }

    fn settle(&mut self) {
        loop {
            let mut effects = Vec::new();
            self.replica.poll(self.now, &mut effects);
            if effects.is_empty() {
                return;
            }
            effects.into_iter().for_each(|effect| self.perform(effect));
        }
    }

    /// A read finds the damage that is known, and otherwise never ends.
    fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::Send(to, message) => {
                self.boot_id = message.sender;
                self.said.push((to.0, message.body));
            }
            Effect::Write(id, change) if !self.is_disk_stalled => {
                self.written.push(change);
                self.replica.written(self.now, id);
            }
            Effect::Read { id, from, .. } if self.replica.damage().run_at(from).is_some() => {
                let damaged = ReadError::Damaged { first: from, last: from };
                self.replica.read_done(self.now, id, Err(damaged));
            }
            Effect::Restore(checkpoint) => self.restored.push(checkpoint),
            _ => {}
        }
    }

    fn base(&self) -> Position {
        self.replica.raft.store().checkpoint.position
    }

    fn commit(&self) -> u64 {
        self.replica.raft.store().commit.0
    }

    fn last(&self) -> Position {
        self.replica.raft.store().last
    }
}
