//! Decides where replicas, votes, leaders and partitions should be. Only the catalog's leader plans.
//!
//! A plan is a few commands for the catalog, worked out afresh from a view. The planner remembers
//! nothing but how long things have been as they are, so any broker can take over at any step.
//!
//! Invariant: no plan, however stale or mistaken, can lose a record. It only says what is wanted,
//! and each log gets there by its own quorum, adding a member before it removes one.

mod leaders;
mod load;
mod replicas;
mod short_disks;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::Command;
use weir_types::{BrokerId, Moment, assert_ascending, timing};

use self::load::Balancer;
use self::replicas::Layout;
use self::short_disks::ShortDisks;
use crate::{PlanRules, View};

const PLAN_EVERY: Duration = Duration::from_millis(250);
/// A new leader may have been the one that was cut off. It first listens for this long.
const LISTEN_FIRST: Duration = Duration::from_secs(2);
assert_ascending!(timing::BROKER_DOWN_AFTER, LISTEN_FIRST);
/// A broker is given its share only once it has been ready for this long.
const STEADY_AFTER: Duration = Duration::from_secs(3);
/// Logs are taken to be draining for this long after a seal.
const SEALING_FOR: Duration = Duration::from_secs(1);
/// franz-go reads Metadata at most so often, and until then needs a former leader's hints.
const REDIRECTS_FOR: Duration = timing::clients::METADATA_MIN_AGE;

pub(crate) struct Planner {
    me: BrokerId,
    rules: PlanRules,
    plan_at: Moment,
    leading_since: Option<Moment>,
    /// Whether each broker is ready, and since when. Kept by every broker, so that the loss of the
    /// catalog's leader does not start the wait for a repair again.
    readiness: BTreeMap<BrokerId, (bool, Moment)>,
    /// When each broker last led a shard, if that was lately.
    led_at: BTreeMap<BrokerId, Moment>,
    short_disks: ShortDisks,
    balancer: Balancer,
    /// The sum of how far the shards are sealed, and until when its last rise counts.
    sealed: Option<(u64, Moment)>,
}

/// The registered brokers, by what they are good for.
#[derive(Default)]
struct BrokerStates {
    /// Ready, and neither limping nor draining: it can be given a replica that must go somewhere.
    fit: BTreeSet<BrokerId>,
    /// Not ready, or limping, for `repair_after`.
    gone: BTreeSet<BrokerId>,
    /// Up, and lately the leader of a shard, so some clients have yet to hear from it who is now.
    redirecting: BTreeSet<BrokerId>,
    /// Some broker has lately come or gone, so what looks uneven now may soon look otherwise.
    is_unsteady: bool,
}

impl Planner {
    pub fn new(me: BrokerId, rules: PlanRules) -> Self {
        Self {
            me,
            rules,
            plan_at: Moment::START,
            leading_since: None,
            readiness: BTreeMap::new(),
            led_at: BTreeMap::new(),
            short_disks: ShortDisks::default(),
            balancer: Balancer::default(),
            sealed: None,
        }
    }

    pub fn is_due(&self, now: Moment) -> bool {
        now >= self.plan_at
    }

    /// Call only when the steps of the last plan are in the view, or have been given up.
    pub fn plan(&mut self, now: Moment, view: &View) -> Vec<Command> {
        self.plan_at = now + PLAN_EVERY;
        let health = self.health(now, view);
        let is_sealing = self.is_sealing(now, view);
        self.short_disks.note(now, view);
        let leads = view.caught_up && view.catalog_leader() == Some(self.me);
        self.leading_since = leads.then(|| self.leading_since.unwrap_or(now));
        if self.leading_since.is_none_or(|since| now - since < LISTEN_FIRST) || view.misses_half() {
            self.balancer = Balancer::default();
            return Vec::new();
        }

        let mut layout = Layout::of(view, &health, &self.short_disks);
        layout.repair(is_sealing);
        if !health.is_unsteady {
            layout.spread();
        }
        self.balancer.note_rates(view);
        if !layout.is_at_rest() {
            return layout.steps;
        }
        let is_allowed = |steps: &[_]| !self.balancer.would_overload(view, &self.rules, steps);
        let chain = match health.is_unsteady || leaders::has_a_stand_in(view) {
            true => Vec::new(),
            false => leaders::even_out(view, &health.fit, is_allowed),
        };
        if self.balancer.lets_counts_be_evened(now, view, &health.fit, &self.rules, &chain) {
            return chain;
        }
        // Also while a broker is away, since that is when its survivors need it.
        self.balancer.plan(now, view, &health.fit, &self.rules)
    }

    fn is_sealing(&mut self, now: Moment, view: &View) -> bool {
        let shards = view.catalog.shards().iter();
        let ends = shards.filter_map(|(&id, it)| view.catalog.sealed_through(id, it.incarnation));
        let sum = ends.map(|end| end.0).sum();
        let (before, until) = self.sealed.get_or_insert((sum, now));
        if std::mem::replace(before, sum) < sum {
            *until = now + SEALING_FOR;
        }
        now < *until
    }

    fn health(&mut self, now: Moment, view: &View) -> BrokerStates {
        let catalog = &view.catalog;
        let mut health = BrokerStates::default();
        let leaders = catalog.shards().keys().filter_map(|&shard| view.leader(shard));
        self.led_at.extend(leaders.map(|leader| (leader.broker, now)));
        self.led_at.retain(|&broker, &mut at| now - at < REDIRECTS_FOR && view.is_up(broker));
        health.redirecting = self.led_at.keys().copied().collect();
        self.readiness.retain(|broker, _| catalog.brokers().contains_key(broker));
        for &broker in catalog.brokers().keys() {
            let is_ready = view.brokers.get(&broker).is_some_and(|report| report.ready);
            let (was_ready, since) = self.readiness.entry(broker).or_insert((is_ready, now));
            if *was_ready != is_ready {
                *was_ready = is_ready;
                *since = now;
            }
            let age = now - *since;
            health.is_unsteady |= !view.health.is_fit_to_lead(broker) && view.is_up(broker);
            if let Some(limping_for) = view.health.limping_for(now, broker) {
                if limping_for >= self.rules.repair_after {
                    health.gone.insert(broker);
                }
            } else if is_ready {
                if !catalog.is_draining(broker) {
                    health.fit.insert(broker);
                }
                health.is_unsteady |= age < STEADY_AFTER;
            } else if age >= self.rules.repair_after {
                health.gone.insert(broker);
            } else {
                health.is_unsteady |= catalog.relies_on(broker);
            }
        }
        health
    }
}
