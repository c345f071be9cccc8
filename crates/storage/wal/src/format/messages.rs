//! Converts the log's types to and from the messages of `log.proto`.
//!
//! Invariant: recovery goes by what a manifest says even where it finds no bytes, so one that is
//! decoded makes sense: no arithmetic on it overflows, and no live range has more entries than fit.

use bytes::Bytes;
use weir_log::OwnDisk;
use weir_proto::log as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{LogId, LogIndex, Position, Term};

use crate::format::entry;
use crate::format::frame::{SegmentId, StreamId, WriteNumber};
use crate::format::identity::DiskIdentity;
use crate::format::live_range::LiveRange;
use crate::format::manifest::{Manifest, ReplicaMetadata, WriteName};
use crate::format::mark::{Mark, Marked};
use crate::format::outline::Outline;

/// No index or offset comes near this, so arithmetic on them cannot overflow.
const CEILING: u64 = 1 << 62;

impl Format for DiskIdentity {
    type Proto = proto::Identity;

    fn to_proto(&self) -> Self::Proto {
        let Self { broker, segment_size, secret } = *self;
        proto::Identity { broker: broker.to_proto(), segment_size, secret }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::Identity { broker, segment_size, secret } = proto;
        Ok(Self { broker: live(broker)?, segment_size, secret })
    }
}

impl Format for WriteName {
    type Proto = proto::WriteName;

    fn to_proto(&self) -> Self::Proto {
        let Self { boot_id, number: WriteNumber { start, count }, checksum } = *self;
        proto::WriteName { boot_id: boot_id.to_proto(), start, count, checksum }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::WriteName { boot_id, start, count, checksum } = proto;
        Ok(Self { boot_id: live(boot_id)?, number: WriteNumber { start, count }, checksum })
    }
}

impl Format for Manifest {
    type Proto = proto::Manifest;

    fn to_proto(&self) -> Self::Proto {
        let replicas = self.replicas.iter().map(|(log, metadata)| metadata_to_proto(log, metadata));
        proto::Manifest { replicas: replicas.collect(), ..manifest_without_replicas(self) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            cluster_version: live(proto.cluster_version)?,
            provenance: live(proto.provenance.unwrap_or_default())?,
            boot_id: live(proto.boot_id)?,
            previous: required(proto.previous)?,
            in_use: proto.segments_in_use,
            spare: live::<Option<u16>>(proto.next_segment)?.map(SegmentId),
            replicas: proto
                .replicas
                .into_iter()
                .map(metadata_from_proto)
                .collect::<Decoded<_>>()?,
            lacked: Default::default(),
            claimant: None,
        })
    }
}

pub(super) fn manifest_without_replicas(manifest: &Manifest) -> proto::Manifest {
    let Manifest {
        cluster_version,
        provenance,
        boot_id,
        previous,
        in_use,
        spare,
        replicas: _,
        lacked: _,
        claimant: _,
    } = manifest;
    proto::Manifest {
        cluster_version: cluster_version.to_proto(),
        provenance: unless_default(provenance),
        boot_id: boot_id.to_proto(),
        previous: Some(previous.to_proto()),
        segments_in_use: in_use.clone(),
        next_segment: spare.map(|spare| spare.0.to_proto()),
        replicas: Vec::new(),
    }
}

pub(super) fn metadata_to_proto(log: &LogId, metadata: &ReplicaMetadata) -> proto::ReplicaMetadata {
    let ReplicaMetadata {
        vote,
        commit,
        complete,
        // A disk cannot say that of itself.
        proven: _,
        base,
        checkpoint,
        live_ranges,
        outline: Outline { first_membership, term_starts, memberships },
        dismissed_at,
        clean_stop,
        own_disk: OwnDisk { id, since },
        registry,
        seeded_by,
    } = metadata;
    let deltas = |of: fn(&Position) -> u64| {
        let before = std::iter::once(base).chain(term_starts);
        term_starts.iter().zip(before).map(|(it, before)| of(it).wrapping_sub(of(before))).collect()
    };
    let checkpoint = checkpoint.as_ref().map(|live_range| proto::StoredCheckpoint {
        position: Some(base.to_proto()),
        membership: first_membership.clone(),
        stream_start: live_range.stream.start,
        stream_count: live_range.stream.count,
        length: live_range.offsets.end,
    });
    let membership = |(index, data): &(LogIndex, Bytes)| proto::MembershipEntry {
        index: index.to_proto(),
        membership: data.clone(),
    };
    proto::ReplicaMetadata {
        log: Some(log.to_proto()),
        vote: Some(vote.to_proto()),
        commit_index: commit.to_proto(),
        is_complete: *complete,
        checkpoint,
        entries: live_ranges.to_proto(),
        term_start_term_delta: deltas(|start| start.term.0),
        term_start_index_delta: deltas(|start| start.index.0),
        memberships: memberships.iter().map(membership).collect(),
        dismissed_at: unless_default(dismissed_at),
        clean_stop: clean_stop.to_proto(),
        disk_id: id.to_proto(),
        disk_id_since: unless_default(since),
        registry: registry.iter().next().map(|_| registry.to_proto()),
        seeded_by: seeded_by.to_proto(),
    }
}

