//! The partitions that are leaving a shard, and how far each has come. A part of the ledger.
//!
//! ```text
//! Open ── Freeze ──► Frozen ── assignment: that cut is recorded ► Final
//!   ▲                  │
//!   └────── Thaw ──────┘
//! ```
//!
//! Invariant (P3, I4): a partition is handed over only once its move's stage is final. It then
//! neither takes a record nor answers a read until an assignment says what came of that. Until then
//! the shard may thaw it by itself, so a bucket or a catalog that fails cannot keep a partition
//! frozen (I3).

use std::collections::BTreeMap;

use weir_catalog::{MoveId, MoveRole};
use weir_types::{LogIndex, PartitionId};

#[derive(Clone, Default)]
pub struct OutgoingMoves(pub(crate) BTreeMap<PartitionId, (MoveId, MoveStage)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveStage {
    /// It is to leave, but still takes records.
    Open,
    /// It has taken no record since this cut.
    Frozen(LogIndex),
    /// The catalog has recorded all its records, and only the catalog can give it back.
    Final,
}

impl OutgoingMoves {
    pub fn get(&self, partition: PartitionId) -> Option<(MoveId, MoveStage)> {
        self.0.get(&partition).copied()
    }

    pub fn stages(&self) -> impl Iterator<Item = MoveStage> {
        self.0.values().map(|&(_, stage)| stage)
    }

    #[inline]
    pub(crate) fn is_frozen(&self, partition: PartitionId) -> bool {
        self.get(partition).is_some_and(|(_, stage)| stage != MoveStage::Open)
    }

    pub(crate) fn freeze(&mut self, cut: LogIndex, can_move: impl Fn(PartitionId) -> bool) {
        for (&partition, (_, stage)) in &mut self.0 {
            if *stage == MoveStage::Open && can_move(partition) {
                *stage = MoveStage::Frozen(cut);
            }
        }
    }

    pub(crate) fn thaw(&mut self) {
        for (_, stage) in self.0.values_mut().filter(|(_, stage)| *stage != MoveStage::Final) {
            *stage = MoveStage::Open;
        }
    }

    /// Goes by the assignment's word for what is sealed. The list of unsealed ranges would not do: a
    /// replica that starts from a checkpoint has a shorter one at the same entry (I1).
    pub(crate) fn adopt(&mut self, move_roles: &BTreeMap<PartitionId, MoveRole>, sealed: LogIndex) {
        let leaving = move_roles.iter().filter_map(|(&partition, role)| {
            let &MoveRole::Leaving(id) = role else { return None };
            let stage = match self.get(partition).filter(|&(known, _)| known == id) {
                Some((_, MoveStage::Frozen(cut))) if cut <= sealed => MoveStage::Final,
                Some((_, stage)) => stage,
                None => MoveStage::Open,
            };
            Some((partition, (id, stage)))
        });
        self.0 = leaving.collect();
    }
}
