//! Frees the rows of producers that are forgotten, a few pages at a time.
//!
//! Invariant (I1): no answer and no checkpoint depends on how far a sweep has come.

use weir_types::{PartitionId, ProducerId};

use super::Ledger;
use crate::Uptime;
use crate::producers::table::Table;

#[derive(Clone, Default)]
pub(crate) struct Sweep {
    /// The horizon when the last sweep began.
    began_at: Uptime,
    /// Those that it has yet to finish, last first.
    partitions: Vec<PartitionId>,
    next: ProducerId,
    /// Of partitions that have left the shard.
    abandoned: Vec<Table>,
}

impl Sweep {
    pub fn abandon(&mut self, table: Table) {
        if table.rows().next().is_some() {
            self.abandoned.push(table);
        }
    }
}

impl Ledger {
    pub fn has_rows_to_sweep(&self) -> bool {
        let Sweep { began_at, partitions, abandoned, .. } = &self.sweep;
        *began_at < self.clock.horizon || !partitions.is_empty() || !abandoned.is_empty()
    }

    /// Goes through so many pages at most.
    pub fn sweep_rows(&mut self, pages: usize) {
        let (sweep, horizon) = (&mut self.sweep, self.clock.horizon);
        for _ in 0..pages {
            if let Some(table) = sweep.abandoned.last_mut() {
                table.sweep_page(ProducerId(u64::MAX), Uptime(u32::MAX), &mut self.census);
                sweep.abandoned.pop_if(|table| table.rows().next().is_none());
            } else if let Some(id) = sweep.partitions.last() {
                let table = self.partitions.get_mut(id).map(|it| &mut it.producers.table);
                let next =
                    table.and_then(|it| it.sweep_page(sweep.next, horizon, &mut self.census));
                sweep.partitions.pop_if(|_| next.is_none());
                sweep.next = next.unwrap_or_default();
            } else if sweep.began_at < horizon {
                sweep.began_at = horizon;
                sweep.partitions.extend(self.partitions.keys());
            } else {
                return;
            }
        }
    }
}
