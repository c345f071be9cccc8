//! What a node counts as it works. Nothing that it decides depends on any of it.
//!
//! Invariant: no batch that is accepted is counted or timed by itself. Times are taken once for an
//! entry, from the `now` that the node was given anyway, and weighted by the entry's batches.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_types::{Histogram, Moment};

use crate::Refusal;

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// From the arrival of an entry's oldest batch until the entry was proposed.
    pub intake: Histogram,
    /// From an entry's proposal until a majority had it on disk.
    pub commit: Histogram,
    /// The two together.
    pub ack: Histogram,
    /// From a replica's asking for a write until it was durable here. One count for each write.
    pub log_write: Histogram,
    /// From a range's cut until its seal was offered to the catalog.
    #[serde(default)]
    pub seal_upload: Histogram,
    /// The terms in which this broker came to lead a shard.
    pub elections: u64,
    /// What the scrubber has read from the disk.
    pub scrubbed_bytes: u64,
    pub scrub_passes: u64,
    /// Entries and checkpoints in this broker's log.
    pub damage_found: u64,
    pub damage_repaired: u64,
    /// By [`Refusal::name`]: batches, partitions of a fetch, and requests of other kinds.
    pub refusals: BTreeMap<Cow<'static, str>, u64>,
}

/// When an entry of batches was proposed, and since when its oldest batch had waited.
#[derive(Clone, Copy)]
pub struct Proposed {
    pub since: Moment,
    pub at: Moment,
}

impl NodeMetrics {
    pub fn add(&mut self, other: Self) {
        let Self {
            intake,
            commit,
            ack,
            log_write,
            seal_upload,
            elections,
            scrubbed_bytes,
            scrub_passes,
            damage_found,
            damage_repaired,
            refusals,
        } = other;
        self.intake.add(intake);
        self.commit.add(commit);
        self.ack.add(ack);
        self.log_write.add(log_write);
        self.seal_upload.add(seal_upload);
        self.elections += elections;
        self.scrubbed_bytes += scrubbed_bytes;
        self.scrub_passes += scrub_passes;
        self.damage_found += damage_found;
        self.damage_repaired += damage_repaired;
        for (refusal, count) in refusals {
            *self.refusals.entry(refusal).or_default() += count;
        }
    }

    pub fn committed(&mut self, now: Moment, entry: Proposed, batches: usize) {
        self.intake.record(entry.at - entry.since, batches as u64);
        self.commit.record(now - entry.at, batches as u64);
        self.ack.record(now - entry.since, batches as u64);
    }

    #[cold]
    pub fn refused(&mut self, refusal: Refusal) {
        *self.refusals.entry(refusal.name().into()).or_default() += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_entry_counts_once_for_each_of_its_batches_in_every_stage() {
        let at = |us| Moment::START + Duration::from_micros(us);
        let mut metrics = NodeMetrics::default();
        metrics.committed(at(1_100), Proposed { since: at(0), at: at(100) }, 40);

        let at_most = |histogram: &Histogram| {
            Histogram::BOUNDS_US[histogram.counts.iter().position(|&count| count == 40).unwrap()]
        };
        assert_eq!(
            [&metrics.intake, &metrics.commit, &metrics.ack].map(at_most),
            [100, 1_000, 1_500]
        );
        assert!((metrics.ack.seconds - 0.044).abs() < 1e-9);
    }
}
