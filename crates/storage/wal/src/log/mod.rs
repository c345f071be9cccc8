//! What each change does to a replica's metadata and streams.
//!
//! Invariant: after a crash the log holds the changes up to some point, which may lie inside an
//! `Append`. Only a `Commit` or a `Truncate` may be lost from before that point.

mod merging;
mod overwriting;
mod relocation;
mod repair;
mod sizing;
mod truncation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_log::{Change, CleanStop, Entry, EntryKind, Recovered};
use weir_types::{LogId, LogIndex};

use self::relocation::Relocation;
use crate::format::checkpoint::{PartialState, PendingCheckpoint};
use crate::format::entry;
use crate::format::frame::StreamId;
use crate::format::live_range::{LiveRange, SparseIndexEntry};
use crate::format::manifest::ReplicaMetadata;
use crate::recovery::{self, Recovery};
use crate::writer::SegmentWriter;
use crate::{Disk, LogConfig, LogError, LogReader, space};

/// How much of the waiting checkpoints rides along with a write, and how much a step of `tidy`
/// writes.
const CHECKPOINT_PER_WRITE: usize = 64 << 10;
const CHECKPOINT_PER_STEP: usize = 256 << 10;

/// Its methods block, so a broker gives it a thread.
pub struct Log {
    writer: SegmentWriter,
    relocation: Relocation,
    overwriting: overwriting::Overwriting,
    /// Those of the `Truncate`s that have yet to take effect: at most one for each replica.
    checkpoints: Vec<PendingCheckpoint>,
    /// What has come ahead of each replica's next checkpoint.
    parts: BTreeMap<LogId, PartialState>,
    /// The streams that may be appended to. One from an earlier start may not: a torn write can
    /// have left other bytes under its next offsets.
    growing: BTreeMap<LogId, GrowingStream>,
    /// The streams that a merge could not read, since the last `Repair`.
    damaged: BTreeSet<StreamId>,
    /// The room that a `Reserve` has asked for.
    asked: u64,
    full_disk: space::FullDisk,
    /// As the last `KeepRoom` said.
    kept_room: u64,
    failed: bool,
}

#[derive(Clone, Copy)]
struct GrowingStream {
    stream: StreamId,
    end: u64,
    last_indexed: u64,
}

impl GrowingStream {
    fn new(stream: StreamId) -> Self {
        Self { stream, end: 0, last_indexed: 0 }
    }
}

impl Log {
    pub fn open(
        disk: Arc<dyn Disk>,
        config: LogConfig,
    ) -> Result<(Self, BTreeMap<LogId, Recovered>), LogError> {
        Self::open_if(disk, config, |_| Ok(()))
    }

    /// Finds what `open` would, but changes neither the disk nor its mark. Also returns whether there is
    /// a sign of later writes, which cannot be read.
    pub fn open_read_only(
        disk: &crate::FileDisk,
        config: LogConfig,
    ) -> Result<(LogReader, BTreeMap<LogId, Recovered>, bool), LogError> {
        let disk = crate::disk::ReadOnlyDisk(disk);
        let recovery = recovery::recover(&disk, &config)?;
        let may_lack_its_end = recovery.may_lack_its_end();
        let Recovery { volume, resume, replicas, .. } = recovery;
        volume.segment_map().replicas = resume.manifest.replicas;
        Ok((LogReader::new(volume), replicas, may_lack_its_end))
    }

