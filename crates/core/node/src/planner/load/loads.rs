//! What each broker leads just now, and whether it keeps up. See [`Traffic::load`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use weir_machine::interface::traffic::Strain;
use weir_types::{BrokerId, PartitionId, ShardId};

use crate::planner::leaders::leader_if_spread;
use crate::{Traffic, View};

/// In hundredths of the mean. Evening out starts a little below the 130 that is promised, and goes
/// on well past it, so that noise does not start it again.
pub(super) const START_ABOVE: u64 = 125;
pub(super) const STOP_BELOW: u64 = 112;
/// Skewed traffic alone makes about 135.
pub(super) const FAR_MORE: u64 = 150;
/// A broker that copes with less than this, as a new one does, has plenty to spare.
const SPARE_BELOW: u64 = 50;

pub(super) struct Loads<'a> {
    /// Those that lead a shard, or are fit to.
    pub brokers: BTreeMap<BrokerId, Load<'a>>,
    /// Over the brokers that lead a shard.
    mean: u64,
    /// They were chosen lately, so they stay where they are.
    pub resting: BTreeSet<PartitionId>,
}

#[derive(Default)]
pub(super) struct Load<'a> {
    pub rate: u64,
    /// Without the shards that it only stands in for.
    pub own_rate: u64,
    pub shards: Vec<(ShardId, &'a Traffic)>,
    pub strain: Strain,
    /// It is fit, is neither in quarantine nor behind, and has no shard of its own still to take back.
    pub takes_more: bool,
}

impl Load<'_> {
    pub fn mean_of_shards(&self) -> u64 {
        self.rate / self.shards.len().max(1) as u64
    }
}

impl<'a> Loads<'a> {
    /// `None` while a new leader has yet to measure its shard.
    pub fn of(view: &'a View, fit: &BTreeSet<BrokerId>) -> Option<Self> {
        let mut brokers: BTreeMap<_, _> = fit.iter().map(|&it| (it, Load::default())).collect();
        let mut owed = BTreeSet::new();
        for (&shard, info) in view.catalog.shards() {
            let Some(leader) = leader_if_spread(view, shard) else { continue };
            let traffic = view.shard(shard)?.traffic.as_ref()?;
            let load = brokers.entry(leader).or_default();
            load.rate += traffic.load();
            load.shards.push((shard, traffic));
            if leader == info.replicas[0] {
                load.own_rate += traffic.load();
            } else {
                owed.insert(info.replicas[0]);
            }
        }
        let total: u64 = brokers.values().map(|load| load.rate).sum();
        let leaders = brokers.values().filter(|load| !load.shards.is_empty()).count();
        let mean = total / leaders.max(1) as u64;
        for (broker, load) in &mut brokers {
            // Its consumers wait, so that its producers need not. But a noisy network gives that sign
            // too, so the load must explain it.
            let has_full_link = view.brokers.get(broker).is_some_and(|it| it.full_link.is_some());
            let is_flooded = has_full_link && load.own_rate > mean * FAR_MORE / 100;
            load.strain = if is_flooded { Strain::Behind } else { view.strain(*broker) };
            load.takes_more = fit.contains(broker)
                && view.health.is_fit_to_lead(*broker)
                && load.strain < Strain::Behind
                && !has_full_link
                && !owed.contains(broker);
        }
        Some(Self { brokers, mean, resting: BTreeSet::new() })
    }

    /// That many hundredths of the mean broker's load.
    pub fn share(&self, hundredths: u64) -> u64 {
        self.mean * hundredths / 100
    }

    /// Whether most of the brokers that lead are at least that strained, with nobody to turn to.
    pub fn are_mostly(&self, strain: Strain) -> bool {
        let leaders = self.brokers.values().filter(|load| !load.shards.is_empty());
        leaders.clone().filter(|load| load.strain >= strain).count() * 2 > leaders.count()
            && !self.has_a_spare_broker()
    }

    /// One that leads no shard is of use only if there are enough to go round.
    fn has_a_spare_broker(&self) -> bool {
        let shards: usize = self.brokers.values().map(|load| load.shards.len()).sum();
        let can_lead = |load: &&Load| !load.shards.is_empty() || shards >= self.brokers.len();
        self.brokers.values().filter(can_lead).any(|load| {
            load.takes_more && load.strain == Strain::Coping && load.rate < self.share(SPARE_BELOW)
        })
    }

    pub fn busiest_first(&self) -> impl Iterator<Item = BrokerId> {
        let mut brokers = Vec::from_iter(self.brokers.keys().copied());
        brokers.sort_by_key(|broker| Reverse(self.brokers[broker].rate));
        brokers.into_iter()
    }
}
