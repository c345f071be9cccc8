//! What a commit does to the groups whose offsets it has.

use std::cell::Cell;

use weir_group::{Charge, Committed, GroupReply, Groups};
use weir_transaction::*;
use weir_types::*;

const KEPT: PartitionId = PartitionId::new(TopicId(1), 0);
const DELETED: PartitionId = PartitionId::new(TopicId(2), 0);

struct Shard {
    looks: Cell<usize>,
}

impl Partitions for Shard {
    fn is_here(&self, _: PartitionId) -> bool {
        true
    }

    fn may_exist(&self, _: PartitionId) -> bool {
        true
    }

    fn is_deleted(&self, topic: TopicId) -> bool {
        self.looks.set(self.looks.get() + 1);
        topic == DELETED.topic
    }

    fn is_at_version_8(&self) -> bool {
        false
    }

    fn is_at_version_7(&self) -> bool {
        false
    }

    fn is_assigned(&self) -> bool {
        true
    }
}

#[test]
fn a_commit_in_a_deleted_topic_looks_at_each_of_its_groups_only_a_few_times() {
    let shard = Shard { looks: Cell::new(0) };
    let (mut state, mut groups) = (Transactions::default(), Groups::default());
    let (instance, names) =
        (ProducerEpoch::default(), Vec::from_iter((0..500).map(|it| it.to_string())));
    let key = TransactionKey { id: "copier".into(), number: TransactionNumber(1), instance };
    let participants = Vec::from_iter(names.iter().map(|it| Participant::Group(it[..].into())));
    let (at, charge) = ((Timestamp(1), 1 << 30), Charge { user: "".into(), limit: 1 << 30 });
    state.apply(&Change::Begin(key.clone(), participants.clone()), at, &mut groups, &shard);
    let offsets = [KEPT, DELETED].map(|it| (it, Committed::default()));
    for name in &names {
        state.hold_offsets((name, instance), &charge, Default::default(), &offsets, &groups);
    }
    let marker = Marker { key, decision: Decision::Commit, participants, proof: None };
    state.apply(&Change::Mark(marker), at, &mut groups, &shard);

    assert!(shard.looks.get() < 10 * names.len(), "{} looks", shard.looks.get());
    for name in &names {
        assert!(groups.offsets(name).map(|(it, _)| it).eq([KEPT]));
        assert!(groups.position(name, DELETED).is_some());
    }
}

#[test]
fn a_group_of_version_5_goes_back_only_if_a_log_ends_before_its_last_write() {
    for (kept, offset) in [(7, 10), (6, 0)] {
        let here = Shard { looks: Cell::new(0) };
        let (mut state, mut groups) = (Transactions::default(), Groups::default());
        let (instance, at) = (ProducerEpoch::default(), (Timestamp(1), 1 << 20));
        let key = TransactionKey { id: "copier".into(), number: TransactionNumber(1), instance };
        let participants = vec![Participant::Group("copiers".into())];
        state.apply(&Change::Begin(key.clone(), participants.clone()), at, &mut groups, &here);
        let offsets = [(KEPT, Committed { offset: Offset(10), ..Committed::default() })];
        state.hold_offsets(
            ("copiers", instance),
            &Charge::default(),
            Default::default(),
            &offsets,
            &groups,
        );
        let (shard, incarnation, kept) = (ShardId(1), Incarnation(0), LogIndex(kept));
        for change in [
            Change::Mark(Marker { key, decision: Decision::Commit, participants, proof: None }),
            Change::Locate(Outputs([(shard, (incarnation, LogIndex(7)))].into())),
            Change::Lose(vec![LogEnd { shard, incarnation, kept, at: CatalogVersion(1) }]),
        ] {
            state.apply(&change, at, &mut groups, &here);
        }
        assert_eq!(groups.committed("copiers", KEPT).unwrap().offset, Offset(offset));
    }
}

#[test]
fn a_later_producers_commit_does_not_leave_the_group_past_an_earlier_ones_lost_output() {
    let here = Shard { looks: Cell::new(0) };
    let (at, incarnation) = ((Timestamp(1), 1 << 20), Incarnation(0));
    let participants = || vec![Participant::Group("copiers".into())];
    let key = |nth: u16| {
        let instance = ProducerEpoch { producer: ProducerId(nth.into()), epoch: 0 };
        TransactionKey { id: nth.to_string().into(), number: TransactionNumber(1), instance }
    };
    // Each writes to a shard of its own, and the first one's is lost.
    let commit = |nth| {
        let outputs = Outputs([(ShardId(nth), (incarnation, LogIndex(7)))].into());
        let proof = Some(Proof { run_from: TransactionNumber(1), outputs });
        Change::Mark(Marker {
            key: key(nth),
            decision: Decision::Commit,
            participants: participants(),
            proof,
        })
    };
    let end = LogEnd { shard: ShardId(1), incarnation, kept: LogIndex(6), at: CatalogVersion(1) };
    let lose = || Change::Lose(vec![end]);
    let stories = [
        vec![commit(2), lose()],
        vec![lose(), commit(2)],
        vec![commit(2), Change::Settle, commit(1), lose()],
    ];
    let left_at = stories.map(|story| {
        let (mut state, mut groups) = (Transactions::default(), Groups::default());
        for nth in [1, 2] {
            state.apply(&Change::Begin(key(nth), participants()), at, &mut groups, &here);
            let offsets =
                [(KEPT, Committed { offset: Offset(nth.into()), ..Committed::default() })];
            state.hold_offsets(
                ("copiers", key(nth).instance),
                &Charge::default(),
                Default::default(),
                &offsets,
                &groups,
            );
        }
        story.iter().for_each(|change| _ = state.apply(change, at, &mut groups, &here));
        groups.committed("copiers", KEPT).unwrap().offset.0
    });
    assert_eq!(left_at, [0; 3]);
}

#[test]
fn a_trim_past_a_group_waits_for_what_that_has_copied_but_not_for_its_backlog() {
    let here = Shard { looks: Cell::new(0) };
    let (mut state, mut groups, mut trims) =
        (Transactions::default(), Groups::default(), Trims::default());
    let (instance, at) = (ProducerEpoch::default(), (Timestamp(1), 1 << 20));
    // The group commits every ten records, and stays below the trim. Two more settlements make a commit safe.
    let needed = [10, 20, 30].map(|offset| {
        let key =
            TransactionKey { id: "copier".into(), number: TransactionNumber(offset), instance };
        let participants = vec![Participant::Group("copiers".into())];
        state.apply(&Change::Settle, at, &mut groups, &here);
        state.apply(&Change::Begin(key.clone(), participants.clone()), at, &mut groups, &here);
        let offsets = [(KEPT, Committed { offset: Offset(offset), ..Committed::default() })];
        let (charge, lower) = Default::default();
        state.hold_offsets(("copiers", instance), &charge, lower, &offsets, &groups);
        let marker = Marker { key, decision: Decision::Commit, participants, proof: None };
        state.apply(&Change::Mark(marker), at, &mut groups, &here);
        let mut needed_below =
            |start| match trims.still_needed(&state, &groups, &[], &[(KEPT, Offset(start))].into())
            {
                GroupReply::Offsets(all) => Some(all.first()?.1.as_ref()?.offset.0),
                other => panic!("{other:?}"),
            };
        [100, 200, offset].map(&mut needed_below)
    });
    assert_eq!(needed, [[Some(0); 3], [Some(0); 3], [None, Some(100), Some(10)]]);
}
