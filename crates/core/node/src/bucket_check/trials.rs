//! Tells a broker whose large PUTs alone fail, as behind a proxy, from a bucket that takes nobody's.
//!
//! Only leaders upload, and the looks at the bucket are small. So a broker whose upload fails while it is
//! in reach makes a *trial*: it puts an object of that size, and deletes it. While those fail, the others
//! make trials too.
//!
//! Invariant: it stands aside only if its trials have failed by turns with another's that all landed.
//! So a bucket that is down or slow for all moves no lead.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_index::BucketError;
use weir_machine::interface::bucket_check::TrialReport;
use weir_types::{BrokerId, Moment};

/// It doubles with each trial, since they take bandwidth that uploads may be short of.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(32);
/// On a slow bucket the pause is at least so many times as long as the trial was.
const RESTS_FOR: u32 = 3;
const TURNS: u32 = 3;
/// Once another's trial has failed too. A bucket that fails PUTs at random would soon give three.
const TURNS_IN_DOUBT: u32 = 10;
const DOUBTS_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Trials {
    /// The size of a PUT that has failed in an upload which one of its shards is still trying.
    pub failed_upload: Option<u64>,
    /// `NEVER` while one is under way.
    next_at: Moment,
    /// What a trial that is under way will count for: nothing, if the bucket was lost meanwhile.
    under_way: Option<u64>,
    began_at: Moment,
    pause: Duration,
    /// Another's trial has failed lately, so the bucket may be at fault.
    doubts_until: Moment,
    last: Option<TrialReport>,
    witnesses: BTreeMap<BrokerId, Witness>,
    /// The size that it cannot put, and why.
    aside: Option<(u64, BucketError)>,
    /// A trial's object may land late, or its deletion fail. `NEVER` while a sweep is under way.
    sweep_at: Option<Moment>,
}

/// Another broker, whose last trials have landed while this one's failed.
struct Witness {
    landed_in_a_row: u32,
    /// How many trials began here after a further one had landed there.
    turns: u32,
}

impl Trials {
    /// The size of a trial that is to begin now. `others` are the other brokers' last ones.
    pub fn poll(
        &mut self,
        now: Moment,
        is_in_reach: bool,
        others: &BTreeMap<BrokerId, TrialReport>,
    ) -> Option<u64> {
        if others.values().any(|it| it.landed_in_a_row == 0) {
            self.doubts_until = now + DOUBTS_FOR;
        }
        // Trials that crowd each other out of a slow bucket must not outlast the upload.
        if now < self.doubts_until && self.failed_upload.is_none() {
            self.last = self.last.map(|it| TrialReport { asks: false, ..it });
        }
        let asked = others.values().chain(&self.last).filter(|it| it.asks).map(|it| it.bytes);
        let wanted = asked.chain(self.failed_upload).max();
        let wanted = self.aside.as_ref().map(|&(bytes, _)| bytes).or(wanted);
        let Some(bytes) = wanted.filter(|_| is_in_reach) else {
            (self.under_way, self.pause, self.last, self.witnesses) = Default::default();
            return None;
        };
        self.witnesses.retain(|id, seen| {
            others.get(id).is_some_and(|it| it.landed_in_a_row >= seen.landed_in_a_row)
        });
        if now < self.next_at {
            return None;
        }
        if self.last.is_some_and(|it| it.asks) {
            for (&id, other) in others.iter().filter(|(_, it)| it.bytes >= bytes) {
                let unseen = Witness { landed_in_a_row: 0, turns: 0 };
                let seen = self.witnesses.entry(id).or_insert(unseen);
                seen.turns += u32::from(other.landed_in_a_row > seen.landed_in_a_row);
                seen.landed_in_a_row = other.landed_in_a_row;
            }
        }
        (self.began_at, self.next_at, self.under_way) = (now, Moment::NEVER, Some(bytes));
        Some(bytes)
    }

