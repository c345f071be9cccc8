//! What groups do about offsets that are committed within a transaction. The transaction holds those until it ends.
//!
//! Invariant: whatever was let in as pending can be published, or the transaction would be torn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_types::{Offset, PartitionId};

use crate::groups::stored_group::Group;
use crate::{Charge, Committed, DeletedOffsets, GroupRefusal, Groups, LowerCommits, Rules, limits};

impl Groups {
    /// Judges them as a plain commit would be judged now, and changes nothing.
    pub fn screen_pending(
        &self,
        rules: Rules,
        name: &str,
        Charge { user, limit }: &Charge,
        lower: LowerCommits,
        offsets: &[(PartitionId, Committed)],
    ) -> Result<Vec<Result<(), GroupRefusal>>, GroupRefusal> {
        if !self.split.holds(name) {
            return Err(GroupRefusal::OnAnotherShard);
        }
        let weight = self.get(name).map_or(0, |it| it.weight);
        let room = self.room_for(rules, name, user, *limit, 0);
        let growth = offsets.iter().map(|(partition, new)| {
            new.weight()
                .saturating_sub(self.committed(name, *partition).map_or(0, Committed::weight))
        });
        if !self.admits_by(rules, name, user, *limit)
            || growth.sum::<usize>() > room.min(limits::GROUP_BYTES.saturating_sub(weight))
        {
            return Err(GroupRefusal::Full);
        }
        let judge = |(partition, new): &(PartitionId, Committed)| {
            let is_below =
                self.committed(name, *partition).is_some_and(|it| new.offset < it.offset);
            if is_below && lower != LowerCommits::Taken {
                Err(GroupRefusal::Backward)
            } else {
                Ok(())
            }
        };
        Ok(offsets.iter().map(judge).collect())
    }

    /// What offsets that replace the present ones may weigh while they are pending, out of the room that the groups leave.
    pub fn room_for_replacements(&self, limit: usize) -> usize {
        self.weight().min(limit.max(self.kept_room).saturating_sub(self.weight()))
    }

    /// Their transaction has committed. Where a plain commit has overtaken one, the higher stays (P7),
    /// unless `lower` ones are taken.
    pub fn publish(
        &mut self,
        name: &str,
        user: &str,
        lower: LowerCommits,
        offsets: &[(PartitionId, Committed)],
    ) {
        let publish = |group: &mut Group, _| {
            offsets
                .iter()
                .for_each(|(partition, new)| _ = group.commit(*partition, new, lower, usize::MAX))
        };
        // Only a disaster can have passed its name on.
        _ = self.grow_within(name, user, |_, _| 0, publish);
        self.make_room();
    }

    /// Only for a restore: lowers the offset to what it `was`, if it is higher than that.
    pub fn fall_back(&mut self, name: &str, partition: PartitionId, was: Option<&Committed>) {
        if self.committed(name, partition).map(|it| it.offset) > was.map(|it| it.offset) {
            let lower = |group: &mut Group, _| match was {
                Some(was) => _ = group.commit(partition, was, LowerCommits::Taken, usize::MAX),
                None => group.delete_offset(partition),
            };
            self.grow_within(name, "", |_, _| 0, lower).expect("the group was just found");
        }
    }

    /// After a disaster: its present members may be past lost output, so no transaction may commit their positions.
    pub fn doubt_members(&mut self, name: &str) {
        if let Some(group) = self.groups.get_mut_cow(name) {
            let group = Arc::make_mut(group);
            group.past_lost_output = group.member_ids().map(Arc::from).collect();
        }
    }

    /// After a disaster that may have lost the group's later commits. Its partitions may have been trimmed up to those.
    pub fn note_taken_back(&mut self, name: &str) {
        let noted = |(id, it): (&PartitionId, &Committed)| {
            (*id, Committed { was_taken_back: true, ..it.clone() })
        };
        if let Some(group) = self.groups.get_mut_cow(name) {
            let group = Arc::make_mut(group);
            group.offsets = group.offsets.into_iter().map(noted).collect();
        }
        for deleted in Vec::from_iter(self.deleted.all_of_group(name).cloned()) {
            let offsets = deleted.offsets.iter().map(|(id, it)| noted((id, it))).collect();
            self.deleted.remove(deleted.topic, deleted.id);
            self.deleted.insert(DeletedOffsets { offsets, ..(*deleted).clone() });
        }
    }

    /// Likewise for every group.
    pub fn note_all_taken_back(&mut self) {
        let all = self.names().chain(self.deleted.all().map(|it| &*it.group));
        for name in BTreeSet::from_iter(all.map(String::from)) {
            self.note_taken_back(&name);
        }
    }

    /// The highest offsets that the group can get back, with itself or with their topics.
    pub fn deleted_offsets(&self, name: &str) -> BTreeMap<PartitionId, Offset> {
        let mut highest = BTreeMap::<_, Offset>::new();
        for (id, it) in self.deleted.all_of_group(name).flat_map(|it| it.offsets.iter()) {
            let so_far = highest.entry(*id).or_default();
            *so_far = it.offset.max(*so_far);
        }
        highest
    }

    /// Like [`Self::fall_back`], for those.
    pub fn fall_back_deleted(
        &mut self,
        name: &str,
        was: impl Fn(PartitionId) -> Option<Committed>,
    ) {
        for deleted in Vec::from_iter(self.deleted.all_of_group(name).cloned()) {
            let lowered = deleted.offsets.iter().map(|(id, it)| {
                (*id, was(*id).filter(|was| was.offset < it.offset).unwrap_or_else(|| it.clone()))
            });
            self.deleted.remove(deleted.topic, deleted.id);
            self.deleted
                .insert(DeletedOffsets { offsets: lowered.collect(), ..(*deleted).clone() });
        }
    }
}
