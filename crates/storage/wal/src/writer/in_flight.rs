//! The writes that have been begun, and do not count yet (journal/writes-in-flight.md).
//!
//! Any thread may make one, so several can be at the disk together, and they land in any order.
//!
//! Invariant: a write counts, in the mark and in the segment map, only once it and every write before it
//! are durable. The writes in flight lie in one segment, and the first of a segment is in flight alone.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use weir_types::{ClusterVersion, LogId};

use super::SegmentWriter;
use super::draft::WriteDraft;
use crate::error::is_out_of_space;
use crate::format::frame::{MOST_IN_FLIGHT, SegmentId, StreamId};
use crate::format::live_range::LiveRange;
use crate::format::manifest::ReplicaMetadata;
use crate::format::mark::Mark;
use crate::{DiskFile, LogError, mark};

/// A write that has its place in the log, and has yet to go to the disk.
#[must_use]
#[derive(Clone)]
pub struct BegunWrite(Arc<Mutex<Option<Transfer>>>);

struct Transfer {
    draft: WriteDraft,
    file: Arc<dyn DiskFile>,
    at: u64,
    outcome: Option<io::Result<()>>,
}

/// A write, and all that is to take effect with it.
pub(super) struct WriteInFlight {
    pub write: BegunWrite,
    pub segment: SegmentId,
    pub version: ClusterVersion,
    /// The next need not wait for it.
    pub may_be_overlapped: bool,
    pub mark: Mark,
    pub trims: Vec<(StreamId, Range<u64>)>,
    pub published: Vec<(LogId, Published)>,
}

/// What a write changes of a replica's metadata.
pub(super) enum Published {
    LiveRanges(Vec<LiveRange>),
    Metadata(Box<ReplicaMetadata>),
    Removal,
}

impl BegunWrite {
    pub(super) fn new(draft: WriteDraft, file: Arc<dyn DiskFile>, at: u64) -> Self {
        Self(Arc::new(Mutex::new(Some(Transfer { draft, file, at, outcome: None }))))
    }

    /// Sends it to the disk, unless another thread has, and waits for the answer. That goes to the log.
    pub fn make(&self) {
        if let Some(Transfer { draft, file, at, outcome }) = &mut *self.lock() {
            outcome.get_or_insert_with(|| draft.write_to(&**file, *at));
        }
    }

    fn is_made(&self) -> bool {
        self.0.try_lock().is_ok_and(|it| it.as_ref().is_some_and(|it| it.outcome.is_some()))
    }

    fn lock(&self) -> MutexGuard<'_, Option<Transfer>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl SegmentWriter {
    /// Whether the next write could begin before those in flight have ended.
    pub fn may_overlap(&self) -> bool {
        self.in_flight.len() < MOST_IN_FLIGHT
            && self.in_flight.back().is_none_or(|last| last.may_be_overlapped)
    }

    pub fn begun_writes(&self) -> u64 {
        self.number.count
    }

    pub fn durable_writes(&self) -> u64 {
        self.number.count - self.in_flight.len() as u64
    }

    /// Lets the writes count that have been made, up to the first that has not.
    pub fn finish_made_writes(&mut self) -> Result<(), LogError> {
        while let Some(first) = self.in_flight.pop_front_if(|first| first.write.is_made()) {
            self.finish(first)?;
        }
        Ok(())
    }

    pub fn finish_all_writes(&mut self) -> Result<(), LogError> {
        while let Some(first) = self.in_flight.pop_front() {
            first.write.make();
            self.finish(first)?;
        }
        Ok(())
    }

    pub(super) fn make_all_writes(&self) {
        self.in_flight.iter().for_each(|it| it.write.make());
    }

    fn finish(&mut self, made: WriteInFlight) -> Result<(), LogError> {
        let WriteInFlight { write, segment, version, mark, trims, published, .. } = made;
        let transfer = write.lock().take().expect("a write is finished once");
        let mut draft = self.repeat_until_there_is_space(segment, transfer)?;
        self.make_sure_of(segment)?;
        mark::store(&*self.disk, self.volume.identity.broker, version, mark, self.stop)?;
        self.durable_version = version;

        let mut segment_map = self.volume.segment_map();
        draft.drain().for_each(|frame| segment_map.place(segment, &frame));
        self.spare_drafts.push(draft);
        trims.into_iter().for_each(|(stream, kept)| segment_map.keep_only(stream, kept));
        segment_map.release_what_is_made_good();
        let replicas = &mut segment_map.replicas;
        for (log, published) in published {
            match published {
                Published::LiveRanges(now) => {
                    replicas.entry(log).and_modify(|before| before.live_ranges = now);
                }
                Published::Metadata(now) => drop(replicas.insert(log, *now)),
                Published::Removal => drop(replicas.remove(&log)),
            }
        }
        Ok(())
    }

    /// A file system that copies on write needs free space even within a file. Nothing counts on this write
    /// yet, so it is safe to make the whole of it again, or to leave it torn.
    fn repeat_until_there_is_space(
        &self,
        segment: SegmentId,
        Transfer { draft, at, outcome, .. }: Transfer,
    ) -> Result<WriteDraft, LogError> {
        let (mut outcome, mut has_waited) = (outcome.expect("it has been made"), false);
        while let Err(source) = outcome {
            if !is_out_of_space(&source) {
                return Err(mark::sync_failed(&*self.disk, self.volume.identity.broker, source));
            }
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
            // The file may have been put back since, after a deletion.
            outcome = draft.write_to(&*self.file(segment)?, at);
        }
        Ok(draft)
    }
}
