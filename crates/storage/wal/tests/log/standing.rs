//! When a replica may trust its disk (I12, P9).

use weir_log::Standing::{self, Current, Incomplete, Unproven};
use weir_log::{CleanStop, DiskId, OwnDisk, Registration};
use weir_wal::{Disk, LogError};

use super::*;

pub fn standings(disk: &MemoryDisk) -> [Standing; 2] {
    let (_, found) = open(disk);
    [found[&A].standing, found[&B].standing]
}

#[test]
fn a_crashed_process_is_current_and_a_rebooted_machine_is_not() {
    let (disk, _) = seeded();
    assert_eq!(standings(&disk), [Current, Current]);
    disk.power_loss();
    assert_eq!(standings(&disk), [Unproven, Unproven]);
    open(&disk).0.write(&[(A, Change::Prove)]).unwrap();
    assert_eq!(standings(&disk), [Current, Unproven]);
}

#[test]
fn doubt_outlasts_a_reboot_until_the_replica_is_proven() {
    let (disk, mut log) = seeded();
    log.write(&[(A, Change::Doubt)]).unwrap();
    assert_eq!(standings(&disk), [Incomplete, Current]);
    disk.power_loss();
    assert_eq!(standings(&disk), [Incomplete, Unproven]);
}

#[test]
fn a_dismissal_outlasts_a_reboot_and_a_new_log_that_begins_before_it() {
    let (disk, mut log) = seeded();
    let (old, dismissed_at) = (checkpoint(3, 10), checkpoint(90, 10).position);
    log.write(&[(A, Change::Dismiss(dismissed_at))]).unwrap();
    log.write(&[(A, Change::Dismiss(old.position)), (A, Change::Reset(old))]).unwrap();
    disk.power_loss();
    assert_eq!(open(&disk).1[&A].dismissed_at, dismissed_at);
}

#[test]
fn a_rolled_back_disk_is_never_current() {
    let (disk, mut log) = seeded();
    let image = disk.image();
    log.write(&[(A, vote(2))]).unwrap();
    disk.roll_back(&image);
    assert_eq!(standings(&disk), [Incomplete, Unproven]);
    disk.roll_back(&image);
    assert_eq!(standings(&disk), [Incomplete, Unproven]);
}

#[test]
fn the_right_disk_is_whole_after_starts_on_an_old_copy_but_for_what_rejoined_there() {
    for (rejoined, expected) in [(None, Unproven), (Some(B), Incomplete)] {
        let (disk, mut log) = seeded();
        let old = disk.image();
        log.write(&[(A, vote(2)), (B, vote(2))]).unwrap();
        let right = disk.image();
        for _ in 0..2 {
            disk.roll_back(&old);
            assert_eq!(standings(&disk), [Incomplete, Incomplete]);
        }
        let (mut log, _) = open(&disk);
        rejoined.inspect(|&it| log.write(&[(it, vote(3)), (it, Change::Prove)]).unwrap());
        disk.roll_back(&right);
        assert_eq!(standings(&disk), [Unproven, expected]);
    }
}

#[test]
fn the_right_disk_is_whole_after_an_old_copy_though_it_died_between_a_write_and_its_mark() {
    let (disk, mut log) = seeded();
    log.write(&[(A, Change::Upgrade(ClusterVersion::FOURTH))]).unwrap();
    let old = disk.image();
    append(&mut log, A, 1, 1..=1, 10);
    let mark = disk.load_mark(BrokerId(1)).unwrap();
    append(&mut log, A, 1, 2..=2, 10);
    disk.store_mark(BrokerId(1), &mark).unwrap();
    let right = disk.image();
    disk.roll_back(&old);
    assert_eq!(standings(&disk), [Incomplete, Unproven]);
    disk.roll_back(&right);
    assert_eq!(standings(&disk), [Unproven, Unproven]);
}

#[test]
fn an_image_that_went_further_on_another_timeline_is_not_current() {
    let (disk, _) = seeded();
    let fork = disk.image();
    let write_on = |term, writes| {
        let (mut log, _) = open(&disk);
        log.write(&[(A, Change::Prove), (B, Change::Prove)]).unwrap();
        (1..=writes).for_each(|index| append(&mut log, A, term, index..=index, 10));
    };
    for writes in 2..6 {
        write_on(3, writes);
        let other = disk.image();
        disk.roll_back(&fork);
        write_on(2, 3);
        disk.roll_back(&other);
        // One that has more writes than the mark cannot be told from a disk that has been away.
        let expected = if writes > 3 { Unproven } else { Incomplete };
        assert_eq!(standings(&disk), [expected, Unproven]);
        disk.roll_back(&fork);
    }
}

