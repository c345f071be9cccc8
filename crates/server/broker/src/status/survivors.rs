//! What is left of a log that has no leader, so that `weir revive` can say what it would give up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_node::{Stakes, View};
use weir_types::{BrokerId, LogId, LogIndex};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survivors {
    /// The brokers that are up and have some of the log.
    pub copies: Vec<CopyStatus>,
    pub best: Option<BrokerId>,
    /// Who can revive the catalog from the archive alone, if there is no `best`.
    #[serde(default)]
    pub holders: Vec<BrokerId>,
    /// How far its last leader said that it had come, if this broker heard.
    pub last_reported: Option<LogIndex>,
    /// The broker that is reviving it, and what holds that up, if anything does.
    pub reviving: Option<(BrokerId, Option<String>)>,
    /// `None` from a broker of the previous release.
    pub stakes: Option<Stakes>,
    /// The admin ports that the catalog's survivors announce, for a broker that has no catalog.
    #[serde(default)]
    pub admins: BTreeMap<BrokerId, String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    pub broker: BrokerId,
    /// It knows the entries to be committed this far.
    pub committed: LogIndex,
    pub last: LogIndex,
    /// So many more entries follow, but the first of them is damaged.
    pub cut_off: u64,
    pub unsealed_bytes: u64,
}

impl Survivors {
    pub(super) fn of(view: &View, log: LogId) -> Self {
        let copy = |&broker: &BrokerId| {
            let holding = view.holding(broker, log)?;
            let (committed, last) = (holding.remains.committed.index, holding.remains.last?.index);
            let (cut_off, unsealed_bytes) = (holding.remains.cut_off, holding.unsealed_bytes);
            Some(CopyStatus { broker, committed, last, cut_off, unsealed_bytes })
        };
        let mut brokers = view.brokers.iter();
        let announcers = brokers.clone().filter(|_| log == LogId::Catalog);
        Self {
            stakes: Some(view.stakes(log)),
            admins: announcers.filter_map(|(&id, it)| Some((id, it.admin.clone()?))).collect(),
            copies: view.brokers.keys().filter_map(copy).collect(),
            best: view.best_survivor(log),
            holders: view.holders(),
            last_reported: view.logs.get(&log).map(|report| report.applied),
            reviving: brokers.find_map(|(&id, it)| Some((id, it.reviving.get(&log)?.clone()))),
        }
    }
}
