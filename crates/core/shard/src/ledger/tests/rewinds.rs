//! Where a group that goes back meets transactions and restores.

use weir_group::LowerCommits::{self, Refused, RefusedAndCounted, Taken};
use weir_group::{ChangeCount, Charge, GroupOutcome};
use weir_transaction::{Change, Changes, Marker, Participant, TransactionKey};
use weir_types::{CatalogVersion, Decision, Incarnation, LogEnd, ProducerEpoch, ShardId};

use super::*;

const GROUP: &str = "billing";

fn with_the_group_at(offset: u64) -> Ledger {
    let mut ledger = Ledger { is_assigned: true, is_at_version_7: true, ..with_scans() };
    commit(&mut ledger, Taken, offset);
    ledger
}

fn at(offset: u64) -> Vec<(PartitionId, Committed)> {
    vec![(SCANS, Committed { offset: Offset(offset), ..Committed::default() })]
}

fn key(producer: u64) -> TransactionKey {
    let instance = ProducerEpoch { producer: ProducerId(producer), epoch: 0 };
    TransactionKey { id: producer.to_string().into(), number: Default::default(), instance }
}

/// A replica that restarts here must have the same state as one that does not.
fn change(ledger: &mut Ledger, change: GroupChange) -> GroupOutcome {
    let outcome = ledger.change_groups(&change);
    assert_eq!(read_back(ledger).transactions, ledger.transactions);
    assert_eq!(read_back(ledger).groups, ledger.groups);
    outcome
}

fn commit(ledger: &mut Ledger, lower: LowerCommits, offset: u64) -> GroupOutcome {
    let (group, charge, offsets) = (GROUP.into(), Charge::default(), at(offset));
    change(ledger, GroupChange::Commit { group, charge, from_member: false, lower, offsets })
}

fn log(ledger: &mut Ledger, change: Change) {
    let (now, limit, changes) = (Timestamp(1), 1 << 20, vec![change]);
    ledger.change_transactions(&Changes { now, limit, losses: 0, changes });
}

fn send(ledger: &mut Ledger, producer: u64, offset: u64) {
    log(ledger, Change::Begin(key(producer), vec![Participant::Group(GROUP.into())]));
    let (group, charge, offsets) = (GROUP.into(), Charge::default(), at(offset));
    let (instance, lower) = (key(producer).instance, Taken);
    let pending = GroupChange::CommitInTransaction { group, charge, instance, lower, offsets };
    assert_eq!(change(ledger, pending), GroupOutcome::Each(vec![Ok(())]));
}

fn end(ledger: &mut Ledger, producer: u64) {
    let (key, participants) = (key(producer), vec![Participant::Group(GROUP.into())]);
    log(
        ledger,
        Change::Mark(Marker { key, decision: Decision::Commit, participants, proof: None }),
    );
}

fn restore(ledger: &mut Ledger) {
    ledger.cut(LogIndex(9), Duration::ZERO);
    ledger.transactions.start_again(&[], true, &mut ledger.groups);
}

fn offset(ledger: &Ledger) -> u64 {
    ledger.groups.committed(GROUP, SCANS).unwrap().offset.0
}

#[test]
fn a_commit_that_supersedes_a_pending_offset_gives_back_the_room_that_was_reserved() {
    let ledger = &mut with_the_group_at(50);
    send(ledger, 1, 60);
    commit(ledger, Taken, 10);
    end(ledger, 1);
    assert_eq!(offset(ledger), 10);
}

#[test]
fn a_group_that_allows_rewinds_cannot_take_the_room_that_pending_offsets_have_reserved() {
    let groups_that_fit = |lower| {
        let ledger = &mut with_the_group_at(50);
        (1..20).for_each(|producer| send(ledger, producer, 60));
        let fits = |number: &u32| {
            let (group, offsets) = (number.to_string(), at(1));
            let charge = Charge { limit: 64 << 10, ..Charge::default() };
            let commit = GroupChange::Commit { group, charge, from_member: false, lower, offsets };
            ledger.change_groups(&commit) == GroupOutcome::Each(vec![Ok(())])
        };
        (0..).take_while(fits).count()
    };
    assert_eq!(groups_that_fit(Taken), groups_that_fit(Refused));
}

#[test]
fn only_a_commit_from_after_rewinds_were_forbidden_stops_a_pending_rewind() {
    for (lower, expected) in [(Refused, 10), (RefusedAndCounted, 50)] {
        let ledger = &mut with_the_group_at(50);
        send(ledger, 1, 10);
        commit(ledger, lower, 0);
        end(ledger, 1);
        assert_eq!(offset(ledger), expected, "{lower:?}");
    }
}

#[test]
fn a_transaction_that_ends_late_does_not_take_its_group_back_behind_a_later_one() {
    let ledger = &mut with_the_group_at(50);
    send(ledger, 1, 60);
    send(ledger, 2, 70);
    end(ledger, 2);
    end(ledger, 1);
    assert_eq!(offset(ledger), 70);
}

#[test]
fn a_group_that_was_rewound_between_two_transactions_falls_back_to_the_rewind() {
    for is_settled_between in [false, true] {
        let ledger = &mut with_the_group_at(50);
        send(ledger, 1, 60);
        end(ledger, 1);
        if is_settled_between {
            log(ledger, Change::Settle);
        }
        let (group, as_of, offsets) = (GROUP.into(), ChangeCount(2), at(10));
        assert_eq!(
            change(ledger, GroupChange::Rewind { group, as_of, offsets }),
            GroupOutcome::Done
        );
        send(ledger, 1, 20);
        end(ledger, 1);
        restore(ledger);
        assert_eq!(offset(ledger), 10);
    }
}

#[test]
fn a_transaction_that_took_its_group_back_and_may_be_torn_leaves_it_at_the_start() {
    let ledger = &mut with_the_group_at(50);
    send(ledger, 1, 15);
    end(ledger, 1);
    assert_eq!(offset(ledger), 15);
    restore(ledger);
    assert_eq!(ledger.groups.committed(GROUP, SCANS), Some(&Committed::log_start()));
}

#[test]
fn no_disaster_leaves_a_group_below_the_log_start_from_version_8_on() {
    let (shard, incarnation) = (ShardId(1), Incarnation(0));
    let ends = || vec![LogEnd { shard, incarnation, kept: LogIndex(0), at: CatalogVersion(1) }];
    let loses_its_commit = |it: &mut Ledger| {
        it.start_transactions_again(&crate::Disaster { is_a_restore: true, ends: ends() })
    };
    let loses_its_pending_offset = |it: &mut Ledger| {
        send(it, 1, 60);
        log(it, Change::Lose(ends()));
    };
    let loses_its_output = |it: &mut Ledger| {
        send(it, 1, 60);
        end(it, 1);
        log(it, Change::Lose(ends()));
    };
    let disasters: [&dyn Fn(&mut Ledger); 3] =
        [&loses_its_commit, &loses_its_pending_offset, &loses_its_output];
    for disaster in disasters {
        for (is_at_version_8, read) in [(false, 50), (true, 55)] {
            let ledger = &mut Ledger { is_at_version_8, ..with_the_group_at(50) };
            disaster(ledger);
            let stored = read_back(ledger).groups.committed(GROUP, SCANS).unwrap().clone();
            assert_eq!(stored.as_read(Offset(55)).offset, Offset(read));
        }
    }
}
