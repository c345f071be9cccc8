//! Each test plays a broker that does one thing wrong, and sees that it is caught.

use super::*;
use crate::batch::{Idempotence, Writer};
use crate::clock::Time;
use crate::compression::Compression;
use crate::data::{Data, EVENT_RECORD_BYTES};
use crate::layout::{GroupNo, ProducerNo};
use crate::record::{Payloads, Stamp};

const GROUP: GroupNo = GroupNo(0);
const PARTITION: Partition = Partition(3);
const RECORDS: u64 = 40;

fn block() -> BlockSize {
    BlockSize::for_run_of(RECORDS as f64)
}

fn payloads() -> Payloads {
    Payloads::new("run", Data::Random, 1.0)
}

/// Two producers take turns, a millisecond apart.
fn sent() -> Vec<Stamp> {
    let stamp = |n: u64| Stamp {
        producer: ProducerNo(n as u32 % 2),
        partition: PARTITION,
        due: Time(n * 1_000_000),
        bytes: 150,
    };
    (0..RECORDS).map(stamp).collect()
}

fn batch(payloads: Payloads, base: u64, stamps: &[Stamp], compression: Compression) -> Vec<u8> {
    let (mut out, dues) = (Vec::new(), stamps.iter().map(|stamp| stamp.due));
    let mut writer = Writer::new(payloads);
    writer.write(&mut out, stamps[0], dues, Idempotence::default(), compression).unwrap();
    out[..8].copy_from_slice(&base.to_be_bytes());
    out
}

/// A batch for each record, at dense offsets from 0.
fn log(stamps: &[Stamp]) -> Vec<Vec<u8>> {
    let batches = (0..).zip(stamps.chunks(1));
    batches.map(|(base, one)| batch(payloads(), base, one, Compression::None)).collect()
}

fn read(start: u64, batches: &[Vec<u8>]) -> Result<Stretch, Wrong> {
    let mut reading = Reading::new(GROUP, PARTITION, Offset(start), block(), payloads());
    reading.read(&batches.concat(), &mut Vec::new(), |_, _| {}).map_err(|found| found.wrong)?;
    Ok(reading.stretch)
}

/// Evidence that `stamps` were acknowledged at dense offsets from 0.
fn acknowledged(stamps: &[Stamp]) -> Evidence {
    let mut evidence = Evidence::default();
    let acked = evidence.acked.entry(PARTITION).or_default();
    (0..).zip(stamps).for_each(|(offset, stamp)| acked.add(block(), Offset(offset), stamp));
    evidence
}

fn judge(mut evidence: Evidence, stored: &[Stamp]) -> Verdict {
    evidence.stretches.push(read(0, &log(stored)).unwrap());
    evidence.ends.insert(PARTITION, Offset(stored.len() as u64));
    evidence.judge(block(), [(GROUP, PARTITION)].into_iter())
}

fn wrongs(verdict: &Verdict) -> Vec<Wrong> {
    verdict.violations.iter().map(|violation| violation.wrong).collect()
}

#[test]
fn an_honest_broker_passes() {
    let verdict = judge(acknowledged(&sent()), &sent());
    assert_eq!((wrongs(&verdict), verdict.matched, verdict.unread), (vec![], RECORDS, 0));
}

#[test]
fn acknowledgements_may_be_heard_in_any_order_and_handed_in_by_the_piece() {
    let (stamps, mut acked, mut evidence) = (sent(), Acked::default(), Evidence::default());
    for turn in 0..RECORDS {
        let offset = (turn * 23 + 5) % RECORDS;
        acked.add(block(), Offset(offset), &stamps[offset as usize]);
        if turn % 10 == 9 {
            evidence.add_acked(acked.take().map(|piece| (PARTITION, piece)));
        }
    }
    let verdict = judge(evidence, &stamps);
    assert_eq!((wrongs(&verdict), verdict.matched, verdict.unread), (vec![], RECORDS, 0));
}

#[test]
fn a_fetch_may_start_inside_a_batch_and_end_in_part_of_one_in_any_codec() {
    for compression in Compression::ALL {
        let first = batch(payloads(), 0, &sent()[..10], compression);
        let mut second = batch(payloads(), 10, &sent()[10..20], compression);
        second.pop();
        assert_eq!(read(4, &[first, second]).unwrap().end, Offset(10));
    }
}

#[test]
fn a_lost_tail_is_caught() {
    assert_eq!(wrongs(&judge(acknowledged(&sent()), &sent()[..39])), [Wrong::Lost]);
}

#[test]
fn a_lost_record_whose_offset_went_to_another_is_caught() {
    let mut stored = sent();
    stored[20].producer = ProducerNo(9);
    assert_eq!(wrongs(&judge(acknowledged(&sent()), &stored)), [Wrong::NotAsAcknowledged]);
}

#[test]
fn records_at_each_others_offsets_are_caught() {
    let mut stored = sent();
    stored.swap(4, 5);
    assert_eq!(wrongs(&judge(acknowledged(&sent()), &stored)), [Wrong::NotAsAcknowledged]);
}

#[test]
fn an_offset_acknowledged_twice_is_caught() {
    let mut evidence = acknowledged(&sent());
    evidence.merge(acknowledged(&[Stamp { producer: ProducerNo(9), ..sent()[0] }]));
    assert_eq!(wrongs(&judge(evidence, &sent())), [Wrong::NotAsAcknowledged]);
}

