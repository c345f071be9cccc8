//! Epochs, limits and expiry of transactional ids.

use std::time::Duration;

use weir_group::Split;
use weir_transaction::limits::LAST_EPOCH;
use weir_transaction::*;
use weir_types::Decision::{Abort, Commit};
use weir_types::TransactionProtocol::{Classic, EpochForEach};
use weir_types::TransactionRefusal::*;
use weir_types::*;

const ID: &str = "biller";
const LIMIT: usize = 64 << 10;

type Answer = Result<ProducerEpoch, TransactionRefusal>;

#[derive(Default)]
struct Stage {
    ids: TransactionalIds,
    last_producer: u64,
    now: Timestamp,
    is_assigned: bool,
}

impl Stage {
    fn apply(&mut self, change: Change) -> Answer {
        self.ids
            .apply(&change, self.now, LIMIT, &Split::default(), true, !self.is_assigned)
            .map(|(instance, _)| instance)
    }

    fn fresh(&mut self) -> ProducerId {
        self.last_producer += 1;
        ProducerId(self.last_producer)
    }

    fn init(&mut self, id: &str, user: &str, was: Option<ProducerEpoch>) -> Answer {
        let (timeout, fresh) = (Duration::from_secs(60), self.fresh());
        self.apply(Change::Init(Init { id: id.into(), user: user.into(), timeout, was, fresh }))
    }

    fn add(&mut self, instance: ProducerEpoch, partitions: u32) -> Answer {
        let all =
            (0..partitions).map(|it| Participant::Partition(PartitionId::new(TopicId(1), it)));
        self.apply(Change::Add(
            Transactor { id: ID.into(), instance, protocol: Classic },
            all.collect(),
        ))
    }

    fn end(
        &mut self,
        instance: ProducerEpoch,
        protocol: TransactionProtocol,
        decision: Decision,
    ) -> Answer {
        let (transactor, fresh) =
            (Transactor { id: ID.into(), instance, protocol }, Some(self.fresh()));
        self.apply(Change::End { transactor, decision, fresh })
    }

    fn complete(&mut self, number: u64) {
        self.apply(Change::Complete {
            id: ID.into(),
            number: TransactionNumber(number),
            proof: None,
        })
        .unwrap();
    }

    fn time_out(&mut self, number: u64) {
        self.apply(Change::Abort { id: ID.into(), number: TransactionNumber(number) }).unwrap();
    }

    fn at_the_last_epoch() -> (Self, ProducerEpoch) {
        let mut stage = Self::default();
        let last = (0..=LAST_EPOCH).map(|_| stage.init(ID, "", None).unwrap()).last().unwrap();
        assert_eq!(last, ProducerEpoch { producer: ProducerId(1), epoch: LAST_EPOCH });
        (stage, last)
    }
}

#[test]
fn a_producer_whose_epochs_run_out_goes_on_under_a_new_id_and_a_repeat_hears_the_same() {
    for times_out in [false, true] {
        let (mut stage, last) = Stage::at_the_last_epoch();
        stage.add(last, 1).unwrap();
        if times_out {
            stage.time_out(1);
        }
        let next = stage.end(last, EpochForEach, Abort).unwrap();
        assert!(next.producer != last.producer && next.epoch == 0);
        assert_eq!(stage.end(last, EpochForEach, Abort), Ok(next));
        assert_eq!(stage.add(last, 1), Err(Fenced));
        assert_eq!(stage.add(next, 1), Ok(next));
    }
}

#[test]
fn a_producer_that_timed_out_may_carry_on_unless_another_has_started() {
    let mut stage = Stage::default();
    let first = stage.init(ID, "", None).unwrap();
    stage.add(first, 1).unwrap();
    stage.time_out(1);
    assert_eq!(stage.end(first, Classic, Commit), Err(Fenced));
    let second = stage.init(ID, "", Some(first)).unwrap();
    assert_eq!(stage.init(ID, "", Some(first)), Ok(second));

    stage.init(ID, "", None).unwrap();
    for zombie in [first, second] {
        assert_eq!(stage.init(ID, "", Some(zombie)), Err(Fenced));
        assert_eq!(stage.end(zombie, EpochForEach, Abort), Err(Fenced));
    }
}

#[test]
fn a_transaction_opens_beside_an_ending_one_only_under_a_new_epoch() {
    for (protocol, beside) in [(Classic, 0), (EpochForEach, 1)] {
        let mut stage = Stage::default();
        let mut instance = stage.init(ID, "", None).unwrap();
        for _ in 0..=beside {
            stage.add(instance, 1).unwrap();
            instance = stage.end(instance, protocol, Commit).unwrap();
        }
        assert_eq!(stage.add(instance, 1), Err(Concurrent));
        stage.complete(1);
        assert_eq!(stage.add(instance, 1), Ok(instance));
    }
}

#[test]
fn a_user_with_too_many_ids_is_refused_new_ones_and_stops_nobody_else() {
    let mut stage = Stage::default();
    let instance = stage.init(ID, "ann", None).unwrap();
    let refusal =
        (0..LIMIT).find_map(|number| stage.init(&format!("id-{number}"), "ann", None).err());
    assert_eq!(refusal, Some(Full));
    assert_eq!(stage.add(instance, 100), Ok(instance), "her old ids have room for transactions");
    assert_eq!(stage.add(instance, 1000), Err(Full));
    assert!(stage.init("another", "bob", None).is_ok());
    assert!(stage.ids.weight() <= LIMIT);
}

