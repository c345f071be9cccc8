mod amendments;
mod limits;
mod linked;
mod moves;
mod offsets;
mod rewinds;
mod stand_ins;
mod table;

use weir_catalog::{MoveRole, PartitionAssignment};
use weir_group::{Committed, GroupChange};
use weir_types::{
    BatchBuilder, Fingerprint, ProducerId, Sequence, Timestamp, UNSEALED_OFFSET_LIMIT, UserKey,
};

use super::*;
use crate::{StandIn, Uptime};

fn assignment(version: u64, topics: &[u32]) -> ShardAssignment {
    let topics = topics.iter().copied().map(TopicId).collect();
    ShardAssignment {
        version: CatalogVersion(version),
        topics,
        has_producer_table: true,
        ..ShardAssignment::default()
    }
}

#[test]
fn a_late_assignment_forgets_the_offsets_of_a_deleted_topic_but_not_those_of_a_newer_one() {
    let [old, new] = [0, 1].map(|topic| PartitionId::new(TopicId(topic), 0));
    let mut ledger = Ledger::default();
    ledger.adopt(assignment(1, &[0]));
    // The topic is deleted and created again. A commit reaches the log before either assignment.
    let offsets = [old, new].map(|partition| (partition, Committed::default())).into();
    ledger.groups.apply(&GroupChange::Commit {
        group: "g".into(),
        charge: Default::default(),
        from_member: true,
        lower: Default::default(),
        offsets,
    });

    ledger.adopt(assignment(2, &[]));
    assert!(ledger.groups.offsets("g").map(|(partition, _)| partition).eq([new]));
    ledger.adopt(assignment(3, &[1]));
    ledger.adopt(assignment(4, &[]));
    assert_eq!(ledger.groups.offsets("g").count(), 0);
}

#[test]
fn offsets_come_back_with_their_topic_whether_the_ledger_or_its_leader_set_them_aside() {
    for is_left_to_the_leader in [false, true] {
        let (mut ledger, group) = (with_scans(), || String::from("g"));
        let offsets = vec![(SCANS, Committed::default())];
        ledger.change_groups(&GroupChange::Commit {
            group: group(),
            charge: Default::default(),
            from_member: true,
            lower: Default::default(),
            offsets,
        });
        if is_left_to_the_leader {
            ledger.change_groups(&GroupChange::KeepDeletedTopics);
        }
        let deleted = |version| ShardAssignment {
            deleted_topics: vec![SCANS.topic],
            ..assignment(version, &[])
        };
        let set_aside = GroupChange::SetAside { group: group(), topic: SCANS.topic };
        let purged = assignment(5, &[]);
        for (told, groups) in [
            (deleted(2), 0),
            (assignment(3, &[0]), 1),
            (deleted(4), 0),
            (purged, 0),
            (assignment(6, &[0]), 0),
        ] {
            ledger.adopt(told);
            if is_left_to_the_leader {
                ledger.change_groups(&set_aside);
            }
            assert_eq!(ledger.groups.count(), groups);
        }
    }
}

impl Ledger {
    fn append(
        &mut self,
        partition: PartitionId,
        &header: &weir_types::Header,
        fingerprint: Option<Fingerprint>,
        user: UserKey,
    ) -> AppendOutcome {
        self.append_row(
            &Row { partition, header, fingerprint, user, via: Default::default(), linked_at: None },
            Guess::default(),
        )
    }
}

const SCANS: PartitionId = PartitionId { topic: TopicId(0), index: 0 };

fn with_scans() -> Ledger {
    let (start, floor, placement_epoch) = Default::default();
    let partitions = vec![PartitionAssignment { id: SCANS, start, floor, placement_epoch }];
    let mut ledger = Ledger::default();
    ledger.adopt(ShardAssignment { writable: true, partitions, ..assignment(1, &[0]) });
    ledger
}

fn read_back(ledger: &Ledger) -> Ledger {
    format::decode(&format::encode(ledger)).unwrap()
}

fn takes(ledger: &mut Ledger, producer: u64, first: i32) -> bool {
    let sequence = Sequence { producer: ProducerId(producer), epoch: 0, first };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    matches!(
        ledger.append(SCANS, &batch.strip().header, batch.fingerprint(), UserKey::default()),
        AppendOutcome::Appended(..)
    )
}

