//! Files that are deleted, moved or replaced while the log is open.

use weir_log::Standing;
use weir_wal::{FileDisk, LogError};

use super::*;

#[test]
fn whichever_files_are_deleted_a_restart_finds_every_write_that_came_after() {
    let (disk, mut log) = seeded();
    let names = Vec::from_iter(disk.files().into_iter().map(|(name, _)| name));
    let each_and_all = names.chunks(1).chain([&names[..]]);
    for (names, last) in each_and_all.zip((20..).step_by(20)) {
        append(&mut log, A, 1, last - 19..=last - 1, 600);
        names.iter().for_each(|name| disk.remove_file(name));
        // A write looks at its own file, and the idle log at the others.
        if names.len() == 1 {
            log.look_at_disk().unwrap();
        }
        append(&mut log, A, 1, last..=last, 600);
        let (restarted, found) = open(&disk.duplicate());
        assert_eq!(found[&A].standing, Standing::Current, "{names:?}");
        assert_eq!(read_all(&restarted, A, 1..=last), entries(A, 1, 1..=last, 600));
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "this is the real disk")]
fn nothing_is_acknowledged_into_a_directory_that_was_moved_away() {
    for takes_its_place in ["nothing", "an empty one", "a copy"] {
        let root = tempfile::tempdir().unwrap();
        let (dir, away) = (root.path().join("log"), root.path().join("away"));
        let disk = FileDisk::open(&dir, Some(root.path())).unwrap();
        let (mut log, _) = Log::open(Arc::new(disk), config(16 << 20)).unwrap();
        seed(&mut log);
        std::fs::rename(&dir, &away).unwrap();
        if takes_its_place != "nothing" {
            std::fs::create_dir(&dir).unwrap();
        }
        for file in std::fs::read_dir(&away).unwrap().filter(|_| takes_its_place == "a copy") {
            let file = file.unwrap();
            std::fs::copy(file.path(), dir.join(file.file_name())).unwrap();
        }
        let written = log.write(&[(A, vote(2))]);
        assert!(matches!(written, Err(LogError::Moved { .. })), "{takes_its_place}: {written:?}");
    }
}

#[test]
fn a_copy_that_a_power_cut_left_unfinished_does_not_pass_for_a_whole_log() {
    for changes in 0..12 {
        let (disk, mut log) = seeded();
        (1..=20).for_each(|index| append(&mut log, A, 1, index..=index, 600));
        disk.remove_file(&disk.find(label(A, 1, 20).as_bytes()).unwrap().0);
        disk.crash_after(changes);
        drop(log.look_at_disk());
        disk.power_loss();
        let Recovered { last, standing, .. } = open(&disk).1[&A];
        assert!(last.index == LogIndex(20) || standing == Standing::Incomplete, "{last:?}");
    }
}

#[test]
fn a_failed_sync_of_a_copy_erases_the_mark_as_any_other_does() {
    let (disk, mut log) = seeded();
    append(&mut log, A, 1, 1..=3, 600);
    disk.remove_file(&disk.find(label(A, 1, 3).as_bytes()).unwrap().0);
    disk.fail_next_sync();
    let looked = log.look_at_disk();
    assert!(matches!(looked, Err(LogError::SyncFailed { .. })), "{looked:?}");
    assert!(open(&disk).1.values().all(|found| found.standing != Standing::Current));
}

#[test]
fn reads_that_fail_for_a_moment_leave_no_holes_in_a_copy() {
    for count in 1..=5 {
        let (disk, mut log) = seeded();
        append(&mut log, A, 1, 1..=3, 600);
        disk.remove_file(&disk.find(label(A, 1, 3).as_bytes()).unwrap().0);
        disk.fail_reads(0..count);
        log.look_at_disk().unwrap();
        assert_eq!(read_all(&log, A, 1..=3), entries(A, 1, 1..=3, 600), "{count} reads failed");
    }
}
