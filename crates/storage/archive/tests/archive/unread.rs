//! Compaction spares what a reader has yet to read, for as long as Kafka's active segment could hold it.

use std::time::Duration;

use tokio::time::sleep;
use weir_archive::LocalBroker;
use weir_catalog::Command;
use weir_group::{Charge, Committed, GroupChange};
use weir_types::{
    Batch, BatchBuilder, Decision, MarkerTag, Offset, PartitionId, ProducerEpoch, ProducerId,
    Sequence, ShardId, TransactionNumber,
};

use crate::cluster::{Cluster, SHARD, settle};
use crate::compaction::{Table, latest};
use crate::splits;

const HOUR: Duration = Duration::from_secs(3600);

/// Seals a checkpoint in which one group has each of these offsets.
async fn commit_in(table: &mut Table, shard: ShardId, offsets: &[Offset]) {
    let commit = |(group, &offset)| GroupChange::Commit {
        group: format!("group {group}"),
        charge: Charge::default(),
        from_member: false,
        lower: Default::default(),
        offsets: vec![(table.first(), Committed { offset, ..Committed::default() })],
    };
    let changes = Vec::from_iter(offsets.iter().enumerate().map(commit));
    let seal = table.cluster.upload_runs(shard, Vec::new(), splits::checkpoint(&changes)).await;
    table.record(seal).await;
}

/// Likewise, and lets a broker that has just started do what is due. Returns where the prefix then ends.
async fn compact_beside(table: &mut Table, offsets: &[Offset]) -> Offset {
    commit_in(table, SHARD, offsets).await;
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    settle().await;
    compacted_end(table, table.first())
}

fn compacted_end(table: &Table, partition: PartitionId) -> Offset {
    table.cluster.now().history().compacted_end(partition)
}

async fn seal(table: &mut Table, ranges: usize) -> Offset {
    table.seal(ranges).await;
    table.cluster.now().history().sealed_end(table.first())
}