    pub fn finished(&mut self, now: Moment, outcome: Result<(), BucketError>) {
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        let is_in_doubt = now < self.doubts_until;
        // One that alone fails, as behind a proxy that swallows its PUTs, takes nothing from the bucket.
        let fails_alone = !is_in_doubt || self.witnesses.values().any(|it| it.turns > 0);
        let rests = outcome.is_ok() || !fails_alone;
        let rest = if rests { RESTS_FOR * (now - self.began_at) } else { Duration::ZERO };
        self.next_at = now + self.pause.max(rest);
        self.sweep_at = Some(self.next_at + LONGEST_PAUSE);
        let Some(bytes) = self.under_way.take() else { return };
        let Err(error) = outcome else {
            let landed_in_a_row = self.last.map_or(0, |it| it.landed_in_a_row).saturating_add(1);
            self.last = Some(TrialReport { bytes, landed_in_a_row, asks: false });
            return (self.witnesses, self.aside) = Default::default();
        };
        let turns = if is_in_doubt { TURNS_IN_DOUBT } else { TURNS };
        // SlowDown is the bucket's own word, so the PUT got there, and nobody need add to the requests.
        let is_throttled = error == BucketError::Throttled;
        if is_throttled {
            self.witnesses.clear();
        } else if self.witnesses.values().any(|it| it.turns >= turns) {
            self.aside = Some((bytes, error));
        }
        // If one that only helped were to ask too, they would keep each other trying for good.
        let is_concerned = self.failed_upload.is_some() || self.last.is_some_and(|it| it.asks);
        let asks = is_concerned && self.aside.is_none() && !is_throttled;
        self.last = Some(TrialReport { bytes, landed_in_a_row: 0, asks });
    }

    /// Whether to delete what the trials have left, now that they are over.
    pub fn begins_sweep(&mut self, now: Moment) -> bool {
        let is_due = self.next_at != Moment::NEVER && self.sweep_at.is_some_and(|at| now >= at);
        if is_due {
            self.sweep_at = Some(Moment::NEVER);
        }
        is_due
    }

    pub fn swept(&mut self, now: Moment, is_done: bool) {
        // Otherwise a trial has ended meanwhile, and needs a sweep of its own.
        if self.sweep_at == Some(Moment::NEVER) {
            self.sweep_at = (!is_done).then(|| now + LONGEST_PAUSE);
        }
    }

    pub fn report(&self) -> Option<TrialReport> {
        self.last
    }

    pub fn is_aside(&self) -> bool {
        self.aside.is_some()
    }

