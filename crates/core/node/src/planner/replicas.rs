//! Plans which brokers hold each log: the shards' replicas and the catalog's votes.
//!
//! First what must move does, off brokers that are gone or draining. Then replicas are spread, over
//! racks before brokers. Invariant: every step of spreading leaves the racks less crowded, or as
//! crowded and the brokers more even, so it comes to an end and never undoes itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::Command;
use weir_machine::quotas;
use weir_types::{BrokerId, LogId};

use super::BrokerStates;
use super::short_disks::{ShortDisks, voters_of};
use crate::{Holding, LogReport, View};

/// Each copies the unsealed tail of a shard, beside the live traffic.
const REPAIRS_AT_ONCE: usize = 4;
const SPREADS_AT_ONCE: usize = 2;
/// One more replica shrinks the quotas of a broker's others. While any log is fuller than this,
/// spreading must leave them all below it.
const SPREAD_BELOW_FULLNESS: f64 = 0.5;
/// A log that refuses batches is a little below this. The rest is for elections and groups.
const MOST_FULLNESS_AFTER_REPAIR: f64 = 0.9;

pub(super) struct Layout<'a> {
    pub steps: Vec<Command>,
    view: &'a View,
    health: &'a BrokerStates,
    short_disks: &'a ShortDisks,
    /// Those that have a leader. The others have no majority, and could not change anyway.
    logs: Vec<PlannedLog<'a>>,
    /// How many shard replicas each broker should have.
    held: BTreeMap<BrokerId, usize>,
}

struct PlannedLog<'a> {
    id: LogId,
    wanted: Vec<BrokerId>,
    /// How many it should have.
    size: usize,
    report: &'a LogReport,
}

impl PlannedLog<'_> {
    /// It has the voters that it should have, all in sync, and a shard has no other member.
    fn is_whole(&self) -> bool {
        let LogReport { in_sync, members, .. } = self.report;
        let present = if self.id == LogId::Catalog { in_sync } else { members };
        present.len() == self.wanted.len() && self.wanted.iter().all(|it| in_sync.contains(it))
    }
}

impl<'a> Layout<'a> {
    pub fn of(view: &'a View, health: &'a BrokerStates, short_disks: &'a ShortDisks) -> Self {
        let catalog = &view.catalog;
        let replicas = catalog.replicas_wanted();
        let shards = catalog.shards().iter().map(|(&id, info)| {
            (LogId::Shard(id, info.incarnation), info.replicas.clone(), replicas)
        });
        let own = (LogId::Catalog, Vec::from_iter(catalog.voters()), catalog.voters_wanted());
        let logs = [own].into_iter().chain(shards).filter_map(|(id, wanted, size)| {
            let report = view.logs.get(&id).filter(|report| report.leader.is_some())?;
            Some(PlannedLog { id, wanted, size, report })
        });
        let mut held = BTreeMap::new();
        for &broker in catalog.shards().values().flat_map(|info| &info.replicas) {
            *held.entry(broker).or_default() += 1;
        }
        Self { steps: Vec::new(), view, health, short_disks, logs: logs.collect(), held }
    }

    /// While nothing is sealed, a broker that has taken on too much stays so. Its voters could then store
    /// no entry, and a shard that had a majority would lose its leader.
    pub fn repair(&mut self, is_sealing: bool) {
        for at in 0..self.logs.len() {
            let log = &self.logs[at];
            if self.copies_under_way() >= REPAIRS_AT_ONCE && !self.is_copying(log) {
                continue;
            }
            let out = self.must_leave(log);
            if log.id == LogId::Catalog && log.wanted.len() > log.size {
                let voters = self.fewer_voters(log);
                self.logs[at].wanted = voters.iter().copied().collect();
                self.steps.push(Command::ChooseVoters(voters));
            } else if out.is_some() && log.wanted.len() > log.size {
                self.replace(at, out, None);
            } else if (out.is_some() || log.wanted.len() < log.size)
                && let Some(spare) = self.best_spare(log, out)
                && (is_sealing || self.has_room(spare, log, MOST_FULLNESS_AFTER_REPAIR))
            {
                self.replace(at, out, Some(spare));
            } else if let Some(short) = self.short_disks.overdue(log.id)
                && let Some(spare) = self.second_choice(log, short)
                && (is_sealing || self.has_room(spare, log, MOST_FULLNESS_AFTER_REPAIR))
            {
                self.replace(at, Some(short), Some(spare));
            }
        }
        self.retire_the_drained();
    }

    pub fn spread(&mut self) {
        let is_roomy =
            self.logs.iter().all(|log| f64::from(log.report.fullness) < SPREAD_BELOW_FULLNESS);
        while self.copies_under_way() < SPREADS_AT_ONCE {
            let whole = self.logs.iter().enumerate().filter(|(_, log)| log.is_whole());
            let swaps = whole.flat_map(|(at, log)| log.wanted.iter().map(move |&out| (at, out)));
            let best = swaps.filter_map(|(at, out)| {
                let spare = self.best_spare(&self.logs[at], Some(out))?;
                let gain = self.gain(&self.logs[at], out, spare)?;
                let fits =
                    || is_roomy || self.has_room(spare, &self.logs[at], SPREAD_BELOW_FULLNESS);
                if self.is_doubtful(&self.logs[at], spare) || !fits() {
                    return None;
                }
                // Moving a follower costs no client anything.
                let follows = self.logs[at].wanted[0] != out;
                Some((gain, follows, at, out, spare))
            });
            let Some((_, _, at, out, spare)) = best.max() else { return };
            self.replace(at, Some(out), Some(spare));
        }
    }

