//! Keeps this broker's replica of a shard in step with where the catalog wants it, and its leadership
//! with who is fit to lead.
//!
//! Invariant (P9): a replica starts with an empty log and a vote only if the catalog has
//! granted this very seed, which it does once for each broker (`seeds`). Any other empty replica may
//! have voted in a boot that its disk has forgotten, so it starts mute and rejoins.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::{Catalog, Outcome, Rejection, ShardInfo};
use weir_log::{Membership, Recovered};
use weir_machine::duties::{CatalogContact, Duty, Hindrance, Stopping};
use weir_machine::interface::traffic::Strain;
use weir_machine::links::Links;
use weir_machine::{AccessRules, BucketStanding, Holding, Refusal, quotas};
use weir_raft::{Quota, Replica, ReplicaConfig, TransferReason};
use weir_types::{BootId, BrokerId, Incarnation, LogId, ShardId};

use super::hand_backs::{HandBacks, LEAD_AT_LEAST};
use super::replica::ShardReplica;
use super::seeds::{Claim, Seeds};
use super::tombstones::Tombstones;
use super::turn::Turn;

/// Brokers that start together become ready within this of each other.
const BECOMES_READY_WITHIN: Duration = Duration::from_millis(500);

pub(super) struct Placement {
    id: ShardId,
    pub replica: Option<ShardReplica>,
    pub seeds: Seeds,
    pub has_started_a_replica: bool,
    tombstones: Tombstones,
    replicas_started: u64,
    hand_backs: HandBacks,
}

impl Placement {
    /// Starts the replica that the disk holds, if it holds one.
    pub fn open(turn: &mut Turn, id: ShardId, recovered: BTreeMap<LogId, Recovered>) -> Self {
        let (replica, seeds, has_started_a_replica, tombstones, replicas_started, hand_backs) =
            Default::default();
        let mut this = Self {
            id,
            replica,
            seeds,
            has_started_a_replica,
            tombstones,
            replicas_started,
            hand_backs,
        };
        for (log, recovered) in recovered {
            let LogId::Shard(_, incarnation) = log else { unreachable!("it is the shard's") };
            if let Some(earlier) = this.replica.take() {
                turn.out.remove(earlier.log());
            }
            let Some(recovered) = this.tombstones.keep_if_one(log, recovered) else { continue };
            if let Some(recovered) = this.seeds.keep_if_seed(log, incarnation, recovered) {
                this.start(turn, incarnation, |c| Replica::open(c, Some(recovered), turn.now));
            }
        }
        this
    }

    pub fn replica_of(&mut self, log: LogId) -> Option<&mut ShardReplica> {
        self.replica.as_mut().filter(|replica| replica.log() == log)
    }

    /// It has a replica, or is seeding one.
    pub fn is_active(&self, turn: &Turn) -> bool {
        let is_unseeded = |info: &ShardInfo| info.unseeded.contains(&turn.config.me);
        self.replica.is_some() || turn.catalog.shards().get(&self.id).is_some_and(is_unseeded)
    }

    pub fn follow_the_view(&mut self, turn: &mut Turn) {
        if turn.view.own.fitness.disk.has_caught_up()
            && let Some(info) = turn.catalog.shards().get(&self.id)
        {
            self.reconcile(turn, info);
        }
        self.hand_backs.forget_unless(|broker| turn.view.is_ready(broker));
        if let Some(replica) = &mut self.replica {
            replica.raft.silence(turn.view.own.silences(replica.log()));
            turn.view.health.inform(replica.log(), &mut replica.raft);
            transfer_leadership_if_unfit(turn, replica);
        }
    }

    /// Starts the replica with a vote, if the catalog has granted it its seed.
    pub fn seed_claimed(
        &mut self,
        turn: &mut Turn,
        log: LogId,
        outcome: Result<Result<Outcome, Rejection>, Refusal>,
    ) {
        let claim = match outcome {
            Ok(Ok(_)) => Claim::Granted,
            Ok(Err(_)) => Claim::Rejected,
            Err(_) => Claim::FateUnknown,
        };
        let is_this_log = |info: &&ShardInfo| LogId::Shard(self.id, info.incarnation) == log;
        let info = turn.catalog.shards().get(&self.id).filter(is_this_log);
        let (Claim::Granted, Some(info)) = (claim, info) else {
            return self.seeds.not_granted(turn.now, log, claim);
        };
        self.start_granted(turn, log, info);
    }

