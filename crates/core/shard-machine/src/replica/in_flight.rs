//! The entries of batches that this broker has proposed, and whose fate it has yet to learn.
//!
//! Invariant (I2): a batch that was proposed is refused outright only once the log shows that its
//! entry can never commit.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use weir_machine::Refusal;
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::metrics::totals::Proposed;
use weir_shard::{CompressionNeed, EntryRecords, Window, WindowShare};
use weir_types::{Moment, Position};

use crate::traffic::TrafficGauge;
use crate::turn::Turn;

/// This keeps an overload in the proposal queue, and out of the disks' queues, where votes wait too.
const BYTES_IN_FLIGHT: RangeInclusive<u64> = (4 << 20)..=(8 << 20);
/// Within those bounds, a shard may have in flight what it commits in this time.
const LONGEST_QUEUE: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(crate) struct InFlight {
    /// In the log's order.
    entries: VecDeque<OwnEntry>,
    /// What the shard commits in [`LONGEST_QUEUE`], going by its last entry.
    queue_bytes: u64,
    pub window: Window,
    pub compression: CompressionNeed,
}

pub(crate) struct OwnEntry {
    pub position: Position,
    /// Before it was compressed.
    pub bytes: u64,
    pub share: WindowShare,
    pub records: EntryRecords,
    /// One for each of its batches.
    pub slots: Vec<ReplySlot>,
    /// The most rows that it can add to the producers' table.
    pub new_rows: usize,
    pub proposed: Proposed,
    /// Since when its oldest batch has waited for this machine, and not for room in the log.
    pub strains_since: Moment,
}

impl InFlight {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|own| own.bytes).sum()
    }

    pub fn has_room_for_bytes(&self) -> bool {
        self.bytes() < self.most_bytes()
    }

    fn most_bytes(&self) -> u64 {
        self.queue_bytes.clamp(*BYTES_IN_FLIGHT.start(), *BYTES_IN_FLIGHT.end())
    }

    fn note_commit(&mut self, bytes_in_flight: u64, took: Duration) {
        // By Little's law.
        let rate = bytes_in_flight as f64 / took.as_secs_f64();
        self.queue_bytes = (rate * LONGEST_QUEUE.as_secs_f64()) as u64;
    }

    pub fn new_rows(&self) -> usize {
        self.entries.iter().map(|own| own.new_rows).sum()
    }

    /// When the oldest was proposed.
    pub fn proposed_at(&self) -> Option<Moment> {
        self.entries.front().map(|own| own.proposed.at)
    }

    pub fn waits_since(&self) -> Option<Moment> {
        self.entries.front().map(|own| own.strains_since)
    }

    pub fn push(&mut self, own: OwnEntry) {
        assert!(
            self.entries.back().is_none_or(|last| last.position < own.position),
            "in the log's order"
        );
        self.compression.proposed(own.proposed.at, own.bytes);
        self.entries.push_back(own);
    }

    /// The entry at `position`, if it is one of ours.
    pub fn committed(
        &mut self,
        turn: &mut Turn,
        position: Position,
        gauge: Option<&mut TrafficGauge>,
    ) -> Option<OwnEntry> {
        // Terms only rise along a log, so whatever this entry has overtaken can never commit.
        while let Some(lost) = self.entries.pop_front_if(|own| own.position < position) {
            self.window.lost(lost.share);
            turn.out.refuse(lost.slots, Refusal::NotLeader);
        }
        let own = self.entries.pop_front_if(|own| own.position == position)?;
        let took = turn.now - own.proposed.at;
        self.window.committed(turn.now, own.share, took);
        self.note_commit(self.bytes() + own.bytes, took);
        turn.out.metrics.committed(turn.now, own.proposed, own.slots.len());
        turn.out.activity.committed(turn.now - own.strains_since, own.bytes);
        if let Some(gauge) = gauge {
            gauge.committed(own.bytes, turn.now - own.strains_since);
        }
        Some(own)
    }

    pub fn lose_track(&mut self, turn: &mut Turn) {
        self.window = Window::default();
        let slots = self.entries.drain(..).flat_map(|own| own.slots);
        turn.out.refuse(slots, Refusal::FateUnknown);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known issue, so it is expected to fail.
    #[test]
    #[should_panic(expected = "MB/s at most")]
    fn a_commit_that_always_takes_200_ms_does_not_cap_a_shard() {
        let (mut in_flight, took) = (InFlight::default(), Duration::from_millis(200));
        for _ in 0..100 {
            in_flight.note_commit(in_flight.most_bytes(), took);
        }
        let mb_per_s = in_flight.most_bytes() as f64 / took.as_secs_f64() / 1e6;
        assert!(mb_per_s >= 35.0, "{mb_per_s} MB/s at most");
    }
}
