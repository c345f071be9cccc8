//! Keeps the shard replicas on this broker in step with where the catalog wants them.
//!
//! Invariant (P9): a replica starts with an empty log and a vote only if the catalog has just
//! granted this very process that shard's seed, which it does once. Any other empty replica may
//! have voted in a boot that its disk has forgotten, so it starts mute and rejoins.

pub(crate) mod seeds;
mod tombstones;

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::{Catalog, ShardInfo};
use weir_log::{Membership, Recovered};
use weir_raft::{Replica, ReplicaConfig, TransferReason};
use weir_types::{BootId, BrokerId, Incarnation, LogId, Moment, ShardId};

use self::seeds::{Claim, Seeds};
use self::tombstones::Tombstones;
use crate::context::Context;
use crate::output::Output;
use crate::shard_replica::ShardReplica;
use crate::{BucketStanding, NodeConfig, quotas};

/// A stand-in leads for this long before it hands back, so that a sick broker cannot cause a flap.
const LEAD_AT_LEAST: Duration = Duration::from_secs(3);
/// Brokers that start together become ready within this of each other.
const BECOMES_READY_WITHIN: Duration = Duration::from_millis(500);
/// Each new leader reads a range back from its disk, so shards are handed back one at a time.
const BETWEEN_LEADERSHIP_TRANSFERS: Duration = Duration::from_secs(1);

pub(crate) type ShardReplicas = BTreeMap<ShardId, ShardReplica>;

#[derive(Default)]
pub(crate) struct ReplicaManager {
    pub replicas: ShardReplicas,
    pub seeds: Seeds,
    tombstones: Tombstones,
    /// How many replicas share the budget: those that run, and those that are about to.
    shares: usize,
    /// What each broker gives a shard replica, as far as the catalog can tell.
    configured_quotas: BTreeMap<BrokerId, u64>,
    replicas_started: u64,
    next_leadership_transfer: Moment,
}

impl ReplicaManager {
    /// Starts the replicas that the disk holds. They need no catalog to rejoin their shards.
    pub fn open(
        now: Moment,
        config: &NodeConfig,
        recovered: BTreeMap<LogId, Recovered>,
        out: &mut Output,
    ) -> Self {
        let mut manager = Self::default();
        for (log, recovered) in recovered {
            let LogId::Shard(id, incarnation) = log else { continue };
            if let Some(earlier) = manager.replicas.remove(&id) {
                out.remove(earlier.log());
            }
            let Some(recovered) = manager.tombstones.keep_if_one(log, recovered) else { continue };
            if let Some(recovered) = manager.seeds.keep_if_seed(log, incarnation, recovered) {
                manager.start(config, id, incarnation, |c| Replica::open(c, Some(recovered), now));
            }
        }
        manager
    }

    pub fn replica_of(&mut self, log: LogId) -> Option<&mut ShardReplica> {
        let LogId::Shard(id, incarnation) = log else { return None };
        self.replicas.get_mut(&id).filter(|replica| replica.incarnation == incarnation)
    }

    /// Call only with a catalog that has caught up. `may_seed` says that it is safely replicated.
    pub fn reconcile(&mut self, cx: &mut Context, may_seed: bool) {
        self.seeds.drop_replaced(cx.catalog, cx.out);
        self.tombstones.drop_replaced(cx.catalog, cx.out);
        self.count_shares(cx);
        self.configured_quotas = quotas::for_shard_by_broker(cx.catalog);
        for (&id, info) in cx.catalog.shards() {
            self.drop_if_dismissed(cx, id, info);
            let log = LogId::Shard(id, info.incarnation);
            if self.replicas.contains_key(&id) {
                self.steer(cx, id, info);
            } else if info.unseeded.contains(&cx.config.me) {
                self.seeds.advance(cx, log, info, may_seed);
            } else if !self.seeds.is_claiming(log) {
                self.start_mute_if_needed(cx, id, info);
            }
        }
    }

    /// A broker that will not answer clients must not keep a shard from them. The preferred leader
    /// comes first, since any other would soon have to transfer leadership again.
    pub fn transfer_all_leadership(&mut self, cx: &Context, why: TransferReason) {
        for replica in self.replicas.values_mut().filter(|replica| replica.raft.takes_proposals()) {
            if let Some(preferred) = ready_preferred_leader(cx, replica) {
                replica.raft.transfer_leadership(Some(preferred), why);
            }
            // This does nothing if the transfer above has begun.
            if why == TransferReason::Stopping {
                replica.raft.transfer_leadership(None, why);
            } else if let Some(voter) = ready_stand_in(cx, replica) {
                replica.raft.transfer_leadership(Some(voter), why);
            }
        }
    }

