//! Which shard holds each consumer group, as the shards' leaders have reported their splits.
//!
//! Invariant (P7): a name that a shard has passed on never comes back to it.

use std::sync::Arc;

use weir_group::Split;
use weir_types::{Incarnation, ShardId};

use crate::command::Accepted;
use crate::{Catalog, Rejection};

impl Catalog {
    /// The same for as long as the group lives, since its offsets are in that shard.
    pub fn shard_of_group(&self, group: &str) -> Option<ShardId> {
        let shard = weir_group::shard_of(group, self.founding.shards, |it| self.group_split(it));
        self.shards.contains_key(&shard).then_some(shard)
    }

    /// Whether an earlier shard has split for this one, and kept the name all the same.
    pub fn keeps_group_before(&self, group: &str, shard: ShardId) -> bool {
        let holder = weir_group::shard_of(group, self.founding.shards, |it| self.group_split(it));
        holder < shard && self.group_split(holder).is_some_and(|split| shard.0 < split.shards)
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
