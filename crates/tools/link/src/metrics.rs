//! What the lanes tell the rest of a running link, and its form for Prometheus.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::{Arc, Mutex, MutexGuard};

use axum::Router;
use axum::routing::get;
use tokio::net::TcpListener;
use weir_client::Offsets;

use crate::lane::Lane;
use crate::standing::PartitionStatus;

/// By lane.
#[derive(Clone, Default)]
pub struct Board(Arc<Mutex<BTreeMap<usize, Posted>>>);

struct Posted {
    partitions: Vec<PartitionStatus>,
    bytes_copied: u64,
}

impl Board {
    pub fn post(&self, number: usize, lane: &Lane) {
        let posted = Posted {
            partitions: lane.statuses().cloned().collect(),
            bytes_copied: lane.bytes_copied,
        };
        self.lock().insert(number, posted);
    }

    pub fn partitions(&self) -> Vec<PartitionStatus> {
        self.lock().values().flat_map(|it| it.partitions.iter().cloned()).collect()
    }

    pub fn bytes_copied(&self) -> u64 {
        self.lock().values().map(|it| it.bytes_copied).sum()
    }

    /// Of the partitions that were in order when last heard of.
    pub fn copied(&self) -> Offsets {
        let sound =
            self.partitions().into_iter().filter(|it| it.stopped.is_none() && it.waiting.is_none());
        sound.filter_map(|it| Some((it.partition, it.copied?))).collect()
    }

    pub async fn serve(self, listener: TcpListener) {
        let routes = Router::new().route("/metrics", get(async move || self.text()));
        if let Err(error) = axum::serve(listener, routes).await {
            tracing::warn!("metrics are no longer served: {error}");
        }
    }

    fn text(&self) -> String {
        type Gauge = (&'static str, &'static str, fn(&PartitionStatus) -> i64);
        const GAUGES: [Gauge; 4] = [
            ("partitions", "Linked partitions.", |_| 1),
            ("lag_offsets", "Offsets of the source that are not yet copied.", |it| {
                it.lag().unwrap_or(0)
            }),
            ("stopped_partitions", "Partitions that cannot be copied on.", |it| {
                it.stopped.is_some().into()
            }),
            ("waiting_partitions", "Partitions whose last attempt failed.", |it| {
                it.waiting.is_some().into()
            }),
        ];
        let (partitions, mut text) = (self.partitions(), String::new());
        for (name, help, value) in GAUGES {
            let mut by_topic = BTreeMap::<_, i64>::new();
            partitions
                .iter()
                .for_each(|it| *by_topic.entry(&it.partition.topic).or_default() += value(it));
            let _ = writeln!(text, "# HELP weir_link_{name} {help}\n# TYPE weir_link_{name} gauge");
            for (topic, sum) in by_topic {
                let _ = writeln!(text, "weir_link_{name}{{topic=\"{topic}\"}} {sum}");
            }
        }
        let (name, bytes) = ("weir_link_copied_bytes_total", self.bytes_copied());
        text + &format!(
            "# HELP {name} Bytes that Weir has taken from this link.\n# TYPE {name} counter\n{name} {bytes}\n"
        )
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<usize, Posted>> {
        self.0.lock().expect("no holder panics")
    }
}
