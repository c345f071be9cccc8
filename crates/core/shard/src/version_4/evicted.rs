//! The last five batches of the producers that a partition has lately evicted, for their retries.
//!
//! A higher bound on known producers would serve as well. But their tables are copied after every cut,
//! and millions of rows stop a leader for long enough to depose it. These rows never change, so they
//! lie in generations, and only the newest is ever copied.
//!
//! Invariant (I5): they are no more than the last eviction allowed.

use std::sync::Arc;

use weir_types::{Offset, ProducerId, Sequence};

use super::earlier::{EarlierLeaders, Snapshot};
use crate::producers::Uptime;
use crate::producers::producer::{Content, FirstCopy, Producer};

/// A generation takes rows for so many seconds, or until it has its part of all that are allowed.
/// Every batch of an unknown producer is looked for in each.
const GENERATION_LASTS: u32 = 60;
const PARTS: usize = 12;

/// In the order in which they give way.
#[derive(Clone, Debug, Default)]
pub(crate) struct Evicted(pub Vec<Snapshot>);

impl Evicted {
    pub fn add(&mut self, rows: Vec<(ProducerId, Producer)>, now: Uptime, most: usize) {
        let is_open = |it: &Snapshot| {
            it.at.is_none_or(|at| now.0.saturating_sub(at.0) < GENERATION_LASTS)
                && it.moved_from.is_empty()
                && it.before.len() < most / PARTS
        };
        if !rows.is_empty() {
            let mut newest = self.0.pop_if(|it| is_open(it)).unwrap_or_default();
            Arc::make_mut(&mut newest.before).extend(rows);
            self.0.push(newest);
        }
        self.keep_only(most);
    }

    /// Takes rows that gave way among those of earlier leaders. They get only the room that is free, and are
    /// the first to go, so they cost no evicted producer its row. They join no generation, which may have
    /// other batches of the same producers.
    pub fn add_earlier(&mut self, mut rows: EarlierLeaders, most: usize) {
        rows.keep_only(most.saturating_sub(self.len()));
        self.0.splice(..0, rows.0.into_iter().filter(|it| !it.before.is_empty()));
    }

    pub fn find(&self, batch: Sequence, content: Content) -> Option<FirstCopy> {
        self.0.iter().find_map(|generation| generation.find(batch, content))
    }

    pub fn records_moved(&mut self, from: Offset) {
        self.0.iter_mut().for_each(|generation| generation.moved_from.push(from));
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|it| it.before.len()).sum()
    }

    pub fn keep_only(&mut self, most: usize) {
        while self.len() > most {
            self.0.remove(0);
        }
    }

    /// Each generation's last rows get their whole time too.
    pub fn expire(&mut self, now: Uptime) {
        let closed = |at: &mut Uptime| Uptime(at.0.saturating_add(GENERATION_LASTS));
        self.0.retain_mut(|it| closed(it.at.get_or_insert(now)).is_recent(now));
    }

    pub fn restart_clocks(&mut self) {
        self.0.iter_mut().for_each(|generation| generation.at = None);
    }
}
