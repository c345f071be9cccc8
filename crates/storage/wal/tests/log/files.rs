//! The log on a real disk.

use std::sync::atomic::AtomicBool;

use tempfile::TempDir;
use weir_log::{ReadError, Standing};
use weir_wal::{Disk, FileDisk, LogError};

use super::*;

const CAPACITY: u64 = 16 << 20;

fn disk(root: &TempDir) -> Result<FileDisk, LogError> {
    FileDisk::open(&root.path().join("data"), Some(root.path()))
}

fn open(disk: FileDisk) -> (Log, BTreeMap<LogId, Recovered>) {
    Log::open(Arc::new(disk), config(CAPACITY)).unwrap()
}

#[test]
fn entries_and_the_mark_outlive_the_process() {
    let root = TempDir::new().unwrap();
    let (mut log, _) = open(disk(&root).unwrap());
    seed(&mut log);
    append(&mut log, A, 1, 1..=3, 700_001);
    append(&mut log, A, 2, 3..=50, 33);
    drop(log);

    let (log, found) = open(disk(&root).unwrap());
    assert_eq!(found[&A].standing, Standing::Current);
    let expected = [entries(A, 1, 1..=2, 700_001), entries(A, 2, 3..=50, 33)].concat();
    assert!(read_all(&log, A, 1..=50) == expected);
    drop(log);

    let rebooted = disk(&root).unwrap();
    std::fs::remove_file(rebooted.mark_path(BrokerId(1))).unwrap();
    assert_eq!(open(rebooted).1[&A].standing, Standing::Unproven);
}

#[test]
#[cfg(target_os = "linux")]
fn a_mark_that_has_outlived_the_machine_proves_nothing() {
    let root = TempDir::new().unwrap();
    seed(&mut open(disk(&root).unwrap()).0);
    let mark = disk(&root).unwrap().mark_path(BrokerId(1));
    let note = mark.with_file_name(format!("boot-of-{}", mark.file_name().unwrap().display()));
    std::fs::write(note, "another boot").unwrap();

    let (mut log, found) = open(disk(&root).unwrap());
    assert_eq!(found[&A].standing, Standing::Unproven);
    log.write(&[(A, Change::Prove)]).unwrap();
    drop(log);
    assert_eq!(open(disk(&root).unwrap()).1[&A].standing, Standing::Current);
}

#[test]
#[cfg(target_os = "linux")]
fn a_mark_that_was_rolled_back_with_its_log_proves_nothing() {
    let root = TempDir::new().unwrap();
    seed(&mut open(disk(&root).unwrap()).0);
    let folders = [root.path().to_owned(), root.path().join("data")];
    let files = folders.iter().flat_map(|it| it.read_dir().unwrap()).map(|it| it.unwrap().path());
    let image = Vec::from_iter(files.filter_map(|it| Some((std::fs::read(&it).ok()?, it))));
    let (mut log, found) = open(disk(&root).unwrap());
    assert_eq!(found[&A].standing, Standing::Current);
    append(&mut log, A, 1, 1..=1, 10);
    drop(log);

    image.iter().for_each(|(bytes, file)| std::fs::write(file, bytes).unwrap());
    assert_eq!(open(disk(&root).unwrap()).1[&A].standing, Standing::Unproven);
}

#[test]
fn a_data_dir_that_is_in_use_or_anothers_or_of_another_format_is_refused() {
    let root = TempDir::new().unwrap();
    let (log, _) = open(disk(&root).unwrap());
    assert!(matches!(disk(&root), Err(LogError::Locked { .. })));
    drop(log);

    let refusal = |config| Log::open(Arc::new(disk(&root).unwrap()), config).err();
    let another = LogConfig { broker: BrokerId(2), ..config(CAPACITY) };
    assert!(matches!(refusal(another), Some(LogError::WrongDataDir { found: BrokerId(1), .. })));

    for format in [1, 200] {
        let checksum = weir_types::crc32c(&[format]).to_le_bytes();
        let identity = [&1u32.to_le_bytes()[..], &checksum, &[format]].concat();
        std::fs::write(root.path().join("data/identity"), identity).unwrap();
        let refusal = refusal(config(CAPACITY));
        assert!(matches!(refusal, Some(LogError::OtherFormat { format: it, .. }) if it == format));
    }
}

