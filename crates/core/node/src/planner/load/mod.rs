//! Evens out the traffic that the brokers lead. The more a remedy costs, the longer it waits:
//!
//! | what has lasted | for | remedy |
//! |---|---|---|
//! | A broker carries too much. | 4 s | leadership transfers (`leads`) |
//! | It carries more than most, and is behind. | 2 s | those |
//! | The same. | 8 s; 2 s if its own shards carry far more, and none if one partition does | partition moves (`partitions`) |
//! | It carries too much, and is strained. | 20 s | partition moves |
//! | It carries too much, now and on average. | `balance.after` | partition moves |
//! | A shard has far less than its share, as a new one does. | `balance.after` | moves from its leader's other shards |
//!
//! The first four wait longer for each other remedy that was needed lately (`budget`), and for as long as most
//! brokers are strained. Nothing waits for that, or for most being behind, if some broker has plenty to spare.
//!
//! Invariant: nothing moves while most brokers are behind, or by rates that were measured before the
//! last step. A step leaves its target with less than its source had, so steady traffic comes to rest.

mod budget;
mod leads;
mod loads;
mod partitions;
mod streaks;
mod surpluses;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::Command;
use weir_machine::interface::traffic::Strain;
use weir_machine::interface::traffic::WINDOW;
use weir_types::{BrokerId, Moment, ShardId};

use self::budget::Budget;
use self::loads::{FAR_MORE, Load, Loads, START_ABOVE, STOP_BELOW};
use self::streaks::Streaks;
use self::surpluses::Surpluses;
use super::leaders::leader_if_spread;
use crate::{PlanRules, Traffic, View};

/// Just long enough to have been measured in two windows, and in three.
const BEHIND_FOR: Duration = Duration::from_millis(WINDOW.as_millis() as u64 + 250);
const UNEVEN_FOR: Duration = Duration::from_millis(2 * WINDOW.as_millis() as u64 + 250);
/// Longer than one stall and its backlog show for.
const STILL_BEHIND_FOR: Duration = Duration::from_millis(4 * WINDOW.as_millis() as u64 + 250);
/// By then its producers have waited for longer than a move would pause them.
const STRAINED_FOR: Duration = Duration::from_secs(20);
/// By then a whole window has been measured since the last step.
const REST: Duration = Duration::from_secs(2 * WINDOW.as_secs() + 1);
/// In hundredths of the mean of its leader's shards. Relieving a broker leaves no shard so empty.
const FILL_FROM: u64 = 25;
const FILL_TO: u64 = 85;

#[derive(Default)]
pub(super) struct Balancer {
    /// Each shard's rate when it was last measured, which a new leader has yet to do.
    rates: BTreeMap<ShardId, u64>,
    symptoms: Symptoms,
    budget: Budget,
    /// Since when more even counts of leads have looked harmless at every look.
    harmless_since: Option<Moment>,
    look_at: Moment,
    looked_at: Moment,
}

#[derive(Default)]
struct Symptoms {
    behind: Streaks<BrokerId>,
    overloaded: Streaks<BrokerId>,
    overloaded_on_average: Surpluses,
    strained: Streaks<BrokerId>,
    underused: Streaks<ShardId>,
    /// Since when transfers have looked a gain at every look. Shards are measured at different
    /// moments, so any change in the cluster's traffic makes some look one for a window.
    transfers_help_since: Option<Moment>,
}

impl Balancer {
    pub fn note_rates(&mut self, view: &View) {
        let rate = |&shard| Some((shard, view.shard(shard)?.traffic.as_ref()?.load()));
        self.rates.extend(view.catalog.shards().keys().filter_map(rate));
    }

    /// Whether these changes of preferred leader would undo what was done for the load's sake.
    pub fn would_overload(&self, view: &View, rules: &PlanRules, steps: &[Command]) -> bool {
        leads::would_overload(view, &self.rates, rules.balance_above, steps)
    }

