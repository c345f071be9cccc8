//! The uniform assignor. It first settles how many partitions of each topic each member is to have,
//! and only then which, so that members keep what they can and the rest comes in runs.
//!
//! Invariant: in the end no member has a partition that a member with two fewer could take, unless the
//! subscriptions are so tangled that `EFFORT` runs out first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use super::{Subscriber, by_topic};
use crate::{PartitionSet, Run};

/// How many times it may look at a subscription or a topic in search of a move.
const EFFORT: usize = 20_000_000;

struct Counts<'a> {
    subscribers: &'a [Subscriber<'a>],
    /// By member, and then in the order of its topics.
    counts: Vec<Vec<u32>>,
    /// Each member's sum of those.
    loads: Vec<u32>,
    /// The place among each member's topics from which it next gives, so that it gives of each in turn.
    cursors: Vec<usize>,
    effort: usize,
}

pub(super) fn assign(subscribers: &[Subscriber]) -> Vec<PartitionSet> {
    let mut counts = Counts::as_they_are(subscribers);
    counts.share_out_the_free();
    while counts.even_out() {}
    counts.choose_partitions()
}

impl Subscriber<'_> {
    /// What it has of the topic at this place, in order.
    fn has(&self, place: usize) -> impl Iterator<Item = u32> {
        let (topic, partitions) = self.topics[place];
        self.assigned.from(topic, 0).flat_map(move |run| run.start..run.end.min(partitions))
    }
}

impl<'a> Counts<'a> {
    fn as_they_are(subscribers: &'a [Subscriber]) -> Self {
        let of = |it: &Subscriber| {
            Vec::from_iter((0..it.topics.len()).map(|place| it.has(place).count() as u32))
        };
        let counts = Vec::from_iter(subscribers.iter().map(of));
        let loads = counts.iter().map(|counts| counts.iter().sum()).collect();
        Self { subscribers, counts, loads, cursors: vec![0; subscribers.len()], effort: 0 }
    }

    /// The topics with the fewest subscribers come first, since they leave the least choice.
    fn share_out_the_free(&mut self) {
        let mut topics = Vec::from_iter(by_topic(self.subscribers));
        topics.sort_by_key(|(_, members)| members.len());
        for ((_, partitions), members) in topics {
            let taken = members.iter().map(|&(member, place)| self.counts[member][place]).sum();
            let by_load = members.iter().map(|&(it, place)| Reverse((self.loads[it], it, place)));
            let mut by_load = BinaryHeap::from_iter(by_load);
            for _ in taken..partitions {
                let mut least = by_load.peek_mut().expect("the topic has a subscriber");
                let Reverse((load, member, place)) = &mut *least;
                *load += 1;
                self.loads[*member] += 1;
                self.counts[*member][*place] += 1;
            }
        }
    }

    /// Moves partitions away from whoever has most and can give. Returns whether any moved.
    fn even_out(&mut self) -> bool {
        // Of members that subscribe alike, only the one with the least need be asked.
        let mut alike = BTreeMap::<_, BTreeSet<_>>::new();
        for (member, subscriber) in self.subscribers.iter().enumerate() {
            alike.entry(&subscriber.topics).or_default().insert((self.loads[member], member));
            self.effort += 16 + subscriber.topics.len();
        }
        let (mut alike, mut kind_of) =
            (Vec::from_iter(alike.into_values()), vec![0; self.loads.len()]);
        for (kind, members) in alike.iter().enumerate() {
            members.iter().for_each(|&(_, member)| kind_of[member] = kind);
        }
        let (mut givers, mut has_moved) =
            (BTreeSet::from_iter(alike.iter().flatten().copied()), false);

        while let Some((_, giver)) = givers.pop_last() {
            if self.effort > EFFORT {
                return false;
            }
            self.effort += alike.len();
            let takers = alike.iter().filter_map(BTreeSet::first).copied();
            let takers = takers.filter(|&(load, _)| load + 2 <= self.loads[giver]).map(Reverse);
            let mut takers = BinaryHeap::from_iter(takers);
            let mut takers = std::iter::from_fn(|| takers.pop()).map(|Reverse((_, it))| it);
            let Some(taker) = takers.find(|&taker| self.give(giver, taker)) else { continue };
            for (member, load) in [(giver, self.loads[giver] - 1), (taker, self.loads[taker] + 1)] {
                let before = (std::mem::replace(&mut self.loads[member], load), member);
                givers.remove(&before);
                alike[kind_of[member]].remove(&before);
                givers.insert((load, member));
                alike[kind_of[member]].insert((load, member));
            }
            has_moved = true;
        }
        has_moved
    }

    /// False if the giver has nothing that the taker subscribes to. It leaves the loads as they are.
    fn give(&mut self, giver: usize, taker: usize) -> bool {
        let (offered, wanted) = (&self.subscribers[giver].topics, &self.subscribers[taker].topics);
        for place in (self.cursors[giver]..offered.len()).chain(0..self.cursors[giver]) {
            self.effort += 1;
            if self.counts[giver][place] > 0
                && let Ok(to) = wanted.binary_search(&offered[place])
            {
                self.counts[giver][place] -= 1;
                self.counts[taker][to] += 1;
                self.cursors[giver] = place + 1;
                return true;
            }
        }
        false
    }

    fn choose_partitions(mut self) -> Vec<PartitionSet> {
        let mut targets = vec![Vec::new(); self.subscribers.len()];
        for ((topic, partitions), members) in by_topic(self.subscribers) {
            let mut give = |member: usize, index| {
                targets[member].push(Run { topic, indexes: index..index + 1 });
            };
            let mut is_free = vec![true; partitions as usize];
            for &(member, place) in &members {
                let count = &mut self.counts[member][place];
                for index in self.subscribers[member].has(place).take(*count as usize) {
                    (is_free[index as usize], *count) = (false, *count - 1);
                    give(member, index);
                }
            }
            let mut free = (0..partitions).filter(|&index| is_free[index as usize]);
            for (member, place) in members {
                let lacking = self.counts[member][place] as usize;
                free.by_ref().take(lacking).for_each(|index| give(member, index));
            }
        }
        targets.into_iter().map(PartitionSet::from_iter).collect()
    }
}
