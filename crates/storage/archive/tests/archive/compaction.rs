//! Compaction keeps each key's latest value, and erases the others, whatever happens meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{Arrived, LocalBroker, restore_what_has_arrived, verify};
use weir_bucket::{Faults, Uncached, find_aborts, find_time, locate, read_extent};
use weir_catalog::Command;
use weir_index::{Chunk, FinishedRun, ObjectKey, PREFIXES, Seal};
use weir_types::{Batch, BatchBuilder, BootId, Offset, PartitionId, Since, Timestamp, batches};

use crate::cluster::{Cluster, SHARD, chunk, settle};

const DAY: Duration = Duration::from_secs(86_400);
pub const AT_ONCE: (&str, &str) = ("max.compaction.lag.ms", "1000");

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    key: Vec<u8>,
    /// Its first bytes, which are random.
    value: Option<[u8; 8]>,
    time: Timestamp,
}

pub type Rows = BTreeMap<Offset, Row>;

/// A compacted topic, and all that was ever sealed of it.
pub struct Table {
    pub cluster: Cluster,
    pub written: BTreeMap<PartitionId, Rows>,
}

fn add_rows(rows: &mut Rows, bytes: &[u8]) {
    for batch in batches(bytes).filter(|it| !it.is_marker()) {
        let add = |it: weir_types::Record| {
            let value = it.value.map(|value| *value.first_chunk().unwrap());
            let row = Row { key: it.key.unwrap().into(), value, time: it.written_time };
            assert_eq!(rows.insert(it.offset, row), None);
        };
        batch.for_each_record(add).unwrap();
    }
}

pub fn latest<'a>(
    rows: impl Iterator<Item = (&'a Offset, &'a Row)>,
) -> BTreeMap<&'a [u8], [u8; 8]> {
    let all = BTreeMap::from_iter(rows.map(|(_, it)| (&it.key[..], it.value)));
    all.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

impl Table {
    pub fn new(partitions: u32, keys: u64, settings: &[(&str, &str)]) -> Self {
        Self::on(Cluster::found(1), partitions, keys, settings)
    }

    pub fn on(mut cluster: Cluster, partitions: u32, keys: u64, settings: &[(&str, &str)]) -> Self {
        (cluster.key_count, cluster.batches_per_run) = (Some(keys), keys / 2);
        let mut settings = BTreeMap::from_iter(settings.iter().copied());
        settings.entry("cleanup.policy").or_insert("compact");
        let topic = cluster.topic("parcels", partitions, &Vec::from_iter(settings));
        let written =
            (0..partitions).map(|it| (PartitionId::new(topic, it), Rows::new())).collect();
        Self { cluster, written }
    }

    pub fn first(&self) -> PartitionId {
        *self.written.keys().next().unwrap()
    }

    pub fn set(&self, name: &str, value: &str) {
        let (changes, name) = (vec![(name.into(), Some(value.into()))], "parcels".into());
        self.cluster
            .apply(Command::AlterTopic { name, changes, replace: false, validate_only: false })
            .unwrap();
    }

    pub async fn seal(&mut self, ranges: usize) {
        for _ in 0..ranges {
            self.record(self.cluster.upload(SHARD).await).await;
        }
    }

    /// Seals a range with only these batches of the partition.
    pub async fn seal_batches(&mut self, partition: PartitionId, batches: &[Batch]) {
        let (catalog, mut chunks) = (self.cluster.now(), Vec::<Chunk>::new());
        for batch in batches {
            let base = chunks.last().map_or(catalog.history().sealed_end(partition), |it| it.end);
            chunks.push(chunk(batch, base));
        }
        let retention_class = catalog.retention_class(partition.topic);
        let run = FinishedRun { partition, retention_class, chunks, aborted: Vec::new() };
        self.record(self.cluster.upload_runs(SHARD, vec![run], Default::default()).await).await;
    }

    pub async fn record(&mut self, seal: Seal) {
        let seal = Seal { cut_at: self.cluster.wall(), ..seal };
        for extent in seal.extents() {
            let object = self.cluster.bucket.peek(&extent.object.to_string()).unwrap();
            let Some(rows) = self.written.get_mut(&extent.partition) else { continue };
            add_rows(rows, &extent.batches_in(&object, 0).unwrap());
        }
        self.cluster.apply(Command::Seal(seal)).unwrap();
        sleep(Duration::from_secs(1)).await;
    }

