use std::time::Duration;

use super::Witness::{Accepts, Refuses, Silent};
use super::*;

const DAY: i64 = 86_400;

fn at(seconds: i64) -> Moment {
    Moment::START + Duration::from_secs(seconds as u64)
}

fn time(seconds: i64) -> Timestamp {
    Timestamp(seconds * 1000)
}

/// One broker, whose catalog notes a step back as soon as it is asked to.
struct Broker {
    clocks: Clocks,
    terms: Terms,
    now: i64,
    wall: i64,
}

impl Broker {
    fn new(is_alone: bool) -> Self {
        let terms = Terms { is_alone, step_back: Some(Duration::ZERO) };
        Self { clocks: Clocks::default(), terms, now: 0, wall: 0 }
    }

    /// A single broker whose last process had reached the time 0.
    fn resumed() -> Self {
        let mut it = Self::new(true);
        it.clocks.resume(at(0), time(0));
        it
    }

    /// The first is its own. Each has been so since its broker started.
    fn showing(times: &[i64]) -> Self {
        let mut it = Self::new(times.len() == 1);
        (1..).zip(&times[1..]).for_each(|(id, &shown)| it.hear(id, shown, shown));
        it.read(0, times[0], Accepts);
        it
    }

    fn hear(&mut self, from: u16, wall: i64, reached: i64) {
        let reading = ClockReading { wall: time(wall), without_jump: time(reached), opinion: None };
        self.clocks.hear(at(self.now), BrokerId(from), Some(reading));
    }

    fn read(&mut self, now: i64, wall: i64, bucket: fn(Moment) -> Witness) {
        (self.now, self.wall) = (now, wall);
        self.clocks.read(at(now), time(wall), bucket(at(now)));
        self.clocks.compare(at(now), self.terms, |_| true);
        self.terms.step_back = self.clocks.step_back_to_note().or(self.terms.step_back);
        self.clocks.compare(at(now), self.terms, |_| true);
    }

    fn date(&self) -> Option<i64> {
        let it = self.clocks.time();
        (!it.is_unknown).then(|| it.for_records(at(self.now), time(self.wall)).0 / 1000)
    }

    fn expiry(&self) -> Option<i64> {
        self.clocks.time().for_expiry().map(|it| it.0 / 1000)
    }
}

fn silent(_: Moment) -> Witness {
    Silent
}

#[test]
fn no_one_clock_expires_a_record_early_or_dates_it() {
    let faults = [(0, -DAY), (0, DAY), (1, -DAY), (1, DAY)];
    for (count, (wrong, by)) in (2..6).flat_map(|count| faults.map(|it| (count, it))) {
        let mut times = vec![0; count];
        times[wrong] = by;
        let (it, expected) = (Broker::showing(&times), (count > 2).then_some(0));
        assert_eq!([it.date(), it.expiry()], [expected; 2], "{times:?}");
        assert_eq!(it.clocks.time().at_the_latest(), expected.map(time), "{times:?}");
    }
}

#[test]
fn nothing_expires_by_the_only_clock_that_is_heard_of_several() {
    let mut it = Broker::showing(&[DAY, 0, 0]);
    it.clocks.compare(at(0), it.terms, |_| false);
    assert_eq!((it.date(), it.expiry()), (Some(0), None));
}

#[test]
fn a_single_broker_purges_by_its_clock_only_while_the_bucket_accepts_that() {
    for (bucket, purges) in [(silent as fn(_) -> _, false), (Refuses, false), (Accepts, true)] {
        let mut it = Broker::new(true);
        it.read(0, DAY, bucket);
        let time = it.clocks.time().witnessed();
        assert_eq!(time.for_expiry().or(time.at_the_latest()).is_some(), purges);
    }
}

#[test]
fn a_step_forward_is_believed_once_it_has_stood_for_an_hour_and_the_bucket_answers() {
    let mut it = Broker::showing(&[0]);
    for (now, bucket, expiry) in [
        (1, Accepts as fn(_) -> _, 1),
        (3600, Accepts, 3600),
        (9000, silent, 9000),
        (9001, Accepts, DAY + 9001),
    ] {
        it.read(now, DAY + now, bucket);
        assert_eq!((it.date(), it.expiry()), (Some(DAY + now), Some(expiry)));
    }
}

#[test]
fn a_second_step_is_not_believed_for_the_time_that_the_first_has_stood() {
    let mut it = Broker::showing(&[0]);
    it.read(1, 5, Accepts);
    it.read(3601, DAY, Accepts);
    assert_eq!(it.expiry(), Some(3605));
}

