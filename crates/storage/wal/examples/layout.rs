//! Weighs one log for all of a broker's replicas against a log for each, which lays them apart on the
//! disk but syncs each by itself. Three replicas write as under `peak`, and then one is also read back.
//!
//! `cargo run --release -p weir-wal --example layout -- DIR shared|apart`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use weir_log::{Change, Checkpoint, Entry, EntryKind, Membership};
use weir_types::{
    BootId, BrokerId, ClusterVersion, Incarnation, LogId, LogIndex, Position, ShardId, Term,
};
use weir_wal::{FileDisk, Log, LogConfig, LogMemory};

const SHARDS: [u16; 3] = [0, 1, 2];
const ENTRY_BYTES: usize = 35_000;
/// Between two entries of a shard.
const PACE: Duration = Duration::from_micros(900);
/// Of each shard, in each half of the run.
const ENTRIES: u32 = 5000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (dir, shards_to_a_log) = match &arguments[..] {
        [dir, layout] if layout == "shared" => (Path::new(dir), SHARDS.len()),
        [dir, layout] if layout == "apart" => (Path::new(dir), 1),
        _ => return Err("usage: layout DIR shared|apart".into()),
    };
    let logs = SHARDS.chunks(shards_to_a_log).map(|shards| Ok((open(dir, shards)?, shards)));
    let logs = logs.collect::<Result<Vec<_>, Box<dyn Error>>>()?;
    let (reader, start, at_start) = (logs[0].0.reader(), Instant::now(), Io::so_far()?);
    let writers =
        logs.into_iter().map(|(log, it)| std::thread::spawn(move || write(log, it, start)));
    let writers: Vec<_> = writers.collect();

    std::thread::sleep(PACE * ENTRIES);
    let (halfway, at_halfway, mut entries) = (Instant::now(), Io::so_far()?, 0);
    while halfway.elapsed() < PACE * ENTRIES {
        let (from, through) = (LogIndex(entries % 4000 + 1), LogIndex(4000));
        entries += reader.read(log_of(0), from, through, 4 << 20)?.len() as u64;
    }
    let (needed, seconds) = (entries as f64 * ENTRY_BYTES as f64, halfway.elapsed().as_secs_f64());
    let read = Io::so_far()?.read - at_halfway.read;

    let waits = writers.into_iter().flat_map(|writer| writer.join().expect("it has not failed"));
    let (calm, reading) = waits.partition::<Vec<_>, _>(|&(index, _)| index <= ENTRIES);
    let logged = f64::from(ENTRIES) * (SHARDS.len() * ENTRY_BYTES) as f64;
    println!(
        "{:.0} writes/s, {:.2} bytes for one, {}; reading {:.0} MB/s, {:.2} bytes for one, {}",
        (at_halfway.writes - at_start.writes) / 2.0 / (PACE * ENTRIES).as_secs_f64(),
        (at_halfway.written - at_start.written) / logged,
        percentiles(calm),
        needed / seconds / 1e6,
        read / needed,
        percentiles(reading),
    );
    Ok(())
}

fn log_of(shard: u16) -> LogId {
    LogId::Shard(ShardId(shard), Incarnation(0))
}

fn open(dir: &Path, shards: &[u16]) -> Result<Log, Box<dyn Error>> {
    let disk = FileDisk::open(&dir.join(shards[0].to_string()), Some(dir))?;
    let config = LogConfig {
        broker: BrokerId(0),
        capacity: 64 << 30,
        boot_id: BootId(1),
        knows: ClusterVersion::NEWEST,
        memory: LogMemory::default(),
    };
    let (mut log, _) = Log::open(Arc::new(disk), config)?;
    let (position, membership) = (Position::default(), Membership::default());
    let first = Change::Reset(Checkpoint { position, membership, state: Bytes::new() });
    log.write(&Vec::from_iter(shards.iter().map(|&shard| (log_of(shard), first.clone()))))?;
    // So that no write waits for a segment to be made.
    let all = 2 * u64::from(ENTRIES) * (shards.len() * ENTRY_BYTES) as u64;
    log.write(&[(log_of(shards[0]), Change::KeepRoom(all + all / 4))])?;
    while log.tidy()? {}
    Ok(log)
}

/// Gives each entry's index, and how long after it was due it was durable. The shards are out of step.
fn write(mut log: Log, shards: &[u16], start: Instant) -> Vec<(u32, Duration)> {
    let data: Bytes = (0..ENTRY_BYTES).map(|byte| (byte * 31 % 251) as u8).collect();
    let due = |&(index, shard): &(u32, u16)| start + PACE * index + PACE * shard.into() / 3;
    let all = (1..=2 * ENTRIES).flat_map(|index| shards.iter().map(move |&shard| (index, shard)));
    let (mut all, mut waits) = (all.peekable(), Vec::new());
    while let Some(next) = all.peek() {
        std::thread::sleep(due(next).saturating_duration_since(Instant::now()));
        let now = Instant::now();
        let batch = Vec::from_iter(std::iter::from_fn(|| all.next_if(|it| due(it) <= now)));
        let append = |&(index, shard): &(u32, u16)| {
            let position = Position { term: Term(1), index: LogIndex(index.into()) };
            let entry = Entry::new(position, EntryKind::Command, data.clone());
            (log_of(shard), Change::Append(vec![entry]))
        };
        log.write(&Vec::from_iter(batch.iter().map(append))).expect("the disk takes it");
        waits.extend(batch.iter().map(|it| (it.0, due(it).elapsed())));
    }
    waits
}

fn percentiles(mut waits: Vec<(u32, Duration)>) -> String {
    waits.sort_by_key(|&(_, wait)| wait);
    let [p50, p99] = [50, 99].map(|percent| waits[(waits.len() - 1) * percent / 100].1);
    format!("p50 {p50:.2?}, p99 {p99:.2?}")
}

/// What this process has asked of the system. Each write of a log is two, with that of its mark.
struct Io {
    read: f64,
    written: f64,
    writes: f64,
}

impl Io {
    fn so_far() -> Result<Self, Box<dyn Error>> {
        let text = std::fs::read_to_string("/proc/self/io")?;
        let count = |name| {
            let mut lines = text.lines();
            lines.find_map(|it| it.strip_prefix(name)?.parse().ok()).ok_or("no count of I/O")
        };
        Ok(Self { read: count("rchar: ")?, written: count("wchar: ")?, writes: count("syscw: ")? })
    }
}
