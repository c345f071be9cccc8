//! Gathers the leads of shards on few brokers, for as long as those have capacity to spare.
//!
//! A client sends a request to each leader in each linger, and a leader sends messages to each follower.
//! So a third of the leaders cost far less. A *host* offers in its heartbeats to lead some shards of which
//! it has a replica, and is then their preferred leader. Under pressure it withdraws the offer, and each
//! shard goes back to its first replica. The planner keeps those even all the while.
//!
//! Invariant: spreading needs no catalog and copies nothing, so the other brokers' capacity is half a
//! second away. Each time that it was needed, the next offer waits twice as long, so leads come to rest.

mod hosts;
mod pressure;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::Catalog;
use weir_machine::interface::traffic::WINDOW;
use weir_types::{BrokerId, CatalogVersion, LogId, Moment, ShardId};

use self::hosts::hosts;
pub(crate) use self::pressure::Pressure;
use crate::{LogReport, PlanRules};

/// By then the new leaders have the shards, and have measured what was too much.
const SPREAD_WITHIN: Duration = Duration::from_secs(4 * WINDOW.as_secs());
/// A load that was too much is tried again only after this many waits, since a hiccup looks the same.
/// And an offer that has stood for as long clears the record.
const LONG_WAIT: u32 = 12;
const MOST_DOUBLINGS: u32 = 4;

pub(crate) struct Gatherer {
    me: BrokerId,
    rules: PlanRules,
    /// The shards that this broker is the host of, as of that catalog.
    guests: (CatalogVersion, BTreeSet<ShardId>),
    /// Whether that catalog's shards have hosts at all.
    pub has_hosts: bool,
    /// Those of its guests that it offers to lead.
    pub offered: BTreeSet<ShardId>,
    /// Those that it has just withdrawn its offer for, under pressure. They leave at once.
    pub spreading: BTreeSet<ShardId>,
    offered_at: Moment,
    /// Since when it has had the same guests, and been able to lead them.
    calm_since: Moment,
    setback: Option<Setback>,
}

/// The last time that the guests were too much.
struct Setback {
    at: Moment,
    doublings: u32,
    /// Their bytes in a second.
    rate: u64,
    /// Since when they have had clearly less.
    lighter_since: Moment,
}

/// What the node knows in one tick.
pub(crate) struct Situation<'a> {
    pub catalog: &'a Catalog,
    pub logs: &'a BTreeMap<LogId, LogReport>,
    /// It is not about to stop.
    pub may_host: bool,
    pub too_much: Option<&'static str>,
}

impl Gatherer {
    pub fn new(now: Moment, me: BrokerId, rules: PlanRules) -> Self {
        let (guests, has_hosts, offered, spreading, setback) = Default::default();
        Self {
            me,
            rules,
            guests,
            has_hosts,
            offered,
            spreading,
            offered_at: now,
            calm_since: now,
            setback,
        }
    }

    /// Returns whether the offer has changed.
    pub fn poll(&mut self, now: Moment, situation: &Situation) -> bool {
        if !self.rules.gathers_leads {
            return false;
        }
        let before = self.offered.clone();
        self.follow_the_catalog(now, situation.catalog);
        if let Some(why) = situation.too_much.filter(|_| !self.offered.is_empty()) {
            tracing::info!(shards = ?self.offered, why, "spreads the leads that it had gathered");
            self.note_setback(now);
        }
        self.watch_the_load(now, situation);
        if situation.too_much.is_some() || !situation.may_host {
            self.calm_since = now;
            self.offered.clear();
        } else if self.offered != self.guests.1 && self.has_waited(now) {
            tracing::info!(shards = ?self.guests.1, "gathers leads");
            (self.offered, self.offered_at) = (self.guests.1.clone(), now);
        } else if self.setback.is_none() {
            // A shard that has yet to start has no clients to disturb.
            let shards = situation.catalog.shards();
            let is_new = |it: &&ShardId| shards[it].unseeded.contains(&self.me);
            self.offered.extend(self.guests.1.iter().filter(is_new));
        }
        self.offered != before
    }

    fn follow_the_catalog(&mut self, now: Moment, catalog: &Catalog) {
        // A revival may replace the catalog with another of the same version.
        let is_known = |it| catalog.shards().contains_key(it);
        if self.guests.0 == catalog.version() && self.guests.1.iter().all(is_known) {
            return;
        }
        let mut hosts = hosts(catalog);
        self.has_hosts = !hosts.is_empty();
        let guests = hosts.remove(&self.me).unwrap_or_default();
        if guests != self.guests.1 {
            self.calm_since = now;
            self.offered.retain(|it| guests.contains(it));
        }
        self.guests = (catalog.version(), guests);
    }

    fn note_setback(&mut self, now: Moment) {
        let has_stood = now - self.offered_at >= self.rules.balance_after.saturating_mul(LONG_WAIT);
        let last = self.setback.take().filter(|_| !has_stood);
        let doublings = last.map_or(0, |it| MOST_DOUBLINGS.min(it.doublings + 1));
        self.setback = Some(Setback { at: now, doublings, rate: 0, lighter_since: now });
        self.spreading = std::mem::take(&mut self.offered);
    }

    fn watch_the_load(&mut self, now: Moment, situation: &Situation) {
        let Some(setback) = &mut self.setback else { return };
        let rate = |&id: &ShardId| {
            let log = LogId::Shard(id, situation.catalog.shards()[&id].incarnation);
            Some(situation.logs.get(&log)?.traffic.as_ref()?.rate)
        };
        let rate: u64 = self.guests.1.iter().filter_map(rate).sum();
        if now - setback.at < SPREAD_WITHIN {
            setback.rate = setback.rate.max(rate);
        } else {
            self.spreading.clear();
        }
        if rate > setback.rate / 3 * 2 || !self.spreading.is_empty() {
            setback.lighter_since = now;
        }
    }

    fn has_waited(&self, now: Moment) -> bool {
        let calm_for = now - self.calm_since;
        let Some(setback) = &self.setback else { return calm_for >= self.rules.balance_after };
        let wait = self.rules.balance_after.saturating_mul(1 << setback.doublings);
        self.spreading.is_empty()
            && (calm_for.min(now - setback.lighter_since) >= wait
                || calm_for >= wait.saturating_mul(LONG_WAIT))
    }
}
