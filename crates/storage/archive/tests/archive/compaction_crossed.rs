//! Where compaction meets upgrades, erasure, disasters, another store and a slow bucket.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use weir_archive::{Arrived, restore_what_has_arrived, revive, verify};
use weir_bucket::{Faults, LISTING_PAGE, MemoryBucket, Uncached, locate, top_extents};
use weir_catalog::{Catalog, Command, Founding};
use weir_index::{Attempt, Kind, OBJECTS, PREFIXES, PrefixName};
use weir_types::{BootId, BrokerId, ClusterVersion, Medium, Offset, PartitionId};

use crate::cluster::{Cluster, founding, settle};
use crate::compaction::{AT_ONCE, Table};

const WINDOW: Duration = Duration::from_secs(600);
const FOR_EVER: (&str, &str) = ("retention.ms", "-1");
const SLOW: Duration = Duration::from_secs(2);

impl Table {
    fn compacted_end(&self) -> Offset {
        self.cluster.now().history().compacted_end(self.first())
    }

    /// Restores from a copy of the bucket that lacks some keys, but no record.
    async fn restore_without(&mut self, is_late: impl Fn(&str) -> bool) {
        let (old, mut copy) = (&self.cluster, self.cluster.clone());
        copy.bucket = MemoryBucket::new(0);
        // This kit's checkpoints cannot be decoded.
        for key in old.bucket.keys().iter().filter(|it| !is_late(it) && !it.contains(".checkpoint"))
        {
            copy.bucket.replace(key, old.bucket.peek(key));
        }
        let arrived = Arrived::find(&copy.bucket, WINDOW).await.unwrap();
        assert_eq!(arrived.missing, BTreeSet::new());
        let restored =
            restore_what_has_arrived(&copy.bucket, &arrived, old.next_era(), 3, BootId(7));
        let mut new = copy.succeeded_by(restored.await.unwrap());
        (new.key_count, new.batches_per_run) = (old.key_count, old.batches_per_run);
        new.config = old.config.clone();
        self.cluster = new;
    }
}

#[tokio::test(start_paused = true)]
async fn a_topic_from_version_6_is_compacted_only_after_the_upgrade_and_once_it_has_a_deadline() {
    let founding = Founding { version: ClusterVersion::SIXTH, ..founding(1, 3, 1) };
    let cluster = Cluster::start(MemoryBucket::new(1), Catalog::found(founding), 1);
    let mut table = Table::on(cluster, 1, 10, &[]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(20).await;
    let catalog = table.cluster.now();
    let prefix = catalog.history().next_prefix(table.first());
    assert!(table.cluster.apply(catalog.record_prefixes(vec![prefix]).unwrap()).is_err());
    for _ in 0..2 {
        settle().await;
        assert_eq!(table.read(table.first()).await, table.written[&table.first()]);
        assert_eq!(table.cluster.keys(PREFIXES), [""; 0]);
        table.cluster.apply(Command::Upgrade { to: ClusterVersion::SEVENTH }).unwrap();
    }
    table.set(AT_ONCE.0, AT_ONCE.1);
    settle().await;
    table.assert_is_clean().await;
    for key in table.cluster.keys(PREFIXES) {
        let object = table.cluster.bucket.peek(&key).unwrap();
        let key = weir_index::ObjectKey::parse(&key).unwrap();
        let contents = weir_index::ObjectRef::from_trailer(key, &object).unwrap().contents;
        let format = ClusterVersion::SEVENTH.format_of(Medium::Bucket);
        assert_eq!(object[contents.position as usize], format, "version 6 must refuse its format");
    }
}

#[tokio::test(start_paused = true)]
async fn a_topic_that_was_created_again_is_compacted_from_where_it_begins() {
    let mut table = Table::new(1, 10, &[AT_ONCE]);
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(4).await;
    settle().await;
    table.cluster.apply(Command::DeleteTopic { name: "parcels".into() }).unwrap();
    table.cluster.apply(Command::FreeNames { through: table.cluster.now().version() }).unwrap();
    let mut table = Table::on(table.cluster, 1, 10, &[AT_ONCE]);
    table.seal(4).await;
    settle().await;
    assert!(*table.written[&table.first()].keys().next().unwrap() >= Offset(20));
    table.assert_is_clean().await;
}

impl Table {
    /// Of three partitions that share their objects, compacts only the first. Returns the others.
    async fn compact_only_the_first(&self) -> [PartitionId; 2] {
        let neighbours = [1, 2].map(|index| PartitionId::new(self.first().topic, index));
        // While their first extents are damaged, they cannot be compacted.
        let (catalog, bucket) = (self.cluster.now(), &self.cluster.bucket);
        let mut extents = Vec::new();
        for partition in neighbours {
            extents.push(
                locate(catalog.history(), &Uncached(bucket), partition, Offset(4)).await.unwrap()
                    [0],
            );
        }
        let key = extents[0].object.to_string();
        let whole = bucket.peek(&key).unwrap();
        let mut damaged = whole.to_vec();
        extents.iter().for_each(|it| damaged[it.range().start as usize] ^= 1);
        bucket.replace(&key, Some(damaged.into()));
        let _compactor = self.cluster.compactor();
        settle().await;
        bucket.replace(&key, Some(whole));
        let catalog = self.cluster.now();
        assert_eq!(neighbours.map(|it| catalog.history().compacted_end(it).0), [0, 0]);
        neighbours
    }
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_secs(10)).await;
        }
    };
    timeout(10 * WINDOW, wait).await.expect("it never holds");
}

