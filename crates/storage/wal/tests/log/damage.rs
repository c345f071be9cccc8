//! Damage is noticed, blamed on as few replicas as can be, and repaired.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_log::Standing::{Current, Incomplete, Unproven};
use weir_log::{Damage, ReadError};

use super::standing::standings;
use super::*;

/// Both replicas have entries 1 to 40, over several segments.
fn filled() -> (MemoryDisk, Log) {
    let (disk, mut log) = seeded();
    for index in 1..=40 {
        let both = [A, B].map(|id| (id, Change::Append(entries(id, 1, index..=index, 600))));
        log.write(&both).unwrap();
    }
    (disk, log)
}

fn spoil(disk: &MemoryDisk, text: &str) {
    let (file, at) = disk.find(text.as_bytes()).unwrap();
    disk.flip_bit(&file, at);
}

/// The first byte of an entry's header.
fn spoil_header(disk: &MemoryDisk, id: LogId, index: u64) {
    let (file, at) = disk.find(label(id, 1, index).as_bytes()).unwrap();
    disk.flip_bit(&file, at - 23);
}

fn only(first: u64, last: u64) -> Damage {
    Damage::of_entries(LogIndex(first), LogIndex(last))
}

fn repair(log: &mut Log, id: LogId, indexes: RangeInclusive<u64>) {
    log.write(&[(id, Change::Repair(entries(id, 1, indexes, 600)))]).unwrap();
}

fn scrub(log: &Log, id: LogId) -> Damage {
    let (mut all, mut next) = (Damage::default(), Some(LogIndex(0)));
    while let Some(from) = next {
        let step = log.reader().scrub(id, from, 2000);
        all.checkpoint |= step.damage.checkpoint;
        step.damage.entries.iter().for_each(|run| all.add(*run.start(), *run.end()));
        next = step.next;
    }
    all
}

#[test]
fn a_flipped_bit_costs_one_entry_until_it_is_repaired_and_nothing_else() {
    let (disk, _) = filled();
    spoil(&disk, &label(A, 1, 20));
    for _ in 0..2 {
        let (log, found) = open(&disk);
        assert_eq!((found[&A].standing, found[&A].last), (Current, position(1, 40)));
        assert_eq!([&found[&A].damage, &found[&B].damage], [&only(20, 20), &Damage::default()]);
        assert_eq!(read_all(&log, A, 21..=40), entries(A, 1, 21..=40, 600));
    }
    repair(&mut open(&disk).0, A, 20..=20);
    let (log, found) = open(&disk);
    assert!(found[&A].damage.is_empty());
    assert_eq!(read_all(&log, A, 1..=40), entries(A, 1, 1..=40, 600));
}

#[test]
fn damage_that_a_read_finds_is_repaired_in_place_or_by_appending_over_it() {
    for is_in_place in [true, false] {
        let (disk, mut log) = filled();
        spoil(&disk, &label(A, 1, 20));
        let read = |from| log.reader().read(A, LogIndex(from), LogIndex(40), usize::MAX);
        assert_eq!(read(1).unwrap().len(), 19);
        assert_eq!(read(20), Err(ReadError::Damaged { first: LogIndex(20), last: LogIndex(20) }));
        assert_eq!(read(21).unwrap().len(), 20);
        if is_in_place {
            repair(&mut log, A, 20..=20)
        } else {
            append(&mut log, A, 1, 20..=40, 600)
        }
        assert_eq!(read_all(&log, A, 1..=40), entries(A, 1, 1..=40, 600));
        assert_eq!(standings(&disk), [Current, Current]);
    }
}

