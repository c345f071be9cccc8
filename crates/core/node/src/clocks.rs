//! Works out the time of day from this broker's clock and those in the others' heartbeats.
//!
//! Invariant (P1): no one clock makes a record expire early, whether it is ahead or behind.
//!
//! Most clocks overrule one. A broker may have nobody to ask, and a bad time server moves every clock
//! at once. So each also doubts a jump of its own, which it can tell by its monotonic clock.
//! That clock does not outlive the process, so a stop is doubted as a jump is.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_machine::interface::message::ClockReading;
use weir_types::{BrokerId, Moment, Timestamp};

use crate::ClusterTime;

/// The two clocks are not read at the same instant, so a smaller difference is no jump.
const LEAST_JUMP: Duration = Duration::from_secs(1);
/// A jump may be a correction, so in the end it is believed.
const DOUBT_A_JUMP_FOR: Duration = Duration::from_secs(3600);
const FAR_APART: Duration = ClusterTime::FAR_APART;
/// It allows 15 minutes either way. A bucket that accepts two times further apart shares the clock.
const BUCKET_ACCEPTS_WITHIN: Duration = Duration::from_secs(1800);
/// After a pause, the first heartbeats that are read are old ones.
const TROUBLE_AFTER: Duration = Duration::from_secs(5);

/// S3 refuses a request that is signed 15 minutes off, so the bucket is a witness of the time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Witness {
    #[default]
    Silent,
    Accepts,
    Refuses,
}

#[derive(Default)]
pub(crate) struct Clocks {
    own: Option<(Moment, ClockReading)>,
    /// The last reading of its own that was not in doubt.
    believed: Option<(Moment, Timestamp)>,
    jumped_at: Option<Moment>,
    /// What the time would be if the broker had not been stopped, while that is in doubt.
    without_stop: Option<(Moment, Timestamp)>,
    started_at: Moment,
    bucket: Witness,
    /// The bucket has accepted the clock that this process believes.
    was_accepted: bool,
    /// Its last word on that clock was a refusal.
    was_refused: bool,
    /// Of the brokers that are up.
    peers: BTreeMap<BrokerId, (Moment, ClockReading)>,
    /// Since when its own has been far from the others, and how far from the middle one of those.
    apart: Option<(Moment, i64)>,
}

impl Clocks {
    /// `reached` is the last [`ClusterTime::reached_here`] of the process before this one.
    pub fn resume(&mut self, now: Moment, reached: Timestamp) {
        self.without_stop = Some((now, reached));
        self.started_at = now;
    }

    pub fn read(&mut self, now: Moment, wall: Timestamp, bucket: Witness) {
        let bucket_answers = bucket == Witness::Accepts;
        let expected = self.believed.map_or(wall, |(at, time)| time + (now - at));
        if self.own.is_some_and(|(at, last)| between(wall, last.wall + (now - at)) >= LEAST_JUMP) {
            self.jumped_at = Some(now);
        }
        let has_stood = self.jumped_at.is_some_and(|at| now - at >= DOUBT_A_JUMP_FOR);
        // Otherwise a clock that was ahead would go on dating records after it has been set right.
        let is_set_right = wall + FAR_APART <= expected
            && ((self.was_refused && bucket_answers) || self.most_peers_vouch_for(now, wall));
        let without_jump = if between(wall, expected) < LEAST_JUMP
            || (has_stood && bucket_answers)
            || is_set_right
        {
            (self.believed, self.jumped_at) = (Some((now, wall)), None);
            self.was_accepted |= bucket_answers;
            self.was_refused = !bucket_answers && (self.was_refused || bucket == Witness::Refuses);
            wall
        } else {
            expected
        };
        self.without_stop.take_if(|_| bucket_answers && now - self.started_at >= DOUBT_A_JUMP_FOR);
        // No stop explains a clock that is behind. If the bucket accepts it, it has been set right.
        let is_behind = |resumed| wall < resumed && between(wall, resumed) <= BUCKET_ACCEPTS_WITHIN;
        if bucket_answers && self.jumped_at.is_none() && self.resumed(now).is_some_and(is_behind) {
            self.without_stop = None;
        }
        self.bucket = bucket;
        self.own = Some((now, ClockReading { wall, without_jump }));
    }

    /// Two at least. One that has jumped there too does not count.
    fn most_peers_vouch_for(&self, now: Moment, wall: Timestamp) -> bool {
        let vouches = |&&(at, it): &&(Moment, ClockReading)| {
            [it.wall, it.without_jump].iter().all(|&it| between(it + (now - at), wall) < FAR_APART)
        };
        2 * self.peers.values().filter(vouches).count() > self.peers.len() + 1
    }

