//! How long `Log::write` takes at a steady offered load, and how long a restart takes after it.
//!
//! `cargo run --release -p weir-wal --example write_latency -- DIR MB_PER_S SECONDS`

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use weir_log::{Change, Checkpoint, Entry, EntryKind, Membership};
use weir_types::{
    BootId, BrokerId, ClusterVersion, Incarnation, LogId, LogIndex, Position, ShardId, Term,
};
use weir_wal::{FileDisk, Log, LogConfig};

const SHARDS: u16 = 4;
const ENTRY: usize = 25_000;
/// Each shard keeps between one and two times this many entries.
const RANGE: u64 = 500;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [dir, rate, seconds] = &arguments[..] else {
        return Err("usage: write_latency DIR MB_PER_S SECONDS".into());
    };
    let open = || {
        let disk = FileDisk::open(Path::new(dir), Some(Path::new("/dev/shm")))?;
        let mark = disk.mark_path(BrokerId(0));
        let config = LogConfig {
            broker: BrokerId(0),
            capacity: 4 << 30,
            boot_id: BootId(1),
            knows: ClusterVersion::NEWEST,
            memory: weir_wal::LogMemory::default(),
        };
        Log::open(Arc::new(disk), config).map(|(log, _)| (log, mark))
    };
    let shards = || (0..SHARDS).map(|shard| LogId::Shard(ShardId(shard), Incarnation(0)));
    let position = |index| Position { term: Term(1), index: LogIndex(index) };
    let checkpoint = |index| Checkpoint {
        position: position(index),
        membership: Membership::default(),
        state: vec![1; 200_000].into(),
    };

    let (mut log, mark) = open()?;
    log.write(&shards().map(|id| (id, Change::Reset(checkpoint(0)))).collect::<Vec<_>>())?;
    let data: Bytes = (0..ENTRY).map(|byte| (byte * 31 % 251) as u8).collect();
    let pace =
        Duration::from_secs_f64(f64::from(SHARDS) * ENTRY as f64 / rate.parse::<f64>()? / 1e6);
    let (started, rounds) = (Instant::now(), (seconds.parse::<f64>()? / pace.as_secs_f64()) as u64);
    let (mut waits, mut longest_tidy) = (Vec::new(), Duration::ZERO);
    let due = |round: u64| started + pace * round as u32;
    let mut next = 1;
    while next <= rounds {
        while Instant::now() < due(next) {
            let before = Instant::now();
            let more = log.tidy()?;
            longest_tidy = longest_tidy.max(before.elapsed());
            if !more {
                std::thread::sleep(due(next).saturating_duration_since(Instant::now()));
            }
        }
        // All that has become due goes in one write, as in a broker.
        let batch = next..(next..).find(|&round| due(round) > Instant::now()).unwrap_or(next);
        let mut changes = Vec::new();
        for (shard, id) in (0..).zip(shards()) {
            let kind = EntryKind::Command;
            let entry = |index| Entry::new(position(index), kind, data.clone());
            changes.push((id, Change::Append(batch.clone().map(entry).collect())));
            let cut = batch.clone().find(|&index| index > RANGE && index % RANGE == shard * 100);
            changes.extend(cut.map(|index| (id, Change::Truncate(checkpoint(index - RANGE)))));
        }
        log.write(&changes)?;
        next = batch.end;
        waits.extend(batch.map(|round| due(round).elapsed()));
    }

    let on_disk = log.reader().disk_bytes() >> 20;
    drop(log);
    let before = Instant::now();
    drop(open()?);
    let restart = before.elapsed();
    std::fs::remove_file(mark)?;
    waits.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!(
        "p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}; longest tidy {longest_tidy:.2?}; \
         {on_disk} MiB on disk; restart {restart:.2?}"
    );
    Ok(())
}
