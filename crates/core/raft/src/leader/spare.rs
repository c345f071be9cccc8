//! Sends a busy log's entries in runs to the follower that its majority can do without, the *spare*
//! (journal/a-spare-follower.md).
//!
//! A message, a wake-up and a write cost the same for one small entry as for several. Of three voters, the leader
//! and one follower commit, so only that follower needs each entry at once. But the spare also covers
//! for a slow moment of the other two. So once a commit is late it is sent all that it lacks. If it then
//! makes that commit, it is not held back again for so long that such commits cannot show in a p99.
//!
//! Invariant: this changes only when an entry is sent, and by no more than a round trip.

use std::time::Duration;

use weir_types::{BrokerId, LogIndex, Moment};

use crate::Timing;

/// A longer run would hold up the spare's thread, on which it may lead other logs.
const RUN_BYTES: u64 = 128 << 10;
/// A commit is late when it has taken this much longer than the needed follower usually does.
const LATE_BY: Duration = Duration::from_millis(1);
const REST_AFTER_A_RESCUE: Duration = Duration::from_millis(300);
/// Followers whose answers differ by less are equally quick.
const AS_QUICK: Duration = Duration::from_micros(300);

#[derive(Default)]
pub(super) struct Spare {
    run: Option<Run>,
    /// The spare as of the last commit that was late, and that entry.
    called_for: Option<(BrokerId, LogIndex)>,
    rests_until: Moment,
}

/// The entries that are being held back.
struct Run {
    spare: BrokerId,
    bytes: u64,
    ends_at: Moment,
    /// Those that are not committed, each with the time from which it is late.
    waiting: Vec<(LogIndex, Moment)>,
}

/// A voter that keeps up, and how long its answer to an append usually takes.
pub(super) type Candidate = (BrokerId, Duration);

impl Spare {
    /// The leader has added an entry, and expects more soon. Of two that are equally quick, the `second` is the spare.
    pub fn hold(
        &mut self,
        now: Moment,
        timing: &Timing,
        (index, bytes): (LogIndex, u64),
        [first, second]: [Candidate; 2],
    ) {
        let (needed, spare) =
            if first.1 > second.1 + AS_QUICK { (second, first.0) } else { (first, second.0) };
        let ends_at = now.next_tick(timing.round_trip());
        let run = self.run.get_or_insert(Run { spare, bytes: 0, ends_at, waiting: Vec::new() });
        run.bytes += bytes;
        run.waiting.push((index, now + needed.1 + LATE_BY));
        let is_needed = self.called_for.is_some() || now < self.rests_until;
        if is_needed || run.bytes >= RUN_BYTES || run.spare != spare {
            self.release();
        }
    }

    pub fn release(&mut self) {
        self.run = None;
    }

    /// Ends the run, if that is due.
    pub fn run(&mut self, now: Moment, commit: LogIndex) {
        self.called_for.take_if(|it| it.1 <= commit);
        let Some(run) = &mut self.run else { return };
        run.waiting.retain(|&(index, _)| index > commit);
        if let Some(&(index, _)) = run.waiting.first().filter(|(_, late_at)| now >= *late_at) {
            self.called_for = Some((run.spare, index));
            self.release();
        } else if now >= run.ends_at {
            self.release();
        }
    }

    /// The peer's acknowledgement has left the log committed this far.
    pub fn on_acknowledgement(&mut self, now: Moment, from: BrokerId, commit: LogIndex) {
        if self.called_for.take_if(|it| it.1 <= commit).is_some_and(|it| it.0 == from) {
            self.rests_until = now + REST_AFTER_A_RESCUE;
        }
    }

    pub fn is_held_back(&self, peer: BrokerId) -> bool {
        self.run.as_ref().is_some_and(|run| run.spare == peer)
    }

    pub fn next_wake(&self) -> Moment {
        let Some(run) = &self.run else { return Moment::NEVER };
        run.waiting.first().map_or(run.ends_at, |&(_, late_at)| late_at.min(run.ends_at))
    }
}
