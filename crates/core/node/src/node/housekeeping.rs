//! What a node does unasked: it registers, follows the catalog's placement, plans and transfers
//! leadership.

use std::time::Duration;

use weir_catalog::{Command, MAX_UNANSWERED};
use weir_group::UnansweredSweep;
use weir_log::Change;
use weir_machine::duties::{Hindrance, Stopping};
use weir_machine::interface::machine::next_housekeeping;
use weir_machine::interface::shard_event::Purpose;
use weir_raft::TransferReason;
use weir_types::{BrokerId, Incarnation, LogId, Moment};

use super::Node;
use crate::BucketStanding;
use crate::clocks::Terms;
use crate::gathering::Situation;

const REGISTER_EVERY: Duration = Duration::from_millis(500);
const FREE_NAMES_EVERY: Duration = Duration::from_millis(100);
const PURGE_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Chores {
    register_at: Moment,
    pub upgrade_at: Moment,
    free_names_at: Moment,
    purge_at: Moment,
    unanswered: UnansweredSweep,
    /// The catalog has the voters that it should have.
    pub is_catalog_replicated: bool,
}

impl Node {
    pub(super) fn housekeeping(&mut self, now: Moment) {
        self.housekeeping_at = next_housekeeping(now);
        self.peer_table.lose_the_silent(now, self.config.me);
        self.compare_clocks(now);
        self.copy.contact.observe(now, self.copy.catalog.version(), &self.peer_table);
        self.notice_being_left_behind(now);
        self.hear_witnesses(now);
        self.claim_clean_stop(now);
        self.register(now);
        self.repeat_lost_upgrade(now);
        self.reserve_producer_ids(now);
        self.free_names(now);
        self.purge_deleted_topics(now);
        self.sweep_unanswered(now);
        self.follow_placement();
        self.mind_revivals(now);
        self.ask_for_room();
        self.plan(now);
        self.gather(now);
        self.bucket_check.poll(now, &self.copy.catalog, &self.peer_table, &mut self.out);
        let failed_put = self.shard_replicas().filter_map(|it| it.failed_put).max();
        let (catalog, peers) = (&self.copy.catalog, &self.peer_table);
        self.bucket_check.try_large_puts(now, failed_put, catalog, peers, &mut self.out);
        self.transfer_leadership_if_unfit(now);
        self.scrub(now);
    }

    /// Probes its peers, and passes the verdicts on: to the shards in the next view.
    pub(super) fn watch_health(&mut self, now: Moment) {
        if now < self.health.next_wake() && !self.peer_table.has_news {
            return;
        }
        self.health.probe(now, &self.copy.catalog, &self.peer_table, &mut self.out);
        let health = self.health.judge(now, &self.copy.catalog, &self.peer_table, self.out.version);
        health.inform(LogId::Catalog, &mut self.copy.replica);
        self.peer_table.has_news |= health != self.peer_table.health;
        self.peer_table.health = health;
    }

    fn scrub(&mut self, now: Moment) {
        let shards = self.shards.values().filter_map(|it| Some(it.replica.as_ref()?.log));
        self.scrubber.poll(now, shards.chain([LogId::Catalog]), &mut self.out);
    }

