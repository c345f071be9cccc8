use std::ops::Range;

use weir_types::{Batch, BatchView, LeaderEpoch, Pipelining, Reuse, stamp};

use super::*;

const HOLE: u64 = UNSEALED_OFFSET_LIMIT;

/// The stand-in for a partition that is restored up to `end`, after its cluster has been resumed.
fn resumed(donor: &Ledger, end: u64, hole: Range<u64>) -> Ledger {
    let told = |version, floor| {
        let (start, placement_epoch) = Default::default();
        let scans = PartitionAssignment { id: SCANS, start, floor: Offset(floor), placement_epoch };
        ShardAssignment { writable: true, partitions: vec![scans], ..assignment(version, &[0]) }
    };
    let (donor, is_in_a_hole) = (format::encode(donor), |_, at: Offset| hole.contains(&at.0));
    let (first, end_of) = (told(2, hole.end), |_| Offset(end));
    let bytes = StandIn::new(first, end_of, is_in_a_hole, Some(&donor)).unwrap().encode();
    let mut ledger: Ledger = format::decode(&bytes).unwrap();
    ledger.adopt(told(3, end + 8 * HOLE));
    ledger
}

/// The offset that a retry is answered with, if it is taken for a duplicate.
fn first_copy(ledger: &Ledger, producer: u64, first: i32) -> Option<u64> {
    let sequence = Sequence { producer: ProducerId(producer), epoch: 0, first };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    match ledger.clone().append(
        SCANS,
        &batch.strip().header,
        batch.fingerprint(),
        UserKey::default(),
    ) {
        AppendOutcome::Duplicate(it) => Some(it.base.0),
        _ => None,
    }
}

#[test]
fn a_retry_is_a_duplicate_just_if_the_restore_kept_its_batch() {
    // Two producers take turns.
    let batches = Vec::from_iter((0..5).flat_map(|first| [(7, first), (8, first)]));
    for new_leader_at in [0, 4, 7] {
        let mut donor = with_scans();
        for (at, &(producer, first)) in batches.iter().enumerate() {
            if at == new_leader_at {
                donor.leader_changed();
            }
            assert!(takes(&mut donor, producer, first));
        }
        for end in 0..=11 {
            let ledger = resumed(&donor, end, 0..0);
            for (at, &(producer, first)) in (0..).zip(&batches) {
                assert_eq!(first_copy(&ledger, producer, first), (at < end).then_some(at));
            }
        }
    }
}

#[test]
fn a_producer_goes_on_from_a_batch_that_was_given_up_or_from_one_after_it() {
    let mut donor = with_scans();
    assert!((0..4).all(|first| takes(&mut donor, 7, first)));
    for first in 2..=4 {
        let mut ledger = resumed(&donor, 2, 0..0);
        assert!((0..3).any(|_| takes(&mut ledger, 7, first)) && takes(&mut ledger, 7, first + 1));
    }
}

#[test]
fn a_stand_in_keeps_no_batch_that_an_earlier_revival_lost() {
    let mut donor = with_scans();
    assert!((0..4).all(|first| takes(&mut donor, 7, first)));
    let copies = |ledger: Ledger| [0, 1, 2, 3].map(|first| first_copy(&ledger, 7, first));
    // The revival saved one more record, after its hole. This donor knows nothing of that.
    assert_eq!(copies(resumed(&donor, HOLE + 3, 2..HOLE + 2)), [Some(0), Some(1), None, None]);

    donor.skip_a_hole([(SCANS, Offset(2))].into_iter());
    let with_the_saved = [Some(0), Some(1), Some(HOLE + 2), None];
    assert_eq!(copies(resumed(&donor, HOLE + 3, 2..HOLE + 2)), with_the_saved);
}