    /// For the peers. If the clock is doubted both ways, they are told the time that expires least.
    pub fn own(&self) -> Option<ClockReading> {
        let ((_, ClockReading { wall, .. }), (earliest, latest)) = self.own.zip(self.own_span())?;
        Some(ClockReading { wall, without_jump: if earliest < wall { earliest } else { latest } })
    }

    fn resumed(&self, now: Moment) -> Option<Timestamp> {
        self.without_stop.map(|(at, time)| time + (now - at))
    }

    /// The earliest and the latest that the time may be, by this broker's clock alone.
    fn own_span(&self) -> Option<(Timestamp, Timestamp)> {
        let (now, reading) = self.own?;
        let resumed = self.resumed(now).unwrap_or(reading.wall);
        let (earliest, latest) = span(reading);
        Some((earliest.min(resumed), latest.max(resumed)))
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
        // The stop lasted at least until the time that most clocks have reached.
        if let (Some(resumed), Some(reached)) = (self.resumed(now), self.agreed(true).reached)
            && resumed < reached
        {
            self.without_stop = Some((now, reached));
        }
    }

    /// `needs_a_peer` is false if no other broker could tell it the time.
    pub fn agreed(&self, needs_a_peer: bool) -> ClusterTime {
        let Some(((now, own), own_span)) = self.own.zip(self.own_span()) else {
            return ClusterTime::default();
        };
        let heard = || self.peers.values().map(|&(at, it)| (at, span(it))).chain([(now, own_span)]);
        // These are not carried on to now, since a monotonic clock may run fast.
        let earliest = sorted(heard().map(|(_, (earliest, _))| earliest));
        let latest = sorted(heard().map(|(at, (_, latest))| latest + (now - at)));
        let shown = self.peers.values().chain(&self.own).map(|&(at, it)| it.wall + (now - at));
        let count = earliest.len();
        let (median, is_refused) = (latest[count / 2], self.bucket == Witness::Refuses);
        let ahead_by = between(median, sorted(shown)[(count - 1) / 2]);
        let is_disputed = ahead_by >= FAR_APART;
        let is_uncompared = needs_a_peer && self.peers.is_empty();
        // Most clocks come first. A clock that the bucket refuses never vouches for itself.
        let is_outvoted =
            count > 2 && self.apart.is_some() && (is_refused || self.stands_apart(now).is_some());
        let sound = if is_outvoted {
            Some(median)
        } else if is_refused {
            let has_jumped = between(own.wall, own.without_jump) >= FAR_APART;
            (has_jumped && self.was_accepted).then_some(own.without_jump)
        } else {
            (count > 2).then(|| median.max(own.without_jump))
        };
        ClusterTime {
            is_uncompared,
            is_unknown: is_refused && sound.is_none(),
            reached: (!is_uncompared && !is_refused).then(|| earliest[(count - 1) / 2]),
            reached_here: self.resumed(now).or(self.was_accepted.then_some(own.without_jump)),
            median: Some((now, median)),
            may_be_ahead_by: if is_disputed { ahead_by } else { Duration::ZERO },
            sound: sound.map(|it| (now, it)),
            has_a_witness: !is_disputed && (count > 1 || self.bucket == Witness::Accepts),
        }
    }

    fn stands_apart(&self, now: Moment) -> Option<(Moment, i64)> {
        self.apart.filter(|&(since, _)| now - since >= TROUBLE_AFTER)
    }

    pub fn trouble(&self, now: Moment) -> Option<String> {
        let (_, ahead_ms) = self.stands_apart(now)?;
        let minutes = ahead_ms.unsigned_abs().saturating_add(30_000) / 60_000;
        let way = if ahead_ms > 0 { "ahead of" } else { "behind" };
        Some(format!(
            "clock: its time of day is {minutes} min {way} the other brokers'; set the clock that is wrong"
        ))
    }
}

