//! The guards that only cluster version 6 needs.
//!
//! # Trims after a disaster
//!
//! Kafka Streams trims up to the commit that it remembers, even if that is lost. So a group holds trims at its
//! offsets while it has a member from before the disaster, and for as long afterwards as a trim may be repeated.
//! At version 7 the catalog holds trims instead, and a hold from before the upgrade only runs out.

pub mod lapsed;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use weir_types::{Offset, PartitionId, TopicId};

use crate::Groups;

/// At least half of this passes, since the first tick may come at once. Java repeats a trim for a minute.
const HOLD: Duration = Duration::from_secs(300);
/// The most that one tick takes off.
pub(crate) const HOLD_STEP: Duration = Duration::from_secs(150);

impl Groups {
    pub fn hold_trims(&mut self, name: &str) {
        if let Some(group) = self.groups.get_mut_cow(name) {
            Arc::make_mut(group).holds_trims_for = HOLD;
        }
    }

    pub fn hold_all_trims(&mut self) {
        for name in Vec::from_iter(self.names().map(String::from)) {
            self.hold_trims(&name);
        }
    }

    pub fn topics_with_holds(&self) -> impl Iterator<Item = TopicId> {
        let holding = self.from(Bound::Unbounded).filter(|it| !it.1.holds_trims_for.is_zero());
        holding.flat_map(|(_, group)| group.topics())
    }

    /// The offsets at which groups hold trims of these partitions.
    pub fn holds(&self, starts: &BTreeMap<PartitionId, Offset>) -> BTreeMap<PartitionId, Offset> {
        let mut lowest = BTreeMap::new();
        for (_, group) in self.from(Bound::Unbounded).filter(|it| !it.1.holds_trims_for.is_zero()) {
            let asked = |topic| {
                starts.range(PartitionId::new(topic, 0)..=PartitionId::new(topic, u32::MAX))
            };
            for (&id, start) in group.topics().flat_map(asked) {
                // Its first commit there may be among those that are lost.
                let offset = group.offsets.get(&id).map(|it| it.offset).unwrap_or_default();
                if offset < *lowest.get(&id).unwrap_or(start) {
                    lowest.insert(id, offset);
                }
            }
        }
        lowest
    }

    pub fn holds_trims(&self, name: &str) -> bool {
        self.get(name).is_some_and(|it| !it.holds_trims_for.is_zero())
    }

    /// The groups whose holds wait only for time to pass.
    pub(crate) fn ending_holds(&self) -> impl Iterator<Item = &str> {
        self.from(Bound::Unbounded)
            .filter(|(_, it)| !it.holds_trims_for.is_zero() && it.past_lost_output.is_empty())
            .map(|(name, _)| name)
    }

    pub(crate) fn shorten_holds(&mut self, elapsed: Duration) {
        for name in Vec::from_iter(self.ending_holds().map(String::from)) {
            let group = Arc::make_mut(self.groups.get_mut_cow(&*name).expect("it was just found"));
            group.holds_trims_for = group.holds_trims_for.saturating_sub(elapsed.min(HOLD_STEP));
        }
    }
}
