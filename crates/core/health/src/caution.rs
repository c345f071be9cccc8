//! How long a verdict must stand before anything is done about it.
//!
//! Moving a lead doubles its successor's load. On machines that all hiccup now and then, acting on
//! every verdict piles the leads onto a few, which is worse than any hiccup. So the first verdicts
//! are acted on at once, and each that turns out needless makes the next wait longer.
//!
//! Invariant: a verdict that stands for [`LONGEST_WAIT`] is always acted on.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{BrokerId, Moment};

use crate::{Condition, Suspects, Symptom};

/// Longer than the verdict on a hiccup stands.
const SHORTEST_WAIT: Duration = Duration::from_millis(3500);
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// A verdict that is over so soon after it was acted on was a false alarm.
const BRIEF: Duration = Duration::from_secs(5);
/// The false alarms are forgotten once there has been no brief verdict for so long.
const CALM_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Caution {
    standing: BTreeMap<BrokerId, OpenVerdict>,
    false_alarms: u32,
    hiccup_at: Moment,
}

struct OpenVerdict {
    since: Moment,
    acted_on_at: Option<Moment>,
    /// Its broker was unfit already, so nothing moves for it.
    is_repeat: bool,
}

impl Caution {
    /// The verdicts to act on. While `at_most` brokers limp, that on another waits longest.
    pub fn confirm(
        &mut self,
        now: Moment,
        verdicts: &Suspects,
        unfit: &BTreeMap<BrokerId, Condition>,
        at_most: usize,
        is_up: impl Fn(BrokerId) -> bool,
    ) -> Suspects {
        self.close(now, verdicts, is_up);
        let mut limping = self.standing.values().filter(|it| it.acted_on_at.is_some()).count();
        let mut confirmed = Suspects::new();
        for (&broker, &symptom) in verdicts {
            let wait = if limping < at_most { self.wait(symptom) } else { LONGEST_WAIT };
            let is_repeat = unfit.contains_key(&broker);
            let fresh = OpenVerdict { since: now, acted_on_at: None, is_repeat };
            let standing = self.standing.entry(broker).or_insert(fresh);
            if standing.acted_on_at.is_none() && (is_repeat || now - standing.since >= wait) {
                standing.acted_on_at = Some(now);
                limping += 1;
            }
            confirmed.extend(standing.acted_on_at.map(|_| (broker, symptom)));
        }
        confirmed
    }

    /// A move has done more harm than good.
    pub fn regret(&mut self, now: Moment) {
        self.false_alarms += 1;
        self.hiccup_at = now;
    }

    /// Learns from the verdicts that have ended. One on a broker that has died was right.
    fn close(&mut self, now: Moment, verdicts: &Suspects, is_up: impl Fn(BrokerId) -> bool) {
        let ended = self.standing.extract_if(.., |broker, _| !verdicts.contains_key(broker));
        for (broker, OpenVerdict { since, acted_on_at, is_repeat }) in ended {
            if is_up(broker) && !is_repeat && now - acted_on_at.unwrap_or(since) < BRIEF {
                self.false_alarms += u32::from(acted_on_at.is_some());
                self.hiccup_at = now;
            }
        }
        if now - self.hiccup_at >= CALM_AFTER {
            self.false_alarms = 0;
        }
    }

    fn wait(&self, symptom: Symptom) -> Duration {
        match self.false_alarms {
            // The followers commit without the leader's disk, so there is no hurry.
            0 if symptom == Symptom::SlowDisk => SHORTEST_WAIT,
            0 => Duration::ZERO,
            alarms => LONGEST_WAIT.min(SHORTEST_WAIT * (1 << (alarms - 1).min(4))),
        }
    }
}
