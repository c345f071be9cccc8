//! A checkpoint is written a little at a time, and counts only once it is whole.

use super::*;

const LARGE: u64 = 64 << 20;

fn reopen(disk: &MemoryDisk) -> (Log, BTreeMap<LogId, Recovered>) {
    Log::open(Arc::new(disk.clone()), config(LARGE)).unwrap()
}

/// Both replicas have entries 1 to 9.
fn large() -> (MemoryDisk, Log) {
    let disk = MemoryDisk::new(0);
    let (mut log, _) = reopen(&disk);
    seed(&mut log);
    [A, B].into_iter().for_each(|id| append(&mut log, id, 1, 1..=9, 100));
    (disk, log)
}

fn write_parts(log: &mut Log, checkpoint: &Checkpoint) {
    for part in parts_of(checkpoint, 100_000) {
        log.write(&[(A, part)]).unwrap();
    }
}

#[test]
fn a_checkpoint_that_came_in_parts_is_not_written_again() {
    for take in [Change::Reset, Change::Truncate] {
        let (disk, mut log) = large();
        let whole = checkpoint(5, 450_000);
        write_parts(&mut log, &whole);
        assert_eq!(reopen(&disk.duplicate()).1[&A].checkpoint, checkpoint(0, 10));
        let before = disk.bytes_written();
        log.write(&[(A, take(whole.clone()))]).unwrap();
        assert!(disk.bytes_written() - before < 2000);
        assert_eq!(reopen(&disk).1[&A].checkpoint, whole);
    }
}

#[test]
fn the_parts_of_another_checkpoint_or_only_some_parts_are_not_taken_for_it() {
    let whole = checkpoint(5, 250_000);
    for other in [checkpoint(4, 250_000), Checkpoint { state: repeated("?", 9), ..whole.clone() }] {
        let (disk, mut log) = large();
        write_parts(&mut log, &other);
        log.write(&[(A, Change::Reset(whole.clone()))]).unwrap();
        assert_eq!(reopen(&disk).1[&A].checkpoint, whole);
    }
}

#[test]
fn what_is_begun_and_given_up_leaves_no_bytes_behind() {
    let (_, mut log) = large();
    for _ in 0..30 {
        write_parts(&mut log, &checkpoint(5, 450_000));
        log.write(&[(B, Change::Truncate(checkpoint(5, 450_000)))]).unwrap();
    }
    let small = Change::Reset(checkpoint(9, 10));
    log.write(&[(A, Change::Remove), (B, small)]).unwrap();
    tidy(&mut log);
    assert_eq!(log.space().checkpoints, 10 + 23);
    assert_eq!(log.reader().used_bytes(), LARGE / 64);
}

#[test]
fn a_replica_is_proven_only_together_with_the_checkpoint_that_it_copied() {
    let (disk, mut log) = large();
    let [a, b] = [checkpoint(5, 450_000), checkpoint(6, 460_000)];
    log.write(&[(A, Change::Truncate(a)), (B, Change::Truncate(b.clone())), (B, Change::Prove)])
        .unwrap();
    let found = reopen(&disk).1;
    assert_eq!([&found[&A].checkpoint, &found[&B].checkpoint], [&checkpoint(0, 10), &b]);
}

#[test]
fn a_checkpoint_that_still_waits_does_not_outlive_its_log_or_a_later_one() {
    let later = checkpoint(7, 10);
    for changes in [
        vec![Change::Truncate(later.clone())],
        vec![Change::Reset(later.clone())],
        vec![Change::Remove, vote(2), Change::Reset(later.clone())],
    ] {
        let (disk, mut log) = large();
        let waiting = checkpoint(5, 450_000);
        log.write(&[A, B].map(|id| (id, Change::Truncate(waiting.clone())))).unwrap();
        changes.into_iter().for_each(|change| log.write(&[(A, change)]).unwrap());
        tidy(&mut log);
        let found = reopen(&disk).1;
        assert_eq!([&found[&A].checkpoint, &found[&B].checkpoint], [&later, &waiting]);
    }
}

#[test]
fn a_crash_while_a_log_is_swapped_for_another_leaves_one_of_the_two() {
    let (old, new) = (checkpoint(0, 10), checkpoint(50, 9_000_000));
    for changes in 0..40 {
        let (disk, mut log) = large();
        disk.crash_after(changes);
        let is_written = log.write(&[(A, Change::Remove), (A, Change::Reset(new.clone()))]).is_ok();
        disk.restart();
        let found = reopen(&disk).1.remove(&A).expect("there is a log");
        let is_old = found.checkpoint == old && found.last.index == LogIndex(9);
        let is_new = found.checkpoint == new && found.vote == Default::default();
        assert!(is_new || (is_old && !is_written), "after {changes} changes");
    }
}
