//! Which verdicts are acted on, and what becomes of the leads when many come.

use std::time::Duration;

use weir_health::{Caution, Quarantines, Suspects, Symptom, TICK};
use weir_types::{BrokerId, Moment};

#[derive(Default)]
struct Broker {
    now: Moment,
    caution: Caution,
    quarantines: Quarantines,
}

impl Broker {
    /// Hears these verdicts for so many seconds. Returns after how many it first acted on the last.
    fn hear(&mut self, on: &[u16], symptom: Symptom, seconds: u64) -> Option<u64> {
        let verdicts = Suspects::from_iter(on.iter().map(|&it| (BrokerId(it), symptom)));
        let (began, mut acted_after) = (self.now, None);
        while self.now - began < Duration::from_secs(seconds) {
            let unfit = self.quarantines.conditions();
            let confirmed = self.caution.confirm(self.now, &verdicts, &unfit, 1, |_| true);
            self.quarantines.update(self.now, &confirmed, |_| true);
            self.quarantines.release_beyond(self.now, 1);
            if on.last().is_some_and(|&last| confirmed.contains_key(&BrokerId(last))) {
                acted_after.get_or_insert((self.now - began).as_secs());
            }
            self.now = self.now + TICK;
        }
        acted_after
    }

    fn rest(&mut self, seconds: u64) {
        self.hear(&[], Symptom::SlowAnswers, seconds);
    }
}

#[test]
fn where_all_hiccup_one_lead_moves_and_then_only_for_a_fault_that_lasts() {
    let mut broker = Broker::default();
    let hiccups = (0..9).cycle().take(200).filter_map(|victim| {
        broker.rest(5);
        broker.hear(&[victim], Symptom::SlowLargeMessages, 2)
    });
    assert_eq!(hiccups.count(), 1);
    assert_eq!(broker.hear(&[4], Symptom::SlowLargeMessages, 10), Some(3));
    broker.rest(601);
    assert_eq!(broker.hear(&[5], Symptom::SlowLargeMessages, 10), Some(0));
}

#[test]
fn faults_that_last_are_acted_on_at_once_however_many_came_before() {
    let mut broker = Broker::default();
    for victim in 0..9 {
        assert_eq!(broker.hear(&[victim], Symptom::Pauses, 12), Some(0));
        assert!(broker.quarantines.conditions().keys().eq([&BrokerId(victim)]));
        broker.rest(2);
    }
}

#[test]
fn a_second_broker_that_limps_beside_the_first_waits_but_not_for_ever() {
    let mut broker = Broker::default();
    broker.hear(&[7], Symptom::SlowLargeMessages, 1);
    assert_eq!(broker.hear(&[7, 8], Symptom::SlowLargeMessages, 40), Some(30));
}

#[test]
fn a_disk_that_is_slow_for_a_moment_moves_nothing() {
    let mut broker = Broker::default();
    assert_eq!(broker.hear(&[1], Symptom::SlowDisk, 3), None);
    broker.rest(1);
    assert_eq!(broker.hear(&[1], Symptom::SlowDisk, 5), Some(3));
}
