//! Replacing the start of a replica's log, or all of it, with a checkpoint.
//!
//! A checkpoint can be megabytes, and an acknowledgement should not wait behind one. So that of a
//! `Truncate` goes out a little with each write. That of a `Reset` is written at once, so a
//! large one should come ahead of it, in parts.
//!
//! Invariant: entries are let go of only once the whole checkpoint that covers them has been put.

use weir_log::Checkpoint;
use weir_types::{LogId, Position};

use super::{Log, relocation};
use crate::LogError;
use crate::format::checkpoint::{PartialState, PendingCheckpoint};
use crate::format::live_range::SparseIndexEntry;
use crate::format::manifest::ReplicaMetadata;
use crate::format::outline::Outline;

impl Log {
    pub(super) fn truncate(&mut self, log: LogId, checkpoint: &Checkpoint) {
        let index = checkpoint.position.index;
        let waiting = self.checkpoints.iter().find(|next| next.log == log);
        let metadata = self.writer.metadata_for_hint(log).expect("only a log can be truncated");
        let base = waiting.map_or(metadata.base, |next| next.position).index;
        assert!(
            metadata.checkpoint.is_some() && (base..=metadata.last_index()).contains(&index),
            "checkpoint {index} lies outside the log of {log}"
        );
        metadata.commit = metadata.commit.max(index);
        self.abandon_checkpoint(log);
        let next = self.begin_checkpoint(log, checkpoint);
        self.checkpoints.push(next);
    }

    /// With `is_new_replica`, the vote and all else that was kept of the old one go in the same step.
    pub(super) fn reset(
        &mut self,
        log: LogId,
        checkpoint: &Checkpoint,
        is_new_replica: bool,
    ) -> Result<(), LogError> {
        self.abandon_checkpoint(log);
        let mut unwritten = self.begin_checkpoint(log, checkpoint);
        self.leave_room_for_checkpoints(unwritten.bytes_left())?;
        self.put_checkpoint(&mut unwritten, usize::MAX)?;
        self.writer.prepare_for(unwritten.membership.len())?;
        self.growing.remove(&log);
        if is_new_replica {
            self.drop_parts(log);
            self.writer.remove_metadata(log);
        }
        let metadata = self.writer.metadata(log);
        let old = metadata.clone();
        *metadata = ReplicaMetadata {
            commit: checkpoint.position.index,
            base: checkpoint.position,
            checkpoint: Some(unwritten.live_range),
            live_ranges: Vec::new(),
            outline: Outline::at_checkpoint(unwritten.membership),
            ..old.clone()
        };
        old.all_live_ranges().for_each(|live_range| self.writer.discard(live_range));
        Ok(())
    }

    pub(super) fn put_part(
        &mut self,
        log: LogId,
        position: Position,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), LogError> {
        if offset == 0 {
            self.drop_parts(log);
            self.parts.insert(log, PartialState::new(position, self.writer.new_stream()));
        }
        let parts = self.parts.get_mut(&log).expect("a checkpoint's first part comes first");
        assert_eq!((parts.position, parts.len), (position, offset), "its parts come in order");
        let (stream, mut at) = (parts.stream, parts.extend(bytes));
        for slice in bytes.chunks(self.slice_bytes()) {
            self.relocation.make_room(&mut self.writer)?;
            self.writer.put(stream, at, slice)?;
            at += slice.len() as u64;
        }
        Ok(())
    }

    pub(super) fn drop_parts(&mut self, log: LogId) {
        if let Some(parts) = self.parts.remove(&log) {
            self.writer.keep_only(parts.stream, 0..0);
        }
    }

    /// Writes about `budget` bytes of the waiting checkpoints, the one nearest its end first.
    pub(super) fn write_checkpoints(&mut self, mut budget: usize) -> Result<(), LogError> {
        self.checkpoints.sort_by_key(|next| std::cmp::Reverse(next.bytes_left()));
        while let Some(mut next) = self.checkpoints.pop() {
            budget = self.put_checkpoint(&mut next, budget)?;
            if next.bytes_left() > 0 {
                self.checkpoints.push(next);
                break;
            }
            self.adopt(next)?;
        }
        Ok(())
    }

