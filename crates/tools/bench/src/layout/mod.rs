//! Expands a workload into topics, producers and groups: who writes where, and who reads it.
//!
//! Invariant: the layout depends only on the workload and the run's id, so every part of a run
//! that is spread over processes computes the same one.

mod topic_names;

use std::collections::BinaryHeap;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

pub use self::topic_names::TopicNames;
use crate::workload::{Consumers, Producers, Workload};

/// A partition, numbered across all the topics of a run, one topic after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition(pub u32);

impl Partition {
    pub fn slot(self) -> usize {
        self.0 as usize
    }
}

/// A producer's place in the layout; not the id that a broker gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProducerNo(pub u32);

/// A group's place in the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupNo(pub u32);

pub struct Layout {
    pub topics: TopicNames,
    pub producers: Vec<Producer>,
    pub groups: Vec<Group>,
    /// Each partition's share of the traffic.
    pub shares: Vec<f64>,
}

pub struct Producer {
    pub no: ProducerNo,
    /// Shared, so that a thread keeps one copy in its cache.
    pub class: Arc<Producers>,
    /// The partitions it writes to, each with its records per second.
    pub streams: Vec<(Partition, f64)>,
}

pub struct Group {
    pub no: GroupNo,
    pub name: String,
    pub class: Consumers,
    pub topics: Vec<u32>,
    /// Its place among the groups of its class, from 0 up to 1.
    pub place: f64,
}

impl Layout {
    pub fn new(workload: &Workload, run_id: &str) -> Layout {
        let topics = TopicNames::new(run_id, workload.topics.count, workload.topics.partitions);
        let mut by_rank: Vec<Partition> = topics.all_partitions().collect();
        by_rank.shuffle(&mut SmallRng::seed_from_u64(workload.seed));
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-workload.topics.zipf);
        let total: f64 = (0..by_rank.len()).map(weight).sum();
        let mut shares = vec![0.0; by_rank.len()];
        for (rank, partition) in by_rank.iter().enumerate() {
            shares[partition.slot()] = weight(rank) / total;
        }

        let mut producers = Vec::new();
        for class in workload.producers.values() {
            let class = Arc::new(class.clone());
            for streams in deal(&class, &by_rank, &shares) {
                let no = ProducerNo(producers.len() as u32);
                producers.push(Producer { no, class: class.clone(), streams });
            }
        }

        let mut groups = Vec::new();
        let count = workload.topics.count;
        for (name, class) in &workload.consumers {
            let each = class.topics_each.unwrap_or(count).min(count);
            for index in 0..class.groups {
                groups.push(Group {
                    no: GroupNo(groups.len() as u32),
                    name: format!("bench-{run_id}-{name}-{index}"),
                    class: class.clone(),
                    topics: (0..each).map(|nth| (index * each + nth) % count).collect(),
                    place: f64::from(index) / f64::from(class.groups),
                });
            }
        }
        Layout { topics, producers, groups, shares }
    }

    pub fn partitions_of<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = Partition> + 'a {
        group.topics.iter().flat_map(|&topic| self.topics.partitions_of(topic))
    }
}

/// Gives each producer its partitions so that the skew holds over the whole class and yet the
/// producers are about equally busy: the hotter a partition, the more of them write to it.
fn deal(class: &Producers, by_rank: &[Partition], shares: &[f64]) -> Vec<Vec<(Partition, f64)>> {
    let count = class.count as usize;
    let each = class.partitions_each.map_or(by_rank.len(), |n| by_rank.len().min(n as usize));
    let used = &by_rank[..by_rank.len().min(count * each)];
    let share = |rank: usize| shares[used[rank].slot()];

    // Positive floats order as their bits do.
    let mut writers = vec![1; used.len()];
    let mut busiest: BinaryHeap<_> = (0..used.len()).map(|r| (share(r).to_bits(), r)).collect();
    for _ in used.len()..count * each {
        let Some((_, rank)) = busiest.pop() else { break };
        writers[rank] += 1;
        if writers[rank] < count {
            busiest.push(((share(rank) / writers[rank] as f64).to_bits(), rank));
        }
    }

    let rate = class.records_per_s / (0..used.len()).map(share).sum::<f64>();
    let streams = used.iter().zip(writers).flat_map(|(&partition, writers)| {
        std::iter::repeat_n((partition, rate * shares[partition.slot()] / writers as f64), writers)
    });
    let mut hands = vec![Vec::new(); count];
    for (turn, stream) in streams.enumerate() {
        hands[turn % count].push(stream);
    }
    hands
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn layout(name: &str) -> Layout {
        Layout::new(&Workload::load(name, &[]).unwrap(), "test")
    }

    #[test]
    fn peak_follows_zipf_with_forty_partitions_to_each_producer() {
        let peak = layout("peak");
        let mut rates = vec![0.0; 4000];
        for producer in &peak.producers {
            let distinct: BTreeSet<_> = producer.streams.iter().map(|stream| stream.0).collect();
            assert_eq!(distinct.len(), 40);
            producer.streams.iter().for_each(|(partition, rate)| rates[partition.slot()] += rate);
        }
        assert!((rates.iter().sum::<f64>() - 2e6).abs() < 1.0);
        rates.sort_by(|a, b| b.total_cmp(a));
        assert!((rates[0] / rates[3999] - 4000f64.powf(0.8)).abs() < 0.01);
    }

    #[test]
    fn the_fleets_groups_read_every_record_six_times() {
        let fleet = layout("fleet");
        let mut readers = vec![0; 4000];
        for group in &fleet.groups {
            fleet.partitions_of(group).for_each(|partition| readers[partition.slot()] += 1);
        }
        assert_eq!(fleet.groups.len(), 1200);
        assert_eq!(readers, [6; 4000]);
    }
}
