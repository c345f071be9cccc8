//! How long a stand-in leads before it hands a shard back to its preferred leader.
//!
//! A preferred leader may look fit only because it does not lead, as one does whose short disk has
//! drained. So each hand-back that did not last doubles the wait for the next.
//!
//! Invariant: a broker that has been down starts afresh, so its return is never put off.

use std::time::Duration;

use weir_types::{BrokerId, Moment};

/// So that a sick broker cannot cause a flap.
pub(crate) const LEAD_AT_LEAST: Duration = Duration::from_secs(3);
/// A hand-back has lasted if the lead stays away for so long. No wait is longer.
const LASTS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct HandBacks(Option<HandBack>);

struct HandBack {
    to: BrokerId,
    at: Moment,
    /// When the lead began that it was to end, and how long that had to be.
    leading_since: Moment,
    wait: Duration,
}

impl HandBacks {
    pub fn is_due(&self, now: Moment, leading_since: Moment, to: BrokerId) -> bool {
        now - leading_since >= self.wait(leading_since, to)
    }

    /// A transfer has been asked for.
    pub fn note(&mut self, now: Moment, leading_since: Moment, to: BrokerId) {
        let wait = self.wait(leading_since, to);
        self.0 = Some(HandBack { to, at: now, leading_since, wait });
    }

    pub fn forget_unless(&mut self, is_ready: impl Fn(BrokerId) -> bool) {
        self.0.take_if(|last| !is_ready(last.to));
    }

    fn wait(&self, leading_since: Moment, to: BrokerId) -> Duration {
        match self.0.as_ref().filter(|last| last.to == to) {
            Some(last) if last.leading_since == leading_since => last.wait,
            Some(last) if leading_since - last.at < LASTS => LASTS.min(last.wait * 2),
            _ => LEAD_AT_LEAST,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In seconds, each wait of a stand-in whose preferred leader keeps the lead for so many.
    fn waits(keeps: &[u64], restarts: bool) -> Vec<u64> {
        let (mut hand_backs, mut now, home) = (HandBacks::default(), Moment::START, BrokerId(0));
        let wait = |&keeps: &u64| {
            let since = now;
            while !hand_backs.is_due(now, since, home) {
                now = now + Duration::from_secs(1);
            }
            (0..3).for_each(|_| hand_backs.note(now, since, home));
            let waited = (now - since).as_secs();
            now = now + Duration::from_secs(keeps);
            hand_backs.forget_unless(|_| !restarts);
            waited
        };
        keeps.iter().map(wait).collect()
    }

    #[test]
    fn a_lead_that_keeps_coming_back_is_handed_back_ever_later() {
        assert_eq!(waits(&[2, 2, 2, 2, 2, 2, 60, 2], false), [3, 6, 12, 24, 48, 60, 60, 3]);
    }

    #[test]
    fn a_broker_that_keeps_restarting_gets_its_lead_back_as_soon_as_ever() {
        assert_eq!(waits(&[2, 2, 2], true), [3, 3, 3]);
    }
}
