//! What would be left of a log if only this replica were: the facts for an operator's decision.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_log::{Checkpoint, Standing};
use weir_records::{BrokerId, Position};

use super::Replica;
use crate::Trouble;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// By its own log, so none if it has no log.
    pub voters: BTreeSet<BrokerId>,
    pub standing: Standing,
    /// The last entry that it knows to be committed.
    pub committed: Position,
    /// The last entry that it can read. `None` if it has no log.
    pub last: Option<Position>,
    /// It has heard from enough voters to know that no majority can vouch for every commit.
    pub is_beyond_repair: bool,
}

impl Replica {
    pub fn remains(&self) -> Remains {
        let store = self.local.store();
        Remains {
            voters: store.voters().clone(),
            standing: self.local.standing,
            committed: store.committed(),
            last: store.exists().then_some(store.last),
            is_beyond_repair: matches!(self.trouble(), Some(Trouble::MajorityLost(_))),
        }
    }

    /// What its entries follow on from, if it has a log.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        Some(self.local.store()).filter(|store| store.exists()).map(|store| &store.checkpoint)
    }

    /// Whether its log has this very entry, and so all that came before it.
    pub fn holds(&self, position: Position) -> bool {
        self.local.store().holds(position)
    }
}