    /// Like `open`, but leaves the log as it is if `check` refuses what it holds.
    pub fn open_if<E: From<LogError>>(
        disk: Arc<dyn Disk>,
        config: LogConfig,
        check: impl FnOnce(&BTreeMap<LogId, Recovered>) -> Result<(), E>,
    ) -> Result<(Self, BTreeMap<LogId, Recovered>), E> {
        let Recovery { volume, resume, replicas, .. } = recovery::recover(&*disk, &config)?;
        check(&replicas)?;
        let segment_limit = space::segment_limit(config.capacity, volume.identity.segment_size)?;
        // What it has open already may be full, and must stay usable.
        let files = disk.most_segments().max(volume.segment_map().segment_count());
        if files < segment_limit {
            let bytes = files as u64 * u64::from(volume.identity.segment_size);
            tracing::warn!(
                bytes,
                "the limit on open files keeps the log below log.capacity; raise it to {}",
                2 * segment_limit + 2048
            );
        }
        let segment_limit = segment_limit.min(files);
        let mut log = Self {
            writer: SegmentWriter::new(disk, volume, segment_limit, resume)?,
            relocation: Relocation::default(),
            overwriting: Default::default(),
            checkpoints: Vec::new(),
            parts: BTreeMap::new(),
            growing: BTreeMap::new(),
            damaged: BTreeSet::new(),
            asked: 0,
            full_disk: space::FullDisk::default(),
            kept_room: 0,
            failed: false,
        };
        log.claim_first_segments()?;
        log.relocation.make_room(&mut log.writer)?;
        while log.merge_live_ranges()? {}
        Ok((log, replicas))
    }

    /// On return the changes are durable and the mark has advanced. An error must end the process.
    pub fn write(&mut self, changes: &[(LogId, Change)]) -> Result<(), LogError> {
        self.unless_failed(|log| {
            let mut rest = changes.iter().peekable();
            while let Some((id, change)) = rest.next() {
                match (change, rest.peek()) {
                    // A large checkpoint takes several writes, and the old log must outlast them.
                    (Change::Remove, Some((same, Change::Reset(checkpoint)))) if same == id => {
                        log.relocation.make_room(&mut log.writer)?;
                        log.writer.prepare()?;
                        log.reset(*id, checkpoint, true)?;
                        rest.next();
                    }
                    _ => log.apply(*id, change)?,
                }
            }
            // A hint is not worth a write of its own. It goes with the next.
            if changes.iter().all(|(_, change)| change.is_hint()) {
                return Ok(());
            }
            log.write_checkpoints(CHECKPOINT_PER_WRITE)?;
            log.writer.flush()
        })
    }

    /// A small step of housekeeping, for when no write is waiting. True if there may be more.
    pub fn tidy(&mut self) -> Result<bool, LogError> {
        self.unless_failed(|log| {
            if log.resize()? {
                return Ok(true);
            }
            if log.checkpoints.is_empty() {
                return Ok(log.merge_live_ranges()? || log.relocation.step(&mut log.writer)?);
            }
            log.write_checkpoints(CHECKPOINT_PER_STEP)?;
            log.writer.flush().map(|()| true)
        })
    }

    /// The last write of a clean stop. Each replica that the mark proved now needs `stop` instead:
    /// if the mark still did, this disk could go on while a copy of it claimed the proof.
    pub fn close(mut self, stop: CleanStop) -> Result<(), LogError> {
        self.unless_failed(|log| {
            for id in log.writer.give_up_mark(stop)? {
                log.relocation.make_room(&mut log.writer)?;
                log.writer.prepare()?;
                log.writer.metadata(id).clean_stop = Some(stop);
            }
            log.writer.flush().map(|()| log.writer.note_last_stop())
        })
    }

    /// After a reboot, a damaged last write passes for a torn one, and is dropped in silence. So a
    /// log that has had no write for this long should make one that holds nothing new.
    pub fn repeat_manifest_after(&self) -> Option<Duration> {
        (!self.writer.has_repeated).then_some(Duration::from_secs(1))
    }

    pub fn repeat_manifest(&mut self) -> Result<(), LogError> {
        self.unless_failed(|log| {
            log.relocation.make_room(&mut log.writer)?;
            log.writer.repeat_manifest()
        })
    }

    /// How many files it may come to hold open.
    pub fn most_files(&self) -> usize {
        let segments = self.writer.segments();
        segments.limit.max(segments.owned)
    }

    pub fn reader(&self) -> LogReader {
        LogReader::new(self.writer.volume.clone())
    }

