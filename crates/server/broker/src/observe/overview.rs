//! All that the status page shows. Only the page may rely on its shape.

use std::collections::BTreeMap;

use serde::Serialize;
use weir_catalog::Topic;
use weir_node::View;
use weir_types::{BrokerId, Histogram, Offset, PartitionId, ShardId};

use super::lag::{Ends, Lag};
use super::reading::{Reading, Totals};
use crate::Status;

const MOST_ROWS: usize = 200;

#[derive(Serialize)]
pub(super) struct Overview {
    me: BrokerId,
    version: &'static str,
    status: Status,
    bounds_us: &'static [u64],
    totals: Vec<Totals>,
    full_in: BTreeMap<ShardId, f64>,
    topic_count: usize,
    topics: Vec<TopicRow>,
    group_count: usize,
    groups: Vec<Lag>,
}

#[derive(Serialize)]
struct TopicRow {
    name: String,
    partitions: usize,
    records: u64,
    retention_s: Option<u64>,
}

impl Overview {
    pub fn of(me: BrokerId, view: &View, readings: Vec<Reading>) -> Self {
        let ends = Ends::new(&view.catalog, &readings);
        let mut topics: Vec<_> = view.catalog.topics().map(|it| TopicRow::of(it, &ends)).collect();
        let topic_count = topics.len();
        topics.sort_unstable_by(|a, b| b.records.cmp(&a.records).then(a.name.cmp(&b.name)));
        topics.truncate(MOST_ROWS);
        let groups = readings.iter().flat_map(|reading| reading.groups.iter());
        Self {
            me,
            version: env!("CARGO_PKG_VERSION"),
            status: Status::of(me, view),
            bounds_us: &Histogram::BOUNDS_US,
            full_in: readings.iter().flat_map(|reading| &reading.full_in).copied().collect(),
            topic_count,
            topics,
            group_count: groups.clone().count(),
            groups: ends.worst(groups, MOST_ROWS),
            totals: readings.into_iter().map(|reading| reading.totals).collect(),
        }
    }
}

impl TopicRow {
    fn of(topic: &Topic, ends: &Ends) -> Self {
        let partitions = (0..topic.shards.len() as u32).map(|at| PartitionId::new(topic.id, at));
        Self {
            name: topic.name.clone(),
            partitions: topic.shards.len(),
            records: partitions.map(|id| ends.after(id, Offset(0))).fold(0, u64::saturating_add),
            retention_s: topic.settings.retention.map(|kept| kept.as_secs()),
        }
    }
}
