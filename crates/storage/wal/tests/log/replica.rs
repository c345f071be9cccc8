//! What each change does to one replica's log.

use weir_log::{DiskId, OwnDisk, ReadError, Registration, footprint};
use weir_wal::LogError;

use super::*;

#[test]
fn a_restart_reports_all_that_a_replica_needs() {
    let (disk, mut log) = seeded();
    let mut written = [entries(A, 1, 1..=3, 100), entries(A, 4, 4..=6, 300)].concat();
    written[4].kind = EntryKind::Membership;
    let changes = [vote(4), Change::Append(written.clone()), Change::Commit(LogIndex(5))];
    log.write(&changes.map(|change| (A, change))).unwrap();
    log.write(&[(A, Change::Truncate(checkpoint(1, 50)))]).unwrap();

    let (log, found) = open(&disk);
    let found = &found[&A];
    assert_eq!((found.vote.term, found.commit, found.last), (Term(4), LogIndex(5), position(4, 6)));
    assert_eq!(found.checkpoint, checkpoint(1, 50));
    assert_eq!(found.term_starts, [position(1, 2), position(4, 4)]);
    assert_eq!(found.membership_entries, [written[4].clone()]);
    let sum: u64 = found.footprints.iter().map(|(_, sum)| sum).sum();
    assert_eq!(sum, 2 * footprint(100) + 3 * footprint(300));
    assert_eq!(read_all(&log, A, 2..=6), written[1..]);
}

#[test]
fn an_overwritten_suffix_stays_gone_when_what_replaced_it_is_truncated() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=10, 100);
    append(&mut log, A, 2, 7..=7, 100);
    log.write(&[(A, Change::Truncate(checkpoint(7, 10)))]).unwrap();
    let (log, found) = open(&disk);
    assert_eq!(found[&A].last.index, LogIndex(7));
    assert_eq!(log.reader().read(A, LogIndex(8), LogIndex(8), 1), Err(ReadError::Gone));
}

#[test]
fn a_reset_keeps_the_vote_and_a_removal_does_not() {
    let (disk, mut log) = seeded();
    let reset = Change::Reset(checkpoint(9, 10));
    log.write(&[(A, vote(3)), (A, reset.clone())]).unwrap();
    log.write(&[(B, vote(3)), (B, Change::Remove), (B, reset)]).unwrap();
    let (_, found) = open(&disk);
    assert_eq!((found[&A].vote.term, found[&B].vote.term), (Term(3), Term(0)));
}

#[test]
fn a_read_gives_one_entry_however_large_and_no_more_than_it_was_asked_for() {
    let (_, mut log) = seeded();
    append(&mut log, A, 1, 1..=9, 1000);
    let count = |from, through, max_bytes| {
        log.reader().read(A, LogIndex(from), LogIndex(through), max_bytes).map(|read| read.len())
    };
    assert_eq!([count(2, 9, 1), count(2, 9, 3500), count(2, 3, 9000)], [Ok(1), Ok(3), Ok(2)]);
    assert_eq!([count(0, 9, 1), count(10, 11, 1)], [Err(ReadError::Gone); 2]);
}

#[test]
fn a_read_of_empty_entries_is_bounded() {
    let (_, mut log) = seeded();
    append(&mut log, A, 1, 1..=100, 0);
    let read = log.reader().read(A, LogIndex(1), LogIndex(100), 10 * footprint(0) as usize);
    assert_eq!(read.unwrap().len(), 11);
}

#[test]
fn a_read_leaves_other_replicas_bytes_alone() {
    let disk = MemoryDisk::new(0);
    let (mut log, _) = Log::open(Arc::new(disk.clone()), config(64 << 20)).unwrap();
    seed(&mut log);
    for index in 1..=100 {
        append(&mut log, A, 1, index..=index, 20_000);
        append(&mut log, B, 1, index..=index, 80_000);
    }
    let before = disk.bytes_read();
    log.reader().read(A, LogIndex(1), LogIndex(100), usize::MAX).unwrap();
    assert!(disk.bytes_read() - before < 100 * 22_000);
}