    /// Nothing was planned, and nothing is under way.
    pub fn is_at_rest(&self) -> bool {
        self.steps.is_empty() && self.copies_under_way() == 0
    }

    /// One of the log's brokers that is gone, or else one that is draining.
    fn must_leave(&self, log: &PlannedLog) -> Option<BrokerId> {
        // The log's own leader must miss the broker too: only our link to it may be broken.
        let is_missed = |it: &BrokerId| !log.report.in_sync.contains(it);
        let is_lost = |it: &BrokerId| {
            self.health.gone.contains(it) && (is_missed(it) || self.view.health.limps(*it))
        };
        let is_draining = |it: &BrokerId| self.view.catalog.is_draining(*it);
        let members = || log.wanted.iter().copied();
        members().find(is_lost).or_else(|| members().find(is_draining))
    }

    /// For a catalog that has too many. They are chosen all at once, also among the spares: to drop
    /// them one by one could leave it with a dead voter, or with half of them in one rack.
    fn fewer_voters(&self, log: &PlannedLog) -> BTreeSet<BrokerId> {
        let rack = |id| self.view.catalog.brokers().get(&id).map(|info| &info.rack);
        let mut chosen = BTreeSet::new();
        for _ in 0..log.size {
            let candidates = log.wanted.iter().chain(&self.health.fit).copied();
            let best = candidates.filter(|it| !chosen.contains(it)).min_by_key(|&it| {
                let (votes, is_fit) = (log.wanted.contains(&it), self.health.fit.contains(&it));
                let is_missed = votes && !log.report.in_sync.contains(&it);
                let rack_mates = chosen.iter().filter(|&&mate| rack(mate) == rack(it)).count();
                (is_missed, !is_fit, rack_mates, !votes, log.report.leader != Some(it))
            });
            chosen.extend(best);
        }
        chosen
    }

    /// How much less crowded the racks get, and then how much more even the brokers.
    fn gain(&self, log: &PlannedLog, out: BrokerId, spare: BrokerId) -> Option<(usize, usize)> {
        let rack_mates = |of| self.rack_mates(log, Some(out), of);
        let racks = rack_mates(out).checked_sub(rack_mates(spare))?;
        let brokers = match log.id {
            LogId::Catalog => 0,
            LogId::Shard(..) => self.held(out).saturating_sub(self.held(spare) + 1),
        };
        (racks > 0 || brokers > 0).then_some((racks, brokers))
    }

    fn best_spare(&self, log: &PlannedLog, out: Option<BrokerId>) -> Option<BrokerId> {
        let spares = self.health.fit.iter().copied().filter(|it| !log.wanted.contains(it));
        spares.min_by_key(|&spare| {
            let has_the_log = log.report.in_sync.contains(&spare);
            let rack_mates = self.rack_mates(log, out, spare);
            // One that surely cannot be filled comes after one that is only in quarantine.
            let doubt = (!self.view.can_take_replica(spare, log.id), self.is_doubtful(log, spare));
            (doubt, rack_mates, Reverse(has_the_log), self.held(spare))
        })
    }

    /// It gets the log only if nobody else can. One in quarantine may have stopped limping only
    /// because it holds nothing.
    fn is_doubtful(&self, log: &PlannedLog, spare: BrokerId) -> bool {
        !self.view.can_take_replica(spare, log.id) || !self.view.health.is_fit_to_lead(spare)
    }

    /// Who may stand in for a newcomer that is stuck. If the log lacks a voter, anybody may. If not, it
    /// must be a better place than the voter that leaves, or spreading would undo the step.
    fn second_choice(&self, log: &PlannedLog, short: BrokerId) -> Option<BrokerId> {
        let voters = voters_of(self.view, log.id)?;
        let stays = |&&it: &&BrokerId| {
            !self.health.gone.contains(&it) && !self.view.catalog.is_draining(it)
        };
        let lacks_a_voter = voters.iter().filter(stays).count() < log.size;
        let crowding = |of| (self.rack_mates(log, Some(short), of), self.held(of));
        let leaving = voters.iter().filter(|it| !log.wanted.contains(it));
        let to_beat = leaving.map(|&it| crowding(it)).min();
        let spares = self.health.fit.iter().copied().filter(|it| !log.wanted.contains(it));
        spares
            .filter(|&it| self.short_disks.may_fit(self.view, log.id, it))
            .filter(|&it| !self.is_doubtful(log, it))
            .filter(|&it| lacks_a_voter || Some(crowding(it)) < to_beat)
            .min_by_key(|&it| crowding(it))
    }