#[test]
fn the_marks_manifest_is_not_used_for_a_write_of_the_same_number_on_another_timeline() {
    for is_first_start in [false, true] {
        let (disk, _) = seeded();
        let segments = disk.files().into_iter().filter(|(name, _)| name.starts_with("segment"));
        segments.filter(|_| is_first_start).for_each(|(name, _)| disk.remove_file(&name));
        let fork = disk.image();
        let write_on = |term| {
            let (mut log, _) = open(&disk);
            seed(&mut log);
            (1..=3).for_each(|index| append(&mut log, A, term, index..=index, 30));
        };
        write_on(2);
        let other = disk.image();
        disk.roll_back(&fork);
        write_on(3);
        disk.roll_back(&other);
        let (file, at) = disk.find(label(A, 2, 3).as_bytes()).unwrap();
        disk.flip_bit(&file, at);
        let found = &open(&disk).1[&A];
        assert_eq!((found.standing, found.last), (Incomplete, position(2, 2)));
    }
}

#[test]
fn a_disk_of_a_later_cluster_version_is_refused_and_left_as_it_is() {
    let (disk, mut log) = seeded();
    let knowing =
        |knows| Log::open(Arc::new(disk.clone()), LogConfig { knows, ..config(CAPACITY) });
    let [old, new] = [ClusterVersion::NONE, ClusterVersion::FIRST];
    log.write(&[(A, Change::Upgrade(new)), (A, Change::Upgrade(old))]).unwrap();
    let written = disk.bytes_written();
    assert!(matches!(knowing(old), Err(LogError::TooNew { found, .. }) if found == new));
    assert_eq!(disk.bytes_written(), written);
    let found = &knowing(new).unwrap().1[&B];
    assert_eq!((found.cluster_version, found.standing), (new, Current));
}

#[test]
fn a_wiped_disk_holds_nothing_and_does_not_revive_its_image() {
    let (disk, _) = seeded();
    let image = disk.image();
    disk.wipe();
    assert!(open(&disk).1.is_empty());
    disk.roll_back(&image);
    assert_eq!(standings(&disk), [Unproven, Unproven]);
}

#[test]
fn a_disk_that_comes_back_to_an_earlier_machine_is_not_taken_for_damaged() {
    let (first, _) = seeded();
    let second = MemoryDisk::new(2);
    second.roll_back(&first.image());
    let (mut log, _) = open(&second);
    log.write(&[(A, Change::Prove), (B, Change::Prove)]).unwrap();
    append(&mut log, A, 1, 1..=3, 10);
    log.write(&[(B, vote(2))]).unwrap();
    first.roll_back(&second.image());
    assert_eq!(standings(&first), [Unproven, Unproven]);
}

#[test]
fn a_disk_that_was_rolled_back_and_rejoined_on_another_machine_is_not_taken_for_damaged() {
    let (first, _) = seeded();
    let second = MemoryDisk::new(2);
    second.roll_back(&first.image());
    (2..9).for_each(|term| open(&first).0.write(&[(A, vote(term))]).unwrap());
    let own = OwnDisk { id: DiskId(7), since: Registration::default().next(DiskId(7)) };
    open(&second).0.write(&[(A, Change::Identify(own)), (A, vote(9)), (A, Change::Prove)]).unwrap();
    first.roll_back(&second.image());
    assert_eq!(standings(&first), [Unproven, Unproven]);
}

#[test]
fn another_disks_mark_says_nothing_though_it_is_further_on() {
    let ((ours, _), (theirs, mut log)) = (seeded(), seeded());
    (2..9).for_each(|term| log.write(&[(A, vote(term)), (B, vote(term))]).unwrap());
    theirs.roll_back(&ours.image());
    assert_eq!(standings(&theirs), [Unproven, Unproven]);
}

#[test]
fn only_a_disk_that_is_level_with_its_mark_inherits_a_claim() {
    let (disk, mut log) = seeded();
    let write = |log: &mut Log| log.write(&[(A, Change::Upgrade(ClusterVersion::NEWEST))]).unwrap();
    write(&mut log);
    log.close(CleanStop { number: 1, boot_id: BootId(7) }).unwrap();
    let start = |disk: &MemoryDisk| {
        let (mut log, found) = open(disk);
        write(&mut log);
        found[&A].claimant.unwrap()
    };
    let (first, image) = (start(&disk), disk.image());
    assert_eq!([start(&disk), start(&disk)], [first; 2]);

    let elsewhere = MemoryDisk::new(2);
    for disk in [elsewhere, disk] {
        disk.roll_back(&image);
        assert!(start(&disk) != first && start(&disk) != first);
    }
}

