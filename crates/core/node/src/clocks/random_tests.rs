//! Brokers whose clocks step, and which stop and start, at random. Times are in seconds.

use std::time::Duration;

use super::*;

const DAY: i64 = 86_400;
const SEEDS: u64 = 60;
const TURNS: usize = 3000;

struct Dice(u64);

impl Dice {
    fn below(&mut self, end: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % end
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.below(among.len())]
    }
}

struct Process {
    clocks: Clocks,
    started: i64,
    bucket: Witness,
    /// The answer to a request that is under way.
    coming: Option<Witness>,
}

#[derive(Default)]
struct Host {
    skew: i64,
    noted: Option<Timestamp>,
    process: Option<Process>,
}

struct World {
    dice: Dice,
    now: i64,
    hosts: Vec<Host>,
    step_back: Duration,
    is_bucket_down: bool,
    /// Unlike S3, it takes any time.
    is_bucket_lax: bool,
}

fn time(seconds: i64) -> Timestamp {
    Timestamp(seconds * 1000)
}

impl Process {
    fn moment(&self, now: i64) -> Moment {
        Moment::START + Duration::from_secs((now - self.started) as u64)
    }
}

impl World {
    /// It has run for a while, with right clocks.
    fn new(seed: u64, brokers: usize) -> Self {
        let hosts = Vec::from_iter((0..brokers).map(|_| Host::default()));
        let (dice, step_back, is_bucket_lax) = (Dice(seed), Duration::ZERO, seed.is_multiple_of(2));
        let mut it = Self { dice, now: 0, hosts, step_back, is_bucket_down: false, is_bucket_lax };
        (0..brokers).for_each(|id| it.start(id));
        (0..60).for_each(|_| it.turn(1));
        it
    }

    fn start(&mut self, id: usize) {
        let mut clocks = Clocks::default();
        self.hosts[id].noted.inspect(|&it| clocks.resume(Moment::START, it));
        let process = Process { clocks, started: self.now, bucket: Witness::Silent, coming: None };
        self.hosts[id].process = Some(process);
    }

    fn up(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&id| self.hosts[id].process.is_some()).collect()
    }

    fn turn(&mut self, seconds: i64) {
        self.now += seconds;
        self.is_bucket_down ^= self.now > 60 && self.dice.below(100) == 0;
        let (now, up) = (self.now, self.up());
        let terms = Terms { is_alone: self.hosts.len() == 1, step_back: Some(self.step_back) };
        for &id in &up {
            let Host { skew, noted, process } = &mut self.hosts[id];
            let it = process.as_mut().unwrap();
            let moment = it.moment(now);
            if self.dice.below(3) == 0 {
                let verdict = match self.is_bucket_lax || skew.abs() <= 900 {
                    _ if self.is_bucket_down => Witness::Silent,
                    true => Witness::Accepts(moment),
                    false => Witness::Refuses(moment),
                };
                it.bucket = it.coming.replace(verdict).unwrap_or(it.bucket);
            }
            it.clocks.read(moment, time(now + *skew), it.bucket);
            it.clocks.compare(moment, terms, |peer| up.contains(&peer.0.into()));
            *noted = it.clocks.time().reached_here.or(*noted);
            // The first one leads the catalog, which is slow.
            if id == up[0] && self.dice.below(3) == 0 {
                self.step_back =
                    self.step_back.max(it.clocks.step_back_to_note().unwrap_or_default());
            }
            let reading = it.clocks.own();
            for &other in up.iter().filter(|&&other| other != id) {
                let it = self.hosts[other].process.as_mut().unwrap();
                it.clocks.hear(it.moment(now), BrokerId(id as u16), reading);
            }
        }
    }

    /// For each broker that is up: how far ahead of the true time it dates records, and expires them.
    fn errors(&self) -> impl Iterator<Item = (Option<i64>, Option<i64>)> {
        self.hosts.iter().filter_map(|host| {
            let (it, error) = (host.process.as_ref()?, |it: Timestamp| it.0 / 1000 - self.now);
            let (here, wall) = (it.clocks.time(), time(self.now + host.skew));
            let date = (!here.is_unknown).then(|| here.for_records(it.moment(self.now), wall));
            Some((date.map(error), here.for_expiry().map(error)))
        })
    }
}

