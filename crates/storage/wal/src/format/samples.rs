//! One of everything that the log stores, held against `fixtures/`.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_log::*;
use weir_types::format::encode;
use weir_types::sample::{check_sample, check_sample_bytes};
use weir_types::*;

use super::frame::{Frame, Framing, SegmentId, StreamId, WriteNumber};
use super::identity::DiskIdentity;
use super::manifest::{Manifest, ReplicaMetadata, WriteName};
use super::outline::Outline;
use super::{entry, envelope};
use crate::format::live_range::LiveRange;
use crate::format::mark::{Mark, Marked};
use crate::mark;
use crate::writer::{MANIFEST_GROWTH, WRITE_GROWTH};
use crate::*;

const IDENTITY: DiskIdentity =
    DiskIdentity { broker: BrokerId(1), segment_size: 1 << 20, secret: 0xfeed };
const STREAM: StreamId = StreamId { start: 2, count: 3 };
const WRITE: WriteName =
    WriteName { boot_id: BootId(4), number: WriteNumber { start: 2, count: 5 }, checksum: 6 };

fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: LogIndex(index) }
}

fn membership() -> Membership {
    Membership { voters: [1, 2, 3].map(BrokerId).into(), learners: [BrokerId(4)].into() }
}

fn live_range(offsets: std::ops::Range<u64>, first: u64, last: u64) -> LiveRange {
    LiveRange { stream: STREAM, offsets, first: LogIndex(first), last: LogIndex(last) }
}

fn manifest() -> Manifest {
    let mut outline = Outline::at_checkpoint(encode(&membership()));
    for (position, kind) in [(at(5, 11), EntryKind::Command), (at(7, 15), EntryKind::Membership)] {
        outline.push(&Entry::new(position, kind, encode(&membership())));
    }
    let since = Registration { term: Term(3), count: 2, disk: DiskId(77) };
    let mut registry = Registry::default();
    registry.raise(BrokerId(1), since);
    let metadata = ReplicaMetadata {
        vote: Vote { term: Term(8), voted_for: Some(BrokerId(0)) },
        commit: LogIndex(12),
        complete: true,
        proven: true,
        base: at(4, 10),
        checkpoint: Some(live_range(0..100, 10, 10)),
        live_ranges: vec![live_range(200..900, 9, 14), live_range(0..300, 15, 16)],
        outline,
        dismissed_at: at(2, 6),
        clean_stop: Some(CleanStop { number: 3, boot_id: BootId(9) }),
        seeded_by: None,
        own_disk: OwnDisk { id: since.disk, since },
        registry,
    };
    Manifest {
        cluster_version: ClusterVersion::NEWEST,
        provenance: Provenance {
            lineage: Some(Lineage {
                cluster: ClusterId(1 << 60),
                generation: Generation(2),
                restored_by: Some(BootId(5)),
            }),
            is_single: false,
            is_outgrown: false,
        },
        boot_id: BootId(4),
        previous: WRITE,
        in_use: Bytes::from_static(&[0b101]),
        spare: Some(SegmentId(0)),
        lacked: BTreeMap::new(),
        claimant: None,
        replicas: [
            (LogId::Catalog, ReplicaMetadata::default()),
            (LogId::Shard(ShardId(1), Incarnation(2)), metadata),
        ]
        .into(),
    }
}