/// A batch of one record as it is sealed: its offset, leader epoch, sequence number and value.
type Sealed = (u64, u64, i32, &'static [u8]);

fn batch_of(producer: ProducerId, first: i32, value: &[u8]) -> Batch {
    let sequence = Sequence { producer, epoch: 0, first };
    BatchBuilder::default().sequence(sequence).record(Timestamp(1), value).build()
}

/// The resumed stand-in of a partition that ends with these batches.
fn recalled(donor: Option<&Ledger>, sealed: &[Sealed]) -> Ledger {
    recalled_of(|_| ProducerId(7), donor, sealed)
}

fn recalled_of(
    producer_at: impl Fn(u64) -> ProducerId,
    donor: Option<&Ledger>,
    sealed: &[Sealed],
) -> Ledger {
    let told = |version, floor| {
        let (start, placement_epoch) = Default::default();
        let scans = PartitionAssignment { id: SCANS, start, floor, placement_epoch };
        ShardAssignment { writable: true, partitions: vec![scans], ..assignment(version, &[0]) }
    };
    let (donor, end) = (donor.map(format::encode), Offset(sealed.last().unwrap().0 + 1));
    let mut stand_in = StandIn::new(told(2, end), |_| end, |_, _| false, donor.as_deref()).unwrap();
    for &(base, epoch, first, value) in sealed {
        let mut bytes = batch_of(producer_at(base), first, value).bytes().to_vec();
        stamp(&mut bytes, Offset(base), LeaderEpoch(epoch));
        stand_in.recall(SCANS, BatchView::first_of(&bytes).unwrap());
    }
    let mut ledger: Ledger = format::decode(&stand_in.encode()).unwrap();
    ledger.adopt(told(3, end + 8 * HOLE));
    ledger
}

#[test]
fn batches_that_the_donor_does_not_know_are_recalled_from_the_records() {
    let sealed = [0, 1, 2, 3].map(|it| (it, 1, it as i32, &b""[..]));
    let mut donor = with_scans();
    for known in 0..=5 {
        let ledger = recalled(Some(&donor).filter(|_| known > 0), &sealed);
        let copies = [0, 1, 2, 3, 4].map(|first| first_copy(&ledger, 7, first));
        assert_eq!(copies, [Some(0), Some(1), Some(2), Some(3), None], "{known} are known");
        assert!(takes(&mut donor, 7, known));
    }
}

#[test]
fn the_last_five_batches_under_each_leader_and_before_left_out_records_are_recalled() {
    for (epoch, base, first) in [(2, 6, 6), (1, 100, 50)] {
        let before = (0..6).map(|it| (it, 1, it as i32, &b""[..]));
        let after = (0..6).map(|it| (base + it, epoch, first + it as i32, &b""[..]));
        let ledger = recalled(None, &Vec::from_iter(before.chain(after)));
        for it in 1..6 {
            assert_eq!(first_copy(&ledger, 7, it as i32), Some(it));
            assert_eq!(first_copy(&ledger, 7, first + it as i32), Some(base + it));
        }
    }
}

#[test]
fn other_records_are_no_retry_of_a_recalled_batch_nor_are_like_ones_after_a_gap() {
    let ledger = recalled(None, &[(0, 1, 0, b"other")]);
    assert_eq!(first_copy(&ledger, 7, 0), None);
    let ledger = recalled(None, &[(0, 1, 0, b""), (1, 1, 2, b"")]);
    assert_eq!(first_copy(&ledger, 7, 2), None);
}

#[test]
fn like_records_of_kafkajs_are_no_retry_if_the_batch_before_a_gap_was_not_read() {
    let kafkajs = ProducerId(7).issue(Pipelining::ReusesSequences, None);
    let is_stored = |sealed: &[Sealed]| {
        let batch = batch_of(kafkajs, sealed.last().unwrap().2, b"");
        let fingerprint = batch.fingerprint().map(|it| it.noting(Some(Reuse::Possible)));
        let mut ledger = recalled_of(|_| kafkajs, None, sealed);
        let outcome = ledger.append(SCANS, &batch.strip().header, fingerprint, UserKey::default());
        matches!(outcome, AppendOutcome::Appended(..))
    };
    assert!(is_stored(&[(9, 1, 2, b"")]), "it is too old");
    assert!(is_stored(&[(0, 1, 0, b""), (1, 1, 2, b""), (9, 1, 3, b"")]), "it is before a hole");
    assert!(!is_stored(&[(0, 1, 0, b""), (1, 1, 1, b"")]), "there is no gap");
}

#[test]
fn every_producer_of_a_flood_is_recalled() {
    let sealed = Vec::from_iter((0..600_000).map(|it| (it, 1, 0, &b""[..])));
    let ledger = recalled_of(ProducerId, None, &sealed);
    assert_eq!(ledger.census.rows(), 600_000);
    assert_eq!([0, 599_999].map(|id| first_copy(&ledger, id, 0)), [Some(0), Some(599_999)]);
}

/// A producer's batch at each offset, of which the copy lacks the `lost`. The donor knows the first
/// `known`. Returns the sequence numbers that are stored when it sends its last five again, in order.
fn stored_again(batches: u64, known: u64, lost: impl Fn(u64) -> bool) -> Vec<u64> {
    let mut donor = with_scans();
    assert!((0..known).all(|first| takes(&mut donor, 7, first as i32)));
    let told = |version, floor| {
        let (start, placement_epoch) = Default::default();
        let scans = PartitionAssignment { id: SCANS, start, floor, placement_epoch };
        ShardAssignment { writable: true, partitions: vec![scans], ..assignment(version, &[0]) }
    };
    let kept = || (0..batches).filter(|&it| !lost(it));
    let (donor, end) = (format::encode(&donor), Offset(kept().last().map_or(0, |it| it + 1)));
    let mut stand_in =
        StandIn::new(told(2, end), |_| end, |_, at| lost(at.0), Some(&donor)).unwrap();
    for base in kept() {
        let mut bytes = batch_of(ProducerId(7), base as i32, b"").bytes().to_vec();
        stamp(&mut bytes, Offset(base), LeaderEpoch(1));
        stand_in.recall(SCANS, BatchView::first_of(&bytes).unwrap());
    }
    let mut ledger: Ledger = format::decode(&stand_in.encode()).unwrap();
    ledger.adopt(told(3, end + 8 * HOLE));

    let mut is_stored = |first| {
        let batch = batch_of(ProducerId(7), first as i32, b"");
        let answer = |_| match ledger.append(
            SCANS,
            &batch.clone().strip().header,
            batch.fingerprint(),
            UserKey::default(),
        ) {
            AppendOutcome::Appended(..) => Some(true),
            AppendOutcome::Duplicate(_) => Some(false),
            _ => None,
        };
        (0..3).find_map(answer).expect("it is refused for good")
    };
    // The answers to those retries are lost too.
    let last = batches - 5..batches;
    last.clone().chain(last).filter(|&first| is_stored(first)).collect()
}

#[test]
fn only_lost_batches_are_stored_again_wherever_the_donor_ends_among_the_holes() {
    for (holes, known) in (0..1 << 8).flat_map(|holes| (0..=8).map(move |known| (holes, known))) {
        let lost = |at: u64| holes >> at & 1 == 1;
        let expected = Vec::from_iter((3..8).filter(|&it| lost(it)));
        assert_eq!(stored_again(8, known, lost), expected, "{holes:08b}, {known} known");
    }
}

#[test]
fn only_lost_batches_are_stored_again_after_more_holes_than_leaders_are_remembered() {
    assert_eq!(stored_again(101, 0, |at| at % 2 == 1), [97, 99]);
}

/// The old leader stored the first, and lost its answer. KafkaJS then takes back the numbers of the second.
#[test]
fn a_recalled_batch_of_kafkajs_is_not_acknowledged_again() {
    let kafkajs = ProducerId(7).issue(Pipelining::ReusesSequences, None);
    let sealed: [Sealed; 2] = [(0, 1, 0, b"other"), (1, 2, 1, b"")];
    let mut ledger = recalled_of(|_| kafkajs, None, &sealed);
    let batch = batch_of(kafkajs, 1, b"");
    let fingerprint = batch.fingerprint().map(|it| it.noting(Some(Reuse::Possible)));
    let outcome = ledger.append(SCANS, &batch.strip().header, fingerprint, UserKey::default());
    assert!(matches!(outcome, AppendOutcome::Refused(Refusal::MayBeNoRetry)), "{outcome:?}");
}

#[test]
fn a_recalled_batch_with_an_id_from_before_version_4_is_acknowledged_again_but_not_to_kafkajs() {
    let mut ledger = recalled(None, &[(0, 1, 0, b"other"), (1, 2, 1, b"")]);
    let batch = batch_of(ProducerId(7), 1, b"");
    let mut outcome = |reuse| {
        let fingerprint = batch.fingerprint().map(|it| it.noting(reuse));
        ledger.append(SCANS, &batch.clone().strip().header, fingerprint, UserKey::default())
    };
    let of_kafkajs = outcome(Some(Reuse::Possible));
    assert!(matches!(of_kafkajs, AppendOutcome::Refused(Refusal::MayBeNoRetry)), "{of_kafkajs:?}");
    assert!(matches!(outcome(None), AppendOutcome::Duplicate(_)));
}

#[test]
fn a_stand_in_has_the_offsets_in_a_topic_that_was_brought_back_after_its_donor() {
    let mut donor = with_scans();
    donor.change_groups(&GroupChange::Commit {
        group: "g".into(),
        charge: Default::default(),
        from_member: true,
        lower: Default::default(),
        offsets: vec![(SCANS, Committed::default())],
    });
    donor.adopt(ShardAssignment { deleted_topics: vec![SCANS.topic], ..assignment(2, &[]) });

    let donor = format::encode(&donor);
    let stand_in = StandIn::new(assignment(3, &[0]), |_| Offset(0), |_, _| false, Some(&donor));
    assert!(stand_in.unwrap().groups_mut().committed("g", SCANS).is_some());
}
