//! How long a member has kept its group waiting, over all coordinators: for its join, for its assignments
//! if it leads, or for partitions that it is to give up. Without this each coordinator would give it a whole
//! rebalance timeout. A leader has one delay for its join and another for its assignments.
//!
//! Invariant: only time after a coordinator has answered the member's heartbeat counts against it.

use std::time::Duration;

use weir_types::Moment;

/// A shorter delay is not worth an entry. No coordinator gives a member less time either.
pub(crate) const LEAST_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(crate) struct Delay {
    /// Under earlier coordinators, as the log had it.
    pub earlier: Duration,
    /// When this one first told the member to act.
    pub told_at: Option<Moment>,
}

impl Delay {
    /// Returns whether the member has just been given a deadline.
    pub fn tell(&mut self, now: Moment) -> bool {
        let is_first = self.told_at.is_none();
        self.told_at.get_or_insert(now);
        is_first && !self.earlier.is_zero()
    }

    /// `NEVER` unless it has used some of its `timeout` before, and has been told again.
    pub fn deadline(&self, timeout: Duration) -> Moment {
        let left = timeout.saturating_sub(self.earlier).max(LEAST_DELAY);
        self.told_at.filter(|_| !self.earlier.is_zero()).map_or(Moment::NEVER, |at| at + left)
    }

    /// `None` if it has no delay, and zero if that is still too short to log. This coordinator's part is
    /// rounded down to a power of two seconds, so that a long one takes few entries.
    pub fn to_log(self, now: Moment) -> Option<Duration> {
        let seconds = self.told_at.map_or(0, |at| (now - at).as_secs());
        let total =
            self.earlier + Duration::from_secs(seconds.checked_ilog2().map_or(0, |it| 1 << it));
        let is_any = self.told_at.is_some() || !total.is_zero();
        is_any.then_some(if total < LEAST_DELAY { Duration::ZERO } else { total })
    }
}
