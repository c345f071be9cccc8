//! What the log has dropped leaves the disk within the stated time, and a busy log pays nothing for that.

use std::time::Duration;

use weir_wal::Disk;

use super::*;

const WITHIN: Duration = Duration::from_secs(100);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Does what the log's thread does for that long. Returns how many steps of overwriting it took.
fn run(log: &mut Log, now: &mut Duration, mut load: impl FnMut(&mut Log)) -> usize {
    let (until, mut steps) = (*now + WITHIN, 0);
    while *now < until {
        *now += LOOK_EVERY;
        load(log);
        tidy(log);
        while log.overwrite_dropped(*now, WITHIN).unwrap() {
            steps += 1;
            assert!(steps < 100_000, "overwriting never ends");
            tidy(log);
        }
    }
    steps
}

fn on_disk(disk: &MemoryDisk, id: LogId, indexes: RangeInclusive<u64>) -> Vec<u64> {
    indexes.filter(|&index| disk.find(label(id, 1, index).as_bytes()).is_some()).collect()
}

fn truncate(log: &mut Log, id: LogId, index: u64) {
    log.write(&[(id, Change::Truncate(checkpoint(index, 10)))]).unwrap();
    tidy(log);
}

#[test]
fn an_idle_log_writes_over_every_entry_that_it_has_dropped_and_then_rests() {
    for (count, size, restarts) in [(3, 30, false), (300, 600, false), (300, 30, true)] {
        let (disk, mut log) = seeded();
        // The other replica pins every segment.
        for index in 1..=count {
            append(&mut log, A, 1, index..=index, size);
            append(&mut log, B, 1, index..=index, size);
        }
        truncate(&mut log, B, count - 1);
        if restarts {
            drop(log);
            log = open(&disk).0;
        }
        assert!(!on_disk(&disk, B, 1..=count - 1).is_empty());
        let now = &mut Duration::default();
        run(&mut log, now, |_| {});
        assert_eq!(on_disk(&disk, B, 1..=count), [count]);

        // And again, though it begins just after a round has.
        append(&mut log, B, 1, count + 1..=count + 2, size);
        truncate(&mut log, B, count + 1);
        run(&mut log, now, |_| {});
        assert_eq!(on_disk(&disk, B, 1..=count + 2), [count + 2]);

        let (restarted, found) = open(&disk.duplicate());
        assert!(found.values().all(|it| it.damage.is_empty()));
        assert_eq!(read_all(&restarted, A, 1..=count), entries(A, 1, 1..=count, size));
        let last = count + 2..=count + 2;
        assert_eq!(read_all(&restarted, B, last.clone()), entries(B, 1, last, size));

        // Any write would now fail.
        disk.crash_after(0);
        run(&mut log, now, |_| {});
    }
}

#[test]
fn no_entry_survives_in_the_end_of_a_segment_that_large_manifests_leave_unwritten() {
    let (disk, mut log) = seeded();
    append(&mut log, B, 1, 1..=2000, 30);
    truncate(&mut log, B, 2000);
    for shard in 2..50 {
        let id = LogId::Shard(ShardId(shard), Incarnation(0));
        log.write(&[(id, Change::Reset(checkpoint(0, 10)))]).unwrap();
    }
    run(&mut log, &mut Duration::default(), |_| {});
    assert_eq!(on_disk(&disk, B, 1..=2000), [0; 0]);
}

#[test]
fn a_busy_log_writes_over_an_old_backlog_with_its_own_entries() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=600, 1000);
    truncate(&mut log, A, 600);
    let (segments, mut last) = (disk.files().len(), 0);
    let steps = run(&mut log, &mut Duration::default(), |log| {
        append(log, B, 1, last + 1..=last + 10, 1000);
        truncate(log, B, last + 1);
        last += 10;
    });
    assert_eq!(on_disk(&disk, A, 1..=600), [0; 0]);
    // A look at each replica in two rounds, and one at each segment's end. Filler would take four a segment.
    assert!(steps <= 2 * 2 + segments, "{steps} steps for {segments} files");
}

#[test]
fn a_quiet_log_writes_over_an_old_backlog_only_once() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=600, 1000);
    truncate(&mut log, A, 600);
    let (segments, now) = (disk.files().len(), &mut Duration::default());
    run(&mut log, now, |_| {});
    assert_eq!(on_disk(&disk, A, 1..=600), [0; 0]);
    for index in 1..=3 {
        append(&mut log, B, 1, index..=index, 30);
        truncate(&mut log, B, index);
        let steps = run(&mut log, now, |_| {});
        assert_eq!(on_disk(&disk, B, 1..=index), [0; 0]);
        // There is a look at each segment's end. Filler would take four more steps a segment.
        assert!(steps < 2 * segments, "it is all written again, in {steps} steps");
    }
}

#[test]
fn a_log_with_a_little_load_zeroes_the_segments_of_an_old_backlog_and_gives_them_back() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=600, 1000);
    truncate(&mut log, A, 600);
    let names = disk.list().unwrap().into_iter().filter(|it| it.starts_with("segment-"));
    let files = Vec::from_iter(names.map(|name| disk.open(&name).unwrap()));
    let (now, mut looks, mut steps) = (&mut Duration::default(), 0, 0);
    for _ in 0..3 {
        steps = run(&mut log, now, |log| {
            looks += 1;
            if looks % 4 == 0 {
                append(log, B, 1, looks / 4..=looks / 4, 30);
                truncate(log, B, looks / 4 - 1);
            }
        });
    }
    assert!(steps < 2 * files.len(), "it is all written again, in {steps} steps");
    assert!(disk.files().len() < files.len() / 3);
    // A file that is removed leaves its bytes on the disk.
    for file in files {
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        for index in 1..=600 {
            let label = label(A, 1, index);
            assert!(
                !bytes.windows(label.len()).any(|it| it == label.as_bytes()),
                "{label} is left"
            );
        }
    }
    let (restarted, found) = open(&disk.duplicate());
    assert!(found.values().all(|it| it.damage.is_empty()));
    assert_eq!(read_all(&restarted, B, 300..=300), entries(B, 1, 300..=300, 30));
}