#[test]
fn a_step_back_counts_only_once_the_bucket_has_accepted_a_later_request() {
    let mut it = Broker::showing(&[0]);
    it.read(5, -600, |_| Accepts(at(4)));
    assert_eq!((it.date(), it.terms.step_back), (Some(5), Some(Duration::ZERO)));
    it.read(6, -599, Accepts);
    assert_eq!((it.date(), it.terms.step_back), (Some(-599), Some(Duration::from_secs(605))));
}

#[test]
fn no_record_is_dated_by_a_step_back_before_the_catalog_has_noted_it() {
    let mut it = Broker::resumed();
    it.clocks.read(at(0), time(-600), Accepts(at(0)));
    it.clocks.compare(at(0), it.terms, |_| true);
    let held = it.clocks.time();
    assert_eq!(held.for_records(at(0), time(-600)), time(0));
    assert_eq!(held.held_ahead_by(), Duration::from_secs(600));
}

#[test]
fn version_6_doubts_a_step_back_for_an_hour() {
    let mut it = Broker::resumed();
    it.terms.step_back = None;
    for (now, date) in [(0, 0), (3599, 3599), (3600, 3000)] {
        it.read(now, now - 600, Accepts);
        assert_eq!((it.date(), it.expiry()), (Some(date), Some(now - 600)));
        assert!(it.clocks.own().unwrap().opinion.is_none());
    }
}

#[test]
fn a_clock_that_started_ahead_dates_nothing_once_it_is_set_right_and_delays_nothing() {
    for first in [Refuses as fn(_) -> _, silent] {
        let mut it = Broker::new(true);
        it.read(0, DAY, first);
        it.read(8, 8, Accepts);
        assert_eq!([it.date(), it.expiry()], [Some(8); 2]);
    }
}

#[test]
fn a_lone_broker_expires_by_whichever_of_its_two_clocks_has_moved_less() {
    for (monotonic, wall) in [(5, DAY), (DAY, 5), (5, 5)] {
        let mut it = Broker::showing(&[0]);
        it.clocks.read(at(monotonic), time(wall), Silent);
        assert_eq!(it.expiry(), Some(5));
        it.clocks.read(at(monotonic), time(wall), Accepts(at(monotonic)));
        assert_eq!(it.expiry(), Some(5));
    }
}

#[test]
fn a_step_of_every_clock_at_once_is_doubted() {
    let mut it = Broker::showing(&[0, 0, 0]);
    [1, 2].into_iter().for_each(|id| it.hear(id, DAY, 0));
    it.read(0, DAY, Accepts);
    assert_eq!((it.date(), it.expiry()), (Some(DAY), Some(0)));
}

#[test]
fn old_heartbeats_date_nothing_back_and_show_no_step() {
    let mut it = Broker::showing(&[0, 0, 0]);
    it.now = 600;
    [1, 2].into_iter().for_each(|id| it.hear(id, 1, 1));
    it.read(600, 600, Accepts);
    assert_eq!((it.date(), it.terms.step_back), (Some(600), Some(Duration::ZERO)));
}

#[test]
fn heartbeats_that_are_a_moment_late_date_no_deletion_back_beside_a_wrong_clock() {
    let mut it = Broker::showing(&[-DAY, 0, 0]);
    let late = Timestamp(-200);
    for id in [1, 2] {
        let reading = ClockReading { wall: late, without_jump: late, opinion: None };
        it.clocks.hear(at(0), BrokerId(id), Some(reading));
    }
    it.read(0, -DAY, Accepts);
    assert_eq!(it.clocks.time().at_the_latest(), Some(time(0)));
}

#[test]
fn a_stop_is_doubted_for_an_hour_as_a_step_is() {
    let mut it = Broker::resumed();
    for (now, expected) in [(0, 0), (3599, 3599), (3600, DAY + 3600)] {
        it.read(now, DAY + now, Accepts);
        assert_eq!((it.date(), it.expiry()), (Some(DAY + now), Some(expected)));
        assert_eq!(it.clocks.time().reached_here, Some(time(expected)));
    }
}

#[test]
fn a_stop_is_believed_as_far_as_most_clocks_have_come() {
    let mut it = Broker::new(false);
    it.clocks.resume(at(0), time(0));
    [1, 2].into_iter().for_each(|id| it.hear(id, 600, 600));
    it.read(0, DAY, Refuses);
    assert_eq!(it.clocks.own().unwrap().without_jump, time(600));
}

#[test]
fn a_lone_clock_that_was_set_back_in_a_stop_dates_records_and_makes_nothing_expire_early() {
    for behind in [600, DAY] {
        let mut it = Broker::resumed();
        it.read(0, -behind, silent);
        assert_eq!(it.date(), Some(0));
        it.read(0, -behind, Accepts);
        assert_eq!(it.date(), Some(-behind));
        assert_eq!(it.clocks.time().witnessed().at_the_latest(), Some(time(-behind)));
        for now in [60, 7200, DAY] {
            it.read(now, now, Accepts);
            assert_eq!(it.expiry(), Some(now - behind), "the record is {now} s old");
        }
    }
}