    fn start_granted(&mut self, turn: &mut Turn, log: LogId, info: &ShardInfo) {
        let Some(seed) = self.seeds.take_granted(log, turn) else { return };
        // The host's offer may still be on its way.
        let first = match turn.view.own.has_hosts {
            true => turn.view.host(self.id),
            false => info.replicas.first().copied(),
        };
        let replica =
            self.start(turn, info.incarnation, |c| Replica::open(c, Some(seed), turn.now));
        if first == Some(turn.config.me) {
            replica.raft.campaign();
        }
    }

    /// The preferred leader, if this broker has stood in for it long enough, and it is ready.
    pub fn due_preferred_leader(&self, turn: &Turn) -> Option<BrokerId> {
        let replica =
            self.replica.as_ref().filter(|_| turn.view.own.fitness.disk.has_caught_up())?;
        turn.catalog.shards().get(&self.id).filter(|it| it.incarnation == replica.incarnation)?;
        let is_urgent = turn.view.own.spreading.contains(&self.id);
        let since = replica.leading_since()?;
        // It would leave a replica without entries, and might have to hand the lead on again.
        let (links, replicas) = (Links(&turn.view.brokers), turn.view.replicas(self.id));
        let me = turn.config.me;
        turn.view.preferred_leaders(self.id).take_while(|&it| it != me).find(|&it| {
            let is_due = self.hand_backs.is_due(turn.now, since, it)
                && !turn.view.own.returning.contains(&it);
            (is_urgent || is_due)
                && would_keep_the_lead(turn, replica, it)
                && !links.is_better_connected(me, it, replicas)
        })
    }

    pub fn transfer_to_preferred(&mut self, turn: &Turn) {
        if let (Some(preferred), Some(replica)) =
            (self.due_preferred_leader(turn), &mut self.replica)
            && let Some(since) = replica.leading_since()
        {
            self.hand_backs.note(turn.now, since, preferred);
            replica.raft.transfer_leadership(Some(preferred), TransferReason::Preferred);
        }
    }

    pub fn troubles(&self) -> Vec<String> {
        let replica = self.replica.as_ref();
        let own = replica.and_then(|it| Some(format!("shard {}: {}", self.id, it.trouble()?)));
        let groups = replica.and_then(ShardReplica::trouble_with_groups);
        own.into_iter().chain(self.seeds.troubles()).chain(groups).collect()
    }

    /// Call only with a catalog that has caught up.
    fn reconcile(&mut self, turn: &mut Turn, info: &ShardInfo) {
        // A revival that is lost with the catalog is done again, from the old log and to another seed.
        // So is the adding of a shard.
        if !turn.catalog.is_incarnation_archived(self.id) {
            return;
        }
        self.seeds.drop_replaced(turn.catalog, turn.out);
        self.tombstones.drop_replaced(turn.catalog, turn.out);
        if let Some(replica) = self.replica.take_if(|replica| is_dismissed(turn, replica, info)) {
            let (log, dismissed_at) = (replica.log(), replica.raft.dismissed_at());
            replica.close(turn);
            self.tombstones.bury(log, dismissed_at, turn.out);
        }
        let log = LogId::Shard(self.id, info.incarnation);
        if self.replica.is_none() && info.unseeded.contains(&turn.config.me) {
            self.seeds.advance(turn, log, info, turn.view.own.may_claim_seeds);
        } else if self.replica.is_none() && self.seeds.is_granted(log, info, turn.config.me) {
            self.start_granted(turn, log, info);
        } else if self.replica.is_none() && !self.seeds.is_claiming(log) {
            self.start_mute_if_needed(turn, log, info);
        }
        if let Some(ShardReplica { raft, .. }) = self.replica_of(log) {
            let voters = info.replicas.iter().copied().collect();
            raft.set_contacts(turn.catalog.brokers().keys().copied().collect());
            raft.set_configured_quotas(quotas::for_shard_by_broker(turn.catalog));
            let wanted = Membership { voters, ..Membership::default() };
            weir_machine::voters::steer(raft, turn.config.me, wanted, turn.catalog);
            raft.doubt_being_alone(may_have_grown_unrecorded(turn, log));
            raft.set_stood_in_for(stood_in_for(turn, info));
        }
    }