#[tokio::test(start_paused = true)]
async fn a_superseded_value_leaves_an_object_that_it_shares() {
    let mut table = Table::new(3, 10, &[AT_ONCE]);
    table.cluster.config.backup_window = WINDOW;
    let _maintenance = table.cluster.maintenance();
    table.seal(14).await;
    let neighbours = table.compact_only_the_first().await;
    sleep(4 * WINDOW).await;
    for neighbour in neighbours {
        assert_eq!(table.read(neighbour).await, table.written.remove(&neighbour).unwrap());
    }
    assert_eq!(
        table.cluster.keys("objects/").iter().filter(|it| it.contains(".data-")).count(),
        14
    );
    table.assert_is_erased().await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_a_later_revision_of_an_index_that_lacks_only_what_was_compacted() {
    let mut table = Table::new(3, 10, &[("min.compaction.lag.ms", "6000000")]);
    table.cluster.config.backup_window = WINDOW;
    let maintenance = table.cluster.maintenance();
    // One index object covers both the old ranges and some of the young ones.
    table.seal(4).await;
    sleep(10 * WINDOW).await;
    table.seal(5).await;
    // A restore looks for revisions only in a shard that has had some.
    let trimmed = *table.written.keys().last().unwrap();
    table.cluster.apply(Command::RaiseStart(vec![(trimmed, Offset(2))])).unwrap();
    // The segments with the folds are pruned meanwhile.
    for _ in 0..60 {
        table.cluster.apply(Command::ReserveProducerIds).unwrap();
        sleep(WINDOW / 10).await;
    }
    table.set("min.cleanable.dirty.ratio", "0");
    table.compact_only_the_first().await;
    assert_eq!(table.compacted_end(), Offset(20));

    // The copy's archive stays as it is now, while erasure and its deletions reach its objects.
    let bucket = table.cluster.bucket.clone();
    let is_old = |key: &String| !key.starts_with(OBJECTS);
    let old =
        Vec::from_iter(bucket.keys().into_iter().filter(is_old).map(|it| (bucket.peek(&it), it)));
    sleep(4 * WINDOW).await;
    drop(maintenance);
    bucket.keys().into_iter().filter(is_old).for_each(|key| bucket.replace(&key, None));
    old.into_iter().for_each(|(object, key)| bucket.replace(&key, object));
    table.restore_without(|_| false).await;
    table.read(table.first()).await;
    assert_eq!(table.read(trimmed).await.len(), 43);
    assert_eq!(verify(&table.cluster.bucket).await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_a_prefix_and_the_revisions_of_what_it_replaced_loses_no_record() {
    let mut table = Table::new(2, 10, &[AT_ONCE]);
    table.cluster.config.backup_window = WINDOW;
    let (maintenance, trimmed) =
        (table.cluster.maintenance(), *table.written.keys().last().unwrap());
    table.seal(14).await;
    table.cluster.apply(Command::RaiseStart(vec![(trimmed, Offset(70))])).unwrap();
    let is_revised = |key: &str| key.contains("-r");
    until(|| table.cluster.keys("-r").len() >= 14).await;
    let compactor = table.cluster.compactor();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(table.compacted_end(), Offset(70));
    drop((maintenance, compactor));
    table.restore_without(|key| key.starts_with(PREFIXES) || is_revised(key)).await;
    assert_eq!(table.read(table.first()).await, table.written[&table.first()]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_young_era_goes_back_to_a_prefix_of_the_era_before() {
    let mut table = Table::new(1, 10, &[AT_ONCE]);
    table.cluster.config.backup_window = WINDOW;
    let running = [table.cluster.maintenance(), table.cluster.compactor()];
    table.seal(4).await;
    // The first prefix is then all that is left of those records.
    sleep(2 * WINDOW).await;
    let arrived = BTreeSet::from_iter(table.cluster.keys(PREFIXES));
    table.seal(4).await;
    sleep(Duration::from_secs(30)).await;
    drop(running);
    table.restore_without(|_| false).await;
    assert_eq!(table.compacted_end(), Offset(40));
    table.restore_without(|key| key.starts_with(PREFIXES) && !arrived.contains(key)).await;
    assert_eq!(table.compacted_end(), Offset(20));
    table.read(table.first()).await;
}

/// The prefix goes to a whole copy and is read back from there. The endpoint returns before the next segment.
#[tokio::test(start_paused = true)]
async fn no_prefix_is_recorded_whose_object_went_to_a_copy_of_the_bucket() {
    let mut table = Table::new(1, 10, &[AT_ONCE]);
    let _maintenance = table.cluster.maintenance();
    table.seal(2).await;
    settle().await;
    let (cluster, latency) = (&table.cluster, Duration::from_millis(100));
    cluster.bucket.set_faults(Faults { latency_p50: latency, ..Faults::default() });
    let (_compactor, before) = (cluster.compactor(), cluster.now().version());
    while cluster.now().newest_unarchived() <= Some(before) {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.bucket.replace(&cluster.keys(PREFIXES).pop().expect("it has been uploaded"), None);
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn a_revived_catalog_repeats_no_compaction_and_makes_none_until_it_is_resumed() {
    let mut table = Table::new(1, 10, &[AT_ONCE]);
    let maintenance = table.cluster.maintenance();
    table.seal(4).await;
    settle().await;
    drop(maintenance);
    let (archived, partition) = (table.cluster.now(), table.first());
    let command =
        archived.record_prefixes(vec![archived.history().next_prefix(partition)]).unwrap();
    table.cluster.apply(command.clone()).unwrap();
    let mut carried = Catalog::clone(&archived);
    carried.carry_over(&table.cluster.now(), archived.version());
    assert_eq!(carried.history().revision(partition), 0);

    let revived = revive(&table.cluster.bucket, &archived, [BrokerId(2)].into(), BootId(9)).await;
    table.cluster.follow(revived.unwrap());
    let _running = [table.cluster.maintenance(), table.cluster.compactor()];
    settle().await;
    assert!(table.cluster.apply(command).is_err());
    assert_eq!(table.cluster.keys(PREFIXES), [""; 0]);
    table.cluster.apply(Command::Resume).unwrap();
    settle().await;
    assert_eq!(table.compacted_end(), Offset(20));
}

#[tokio::test(start_paused = true)]
async fn a_round_does_its_work_while_the_archive_waits_but_records_nothing() {
    let mut table = Table::new(1, 4, &[FOR_EVER]);
    table.seal(5).await;
    let _compactor = table.cluster.compactor();
    settle().await;
    assert_eq!((table.cluster.keys(PREFIXES).len(), table.compacted_end()), (1, Offset(0)));
    let _maintenance = table.cluster.maintenance();
    settle().await;
    assert_eq!((table.cluster.keys(PREFIXES).len(), table.compacted_end()), (1, Offset(10)));
}

#[tokio::test(start_paused = true)]
async fn a_long_backlog_is_compacted_over_a_slow_bucket_though_no_broker_lasts() {
    let mut table = Table::new(1, 4, &[FOR_EVER]);
    table.cluster.config.fanout = 16;
    let maintenance = table.cluster.maintenance();
    // To read these once takes over a minute.
    table.seal(1200).await;
    settle().await;
    drop(maintenance);
    table.cluster.bucket.set_faults(Faults {
        latency_p50: SLOW,
        latency_p99: SLOW,
        ..Faults::default()
    });
    for _restart in 0..30 {
        let _running = [table.cluster.maintenance(), table.cluster.compactor()];
        sleep(Duration::from_secs(60)).await;
    }
    assert_eq!(table.compacted_end(), Offset(2400));
    table.cluster.bucket.set_faults(Faults::default());
    let _maintenance = table.cluster.maintenance();
    settle().await;
    table.assert_is_clean().await;
}

#[tokio::test(start_paused = true)]
async fn hundreds_of_small_tables_are_compacted_side_by_side() {
    let mut table = Table::new(1, 4, &[AT_ONCE]);
    for number in 1..200 {
        table.cluster.topic(&format!("t{number}"), 1, &[("cleanup.policy", "compact"), AT_ONCE]);
    }
    let _maintenance = table.cluster.maintenance();
    table.seal(1).await;
    settle().await;
    let latency = SLOW / 10;
    table.cluster.bucket.set_faults(Faults {
        latency_p50: latency,
        latency_p99: latency,
        ..Faults::default()
    });
    let _compactor = table.cluster.compactor();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(table.cluster.now().history().prefixes().count(), 200);
}

#[tokio::test(start_paused = true)]
async fn hundreds_of_tables_whose_prefixes_end_under_a_pointer_are_looked_at_side_by_side() {
    let mut table = Table::new(1, 4, &[AT_ONCE]);
    for number in 1..200 {
        table.cluster.topic(&format!("t{number}"), 1, &[("cleanup.policy", "compact"), AT_ONCE]);
    }
    table.cluster.config.backup_window = Duration::from_secs(3600);
    let (_maintenance, compactor) = (table.cluster.maintenance(), table.cluster.compactor());
    table.seal(1).await;
    settle().await;
    drop(compactor);
    table.seal(2).await;
    settle().await;
    let (catalog, first) = (table.cluster.now(), table.first());
    let end = catalog.history().compacted_end(first);
    assert!(top_extents(catalog.history(), first).any(|it| it.base < end && end < it.end));
    let (latency_p50, latency_p99) = (SLOW / 10, SLOW / 10);
    table.cluster.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
    let _compactor = table.cluster.compactor();
    sleep(Duration::from_secs(30)).await;
    let catalog = table.cluster.now();
    let history = catalog.history();
    let is_done = |(id, end): &(_, _)| history.compacted_end(*id) == *end;
    assert_eq!(history.partitions().filter(is_done).count(), 200);
}

#[tokio::test(start_paused = true)]
async fn the_last_old_prefix_goes_though_no_leader_lasts_for_a_whole_listing() {
    let mut table = Table::new(3 * LISTING_PAGE as u32, 2, &[AT_ONCE]);
    table.seal(1).await;
    // Each gets an object of its own, and the last has one more that was never recorded.
    let (catalog, bucket) = (table.cluster.now(), &table.cluster.bucket);
    let (cluster, generation) = (catalog.cluster(), catalog.generation());
    let key = |partition, attempt| {
        let attempt = Attempt(attempt);
        PrefixName { cluster, generation, partition, revision: 1, attempt }.key(Kind::Compacted(0))
    };
    let prefixes = table.written.keys().map(|&partition| {
        let extent = top_extents(catalog.history(), partition).next().unwrap();
        let object = weir_index::ObjectRef { key: key(partition, 1), contents: extent.place };
        bucket.replace(&object.key.to_string(), Some("records".into()));
        let extents = vec![weir_index::Extent { object: object.key, ..extent }];
        let table = weir_index::Table::new(vec![object], extents).unwrap();
        weir_index::Prefix { table, end: extent.end, ..catalog.history().next_prefix(partition) }
    });
    table.cluster.apply(catalog.record_prefixes(prefixes.collect()).unwrap()).unwrap();
    let stray = table.written.keys().map(|&it| key(it, 2).to_string()).max().unwrap();
    let maintenance = table.cluster.maintenance();
    settle().await;
    drop(maintenance);
    bucket.replace(&stray, Some("records".into()));

    bucket.set_faults(Faults { latency_p50: SLOW, latency_p99: SLOW, ..Faults::default() });
    // There is time for one page, and for its deletions.
    table.cluster.config.orphan_page_pause = 16 * WINDOW;
    for _leader in 0..30 {
        let _maintenance = table.cluster.maintenance();
        sleep(Duration::from_secs(120)).await;
    }
    assert_eq!(table.cluster.bucket.peek(&stray), None);
}
