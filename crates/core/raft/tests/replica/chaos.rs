//! Random faults under load, and then calm. `WEIR_SEEDS=from..to` runs other seeds.

use std::panic::catch_unwind;

use rand::Rng;
use rand::seq::SliceRandom;
use weir_log::Membership;
use weir_raft::TransferReason::Preferred;

use crate::cluster::{Cluster, Tally, Weather, id, membership};
use crate::disk::Disk;

const BROKERS: usize = 6;

struct Chaos {
    cluster: Cluster,
    wanted: Membership,
    images: Vec<Disk>,
    /// The one broker whose disk has been harmed and not yet made whole: a minority.
    harmed: Option<usize>,
    followers_read: bool,
}

impl Chaos {
    fn run(seed: u64) -> Tally {
        Self::run_with(seed, false)
    }

    fn run_with(seed: u64, followers_read: bool) -> Tally {
        let founders: &[usize] = if seed.is_multiple_of(4) { &[0] } else { &[0, 1, 2] };
        let cluster = Cluster::new(seed, BROKERS, founders);
        let wanted = membership(&[0, 1, 2], &[3]);
        let mut chaos = Self { cluster, wanted, images: Vec::new(), harmed: None, followers_read };
        chaos.cluster.want(chaos.wanted.clone());
        // Until the log has grown, a single disk is a majority and must not be harmed.
        chaos.storm(1500);
        chaos.calm();
        chaos.images = chaos.cluster.brokers.iter().map(|broker| broker.disk.image()).collect();
        for _ in 0..2 {
            chaos.storm(8000);
            chaos.calm();
        }
        chaos.cluster.tally
    }

    fn storm(&mut self, millis: u64) {
        let gap = self.cluster.rng.random_range(20..200);
        for _ in 0..millis {
            if self.cluster.rng.random_ratio(1, gap) {
                self.fault();
            }
            self.load();
            self.cluster.run(1);
        }
    }

    fn load(&mut self) {
        let cluster = &mut self.cluster;
        for (_, leader) in cluster.leaders() {
            if cluster.rng.random_ratio(1, 8) && cluster.replica(leader).fullness() < 0.8 {
                let bytes = cluster.rng.random_range(0..400);
                cluster.propose(leader, bytes);
            }
            if cluster.rng.random_ratio(1, 10) {
                cluster.request_read_index(leader);
            }
        }
        let broker = cluster.rng.random_range(0..BROKERS);
        if cluster.is_up(broker) && cluster.rng.random_ratio(1, 300) {
            cluster.truncate(broker);
        }
        if self.followers_read && cluster.is_up(broker) {
            cluster.ask_leader_for_read_index(broker);
        }
    }

    fn fault(&mut self) {
        let cluster = &mut self.cluster;
        let other = cluster.rng.random_range(0..BROKERS);
        let anyone = cluster.rng.random_range(0..BROKERS);
        let victim = cluster.leader().filter(|_| cluster.rng.random_ratio(1, 3)).unwrap_or(anyone);
        let (now, until) = (cluster.now(), cluster.millis + cluster.rng.random_range(1..1000));
        match cluster.rng.random_range(0..30) {
            0 | 1 => cluster.kill(victim),
            2 => cluster.cut_power(victim),
            3 if cluster.rng.random_ratio(1, 4) => (0..BROKERS).for_each(|b| cluster.cut_power(b)),
            4..=10 => self.start_all(),
            11 => cluster.isolate(victim),
            12 | 13 => cluster.cuts.extend([(victim, other), (other, anyone)]),
            14..=16 => cluster.cuts.clear(),
            17 => cluster.brokers[victim].paused_until = until,
            18 => cluster.brokers[victim].stalled_until = until,
            19 | 20 => {
                let mut chance = || cluster.rng.random_range(-0.15..0.2_f64).max(0.0);
                cluster.weather = Weather { drop: chance(), duplicate: chance(), delay: chance() };
            }
            21 if cluster.is_up(victim) => {
                cluster.replica(victim).transfer_leadership(None, Preferred)
            }
            22 if cluster.is_up(other) => cluster.replica(other).peer_closed(now, id(victim)),
            23 | 24 => self.want_others(),
            25 if !self.images.is_empty() => {
                self.images[victim] = cluster.brokers[victim].disk.image()
            }
            26.. if !self.images.is_empty() => self.harm(victim),
            _ => {}
        }
    }

