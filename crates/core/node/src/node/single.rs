//! A cluster's single broker, which has no peers for as long as its generation lasts.
//!
//! Invariant (P1): once a disk has run as a single broker's, its logs hear no other broker and tell none
//! anything. So an old copy that a false vouch has started can harm no cluster that grew from it.

use std::time::Duration;

use weir_catalog::Rejection;
use weir_machine::disk_standing::{Doubt, Evidence};
use weir_machine::interface::message::Body;
use weir_machine::voters;
use weir_types::{BrokerId, Moment, assert_ascending, timing};

use super::Node;

const PERHAPS_OUTGROWN: &str = "old disk: a later generation calls this broker, so it serves nobody \
    until the bucket answers; keep this disk, since that may be a rehearsal on a copy of the bucket";
const OUTGROWN: &str = "old disk: it is from before the other brokers joined, so it \
    serves nobody; stop this broker, and start it on its newer disk or an empty one. If those brokers \
    only rehearse a restore on a copy of the bucket, keep this disk, and run `weir vouch`";
/// A broker that wants to join sends several heartbeats in this time.
const CALLER_IS_NAMED_FOR: Duration = Duration::from_secs(2);
assert_ascending!(timing::BROKER_HEARTBEAT_EVERY.saturating_mul(3), CALLER_IS_NAMED_FOR);

impl Node {
    pub(super) fn is_sole_voter(&self) -> bool {
        voters::is_sole_voter(&self.copy.replica, self.config.me)
    }

    /// The previous release also called a disk single while it had learners, whose answers it needs.
    pub(super) fn is_isolated(&self) -> bool {
        let has_learners = !self.copy.replica.latest_membership().learners.is_empty();
        self.disk.has(Doubt::Outgrown)
            || (self.disk.is_single() && self.is_sole_voter() && !has_learners)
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
        }
    }

    /// Call for each message. Returns whether nothing else may see it.
    pub(super) fn turns_away(&mut self, now: Moment, from: BrokerId, body: &Body) -> bool {
        if let Body::Heartbeat(_) = body
            && self.disk.is_single()
            && self.is_sole_voter()
        {
            self.caller = self.is_isolated().then_some((from, now));
        }
        self.is_isolated()
    }

    /// A rehearsal on a copy of the bucket has a later generation too, so the archive's word comes first.
    /// Its brokers keep calling, so nothing is lost by waiting for that.
    pub(super) fn hear_of_a_later_generation(&mut self, now: Moment) {
        let cannot_ask = self.copy.replica.damage().checkpoint && self.copy.witness.is_unheard();
        if self.is_isolated() && (cannot_ask || !self.copy.witness.may_be_satisfied()) {
            self.has_only_a_callers_word |= !self.disk.has(Doubt::Outgrown) && !cannot_ask;
            self.weigh(now, Evidence::Outgrown);
        }
    }

    /// Call after each poll of the catalog. The answer counts as it would have, had it come first.
    pub(super) fn hold_a_caller_against_the_archive(&mut self, now: Moment) {
        let witness = &self.copy.witness;
        if self.has_only_a_callers_word && !witness.is_unheard() && witness.may_be_satisfied() {
            self.has_only_a_callers_word = false;
            self.weigh(now, Evidence::NeverOutgrown);
        }
    }

    pub(super) fn why_outgrown(&self) -> &'static str {
        match self.has_only_a_callers_word && self.copy.witness.is_unheard() {
            true => PERHAPS_OUTGROWN,
            false => OUTGROWN,
        }
    }

    pub(super) fn trouble_with_a_caller(&self, now: Moment) -> Option<String> {
        let (caller, _) = self.caller.filter(|&(_, at)| now - at < CALLER_IS_NAMED_FOR)?;
        Some(Rejection::SingleBroker(caller).to_string())
    }
}