#[test]
fn a_large_checkpoint_does_not_hold_up_the_write_that_brings_it() {
    let disk = MemoryDisk::new(0);
    let reopen = || Log::open(Arc::new(disk.clone()), config(64 << 20)).unwrap();
    let (mut log, _) = reopen();
    seed(&mut log);
    append(&mut log, A, 1, 1..=5, 100);
    let before = disk.bytes_written();
    log.write(&[(A, Change::Truncate(checkpoint(3, 3 << 20)))]).unwrap();
    assert!(disk.bytes_written() - before < 100_000);
    tidy(&mut log);
    assert_eq!(reopen().1[&A].checkpoint, checkpoint(3, 3 << 20));
}

#[test]
fn a_commit_alone_costs_no_write() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=5, 100);
    let before = disk.bytes_written();
    log.write(&[(A, Change::Commit(LogIndex(5)))]).unwrap();
    assert_eq!(disk.bytes_written(), before);
}

#[test]
fn a_commit_is_durable_once_it_is_flushed() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=5, 100);
    log.write(&[(A, Change::Commit(LogIndex(5)))]).unwrap();
    log.write(&[(A, Change::Flush)]).unwrap();
    assert_eq!(open(&disk).1[&A].commit, LogIndex(5));
}

#[test]
fn an_append_that_leaves_a_gap_is_refused() {
    let (_, mut log) = seeded();
    let refused = log.write(&[(A, Change::Append(entries(A, 1, 2..=2, 10)))]);
    assert!(matches!(refused, Err(LogError::Gap { .. })));
}

#[test]
fn terms_and_memberships_leave_the_log_with_their_entries_and_no_sooner() {
    let mut written = Vec::from_iter((1..=8).flat_map(|it| entries(A, it / 2 + 1, it..=it, 20)));
    written.iter_mut().for_each(|entry| entry.kind = EntryKind::Membership);
    for (base, last) in (0..=8).flat_map(|base| (base..=8).map(move |last| (base, last))) {
        let (disk, mut log) = seeded();
        let changes = [
            Change::Append(written.clone()),
            Change::Truncate(checkpoint(base, 10)),
            Change::Discard(LogIndex(last + 1)),
        ];
        log.write(&changes.map(|change| (A, change))).unwrap();
        let (found, kept) = (&open(&disk).1[&A], &written[base as usize..last as usize]);
        let mut term_starts = Vec::from_iter(kept.iter().map(|entry| entry.position));
        term_starts.dedup_by_key(|position| position.term);
        assert_eq!((&found.term_starts, &found.membership_entries[..]), (&term_starts, kept));
    }
}

#[test]
fn a_restart_reports_the_latest_registration_of_each_disk_in_whatever_order_they_came() {
    let (disk, mut log) = seeded();
    let first = Registration::default().next(DiskId(9));
    let promoted = first.next_in(Term(3), DiskId(8));
    // By a leader of an earlier term than the last promotion's.
    let again = promoted.next_in(Term(2), DiskId(7));
    assert!(Registration::default() < first && first < promoted && promoted < again);
    assert_eq!([first.disk, promoted.disk, again.disk], [9, 8, 7].map(DiskId));
    assert_eq!((promoted.term, again.term), (Term(3), Term(3)));
    let own = OwnDisk { id: DiskId(9), since: first };
    let changes = [(2, first), (2, again), (2, promoted), (3, first)]
        .map(|(broker, it)| (A, Change::Register(BrokerId(broker), it)));
    log.write(&changes).unwrap();
    log.write(&[(A, Change::Identify(own)), (A, Change::Reset(checkpoint(5, 10)))]).unwrap();

    let Recovered { mut registry, own_disk, .. } = open(&disk).1[&A].clone();
    assert_eq!(own_disk, own);
    assert!(registry.iter().eq([(BrokerId(2), again), (BrokerId(3), first)]));
    assert_eq!([again, promoted].map(|it| registry.raise(BrokerId(3), it)), [true, false]);
    assert!(!registry.raise(BrokerId(2), again));
}

#[test]
fn a_membership_includes_its_voters_and_its_learners() {
    let members = Membership { voters: [BrokerId(1)].into(), learners: [BrokerId(2)].into() };
    assert_eq!([1, 2, 3].map(|id| members.includes(BrokerId(id))), [true, true, false]);
}

#[test]
#[should_panic(expected = "is committed")]
fn an_entry_that_a_checkpoint_covers_is_never_replaced() {
    let (_, mut log) = seeded();
    append(&mut log, A, 1, 1..=5, 10);
    let over = Change::Append(entries(A, 2, 3..=3, 10));
    let _ = log.write(&[(A, Change::Truncate(checkpoint(3, 10))), (A, over)]);
}
