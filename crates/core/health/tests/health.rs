//! Three brokers that probe each other, a millisecond at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_health::*;
use weir_types::{BrokerId, Moment};

const VOTERS: [BrokerId; 3] = [BrokerId(0), BrokerId(1), BrokerId(2)];
const VICTIM: BrokerId = BrokerId(1);

/// How one broker's machine behaves. Times are in milliseconds.
#[derive(Clone, Copy)]
struct Machine {
    /// Added to all that it sends.
    delay: u64,
    /// One message in this many waits 40 ms to be sent again.
    loses_one_in: u64,
    drops_large: bool,
    /// Added to its large messages.
    queue: u64,
    /// It is stopped for this much of every 100 ms.
    stops: u64,
    /// It stands still for 35 ms once in so many.
    stalls_every: u64,
    write: u64,
    ack: u64,
    mb_per_s: u64,
    /// The heartbeats show that others with a like load commit far sooner.
    commits_slowly: bool,
}

const WELL: Machine = Machine {
    delay: 0,
    loses_one_in: u64::MAX,
    drops_large: false,
    queue: 0,
    stops: 0,
    stalls_every: u64::MAX,
    write: 1,
    ack: 3,
    mb_per_s: 20,
    commits_slowly: false,
};

enum Message {
    Probe(Probe),
    Answer(ProbeAnswer),
}

struct Cluster {
    millis: u64,
    machines: [Machine; 3],
    /// Two brokers whose link alone takes 100 ms.
    bad_link: Option<[usize; 2]>,
    detectors: [Detector; 3],
    ticked_at: [u64; 3],
    /// By when each arrives, with its sender and its receiver.
    network: Vec<(u64, usize, usize, Message)>,
    sent: [u64; 3],
    quarantines: Quarantines,
}

impl Cluster {
    fn settled() -> Self {
        let mut cluster = Self {
            millis: 0,
            machines: [WELL; 3],
            bad_link: None,
            detectors: VOTERS.map(|_| Detector::new(Duration::from_millis(10))),
            ticked_at: [0, 17, 31],
            network: Vec::new(),
            sent: [0; 3],
            quarantines: Quarantines::default(),
        };
        assert_eq!(cluster.first_verdict(10_000), None);
        cluster
    }

    fn now(&self) -> Moment {
        Moment::START + Duration::from_millis(self.millis)
    }

    fn send(&mut self, from: usize, to: usize, size: ProbeSize, message: Message) {
        let machine = self.machines[from];
        self.sent[from] += 1;
        let is_on_bad_link = self.bad_link.is_some_and(|it| it.contains(&from) && it.contains(&to));
        // Spread so that no kind of message is hit more than another.
        let is_lost =
            (self.sent[from].wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) % machine.loses_one_in == 1;
        let takes = machine.delay + 40 * u64::from(is_lost) + 100 * u64::from(is_on_bad_link);
        let takes = takes + machine.queue * u64::from(size == ProbeSize::Large);
        if !(machine.drops_large && size == ProbeSize::Large) {
            self.network.push((self.millis + takes, from, to, message));
        }
    }

    fn turn(&mut self, me: usize) {
        let (now, millis, machine) = (self.now(), self.millis, self.machines[me]);
        let arrived: Vec<_> =
            self.network.extract_if(.., |it| it.0 <= millis && it.2 == me).collect();
        for (_, from, _, message) in arrived {
            match message {
                Message::Probe(probe) => {
                    let answer = self.detectors[me].answer(probe);
                    self.send(me, from, probe.size, Message::Answer(answer));
                }
                Message::Answer(answer) => self.detectors[me].on_answer(now, VOTERS[from], answer),
            }
        }
        if millis >= self.ticked_at[me] + 50 {
            let elapsed = millis - std::mem::replace(&mut self.ticked_at[me], millis);
            let activity = Activity {
                longest_write: Duration::from_millis(machine.write),
                longest_ack: Duration::from_millis(machine.ack),
                produced_bytes: machine.mb_per_s * 1000 * elapsed,
            };
            let others = BTreeSet::from_iter(VOTERS.into_iter().filter(|&it| it != VOTERS[me]));
            let is_slow = |it: &BrokerId| self.machines[usize::from(it.0)].commits_slowly;
            self.detectors[me].hearsay = Hearsay {
                slow_leaders: VOTERS.into_iter().filter(is_slow).collect(),
                wary_of: VOTERS
                    .into_iter()
                    .filter(|&it| self.quarantines.is_wary_of(now, it))
                    .collect(),
            };
            for (to, probe) in self.detectors[me].tick(now, activity, &others) {
                self.send(me, to.0.into(), probe.size, Message::Probe(probe));
            }
        }
    }

