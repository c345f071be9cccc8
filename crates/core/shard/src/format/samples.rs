//! One value of everything that a shard stores, held against the bytes that are checked in.
//!
//! The checkpoint is made by applying the entries, so it also holds the ledger's rules to what they were.

use std::time::Duration;

use bytes::Bytes;
use rand::prelude::*;
use weir_catalog::{MoveId, MoveRole, PartitionAssignment, PlacementEpoch, ShardAssignment};
use weir_group::GroupChange;
use weir_log::{Entry, EntryKind};
use weir_types::sample::{check_sample, check_sample_bytes, stored_samples};
use weir_types::*;

use super::*;
use crate::ledger::Ledger;
use crate::packing::Packer;
use crate::producers::moving::Chunk;
use crate::version_4::Producers;
use crate::{AppendOutcome, Departure, Shard};

fn partition(index: u32) -> PartitionId {
    PartitionId::new(TopicId(7), index)
}

/// Partition 0 has moved here, and so many of the other three are leaving.
fn adopt(version: u64, sealed: u64, leaving: u32) -> ShardCommand {
    let shift = live(-2).unwrap();
    let arrived = PlacementEpoch { moves: 2, from: Offset(900), shift };
    let told = |index| {
        let placement_epoch = if index == 0 { arrived } else { PlacementEpoch::default() };
        PartitionAssignment {
            id: partition(index),
            start: Offset(placement_epoch.from.0 / 2),
            floor: Offset(0),
            placement_epoch,
        }
    };
    let leaves = |index| (partition(index), MoveRole::Leaving(MoveId(CatalogVersion(30))));
    ShardCommand::Adopt(ShardAssignment {
        version: CatalogVersion(version),
        incarnation: Incarnation(1),
        sealed: LogIndex(sealed),
        writable: true,
        topics: vec![TopicId(3), TopicId(7)],
        partitions: (0..4).map(told).collect(),
        move_roles: (1..=leaving).map(leaves).collect(),
        unarchived: [(TopicId(5), None)].into(),
        recorded: Default::default(),
        unarchived_arrivals: Default::default(),
        may_shift_epochs: false,
        keeps_log_digest: true,
        has_producer_table: true,
        ..ShardAssignment::default()
    })
}

/// Each batch is its producer, epoch and base sequence, and its number of records.
fn batches(index: u32, batches: &[(u64, i16, i32, i64)]) -> Bytes {
    pack(Packer::new(0), index, batches)
}

fn pack(mut packer: Packer, index: u32, batches: &[(u64, i16, i32, i64)]) -> Bytes {
    for &(producer, epoch, first, records) in batches {
        let sequence = Sequence { producer: ProducerId(producer), epoch, first };
        let add = |batch: BatchBuilder, at| batch.record(Timestamp(5000 + at), b"scan");
        let batch = (0..records).fold(BatchBuilder::default().sequence(sequence), add).build();
        packer.push(partition(index), &batch);
    }
    packer.finish().into()
}

fn cut(millis: u64) -> ShardCommand {
    ShardCommand::Cut { age: Duration::from_millis(millis), first_at: None }
}

fn tick() -> ShardCommand {
    ShardCommand::Group(GroupChange::Tick(Duration::from_secs(600)))
}

fn empty_shard() -> Shard {
    Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap()
}

fn apply(shard: &mut Shard, index: u64, data: Bytes) -> Vec<AppendOutcome> {
    let position = Position { term: Term(1), index: LogIndex(index) };
    let (entry, mut outcomes) = (Entry::new(position, EntryKind::Command, data), Vec::new());
    shard.apply(&entry, |_, _, outcome| outcomes.push(outcome)).unwrap();
    outcomes
}