#[test]
fn what_has_tagged_fields_encodes_as_it_did() {
    check_sample("log/membership", &membership());
    let mut manifest = manifest();
    for stored in check_sample_bytes("log/manifest", &manifest.encode()) {
        Manifest::decode(&stored).unwrap();
    }
    let identity = envelope::wrap(ClusterVersion::FIRST, &IDENTITY);
    for stored in check_sample_bytes("log/identity", &identity) {
        assert_eq!(envelope::unwrap(&stored), Ok(IDENTITY));
    }
    let disk = MemoryDisk::new(0);
    let (log, vote, since) = (LogId::Catalog, Vote::default(), Registration::default());
    let lacked = Marked {
        log,
        proven: false,
        vote,
        last: at(3, 4),
        since,
        is_handed_on: true,
        is_stopped: false,
    };
    manifest.lacked.insert(log, lacked);
    mark::advance(&disk, &IDENTITY, WRITE, &manifest, manifest.encode(), None).unwrap();
    for stored in check_sample_bytes("log/mark", &disk.load_mark(IDENTITY.broker).unwrap()) {
        let mark: Mark = envelope::unwrap(&stored).unwrap();
        assert!(mark.proves(LogId::Shard(ShardId(1), Incarnation(2))) && mark.manifest().is_some());
    }
    let stop = Some(CleanStop { number: 4, boot_id: WRITE.boot_id });
    mark::advance(&disk, &IDENTITY, WRITE, &manifest, manifest.encode(), stop).unwrap();
    for stored in check_sample_bytes("log/stopped-mark", &disk.load_mark(IDENTITY.broker).unwrap())
    {
        let mark: Mark = envelope::unwrap(&stored).unwrap();
        assert!(mark.complete.iter().all(|it| !it.proven));
    }

    manifest.lacked.clear();
    let read = Manifest::decode(&manifest.encode()).unwrap();
    manifest.replicas.values_mut().for_each(|metadata| metadata.proven = false);
    assert_eq!(format!("{read:?}"), format!("{manifest:?}"));
}

#[test]
fn what_is_packed_by_hand_encodes_as_it_did() {
    let framing = Framing { secret: IDENTITY.secret, block: 512, segment: SegmentId(7) };
    let frame = Frame { at: 64, write: WRITE.number, stream: STREAM, offset: 8, len: 9 };
    for stored in check_sample_bytes("log/frame-header", &framing.header(&frame)) {
        assert_eq!(framing.parse(&stored, frame.at), Some(frame));
    }
    let entry = Entry::new(at(5, 1 << 30), EntryKind::Membership, "a".into());
    check_sample_bytes("log/entry-header", &entry::header(IDENTITY.secret, STREAM, &entry));
}

/// The largest that a write can do, and the largest changes: a `Reset` that makes a replica's
/// metadata, and an append that begins a live range and a term.
#[test]
fn no_change_adds_more_to_the_manifest_than_the_writer_allows_for() {
    let far = 1 << 61;
    let stream = StreamId { start: u32::MAX, count: u32::MAX };
    let live_range = LiveRange { stream, ..live_range(far..2 * far - 1, far, far + far / 32) };
    let mut manifest = Manifest { replicas: BTreeMap::new(), ..Manifest::default() };
    let mut len = manifest.encode().len();
    let mut growth = |manifest: &Manifest| {
        let before = std::mem::replace(&mut len, manifest.encode().len());
        len - before
    };

    let number = WriteNumber { start: u32::MAX, count: u64::MAX };
    manifest.previous = WriteName { boot_id: BootId(u64::MAX), number, checksum: u32::MAX };
    (manifest.spare, manifest.in_use) = (Some(SegmentId(u16::MAX)), vec![1; 1 << 13].into());
    assert!(growth(&manifest) <= WRITE_GROWTH + manifest.in_use.len());

    let log = LogId::Shard(ShardId(u16::MAX), Incarnation(u32::MAX));
    let metadata = ReplicaMetadata {
        commit: LogIndex(far),
        base: at(far, far),
        checkpoint: Some(live_range.clone()),
        outline: Outline::at_checkpoint(vec![0; 1 << 16].into()),
        ..ReplicaMetadata::default()
    };
    manifest.replicas.insert(log, metadata);
    assert!(growth(&manifest) <= MANIFEST_GROWTH + (1 << 16));

    let metadata = manifest.replicas.get_mut(&log).unwrap();
    let data = vec![0; 1 << 16].into();
    metadata.outline.push(&Entry::new(at(far - 1, far - 1), EntryKind::Membership, data));
    metadata.live_ranges.push(live_range);
    assert!(growth(&manifest) <= MANIFEST_GROWTH + (1 << 16));
}