#[test]
fn damaged_headers_hide_neither_the_entries_behind_them_nor_terms_and_memberships() {
    let (disk, mut log) = seeded();
    let mut written = [entries(A, 1, 1..=5, 50), entries(A, 3, 6..=9, 50)].concat();
    written[4].kind = EntryKind::Membership;
    log.write(&[(A, Change::Append(written.clone())), (A, vote(3))]).unwrap();
    log.write(&[(B, vote(2))]).unwrap();
    for (term, index) in [(1, 5), (3, 6), (3, 9)] {
        let (file, at) = disk.find(label(A, term, index).as_bytes()).unwrap();
        disk.flip_bit(&file, at - 10);
    }
    let (mut log, found) = open(&disk);
    let found = &found[&A];
    assert_eq!(found.damage.entries, [LogIndex(5)..=LogIndex(6), LogIndex(9)..=LogIndex(9)]);
    assert_eq!((found.vote.term, found.last), (Term(3), position(3, 9)));
    assert_eq!(found.term_starts, [position(1, 1), position(3, 6)]);
    assert_eq!(found.membership_entries, [written[4].clone()]);
    assert_eq!(read_all(&log, A, 7..=8), written[6..8]);
    for place in [4, 5, 8] {
        log.write(&[(A, Change::Repair(vec![written[place].clone()]))]).unwrap();
    }
    assert_eq!(read_all(&open(&disk).0, A, 1..=9), written);
}

#[test]
fn a_repair_needs_no_copy_of_damaged_entries_that_the_checkpoint_covers() {
    let disk = MemoryDisk::new(0);
    // In so large a log, no sparse index entry lies among these entries.
    let reopen = || Log::open(Arc::new(disk.clone()), config(512 << 20)).unwrap();
    let (mut log, _) = reopen();
    seed(&mut log);
    append(&mut log, A, 1, 1..=20, 600);
    log.write(&[(A, Change::Truncate(checkpoint(10, 100)))]).unwrap();
    (8..=13).for_each(|index| spoil_header(&disk, A, index));
    let (mut log, found) = reopen();
    assert_eq!(found[&A].damage, only(11, 13));
    repair(&mut log, A, 11..=11);
    assert_eq!(reopen().1[&A].damage, only(12, 13));
    repair(&mut reopen().0, A, 12..=13);
    let (log, found) = reopen();
    assert!(found[&A].damage.is_empty() && scrub(&log, A).is_empty());
    assert_eq!(read_all(&log, A, 11..=20), entries(A, 1, 11..=20, 600));
}

#[test]
fn an_entry_is_repaired_though_the_one_before_it_is_still_damaged() {
    let disk = MemoryDisk::new(0);
    // In so large a log, no sparse index entry lies among these entries.
    let reopen = || Log::open(Arc::new(disk.clone()), config(512 << 20)).unwrap();
    let (mut log, _) = reopen();
    seed(&mut log);
    append(&mut log, A, 1, 1..=9, 600);
    (4..=5).for_each(|index| spoil(&disk, &label(A, 1, index)));
    repair(&mut log, A, 5..=5);
    assert_eq!(reopen().1[&A].damage, only(4, 4));
}

#[test]
fn a_restart_prefers_a_repair_to_the_original_though_the_repairs_manifest_is_lost() {
    let (disk, mut log) = filled();
    spoil(&disk, &label(A, 1, 20));
    repair(&mut log, A, 20..=20);
    let (file, at) = disk.find(label(A, 1, 20).as_bytes()).unwrap();
    log.write(&[(B, vote(2))]).unwrap();
    // The manifest's header begins within these bytes.
    (at + 600..at + 640).for_each(|at| disk.flip_bit(&file, at));
    assert!(scrub(&log, A).is_empty());
    assert_eq!(open(&disk).1[&A].damage, Damage::default());
}

#[test]
fn a_repair_is_not_written_into_a_file_that_is_gone() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=2, 600);
    let file = disk.find(label(A, 1, 2).as_bytes()).unwrap().0;
    disk.truncate_file(&file, 0);
    disk.remove_file(&file);
    assert!(log.reader().read(A, LogIndex(2), LogIndex(2), 1 << 20).is_err());
    repair(&mut log, A, 1..=2);
    assert_eq!(read_all(&log, A, 1..=2), entries(A, 1, 1..=2, 600));
    assert!(disk.find(label(A, 1, 2).as_bytes()).is_some());
}

#[test]
fn a_repair_with_an_entry_of_another_term_changes_nothing() {
    let (_, mut log) = filled();
    log.write(&[(A, Change::Repair(entries(A, 2, 20..=20, 900)))]).unwrap();
    assert_eq!(read_all(&log, A, 1..=40), entries(A, 1, 1..=40, 600));
}