    /// Fails unless each record is as it was written, and each key has its latest value.
    pub async fn read(&self, partition: PartitionId) -> Rows {
        let (catalog, bucket) = (self.cluster.now(), &self.cluster.bucket);
        let (start, mut rows) = (catalog.start(partition).unwrap(), Rows::new());
        let mut next = start;
        while let Some(extent) =
            locate(catalog.history(), &Uncached(bucket), partition, next).await.unwrap().first()
        {
            add_rows(&mut rows, &read_extent(bucket, extent).await.unwrap());
            next = extent.end;
        }
        let (rows, written) = (rows.split_off(&start), &self.written[&partition]);
        assert!(rows.iter().all(|(offset, row)| written[offset] == *row));
        assert_eq!(latest(rows.iter()), latest(written.range(start..)));
        rows
    }

    /// It is erased, and only prefixes are left of the records.
    pub async fn assert_is_clean(&self) {
        self.assert_is_erased().await;
        assert_eq!(self.cluster.keys("objects/").iter().find(|it| it.contains(".data-")), None);
    }

    /// Each key is read once, and the bucket has no value that is not read.
    pub async fn assert_is_erased(&self) {
        let objects = Vec::from_iter(
            self.cluster.keys("").iter().filter_map(|it| self.cluster.bucket.peek(it)),
        );
        let stored = BTreeSet::from_iter(objects.iter().flat_map(|it| it.windows(8)));
        for (&partition, written) in &self.written {
            let rows = self.read(partition).await;
            assert_eq!(rows.len(), BTreeSet::from_iter(rows.values().map(|it| &it.key)).len());
            let is_stored = |it: &Row| it.value.is_some_and(|it| stored.contains(&it[..]));
            assert!(written.iter().all(|(at, row)| rows.contains_key(at) || !is_stored(row)));
        }
        let (catalog, report) = (self.cluster.now(), verify(&self.cluster.bucket).await);
        assert_eq!(report.problems, [""; 0]);
        for key in self.cluster.keys(PREFIXES) {
            let name = ObjectKey::parse(&key).unwrap().prefix_name().unwrap();
            assert!(catalog.history().has_prefix_in(name), "{key} is left over");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn small_prefixes_share_one_object_and_keep_only_latest_values() {
    let mut table = Table::new(5, 10, &[AT_ONCE]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(20).await;
    settle().await;
    table.assert_is_clean().await;
    assert_eq!(table.cluster.keys(PREFIXES).len(), 1);
    assert_eq!(*table.cluster.raised.lock().unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_large_prefix_has_an_index_and_verify_misses_any_of_its_objects() {
    let mut table = Table::new(1, 4000, &[AT_ONCE]);
    let running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(5).await;
    settle().await;
    table.assert_is_clean().await;
    drop(running);
    let (keys, bucket) = (table.cluster.keys(PREFIXES), &table.cluster.bucket);
    assert!(keys.len() > 3 && keys.last().unwrap().ends_with("index-1"), "{keys:?}");
    assert_eq!(verify(bucket).await.counts.records, table.read(table.first()).await.len() as u64);
    for key in keys {
        let object = bucket.peek(&key);
        bucket.replace(&key, None);
        assert!(verify(bucket).await.problems.iter().any(|it| it.contains(&key)));
        bucket.replace(&key, object);
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_below_its_dirty_ratio_costs_no_request() {
    let mut table = Table::new(1, 200, &[]);
    let maintenance = table.cluster.maintenance();
    table.seal(10).await;
    let _compactor = table.cluster.compactor();
    settle().await;
    table.cluster.batches_per_run = 1;
    table.seal(20).await;
    settle().await;
    drop(maintenance);
    let before = table.cluster.bucket.counts();
    settle().await;
    assert_eq!(table.cluster.bucket.counts(), before);
    assert_eq!(table.cluster.now().history().compacted_end(table.first()), Offset(1000));
    table.read(table.first()).await;
}

#[tokio::test(start_paused = true)]
async fn young_records_stay_and_a_search_by_time_passes_from_the_prefix_to_them() {
    let mut table = Table::new(1, 10, &[("min.compaction.lag.ms", "12000")]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(40).await;
    let (partition, catalog) = (table.first(), table.cluster.now());
    let (rows, since) =
        (table.read(partition).await, table.cluster.wall().unwrap() - Duration::from_secs(12));
    assert!(rows.len() < 100);
    assert!(
        table.written[&partition].iter().all(|(at, it)| it.time <= since || rows.contains_key(at))
    );
    for Row { time, .. } in rows.values() {
        let (first, _) = rows.iter().find(|(_, it)| it.time >= *time).unwrap();
        let index = Uncached(&table.cluster.bucket);
        let extent =
            find_time(catalog.history(), &index, partition, Offset(0), Since::Aging(*time))
                .await
                .unwrap()
                .unwrap();
        assert!((extent.base..extent.end).contains(first));
        assert_eq!(extent.is_compacted(), *first < catalog.history().compacted_end(partition));
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_were_read_before_their_compaction_are_not_called_free_of_aborts() {
    let mut table = Table::new(1, 10, &[AT_ONCE]);
    table.cluster.config.backup_window = DAY;
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(2).await;
    settle().await;
    let (catalog, index) = (table.cluster.now(), Uncached(&table.cluster.bucket));
    for (from, is_known) in [(9, false), (10, true)] {
        let offsets = Offset(from)..Offset(11);
        assert_eq!(
            find_aborts(catalog.history(), &index, table.first(), &offsets).await.is_ok(),
            is_known
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_partitions_tombstones_go_a_retention_after_their_first_compaction() {
    let mut table = Table::new(1, 100, &[("delete.retention.ms", "300000")]);
    let _maintenance = table.cluster.maintenance();
    table.seal(5).await;
    sleep(Duration::from_secs(1000)).await;
    let _compactor = table.cluster.compactor();
    for has_tombstones in [true, false] {
        settle().await;
        assert_eq!(
            table.read(table.first()).await.values().any(|it| it.value.is_none()),
            has_tombstones
        );
    }
}

#[tokio::test(start_paused = true)]
async fn tombstones_do_not_age_while_nobody_can_read_them() {
    let long = Duration::from_secs(1000);
    for outage in ["of the shard", "of this broker", "of the topic"] {
        let mut table = Table::new(1, 100, &[AT_ONCE, ("delete.retention.ms", "600000")]);
        let (cluster, _running) =
            (table.cluster.clone(), [table.cluster.maintenance(), table.cluster.compactor()]);
        table.seal(5).await;
        settle().await;
        if outage == "of the shard" {
            cluster.is_down.store(true, Ordering::Relaxed);
            sleep(long).await;
            cluster.is_down.store(false, Ordering::Relaxed);
        } else if outage == "of this broker" {
            tokio::time::advance(long).await;
        } else {
            cluster.apply_only(Command::DeleteTopic { name: "parcels".into() }).unwrap();
            sleep(long).await;
            let (deletion, _) = cluster.now().deleted_topics().next().unwrap();
            cluster.apply(Command::FreeNames { through: deletion.version }).unwrap();
            cluster.apply(Command::UndeleteTopic { deletion, name: "found".into() }).unwrap();
        }
        for has_tombstones in [true, false] {
            sleep(Duration::from_secs(250)).await;
            let rows = table.read(table.first()).await;
            let is_any = rows.values().rev().skip(1).any(|it| it.value.is_none());
            assert_eq!(is_any, has_tombstones, "after an outage {outage}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_records_date_puts_off_the_deadline_of_a_tombstone_behind_it() {
    for ahead in [0, 90, 190, 3000] {
        let mut table = Table::new(1, 1000, &[("max.compaction.lag.ms", "100000")]);
        let _running = [table.cluster.maintenance(), table.cluster.compactor()];
        table.seal(1).await;
        settle().await;
        let (partition, now) = (table.first(), table.cluster.wall().unwrap());
        let rows = table.read(partition).await;
        let (offset, row) = rows.iter().find(|(_, it)| it.value.is_some()).unwrap();
        let early = BatchBuilder::default().keyed_record(
            now + Duration::from_secs(ahead),
            Some(b"van"),
            None,
            &[],
        );
        let tombstone = BatchBuilder::default().keyed_record(now, Some(&row.key), None, &[]);
        table.seal_batches(partition, &[early.build(), tombstone.build()]).await;
        sleep(Duration::from_secs(110)).await;
        assert!(!table.read(partition).await.contains_key(offset), "{ahead} s ahead");
    }
}

#[tokio::test(start_paused = true)]
async fn retention_by_size_does_not_count_what_compaction_has_added() {
    let mut table =
        Table::new(1, 0, &[AT_ONCE, ("cleanup.policy", "compact,delete"), ("retention.ms", "-1")]);
    let (partition, now) = (table.first(), table.cluster.wall().unwrap());
    // The first record is superseded. All times are then counted from the second's, which takes more bytes.
    let batch = |number: u64| {
        let records =
            (0..1000u64).map(|at| (now - DAY * 999 * u32::from(at == 1), number << 32 | at.max(1)));
        let add = |builder: BatchBuilder, (time, key): (_, u64)| {
            builder.keyed_record(time, Some(&key.to_be_bytes()), Some(&[0; 8]), &[])
        };
        records.fold(BatchBuilder::default(), add).build()
    };
    let size = batch(0).bytes().len() as u64;
    table.set("retention.bytes", &(20 * size).to_string());
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    for number in 0..60 {
        table.seal_batches(partition, &[batch(number)]).await;
        sleep(Duration::from_secs(30)).await;
        let (kept, due) = (
            number + 1 - table.cluster.now().start(partition).unwrap().0 / 1000,
            20.min(number + 1),
        );
        assert!((due..=due + 1).contains(&kept), "{kept} batches are kept of {}", number + 1);
    }
    assert!(table.cluster.now().history().prefix(partition).unwrap().bytes() > 23 * size);
}

#[tokio::test(start_paused = true)]
async fn records_that_are_deleted_from_a_shared_prefix_leave_the_bucket() {
    let mut table = Table::new(
        3,
        20,
        &[AT_ONCE, ("cleanup.policy", "compact,delete"), ("retention.ms", "900000")],
    );
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(4).await;
    settle().await;
    table.cluster.apply(Command::RaiseStart(vec![(table.first(), Offset(33))])).unwrap();
    assert!(!table.read(table.first()).await.is_empty());
    settle().await;
    table.assert_is_clean().await;
    sleep(Duration::from_secs(700)).await;
    assert_eq!(table.cluster.now().start(table.first()), Some(Offset(40)));
    assert_eq!(table.cluster.keys(PREFIXES), [""; 0]);
    table.seal(4).await;
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn a_compaction_is_refused_once_its_topic_keeps_everything_and_its_objects_go() {
    let mut table = Table::new(1, 10, &[("retention.ms", "-1")]);
    table.cluster.config.chore_interval = Duration::from_secs(600);
    let _maintenance = table.cluster.maintenance();
    table.seal(6).await;
    let mut paused = table.cluster.clone();
    paused.stale_view = Some(table.cluster.now());
    table.set("cleanup.policy", "delete");
    let compactor = paused.compactor();
    sleep(Duration::from_secs(5)).await;
    drop(compactor);
    assert_eq!(table.cluster.keys(PREFIXES).len(), 1);
    sleep(DAY).await;
    assert_eq!(table.cluster.keys(PREFIXES), [""; 0]);
    assert_eq!(table.read(table.first()).await, table.written[&table.first()]);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_topic_keeps_its_prefix_until_it_is_purged() {
    let mut table = Table::new(2, 10, &[AT_ONCE]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(6).await;
    let delete = |name: &str| Command::DeleteTopic { name: name.into() };
    table.cluster.apply_only(delete("parcels")).unwrap();
    settle().await;
    let (deletion, _) = table.cluster.now().deleted_topics().next().unwrap();
    table.cluster.apply(Command::FreeNames { through: deletion.version }).unwrap();
    table.cluster.apply(Command::UndeleteTopic { deletion, name: "found".into() }).unwrap();
    table.assert_is_clean().await;
    table.cluster.apply(delete("found")).unwrap();
    settle().await;
    assert_eq!(table.cluster.keys(PREFIXES), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_compacts_across_its_hole_once_it_is_resumed() {
    let mut table = Table::new(2, 10, &[AT_ONCE]);
    let (maintenance, compactor) = (table.cluster.maintenance(), table.cluster.compactor());
    table.seal(6).await;
    drop(compactor);
    table.seal(6).await;
    drop(maintenance);
    table.cluster = table.cluster.restored().await;
    (table.cluster.key_count, table.cluster.batches_per_run) = (Some(10), 5);
    let before = table.read(table.first()).await;
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    settle().await;
    assert_eq!(table.read(table.first()).await, before);
    table.cluster.apply(Command::Resume).unwrap();
    settle().await;
    table.seal(3).await;
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn what_a_prefix_replaces_stays_for_the_backup_window() {
    let (mut table, window) = (Table::new(1, 10, &[AT_ONCE]), Duration::from_secs(600));
    table.cluster.config.backup_window = window;
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    sleep(2 * window).await;
    table.seal(10).await;
    let needed = table.cluster.keys(".data-");
    table.seal(10).await;
    sleep(window - Duration::from_secs(21)).await;
    assert!(needed.iter().all(|key| table.cluster.bucket.peek(key).is_some()));
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn a_tiny_table_is_not_rewritten_at_every_seal() {
    let mut table = Table::new(1, 2, &[]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    let mut ends = BTreeSet::new();
    for _ in 0..100 {
        table.seal(1).await;
        ends.insert(table.cluster.now().history().compacted_end(table.first()));
    }
    assert!((3..10).contains(&ends.len()), "{ends:?}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_the_newest_prefixes_loses_no_record() {
    for lacks in [1, 2, usize::MAX] {
        let (mut table, window) = (Table::new(3, 10, &[AT_ONCE]), Duration::from_secs(3600));
        table.cluster.config.backup_window = window;
        let running = [table.cluster.maintenance(), table.cluster.compactor()];
        table.seal(20).await;
        settle().await;
        drop(running);
        assert!(table.cluster.keys(PREFIXES).len() > 3, "earlier revisions stay for the window");
        let (bucket, compacted) = (table.cluster.bucket.clone(), table.read(table.first()).await);
        table
            .cluster
            .keys(PREFIXES)
            .iter()
            .rev()
            .take(lacks)
            .for_each(|key| bucket.replace(key, None));
        let arrived = Arrived::find(&bucket, window).await.unwrap();
        assert!(arrived.missing.is_empty());
        let restored =
            restore_what_has_arrived(&bucket, &arrived, table.cluster.next_era(), 3, BootId(7));
        table.cluster = table.cluster.succeeded_by(restored.await.unwrap());
        assert!(table.read(table.first()).await.len() > compacted.len());
        let _running = [table.cluster.maintenance(), table.cluster.compactor()];
        table.cluster.apply(Command::Resume).unwrap();
        settle().await;
        table.assert_is_clean().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_extent_stops_only_its_own_partitions_compaction() {
    let mut table = Table::new(3, 10, &[AT_ONCE]);
    let _maintenance = table.cluster.maintenance();
    table.seal(2).await;
    let key = table.cluster.keys(".data-").remove(0);
    let whole = table.cluster.bucket.peek(&key).unwrap();
    table.cluster.bucket.replace(&key, Some([b"!", &whole[1..]].concat().into()));
    let _compactor = table.cluster.compactor();
    settle().await;
    let ends = table.written.keys().map(|&it| table.cluster.now().history().compacted_end(it).0);
    assert_eq!(Vec::from_iter(ends), [0, 10, 10]);
    assert!(table.cluster.trouble("compaction").contains(&key));
    table.cluster.bucket.replace(&key, Some(whole));
    settle().await;
    table.assert_is_clean().await;
    assert_eq!(table.cluster.trouble("compaction"), "");
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_cannot_be_compacted_holds_up_no_erasure_and_leaves_no_garbage() {
    let mut table = Table::new(2, 10, &[AT_ONCE]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(2).await;
    settle().await;
    let (stuck, now) = (table.first(), table.cluster.wall().unwrap());
    let large = |key: u8| {
        let value = weir_types::sample::noise(key.into(), 600_000);
        BatchBuilder::default().keyed_record(now, Some(&[key]), Some(&value), &[]).build()
    };
    // The last batch loses a record, so it is written anew and ends too early.
    let last = BatchBuilder::default().keyed_record(now, Some(b"last"), None, &[]);
    let last = last.keyed_record(now, Some(b"last"), None, &[]).gap(1).build();
    table.seal_batches(stuck, &[large(1), large(2), large(3), large(4), last]).await;
    let healthy = *table.written.keys().last().unwrap();
    let old_object = table.cluster.keys(PREFIXES).remove(0);
    table.cluster.apply(Command::RaiseStart(vec![(healthy, Offset(10))])).unwrap();
    sleep(Duration::from_secs(1000)).await;

    assert!(table.cluster.trouble("compaction").contains("partition 0 of parcels stays as it is"));
    assert_eq!(table.cluster.bucket.peek(&old_object), None);
    // The search for those runs once a minute.
    assert!(table.cluster.keys(PREFIXES).len() < 100, "{}", table.cluster.keys(PREFIXES).len());
    table.read(stuck).await;
}

#[tokio::test(start_paused = true)]
async fn the_upload_of_an_interrupted_round_goes_once_no_round_can_follow() {
    for is_trimmed in [false, true] {
        let mut table = Table::new(1, 10, &[("retention.ms", "-1")]);
        let _maintenance = table.cluster.maintenance();
        table.seal(6).await;
        let mut unheard = table.cluster.clone();
        unheard.doubt = 2.0;
        let compactor = unheard.compactor();
        sleep(Duration::from_secs(5)).await;
        drop(compactor);
        settle().await;
        assert_eq!(table.cluster.keys(PREFIXES).len(), 1);
        match is_trimmed {
            true => {
                drop(table.cluster.apply(Command::RaiseStart(vec![(table.first(), Offset(30))])))
            }
            false => table.set("cleanup.policy", "delete"),
        }
        settle().await;
        assert_eq!(table.cluster.keys(PREFIXES), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_prefix_that_could_not_be_read_when_its_neighbours_moved_follows_them() {
    let mut table = Table::new(3, 10, &[AT_ONCE]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(2).await;
    settle().await;
    let key = table.cluster.keys(PREFIXES).remove(0);
    let (whole, last) =
        (table.cluster.bucket.peek(&key).unwrap(), *table.written.keys().last().unwrap());
    table.cluster.bucket.replace(&key, Some([b"!", &whole[1..]].concat().into()));
    table.cluster.apply(Command::RaiseStart(vec![(last, Offset(9))])).unwrap();
    settle().await;
    assert_eq!(table.cluster.keys(PREFIXES).len(), 2);
    table.cluster.bucket.replace(&key, Some(whole));
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn a_job_that_was_held_up_and_then_overtaken_runs_again_at_once() {
    let mut table = Table::new(1, 10, &[AT_ONCE]);
    table.seal(2).await;
    // It waits for the catalog to be archived.
    let _compactor = table.cluster.compactor();
    sleep(Duration::from_secs(40)).await;
    table.seal(2).await;
    let catalog = table.cluster.now();
    let rivals = catalog.history().next_prefix(table.first());
    table.cluster.apply(catalog.record_prefixes(vec![rivals]).unwrap()).unwrap();
    let _maintenance = table.cluster.maintenance();
    sleep(Duration::from_secs(15)).await;
    assert_eq!(table.cluster.now().history().compacted_end(table.first()), Offset(20));
}

#[tokio::test(start_paused = true)]
async fn many_small_partitions_are_compacted_over_a_slow_bucket_by_a_broker_that_keeps_restarting()
{
    for partitions in [1, 32] {
        let mut table = Table::new(partitions, 10, &[AT_ONCE]);
        let _maintenance = table.cluster.maintenance();
        table.seal(2).await;
        settle().await;
        let latency = Duration::from_secs(2);
        let slow = Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() };
        table.cluster.bucket.set_faults(slow);
        for _ in 0..10 {
            let _compactor = table.cluster.compactor();
            sleep(Duration::from_secs(60)).await;
        }
        let has_any = table.cluster.now().history().prefixes().next().is_some();
        assert!(has_any, "none of {partitions} is compacted");
    }
}

#[tokio::test(start_paused = true)]
async fn a_broker_that_keeps_restarting_compacts_every_partition_in_turn_though_all_are_always_due()
{
    let mut table = Table::new(32, 10, &[AT_ONCE]);
    let _maintenance = table.cluster.maintenance();
    table.seal(2).await;
    let compactor = table.cluster.compactor();
    settle().await;
    drop(compactor);
    let first = table.cluster.keys(PREFIXES);
    let latency = Duration::from_secs(2);
    let slow = Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() };
    table.cluster.bucket.set_faults(slow);
    for _ in 0..20 {
        table.seal(1).await;
        let _compactor = table.cluster.compactor();
        sleep(Duration::from_secs(90)).await;
    }
    let ends = Vec::from_iter(table.cluster.now().history().prefixes().map(|it| it.end));
    let halfway = table.cluster.now().history().sealed_end(table.first()).0 / 2;
    assert!(ends.len() == 32 && ends.iter().all(|end| end.0 > halfway), "{ends:?}");
    assert!(!table.cluster.keys(PREFIXES).iter().any(|it| first.contains(it)));
    table.cluster.bucket.set_faults(Faults::default());
    let _compactor = table.cluster.compactor();
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn a_job_that_keeps_failing_rests_for_most_of_the_time() {
    let mut table = Table::new(1, 10, &[AT_ONCE]);
    let maintenance = table.cluster.maintenance();
    table.seal(1).await;
    settle().await;
    drop(maintenance);
    let (bucket, latency) = (&table.cluster.bucket, Duration::from_secs(2));
    bucket.set_faults(Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() });
    let mut unheard = table.cluster.clone();
    unheard.doubt = 2.0;
    let _compactor = unheard.compactor();
    settle().await;
    let before = bucket.counts().puts;
    sleep(1500 * latency).await;
    // A try reads, writes and reads back, so there is time for about 500.
    let tries = bucket.counts().puts - before;
    assert!((50..125).contains(&tries), "{tries}");
}

#[tokio::test(start_paused = true)]
async fn compactors_that_crash_and_race_in_a_failing_bucket_lose_nothing_and_leave_nothing() {
    for seed in 0..10 {
        let mut table = Table::new(3, 10 + seed, &[AT_ONCE, ("delete.retention.ms", "5000")]);
        table.cluster.doubt = 0.2;
        table.cluster.bucket.set_faults(Faults {
            latency_p50: Duration::from_millis(30),
            latency_p99: Duration::from_millis(900),
            error_rate: 0.1,
            odd_answers: true,
            lost_reply_rate: 0.1,
            late_put_rate: 0.1,
            corrupt_get_rate: 0.1,
            ..Faults::default()
        });
        let mut maintenance = table.cluster.maintenance();
        let mut compactors = [(); 3].map(|()| table.cluster.compactor());
        for step in 0..120 {
            // Crashes can interrupt every round for a minute, and the run would then show little.
            if step >= 60 && table.cluster.now().history().revision(table.first()) > 5 {
                break;
            }
            table.seal(1).await;
            let mut broker = table.cluster.clone();
            match broker.draw() % 12 {
                0 => maintenance = broker.maintenance(),
                at @ (1 | 2) => compactors[at as usize] = broker.compactor(),
                3 => {
                    broker.stale_view = Some(broker.now());
                    compactors[0] = broker.compactor();
                }
                _ => {}
            }
        }
        assert!(table.cluster.now().history().revision(table.first()) > 5);
        drop((maintenance, compactors));
        table.cluster.bucket.set_faults(Faults::default());
        table.cluster.bucket.land_late_puts();
        let _running = [table.cluster.maintenance(), table.cluster.compactor()];
        settle().await;
        table.assert_is_clean().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_prefix_that_a_wrong_clock_has_dated_far_ahead_still_loses_its_released_records() {
    let mut table = Table::new(1, 100, &[AT_ONCE]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(2).await;
    settle().await;
    let (partition, catalog) = (table.first(), table.cluster.now());
    let mut prefix = catalog.history().next_prefix(partition);
    prefix.written_at = prefix.written_at + 365 * DAY;
    table.cluster.apply(catalog.record_prefixes(vec![prefix]).unwrap()).unwrap();
    table.cluster.apply(Command::RaiseStart(vec![(partition, Offset(60))])).unwrap();
    settle().await;
    assert_eq!(table.cluster.now().history().prefix(partition).unwrap().base(), Offset(60));
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn tombstones_go_on_time_after_fast_clocks_are_put_right() {
    check_tombstones_under_clocks([365, 0, 0]).await;
}

#[tokio::test(start_paused = true)]
async fn no_tombstone_goes_early_because_the_clocks_were_set_back_for_a_while() {
    check_tombstones_under_clocks([0, -365, 0]).await;
    check_tombstones_under_clocks([365, -365, 0]).await;
}

#[tokio::test(start_paused = true)]
async fn no_tombstone_goes_early_because_slow_clocks_dated_a_partitions_first() {
    check_tombstones_under_clocks([-365, 0, 0]).await;
}

#[tokio::test(start_paused = true)]
async fn tombstones_expire_though_no_broker_runs_for_as_long_as_they_last() {
    let mut table = Table::new(3, 100, &[("delete.retention.ms", "9000000")]);
    let _maintenance = table.cluster.maintenance();
    table.seal(5).await;
    for has_tombstones in [true, true, false] {
        let _compactor = table.cluster.compactor();
        sleep(Duration::from_secs(4400)).await;
        let rows = table.read(table.first()).await;
        assert_eq!(rows.values().any(|it| it.value.is_none()), has_tombstones);
    }
    // Two rounds, and the ages at 5, 10, 20 and 40 minutes after each start.
    assert_eq!(table.cluster.now().history().revision(table.first()), 2 + 3 * 4);
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn tombstones_expire_though_their_broker_restarts_every_quarter_of_an_hour() {
    let mut table = Table::new(1, 100, &[("delete.retention.ms", "9000000")]);
    let _maintenance = table.cluster.maintenance();
    table.seal(5).await;
    for has_tombstones in [true, false] {
        for _ in 0..10 {
            let _compactor = table.cluster.compactor();
            sleep(Duration::from_secs(900)).await;
        }
        let rows = table.read(table.first()).await;
        assert_eq!(rows.values().any(|it| it.value.is_none()), has_tombstones);
    }
}

#[tokio::test(start_paused = true)]
async fn idle_tombstones_cost_a_command_an_hour() {
    let mut table = Table::new(3, 100, &[]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(5).await;
    sleep(DAY / 8).await;
    let before = table.cluster.now().history().revision(table.first());
    sleep(DAY / 8).await;
    assert_eq!(table.cluster.now().history().revision(table.first()), before + 3);
}

#[tokio::test(start_paused = true)]
async fn tombstones_go_on_time_from_a_partition_that_is_compacted_on_every_turn() {
    let mut table = Table::new(1, 100_000, &[AT_ONCE, ("delete.retention.ms", "100000")]);
    table.cluster.batches_per_run = 10;
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(250).await;
    let rows = table.read(table.first()).await;
    let (oldest, _) = rows.iter().find(|(_, it)| it.value.is_none()).unwrap();
    let seconds_old = 250 - oldest.0 / 10;
    assert!((95..150).contains(&seconds_old), "{seconds_old}");
}

/// A known issue, so it is expected to fail. Kafka would still have these records in its active segment.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "misses updates")]
async fn a_reader_without_an_offset_that_lags_by_minutes_sees_every_update() {
    let mut table = Table::new(1, 10, &[]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(20).await;
    sleep(Duration::from_secs(900)).await;
    let has_all = table.read(table.first()).await == table.written[&table.first()];
    assert!(has_all, "a reader that lags misses updates");
}

/// The clocks are off by each number of days for 200 s, and tombstones last for 1,000 s.
async fn check_tombstones_under_clocks(days: [i64; 3]) {
    let mut table = Table::new(1, 1000, &[AT_ONCE, ("delete.retention.ms", "1000000")]);
    table.set("min.cleanable.dirty.ratio", "0");
    table.cluster.batches_per_run = 100;
    let (_maintenance, mut running) = (table.cluster.maintenance(), None);
    for days in days {
        let mut broker = table.cluster.clone();
        broker.clock_is_off_by_ms = days * DAY.as_millis() as i64;
        running.replace(broker.compactor());
        table.seal(1).await;
        settle().await;
    }
    for (wait, stretch) in [(300, Some(0)), (200, Some(1)), (400, None)] {
        sleep(Duration::from_secs(wait)).await;
        let rows = table.read(table.first()).await;
        // The last record stays.
        let oldest = rows
            .iter()
            .take(rows.len() - 1)
            .find(|(_, it)| it.value.is_none())
            .map(|(at, _)| at.0 / 100);
        assert!(
            oldest <= stretch && oldest.is_some() == stretch.is_some(),
            "{oldest:?}, not {stretch:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn on_default_settings_a_table_is_restored_from_at_most_three_times_its_keys() {
    let mut table = Table::new(1, 1000, &[]);
    table.cluster.batches_per_run = 50;
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(60).await;
    for _ in 0..40 {
        table.seal(3).await;
        let rows = table.read(table.first()).await;
        assert!(rows.len() <= 3 * latest(rows.iter()).len(), "{}", rows.len());
    }
}
