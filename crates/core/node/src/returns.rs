//! Which brokers are back, but may still be shunned by the clients that found them gone.
//!
//! A client doubles its wait after each connection that fails, and a lead does not end that wait. So
//! librdkafka's next attempt may be twice the absence away.
//!
//! Invariant: no broker counts as returning for longer than a stock client's longest wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_types::{BrokerId, Moment};

/// librdkafka's `reconnect.backoff.max.ms`. Other clients' are shorter.
const LONGEST_BACKOFF: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Returns {
    gone_since: BTreeMap<BrokerId, Moment>,
    shunned_until: BTreeMap<BrokerId, Moment>,
}

impl Returns {
    pub fn note_gone(&mut self, now: Moment, broker: BrokerId) {
        self.gone_since.entry(broker).or_insert(now);
    }

    pub fn note_ready(&mut self, now: Moment, broker: BrokerId) {
        let Some(since) = self.gone_since.remove(&broker) else { return };
        self.shunned_until.retain(|_, until| now < *until);
        let until = self.shunned_until.entry(broker).or_insert(now);
        *until = (*until).max(now + LONGEST_BACKOFF.min((now - since) * 2));
    }

    pub fn returning(&self, now: Moment) -> BTreeSet<BrokerId> {
        self.shunned_until.iter().filter(|&(_, &until)| now < until).map(|(&id, _)| id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_is_returning_for_twice_its_absence_and_ten_seconds_at_most() {
        let at = |seconds| Moment::START + Duration::from_secs(seconds);
        for (absence, expected) in [(0, 0), (2, 4), (600, 10)] {
            let mut returns = Returns::default();
            returns.note_gone(at(0), BrokerId(1));
            returns.note_gone(at(absence), BrokerId(1));
            let is_back = |&after: &u64| {
                returns.note_ready(at(absence + after), BrokerId(1));
                returns.returning(at(absence + after)).is_empty()
            };
            assert_eq!((0..100).find(is_back), Some(expected));
        }
    }
}
