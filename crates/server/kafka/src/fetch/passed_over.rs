//! Sees to it that a slow consumer gets a backlog that has to be read back from the log.
//!
//! A fetch that has records of one partition does not wait for another's range. That range is read back
//! meanwhile, but soon makes way for other readers', so a consumer that takes its time would never meet
//! it. So once a partition has been passed over, and until it has caught up, each fetch first waits for it.
//!
//! Invariant: a fetch waits no longer than that partition has gone without records, and holds none meanwhile.

use std::time::Duration;

use tokio::time::Instant;
use weir_node::FetchPartition;
use weir_types::batches;

use super::{Limits, Part, Served, record_bytes, served};
use crate::Backend;
use crate::call::Call;
use crate::fetcher::PassedOver;

/// The consumer's other partitions are late by this much at most. Its own `max_wait` is for records that
/// do not exist yet, and is often shorter than the readers' queue for the disk.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A consumer that is back sooner meets its range without waiting.
const LEAST_ABSENCE: Duration = Duration::from_millis(10);

impl PassedOver {
    /// Returns once the range is in memory, where it stays for long enough to be fetched.
    pub(super) async fn wait<B: Backend>(self, call: &Call<'_, B>, parts: &[Part], limits: Limits) {
        let absence = self.since.elapsed();
        // Further on it may be at the end, and would wait for records that do not exist.
        let lags = |it: &FetchPartition| it.partition == self.partition && it.offset < self.end;
        if absence >= LEAST_ABSENCE
            && !parts.iter().any(Part::needs_action)
            && let Some(asked) = served(parts).map(|it| it.asked).find(lags)
        {
            let deadline = Instant::now() + absence.min(LONGEST_WAIT);
            let limits = Limits { min_bytes: 1, max_bytes: 1, deadline, ..limits };
            call.ask_fetch(limits.fetch(vec![FetchPartition { max_bytes: 1, ..asked }])).await;
        }
    }

    /// One partition is enough, since a range holds records of all. `last` keeps its turn until it is served.
    pub(super) fn find(last: Option<Self>, parts: &[Part], limits: Limits) -> Option<Self> {
        let taken = record_bytes(parts);
        let is_last = |it: &&Served| last.is_some_and(|last| last.partition == it.asked.partition);
        // A fetch with no records has waited already, and a full one had no room for more.
        let had_room = |it: &Served| {
            taken > 0 && taken + it.asked.max_bytes.min(limits.max_bytes / 2) <= limits.max_bytes
        };
        let lagging = || served(parts).filter(|it| !it.is_cold && it.asked.offset < it.end);
        let missing = || lagging().filter(|it| it.records.is_empty() && had_room(it));
        if missing().any(|it| is_last(&it)) {
            return last;
        }
        let has_more = |it: &&Served| {
            let batch = it.records.last().and_then(|records| batches(records).last());
            batch.is_some_and(|batch| batch.end_offset() < it.end)
        };
        let next = missing().next().or_else(|| lagging().find(is_last).filter(has_more))?;
        Some(Self { partition: next.asked.partition, end: next.end, since: Instant::now() })
    }
}