#[test]
fn a_clean_stop_gives_up_the_mark_wherever_it_is_cut_short() {
    let stop = CleanStop { number: 1, boot_id: weir_types::BootId(7) };
    for changes in 0..5 {
        let (disk, mut log) = seeded();
        log.write(&[(B, Change::Doubt)]).unwrap();
        disk.crash_after(changes);
        let is_whole = log.close(stop).is_ok();
        disk.restart();
        let (mut log, found) = open(&disk);
        let a = (found[&A].standing, found[&A].clean_stop);
        assert!(a == (Unproven, Some(stop)) || (!is_whole && a.1.is_none()), "{a:?}");
        assert!(changes == 0 || a.0 == Unproven, "the mark outlived the first step");
        assert_eq!((found[&B].standing, found[&B].clean_stop), (Incomplete, None));

        log.write(&[(A, Change::Prove)]).unwrap();
        let found = open(&disk).1;
        assert_eq!((found[&A].standing, found[&A].clean_stop), (Current, None));
    }
}

#[test]
fn a_stop_whose_last_write_never_lands_leaves_its_proof_to_be_claimed() {
    for changes in 1..5 {
        let (disk, config) = (MemoryDisk::new(changes), config(CAPACITY));
        let stop = CleanStop { number: 1, boot_id: config.boot_id };
        let mut log = Log::open(Arc::new(disk.clone()), config).unwrap().0;
        seed(&mut log);
        log.write(&[(A, Change::Upgrade(ClusterVersion::FOURTH)), (B, Change::Doubt)]).unwrap();
        let before = disk.image();
        disk.crash_after(changes);
        let is_whole = log.close(stop).is_ok();
        disk.restart();
        let mut copies = vec![disk.duplicate()];
        if !is_whole {
            // A copy from before the stop must claim the same proof, so only one of the two can.
            disk.roll_back(&before);
            copies.push(disk);
        }
        for copy in copies {
            // Also after a start that is cut short in turn.
            copy.crash_after(1);
            drop(Log::open(Arc::new(copy.clone()), super::config(CAPACITY)));
            copy.restart();
            let (mut log, found) = open(&copy);
            assert_eq!((found[&A].standing, found[&A].clean_stop), (Unproven, Some(stop)));
            assert_eq!((found[&B].standing, found[&B].clean_stop), (Incomplete, None));
            log.write(&[(A, Change::Prove)]).unwrap();
            let found = open(&copy).1;
            assert_eq!((found[&A].standing, found[&A].clean_stop), (Current, None));
        }
    }
}

#[test]
fn a_failed_sync_erases_the_mark_and_ends_the_log() {
    let (disk, mut log) = seeded();
    disk.fail_next_sync();
    assert!(matches!(log.write(&[(A, vote(2))]), Err(LogError::SyncFailed { .. })));
    assert!(matches!(log.write(&[(A, vote(3))]), Err(LogError::Failed)));
    assert_eq!(standings(&disk), [Unproven, Unproven]);
}

#[test]
fn what_a_restart_found_in_the_page_cache_survives_a_power_loss() {
    for seed in 0..50 {
        let disk = MemoryDisk::new(seed);
        let (mut log, _) = open(&disk);
        super::seed(&mut log);
        disk.crash_after(0);
        log.write(&[(A, Change::Append(entries(A, 1, 1..=1, 5000)))]).unwrap_err();
        disk.restart();
        let last = open(&disk).1[&A].last;
        disk.power_loss();
        let (_, found) = open(&disk);
        assert_eq!((found[&A].last, found[&A].standing), (last, Unproven));
    }
}

#[test]
fn a_doubted_replica_has_no_clean_stop_to_claim() {
    let (disk, log) = seeded();
    log.close(CleanStop { number: 1, boot_id: weir_types::BootId(7) }).unwrap();
    open(&disk).0.write(&[(B, Change::Doubt)]).unwrap();
    let found = open(&disk).1;
    assert_eq!([A, B].map(|log| found[&log].clean_stop.is_some()), [true, false]);
}
