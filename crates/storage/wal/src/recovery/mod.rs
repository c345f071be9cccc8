//! Works out at start what the disk holds, and how far each replica may trust it.
//!
//! Invariant: every entry has passed its checksum or is reported as damaged, and none is dropped. A
//! replica that is known to have lost writes, and so cannot say what it lacks, is `Incomplete`.

mod identity;
mod last_write;
mod scan;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use weir_log::{Checkpoint, Damage, Provenance, Recovered, Standing};
use weir_types::format::decode;
use weir_types::{BrokerId, ClusterVersion, LogId};

use self::scan::{NewestWrite, WrittenSegment};
use self::survey::Survey;
use crate::format::entry;
use crate::format::frame::{SegmentId, StreamId, WriteNumber};
use crate::format::identity::DiskIdentity;
use crate::format::manifest::{Manifest, ReplicaMetadata};
use crate::format::mark::Mark;
use crate::volume::Volume;
use crate::writer::Resume;
use crate::{Disk, LogConfig, LogError, last_stop, mark};

type Surveys = BTreeMap<StreamId, Survey>;

pub struct Recovery {
    pub volume: Volume,
    pub resume: Resume,
    pub replicas: BTreeMap<LogId, Recovered>,
    /// The mark shows that nothing after the newest whole write was durable.
    is_marked: bool,
    broken: Vec<WriteNumber>,
}

impl Recovery {
    /// Without the mark, a last write that was torn looks like one that was durable and is damaged.
    pub fn may_lack_its_end(&self) -> bool {
        let is_bad = |(segment, at)| last_write::is_unreadable(&self.volume, segment, at);
        self.replicas.values().any(|it| it.standing == Standing::Incomplete)
            || (!self.is_marked && (!self.broken.is_empty() || self.resume.end.is_some_and(is_bad)))
    }
}

pub fn recover(disk: &dyn Disk, config: &LogConfig) -> Result<Recovery, LogError> {
    let unreadable = |source| LogError::io("read the log", disk.location(), source);
    let volume = Volume::new(DiskIdentity::establish(disk, config)?, disk.block_size());
    volume.segment_map().memory = config.memory.segment_map;
    let full_size = open_segments(disk, config.broker, &volume)?;
    let written = WrittenSegment::all(&volume).map_err(unreadable)?;
    let (newest, broken) = scan::newest(disk, &volume, &written)?;
    let last_stop = last_stop::read(disk, &volume.identity)?;

    let starts = broken.iter().chain(newest.iter().map(|newest| &newest.name.number));
    // So that the last stop is behind every later write, even if the log has lost a whole start.
    let starts = starts.chain(last_stop.iter().map(|it| &it.write.number));
    let start = starts.map(|number| number.start).max().unwrap_or(0).saturating_add(1);
    let number = WriteNumber { start, count: 0 };
    let mut replicas = BTreeMap::new();
    let Some(mut newest) = newest else {
        volume.segment_map().note_what_was_not_found(|_| false);
        let manifest = Manifest { boot_id: config.boot_id, ..Manifest::default() };
        let resume = Resume { manifest, number, end: None };
        return Ok(Recovery { volume, resume, replicas, is_marked: false, broken });
    };

    let refuse_if_too_new = |manifest: &Manifest| {
        let (found, knows) = (manifest.cluster_version, config.knows);
        if found > knows {
            return Err(LogError::TooNew { dir: disk.location().to_owned(), found, knows });
        }
        Ok(())
    };
    refuse_if_too_new(&newest.manifest)?;

    let mark = Mark::load(disk, config.broker)?;
    let bears = |mark: &Mark| mark.bears_on(&volume.identity, newest.name, &newest.manifest);
    let mark = mark.filter(bears);
    let is_marked = mark.as_ref().is_some_and(|mark| is_level_with(mark, &newest));
    if let Some(mark) = mark {
        let damaged = last_write::damaged(&volume, &written, &newest, &mark);
        newest = damaged.map_err(unreadable)?.unwrap_or(newest);
        refuse_if_too_new(&newest.manifest)?;
        hold_against(&mark, &mut newest, disk, &volume.identity)?;
    } else if may_have_lost_writes(&volume, &newest, &broken, &full_size) {
        tracing::warn!(dir = disk.location(), "the end of the log is damaged");
        newest.manifest.replicas.values_mut().for_each(|metadata| metadata.complete = false);
    } else if let Some(mark) = last_stop.filter(|it| it.write.number > newest.name.number) {
        tracing::warn!(dir = disk.location(), "the log ends before its last clean stop");
        doubt_what_differs(&mark, &mut newest.manifest);
    }

    let mut surveys =
        survey(&volume, &written, &newest, config.memory.newest_entries).map_err(unreadable)?;
    let Manifest { cluster_version, provenance, .. } = newest.manifest;
    let claimant = Some(*newest.manifest.claimant.get_or_insert(config.boot_id));
    newest.manifest.replicas.retain(|&log, metadata| {
        let Some(found) = describe(log, metadata, cluster_version, provenance, &mut surveys) else {
            return false;
        };
        replicas.insert(log, Recovered { claimant: found.clean_stop.and(claimant), ..found });
        true
    });
    let manifest = Manifest { boot_id: config.boot_id, previous: newest.name, ..newest.manifest };
    let resume = Resume { manifest, number, end: Some((newest.segment, newest.end)) };
    Ok(Recovery { volume, resume, replicas, is_marked, broken })
}

