//! The changes of shape that are under way, for `/v1/status`: drains, replicas, partitions and upgrades.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_catalog::Catalog;
use weir_node::View;
use weir_types::{BrokerId, ShardId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveStatus {
    pub topic: String,
    pub partition: u32,
    pub from: ShardId,
    pub to: ShardId,
    /// It can no longer be cancelled.
    pub handed_over: bool,
    /// The catalog was revived, and the shards have yet to say how far the move had come.
    #[serde(default)]
    pub in_doubt: bool,
    /// It begins once another move, with which it would form a chain, is handed over.
    #[serde(default)]
    pub queued: bool,
}

impl fmt::Display for MoveStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { topic, partition, from, to, handed_over, in_doubt, queued } = self;
        let stage = match (handed_over, in_doubt) {
            (true, _) => "handed over",
            (false, true) => {
                "in doubt since the catalog's revival, until both shards have a leader"
            }
            (false, false) if *queued => "waits for another move",
            (false, false) => "being sealed",
        };
        write!(f, "partition {topic}/{partition} moves from shard {from} to {to}: {stage}")
    }
}

pub(super) fn moves(view: &View) -> Vec<MoveStatus> {
    let moves = view.catalog.moves().iter().filter_map(|(partition, under_way)| {
        let in_doubt = under_way.doubted_since().is_some();
        let topic = view
            .catalog
            .stored_topic(partition.topic)
            .filter(|it| in_doubt || view.catalog.topic_by_id(it.id).is_some())?;
        Some(MoveStatus {
            topic: topic.name.clone(),
            partition: partition.index,
            from: under_way.from,
            to: under_way.to,
            handed_over: under_way.producers.is_some(),
            in_doubt,
            queued: under_way.opening == weir_catalog::Opening::Queued,
        })
    });
    moves.collect()
}

fn upgrade(catalog: &Catalog) -> Option<String> {
    let (from, brokers) = (catalog.cluster_version(), catalog.brokers());
    let to = brokers.values().map(|info| info.knows).max().filter(|&to| to > from)?;
    let older = brokers.iter().filter(|(_, info)| info.knows < to);
    let older: Vec<_> = older.map(|(broker, _)| broker.to_string()).collect();
    let next = match older.is_empty() {
        true => "`weir upgrade finish`, after which no broker can be rolled back".into(),
        false => format!("broker {} to run the new build", older.join(", ")),
    };
    Some(format!("the upgrade from cluster version {from} to {to} waits for {next}"))
}

/// All of them, in plain words.
pub(super) fn in_words(view: &View) -> Vec<String> {
    let catalog = &view.catalog;
    let draining = catalog.brokers().keys().filter(|&&broker| catalog.is_draining(broker));
    let mut changes: Vec<_> =
        draining.map(|broker| format!("broker {broker} is draining")).collect();
    for (&id, info) in catalog.shards() {
        let Some(report) = view.shard(id).filter(|report| report.leader.is_some()) else {
            continue;
        };
        let outside = |these: &[BrokerId], of: &[BrokerId]| -> Vec<_> {
            these.iter().filter(|it| !of.contains(it)).map(BrokerId::to_string).collect()
        };
        let leaving = outside(&report.members, &info.replicas).join(", ");
        let coming = outside(&info.replicas, &report.in_sync).join(", ");
        if leaving.is_empty() {
            continue;
        }
        changes.push(match coming.is_empty() {
            true => format!("shard {id} leaves broker {leaving}"),
            false => format!("shard {id} moves from broker {leaving} to {coming}"),
        });
    }
    let recovering =
        view.health.unfit.keys().filter(|&&it| view.is_up(it) && !view.health.limps(it));
    changes.extend(recovering.map(|broker| {
        format!("broker {broker} has limped, and leads again once it has stayed well for a while")
    }));
    changes.extend(upgrade(catalog));
    changes.extend(moves(view).iter().map(MoveStatus::to_string));
    changes
}
