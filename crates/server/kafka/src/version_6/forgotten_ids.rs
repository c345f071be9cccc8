//! Keeps aiokafka from forgetting its member id while it still has its positions.
//!
//! At UNKNOWN_MEMBER_ID or ILLEGAL_GENERATION it drops its id and generation, and then commits. That
//! looks like a tool's commit, so an empty group takes it, even for a topic that was created again.
//! Told of a rebalance instead, it gives up its partitions all the same, but commits under its old id.
//!
//! Only an eager consumer may be told so. A cooperative one would keep its partitions.

use std::cell::Cell;

use kafka_protocol::messages::ApiKey;

use crate::codes::Code;
use crate::quirks::profile::ClientProfile;

/// What to answer a member in place of `code`.
pub fn code_for_member(profile: ClientProfile, api: ApiKey, version: i16, code: i16) -> i16 {
    let is_put_out = [Code::UnknownMemberId.code(), Code::IllegalGeneration.code()].contains(&code);
    if is_put_out && profile.commits_after_it_is_put_out(api, version) {
        Code::RebalanceInProgress.code()
    } else {
        code
    }
}

/// A member that was put out comes back as a newcomer, whose fence admits every topic. A commit that
/// it sends behind its join or its sync has the new id, but the old positions.
#[derive(Default)]
pub struct Readmission(Cell<Stage>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Over,
    Joining,
    Assigned,
}

impl Readmission {
    pub fn begin(&self) {
        self.0.set(Stage::Joining);
    }

    pub fn note_assignment(&self) {
        self.step(Stage::Joining, Stage::Assigned);
    }

    /// It asks for the group's offsets, or joins again, only once it has dropped its old positions.
    pub fn end_if_assigned(&self) {
        self.step(Stage::Assigned, Stage::Over);
    }

    /// Told of a rebalance, it joins again, so this never lasts.
    pub fn refuses_commits(&self) -> bool {
        self.0.get() != Stage::Over
    }

    fn step(&self, from: Stage, to: Stage) {
        if self.0.get() == from {
            self.0.set(to);
        }
    }
}
