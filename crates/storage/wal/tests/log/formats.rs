//! What a later build wrote is refused by name, and left as it is.

use weir_types::crc32c;
use weir_wal::{Disk, LogError};

use super::*;

const LATER: u8 = 200;
const FRAME_HEADER: usize = 40;

fn contents(disk: &MemoryDisk) -> (BTreeMap<String, Vec<u8>>, Vec<u8>) {
    let read = |(name, size): (String, u64)| {
        let mut bytes = vec![0; size as usize];
        disk.open(&name).unwrap().read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    (disk.files().into_iter().map(read).collect(), disk.load_mark(BrokerId(1)).unwrap())
}

#[track_caller]
fn assert_is_refused(disk: &MemoryDisk) {
    let before = contents(disk);
    let refusal = Log::open(Arc::new(disk.clone()), config(CAPACITY)).err();
    assert!(matches!(refusal, Some(LogError::OtherFormat { format: LATER, .. })), "{refusal:?}");
    assert!(contents(disk) == before);
}

#[test]
fn a_last_write_of_a_later_format_is_not_taken_for_a_torn_one() {
    let (disk, mut log) = seeded();
    log.write(&[(A, vote(2))]).unwrap();
    disk.power_loss();

    // That write has one frame, its manifest.
    let mut segment = contents(&disk).0.remove("segment-00000").unwrap();
    let at = segment.windows(4).rposition(|bytes| bytes == b"Weir").unwrap();
    let len = u32::from_le_bytes(segment[at + 32..][..4].try_into().unwrap()) as usize;
    let (write, checksum) = segment[at..][..FRAME_HEADER + len].split_last_chunk_mut().unwrap();
    write[FRAME_HEADER] = LATER;
    *checksum = crc32c(write).to_le_bytes();
    disk.open("segment-00000").unwrap().write_at(0, &segment).unwrap();
    assert_is_refused(&disk);
}

#[test]
fn a_mark_of_a_later_format_is_not_taken_for_none_unless_the_disk_is_empty() {
    let (disk, _) = seeded();
    let mark = [&1u32.to_le_bytes()[..], &crc32c(&[LATER]).to_le_bytes(), &[LATER]].concat();
    disk.store_mark(BrokerId(1), &mark).unwrap();
    assert_is_refused(&disk);

    disk.wipe();
    assert!(open(&disk).1.is_empty());
}
