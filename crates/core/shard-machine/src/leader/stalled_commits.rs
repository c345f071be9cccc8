//! Notices a transaction that may time out because this leader keeps putting its offsets off.
//!
//! Its application would then reset every partition in which its group has no offset, and at `latest` skip
//! input. So the group is given starts first.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{Moment, ProducerEpoch};

/// Half of Kafka Streams' transaction timeout, and longer than a first commit waits for the bucket.
const STALLED_AFTER: Duration = Duration::from_secs(5);
/// Longer than any client waits before it tries again.
const FORGET_AFTER: Duration = Duration::from_secs(15);

/// By group, since when each producer's commit has been put off.
#[derive(Default)]
pub(super) struct StalledCommits(BTreeMap<String, BTreeMap<ProducerEpoch, Moment>>);

impl StalledCommits {
    /// Whether the group needs its starts now. That is so once in every [`STALLED_AFTER`] at most.
    pub fn put_off(&mut self, now: Moment, group: &str, producer: ProducerEpoch) -> bool {
        let waiting = self.0.entry(group.to_owned()).or_default();
        let is_stalled = now - *waiting.entry(producer).or_insert(now) >= STALLED_AFTER;
        if is_stalled {
            self.0.remove(group);
        }
        is_stalled
    }

    pub fn ended(&mut self, group: &str, producer: ProducerEpoch) {
        if let Some(waiting) = self.0.get_mut(group) {
            waiting.remove(&producer);
        }
    }

    pub fn forget_the_abandoned(&mut self, now: Moment) {
        self.0.retain(|_, waiting| {
            waiting.retain(|_, since| now - *since < FORGET_AFTER);
            !waiting.is_empty()
        });
    }
}