    fn harm(&mut self, victim: usize) {
        let cluster = &mut self.cluster;
        let is_healed = |disk: &Disk| disk.is_marked && disk.damage.is_empty();
        if self.harmed.is_some_and(|b| b != victim && !is_healed(&cluster.brokers[b].disk)) {
            return;
        }
        self.harmed = Some(victim);
        let disk = &mut cluster.brokers[victim].disk;
        match cluster.rng.random_range(0..3) {
            0 => cluster.restart_with(victim, Disk::default()),
            1 if disk.last() > disk.base() => {
                let offset = cluster.rng.random_range(1..=disk.last().0 - disk.base().0);
                disk.spoil(disk.base() + offset);
            }
            _ => cluster.restart_with(victim, self.images[victim].clone()),
        }
    }

    fn want_others(&mut self) {
        let rng = &mut self.cluster.rng;
        let mut brokers: Vec<_> = (0..BROKERS).collect();
        brokers.shuffle(rng);
        let (voters, rest) = brokers.split_at(rng.random_range(3..=5));
        self.wanted = membership(voters, &rest[..rng.random_range(0..=rest.len())]);
        self.cluster.want(self.wanted.clone());
    }

    fn start_all(&mut self) {
        for broker in 0..BROKERS {
            if !self.cluster.is_up(broker) {
                self.cluster.start(broker);
            }
        }
    }

    /// With the faults gone, the wanted members must all apply a new entry.
    fn calm(&mut self) {
        self.start_all();
        let (cluster, wanted) = (&mut self.cluster, &self.wanted);
        cluster.cuts.clear();
        cluster.weather = Weather::default();
        let members: Vec<_> =
            wanted.voters.union(&wanted.learners).map(|b| usize::from(b.0)).collect();
        let mut proposed = Vec::new();
        cluster.run_until(10_000, |cluster| {
            if let Some(leader) = cluster.leader().filter(|_| cluster.millis % 100 == 0) {
                proposed.extend(cluster.propose(leader, 8));
            }
            members.iter().all(|&member| {
                proposed.iter().any(|&position| cluster.has_applied(member, position))
                    && cluster.brokers[member].disk.is_marked
                    && cluster.replica(member).membership() == wanted
                    && cluster.replica(member).caught_up()
            })
        });
    }
}

#[test]
fn no_committed_entry_is_lost_no_read_index_is_stale_and_calm_brings_progress() {
    run_seeds(false);
}

#[test]
fn no_follower_is_confirmed_while_it_is_stale() {
    run_seeds(true);
}

fn run_seeds(followers_read: bool) {
    let seeds = std::env::var("WEIR_SEEDS").unwrap_or_else(|_| "0..200".into());
    let (from, to) = seeds.split_once("..").expect("WEIR_SEEDS looks like 0..1000");
    let (mut failed, mut reads, mut read_rounds) = (Vec::new(), 0, 0);
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        match catch_unwind(|| Chaos::run_with(seed, followers_read)) {
            Ok(tally) => {
                (reads, read_rounds) = (reads + tally.reads, read_rounds + tally.read_rounds)
            }
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "seeds {failed:?} failed");
    assert!(reads > 0 && read_rounds > 0, "the load exercised nothing");
}

/// In each of these, followers once filled up and the log stopped for good.
#[test]
fn seeds_that_once_failed() {
    for seed in [4828, 7271, 10687, 11155, 15084] {
        Chaos::run(seed);
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(Chaos::run(7), Chaos::run(7));
    assert_ne!(Chaos::run(7), Chaos::run(8));
}
