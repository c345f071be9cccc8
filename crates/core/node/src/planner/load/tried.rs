//! The partitions that were chosen for a move, and have not left. A move that is called off may have
//! paused its partition, and would most likely be called off again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::{Catalog, Command};
use weir_types::{Moment, PartitionId, ShardId};

/// It doubles with each try, up to about four hours.
const FIRST_REST: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: u32 = 8;

#[derive(Default)]
pub(super) struct Tried(BTreeMap<PartitionId, Try>);

struct Try {
    from: Option<ShardId>,
    doublings: u32,
    rests_until: Moment,
}

impl Tried {
    pub fn note(&mut self, now: Moment, catalog: &Catalog, steps: &[Command]) {
        for step in steps {
            let Command::Move { partitions, .. } = step else { continue };
            for &id in partitions {
                let doublings =
                    self.0.get(&id).map_or(0, |it| MOST_DOUBLINGS.min(it.doublings + 1));
                let rests_until = now + FIRST_REST * (1 << doublings);
                self.0.insert(id, Try { from: catalog.shard_of(id), doublings, rests_until });
            }
        }
    }

    /// Those that are not to be chosen now.
    pub fn resting(&mut self, now: Moment, catalog: &Catalog) -> BTreeSet<PartitionId> {
        self.0.retain(|&id, it| catalog.shard_of(id) == it.from);
        self.0.iter().filter(|(_, it)| now < it.rests_until).map(|(&id, _)| id).collect()
    }
}