#[test]
fn a_record_that_was_never_acknowledged_is_caught_unless_it_is_in_doubt() {
    assert_eq!(wrongs(&judge(acknowledged(&sent()[..39]), &sent())), [Wrong::Unacknowledged]);

    let mut evidence = acknowledged(&sent()[..39]);
    evidence.acked.entry(PARTITION).or_default().in_doubt = 1;
    let verdict = judge(evidence, &sent());
    assert_eq!((wrongs(&verdict), verdict.matched, verdict.beside_doubt), (vec![], 32, 7));
}

#[test]
fn a_duplicate_is_caught() {
    let mut stored = sent();
    stored.insert(8, stored[7]);
    assert_eq!(read(0, &log(&stored)).err(), Some(Wrong::Duplicate));
}

#[test]
fn a_producers_records_out_of_order_are_caught() {
    let mut stored = sent();
    stored.swap(4, 6);
    assert_eq!(read(0, &log(&stored)).err(), Some(Wrong::OutOfOrder));
}

#[test]
fn a_gap_or_an_overlap_in_offsets_is_caught() {
    let mut batches = log(&sent());
    batches.remove(7);
    assert_eq!(read(0, &batches).err(), Some(Wrong::NotDense(8)));
    batches[7] = batches[6].clone();
    assert_eq!(read(0, &batches).err(), Some(Wrong::NotDense(6)));
}

#[test]
fn any_changed_byte_of_a_record_is_caught_even_under_a_new_checksum() {
    const SUMMED_FROM: usize = 21;
    let honest = log(&sent()).remove(0);
    for at in crate::batch::HEADER_BYTES as usize + 3..honest.len() {
        let mut batch = honest.clone();
        batch[at] ^= 1;
        assert_eq!(read(0, &[batch.clone()]).err(), Some(Wrong::Damaged));
        let crc = crc_fast::crc32_iscsi(&batch[SUMMED_FROM..]);
        batch[SUMMED_FROM - 4..SUMMED_FROM].copy_from_slice(&crc.to_be_bytes());
        assert!(read(0, &[batch]).is_err(), "byte {at} changed unnoticed");
    }
}

#[test]
fn a_record_of_another_partition_or_run_is_caught() {
    let stray = Stamp { partition: Partition(4), ..sent()[0] };
    assert_eq!(read(0, &log(&[stray])).err(), Some(Wrong::Altered));
    let stale =
        batch(Payloads::new("another", Data::Random, 1.0), 0, &sent()[..1], Compression::None);
    assert_eq!(read(0, &[stale]).err(), Some(Wrong::Altered));
}

#[test]
fn an_event_is_recognised_only_to_its_last_byte() {
    let payloads = Payloads::new("run", Data::Events, 1.0);
    let (stamp, mut value) = (Stamp { bytes: EVENT_RECORD_BYTES, ..sent()[7] }, Vec::new());
    payloads.write_value(&stamp, &mut value, |_, _| {});
    assert_eq!(payloads.recognise(&stamp.key(), &value), Some(stamp));
    for at in 0..value.len() {
        assert_eq!(payloads.recognise(&stamp.key(), &value[..at]), None);
        value[at] ^= 1;
        assert_eq!(payloads.recognise(&stamp.key(), &value), None, "byte {at}");
        value[at] ^= 1;
    }
}

#[test]
fn records_that_nobody_read_are_counted() {
    let mut evidence = acknowledged(&sent());
    evidence.stretches.push(read(0, &log(&sent())[..20]).unwrap());
    evidence.stretches.push(read(32, &log(&sent())[32..]).unwrap());
    let verdict = evidence.judge(block(), [(GROUP, PARTITION)].into_iter());
    assert_eq!((verdict.matched, verdict.unread), (24, 16));
}

#[test]
fn history_that_differs_from_the_tail_is_caught() {
    let mut history = sent();
    history.swap(20, 21);
    let mut evidence = acknowledged(&sent());
    evidence
        .stretches
        .push(Stretch { group: GroupNo(1), ..read(5, &log(&history)[5..35]).unwrap() });
    assert_eq!(wrongs(&judge(evidence, &sent())), [Wrong::NotAsAcknowledged]);
}

#[test]
fn a_seek_that_lands_too_early_is_caught() {
    let reading = Reading::new(GROUP, PARTITION, Offset(0), block(), payloads());
    let mut reading = reading.after_seeking(sent()[1].due);
    let found = reading.read(&log(&sent()).concat(), &mut Vec::new(), |_, _| {}).unwrap_err();
    assert_eq!(found.wrong, Wrong::SoughtTooEarly);
}

#[test]
fn a_commit_that_moves_backward_or_vanishes_is_caught() {
    let mut commits = Commits::default();
    assert!(commits.fetched(PARTITION, None).is_ok());
    commits.acknowledged(PARTITION, Offset(70));
    assert!(commits.fetched(PARTITION, Some(Offset(70))).is_ok());
    assert!(commits.fetched(PARTITION, Some(Offset(69))).is_err());
    assert!(commits.fetched(PARTITION, None).is_err());
    assert!(commits.fetched(PARTITION, Some(Offset(90))).is_ok());
    assert!(commits.fetched(PARTITION, Some(Offset(80))).is_err());
}
