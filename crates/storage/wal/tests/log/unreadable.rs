//! Bytes that the disk cannot read for now are neither copied nor written over.

use super::*;

/// A's few entries lie in segments that are otherwise B's.
fn sparse() -> (MemoryDisk, Log) {
    let (disk, mut log) = seeded();
    for index in 1..=40 {
        append(&mut log, A, 1, index..=index, 20);
        append(&mut log, B, 1, index..=index, 600);
    }
    (disk, log)
}

/// Goes round the segments several times.
fn churn(log: &mut Log, indexes: RangeInclusive<u64>) {
    for index in indexes {
        append(log, B, 1, index..=index, 600);
        log.write(&[(B, Change::Truncate(checkpoint(index, 10)))]).unwrap();
        log.look_at_disk().unwrap();
        tidy(log);
    }
}

#[test]
fn reads_that_fail_for_a_while_destroy_nothing_and_take_no_room_for_good() {
    let (disk, mut log) = sparse();
    let pool = log.space().pool;
    disk.set_reads_fail(true);
    churn(&mut log, 41..=500);
    assert!(log.space().pool < pool, "what cannot be emptied does not count as room");
    disk.set_reads_fail(false);
    let (restarted, _) = open(&disk.duplicate());
    assert_eq!(read_all(&restarted, A, 1..=40), entries(A, 1, 1..=40, 20));

    churn(&mut log, 501..=1500);
    assert_eq!(log.space().pool, pool);
    assert_eq!(read_all(&log, A, 1..=40), entries(A, 1, 1..=40, 20));
}

#[test]
fn what_a_start_could_not_read_is_still_there_for_the_next() {
    let (disk, _) = sparse();
    let (file, at) = disk.find(label(A, 1, 20).as_bytes()).unwrap();
    disk.spoil_sector(&file, at);
    let (mut log, found) = open(&disk);
    assert_eq!(found[&A].damage.first_entry(), Some(LogIndex(20)));
    churn(&mut log, 41..=1000);

    disk.mend_sectors();
    let (log, _) = open(&disk);
    assert_eq!(read_all(&log, A, 1..=40), entries(A, 1, 1..=40, 20));
}

#[test]
fn a_segment_with_a_bad_sector_is_used_again_once_its_entries_are_repaired() {
    for restarts in [false, true] {
        let (disk, mut log) = sparse();
        let pool = log.space().pool;
        let (file, at) = disk.find(label(A, 1, 20).as_bytes()).unwrap();
        disk.spoil_sector(&file, at);
        if restarts {
            log = open(&disk).0;
        }
        churn(&mut log, 41..=500);
        assert!(log.space().pool < pool);

        log.write(&[(A, Change::Repair(entries(A, 1, 20..=20, 20)))]).unwrap();
        tidy(&mut log);
        assert_eq!(log.space().pool, pool);
        churn(&mut log, 501..=1000);
        assert_eq!(read_all(&open(&disk).0, A, 1..=40), entries(A, 1, 1..=40, 20));
    }
}

#[test]
fn a_start_finds_entries_that_a_repair_has_moved_down() {
    let (disk, mut log) = seeded();
    (1..=8).for_each(|index| append(&mut log, A, 1, index..=index, 30));
    log.write(&[(A, Change::Truncate(checkpoint(1, 10))), (A, vote(2))]).unwrap();
    // So the repair cannot find where entry 2 begins, and takes the place of entry 1.
    disk.set_reads_fail(true);
    log.write(&[(A, Change::Repair(entries(A, 1, 2..=8, 30)))]).unwrap();
    disk.set_reads_fail(false);
    // The first copy of one, which is no longer needed.
    let (file, at) = disk.find(label(A, 1, 3).as_bytes()).unwrap();
    disk.flip_bit(&file, at);

    let (log, found) = open(&disk);
    assert!(found[&A].damage.is_empty());
    for index in 2..=8 {
        assert_eq!(read_all(&log, A, index..=index), entries(A, 1, index..=index, 30));
    }
}

#[test]
fn reads_that_fail_for_a_moment_of_a_start_do_not_hide_the_end_of_the_log() {
    let open = |disk: &MemoryDisk| Log::open(Arc::new(disk.clone()), config(128 << 20));
    for lost_power in [true, false] {
        let written = MemoryDisk::new(0);
        let mut log = open(&written).unwrap().0;
        seed(&mut log);
        (1..=10).for_each(|index| append(&mut log, A, 1, index..=index, 600));
        if lost_power {
            written.power_loss();
        }
        for (first, count) in (0..24).flat_map(|it| [2, 12, 500, 3000].map(|count| (it, count))) {
            let disk = written.duplicate();
            disk.fail_reads(first..first + count);
            if let Ok((_, found)) = open(&disk) {
                let last = found.get(&A).map(|it| it.last.index);
                assert_eq!(last, Some(LogIndex(10)), "{count} reads failed, from {first} on");
            }
            disk.fail_reads(0..0);
            let (log, _) = open(&disk).unwrap();
            assert_eq!(read_all(&log, A, 1..=10), entries(A, 1, 1..=10, 600));
        }
    }
}

#[test]
fn a_start_does_not_take_small_segments_that_cannot_be_read_for_empty() {
    let (disk, _) = sparse();
    // The two files of the identity are read, and then the disk goes away.
    let copy = disk.duplicate();
    copy.fail_reads(2..u64::MAX);
    assert!(Log::open(Arc::new(copy.clone()), config(CAPACITY)).is_err());
    copy.fail_reads(0..0);
    assert_eq!(read_all(&open(&copy).0, A, 1..=40), entries(A, 1, 1..=40, 20));
}
