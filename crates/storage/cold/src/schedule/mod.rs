//! Every consumer's cursors, and the line in which they wait for a GET. No I/O.
//!
//! A read goes to `serving`, which has `planning` find its extents. If those have not arrived, its
//! consumer joins the line, and `granting` says when it is that one's turn. Searches by time wait in
//! a line of their own (`searching`).
//!
//! Invariant: memory comes back without anyone needing more of it. A claim ends when its bytes are
//! served, or when its consumer has been away for too long. So there is no deadlock. And nobody keeps
//! memory that another needs by taking a little of an extent again and again.

mod granting;
mod line;
mod planning;
mod searching;
mod serving;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

pub(crate) use granting::Grant;
pub(crate) use planning::Lookup;
pub(crate) use searching::{Delivery, Searches};
pub(crate) use serving::{Read, Served};

use crate::cache::Cache;
use crate::consumer::{Consumer, CursorKey};
use crate::stats::STARVED_AFTER;
use crate::{ColdConfig, ConsumerId, UserId};
use line::{Line, Place};
use planning::Lookups;

/// A cursor that nobody has asked for in this long is closed, and its claims with it.
const ABANDONED: Duration = Duration::from_secs(10);
/// While memory is plentiful, a consumer may be away this long and still find what it was left waiting for.
/// It is Kafka's default for `max.poll.interval.ms`.
const LONGEST_ABSENCE: Duration = Duration::from_secs(300);

pub(crate) struct Schedule {
    config: ColdConfig,
    pub cache: Cache,
    pub searches: Searches,
    is_turn_of_searches: bool,
    consumers: BTreeMap<ConsumerId, Consumer>,
    line: Line,
    /// What new connections' first reads wait for, with their turns and since when. kafka-go asks again on
    /// another connection if a fetch outlasts its wait, and must keep its place in line.
    first_reads: BTreeMap<(UserId, CursorKey), (u64, Instant)>,
    /// The consumers by how many cursors they have.
    by_cursors: BTreeSet<(usize, ConsumerId)>,
    /// Counts up, so that a cursor that has had its turn goes behind all others.
    turns: u64,
    /// The weight of all cursors.
    weight: u64,
    /// For the driver to run. They count toward `weight`, since they can outlive their cursors.
    lookups: Lookups,
}

impl Schedule {
    pub fn new(config: ColdConfig, cache: Cache, searches: Searches) -> Self {
        Self {
            config,
            cache,
            searches,
            is_turn_of_searches: true,
            consumers: BTreeMap::new(),
            line: Line::default(),
            first_reads: BTreeMap::new(),
            by_cursors: BTreeSet::new(),
            turns: 0,
            weight: 0,
            lookups: Lookups::default(),
        }
    }

    /// Closes the cursors whose consumers have gone, and those that linger while others lack memory.
    /// Returns how many are left.
    pub fn close_abandoned(&mut self, now: Instant) -> usize {
        let (mut abandoned, mut left) = (Vec::new(), 0);
        let is_short = std::mem::take(&mut self.cache.has_run_short);
        let has_spare_cursors = self.weight() < self.config.cursor_bytes() / 16;
        let has_spare_blocks = !is_short && self.cache.pinned() < self.config.ahead_bytes() / 2;
        for (&id, consumer) in &self.consumers {
            let last_seen = consumer.cursors().map(|(_, it)| it.last_asked).max().unwrap_or(now);
            for (&key, cursor) in consumer.cursors() {
                let away = now - cursor.last_asked;
                let is_owed = cursor.is_awaited && last_seen - cursor.last_asked < ABANDONED;
                let has_room = has_spare_cursors && (has_spare_blocks || cursor.holds_nothing());
                let kept_for = if is_owed && has_room { LONGEST_ABSENCE } else { ABANDONED };
                let is_in_the_way = consumer.has_hung_up && !has_room;
                if away >= kept_for || is_in_the_way || (is_short && cursor.lingers(&self.cache)) {
                    abandoned.push((id, key));
                    continue;
                }
                left += 1;
                if away >= ABANDONED / 2 {
                    // A read that is still waiting now asks again, and so keeps its place in line.
                    cursor.news.notify_waiters();
                }
            }
        }
        for (id, key) in abandoned {
            self.with_consumer(id, |this, consumer| consumer.close(key, &mut this.cache));
        }
        left
    }

    /// Its cursors stay while memory is plentiful, since its client may go on from another connection.
    pub fn note_hang_up(&mut self, connection: u64) {
        let from = self.consumers.range_mut(ConsumerId { connection, user: UserId::default() }..);
        let consumers = from.take_while(|(id, _)| id.connection == connection);
        consumers.for_each(|(_, it)| it.has_hung_up = true);
    }

    /// Whether memory has run short since the last `close_abandoned`, and a consumer that still asks has
    /// long waited for its GET to begin.
    pub fn starves_a_reader(&self) -> bool {
        let mut cursors = self.consumers.values().flat_map(Consumer::cursors).map(|(_, it)| it);
        self.cache.has_run_short
            && cursors.any(|it| {
                let is_passed_over = it.is_awaited && it.has_plan() && it.holds_nothing();
                is_passed_over && it.last_asked - it.awaited_since >= STARVED_AFTER
            })
    }

    /// Roughly the memory of everything but the blocks.
    pub fn weight(&self) -> u64 {
        self.weight + (self.lookups.len() * size_of::<Lookup>()) as u64
    }

    /// Whether less than `kept` is unpinned, and the user has claimed more than what is.
    fn crowds_others_out(&self, user: UserId, kept: u64) -> bool {
        let left = self.config.block_bytes().saturating_sub(self.cache.pinned());
        left < kept && self.line.claimed_by(user) > left
    }

    fn is_half_full(&self) -> bool {
        self.weight() >= self.config.cursor_bytes() / 2
    }

    fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }

    /// Takes a consumer out, or makes one, lets `change` at it, and gives it its new place in line.
    fn with_consumer<T>(
        &mut self,
        id: ConsumerId,
        change: impl FnOnce(&mut Self, &mut Consumer) -> T,
    ) -> T {
        let mut consumer = self.consumers.remove(&id).unwrap_or_default();
        let place_before = Place::of(&consumer);
        self.by_cursors.remove(&(consumer.cursors().len(), id));
        let weight_before = consumer.weight();
        let result = change(self, &mut consumer);
        self.weight = self.weight - weight_before + consumer.weight();
        self.line.change(id, place_before, Place::of(&consumer));
        if consumer.cursors().len() > 0 {
            self.by_cursors.insert((consumer.cursors().len(), id));
            self.consumers.insert(id, consumer);
        }
        result
    }
}