fn metadata_from_proto(proto: proto::ReplicaMetadata) -> Decoded<(LogId, ReplicaMetadata)> {
    let (mut base, mut first_membership, mut checkpoint) = Default::default();
    if let Some(stored) = proto.checkpoint {
        (base, first_membership) = (required::<Position>(stored.position)?, stored.membership);
        checkpoint = Some(live(proto::LiveRange {
            stream_start: stored.stream_start,
            stream_count: stored.stream_count,
            offset: 0,
            length: stored.length,
            first_index: base.index.to_proto(),
            entry_count: 1,
        })?);
    }
    let (terms, indexes) = (proto.term_start_term_delta, proto.term_start_index_delta);
    if terms.len() != indexes.len() {
        return Err(Malformed);
    }
    let term_starts = terms.into_iter().zip(indexes).scan(base, |at: &mut Position, deltas| {
        at.term = Term(at.term.0.wrapping_add(deltas.0));
        at.index = LogIndex(at.index.0.wrapping_add(deltas.1));
        Some(*at)
    });
    let memberships = proto.memberships.into_iter().map(|it| (LogIndex(it.index), it.membership));
    let metadata = ReplicaMetadata {
        vote: required(proto.vote)?,
        commit: live(proto.commit_index)?,
        complete: proto.is_complete,
        proven: false,
        base,
        checkpoint,
        live_ranges: live(proto.entries)?,
        outline: Outline {
            first_membership,
            term_starts: term_starts.collect(),
            memberships: memberships.collect(),
        },
        dismissed_at: live(proto.dismissed_at.unwrap_or_default())?,
        clean_stop: live(proto.clean_stop)?,
        own_disk: OwnDisk {
            id: live(proto.disk_id)?,
            since: live(proto.disk_id_since.unwrap_or_default())?,
        },
        registry: live(proto.registry.unwrap_or_default())?,
        seeded_by: live(proto.seeded_by)?,
    };
    Ok((required(proto.log)?, metadata))
}

impl Format for LiveRange {
    type Proto = proto::LiveRange;

    fn to_proto(&self) -> Self::Proto {
        let Self { stream, offsets, first, last } = self;
        proto::LiveRange {
            stream_start: stream.start,
            stream_count: stream.count,
            offset: offsets.start,
            length: offsets.end - offsets.start,
            first_index: first.to_proto(),
            entry_count: last.0 - first.0 + 1,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::LiveRange { offset, length, first_index, entry_count, .. } = proto;
        let is_plausible = (1..=length / entry::HEADER as u64).contains(&entry_count)
            && first_index.saturating_add(entry_count) <= CEILING
            && offset.saturating_add(length) < CEILING;
        if !is_plausible {
            return Err(Malformed);
        }
        Ok(Self {
            stream: StreamId { start: proto.stream_start, count: proto.stream_count },
            offsets: offset..offset + length,
            first: LogIndex(first_index),
            last: LogIndex(first_index + entry_count - 1),
        })
    }
}

impl Format for Mark {
    type Proto = proto::Mark;

    fn to_proto(&self) -> Self::Proto {
        let Self { disk, write, complete, manifest, clean_stop, claimant } = self;
        proto::Mark {
            secret: *disk,
            write: Some(write.to_proto()),
            replicas: complete.to_proto(),
            manifest: manifest.clone(),
            clean_stop: clean_stop.to_proto(),
            claimant: claimant.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::Mark { secret, write, replicas, manifest, clean_stop, claimant } = proto;
        Ok(Self {
            disk: secret,
            write: required(write)?,
            complete: live(replicas)?,
            manifest,
            clean_stop: live(clean_stop)?,
            claimant: live(claimant)?,
        })
    }
}

impl Format for Marked {
    type Proto = proto::MarkedReplica;

    fn to_proto(&self) -> Self::Proto {
        let Self { log, proven, vote, last, since, is_handed_on, is_stopped } = self;
        proto::MarkedReplica {
            log: Some(log.to_proto()),
            is_current: *proven,
            vote: Some(vote.to_proto()),
            last: Some(last.to_proto()),
            is_handed_on: *is_handed_on,
            is_stopped: *is_stopped,
            disk_id_since: unless_default(since),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            log: required(proto.log)?,
            proven: proto.is_current,
            vote: required(proto.vote)?,
            last: required(proto.last)?,
            is_handed_on: proto.is_handed_on,
            is_stopped: proto.is_stopped,
            since: live(proto.disk_id_since.unwrap_or_default())?,
        })
    }
}

/// Every write repeats the manifest, so what a replica seldom has takes no room in it.
fn unless_default<T: Format + Default + PartialEq>(value: &T) -> Option<T::Proto> {
    (*value != T::default()).then(|| value.to_proto())
}
