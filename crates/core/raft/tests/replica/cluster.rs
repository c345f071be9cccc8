//! Brokers that each hold one replica, and the network between them, a millisecond at a time.
//!
//! Every effect is checked as it happens, so each test holds all the promises whatever it asserts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_log::{Change, Checkpoint, Membership};
use weir_raft::{
    Effect, Lane, Memory, Message, ReadId, ReadRound, Replica, ReplicaConfig, Timing, WriteId,
};
use weir_types::{BootId, BrokerId, LogIndex, Moment, Position, Term, crc32c};

use crate::disk::Disk;
use crate::ledger::{Ledger, Machine};
use crate::uplink::Uplink;

pub const QUOTA: u64 = 64 << 10;
pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;

pub fn id(broker: usize) -> BrokerId {
    BrokerId(broker as u16)
}

pub fn membership(voters: &[usize], learners: &[usize]) -> Membership {
    let ids = |brokers: &[usize]| brokers.iter().copied().map(id).collect();
    Membership { voters: ids(voters), learners: ids(learners) }
}

#[derive(Default)]
pub struct Broker {
    replica: Option<Replica>,
    pub disk: Disk,
    pub quota: u64,
    pub machine: Machine,
    pub paused_until: u64,
    pub stalled_until: u64,
    pub reads_stalled_until: u64,
    /// Without one, its link is as fast as it likes.
    pub uplink: Option<Uplink>,
    /// What this process would have logged.
    pub told: Vec<String>,
    writes: VecDeque<(u64, WriteId, Change)>,
    reads: VecDeque<(ReadId, LogIndex, LogIndex, usize)>,
    inbox: VecDeque<(usize, Bytes)>,
    /// Each with how far anyone had applied when it was asked for.
    rounds: VecDeque<(ReadRound, LogIndex)>,
    rounds_of_leaders: VecDeque<(ReadRound, LogIndex)>,
}

/// Chances for each message.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub drop: f64,
    pub duplicate: f64,
    pub delay: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub messages: u64,
    pub writes: u64,
    pub reads: u64,
    pub read_rounds: u64,
    /// A checksum of every frame in the order sent.
    pub trace: u32,
}

pub struct Cluster {
    pub brokers: Vec<Broker>,
    pub rng: StdRng,
    pub millis: u64,
    pub weather: Weather,
    /// One-way links that lose everything.
    pub cuts: BTreeSet<(usize, usize)>,
    pub lost_lane: Option<Lane>,
    /// A broker that gets no entries, on any lane.
    pub starved: Option<usize>,
    /// Set this to collect every frame that is sent.
    pub tapped: Option<Vec<(usize, usize, Bytes)>>,
    pub ledger: Ledger,
    pub tally: Tally,
    wanted: Membership,
    network: BTreeMap<u64, Vec<(usize, usize, Bytes)>>,
}

impl Cluster {
    /// Seeds a log on `voters`, and starts the other brokers with empty disks.
    pub fn new(seed: u64, brokers: usize, voters: &[usize]) -> Self {
        Self::with_quota(seed, brokers, voters, QUOTA)
    }

    pub fn with_quota(seed: u64, brokers: usize, voters: &[usize], quota: u64) -> Self {
        let mut cluster = Self {
            brokers: (0..brokers).map(|_| Broker { quota, ..Broker::default() }).collect(),
            rng: StdRng::seed_from_u64(seed),
            millis: 0,
            weather: Weather::default(),
            cuts: BTreeSet::new(),
            lost_lane: None,
            starved: None,
            tapped: None,
            ledger: Ledger::default(),
            tally: Tally::default(),
            wanted: membership(voters, &[]),
            network: BTreeMap::new(),
        };
        let position = Position { term: Term(seed % 2), index: LogIndex(seed % 3) };
        let first =
            Checkpoint { position, membership: membership(voters, &[]), state: Bytes::new() };
        for broker in 0..brokers {
            if voters.contains(&broker) {
                let replica = Replica::seed(cluster.config(broker), first.clone(), cluster.now());
                cluster.install(broker, replica);
            } else {
                cluster.start(broker);
            }
        }
        cluster.replica(voters[0]).campaign();
        cluster.run_until(100, |cluster| cluster.leader().is_some());
        cluster.run(20);
        cluster
    }

    /// A leads B and C.
    pub fn of_three() -> Self {
        Self::new(1, 3, &[A, B, C])
    }

    pub fn now(&self) -> Moment {
        Moment::START + Duration::from_millis(self.millis)
    }

    pub fn is_up(&self, broker: usize) -> bool {
        self.brokers[broker].replica.is_some()
    }

    pub fn replica(&mut self, broker: usize) -> &mut Replica {
        self.brokers[broker].replica.as_mut().expect("the broker is up")
    }

    pub fn leaders(&self) -> Vec<(Term, usize)> {
        let term = |broker: &Broker| broker.replica.as_ref()?.leading();
        self.brokers.iter().enumerate().filter_map(|(at, b)| Some((term(b)?, at))).collect()
    }

