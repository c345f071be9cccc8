//! The producers that checkpoints and hand-overs held before cluster version 5. They are only read.
//!
//! Invariant (I1): every build converts them to the same rows.

mod format;

use std::collections::BTreeMap;

use weir_types::{Offset, ProducerId};

use crate::producers::Uptime;
use crate::producers::census::Census;
use crate::producers::producer::Producer;
use crate::producers::row::Row;

/// A partition kept no more changes of leader.
const MOST_LEADERS: usize = 32;

#[derive(Default)]
pub(crate) struct Producers {
    known: Vec<(ProducerId, Producer)>,
    /// The partition's end when its present leader took over, unless that is its first.
    leader_began: Option<Offset>,
    /// One for each recent change of leader, oldest first.
    earlier: Vec<Snapshot>,
    evicted: Vec<Snapshot>,
}

/// Producers' rows as they were at a change of leader, or when they were evicted.
#[derive(Default)]
struct Snapshot {
    before: Vec<(ProducerId, Producer)>,
    /// For each revival since, the offset from which it moved their batches past its hole.
    moved_from: Vec<Offset>,
}

impl Producers {
    /// To come from another shard is a change of leader.
    pub fn arrived(&mut self, end: Offset) {
        self.leader_began = Some(end);
        self.earlier.retain(|change| !change.before.is_empty());
        self.earlier.push(Snapshot::default());
        self.earlier.drain(..self.earlier.len().saturating_sub(MOST_LEADERS));
    }

    /// A row's time may be a whole range too early, so each gets a new window. Attempts are counted afresh.
    pub fn convert(self, now: Uptime, census: &mut Census) -> crate::producers::Producers {
        let mut rows = BTreeMap::<ProducerId, Row>::new();
        for snapshot in self.evicted.iter().chain(&self.earlier) {
            for (id, producer) in &snapshot.before {
                let mut moved = Row { earlier: vec![producer.clone()], ..Row::default() };
                snapshot.moved_from.iter().for_each(|&from| moved.records_moved(from));
                let row = rows.entry(*id).or_default();
                moved.earlier.into_iter().for_each(|it| row.keep_for_retries(it));
            }
        }
        for (id, producer) in self.known {
            rows.entry(id).or_default().known = Some(producer);
        }
        let since = if self.earlier.is_empty() { Uptime(0) } else { now };
        let leader_began = self.leader_began.map(|end| (end, since));
        let mut new =
            crate::producers::Producers { leader_began, rewritten: now, ..Default::default() };
        for (id, mut row) in rows {
            row.producers_mut().for_each(|producer| producer.last_seen = now);
            new.put(id, &Row { changed: now, ..row }, census);
        }
        new
    }
}
