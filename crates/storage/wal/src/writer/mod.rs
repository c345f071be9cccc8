//! Turns bytes of streams into durable writes, one segment after another.
//!
//! Invariants: a write begins only when the one before it is durable, and on a block of its own.
//! The segment map lets go of bytes only when a manifest that does not need them is durable. A
//! write can end anywhere, so the replicas' metadata must make sense whenever bytes are put.

mod deleted_files;
mod draft;
mod segments;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use weir_log::{CleanStop, Entry, Provenance};
use weir_types::{ClusterVersion, LogId};

use self::draft::{FRAME_OVERHEAD, WriteDraft};
use crate::error::is_out_of_space;
use crate::format::frame::{CHECKSUM, SegmentId, StreamId, WriteNumber};
use crate::format::live_range::LiveRange;
use crate::format::manifest::{Manifest, ReplicaMetadata, WriteName};
use crate::format::manifest_encoder::ManifestEncoder;
use crate::mark;
use crate::volume::Volume;
use crate::{Disk, DiskFile, LogError};

/// More than this takes several writes, each with a sync of its own.
pub const LARGEST_WRITE: usize = 4 << 20;
/// A smaller entry is copied. To lend it would waste over 1% of the disk's bandwidth on zeros.
const SMALLEST_LENT: usize = 200 << 10;
/// No single change adds this much to the manifest, but for the bytes of a membership.
pub const MANIFEST_GROWTH: usize = 128;
/// What a write itself can add to it, beside the bitmap: the names of the write before, and a spare.
pub const WRITE_GROWTH: usize = 48;
/// A write with less room than this for bytes is not worth its manifest.
const SMALLEST_FRAME: usize = 64;

/// Where a log that has just been opened goes on.
pub struct Resume {
    pub manifest: Manifest,
    pub number: WriteNumber,
    /// The segment being written, and the place in it. `None` if there is no write yet.
    pub end: Option<(SegmentId, usize)>,
}

pub struct SegmentWriter {
    pub disk: Arc<dyn Disk>,
    pub volume: Volume,
    manifest: Manifest,
    encoder: ManifestEncoder,
    /// The replicas whose metadata the segment map has yet to be given, and how that has changed.
    unpublished: Vec<(LogId, Touched)>,
    /// The room at the end of the draft that is kept for the manifest. It is never too little, also
    /// when the change that is under way has ended.
    manifest_room: usize,
    /// No change has begun since that was measured, so to measure again would gain nothing.
    is_measured: bool,
    /// Of the largest that was written.
    manifest_bytes: usize,
    /// The replicas' metadata differs from the disk in more than hints.
    changed: bool,
    /// The last write only repeated the manifest before it.
    pub has_repeated: bool,
    draft: WriteDraft,
    /// The part of each stream to keep, once the draft is durable.
    trims: Vec<(StreamId, Range<u64>)>,
    number: WriteNumber,
    streams_made: u32,
    active: Option<SegmentId>,
    /// The one before that, once this process has left one.
    previous: Option<SegmentId>,
    /// Where in the active segment the draft will go.
    at: usize,
    segment_limit: usize,
    /// The segments from this one on are being given up.
    pub segments_kept: usize,
    /// A free segment that is to be written over before the others.
    pub next_spare: Option<SegmentId>,
    /// Filler is going through more of those, and whatever is moved would leave a copy in each.
    pub is_filling: bool,
    /// It uses several times the segments that it needs, as a few live bytes pin each.
    pub has_spread: bool,
    /// The place of the last segment that was checked for having been deleted.
    last_looked_at: usize,
    /// As the file system last said.
    disk_free: u64,
    /// The disk refused the last segment, whatever it says is free. A quota on its user may do that.
    is_disk_full: bool,
    /// A log that cannot have a segment waits for one. At start it is better to say so and stop.
    pub waits_for_space: bool,
    /// Once the log is being closed.
    stop: Option<CleanStop>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Touched {
    LiveRanges,
    Anything,
}

impl SegmentWriter {
    pub fn new(
        disk: Arc<dyn Disk>,
        volume: Volume,
        segment_limit: usize,
        Resume { manifest, number, end }: Resume,
    ) -> Result<Self, LogError> {
        let draft = WriteDraft::new(volume.segment_size().min(LARGEST_WRITE))
            .map_err(|source| LogError::io("map memory for the log", disk.location(), source))?;
        let mut writer = Self {
            active: end.map(|(segment, _)| segment),
            at: end.map_or(volume.segment_size(), |(_, at)| at),
            disk_free: disk.free_bytes(),
            disk,
            volume,
            unpublished: manifest.replicas.keys().map(|&log| (log, Touched::Anything)).collect(),
            manifest,
            encoder: ManifestEncoder::default(),
            manifest_room: 0,
            is_measured: false,
            manifest_bytes: 0,
            changed: true,
            has_repeated: false,
            draft,
            trims: Vec::new(),
            number,
            streams_made: 0,
            segment_limit,
            segments_kept: usize::MAX,
            next_spare: None,
            is_filling: false,
            previous: None,
            has_spread: false,
            last_looked_at: 0,
            is_disk_full: false,
            waits_for_space: false,
            stop: None,
        };
        writer.measure(writer.manifest.encode().len());
        // What recovery found must be durable before the files that show it are mended.
        writer.flush()?;
        for segment in (0..writer.segment_count()).map(|place| SegmentId(place as u16)) {
            match writer.mend(segment) {
                // The disk filled while it was being made.
                Err(LogError::DiskFull { .. }) if writer.give_up_if_last_and_free(segment)? => {}
                mended => drop(mended?),
            }
        }
        Ok(writer)
    }

