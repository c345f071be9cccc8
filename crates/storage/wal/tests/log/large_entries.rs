//! Entries that go to the disk from where they lie in memory.

use weir_log::Standing;
use weir_wal::FileDisk;

use super::*;

const CAPACITY: u64 = 256 << 20;

#[test]
fn a_large_entry_is_read_back_from_a_real_disk_wherever_it_lay_in_memory() {
    let root = tempfile::tempdir().unwrap();
    let open = || {
        let disk = FileDisk::open(&root.path().join("data"), Some(root.path())).unwrap();
        Log::open(Arc::new(disk), config(CAPACITY)).unwrap()
    };
    let memory = Bytes::from(weir_types::sample::noise(1, 1 << 20));
    let aligned = memory.as_ptr().align_offset(4096);
    let ends = [0, 1, 40, 4055, 4056, 4095];
    let places =
        ends.iter().flat_map(|start| ends.map(|end| aligned + start..aligned + (256 << 10) + end));
    let entry =
        |(place, index)| Entry::new(position(1, index), EntryKind::Command, memory.slice(place));
    let written = Vec::from_iter(places.zip(1..).map(entry));

    let (mut log, _) = open();
    seed(&mut log);
    log.write(&[(A, Change::Append(written.clone()))]).unwrap();
    assert!(read_all(&log, A, 1..=36) == written);
    drop(log);

    let (log, found) = open();
    assert_eq!(found[&A].standing, Standing::Current);
    assert!(read_all(&log, A, 1..=36) == written);
}

#[test]
fn a_power_cut_among_large_entries_loses_none_that_was_confirmed() {
    for changes in 0..12 {
        let disk = MemoryDisk::new(changes);
        let open = || Log::open(Arc::new(disk.clone()), config(CAPACITY)).unwrap().0;
        let (mut log, size) = (open(), 300_000 + 1237 * changes as usize);
        seed(&mut log);
        disk.crash_after(changes);
        let pair = |last| [(A, Change::Append(entries(A, 1, last - 1..=last, size)))];
        let confirmed = (2..).step_by(2).take_while(|&last| log.write(&pair(last)).is_ok());
        let last = confirmed.last().unwrap_or(0);
        drop(log);
        disk.power_loss();

        let mut log = open();
        log.write(&pair(last + 2)).unwrap();
        assert!(read_all(&log, A, 1..=last + 2) == entries(A, 1, 1..=last + 2, size));
    }
}
