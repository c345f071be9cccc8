//! Notes in the log which members have not come to this coordinator, and what is left of their sessions.
//!
//! Its successor goes on from there. Otherwise a dead member would keep its partitions, and hold up
//! every rebalance, for as long as each coordinator is replaced within a session. A classic member that
//! leaves is noted likewise, with nothing left, since the group metadata has it until the rebalance ends.
//! So is the `delay` of a member that holds up a rebalance.
//!
//! Invariant: only time in which some coordinator was there to hear it counts against a member. A
//! group whose members all come within `GRACE` costs one look, and nothing in the log, except in [`Unrest`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_types::{Moment, Ticket};

use super::Coordinator;
use crate::delay::LEAST_DELAY;
use crate::groups::stored_group::Group;
use crate::live::LiveGroup;
use crate::outbox::Awaited;
use crate::{Absences, ChangeId, Delays, GroupChange, GroupReply, Groups, limits};

/// A live member has come by then, with the usual heartbeats. Only in unrest does a coordinator give one less.
const GRACE: Duration = limits::HEARTBEAT_INTERVAL.saturating_add(Duration::from_secs(1));
const BETWEEN_CALLS: Duration = Duration::from_secs(1);
/// A successor knows nothing of the time since the last entry. That is a second, or this part of a reign.
const FORGOTTEN_PART: u32 = 8;
/// Members that come one after another are logged together.
const AFTER_A_REQUEST: Duration = Duration::from_millis(100);

/// When a shard's last few coordinators began, as one replica saw it.
///
/// If they all did within a minute, the next may not last for `GRACE` either. It then counts a member's
/// absence from its first second, and gives it only what is left of its session.
#[derive(Default)]
pub struct Unrest([Option<Moment>; 5]);

impl Unrest {
    pub fn note_new_coordinator(&mut self, now: Moment) {
        self.0.rotate_right(1);
        self.0[0] = Some(now);
    }

    fn prevails(&self) -> bool {
        matches!(self.0, [Some(last), .., Some(first)] if last - first < Duration::from_secs(60))
    }
}

/// The groups that may have absent members.
#[derive(Default)]
pub(super) struct RollCalls {
    is_in_unrest: bool,
    calls: BTreeMap<Arc<str>, RollCall>,
    timers: BTreeSet<(Moment, Arc<str>)>,
    /// The timers of those for which members wait.
    awaited: BTreeSet<(Moment, Arc<str>)>,
}

struct RollCall {
    at: Moment,
    loaded_at: Moment,
    /// The times are logged at ever longer intervals. Who has come or gone is logged at once.
    log_times_at: Moment,
    proposal: Option<ChangeId>,
    /// The answers to members that have left since that proposal. They wait for the next.
    farewells: Vec<(Ticket, GroupReply)>,
}

impl RollCall {
    fn new(now: Moment, log_times_at: Moment) -> Self {
        let at = log_times_at;
        Self { at, loaded_at: now, log_times_at, proposal: None, farewells: Vec::new() }
    }
}

impl RollCalls {
    fn grace(&self) -> Duration {
        if self.is_in_unrest { BETWEEN_CALLS } else { GRACE }
    }

    pub fn held(&self) -> impl Iterator<Item = Ticket> {
        self.calls.values().flat_map(|call| &call.farewells).map(|(ticket, _)| *ticket)
    }

    /// Keeps an answer until the group's next call has been applied.
    pub fn hold(&mut self, now: Moment, name: &str, farewell: (Ticket, GroupReply)) {
        let mut call = self.take(name).unwrap_or_else(|| RollCall::new(now, Moment::NEVER));
        call.farewells.push(farewell);
        self.put(name, RollCall { at: now, ..call });
    }

