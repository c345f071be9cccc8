//! The attempts of a partition's producers at batches that seem to skip ahead.

use std::sync::Arc;

use weir_types::{Offset, ProducerId, Sequence};

use super::{Age, Table, retain};
use crate::gaps::attempts::Gap;
use crate::producers::Uptime;

#[derive(Clone, Debug, Default)]
pub(crate) struct Gaps(pub Table<Gap>);

impl Gaps {
    pub fn attempt(
        &mut self,
        batch: Sequence,
        last_write: Option<Offset>,
        end: Offset,
        now: Uptime,
    ) -> u8 {
        let new = Gap::new(batch, end, now);
        Arc::make_mut(&mut self.0).entry(batch.producer).or_insert(new).attempt(new, last_write)
    }

    pub fn falls_short(&mut self, batch: Sequence) -> bool {
        Arc::make_mut(&mut self.0).get_mut(&batch.producer).is_some_and(|it| it.falls_short(batch))
    }

    pub fn remove(&mut self, id: ProducerId) {
        if self.0.contains_key(&id) {
            Arc::make_mut(&mut self.0).remove(&id);
        }
    }

    pub fn clear(&mut self) {
        retain(&mut self.0, |_, _| false);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Keeps the oldest and the newest. With only the newest, a crowd of producers would each be
    /// evicted just before it returned. With only the oldest, those that never return would fill it.
    pub fn keep_only(&mut self, most: usize) {
        let Some(excess) = self.len().checked_sub(most).filter(|&excess| excess > 0) else {
            return;
        };
        let mut ages: Vec<Age> = self.0.iter().map(|(&id, gap)| (gap.end, id)).collect();
        let (_, &mut first, later) = ages.select_nth_unstable(most / 2);
        let last = excess.checked_sub(2).map_or(first, |at| *later.select_nth_unstable(at).1);
        retain(&mut self.0, |id, gap| !(first..=last).contains(&(gap.end, id)));
    }

    pub fn expire(&mut self, now: Uptime) {
        retain(&mut self.0, |_, gap| gap.found.is_recent(now));
    }
}
