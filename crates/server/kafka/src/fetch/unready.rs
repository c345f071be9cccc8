//! Says what a client hears of a partition whose records are still on their way from the disk or the bucket.
//!
//! Kafka has no such state. To brod, "no error, no records" below the end means that compaction took the
//! offset, and it moves on to the next.
//!
//! Invariant: a response with no records at all says that of no partition. Beside another partition's
//! records it may, since Kafka does so too whenever the next batch would exceed a limit.

use std::time::Duration;

use weir_types::assert_ascending;
use weir_types::timing::clients;

use super::{Limits, Part};
use crate::codes;
use crate::quirks::profile::ClientProfile;

/// sarama's heartbeats wait behind its fetches, and its session lasts ten seconds.
pub(super) const HOLD: Duration = Duration::from_secs(3);
assert_ascending!(HOLD, clients::HEARTBEAT_SLACK);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum IfUnready {
    /// A fetch that continues a session hears only of the partitions that have news.
    LeaveOut,
    /// librdkafka and KafkaJS accept that in any response. At the error, KafkaJS would rejoin its group.
    HoldThenLeaveOut,
    /// Java, sarama and kafka-go reject a full response that lacks a partition.
    HoldThenRefuse,
}

impl IfUnready {
    pub fn of(session_epoch: i32, profile: ClientProfile, version: i16) -> Self {
        if session_epoch > 0 {
            Self::LeaveOut
        } else if profile.accepts_a_partition_left_out(version, session_epoch) {
            Self::HoldThenLeaveOut
        } else {
            Self::HoldThenRefuse
        }
    }

    /// How long beyond its own wait a fetch is held, if it has no records at all.
    pub fn hold(self) -> Duration {
        if self == Self::LeaveOut { Duration::ZERO } else { HOLD }
    }

    pub fn apply(self, part: &mut Part, limits: &Limits, taken: usize) {
        let is_passed_over = |served| limits.passes_over(served, taken);
        if !part.needs_action() && part.outcome.as_ref().is_ok_and(is_passed_over) {
            match self {
                Self::LeaveOut | Self::HoldThenLeaveOut => part.is_left_out = true,
                Self::HoldThenRefuse if taken == 0 => part.outcome = Err(codes::UNREADY),
                Self::HoldThenRefuse => {}
            }
        }
    }
}
