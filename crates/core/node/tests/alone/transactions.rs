//! Transactions across the shards of one broker.

use std::sync::Arc;
use std::time::Duration;

use weir_archive::TransactionsInDoubt;
use weir_bucket::{Faults, MemoryBucket};
use weir_catalog::{Body, Command};
use weir_group::{Commit, Committed, GroupRefusal, GroupReply, GroupRequest};
use weir_node::*;
use weir_transaction::*;
use weir_types::Decision::{Abort, Commit as Committing};
use weir_types::TransactionProtocol::{Classic, EpochForEach};
use weir_types::TransactionRefusal::{Concurrent, Fenced, InvalidState, Unavailable};
use weir_types::*;

use crate::broker::*;
use crate::restores::{catalog_of, on};
use crate::room;

pub const PARCELS: PartitionId = PartitionId::new(TopicId(1), 0);
const GROUP: &str = "readers";
/// Every request takes five seconds of the broker's time.
const LONG: Duration = Duration::from_secs(900);

/// `SCANS` is on the first, and `PARCELS` on the second.
pub async fn two_shards() -> Broker {
    with_a_second_shard(Broker::found_with(8 * CAPACITY).await).await
}

async fn with_a_second_shard(mut broker: Broker) -> Broker {
    broker.bucket = Some(Arc::new(MemoryBucket::new(1)));
    broker.create("parcels", 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    broker.run_and_archive().await;
    move_to(&mut broker, PARCELS, ShardId(1)).await;
    broker
}

pub async fn move_to(broker: &mut Broker, partition: PartitionId, to: ShardId) {
    broker.ask(Request::Catalog(Command::Move { partitions: vec![partition], to })).await;
    broker.run_and_archive().await;
    assert_eq!(broker.view.as_ref().unwrap().catalog.shard_of(partition), Some(to));
}

fn shard_of(broker: &Broker, name: &str) -> ShardId {
    broker.view.as_ref().unwrap().catalog.shard_of_group(name).unwrap()
}

async fn ask(broker: &mut Broker, id: &str, request: TransactionRequest) -> TransactionReply {
    match broker.ask(Request::Transaction(shard_of(broker, id), request)).await {
        Reply::Transaction(Ok(reply)) => reply,
        other => panic!("{other:?}"),
    }
}

async fn ask_group(broker: &mut Broker, request: GroupRequest) -> GroupReply {
    match broker.ask(Request::Group(shard_of(broker, GROUP), request.into())).await {
        Reply::Group(Ok(reply)) => reply,
        other => panic!("{other:?}"),
    }
}

#[derive(Clone)]
pub struct Producer {
    me: Transactor,
    sequences: [i32; 2],
    reuse: Option<Reuse>,
    held_since: Option<Moment>,
}

impl Producer {
    pub async fn start(broker: &mut Broker, id: &str, protocol: TransactionProtocol) -> Self {
        Self::with_timeout(broker, id, protocol, LONG).await
    }

    async fn with_timeout(
        broker: &mut Broker,
        id: &str,
        protocol: TransactionProtocol,
        timeout: Duration,
    ) -> Self {
        broker.has_a_clock = true;
        let Reply::ProducerId(Ok(fresh)) = broker.ask(Request::ProducerId).await else { panic!() };
        Self::with_id(broker, (id, fresh), protocol, timeout).await
    }

    async fn with_id(
        broker: &mut Broker,
        (id, fresh): (&str, ProducerId),
        protocol: TransactionProtocol,
        timeout: Duration,
    ) -> Self {
        let init = Init { id: id.into(), user: "".into(), timeout, was: None, fresh };
        match ask(broker, id, TransactionRequest::Init(init)).await {
            TransactionReply::Producer(instance) => Self {
                me: Transactor { id: id.into(), instance, protocol },
                sequences: [0; 2],
                reuse: None,
                held_since: None,
            },
            other => panic!("{other:?}"),
        }
    }

    async fn add(&self, broker: &mut Broker, participant: Participant) {
        if self.me.protocol == Classic {
            let add = TransactionRequest::Add(self.me.clone(), vec![participant]);
            assert_eq!(ask(broker, &self.me.id, add).await, TransactionReply::Done);
        }
    }

    pub async fn write(&mut self, broker: &mut Broker, to: PartitionId) -> Offset {
        self.add(broker, Participant::Partition(to)).await;
        self.send(broker, to).await.unwrap()
    }

    fn produce(&self, to: PartitionId, value: &[u8]) -> Request {
        let ProducerEpoch { producer, epoch } = self.me.instance;
        let batch = BatchBuilder::default().transactional().sequence(Sequence {
            producer,
            epoch,
            first: self.sequences[to.topic.0 as usize],
        });
        let batches = vec![(to, batch.record(Timestamp(1), value).build().noting(self.reuse))];
        Request::ProduceInTransaction(
            self.me.clone(),
            batches,
            WriteTimes { held_since: self.held_since, sent_since: None },
        )
    }

    async fn send(&mut self, broker: &mut Broker, to: PartitionId) -> Result<Offset, Refusal> {
        let reply = broker.ask(self.produce(to, b"scan")).await;
        let Reply::Produced(results) = reply else { panic!("{reply:?}") };
        self.sequences[to.topic.0 as usize] += i32::from(results[0].is_ok());
        results[0].map(|it| it.base)
    }

    async fn commit_offset(&self, broker: &mut Broker, offset: u64) -> GroupReply {
        self.add(broker, Participant::Group(GROUP.into())).await;
        commit_offset(broker, Some(self.me.clone()), offset).await
    }

    pub async fn end(
        &mut self,
        broker: &mut Broker,
        decision: Decision,
    ) -> Result<(), TransactionRefusal> {
        let end = TransactionRequest::End { transactor: self.me.clone(), decision, fresh: None };
        match ask(broker, &self.me.id, end).await {
            TransactionReply::Producer(next) if next == self.me.instance => {}
            TransactionReply::Producer(next) => (self.me.instance, self.sequences) = (next, [0; 2]),
            TransactionReply::Refused(refusal) => return Err(refusal),
            other => panic!("{other:?}"),
        }
        Ok(())
    }
}

async fn commit_offset(
    broker: &mut Broker,
    transactor: Option<Transactor>,
    offset: u64,
) -> GroupReply {
    let offsets = vec![(SCANS, Committed { offset: Offset(offset), ..Committed::default() })];
    let commit = Commit { group: GROUP.into(), transactor, offsets, ..Commit::default() };
    let first =
        Request::Group(shard_of(broker, GROUP), GroupRequest::Commit(commit.clone()).into());
    let Reply::Group(Ok(reply)) = broker.ask_briefly(first).await else { panic!("no leader") };
    if reply != GroupReply::Refused(GroupRefusal::Busy) {
        broker.run().await;
        return reply;
    }
    // A first one waits for the archive.
    let catalog = &broker.view.as_ref().unwrap().catalog;
    let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
    broker.ask_briefly(Request::Catalog(Command::Archived { segment, through })).await;
    broker.archive().await;
    ask_group(broker, GroupRequest::Commit(commit)).await
}

/// The group's offset in `SCANS`, and whether another is pending.
async fn group_offset(broker: &mut Broker) -> (Option<u64>, bool) {
    let (group, partitions) = (String::from(GROUP), Some(vec![SCANS]));
    let unstable = GroupRequest::Unstable { group: group.clone(), partitions: partitions.clone() };
    let is_pending = ask_group(broker, unstable).await == GroupReply::Unstable(vec![SCANS]);
    match ask_group(broker, GroupRequest::FetchOffsets { group, partitions, caller: None }).await {
        GroupReply::Offsets(all) => (all[0].1.as_ref().map(|it| it.offset.0), is_pending),
        other => panic!("{other:?}"),
    }
}

async fn fetch(broker: &mut Broker, partition: PartitionId, offset: Offset) -> Fetched {
    let partitions = vec![FetchPartition { partition, offset, max_bytes: 1 << 20 }];
    let max_wait = Duration::from_secs(1);
    let fetch = Fetch {
        partitions,
        min_bytes: 1,
        max_bytes: 1 << 20,
        max_wait,
        committed_only: true,
        ..Fetch::default()
    };
    let Reply::Fetched(mut all) = broker.ask(Request::Fetch(fetch)).await else { panic!() };
    all.remove(0).unwrap()
}

/// The offsets of the records that a Kafka client at `read_committed` hands on. None may be sealed.
async fn visible(broker: &mut Broker, partition: PartitionId, from: u64) -> Vec<u64> {
    let (mut offset, mut seen) = (Offset(from), Vec::new());
    loop {
        let Fetched { records, isolation, .. } = fetch(broker, partition, offset).await;
        let Records::Tail(slices) = records else { panic!("{records:?}") };
        if slices.is_empty() {
            return seen;
        }
        let aborted = isolation.unwrap_or_default().aborted;
        for batch in slices.iter().flat_map(|it| batches(it)) {
            assert!(batch.checksum_holds());
            let (at, producer) = (batch.base_offset(), batch.sequence().map(|it| it.producer));
            let aborts_it =
                |it: &Aborted| Some(it.producer) == producer && it.touches(&(at..at.next()));
            seen.extend((!batch.is_marker() && !aborted.iter().any(aborts_it)).then_some(at.0));
            offset = batch.end_offset();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_is_seen_on_every_shard_at_its_commit_and_never_after_its_abort() {
    for protocol in [Classic, EpochForEach] {
        let broker = &mut two_shards().await;
        let mut producer = Producer::start(broker, "biller", protocol).await;
        for (decision, before, after) in [
            (Committing, vec![], vec![0]),
            (Abort, vec![0], vec![0]),
            (Committing, vec![0], vec![0, 4]),
        ] {
            producer.write(broker, SCANS).await;
            producer.write(broker, PARCELS).await;
            assert_eq!(visible(broker, PARCELS, 0).await, before);
            assert_eq!(producer.end(broker, decision).await, Ok(()));
            assert_eq!(visible(broker, SCANS, 0).await, after);
            assert_eq!(visible(broker, PARCELS, 0).await, after);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_transaction_holds_back_later_records_also_through_a_restart() {
    let mut broker = Broker::found().await;
    let mut producer = Producer::start(&mut broker, "biller", Classic).await;
    assert_eq!(broker.produce().await, Ok(Offset(0)));
    producer.write(&mut broker, SCANS).await;
    assert_eq!(broker.produce().await, Ok(Offset(2)));

    let broker = &mut Broker::start(broker.disk.clone(), BootId(3)).await;
    broker.has_a_clock = true;
    assert_eq!(visible(broker, SCANS, 0).await, [0]);
    assert_eq!(fetch(broker, SCANS, Offset(0)).await.stable(), Offset(1));
    assert_eq!(producer.end(broker, Committing).await, Ok(()));
    assert_eq!(visible(broker, SCANS, 0).await, [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_new_instance_aborts_and_fences_the_one_before() {
    for protocol in [Classic, EpochForEach] {
        let broker = &mut two_shards().await;
        let mut zombie = Producer::start(broker, "biller", protocol).await;
        zombie.write(broker, SCANS).await;
        let mut heir = Producer::start(broker, "biller", protocol).await;
        assert_eq!(heir.write(broker, SCANS).await, Offset(2));
        for to in [SCANS, PARCELS] {
            assert_eq!(zombie.send(broker, to).await, Err(Refusal::Transaction(Fenced)));
        }
        for decision in [Committing, Abort] {
            assert_eq!(zombie.end(broker, decision).await, Err(Fenced));
        }
        assert_eq!(heir.end(broker, Committing).await, Ok(()));
        assert_eq!(visible(broker, SCANS, 0).await, [2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_comes_after_its_transaction_has_ended_is_refused() {
    for (protocol, refusal) in [(Classic, InvalidState), (EpochForEach, Fenced)] {
        let broker = &mut Broker::found().await;
        let mut producer = Producer::start(broker, "biller", protocol).await;
        producer.write(broker, SCANS).await;
        let mut late = producer.clone();
        assert_eq!(producer.end(broker, Abort).await, Ok(()));
        assert_eq!(late.send(broker, SCANS).await, Err(Refusal::Transaction(refusal)));
        assert_eq!(late.clone().end(broker, Committing).await, Err(refusal));
        assert_eq!(late.end(broker, Abort).await, Ok(()), "a repeat gets the same answer");
        assert_eq!(late.me, producer.me);
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_overtakes_its_first_write_is_asked_for_again() {
    let broker = &mut Broker::found().await;
    let mut producer = Producer::start(broker, "biller", EpochForEach).await;
    for _ in 0..2 {
        assert_eq!(producer.end(broker, Committing).await, Err(Concurrent));
        producer.write(broker, SCANS).await;
        assert_eq!(producer.end(broker, Committing).await, Ok(()));
    }
    assert_eq!(visible(broker, SCANS, 0).await, [0, 2]);
    for refusal in [Concurrent, InvalidState] {
        assert_eq!(producer.end(broker, Committing).await, Err(refusal));
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_times_out_is_aborted_and_cannot_be_committed() {
    for protocol in [Classic, EpochForEach] {
        let broker = &mut Broker::found().await;
        let mut producer =
            Producer::with_timeout(broker, "biller", protocol, Duration::from_secs(22)).await;
        producer.write(broker, SCANS).await;
        broker.produce().await.unwrap();
        assert!(visible(broker, SCANS, 0).await.is_empty());
        broker.run().await;
        broker.run().await;
        assert_eq!(visible(broker, SCANS, 0).await, [1]);
        assert_eq!(producer.end(broker, Committing).await, Err(Fenced));
    }
}

#[tokio::test(start_paused = true)]
async fn offsets_are_pending_until_their_transaction_commits_and_never_move_backward() {
    for protocol in [Classic, EpochForEach] {
        let broker = &mut two_shards().await;
        for _ in 0..4 {
            broker.produce().await.unwrap();
        }
        let mut producer = Producer::start(broker, "biller", protocol).await;
        for (offset, decision, was, then) in
            [(1, Abort, None, None), (2, Committing, None, Some(2))]
        {
            assert_eq!(
                producer.commit_offset(broker, offset).await,
                GroupReply::Each(vec![Ok(())])
            );
            assert_eq!(group_offset(broker).await, (was, true));
            assert_eq!(producer.end(broker, decision).await, Ok(()));
            assert_eq!(group_offset(broker).await, (then, false));
        }
        let backward = GroupReply::Each(vec![Err(GroupRefusal::Backward)]);
        assert_eq!(producer.commit_offset(broker, 1).await, backward);
        assert_eq!(producer.end(broker, Committing).await, Err(InvalidState));
        assert_eq!(producer.end(broker, Abort).await, Ok(()));
        producer.commit_offset(broker, 3).await;
        commit_offset(broker, None, 4).await;
        assert_eq!(producer.end(broker, Committing).await, Ok(()));
        assert_eq!(group_offset(broker).await, (Some(4), false));
    }
}

async fn allow_rewinds(broker: &mut Broker, is_allowed: bool) {
    let (name, allows_rewind, user) = (GROUP.into(), Some(is_allowed), String::new());
    broker.ask(Request::Catalog(Command::AlterGroup { name, allows_rewind, user })).await;
}

async fn rewind(broker: &mut Broker, offset: u64) -> GroupReply {
    let described = ask_group(broker, GroupRequest::Describe { group: GROUP.into() }).await;
    let GroupReply::Described(group) = described else { panic!("{described:?}") };
    let rewinds_from = Some(group.counters.last_change);
    let offsets = vec![(SCANS, Committed { offset: Offset(offset), ..Committed::default() })];
    let commit = Commit { group: GROUP.into(), rewinds_from, offsets, ..Commit::default() };
    ask_group(broker, GroupRequest::Commit(commit)).await
}

/// `SCANS` has five records.
async fn with_the_group_at(offset: u64) -> Broker {
    let mut broker = two_shards().await;
    for _ in 0..5 {
        broker.produce().await.unwrap();
    }
    commit_offset(&mut broker, None, offset).await;
    broker
}

#[tokio::test(start_paused = true)]
async fn a_rewind_is_refused_while_a_transaction_could_undo_it() {
    let broker = &mut with_the_group_at(3).await;
    let mut producer = Producer::start(broker, "biller", EpochForEach).await;
    producer.commit_offset(broker, 4).await;
    assert_eq!(rewind(broker, 1).await, GroupReply::Refused(GroupRefusal::InTransaction));
    assert_eq!(producer.end(broker, Committing).await, Ok(()));
    assert_eq!(rewind(broker, 1).await, GroupReply::Lowered(vec![Ok(())]));
    assert_eq!(group_offset(broker).await, (Some(1), false));
}

#[tokio::test(start_paused = true)]
async fn in_a_group_that_allows_rewinds_the_later_commit_wins_in_a_transaction_or_not() {
    let broker = &mut with_the_group_at(4).await;
    allow_rewinds(broker, true).await;
    let mut producer = Producer::start(broker, "biller", EpochForEach).await;
    for (pending, plain, decision, then) in [
        ([3, 2], None, Abort, 4),
        ([5, 2], None, Committing, 2),
        ([3, 4], Some(1), Committing, 1),
        ([2, 3], Some(5), Committing, 5),
    ] {
        for offset in pending {
            assert_eq!(
                producer.commit_offset(broker, offset).await,
                GroupReply::Each(vec![Ok(())])
            );
        }
        if let Some(offset) = plain {
            commit_offset(broker, None, offset).await;
        }
        assert_eq!(producer.end(broker, decision).await, Ok(()));
        assert_eq!(group_offset(broker).await, (Some(then), false));
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_transaction_undoes_no_commit_from_after_rewinds_were_forbidden() {
    for is_plain in [true, false] {
        let broker = &mut with_the_group_at(3).await;
        allow_rewinds(broker, true).await;
        let mut early = Producer::start(broker, "biller", EpochForEach).await;
        assert_eq!(early.commit_offset(broker, 1).await, GroupReply::Each(vec![Ok(())]));
        allow_rewinds(broker, false).await;
        if is_plain {
            commit_offset(broker, None, 5).await;
        } else {
            let mut late = Producer::start(broker, "auditor", EpochForEach).await;
            late.commit_offset(broker, 5).await;
            assert_eq!(late.end(broker, Committing).await, Ok(()));
        }
        assert_eq!(early.end(broker, Committing).await, Ok(()));
        assert_eq!(group_offset(broker).await, (Some(5), false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_takes_its_open_transaction_to_another_shard() {
    let broker = &mut two_shards().await;
    let mut producer = Producer::start(broker, "biller", EpochForEach).await;
    producer.write(broker, SCANS).await;
    move_to(broker, SCANS, ShardId(1)).await;
    assert_eq!(producer.write(broker, SCANS).await, Offset(1));
    assert_eq!(fetch(broker, SCANS, Offset(0)).await.stable(), Offset(0));

    assert_eq!(producer.end(broker, Abort).await, Ok(()));
    let isolation = fetch(broker, SCANS, Offset(0)).await.isolation.unwrap();
    let aborted =
        Aborted { first: Offset(0), marker: Offset(2), producer: producer.me.instance.producer };
    assert_eq!((isolation.stable, isolation.aborted), (Offset(3), vec![aborted]));
}

#[tokio::test(start_paused = true)]
async fn transactional_ids_and_pending_offsets_stay_where_they_are_when_shards_are_added() {
    let broker = &mut Broker::found_with(8 * CAPACITY).await;
    let mut producers = Vec::new();
    for id in ["a", "b", "c", "d"] {
        let mut producer = Producer::start(broker, id, EpochForEach).await;
        producer.write(broker, SCANS).await;
        producers.push(producer);
    }
    producers[0].commit_offset(broker, 1).await;
    broker.ask(Request::Catalog(Command::AddShards { total: 4, among: [ME].into() })).await;
    broker.run_and_archive().await;
    assert!(["e", "f", "g", "h"].iter().any(|id| shard_of(broker, id) != SHARD));
    for producer in &mut producers {
        assert_eq!(producer.end(broker, Committing).await, Ok(()));
    }
    assert_eq!(fetch(broker, SCANS, Offset(8)).await.stable(), Offset(8));
    assert_eq!(group_offset(broker).await, (Some(1), false));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_too_full_for_records_takes_markers() {
    let broker = &mut Broker::found().await;
    let mut producer = Producer::start(broker, "biller", Classic).await;
    producer.write(broker, SCANS).await;
    broker.held_uploads = Some(Default::default());
    for bytes in [32 << 10, 4 << 10, 512] {
        let filler = BatchBuilder::default().record(Timestamp(1), &sample::noise(1, bytes)).build();
        while broker.send(filler.clone()).await.is_ok() {}
    }
    assert_eq!(producer.end(broker, Committing).await, Ok(()));
    assert_eq!(visible(broker, SCANS, 0).await[..2], [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_sent_again_after_its_abort_is_refused_until_its_producer_starts_again() {
    let broker = &mut Broker::found().await;
    let mut producer = Producer::start(broker, "biller", Classic).await;
    producer.reuse = Some(Reuse::Possible);
    let mut unaware = producer.clone();
    producer.write(broker, SCANS).await;
    assert_eq!(unaware.end(broker, Abort).await, Ok(()));

    unaware.add(broker, Participant::Partition(SCANS)).await;
    let again = unaware.send(broker, SCANS).await;
    assert_eq!(again, Err(Refusal::StaleSequence), "it may be a late copy");

    let mut next = Producer::start(broker, "biller", Classic).await;
    next.reuse = Some(Reuse::Possible);
    assert_eq!(next.write(broker, SCANS).await, Offset(2));
    assert_eq!(next.end(broker, Committing).await, Ok(()));
    assert_eq!(visible(broker, SCANS, 0).await, [2]);
}

#[tokio::test(start_paused = true)]
async fn a_producer_starts_in_a_cluster_that_has_no_topic_yet() {
    let broker = &mut Broker::start(founded_disk(), BootId(2)).await;
    let mut producer = Producer::start(broker, "biller", EpochForEach).await;
    broker.create("scans", 1).await;
    assert_eq!(producer.write(broker, SCANS).await, Offset(0));
}

/// From what its catalog has archived. Also returns the restore's report.
async fn restore(lost: &Broker) -> (Broker, TransactionsInDoubt) {
    let (mut catalog, bucket) = (catalog_of(lost), lost.bucket.clone().unwrap());
    let claim = Body::Claim { brokers: 1, by: BootId(5), from_a_copy: false };
    catalog.replay(catalog.next_segment(claim)).unwrap();
    bucket.set_faults(Faults::default());
    let doubt = TransactionsInDoubt::find(&*bucket, &catalog).await.unwrap();
    let disk = weir_wal::MemoryDisk::new(2);
    open(&disk, BootId(5)).0.write(&first_changes(ME, &catalog)).unwrap();
    let mut broker = on(disk, BootId(6), &bucket);
    broker.has_a_clock = true;
    broker.run().await;
    broker.run_and_archive().await;
    broker.ask(Request::Catalog(Command::Resume)).await;
    broker.run_and_archive().await;
    (broker, doubt)
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_no_transaction_stays_open_and_no_group_skips_input_whose_output_is_lost() {
    let lost = &mut two_shards().await;
    let of_group = shard_of(lost, GROUP);
    let output = if of_group == SHARD { PARCELS } else { SCANS };
    for _ in 0..2 {
        lost.produce().await.unwrap();
    }
    let mut settled = Producer::start(lost, "settled", EpochForEach).await;
    settled.write(lost, output).await;
    settled.commit_offset(lost, 1).await;
    assert_eq!(settled.end(lost, Committing).await, Ok(()));
    let mut open = Producer::start(lost, "open", EpochForEach).await;
    let first = open.write(lost, output).await;
    let mut torn = Producer::start(lost, "torn", EpochForEach).await;
    lost.run_and_archive().await;

    (lost.held_uploads, lost.spared) = (Some(Default::default()), Some(Address::Shard(of_group)));
    torn.write(lost, output).await;
    torn.commit_offset(lost, 2).await;
    assert_eq!(torn.end(lost, Committing).await, Ok(()));
    lost.run_and_archive().await;
    assert_eq!(group_offset(lost).await, (Some(2), false));

    let (broker, doubt) = &mut restore(lost).await;
    assert_eq!(Vec::from_iter(&doubt.ids), ["open", "torn"]);
    assert_eq!(doubt.groups[GROUP][0].offset, Some(Offset(1)));
    assert_eq!(group_offset(broker).await, (Some(1), false));
    let fetched = fetch(broker, output, first).await;
    assert_eq!(fetched.stable(), fetched.end);
    assert_eq!(fetched.isolation.unwrap().sealed_end, fetched.end, "its abort is sealed");
    for mut producer in [settled, open, torn] {
        assert_eq!(producer.end(broker, Committing).await, Err(Fenced));
    }
}

/// From now on no other shard seals.
fn seal_only(broker: &mut Broker, shard: ShardId) {
    (broker.held_uploads, broker.spared) = (Some(Default::default()), Some(Address::Shard(shard)));
}

fn id_on(broker: &Broker, shard: ShardId) -> String {
    (0..).map(|it| format!("bank-{it}")).find(|it| shard_of(broker, it) == shard).unwrap()
}

/// No transaction may be open there, and all must be sealed.
async fn has_an_abort(broker: &mut Broker, partition: PartitionId) -> bool {
    let fetched = fetch(broker, partition, Offset(0)).await;
    let catalog = catalog_of(broker);
    assert_eq!(
        (fetched.stable(), catalog.past_holes(partition, catalog.history().sealed_end(partition))),
        (fetched.end, fetched.end)
    );
    let roots = catalog.history().roots(catalog.shard_of(partition).unwrap());
    roots.iter().flat_map(|it| it.table.extents()).any(|it| it.aborts.is_some())
}

#[tokio::test(start_paused = true)]
async fn a_restore_gives_a_part_that_has_lost_its_marker_the_decision_that_another_shard_has() {
    for protocol in [Classic, EpochForEach] {
        for (coordinator, decision) in [(0, Committing), (1, Committing), (0, Abort), (1, Abort)] {
            let lost = &mut two_shards().await;
            let id = id_on(lost, ShardId(coordinator));
            let mut bank = Producer::start(lost, &id, protocol).await;
            bank.write(lost, SCANS).await;
            bank.write(lost, PARCELS).await;
            lost.run_and_archive().await;
            seal_only(lost, SHARD);
            assert_eq!(bank.end(lost, decision).await, Ok(()));
            for later in [Committing, Abort].repeat(10) {
                bank.write(lost, SCANS).await;
                assert_eq!(bank.end(lost, later).await, Ok(()));
                lost.run_and_archive().await;
            }

            let (broker, _) = &mut restore(lost).await;
            let is_aborted = has_an_abort(broker, PARCELS).await;
            assert_eq!(is_aborted, decision == Abort, "{protocol:?} on shard {coordinator}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_has_all_of_a_transactions_records_keeps_its_offsets() {
    for group_has_its_marker in [true, false] {
        let lost = &mut two_shards().await;
        let of_group = shard_of(lost, GROUP);
        let (output, other) =
            if of_group == SHARD { (PARCELS, ShardId(1)) } else { (SCANS, SHARD) };
        lost.produce().await.unwrap();
        let id = id_on(lost, other);
        let mut copier = Producer::start(lost, &id, EpochForEach).await;
        copier.write(lost, output).await;
        copier.commit_offset(lost, 1).await;
        lost.run_and_archive().await;
        seal_only(lost, if group_has_its_marker { of_group } else { other });
        assert_eq!(copier.end(lost, Committing).await, Ok(()));
        lost.run_and_archive().await;

        let (broker, doubt) = &mut restore(lost).await;
        assert_eq!(group_offset(broker).await, (Some(1), false));
        assert!(doubt.groups.is_empty() && !has_an_abort(broker, output).await);
    }
}

/// It loses all that it has not sealed.
async fn revive(broker: &mut Broker, shard: ShardId) {
    let incarnation = catalog_of(broker).shards()[&shard].incarnation;
    let (among, salvage) = ([ME].into(), Default::default());
    broker.ask(Request::Catalog(Command::Revive { shard, incarnation, among, salvage })).await;
    broker.held_uploads = None;
    for _ in 0..2 {
        broker.run_and_archive().await;
    }
    assert_eq!(catalog_of(broker).shards()[&shard].incarnation, incarnation.next());
}

#[tokio::test(start_paused = true)]
async fn a_revived_coordinator_gives_its_own_part_the_decision_that_another_shard_has() {
    for decision in [Committing, Abort] {
        let broker = &mut two_shards().await;
        let id = id_on(broker, ShardId(1));
        let mut bank = Producer::start(broker, &id, Classic).await;
        bank.write(broker, SCANS).await;
        bank.write(broker, PARCELS).await;
        broker.run_and_archive().await;
        seal_only(broker, SHARD);
        assert_eq!(bank.end(broker, decision).await, Ok(()));
        broker.run_and_archive().await;
        revive(broker, ShardId(1)).await;
        assert_eq!(has_an_abort(broker, PARCELS).await, decision == Abort);
    }
}

#[tokio::test(start_paused = true)]
async fn a_revival_takes_a_group_on_another_shard_back_only_if_it_loses_that_groups_output() {
    for is_lost in [true, false] {
        let broker = &mut two_shards().await;
        let of_group = shard_of(broker, GROUP);
        let (near, far, other) =
            if of_group == SHARD { (SCANS, PARCELS, ShardId(1)) } else { (PARCELS, SCANS, SHARD) };
        for _ in 0..2 {
            broker.produce().await.unwrap();
        }
        let id = id_on(broker, of_group);
        let mut copier = Producer::start(broker, &id, EpochForEach).await;
        for (offset, output) in [(1, far), (2, if is_lost { far } else { near })] {
            copier.write(broker, output).await;
            copier.commit_offset(broker, offset).await;
            assert_eq!(copier.end(broker, Committing).await, Ok(()));
            broker.run_and_archive().await;
            seal_only(broker, of_group);
        }
        revive(broker, other).await;
        assert_eq!(group_offset(broker).await, (Some(if is_lost { 1 } else { 2 }), false));
        let goes_on = copier.send(broker, near).await;
        assert_eq!(goes_on, Err(Refusal::Transaction(Fenced)), "it may be past lost output");
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_holds_trims_if_its_shard_hears_of_a_revival_at_version_6_only_with_the_upgrade() {
    let broker = crate::forks::founded_at(ClusterVersion::SIXTH).await;
    let broker = &mut with_a_second_shard(broker.restart_with(8 * CAPACITY, BootId(3)).await).await;
    broker.produce().await.unwrap();
    let id = id_on(broker, shard_of(broker, GROUP));
    let mut copier = Producer::start(broker, &id, Classic).await;
    copier.commit_offset(broker, 1).await;
    assert_eq!(copier.end(broker, Committing).await, Ok(()));
    broker.run_and_archive().await;

    // Without a clock the shard logs no disaster, as if it had no leader until the upgrade is finished.
    let bucket = broker.bucket.clone();
    *broker = Broker::new_with(8 * CAPACITY, broker.disk.clone(), BootId(4));
    (broker.bucket, broker.trusts_its_bucket) = (bucket, true);
    broker.run().await;
    revive(broker, ShardId(1 - shard_of(broker, GROUP).0)).await;
    broker.ask(Request::Catalog(Command::Upgrade { to: ClusterVersion::SEVENTH })).await;
    broker.has_a_clock = true;
    broker.run_and_archive().await;
    let (catalog, of_group) = (catalog_of(broker), shard_of(broker, GROUP));
    assert_eq!((catalog.log_ends().len(), catalog.transactions_held_since()), (1, None));
    assert_eq!(catalog.transactional_inputs_incomplete_since(of_group), None);

    let trim = Some([(SCANS, Offset(9))].into());
    let query = GroupRequest::Forward(weir_group::OffsetQuery { trim, ..Default::default() });
    let GroupReply::Offsets(needed) = ask_group(broker, query).await else { panic!("refused") };
    assert_eq!(needed.len(), 1, "a trim may take input whose output is lost");
    assert!(catalog.lists_transactional_input(SCANS.topic, of_group));
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_first_offset_a_disaster_drops_is_left_at_the_log_start() {
    for is_a_restore in [true, false] {
        let mut broker = two_shards().await;
        broker.produce().await.unwrap();
        let copier = Producer::start(&mut broker, "copier", EpochForEach).await;
        copier.commit_offset(&mut broker, 1).await;
        broker.run_and_archive().await;
        if is_a_restore {
            broker = restore(&broker).await.0;
        } else {
            let other = ShardId(1 - shard_of(&broker, GROUP).0);
            revive(&mut broker, other).await;
        }
        assert_eq!(group_offset(&mut broker).await, (Some(0), false));
    }
}

async fn has_unlisted_readers(broker: &mut Broker) -> bool {
    match broker.ask(Request::Lookup(vec![(SCANS, Lookup::Bounds)])).await {
        Reply::Found(mut found) => found.remove(0).unwrap().has_unlisted_readers,
        other => panic!("{other:?}"),
    }
}

/// How many seconds it is put off, if it is sent once in each.
async fn wait_of_a_commit(broker: &mut Broker, commit: Commit) -> u32 {
    for seconds in 0..10 {
        let request = GroupRequest::Commit(commit.clone()).into();
        let asked_at = broker.now;
        match broker.ask_briefly(Request::Group(shard_of(broker, GROUP), request)).await {
            Reply::Group(Ok(GroupReply::Refused(GroupRefusal::Busy))) => {}
            Reply::Group(Ok(GroupReply::Each(all))) if all.iter().all(Result::is_ok) => {
                return seconds;
            }
            other => panic!("{other:?}"),
        }
        while broker.now - asked_at < Duration::from_secs(1) {
            broker.turn().await;
        }
    }
    panic!("its transaction would time out")
}

fn commit_of(producer: &Producer, partitions: impl IntoIterator<Item = PartitionId>) -> Commit {
    let offsets = partitions.into_iter().map(|id| (id, Committed::default())).collect();
    Commit {
        group: GROUP.into(),
        transactor: Some(producer.me.clone()),
        offsets,
        ..Commit::default()
    }
}

#[tokio::test(start_paused = true)]
async fn without_the_catalog_an_inputs_shard_holds_its_trims_until_the_reader_is_listed() {
    for input_is_on in [SHARD, ShardId(1)] {
        let broker = &mut two_shards().await;
        if input_is_on != SHARD {
            move_to(broker, SCANS, input_is_on).await;
        }
        let mut copier = Producer::start(broker, "copier", EpochForEach).await;
        broker.held_catalog_flushes = Some(Vec::new());
        assert!(wait_of_a_commit(broker, commit_of(&copier, [SCANS])).await <= 5);
        assert_eq!(copier.end(broker, Committing).await, Ok(()));
        assert!(has_unlisted_readers(broker).await);

        // The group's leader forgets what it has asked for.
        let broker = &mut Broker::new_with(8 * CAPACITY, broker.disk.clone(), BootId(4));
        broker.has_a_clock = true;
        broker.run().await;
        assert!(!has_unlisted_readers(broker).await);
        assert!(catalog_of(broker).lists_transactional_input(SCANS.topic, shard_of(broker, GROUP)));
    }
}

/// Shard 1 says that it reads `SCANS`, by this incarnation of the catalog.
async fn hear_of_a_reader(broker: &mut Broker, catalog: Incarnation) {
    let notes = vec![Note::Reads(catalog, vec![SCANS])];
    let notes = Notes { from: ShardId(1), to: SHARD, notes, ends_seen: 0 };
    let body = weir_machine::interface::message::Body::Transactions(notes);
    broker.has_a_clock = true;
    broker.run().await;
    broker.hear(ME, PeerMessage { version: ClusterVersion::NEWEST, body });
    broker.run().await;
}

#[tokio::test(start_paused = true)]
async fn an_inputs_shard_lists_a_reader_that_has_gone_silent() {
    let broker = &mut two_shards().await;
    hear_of_a_reader(broker, Incarnation(0)).await;
    assert!(catalog_of(broker).lists_transactional_input(SCANS.topic, ShardId(1)));
    assert!(!has_unlisted_readers(broker).await);
    move_to(broker, SCANS, ShardId(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_not_handed_over_while_only_its_shard_knows_of_a_reader() {
    let broker = &mut two_shards().await;
    // No listing in this broker's catalog counts for it.
    hear_of_a_reader(broker, Incarnation(1)).await;
    assert!(has_unlisted_readers(broker).await);
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to: ShardId(1) })).await;
    broker.run_and_archive().await;
    assert_eq!(catalog_of(broker).shard_of(SCANS), Some(SHARD));
}

#[tokio::test(start_paused = true)]
async fn after_a_revival_each_shard_lists_its_inputs_and_is_asked_about_no_others() {
    let broker = &mut two_shards().await;
    let of_group = shard_of(broker, GROUP);
    let other = ShardId(1 - of_group.0);
    broker.has_a_clock = true;
    revive(broker, other).await;
    let catalog = catalog_of(broker);
    assert!(catalog.transactions_held_since().is_some());
    assert!(
        [of_group, other].iter().all(|&it| !catalog.may_be_transactional_input(SCANS.topic, it))
    );
}

#[tokio::test(start_paused = true)]
async fn a_first_commit_that_finds_no_room_for_its_listing_waits_no_longer_than_another() {
    let broker = &mut two_shards().await;
    let mut copier = Producer::start(broker, "copier", EpochForEach).await;
    broker.held_uploads = Some(Default::default());
    // Each listing weighs its user's name too.
    let commit_in = |index| {
        let partition = PartitionId::new(SCANS.topic, index);
        Commit { user: "u".repeat(16 << 10), ..commit_of(&copier, [partition]) }
    };
    let of_group = shard_of(broker, GROUP);
    for index in 1..=32 {
        broker.tell(Request::Group(of_group, GroupRequest::Commit(commit_in(index)).into()));
        while broker.unheard_reply().is_none() {
            broker.turn().await;
        }
    }
    assert!((3..=5).contains(&wait_of_a_commit(broker, commit_in(0)).await));
    let catalog = catalog_of(broker);
    assert!(catalog.first_commits(of_group).all(|it| !it.partitions.contains(&SCANS)));
    assert_eq!(copier.end(broker, Committing).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_held_through_an_abort_does_not_join_the_next_transaction() {
    let broker = &mut two_shards().await;
    let mut producer = Producer::start(broker, "biller", Classic).await;
    producer.add(broker, Participant::Partition(SCANS)).await;
    let before_the_abort = broker.now;
    assert_eq!(producer.end(broker, Abort).await, Ok(()));
    let after_it = broker.now;
    producer.add(broker, Participant::Partition(SCANS)).await;
    producer.held_since = Some(before_the_abort);
    assert_eq!(producer.send(broker, SCANS).await, Err(Refusal::Transaction(Unavailable)));
    producer.held_since = Some(after_it);
    assert_eq!(producer.send(broker, SCANS).await, Ok(Offset(0)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_for_room_goes_when_its_transaction_ends() {
    let broker = &mut Broker::found().await;
    broker.has_a_clock = true;
    broker.run().await;
    let id = ("biller", ProducerId(7).issue(Pipelining::OneAtATime, None));
    let producer = Producer::with_id(broker, id, Classic, LONG).await;
    producer.add(broker, Participant::Partition(SCANS)).await;
    broker.held_uploads = Some(Default::default());
    room::fill_with(broker, room::batch(50_000)).await;
    broker.tell(producer.produce(SCANS, &[0; 50_000]));
    for _ in 0..50 {
        broker.turn().await;
    }
    assert!(broker.unheard_reply().is_none());
    let end = TransactionRequest::End { transactor: producer.me, decision: Abort, fresh: None };
    broker.turns_to_answer(Request::Transaction(SHARD, end)).await;
    for _ in 0..10 {
        broker.turn().await;
    }
    let Some(Reply::Produced(results)) = broker.unheard_reply() else { panic!("it waits on") };
    assert_eq!(results, [Err(Refusal::Transaction(Unavailable))]);
}

#[tokio::test(start_paused = true)]
async fn a_marker_is_not_logged_again_and_again_while_its_partition_is_between_shards() {
    let broker = &mut two_shards().await;
    // A partition with so many producers arrives only once its hand-over is archived.
    for id in 0..65 {
        broker.produce_as(1000 + id, 0, 0).await.unwrap();
    }
    let mut producer = Producer::start(broker, "biller", EpochForEach).await;
    producer.write(broker, SCANS).await;
    producer.commit_offset(broker, 1).await;
    broker.ask(Request::Catalog(Command::Move { partitions: vec![SCANS], to: ShardId(1) })).await;
    // The archive stops at the hand-over, so the partition does not arrive.
    for turns in 0.. {
        let catalog = broker.view.as_ref().unwrap().catalog.clone();
        if catalog.shard_of(SCANS) == Some(ShardId(1)) {
            break;
        }
        assert!(turns < 10_000, "it was never handed over");
        let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
        if turns % 10 == 0 {
            broker.tell(Request::Catalog(Command::Archived { segment, through }));
        }
        broker.turn().await;
    }
    assert_eq!(producer.end(broker, Committing).await, Ok(()));
    broker.written.clear();
    broker.run().await;
    assert!(broker.written.len() < 20, "{} writes in five seconds", broker.written.len());
    let ask = GroupRequest::FetchOffsets { group: GROUP.into(), partitions: None, caller: None };
    let reply = broker.ask(Request::Group(shard_of(broker, GROUP), ask.into())).await;
    assert!(matches!(reply, Reply::Group(Err(Refusal::CatchingUp))), "an old offset: {reply:?}");

    broker.run_and_archive().await;
    broker.run().await;
    let Fetched { end, isolation, .. } = fetch(broker, SCANS, Offset(65)).await;
    assert_eq!((end, isolation.map_or(end, |it| it.stable)), (Offset(67), Offset(67)));
}

#[tokio::test(start_paused = true)]
async fn a_groups_offsets_are_given_however_soon_after_a_commit_they_are_asked_for() {
    let broker = &mut two_shards().await;
    let mut producer = Producer::start(broker, "biller", Classic).await;
    for turns in 1..15 {
        producer.write(broker, SCANS).await;
        producer.write(broker, PARCELS).await;
        producer.commit_offset(broker, turns).await;
        let (transactor, decision) = (producer.me.clone(), Committing);
        let end = TransactionRequest::End { transactor, decision, fresh: None };
        broker.tell(Request::Transaction(shard_of(broker, "biller"), end));
        for _ in 0..turns {
            broker.turn().await;
        }
        let is_committed = broker.unheard_reply().is_some();
        let ask =
            GroupRequest::FetchOffsets { group: GROUP.into(), partitions: None, caller: None };
        let GroupReply::Offsets(all) = ask_group(broker, ask).await else { panic!("no offsets") };
        let offset = all.first().and_then(|it| it.1.as_ref()).map(|it| it.offset);
        assert!(!is_committed || offset == Some(Offset(turns)), "an old offset: {offset:?}");
        broker.unheard_reply();
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_is_refused_if_its_open_transactions_do_not_fit_in_the_target() {
    let broker = &mut Broker::found_with(128 * CAPACITY).await;
    broker.ask(Request::Catalog(Command::AddShards { total: 2, among: [ME].into() })).await;
    broker.run_and_archive().await;
    for teller in 0..18 {
        let mut producer = Producer::start(broker, &format!("{teller:x<1000}"), EpochForEach).await;
        producer.write(broker, SCANS).await;
    }
    let mut view = View::clone(broker.view.as_ref().unwrap());
    assert_eq!(moves::check_reported(&view, SCANS, ShardId(1)), Ok(()));
    view.logs.get_mut(&LogId::Shard(ShardId(1), Incarnation(0))).unwrap().quota = Some(30_000);
    let refusal = moves::check_reported(&view, SCANS, ShardId(1));
    assert!(matches!(refusal, Err(moves::NoRoom::InLog { bytes: 18_000.., .. })), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_keeps_its_age_under_a_new_leader() {
    let mut broker = two_shards().await;
    Producer::start(&mut broker, "stuck", EpochForEach).await.write(&mut broker, SCANS).await;
    for _ in 0..20 {
        broker.run().await;
    }
    let mut next = Broker::new(broker.disk.clone(), BootId(1));
    (next.now, next.has_a_clock, next.bucket) = (broker.now, true, broker.bucket.take());
    next.run().await;
    let oldest =
        next.node.led_shards().into_iter().filter_map(|it| it.transactions?.oldest).max().unwrap();
    assert!(oldest.0 == "stuck" && (100..150).contains(&oldest.1.as_secs()), "{oldest:?}");
}

#[tokio::test(start_paused = true)]
async fn an_offset_cannot_be_deleted_while_a_transaction_would_bring_it_back() {
    let broker = &mut two_shards().await;
    let mut producer = Producer::start(broker, "biller", EpochForEach).await;
    let (group, partitions) = (String::from(GROUP), vec![("scans".into(), SCANS)]);
    for deletion in [
        GroupRequest::Delete { group: group.clone(), once: None },
        GroupRequest::DeleteOffsets { group, partitions, once: None },
    ] {
        commit_offset(broker, None, 0).await;
        producer.commit_offset(broker, 0).await;
        assert_eq!(
            ask_group(broker, deletion.clone()).await,
            GroupReply::Refused(GroupRefusal::NotEmpty)
        );
        assert_eq!(producer.end(broker, Committing).await, Ok(()));
        ask_group(broker, deletion).await;
        assert_eq!(group_offset(broker).await, (None, false));
    }
}