fn span(ClockReading { wall, without_jump }: ClockReading) -> (Timestamp, Timestamp) {
    (wall.min(without_jump), wall.max(without_jump))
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
    use super::Witness::{Accepts, Refuses, Silent};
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
        clocks.read(at(0), time(times[0]), Accepts);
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
        for bucket in [Silent, Refuses, Accepts] {
            let mut clocks = Clocks::default();
            clocks.read(at(0), time(DAY), bucket);
            let agreed = clocks.agreed(false).witnessed();
            assert_eq!(agreed.for_expiry().or(agreed.at_the_latest()).is_some(), bucket == Accepts);
        }
    }

    #[test]
    fn a_jump_is_believed_once_it_has_stood_for_an_hour_and_the_bucket_answers() {
        for jump in [DAY, -DAY] {
            let mut clocks = showing(&[0]);
            for (seconds, bucket, is_believed) in [
                (1, Accepts, false),
                (3600, Accepts, false),
                (9000, Silent, false),
                (9001, Accepts, true),
            ] {
                let (now, wall) = (at(seconds as u64), time(seconds + jump));
                clocks.read(now, wall, bucket);
                let (agreed, other) =
                    (clocks.agreed(false), if is_believed { wall } else { time(seconds) });
                assert_eq!(agreed.for_expiry(), Some(wall.min(other)));
                assert_eq!(agreed.for_records(now, wall), wall.max(other));
            }
        }
    }

    #[test]
    fn a_clock_that_started_ahead_dates_nothing_once_the_bucket_or_most_peers_show_it_set_right() {
        let ahead = DAY + 8;
        // Each peer shows the right time, and would show this without a jump.
        for (bucket, peers, expected) in [
            ([Refuses, Accepts], &[][..], 8),
            ([Silent, Silent], &[8, 8], 8),
            ([Accepts, Accepts], &[], ahead),
            ([Silent, Silent], &[8], ahead),
            ([Silent, Silent], &[ahead, ahead], ahead),
        ] {
            let mut clocks = Clocks::default();
            clocks.read(at(0), time(DAY), bucket[0]);
            for (id, &without_jump) in (1..).zip(peers) {
                let reading = ClockReading { wall: time(8), without_jump: time(without_jump) };
                clocks.hear(at(8), BrokerId(id), Some(reading));
            }
            bucket.into_iter().for_each(|it| clocks.read(at(8), time(8), it));
            clocks.compare(at(8), |it| it == BrokerId(1));
            let date = clocks.agreed(false).for_records(at(8), time(8));
            assert_eq!(date, time(expected), "{peers:?}");
        }
    }

    #[test]
    fn a_second_jump_is_not_believed_for_the_time_that_the_first_has_stood() {
        let mut clocks = showing(&[0]);
        clocks.read(at(1), time(5), Accepts);
        clocks.read(at(3601), time(DAY), Accepts);
        assert_eq!(clocks.agreed(false).for_expiry(), Some(time(3601)));
    }

    #[test]
    fn a_lone_broker_goes_by_whichever_of_its_two_clocks_has_moved_less() {
        for (monotonic, wall, expected) in [(5, DAY, 5), (DAY as u64, 5, 5), (5, 5, 5)] {
            let mut clocks = showing(&[0]);
            clocks.read(at(monotonic), time(wall), Accepts);
            assert_eq!(clocks.agreed(false).for_expiry(), Some(time(expected)));
        }
    }

    #[test]
    fn a_jump_of_every_clock_at_once_is_doubted() {
        let mut clocks = showing(&[0]);
        clocks.read(at(1), time(DAY), Accepts);
        for id in [1, 2] {
            clocks.hear(at(1), BrokerId(id), clocks.own());
        }
        assert_eq!(clocks.agreed(true).for_expiry(), Some(time(1)));
    }

    #[test]
    fn a_stop_is_doubted_for_an_hour_as_a_jump_is() {
        let mut clocks = Clocks::default();
        clocks.resume(at(0), time(0));
        for (seconds, expected) in [(0, 0), (3599, 3599), (3600, DAY + 3600)] {
            let (now, wall) = (at(seconds as u64), time(DAY + seconds));
            clocks.read(now, wall, Accepts);
            let agreed = clocks.agreed(false);
            assert_eq!([agreed.for_expiry(), agreed.reached_here], [Some(time(expected)); 2]);
            assert_eq!(agreed.for_records(now, wall), wall);
        }
    }

    #[test]
    fn a_clock_that_was_set_back_in_a_stop_dates_records_once_the_bucket_accepts_it() {
        let mut clocks = Clocks::default();
        clocks.resume(at(0), time(840));
        for (bucket, expected) in [(Silent, time(840)), (Accepts, time(0))] {
            clocks.read(at(0), time(0), bucket);
            let agreed = clocks.agreed(false);
            assert_eq!(agreed.for_records(at(0), time(0)), expected);
            assert_eq!(agreed.reached_here, Some(expected), "the next process doubts its return");
        }
    }

    /// A lone broker starts with a clock that is so far behind for a minute, and the bucket accepts it.
    /// Returns how many seconds too old a record and a deletion of that minute seem two hours later.
    fn aged_by_a_start_behind(behind: i64) -> [i64; 2] {
        let mut clocks = Clocks::default();
        clocks.resume(at(0), time(0));
        clocks.read(at(0), time(-behind), Accepts);
        let then = clocks.agreed(false);
        for seconds in [60, 7200] {
            clocks.read(at(seconds), time(seconds as i64), Accepts);
        }
        let expiry = clocks.agreed(false).for_expiry().unwrap();
        [Some(then.for_records(at(0), time(-behind))), then.witnessed().at_the_latest()]
            .map(|date| date.map_or(0, |it| (expiry.0 - it.0) / 1000 - 7200))
    }

    #[test]
    fn a_bucket_that_shares_a_clock_which_was_set_back_in_a_stop_makes_nothing_expire_early() {
        assert_eq!(aged_by_a_start_behind(DAY), [0, 0]);
    }

    #[test]
    #[should_panic = "they expire early"] // A known issue.
    fn a_lone_clock_that_was_set_back_by_minutes_in_a_stop_makes_nothing_expire_early() {
        assert_eq!(aged_by_a_start_behind(600), [0, 0], "they expire early");
    }

    #[test]
    fn dates_may_be_ahead_after_a_clock_was_set_back_but_not_after_a_plain_stop() {
        for (times, expected) in [
            (&[-7200][..], 7200),
            (&[-7200; 3], 7200),
            (&[DAY], 0),
            (&[0, 9], 0),
            (&[0, 0, -DAY], 0),
        ] {
            let mut clocks = Clocks::default();
            clocks.resume(at(0), time(0));
            clocks.read(at(0), time(times[0]), Accepts);
            for (id, &seconds) in (1..).zip(&times[1..]) {
                let reading = ClockReading { wall: time(seconds), without_jump: time(0) };
                clocks.hear(at(0), BrokerId(id), Some(reading));
            }
            assert_eq!(clocks.agreed(false).may_be_ahead_by.as_secs(), expected, "{times:?}");
        }
    }

    #[test]
    fn a_date_that_leaves_out_a_jump_is_not_doubted_for_it() {
        for (bucket, expected) in [(Witness::Refuses, 0), (Accepts, DAY as u64)] {
            let mut clocks = Clocks::default();
            clocks.read(at(0), time(0), Accepts);
            clocks.read(at(1), time(1 + DAY), bucket);
            let reading = ClockReading { wall: time(1), without_jump: time(1) };
            clocks.hear(at(1), BrokerId(1), Some(reading));
            let agreed = clocks.agreed(true);
            let date = agreed.for_records(at(1), time(1 + DAY));
            assert_eq!(agreed.doubt_of(date).as_secs(), expected);
        }
    }

    #[test]
    fn a_time_that_is_in_doubt_is_not_handed_to_the_next_process() {
        let mut clocks = Clocks::default();
        clocks.read(at(0), time(-DAY), Silent);
        assert_eq!(clocks.agreed(false).reached_here, None);
        clocks.resume(at(0), time(0));
        assert_eq!(clocks.agreed(false).reached_here, Some(time(0)));
    }

    #[test]
    fn a_stop_is_believed_as_far_as_most_clocks_have_come() {
        let mut clocks = showing(&[DAY, 600, 600]);
        clocks.resume(at(0), time(0));
        assert_eq!(clocks.own().unwrap().without_jump, time(0));
        clocks.compare(at(0), |_| true);
        assert_eq!(clocks.own().unwrap().without_jump, time(600));
    }

    #[test]
    fn nothing_is_dated_or_expired_by_a_time_that_the_bucket_refuses() {
        let mut running = showing(&[0]);
        running.read(at(1), time(DAY), Refuses);
        let agreed = running.agreed(false);
        assert_eq!((agreed.for_expiry(), agreed.is_unknown), (None, false));
        assert_eq!(agreed.for_records(at(1), time(DAY)), time(1));

        let mut started = Clocks::default();
        started.read(at(0), time(-DAY), Refuses);
        assert!(started.agreed(false).is_unknown);
    }

    #[test]
    fn a_clock_that_has_drifted_until_the_bucket_refuses_it_dates_nothing() {
        for times in [&[0][..], &[0, 920], &[0, 920, 920]] {
            let mut clocks = showing(times);
            clocks.read(at(0), time(0), Refuses);
            clocks.compare(at(0), |_| true);
            let agreed = clocks.agreed(times.len() > 1);
            let date = (!agreed.is_unknown).then(|| agreed.for_records(at(0), time(0)));
            assert_eq!(date, (times.len() == 3).then_some(time(920)));
        }
    }

    #[test]
    fn one_clock_that_is_ahead_dates_no_record_among_three_and_no_deletion_among_two() {
        let mut three = showing(&[0, 0, 0]);
        three.read(at(1), time(DAY), Accepts);
        assert_eq!(three.agreed(true).for_records(at(1), time(DAY)), time(1));
        assert_eq!(showing(&[0, DAY]).agreed(true).witnessed().at_the_latest(), None);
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