fn shard() -> Shard {
    let steady = |producer| (0..6).map(move |at| (producer, 3, at * 2, 2));
    let entries = [
        adopt(40, 0, 1).encode(),
        batches(0, &[(5, 0, 0, 1), (1 << 40, 1, 0, 3)]),
        batches(0, &Vec::from_iter(steady(9).chain(steady(8)))),
        ShardCommand::Freeze.encode(),
        cut(61_250).encode(),
        adopt(41, 4, 2).encode(),
        Bytes::new(),
        batches(0, &[(9, 3, 12, 1), (1 << 40, 1, 3, 1)]),
        ShardCommand::Thaw.encode(),
        tick().encode(),
        ShardCommand::Freeze.encode(),
        adopt(42, 4, 3).encode(),
    ];
    let mut shard = empty_shard();
    (1..).zip(entries).for_each(|(index, data)| drop(apply(&mut shard, index, data)));
    shard.skip_a_hole([(partition(0), Offset(920))].into_iter());
    apply(
        &mut shard,
        13,
        batches(
            0,
            &[
                (9, 3, 0, 1),
                (22, 4, 0, 1),
                (22, 4, 1, 2),
                (20, 2, 7, 1),
                (20, 2, 8, 1),
                (21, 0, 0, 4),
            ],
        ),
    );
    apply(&mut shard, 14, cut(2000).encode());
    shard
}

fn handed_over(shard: &Shard) -> Bytes {
    let Some(Departure::Last(producers)) = shard.depart(partition(0), &[], 0) else {
        unreachable!("there are few")
    };
    producers
}

#[test]
fn entries_and_checkpoints_are_read_as_they_were_written() {
    let commands = [
        ("cut", cut(61_250)),
        ("adopt-at-version-6", adopt(40, 4, 3)),
        ("group", tick()),
        ("freeze", ShardCommand::Freeze),
        ("thaw", ShardCommand::Thaw),
    ];
    let commands = commands.map(|(name, command)| {
        let read: ShardCommand = format::decode(&format::encode(&command)).unwrap();
        assert_eq!(format!("{read:?}"), format!("{command:?}"));
        (name, command.encode())
    });
    for (name, entry) in commands {
        for stored in check_sample_bytes(&format!("shard/{name}"), &entry) {
            apply(&mut empty_shard(), 1, stored.into());
        }
    }
    for stored in check_sample_bytes("shard/batches", &batches(0, &[(5, 1, 0, 2), (9, 0, 7, 1)])) {
        assert_eq!(apply(&mut empty_shard(), 1, stored.into()).len(), 2);
    }

    let shard = shard();
    let checkpoint = shard.copy_ledger().encode();
    check_sample("shard/checkpoint-at-version-6", &format::decode::<Ledger>(&checkpoint).unwrap());
    check_sample_bytes("shard/checkpoint-at-version-6", &checkpoint);
    check_sample(
        "shard/chunk-at-version-6",
        &format::decode::<Chunk>(&handed_over(&shard)).unwrap(),
    );
}

#[test]
fn a_producers_table_and_its_entries_keep_their_encoding() {
    let mut packer = Packer::with_fingerprints(0, false);
    packer.set_uptime(Uptime(300));
    let sequence = Sequence { producer: ProducerId(40), epoch: 0, first: 0 };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"scan").build();
    let arrived = Timestamp(1_800_000_000_000);
    let batch = Batch::validate(batch.bytes().clone(), BatchRules::LAX, arrived).unwrap();
    packer.push(partition(0), &batch.sent_by(UserKey::of(b"vans")));
    let clock = Clock { now: Uptime(500), horizon: Uptime(20), retry_window: 450 };
    let entries = [
        ("batches-with-uptime", pack(packer, 0, &[(9, 3, 1, 2), (20, 2, 7, 1)])),
        ("set-clock", ShardCommand::SetClock(clock).encode()),
    ];
    let mut shard = shard();
    for (index, (name, entry)) in (15..).zip(entries) {
        for stored in check_sample_bytes(&format!("shard/{name}"), &entry) {
            apply(&mut empty_shard(), 1, stored.into());
        }
        apply(&mut shard, index, entry);
    }
    apply(&mut shard, 17, cut(2000).encode());
    assert_eq!((shard.clock(), shard.census().rows_of(UserKey::of(b"vans"))), (clock, 1));
    check_sample_bytes("shard/checkpoint-with-clock", &shard.copy_ledger().encode());

    let chunk = stored_samples("shard/producer-chunk").remove(0);
    check_sample("shard/producer-chunk", &format::decode::<Chunk>(&chunk).unwrap());
    let (partition, chunks) = (partition(0), vec![chunk.into()]);
    let take = ShardCommand::TakeChunks { partition, moves: 2, awaited: 1, chunks };
    check_sample("shard/take-chunks", &take);
}