#[test]
fn a_checkpoint_that_is_encoded_late_holds_the_producers_as_they_were_at_its_cut() {
    let mut ledger = with_scans();
    assert!(takes(&mut ledger, 7, 0));
    let checkpoint = crate::LedgerCopy(Box::new(ledger.clone()));
    assert!(takes(&mut ledger, 7, 1) && takes(&mut ledger, 8, 0));

    let mut at_the_cut: Ledger = format::decode(&checkpoint.encode()).unwrap();
    assert_eq!(at_the_cut.census.rows(), 1);
    assert!(takes(&mut at_the_cut, 7, 1));
}

#[test]
fn a_disaster_forgets_the_producers_of_a_partition_that_no_checkpoint_knew_of() {
    let (id, start) = (PartitionId::new(TopicId(0), 0), Offset(0));
    let floor = Offset(UNSEALED_OFFSET_LIMIT);
    let partitions =
        vec![PartitionAssignment { id, start, floor, placement_epoch: PlacementEpoch::default() }];
    let mut ledger = Ledger::default();
    ledger.adopt(ShardAssignment { writable: true, partitions, ..assignment(1, &[0]) });

    let sequence = Sequence { producer: ProducerId(7), epoch: 0, first: 5 };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    let forgotten = AppendOutcome::Refused(Refusal::UnknownProducer);
    assert_eq!(
        ledger.append(id, &batch.strip().header, batch.fingerprint(), UserKey::default()),
        forgotten
    );
    assert_eq!(ledger.bounds(id), Some(Bounds { start, end: floor }));
}

fn duplicate_of(ledger: &mut Ledger, first: i32) -> Option<Offset> {
    let sequence = Sequence { producer: ProducerId(7), epoch: 0, first };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    match ledger.append(SCANS, &batch.strip().header, batch.fingerprint(), UserKey::default()) {
        AppendOutcome::Duplicate(at) => Some(at.base),
        _ => None,
    }
}

fn moved(source: &Ledger, target: Ledger) -> Ledger {
    let (mut target, chunks) = handed_over(source, target);
    target.take_chunks(SCANS, 1, chunks.len() as u32, &chunks);
    target
}

/// With the chunks that the target has yet to take.
fn handed_over(source: &Ledger, mut target: Ledger) -> (Ledger, Vec<Bytes>) {
    let (from, mut chunks) = (source.bounds(SCANS).unwrap().end, Vec::new());
    let producers = loop {
        match source.depart(SCANS, &chunks, 5000).unwrap() {
            Departure::Chunks(more) => chunks.extend(more),
            Departure::Last(producers) => break producers,
        }
    };
    let placement_epoch = PlacementEpoch { moves: 1, from, ..PlacementEpoch::default() };
    let partitions = vec![PartitionAssignment {
        id: SCANS,
        start: Offset(0),
        floor: Offset(0),
        placement_epoch,
    }];
    let move_roles = [(SCANS, MoveRole::Arriving(producers))].into();
    target.adopt(ShardAssignment { writable: true, partitions, move_roles, ..assignment(1, &[0]) });
    (target, chunks)
}

#[test]
fn the_batches_that_old_leaders_took_last_are_known_after_a_checkpoint_and_a_move() {
    let mut source = with_scans();
    assert!((0..10).all(|first| takes(&mut source, 7, first)));
    source.leader_changed();
    // The checkpoint is from before the producer's first batch under the new leader.
    let mut source = read_back(&source);
    assert!((10..20).all(|first| takes(&mut source, 7, first)));
    let source = read_back(&source);
    assert_eq!(source.census.rows(), 1);

    let mut target = moved(
        &source,
        Ledger { clock: Clock { now: Uptime(1_000_000), ..Clock::default() }, ..Ledger::default() },
    );
    assert!((20..30).all(|first| takes(&mut target, 7, first)));
    target.cut(LogIndex(1), Duration::from_secs(60));

    for first in [5, 9, 15, 19] {
        assert_eq!(duplicate_of(&mut target, first), Some(Offset(first as u64)));
    }
}

#[test]
fn attempts_at_a_batch_are_counted_across_a_checkpoint() {
    let mut ledger = with_scans();
    assert!(!takes(&mut ledger, 7, 5));
    assert!(takes(&mut read_back(&ledger), 7, 5));
}

#[test]
fn a_batch_does_not_become_its_producers_first_while_the_one_before_it_is_refused_unjudged() {
    let mut ledger = with_scans();
    for _ in 0..3 {
        ledger.writable = false;
        assert!(!takes(&mut ledger, 7, 0));
        ledger.writable = true;
        assert!(!takes(&mut ledger, 7, 1));
    }
}