/// The disk is level with the mark, or one write ahead of it: the process merely ended.
fn is_level_with(mark: &Mark, newest: &NewestWrite) -> bool {
    [newest.name, newest.manifest.previous].contains(&mark.write)
}

/// Holds the newest write against the mark, and notes in each replica's metadata what that shows
/// (I12).
fn hold_against(
    mark: &Mark,
    newest: &mut NewestWrite,
    disk: &dyn Disk,
    identity: &DiskIdentity,
) -> Result<(), LogError> {
    if is_level_with(mark, newest) {
        newest.manifest.claimant = mark.claimant;
        // The stop's last write may never have landed. A later boot's write says for itself.
        let stop = mark.clean_stop.filter(|stop| stop.boot_id == newest.name.boot_id);
        for (&log, metadata) in &mut newest.manifest.replicas {
            metadata.proven = mark.proves(log);
            metadata.clean_stop = stop.filter(|_| mark.has_stopped(log)).or(metadata.clean_stop);
        }
        // One that the mark proves was given up by the last write, and not by a rollback.
        newest.manifest.lacked = mark.lacked_by(&newest.manifest);
        newest.manifest.lacked.retain(|&log, _| !mark.proves(log));
        // Or one more crash could leave the disk two writes ahead of the mark.
        mark::advance(disk, identity, newest.name, &newest.manifest, newest.manifest.encode(), stop)
    } else {
        tracing::warn!(dir = disk.location(), "the log is not as this machine last left it");
        doubt_what_differs(mark, &mut newest.manifest);
        Ok(())
    }
}

/// For a disk that lacks the write which the mark names.
fn doubt_what_differs(mark: &Mark, manifest: &mut Manifest) {
    for (&log, metadata) in &mut manifest.replicas {
        metadata.complete &= mark.agrees_with(log, metadata);
    }
    manifest.lacked = mark.lacked_by(manifest);
}

/// Gives the segment map a place for every segment up to the last. Returns those that are not
/// short.
fn open_segments(
    disk: &dyn Disk,
    broker: BrokerId,
    volume: &Volume,
) -> Result<BTreeSet<SegmentId>, LogError> {
    let failed = |source| LogError::io("open a segment", disk.location(), source);
    let open = |id: SegmentId| {
        let file = disk.open(&id.file_name()).map_err(failed)?;
        // The last process may have died with a write in the page cache only.
        file.sync().map_err(|source| mark::sync_failed(disk, broker, source))?;
        Ok::<_, LogError>(file)
    };
    let names = disk.list().map_err(failed)?;
    let mut present: BTreeSet<_> =
        names.iter().filter_map(|name| SegmentId::from_file_name(name)).collect();
    let mut full_size = BTreeSet::new();
    // An empty one at the end was being made, and the log may have shrunk away from it since. To
    // mend it, or the gap before it, would need space that the disk may not have.
    let last = loop {
        let Some(&last) = present.last() else { return Ok(full_size) };
        if open(last)?.size().map_err(failed)? > 0 {
            break last;
        }
        present.pop_last();
    };
    for id in (0..=last.0).map(SegmentId) {
        let file = present.contains(&id).then(|| open(id)).transpose()?;
        if let Some(file) = &file
            && file.size().map_err(failed)? >= volume.segment_size() as u64
        {
            full_size.insert(id);
        }
        volume.segment_map().add_segment(file);
    }
    Ok(full_size)
}

/// With no mark to say so: is there a sign that the newest whole write was not the last durable
/// one?
fn may_have_lost_writes(
    volume: &Volume,
    newest: &NewestWrite,
    broken: &[WriteNumber],
    full_size: &BTreeSet<SegmentId>,
) -> bool {
    // Only the very next write can be torn, or the first of a later start.
    let not_torn = |number: &WriteNumber| *number != newest.name.number.next() && number.count > 0;
    let moved_on_to = newest.manifest.spare.filter(|_| newest.end > volume.segment_size() / 2);
    // One bad sector hides no more than a torn write does, but two can hide a write and its successor.
    let next = [(newest.segment, newest.end)].into_iter().chain(moved_on_to.map(|it| (it, 0)));
    let blocks = next.flat_map(|(segment, at)| [(segment, at), (segment, at + volume.block)]);
    let unreadable = blocks.filter(|&(it, at)| last_write::is_unreadable(volume, it, at)).count();
    broken.iter().any(not_torn)
        || !full_size.contains(&newest.segment)
        || moved_on_to.is_some_and(|spare| !full_size.contains(&spare))
        || unreadable >= 2
}

