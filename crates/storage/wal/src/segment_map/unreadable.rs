//! The segments that are out of use, because some of their bytes could not be read.
//!
//! Invariant (P1): bytes that could not be read are neither copied nor written over. The disk may
//! yet give them back, and no other replica may have them. They go once a repair has put a good copy
//! elsewhere, or once the log no longer needs them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::SegmentMap;
use crate::format::frame::{SegmentId, StreamId};

/// In looks at the disk, of which there are four in a second. A bad sector can take seconds to fail,
/// and the next write waits for that. So each wait is twice the last.
const FIRST_WAIT: u32 = 4;
const LONGEST_WAIT: u32 = 4 * 3600;

#[derive(Default)]
pub(super) struct Unreadable {
    /// Those with live bytes that relocation could not read.
    stuck: BTreeMap<SegmentId, Retry>,
    /// Those that the start could not read all of. What it did not find may lie in any of them.
    held: BTreeSet<SegmentId>,
    not_found: Vec<(StreamId, Range<u64>)>,
}

struct Retry {
    wait: u32,
    left: u32,
}

impl Unreadable {
    /// Nothing that is known to be live is left in the segment. True if it may be used again.
    pub fn lets_go_of(&mut self, id: SegmentId) -> bool {
        self.stuck.remove(&id);
        !self.held.contains(&id)
    }
}

impl SegmentMap {
    pub fn out_of_use(&self) -> usize {
        self.unreadable.stuck.len() + self.unreadable.held.len()
    }

    pub fn may_empty(&self, id: SegmentId) -> bool {
        let Unreadable { stuck, held, .. } = &self.unreadable;
        !held.contains(&id) && stuck.get(&id).is_none_or(|retry| retry.left == 0)
    }

    pub fn could_not_empty(&mut self, id: SegmentId) {
        let last = self.unreadable.stuck.get(&id);
        let wait = last.map_or(FIRST_WAIT, |last| (2 * last.wait).min(LONGEST_WAIT));
        self.unreadable.stuck.insert(id, Retry { wait, left: wait });
    }

    pub fn due_for_a_retry(&self) -> Option<SegmentId> {
        self.unreadable.stuck.iter().find(|(_, retry)| retry.left == 0).map(|(&id, _)| id)
    }

    pub fn retry_now(&mut self) {
        self.unreadable.stuck.values_mut().for_each(|retry| retry.left = 0);
    }

    pub fn count_a_look(&mut self) {
        self.unreadable.stuck.values_mut().for_each(|it| it.left = it.left.saturating_sub(1));
    }

    /// For recovery, as it reads.
    pub fn hold(&mut self, id: SegmentId) {
        self.unreadable.held.insert(id);
    }

    /// For recovery, once every frame is placed.
    pub fn note_what_was_not_found(&mut self, is_in_use: impl Fn(SegmentId) -> bool) {
        self.unreadable.held.retain(|&id| is_in_use(id));
        if !self.unreadable.held.is_empty() {
            self.unreadable.held.iter().for_each(|&id| self.empty.remove(id));
            self.unreadable.not_found =
                self.streams.iter().map(|(&id, stream)| (id, stream.live.clone())).collect();
            self.release_what_is_made_good();
        }
    }

    /// Call whenever bytes have been placed, or let go of.
    pub fn release_what_is_made_good(&mut self) {
        let earlier = std::mem::take(&mut self.unreadable.not_found);
        let gaps = earlier.into_iter().flat_map(|(id, range)| self.gaps(id, range));
        self.unreadable.not_found = gaps.collect();
        if self.unreadable.not_found.is_empty() {
            let held = std::mem::take(&mut self.unreadable.held);
            let free = held.into_iter().filter(|id| self.segments[id.place()].live == 0);
            free.for_each(|id| self.empty.insert(id));
        }
    }

    /// The parts of the range that are live, and lie nowhere.
    fn gaps(&self, id: StreamId, range: Range<u64>) -> Vec<(StreamId, Range<u64>)> {
        let Some(live) = self.streams.get(&id).map(|stream| &stream.live) else { return vec![] };
        let (mut from, end) = (range.start.max(live.start), range.end.min(live.end));
        let mut gaps = Vec::new();
        for (offset, fragment) in self.fragments(id, from..end) {
            gaps.push((id, from..offset));
            from = offset + u64::from(fragment.len);
        }
        gaps.push((id, from..end));
        gaps.retain(|(_, gap)| !gap.is_empty());
        gaps
    }
}