    /// Under load, a chain that evens out the counts of leads must have looked harmless for a while.
    /// When traffic changes, the rates of a moment may let one through that undoes a remedy.
    pub fn lets_counts_be_evened(
        &mut self,
        now: Moment,
        view: &View,
        fit: &BTreeSet<BrokerId>,
        rules: &PlanRules,
        chain: &[Command],
    ) -> bool {
        let since = self.harmless_since.take().unwrap_or(now);
        if chain.is_empty() || self.rates.values().sum::<u64>() <= rules.balance_above {
            return !chain.is_empty();
        }
        if Loads::of(view, fit).is_some_and(|loads| !loads.are_mostly(Strain::Strained)) {
            if self.budget.allows(now, Some(since), UNEVEN_FOR) {
                self.budget.spend(now, None, chain);
            } else {
                self.harmless_since = Some(since);
            }
            return self.harmless_since.is_none();
        }
        false
    }

    pub fn plan(
        &mut self,
        now: Moment,
        view: &View,
        fit: &BTreeSet<BrokerId>,
        rules: &PlanRules,
    ) -> Vec<Command> {
        // What was not watched cannot be said to have lasted.
        if now - std::mem::replace(&mut self.looked_at, now) > REST {
            self.symptoms = Symptoms::default();
        }
        self.budget.update(now, view.brokers.keys().copied().collect());
        if !view.catalog.moves().is_empty() {
            self.look_at = now + REST;
        }
        if now < self.look_at {
            return Vec::new();
        }
        // Under overload a move would only add its own cost.
        let Some(mut loads) = Loads::of(view, fit).filter(|it| !it.are_mostly(Strain::Behind))
        else {
            self.symptoms = Symptoms::default();
            return Vec::new();
        };
        loads.resting = self.budget.resting(now);
        self.symptoms.update(now, &loads, rules);
        let steps = self.symptoms.remedy(now, view, &loads, rules, &self.budget);
        if let Some(first) = steps.first() {
            let since = source(view, first).and_then(|it| self.symptoms.since(it));
            self.budget.spend(now, since, &steps);
            self.look_at = now + REST;
            self.symptoms.overloaded_on_average.write_off();
        }
        steps
    }
}

impl Symptoms {
    fn update(&mut self, now: Moment, loads: &Loads, rules: &PlanRules) {
        let busy = || loads.brokers.iter().filter(|(_, load)| load.rate > rules.balance_above);

        // Overload does not reach every broker alike, so a quick remedy needs most of them to cope.
        let is_singled_out =
            |it: &Load| it.strain == Strain::Behind && !loads.are_mostly(Strain::Strained);
        let behind =
            busy().filter(|(_, it)| is_singled_out(it) && it.rate > loads.share(STOP_BELOW));
        self.behind.update(now, behind.map(|(&broker, _)| broker).collect());

        let limit = loads.share(START_ABOVE).max(rules.balance_above);
        let rates = loads.brokers.iter().map(|(&broker, load)| (broker, load.rate));
        self.overloaded_on_average.update(now, rates, limit, rules.balance_after);

        let overloaded = busy().filter(|&(&broker, load)| {
            let is_shedding = self.is_overloaded_for_long(now, broker, rules)
                || self.strained.has_lasted(now, broker, STRAINED_FOR);
            load.rate > loads.share(if is_shedding { STOP_BELOW } else { START_ABOVE })
        });
        self.overloaded.update(now, overloaded.map(|(&broker, _)| broker).collect());

        let strained = busy().filter(|&(&broker, load)| {
            load.strain > Strain::Coping
                && self.overloaded.contains(broker)
                && !loads.are_mostly(Strain::Strained)
        });
        self.strained.update(now, strained.map(|(&broker, _)| broker).collect());

        let shards = busy().flat_map(|(_, load)| load.shards.iter().map(move |it| (load, it)));
        let underused = shards.filter(|&(load, &(shard, traffic))| {
            let is_filling = self.underused.has_lasted(now, shard, rules.balance_after);
            traffic.load() * 100
                < load.mean_of_shards() * if is_filling { FILL_TO } else { FILL_FROM }
        });
        self.underused.update(now, underused.map(|(_, &(shard, _))| shard).collect());
    }