    /// For a broker that is out of touch with the catalog. Here the log would fill for good, so even
    /// a voter with a short disk is better. It cannot hand back, since this broker avoids leading.
    pub fn transfer_to_better_connected(&mut self, cx: &Context) {
        for replica in self.replicas.values_mut().filter(|replica| replica.raft.takes_proposals()) {
            let is_better = |&voter: &BrokerId| {
                voter != cx.config.me
                    && cx.peer_table.is_ready(voter)
                    && cx.peer_table.reaches_catalog(voter)
            };
            let better = replica.raft.in_sync(cx.now).into_iter().filter(is_better);
            if let Some(voter) = better.max_by_key(|&it| replica.raft.is_fit_to_lead(it, cx.now)) {
                replica.raft.transfer_leadership(Some(voter), TransferReason::Unfit);
            }
        }
    }

    /// The brokers whose answers or votes this one's replicas are waiting for.
    pub fn awaited(&self) -> Vec<(LogId, BrokerId)> {
        let awaited = |replica: &ShardReplica| {
            let log = replica.log();
            replica.raft.awaited().into_iter().map(move |broker| (log, broker))
        };
        self.replicas.values().flat_map(awaited).collect()
    }

    /// Starts the replica with a vote, if the catalog has granted it its seed.
    pub fn claimed(&mut self, cx: &mut Context, log: LogId, claim: Claim) {
        let LogId::Shard(id, incarnation) = log else { return };
        let info = cx.catalog.shards().get(&id).filter(|info| info.incarnation == incarnation);
        let (Claim::Granted, Some(info)) = (claim, info) else {
            return self.seeds.not_granted(cx.now, log, claim);
        };
        let Some(Recovered { checkpoint, .. }) = self.seeds.take(log) else {
            return;
        };
        let replica =
            self.start(cx.config, id, incarnation, |c| Replica::seed(c, checkpoint, cx.now));
        if info.replicas.first() == Some(&cx.config.me) {
            replica.raft.campaign();
        }
    }

    pub fn troubles(&self) -> impl Iterator<Item = String> {
        let trouble =
            |replica: &ShardReplica| Some(format!("shard {}: {}", replica.id, replica.trouble()?));
        let groups = self.replicas.values().filter_map(ShardReplica::trouble_with_groups);
        self.replicas.values().filter_map(trouble).chain(self.seeds.troubles()).chain(groups)
    }

    fn drop_if_dismissed(&mut self, cx: &mut Context, id: ShardId, info: &ShardInfo) {
        if self.replicas.get(&id).is_some_and(|replica| is_dismissed(cx, replica, info)) {
            let replica = self.replicas.remove(&id).expect("just found");
            let (log, dismissed_at) = (replica.log(), replica.raft.dismissed_at());
            replica.close(cx);
            self.tombstones.bury(log, dismissed_at, cx.out);
        }
    }

    /// For a shard that has no replica here, and no seed left for this broker to claim.
    fn start_mute_if_needed(&mut self, cx: &mut Context, id: ShardId, info: &ShardInfo) {
        let log = LogId::Shard(id, info.incarnation);
        let seed = self.seeds.take_claimed(log, cx.out);
        let is_needed =
            seed.is_some() || info.replicas.contains(&cx.config.me) || is_awaited(cx, log);
        if !is_needed {
            return;
        }
        let tombstone = self.tombstones.take(log);
        self.start(cx.config, id, info.incarnation, |config| match (seed, tombstone) {
            (None, Some(dismissed_at)) => Replica::after_dismissal(config, dismissed_at, cx.now),
            (seed, _) => Replica::open(config, seed, cx.now),
        });
        self.steer(cx, id, info);
    }

    /// How many replicas share the log.
    pub fn shares(&self) -> usize {
        self.shares.max(self.replicas.len())
    }

    fn count_shares(&mut self, cx: &Context) {
        let is_here = |&(&id, info): &(&ShardId, &ShardInfo)| {
            self.replicas.contains_key(&id)
                || info.replicas.contains(&cx.config.me)
                || info.unseeded.contains(&cx.config.me)
                || is_awaited(cx, LogId::Shard(id, info.incarnation))
        };
        self.shares = cx.catalog.shards().iter().filter(is_here).count();
    }