    fn register(&mut self, now: Moment) {
        let (me, info) = (self.config.me, &self.config.info);
        let is_known = self.copy.catalog.brokers().get(&me) == Some(info) || self.is_retired();
        if !is_known && now >= self.chores.register_at {
            self.chores.register_at = now + REGISTER_EVERY;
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
            && now >= self.chores.free_names_at
            && catalog.fenced_by().is_none()
            && let Some(free) = catalog.names_to_free(adopted)
        {
            self.chores.free_names_at = now + FREE_NAMES_EVERY;
            self.copy.proposals.propose(now, free, Purpose::Unwatched);
        }
    }

    pub(super) fn compare_clocks(&mut self, now: Moment) {
        let catalog = &self.copy.catalog;
        let terms = Terms {
            is_alone: catalog.brokers().len() == 1,
            step_back: catalog
                .cluster_version()
                .notes_clock_steps()
                .then(|| catalog.clock_step_back()),
        };
        let had_agreed = self.clocks.has_agreed();
        self.clocks.compare(now, terms, |broker| self.peer_table.brokers.contains_key(&broker));
        self.peer_table.has_news |= self.clocks.has_agreed() != had_agreed;
    }

    /// Also notes a step back of the clocks, which delays purges as it does retention.
    fn purge_deleted_topics(&mut self, now: Moment) {
        if self.copy.leading.is_none() || now < self.chores.purge_at {
            return;
        }
        self.chores.purge_at = now + PURGE_EVERY;
        let (catalog, time) = (&self.copy.catalog, self.clocks.time().witnessed());
        let expired = time.for_expiry().map(|it| it - self.config.undelete_window);
        let dates = time.at_the_latest().and_then(|it| catalog.deletions_to_date(it));
        let step_back = self.clocks.step_back_to_note().map(Command::NoteClockStepBack);
        for command in step_back.into_iter().chain(dates).chain(catalog.topics_to_purge(expired)) {
            self.copy.proposals.propose(now, command, Purpose::Unwatched);
        }
    }

    fn sweep_unanswered(&mut self, now: Moment) {
        if self.copy.leading.is_some() {
            let old =
                self.chores.unanswered.poll(now, self.copy.catalog.unanswered(), MAX_UNANSWERED);
            if !old.is_empty() {
                let answered = Command::DeletionsAnswered(old);
                self.copy.proposals.propose(now, answered, Purpose::Unwatched);
            }
        }
    }

    /// Steers the catalog's log to where the catalog wants it. Each shard does the same for its own.
    fn follow_placement(&mut self) {
        let wanted = self.copy.wanted_members();
        let voters = self.copy.replica.membership().voters.len();
        let count = |is_awaited: &dyn Fn(BrokerId) -> bool| {
            wanted.voters.iter().filter(|&&it| is_awaited(it)).count()
        };
        self.chores.is_catalog_replicated = match self.copy.incarnation() == Incarnation(0) {
            // It does not wait for one that died as it joined, but is never its founder's alone.
            true => {
                let up = count(&|it| self.peer_table.brokers.contains_key(&it));
                voters >= up.max(wanted.voters.len() / 2 + 1).min(wanted.voters.len())
            }
            // A revived catalog does not wait for any voter that has died since it was chosen.
            false => voters >= count(&|it| self.peer_table.is_ready(it)),
        };
        if !wanted.voters.is_empty() && !self.copy.is_old_copy() {
            weir_machine::voters::steer(
                &mut self.copy.replica,
                self.config.me,
                wanted,
                &self.copy.catalog,
            );
        }
        self.count_shares();
        self.quotas.share_with_catalog(&mut self.copy.replica);
    }

    /// The log grows ahead of its entries by itself, but cannot foresee a large one, a checkpoint,
    /// or what it takes to drain.
    fn ask_for_room(&mut self) {
        if let Some(bytes) = self.quotas.take_room_to_keep(self.config.seal) {
            self.out.write(LogId::Catalog, Change::KeepRoom(bytes));
        }
        if let Some(bytes) = self.quotas.take_room_to_ask(self.copy.replica.usage().lacks) {
            self.out.write(LogId::Catalog, Change::Reserve(bytes));
            self.copy.replica.forget_lack();
        }
        self.quotas.share_with_catalog(&mut self.copy.replica);
    }

    fn plan(&mut self, now: Moment) {
        if self.planner.is_due(now) && !self.copy.proposals.has(Purpose::Plan) {
            for step in self.planner.plan(now, &self.view()) {
                tracing::info!(?step, "planned");
                self.copy.proposals.propose(now, step, Purpose::Plan);
            }
        }
    }

    fn gather(&mut self, now: Moment) {
        // Its peers may have noticed a queue before it did.
        let has_limped = !self.peer_table.health.is_fit_to_lead(self.config.me);
        let situation = Situation {
            catalog: &self.copy.catalog,
            logs: &self.peer_table.logs,
            may_host: self.stopping == Stopping::No,
            too_much: self.health.pressure.too_much().or(has_limped.then_some("it limps")),
        };
        if self.gatherer.poll(now, &situation) {
            self.announce_at = now;
        }
    }

    /// A broker that is stopping, could not archive, or is cut off from some others should not lead the catalog.
    fn transfer_leadership_if_unfit(&mut self, now: Moment) {
        let has_wrong_bucket = self.fitness(now).has(Hindrance::AloneLacksBucket);
        let replica = &mut self.copy.replica;
        replica.avoid_leading(has_wrong_bucket);
        if has_wrong_bucket {
            replica.transfer_leadership(None, TransferReason::WrongBucket);
        }
        if self.stopping == Stopping::Now {
            replica.leave();
            replica.transfer_leadership(None, TransferReason::Stopping);
        }
        if let Some(voter) = self.better_connected_voter(now) {
            self.copy.replica.transfer_leadership(Some(voter), TransferReason::CutLink);
        }
    }

    /// Only the leader takes proposals and sends entries, so a broker that it cannot reach seals nothing
    /// and learns nothing. The voter is one that no other rule would take the lead from again.
    fn better_connected_voter(&self, now: Moment) -> Option<BrokerId> {
        let (peers, replica) = (&self.peer_table, &self.copy.replica);
        let cut_from = self.copy.leading.map(|_| peers.cuts.lasting(now))?;
        let brokers = Vec::from_iter(peers.brokers.keys().chain(&cut_from).copied());
        self.copy.catalog.voters().into_iter().find(|&voter| {
            cut_from.iter().any(|&it| peers.links().reaches(voter, it))
                && peers.links().is_better_connected(voter, self.config.me, &brokers)
                && peers.is_ready(voter)
                && peers.health.is_fit_to_lead(voter)
                && peers.bucket_standing(voter) == BucketStanding::Confirmed
                && replica.is_fit_to_lead(voter, now)
                && !replica.has_a_shorter_disk(voter)
        })
    }
}
