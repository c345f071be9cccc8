//! What a node does unasked: it registers, follows the catalog's placement, plans and transfers
//! leadership.

use std::time::Duration;

use weir_catalog::Command;
use weir_log::Change;
use weir_raft::TransferReason;
use weir_types::{Incarnation, LogId, Moment};

use super::Node;
use crate::BucketStanding;
use crate::catalog_copy::proposals::Purpose;

/// Deadlines that need no precision are checked this often, and have no timers of their own.
const HOUSEKEEPING_EVERY: Duration = Duration::from_millis(50);
const REGISTER_EVERY: Duration = Duration::from_millis(500);
const FREE_NAMES_EVERY: Duration = Duration::from_millis(100);

impl Node {
    pub(super) fn housekeeping(&mut self, now: Moment) {
        self.housekeeping_at = now + HOUSEKEEPING_EVERY;
        self.peer_table.lose_the_silent(now);
        self.copy.contact.observe(now, self.copy.catalog.version(), &self.peer_table);
        self.claim_clean_stop(now);
        self.register(now);
        self.repeat_lost_upgrade(now);
        self.reserve_producer_ids(now);
        self.free_names(now);
        self.follow_placement(now);
        self.revive(now);
        self.ask_for_room();
        self.plan(now);
        self.bucket_check.poll(now, &self.copy.catalog, &self.peer_table, &mut self.out);
        self.avoid_leading_if_it_cannot_seal(now);
        self.transfer_leadership_if_unfit(now);
        self.scrub(now);
    }

    /// Probes its peers, and passes the verdicts on to its replicas.
    pub(super) fn watch_health(&mut self, now: Moment) {
        if now < self.health.next_wake() && !self.peer_table.has_news {
            return;
        }
        self.health.probe(now, &self.copy.catalog, &self.peer_table, &mut self.out);
        let health = self.health.judge(now, &self.copy.catalog, &self.peer_table);
        self.replicas().for_each(|(log, replica)| replica.set_limping(health.limping_in(log)));
        self.peer_table.has_news |= health != self.peer_table.health;
        self.peer_table.health = health;
    }

    fn scrub(&mut self, now: Moment) {
        let shards = self.replica_manager.replicas.values().map(|replica| replica.log());
        self.scrubber.poll(now, shards.chain([LogId::Catalog]), &mut self.out);
    }

    fn register(&mut self, now: Moment) {
        let (me, info) = (self.config.me, &self.config.info);
        let is_known = self.copy.catalog.brokers().get(&me) == Some(info) || self.is_retired();
        if !is_known && now >= self.register_at {
            self.register_at = now + REGISTER_EVERY;
            let register = Command::Register { broker: me, info: info.clone() };
            self.copy.proposals.propose(now, register, Purpose::Unwatched);
        }
    }

    fn reserve_producer_ids(&mut self, now: Moment) {
        if self.is_retired() {
            self.producer_ids.refuse(&mut self.out);
        } else if self.producer_ids.start_reserving(now) {
            self.copy.proposals.propose(now, Command::ReserveProducerIds, Purpose::ProducerIds);
        }
    }

    /// The catalog's leader lets a deleted topic's name be used again once no shard knows the topic.
    fn free_names(&mut self, now: Moment) {
        let (catalog, logs) = (&self.copy.catalog, &self.peer_table.logs);
        let adopted = |log| logs.get(&log).map(|report| report.adopted).unwrap_or_default();
        if self.copy.leading.is_some()
            && now >= self.free_names_at
            && catalog.fenced_by().is_none()
            && let Some(free) = catalog.names_to_free(adopted)
        {
            self.free_names_at = now + FREE_NAMES_EVERY;
            self.copy.proposals.propose(now, free, Purpose::Unwatched);
        }
    }

    /// Steers the catalog's log, and the shards' replicas here, to where the catalog wants them.
    fn follow_placement(&mut self, now: Moment) {
        let wanted = self.copy.wanted_members();
        // A revived catalog does not wait for a voter that has died since it was chosen.
        let is_new = self.copy.incarnation() == Incarnation(0);
        let awaited = wanted.voters.iter().filter(|it| is_new || self.peer_table.is_ready(**it));
        let is_replicated = self.copy.replica.membership().voters.len() >= awaited.count();
        if !wanted.voters.is_empty() {
            self.copy.replica.set_wanted(wanted);
        }
        if self.caught_up {
            let (manager, mut cx) = self.manager_and_context(now);
            manager.reconcile(&mut cx, is_replicated);
            self.share_space();
        }
    }

    /// The log grows ahead of its entries by itself, but cannot foresee a large one, a checkpoint,
    /// or what it takes to drain.
    fn ask_for_room(&mut self) {
        let (quotas, shares) = (&mut self.quotas, self.replica_manager.shares());
        if let Some(bytes) = quotas.take_room_to_keep(self.config.seal, shares) {
            self.out.write(LogId::Catalog, Change::KeepRoom(bytes));
        }
        let shards = self.replica_manager.replicas.values().map(|replica| (&replica.raft, shares));
        let replicas = shards.chain([(&self.copy.replica, 1)]);
        let lacked =
            replicas.filter_map(|(it, shares)| quotas.room_to_ask(it.usage().lacks, shares));
        if let Some(bytes) = lacked.max() {
            self.out.write(LogId::Catalog, Change::Reserve(bytes));
            self.replicas().for_each(|(_, replica)| replica.forget_lack());
        }
    }

    fn revive(&mut self, now: Moment) {
        let mut revivals = std::mem::take(&mut self.revivals);
        let (manager, mut cx) = self.manager_and_context(now);
        revivals.poll(&mut cx, &manager.replicas);
        self.revivals = revivals;
    }

    fn plan(&mut self, now: Moment) {
        if self.planner.is_due(now) && !self.copy.proposals.has(Purpose::Plan) {
            for step in self.planner.plan(now, &self.view()) {
                tracing::info!(?step, "planned");
                self.copy.proposals.propose(now, step, Purpose::Plan);
            }
        }
    }

    /// A broker with the wrong bucket could neither seal nor serve history, and one that is out of
    /// touch with the catalog could record no seal. If all are so they go on leading, as they would
    /// if the bucket or the catalog were down.
    fn avoid_leading_if_it_cannot_seal(&mut self, now: Moment) {
        let reports = || self.peer_table.brokers.values();
        let has_wrong_bucket = self.bucket_check.is(BucketStanding::Wrong)
            && reports().any(|it| it.bucket.standing != BucketStanding::Wrong);
        let lacks_catalog =
            self.copy.contact.is_lost(now) && reports().any(|it| it.reaches_catalog);
        for (log, replica) in self.replicas() {
            replica.avoid_leading(has_wrong_bucket || (lacks_catalog && log != LogId::Catalog));
            if has_wrong_bucket {
                replica.transfer_leadership(None, TransferReason::WrongBucket);
            }
        }
    }

    /// A broker that is stopping, cannot answer clients yet, or cannot seal should lead no shard.
    fn transfer_leadership_if_unfit(&mut self, now: Moment) {
        if self.leaving {
            self.replicas().for_each(|(_, replica)| replica.leave());
            self.copy.replica.transfer_leadership(None, TransferReason::Stopping);
        }
        if self.leaving || self.duplicate || !self.caught_up {
            let why = if self.leaving { TransferReason::Stopping } else { TransferReason::Unfit };
            let (manager, cx) = self.manager_and_context(now);
            manager.transfer_all_leadership(&cx, why);
        } else if self.copy.contact.is_lost(now) {
            let (manager, cx) = self.manager_and_context(now);
            manager.transfer_to_better_connected(&cx);
        }
    }
}
