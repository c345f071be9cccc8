//! Damage is noticed, blamed on as few replicas as can be, and repaired.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_log::ReadError;
use weir_log::Standing::{Current, Incomplete, Unproven};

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

#[test]
fn a_flipped_bit_costs_one_replica_its_standing_until_it_is_repaired_and_proven() {
    let (disk, _) = filled();
    spoil(&disk, &label(A, 1, 20));
    let (mut log, found) = open(&disk);
    assert_eq!((found[&A].standing, found[&A].last), (Incomplete, position(1, 19)));
    assert_eq!((found[&B].standing, found[&B].last), (Current, position(1, 40)));

    append(&mut log, A, 1, 20..=40, 600);
    assert_eq!(standings(&disk), [Incomplete, Current]);
    open(&disk).0.write(&[(A, Change::Prove)]).unwrap();
    assert_eq!(standings(&disk), [Current, Current]);
    assert_eq!(read_all(&open(&disk).0, A, 1..=40), entries(A, 1, 1..=40, 600));
}

#[test]
fn damage_that_a_read_finds_is_repaired_by_appending_over_it() {
    let (disk, mut log) = filled();
    spoil(&disk, &label(A, 1, 20));
    let read = |from| log.reader().read(A, LogIndex(from), LogIndex(40), usize::MAX);
    assert_eq!(read(1).unwrap().len(), 19);
    assert_eq!(read(20), Err(ReadError::Damaged));
    assert_eq!(read(21).unwrap().len(), 20);
    append(&mut log, A, 1, 20..=40, 600);
    assert_eq!(read_all(&log, A, 1..=40), entries(A, 1, 1..=40, 600));
    assert_eq!(standings(&disk), [Current, Current]);
}

#[test]
fn a_replica_whose_checkpoint_is_lost_is_absent() {
    let (disk, mut log) = filled();
    log.write(&[(A, Change::Truncate(checkpoint(5, 100)))]).unwrap();
    log.write(&[(B, vote(2))]).unwrap();
    spoil(&disk, "<state 5>");
    assert_eq!(open(&disk).1.into_keys().collect::<Vec<_>>(), [B]);
}

#[test]
fn a_spoiled_last_write_is_a_torn_tail_unless_the_mark_knows_better() {
    for (reboot, expected) in [(true, Unproven), (false, Incomplete)] {
        let (disk, mut log) = filled();
        append(&mut log, A, 1, 41..=41, 30);
        spoil(&disk, &label(A, 1, 41));
        if reboot {
            disk.power_loss();
        }
        assert_eq!(standings(&disk), [expected, Unproven]);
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
fn a_lost_identity_file_is_mended_from_its_copy() {
    let (disk, _) = filled();
    for name in ["identity", "identity-copy"] {
        disk.flip_bit(name, 8);
        assert_eq!(standings(&disk), [Current, Current]);
    }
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
        let (log, found) = open(&disk);
        for (id, found) in found {
            let indexes = 1..=found.last.index.0;
            assert_eq!(read_all(&log, id, indexes.clone()), entries(id, 1, indexes, 600));
        }
    }
}
