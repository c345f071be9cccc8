//! Compaction, erasure, regrouping and folds work on [made-up histories](crate::histories), while readers look.
//!
//! A rewrite removes only what the topic's policy allows, and all of that in the end. It changes nothing that a
//! reader at `read_committed` or a search by time gets, and keeps together what was compressed together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tokio::time::sleep;
use weir_archive::verify;
use weir_bucket::{Uncached, find_aborts, find_time, locate, read_aborts, read_extent};
use weir_catalog::Command;
use weir_types::{Decision, Offset, PartitionId, Since, Timestamp, batches};

use crate::cluster::{Cluster, RunningMaintenance, settle};
use crate::compaction::AT_ONCE;
use crate::histories::{Histories, Records, records_in};

#[tokio::test(start_paused = true)]
async fn every_rewrite_of_any_history_removes_what_its_policy_allows_and_nothing_else() {
    let (mut rounds, mut regrouped) = (0, 0);
    for seed in 0..24 {
        println!("seed {seed}");
        let (more_rounds, more_regrouped) = rewrite_and_read(seed).await;
        (rounds, regrouped) = (rounds + more_rounds, regrouped + more_regrouped);
    }
    assert!(rounds > 200 && regrouped > 24, "little was tried: {rounds}, {regrouped}");
}

/// Returns how many revisions compaction has made, and how many steps regrouping.
async fn rewrite_and_read(seed: u64) -> (u64, u64) {
    let mut cluster = Cluster::found(1);
    cluster.shares_objects = true;
    let (for_ever, brief) = (("retention.ms", "-1"), ("delete.retention.ms", "20000"));
    cluster.topic("parcels", 2, &[("cleanup.policy", "compact"), AT_ONCE, brief]);
    cluster.topic("vans", 1, &[("cleanup.policy", "compact,delete"), AT_ONCE, for_ever]);
    cluster.topic("scans", 1, &[for_ever]);
    cluster.topic("routes", 1, &[for_ever]);
    let (mut histories, mut regrouped) = (Histories::new(cluster, seed), 0);
    let mut running = histories.start();
    for turn in 0..40 {
        histories.seal().await;
        if histories.rng.random_bool(0.4) {
            histories.trim();
        }
        if histories.rng.random_bool(0.3) {
            sleep(Duration::from_secs(histories.rng.random_range(1..30))).await;
            histories.check_each().await;
        }
        if turn % 15 == 10 {
            settle().await;
            drop(running);
            regrouped += histories.cluster.regrouped.lock().unwrap().steps;
            assert_eq!(*histories.cluster.raised.lock().unwrap(), [""; 0]);
            histories.restore().await;
            running = histories.start();
            histories.cluster.apply(Command::Resume).unwrap();
            settle().await;
        }
    }
    histories.seal_the_last().await;
    settle().await;
    settle().await;
    histories.check_each().await;
    histories.check_that_all_else_is_erased().await;
    let (report, mut stored) = (verify(&histories.cluster.bucket).await, 0);
    for &partition in histories.written.keys() {
        let all = histories.cluster.read(partition).await.into_values();
        stored += all
            .map(|it| batches(&it).map(|it| u64::from(it.record_count())).sum::<u64>())
            .sum::<u64>();
    }
    assert_eq!((report.problems, report.counts.records), (vec![], stored));
    assert_eq!(*histories.cluster.raised.lock().unwrap(), [""; 0]);
    (histories.cluster.now().history().prefixes().map(|it| it.revision).sum(), regrouped)
}

impl Histories {
    fn start(&self) -> [RunningMaintenance; 3] {
        [self.cluster.maintenance(), self.cluster.compactor(), self.cluster.regrouper()]
    }

    fn is_compacted(&self, partition: PartitionId) -> bool {
        self.cluster.now().retention_class(partition.topic).is_compacted
    }

    async fn check_each(&self) {
        for (&partition, written) in &self.written {
            let start = self.cluster.now().start(partition).unwrap();
            let (read, bytes) = self.read_committed(partition).await;
            let expected = written.committed.range(start..written.stable_end());
            let expected = Records::from_iter(expected.map(|(&at, it)| (at, it.clone())));
            assert!(read.iter().all(|(at, it)| expected.get(at) == Some(it)), "a record is wrong");
            match self.is_compacted(partition) {
                true => assert!(table(&read) == table(&expected), "a key has another value"),
                false => assert!(read == expected, "a record is missing"),
            }
            let sent: u64 = written.sizes.range(start..).map(|(_, size)| size).sum();
            // With the very same encoder, LZ4 and snappy can miss what they found before.
            assert!(bytes <= 2 * sent, "{sent} bytes have become {bytes}");
        }
    }