#[test]
fn one_wrong_clock_dates_nothing_and_expires_nothing_whoever_stops_and_starts() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, if seed % 5 == 0 { 5 } else { 3 });
        let (count, is_rolling) = (world.hosts.len(), seed % 3 > 0);
        let (wrong, mut quiet_for) = (world.dice.below(count), 0);
        for turn in 0..TURNS {
            let id = world.dice.below(count);
            quiet_for += 1;
            match world.dice.below(20) {
                0 | 1 => {
                    world.hosts[wrong].skew = world.dice.pick(&[0, 0, 200, 600, 7200, 3 * DAY])
                        * world.dice.pick(&[1, -1])
                }
                2 | 3 if world.hosts[id].process.is_none() => {
                    world.start(id);
                    quiet_for = 0;
                }
                // A rolling restart leaves a broker that knows the time.
                4 if !is_rolling || (quiet_for > 3 && world.up().len() > 1) => {
                    world.hosts[id].process = None;
                    world.hosts[id].noted.take_if(|_| turn % 4 == 0);
                }
                _ => {}
            }
            let seconds = world.dice.pick(&[1, 1, 1, 1, 1, 1, 20, 300]);
            world.turn(seconds);
            for (date, expiry) in world.errors() {
                let said = format!("seed {seed}, turn {turn}: {date:?}, {expiry:?}");
                assert!(date.is_none_or(|it| it == 0) && expiry <= Some(0), "{said}");
                assert!(date.is_some() || !is_rolling || quiet_for < 2, "{said}");
            }
            assert_eq!(world.step_back, Duration::ZERO, "seed {seed}, turn {turn}");
        }
    }
}

/// A step that is shorter than a stop leaves no trace, so these stops take no time.
#[test]
fn no_steps_back_of_any_clocks_make_a_record_expire_early() {
    let mut dated_back = 0;
    for seed in 0..SEEDS {
        let mut world = World::new(seed, if seed % 3 == 0 { 1 } else { 3 });
        let (count, mut earliest_date) = (world.hosts.len(), 0);
        for turn in 0..TURNS {
            let (id, skew) =
                (world.dice.below(count), world.dice.pick(&[0, 0, -3, -40, -600, -DAY]));
            let skew = skew * turn as i64 / TURNS as i64;
            match world.dice.below(40) {
                0 => world.hosts[id].skew = skew,
                1 => world.hosts.iter_mut().for_each(|it| it.skew = skew),
                2 => world.start(id),
                3 => (0..count).for_each(|id| world.start(id)),
                _ => {}
            }
            let seconds = world.dice.pick(&[1, 1, 1, 1, 1, 1, 20, 300]);
            world.turn(seconds);
            earliest_date = world.errors().filter_map(|it| it.0).fold(earliest_date, i64::min);
            // Each broker hears of the catalog's note in the same turn as the first that dates by it.
            let expiry = world.errors().filter_map(|it| it.1).max();
            assert!(
                expiry <= Some(earliest_date),
                "seed {seed}, turn {turn}: {expiry:?}, {earliest_date}"
            );
            assert!(
                world.step_back.as_secs() <= if world.is_bucket_lax { DAY as u64 } else { 900 }
            );
        }
        dated_back += u64::from(earliest_date < -300);

        // Set right, the clocks date records again, and retention is late by the step alone.
        world.hosts.iter_mut().for_each(|it| it.skew = 0);
        for _ in 0..200 {
            world.is_bucket_down = false;
            world.turn(60);
        }
        let late = Some(-(world.step_back.as_secs() as i64));
        assert!(world.errors().all(|it| it == (Some(0), late)), "seed {seed}");
    }
    assert!(dated_back > SEEDS / 2, "records were hardly dated by the clocks");
}
