//! What the page asks for every second, wherever it is: the status, and each broker's totals.

use std::collections::BTreeMap;

use serde::Serialize;
use weir_types::{BrokerId, Histogram, ShardId};

use super::Survey;
use crate::Status;
use crate::observe::Parts;
use crate::observe::reading::{Reading, Totals};
use crate::observe::slowdown::Slowdown;
use crate::status::summary::summarize;

#[derive(Serialize)]
pub(super) struct Overview {
    me: BrokerId,
    version: &'static str,
    status: Status,
    slowdowns: Vec<Slowdown>,
    bounds_us: &'static [u64],
    totals: Vec<BrokerFigures>,
    full_in: BTreeMap<ShardId, f64>,
    bucket: BucketFigures,
    topic_count: usize,
    partition_count: usize,
    group_count: usize,
}

#[derive(Serialize)]
struct BrokerFigures {
    #[serde(flatten)]
    totals: Totals,
    disk_free: u64,
    log_used: u64,
    log_attainable: u64,
    certificate_expires_at: Option<u64>,
    /// Its own, which are also among the status's.
    troubles: Vec<String>,
}

#[derive(Serialize)]
struct BucketFigures {
    name: String,
    sealed_bytes: u64,
    stored_bytes: u64,
    stored_ratio: Option<f64>,
}

impl Survey {
    pub(super) fn overview(&self, parts: &Parts) -> Overview {
        // The survey may be a few seconds old, and news of trouble should not be.
        let (me, view) = (parts.node.me, parts.node.view());
        let figures = |reading: &Reading| {
            let mut totals = reading.totals.clone();
            totals.clients.topics.clear();
            totals.clients.requests.retain(|_, times| times.count() > 0);
            BrokerFigures {
                troubles: view
                    .brokers
                    .get(&totals.broker)
                    .map(|it| summarize(&it.troubles))
                    .unwrap_or_default(),
                totals,
                disk_free: reading.disk_free,
                log_used: reading.log_used,
                log_attainable: reading.log_attainable,
                certificate_expires_at: reading.certificate_expires_at,
            }
        };
        Overview {
            me,
            version: env!("CARGO_PKG_VERSION"),
            status: Status::of(me, &view),
            slowdowns: self.slowdowns(),
            bounds_us: &Histogram::BOUNDS_US,
            totals: self.readings.iter().map(figures).collect(),
            full_in: self.readings.iter().flat_map(|reading| &reading.full_in).copied().collect(),
            bucket: BucketFigures {
                name: parts.bucket_name.clone(),
                sealed_bytes: self.sealed.bytes,
                stored_bytes: self.sealed.stored_bytes(),
                stored_ratio: self.sealed.stored_ratio,
            },
            topic_count: view.catalog.topics().count(),
            partition_count: view.catalog.topics().map(|topic| topic.shards.len()).sum(),
            group_count: self.all_groups().len(),
        }
    }
}