/// Fills the segment map, and checks every stream that the manifest names.
fn survey(
    volume: &Volume,
    written: &[WrittenSegment],
    newest: &NewestWrite,
    memory: u64,
) -> io::Result<Surveys> {
    let (mut surveys, replicas) = (Surveys::new(), &newest.manifest.replicas);
    let shards = replicas.keys().filter(|&&log| log != LogId::Catalog).count() as u64;
    for (&log, metadata) in replicas {
        for live_range in metadata.all_live_ranges() {
            volume.segment_map().add_stream(live_range.stream, live_range.offsets.clone());
        }
        if let Some(checkpoint) = &metadata.checkpoint {
            surveys.insert(checkpoint.stream, Survey::of_checkpoint(volume, checkpoint));
        }
        let mut to_keep = if log == LogId::Catalog { 0 } else { memory / shards };
        for live_range in metadata.live_ranges.iter().rev() {
            let survey =
                Survey::of_entries(volume, live_range, metadata.base.index.next(), to_keep);
            surveys.insert(live_range.stream, survey);
            to_keep = to_keep.saturating_sub(live_range.bytes());
        }
    }
    let (mut doubtful, mut last_of_start) = (Vec::new(), BTreeMap::new());
    for segment in written.iter().filter(|segment| newest.manifest.uses(segment.id)) {
        let (bytes, writes) = segment.read(volume)?;
        for write in writes.iter().filter(|write| write.number <= newest.name.number) {
            last_of_start.insert(write.number.start, write.number);
            for frame in &write.frames {
                let Some(survey) = surveys.get_mut(&frame.stream) else { continue };
                if write.whole.is_some() {
                    survey.offer(volume, frame, &bytes[frame.payload()]);
                    volume.segment_map().place(segment.id, frame);
                } else {
                    doubtful.push((write.number, write.has_manifest, segment.id, *frame));
                }
            }
        }
    }
    // A frame of a damaged write may well be intact, but any other copy is better. Of two such
    // frames, the later may be the repair of the earlier, unless it is torn. Only the last write of
    // a start can be.
    doubtful.sort_by_key(|&(number, has_manifest, ..)| {
        has_manifest || number < last_of_start[&number.start]
    });
    for (.., segment, frame) in doubtful.iter().rev() {
        volume.segment_map().place_where_missing(*segment, frame);
    }
    volume.segment_map().note_what_was_not_found(|id| newest.manifest.uses(id));
    surveys.values_mut().try_for_each(|survey| survey.finish(volume))?;
    Ok(surveys)
}

/// `None` if the replica has only a vote, and no log.
fn describe(
    log: LogId,
    metadata: &mut ReplicaMetadata,
    cluster_version: ClusterVersion,
    provenance: Provenance,
    surveys: &mut Surveys,
) -> Option<Recovered> {
    let live_range = metadata.checkpoint.as_ref()?;
    // An empty state, such as a tombstone's, cannot be lost.
    let empty = (live_range.offsets.end == entry::HEADER as u64).then(Bytes::new);
    let state = surveys.remove(&live_range.stream)?.kept.pop().map(|entry| entry.data).or(empty);
    let mut damage = Damage { checkpoint: state.is_none(), entries: Vec::new() };
    let membership = decode(&metadata.outline.first_membership).ok()?;
    let checkpoint =
        Checkpoint { position: metadata.base, membership, state: state.unwrap_or_default() };

    let (mut footprints, mut newest_entries) = (Vec::new(), Vec::new());
    for survey in
        metadata.live_ranges.iter().filter_map(|live_range| surveys.remove(&live_range.stream))
    {
        survey.damage.entries.iter().for_each(|run| damage.add(*run.start(), *run.end()));
        footprints.extend(survey.footprints);
        newest_entries.extend(survey.kept);
    }
    if !damage.is_empty() {
        newest_entries.clear();
        let (entries, first) = (damage.entry_count(), damage.first_entry().map(|it| it.0));
        tracing::warn!(%log, checkpoint = damage.checkpoint, entries, first, "the log is damaged");
    }

    let last = metadata.last();
    metadata.proven &= metadata.complete;
    metadata.commit = metadata.commit.min(last.index).max(metadata.base.index);
    let ReplicaMetadata { vote, commit, dismissed_at, .. } = *metadata;
    Some(Recovered {
        cluster_version,
        provenance,
        standing: metadata.standing(),
        vote,
        commit,
        checkpoint,
        term_starts: metadata.outline.term_starts.clone(),
        membership_entries: metadata.outline.membership_entries(),
        last,
        damage,
        footprints,
        newest_entries,
        dismissed_at,
        clean_stop: metadata.clean_stop,
        claimant: None,
        own_disk: metadata.own_disk,
        seeded_by: metadata.seeded_by,
        registry: metadata.registry.clone(),
    })
}
