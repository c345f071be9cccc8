//! The log, through its public interface.

mod checkpoints;
mod corners;
mod damage;
mod deleted_files;
mod files;
mod formats;
mod large_entries;
mod model;
mod overwriting;
mod reading;
mod replica;
mod space;
mod standing;
mod unreadable;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use weir_log::{Change, Checkpoint, Entry, EntryKind, Membership, Recovered, Vote};
use weir_types::{
    BootId, BrokerId, ClusterVersion, Incarnation, LogId, LogIndex, Position, ShardId, Term,
};
use weir_wal::{Log, LogConfig, MemoryDisk};

const A: LogId = LogId::Catalog;
const B: LogId = LogId::Shard(ShardId(1), Incarnation(0));
const CAPACITY: u64 = 1 << 20;

fn config(capacity: u64) -> LogConfig {
    static BOOTS: AtomicU64 = AtomicU64::new(1);
    LogConfig {
        broker: BrokerId(1),
        capacity,
        boot_id: BootId(BOOTS.fetch_add(1, Ordering::Relaxed)),
        knows: ClusterVersion::NEWEST,
        memory: weir_wal::LogMemory::default(),
    }
}

fn open(disk: &MemoryDisk) -> (Log, BTreeMap<LogId, Recovered>) {
    Log::open(Arc::new(disk.clone()), config(CAPACITY)).unwrap()
}

/// A new disk with two replicas, both proven.
fn seeded() -> (MemoryDisk, Log) {
    let disk = MemoryDisk::new(0);
    let (mut log, _) = open(&disk);
    seed(&mut log);
    (disk, log)
}

fn seed(log: &mut Log) {
    for id in [A, B] {
        log.write(&[(id, Change::Reset(checkpoint(0, 10))), (id, Change::Prove)]).unwrap();
    }
}

fn position(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: LogIndex(index) }
}

fn checkpoint(index: u64, size: usize) -> Checkpoint {
    let state = repeated(&format!("<state {index}>"), size);
    Checkpoint { position: position(1, index), membership: Membership::default(), state }
}

fn parts_of(Checkpoint { position, state, .. }: &Checkpoint, size: usize) -> Vec<Change> {
    let part = |(bytes, offset)| Change::CheckpointPart {
        position: *position,
        offset,
        bytes: state.slice_ref(bytes),
    };
    state.chunks(size).zip((0..).step_by(size)).map(part).collect()
}

fn vote(term: u64) -> Change {
    Change::Vote(Vote { term: Term(term), voted_for: Some(BrokerId(2)) })
}

/// Each entry's data is its own label over and over, so that a test can find it on the disk.
fn entries(log: LogId, term: u64, indexes: RangeInclusive<u64>, size: usize) -> Vec<Entry> {
    let entry = |index| {
        Entry::new(
            position(term, index),
            EntryKind::Command,
            repeated(&label(log, term, index), size),
        )
    };
    indexes.map(entry).collect()
}

fn label(log: LogId, term: u64, index: u64) -> String {
    format!("<{log} {term} {index}>")
}

fn repeated(text: &str, size: usize) -> Bytes {
    Bytes::from(text.repeat(size / text.len() + 1)).slice(..size)
}

fn append(log: &mut Log, id: LogId, term: u64, indexes: RangeInclusive<u64>, size: usize) {
    log.write(&[(id, Change::Append(entries(id, term, indexes, size)))]).unwrap();
}

fn read_all(log: &Log, id: LogId, indexes: RangeInclusive<u64>) -> Vec<Entry> {
    let mut read = Vec::new();
    while let Some(from) = indexes.clone().nth(read.len()) {
        let some = log.reader().read(id, LogIndex(from), LogIndex(*indexes.end()), 64 << 10);
        read.extend(some.unwrap_or_else(|error| panic!("entry {from} of {id}: {error}")));
    }
    read
}

fn tidy(log: &mut Log) {
    try_tidy(log).unwrap();
}

fn try_tidy(log: &mut Log) -> Result<(), weir_wal::LogError> {
    for _ in 0..10_000 {
        if !log.tidy()? {
            return Ok(());
        }
    }
    panic!("tidying never ends");
}