    /// Moves the shard's membership and leadership toward what the catalog wants.
    fn steer(&mut self, cx: &Context, id: ShardId, info: &ShardInfo) {
        let Some(replica) =
            self.replicas.get_mut(&id).filter(|h| h.incarnation == info.incarnation)
        else {
            return;
        };
        let voters = info.replicas.iter().copied().collect();
        replica.raft.set_contacts(cx.catalog.brokers().keys().copied().collect());
        replica.raft.set_configured_quotas(self.configured_quotas.clone());
        replica.raft.set_wanted(Membership { voters, ..Membership::default() });

        if replica.leading_since().is_some_and(|since| cx.now - since >= LEAD_AT_LEAST)
            && cx.now >= self.next_leadership_transfer
            && let Some(preferred) = ready_preferred_leader(cx, replica)
        {
            replica.raft.transfer_leadership(Some(preferred), TransferReason::Preferred);
            self.next_leadership_transfer = cx.now + BETWEEN_LEADERSHIP_TRANSFERS;
        }
    }

    fn start(
        &mut self,
        config: &NodeConfig,
        id: ShardId,
        incarnation: Incarnation,
        replica: impl FnOnce(ReplicaConfig) -> Replica,
    ) -> &mut ShardReplica {
        // A replica that is removed and later started again must not be taken for its former self.
        self.replicas_started += 1;
        let boot_id = BootId(config.boot_id.0.wrapping_add(self.replicas_started << 32));
        let quota =
            quotas::for_shard(config.log_capacity, self.shares.max(self.replicas.len() + 1));
        let replica = replica(config.replica(boot_id, quota));
        self.replicas.insert(id, ShardReplica::new(id, incarnation, replica));
        self.replicas.get_mut(&id).expect("just inserted")
    }
}

/// Whether the catalog has started a later incarnation of the log's shard.
pub(crate) fn is_replaced(catalog: &Catalog, log: &LogId) -> bool {
    let LogId::Shard(id, ours) = *log else { return false };
    catalog.shards().get(&id).is_some_and(|info| info.incarnation > ours)
}

/// The broker that the catalog wants to lead the shard, if that is another, and it could do so now.
fn ready_preferred_leader(cx: &Context, replica: &ShardReplica) -> Option<BrokerId> {
    let preferred = *cx.catalog.shards().get(&replica.id)?.replicas.first()?;
    let is_ready = preferred != cx.config.me
        && cx.peer_table.is_ready(preferred)
        && cx.peer_table.health.is_fit_to_lead(preferred)
        && (cx.peer_table.reaches_catalog(preferred)
            || !cx.peer_table.reaches_catalog(cx.config.me))
        && cx.peer_table.bucket_standing(preferred) != BucketStanding::Checking
        && replica.raft.is_fit_to_lead(preferred, cx.now)
        && !replica.raft.has_a_shorter_disk(preferred);
    is_ready.then_some(preferred)
}

/// A voter that can answer clients, for a leader that cannot. When all brokers have just started,
/// the lead would otherwise go round among them as fast as they can vote.
fn ready_stand_in(cx: &Context, replica: &ShardReplica) -> Option<BrokerId> {
    replica.leading_since().filter(|&since| cx.now - since >= BECOMES_READY_WITHIN)?;
    let is_ready = |&voter: &BrokerId| {
        cx.peer_table.is_ready(voter) && replica.raft.is_fit_to_lead(voter, cx.now)
    };
    replica.raft.in_sync(cx.now).into_iter().find(is_ready)
}

/// A broker that lost its disk while a shard was moving away from it may still be a voter there.
/// Without a leader to remove it, no mute replica can rejoin until it has said that it has nothing,
/// and an election may need its vote.
fn is_awaited(cx: &Context, log: LogId) -> bool {
    cx.peer_table.leader(log).is_none() && cx.peer_table.is_awaited(log, cx.config.me)
}

/// A log is dropped only if the catalog has replaced it, or if both the catalog and the shard's
/// leader say that this broker is no longer a member. A broker heartbeat alone may be old, or tell
/// of a removal that never commits.
fn is_dismissed(cx: &Context, replica: &ShardReplica, info: &ShardInfo) -> bool {
    let me = cx.config.me;
    let report = cx.peer_table.logs.get(&replica.log()).filter(|report| report.leader.is_some());
    let ruled_in = replica.raft.dismissed_at().term;
    let leader_agrees =
        report.is_some_and(|report| report.term >= ruled_in && !report.members.contains(&me));
    let is_removed = replica.raft.is_dismissed() && leader_agrees && !info.replicas.contains(&me);
    replica.incarnation < info.incarnation
        || (replica.incarnation == info.incarnation && is_removed)
}
