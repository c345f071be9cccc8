//! One value of everything that is stored or sent about transactions, held against the bytes that are checked in.
//!
//! The state is made by applying the changes, so it also holds the coordinator's rules to what they were.

use std::time::Duration;

use weir_group::{Charge, Committed, Groups};
use weir_types::format::{decode, encode};
use weir_types::sample::check_sample;
use weir_types::*;

use crate::*;

const SCANS: PartitionId = PartitionId::new(TopicId(7), 2);

struct Everywhere;

impl Partitions for Everywhere {
    fn is_at_version_8(&self) -> bool {
        false
    }

    fn is_at_version_7(&self) -> bool {
        false
    }

    fn is_assigned(&self) -> bool {
        false
    }

    fn is_here(&self, _: PartitionId) -> bool {
        true
    }

    fn may_exist(&self, _: PartitionId) -> bool {
        true
    }

    fn is_deleted(&self, _: TopicId) -> bool {
        false
    }
}

fn participants() -> Vec<Participant> {
    vec![Participant::Partition(SCANS), Participant::Group("billing".into())]
}

/// Each transaction has the epoch before its number.
fn key(number: u64) -> TransactionKey {
    let instance = ProducerEpoch { producer: ProducerId(40), epoch: number as i16 - 1 };
    TransactionKey { id: "biller-1".into(), number: TransactionNumber(number), instance }
}

fn transactor(number: u64) -> Transactor {
    let TransactionKey { id, instance, .. } = key(number);
    Transactor { id, instance, protocol: TransactionProtocol::EpochForEach }
}

fn marker(number: u64) -> Marker {
    Marker {
        key: key(number),
        decision: Decision::Commit,
        participants: participants(),
        proof: None,
    }
}

fn changes() -> Vec<Change> {
    let (id, user, timeout) = (key(1).id, "ann".into(), Duration::from_secs(60));
    let was = Some(ProducerEpoch { producer: ProducerId(3), epoch: 9 });
    let mut all =
        vec![Change::Init(Init { id: id.clone(), user, timeout, was, fresh: ProducerId(40) })];
    for number in 1..=3 {
        let (decision, fresh) = (Decision::Commit, Some(ProducerId(41)));
        all.extend([
            Change::Add(transactor(number), participants()),
            Change::Begin(key(number), participants()),
            Change::End { transactor: transactor(number), decision, fresh },
            Change::Mark(marker(number)),
            Change::Complete { id: id.clone(), number: TransactionNumber(number - 1), proof: None },
        ]);
        all.extend((number == 1).then_some(Change::Settle));
    }
    all.extend([
        Change::Add(transactor(4), participants()),
        Change::Doom(transactor(4), participants()),
        Change::Begin(key(4), participants()),
        Change::Abort { id: id.clone(), number: TransactionNumber(2) },
        Change::Expire { id, used: Timestamp(5) },
    ]);
    all
}

#[test]
fn changes_and_state_encode_as_their_samples_do() {
    let entry = Changes {
        now: Timestamp(1_800_000_000_000),
        limit: 1 << 20,
        losses: 2,
        changes: changes(),
    };
    check_sample("transaction/changes", &entry);
    assert_eq!(decode(&encode(&entry)).as_ref(), Ok(&entry));

    let (mut state, mut groups) = (Transactions::default(), Groups::default());
    state.ids.abort_all_after(entry.losses);
    for change in &entry.changes {
        let outcome = state.apply(change, (entry.now, entry.limit), &mut groups, &Everywhere);
        assert!(outcome.is_none_or(|it| it.is_ok()), "{change:?} was {outcome:?}");
        if let Change::Begin(key, _) = change {
            let committed = Committed { offset: Offset(key.number.0 * 10), ..Committed::default() };
            let offsets = [(SCANS, committed)];
            state.hold_offsets(
                ("billing", key.instance),
                &Charge::default(),
                Default::default(),
                &offsets,
                &groups,
            );
            state.parts.wrote(SCANS, key.instance.producer, Offset(900));
        }
    }
    check_sample("transaction/state", &state);
    assert_eq!(decode(&encode(&state)).as_ref(), Ok(&state));
    check_sample("transaction/moved-parts", &state.parts.depart(SCANS));
}

#[test]
fn notes_encode_as_their_sample_does() {
    let question = QuestionId { term: Term(5), serial: 77 };
    let notes = vec![
        Note::Enlist(question, transactor(2), participants()),
        Note::Enlisted(question, Ok(Enlistment { number: TransactionNumber(2), last_abort: None })),
        Note::Enlisted(question, Err(TransactionRefusal::Unavailable)),
        Note::Doom(question, transactor(2), participants()),
        Note::Marker(marker(2)),
        Note::Marked(key(2), participants(), None),
        Note::Inquire(key(2), participants()),
        Note::AskSealGoal(question),
        Note::SealGoal(question, Incarnation(1), LogIndex(88)),
    ];
    let notes = Notes { from: ShardId(1), to: ShardId(3), notes, ends_seen: 0 };
    check_sample("transaction/notes", &notes);
    assert_eq!(decode(&encode(&notes)), Ok(notes));
}