    /// For a group that has just been loaded.
    pub fn begin(&mut self, now: Moment, name: &str, stored: &Group, live: &mut LiveGroup) {
        for (id, left) in &stored.absences {
            // Nothing is left to one that has been put out already.
            live.end_session_by(
                id,
                if left.is_zero() { now } else { now + self.grace().max(*left) },
            );
        }
        stored.delays.into_iter().for_each(|(id, earlier)| live.resume_delay(id, *earlier));
        for (id, earlier) in &stored.delays_in_assigning {
            live.resume_delay_in_assigning(id, *earlier);
        }
        let noted = stored.absences.len() + stored.delays.len() + stored.delays_in_assigning.len();
        let at = now + if noted == 0 { self.grace() } else { BETWEEN_CALLS };
        let farewells = self.take(name).map(|call| call.farewells).unwrap_or_default();
        self.put(name, RollCall { farewells, ..RollCall::new(now, at) });
    }

    /// A member has been told to act.
    pub fn watch_delays(&mut self, now: Moment, name: &str) {
        let at = now + LEAST_DELAY;
        if self.calls.get(name).is_none_or(|call| at < call.at) {
            let call = self.take(name).unwrap_or_else(|| RollCall::new(now, Moment::NEVER));
            self.put(name, RollCall { at, ..call });
        }
    }

    /// A request may be from a member that the log calls absent, which the next coordinator must
    /// not believe.
    pub fn hasten(&mut self, now: Moment, groups: &Groups, name: &str) {
        let at = now + AFTER_A_REQUEST;
        let has_absences = || groups.get(name).is_some_and(|it| it.absences.len() > 0);
        let may_wait =
            |call: &RollCall| call.at <= at || (call.proposal.is_none() && !has_absences());
        if !self.calls.get(name).is_none_or(may_wait)
            && let Some(call) = self.take(name)
        {
            self.put(name, RollCall { at, ..call });
        }
    }

    fn take(&mut self, name: &str) -> Option<RollCall> {
        let (name, call) = self.calls.remove_entry(name)?;
        self.awaited.remove(&(call.at, name.clone()));
        self.timers.remove(&(call.at, name));
        Some(call)
    }

    fn put(&mut self, name: &str, call: RollCall) {
        let name = Arc::<str>::from(name);
        self.timers.insert((call.at, name.clone()));
        if !call.farewells.is_empty() {
            self.awaited.insert((call.at, name.clone()));
        }
        self.calls.insert(name, call);
    }
}

impl Coordinator {
    /// Call before any request, once `unrest` has noted this coordinator too.
    pub fn follow(&mut self, unrest: &Unrest) {
        self.roll_calls.is_in_unrest = unrest.prevails();
    }

    pub(super) fn next_roll_call(&self) -> Moment {
        let RollCalls { timers, awaited, .. } = &self.roll_calls;
        let next = timers.first().map_or(Moment::NEVER, |(at, _)| self.queue.paid_at().max(*at));
        awaited.first().map_or(next, |(at, _)| next.min(*at))
    }

    /// Takes only the time that the `queue` has to spare, unless a member waits for the answer to a
    /// request that has had its turn. Another user's flood may leave no time at all.
    pub(super) fn call_rolls(&mut self, now: Moment, groups: &Groups) {
        loop {
            let RollCalls { timers, awaited, .. } = &self.roll_calls;
            let timers = if self.queue.has_credit(now) { timers } else { awaited };
            let Some((_, name)) = timers.first().filter(|it| it.0 <= now).cloned() else { return };
            let call = self.roll_calls.take(&name).expect("a timer has its call");
            self.call_in_turn(now, groups, &name, call);
        }
    }

    /// Answers a classic member that has left, once the log says that it has.
    pub(super) fn bid_farewell(
        &mut self,
        now: Moment,
        groups: &Groups,
        name: &str,
        farewell: (Ticket, GroupReply),
    ) {
        // Without a call under way, nobody is absent whose time would have to be logged.
        let call = self.roll_calls.take(name);
        let mut call = call.unwrap_or_else(|| RollCall::new(now, Moment::NEVER));
        call.farewells.push(farewell);
        self.call_in_turn(now, groups, name, call);
    }

