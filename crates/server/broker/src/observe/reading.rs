//! One broker's figures, as it gives them to the others.
//!
//! A group's offsets are on one broker and its partitions' ends on many, so lag takes them all. The
//! brokers ask each other's admin ports, which keeps this off the links that carry the log. During an
//! upgrade they ask other builds, so no field is renamed or dropped, and a new one has a default.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use weir_bucket::{BucketCounts, BucketLatencies, S3Bucket};
use weir_kafka::ClientTotals;
use weir_node::{LogReport, NodeMetrics, Sample, Traffic};
use weir_types::{BrokerId, Offset, PartitionId, ShardId};

use super::Parts;
use super::busiest::Busiest;
use super::slowdown::Slowdown;
use crate::connections::counts::ConnectionTotals;

pub(super) type Offsets = Vec<(PartitionId, Offset)>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reading {
    pub totals: Totals,
    /// For each shard that it leads and that holds unsealed records: the seconds until its log
    /// would be full, if nothing more were sealed.
    pub full_in: Vec<(ShardId, f64)>,
    /// Of each shard that it leads.
    #[serde(default)]
    pub producers: Vec<(ShardId, weir_node::ProducerTableSize)>,
    /// Of those that have any. Their ids are not for whoever may read the metrics.
    #[serde(skip)]
    pub transactions: Vec<(ShardId, weir_node::TransactionReport)>,
    pub ends: Offsets,
    /// The committed offsets of each group that it coordinates.
    pub groups: Arc<Vec<(String, Offsets)>>,
    /// Of the same groups, in Kafka's words. Only the page asks for them.
    #[serde(default)]
    pub states: BTreeMap<String, String>,
    pub backward_commits: u64,
    pub disk_free: u64,
    pub log_attainable: u64,
    #[serde(default)]
    pub log_used: u64,
    /// Of the first to expire, in seconds since 1970.
    #[serde(default)]
    pub certificate_expires_at: Option<u64>,
    #[serde(default)]
    pub busiest: Arc<Busiest>,
    #[serde(default)]
    pub slowdowns: Vec<Slowdown>,
}

/// Two of these from one process give its rates.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Totals {
    pub broker: BrokerId,
    pub uptime: f64,
    pub meters: LogTotals,
    pub cold_bytes: u64,
    #[serde(default)]
    pub clients: ClientTotals,
    #[serde(default)]
    pub connections: ConnectionTotals,
    #[serde(default)]
    pub sealing: BucketTotals,
    #[serde(default)]
    pub cold: BucketTotals,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LogTotals {
    #[serde(flatten)]
    pub node: NodeMetrics,
    pub produced_bytes: u64,
    pub tail_bytes: u64,
}

/// Of one of the broker's two clients of the bucket.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BucketTotals {
    pub counts: BucketCounts,
    pub latencies: BucketLatencies,
}

#[derive(Clone, Copy)]
pub(super) enum Detail {
    Ends,
    Groups,
}

impl Detail {
    pub fn path(self) -> &'static str {
        match self {
            Self::Ends => "/reading/ends",
            Self::Groups => "/reading/groups",
        }
    }
}

impl Reading {
    pub async fn take(parts: &Parts, started: Instant, slowdowns: Vec<Slowdown>) -> Self {
        let Sample { metrics, space, led } = parts.node.sample().await;
        let ends = join_all(led.iter().map(|shard| parts.node.ends(shard.id))).await.concat();
        let view = parts.node.view();
        let full_in = led.iter().filter_map(|shard| {
            let seconds = full_in(shard.room, view.shard(shard.id)?)?;
            Some((shard.id, seconds))
        });
        let groups = led.iter().flat_map(|shard| {
            shard.groups.names().map(|name| {
                let offsets = shard.groups.offsets(name).map(|(id, it)| (id, it.offset));
                (name.to_owned(), offsets.collect())
            })
        });
        Self {
            totals: Totals::of(parts, started, metrics),
            full_in: full_in.collect(),
            producers: led.iter().map(|shard| (shard.id, shard.producers)).collect(),
            transactions: led
                .iter()
                .filter_map(|it| Some((it.id, it.transactions.clone()?)))
                .collect(),
            disk_free: space.disk_free,
            log_attainable: space.short_at.unwrap_or(parts.log_capacity),
            log_used: parts.log.used_bytes(),
            certificate_expires_at: parts.expiries.borrow().values().copied().min(),
            busiest: Arc::new(Busiest::here(&parts.accounts)),
            slowdowns,
            ends,
            groups: Arc::new(groups.collect()),
            states: BTreeMap::new(),
            backward_commits: led.iter().map(|shard| shard.groups.backward_commits()).sum(),
        }
    }
}

impl Totals {
    fn of(parts: &Parts, started: Instant, node: NodeMetrics) -> Self {
        let clients = parts.meters.totals(&parts.node.view().catalog);
        let all = clients.all_topics;
        let of = |it: &S3Bucket| BucketTotals { counts: it.counts(), latencies: it.latencies() };
        Self {
            broker: parts.node.me,
            uptime: started.elapsed().as_secs_f64(),
            meters: LogTotals {
                node,
                produced_bytes: all.produced_bytes,
                tail_bytes: all.tail_bytes,
            },
            cold_bytes: all.cold_bytes,
            clients,
            connections: parts.connections.totals(),
            sealing: of(&parts.bucket),
            cold: of(&parts.cold_bucket),
        }
    }
}

/// What is unsealed came in since its oldest record, which gives the rate with no history kept.
fn full_in(room: u64, log: &LogReport) -> Option<f64> {
    let seconds = (log.unsealed_ms as f64 / 1000.0).max(1.0);
    let ratio = log.traffic.as_ref().and_then(Traffic::log_ratio).unwrap_or(1.0);
    (log.unsealed_bytes > 0).then(|| room as f64 * seconds / (log.unsealed_bytes as f64 * ratio))
}
