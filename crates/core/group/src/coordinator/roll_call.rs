//! Notes in the log which members have not come to this coordinator, and what is left of their sessions.
//!
//! Its successor goes on from there. Otherwise a dead member would keep its partitions, and hold up
//! every rebalance, for as long as each coordinator is replaced within a session.
//!
//! Invariant: only time in which some coordinator was there to hear it counts against a member. A
//! group whose members all come within `GRACE` costs one look, and nothing in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_types::{ClusterVersion, Moment};

use super::Coordinator;
use crate::live::LiveGroup;
use crate::outbox::Awaited;
use crate::stored_group::Group;
use crate::{Absences, ChangeId, GroupChange, Groups, limits};

/// A live member has come by then, with the usual heartbeats. No coordinator gives a member less.
const GRACE: Duration = limits::HEARTBEAT_INTERVAL.saturating_add(Duration::from_secs(1));
const BETWEEN_CALLS: Duration = Duration::from_secs(1);
/// Members that come one after another are logged together.
const AFTER_A_REQUEST: Duration = Duration::from_millis(100);

/// The groups that may have absent members.
#[derive(Default)]
pub(super) struct RollCalls {
    calls: BTreeMap<Arc<str>, RollCall>,
    timers: BTreeSet<(Moment, Arc<str>)>,
}

struct RollCall {
    at: Moment,
    loaded_at: Moment,
    /// The times are logged at ever longer intervals. Who has come or gone is logged at once.
    log_times_at: Moment,
    proposal: Option<ChangeId>,
}

impl RollCalls {
    /// For a group that has just been loaded.
    pub fn begin(&mut self, now: Moment, name: &str, stored: &Group, live: &mut LiveGroup) {
        for (id, left) in &stored.absences {
            // Nothing is left to one that has been put out already.
            live.end_session_by(id, if left.is_zero() { now } else { now + GRACE.max(*left) });
        }
        let at = now + if stored.absences.len() == 0 { GRACE } else { BETWEEN_CALLS };
        self.take(name);
        self.put(name, RollCall { at, loaded_at: now, log_times_at: at, proposal: None });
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
        self.timers.remove(&(call.at, name));
        Some(call)
    }

    fn put(&mut self, name: &str, call: RollCall) {
        let name = Arc::<str>::from(name);
        self.timers.insert((call.at, name.clone()));
        self.calls.insert(name, call);
    }
}

impl Coordinator {
    pub(super) fn next_roll_call(&self) -> Moment {
        self.roll_calls
            .timers
            .first()
            .map_or(Moment::NEVER, |(at, _)| self.queue.paid_at().max(*at))
    }

    /// Takes only the time that the `queue` has to spare.
    pub(super) fn call_rolls(&mut self, now: Moment, groups: &Groups) {
        while self.queue.has_credit(now)
            && let Some((_, name)) =
                self.roll_calls.timers.first().filter(|it| it.0 <= now).cloned()
        {
            let mut call = self.roll_calls.take(&name).expect("a timer has its call");
            if call.proposal.is_some_and(|it| self.outbox.awaited.contains_key(&it)) {
                self.roll_calls.put(&name, RollCall { at: now + AFTER_A_REQUEST, ..call });
            } else if self.call_roll(now, groups, &name, &mut call) {
                let at = call.log_times_at.min(now + BETWEEN_CALLS);
                self.roll_calls.put(&name, RollCall { at, ..call });
            }
        }
    }

    /// Returns whether the group needs another.
    fn call_roll(&mut self, now: Moment, groups: &Groups, name: &str, call: &mut RollCall) -> bool {
        let (members, weight) = self.live.size(name);
        self.queue.charge_for_reading(now, members, weight);
        let (Some(stored), Some(live)) = (groups.get(name), self.live.get(name)) else {
            return false;
        };
        if self.version < ClusterVersion::THIRD {
            return false;
        }
        let logs_times = call.log_times_at <= now;
        if logs_times {
            call.log_times_at = now + (now - call.loaded_at);
        }
        let absent = stored.member_ids().filter_map(|id| Some((id, live.absent_until(id)? - now)));
        let absent = Vec::from_iter(absent);
        let absences = Absences::from_iter(absent.iter().filter_map(|&(id, left)| {
            let logged = stored.absences.get(id);
            let is_late = logged.is_some() || call.loaded_at + GRACE <= now;
            let is_news = (logs_times && is_late) || left.is_zero();
            Some((id.into(), if is_news { left } else { *logged? }))
        }));
        let has_changed = absences != stored.absences;
        if has_changed {
            self.queue.charge_for_logging(now, weight);
            let change = GroupChange::Absences { group: name.into(), absences };
            call.proposal = Some(self.outbox.propose(change, Awaited::Nobody));
        }
        has_changed || !absent.is_empty()
    }
}
