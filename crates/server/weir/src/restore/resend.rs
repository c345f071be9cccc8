//! What producers must send again after a restore.
//!
//! Invariant: every acknowledged record that the restore lacks is later than the time that is given, or
//! is of a partition that is named.

use std::collections::BTreeMap;

use anstream::println;
use serde::Serialize;
use weir_archive::Arrived;
use weir_catalog::Catalog;
use weir_types::{ShardId, Timestamp};

use crate::time::in_utc;

#[derive(Serialize)]
pub(super) struct Resend {
    /// `None` if no time is known, so that any record may be lost.
    from_ms: Option<Timestamp>,
    /// Their shards have no timed seal, so these partitions may lack a record of any age.
    all_of: Vec<String>,
}

impl Resend {
    /// A shard without partitions does not count. If it took records all the same, it was given their
    /// partition after the archive's end, and so after every seal that the restore has.
    pub fn find(catalog: &Catalog, arrived: Option<&Arrived>) -> Self {
        let (mut partitions, mut times, mut all_of) = (partitions(catalog), Vec::new(), Vec::new());
        for (shard, until) in catalog.recorded_until() {
            // What it sealed and the copy lacks may be of a partition that has left it since.
            let lacks_objects = arrived.is_some_and(|it| it.stand_ins.contains_key(&shard));
            match (
                arrived.map_or(until, |it| it.has_records_until(shard)),
                partitions.remove(&shard),
            ) {
                (until, _) if lacks_objects => times.push(until),
                (_, None) => {}
                (None, Some(names)) => all_of.extend(names),
                (until, Some(_)) => times.push(until),
            }
        }
        Self { from_ms: times.into_iter().min().flatten(), all_of }
    }

    pub fn print(&self) {
        let Some(from) = self.from_ms else {
            return println!("Any record may be lost. Send them all again.");
        };
        println!("Later records may be lost. Send them again from {}.", in_utc(from));
        if !self.all_of.is_empty() {
            println!(
                "Also send again every record, if there was any, of {}.",
                self.all_of.join(", ")
            );
        }
    }
}

/// For a restore from the cluster's own bucket.
pub fn print_shards(catalog: &Catalog) {
    print_times(catalog);
    Resend::find(catalog, None).print();
}

pub(super) fn print_times(catalog: &Catalog) {
    let partitions = partitions(catalog);
    for (shard, until) in catalog.recorded_until() {
        match until {
            Some(Timestamp(0)) => println!("  shard {shard} may lack commits of any age"),
            Some(until) => {
                println!("  shard {shard} has all that it acknowledged until {}", in_utc(until))
            }
            None if partitions.contains_key(&shard) => {
                println!("  shard {shard} has no timed seal, and may lack whatever it acknowledged")
            }
            None => {
                println!("  shard {shard} has no partition, and may lack any group's commit to it")
            }
        }
        for after in catalog.earlier_losses(shard) {
            let after = if after == Timestamp(0) { "its start".into() } else { in_utc(after) };
            println!(
                "    except what an earlier restore or revival gave up, from {after} until that"
            );
        }
    }
}

/// With those of deleted topics that can be brought back.
fn partitions(catalog: &Catalog) -> BTreeMap<ShardId, Vec<String>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for topic in catalog.stored_topics() {
        for partition in topic.partitions() {
            let shard = catalog.stored_shard_of(partition).expect("it is that topic's");
            all.entry(shard).or_default().push(format!("{}/{}", topic.name, partition.index));
        }
    }
    all
}