#[test]
fn a_replica_whose_checkpoint_is_damaged_keeps_its_vote_its_members_and_its_entries() {
    let (disk, mut log) = filled();
    let mut good = checkpoint(5, 100);
    good.membership.voters.insert(BrokerId(7));
    log.write(&[(A, Change::Truncate(good.clone())), (A, vote(4))]).unwrap();
    log.write(&[(B, vote(2))]).unwrap();
    spoil(&disk, "<state 5>");
    let (mut log, found) = open(&disk);
    let found = &found[&A];
    assert_eq!(found.damage, Damage { checkpoint: true, entries: vec![] });
    assert_eq!(found.checkpoint, Checkpoint { state: Bytes::new(), ..good.clone() });
    assert_eq!((found.standing, found.vote.term, found.last), (Current, Term(4), position(1, 40)));
    log.write(&[(A, Change::Truncate(good.clone()))]).unwrap();
    let (log, found) = open(&disk);
    assert_eq!(found[&A].checkpoint, good);
    assert_eq!(read_all(&log, A, 6..=40), entries(A, 1, 6..=40, 600));
}

#[test]
fn an_unreadable_sector_is_damage_to_just_what_lies_in_it() {
    let (disk, mut log) = filled();
    log.write(&[(B, vote(2))]).unwrap();
    log.write(&[(B, vote(2))]).unwrap();
    let (image, mut harmless) = (disk.image(), 0);
    for (name, size) in disk.files() {
        for at in (0..size).step_by(512) {
            disk.roll_back(&image);
            disk.power_loss();
            disk.spoil_sector(&name, at);
            let (mut log, found) = open(&disk);
            harmless += u64::from(found.values().all(|found| found.damage.is_empty()));
            for id in [A, B] {
                let Recovered { standing, last, damage, .. } = &found[&id];
                assert_eq!((*standing, *last), (Unproven, position(1, 40)), "{name} {at}");
                assert!(damage.parts() <= 1, "{name} {at}: {damage:?}");
                damage.first_entry().inspect(|index| repair(&mut log, id, index.0..=index.0));
                assert_eq!(read_all(&log, id, 1..=40), entries(id, 1, 1..=40, 600));
            }
        }
    }
    assert!(harmless > 0);
}

#[test]
fn the_scrubber_finds_all_that_a_restart_would() {
    let (disk, mut log) = filled();
    log.write(&[(A, Change::Truncate(checkpoint(5, 100)))]).unwrap();
    log.write(&[(B, vote(2))]).unwrap();
    assert!(scrub(&log, A).is_empty());
    spoil(&disk, "<state 5>");
    spoil(&disk, &label(A, 1, 10));
    spoil_header(&disk, A, 20);
    // The header of its frame, which a reader does not need.
    let (file, at) = disk.find(label(A, 1, 30).as_bytes()).unwrap();
    disk.flip_bit(&file, at - 23 - 20);
    let (file, at) = disk.find(label(A, 1, 35).as_bytes()).unwrap();
    disk.spoil_sector(&file, at);
    let found = scrub(&log, A);
    assert_eq!((found.checkpoint, found.entry_count()), (true, 4));
    assert_eq!(found, open(&disk).1[&A].damage);
}

#[test]
fn the_scrubber_keeps_each_step_small_and_passes_over_no_entry() {
    let (disk, log) = filled();
    (1..=40).for_each(|index| spoil(&disk, &label(A, 1, index)));
    for bytes in [1, 5000] {
        let (mut found, mut next, mut read) = (Damage::default(), Some(LogIndex(1)), 0);
        while let Some(from) = next {
            let step = log.reader().scrub(A, from, bytes);
            let count = step.damage.entry_count();
            assert!(count <= 20, "{step:?}");
            assert!(step.next.is_none() || step.bytes >= bytes as u64, "{step:?}");
            step.damage.entries.iter().for_each(|run| found.add(*run.start(), *run.end()));
            (next, read) = (step.next, read + step.bytes);
        }
        assert!(found == only(1, 40) && read >= 40 * 600, "{found:?} in {read} bytes");
    }
    // A step that begins with the last entry.
    let (_, mut log) = seeded();
    append(&mut log, A, 1, 1..=2, 600);
    assert_eq!(log.reader().scrub(A, LogIndex(1), 1).next, Some(LogIndex(2)));
}

