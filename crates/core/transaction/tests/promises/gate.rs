//! No part is proposed after its transaction's marker.

use std::time::Duration;

use weir_transaction::*;
use weir_types::TransactionRefusal::Unavailable;
use weir_types::*;

const SCANS: Participant = Participant::Partition(PartitionId::new(TopicId(1), 0));
const TERM: Term = Term(4);

#[derive(Default)]
pub struct Shard {
    parts: Parts,
    moves: u32,
    losses: u64,
}

impl Ledger for Shard {
    fn parts(&self) -> &Parts {
        &self.parts
    }

    fn stay(&self, _: &Participant) -> Option<u32> {
        Some(self.moves)
    }
}

impl Routes for Shard {
    fn participant(&self, _: &Participant) -> Route {
        Route::Shard(ShardId(0))
    }

    fn coordinator(&self, _: &str) -> Option<ShardId> {
        Some(ShardId(1))
    }

    fn shards(&self) -> Vec<ShardId> {
        vec![ShardId(0)]
    }

    fn losses(&self) -> u64 {
        self.losses
    }

    fn sealed(&self, _: ShardId, _: Incarnation) -> Option<LogIndex> {
        None
    }
}

fn key(number: u64) -> TransactionKey {
    let instance = ProducerEpoch { producer: ProducerId(7), epoch: number as i16 };
    TransactionKey { id: "biller".into(), number: TransactionNumber(number), instance }
}

fn joins(number: u64) -> Result<Enlistment, TransactionRefusal> {
    Ok(Enlistment { number: key(number).number, last_abort: None })
}

fn poll(gate: &mut Gate<char>, shard: &Shard, millis: u64) -> Leaving<char> {
    gate.poll(Moment::START + Duration::from_millis(millis), shard, shard, &mut Outbox::default())
}

/// A write in the second transaction has come, and the gate has asked about it.
fn asking(shard: &Shard) -> (Gate<char>, QuestionId) {
    let (mut gate, mut out) = (Gate::new(Moment::START, TERM), Outbox::default());
    let TransactionKey { id, instance, .. } = key(2);
    let from = Transactor { id, instance, protocol: TransactionProtocol::EpochForEach };
    assert_eq!(
        gate.arrive(Moment::START, shard, (from, vec![SCANS]), (UserKey::of(b"van"), None, 'a')),
        Ok(None)
    );
    gate.poll(Moment::START, shard, shard, &mut out);
    let [(_, Note::Enlist(question, ..))] = out.notes[..] else { panic!("{:?}", out.notes) };
    (gate, question)
}

#[test]
fn an_answer_that_its_own_marker_has_overtaken_opens_no_part() {
    let shard = &Shard::default();
    let (mut gate, question) = asking(shard);
    gate.marker_came(Moment::START, &key(2), weir_types::Decision::Abort);
    gate.enlisted(Moment::START, question, joins(2));
    let leaving = poll(&mut gate, shard, 1);
    assert_eq!((leaving.changes, leaving.refused), (vec![], vec![('a', Unavailable)]));
}

#[test]
fn an_answer_opens_no_part_in_a_partition_that_has_been_away() {
    let shard = &mut Shard::default();
    let (mut gate, question) = asking(shard);
    shard.moves += 2;
    gate.enlisted(Moment::START, question, joins(2));
    assert_eq!(poll(&mut gate, shard, 1).changes, []);
}

#[test]
fn an_answer_to_an_earlier_leader_opens_no_part() {
    let shard = &Shard::default();
    let (mut gate, question) = asking(shard);
    gate.enlisted(Moment::START, QuestionId { term: Term(3), ..question }, joins(2));
    assert_eq!(poll(&mut gate, shard, 1).changes, []);
    assert_eq!(poll(&mut gate, shard, 3000).refused, [('a', Unavailable)]);
}

