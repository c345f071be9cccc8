//! Shares the log's space among this broker's replicas (I11).
//!
//! The rules go from the disk to the producer, in four places:
//!
//! | where | decides |
//! |---|---|
//! | `log/space.rs` | how much of the disk the log owns, and could own |
//! | here | each replica's share of that |
//! | `replica/leader/quota.rs` | whose share a leader goes by |
//! | `shard/room.rs` | how much of it each kind of entry may take |
//!
//! Invariant: the room that the replicas are given adds up to no more than the log has.

use std::collections::BTreeMap;

use weir_catalog::Catalog;
use weir_log::{Space, footprint, quota_pool};
use weir_raft::{Quota, Replica, Usage};
use weir_shard::SealRules;
use weir_types::BrokerId;

use crate::replica_manager::ShardReplicas;

/// The catalog is written afresh after a quarter of this at most, and can itself take twice as much.
const LARGEST_CATALOG_QUOTA: u64 = 1 << 30;
/// Its log between two checkpoints, and two of those with all the commands that wait for the bucket.
const CATALOG_IN_AN_OUTAGE: u64 = 48 << 20;
/// A few new leaders' first entries. A replica that has no room must still be able to vote and lead.
const ROOM_FOR_ELECTIONS: u64 = 3;
/// A short disk is worth a word once the shards have filled this share of it.
const SHORT_MATTERS_FROM: f64 = 0.5;

pub(crate) fn for_catalog(log_capacity: u64) -> u64 {
    catalogs_share(quota_pool(log_capacity))
}

/// For each of a broker's shard replicas.
pub(crate) fn for_shard(log_capacity: u64, replicas: usize) -> u64 {
    shards_share(quota_pool(log_capacity)) / replicas.max(1) as u64
}

/// What each broker gives one of its shard replicas, as far as the catalog can tell.
pub(crate) fn for_shard_by_broker(catalog: &Catalog) -> BTreeMap<BrokerId, u64> {
    let mut replicas = BTreeMap::new();
    for broker in catalog.shards().values().flat_map(|info| &info.replicas) {
        *replicas.entry(broker).or_insert(0) += 1;
    }
    let known = catalog.brokers().iter().filter(|(_, info)| info.log_capacity > 0);
    let count = |id| replicas.get(id).copied().unwrap_or(0);
    known.map(|(id, info)| (*id, for_shard(info.log_capacity, count(id)))).collect()
}

fn catalogs_share(pool: u64) -> u64 {
    (pool / 10).min(LARGEST_CATALOG_QUOTA)
}

fn shards_share(pool: u64) -> u64 {
    pool - catalogs_share(pool)
}

pub(crate) struct Quotas {
    log_capacity: u64,
    /// What the log last said. Until it has, there is no room.
    pub space: Space,
    /// What the log was last told to own at all times.
    room_kept: u64,
}

/// What the shards' replicas add up to, against an even share each.
#[derive(Default)]
struct Totals {
    used: u64,
    unwritten: u64,
    unspent: u64,
}

impl Quotas {
    pub fn new(log_capacity: u64) -> Self {
        let space = Space { pool: quota_pool(log_capacity), ..Space::default() };
        Self { log_capacity, space, room_kept: 0 }
    }

    /// Call when the log reports, and when a replica starts. `shares` counts those about to start too.
    pub fn share(&self, catalog: &mut Replica, shards: &mut ShardReplicas, shares: usize) {
        let (space, shares) = (&self.space, shares.max(1) as u64);
        let pool = self.pool();
        let catalogs = self.catalogs_share();
        let even = (pool - catalogs) / shares;
        let totals = Totals::of(shards.values().map(|replica| replica.raft.usage()), even);
        let unwritten = totals.unwritten + catalog.usage().unwritten;
        let room = space.room_for_entries.saturating_sub(unwritten);

        // The catalog comes first, as no log can be emptied unless it records the seal. It may even
        // take from what is held back for checkpoints to grow by.
        let last_resort =
            space.room_for_checkpoint.saturating_sub(space.largest_checkpoint + unwritten) / 2;
        let catalogs_room = room.max(last_resort).min(catalogs).min(space.usable / 16);
        let configured = for_catalog(self.log_capacity);
        // Its own checkpoint must leave that too: it swells while seals wait to be archived.
        let left_to_others = catalogs.min(space.usable / 32);
        let quota = Quota { configured, available: catalogs, left_to_others, ..Quota::default() };
        self.grant(catalog, quota, catalogs_room);

        let (room, configured) =
            (room.saturating_sub(catalogs_room), for_shard(self.log_capacity, shares as usize));
        // What some hold beyond their shares, the others must do without until it is sealed.
        let left = (pool - catalogs).saturating_sub(totals.used) as f64;
        let scale = (left / totals.unspent.max(1) as f64).min(1.0);
        let quota = Quota { configured, left_to_others, ..Quota::default() };
        for replica in shards.values_mut().map(|replica| &mut replica.raft) {
            let used = replica.usage().used;
            let available = used.min(even) + (even.saturating_sub(used) as f64 * scale) as u64;
            // One that is over its share may go on, as its majority may need it. It leaves the last
            // of the room to the catalog, and to those that are not.
            let last_of_it = catalogs.min(space.usable / 3);
            let room = if used > even { room.saturating_sub(last_of_it) } else { room };
            self.grant(
                replica,
                Quota { available: available.max(even / 4), ..quota },
                room / shares,
            );
        }
    }

