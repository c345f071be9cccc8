//! Works out the time of day from this broker's clock and those in the others' heartbeats.
//!
//! Invariant (P1): no one clock makes a record expire early, whether it is ahead or behind.
//!
//! Most clocks overrule one. A broker may have nobody to ask, and a bad time server moves every clock
//! at once. So each also doubts a jump of its own, which it can tell by its monotonic clock.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_machine::interface::message::ClockReading;
use weir_types::{BrokerId, Moment, Timestamp};

use crate::ClusterTime;

/// The two clocks are not read at the same instant, so a smaller difference is no jump.
const LEAST_JUMP: Duration = Duration::from_secs(1);
/// A jump may be a correction, so in the end it is believed.
const DOUBT_A_JUMP_FOR: Duration = Duration::from_secs(3600);
const FAR_APART: Duration = Duration::from_secs(60);
/// After a pause, the first heartbeats that are read are old ones.
const TROUBLE_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Clocks {
    own: Option<(Moment, ClockReading)>,
    /// The last reading of its own that was not in doubt.
    believed: Option<(Moment, Timestamp)>,
    jumped_at: Option<Moment>,
    bucket_answers: bool,
    /// Of the brokers that are up.
    peers: BTreeMap<BrokerId, (Moment, ClockReading)>,
    /// Since when its own has been far from the others, and how far from the middle one of those.
    apart: Option<(Moment, i64)>,
}

impl Clocks {
    /// S3 refuses a request that is signed 15 minutes off, so a bucket that answers is a witness.
    pub fn read(&mut self, now: Moment, wall: Timestamp, bucket_answers: bool) {
        let expected = self.believed.map_or(wall, |(at, time)| time + (now - at));
        if self.own.is_some_and(|(at, last)| between(wall, last.wall + (now - at)) >= LEAST_JUMP) {
            self.jumped_at = Some(now);
        }
        let has_stood = self.jumped_at.is_some_and(|at| now - at >= DOUBT_A_JUMP_FOR);
        let without_jump = if between(wall, expected) < LEAST_JUMP || (has_stood && bucket_answers)
        {
            (self.believed, self.jumped_at) = (Some((now, wall)), None);
            wall
        } else {
            expected
        };
        self.bucket_answers = bucket_answers;
        self.own = Some((now, ClockReading { wall, without_jump }));
    }

    pub fn own(&self) -> Option<ClockReading> {
        self.own.map(|(_, reading)| reading)
    }

    pub fn hear(&mut self, now: Moment, from: BrokerId, reading: Option<ClockReading>) {
        match reading {
            Some(reading) => self.peers.insert(from, (now, reading)),
            None => self.peers.remove(&from),
        };
    }

    /// Forgets the brokers that are down, and compares its own clock with the rest.
    pub fn compare(&mut self, now: Moment, is_up: impl Fn(BrokerId) -> bool) {
        self.peers.retain(|&broker, _| is_up(broker));
        let Some(own) = self.own() else { return };
        let others = sorted(self.peers.values().map(|&(at, it)| it.wall + (now - at)));
        let far = others.iter().filter(|&&it| between(it, own.wall) >= FAR_APART).count();
        let since = self.apart.map_or(now, |(since, _)| since);
        self.apart = (2 * far > others.len())
            .then(|| (since, own.wall.0.saturating_sub(others[others.len() / 2].0)));
    }

    /// `needs_a_peer` is false if no other broker could tell it the time.
    pub fn agreed(&self, needs_a_peer: bool) -> ClusterTime {
        let Some((now, _)) = self.own else { return ClusterTime::default() };
        let heard = || self.peers.values().chain(&self.own);
        // These are not carried on to now, since a monotonic clock may run fast.
        let earliest = sorted(heard().map(|(_, it)| it.wall.min(it.without_jump)));
        let latest = sorted(heard().map(|&(at, it)| it.wall.max(it.without_jump) + (now - at)));
        let count = earliest.len();
        let is_uncompared = needs_a_peer && self.peers.is_empty();
        ClusterTime {
            is_uncompared,
            reached: (!is_uncompared).then(|| earliest[(count - 1) / 2]),
            median: Some((now, latest[count / 2])),
            has_a_witness: count > 1 || self.bucket_answers,
        }
    }

    pub fn trouble(&self, now: Moment) -> Option<String> {
        let (_, ahead_ms) = self.apart.filter(|&(since, _)| now - since >= TROUBLE_AFTER)?;
        let minutes = ahead_ms.unsigned_abs().saturating_add(30_000) / 60_000;
        let way = if ahead_ms > 0 { "ahead of" } else { "behind" };
        Some(format!(
            "clock: its time of day is {minutes} min {way} the other brokers'; set the clock that is wrong"
        ))
    }
}

