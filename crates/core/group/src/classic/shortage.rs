//! A running group whose new assignments do not fit in its user's room goes on with the partitions that it had.
//!
//! Invariant: a member is given only partitions that its leader has assigned to it. While some are left out,
//! the status names the group, and it rebalances once there is room.

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_types::{Moment, PartitionId};

use super::{ClassicGroup, Phase, Save};
use crate::outbox::Outbox;
use crate::{Groups, KnownTopics, SyncGroup, limits, subscription};

impl ClassicGroup {
    /// The leader's sync without the partitions that are new to the group, if they must be left out.
    pub fn trim(
        &mut self,
        sync: &SyncGroup,
        groups: &Groups,
        topics: &dyn KnownTopics,
    ) -> Option<SyncGroup> {
        let assigns = matches!(self.phase, Phase::Syncing { .. })
            && sync.caller.member == self.agreement.leader;
        let left_out = self.bytes_left_out.as_mut().filter(|_| assigns)?;
        *left_out = 0;
        let saved = groups.get(&self.name)?.group_metadata.members.values();
        let owned = saved.flat_map(|it| subscription::assigned(&it.assignment).unwrap_or_default());
        let owned = BTreeSet::from_iter(
            owned.flat_map(|(name, all)| all.iter().map(move |&it| (name, u32::from_be_bytes(it)))),
        );
        // Halfway through a cooperative rebalance, a partition has only its offset.
        let keeps = |name: &str, index| {
            let has_offset =
                |topic| groups.position(&self.name, PartitionId::new(topic, index)).is_some();
            owned.contains(&(name, index)) || topics.named(name).is_some_and(has_offset)
        };
        let assignments = sync.assignments.iter().map(|(id, it)| {
            let kept = if it.is_empty() { Vec::new() } else { subscription::trimmed(it, keeps)? };
            Some((id.clone(), Bytes::from(kept)))
        });
        let assignments: Vec<_> = assignments.collect::<Option<_>>()?;
        let weight = |all: &[(String, Bytes)]| {
            all.iter().map(|it| subscription::weight(&it.1)).sum::<usize>()
        };
        *left_out = weight(&sync.assignments) - weight(&assignments);
        Some(SyncGroup { assignments, ..sync.clone() })
    }

    /// For a heartbeat. The group may grow by `room`.
    pub fn look_for_room(&mut self, now: Moment, room: usize, out: &mut Outbox) {
        match self.bytes_left_out.filter(|_| self.phase == Phase::Stable && self.save == Save::Done)
        {
            None => {}
            Some(0) => self.bytes_left_out = None,
            Some(bytes) if bytes <= room => {
                self.bytes_left_out = None;
                self.rebalance(now, out);
            }
            Some(_) => {
                out.short_of_room = Some((self.name.clone(), now + limits::SHORTAGE_IS_NEWS_FOR))
            }
        }
    }
}
