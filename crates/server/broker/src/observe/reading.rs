//! One broker's figures, as it gives them to the others.
//!
//! A group's offsets are on one broker and its partitions' ends on many, so lag takes them all. The
//! brokers ask each other's admin ports, which keeps this off the links that carry the log.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_access::Secret;
use weir_node::{LogReport, NodeMetrics, Sample, Traffic};
use weir_types::{BrokerId, Offset, PartitionId, ShardId};

use super::Parts;
use crate::send_signed;

const LARGEST_READING: u64 = 64 << 20;

pub(super) type Offsets = Vec<(PartitionId, Offset)>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reading {
    pub totals: Totals,
    /// For each shard that it leads and that holds unsealed records: the seconds until its log
    /// would be full, if nothing more were sealed.
    pub full_in: Vec<(ShardId, f64)>,
    pub ends: Offsets,
    /// The committed offsets of each group that it coordinates.
    pub groups: Arc<Vec<(String, Offsets)>>,
    pub backward_commits: u64,
    pub disk_free: u64,
    pub log_attainable: u64,
}

/// Two of these from one process give its rates.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Totals {
    pub broker: BrokerId,
    pub uptime: f64,
    #[serde(rename = "meters")]
    pub metrics: NodeMetrics,
    pub cold_bytes: u64,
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
    pub fn of(
        parts: &Parts,
        uptime: Duration,
        Sample { metrics, space, led, ends }: Sample,
    ) -> Self {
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
        let uptime = uptime.as_secs_f64();
        let cold_bytes = parts.cold.stats().served_bytes;
        Self {
            totals: Totals { broker: parts.node.me, uptime, metrics, cold_bytes },
            full_in: full_in.collect(),
            disk_free: space.disk_free,
            log_attainable: space.short_at.unwrap_or(parts.log_capacity),
            ends,
            groups: Arc::new(groups.collect()),
            backward_commits: led.iter().map(|shard| shard.groups.backward_commits()).sum(),
        }
    }

    pub async fn fetch(
        client: &reqwest::Client,
        secret: Option<&Secret>,
        broker: BrokerId,
        admin: &str,
        detail: Detail,
    ) -> Option<Self> {
        let request = client.get(format!("http://{admin}{}", detail.path()));
        let response = send_signed(request, secret).await.ok()?;
        if response.content_length()? > LARGEST_READING {
            return None;
        }
        let reading: Self = response.json().await.ok()?;
        // A broker that advertises its loopback address sends us to our own port.
        (reading.totals.broker == broker).then_some(reading)
    }
}

/// What is unsealed came in since its oldest record, which gives the rate with no history kept.
fn full_in(room: u64, log: &LogReport) -> Option<f64> {
    let seconds = (log.unsealed_ms as f64 / 1000.0).max(1.0);
    let ratio = log.traffic.as_ref().and_then(Traffic::log_ratio).unwrap_or(1.0);
    (log.unsealed_bytes > 0).then(|| room as f64 * seconds / (log.unsealed_bytes as f64 * ratio))
}