    fn remedy(
        &mut self,
        now: Moment,
        view: &View,
        loads: &Loads,
        rules: &PlanRules,
        budget: &Budget,
    ) -> Vec<Command> {
        // A shard that is too much for one broker would be too much for the next.
        let is_beyond_transfers = |broker: &BrokerId| {
            let too_much = |(_, it): &(_, &Traffic)| it.load() > loads.share(START_ABOVE);
            loads.brokers[broker].shards.iter().any(too_much)
        };
        let urgent = loads.busiest_first().filter(|&it| self.is_swamped(now, loads, budget, it));
        let urgent = urgent.filter(is_beyond_transfers);
        let moves = first_relief(view, loads, urgent);
        if rules.moves_partitions && !moves.is_empty() {
            return moves;
        }

        let is_quick = !loads.are_mostly(Strain::Strained);
        let since = self.transfers_help_since.take().unwrap_or(now);
        let needs_relief = |it| is_quick && self.since(it).is_some();
        if !leads::shed(view, loads, needs_relief).is_empty() {
            self.transfers_help_since = Some(since);
            let is_urgent = self.behind.lasting(now, BEHIND_FOR).next().is_some();
            if now - since < if is_urgent { BEHIND_FOR } else { UNEVEN_FOR } {
                return Vec::new();
            }
            // Bursts on one broker after another are a lasting gain, but no lasting load.
            let transfers = leads::shed(view, loads, |it| {
                budget.allows(now, self.behind.since(it), BEHIND_FOR)
                    || budget.allows(now, self.overloaded.since(it), UNEVEN_FOR)
            });
            if !transfers.is_empty() {
                self.transfers_help_since = None;
                return transfers;
            }
        }
        if rules.moves_partitions {
            self.moves(now, view, loads, rules, budget)
        } else {
            Vec::new()
        }
    }

    fn moves(
        &self,
        now: Moment,
        view: &View,
        loads: &Loads,
        rules: &PlanRules,
        budget: &Budget,
    ) -> Vec<Command> {
        let is_due = |&it: &_| {
            self.is_swamped(now, loads, budget, it) || self.is_overloaded_for_long(now, it, rules)
        };
        let moves = first_relief(view, loads, loads.busiest_first().filter(is_due));
        if !moves.is_empty() {
            return moves;
        }
        let underused = self.underused.lasting(now, rules.balance_after);
        let mut fills = underused.map(|shard| partitions::fill(view, loads, shard));
        fills.find(|moves| !moves.is_empty()).unwrap_or_default()
    }

    /// Since when the broker has needed relief.
    fn since(&self, broker: BrokerId) -> Option<Moment> {
        self.behind.since(broker).into_iter().chain(self.overloaded.since(broker)).min()
    }

    /// Its producers have waited for long enough to pause partitions. Skew alone always leaves some broker
    /// above the mean. A hiccup's backlog swells a load for a moment, and a stand-in's soon goes back.
    fn is_swamped(&self, now: Moment, loads: &Loads, budget: &Budget, broker: BrokerId) -> bool {
        let load = &loads.brokers[&broker];
        let mut busiest = load.shards.iter().filter_map(|(_, it)| it.busiest.first());
        let long = if load.own_rate <= loads.share(FAR_MORE) {
            STILL_BEHIND_FOR
        } else if busiest.any(|&(_, rate)| rate > loads.share(100)) {
            // Its backlog grows meanwhile, and will be let loose on the other shards.
            Duration::ZERO
        } else {
            BEHIND_FOR
        };
        budget.allows(now, self.behind.since(broker), long)
            || budget.allows(now, self.strained.since(broker), STRAINED_FOR)
    }

    fn is_overloaded_for_long(&self, now: Moment, broker: BrokerId, rules: &PlanRules) -> bool {
        self.overloaded.has_lasted(now, broker, rules.balance_after)
            || (self.overloaded.contains(broker)
                && self.overloaded_on_average.has_lasted(now, broker, rules.balance_after))
    }
}

/// The broker that a step takes load from.
fn source(view: &View, step: &Command) -> Option<BrokerId> {
    let shard = match step {
        Command::Place { shard, .. } => *shard,
        Command::Move { partitions, .. } => view.catalog.shard_of(*partitions.first()?)?,
        _ => return None,
    };
    leader_if_spread(view, shard)
}

/// The moves for the first of these brokers that any would help.
fn first_relief(
    view: &View,
    loads: &Loads,
    sources: impl Iterator<Item = BrokerId>,
) -> Vec<Command> {
    let mut reliefs = sources.map(|source| partitions::relieve(view, loads, source));
    reliefs.find(|moves| !moves.is_empty()).unwrap_or_default()
}