#[test]
fn first_attempts_and_reused_numbers_keep_their_encoding() {
    let ShardCommand::Adopt(assignment) = adopt(40, 0, 0) else { unreachable!() };
    let (mut shard, mut packer) = (empty_shard(), Packer::with_fingerprints(0, false));
    let assignment = ShardAssignment { is_at_version_7: true, ..assignment };
    apply(&mut shard, 1, ShardCommand::Adopt(assignment).encode());
    packer.set_uptime(Uptime(300));
    let (unknown, kafkajs) = ((7, None), (8, Some(Reuse::Possible)));
    let sent = [(unknown, 6), (unknown, 6), (kafkajs, 0), (kafkajs, 1), (kafkajs, 2), (kafkajs, 1)];
    for (value, ((producer, reuse), first)) in (0..).zip(sent) {
        let sequence = Sequence { producer: ProducerId(producer), epoch: 0, first };
        let mut batch =
            BatchBuilder::default().sequence(sequence).record(Timestamp(1), &[value]).build();
        batch.set_first_attempt(true);
        packer.push(partition(1), &batch.noting(reuse));
    }
    let entry = Bytes::from(packer.finish());
    check_sample_bytes("shard/first-attempts", &entry);
    let outcomes = apply(&mut shard, 2, entry);
    let stored = outcomes.iter().map(|it| matches!(it, AppendOutcome::Appended(..)));
    assert!(stored.eq([false, false, true, true, true, true]), "{outcomes:?}");
    apply(&mut shard, 3, cut(2000).encode());
    let checkpoint = shard.copy_ledger().encode();
    check_sample(
        "shard/checkpoint-with-reused-numbers",
        &format::decode::<Ledger>(&checkpoint).unwrap(),
    );
    check_sample_bytes("shard/checkpoint-with-reused-numbers", &checkpoint);
}

fn refusal(shard: &mut Shard, data: Bytes) -> Option<format::Undecodable> {
    let position = Position { term: Term(1), index: LogIndex(99) };
    shard.follow(&Entry::new(position, EntryKind::Command, data), |_, _, _| {}).err()
}

#[test]
fn a_checkpoint_from_before_version_6_is_read_whole_but_no_log_goes_on_from_it() {
    let names = ["checkpoint", "checkpoint-with-digest", "checkpoint-with-producer-table"];
    for stored in names.iter().flat_map(|name| stored_samples(&format!("shard/{name}"))) {
        assert!(crate::is_too_old(&stored, &[]));
        assert_eq!(
            Shard::first_checkpoint_after(&stored, &Default::default()),
            Err(format::Undecodable::TooOld)
        );
        let mut shard = Shard::restore(LogIndex(98), stored.into()).unwrap();
        assert!(shard.bounds(partition(0)).unwrap().end > Offset(900));
        assert!(!shard.lacks_row(partition(0), ProducerId(22)));
        assert_eq!(
            refusal(&mut shard, adopt(99, 0, 0).encode()),
            Some(format::Undecodable::TooOld)
        );
        assert_eq!(refusal(&mut shard, Bytes::new()), Some(format::Undecodable::TooOld));
    }
    assert!(!crate::is_too_old(&shard().copy_ledger().encode(), &[]));
}

#[test]
fn no_log_begins_with_an_assignment_from_before_version_6() {
    let is_too_old = |data: Bytes| {
        let entry = Entry::new(Position::default(), EntryKind::Command, data);
        crate::is_too_old(&Shard::first_checkpoint(), &[entry])
    };
    for name in ["shard/adopt", "shard/adopt-producer-table"] {
        for stored in stored_samples(name).into_iter().map(Bytes::from) {
            assert!(is_too_old(stored.clone()));
            assert_eq!(
                refusal(&mut empty_shard(), stored.clone()),
                Some(format::Undecodable::TooOld)
            );
            assert_eq!(
                refusal(&mut shard(), stored),
                None,
                "a revived catalog may have lost the upgrade"
            );
        }
    }
    assert!(!is_too_old(adopt(40, 0, 0).encode()));
}