    pub fn leader(&self) -> Option<usize> {
        self.leaders().into_iter().max().map(|(_, broker)| broker)
    }

    pub fn has_applied(&self, broker: usize, position: Position) -> bool {
        self.brokers[broker].machine.position.index >= position.index
            && self.ledger.at(position.index).is_some_and(|machine| machine.position == position)
    }

    pub fn propose(&mut self, broker: usize, bytes: usize) -> Option<Position> {
        let data: Vec<u8> = (0..bytes).map(|_| self.rng.random()).collect();
        self.replica(broker).propose(data.into()).ok()
    }

    /// Has the leader take an entry, and waits until it has applied it.
    #[track_caller]
    pub fn commit(&mut self, bytes: usize) -> Position {
        self.run_until(3000, |cluster| cluster.leader().is_some());
        let leader = self.leader().unwrap();
        let position = self.propose(leader, bytes).expect("the leader takes it");
        self.run_until(3000, |cluster| cluster.has_applied(leader, position));
        position
    }

    pub fn request_read_index(&mut self, broker: usize) -> ReadRound {
        let (round, end) = (self.replica(broker).request_read_index(), self.ledger.end());
        self.brokers[broker].rounds.push_back((round, end));
        round
    }

    pub fn ask_leader_for_read_index(&mut self, broker: usize) -> ReadRound {
        let (round, end) = (self.replica(broker).ask_leader_for_read_index(), self.ledger.end());
        self.brokers[broker].rounds_of_leaders.push_back((round, end));
        round
    }

    pub fn truncate(&mut self, broker: usize) {
        let Machine { position, digest } = self.brokers[broker].machine.clone();
        self.replica(broker).truncate(position, digest);
    }

    pub fn want(&mut self, wanted: Membership) {
        let replicas = self.brokers.iter_mut().filter_map(|broker| broker.replica.as_mut());
        replicas.for_each(|replica| replica.set_wanted(wanted.clone()));
        self.wanted = wanted;
    }

    pub fn start(&mut self, broker: usize) {
        let recovered = self.brokers[broker].disk.recover();
        let replica = Replica::open(self.config(broker), recovered, self.now());
        self.install(broker, replica);
    }

    /// The process dies, part of the way through its writes. Its peers see the sockets close.
    pub fn kill(&mut self, victim: usize) {
        let Broker { mut disk, quota, writes, .. } = std::mem::take(&mut self.brokers[victim]);
        let done = self.rng.random_range(0..=writes.len());
        writes.into_iter().take(done).for_each(|(_, _, change)| disk.change(change));
        self.brokers[victim] = Broker { disk, quota, ..Broker::default() };
        let now = self.now();
        for (at, broker) in self.brokers.iter_mut().enumerate() {
            if let Some(replica) = &mut broker.replica
                && !self.cuts.contains(&(victim, at))
            {
                replica.peer_closed(now, id(victim));
            }
        }
    }

    pub fn cut_power(&mut self, broker: usize) {
        self.kill(broker);
        self.brokers[broker].disk.is_marked = false;
    }

    pub fn restart_with(&mut self, broker: usize, disk: Disk) {
        self.kill(broker);
        self.brokers[broker].disk = disk;
        self.start(broker);
    }

    /// As its broker does with a replica that was dismissed, and is later wanted or awaited.
    pub fn drop_log(&mut self, broker: usize) {
        let dismissed_at = self.replica(broker).dismissed_at();
        self.kill(broker);
        self.brokers[broker].disk = Disk::default();
        self.brokers[broker].disk.change(Change::Dismiss(dismissed_at));
        let replica = Replica::after_dismissal(self.config(broker), dismissed_at, self.now());
        self.install(broker, replica);
    }

    pub fn isolate(&mut self, broker: usize) {
        for other in 0..self.brokers.len() {
            self.cuts.extend([(broker, other), (other, broker)]);
        }
    }

    pub fn deliver(&mut self, from: usize, to: usize, frame: Bytes) {
        self.brokers[to].inbox.push_back((from, frame));
    }

