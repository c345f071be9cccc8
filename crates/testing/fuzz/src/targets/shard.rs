//! A shard's entries and checkpoints. After the changed one, the true entries are applied too.

use std::ops::Range;
use std::time::Duration;

use weir_group::{
    Committed, ConsumerHeartbeat, Coordinator, GroupChange, GroupEffect, GroupRequest, Groups,
};
use weir_log::{Entry, EntryKind};
use weir_shard::{
    Admission, Clock, Departure, EntryFormat, ProposalQueue, Shard, ShardCommand, TableLimits,
    Uptime,
};
use weir_types::*;

use crate::Target;
use crate::brokers::SCANS;
use crate::samples::samples;
use crate::sealed::{SHARD, Sealed, batch};

struct Shards {
    entries: Vec<Vec<u8>>,
    checkpoint: Vec<u8>,
    /// These are changed too, but are not among the true ones.
    other_entries: Vec<Vec<u8>>,
    other_checkpoints: Vec<Vec<u8>>,
}

pub fn start(_: u64) -> Box<dyn Target> {
    let sealed = crate::runtime().block_on(Sealed::new());
    let adopt = |catalog: &weir_catalog::Catalog| {
        ShardCommand::Adopt(catalog.assignment(SHARD)).encode().to_vec()
    };
    let pack = |batches: Vec<Batch>| {
        let (mut queue, now) = (ProposalQueue::default(), Moment::START);
        for batch in batches {
            let queued = queue.push(now, PartitionId::default(), batch, ());
            queued.expect("the queue is empty");
        }
        let format = EntryFormat { may_compress: true };
        let shard = &Shard::restore(LogIndex(0), Shard::first_checkpoint()).expect("it is valid");
        let most = TableLimits { rows: 1000, earlier_weight: 10_000 };
        let admission = &mut Admission::new(shard, most, 0, Uptime(5));
        let packed = queue.pack(now, 0.0, 1 << 30, format, Some(admission), |_| Some(1 << 30));
        packed.expect("an empty log has room").data.to_vec()
    };
    let produce = |firsts: Range<i32>| {
        pack(firsts.step_by(2).map(|first| batch(Compression::None, first)).collect())
    };
    let committed = Committed {
        offset: Offset(1),
        leader_epoch: Some(1),
        metadata: "m".into(),
        was_taken_back: false,
    };
    let (group, offsets) = (|| "g".to_owned(), vec![(SCANS, committed)]);
    let change = |change| ShardCommand::Group(change).encode().to_vec();
    let mut entries = vec![
        adopt(&sealed.past[4].0),
        produce(0..2),
        change(GroupChange::Commit {
            group: group(),
            charge: Default::default(),
            from_member: true,
            lower: Default::default(),
            offsets,
        }),
        change(GroupChange::Rewind {
            group: group(),
            as_of: weir_group::ChangeCount(1),
            offsets: vec![(SCANS, Default::default())],
        }),
        change(GroupChange::GroupMetadata {
            group: group(),
            charge: Default::default(),
            group_metadata: Default::default(),
        }),
        ShardCommand::Cut { age: Duration::from_secs(1), first_at: None }.encode().to_vec(),
        produce(2..4),
        // Enough to be compressed.
        produce(4..40),
        change(GroupChange::DeleteOffsets { group: group(), partitions: vec![SCANS] }),
        adopt(
            sealed
                .past
                .iter()
                .map(|(catalog, _)| catalog)
                .rfind(|c| !c.assignment(SHARD).move_roles.is_empty())
                .expect("one has moved"),
        ),
        change(consumer_joins(&sealed.past[4].0)),
        change(GroupChange::KeepDeletedTopics),
        ShardCommand::Freeze.encode().to_vec(),
        ShardCommand::Thaw.encode().to_vec(),
        ShardCommand::SetClock(Clock { now: Uptime(90), horizon: Uptime(9), retry_window: 60 })
            .encode()
            .to_vec(),
        change(GroupChange::Tick(Duration::from_secs(1))),
        change(GroupChange::Expire { group: group(), as_of: Default::default(), partitions: None }),
        change(GroupChange::Delete { group: group() }),
        Vec::new(),
    ];
    let (opening, ending) = transaction();
    let cut = 5 + opening.len();
    entries.splice(5..5, opening);
    entries.extend(ending);
    let mut shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).expect("it is valid");
    assert!(entries[..=cut].iter().all(|entry| apply(&mut shard, entry.clone())));
    let checkpoint = shard.copy_ledger().encode().to_vec();
    if let Some(Departure::Last(chunk)) = shard.depart(SCANS, &[], 0) {
        let take = ShardCommand::TakeChunks {
            partition: SCANS,
            moves: 1,
            awaited: 1,
            chunks: vec![chunk],
        };
        entries.push(take.encode().to_vec());
    }
    let is_checkpoint = |name: &str| name.starts_with("checkpoint");
    let mut other_entries = samples("shard", |name| !is_checkpoint(name));
    let changes = samples("group", |name| !name.contains("groups"));
    other_entries.extend(changes.iter().flat_map(|it| format::decode(it)).map(change));
    let linked = Batch::linked(Offset(0), &[Offset(3), Offset(90)]).expect("it is sound");
    let mut proxied = batch(Compression::None, 2);
    proxied.set_via(Via::broker(BrokerId(1)));
    other_entries.extend([pack(vec![linked]), pack(vec![proxied])]);
    let other_checkpoints = samples("shard", is_checkpoint);
    Box::new(Shards { entries, checkpoint, other_entries, other_checkpoints })
}

