//! A group's offset on its way between pending, committed, deleted and fallen back.

use weir_group::{Charge, DeletionId, GroupOutcome};
use weir_transaction::{Change, Changes, Marker, Participant, TransactionKey};
use weir_types::{Decision, ProducerEpoch};

use super::*;

const LIMIT: usize = 1 << 20;

#[track_caller]
fn check<T: PartialEq + std::fmt::Debug>(expected: T, story: impl Fn(&mut Ledger) -> T) {
    let mut ledger = with_scans();
    assert_eq!(story(&mut ledger), expected);
    assert_eq!(read_back(&ledger).transactions, ledger.transactions);
    assert_eq!(read_back(&ledger).groups, ledger.groups);
}

fn at(offset: u64) -> Vec<(PartitionId, Committed)> {
    vec![(SCANS, Committed { offset: Offset(offset), ..Committed::default() })]
}

fn key() -> TransactionKey {
    let instance = ProducerEpoch { producer: ProducerId(7), epoch: 0 };
    TransactionKey { id: "copier".into(), number: Default::default(), instance }
}

fn is_taken(outcome: GroupOutcome) -> bool {
    outcome == GroupOutcome::Each(vec![Ok(())])
}

fn commit(ledger: &mut Ledger, group: &str, offsets: Vec<(PartitionId, Committed)>) -> bool {
    let (group, charge) = (group.into(), Charge { limit: LIMIT, ..Charge::default() });
    is_taken(ledger.change_groups(&GroupChange::Commit {
        group,
        charge,
        from_member: false,
        lower: Default::default(),
        offsets,
    }))
}

fn log(ledger: &mut Ledger, change: Change) {
    let changes = vec![change];
    ledger.change_transactions(&Changes { now: Timestamp(1), limit: LIMIT, losses: 0, changes });
}

fn send(ledger: &mut Ledger, group: &str, offset: u64) -> bool {
    log(ledger, Change::Begin(key(), vec![Participant::Group(group.into())]));
    let (group, charge) = (group.into(), Charge { limit: LIMIT, ..Charge::default() });
    let (instance, offsets) = (key().instance, at(offset));
    is_taken(ledger.change_groups(&GroupChange::CommitInTransaction {
        group,
        charge,
        instance,
        lower: Default::default(),
        offsets,
    }))
}

fn end(ledger: &mut Ledger, group: &str) {
    let participants = vec![Participant::Group(group.into())];
    log(
        ledger,
        Change::Mark(Marker { key: key(), decision: Decision::Commit, participants, proof: None }),
    );
}

fn delete_group(ledger: &mut Ledger) {
    let (partitions, once, most, catalog_version) = Default::default();
    ledger.change_groups(&GroupChange::DeleteAndKeep {
        group: "g".into(),
        partitions,
        once,
        most,
        catalog_version,
    });
}

fn undelete_group(ledger: &mut Ledger) {
    for id in [1, 2].map(DeletionId) {
        ledger.change_groups(&GroupChange::Undelete { group: "g".into(), id });
    }
}

fn set_topic(ledger: &mut Ledger, is_live: bool) {
    let (start, floor, placement_epoch) = Default::default();
    let partitions = vec![PartitionAssignment { id: SCANS, start, floor, placement_epoch }];
    let mut next =
        ShardAssignment { writable: true, partitions, ..assignment(ledger.adopted.0 + 1, &[0]) };
    if !is_live {
        next.deleted_topics = std::mem::take(&mut next.topics);
    }
    ledger.adopt(next);
}

fn restore(ledger: &mut Ledger) {
    ledger.cut(LogIndex(9), Duration::ZERO);
    ledger.transactions.start_again(&[], true, &mut ledger.groups);
}

fn offset(ledger: &Ledger) -> Option<u64> {
    ledger.groups.committed("g", SCANS).map(|it| it.offset.0)
}

#[test]
fn the_last_offset_that_a_transaction_sends_counts() {
    check(Some(5), |ledger| {
        assert!(send(ledger, "g", 8) && send(ledger, "g", 5));
        end(ledger, "g");
        offset(ledger)
    });
}

#[test]
fn a_pending_offset_goes_when_its_topic_is_purged() {
    check(0, |ledger| {
        send(ledger, "g", 7);
        set_topic(ledger, false);
        ledger.adopt(assignment(9, &[]));
        end(ledger, "g");
        ledger.groups.count()
    });
}

#[test]
fn a_deleted_group_does_not_come_back_with_a_topic_but_only_by_itself() {
    check((None, Some(7)), |ledger| {
        commit(ledger, "g", at(7));
        set_topic(ledger, false);
        delete_group(ledger);
        set_topic(ledger, true);
        let with_the_topic = offset(ledger);
        undelete_group(ledger);
        (with_the_topic, offset(ledger))
    });
}

#[test]
fn a_groups_first_offset_falls_back_to_the_log_start() {
    check(Some(Committed::log_start()), |ledger| {
        send(ledger, "g", 40);
        end(ledger, "g");
        restore(ledger);
        ledger.groups.committed("g", SCANS).cloned()
    });
}

#[test]
fn an_offset_that_is_deleted_during_a_restore_falls_back_and_is_reported() {
    for with_its_topic in [false, true] {
        check((1, Some(2)), |ledger| {
            commit(ledger, "g", at(2));
            send(ledger, "g", 10);
            end(ledger, "g");
            if with_its_topic {
                set_topic(ledger, false)
            } else {
                delete_group(ledger)
            }
            ledger.cut(LogIndex(8), Duration::ZERO);
            let reported = ledger.transactions.safe_offsets(&ledger.groups, &[]).len();
            restore(ledger);
            set_topic(ledger, true);
            undelete_group(ledger);
            (reported, offset(ledger))
        });
    }
}

#[test]
fn a_group_that_was_rewound_falls_back_to_where_it_began_again() {
    check(Some(10), |ledger| {
        for (from, to) in [(50, 60), (10, 20)] {
            delete_group(ledger);
            commit(ledger, "g", at(from));
            log(ledger, Change::Settle);
            send(ledger, "g", to);
            end(ledger, "g");
        }
        restore(ledger);
        offset(ledger)
    });
}

#[test]
fn fallbacks_do_not_keep_the_room_of_the_offsets_that_they_replaced() {
    check(true, |ledger| {
        for group in (0..400).map(|it| it.to_string()) {
            let long = Committed { metadata: "m".repeat(4096), ..Committed::default() };
            assert!(commit(ledger, &group, vec![(SCANS, long)]) && send(ledger, &group, 1));
            end(ledger, &group);
        }
        format::encode(ledger).len() < LIMIT / 10
    });
}

#[test]
fn pending_offsets_count_against_their_users_share() {
    check(true, |ledger| {
        let mut names = (0..).map(|it| format!("{it:-<240}"));
        let pending = Vec::from_iter(names.by_ref().take(1000).filter(|it| send(ledger, it, 1)));
        names.find(|it| !commit(ledger, it, at(1)));
        pending.iter().for_each(|it| end(ledger, it));
        ledger.groups.weight() <= LIMIT / 4 * 3
    });
}

#[test]
fn a_producer_whose_sequence_went_on_carries_on_in_an_undeleted_topic() {
    check(true, |ledger| {
        assert!(takes(ledger, 7, 0) && takes(ledger, 8, 0));
        set_topic(ledger, false);
        set_topic(ledger, true);
        assert_eq!(duplicate_of(ledger, 0), Some(Offset(0)));
        (0..3).any(|_attempt| takes(ledger, 8, 5))
    });
}