    pub fn replicas(&self) -> &BTreeMap<LogId, ReplicaMetadata> {
        &self.manifest.replicas
    }

    /// Comes before each change to a replica's metadata: keeps room for the manifest as the change
    /// will leave it.
    pub fn prepare(&mut self) -> Result<(), LogError> {
        self.prepare_for(0)
    }

    /// Likewise, for a change that also puts this many bytes of a membership into the metadata.
    pub fn prepare_for(&mut self, membership: usize) -> Result<(), LogError> {
        let growth = MANIFEST_GROWTH + membership;
        self.measure_if_short_of(growth);
        if !self.draft.is_empty() && self.room() < growth {
            self.flush()?;
        }
        self.manifest_room += growth;
        self.is_measured = false;
        Ok(())
    }

    /// For a change, which `prepare` must come before. Makes the metadata if there is none.
    pub fn metadata(&mut self, log: LogId) -> &mut ReplicaMetadata {
        self.changed = true;
        self.touch(log, Touched::Anything);
        self.manifest.replicas.entry(log).or_default()
    }

    /// Likewise, for the change that nearly every write makes. It is much cheaper.
    pub fn live_ranges(&mut self, log: LogId) -> &mut Vec<LiveRange> {
        self.changed = true;
        self.touch(log, Touched::LiveRanges);
        &mut self.manifest.replicas.get_mut(&log).expect("only a log has entries").live_ranges
    }

    /// A change through this goes to disk with the next write, but does not cause one.
    pub fn metadata_for_hint(&mut self, log: LogId) -> Option<&mut ReplicaMetadata> {
        self.touch(log, Touched::Anything);
        self.manifest.replicas.get_mut(&log)
    }

    fn touch(&mut self, log: LogId, touched: Touched) {
        match touched {
            Touched::LiveRanges => self.encoder.forget_live_ranges(log),
            Touched::Anything => self.encoder.forget(log),
        }
        if self.unpublished.last() != Some(&(log, touched)) {
            self.unpublished.push((log, touched));
        }
    }

    /// Returns the logs that it proved. This mark and every later one name the proof for them instead.
    pub fn give_up_mark(&mut self, stop: CleanStop) -> Result<Vec<LogId>, LogError> {
        let (broker, version) = (self.volume.identity.broker, self.manifest.cluster_version);
        self.stop = Some(stop);
        mark::give_way(&*self.disk, broker, version, stop)?;
        Ok(self.manifest.replicas.iter().filter(|(_, it)| it.proven).map(|(&log, _)| log).collect())
    }

    /// Call after the last write. The stop is a clean one even if this fails.
    pub fn note_last_stop(&self) {
        let Manifest { cluster_version, previous, .. } = self.manifest;
        let mark = mark::of_write(
            &self.volume.identity,
            previous,
            &self.manifest,
            Default::default(),
            None,
        );
        if cluster_version >= ClusterVersion::SIXTH
            && let Err(error) = crate::last_stop::note(&*self.disk, cluster_version, &mark)
        {
            tracing::warn!(%error, "could not note where the log ends");
        }
    }

