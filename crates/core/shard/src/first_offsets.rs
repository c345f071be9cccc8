//! Tells whether every checkpoint from the last seal on gives a group a place in a partition.
//!
//! This follows from the entries since that seal, which every replica has applied, so it is not stored.

use std::collections::BTreeMap;

use weir_group::{Committed, GroupChange, Groups};
use weir_types::{LogIndex, PartitionId};

/// The groups that have been given a first offset outside a transaction, each with the cut before that.
#[derive(Default)]
pub(crate) struct FirstOffsets(BTreeMap<String, LogIndex>);

impl FirstOffsets {
    /// Call before the change is applied.
    pub fn note(&mut self, change: &GroupChange, groups: &Groups, last_cut: LogIndex) {
        let group = match change {
            GroupChange::Commit { group, offsets, .. } => {
                let is_first = |(id, new): &(PartitionId, Committed)| {
                    !new.is_log_start() && is_no_offset(groups.committed(group, *id))
                };
                offsets.iter().any(is_first).then_some(group)
            }
            GroupChange::Undelete { group, .. } | GroupChange::Rewind { group, .. } => Some(group),
            _ => None,
        };
        self.0.extend(group.map(|it| (it.clone(), last_cut)));
    }

    pub fn forget_before(&mut self, sealed: LogIndex) {
        self.0.retain(|_, cut| *cut >= sealed);
    }

    pub fn may_lose_place(
        &self,
        groups: &Groups,
        sealed: LogIndex,
        (group, partition): (&str, PartitionId),
    ) -> bool {
        is_no_offset(groups.position(group, partition))
            || self.0.get(group).is_some_and(|&cut| cut >= sealed)
    }
}

/// Nobody notes whether a start that Weir has stored is sealed.
fn is_no_offset(offset: Option<&Committed>) -> bool {
    offset.is_none_or(Committed::is_log_start)
}