#[test]
fn a_time_that_is_in_doubt_is_not_handed_to_the_next_process() {
    let mut it = Broker::new(true);
    it.read(0, -DAY, silent);
    assert_eq!(it.clocks.time().reached_here, None);

    let mut it = Broker::resumed();
    it.read(0, -DAY, silent);
    assert_eq!(it.clocks.time().reached_here, Some(time(0)), "the last process's time is");
}

#[test]
fn nothing_is_dated_or_expired_by_a_time_that_the_bucket_refuses() {
    for step in [DAY, -DAY] {
        let mut running = Broker::showing(&[0]);
        running.read(1, step, Refuses);
        assert_eq!((running.date(), running.expiry()), (Some(1), None));

        let mut started = Broker::resumed();
        started.read(0, step, Refuses);
        assert_eq!((started.date(), started.expiry()), (None, None));
    }
}

#[test]
fn a_clock_that_has_drifted_until_the_bucket_refuses_it_dates_nothing() {
    for (times, date) in [(&[0][..], None), (&[0, 920], Some(920)), (&[0, 920, 920], Some(920))] {
        let mut it = Broker::showing(times);
        it.read(0, 0, Refuses);
        assert_eq!(it.date(), date);
    }
}

#[test]
fn of_two_clocks_that_never_agreed_its_own_judges_producers_dates() {
    let time_here = Broker::showing(&[0, DAY]).clocks.time();
    assert_eq!((time_here.is_unknown, time_here.for_records(at(0), time(0))), (true, time(0)));
}

#[test]
fn only_the_clock_that_stands_apart_is_a_trouble() {
    for (times, is_trouble) in [([DAY, 0, 0], true), ([0, DAY, 0], false), ([9, 0, 0], false)] {
        let it = Broker::showing(&times);
        assert_eq!(it.clocks.trouble(at(1)), None);
        assert_eq!(it.clocks.trouble(at(5)).is_some(), is_trouble);
    }
}

#[test]
fn nothing_expires_by_a_later_time_than_the_agreed_one_by_which_wrong_clocks_date() {
    let mut it = Broker::new(false);
    for (id, wall) in [(1, -DAY), (2, DAY)] {
        let (wall, slow) = (time(wall), Some(time(-2)));
        let opinion = Some(ClockOpinion { vote: Some(wall), agreed: slow, reached: None });
        let reading = ClockReading { wall, without_jump: wall, opinion };
        it.clocks.hear(at(0), BrokerId(id), Some(reading));
    }
    it.read(0, 0, Accepts);
    assert_eq!(it.expiry(), Some(-2));
}

/// It is stopped for a day, and comes back `behind` by so much. Its clock is set right a minute later.
/// Returns the age of what it dated first, two hours after that: the true one, and the one that retention goes by.
fn ages_after_a_stop(behind: i64, bucket_behind: i64) -> (i64, i64) {
    let mut it = Broker::resumed();
    it.read(0, DAY - behind, Accepts);
    let date = it.date().unwrap();
    it.clocks.hear_the_bucket(at(0), time(DAY - bucket_behind));
    it.read(1, DAY - behind + 1, Accepts);
    for now in [60, 3660, 7260] {
        it.read(now, DAY + now, Accepts);
        it.clocks.hear_the_bucket(at(now), time(DAY + now));
    }
    (it.now, it.expiry().unwrap() - date)
}

#[test]
fn a_step_back_that_a_stop_hides_makes_nothing_expire_early_if_the_bucket_has_its_own_clock() {
    for behind in [0, 2, 600, 900] {
        let (age, for_retention) = ages_after_a_stop(behind, 0);
        assert_eq!(for_retention, age, "{behind} s behind");
    }
}

#[test]
#[should_panic(expected = "it expires early")] // A known issue.
fn a_step_back_that_a_stop_hides_makes_nothing_expire_early_if_the_bucket_shares_it() {
    let (age, for_retention) = ages_after_a_stop(600, 600);
    assert!(for_retention <= age, "it expires early");
}

#[test]
fn a_buckets_wrong_clock_expires_nothing_and_delays_retention_by_a_quarter_of_an_hour_at_most() {
    for (bucket_behind, late_by) in [(DAY, 0), (-60, 60), (-DAY, 900)] {
        let (age, for_retention) = ages_after_a_stop(0, bucket_behind);
        assert_eq!(age - for_retention, late_by);
    }
}

#[test]
fn one_clock_of_three_that_is_behind_the_buckets_delays_nothing() {
    let mut it = Broker::showing(&[-600, 0, 0]);
    it.clocks.hear_the_bucket(at(0), time(0));
    assert_eq!(it.clocks.step_back_to_note(), None);
}