#[test]
fn a_hand_over_and_a_freeze_from_before_version_5_are_still_read() {
    for name in ["producers", "evicted-producers", "fingerprinted-producers"] {
        for stored in stored_samples(&format!("shard/{name}")) {
            let mut census = crate::Census::default();
            let rows =
                format::decode::<Producers>(&stored).unwrap().convert(Uptime(9), &mut census);
            assert!(rows.table.get(ProducerId(22)).is_some(), "{name}");
        }
    }
    for stored in stored_samples("shard/freeze-for-many-producers") {
        apply(&mut empty_shard(), 1, stored.into());
    }
}

/// Commit a3d1acb5 makes the same checkpoints of these entries.
#[test]
fn a_partition_that_was_handed_over_before_version_5_knows_a_retry() {
    for name in ["producers", "evicted-producers", "fingerprinted-producers"] {
        let handed_over = stored_samples(&format!("shard/{name}")).pop().unwrap();
        let ShardCommand::Adopt(mut assignment) = adopt(40, 0, 0) else { unreachable!() };
        assignment.move_roles.insert(partition(0), MoveRole::Arriving(handed_over.into()));
        let mut shard = empty_shard();
        apply(&mut shard, 1, ShardCommand::Adopt(assignment).encode());
        let retry = apply(&mut shard, 2, batches(0, &[(22, 4, 0, 1)]));
        assert!(matches!(retry[..], [AppendOutcome::Duplicate(..)]), "{name}: {retry:?}");
        apply(&mut shard, 3, cut(2000).encode());
        check_sample_bytes(
            &format!("shard/checkpoint-after-{name}"),
            &shard.copy_ledger().encode(),
        );
    }
}

/// Every version has done so, and replicas of two builds must agree on the time.
#[test]
fn until_its_first_assignment_a_shards_clock_goes_by_the_ages_of_its_ranges() {
    let mut shard = empty_shard();
    for (index, millis) in (1..).zip([300, 300, 300, 300, 7_200_000]) {
        apply(&mut shard, index, cut(millis).encode());
        shard = Shard::restore(LogIndex(index), shard.copy_ledger().encode()).unwrap();
    }
    assert_eq!(shard.clock().now, Uptime(3601));
    apply(&mut shard, 6, adopt(40, 0, 0).encode());
    apply(&mut shard, 7, cut(2000).encode());
    assert_eq!(shard.clock().now, Uptime(3601));
}

#[test]
fn the_digest_of_a_log_is_worked_out_as_it_was() {
    let mut shard = shard();
    apply(&mut shard, 16, batches(0, &[(9, 3, 1, 2)]));
    apply(&mut shard, 17, cut(2000).encode());
    let checkpoint = shard.copy_ledger().encode();
    check_sample_bytes("shard/checkpoint-with-later-digest", &checkpoint);

    let digest_in = |checkpoint| Shard::restore(LogIndex(17), checkpoint).unwrap().log_digest();
    assert_eq!(
        digest_in(Shard::first_checkpoint_after(&checkpoint, &Default::default()).unwrap()),
        None
    );
    assert_eq!(digest_in(checkpoint), shard.range(LogIndex(17)).unwrap().log_digest);
    assert!(shard.log_digest().is_some());
}

#[test]
fn entries_and_checkpoints_with_fingerprints_are_read_as_they_were_written() {
    let mut shard = shard();
    let sent = [(9, 3, 1, 2), (30, 0, 0, 1), (20, 2, 7, 1)];
    let entry = pack(Packer::with_fingerprints(0, true), 0, &sent);
    for stored in check_sample_bytes("shard/fingerprinted-batches", &entry) {
        assert_eq!(apply(&mut empty_shard(), 1, stored.into()).len(), 3);
    }
    let outcomes = apply(&mut shard, 15, entry);
    let unknown = AppendOutcome::Refused(crate::Refusal::UnknownProducer);
    assert_eq!(outcomes[2], unknown);
    let again = apply(&mut shard, 16, pack(Packer::with_fingerprints(0, true), 0, &sent));
    assert_eq!(again[2], unknown, "its attempts were forgotten");
}

