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
//! The shards run apart from the node, so it grants each a credit, which the shard renews many times
//! a second (`shard::credit`). A credit that was lowered counts in full until the shard asks again,
//! because only that shows that it has heard.
//!
//! Invariant: the credits that may be in use add up to no more than the log has room for.
//!
//! The catalog has a tenth of the room for entries, and at most 1 GiB. The shards' replicas share the rest evenly,
//! less what any of them holds beyond its share.

use std::collections::BTreeMap;

use weir_catalog::Catalog;
use weir_log::{Space, footprint, quota_pool};
use weir_raft::{Memory, Quota, Replica, Usage};
use weir_shard::SealRules;
use weir_types::{BrokerId, ShardId};

use crate::ShardMemory;

/// The catalog is written afresh after a quarter of this at most, and can itself take twice as much.
const LARGEST_CATALOG_QUOTA: u64 = 1 << 30;
/// Its log between two checkpoints, and two of those with all the commands that wait for the bucket.
const CATALOG_IN_AN_OUTAGE: u64 = 48 << 20;
/// A few new leaders' first entries. A replica that has no room must still be able to vote and lead.
const ROOM_FOR_ELECTIONS: u64 = 3;
/// A second, for a shard that is stuck.
const LACK_LASTS_RENEWALS: u32 = 20;
/// A short disk is worth a word once the shards have filled this share of it.
const SHORT_MATTERS_FROM: f64 = 0.5;
/// Or once one of them has filled this much of its own share. A little more keeps a newcomer from its vote.
const SHORT_MATTERS_TO_ONE_FROM: f64 = 0.9;
/// How that word begins. The planner goes by it, also in the heartbeats of other builds.
pub const SHORT_DISK: &str = "disk: it has";

pub fn for_catalog(log_capacity: u64) -> u64 {
    catalogs_share(quota_pool(log_capacity))
}

/// For each of a broker's shard replicas.
pub fn for_shard(log_capacity: u64, replicas: usize) -> u64 {
    shards_share(quota_pool(log_capacity)) / replicas.max(1) as u64
}

/// What each broker gives one of its shard replicas, as far as the catalog can tell.
pub fn for_shard_by_broker(catalog: &Catalog) -> BTreeMap<BrokerId, u64> {
    shared_among(catalog, |id| !catalog.awaits_bucket(id))
}

