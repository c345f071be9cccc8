//! The one budget of all moves for balance, of leads and of partitions alike.
//!
//! Each remedy doubles the time for which the next one's cause must last, so the balancer soon stops
//! chasing bursts and noisy machines. Partitions leave in several rounds, which are one remedy
//! while their cause lasts. A broker's loss or return is no burst, and clears the account.
//!
//! Invariant: a partition that was chosen is not chosen again for five minutes, whether it left or its
//! move was called off. Either may have paused it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::Command;
use weir_types::{BrokerId, Moment, PartitionId};

/// A remedy counts for so long.
const LATELY: Duration = Duration::from_secs(5 * 60);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: usize = 6;

#[derive(Default)]
pub(super) struct Budget {
    remedies: Vec<Remedy>,
    up: BTreeSet<BrokerId>,
    rests: BTreeMap<PartitionId, Rest>,
}

struct Remedy {
    last_round: Moment,
    /// It evened out counts or shards. Such rounds in a row are one remedy too.
    is_evening: bool,
}

/// It doubles with each try, and is forgotten once it has been over for as long as it lasted.
struct Rest {
    since: Moment,
    doublings: usize,
}

impl Budget {
    pub fn update(&mut self, now: Moment, up: BTreeSet<BrokerId>) {
        let is_same_cluster = std::mem::replace(&mut self.up, up) == self.up;
        self.remedies.retain(|it| is_same_cluster && now - it.last_round < LATELY);
        self.rests.retain(|_, rest| now - rest.since < rest.length() * 2);
    }

    /// Whether a cause has lasted for long enough. It would take `at_first` if nothing had been spent.
    pub fn allows(&self, now: Moment, since: Option<Moment>, at_first: Duration) -> bool {
        let Some(since) = since else { return false };
        let earlier = self.remedies.iter().filter(|it| it.last_round < since).count();
        now - since >= LONGEST_WAIT.min(at_first * (1 << earlier.min(MOST_DOUBLINGS)))
    }

    /// `since` is when the cause began, unless these steps only even out counts or shards.
    pub fn spend(&mut self, now: Moment, since: Option<Moment>, steps: &[Command]) {
        let is_evening = since.is_none();
        let moves_partitions = matches!(steps.first(), Some(Command::Move { .. }));
        self.remedies.pop_if(|last| match since {
            Some(since) => moves_partitions && since <= last.last_round,
            None => last.is_evening,
        });
        self.remedies.push(Remedy { last_round: now, is_evening });
        for step in steps {
            let Command::Move { partitions, .. } = step else { continue };
            for &id in partitions {
                let doublings =
                    self.rests.get(&id).map_or(0, |it| MOST_DOUBLINGS.min(it.doublings + 1));
                self.rests.insert(id, Rest { since: now, doublings });
            }
        }
    }

    /// Those that are not to be chosen now.
    pub fn resting(&self, now: Moment) -> BTreeSet<PartitionId> {
        self.rests.iter().filter(|(_, it)| now - it.since < it.length()).map(|it| *it.0).collect()
    }
}

impl Rest {
    fn length(&self) -> Duration {
        LATELY * (1 << self.doublings)
    }
}
