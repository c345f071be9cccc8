//! Compaction spares the records that Kafka would still have in its active segment.

use std::time::Duration;

use tokio::time::sleep;
use weir_catalog::Command;
use weir_types::{Offset, PartitionId};

use crate::cluster::settle;
use crate::compaction::Table;

const HOUR: Duration = Duration::from_secs(3600);
const FOR_AN_HOUR: (&str, &str) = ("segment.ms", "3600000");

fn compacted_end(table: &Table, partition: PartitionId) -> Offset {
    table.cluster.now().history().compacted_end(partition)
}

async fn has_every_record(table: &Table) -> bool {
    table.read(table.first()).await == table.written[&table.first()]
}

#[tokio::test(start_paused = true)]
async fn an_idle_table_keeps_every_update_for_segment_ms() {
    let mut table = Table::new(1, 10, &[FOR_AN_HOUR]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(20).await;
    sleep(HOUR - Duration::from_secs(60)).await;
    assert!(has_every_record(&table).await);
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn records_that_span_segment_ms_are_compacted_by_a_broker_that_has_just_started() {
    let mut table = Table::new(1, 10, &[FOR_AN_HOUR]);
    let _maintenance = table.cluster.maintenance();
    table.seal(10).await;
    sleep(HOUR).await;
    let compactor = table.cluster.compactor();
    settle().await;
    assert!(has_every_record(&table).await, "old dates alone must not close a segment");
    drop(compactor);
    table.seal(1).await;
    let _compactor = table.cluster.compactor();
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn a_table_is_compacted_once_it_fills_segment_bytes() {
    let mut table = Table::new(1, 100, &[FOR_AN_HOUR, ("segment.bytes", "1048576")]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    let partition = table.first();
    loop {
        table.seal(1).await;
        let catalog = table.cluster.now();
        let tops = weir_bucket::top_extents(catalog.history(), partition);
        if tops.map(|it| it.bytes).sum::<u64>() >= 1 << 20 {
            break;
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(compacted_end(&table, partition), Offset(0));
    }
    settle().await;
    assert!(!has_every_record(&table).await);
}

#[tokio::test(start_paused = true)]
async fn a_deadline_holds_however_long_a_segment_is() {
    let mut table = Table::new(1, 10, &[FOR_AN_HOUR, ("max.compaction.lag.ms", "60000")]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    for _ in 0..2 {
        table.seal(20).await;
        settle().await;
        table.assert_is_clean().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_prefix_that_is_rewritten_with_its_neighbour_takes_no_spared_record() {
    let mut table = Table::new(2, 10, &[FOR_AN_HOUR]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(5).await;
    sleep(2 * HOUR).await;
    table.seal(5).await;
    let (partition, neighbour) = (table.first(), *table.written.keys().last().unwrap());
    let standing =
        || (table.cluster.now().history().revision(partition), compacted_end(&table, partition));
    let (revision, end) = standing();
    let trim = vec![(neighbour, compacted_end(&table, neighbour))];
    table.cluster.apply(Command::RaiseStart(trim)).unwrap();
    settle().await;
    assert_eq!(standing(), (revision + 1, end));
}
