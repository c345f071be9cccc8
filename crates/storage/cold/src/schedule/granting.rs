//! Decides what is fetched next, and for whom.
//!
//! Invariant: a consumer that is waiting is never passed over for want of memory, so a large extent
//! cannot starve. Only a user who has claimed more than is left is, so that there is room for the others.

use std::sync::Arc;

use tokio::time::Instant;
use weir_index::Extent;

use super::{Delivery, Schedule, Searches};
use crate::budget::Reservation;
use crate::cache::{BlockId, Outcome, peak_weight, weight};
use crate::coalesced_get::{CoalescedGet, GetLimits};
use crate::consumer::CursorKey;
use crate::cursor::Need;
use crate::{ConsumerId, UserId};

/// A GET that may start now.
pub(crate) struct Grant {
    pub block: BlockId,
    pub extents: Vec<Extent>,
    pub reservation: Reservation,
    /// Of the memory that searches may hold, if it is for them.
    pub share: Option<Reservation>,
}

/// The next GET has to wait until some is given back.
struct NoMemory;

impl Schedule {
    /// The next GET, unless there is none to make or no memory for it. Searches and consumers that
    /// are waiting take turns, and both go before reading ahead.
    pub fn grant(&mut self, may_read_ahead: bool) -> Option<Grant> {
        let a_consumer_waits = self.first_in_line().is_some_and(|(need, _)| need < Need::Ahead);
        if (self.is_turn_of_searches || !a_consumer_waits)
            && let Some(grant) = self.grant_to_searches().ok()?
        {
            self.is_turn_of_searches = false;
            return Some(grant);
        }
        let grant = self.grant_to_a_consumer(may_read_ahead).ok()?;
        self.is_turn_of_searches = true;
        // Those that waited may all have found their extents in the cache.
        grant.or_else(|| self.grant_to_searches().ok()?)
    }

    /// Puts a block in the cache, and wakes all who wait for it.
    pub fn arrive(
        &mut self,
        now: Instant,
        block: BlockId,
        outcomes: Vec<Outcome>,
        share: Option<Reservation>,
    ) {
        let share = share.map(Arc::new);
        for (extent, outcome) in self.cache.extents(block).iter().zip(&outcomes) {
            let delivery = || Delivery { batches: outcome.clone(), _share: share.clone() };
            self.searches.waiting.answer(extent, delivery);
        }
        self.cache.arrive(now, block, outcomes);
    }

    /// Whether reading ahead has taken nearly all that it may.
    pub fn is_short_for_reading_ahead(&self) -> bool {
        self.cache.pinned() > self.config.ahead_bytes() / 8 * 7
    }

    fn grant_to_searches(&mut self) -> Result<Option<Grant>, NoMemory> {
        let Searches { waiting, share, .. } = &mut self.searches;
        let turn = waiting.next_turn(self.config.joined_bytes(), |extent| weight(&[*extent]));
        let Some(turn) = turn else { return Ok(None) };
        if !share.has_room(weight(&turn.extents)) {
            return Ok(None);
        }
        let grant = self.start(turn.extents.clone())?;
        self.searches.waiting.take(&turn);
        Ok(Some(Grant { share: self.searches.share.reserve(weight(&turn.extents)), ..grant }))
    }

    fn grant_to_a_consumer(&mut self, may_read_ahead: bool) -> Result<Option<Grant>, NoMemory> {
        while let Some((need, id)) = self.first_in_line() {
            let consumer = &self.consumers[&id];
            // A fetch may end long before its turn comes. Only memory is a reason to take its one turn away.
            let is_short = self.cache.pinned() > self.config.ahead_bytes();
            let gives_way =
                (is_short || consumer.claimed_bytes() > 0) && consumer.may_be_put_back();
            if need == Need::Now && !consumer.has_a_read_waiting() && gives_way {
                self.with_consumer(id, |_, consumer| consumer.is_away = true);
                continue;
            }
            let (key, extent) = consumer.first_in_line().expect("it is in line");
            if need == Need::Ahead && !may_read_ahead {
                break;
            }
            if self.cache.has(&extent) {
                self.claim_for(id, &[key]);
                continue;
            }
            let reading_ahead = self.room_for(id.user, self.config.ahead_bytes());
            let limits = GetLimits { any: self.config.joined_bytes(), reading_ahead };
            let get = CoalescedGet::around(consumer, key, extent, &self.cache, limits);
            let grant = self.start(get.extents)?;
            self.claim_for(id, &get.claimants);
            self.line.send_to_the_back(id.user);
            return Ok(Some(grant));
        }
        Ok(None)
    }

    fn first_in_line(&mut self) -> Option<(Need, ConsumerId)> {
        let kept = self.config.kept_for_others_bytes();
        let mut line = self.line.firsts().filter(|(_, id)| !self.crowds_others_out(id.user, kept));
        let first = line.find(|&(need, id)| self.has_room(need, id));
        drop(line);
        // The consumer that is passed over may be waiting for another of its user's, which lingers.
        let head = self.line.firsts().next();
        self.cache.has_run_short |= head != first && head.is_some_and(|it| it.0 == Need::Now);
        first
    }

    fn has_room(&self, need: Need, id: ConsumerId) -> bool {
        match need {
            Need::Now => true,
            Need::Soon => self.room_for(id.user, self.config.asked_for_bytes()) > 0,
            Need::Ahead => {
                let (_, extent) = self.consumers[&id].first_in_line().expect("it is in line");
                weight(&[extent]) <= self.room_for(id.user, self.config.ahead_bytes())
            }
        }
    }

    /// What the user may claim until `limit` is pinned, or until it has an equal share of what is for
    /// reading ahead. So a user whose consumers hoard, or have hung up, slows no other.
    fn room_for(&self, user: UserId, limit: u64) -> u64 {
        let until = |limit: u64| limit.saturating_sub(self.cache.pinned());
        let share = self.config.ahead_bytes() / self.line.users().max(1) as u64;
        let spare = until(self.config.block_bytes()) / 2;
        until(limit).max(share.saturating_sub(self.line.claimed_by(user)).min(spare))
    }

    /// From now on the cache expects these extents, and nobody else asks for them.
    fn start(&mut self, extents: Vec<Extent>) -> Result<Grant, NoMemory> {
        let reservation = self.cache.reserve(peak_weight(&extents)).ok_or(NoMemory)?;
        self.searches.waiting.note_started(&extents);
        Ok(Grant { block: self.cache.expect(extents.clone()), extents, reservation, share: None })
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
