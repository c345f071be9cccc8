//! Several writes at the disk together.

use weir_log::Standing;
use weir_wal::{BegunWrite, MOST_IN_FLIGHT};

use super::*;

const SIZE: usize = 1500;

fn at_version(version: ClusterVersion) -> (MemoryDisk, Log) {
    let (disk, mut log) = seeded();
    log.write(&[(A, Change::Upgrade(version))]).unwrap();
    append(&mut log, A, 1, 1..=1, SIZE);
    (disk, log)
}

/// One write for each entry.
fn begin(log: &mut Log, indexes: RangeInclusive<u64>) -> Vec<BegunWrite> {
    let change = |index| [(A, Change::Append(entries(A, 1, index..=index, SIZE)))];
    indexes.map(|index| log.begin_write(&change(index)).unwrap().unwrap()).collect()
}

fn damage(disk: &MemoryDisk, index: u64) {
    let (file, at) = disk.find(label(A, 1, index).as_bytes()).unwrap();
    disk.flip_bit(&file, at + 100);
}

fn end_of(found: &Recovered) -> (u64, Standing, u64) {
    (found.last.index.0, found.standing, found.damage.entry_count())
}

#[test]
fn a_write_counts_only_once_all_before_it_are_durable() {
    let (_, mut log) = at_version(ClusterVersion::SEVENTH);
    let (before, writes) = (log.durable_writes(), begin(&mut log, 2..=5));
    assert!(writes.len() == MOST_IN_FLIGHT && !log.may_overlap());
    for (made, durable) in [(3, 0), (1, 0), (0, 2), (2, 4)] {
        writes[made].make();
        log.finish_made_writes().unwrap();
        assert_eq!(log.durable_writes(), before + durable);
    }
    assert!(read_all(&log, A, 1..=5) == entries(A, 1, 1..=5, SIZE));
}

#[test]
fn no_write_overlaps_another_until_version_7_is_on_the_disk() {
    let (disk, mut log) = at_version(ClusterVersion::SIXTH);
    drop(begin(&mut log, 2..=3));
    assert!(!log.may_overlap());
    drop(log.begin_write(&[(A, Change::Upgrade(ClusterVersion::SEVENTH))]).unwrap());
    assert!(!log.may_overlap());
    log.finish_all_writes().unwrap();
    assert_eq!(disk.find(b"Wei1"), None);
    drop(begin(&mut log, 4..=5));
    log.finish_all_writes().unwrap();
    assert!(disk.find(b"Wei1").is_some());
}

#[test]
fn no_write_overlaps_the_first_of_a_segment() {
    let (disk, mut log) = at_version(ClusterVersion::SEVENTH);
    let segment_of = |index| disk.find(label(A, 1, index).as_bytes()).unwrap().0;
    let mut alone = 0;
    for index in 2.. {
        drop(begin(&mut log, index..=index));
        alone += u32::from(!log.may_overlap());
        log.finish_all_writes().unwrap();
        if segment_of(index) != segment_of(1) {
            break;
        }
    }
    assert_eq!(alone, 1);
}

#[test]
fn a_crash_keeps_the_writes_before_the_first_that_is_lost_and_doubts_nothing() {
    for (landed, loses_power) in (0..16u32).flat_map(|it| [(it, false), (it, true)]) {
        let (disk, mut log) = at_version(ClusterVersion::SEVENTH);
        let writes = begin(&mut log, 2..=5);
        (0..4).filter(|it| landed >> it & 1 == 1).for_each(|it| writes[it].make());
        drop(log);
        if loses_power {
            disk.power_loss();
        }
        let standing = if loses_power { Standing::Unproven } else { Standing::Current };
        let last = 1 + u64::from(landed.trailing_ones());
        assert_eq!(end_of(&open(&disk).1[&A]), (last, standing, 0), "{landed:b}");
    }
}

#[test]
fn a_write_that_outlived_an_earlier_one_never_comes_back() {
    for (changes, loses_power) in (0..14).flat_map(|it| [(it, false), (it, true)]) {
        let (disk, mut log) = at_version(ClusterVersion::SEVENTH);
        begin(&mut log, 2..=5)[1..].iter().for_each(BegunWrite::make);
        drop(log);

        // The next start writes other entries in their place, and dies at some point.
        disk.crash_after(changes);
        let mut confirmed = 1;
        if let Ok((mut log, _)) = Log::open(Arc::new(disk.clone()), config(CAPACITY)) {
            let next = |last| [(A, Change::Append(entries(A, 2, last + 1..=last + 1, 10)))];
            while log.write(&next(confirmed)).is_ok() {
                confirmed += 1;
            }
        }
        if loses_power {
            disk.power_loss()
        } else {
            disk.restart()
        }

        let (log, found) = open(&disk);
        let (last, standing, damaged) = end_of(&found[&A]);
        assert!((confirmed..=confirmed + 1).contains(&last), "{last} after {changes}");
        assert!(standing != Standing::Incomplete && damaged == 0);
        assert!(read_all(&log, A, 2..=last) == entries(A, 2, 2..=last, 10));
    }
}

#[test]
fn the_mark_shows_that_an_overlapped_write_is_damaged_and_not_torn() {
    for (damaged, marked) in [(2, 2), (2, 5), (3, 4), (4, 5), (5, 5)] {
        let (disk, mut log) = at_version(ClusterVersion::SEVENTH);
        let writes = begin(&mut log, 2..=5);
        writes[..marked - 1].iter().for_each(BegunWrite::make);
        log.finish_made_writes().unwrap();
        writes.iter().for_each(BegunWrite::make);
        drop(log);
        damage(&disk, damaged);
        assert_eq!(end_of(&open(&disk).1[&A]), (5, Standing::Current, 1));
    }
}

#[test]
fn after_a_reboot_any_trace_of_a_later_write_shows_it_too() {
    for also_damaged in [None, Some(3)] {
        let (disk, mut log) = at_version(ClusterVersion::SEVENTH);
        let writes = begin(&mut log, 2..=3);
        writes[0].make();
        log.finish_made_writes().unwrap();
        drop(begin(&mut log, 4..=4));
        log.finish_all_writes().unwrap();
        drop(log);
        disk.power_loss();
        [2, 4].into_iter().chain(also_damaged).for_each(|index| damage(&disk, index));
        let expected = match also_damaged {
            None => (3, Standing::Unproven, 1),
            Some(_) => (1, Standing::Incomplete, 0),
        };
        assert_eq!(end_of(&open(&disk).1[&A]), expected);
    }
}

#[test]
fn a_file_that_is_deleted_under_several_writes_is_put_back_with_them_all() {
    let (disk, mut log) = at_version(ClusterVersion::SEVENTH);
    let writes = begin(&mut log, 2..=4);
    writes[0].make();
    disk.remove_file(&disk.find(label(A, 1, 2).as_bytes()).unwrap().0);
    log.finish_made_writes().unwrap();
    log.finish_all_writes().unwrap();
    drop(log);
    assert_eq!(end_of(&open(&disk).1[&A]), (4, Standing::Current, 0));
}
