//! How long a broker that has limped must stay well before it is given a lead back.
//!
//! That is about as long as it limped, so a fault that comes and goes is sat out. Some faults show
//! only under a leader's load, so after each relapse the next is four times as long.
//!
//! Every broker works this out for itself, from the same verdicts. They need not agree.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{BrokerId, Moment};

use crate::{Suspects, Symptom};

const SHORTEST: Duration = Duration::from_secs(3);
const LONGEST: Duration = Duration::from_secs(600);
/// A broker that has been fit for so long starts afresh.
const FORGIVEN_AFTER: Duration = LONGEST;

/// Of a broker that is not fit to lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Condition {
    /// `None` while it is in quarantine.
    pub symptom: Option<Symptom>,
    /// When it was last fit.
    pub since: Moment,
}

#[derive(Default)]
pub struct Quarantines(BTreeMap<BrokerId, Case>);

struct Case {
    state: State,
    relapses: u32,
}

enum State {
    Unfit { condition: Condition, limped_at: Moment, well_since: Moment },
    Fit { since: Moment },
}

impl Quarantines {
    /// Takes in the present verdicts. A broker that is down proves nothing meanwhile.
    pub fn update(&mut self, now: Moment, limping: &Suspects, is_up: impl Fn(BrokerId) -> bool) {
        for (&broker, &symptom) in limping {
            let (since, relapses) = match self.0.get(&broker) {
                Some(Case { state: State::Unfit { condition, .. }, relapses }) => {
                    (condition.since, *relapses)
                }
                Some(Case { state: State::Fit { .. }, relapses }) => (now, relapses + 1),
                None => (now, 0),
            };
            let condition = Condition { symptom: Some(symptom), since };
            let state = State::Unfit { condition, limped_at: now, well_since: now };
            self.0.insert(broker, Case { state, relapses });
        }
        self.0.retain(|broker, case| {
            limping.contains_key(broker) || case.recover(now, is_up(*broker))
        });
    }

    /// Whether the broker is fit, and another has limped lately. It then takes more to suspect it.
    pub fn is_wary_of(&self, now: Moment, broker: BrokerId) -> bool {
        let is_fit = self.0.get(&broker).is_none_or(|it| matches!(it.state, State::Fit { .. }));
        // One that never comes back stays unfit for good.
        let is_recent = |case: &Case| match case.state {
            State::Unfit { limped_at, .. } => now - limped_at < FORGIVEN_AFTER,
            State::Fit { .. } => true,
        };
        is_fit && self.0.iter().any(|(&other, case)| other != broker && is_recent(case))
    }

    /// The brokers that limp, or are in quarantine.
    pub fn conditions(&self) -> BTreeMap<BrokerId, Condition> {
        let unfit = |(&broker, case): (&BrokerId, &Case)| match case.state {
            State::Unfit { condition, .. } => Some((broker, condition)),
            State::Fit { .. } => None,
        };
        self.0.iter().filter_map(unfit).collect()
    }
}

impl Case {
    /// It does not limp just now. Returns whether it is still worth remembering.
    fn recover(&mut self, now: Moment, is_up: bool) -> bool {
        match &mut self.state {
            State::Unfit { condition, limped_at, well_since } => {
                condition.symptom = None;
                let first = SHORTEST + (*limped_at - condition.since);
                let quarantine = (first * 4u32.pow(self.relapses.min(4))).min(LONGEST);
                if !is_up {
                    *well_since = now;
                } else if now - *well_since >= quarantine {
                    self.state = State::Fit { since: now };
                }
                true
            }
            State::Fit { since } => now - *since < FORGIVEN_AFTER,
        }
    }
}
