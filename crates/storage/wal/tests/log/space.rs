//! The log keeps within its capacity (I11), and takes no more of it than it needs.

use weir_log::{Standing, footprint, quota_pool};
use weir_wal::LogError;

use super::*;

/// Appends to B, keeping only its newest entries.
fn churn(
    log: &mut Log,
    indexes: RangeInclusive<u64>,
    kept: u64,
    mut between: impl FnMut(&mut Log),
) {
    for index in indexes {
        append(log, B, 1, index..=index, 2000);
        if index > kept {
            log.write(&[(B, Change::Truncate(checkpoint(index - kept, 100)))]).unwrap();
        }
        between(log);
    }
}

#[test]
fn a_stuck_replica_does_not_pin_the_disk_even_with_no_time_to_tidy() {
    let (disk, mut log) = seeded();
    let kept = (quota_pool(CAPACITY) - 4000 * footprint(60)) / footprint(2000) - 1;
    let mut last = 0;
    churn(&mut log, 1..=4000, kept, |log| {
        last += 1;
        append(log, A, 1, last..=last, 60);
        assert!(disk.used_bytes() <= CAPACITY);
    });
    assert_eq!(read_all(&open(&disk).0, A, 1..=4000), entries(A, 1, 1..=4000, 60));
}

#[test]
fn a_log_that_is_truncated_in_time_goes_round_a_few_segments_and_copies_nothing() {
    let (disk, mut log) = seeded();
    log.write(&[(A, Change::Remove)]).unwrap();
    let before = disk.bytes_read();
    churn(&mut log, 1..=2000, 10, |_| {});
    assert!(disk.used_bytes() < CAPACITY / 8);
    assert_eq!(disk.bytes_read(), before);
}

#[test]
fn tidying_keeps_a_trickling_replica_from_spreading_over_the_disk() {
    let (disk, mut log) = seeded();
    let mut writes = 0;
    churn(&mut log, 1..=2000, 10, |log| {
        writes += 1;
        if writes % 5 == 0 {
            append(log, A, 1, writes / 5..=writes / 5, 10);
        }
        tidy(log);
    });
    assert!(disk.used_bytes() < CAPACITY / 2, "{}", disk.used_bytes());
}

#[test]
fn on_a_disk_that_someone_else_filled_the_log_makes_do_or_says_so() {
    let (disk, mut log) = seeded();
    churn(&mut log, 1..=100, 20, |_| {});
    disk.set_full(true);
    churn(&mut log, 101..=1000, 5, |_| {});

    let mut write = |index| log.write(&[(A, Change::Append(entries(A, 1, index..=index, 900)))]);
    let (refused, error) = (1..).find_map(|index| Some((index, write(index).err()?))).unwrap();
    assert!(matches!(error, LogError::DiskFull { .. }), "{error}");
    let (mut log, found) = open(&disk);
    assert_eq!(found[&A].last.index, LogIndex(refused - 1));

    log.write(&[(A, Change::Truncate(checkpoint(refused - 1, 100)))]).unwrap();
    append(&mut log, A, 1, refused..=refused, 900);
}

#[test]
fn a_lowered_capacity_is_reached_as_segments_empty() {
    let (disk, mut log) = seeded();
    churn(&mut log, 1..=400, 300, |_| {});
    let (mut log, _) = Log::open(Arc::new(disk.clone()), config(CAPACITY / 4)).unwrap();
    churn(&mut log, 401..=900, 10, tidy);
    assert!(disk.used_bytes() <= CAPACITY / 4);
}

#[test]
fn a_segment_that_was_left_empty_keeps_no_shrunken_log_from_starting_on_a_full_disk() {
    let (disk, mut log) = seeded();
    churn(&mut log, 1..=400, 300, |_| {});
    // The process died as it made its next segment.
    let made = disk.files().iter().filter(|(name, _)| name.starts_with("segment-")).count();
    weir_wal::Disk::allocate(&disk, &format!("segment-{made:05}"), 0).unwrap();
    let reopen = || Log::open(Arc::new(disk.clone()), config(CAPACITY / 4)).unwrap().0;
    churn(&mut reopen(), 401..=900, 10, tidy);

    disk.set_size(disk.used_bytes());
    let mut log = reopen();
    churn(&mut log, 901..=1400, 10, tidy);
    assert_eq!(read_all(&log, B, 1400..=1400), entries(B, 1, 1400..=1400, 2000));
}

#[test]
fn a_lowered_capacity_is_reached_with_no_more_writes() {
    // The last segment is by turns the one being written, the next to be, and one that is pinned.
    for last in 300..340 {
        let (disk, mut log) = seeded();
        let mut trickled = 0;
        churn(&mut log, 1..=last, 300, |log| {
            trickled += 1;
            append(log, A, 1, trickled..=trickled, 60);
        });
        log.write(&[(B, Change::Truncate(checkpoint(last - 5, 100)))]).unwrap();
        let reopen = || Log::open(Arc::new(disk.clone()), config(CAPACITY / 4)).unwrap();
        tidy(&mut reopen().0);
        assert!(disk.used_bytes() <= CAPACITY / 4, "{} after {last}", disk.used_bytes());

        let (log, recovered) = reopen();
        assert!(recovered.values().all(|replica| replica.standing == Standing::Current));
        assert_eq!(read_all(&log, A, 1..=last), entries(A, 1, 1..=last, 60));
        assert_eq!(read_all(&log, B, last - 4..=last), entries(B, 1, last - 4..=last, 2000));
    }
}