    pub fn upgrade(&mut self, version: ClusterVersion) {
        self.changed = true;
        self.manifest.cluster_version = self.manifest.cluster_version.max(version);
    }

    pub fn set_provenance(&mut self, provenance: Provenance) {
        self.changed = true;
        self.manifest.provenance = provenance;
    }

    pub fn remove_metadata(&mut self, log: LogId) {
        self.changed = true;
        self.touch(log, Touched::Anything);
        self.manifest.lacked.remove(&log);
        let metadata = self.manifest.replicas.remove(&log).unwrap_or_default();
        metadata.all_live_ranges().for_each(|live_range| self.discard(live_range));
    }

    /// Nothing that is put in this one is ever live.
    fn dead_stream(&mut self) -> StreamId {
        self.streams_made += 1;
        StreamId { start: self.number.start, count: self.streams_made }
    }

    pub fn new_stream(&mut self) -> StreamId {
        let stream = self.dead_stream();
        self.volume.segment_map().add_stream(stream, 0..u64::MAX);
        stream
    }

    /// The rest of the stream is let go of once the next write is durable.
    pub fn keep_only(&mut self, stream: StreamId, kept: Range<u64>) {
        self.changed = true;
        self.trims.push((stream, kept));
    }

    pub fn discard(&mut self, live_range: &LiveRange) {
        self.keep_only(live_range.stream, 0..0);
    }

    /// Adds bytes to the draft, and writes it whenever it is full.
    pub fn put(&mut self, id: StreamId, mut offset: u64, mut bytes: &[u8]) -> Result<(), LogError> {
        while !bytes.is_empty() {
            self.measure_if_short_of(bytes.len().max(SMALLEST_FRAME));
            if self.room() < SMALLEST_FRAME {
                self.flush()?;
            }
            if self.room() < SMALLEST_FRAME {
                self.next_segment()?;
            }
            let (now, later) = bytes.split_at(bytes.len().min(self.room()));
            if now.is_empty() {
                return Err(self.out_of_space());
            }
            self.draft.push(id, offset, now);
            offset += now.len() as u64;
            bytes = later;
        }
        Ok(())
    }

    /// Like `put`, but the entry's data is not read for its checksum if it fits in the write, nor copied if it is large.
    pub fn put_data_of(
        &mut self,
        id: StreamId,
        offset: u64,
        entry: &Entry,
    ) -> Result<(), LogError> {
        let block = self.volume.block;
        let needed = entry.data.len() + block + FRAME_OVERHEAD;
        if entry.data.len() >= SMALLEST_LENT {
            // A large write ends a little early, so that the entry need not be cut in two.
            if self.draft.len() > LARGEST_WRITE / 2 && self.room() < needed {
                self.flush()?;
            }
            if self.room() >= needed {
                self.draft.lend((id, offset), entry, self.disk.first_aligned(&entry.data), block);
                return Ok(());
            }
        }
        let number = self.number;
        self.put(id, offset, &entry.data)?;
        if self.number == number {
            self.draft.note_checksum(&entry.data, entry.checksum);
        }
        Ok(())
    }

    pub fn unwritten(&self) -> usize {
        self.draft.len()
    }

    /// Makes all that was put or changed durable, and advances the mark.
    pub fn flush(&mut self) -> Result<(), LogError> {
        if self.draft.is_empty() && !self.changed {
            return Ok(());
        }
        if self.draft.is_empty() {
            self.measure_if_short_of(1);
            if self.room() == 0 {
                self.next_segment()?;
            }
            if self.room() == 0 {
                return Err(self.out_of_space());
            }
        }
        let active = self.active.expect("there is room, so there is a segment");
        let file = self.file(active)?;
        self.describe_segments(active);
        let framing = self.volume.framing(active);
        let manifest = self.encoder.encode(&self.manifest);
        assert!(manifest.len() <= self.manifest_room, "the manifest has outgrown its room");
        self.manifest_bytes = self.manifest_bytes.max(manifest.len());
        let checksum = self.draft.close(framing, self.at, self.number, &manifest);
        assert!(
            self.at + self.draft.len() <= self.volume.segment_size(),
            "a write fits its segment"
        );
        self.write_draft(&*file)?;
        self.at += self.draft.len();
        self.make_sure_of(active)?;

        let name = WriteName { boot_id: self.manifest.boot_id, number: self.number, checksum };
        self.measure(manifest.len());
        let Manifest { lacked, replicas, .. } = &mut self.manifest;
        lacked.retain(|log, _| !replicas.get(log).is_some_and(|it| it.complete));
        mark::advance(
            &*self.disk,
            &self.volume.identity,
            name,
            &self.manifest,
            manifest,
            self.stop,
        )?;
        self.manifest.previous = name;
        self.number = self.number.next();
        self.changed = false;
        self.has_repeated = false;
        self.publish(active);
        Ok(())
    }