    /// The replica may take `room` beyond what it holds.
    fn grant(&self, replica: &mut Replica, quota: Quota, room: u64) {
        let largest_checkpoint = self.space.room_for_checkpoint;
        let least = (ROOM_FOR_ELECTIONS * footprint(0)).min(largest_checkpoint);
        let limit = replica.usage().used + room.max(least);
        replica.set_quota(Quota { limit, largest_checkpoint, ..quota });
    }

    /// The room to ask of the log, so that a replica's share of it would cover what that `lacks`.
    pub fn room_to_ask(&self, lacks: u64, shares: usize) -> Option<u64> {
        (lacks > 0).then(|| lacks * shares.max(1) as u64 + self.space.usable / 8)
    }

    /// What the log should own at all times, if it has not been told so yet. With that, a broker whose
    /// disk is taken still holds a range of each shard and the catalog's entries, and can go on sealing.
    pub fn take_room_to_keep(&mut self, seal: SealRules, shares: usize) -> Option<u64> {
        let pool = self.pool();
        let ranges = (shards_share(pool) / 16).min(seal.size.saturating_mul(shares as u64));
        let needed = ranges + ranges / 4 + catalogs_share(pool).min(CATALOG_IN_AN_OUTAGE) * 3 / 2;
        (std::mem::replace(&mut self.room_kept, needed) != needed).then_some(needed)
    }

    /// It shrinks with the disk more slowly than the others.
    fn catalogs_share(&self) -> u64 {
        let least = for_catalog(self.log_capacity).min(CATALOG_IN_AN_OUTAGE).min(self.pool() / 3);
        catalogs_share(self.pool()).max(least)
    }

    fn pool(&self) -> u64 {
        self.space.pool.min(quota_pool(self.log_capacity))
    }

    /// `used` is what the shards' replicas hold.
    pub fn trouble(&self, used: u64) -> Option<String> {
        let Space { disk_free, short_at, is_disk_full, checkpoints, pool, .. } = self.space;
        let (free, capacity) = (disk_free >> 20, self.log_capacity >> 20);
        let size = short_at.unwrap_or(self.log_capacity);
        let matters = is_disk_full || used as f64 > shards_share(pool) as f64 * SHORT_MATTERS_FROM;
        if short_at.is_some() && matters {
            return Some(format!(
                "disk: it has {free} MiB free, so the log can take only {} of the {capacity} MiB of \
                 log.capacity, and holds producers back sooner; free some space, or grow the disk",
                size >> 20
            ));
        }
        self.is_crowded_by_checkpoints().then(|| {
            format!(
                "disk: checkpoints take {} of the log's {} MiB; no partitions can be added until \
                 log.capacity and the disk are larger",
                checkpoints >> 20,
                size >> 20
            )
        })
    }

    /// Each is written before the last is let go of, so at a third of the log none could be.
    pub fn is_crowded_by_checkpoints(&self) -> bool {
        self.space.checkpoints > self.space.short_at.unwrap_or(self.log_capacity) / 4
    }
}

impl Totals {
    fn of(usages: impl Iterator<Item = Usage>, even: u64) -> Self {
        usages.fold(Self::default(), |sum, it| Self {
            used: sum.used + it.used,
            unwritten: sum.unwritten + it.unwritten,
            unspent: sum.unspent + even.saturating_sub(it.used),
        })
    }
}
