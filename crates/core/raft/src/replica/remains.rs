//! What would be left of a log if only this replica were: the facts for an operator's decision.

use std::collections::BTreeSet;

use weir_log::{Checkpoint, Standing};
use weir_types::{BrokerId, Position};

use super::{Replica, Role};
use crate::Trouble;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remains {
    /// By its own log, so none if it has no log.
    pub voters: BTreeSet<BrokerId>,
    /// `Incomplete` also while it has damage to repair.
    pub standing: Standing,
    /// The last entry that it knows to be committed.
    pub committed: Position,
    /// The last entry before any damage. `None` if it has no log.
    pub last: Option<Position>,
    /// The entries after `last`: the first is damaged, and the others depend on it.
    pub cut_off: u64,
    /// It has heard from enough voters to know that no majority can vouch for every commit.
    pub is_beyond_repair: bool,
}

impl Remains {
    /// A learner that is still being filled lacks entries too, but nothing waits for its vote.
    pub fn is_damaged_voter(&self, holder: BrokerId) -> bool {
        self.standing == Standing::Incomplete && self.voters.contains(&holder)
    }
}

impl Replica {
    pub fn remains(&self) -> Remains {
        let store = self.raft.store();
        let last = self.intact_through().or(store.exists().then_some(store.checkpoint.position));
        let is_lost = |trouble| match (trouble, &self.role) {
            (Trouble::WaitingFor(_), Role::Mute(rejoin)) => rejoin.knows_no_majority(),
            (trouble, _) => {
                matches!(trouble, Trouble::MajorityLost(_) | Trouble::NoGoodCopy { .. })
            }
        };
        Remains {
            voters: store.voters().clone(),
            standing: if self.is_damaged() { Standing::Incomplete } else { self.raft.standing },
            committed: store.committed().min(last.unwrap_or_default()),
            last,
            cut_off: last.map_or(0, |last| store.last.index.0 - last.index.0),
            is_beyond_repair: self.trouble().is_some_and(is_lost),
        }
    }

    /// What its entries follow on from, if it has a log and that is not damaged.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        let store = self.raft.store();
        (store.exists() && !store.damage.checkpoint).then_some(&store.checkpoint)
    }

    /// Whether its log has this very entry, and so all that came before it.
    pub fn holds(&self, position: Position) -> bool {
        self.raft.store().holds(position)
    }
}