fn between(one: Timestamp, other: Timestamp) -> Duration {
    Duration::from_millis(one.0.abs_diff(other.0))
}

fn sorted(times: impl Iterator<Item = Timestamp>) -> Vec<Timestamp> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: i64 = 86_400;

    fn at(seconds: u64) -> Moment {
        Moment::START + Duration::from_secs(seconds)
    }

    fn time(seconds: i64) -> Timestamp {
        Timestamp(seconds * 1000)
    }

    /// The first is its own. Each has been so since its broker started.
    fn showing(times: &[i64]) -> Clocks {
        let mut clocks = Clocks::default();
        clocks.read(at(0), time(times[0]), true);
        for (id, &seconds) in (1..).zip(&times[1..]) {
            let reading = ClockReading { wall: time(seconds), without_jump: time(seconds) };
            clocks.hear(at(0), BrokerId(id), Some(reading));
        }
        clocks
    }

    #[test]
    fn no_one_clock_expires_a_record_early_or_dates_it_back() {
        let faults = [(0, -DAY), (0, DAY), (1, -DAY), (1, DAY)];
        for (count, (wrong, by)) in (2..6).flat_map(|count| faults.map(|it| (count, it))) {
            let mut times = vec![0; count];
            times[wrong] = by;
            let agreed = showing(&times).agreed(true);
            let (expiry, date) = (agreed.for_expiry(), agreed.for_records(at(7), time(times[0])));
            assert!(expiry <= Some(time(0)) && date >= time(7), "{times:?}");
            assert!(
                agreed.at_the_latest() >= Some(time(0)),
                "{times:?} puts records in the future"
            );
            assert!(count == 2 || expiry == Some(time(0)), "{times:?} holds up retention");
        }
    }

    #[test]
    fn nothing_expires_by_the_only_clock_that_is_heard_of_several() {
        let mut clocks = showing(&[DAY, 0, 0]);
        clocks.compare(at(0), |_| false);
        assert_eq!(clocks.agreed(true).for_expiry(), None);
    }

    #[test]
    fn a_single_broker_purges_by_its_clock_only_while_the_bucket_accepts_that() {
        for bucket_answers in [false, true] {
            let mut clocks = Clocks::default();
            clocks.read(at(0), time(DAY), bucket_answers);
            let agreed = clocks.agreed(false).witnessed();
            assert_eq!(agreed.for_expiry().or(agreed.at_the_latest()).is_some(), bucket_answers);
        }
    }

    #[test]
    fn a_jump_is_believed_once_it_has_stood_for_an_hour_and_the_bucket_answers() {
        for jump in [DAY, -DAY] {
            let mut clocks = showing(&[0]);
            for (seconds, bucket_answers, is_believed) in
                [(1, true, false), (3600, true, false), (9000, false, false), (9001, true, true)]
            {
                let (now, wall) = (at(seconds as u64), time(seconds + jump));
                clocks.read(now, wall, bucket_answers);
                let (agreed, other) =
                    (clocks.agreed(false), if is_believed { wall } else { time(seconds) });
                assert_eq!(agreed.for_expiry(), Some(wall.min(other)));
                assert_eq!(agreed.for_records(now, wall), wall.max(other));
            }
        }
    }

    #[test]
    fn a_second_jump_is_not_believed_for_the_time_that_the_first_has_stood() {
        let mut clocks = showing(&[0]);
        clocks.read(at(1), time(5), true);
        clocks.read(at(3601), time(DAY), true);
        assert_eq!(clocks.agreed(false).for_expiry(), Some(time(3601)));
    }

    #[test]
    fn a_lone_broker_goes_by_whichever_of_its_two_clocks_has_moved_less() {
        for (monotonic, wall, expected) in [(5, DAY, 5), (DAY as u64, 5, 5), (5, 5, 5)] {
            let mut clocks = showing(&[0]);
            clocks.read(at(monotonic), time(wall), true);
            assert_eq!(clocks.agreed(false).for_expiry(), Some(time(expected)));
        }
    }

    #[test]
    fn a_jump_of_every_clock_at_once_is_doubted() {
        let mut clocks = showing(&[0]);
        clocks.read(at(1), time(DAY), true);
        for id in [1, 2] {
            clocks.hear(at(1), BrokerId(id), clocks.own());
        }
        assert_eq!(clocks.agreed(true).for_expiry(), Some(time(1)));
    }

    #[test]
    fn only_the_clock_that_stands_apart_is_a_trouble() {
        for (times, is_trouble) in [([DAY, 0, 0], true), ([0, DAY, 0], false), ([9, 0, 0], false)] {
            let mut clocks = showing(&times);
            clocks.compare(at(0), |_| true);
            assert_eq!(clocks.trouble(at(1)), None);
            assert_eq!(clocks.trouble(at(5)).is_some(), is_trouble);
        }
    }
}
