//! What a broker does so that `weir restore` does not end its cluster by mistake: it answers a roll
//! call, and leaves heartbeats in the bucket. Its looks for that call also show whether the bucket is in reach.

use std::time::Duration;

use weir_catalog::{ANSWER_ROLL_CALL_EVERY, Catalog, HEARTBEAT_EVERY};
use weir_index::BucketError;
use weir_machine::interface::bucket_check::{CheckJob, Marker};
use weir_types::{BrokerId, Moment};

use super::RETRY_AFTER;
use super::standing_aside::ALONE_FOR;
use crate::clocks::Witness;

/// Less than a roll call lasts, so a broker that was cut off all through one says so at its end.
const IN_REACH_FOR: Duration = Duration::from_secs(10);
/// So that an outage shows within the 9 s for which a change waits for the archive.
pub(super) const SILENT_SOONER_BY: Duration = Duration::from_millis(1500);
/// A look is given up after this, so that a request that hangs does not hide the end of an outage.
const LOOK_TAKES: Duration = Duration::from_secs(10);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const _: () = assert!(IN_REACH_FOR.as_secs() < ALONE_FOR.as_secs());
const _: () = assert!(LOOK_TAKES.as_secs() + LOOK_AGAIN_AFTER.as_secs() < ALONE_FOR.as_secs());

/// A job that is under way is due `NEVER`.
#[derive(Default)]
pub(super) struct SignsOfLife {
    answer_at: Moment,
    heartbeat_at: Moment,
    in_reach_until: Moment,
    /// Why the last look failed.
    pub failure: Option<BucketError>,
    asked_at: Moment,
    /// The bucket's last word on this broker's clock.
    pub verdict: Witness,
}

impl SignsOfLife {
    /// Whether this broker would have heard a roll call.
    pub fn is_in_reach(&self, now: Moment) -> bool {
        now < self.in_reach_until
    }

    /// With a `marker`, the look succeeds only if that can be written too.
    pub fn answer_roll_call(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        me: BrokerId,
        marker: Option<Marker>,
        start: impl FnOnce(CheckJob),
    ) {
        if now >= self.answer_at {
            (self.asked_at, self.answer_at) = (now, Moment::NEVER);
            let (cluster, generation) = (catalog.cluster(), catalog.generation());
            start(CheckJob::AnswerRollCall { cluster, generation, me, marker, within: LOOK_TAKES });
        }
    }

    pub fn answered(&mut self, now: Moment, outcome: Result<(), BucketError>) {
        self.verdict = match outcome {
            Ok(()) => Witness::Accepts(self.asked_at),
            Err(BucketError::WrongClock(_)) => Witness::Refuses(self.asked_at),
            Err(_) => self.verdict,
        };
        self.failure = outcome.err();
        self.answer_at = now + LOOK_AGAIN_AFTER;
        if self.failure.is_none() {
            self.answer_at = now + ANSWER_ROLL_CALL_EVERY;
            self.in_reach_until = now + IN_REACH_FOR;
        }
    }

    /// A cluster that is read-only has nothing to lose by a restore, and must delete nothing.
    pub fn heartbeat(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        me: BrokerId,
        may_delete: bool,
        start: impl FnOnce(CheckJob),
    ) {
        if now >= self.heartbeat_at && catalog.is_writable() {
            self.heartbeat_at = Moment::NEVER;
            let (cluster, generation) = (catalog.cluster(), catalog.generation());
            start(CheckJob::Heartbeat { cluster, generation, me, may_delete });
        }
    }

    pub fn wrote(&mut self, now: Moment, is_written: bool) {
        self.heartbeat_at = now + if is_written { HEARTBEAT_EVERY } else { RETRY_AFTER };
    }
}