    fn step(&mut self) -> Suspects {
        self.millis += 1;
        for me in 0..3 {
            let since_stall = (self.millis + 150 * me as u64) % self.machines[me].stalls_every;
            if since_stall == 35 && self.machines[me].stalls_every < u64::MAX {
                self.detectors[me].on_stall(Duration::from_millis(30));
            }
            let stalls = since_stall < 35 && self.machines[me].stalls_every < u64::MAX;
            if self.millis % 100 >= self.machines[me].stops && !stalls {
                self.turn(me);
            }
        }
        let suspects = self.detectors.each_ref().map(Detector::suspects);
        let limping =
            limping_among(&VOTERS.into(), &VOTERS, |broker| suspects.get(usize::from(broker.0)));
        self.quarantines.update(self.now(), &limping, |_| true);
        limping
    }

    /// And how many milliseconds it took.
    fn first_verdict(&mut self, within: u64) -> Option<(Suspects, u64)> {
        (0..within).map(|took| (self.step(), took)).find(|(limping, _)| !limping.is_empty())
    }

    fn run(&mut self, victim: Machine, millis: u64) {
        self.machines[1] = victim;
        (0..millis).for_each(|_| drop(self.step()));
    }

    fn is_fit(&self) -> bool {
        !self.quarantines.conditions().contains_key(&VICTIM)
    }

    fn millis_until_fit(&mut self) -> u64 {
        let began = self.millis;
        while !self.is_fit() {
            self.run(WELL, 1);
        }
        self.millis - began
    }
}

#[test]
fn a_broker_that_limps_is_named_with_its_symptom_and_the_sooner_the_worse_it_is() {
    let faults = [
        (Machine { drops_large: true, ..WELL }, Symptom::SlowLargeMessages, 450),
        (Machine { delay: 100, ack: 103, ..WELL }, Symptom::SlowAnswers, 600),
        (Machine { stops: 80, ack: 80, ..WELL }, Symptom::Pauses, 1000),
        (Machine { write: 20, ..WELL }, Symptom::SlowDisk, 5000),
        (Machine { loses_one_in: 10, ..WELL }, Symptom::SlowAnswers, 5000),
    ];
    for (machine, symptom, within) in faults {
        let mut cluster = Cluster::settled();
        cluster.machines[1] = machine;
        let verdict = cluster.first_verdict(within).map(|(limping, _)| limping);
        assert_eq!(verdict, Some(BTreeMap::from([(VICTIM, symptom)])), "within {within} ms");
    }
}

#[test]
fn a_steady_delay_is_found_though_it_is_within_three_times_the_noise() {
    let mut cluster = Cluster::settled();
    cluster.machines = [Machine { write: 45, ack: 50, ..WELL }; 3];
    cluster.machines[1] = Machine { delay: 100, ack: 150, ..WELL };
    assert!(cluster.first_verdict(3000).is_some());
}

#[test]
fn a_broker_that_keeps_stalling_is_named_and_stays_unfit_though_it_leads_nothing() {
    let (mut cluster, stalling) = (Cluster::settled(), Machine { stalls_every: 500, ..WELL });
    cluster.detectors = VOTERS.map(|_| Detector::new(Duration::from_millis(25)));
    cluster.machines[1] = stalling;
    let verdict = cluster.first_verdict(4000).map(|(limping, _)| limping);
    assert_eq!(verdict, Some(BTreeMap::from([(VICTIM, Symptom::Pauses)])));
    for _ in 0..60 {
        cluster.run(Machine { ack: 0, mb_per_s: 0, ..stalling }, 1000);
        assert!(!cluster.is_fit());
    }
    assert!(cluster.millis_until_fit() < 120_000);
}

#[test]
fn stalls_name_nobody_if_they_are_rare_or_common_to_all_or_tolerated() {
    for (every, tolerated) in
        [([u64::MAX, 2000, u64::MAX], 25), ([900, 400, 700], 25), ([u64::MAX, 500, u64::MAX], 100)]
    {
        let mut cluster = Cluster::settled();
        cluster.detectors = VOTERS.map(|_| Detector::new(Duration::from_millis(tolerated)));
        cluster.machines = every.map(|stalls_every| Machine { stalls_every, ..WELL });
        assert_eq!(cluster.first_verdict(60_000), None, "{every:?}");
    }
}

#[test]
fn nobody_limps_when_all_are_slow() {
    let slow = [Machine { delay: 100, ..WELL }, Machine { write: 90, ..WELL }];
    for machine in slow {
        let mut cluster = Cluster::settled();
        cluster.machines = [machine; 3];
        assert_eq!(cluster.first_verdict(20_000), None);
    }
}