#[test]
fn a_segment_with_an_unreadable_sector_does_not_stop_the_log() {
    let (disk, mut log) = filled();
    let (file, at) = disk.find(label(A, 1, 20).as_bytes()).unwrap();
    disk.spoil_sector(&file, at);
    for index in 41..3000 {
        append(&mut log, B, 1, index..=index, 600);
        append(&mut log, A, 1, index..=index, 10);
        log.write(&[(B, Change::Truncate(checkpoint(index, 10)))]).unwrap();
        tidy(&mut log);
    }
    assert_eq!(open(&disk).1[&A].damage, only(20, 20));
}

#[test]
fn a_spoiled_last_write_is_a_torn_tail_unless_the_mark_knows_better() {
    for (reboot, standing, last) in [(true, Unproven, 40), (false, Current, 41)] {
        let (disk, mut log) = filled();
        append(&mut log, A, 1, 41..=41, 30);
        spoil(&disk, &label(A, 1, 41));
        if reboot {
            disk.power_loss();
        }
        let (_, found) = open(&disk);
        assert_eq!((found[&A].standing, found[&A].last), (standing, position(1, last)));
        assert_eq!(found[&A].damage, if reboot { Damage::default() } else { only(41, 41) });
    }
}

#[test]
fn with_the_mark_no_damage_to_the_last_write_loses_a_vote_or_an_intact_entry() {
    let (disk, mut log) = filled();
    log.write(&[(A, vote(7)), (A, Change::Append(entries(A, 1, 41..=41, 30)))]).unwrap();
    let (file, at) = disk.find(label(A, 1, 41).as_bytes()).unwrap();
    let sector = at / 512 * 512;
    for flipped in (sector..sector + 512).map(Some).chain([None]) {
        let disk = disk.duplicate();
        flipped.map_or_else(|| disk.spoil_sector(&file, at), |at| disk.flip_bit(&file, at));
        let (_, found) = open(&disk);
        let Recovered { standing, vote, last, damage, .. } = &found[&A];
        assert_eq!((*standing, vote.term, *last), (Current, Term(7), position(1, 41)));
        assert_eq!(damage.is_empty(), flipped.is_some_and(|it| it >= at + 30), "{flipped:?}");
    }
}

#[test]
fn once_the_manifest_is_repeated_the_last_write_needs_no_mark() {
    let (disk, mut log) = filled();
    assert!(log.repeat_manifest_after().is_some());
    log.repeat_manifest().unwrap();
    assert!(log.repeat_manifest_after().is_none());
    spoil(&disk, &label(B, 1, 40));
    disk.power_loss();
    let (_, found) = open(&disk);
    assert_eq!((found[&B].last, &found[&B].damage), (position(1, 40), &only(40, 40)));
}

#[test]
fn after_a_clean_stop_no_garbled_end_passes_for_a_torn_write() {
    // The third write from the end is the first of its start.
    for garbled in 0..5 {
        let (disk, mut log) = seeded();
        log.write(&[(A, Change::Upgrade(ClusterVersion::NEWEST))]).unwrap();
        append(&mut log, B, 1, 1..=1, 30);
        let mut log = open(&disk).0;
        append(&mut log, B, 1, 2..=2, 30);
        log.close(weir_log::CleanStop { number: 1, boot_id: BootId(7) }).unwrap();
        disk.power_loss();
        let (file, at) = disk.find(label(B, 1, 2).as_bytes()).unwrap();
        let block = weir_wal::Disk::block_size(&disk) as u64;
        let end = (at / block + 2) * block;
        (end - garbled * block..end).for_each(|at| disk.flip_bit(&file, at));
        for _ in 0..2 {
            let expected = if garbled < 2 { Unproven } else { Incomplete };
            assert_eq!(standings(&disk), [Unproven, expected], "{garbled} blocks");
            disk.power_loss();
        }
        open(&disk).0.write(&[(B, vote(2)), (B, Change::Prove)]).unwrap();
        disk.power_loss();
        assert_eq!(standings(&disk), [Unproven; 2], "that stop is held against a later write");
    }
}