#[test]
fn a_write_waits_for_the_marker_of_the_transaction_before() {
    let shard = &mut Shard::default();
    shard.parts.begin(&SCANS, &key(1));
    let (mut gate, question) = asking(shard);
    gate.marker_came(Moment::START, &key(1), weir_types::Decision::Abort);
    gate.enlisted(Moment::START, question, joins(2));
    assert!(poll(&mut gate, shard, 1).passed.is_empty());

    shard.parts.end(&SCANS, ProducerId(7), |_| true);
    gate.marker_applied(&key(1));
    let leaving = poll(&mut gate, shard, 2);
    assert_eq!(
        (leaving.changes, leaving.passed),
        (vec![Change::Begin(key(2), vec![SCANS])], vec!['a'])
    );
}

#[test]
fn a_write_that_its_marker_has_overtaken_opens_no_part_in_the_next_transaction() {
    let shard = &Shard::default();
    let (mut gate, question) = asking(shard);
    gate.marker_came(Moment::START, &key(2), weir_types::Decision::Abort);
    gate.enlisted(Moment::START, question, joins(3));
    let leaving = poll(&mut gate, shard, 1);
    assert_eq!((leaving.changes, leaving.refused), (vec![], vec![('a', Unavailable)]));
}

#[test]
fn a_flood_waits_only_in_part_and_leaves_room_for_its_successor_and_for_other_users() {
    let (shard, gate) = (&Shard::default(), &mut Gate::new(Moment::START, TERM));
    let waits = |gate: &mut Gate<char>, user: &[u8], id: usize, number| {
        let (id, instance) = (id.to_string().into(), key(number).instance);
        let from = Transactor { id, instance, protocol: TransactionProtocol::EpochForEach };
        gate.arrive(Moment::START, shard, (from, vec![SCANS]), (UserKey::of(user), None, 'a'))
            .is_ok()
    };
    assert_eq!((0..5000).filter(|_| waits(gate, b"van", 0, 1)).count(), 32);
    assert!(waits(gate, b"van", 0, 2));
    assert!((1..5000).filter(|&id| waits(gate, b"van", id, 1)).count() < 1024);
    assert!(waits(gate, b"hub", 5000, 1));
    assert_eq!(poll(gate, shard, 3000).refused.len(), 1025);
    assert!(waits(gate, b"van", 0, 1));
}

#[test]
fn a_write_does_not_join_an_earlier_part_of_its_epoch_whose_marker_was_lost() {
    let shard = &mut Shard::default();
    shard.parts.begin(&SCANS, &TransactionKey { number: key(1).number, ..key(2) });
    let (mut gate, question) = asking(shard);
    gate.enlisted(Moment::START, question, joins(2));
    assert!(poll(&mut gate, shard, 1).passed.is_empty());
    assert_eq!(poll(&mut gate, shard, 3000).refused, [('a', Unavailable)]);
}

#[test]
fn a_write_joins_an_inherited_part_once_the_coordinator_has_named_its_transaction() {
    let shard = &mut Shard::default();
    shard.parts.begin(&SCANS, &key(2));
    let (mut gate, question) = asking(shard);
    gate.enlisted(Moment::START, question, joins(2));
    assert_eq!(poll(&mut gate, shard, 1).passed, ['a']);
}

#[test]
fn a_quiet_coordinator_aborts_what_is_open_once_another_shard_has_lost_records() {
    let (mut ids, id) = (TransactionalIds::default(), key(0).id);
    let mut apply = |change| {
        ids.apply(&change, Timestamp(0), 1 << 20, &Default::default(), true, true).unwrap()
    };
    let (user, timeout, fresh) = ("".into(), Duration::from_secs(60), ProducerId(7));
    let (instance, _) =
        apply(Change::Init(Init { id: id.clone(), user, timeout, was: None, fresh }));
    let from = Transactor { id: id.clone(), instance, protocol: TransactionProtocol::Classic };
    let (_, number) = apply(Change::Add(from, vec![SCANS]));
    let changes = [0, 1].map(|losses| {
        let (mut coordinator, routes) =
            (Coordinator::new(Moment::START, &ids), Shard { losses, ..Shard::default() });
        for now in [Moment::START, Moment::START + Duration::from_secs(1)] {
            coordinator.poll((now, None), &ids, &routes, &mut Outbox::default());
        }
        coordinator.take_changes()
    });
    assert_eq!(changes, [vec![], vec![(Change::Abort { id, number }, Asker::Nobody)]]);
}