    /// For a shard that has no replica here, and no seed left for this broker to claim.
    fn start_mute_if_needed(&mut self, turn: &mut Turn, log: LogId, info: &ShardInfo) {
        let seed = self.seeds.take_claimed(turn, log, info);
        let is_needed =
            seed.is_some() || info.replicas.contains(&turn.config.me) || is_awaited(turn, log);
        if !is_needed {
            return;
        }
        let tombstone = self.tombstones.take(log);
        self.start(turn, info.incarnation, |config| match (seed, tombstone) {
            (None, Some(dismissed_at)) => Replica::after_dismissal(config, dismissed_at, turn.now),
            (seed, _) => Replica::open(config, seed, turn.now),
        });
    }

    fn start(
        &mut self,
        turn: &Turn,
        incarnation: Incarnation,
        raft: impl FnOnce(ReplicaConfig) -> Replica,
    ) -> &mut ShardReplica {
        // A replica that is removed and later started again must not be taken for its former self.
        // The boot id also seeds its timeouts, which should differ from the other shards'.
        self.replicas_started += 1;
        let own = u64::from(self.id.0) << 48 | self.replicas_started << 32;
        let boot_id = BootId(turn.config.boot_id.0.wrapping_add(own));
        let Quota { configured, memory, .. } = turn.grant.quota;
        let mut raft = raft(ReplicaConfig { memory, ..turn.config.replica(boot_id, configured) });
        raft.limit_room(turn.grant.room(turn.out.appended_bytes));
        // Until a current catalog has said who else should have the log.
        raft.doubt_being_alone(true);
        raft.silence(turn.view.own.silences(LogId::Shard(self.id, incarnation)));
        self.has_started_a_replica = true;
        self.replica.insert(ShardReplica::new(self.id, incarnation, raft))
    }
}

/// A revived catalog may have lost the command that gave the log more voters. So a sole voter without a
/// proof must hear from each other broker that it knows of no such voter. A log that began after
/// the revival does not wait for the brokers that were lost in it.
fn may_have_grown_unrecorded(turn: &Turn, log: LogId) -> bool {
    let me = turn.config.me;
    let names_others = |it: &Holding| it.remains.voters.iter().any(|&voter| voter != me);
    let may_know_better = |broker: &BrokerId| {
        let report = turn.view.brokers.get(broker);
        *broker != me && report.is_none_or(|it| it.holdings.get(&log).is_some_and(names_others))
    };
    matches!(log, LogId::Shard(id, _) if turn.catalog.is_revived_since_start_of(id))
        && turn.catalog.brokers().keys().any(may_know_better)
}

/// Whether the catalog has started a later incarnation of the log's shard.
pub(super) fn is_replaced(catalog: &Catalog, log: &LogId) -> bool {
    let LogId::Shard(id, ours) = *log else { return false };
    catalog.shards().get(&id).is_some_and(|info| info.incarnation > ours)
}