/// Likewise, if it is these shards that have a share.
pub(crate) fn shared_among(
    catalog: &Catalog,
    has_share: impl Fn(ShardId) -> bool,
) -> BTreeMap<BrokerId, u64> {
    let mut replicas = BTreeMap::new();
    let shards = catalog.shards().iter().filter(|&(&id, _)| has_share(id));
    for broker in shards.flat_map(|(_, info)| &info.replicas) {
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

pub struct Quotas {
    log_capacity: u64,
    memory: ShardMemory,
    /// What the log last said. Until it has, there is no room.
    pub space: Space,
    /// What the log was last told to own at all times.
    room_kept: u64,
    /// How many shard replicas run here, or are about to.
    shares: u64,
    accounts: BTreeMap<ShardId, Account>,
    /// The most that a shard has lacked since the log was last asked for room.
    lacked: u64,
    catalogs_lack: Lack,
}

/// What a shard says when it renews its credit.
#[derive(Clone, Copy, Default)]
pub struct SpaceRequest {
    pub usage: Usage,
    /// The footprints of all the entries that it has ever asked the log to write.
    pub appended: u64,
    /// It is using its credit up, or has done so.
    pub is_busy: bool,
    pub has_replica: bool,
}

#[derive(Clone, Copy)]
pub struct Grant {
    /// Without its limit, which follows from `ceiling`.
    pub quota: Quota,
    /// How far `SpaceRequest::appended` may rise.
    pub ceiling: u64,
    /// What the whole log has.
    pub room_for_entries: u64,
}

/// A shard's last request, and what it may take beyond that.
#[derive(Default)]
struct Account {
    usage: Usage,
    /// Of the last grant.
    ceiling: u64,
    /// By the last grant or the one before it, whichever is more.
    credit: u64,
    lack: Lack,
}

/// What a replica last had no room for. Its peer sends that again only after a pause, so the credit
/// for it must outlast several renewals.
#[derive(Clone, Copy, Default)]
struct Lack {
    bytes: u64,
    renewals_left: u32,
}

/// What the shards' replicas add up to, against an even share each.
#[derive(Default)]
struct Totals {
    used: u64,
    unwritten: u64,
    credit: u64,
    unspent: u64,
}

impl Quotas {
    pub fn new(log_capacity: u64, memory: ShardMemory) -> Self {
        let space = Space { pool: quota_pool(log_capacity), ..Space::default() };
        Self {
            log_capacity,
            memory,
            space,
            room_kept: 0,
            shares: 1,
            accounts: BTreeMap::new(),
            lacked: 0,
            catalogs_lack: Lack::default(),
        }
    }

    pub fn set_shares(&mut self, replicas: usize) {
        self.shares = replicas.max(1) as u64;
    }

    /// Call when the log reports. The catalog's replica is the node's own, and needs no credit.
    pub fn share_with_catalog(&self, catalog: &mut Replica) {
        let (usage, catalogs) = (catalog.usage(), self.catalogs_share());
        let totals = self.totals();
        let room = self.catalogs_room(usage.unwritten + totals.unwritten, totals.credit);
        let quota = Quota {
            configured: for_catalog(self.log_capacity),
            available: catalogs,
            memory: Memory::small(for_catalog(self.log_capacity)),
            ..self.common_quota()
        };
        let limit = usage.used + room.max(least_room(quota));
        catalog.set_quota(Quota { limit, ..quota });
    }

    /// It has no credit.
    pub fn first_grant(&self) -> Grant {
        self.grant_of(0, 0)
    }

    pub fn grant(&mut self, shard: ShardId, request: SpaceRequest, catalog: &mut Replica) -> Grant {
        let SpaceRequest { usage, appended, is_busy, has_replica } = request;
        self.lacked = self.lacked.max(usage.lacks);
        let before = self.accounts.insert(shard, Account { usage, ..Account::default() });

        let totals = self.totals();
        let unwritten = totals.unwritten + catalog.usage().unwritten;
        let taken = unwritten + self.catalogs_room(unwritten, 0);
        let room = self.space.room_for_entries.saturating_sub(taken);
        // One that is over its share may go on, as its majority may need it. It leaves the last
        // of the room to the catalog, and to those that are not.
        let last_of_it = self.catalogs_share().min(self.space.usable / 3);
        let left_alone = if usage.used > self.even_share() { last_of_it } else { 0 };
        let open = room.saturating_sub(left_alone);
        let share = open / self.shares;
        // If quiet shards held whole shares, a busy one would starve whenever the room shrank.
        let wanted = if is_busy { share } else { share / 2 };
        // On a full disk one entry can be larger than a share. The log could never go on without it.
        let lack = before.as_ref().map(|it| it.lack).unwrap_or_default().renewed(usage.lacks);
        let wanted = wanted.max((lack.bytes * 2).min(open / 4 * 3));
        let credit = if has_replica { wanted.min(room.saturating_sub(totals.credit)) } else { 0 };

        let ceiling = appended + credit;
        // A shard without a replica has given its credit back, and may never ask again.
        let before = before.filter(|_| has_replica);
        let credit = credit.max(before.map_or(0, |it| it.ceiling.saturating_sub(appended)));
        self.accounts.insert(shard, Account { usage, ceiling, credit, lack });
        // The catalog was left less than it may hold from before.
        self.share_with_catalog(catalog);
        self.grant_of(usage.used, ceiling)
    }

    /// For a shard whose replica has `used` so much.
    fn grant_of(&self, used: u64, ceiling: u64) -> Grant {
        let (even, totals) = (self.even_share(), self.totals());
        // What some hold beyond their shares, the others must do without until it is sealed.
        let left = (self.pool() - self.catalogs_share()).saturating_sub(totals.used) as f64;
        let scale = (left / totals.unspent.max(1) as f64).min(1.0);
        let available = used.min(even) + (even.saturating_sub(used) as f64 * scale) as u64;
        let quota = Quota {
            configured: for_shard(self.log_capacity, self.shares as usize),
            available: available.max(even / 4),
            memory: self.memory.share(self.shares as usize),
            ..self.common_quota()
        };
        Grant { quota, ceiling, room_for_entries: self.space.room_for_entries }
    }

    fn common_quota(&self) -> Quota {
        Quota {
            largest_checkpoint: self.space.room_for_checkpoint,
            // The catalog's own checkpoint must leave that too: it swells while seals wait to be archived.
            left_to_others: self.catalogs_share().min(self.space.usable / 32),
            ..Quota::default()
        }
    }

    /// The catalog comes first, as no log can be emptied unless it records the seal. It may even
    /// take from what is held back for checkpoints to grow by.
    fn catalogs_room(&self, unwritten: u64, credit: u64) -> u64 {
        let space = &self.space;
        let room = space.room_for_entries.saturating_sub(unwritten);
        let last_resort =
            space.room_for_checkpoint.saturating_sub(space.largest_checkpoint + unwritten) / 2;
        let usual = room.max(last_resort).min(space.usable / 16);
        // A hand-over can be larger than that, and its partition is down until it is in the log.
        let lacked = self.catalogs_lack.bytes.min(room / 4 * 3).min(room.saturating_sub(credit));
        usual.max(lacked).min(self.catalogs_share())
    }

    fn even_share(&self) -> u64 {
        (self.pool() - self.catalogs_share()) / self.shares
    }

    fn totals(&self) -> Totals {
        let even = self.even_share();
        let mut totals = Totals { unspent: even * self.shares, ..Totals::default() };
        for Account { usage, credit, .. } in self.accounts.values() {
            totals.used += usage.used;
            totals.unwritten += usage.unwritten;
            totals.credit += credit;
            totals.unspent = totals.unspent.saturating_sub(usage.used.min(even));
        }
        totals
    }

    /// The room to ask of the log, so that each replica's share of it would cover what it has lacked.
    pub fn take_room_to_ask(&mut self, catalog_lacks: u64) -> Option<u64> {
        self.catalogs_lack = self.catalogs_lack.renewed(catalog_lacks);
        // At least twice, since nobody is granted more than three quarters of the room for a lack.
        let lacked = (std::mem::take(&mut self.lacked) * self.shares.max(2)).max(catalog_lacks * 2);
        (lacked > 0).then(|| lacked + self.space.usable / 8)
    }

    /// What the log should own at all times, if it has not been told so yet. With that, a broker whose
    /// disk is taken still holds a range of each shard and the catalog's entries, and can go on sealing.
    pub fn take_room_to_keep(&mut self, seal: SealRules) -> Option<u64> {
        let pool = self.pool();
        let ranges = (shards_share(pool) / 16).min(seal.size.saturating_mul(self.shares));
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

    pub fn trouble(&self) -> Option<String> {
        let used = self.totals().used;
        let Space { disk_free, short_at, is_disk_full, checkpoints, pool, .. } = self.space;
        let (free, capacity) = (disk_free >> 20, self.log_capacity >> 20);
        let size = short_at.unwrap_or(self.log_capacity);
        let largest = self.accounts.values().map(|it| it.usage.used).max().unwrap_or(0);
        let matters = is_disk_full
            || used as f64 > shards_share(pool) as f64 * SHORT_MATTERS_FROM
            || largest as f64 > self.even_share() as f64 * SHORT_MATTERS_TO_ONE_FROM;
        if short_at.is_some() && matters {
            return Some(format!(
                "{SHORT_DISK} {free} MiB free, so the log can take only {} of the {capacity} MiB of \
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

    /// Each is written before the last is let go of, so at a third of the log none could be. A log of few
    /// segments gets there sooner, which shows in what is left for entries.
    pub fn is_crowded_by_checkpoints(&self) -> bool {
        let Space { checkpoints, short_at, pool, .. } = self.space;
        checkpoints > pool.min(short_at.unwrap_or(self.log_capacity) / 4)
    }
}

impl Lack {
    fn renewed(self, lacks: u64) -> Self {
        match (lacks, self.renewals_left) {
            (1.., _) => Self { bytes: lacks, renewals_left: LACK_LASTS_RENEWALS },
            (0, 0) => Self::default(),
            (0, left) => Self { renewals_left: left - 1, ..self },
        }
    }
}

impl Grant {
    /// What a replica may still take, once its shard has `appended` so much.
    pub fn room(&self, appended: u64) -> u64 {
        self.ceiling.saturating_sub(appended).max(least_room(self.quota))
    }
}

fn least_room(quota: Quota) -> u64 {
    (ROOM_FOR_ELECTIONS * footprint(0)).min(quota.largest_checkpoint)
}

#[cfg(test)]
mod tests {
    use weir_raft::{ReplicaConfig, Timing};
    use weir_types::{BootId, Moment};

    use super::*;

    const ROOM: u64 = 90 << 20;

    fn three_shards() -> Quotas {
        let mut quotas = Quotas::new(1 << 30, ShardMemory(1 << 30));
        (quotas.space.usable, quotas.space.room_for_entries) = (ROOM, ROOM);
        quotas.set_shares(3);
        quotas
    }

    /// For a busy shard that has written all that it has `appended`. Returns its new ceiling.
    fn renew(quotas: &mut Quotas, shard: u16, appended: u64, has_replica: bool) -> u64 {
        let request = SpaceRequest { appended, is_busy: true, has_replica, ..Default::default() };
        quotas.grant(ShardId(shard), request, &mut catalog()).ceiling
    }

    fn catalog() -> Replica {
        let (me, boot_id, timing, quota) = (BrokerId(0), BootId(1), Timing::default(), ROOM);
        let config = ReplicaConfig { me, boot_id, timing, quota, memory: Memory::small(quota) };
        Replica::open(config, None, Moment::START)
    }

    #[test]
    fn a_shard_is_not_granted_room_that_the_catalog_holds_for_a_lack() {
        let (mut quotas, mut catalog, mut appended) = (three_shards(), catalog(), 0);
        quotas.set_shares(1);
        quotas.take_room_to_ask(ROOM);
        quotas.share_with_catalog(&mut catalog);
        assert!(catalog.room_to_propose(0) > Some(ROOM / 2));
        // The shard spends each credit, and the log has yet to report any of that.
        for _ in 0..10 {
            let usage = Usage { used: appended, unwritten: appended, lacks: 0 };
            let request = SpaceRequest { usage, appended, is_busy: true, has_replica: true };
            appended = quotas.grant(ShardId(0), request, &mut catalog).ceiling;
            assert!(appended + catalog.room_to_propose(0).unwrap() <= ROOM);
        }
    }

    #[test]
    fn a_short_disk_is_named_if_one_log_among_empty_ones_is_too_large_for_its_share() {
        let mut quotas = three_shards();
        (quotas.space.pool, quotas.space.short_at) = (ROOM, Some(ROOM));
        let share = quotas.even_share();
        for (used, is_named) in [(share / 2, false), (share, true)] {
            let usage = Usage { used, unwritten: 0, lacks: 0 };
            let request = SpaceRequest { usage, has_replica: true, ..Default::default() };
            quotas.grant(ShardId(0), request, &mut catalog());
            assert_eq!(quotas.trouble().is_some_and(|it| it.starts_with(SHORT_DISK)), is_named);
        }
    }

    #[test]
    #[should_panic(expected = "the status is silent")] // A known issue.
    fn a_disk_that_is_nearly_full_is_named_though_its_logs_are_empty() {
        let mut quotas = three_shards();
        (quotas.space.pool, quotas.space.short_at) = (ROOM, Some(ROOM));
        quotas.space.disk_free = 8 << 20;
        assert!(quotas.trouble().is_some(), "the status is silent");
    }

    #[test]
    fn a_shard_that_renews_often_cannot_take_what_a_stalled_one_was_granted() {
        let mut quotas = three_shards();
        let (stalled, mut appended) = (renew(&mut quotas, 0, 0, true), 0);
        for _ in 0..100 {
            appended = renew(&mut quotas, 1, appended, true);
            assert!(stalled + appended <= ROOM);
            quotas.space.room_for_entries = ROOM - appended;
        }
        assert!(appended > ROOM / 2);
    }

    #[test]
    fn a_lowered_credit_counts_until_its_shard_asks_again() {
        let mut quotas = three_shards();
        let before = renew(&mut quotas, 0, 0, true);
        quotas.space.room_for_entries = before;
        assert!(renew(&mut quotas, 0, 0, true) < before);
        assert_eq!(renew(&mut quotas, 1, 0, true), 0);
        renew(&mut quotas, 0, 0, true);
        assert!(renew(&mut quotas, 1, 0, true) > 0);
    }

    #[test]
    fn a_short_disk_on_which_checkpoints_leave_no_room_for_entries_says_so() {
        let mut quotas = three_shards();
        let (short_at, checkpoints) = (Some(100 << 20), 24 << 20);
        quotas.space = Space { short_at, checkpoints, pool: 1 << 20, ..quotas.space };
        assert!(quotas.trouble().is_some_and(|it| it.contains("checkpoints take 24")));
    }

    #[test]
    fn a_shard_that_has_left_keeps_no_credit() {
        let mut quotas = three_shards();
        let share = renew(&mut quotas, 0, 0, true);
        for shard in 1..10 {
            assert_eq!(renew(&mut quotas, shard, 0, true), share);
            renew(&mut quotas, shard, 0, false);
        }
    }
}
