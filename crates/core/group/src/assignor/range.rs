//! The range assignor: each topic is cut into one run for each subscriber, in the members' order.

use super::{Subscriber, by_topic};
use crate::{PartitionSet, Run};

pub(super) fn assign(subscribers: &[Subscriber]) -> Vec<PartitionSet> {
    let mut targets = vec![Vec::new(); subscribers.len()];
    for ((topic, partitions), members) in by_topic(subscribers) {
        let (each, odd) = (partitions / members.len() as u32, partitions % members.len() as u32);
        let start = |rank: u32| rank * each + rank.min(odd);
        for (rank, (member, _)) in (0..).zip(members) {
            targets[member].push(Run { topic, indexes: start(rank)..start(rank + 1) });
        }
    }
    targets.into_iter().map(PartitionSet::from_iter).collect()
}
