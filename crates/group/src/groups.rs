//! The replicated part of a shard's groups: their offsets and their rosters.
//!
//! Invariants: this is a pure function of the changes applied (I1), and an offset only ever
//! grows or is deleted (P7). P7 is decided here, not when a commit arrives, because two commits
//! can be on their way through the log at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_records::{PartitionId, TopicId};

use crate::roster::StoredRoster;
use crate::{Committed, GroupChange, GroupOutcome, GroupRefusal, Roster, limits};

/// A clone shares every group with the original until one of them changes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    groups: BTreeMap<Arc<str>, Arc<Group>>,
    weight: usize,
    backward_commits: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Group {
    offsets: BTreeMap<PartitionId, Committed>,
    stored: StoredRoster,
}

impl Groups {
    pub fn apply(&mut self, change: &GroupChange) -> GroupOutcome {
        let outcome = match change {
            GroupChange::Commit { group, from_member, offsets } => {
                self.commit(group, *from_member, offsets)
            }
            GroupChange::Roster { group, roster } => self.set_roster(group, roster),
            GroupChange::Delete { group } => self.delete(group),
            GroupChange::DeleteOffsets { group, partitions } => {
                self.delete_offsets(group, partitions)
            }
        };
        outcome.unwrap_or_else(GroupOutcome::Refused)
    }

    /// Forgets the offsets of deleted topics.
    pub fn retain_topics(&mut self, keep: impl Fn(TopicId) -> bool) {
        for group in self.groups.values_mut() {
            let gone = group.offsets.iter().filter(|(partition, _)| !keep(partition.topic));
            let freed: usize = gone.map(|(_, committed)| offset_weight(committed)).sum();
            if freed > 0 {
                self.weight -= freed;
                Arc::make_mut(group).offsets.retain(|partition, _| keep(partition.topic));
            }
        }
    }

    pub fn committed(&self, group: &str, partition: PartitionId) -> Option<&Committed> {
        self.groups.get(group)?.offsets.get(&partition)
    }

    pub fn offsets(&self, group: &str) -> impl Iterator<Item = (PartitionId, &Committed)> {
        let offsets = self.groups.get(group).into_iter().flat_map(|group| &group.offsets);
        offsets.map(|(partition, committed)| (*partition, committed))
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.groups.keys().map(|name| &**name)
    }

    /// Roughly the bytes that all groups take in memory.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// For groups that were decoded: whether their sums can be trusted.
    pub fn adds_up(&self) -> bool {
        self.weight == self.groups.iter().map(|(name, group)| group.weight(name)).sum::<usize>()
    }

    /// How many times a member has committed below a partition's stored offset.
    pub fn backward_commits(&self) -> u64 {
        self.backward_commits
    }

    pub(crate) fn roster(&self, group: &str) -> Option<&Roster> {
        self.groups.get(group).map(|group| &*group.stored.roster)
    }

    pub(crate) fn admits(&self, group: &str) -> bool {
        self.weight < limits::STORED_BYTES_FOR_NEW_GROUPS || self.groups.contains_key(group)
    }

    fn commit(
        &mut self,
        name: &str,
        from_member: bool,
        offsets: &[(PartitionId, Committed)],
    ) -> Result<GroupOutcome, GroupRefusal> {
        self.create(name)?;
        let group = edit(&mut self.groups, name)?;
        let results = offsets.iter().map(|(partition, new)| {
            let old = group.offsets.get(partition);
            if old.is_some_and(|old| new.offset < old.offset) {
                // A member has consumed all before its offset, so success is the truth. A tool
                // would take success for a rewind that did not happen.
                if !from_member {
                    return Err(GroupRefusal::Backward);
                }
                self.backward_commits = self.backward_commits.saturating_add(1);
                return Ok(());
            }
            reweigh(&mut self.weight, old.map_or(0, offset_weight), offset_weight(new))?;
            group.offsets.insert(*partition, new.clone());
            Ok(())
        });
        Ok(GroupOutcome::Each(results.collect()))
    }

    fn set_roster(
        &mut self,
        name: &str,
        roster: &Arc<Roster>,
    ) -> Result<GroupOutcome, GroupRefusal> {
        // The last member's leaving must not bring back a group that has since been deleted.
        if roster.members.is_empty() && !self.groups.contains_key(name) {
            return Ok(GroupOutcome::Done);
        }
        self.create(name)?;
        let group = edit(&mut self.groups, name)?;
        reweigh(&mut self.weight, group.stored.roster.weight(), roster.weight())?;
        group.stored = roster.clone().into();
        Ok(GroupOutcome::Done)
    }

    fn delete(&mut self, name: &str) -> Result<GroupOutcome, GroupRefusal> {
        let group = self.groups.remove(name).ok_or(GroupRefusal::UnknownGroup)?;
        self.weight -= group.weight(name);
        Ok(GroupOutcome::Done)
    }

    fn delete_offsets(
        &mut self,
        name: &str,
        partitions: &[PartitionId],
    ) -> Result<GroupOutcome, GroupRefusal> {
        let group = edit(&mut self.groups, name)?;
        for partition in partitions {
            self.weight -= group.offsets.remove(partition).as_ref().map_or(0, offset_weight);
        }
        Ok(GroupOutcome::Done)
    }

    /// Does nothing if the group exists.
    fn create(&mut self, name: &str) -> Result<(), GroupRefusal> {
        if !self.admits(name) {
            return Err(GroupRefusal::Full);
        }
        if !self.groups.contains_key(name) {
            self.weight += bare_weight(name);
            self.groups.insert(name.into(), Arc::default());
        }
        Ok(())
    }
}

impl Group {
    fn weight(&self, name: &str) -> usize {
        let offsets: usize = self.offsets.values().map(offset_weight).sum();
        bare_weight(name) + self.stored.roster.weight() + offsets
    }
}

fn edit<'a>(
    groups: &'a mut BTreeMap<Arc<str>, Arc<Group>>,
    name: &str,
) -> Result<&'a mut Group, GroupRefusal> {
    groups.get_mut(name).map(Arc::make_mut).ok_or(GroupRefusal::UnknownGroup)
}

/// A change that takes no more room than what it replaces always fits.
fn reweigh(total: &mut usize, old: usize, new: usize) -> Result<(), GroupRefusal> {
    let after = *total - old + new;
    if new > old && after > limits::STORED_BYTES {
        return Err(GroupRefusal::Full);
    }
    *total = after;
    Ok(())
}

fn bare_weight(name: &str) -> usize {
    limits::GROUP_OVERHEAD + name.len()
}

fn offset_weight(committed: &Committed) -> usize {
    64 + committed.metadata.len()
}