/// The entries that open a transaction and commit an offset in it, and those that end it.
fn transaction() -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    use weir_transaction::{Change, Changes, Init, Marker, Participant, TransactionKey};
    let instance = ProducerEpoch { producer: ProducerId(9), epoch: 0 };
    let key = TransactionKey { id: "t".into(), number: TransactionNumber(1), instance };
    let transactor =
        Transactor { id: "t".into(), instance, protocol: TransactionProtocol::EpochForEach };
    let participants = vec![Participant::Partition(SCANS), Participant::Group("g".into())];
    let entry = |changes| {
        ShardCommand::Transactions(Changes {
            now: Timestamp(5),
            limit: 1 << 20,
            losses: 1,
            changes,
        })
        .encode()
        .to_vec()
    };
    let (timeout, decision) = (Duration::from_secs(1), Decision::Commit);
    let init =
        Init { id: "t".into(), user: "u".into(), timeout, was: None, fresh: instance.producer };
    let offsets = vec![(SCANS, Committed { offset: Offset(2), ..Committed::default() })];
    let pending = GroupChange::CommitInTransaction {
        group: "g".into(),
        charge: Default::default(),
        instance,
        lower: Default::default(),
        offsets,
    };
    let sequence = Sequence { producer: instance.producer, epoch: 0, first: 0 };
    let records =
        BatchBuilder::default().sequence(sequence).transactional().record(Timestamp(5), b"r");
    let opening = vec![
        entry(vec![
            Change::Init(init),
            Change::Add(transactor.clone(), participants.clone()),
            Change::Begin(key.clone(), participants.clone()),
        ]),
        weir_shard::pack_markers(&[(SCANS, records.build())]).to_vec(),
        ShardCommand::Group(pending).encode().to_vec(),
    ];
    let marker = Batch::marker(instance, MarkerTag::new(key.number, decision), Timestamp(6));
    let complete = Change::Complete { id: "t".into(), number: key.number, proof: None };
    let end = Change::End { transactor, decision, fresh: None };
    let ending = entry(vec![
        end,
        Change::Mark(Marker { key, decision, participants, proof: None }),
        complete,
        Change::Settle,
    ]);
    (opening, vec![ending, weir_shard::pack_markers(&[(SCANS, marker)]).to_vec()])
}

/// Only a coordinator can make this change.
fn consumer_joins(catalog: &weir_catalog::Catalog) -> GroupChange {
    let (groups, now, mut effects) = (Groups::default(), Moment::START, Vec::new());
    let join = GroupRequest::ConsumerHeartbeat(Box::new(ConsumerHeartbeat {
        group: "g".into(),
        member: "m".into(),
        instance: Some("i".into()),
        rebalance_timeout: Some(Duration::from_secs(1)),
        topics: Some(["scans".into()].into()),
        ..ConsumerHeartbeat::default()
    }));
    let mut coordinator = Coordinator::new(&groups, Term(1), Default::default(), now);
    coordinator.set_quota(u64::MAX);
    coordinator.request(now, &groups, catalog, Ticket(0), join.into(), &mut effects);
    let Some(GroupEffect::Propose(_, change)) = effects.pop() else { panic!("it was not let in") };
    change
}

fn apply(shard: &mut Shard, data: Vec<u8>) -> bool {
    let position = Position { term: Term(1), index: LogIndex(5) };
    shard.apply(&Entry::new(position, EntryKind::Command, data.into()), |_, _, _| ()).is_ok()
}

impl Target for Shards {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let checkpoints = vec![self.checkpoint.clone(); 15];
        [&self.entries[..], &self.other_entries, &checkpoints, &self.other_checkpoints].concat()
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let (checkpoint, entry) = match seed < self.entries.len() + self.other_entries.len() {
            true => (self.checkpoint.clone(), input),
            false => (input, self.entries[1].clone()),
        };
        let Ok(mut shard) = Shard::restore(LogIndex(5), checkpoint.into()) else { return false };
        apply(&mut shard, entry)
            && self.entries.iter().all(|entry| apply(&mut shard, entry.clone()))
    }
}
