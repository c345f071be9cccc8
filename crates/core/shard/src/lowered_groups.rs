//! Tells whether an outsider has taken a group back since some cut.
//!
//! This follows from the entries since the last seal, which every replica has applied, so it is not stored.

use std::collections::BTreeMap;

use weir_group::{GroupChange, Groups, LowerCommits};
use weir_types::LogIndex;

/// Each with the cut before that.
#[derive(Default)]
pub(crate) struct LoweredGroups(BTreeMap<String, LogIndex>);

impl LoweredGroups {
    /// Call before the change is applied.
    pub fn note(&mut self, change: &GroupChange, groups: &Groups, last_cut: LogIndex) {
        if let GroupChange::Rewind { group, offsets, .. }
        | GroupChange::Commit {
            group,
            offsets,
            from_member: false,
            lower: LowerCommits::Taken,
            ..
        } = change
            && groups.is_above_any(group, offsets)
        {
            self.0.insert(group.clone(), last_cut);
        }
    }

    pub fn forget_before(&mut self, sealed: LogIndex) {
        self.0.retain(|_, cut| *cut >= sealed);
    }

    pub fn is_lowered_after(&self, group: &str, cut: LogIndex) -> bool {
        self.0.get(group).is_some_and(|&it| it >= cut)
    }
}
