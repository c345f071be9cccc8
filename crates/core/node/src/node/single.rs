//! A cluster's single broker, which has no peers for as long as its generation lasts.
//!
//! Invariant (P1): once a disk has run as a single broker's, its logs hear no other broker and tell none
//! anything. So an old copy that a false vouch has started can harm no cluster that grew from it.

use std::time::Duration;

use weir_catalog::Rejection;
use weir_types::{BrokerId, Moment};

use super::Node;
use crate::disk_standing::Evidence;
use crate::interface::message::Body;
use crate::{version_4, voters};

pub(super) const OUTGROWN: &str = "old disk: it is from before the other brokers joined, so it \
    serves nobody; stop this broker, and start it on its newer disk or an empty one";
/// A broker that wants to join sends several heartbeats in this time.
const CALLER_IS_NAMED_FOR: Duration = Duration::from_secs(2);

impl Node {
    pub(super) fn is_sole_voter(&self) -> bool {
        voters::is_sole_voter(&self.copy.replica, self.config.me)
    }

    pub(super) fn is_isolated(&self) -> bool {
        self.disk.is_single() && self.is_sole_voter()
    }

    /// Call after each poll of the catalog. A copy that is mute, or still replays, may be of long ago.
    pub(super) fn note_whether_single(&mut self, now: Moment) {
        let copy = &self.copy;
        if copy.replica.has_rejoined()
            && !copy.is_replaying()
            && copy.catalog.founding().brokers > 0
        {
            self.weigh(
                now,
                Evidence::RunsAsSingle(copy.catalog.is_single() && self.is_sole_voter()),
            );
            if self.disk.is_single() {
                self.copy.witness.ask_despite_the_proof();
            }
        }
    }

    /// All that an isolated broker does with a message.
    pub(super) fn turn_away(&mut self, now: Moment, from: BrokerId, body: &Body) {
        let Body::Heartbeat(heartbeat) = body else { return };
        self.caller = Some((from, now));
        if version_4::has_outgrown(from, heartbeat, &self.copy) {
            self.weigh(now, Evidence::Outgrown);
        }
    }

    /// A rehearsal on a copy of the bucket has a later generation too, so the archive's word comes first.
    pub(super) fn hear_of_a_later_generation(&mut self, now: Moment) {
        if self.is_isolated() && !self.copy.witness.is_satisfied() {
            self.weigh(now, Evidence::Outgrown);
        }
    }

    pub(super) fn trouble_with_a_caller(&self, now: Moment) -> Option<String> {
        let (caller, _) = self.caller.filter(|&(_, at)| now - at < CALLER_IS_NAMED_FOR)?;
        Some(Rejection::SingleBroker(caller).to_string())
    }
}