#[test]
fn the_slowest_does_not_limp_while_the_others_producers_wait_longer_still() {
    let mut cluster = Cluster::settled();
    cluster.machines = [Machine { ack: 900, ..WELL }; 3];
    cluster.machines[1].delay = 100;
    assert_eq!(cluster.first_verdict(20_000), None);
}

#[test]
fn nobody_limps_under_an_overload_in_which_connections_stall_at_random() {
    let mut cluster = Cluster::settled();
    for ack in [300, 5, 150, 5].repeat(5) {
        cluster.machines = [Machine { ack, ..WELL }; 3];
        cluster.machines[1].drops_large = true;
        assert_eq!(cluster.first_verdict(1000), None);
    }
}

#[test]
fn a_broker_that_is_slow_for_its_greater_load_does_not_limp() {
    let mut cluster = Cluster::settled();
    cluster.machines[1] = Machine { delay: 60, ack: 900, mb_per_s: 60, ..WELL };
    assert_eq!(cluster.first_verdict(20_000), None);
}

#[test]
fn the_first_to_reach_its_limit_as_the_load_rises_does_not_limp_unless_it_does_less() {
    for (mb_per_s, limps) in [(40, false), (15, true)] {
        let mut cluster = Cluster::settled();
        cluster.machines = [Machine { mb_per_s: 40, ..WELL }; 3];
        cluster.machines[1] = Machine { queue: 80, ack: 900, mb_per_s, ..WELL };
        assert_eq!(cluster.first_verdict(20_000).is_some(), limps);
    }
}

#[test]
fn a_broker_limps_under_a_greater_load_that_it_used_to_cope_with() {
    let mut cluster = Cluster::settled();
    cluster.run(Machine { mb_per_s: 60, ..WELL }, 10_000);
    cluster.machines[1] = Machine { delay: 60, ack: 63, mb_per_s: 60, ..WELL };
    assert!(cluster.first_verdict(1000).is_some());
}

/// A known issue, so it is expected to fail. Neither finds the other slower than itself.
#[test]
#[should_panic(expected = "neither is named")]
fn two_brokers_of_three_that_limp_do_not_hide_each_other() {
    let mut cluster = Cluster::settled();
    cluster.machines[1..].fill(Machine { delay: 100, ack: 203, ..WELL });
    assert!(cluster.first_verdict(60_000).is_some(), "neither is named");
}

/// A known issue, so it is expected to fail. It passes for overloaded.
#[test]
#[should_panic(expected = "it is not named")]
fn a_broker_is_named_though_it_has_limped_since_it_took_the_greatest_load() {
    let mut cluster = Cluster::settled();
    cluster.machines[1] = Machine { delay: 60, ack: 63, mb_per_s: 60, ..WELL };
    assert!(cluster.first_verdict(60_000).is_some(), "it is not named");
}

#[test]
fn one_bad_link_makes_nobody_limp() {
    let mut cluster = Cluster::settled();
    cluster.bad_link = Some([0, 1]);
    assert_eq!(cluster.first_verdict(20_000), None);
}

#[test]
fn a_hiccup_now_and_then_is_no_limp() {
    let mut cluster = Cluster::settled();
    for _ in 0..20 {
        cluster.run(Machine { stops: 100, ..WELL }, 150);
        cluster.run(WELL, 3011);
        assert!(cluster.is_fit());
    }
}

#[test]
fn of_machines_that_keep_hiccuping_only_one_is_named_and_a_real_fault_is_still_found_soon() {
    let (mut cluster, mut named) = (Cluster::settled(), BTreeSet::new());
    for hiccup in 0..30 {
        cluster.machines[hiccup % 3] = Machine { stops: 100, ..WELL };
        (0..800).for_each(|_| named.extend(cluster.step().into_keys()));
        cluster.machines = [WELL; 3];
        cluster.run(WELL, 15_011);
    }
    assert_eq!(named, [VOTERS[0]].into());
    cluster.machines[1].drops_large = true;
    assert!(cluster.first_verdict(1750).is_some());
}

/// Their hosts take so much of their processors that all three are noisy, and none is ever late.
const NOISY: Machine = Machine { delay: 5, write: 15, ack: 40, ..WELL };
const WEAK: Machine = Machine { write: 55, ..NOISY };

#[test]
fn a_weak_machine_is_named_once_its_commits_stay_slow_even_beside_another() {
    let leader = Machine { ack: 200, commits_slowly: true, ..WEAK };
    let has_slow_followers = Machine { write: NOISY.write, ..leader };
    for (machines, lasts, limps) in [
        ([NOISY, leader, NOISY], 12_000, true),
        ([NOISY, leader, WEAK], 12_000, true),
        ([NOISY, leader, NOISY], 5000, false),
        ([NOISY, WEAK, WEAK], 60_000, false),
        ([WEAK, leader, WEAK], 60_000, false),
        ([WEAK, has_slow_followers, WEAK], 60_000, false),
    ] {
        let mut cluster = Cluster::settled();
        cluster.machines = machines;
        let named = cluster.first_verdict(lasts).map(|(it, _)| Vec::from_iter(it.into_keys()));
        assert_eq!(named, limps.then(|| vec![VICTIM]), "{lasts}");
    }
}