#[test]
fn an_id_expires_only_if_it_is_idle_and_its_producer_is_then_refused() {
    let mut stage = Stage::default();
    let expire = |used| Change::Expire { id: ID.into(), used: Timestamp(used) };
    let instance = stage.init(ID, "", None).unwrap();
    stage.now = Timestamp(1);
    stage.add(instance, 1).unwrap();
    stage.apply(expire(1)).unwrap();
    stage.end(instance, Classic, Commit).unwrap();
    stage.complete(1);
    stage.apply(expire(0)).unwrap();
    assert_eq!(stage.ids.count(), 1);

    stage.apply(expire(1)).unwrap();
    assert_eq!(stage.add(instance, 1), Err(UnknownProducer));
    assert_eq!(stage.ids.weight(), 0);
}

#[test]
fn an_id_that_passes_to_another_user_gets_a_producer_id_of_that_users() {
    let mut stage = Stage::default();
    let anns = stage.init(ID, "ann", None).unwrap();
    assert_ne!(stage.init(ID, "bob", None).unwrap().producer, anns.producer);
    assert_eq!(stage.ids.fullest_user(LIMIT).unwrap().0, "bob");
}

#[test]
fn a_transaction_that_was_open_when_a_shard_lost_records_cannot_commit() {
    let mut stage = Stage::default();
    let first = stage.init(ID, "", None).unwrap();
    stage.add(first, 1).unwrap();
    stage.ids.abort_all_after(1);
    assert_eq!(stage.end(first, EpochForEach, Commit), Err(Fenced));

    let next = stage.end(first, EpochForEach, Abort).unwrap();
    stage.add(next, 1).unwrap();
    stage.ids.abort_all_after(1);
    assert!(stage.end(next, EpochForEach, Commit).is_ok());
}

#[test]
fn a_commit_that_comes_after_the_timeout_is_fenced_in_either_protocol() {
    for protocol in [Classic, EpochForEach] {
        let mut stage = Stage::default();
        let instance = stage.init(ID, "", None).unwrap();
        stage.add(instance, 1).unwrap();
        stage.time_out(1);
        assert_eq!(stage.end(instance, protocol, Commit), Err(Fenced));
    }
}

#[test]
fn a_producer_that_starts_again_after_a_timeout_gets_the_timeout_that_it_asks_for() {
    for (is_assigned, expected) in [(false, 60), (true, 300)] {
        let mut stage = Stage::default();
        let first = stage.init(ID, "", None).unwrap();
        stage.add(first, 1).unwrap();
        stage.time_out(1);
        let (timeout, was, fresh) = (Duration::from_secs(300), Some(first), stage.fresh());
        let init = Change::Init(Init { id: ID.into(), user: "".into(), timeout, was, fresh });
        stage.ids.apply(&init, stage.now, LIMIT, &Split::default(), is_assigned, false).unwrap();
        assert_eq!(stage.ids.describe(&ID.into()).unwrap().timeout.as_secs(), expected);
    }
}

/// What the coordinator tells a partition of that producer's write.
fn last_abort_named(stage: &Stage, instance: ProducerEpoch) -> Option<u64> {
    let from = Transactor { id: ID.into(), instance, protocol: Classic };
    let (question, mut out) = (QuestionId { term: Term(1), serial: 1 }, Outbox::default());
    let read = Read::Verify(ShardId(0), question, from, vec![]);
    Coordinator::answer(read, &stage.ids, &Split::default(), &mut out);
    let [(_, Note::Enlisted(_, Ok(answer)))] = out.notes[..] else { panic!("{:?}", out.notes) };
    answer.last_abort.map(|it| it.0)
}

#[test]
fn an_abort_is_named_to_every_later_write_of_its_epoch_from_version_7() {
    for (is_assigned, named) in [(true, None), (false, Some(2))] {
        let mut stage = Stage { is_assigned, ..Stage::default() };
        let first = stage.init(ID, "", None).unwrap();
        let steps = [(1, None, Commit), (2, None, Abort), (3, named, Commit), (4, named, Abort)];
        for (number, expected, decision) in steps {
            stage.add(first, 1).unwrap();
            assert_eq!(last_abort_named(&stage, first), expected);
            stage.end(first, Classic, decision).unwrap();
            stage.complete(number);
        }
        let next = stage.init(ID, "", Some(first)).unwrap();
        stage.add(next, 1).unwrap();
        assert_eq!(last_abort_named(&stage, next), None);
    }
}

#[test]
fn an_old_id_expires_while_new_ones_that_count_upward_keep_coming() {
    let mut stage = Stage::default();
    stage.init("job-0", "", None).unwrap();
    let mut coordinator = Coordinator::new(Moment::START, &stage.ids);
    for day in 1..=9 {
        stage.now = Timestamp(day * 86_400_000);
        stage.init(&format!("job-{day}"), "", None).unwrap();
        let now = Moment::START + Duration::from_secs(day as u64);
        let routes = &crate::gate::Shard::default();
        coordinator.poll((now, Some(stage.now)), &stage.ids, routes, &mut Outbox::default());
        coordinator.take_changes().into_iter().for_each(|(it, _)| _ = stage.apply(it).unwrap());
    }
    assert_eq!(stage.ids.names().next(), Some("job-2"));
}
