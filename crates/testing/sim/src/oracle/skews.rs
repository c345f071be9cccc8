//! P1: by how much wrong clocks may make retention early. One alone excuses nothing.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::BrokerId;

const FAR_MS: i64 = 60_000;

#[derive(Default)]
pub struct Skews {
    /// The furthest that each broker's clock has been ahead.
    ahead_ms: BTreeMap<BrokerId, i64>,
    excused_ms: i64,
    behind: BTreeSet<BrokerId>,
    far_behind: BTreeSet<BrokerId>,
    is_uncompared: bool,
}

impl Skews {
    /// A time is believed once two clocks have reached it, or one that is compared with none.
    pub fn note(&mut self, broker: BrokerId, skew_ms: i64, is_compared: bool) {
        let others = self.ahead_ms.iter().filter(|&(&other, _)| other != broker);
        let seconded = others.map(|(_, &ahead)| ahead.min(skew_ms)).max().unwrap_or(0);
        self.excused_ms = self.excused_ms.max(if is_compared { seconded } else { skew_ms });
        let ahead = self.ahead_ms.entry(broker).or_default();
        *ahead = skew_ms.max(*ahead);
        self.behind.extend((skew_ms < 0).then_some(broker));
        self.far_behind.extend((skew_ms <= -FAR_MS).then_some(broker));
        self.is_uncompared |= !is_compared;
    }

    pub fn has_one_been_far_off(&self) -> bool {
        !self.far_behind.is_empty() || self.ahead_ms.values().any(|&ahead| ahead >= FAR_MS)
    }

    /// Every record then seems to be from the future.
    pub fn may_be_believed_when_behind(&self) -> bool {
        self.far_behind.len() > usize::from(!self.is_uncompared)
    }

    /// A deletion may then be dated too early.
    pub fn may_date_back(&self) -> bool {
        self.behind.len() > usize::from(!self.is_uncompared)
    }

    pub fn excused_ms(&self) -> i64 {
        self.excused_ms
    }
}