/// A broker that is stopping, cannot answer clients, or cannot seal should lead no shard.
fn transfer_leadership_if_unfit(turn: &Turn, replica: &mut ShardReplica) {
    let own = &turn.view.own.fitness;
    let (may_lead, lacks_bucket) = (own.may(Duty::Lead), own.has(Hindrance::AloneLacksBucket));
    replica.raft.avoid_leading(lacks_bucket || own.has(Hindrance::AloneLacksCatalog));
    if lacks_bucket {
        replica.raft.transfer_leadership(None, TransferReason::WrongBucket);
    }
    if own.stopping != Stopping::No {
        replica.raft.leave();
    }
    let is_leaving = may_lead == Err(Hindrance::Stopping);
    if !replica.raft.takes_proposals() {
        return;
    }
    if let Err(Hindrance::Stopping | Hindrance::Disk(_)) = may_lead {
        let why = if is_leaving { TransferReason::Stopping } else { TransferReason::Unfit };
        // The preferred leader comes first, since any other would soon have to transfer it again.
        if let Some(preferred) = ready_preferred_leader(turn, replica) {
            replica.raft.transfer_leadership(Some(preferred), why);
        }
        // This does nothing if the leadership transfer above has begun.
        if is_leaving {
            replica.raft.transfer_leadership(None, why);
        } else if let Some(voter) = ready_stand_in(turn, replica) {
            replica.raft.transfer_leadership(Some(voter), why);
        }
    } else if turn.view.health.limps_in(replica.log(), turn.config.me) {
        // Raft would choose a voter by itself, and might give it all three of their shards.
        if let Some(preferred) = ready_preferred_leader(turn, replica) {
            replica.raft.transfer_leadership(Some(preferred), TransferReason::Limping);
        }
    } else if may_lead == Err(Hindrance::AloneLacksCatalog) {
        // When the fault is at the catalog's end, each broker in turn seems to be the one.
        if replica.leading_since().is_none_or(|since| turn.now - since >= LEAD_AT_LEAST) {
            transfer_to_better_connected(turn, &mut replica.raft);
        }
    } else if own.catalog == CatalogContact::Lost {
        transfer_to_better_informed(turn, replica);
    } else if let Some(voter) = feeder_of_a_newcomer(turn, replica) {
        replica.raft.transfer_leadership(Some(voter), TransferReason::CutLink);
    }
}

/// Only the leader feeds a new replica. So if it has long been cut off from one, a voter that reaches
/// that one, and every other that it does, should lead.
fn feeder_of_a_newcomer(turn: &Turn, replica: &ShardReplica) -> Option<BrokerId> {
    let (links, wanted) = (Links(&turn.view.brokers), turn.view.replicas(replica.id));
    let is_new = |it| wanted.contains(it) && !replica.raft.membership().voters.contains(it);
    let &newcomer = turn.view.own.cut_from.iter().find(|&it| is_new(it))?;
    replica.leading_since().filter(|&since| turn.now - since >= LEAD_AT_LEAST)?;
    wanted.iter().copied().find(|&voter| {
        links.reaches(voter, newcomer)
            && links.is_better_connected(voter, turn.config.me, wanted)
            && would_keep_the_lead(turn, replica, voter)
    })
}

/// While the catalog is down for all. A leader whose copy is older than its own log could serve no
/// group, and one that lacks some users or ACLs lets nobody log in.
fn transfer_to_better_informed(turn: &Turn, replica: &mut ShardReplica) {
    let (own, view) = (turn.catalog.version(), turn.view);
    let lacks_rules = matches!(view.access_rules(), AccessRules::ReplacedBy(_));
    if own < replica.shard().adopted() || lacks_rules {
        // One whose disk is short, full or slow would hand the lead straight back.
        let is_better = |&voter: &BrokerId| {
            view.is_ready(voter)
                && view.catalog_version(voter) > own
                && replica.raft.is_fit_to_lead(voter, turn.now)
                && !replica.raft.has_a_shorter_disk(voter)
        };
        let better = replica.raft.in_sync(turn.now).into_iter().filter(is_better);
        if let Some(voter) = better.max_by_key(|&it| view.catalog_version(it)) {
            replica.raft.transfer_leadership(Some(voter), TransferReason::Unfit);
        }
    }
}

/// For a broker that is out of touch with the catalog. Here the log would fill for good, so even
/// a voter with a short disk is better. It cannot hand back, since this broker avoids leading.
fn transfer_to_better_connected(turn: &Turn, raft: &mut Replica) {
    let (me, view) = (turn.config.me, turn.view);
    let is_better = |&voter: &BrokerId| {
        // Under overload the catalog's entries wait in the same queues as the shards', so each
        // broker in turn seems out of touch.
        let is_overload = view.strain(me).min(view.strain(voter)) > Strain::Coping;
        voter != me && view.is_ready(voter) && view.reaches_catalog(voter) && !is_overload
    };
    let better = raft.in_sync(turn.now).into_iter().filter(is_better);
    if let Some(voter) = better.max_by_key(|&it| raft.is_fit_to_lead(it, turn.now)) {
        raft.transfer_leadership(Some(voter), TransferReason::Unfit);
        // One that has lost the bucket avoids leading, but can pass the lead on across a lasting cut.
        let has_lost_the_bucket = view.bucket_standing(voter) == BucketStanding::Confirmed
            && view.brokers.get(&voter).is_some_and(|it| !it.bucket.is_in_reach);
        let mut beyond_a_cut = view.own.cut_from.intersection(&raft.membership().voters);
        if has_lost_the_bucket && beyond_a_cut.any(|&it| Links(&view.brokers).reaches(voter, it)) {
            raft.transfer_leadership_through(voter, TransferReason::Unfit);
        }
    }
}

