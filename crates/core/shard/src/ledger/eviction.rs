//! Applies the rules of [`crate::version_4`] to all of a ledger's partitions.

use std::time::Duration;

use weir_types::PartitionId;

use super::Ledger;
use crate::version_4::{LONGEST_AGE, PRODUCERS_MOVED, eviction};
use crate::{Rows, Uptime};

impl Ledger {
    /// The clock is the sum of the ranges' ages.
    pub(crate) fn age_by_a_range(&mut self, age: Duration) {
        let millis = age.min(LONGEST_AGE).as_millis() as u32 + u32::from(self.odd_millis);
        let now = Uptime(self.clock.now.0.saturating_add(millis / 1000));
        (self.clock.now, self.odd_millis) = (now, (millis % 1000) as u16);
        self.partitions.values_mut().flat_map(|it| &mut it.version_4).for_each(|it| it.expire(now));
        self.count_producers();
    }

    pub(crate) fn can_move(&self, id: PartitionId, most_producers: Option<u32>) -> bool {
        let most = PRODUCERS_MOVED.known.max(most_producers.unwrap_or(0) as usize);
        let partition = self.partitions.get(&id);
        partition.is_some_and(|it| it.version_4.as_ref().is_none_or(|it| it.rows().known <= most))
    }

    pub(crate) fn plan_eviction(&self, most: usize) -> Vec<(PartitionId, Rows)> {
        let held = self
            .partitions
            .iter()
            .filter_map(|(&id, it)| Some((id, it.version_4.as_ref()?.rows())));
        let mut held = Vec::from_iter(held);
        held.sort_unstable_by_key(|&(id, _)| id);
        eviction::plan(&held, most)
    }

    pub(crate) fn evict_producers(&mut self, plan: &[(PartitionId, Rows)], evicted_per_known: u8) {
        for &(id, most) in plan {
            if let Some(producers) =
                self.partitions.get_mut(&id).and_then(|it| it.version_4.as_mut())
            {
                producers.evict(most, evicted_per_known, self.clock.now);
            }
        }
        self.count_producers();
    }

    /// As a leader would, but with no rows set aside.
    pub(crate) fn evict_down_to(&mut self, most: usize) {
        while let plan = self.plan_eviction(most)
            && !plan.is_empty()
        {
            self.evict_producers(&plan, 0);
        }
    }

    pub(crate) fn count_producers(&mut self) {
        if !self.has_producer_table {
            let all = || self.partitions.values().flat_map(|it| &it.version_4);
            self.producer_rows = all().map(|it| it.rows()).sum();
            self.evicted_rows = all().map(|it| it.evicted.len()).sum();
        }
    }

    pub(crate) fn leave_version_4(&mut self) {
        if !std::mem::replace(&mut self.has_producer_table, true) {
            for partition in self.partitions.values_mut() {
                if let Some(old) = partition.version_4.take() {
                    partition.producers = old.convert(self.clock.now, &mut self.census);
                }
            }
            (self.producer_rows, self.evicted_rows, self.odd_millis) = Default::default();
        }
    }
}
