//! Makes a shard's revival wait while replicas that have returned try to elect a leader.
//!
//! They may have records that the survivor lacks (P1). A closed shard holds no election, so the
//! revival is not announced meanwhile, and the catalog's leader reopens the shard. If they elect
//! nobody, the revival goes on.

use std::time::Duration;

use weir_types::{LogId, Moment, assert_ascending, timing};

use crate::turn::Turn;

/// Time for a few elections, and for replicas to rejoin after a power cut.
const ELECTS_WITHIN: Duration = Duration::from_secs(5);
assert_ascending!(timing::ELECTION_MAX.saturating_mul(3), ELECTS_WITHIN);

#[derive(Default)]
pub(super) struct RevivalPause {
    /// The operator may revive a shard whose majority is up, so only a return counts.
    lacked_majority: bool,
    until: Option<Moment>,
}

impl RevivalPause {
    pub fn poll(&mut self, turn: &Turn, log: LogId) {
        let lacks_majority = !turn.view.is_majority_up(log);
        let has_returned =
            std::mem::replace(&mut self.lacked_majority, lacks_majority) && !lacks_majority;
        if has_returned || (self.is_on() && turn.view.own.given_up.includes(log)) {
            self.until = Some(turn.now + ELECTS_WITHIN);
        }
        self.until.take_if(|until| turn.now >= *until);
    }

    pub fn is_on(&self) -> bool {
        self.until.is_some()
    }
}