    /// Returns how many simulated milliseconds it took.
    #[track_caller]
    pub fn run_until(&mut self, limit: u64, mut is_done: impl FnMut(&mut Self) -> bool) -> u64 {
        for taken in 0..=limit {
            if is_done(self) {
                return taken;
            }
            self.run(1);
        }
        let describe = |broker: &Broker| {
            let replica = broker.replica.as_ref();
            let state =
                replica.map(|r| (r.term(), r.leader(), r.trouble(), r.fullness(), r.membership()));
            format!("{state:?}, applied {}", broker.machine.position.index)
        };
        let brokers: Vec<_> = self.brokers.iter().map(describe).collect();
        panic!("not done in {limit} ms, wanting {:?}: {brokers:#?}", self.wanted);
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.millis += 1;
            for (from, to, frame) in self.network.remove(&self.millis).unwrap_or_default() {
                if self.is_up(to) {
                    self.deliver(from, to, frame);
                }
            }
            for from in 0..self.brokers.len() {
                let carried = self.brokers[from].uplink.as_mut().map(Uplink::carry);
                for (to, frame) in carried.unwrap_or_default() {
                    self.network.entry(self.millis + 1).or_default().push((from, to, frame));
                }
            }
            (0..self.brokers.len()).for_each(|broker| self.turn(broker));
        }
    }

    fn turn(&mut self, at: usize) {
        let (now, millis) = (self.now(), self.millis);
        let broker = &mut self.brokers[at];
        let Some(replica) = broker.replica.as_mut().filter(|_| millis >= broker.paused_until)
        else {
            return;
        };
        let is_done = |write: &mut (u64, _, _)| write.0.max(broker.stalled_until) <= millis;
        while let Some((_, id, change)) = broker.writes.pop_front_if(is_done) {
            broker.disk.change(change);
            assert!(broker.disk.used() <= broker.quota, "broker {at} is over its quota");
            replica.written(now, id);
        }
        if self.rng.random_bool(0.7)
            && millis >= broker.reads_stalled_until
            && let Some((id, from, through, max_bytes)) = broker.reads.pop_front()
        {
            replica.read_done(now, id, broker.disk.read(from, through, max_bytes));
        }
        for (from, frame) in broker.inbox.drain(..) {
            replica.receive(now, id(from), Message::decode(frame).expect("a frame decodes"));
        }
        let mut effects = Vec::new();
        if now >= replica.next_wake() {
            replica.poll(now, &mut effects);
        }
        replica.leading().inspect(|&term| self.ledger.note_leader(term, id(at)));
        let confirmed = [replica.confirmed(), replica.confirmed_by_leader()];
        effects.into_iter().for_each(|effect| self.perform(at, effect));

        let Broker { rounds, rounds_of_leaders, machine, .. } = &mut self.brokers[at];
        for (rounds, confirmed) in [rounds, rounds_of_leaders].into_iter().zip(confirmed) {
            while let Some((_, end)) = rounds.pop_front_if(|(round, _)| *round <= confirmed) {
                assert!(machine.position.index >= end, "broker {at} was confirmed while stale");
                self.tally.read_rounds += 1;
            }
        }
    }

    fn perform(&mut self, at: usize, effect: Effect) {
        let broker = &mut self.brokers[at];
        match effect {
            Effect::Send(to, message) => self.send(at, usize::from(to.0), &message),
            Effect::Write(id, change) => {
                broker.writes.push_back((self.millis + self.rng.random_range(1..=3), id, change));
                self.tally.writes += 1;
            }
            Effect::Read { id, from, through, max_bytes } => {
                broker.reads.push_back((id, from, through, max_bytes));
                self.tally.reads += 1;
            }
            Effect::Restore(checkpoint) => broker.machine = self.ledger.restore(checkpoint),
            Effect::Apply(entry) => broker.machine = self.ledger.apply(&broker.machine, &entry),
            Effect::Tell(_, event) => broker.told.push(event.to_string()),
        }
    }

    fn send(&mut self, from: usize, to: usize, message: &Message) {
        let mut parts = Vec::new();
        message.encode(&mut parts);
        let frame = Bytes::from(parts.concat());
        self.tally.messages += 1;
        self.tally.trace = self.tally.trace.rotate_left(1) ^ crc32c(&frame);
        self.tapped.iter_mut().for_each(|tapped| tapped.push((from, to, frame.clone())));
        let is_lost = self.cuts.contains(&(from, to))
            || self.lost_lane == Some(message.lane())
            || (self.starved == Some(to) && message.lane() != Lane::Control);
        if is_lost || self.rng.random_bool(self.weather.drop) {
            return;
        }
        if let Some(uplink) = &mut self.brokers[from].uplink {
            return uplink.send(to, message.lane(), frame);
        }
        for _ in 0..=u8::from(self.rng.random_bool(self.weather.duplicate)) {
            let most = if self.rng.random_bool(self.weather.delay) {
                1 << self.rng.random_range(1..12)
            } else {
                1
            };
            let arrival = self.millis + self.rng.random_range(1..=most);
            self.network.entry(arrival).or_default().push((from, to, frame.clone()));
        }
    }

    fn config(&mut self, broker: usize) -> ReplicaConfig {
        let (boot_id, quota) = (BootId(self.rng.random()), self.brokers[broker].quota);
        let memory = Memory::small(quota);
        ReplicaConfig { me: id(broker), boot_id, timing: Timing::default(), quota, memory }
    }

    fn install(&mut self, broker: usize, mut replica: Replica) {
        replica.set_contacts((0..self.brokers.len()).map(id).collect());
        replica.set_wanted(self.wanted.clone());
        self.brokers[broker].replica = Some(replica);
    }
}
