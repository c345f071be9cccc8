//! What is known of the topics that are linked, as of one look at the two clusters.
//!
//! That look may be of any age. So every change that follows from it names Weir's topic by its id, and Weir takes
//! the change only if that topic is still linked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use uuid::Uuid;
use weir_client::{Client, Partition};

use crate::settings::Settings;

/// Kafka's and Weir's default.
const DELETE_RETENTION_MS: u64 = 86_400_000;

/// By name.
pub type Linked = BTreeMap<String, LinkedTopic>;

#[derive(Clone, PartialEq)]
pub struct LinkedTopic {
    /// See [`Layout::source_of`](crate::cluster::Layout::source_of).
    pub source: String,
    /// Weir's.
    pub id: Uuid,
    /// The source still has that topic.
    pub is_current: bool,
    /// Weir's.
    pub partitions: usize,
    pub keeping: Keeping,
}

/// What a topic's settings let go.
#[derive(Clone, Copy, PartialEq)]
pub struct Keeping {
    pub is_compacted: bool,
    pub delete_retention: Duration,
    /// `None` is no limit.
    pub retention_ms: Option<u64>,
    pub retention_bytes: Option<u64>,
}

impl LinkedTopic {
    /// Before Kafka 2.8, a later topic of the same name has the same source.
    pub fn is_known_by_name_only(&self) -> bool {
        self.source.ends_with(&Uuid::nil().simple().to_string())
    }
}

impl Keeping {
    pub fn of(settings: &Settings) -> Self {
        let policy = settings.get("cleanup.policy").map_or("delete", String::as_str);
        let limit = |name| settings.get(name)?.parse().ok().filter(|_| policy.contains("delete"));
        let given = settings.get("delete.retention.ms").map(|it| it.parse().unwrap_or(0));
        Self {
            is_compacted: policy.contains("compact"),
            delete_retention: Duration::from_millis(given.unwrap_or(DELETE_RETENTION_MS)),
            retention_ms: limit("retention.ms"),
            retention_bytes: limit("retention.bytes"),
        }
    }
}

pub fn partitions(linked: &Linked) -> impl Iterator<Item = Partition> {
    linked
        .iter()
        .flat_map(|(name, it)| (0..it.partitions as i32).map(|index| Partition::new(name, index)))
}

/// Those that the source has and Weir lacks, by the count of each topic that has `grown`.
pub fn added<'a>(
    linked: &'a Linked,
    grown: &'a BTreeMap<String, usize>,
) -> impl Iterator<Item = Partition> + 'a {
    grown.iter().flat_map(|(name, &count)| {
        (linked[name].partitions..count).map(|index| Partition::new(name, index as i32))
    })
}

/// Those of the topics that have these partitions.
pub fn ids<'a>(linked: &Linked, of: impl Iterator<Item = &'a Partition>) -> Vec<Uuid> {
    Vec::from_iter(BTreeSet::from_iter(of.map(|it| linked[&it.topic].id)))
}

/// Makes a change in Weir's catalog while these topics are linked. A late copy of its request undoes nothing.
pub async fn change(
    weir: &Client,
    topics: &[Uuid],
    change: impl AsyncFnMut() -> Result<()>,
) -> Result<()> {
    weir.while_linked(topics, weir.decide(change)).await
}
