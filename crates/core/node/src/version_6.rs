//! How a full link is judged at cluster version 6, where no broker says that it has one.
//! The next release can delete this module.

use std::collections::BTreeMap;

use weir_health::Symptom;
use weir_types::{BrokerId, LogId};

use crate::{LogReport, PlanRules};

/// In hundredths of the mean load. Skewed traffic alone makes about 135.
const FAR_MORE: u64 = 150;

/// Whether the broker's load explains its symptom. It must lead far more than the others, in partitions
/// that can be shared out.
pub(crate) fn is_full(
    rules: &PlanRules,
    logs: &BTreeMap<LogId, LogReport>,
    broker: BrokerId,
    symptom: Symptom,
) -> bool {
    let (mut rates, mut busiest_partition) = (BTreeMap::<_, u64>::new(), 0);
    for report in logs.values() {
        let (Some(leader), Some(traffic)) = (report.leader, &report.traffic) else { continue };
        *rates.entry(leader).or_default() += traffic.rate;
        if let Some(&(_, rate)) = traffic.busiest.first().filter(|_| leader == broker) {
            busiest_partition = busiest_partition.max(rate);
        }
    }
    let mean = rates.values().sum::<u64>() / rates.len().max(1) as u64;
    let rate = rates.get(&broker).copied().unwrap_or(0);
    let floor = (mean * FAR_MORE / 100).max(rules.balance_above).max(busiest_partition * 2);
    symptom == Symptom::SlowLargeMessages && rules.moves_partitions && rate > floor
}