    /// A replica spends the quota that its `Truncate` frees at once. These bytes must not take the
    /// room that the checkpoint needs to free it in fact, so it goes first if room is short.
    pub(super) fn leave_room_for_checkpoints(&mut self, bytes: usize) -> Result<(), LogError> {
        let waiting: usize = self.checkpoints.iter().map(PendingCheckpoint::bytes_left).sum();
        if waiting > 0 && !relocation::grow_to_spare(&mut self.writer, waiting + bytes)? {
            self.write_checkpoints(usize::MAX)?;
        }
        Ok(())
    }

    pub(super) fn finish_checkpoint(&mut self, log: LogId) -> Result<(), LogError> {
        let Some(mut next) = self.remove_pending(log) else { return Ok(()) };
        self.put_checkpoint(&mut next, usize::MAX)?;
        self.adopt(next)
    }

    pub(super) fn abandon_checkpoint(&mut self, log: LogId) {
        if let Some(abandoned) = self.remove_pending(log) {
            self.writer.discard(&abandoned.live_range);
        }
    }

    fn begin_checkpoint(&mut self, log: LogId, checkpoint: &Checkpoint) -> PendingCheckpoint {
        let is_of_it = |parts: &PartialState| {
            parts.position == checkpoint.position && parts.len == checkpoint.state.len() as u64
        };
        let parts = self.parts.get(&log).is_some_and(is_of_it).then(|| self.parts.remove(&log));
        let written = (parts.flatten())
            .unwrap_or_else(|| PartialState::new(checkpoint.position, self.writer.new_stream()));
        PendingCheckpoint::new(log, self.writer.volume.secret(), written, checkpoint)
    }

    fn remove_pending(&mut self, log: LogId) -> Option<PendingCheckpoint> {
        let place = self.checkpoints.iter().position(|next| next.log == log)?;
        Some(self.checkpoints.remove(place))
    }

    /// Returns what is left of the budget.
    fn put_checkpoint(
        &mut self,
        next: &mut PendingCheckpoint,
        mut budget: usize,
    ) -> Result<usize, LogError> {
        while next.bytes_left() > 0 && budget > 0 {
            self.relocation.make_room(&mut self.writer)?;
            let (offset, bytes) = next.take(budget.min(self.slice_bytes()));
            self.writer.put(next.live_range.stream, offset, &bytes)?;
            budget = budget.saturating_sub(bytes.len());
        }
        Ok(budget)
    }

    /// Makes a `Truncate` take effect, now that its checkpoint has been put.
    fn adopt(&mut self, checkpoint: PendingCheckpoint) -> Result<(), LogError> {
        let PendingCheckpoint { log, position, membership, live_range, .. } = checkpoint;
        self.writer.prepare_for(membership.len())?;
        let metadata = self.writer.metadata(log);
        metadata.outline.drop_through(position.index, metadata.last_index(), membership);
        metadata.base = position;
        let covered =
            metadata.live_ranges.partition_point(|live_range| live_range.last <= position.index);
        let old = metadata.checkpoint.replace(live_range);
        let dropped: Vec<_> = metadata.live_ranges.drain(..covered).chain(old).collect();
        if let Some(stream) = metadata.live_ranges.first().map(|first| first.stream) {
            // Only at an entry of the sparse index is it known, without a read, where an entry
            // begins.
            let index_entry =
                self.writer.volume.segment_map().index_entry_before(stream, position.index.next());
            if let Some(SparseIndexEntry { index, offset }) = index_entry {
                let first = &mut self.writer.metadata(log).live_ranges[0];
                first.first = index;
                first.offsets.start = offset;
                self.writer.keep_only(stream, offset..u64::MAX);
            }
        } else {
            self.growing.remove(&log);
        }
        dropped.iter().for_each(|live_range| self.writer.discard(live_range));
        Ok(())
    }
}
