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
use weir_types::{BrokerId, Moment};

use crate::interface::bucket_check::TrialReport;

/// It doubles with each trial, since they take bandwidth that uploads may be short of.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(32);
/// With fewer, a bucket that fails half of everybody's requests would often move leads.
const TURNS: u32 = 3;

#[derive(Default)]
pub(crate) struct Trials {
    /// The size of a PUT that has failed in an upload which one of its shards is still trying.
    pub failed_upload: Option<u64>,
    /// `NEVER` while one is under way.
    next_at: Moment,
    /// What a trial that is under way will count for: nothing, if the bucket was lost meanwhile.
    under_way: Option<u64>,
    pause: Duration,
    last: Option<TrialReport>,
    witnesses: BTreeMap<BrokerId, Witness>,
    /// The size that it cannot put, and why.
    aside: Option<(u64, BucketError)>,
}

/// Another broker, none of whose trials has failed since this one's began to.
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
        (self.next_at, self.under_way) = (Moment::NEVER, Some(bytes));
        Some(bytes)
    }

    pub fn finished(&mut self, now: Moment, outcome: Result<(), BucketError>) {
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        self.next_at = now + self.pause;
        let Some(bytes) = self.under_way.take() else { return };
        let Err(error) = outcome else {
            let landed_in_a_row = self.last.map_or(0, |it| it.landed_in_a_row).saturating_add(1);
            self.last = Some(TrialReport { bytes, landed_in_a_row, asks: false });
            return (self.witnesses, self.aside) = Default::default();
        };
        // SlowDown is the bucket's own word, so the PUT got there.
        if error == BucketError::Throttled {
            self.witnesses.clear();
        } else if self.witnesses.values().any(|it| it.turns >= TURNS) {
            self.aside = Some((bytes, error));
        }
        // If one that only helped were to ask too, they would keep each other trying for good.
        let is_concerned = self.failed_upload.is_some() || self.last.is_some_and(|it| it.asks);
        let asks = is_concerned && self.aside.is_none();
        self.last = Some(TrialReport { bytes, landed_in_a_row: 0, asks });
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
    fn an_outage_costs_no_trial() {
        let story =
            Story { uploads: 0..2000, fails: |_, at| at < 500, hangs: 0, out_of_reach: 0..500 };
        assert_eq!(story.run(), Default::default());
    }
}
