//! Compaction keeps what a reader at `read_committed` is given, where a restore has lost a transaction's marker.

use std::time::Duration;

use weir_archive::{Arrived, LocalBroker, restore_what_has_arrived};
use weir_bucket::upload;
use weir_catalog::Command;
use weir_index::{Attempt, Chunk, FinishedRun, Layout, RangeName};
use weir_shard::StandIn;
use weir_types::{
    Aborted, Batch, BatchBuilder, BatchView, BootId, Decision, LeaderEpoch, MarkerTag, Offset,
    PartitionId, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionNumber, batches, stamp,
};

use crate::cluster::{Cluster, RunningMaintenance, SHARD, settle};

const PRODUCER: ProducerId = ProducerId(7);
const THEN: Timestamp = Timestamp(1_800_000_000_000);

fn record(key: &str, value: &str) -> BatchBuilder {
    BatchBuilder::default().keyed_record(THEN, Some(key.as_bytes()), Some(value.as_bytes()), &[])
}

fn in_transaction(key: &str, value: &str) -> Batch {
    record(key, value)
        .sequence(Sequence { producer: PRODUCER, epoch: 0, first: 0 })
        .transactional()
        .build()
}

fn marker(decision: Decision) -> Batch {
    let tag = MarkerTag::new(TransactionNumber(0), decision);
    Batch::marker(ProducerEpoch { producer: PRODUCER, epoch: 0 }, tag, THEN)
}

struct Partition {
    cluster: Cluster,
    id: PartitionId,
    /// The first batch of the transaction that is open.
    open: Option<Vec<u8>>,
    running: Vec<RunningMaintenance>,
}

impl Partition {
    /// It has a plain record, and an open transaction that writes the same key.
    async fn new() -> Self {
        let cluster = Cluster::found(1);
        let settings = [("cleanup.policy", "compact"), ("max.compaction.lag.ms", "1000")];
        let id = PartitionId::new(cluster.topic("parcels", 1, &settings), 0);
        let mut this = Self { running: vec![cluster.maintenance()], cluster, id, open: None };
        this.seal(record("a", "old").build()).await;
        this.seal(in_transaction("a", "new")).await;
        this
    }

    /// As a shard would, with its list of aborts and its checkpoint. Returns the key of the data object.
    async fn seal(&mut self, batch: Batch) -> String {
        let (catalog, partition) = (self.cluster.now(), self.id);
        let assignment = catalog.assignment(SHARD);
        let base = catalog.history().sealed_end(partition).max(assignment.partitions[0].floor);
        let (mut bytes, mut aborted) = (batch.bytes().to_vec(), Vec::new());
        stamp(&mut bytes, base, LeaderEpoch(1));
        let view = BatchView::first_of(&bytes).unwrap();
        if view.is_marker() {
            let first = BatchView::first_of(&self.open.take().unwrap()).unwrap().base_offset();
            let abort = Aborted { marker: base, first, producer: PRODUCER };
            aborted.extend((view.decision() == Some(Decision::Abort)).then_some(abort));
        } else if view.is_transactional() {
            self.open.get_or_insert(bytes.clone());
        }
        let (from, incarnation) = (catalog.recorded_end(SHARD), assignment.incarnation);
        let mut state = StandIn::new(assignment, |_| base + 1, |_, _| false, None).unwrap();
        self.open.iter().for_each(|it| state.recall(partition, BatchView::first_of(it).unwrap()));
        let (cluster, generation) = (catalog.cluster(), catalog.generation());
        let range =
            RangeName { cluster, generation, shard: SHARD, incarnation, from, to: from + 10 };
        let chunks = vec![Chunk {
            bytes: bytes.into(),
            base,
            end: base + 1,
            max_timestamp: THEN,
            arrival: None,
        }];
        let retention_class = catalog.retention_class(partition.topic);
        let layout =
            Layout::shared(vec![FinishedRun { partition, retention_class, chunks, aborted }]);
        let seal =
            upload(&self.cluster.bucket, range, Attempt(1), layout, state.encode()).await.unwrap();
        let key = seal.extents().next().unwrap().object.to_string();
        self.cluster.apply(Command::Seal(seal)).unwrap();
        self.cluster.archived_catalog().await;
        key
    }

    async fn restore_without(&mut self, lost: &str) {
        self.running.clear();
        let bucket = self.cluster.bucket.clone();
        bucket.replace(lost, None);
        let arrived = Arrived::find(&bucket, Duration::from_secs(3600)).await.unwrap();
        let restored =
            restore_what_has_arrived(&bucket, &arrived, self.cluster.next_era(), 3, BootId(7));
        self.cluster = self.cluster.succeeded_by(restored.await.unwrap());
        self.running = vec![self.cluster.maintenance(), self.cluster.compactor()];
        self.cluster.apply(Command::Resume).unwrap();
        settle().await;
    }

    async fn compacted_values(&self) -> Vec<String> {
        settle().await;
        let (catalog, mut values) = (self.cluster.now(), Vec::new());
        assert_eq!(self.cluster.trouble("compaction"), "");
        assert_eq!(catalog.history().compacted_end(self.id), catalog.history().sealed_end(self.id));
        for batch in self.cluster.read(self.id).await.values().flat_map(|it| batches(it)) {
            batch
                .for_each_record(|it| {
                    values.push(String::from_utf8_lossy(it.value.unwrap()).into())
                })
                .unwrap();
        }
        values
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_whose_marker_is_lost_does_not_stall_compaction() {
    for expected in [&["new"][..], &["new", "later"]] {
        let mut partition = Partition::new().await;
        let lost = partition.seal(marker(Decision::Commit)).await;
        for value in &expected[1..] {
            partition.seal(record("b", value).build()).await;
        }
        partition.restore_without(&lost).await;
        assert_eq!(partition.compacted_values().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_abort_does_not_erase_a_transaction_whose_marker_is_lost() {
    let mut partition = Partition::new().await;
    let lost = partition.seal(marker(Decision::Commit)).await;
    partition.seal(in_transaction("a", "aborted")).await;
    partition.seal(marker(Decision::Abort)).await;
    partition.restore_without(&lost).await;
    assert_eq!(partition.compacted_values().await, ["new"]);
}

#[tokio::test(start_paused = true)]
async fn compaction_waits_for_a_transaction_that_is_still_open_after_a_hole() {
    for (decision, expected) in [(Decision::Abort, "old"), (Decision::Commit, "new")] {
        let mut partition = Partition::new().await;
        let lost = partition.seal(record("b", "lost").build()).await;
        partition.seal(record("b", "later").build()).await;
        partition.restore_without(&lost).await;
        assert_eq!(partition.cluster.now().history().compacted_end(partition.id), Offset(1));
        partition.seal(marker(decision)).await;
        assert_eq!(partition.compacted_values().await, [expected, "later"]);
    }
}
