//! The entries of batches that this broker has proposed, and whose fate it has yet to learn.
//!
//! Invariant (I2): a batch that was proposed is refused outright only once the log shows that its
//! entry can never commit.

use std::collections::VecDeque;

use weir_machine::Refusal;
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::metrics::totals::Proposed;
use weir_shard::{BATCH_WEIGHT, CompressionNeed, EntryRecords};
use weir_types::{Moment, Position};

use crate::traffic::TrafficGauge;
use crate::turn::Turn;

/// As much as Raft sends to a follower unacknowledged. Beyond it an overload waits in the proposal queue, where
/// users take turns. It does not follow the time to commit, since a slow commit needs more in flight and not
/// less (journal/a-fixed-bound-on-commits.md).
const MOST_BYTES: u64 = 16 << 20;
/// At the usual pace these span 30 ms, so that a batch does not wait out one slow write or round
/// trip before its own can begin. Slower commits get larger entries.
const MOST_ENTRIES: usize = 32;

#[derive(Default)]
pub(crate) struct InFlight {
    /// In the log's order.
    entries: VecDeque<OwnEntry>,
    pub compression: CompressionNeed,
}

pub(crate) struct OwnEntry {
    pub position: Position,
    /// Before it was compressed.
    pub bytes: u64,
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
    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|own| own.bytes).sum()
    }

    /// Batches count by their weight, as in the queue. Tiny ones would otherwise put a quarter of a second's
    /// work ahead of a light one.
    pub fn has_room(&self) -> bool {
        let weight = |own: &OwnEntry| own.bytes + (own.slots.len() * BATCH_WEIGHT) as u64;
        self.entries.len() < MOST_ENTRIES
            && self.entries.iter().map(weight).sum::<u64>() < MOST_BYTES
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
            turn.out.refuse(lost.slots, Refusal::NotLeader);
        }
        let own = self.entries.pop_front_if(|own| own.position == position)?;
        turn.out.metrics.committed(turn.now, own.proposed, own.slots.len());
        turn.out.activity.committed(turn.now - own.strains_since, own.bytes);
        if let Some(gauge) = gauge {
            gauge.committed(own.bytes, turn.now - own.strains_since);
        }
        Some(own)
    }

    pub fn lose_track(&mut self, turn: &mut Turn) {
        let slots = self.entries.drain(..).flat_map(|own| own.slots);
        turn.out.refuse(slots, Refusal::FateUnknown);
    }
}