/// Whether a classic write passes that comes at `now`, and was sent no earlier than `since`. Both are in seconds.
fn passes(gate: &mut Gate<char>, (since, now): (u64, u64), last_abort: Option<u64>) -> bool {
    let (shard, mut out) = (&Shard::default(), Outbox::default());
    let [since, now] = [since, now].map(|it| Moment::START + Duration::from_secs(it));
    let TransactionKey { id, instance, .. } = key(1);
    let from = Transactor { id, instance, protocol: TransactionProtocol::Classic };
    let write = (UserKey::of(b"van"), Some(since), 'a');
    if gate.arrive(now, shard, (from, vec![SCANS]), write).is_err() {
        return false;
    }
    gate.poll(now, shard, shard, &mut out);
    let [(_, Note::Enlist(question, ..))] = out.notes[..] else { panic!("{:?}", out.notes) };
    let last_abort = last_abort.map(TransactionNumber);
    gate.enlisted(now, question, Ok(Enlistment { number: TransactionNumber(9), last_abort }));
    let leaving = gate.poll(now, shard, shard, &mut out);
    assert_eq!(leaving.passed.len() + leaving.refused.len(), 1);
    leaving.refused.is_empty()
}

#[test]
fn an_abort_costs_a_classic_producer_a_retry_but_a_change_of_leader_does_not() {
    let gate = &mut Gate::new(Moment::START + Duration::from_secs(1), TERM);
    assert!(passes(gate, (0, 1), None));
    gate.marker_came(Moment::START + Duration::from_secs(2), &key(1), Decision::Abort);
    assert!(!passes(gate, (0, 4), Some(1)));
    assert!(passes(gate, (3, 4), Some(1)), "its connection is newer than the marker");
}

#[test]
fn a_write_that_was_given_up_under_the_former_leader_is_refused() {
    let gate = &mut Gate::new(Moment::START + Duration::from_secs(1), TERM);
    assert!(!passes(gate, (0, 1), Some(1)), "only the former leader saw the abort");
    assert!(passes(gate, (1, 2), Some(1)), "a client that is still there sends it again");
    assert!(!passes(gate, (1, 3), Some(2)), "it has aborted again");
}

#[test]
fn a_write_that_was_given_up_is_refused_however_late_it_comes() {
    let gate = &mut Gate::new(Moment::START, TERM);
    gate.marker_came(Moment::START + Duration::from_secs(1), &key(1), Decision::Abort);
    let another = ProducerEpoch { producer: ProducerId(8), epoch: 0 };
    let later = Moment::START + Duration::from_secs(7200);
    gate.marker_came(later, &TransactionKey { instance: another, ..key(1) }, Decision::Abort);
    assert!(!passes(gate, (0, 7201), Some(1)));
}

#[test]
fn the_outputs_of_version_5_cover_every_marker_that_came_while_they_were_sought() {
    let (mut fallbacks, mut locator) = (Fallbacks::default(), Locator::new(TERM));
    fallbacks.note(&"copiers".into(), PartitionId::new(TopicId(1), 0), None);
    let (routes, mut now) = (Shard::default(), Moment::START);
    let through = |index| Outputs([(ShardId(0), (Incarnation(0), LogIndex(index)))].into());
    let mut poll = |locator: &mut Locator, last_write| {
        let mut out = Outbox::default();
        now = now + Duration::from_secs(1);
        let change = locator.poll(now, &fallbacks, &routes, &mut out);
        if let [(from, Note::AskLastWrite(question))] = out.notes[..] {
            locator.answered(from, question, (Incarnation(0), LogIndex(last_write)));
        }
        change
    };
    let commit =
        |proof| Marker { key: key(1), decision: Decision::Commit, participants: vec![], proof };
    assert_eq!(poll(&mut locator, 5), None);
    locator.marker_came(&commit(None));
    assert_eq!(poll(&mut locator, 7), None);
    let proof = Proof { run_from: TransactionNumber(1), outputs: through(9) };
    locator.marker_came(&commit(Some(proof)));
    assert_eq!(poll(&mut locator, 11), Some(Change::Locate(through(9))));
}