    fn unless_failed<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, LogError>,
    ) -> Result<T, LogError> {
        let outcome = if self.failed { Err(LogError::Failed) } else { work(self) };
        self.failed = outcome.is_err();
        outcome
    }

    fn apply(&mut self, log: LogId, change: &Change) -> Result<(), LogError> {
        // Only appends are refused for want of room: the other changes are how room is made.
        self.relocation.make_room(&mut self.writer)?;
        self.writer.prepare()?;
        match change {
            Change::Append(entries) => self.append(log, entries)?,
            Change::Repair(entries) => self.repair(log, entries)?,
            Change::Discard(from) => self.discard(log, *from)?,
            Change::Vote(vote) => {
                let metadata = self.writer.metadata(log);
                (metadata.vote, metadata.seeded_by) = (*vote, None);
            }
            Change::SeededBy(boot_id) => self.writer.metadata(log).seeded_by = Some(*boot_id),
            Change::Commit(index) => {
                let metadata = self.writer.metadata_for_hint(log).expect("only a log has commits");
                assert!(
                    *index <= metadata.last_index(),
                    "commit {index} is beyond the log of {log}"
                );
                metadata.commit = metadata.commit.max(*index);
            }
            Change::Flush => _ = self.writer.metadata(log),
            Change::Truncate(checkpoint) => self.truncate(log, checkpoint),
            Change::CheckpointPart { position, offset, bytes } => {
                self.put_part(log, *position, *offset, bytes)?;
            }
            Change::Reset(checkpoint) => self.reset(log, checkpoint, false)?,
            Change::Prove => {
                // The replica may count as complete only because of the checkpoint that it copied.
                self.finish_checkpoint(log)?;
                let metadata = self.writer.metadata(log);
                metadata.complete = true;
                metadata.proven = true;
                metadata.clean_stop = None;
            }
            Change::Doubt => {
                let metadata = self.writer.metadata(log);
                metadata.complete = false;
                metadata.proven = false;
                metadata.clean_stop = None;
            }
            Change::Dismiss(position) => {
                let metadata = self.writer.metadata(log);
                metadata.dismissed_at = metadata.dismissed_at.max(*position);
            }
            Change::Register(broker, registration) => {
                self.writer.metadata(log).registry.raise(*broker, *registration);
            }
            Change::Identify(own) => {
                let metadata = self.writer.metadata(log);
                (metadata.own_disk, metadata.clean_stop) = (*own, None);
                // A seed that was not granted still has the mark with which it was written.
                metadata.proven = false;
            }
            Change::Reserve(bytes) => self.asked = self.asked.max(*bytes),
            Change::KeepRoom(bytes) => self.kept_room = *bytes,
            Change::Provenance(provenance) => self.writer.set_provenance(*provenance),
            Change::Upgrade(version) => self.writer.upgrade(*version),
            Change::Remove => {
                self.drop_parts(log);
                self.abandon_checkpoint(log);
                self.growing.remove(&log);
                self.writer.remove_metadata(log);
            }
        }
        Ok(())
    }

    fn append(&mut self, log: LogId, entries: &[Entry]) -> Result<(), LogError> {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return Ok(()) };
        self.discard(log, first)?;
        entries.iter().try_for_each(|entry| self.append_entry(log, entry))
    }

    /// Drops whatever entries there are from `from` on.
    fn discard(&mut self, log: LogId, from: LogIndex) -> Result<(), LogError> {
        let Some(metadata) =
            self.started_metadata(log).filter(|metadata| from <= metadata.last_index())
        else {
            return Ok(());
        };
        assert!(from > metadata.commit, "entry {from} of {log} is committed, and is never dropped");
        self.drop_from(log, from)
    }

    fn append_entry(&mut self, log: LogId, entry: &Entry) -> Result<(), LogError> {
        let index = entry.position.index;
        if self.started_metadata(log).is_none_or(|metadata| metadata.last_index().next() != index) {
            return Err(LogError::Gap { log, index });
        }
        self.leave_room_for_checkpoints(entry.data.len())?;

        let growing = self.growing.get(&log).copied();
        let mut growing = growing.unwrap_or_else(|| GrowingStream::new(self.writer.new_stream()));
        self.put_entry(&mut growing, entry)?;
        self.growing.insert(log, growing);
        let GrowingStream { stream, end, .. } = growing;
        if self.writer.replicas()[&log].outline.grows_with(entry) {
            let is_kept_whole = entry.kind == EntryKind::Membership;
            self.writer.prepare_for(if is_kept_whole { entry.data.len() } else { 0 })?;
            self.writer.metadata(log).outline.push(entry);
        }
        let live_ranges = self.writer.live_ranges(log);
        match live_ranges.last_mut() {
            Some(live_range) if live_range.stream == stream => {
                live_range.offsets.end = end;
                live_range.last = index;
            }
            _ => live_ranges.push(LiveRange { stream, offsets: 0..end, first: index, last: index }),
        }
        Ok(())
    }

    fn put_entry(&mut self, to: &mut GrowingStream, entry: &Entry) -> Result<(), LogError> {
        let (stream, index, offset) = (to.stream, entry.position.index, to.end);
        let header = entry::header(self.writer.volume.secret(), stream, entry);
        self.writer.put(stream, offset, &header)?;
        let data_at = offset + entry::HEADER as u64;
        if entry.data.len() <= self.slice_bytes() {
            self.require_reserve()?;
            self.writer.put_data_of(stream, data_at, entry)?;
            self.require_reserve()?;
        } else {
            self.put_data(stream, data_at, &entry.data)?;
        }
        to.end = data_at + entry.data.len() as u64;
        if offset - to.last_indexed >= self.writer.volume.index_interval() {
            self.writer
                .volume
                .segment_map()
                .add_index_entry(stream, SparseIndexEntry { index, offset });
            to.last_indexed = offset;
        }
        Ok(())
    }

    /// Puts an entry's data a slice at a time, so that even the largest leaves the reserve whole.
    /// Returns the offset at which it ends.
    fn put_data(
        &mut self,
        stream: StreamId,
        mut offset: u64,
        data: &[u8],
    ) -> Result<u64, LogError> {
        self.require_reserve()?;
        for slice in data.chunks(self.slice_bytes()) {
            self.writer.put(stream, offset, slice)?;
            offset += slice.len() as u64;
            self.require_reserve()?;
        }
        Ok(offset)
    }

    fn require_reserve(&mut self) -> Result<(), LogError> {
        let mut waits = 0;
        while !self.relocation.make_room(&mut self.writer)? {
            // The disk may read again what it could not.
            self.writer.volume.segment_map().retry_now();
            if !self.relocation.make_room(&mut self.writer)?
                && !self.writer.wait_to_grow()?
                && !self.writer.wait_for_reads(&mut waits)?
            {
                return Err(self.writer.out_of_space());
            }
        }
        Ok(())
    }

    /// Drops the entries from `from` on, which is after the checkpoint.
    fn drop_from(&mut self, log: LogId, from: LogIndex) -> Result<(), LogError> {
        // Where an entry begins has to be read from the disk.
        self.writer.flush()?;
        self.growing.remove(&log);
        let last_kept = LogIndex(from.0 - 1);
        let metadata = self.writer.metadata(log);
        metadata.outline.drop_from(from);
        let base = metadata.base.index;
        let live_ranges = std::mem::take(&mut metadata.live_ranges);
        for mut live_range in live_ranges {
            if live_range.first >= from || last_kept == base {
                self.writer.discard(&live_range);
                continue;
            }
            if live_range.last >= from {
                // If damage hides the place, some bytes of dropped entries stay. They do no harm.
                live_range.offsets.end = match self.reader().locate(&live_range, from) {
                    Ok(offset) => offset,
                    Err(hidden) => hidden.unwrap_or(live_range.offsets.clone()).end,
                };
                live_range.last = last_kept;
                self.writer.keep_only(live_range.stream, live_range.offsets.clone());
            }
            self.writer.metadata(log).live_ranges.push(live_range);
        }
        Ok(())
    }

    /// The metadata of a replica that has a log, and not just a vote.
    fn started_metadata(&self, log: LogId) -> Option<&ReplicaMetadata> {
        self.writer.replicas().get(&log).filter(|metadata| metadata.checkpoint.is_some())
    }

    /// The most to put before looking at the reserve again.
    fn slice_bytes(&self) -> usize {
        self.writer.volume.segment_size() / 4
    }
}
