//! Finds out whether the bucket's history came from another log, such as an old disk's. Nothing of this
//! one can then be sealed, and nothing of it may be dropped as sealed.

use weir_catalog::Catalog;
use weir_index::ObjectRef;
use weir_shard::Shard;
use weir_types::{Incarnation, ShardId};

#[derive(Default)]
pub(super) struct DivergenceCheck {
    /// The last seal that was compared, by its checkpoint, and whether it agreed. That takes a look at
    /// every partition, which is too much for every turn.
    compared: Option<(ObjectRef, bool)>,
}

impl DivergenceCheck {
    /// Whether the history ends where this log has no cut, or at a cut of other records.
    pub fn has_diverged(
        &mut self,
        catalog: &Catalog,
        id: ShardId,
        incarnation: Incarnation,
        shard: &Shard,
    ) -> bool {
        let history = catalog.history();
        let Some((end, seal)) = history.last_recorded(id).zip(history.checkpoint(id)) else {
            return false;
        };
        let can_tell = shard.sealed_through() < end.index
            && end.index <= shard.last_cut()
            && catalog.shards().get(&id).is_some_and(|it| it.incarnation == incarnation);
        if !can_tell {
            return false;
        }
        let Some(range) = shard.range(end.index).filter(|range| range.to == end) else {
            return true;
        };
        self.compared.take_if(|(compared, _)| *compared != seal);
        let is_live = |partition| catalog.shard_of(partition).is_some();
        let compare = || (seal, shard.agrees_with(history, id, range, is_live));
        let (_, agrees) = *self.compared.get_or_insert_with(compare);
        !agrees
    }
}
