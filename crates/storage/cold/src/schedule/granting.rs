//! Decides what is fetched next, and for whom.
//!
//! Invariant: the first in line is never passed over for want of memory, so a large extent cannot
//! starve.

use weir_index::Extent;

use super::Schedule;
use crate::ConsumerId;
use crate::budget::Reservation;
use crate::cache::{BlockId, peak_weight, weight};
use crate::coalesced_get::{CoalescedGet, GetLimits};
use crate::consumer::{CursorKey, Rank};
use crate::cursor::Need;

/// A GET that may start now.
pub(crate) struct Grant {
    pub block: BlockId,
    pub extents: Vec<Extent>,
    pub reservation: Reservation,
}

impl Schedule {
    /// The next GET, unless there is none to make or no memory for it.
    pub fn grant(&mut self, may_read_ahead: bool) -> Option<Grant> {
        loop {
            let &(Rank { need, .. }, id) = self.line.first()?;
            let consumer = &self.consumers[&id];
            let (key, extent) = consumer.first_in_line()?;
            let ahead_room = self.config.ahead_bytes().saturating_sub(self.cache.pinned());
            if need == Need::Ahead && (!may_read_ahead || weight(&[extent]) > ahead_room) {
                return None;
            }
            if self.cache.has(&extent) {
                self.claim_for(id, &[key]);
                continue;
            }
            let limits = GetLimits { any: self.config.joined_bytes(), reading_ahead: ahead_room };
            let get = CoalescedGet::around(consumer, key, extent, &self.cache, limits);
            let reservation = self.cache.reserve(peak_weight(&get.extents))?;
            let block = self.cache.expect(get.extents.clone());
            self.claim_for(id, &get.claimants);
            return Some(Grant { block, extents: get.extents, reservation });
        }
    }

    /// Each of these cursors claims its next extent, and goes to the back of the line.
    fn claim_for(&mut self, id: ConsumerId, keys: &[CursorKey]) {
        self.with_consumer(id, |this, consumer| {
            for &key in keys {
                let Some(mut cursor) = consumer.take(key) else { continue };
                cursor.claim_next(&mut this.cache);
                cursor.turn = this.next_turn();
                consumer.put(key, cursor, &mut this.cache);
            }
        });
    }
}
