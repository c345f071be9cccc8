//! The node's side of this broker's shards: it starts their machines, and answers what they ask.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_log::Recovered;
use weir_machine::duties::{BucketContact, CatalogContact, Fitness};
use weir_machine::interface::shard_status::ReplicaStatus;
use weir_machine::interface::shard_status::ShardStatus;
use weir_machine::interface::view::OwnState;
use weir_shard_machine::ShardMachine;
use weir_types::{LogId, Moment, ShardId};

use super::Node;
use crate::{BucketStanding, Machine, ShardEvent, ShardNews, View};

/// Each new leader reads a range back from its disk, so shards are handed back one at a time.
const BETWEEN_LEADERSHIP_TRANSFERS: Duration = Duration::from_secs(1);

impl Node {
    /// One for each shard that the disk has a log of. The node has their first status at once, so
    /// that it never tells the operator that this disk holds nothing.
    pub(super) fn start_recovered_shards(&mut self, now: Moment, logs: BTreeMap<LogId, Recovered>) {
        let mut shards = BTreeMap::<ShardId, BTreeMap<_, _>>::new();
        for (log, recovered) in logs {
            let LogId::Shard(id, _) = log else { unreachable!("the catalog's was taken out") };
            shards.entry(id).or_default().insert(log, recovered);
        }
        self.quotas.set_shares(shards.len());
        let view = Arc::new(self.view());
        for (id, logs) in shards {
            self.start_shard(now, id, view.clone(), logs);
        }
    }

    /// Call before a view is published, since a router may then send to any shard that is in it.
    pub(super) fn start_new_shards(&mut self, now: Moment, view: &Arc<View>) {
        for &id in view.catalog.shards().keys() {
            if !self.shards.contains_key(&id) {
                self.start_shard(now, id, view.clone(), BTreeMap::new());
            }
        }
    }

    fn start_shard(
        &mut self,
        now: Moment,
        id: ShardId,
        view: Arc<View>,
        logs: BTreeMap<LogId, Recovered>,
    ) {
        let (config, grant) = (self.config.clone(), self.quotas.first_grant());
        let mut shard = ShardMachine::new(now, id, config, view, grant, logs);
        if let Some(claim) = &self.clean_stop {
            shard.handle(now, ShardEvent::ExpectClaim(claim.stop, claim.expected_until));
        }
        self.shards.insert(id, shard.status(now));
        self.out.outbox.new_shards.push((id, Box::new(shard)));
    }

    pub(super) fn hear_from_shard(&mut self, now: Moment, id: ShardId, news: ShardNews) {
        match news {
            ShardNews::Status(status) => {
                self.out.activity.add(status.activity);
                if status.is_news {
                    self.announce_at = now;
                }
                let would_transfer =
                    status.replica.as_ref().is_some_and(|it| it.would_transfer_to_preferred);
                let is_urgent = self.gatherer.spreading.contains(&id);
                if would_transfer && (is_urgent || now >= self.next_leadership_transfer) {
                    self.next_leadership_transfer = now + BETWEEN_LEADERSHIP_TRANSFERS;
                    self.out.tell_shard(id, ShardEvent::TransferToPreferred);
                }
                self.shards.insert(id, *status);
            }
            ShardNews::NeedsSpace(request) => {
                let grant = self.quotas.grant(id, request, &mut self.copy.replica);
                self.out.tell_shard(id, ShardEvent::Grant(grant));
            }
            ShardNews::Propose(command, purpose) => {
                self.copy.proposals.propose(now, *command, purpose)
            }
            ShardNews::Superseded => self.was_superseded(now),
            ShardNews::Version(from, version) => {
                if self.believes_version(from, version) {
                    self.hear_of_version(version);
                }
            }
        }
    }

    pub(super) fn tell_shards(&mut self, event: impl Fn() -> ShardEvent) {
        self.shards.keys().for_each(|&id| self.out.tell_shard(id, event()));
    }

    pub(super) fn shard_replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.shards.values().filter_map(|status| status.replica.as_ref())
    }

    /// The replicas that run here, and those that are about to.
    pub(super) fn count_shares(&mut self) {
        let (me, catalog) = (self.config.me, &self.copy.catalog);
        let shards = catalog.shards();
        let is_here = |&(id, status): &(&ShardId, &ShardStatus)| {
            let info =
                shards.get(id).filter(|_| self.disk.has_caught_up() && !catalog.awaits_bucket(*id));
            status.replica.is_some()
                || info.is_some_and(|it| it.replicas.contains(&me) || it.unseeded.contains(&me))
        };
        self.quotas.set_shares(self.shards.iter().filter(is_here).count());
    }

    /// If all brokers lack the bucket or the catalog they go on leading, or nobody could read what is
    /// unsealed. So it matters whether this one is alone in that.
    pub(super) fn fitness(&self, now: Moment) -> Fitness {
        let reports = || self.peer_table.brokers.values();
        let (check, contact) = (&self.bucket_check, &self.copy.contact);
        Fitness {
            disk: self.disk,
            is_retired: self.is_retired(),
            stopping: self.stopping,
            catalog: match contact.is_lost(now) {
                true if reports().any(|it| it.reaches_catalog) => CatalogContact::LostAlone,
                true => CatalogContact::Lost,
                false if contact.is_good(now) => CatalogContact::Good,
                false => CatalogContact::Leaderless,
            },
            bucket: BucketContact {
                is_confirmed: check.may_write(&self.peer_table),
                is_mistaken: check.is_mistaken(),
                is_lost_alone: check.stands_aside()
                    || (check.is(BucketStanding::Wrong)
                        && reports().any(|it| it.bucket.standing != BucketStanding::Wrong)),
                is_yet_to_be_reached: check.has_yet_to_reach_it(),
                is_silent: check.is_silent(now),
            },
            is_cluster_restored: self.succeeded_by().is_some(),
            has_heard_of_a_restore: check.has_heard_of_a_restore(&self.peer_table),
            is_catalog_revived: self.is_catalog_revived(),
        }
    }

    pub(super) fn own_state(&self, now: Moment) -> OwnState {
        OwnState {
            version: self.out.version,
            fitness: self.fitness(now),
            may_claim_seeds: self.chores.is_catalog_replicated,
            catalog_voters_on_disk: self.copy.replica.voters_on_disk().clone(),
            awaited_learners: self.awaited_learners(),
            is_isolated: self.is_isolated(),
            has_met_a_single_broker: self.peer_table.has_met_a_single_broker,
            access_rules: self.copy.contact.access_rules(&self.copy.catalog),
            revocations: self.copy.contact.revocations.clone(),
            awaited_in: self.peer_table.logs_that_await(self.config.me),
            given_up: self.given_up(),
            sealed_ends: self.copy.sealed_ends.ends.clone(),
            cut_from: self.peer_table.cuts.lasting(now),
            returning: self.peer_table.returns.returning(now),
            has_hosts: self.gatherer.has_hosts,
            spreading: self.gatherer.spreading.clone(),
        }
    }
}