#[test]
fn a_classic_producers_last_abort_encodes_as_its_samples_do() {
    let from = Transactor { protocol: TransactionProtocol::Classic, ..transactor(1) };
    let abort = Change::End { transactor: from.clone(), decision: Decision::Abort, fresh: None };
    let mut state = Transactions::default();
    for change in [changes().remove(0), Change::Add(from, participants()), abort] {
        state
            .ids
            .apply(&change, Timestamp(5000), 1 << 20, &Default::default(), true, true)
            .unwrap();
    }
    check_sample("transaction/state-with-an-abort", &state);
    assert_eq!(decode(&encode(&state)), Ok(state));

    let answer =
        Enlistment { number: TransactionNumber(2), last_abort: Some(TransactionNumber(1)) };
    let notes = vec![Note::Enlisted(QuestionId { term: Term(5), serial: 77 }, Ok(answer))];
    let notes = Notes { from: ShardId(1), to: ShardId(3), notes, ends_seen: 0 };
    check_sample("transaction/notes-with-an-abort", &notes);
    assert_eq!(decode(&encode(&notes)), Ok(notes));
}

#[test]
fn what_disasters_need_encodes_as_its_samples_do() {
    let (shard, incarnation, kept) = (ShardId(2), Incarnation(1), LogIndex(88));
    let outputs = Outputs([(shard, (incarnation, kept))].into());
    let proof = Some(Proof { run_from: TransactionNumber(1), outputs });
    let (mut state, mut groups, mut all) = (Transactions::default(), Groups::default(), changes());
    all.push(Change::Lose(vec![LogEnd { shard, incarnation, kept, at: CatalogVersion(9) }]));
    all.extend(proof.iter().map(|it| Change::Locate(it.outputs.clone())));
    for change in &mut all {
        if let Change::Mark(Marker { proof: own, .. }) | Change::Complete { proof: own, .. } =
            change
        {
            own.clone_from(&proof);
        }
        state.apply(change, (Timestamp(5000), 1 << 20), &mut groups, &Everywhere);
        if let Change::Begin(key, _) = change {
            let (charge, offsets) = (Charge::default(), [(SCANS, Committed::default())]);
            state.hold_offsets(
                ("billing", key.instance),
                &charge,
                Default::default(),
                &offsets,
                &groups,
            );
        }
    }
    let entry = Changes { now: Timestamp(5000), limit: 1 << 20, losses: 0, changes: all };
    check_sample("transaction/changes-with-proofs", &entry);
    assert_eq!(decode(&encode(&entry)), Ok(entry));
    check_sample("transaction/state-with-proofs", &state);
    assert_eq!(decode(&encode(&state)), Ok(state));

    let question = QuestionId { term: Term(5), serial: 77 };
    let notes = vec![
        Note::Marker(Marker { proof, ..marker(2) }),
        Note::Marked(key(2), participants(), Some((incarnation, kept))),
        Note::Open(key(2)),
        Note::Recall(key(2)),
        Note::Recalled(key(2), true),
        Note::AskLastWrite(question),
        Note::LastWrite(question, incarnation, kept),
    ];
    let notes = Notes { from: ShardId(1), to: ShardId(3), notes, ends_seen: 1 };
    check_sample("transaction/notes-with-proofs", &notes);
    assert_eq!(decode(&encode(&notes)), Ok(notes));
}

#[test]
fn unlisted_readers_encode_as_their_samples_do() {
    let catalog = Incarnation(2);
    let readers = Readers { catalog, all: [(SCANS.topic, ShardId(1))].into() };
    let changes =
        vec![Change::NoteReaders(readers.clone()), Change::ForgetReaders(readers.clone())];
    let entry = Changes { now: Timestamp(5000), limit: 1 << 20, losses: 0, changes };
    check_sample("transaction/changes-of-readers", &entry);
    assert_eq!(decode(&encode(&entry)), Ok(entry));

    let state = Transactions { readers, ..Transactions::default() };
    check_sample("transaction/state-with-readers", &state);
    assert_eq!(decode(&encode(&state)), Ok(state));

    let notes = vec![Note::Reads(catalog, vec![SCANS]), Note::Noted(catalog, vec![SCANS])];
    let notes = Notes { from: ShardId(1), to: ShardId(3), notes, ends_seen: 0 };
    check_sample("transaction/notes-of-readers", &notes);
    assert_eq!(decode(&encode(&notes)), Ok(notes));
}
