//! What a node does unasked: it registers, follows the catalog's placement, plans and hands over.

use std::time::Duration;

use weir_catalog::Command;
use weir_records::Moment;

use super::Node;
use crate::proposals::Purpose;

/// Deadlines that need no precision are checked this often, and have no timers of their own.
const CHORES_EVERY: Duration = Duration::from_millis(50);
const REGISTER_EVERY: Duration = Duration::from_millis(500);

impl Node {
    pub(super) fn chores(&mut self, now: Moment) {
        self.chores_at = now + CHORES_EVERY;
        self.directory.lose_the_silent(now);

        let (me, info) = (self.config.me, &self.config.info);
        let is_known = self.copy.catalog.brokers().get(&me) == Some(info) || self.is_retired();
        if !is_known && now >= self.register_at {
            self.register_at = now + REGISTER_EVERY;
            let register = Command::Register { broker: me, info: info.clone() };
            self.copy.proposals.propose(now, register, Purpose::Unwatched);
        }
        if self.is_retired() {
            self.producer_ids.refuse(&mut self.out);
        } else if self.producer_ids.start_reserving(now) {
            self.copy.proposals.propose(now, Command::ReserveProducerIds, Purpose::ProducerIds);
        }
        let wanted = self.copy.wanted_members();
        let is_replicated = self.copy.replica.membership().voters.len() >= wanted.voters.len();
        if !wanted.voters.is_empty() {
            self.copy.replica.set_wanted(wanted);
        }
        if self.caught_up {
            let (hosting, mut cx) = self.hosting_and_context(now);
            hosting.reconcile(&mut cx, is_replicated);
        }
        if self.planner.is_due(now) && !self.copy.proposals.has(Purpose::Plan) {
            for step in self.planner.plan(now, &self.view()) {
                tracing::info!(?step, "planned");
                self.copy.proposals.propose(now, step, Purpose::Plan);
            }
        }
        if self.leaving {
            self.replicas().for_each(|(_, replica)| replica.leave());
            self.copy.replica.hand_over(None);
        }
        if self.leaving || !self.caught_up {
            let (hosting, cx) = self.hosting_and_context(now);
            hosting.hand_over_all(&cx);
        }
    }
}