#[test]
fn a_reader_racing_with_relocation_and_reuse_sees_no_damage() {
    let root = TempDir::new().unwrap();
    let (mut log, _) = Log::open(Arc::new(disk(&root).unwrap()), config(4 << 20)).unwrap();
    seed(&mut log);
    let (reader, newest, done) = (log.reader(), AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                let oldest = newest.load(Ordering::Relaxed).saturating_sub(20);
                for (id, from, size) in [(A, 1, 2000), (B, oldest, 30_000)] {
                    match reader.read(id, LogIndex(from), LogIndex(u64::MAX), 100_000) {
                        Ok(read) => {
                            assert!(
                                read == entries(id, 1, from..=from + read.len() as u64 - 1, size)
                            )
                        }
                        Err(error) => assert_eq!(error, ReadError::Gone),
                    }
                }
            }
        });
        let written = (1..=600).try_for_each(|index| {
            let mut changes = vec![
                (A, Change::Append(entries(A, 1, index..=index, 2000))),
                (B, Change::Append(entries(B, 1, index..=index, 30_000))),
            ];
            changes.extend((index > 21).then(|| (B, Change::Truncate(checkpoint(index - 21, 9)))));
            newest.store(index, Ordering::Relaxed);
            log.write(&changes)
        });
        done.store(true, Ordering::Relaxed);
        written.unwrap();
    });
}

/// A start would take it for a segment, and could not lengthen it on a disk that is full.
#[test]
fn a_foreseen_segment_that_the_disk_refused_is_not_left_behind() {
    let root = TempDir::new().unwrap();
    let refusing = disk(&root).unwrap();
    refusing.foresee("too-large", u64::MAX);
    drop(refusing);
    assert_eq!(disk(&root).unwrap().list().unwrap(), [""; 0]);
}

#[test]
fn two_clusters_with_the_same_ids_and_paths_keep_their_own_marks() {
    let root = TempDir::new().unwrap();
    let of = |cluster: &str| disk(&root).unwrap().of_cluster(cluster.into());
    of("east").store_mark(BrokerId(1), b"east").unwrap();
    of("west").store_mark(BrokerId(1), b"west").unwrap();
    assert!(of("east").load_mark(BrokerId(1)).unwrap().starts_with(b"east"));
}

/// The mark of one that runs in another container is out of sight, as if it had been deleted.
#[test]
#[cfg(target_os = "linux")]
fn an_old_witness_is_removed_once_its_mark_is_gone_and_its_broker_has_ended() {
    let start = || {
        let root = TempDir::new().unwrap();
        let disk = disk(&root).unwrap();
        let mark = disk.mark_path(BrokerId(1));
        (open(disk).0, mark, root)
    };
    let (log, mark, _root) = start();
    let name = mark.file_stem().unwrap().display().to_string();
    let all = std::fs::read_dir("/dev/shm").unwrap().map(|it| it.unwrap().path());
    let witness = { all }.find(|it| it.to_string_lossy().ends_with(&name)).unwrap();
    // The mark alone. To delete its folder can fail, since the log is making a segment there.
    std::fs::remove_file(mark).unwrap();
    let another_sweep = std::fs::File::open(&witness).unwrap();
    another_sweep.set_modified(std::time::UNIX_EPOCH).unwrap();

    start();
    assert!(witness.exists());
    drop(log);
    // Any broker that starts on this machine may be looking at it just now.
    another_sweep.lock_shared().unwrap();
    start();
    assert!(!witness.exists());
}
