//! What a ledger remembers of its commits, so that a disaster tears as little as it can.

use std::time::Duration;

use weir_group::{Groups, Split};
use weir_transaction::*;
use weir_types::Decision::{Abort, Commit};
use weir_types::*;

const SCANS: PartitionId = PartitionId::new(TopicId(1), 0);
const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];
const LIMIT: usize = 256 << 10;

struct Cluster {
    losses: u64,
}

const CLUSTER: &Cluster = &Cluster { losses: 0 };

impl Partitions for Cluster {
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

impl Routes for Cluster {
    fn participant(&self, _: &Participant) -> Route {
        Route::Shard(SHARDS[0])
    }

    fn coordinator(&self, _: &str) -> Option<ShardId> {
        Some(SHARDS[1])
    }

    fn shards(&self) -> Vec<ShardId> {
        SHARDS.into()
    }

    fn losses(&self) -> u64 {
        self.losses
    }

    fn sealed(&self, _: ShardId, _: Incarnation) -> Option<LogIndex> {
        None
    }
}

fn at(seconds: u64) -> Moment {
    Moment::START + Duration::from_secs(seconds)
}

fn scans() -> Vec<Participant> {
    vec![Participant::Partition(SCANS)]
}

#[derive(Default)]
struct Shard {
    ledger: Transactions,
    now: Timestamp,
}

impl Shard {
    fn apply(&mut self, change: Change) -> Option<Outcome> {
        self.ledger.apply(&change, (self.now, LIMIT), &mut Groups::default(), CLUSTER)
    }

    fn start(&mut self, id: &str) -> Result<Transactor, TransactionRefusal> {
        let (timeout, fresh) = (Duration::from_secs(60), ProducerId(self.now.0 as u64));
        let init = Init { id: id.into(), user: "ann".into(), timeout, was: None, fresh };
        let (instance, _) = self.apply(Change::Init(init)).unwrap()?;
        Ok(Transactor { id: id.into(), instance, protocol: TransactionProtocol::EpochForEach })
    }

    fn open(&mut self, by: &Transactor) -> Result<TransactionKey, TransactionRefusal> {
        let (instance, number) = self.apply(Change::Add(by.clone(), scans())).unwrap()?;
        Ok(TransactionKey { id: by.id.clone(), number, instance })
    }

    fn decide(&mut self, by: &mut Transactor, decision: Decision) -> TransactionKey {
        let key = self.open(by).unwrap();
        let end = Change::End { transactor: by.clone(), decision, fresh: None };
        (by.instance, _) = self.apply(end).unwrap().unwrap();
        key
    }

    fn complete(&mut self, by: &mut Transactor, decision: Decision) -> TransactionKey {
        let key = self.decide(by, decision);
        self.apply(Change::Complete { id: key.id.clone(), number: key.number });
        key
    }