    /// Whether that log and those that the broker has would each fit in that part of a share, with one
    /// more to share. Every broker has the catalog already, so a vote takes no room.
    fn has_room(&self, broker: BrokerId, log: &PlannedLog, part: f64) -> bool {
        let catalog = &self.view.catalog;
        let capacity = catalog.brokers().get(&broker).map_or(0, |info| info.log_capacity);
        let share = quotas::for_shard(capacity, self.held(broker) + 1) as f64;
        let by_broker = quotas::for_shard_by_broker(catalog);
        let fits = |it: &PlannedLog| {
            let quota = it.report.members.iter().filter_map(|member| by_broker.get(member)).min();
            let used = f64::from(it.report.fullness) * quota.map_or(0.0, |&it| it as f64);
            it.id == LogId::Catalog || used <= share * part
        };
        let its_own = self.logs.iter().filter(|it| it.wanted.contains(&broker));
        log.id == LogId::Catalog || capacity == 0 || its_own.chain([log]).all(fits)
    }

    /// How many of the log's brokers, `out` aside, are in the same rack as `broker`.
    fn rack_mates(&self, log: &PlannedLog, out: Option<BrokerId>, broker: BrokerId) -> usize {
        let rack = |id| self.view.catalog.brokers().get(&id).map(|info| &info.rack);
        log.wanted.iter().filter(|&&it| Some(it) != out && rack(it) == rack(broker)).count()
    }

    fn held(&self, broker: BrokerId) -> usize {
        self.held.get(&broker).copied().unwrap_or(0)
    }

    /// Whether a newcomer is fetching the log. One that is down, or cannot take it, does not count,
    /// or it would hold up every other repair, and all balancing.
    fn is_copying(&self, log: &PlannedLog) -> bool {
        let LogReport { members, in_sync, .. } = log.report;
        let is_changing = !members.iter().eq(BTreeSet::from_iter(&log.wanted));
        let is_behind = |it: &BrokerId| {
            self.short_disks.overdue(log.id) != Some(*it)
                && self.view.is_up(*it)
                && !in_sync.contains(it)
                && self.view.can_take_replica(*it, log.id)
        };
        log.id != LogId::Catalog && is_changing && log.wanted.iter().any(is_behind)
    }

    fn copies_under_way(&self) -> usize {
        self.logs.iter().filter(|log| self.is_copying(log)).count()
    }

    fn replace(&mut self, at: usize, out: Option<BrokerId>, spare: Option<BrokerId>) {
        let log = &mut self.logs[at];
        // The newcomer goes last, so that whoever is first has the log and can lead.
        log.wanted.retain(|&broker| Some(broker) != out);
        log.wanted.extend(spare);
        let LogId::Shard(shard, _) = log.id else {
            return self.steps.push(Command::ChooseVoters(log.wanted.iter().copied().collect()));
        };
        self.steps.push(Command::Place { shard, replicas: log.wanted.clone() });
        if let Some(out) = out {
            *self.held.entry(out).or_default() -= 1;
        }
        if let Some(spare) = spare {
            *self.held.entry(spare).or_default() += 1;
        }
    }

    /// The operator will switch a retired broker off, so every log must be heard to do without it.
    fn retire_the_drained(&mut self) {
        let catalog = &self.view.catalog;
        let does_without = |log: &PlannedLog, broker: &BrokerId| match log.id {
            // Until its removal is on disk, the others would wait for it after a power cut.
            LogId::Catalog => {
                log.is_whole() && !self.view.own.catalog_voters_on_disk.contains(broker)
            }
            LogId::Shard(..) => {
                !log.report.members.contains(broker)
                    && is_removal_on_most_disks(self.view, log, broker)
            }
        };
        // A shard that cannot have started has no leader to ask, and the catalog names its members.
        let (waiting, started): (Vec<_>, Vec<_>) =
            catalog.shards().iter().partition(|&(&id, _)| catalog.awaits_bucket(id));
        let is_led = |id| self.logs.iter().any(|log| log.id == id);
        let every_log_has_a_leader = is_led(LogId::Catalog)
            && started.iter().all(|&(&id, info)| is_led(LogId::Shard(id, info.incarnation)));
        for &broker in catalog.brokers().keys() {
            if catalog.is_draining(broker)
                && !catalog.relies_on(broker)
                && !self.health.redirecting.contains(&broker)
                && every_log_has_a_leader
                && waiting.iter().all(|(_, info)| !info.seed.voters.contains(&broker))
                && self.logs.iter().all(|log| does_without(log, &broker))
            {
                // If it comes late, it must not end a later drain.
                self.steps.push(catalog.requested(Command::Retire(broker), catalog.version()));
            }
        }
    }
}

/// The leader's disk is not enough, since that may be the one that is lost.
fn is_removal_on_most_disks(view: &View, log: &PlannedLog, broker: &BrokerId) -> bool {
    let names_it =
        |it: &Holding| it.remains.voters.contains(broker) || it.former_voters.contains(broker);
    let reports = log.report.in_sync.iter().filter_map(|it| view.brokers.get(it));
    let know = reports.filter(|it| !it.holdings.get(&log.id).is_some_and(names_it));
    know.count() > log.wanted.len() / 2
}
