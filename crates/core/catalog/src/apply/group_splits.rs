//! Which shard holds each consumer group, as the shards' leaders have reported their splits.
//!
//! Invariant (P7): a name that a shard has passed on never comes back to it.

use std::sync::Arc;

use weir_group::{GroupChange, Groups, Split};
use weir_types::{Incarnation, ShardId};

use crate::command::Accepted;
use crate::{Catalog, Rejection};

impl Catalog {
    /// The same for as long as the group lives, since its offsets are in that shard.
    pub fn shard_of_group(&self, group: &str) -> Option<ShardId> {
        let shard = weir_group::shard_of(group, self.founding.shards, |it| self.group_split(it));
        self.shards.contains_key(&shard).then_some(shard)
    }

    pub fn group_split(&self, shard: ShardId) -> Option<&Split> {
        self.group_splits.get(&shard)
    }

    /// How many shards this one should split for, if any have been added after it. Only those count
    /// that have started, since the archive knows of them, and so no disaster takes them away.
    pub fn shards_to_split_for(&self, shard: ShardId) -> Option<u16> {
        let started = (0..).zip(self.open_shards()).take_while(|(number, id)| id.0 == *number);
        let started = started.count() as u16;
        (started > self.founding.shards.max(shard.0 + 1)).then_some(started)
    }

    /// For a restored catalog: whether the shard has yet to split for one that was added.
    pub fn lacks_group_split(&self, shard: ShardId) -> bool {
        let shards = self.progress.len() as u16;
        shards > self.founding.shards.max(shard.0 + 1)
            && self.group_split(shard).is_none_or(|split| split.shards < shards)
    }

    /// For a restore whose shards take their groups from checkpoints of different times. It makes
    /// each shard's split at once, lowest shard first, and leaves it only the groups that requests reach.
    ///
    /// Left to its leader, the split would come after the first requests, and keep the names of
    /// groups that an added shard has too. A log that lacks this split adopts it.
    pub fn split_restored_groups(&mut self, shard: ShardId, groups: &mut Groups) {
        assert!(self.shards.is_empty(), "no log may have begun to split by itself");
        let shards = self.progress.len() as u16;
        groups.forget_split_beyond(shards);
        if let Some(recorded) = self.group_split(shard) {
            groups.apply(&GroupChange::AdoptSplit(recorded.clone()));
        }
        // Only a split that is given up can have passed such a name on, so its group is newer than
        // the restore's times.
        let holder =
            |name| weir_group::shard_of(name, self.founding.shards, |it| self.group_split(it));
        let out_of_reach = groups.names().filter(|name| holder(name) < shard).map(String::from);
        for group in Vec::from_iter(out_of_reach) {
            groups.apply(&GroupChange::Delete { group });
        }
        if self.lacks_group_split(shard) {
            groups.apply(&GroupChange::Split { shard, shards });
            Arc::make_mut(&mut self.group_splits).insert(shard, groups.split().clone());
        }
    }

    pub(crate) fn record_group_split(
        &mut self,
        incarnation: Incarnation,
        split: Split,
    ) -> Result<Accepted, Rejection> {
        self.check_incarnation(split.shard, incarnation)?;
        if usize::from(split.shards) > self.shards.len() {
            return Err(Rejection::UnknownShard(ShardId(split.shards - 1)));
        }
        if self.group_split(split.shard).is_some_and(|known| known.shards >= split.shards) {
            return Ok(Accepted::Unchanged);
        }
        Arc::make_mut(&mut self.group_splits).insert(split.shard, split);
        Ok(Accepted::DONE)
    }
}