/// Another broker that should lead the shard, and could do so now.
fn ready_preferred_leader(turn: &Turn, replica: &ShardReplica) -> Option<BrokerId> {
    turn.view.preferred_leaders(replica.id).find(|&it| would_keep_the_lead(turn, replica, it))
}

/// Another voter that could lead now, and has no reason to give that up again.
fn would_keep_the_lead(turn: &Turn, replica: &ShardReplica, voter: BrokerId) -> bool {
    let (me, view) = (turn.config.me, turn.view);
    let is_as_informed = view.catalog_version(voter) >= turn.catalog.version();
    // Behind a host's full link one follower is always some way behind, until the transfer relieves it.
    let is_near_enough =
        view.own.spreading.contains(&replica.id) && replica.raft.in_sync(turn.now).contains(&voter);
    voter != me
        && view.is_ready(voter)
        && view.health.is_fit_to_lead(voter)
        && (view.reaches_catalog(voter) || (!view.reaches_catalog(me) && is_as_informed))
        && view.bucket_standing(voter) != BucketStanding::Checking
        && (is_near_enough || replica.raft.is_fit_to_lead(voter, turn.now))
        && !replica.raft.has_a_shorter_disk(voter)
}

/// The preferred leaders of the shards that this broker leads, but for this shard's.
fn stood_in_for(turn: &Turn, this: &ShardInfo) -> BTreeSet<BrokerId> {
    let me = Some(turn.config.me);
    let is_led_here =
        |id| turn.view.leader(id).map(|it| it.broker) == me && turn.view.host(id) != me;
    let led = turn.catalog.shards().iter().filter(|&(&id, _)| is_led_here(id));
    let preferred = led.filter_map(|(_, info)| info.replicas.first());
    preferred.filter(|&it| Some(it) != this.replicas.first()).copied().collect()
}

/// A voter that can answer clients, for a leader that cannot. When all brokers have just started,
/// the lead would otherwise go round among them as fast as they can vote.
fn ready_stand_in(turn: &Turn, replica: &ShardReplica) -> Option<BrokerId> {
    replica.leading_since().filter(|&since| turn.now - since >= BECOMES_READY_WITHIN)?;
    let is_ready = |&voter: &BrokerId| {
        turn.view.is_ready(voter) && replica.raft.is_fit_to_lead(voter, turn.now)
    };
    replica.raft.in_sync(turn.now).into_iter().find(is_ready)
}

/// A broker that lost its disk while a shard was moving away from it may still be a voter there.
/// Without a leader to remove it, no mute replica can rejoin until it has said that it has nothing,
/// and an election may need its vote.
fn is_awaited(turn: &Turn, log: LogId) -> bool {
    turn.view.leader_of(log).is_none() && turn.view.own.awaited_in.contains(&log)
}

/// A log is dropped only if the catalog has replaced it, or if both the catalog and the shard's
/// leader say that this broker is no longer a member. A broker heartbeat alone may be old, or tell
/// of a removal that never commits.
fn is_dismissed(turn: &Turn, replica: &ShardReplica, info: &ShardInfo) -> bool {
    let me = turn.config.me;
    let report = turn.view.logs.get(&replica.log()).filter(|report| report.leader.is_some());
    let ruled_in = replica.raft.dismissed_at().term;
    let leader_agrees =
        report.is_some_and(|report| report.term >= ruled_in && !report.members.contains(&me));
    let is_removed = replica.raft.is_dismissed() && leader_agrees && !info.replicas.contains(&me);
    replica.incarnation < info.incarnation
        || (replica.incarnation == info.incarnation && is_removed)
}
