//! No partition has two owners in a consumer group.
//!
//! A member that is cut off still believes in its partitions when its session ends and others get them.
//! So the promise is: once another has been given a partition that a member has not given up, that
//! member is out, and nothing that it sends from then on goes through the log.

use std::collections::BTreeMap;

use weir_group::PartitionSet;

use super::Era;

#[derive(Default)]
pub struct Owners {
    /// A disaster may bring back any earlier state of the group.
    era: Era,
    owned: BTreeMap<String, PartitionSet>,
    /// Those that must be out, and why.
    ousted: BTreeMap<String, String>,
}

impl Owners {
    /// The member has heard that these are its own, or has given up all others.
    pub fn owns(&mut self, era: Era, member: &str, partitions: &PartitionSet) {
        if era != self.era {
            *self = Self { era, ..Self::default() };
        }
        let before = self.owned.remove(member).unwrap_or_default();
        for partition in partitions.iter().filter(|&it| !before.contains(it)) {
            for (other, _) in self.owned.iter().filter(|(_, owned)| owned.contains(partition)) {
                self.ousted.insert(other.clone(), format!("{member} was given its {partition}"));
            }
        }
        self.owned.insert(member.into(), partitions.clone());
    }

    pub fn why_ousted(&self, member: &str) -> Option<String> {
        self.ousted.get(member).cloned()
    }
}