#[test]
fn two_spoiled_writes_at_the_end_are_damage_even_with_no_mark() {
    let (disk, _) = filled();
    spoil(&disk, &label(A, 1, 39));
    spoil(&disk, &label(A, 1, 40));
    disk.power_loss();
    assert_eq!(standings(&disk), [Incomplete, Incomplete]);
}

#[test]
fn two_writes_at_the_end_that_lie_in_unreadable_sectors_are_damage() {
    // Some of these lie at the start of a segment, or across the end of one.
    for last in 41..80 {
        let (disk, mut log) = filled();
        (41..=last + 1).for_each(|index| append(&mut log, A, 1, index..=index, 30));
        for index in [last, last + 1] {
            let (file, at) = disk.find(label(A, 1, index).as_bytes()).unwrap();
            disk.spoil_sector(&file, at);
        }
        disk.power_loss();
        // If the second entry took two writes, the first of them still names the entry before.
        let found = &open(&disk).1[&A];
        assert!(found.standing == Incomplete || found.last.index.0 >= last, "{last}");
    }
}

#[test]
fn no_lost_or_shortened_file_passes_for_a_shorter_log() {
    let (disk, _) = filled();
    disk.power_loss();
    let image = disk.image();
    for (name, size) in disk.files() {
        for size in [None, Some(0), Some(size / 3), Some(size - 1)] {
            disk.roll_back(&image);
            disk.power_loss();
            match size {
                Some(size) => disk.truncate_file(&name, size),
                None => disk.remove_file(&name),
            }
            for (id, found) in open(&disk).1 {
                let whole = found.last == position(1, 40);
                assert!(whole || found.standing == Incomplete, "{name} {size:?} {id}: {found:?}");
            }
        }
    }
}

#[test]
fn an_emptied_segment_costs_nothing_that_lies_in_later_ones() {
    let (disk, _) = filled();
    disk.truncate_file(&disk.find(label(A, 1, 15).as_bytes()).unwrap().0, 0);
    let (log, found) = open(&disk);
    assert_eq!((found[&A].standing, found[&A].last), (Current, position(1, 40)));
    assert_eq!(read_all(&log, A, 30..=40), entries(A, 1, 30..=40, 600));
}

#[test]
fn a_lost_identity_file_is_mended_from_its_copy() {
    let (disk, _) = filled();
    for name in ["identity", "identity-copy"] {
        disk.remove_file(name);
        assert_eq!(standings(&disk), [Current, Current]);
    }
}

#[test]
fn a_flipped_bit_in_both_identity_files_costs_nothing() {
    let (disk, _) = filled();
    for repetition in 0..8 {
        for name in ["identity", "identity-copy"] {
            disk.flip_bit(name, 8 + repetition % 4 * 128);
        }
        assert_eq!(standings(&disk), [Current, Current]);
    }
}

#[test]
fn a_disk_on_which_neither_identity_file_can_be_read_is_left_as_it_is() {
    let (disk, _) = filled();
    let files = disk.files();
    ["identity", "identity-copy"].into_iter().for_each(|name| disk.spoil_sector(name, 0));
    assert!(Log::open(Arc::new(disk.clone()), config(CAPACITY)).is_err());
    assert_eq!(disk.files(), files);
}

#[test]
fn mutated_files_never_cause_a_panic_or_a_wrong_entry() {
    let (disk, _) = filled();
    let image = disk.image();
    for seed in 0..2000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        disk.roll_back(&image);
        let files = disk.files();
        for _ in 0..1 << rng.random_range(0..8) {
            let (name, size) = &files[rng.random_range(0..files.len())];
            let at = rng.random_range(0..*size);
            (at..at + (1 << rng.random_range(0..7))).for_each(|at| disk.flip_bit(name, at));
        }
        let (mut log, found) = open(&disk);
        for (id, found) in found {
            for run in found.damage.entries {
                repair(&mut log, id, run.start().0..=run.end().0);
            }
            let indexes = 1..=found.last.index.0;
            assert_eq!(read_all(&log, id, indexes.clone()), entries(id, 1, indexes, 600));
        }
    }
}
