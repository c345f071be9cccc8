//! Takes a draft to the disk: here and now, or on another thread while the next draft is filled.
//!
//! Filling a draft takes about as long as a quick disk takes to write it. So a long run of changes is
//! made several writes, and each is filled while the one before it is *under way*.
//!
//! Invariants: at most one write is under way. Until it has landed, the mark and the segment map know as
//! little of it as of a draft.

use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use bytes::Bytes;

use super::SegmentWriter;
use super::draft::WriteDraft;
use crate::error::is_out_of_space;
use crate::format::frame::{SegmentId, StreamId};
use crate::format::manifest::{Manifest, WriteName};
use crate::{DiskFile, LogError, mark};

/// A closed draft, and all that becomes true once it is durable.
pub(super) struct Write {
    draft: WriteDraft,
    file: Arc<dyn DiskFile>,
    segment: SegmentId,
    at: usize,
    name: WriteName,
    manifest: Manifest,
    encoded_manifest: Bytes,
    trims: Vec<(StreamId, Range<u64>)>,
}

/// Brings the write back, with what the disk said.
pub(super) type UnderWay = mpsc::Receiver<(Write, io::Result<()>)>;

impl Write {
    fn make(&self) -> io::Result<()> {
        self.file.write_at(self.at as u64, self.draft.blocks())
    }
}

impl SegmentWriter {
    /// Makes all that was put or changed durable, and advances the mark.
    pub fn flush(&mut self) -> Result<(), LogError> {
        if let Some(under_way) = self.under_way.take() {
            let (write, outcome) = under_way.recv().expect("a write always comes back");
            self.land(write, outcome)?;
        }
        if self.draft.is_empty() && !self.changed {
            return Ok(());
        }
        let write = self.close_draft()?;
        let outcome = write.make();
        self.land(write, outcome)
    }

    /// Starts to write the draft if the disk is idle, and if both that and the bytes that are `to_come`
    /// are worth a sync of their own. A `flush` must follow.
    pub fn write_ahead_of(&mut self, to_come: usize) -> Result<(), LogError> {
        if self.draft.len().min(to_come) < self.draft.capacity() / 4 {
            return Ok(());
        }
        if let Some(under_way) = &self.under_way {
            let Ok((write, outcome)) = under_way.try_recv() else { return Ok(()) };
            self.under_way = None;
            self.land(write, outcome)?;
        }
        let (write, (sender, under_way)) = (self.close_draft()?, mpsc::channel());
        self.under_way = Some(under_way);
        self.disk.in_background(Box::new(move || {
            let outcome = write.make();
            drop(sender.send((write, outcome)));
        }));
        Ok(())
    }

    /// Ends the draft with the manifest as it is now, and begins the next behind it.
    fn close_draft(&mut self) -> Result<Write, LogError> {
        if self.draft.is_empty() {
            self.measure_if_short_of(1);
            if self.room() == 0 {
                self.next_segment()?;
            }
            if self.room() == 0 {
                return Err(self.out_of_space());
            }
        }
        let segment = self.active.expect("there is room, so there is a segment");
        let file = self.file(segment)?;
        self.describe_segments(segment);
        let (manifest, encoded_manifest) = (self.manifest.clone(), self.manifest.encode());
        assert!(encoded_manifest.len() <= self.manifest_room, "the manifest has outgrown its room");
        self.manifest_bytes = self.manifest_bytes.max(encoded_manifest.len());

        let next_draft = self.spare_draft.take().expect("the write before has landed");
        let (mut draft, at) = (std::mem::replace(&mut self.draft, next_draft), self.at);
        let checksum =
            draft.close(self.volume.framing(segment), at, self.number, &encoded_manifest);
        self.at += draft.len();
        assert!(self.at <= self.volume.segment_size(), "a write fits its segment");

        let name = WriteName { boot_id: manifest.boot_id, number: self.number, checksum };
        self.measure(encoded_manifest.len());
        (self.manifest.previous, self.number) = (name, self.number.next());
        (self.changed, self.has_repeated) = (false, false);
        let trims = std::mem::take(&mut self.trims);
        Ok(Write { draft, file, segment, at, name, manifest, encoded_manifest, trims })
    }

    fn land(&mut self, write: Write, mut outcome: io::Result<()>) -> Result<(), LogError> {
        while let Err(source) = outcome {
            // A file system that copies on write needs free space even within a file. Nothing
            // counts on this write yet, so it is safe to make the whole of it again.
            if !(is_out_of_space(&source) && self.waits_for_space && self.disk.wait_for_space()) {
                return Err(mark::sync_failed(&*self.disk, self.volume.identity.broker, source));
            }
            outcome = write.make();
        }
        let Write { mut draft, segment, name, manifest, encoded_manifest, trims, .. } = write;
        mark::advance(&*self.disk, &self.volume.identity, name, &manifest, encoded_manifest)?;

        let mut segment_map = self.volume.segment_map();
        draft.drain().for_each(|frame| segment_map.place(segment, &frame));
        trims.into_iter().for_each(|(stream, kept)| segment_map.keep_only(stream, kept));
        segment_map.replicas = manifest.replicas;
        // The two change places unless the other has been begun, so a small load keeps just one warm.
        if self.draft.is_empty() {
            std::mem::swap(&mut self.draft, &mut draft);
        }
        self.spare_draft = Some(draft);
        Ok(())
    }
}