    fn inquire(&self, key: &TransactionKey) -> Option<Note> {
        let (read, mut out) = (Read::Inquire(SHARDS[0], key.clone(), scans()), Outbox::default());
        Coordinator::answer(read, &self.ledger.ids, &Split::default(), &mut out);
        out.notes.pop().map(|(_, note)| note)
    }
}

fn marker(key: &TransactionKey, decision: Decision) -> Note {
    Note::Marker(Marker { key: key.clone(), decision, participants: scans() })
}

#[test]
fn a_coordinator_remembers_a_commit_among_any_number_of_aborts_until_its_markers_are_sealed() {
    let mut shard = Shard::default();
    let producer = &mut shard.start("biller").unwrap();
    let (first, weight) = (shard.complete(producer, Commit), shard.ledger.ids.weight());
    for decision in [Abort, Commit].repeat(100) {
        shard.complete(producer, decision);
    }
    for _ in 0..2 {
        assert_eq!(shard.inquire(&first), Some(marker(&first, Commit)));
        assert!(shard.ledger.ids.weight() > weight);
        shard.apply(Change::Settle);
    }
    assert_eq!(shard.ledger.ids.weight(), weight);
}

#[test]
fn a_coordinator_that_has_lost_its_logs_end_decides_nothing_that_was_open() {
    let mut shard = Shard::default();
    let key = shard.start("biller").and_then(|producer| shard.open(&producer)).unwrap();
    assert_eq!(shard.inquire(&key), None);
    shard.ledger.ids.lose_track();
    assert_eq!(shard.inquire(&key), Some(Note::Disowned(key)));
}

#[test]
fn a_participant_remembers_a_commit_for_as_long_as_another_may_lack_its_marker() {
    let (mut coordinator, mut witness) = (Shard::default(), Shard::default());
    let producer = &mut coordinator.start("biller").unwrap();
    let before = coordinator.complete(producer, Commit);
    let (unmarked, next) =
        (coordinator.decide(producer, Commit), coordinator.complete(producer, Commit));
    assert_eq!(coordinator.open(producer), Err(TransactionRefusal::Concurrent));
    for key in [&before, &next, &unmarked] {
        witness.apply(Change::Begin(key.clone(), scans()));
        witness.ledger.parts.wrote(SCANS, key.instance.producer, Offset(0));
        witness.ledger.mark(
            SCANS,
            key.instance.producer,
            MarkerTag::new(key.number, Commit),
            Offset(1),
        );
    }
    assert!(witness.ledger.fallbacks.has_commit(&unmarked));

    let (mut settler, revived) = (Settler::new(at(0), Term(1), 0), &Cluster { losses: 1 });
    let poll =
        |now| settler.poll(at(now), &witness.ledger.fallbacks, revived, &mut Outbox::default());
    assert_eq!([0, 29, 30].map(poll), [None, None, Some(Change::Settle)]);
}

#[test]
fn a_disowned_part_is_aborted_only_once_no_shard_knows_of_its_commit_or_one_stays_silent() {
    for (denials, aborts_at) in [(&SHARDS[..], 5), (&SHARDS[..1], 33)] {
        let (mut shard, mut inquirer) = (Shard::default(), Inquirer::new(at(0), SHARDS[0]));
        let key = shard.start("biller").and_then(|producer| shard.open(&producer)).unwrap();
        shard.apply(Change::Begin(key.clone(), scans()));
        let poll = |inquirer: &mut Inquirer, now| {
            let mut out = Outbox::default();
            inquirer.poll(at(now), &shard.ledger.parts, CLUSTER, &mut out);
            out.notes
        };
        assert_eq!(poll(&mut inquirer, 0), []);
        assert_eq!(poll(&mut inquirer, 2), [(SHARDS[1], Note::Inquire(key.clone(), scans()))]);
        inquirer.disowned(at(2), &key);
        assert_eq!(
            poll(&mut inquirer, 3),
            SHARDS.map(|it| (it, Note::AskForCommit(key.clone(), scans())))
        );

        denials.iter().for_each(|&by| inquirer.denied(at(4), by, &key));
        let aborts = |&now: &u64| poll(&mut inquirer, now) == [(SHARDS[0], marker(&key, Abort))];
        assert_eq!((5..99).find(aborts), Some(aborts_at));
    }
}

#[test]
fn a_new_id_for_every_transaction_is_never_refused_and_costs_no_quiet_producer_its_own() {
    let mut shard = Shard::default();
    let mut coordinator = Coordinator::new(at(0), &shard.ledger.ids);
    let quiet = &mut shard.start("quiet").unwrap();
    (0..2).for_each(|_| _ = shard.complete(quiet, Commit));
    for second in 1..3000 {
        shard.now = Timestamp(second as i64 * 1000);
        let mut producer = shard.start(&format!("sink-{second}")).unwrap();
        shard.complete(&mut producer, Commit);
        let now = (at(second), Some(shard.now));
        coordinator.poll(now, (&shard.ledger, LIMIT), CLUSTER, &mut Outbox::default());
        let changes = coordinator.take_changes().into_iter().map(|(change, _)| change);
        changes
            .chain((second % 60 == 0).then_some(Change::Settle))
            .for_each(|it| _ = shard.apply(it));
    }
    assert!(
        (2900..3000).all(|it| shard.ledger.ids.describe(&format!("sink-{it}").into()).is_some())
    );
    assert!(shard.open(quiet).is_ok());
}

#[test]
fn a_producer_with_too_many_unsealed_commits_among_its_aborts_only_waits_for_the_seals() {
    let mut shard = Shard::default();
    let producer = &mut shard.start("biller").unwrap();
    for decision in [Abort, Commit].into_iter().cycle() {
        assert!(shard.ledger.ids.weight() < LIMIT);
        if let Err(refusal) = shard.open(producer) {
            assert_eq!(refusal, TransactionRefusal::Unavailable);
            break;
        }
        shard.complete(producer, decision);
    }
    assert!(shard.start("another").and_then(|it| shard.open(&it)).is_ok());
    (0..2).for_each(|_| _ = shard.apply(Change::Settle));
    assert!(shard.open(producer).is_ok());
}