    fn write_draft(&mut self, file: &dyn DiskFile) -> Result<(), LogError> {
        let mut has_waited = false;
        while let Err(source) = self.draft.write_to(file, self.at as u64) {
            if !is_out_of_space(&source) {
                return Err(mark::sync_failed(&*self.disk, self.volume.identity.broker, source));
            }
            // A file system that copies on write needs free space even within a file. Nothing
            // counts on this write yet, so it is safe to make the whole of it again, or to leave it torn.
            let dir = self.disk.location();
            if !std::mem::replace(&mut has_waited, true) {
                tracing::warn!(
                    dir,
                    "a write waits for space; free some, but delete no file of the log"
                );
            }
            if !self.disk.wait_for_space() {
                return Err(LogError::DiskFull { dir: dir.to_owned() });
            }
        }
        Ok(())
    }

    /// Shows readers the write that has just become durable.
    fn publish(&mut self, active: SegmentId) {
        let mut segment_map = self.volume.segment_map();
        self.draft.drain().for_each(|frame| segment_map.place(active, &frame));
        self.trims.drain(..).for_each(|(stream, kept)| segment_map.keep_only(stream, kept));
        segment_map.release_what_is_made_good();
        for (log, touched) in self.unpublished.drain(..) {
            match (self.manifest.replicas.get(&log), segment_map.replicas.get_mut(&log)) {
                (Some(now), Some(before)) if touched == Touched::LiveRanges => {
                    before.live_ranges.clone_from(&now.live_ranges);
                }
                (Some(now), _) => drop(segment_map.replicas.insert(log, now.clone())),
                (None, _) => drop(segment_map.replicas.remove(&log)),
            }
        }
    }

    pub fn repeat_manifest(&mut self) -> Result<(), LogError> {
        self.flush()?;
        self.changed = true;
        self.flush()?;
        self.has_repeated = true;
        Ok(())
    }

    /// Sets the room from the length of the manifest as it is now.
    fn measure(&mut self, len: usize) {
        let bitmap = self.segment_limit.max(self.segment_count()).div_ceil(8);
        self.manifest_room = len + bitmap + WRITE_GROWTH + MANIFEST_GROWTH;
        self.is_measured = true;
    }

    /// Each change takes room for the most that it could add, and adds next to nothing. Only toward
    /// the end of a write is it worth encoding the manifest to get the difference back.
    fn measure_if_short_of(&mut self, bytes: usize) {
        if !self.is_measured && self.room() < bytes {
            let before = self.manifest_room;
            self.measure(self.manifest.encode().len());
            self.manifest_room = self.manifest_room.min(before);
        }
    }

    /// The most that the next write may be.
    fn write_limit(&self) -> usize {
        (self.volume.segment_size() - self.at).min(self.draft.capacity())
    }

    /// How many more bytes the draft can take.
    fn room(&self) -> usize {
        let taken = self.draft.len() + self.manifest_room + 2 * FRAME_OVERHEAD + CHECKSUM;
        self.write_limit().saturating_sub(taken)
    }

    pub fn out_of_space(&self) -> LogError {
        let dir = self.disk.location().to_owned();
        if self.volume.segment_map().out_of_use() > 0 {
            return LogError::Unreadable { dir };
        }
        let below_capacity = self.segment_count() < self.segment_limit;
        if below_capacity { LogError::DiskFull { dir } } else { LogError::OverCapacity { dir } }
    }

    pub fn io_error(&self, action: &'static str, source: std::io::Error) -> LogError {
        LogError::io(action, self.disk.location(), source)
    }
}