    /// Proposes who has gone. False if that must wait for an earlier proposal.
    pub(super) fn call_roll_at_once(&mut self, now: Moment, groups: &Groups, name: &str) -> bool {
        let call = self.roll_calls.take(name).unwrap_or_else(|| RollCall::new(now, Moment::NEVER));
        let must_wait = call.proposal.is_some_and(|it| self.outbox.awaited.contains_key(&it));
        self.call_in_turn(now, groups, name, call);
        !must_wait
    }

    /// A group has one proposal under way at most, so members that leave together share an entry.
    fn call_in_turn(&mut self, now: Moment, groups: &Groups, name: &str, mut call: RollCall) {
        if call.proposal.is_some_and(|it| self.outbox.awaited.contains_key(&it)) {
            let at = if call.at > now { call.at } else { Moment::NEVER };
            return self
                .roll_calls
                .put(name, RollCall { at: at.min(now + AFTER_A_REQUEST), ..call });
        }
        // Metadata that names a leaver may still be on its way through the log.
        let has_leavers = !call.farewells.is_empty();
        let needs_another = self.call_roll(now, groups, name, &mut call) || has_leavers;
        // If these are left, the log has nothing to learn from them.
        call.farewells.drain(..).for_each(|(ticket, reply)| self.outbox.reply(ticket, reply));
        if needs_another {
            let at = call.log_times_at.min(now + BETWEEN_CALLS);
            self.roll_calls.put(name, RollCall { at, ..call });
        }
    }

    /// Returns whether the group needs another.
    fn call_roll(&mut self, now: Moment, groups: &Groups, name: &str, call: &mut RollCall) -> bool {
        let (members, weight) = self.live.size(name);
        self.queue.charge_for_reading(now, members, weight);
        let (Some(stored), Some(live)) = (groups.get(name), self.live.get(name)) else {
            return false;
        };
        let logs_times = call.log_times_at <= now;
        if logs_times {
            call.log_times_at = now + BETWEEN_CALLS.max((now - call.loaded_at) / FORGOTTEN_PART);
        }
        let absent = stored.member_ids().filter_map(|id| Some((id, live.absent_until(id)? - now)));
        let absent = Vec::from_iter(absent);
        let absences = Absences::from_iter(absent.iter().filter_map(|&(id, left)| {
            let logged = stored.absences.get(id);
            let is_late = logged.is_some() || call.loaded_at + self.roll_calls.grace() <= now;
            let is_news = (logs_times && is_late) || left.is_zero();
            Some((id.into(), if is_news { left } else { *logged? }))
        }));
        let has_changed = absences != stored.absences;
        if has_changed {
            // The entry has only their ids and times, however heavy the group is.
            let bytes = absent.iter().map(|(id, _)| id.len() + size_of::<Duration>()).sum();
            self.queue.charge_for_logging(now, bytes);
            let change = GroupChange::Absences { group: name.into(), absences };
            let awaited = Awaited::Farewells(std::mem::take(&mut call.farewells));
            call.proposal = Some(self.outbox.propose(change, awaited));
        }
        let has_delays = self.log_delays(now, stored, name, call);
        has_changed || !absent.is_empty() || has_delays
    }

    /// Returns whether the group needs another call for them.
    fn log_delays(&mut self, now: Moment, stored: &Group, name: &str, call: &mut RollCall) -> bool {
        let Some(live) = self.live.get(name) else {
            return false;
        };
        let mut has_any = false;
        let [delays, in_assigning] = [LiveGroup::delay, LiveGroup::delay_in_assigning].map(|of| {
            let all = stored.member_ids().filter_map(|id| Some((id, of(live, id)?.to_log(now)?)));
            let all = Vec::from_iter(all);
            has_any |= !all.is_empty();
            let long = all.iter().filter(|(_, delay)| !delay.is_zero());
            Delays::from_iter(long.map(|&(id, delay)| (id.into(), delay)))
        });
        let has_changed = delays != stored.delays || in_assigning != stored.delays_in_assigning;
        if has_changed {
            self.queue.charge_for_logging(now, self.live.size(name).1);
            let change = GroupChange::Delays { group: name.into(), delays, in_assigning };
            call.proposal = Some(self.outbox.propose(change, Awaited::Nobody));
        }
        has_changed || has_any
    }
}