#[test]
fn a_loss_of_power_while_the_log_shrinks_loses_nothing() {
    for changes in 0..120 {
        let (disk, mut log) = seeded();
        churn(&mut log, 1..=310, 300, |_| {});
        log.write(&[(B, Change::Truncate(checkpoint(280, 100)))]).unwrap();
        let reopen = || Log::open(Arc::new(disk.clone()), config(CAPACITY / 4)).unwrap();
        let (mut log, _) = reopen();
        disk.crash_after(changes);
        while log.tidy().unwrap_or(false) {}
        disk.power_loss();

        let (mut log, recovered) = reopen();
        assert!([A, B].iter().all(|id| recovered[id].standing == Standing::Unproven), "{changes}");
        tidy(&mut log);
        assert!(disk.used_bytes() <= CAPACITY / 4);
        assert_eq!(read_all(&log, B, 281..=310), entries(B, 1, 281..=310, 2000));
    }
}

/// What a write takes that holds only the manifest.
fn manifest_size(disk: &MemoryDisk, log: &mut Log) -> u64 {
    let before = disk.bytes_written();
    log.write(&[(B, vote(2))]).unwrap();
    disk.bytes_written() - before
}

#[test]
fn writes_do_not_grow_with_the_restarts_of_a_log_that_is_never_truncated() {
    let (disk, mut log) = seeded();
    let at_first = manifest_size(&disk, &mut log);
    for index in 1..=300 {
        log = open(&disk).0;
        append(&mut log, A, 1, index..=index, 500);
    }
    assert_eq!(manifest_size(&disk, &mut log), at_first);
    assert_eq!(read_all(&open(&disk).0, A, 1..=300), entries(A, 1, 1..=300, 500));
}

#[test]
fn the_manifest_does_not_grow_with_overwrites_once_their_damage_is_repaired() {
    let (disk, mut log) = seeded();
    let at_first = manifest_size(&disk, &mut log);
    for index in 1..=100 {
        append(&mut log, A, 1, index..=index + 1, 30);
    }
    for index in (2..100).step_by(2) {
        while let Some((file, at)) = disk.find(label(A, 1, index).as_bytes()) {
            disk.flip_bit(&file, at);
        }
    }
    tidy(&mut log);
    assert!(manifest_size(&disk, &mut log) > at_first);
    log.write(&[(A, Change::Repair(entries(A, 1, 1..=100, 30)))]).unwrap();
    tidy(&mut log);
    assert_eq!(manifest_size(&disk, &mut log), at_first);
    assert_eq!(read_all(&open(&disk).0, A, 1..=101), entries(A, 1, 1..=101, 30));
}

#[test]
fn a_start_reads_little_more_than_is_live_however_large_the_log_has_been() {
    let disk = MemoryDisk::new(0);
    let open = || Log::open(Arc::new(disk.clone()), config(8 * CAPACITY)).unwrap();
    let (mut log, _) = open();
    seed(&mut log);
    log.write(&[(B, Change::KeepRoom(5 * CAPACITY))]).unwrap();
    // A backlog fills half of the segments, and a trickle leaves something in each of those.
    for index in 1..=100 {
        append(&mut log, B, 1, index..=index, 30_000);
        append(&mut log, A, 1, index..=index, 10);
        tidy(&mut log);
    }
    log.write(&[(B, Change::Truncate(checkpoint(100, 100)))]).unwrap();
    tidy(&mut log);
    drop(log);

    let before = disk.bytes_read();
    let (log, _) = open();
    let read = disk.bytes_read() - before;
    assert!(read < disk.used_bytes() / 8, "{read} of {} bytes", disk.used_bytes());
    assert_eq!(read_all(&log, A, 1..=100), entries(A, 1, 1..=100, 10));
}

/// A log that had a backlog when its disk filled, and has drained since. Says how large it was.
fn drained_on_a_full_disk() -> (MemoryDisk, Log, u64) {
    let (disk, mut log) = seeded();
    churn(&mut log, 1..=200, 200, tidy);
    let largest = disk.used_bytes();
    disk.set_size(largest);
    log.look_at_disk().unwrap();
    tidy(&mut log);
    assert_eq!(disk.used_bytes(), largest, "it needs all that it has");
    log.write(&[(B, Change::Truncate(checkpoint(195, 100)))]).unwrap();
    (disk, log, largest)
}

#[test]
fn a_drained_log_gives_back_a_full_disk_that_nobody_else_is_taking() {
    let (disk, mut log, largest) = drained_on_a_full_disk();
    tidy(&mut log);
    assert!(!log.space().is_disk_full);
    for _ in 0..50 {
        log.look_at_disk().unwrap();
        tidy(&mut log);
    }
    assert!(disk.used_bytes() < largest / 2, "{} of {largest}", disk.used_bytes());
    assert_eq!(read_all(&open(&disk).0, B, 196..=200), entries(B, 1, 196..=200, 2000));
}

#[test]
fn whoever_takes_all_there_is_gets_only_a_sixteenth_of_the_log() {
    let (disk, mut log, largest) = drained_on_a_full_disk();
    for look in 1..=200 {
        log.look_at_disk().unwrap();
        tidy(&mut log);
        if look % 8 == 0 {
            disk.set_size(disk.used_bytes());
        }
    }
    assert!(disk.used_bytes() > largest / 8 * 7, "{} of {largest}", disk.used_bytes());
    append(&mut log, B, 1, 201..=300, 2000);
    churn(&mut log, 301..=1000, 100, tidy);
    assert_eq!(read_all(&open(&disk).0, B, 901..=1000), entries(B, 1, 901..=1000, 2000));
}