#[test]
fn a_replica_that_starts_from_each_checkpoint_judges_every_batch_as_one_that_never_did() {
    let mut dice = StdRng::seed_from_u64(1);
    let (mut steady, mut restarting, mut next) = (empty_shard(), empty_shard(), [0; 12]);
    for index in 1..5000 {
        let entry = match dice.random_range(0..100) {
            _ if index == 1 => adopt(1, 0, 0).encode(),
            0..2 => Bytes::new(),
            2..10 => cut(dice.random_range(0..300_000)).encode(),
            _ => {
                let producer = dice.random_range(0..next.len());
                let first = (next[producer]
                    + [0, 0, 0, 0, -1, -4, -7, 1].choose(&mut dice).unwrap())
                .max(0);
                next[producer] += i32::from(first == next[producer]);
                let packer = match dice.random_range(0..20) {
                    0..5 => Packer::new(0),
                    flags => Packer::with_fingerprints(0, flags == 5),
                };
                pack(packer, 0, &[((producer as u64) << 58, 0, first * 2, 2)])
            }
        };
        assert_eq!(apply(&mut steady, index, entry.clone()), apply(&mut restarting, index, entry));
        if restarting.range(LogIndex(index)).is_some() {
            let checkpoint = restarting.copy_ledger().encode();
            assert_eq!(checkpoint, steady.copy_ledger().encode(), "at entry {index}");
            restarting = Shard::restore(LogIndex(index), checkpoint).unwrap();
        }
    }
}

#[test]
fn a_checkpoint_that_breaks_an_invariant_is_refused() {
    fn table(ledger: &mut proto::Ledger) -> &mut proto::Table {
        ledger.partitions[0].producers.as_mut().unwrap().known.as_mut().unwrap()
    }
    fn rows(rows: &[[u8; 7]]) -> proto::Table {
        proto::Table {
            row_count: rows.len() as u32,
            rows: rows.concat().into(),
            ..Default::default()
        }
    }
    let flaws: [fn(&mut proto::Ledger); 9] = [
        |it| *it = proto::Ledger::default(),
        |it| it.partitions.push(it.partitions[0].clone()),
        |it| it.topics.reverse(),
        |it| it.allowance.as_mut().unwrap().records = 0,
        |it| table(it).row_count = u32::MAX,
        |it| table(it).row_count -= 1,
        |it| *table(it) = rows(&[[1, 0, 1, 0, 0, 1, 0], [0, 0, 1, 0, 0, 1, 0]]),
        |it| *table(it) = rows(&[[1, 0, 1, 0, 0, 0, 0]]),
        |it| *table(it) = rows(&[[1, 0, 1, 1, 0, 1, 0]]),
    ];
    let stored = stored_samples("shard/checkpoint").remove(0);
    let sound = format::decode::<crate::delta::Layer>(&stored).unwrap().0;
    for (at, flaw) in flaws.into_iter().enumerate() {
        let mut flawed = sound.clone();
        flaw(&mut flawed);
        assert!(Ledger::from_proto(flawed).is_err(), "flaw {at}");
    }
    let mut least = sound;
    *table(&mut least) = rows(&[[1, 0, 1, 0, 0, 1, 0], [1, 0, 1, 0, 0, 1, 0]]);
    assert!(Ledger::from_proto(least).is_ok());
}

#[test]
fn a_ledger_with_deleted_topics_keeps_its_encoding() {
    let (deleted_topics, last_undeletion) = (vec![TopicId(3)], CatalogVersion(40));
    let ledger = crate::ledger::Ledger { deleted_topics, last_undeletion, ..Default::default() };
    check_sample("shard/ledger-with-deleted-topics", &ledger);
}

#[test]
fn a_cut_keeps_the_time_of_its_first_record() {
    let (age, first_at) = (Duration::from_secs(1), Some(weir_types::Timestamp(1 << 41)));
    check_sample_bytes("shard/cut-with-time", &ShardCommand::Cut { age, first_at }.encode());
}