    /// Reads as a client does, and searches for each time that it meets. Also returns the batches' size.
    async fn read_committed(&self, partition: PartitionId) -> (Records, u64) {
        let (catalog, bucket) = (self.cluster.now(), &self.cluster.bucket);
        let (history, index) = (catalog.history(), Uncached(bucket));
        let (start, stable) =
            (catalog.start(partition).unwrap(), self.written[&partition].stable_end());
        let (mut read, mut bytes, mut next, mut newest) = (Records::new(), 0, start, Timestamp(5));
        let mut sources = BTreeSet::new();
        while let Some(extent) = locate(history, &index, partition, next).await.unwrap().first() {
            assert!(extent.base <= catalog.past_holes(partition, next), "offsets are skipped");
            let (offsets, mut aborts) = (next..extent.end, Vec::new());
            if !extent.is_compacted() {
                for list in find_aborts(history, &index, partition, &offsets).await.unwrap() {
                    aborts.extend(read_aborts(bucket, &list).await.unwrap());
                }
            }
            aborts.retain(|it| it.touches(&offsets));
            let (stored, mut aborting) =
                (read_extent(bucket, extent).await.unwrap(), BTreeSet::new());
            for batch in batches(&stored).filter(|it| it.end_offset() > offsets.start) {
                let source = self.written[&partition].sizes.range(batch.end_offset()..).next();
                assert!(batch.checksum_holds() && sources.insert(source), "a batch has been cut");
                (next, bytes) = (batch.end_offset(), bytes + batch.bytes().len() as u64);
                aborting.extend(aborts.extract_if(.., |it| it.first < next).map(|it| it.producer));
                let producer = batch.sequence().filter(|_| batch.is_transactional());
                let producer = producer.map(|it| it.producer);
                if batch.is_marker() {
                    aborting.retain(|&it| {
                        Some(it) != producer || batch.decision() != Some(Decision::Abort)
                    });
                    continue;
                }
                let mut records = records_in(batch).split_off(&start);
                for (&at, time) in records.iter().map(|(at, it)| (at, it.time)) {
                    if time > newest {
                        newest = time;
                        assert_eq!(batch.find_time(start, time).map(|it| it.offset), Some(at));
                        let found =
                            find_time(history, &index, partition, start, Since::Aging(time));
                        assert!(found.await.unwrap().is_some_and(|it| it.base <= at));
                    }
                }
                if !producer.is_some_and(|it| aborting.contains(&it)) {
                    records.retain(|&at, _| at < stable);
                    read.append(&mut records);
                }
            }
            assert_eq!(next, extent.end, "a reader would not get past this extent");
        }
        (read, bytes)
    }

    /// Only a value that no codec has hidden can be looked for.
    async fn check_that_all_else_is_erased(&self) {
        let (catalog, bucket) = (self.cluster.now(), &self.cluster.bucket);
        let mut gone = BTreeSet::new();
        for (&partition, written) in &self.written {
            let (start, (read, _)) =
                (catalog.start(partition).unwrap(), self.read_committed(partition).await);
            let unread = written.committed.iter().filter(|(at, _)| !read.contains_key(at));
            let is_compacted = self.is_compacted(partition);
            let aborted = written.aborted.iter().filter(|(at, _)| is_compacted || **at < start);
            gone.extend(unread.chain(aborted).filter_map(|(_, it)| it.value));
            if is_compacted {
                let history = catalog.history();
                assert_eq!(history.compacted_end(partition), history.sealed_end(partition));
                let keys = Vec::from_iter(read.values().filter_map(|it| it.key.as_ref()));
                assert_eq!(keys.len(), BTreeSet::from_iter(&keys).len(), "a key has two records");
            }
        }
        for key in bucket.keys() {
            let object = bucket.peek(&key).unwrap();
            assert!(
                !object.array_windows().any(|it| gone.contains(it)),
                "{key} has an erased value"
            );
        }
    }
}

/// Each key's value. A record without a key is a row by itself.
fn table(records: &Records) -> BTreeMap<Result<&[u8], Offset>, [u8; 8]> {
    let rows = records.iter().map(|(&at, it)| (it.key.as_deref().ok_or(at), it.value));
    BTreeMap::from_iter(rows).into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}