    pub fn trouble(&self) -> Option<String> {
        let (bytes, error) = self.aside.as_ref()?;
        Some(format!(
            "bucket: this broker cannot seal, and leads nothing that another can: its PUTs of \
             {bytes} bytes fail while another's land; look for a proxy that limits their size ({error})"
        ))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const BYTES: u64 = 5 << 20;

    /// Broker 0 has an upload to make in those seconds, and broker 1 none. A PUT fails if `fails` says so
    /// of its broker and of the second in which it began. It then takes `hangs` seconds.
    struct Story<F> {
        uploads: Range<u64>,
        fails: F,
        hangs: u64,
        out_of_reach: Range<u64>,
    }

    impl<F: Fn(usize, u64) -> bool> Story<F> {
        /// The seconds in which some broker stands aside, and those in which each began a trial.
        fn run(self) -> (Vec<u64>, [Vec<u64>; 2]) {
            let (mut aside, mut began) = (Vec::new(), [Vec::new(), Vec::new()]);
            let (mut brokers, mut ends) = ([Trials::default(), Trials::default()], [None, None]);
            for (second, id) in (0..2000).flat_map(|second| [(second, 0), (second, 1)]) {
                let now = Moment::START + Duration::from_secs(second);
                let other = brokers[1 - id].report().map(|it| (BrokerId(1 - id as u16), it));
                let (it, fails) = (&mut brokers[id], (self.fails)(id, second));
                let leads = id == 0 && self.uploads.contains(&second) && !it.is_aside();
                it.failed_upload = (leads && fails).then_some(BYTES);
                let is_in_reach = !self.out_of_reach.contains(&second);
                if it.poll(now, is_in_reach, &other.into_iter().collect()).is_some() {
                    began[id].push(second);
                    ends[id] = Some((second + if fails { self.hangs } else { 0 }, fails));
                }
                if let Some((_, failed)) = ends[id].take_if(|(at, _)| *at == second) {
                    let error = BucketError::Unavailable("reset".into());
                    it.finished(now, if failed { Err(error) } else { Ok(()) });
                }
                aside.extend(it.is_aside().then_some(second));
            }
            (aside, began)
        }
    }

    #[test]
    fn a_broker_stands_aside_until_its_own_trial_lands() {
        for hangs in [0, 150] {
            let fails = |id, second| id == 0 && second < 1000;
            let (aside, began) =
                Story { uploads: 0..2000, fails, hangs, out_of_reach: 800..900 }.run();
            let (from, to) = (aside[0], aside[aside.len() - 1]);
            assert_eq!(from, 14 + 4 * hangs);
            assert!((999..1200).contains(&to) && aside.len() as u64 == to + 1 - from);
            assert!(began[1].iter().all(|&it| it <= from), "the other has done its part");
            assert!(began[0].iter().all(|&it| it <= to + 1));
        }
    }

    #[test]
    fn large_puts_that_fail_for_all_move_nobody_however_that_begins_and_ends() {
        for (hangs, from, lasts) in [0, 30, 150].into_iter().flat_map(|hangs| {
            (0..3).flat_map(move |from| (1..400).step_by(3).map(move |lasts| (hangs, from, lasts)))
        }) {
            let fails = |id, second| (from * id as u64..lasts).contains(&second);
            let (aside, began) = Story { uploads: 0..2000, fails, hangs, out_of_reach: 0..0 }.run();
            assert_eq!(aside, [0; 0], "{hangs} {from} {lasts}");
            assert!(began.concat().iter().all(|&it| it < lasts + 200), "the trials end");
        }
    }

    #[test]
    fn a_broker_whose_own_trials_fail_now_and_then_is_no_witness() {
        let fails = |id, second: u64| id == 0 || second % 64 < 32;
        assert_eq!(Story { uploads: 0..2000, fails, hangs: 0, out_of_reach: 0..0 }.run().0, [0; 0]);
    }

    #[test]
    fn a_bucket_that_fails_large_puts_at_random_does_not_keep_moving_leads() {
        for (seed, percent) in (0..20).flat_map(|seed| [30, 50, 70].map(|it| (seed, it))) {
            let fails = |id: usize, second: u64| {
                let mixed =
                    (seed << 32 | second << 1 | id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) / (u64::MAX / 100)
                    < percent
            };
            let (aside, _) = Story { uploads: 0..2000, fails, hangs: 0, out_of_reach: 0..0 }.run();
            // Until a trial has failed elsewhere, nothing tells bad luck from a proxy.
            assert!(aside.iter().all(|&it| it < 300), "{seed} {percent}: {aside:?}");
        }
    }

    #[test]
    fn a_second_broker_behind_the_proxy_only_takes_longer() {
        let mut it = Trials { failed_upload: Some(BYTES), ..Trials::default() };
        let aside_at = (0..2000).find(|&second| {
            let now = Moment::START + Duration::from_secs(second.into());
            let report =
                |landed_in_a_row| TrialReport { bytes: BYTES, landed_in_a_row, asks: false };
            let others = [(BrokerId(1), report(0)), (BrokerId(2), report(1 + second / 32))];
            if it.poll(now, true, &others.into()).is_some() {
                it.finished(now, Err(BucketError::Unavailable("reset".into())));
            }
            it.is_aside()
        });
        assert!(aside_at.is_some_and(|it| it < 400), "{aside_at:?}");
    }

    /// In how many of 10,000 seconds a trial is under way, if each takes 100.
    fn busy(failed_upload: Option<u64>, asks: bool, outcome: Result<(), BucketError>) -> usize {
        let other = TrialReport { bytes: BYTES, landed_in_a_row: 0, asks };
        let (mut it, mut ends) = (Trials { failed_upload, ..Trials::default() }, None);
        let is_busy = |&second: &u64| {
            let now = Moment::START + Duration::from_secs(second);
            if ends.take_if(|at| *at == second).is_some() {
                it.finished(now, outcome.clone());
            }
            ends =
                ends.or(it.poll(now, true, &[(BrokerId(1), other)].into()).map(|_| second + 100));
            ends.is_some()
        };
        (0..10_000).filter(is_busy).count()
    }

    #[test]
    fn trials_leave_most_of_a_slow_bucket_to_the_uploads() {
        let timed_out = Err(BucketError::Unavailable("no answer in time".into()));
        for busy in [
            busy(Some(BYTES), false, Ok(())),
            busy(None, true, Ok(())),
            busy(None, true, timed_out.clone()),
            busy(Some(BYTES), true, timed_out),
        ] {
            assert!((1..=2500).contains(&busy), "{busy}");
        }
    }

    #[test]
    fn a_throttled_broker_asks_nobody_else_to_try() {
        let mut it = Trials { failed_upload: Some(BYTES), ..Trials::default() };
        assert!(it.poll(Moment::START, true, &BTreeMap::new()).is_some());
        it.finished(Moment::START, Err(BucketError::Throttled));
        assert!(!it.report().unwrap().asks);
    }

    #[test]
    fn what_trials_have_left_is_swept_until_that_succeeds() {
        let mut it = Trials::default();
        it.finished(Moment::START, Ok(()));
        let sweeps = (0..1000).filter(|&second| {
            let now = Moment::START + Duration::from_secs(second);
            it.begins_sweep(now).then(|| it.swept(now, second > 90)).is_some()
        });
        assert_eq!(Vec::from_iter(sweeps), [34, 66, 98]);
    }

    #[test]
    fn an_outage_costs_no_trial() {
        let story =
            Story { uploads: 0..2000, fails: |_, at| at < 500, hangs: 0, out_of_reach: 0..500 };
        assert_eq!(story.run(), Default::default());
    }
}