#[test]
fn a_weak_machine_that_was_named_is_given_no_lead_until_it_is_quicker() {
    let mut cluster = Cluster::settled();
    cluster.machines = [NOISY; 3];
    cluster.run(Machine { ack: 200, commits_slowly: true, ..WEAK }, 12_000);
    for _ in 0..200 {
        cluster.run(Machine { ack: 0, mb_per_s: 0, ..WEAK }, 1000);
        assert!(!cluster.is_fit());
    }
    assert!(cluster.millis_until_fit() < 220_000);
}

#[test]
fn a_broker_that_keeps_stalling_is_named_also_after_another_has_hiccuped() {
    let mut cluster = Cluster::settled();
    cluster.machines[0] = Machine { stops: 100, ..WELL };
    assert!((0..800).any(|_| !cluster.step().is_empty()));
    cluster.machines = [WELL; 3];
    cluster.run(WELL, 15_000);
    cluster.machines[1] = Machine { stalls_every: 1000, ..WELL };
    assert!((0..30_000).any(|_| cluster.step().contains_key(&VICTIM)));
}

#[test]
fn a_machine_that_is_often_a_little_late_never_limps_and_dulls_nothing() {
    let mut cluster = Cluster::settled();
    for _ in 0..300 {
        cluster.run(Machine { delay: 12, ..WELL }, 100);
        cluster.run(WELL, 311);
        assert!(cluster.is_fit());
    }
    cluster.machines[1].drops_large = true;
    assert!(cluster.first_verdict(450).is_some());
}

#[test]
fn a_disk_that_is_slow_for_a_moment_moves_nothing() {
    let mut cluster = Cluster::settled();
    cluster.run(Machine { write: 300, ..WELL }, 2000);
    cluster.run(WELL, 100);
    assert!(cluster.is_fit());
}

#[test]
fn a_link_that_a_surge_has_filled_may_stall_for_seconds_but_not_for_ever() {
    let mut cluster = Cluster::settled();
    cluster.run(Machine { queue: 40, ack: 200, mb_per_s: 50, ..WELL }, 3000);
    cluster.machines[1] = Machine { drops_large: true, ack: 900, mb_per_s: 0, ..WELL };
    assert_eq!(cluster.first_verdict(5000), None);
    assert!(cluster.first_verdict(10_000).is_some());
}

#[test]
fn a_fault_that_comes_and_goes_is_sat_out() {
    let mut cluster = Cluster::settled();
    for _ in 0..6 {
        cluster.run(Machine { delay: 100, ..WELL }, 10_000);
        cluster.run(WELL, 10_000);
        assert!(!cluster.is_fit());
    }
    assert!(cluster.millis_until_fit() < 120_000);
}

#[test]
fn a_machine_that_limps_only_while_it_leads_is_soon_tried_only_once_in_ten_minutes() {
    let (mut cluster, mut tries) = (Cluster::settled(), 0);
    while cluster.millis < 1_200_000 {
        tries += 1;
        cluster.machines[1] = Machine { delay: 100, ..WELL };
        assert!(cluster.first_verdict(600).is_some(), "however often it has before");
        cluster.millis_until_fit();
    }
    assert!(tries <= 6, "{tries}");
}

#[test]
fn each_relapse_multiplies_the_quarantine_until_the_broker_has_long_been_well() {
    let mut cluster = Cluster::settled();
    let relapse = |cluster: &mut Cluster| {
        cluster.run(Machine { delay: 100, ..WELL }, 1000);
        cluster.millis_until_fit()
    };
    let waits = [(); 3].map(|()| relapse(&mut cluster));
    assert!(waits[0] > 3000 && waits.is_sorted_by(|a, b| *b > a * 2), "{waits:?}");
    cluster.run(WELL, 601_000);
    assert!(relapse(&mut cluster) < waits[1]);
}

#[test]
fn a_broker_that_limped_and_never_came_back_dulls_nothing_for_good() {
    let (mut quarantines, other) = (Quarantines::default(), VOTERS[0]);
    quarantines.update(Moment::START, &[(VICTIM, Symptom::Pauses)].into(), |_| true);
    for (seconds, is_wary) in [(599, true), (601, false)] {
        let now = Moment::START + Duration::from_secs(seconds);
        quarantines.update(now, &Suspects::new(), |it| it != VICTIM);
        assert_eq!(quarantines.is_wary_of(now, other), is_wary);
    }
}