#[tokio::test(start_paused = true)]
async fn a_group_that_lags_finds_the_table_as_of_its_offset_and_every_later_update() {
    let mut table = Table::on(Cluster::found(2), 1, 100, &[]);
    assert_eq!(table.cluster.now().shard_of(table.first()), Some(SHARD));
    let (offset, end) = (seal(&mut table, 5).await + 3, seal(&mut table, 15).await);
    commit_in(&mut table, ShardId(1), &[offset, end]).await;
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    sleep(2 * HOUR).await;
    let (mut read, mut written) =
        (table.read(table.first()).await, table.written[&table.first()].clone());
    assert_eq!(read.split_off(&offset), written.split_off(&offset));
    assert_eq!(latest(read.iter()), latest(written.iter()));
    assert!(read.len() < written.len(), "what every group has read is compacted");
    assert_eq!(*table.cluster.raised.lock().unwrap(), [""; 0]);

    commit_in(&mut table, ShardId(1), &[end]).await;
    settle().await;
    table.assert_is_erased().await;
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_segment_ms_behind_is_passed_but_not_those_ahead_of_it() {
    let mut table = Table::new(1, 100, &[("segment.ms", "3600000")]);
    let abandoned = seal(&mut table, 1).await;
    table.seal(5).await;
    sleep(2 * HOUR).await;
    assert_eq!(compact_beside(&mut table, &[abandoned]).await, abandoned, "old dates are spared");
    let (slow, quick) = (seal(&mut table, 5).await, seal(&mut table, 1).await);
    table.seal(1).await;
    assert_eq!(compact_beside(&mut table, &[Offset(0), abandoned, slow, quick]).await, slow);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_segment_bytes_behind_is_passed() {
    let mut table = Table::new(1, 100, &[("segment.bytes", "1048576")]);
    let bytes = |table: &Table| -> u64 {
        let catalog = table.cluster.now();
        weir_bucket::top_extents(catalog.history(), table.first()).map(|it| it.bytes).sum()
    };
    let mut end = Offset(0);
    while bytes(&table) < 1 << 20 {
        end = seal(&mut table, 1).await;
    }
    assert_eq!(compact_beside(&mut table, &[Offset(0)]).await, end);
}

#[tokio::test(start_paused = true)]
async fn a_deadline_holds_for_what_a_group_has_not_read_though_it_is_dated_ahead() {
    for (deadline, is_spared) in [("60000", false), ("18000000", true)] {
        let mut table = Table::new(1, 10, &[("max.compaction.lag.ms", deadline)]);
        let offset = seal(&mut table, 1).await;
        let ahead = table.cluster.wall().unwrap() + HOUR;
        let update = BatchBuilder::default().keyed_record(ahead, Some(b"key"), Some(&[0; 8]), &[]);
        table.seal_batches(table.first(), &[update.build()]).await;
        assert_eq!(compact_beside(&mut table, &[offset]).await == offset, is_spared);
        let _running = [table.cluster.maintenance(), table.cluster.compactor()];
        sleep(5 * HOUR - Duration::from_secs(150)).await;
        assert_eq!(compacted_end(&table, table.first()), offset + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_that_comes_due_by_time_spares_a_group_that_came_after_the_last_look() {
    for (setting, hours) in
        [("max.compaction.lag.ms", "18000000"), ("delete.retention.ms", "14400000")]
    {
        let mut table = Table::new(1, 100, &[(setting, hours)]);
        let _running = [table.cluster.maintenance(), table.cluster.compactor()];
        let (partition, now) = (table.first(), table.cluster.wall().unwrap());
        let update = |time| {
            BatchBuilder::default().keyed_record(time, Some(b"key"), Some(&[0; 8]), &[]).build()
        };
        table.seal(5).await;
        settle().await;
        table.seal_batches(partition, &[update(now)]).await;
        sleep(3 * HOUR).await;
        let offset = table.cluster.now().history().sealed_end(partition);
        table.seal_batches(partition, &[update(now + 3 * HOUR), update(now + 3 * HOUR)]).await;
        commit_in(&mut table, SHARD, &[offset]).await;
        let revision = table.cluster.now().history().revision(partition);
        sleep(2 * HOUR).await;
        assert!(table.cluster.now().history().revision(partition) > revision, "{setting}");
        assert!(compacted_end(&table, partition) <= offset, "{setting}");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_spared_that_would_count_toward_retention_bytes() {
    let settings = [("cleanup.policy", "compact,delete"), ("retention.bytes", "100000000")];
    let mut table = Table::new(1, 10, &settings);
    let end = seal(&mut table, 5).await;
    assert_eq!(compact_beside(&mut table, &[Offset(0)]).await, end);
}

#[tokio::test(start_paused = true)]
async fn a_deadline_spares_nothing_that_is_dated_further_ahead_than_is_now_allowed() {
    let mut table = Table::new(1, 10, &[("max.compaction.lag.ms", "18000000")]);
    let ahead = table.cluster.wall().unwrap() + 24 * HOUR;
    let update = BatchBuilder::default().keyed_record(ahead, Some(b"key"), Some(&[0; 8]), &[]);
    table.seal_batches(table.first(), &[update.build()]).await;
    assert_eq!(compact_beside(&mut table, &[Offset(0)]).await, Offset(1));
}

#[tokio::test(start_paused = true)]
async fn a_round_goes_up_to_a_groups_offset_though_a_marker_lies_beyond_it() {
    let mut table = Table::new(1, 10, &[]);
    let (now, partition) = (table.cluster.wall().unwrap(), table.first());
    let (producer, tag) = (ProducerId(7), MarkerTag::new(TransactionNumber(0), Decision::Commit));
    let sequence = Sequence { producer, epoch: 0, first: 0 };
    let marker = Batch::marker(ProducerEpoch { producer, epoch: 0 }, tag, now);
    let record = BatchBuilder::default().keyed_record(now, Some(b"key"), Some(&[0; 8]), &[]);
    table.seal_batches(partition, &[record.sequence(sequence).transactional().build()]).await;
    table.seal_batches(partition, &[marker]).await;
    assert_eq!(compact_beside(&mut table, &[Offset(1)]).await, Offset(1));
}

#[tokio::test(start_paused = true)]
async fn a_prefix_that_is_rewritten_with_its_neighbour_takes_nothing_unread() {
    let mut table = Table::new(2, 10, &[]);
    let (partition, neighbour) = (table.first(), *table.written.keys().last().unwrap());
    let (offset, _) = (seal(&mut table, 5).await, seal(&mut table, 5).await);
    assert_eq!(compact_beside(&mut table, &[offset]).await, offset);
    let revision = table.cluster.now().history().revision(partition);
    let trim = vec![(neighbour, compacted_end(&table, neighbour))];
    table.cluster.apply(Command::RaiseStart(trim)).unwrap();
    assert_eq!(compact_beside(&mut table, &[offset]).await, offset);
    assert_eq!(table.cluster.now().history().revision(partition), revision + 1);
}

#[tokio::test(start_paused = true)]
async fn mirror_makers_offset_syncs_are_spared_though_it_has_no_group() {
    let mut table = Table::new(1, 10, &[]);
    let settings = [("cleanup.policy", "compact")];
    let syncs = table.cluster.topic("mm2-offset-syncs.north.internal", 1, &settings);
    let end = seal(&mut table, 10).await;
    assert_eq!(compact_beside(&mut table, &[]).await, end);
    assert_eq!(compacted_end(&table, PartitionId::new(syncs, 0)), Offset(0));
}
