//! Which of a session's positions its fetches name, and which it has left with their shards as quiet.
//!
//! Invariant: each position is either `active` or in one subscription. It stays there while its client gets records
//! and moves to their end, which is the partition's. It leaves as soon as the client hears or does anything else, or once it
//! would be located differently. It is then located anew, since it has missed the catalog's lesser changes, such as the
//! archiving of a hole.
//!
//! Java's consumer forgets each partition whose records it has yet to hand out, and adds it again afterwards. That moves
//! the other positions, so the shards know a quiet one by a *tag*, and not by its place.

use std::sync::{Arc, Mutex};

use slab::Slab;
use weir_node::{QuietPartition, Subscription, View, WORK_IN_A_TURN};
use weir_types::{Offset, PartitionId};

use super::room::{Charge, Room};
use super::{Position, Wanted};

/// To leave a partition with its shard and take it back costs about as much as so many looks at it.
const QUIET_AFTER_FETCHES: u8 = 6;
/// To name a partition costs less than to move it in a subscription, if most fetches have news of it.
const BUSY_AFTER_FETCHES: u8 = 6;

/// What `places` takes for a partition, just after it has grown.
const TAG_BYTES: usize = 32;

#[derive(Default)]
pub struct Quiet {
    /// The places of the positions that are in no subscription. They are in order during a fetch.
    active: Vec<usize>,
    /// A shard looks at one in a single step, so it may have several.
    subscriptions: Vec<AtShard>,
    /// The places of the positions in those, by their tags.
    places: Slab<usize>,
    /// The tags of those that have moved since the shards last heard.
    moved: Vec<usize>,
    /// Counts the fetches, wrapping.
    fetch: u8,
    /// Of the positions that are in those, wrapping.
    sum_of_offsets: u64,
    /// Where the subscriptions are counted, and against whom. `None` without a session.
    account: Option<(Room, String)>,
    /// Enough for all the positions to be in them. The shards hold it too, so those of before a reset still count.
    charge: Option<Arc<Mutex<Charge>>>,
    charged_bytes: usize,
}

struct AtShard {
    subscription: Subscription,
    partitions: usize,
    /// The most that it has ever had, since the shard's tables do not shrink.
    most: usize,
}

impl Quiet {
    pub(super) fn within(room: Room, user: String) -> Self {
        Self { account: Some((room, user)), ..Self::default() }
    }

    /// Makes every position active. The shards forget the subscriptions by themselves.
    pub fn reset(&mut self, all: &mut [Position]) {
        for position in all.iter_mut() {
            position.is_settled &= position.subscription.take().is_none();
            position.quiet_fetches = 0;
        }
        let account = self.account.take();
        *self = Self { active: (0..all.len()).collect(), account, ..Self::default() };
    }

    /// Some positions have been added or removed, and all of those were active.
    pub fn rearrange(&mut self, all: &[Position]) {
        self.active.clear();
        for (place, position) in all.iter().enumerate() {
            match position.subscription {
                Some(_) => self.places[position.tag as usize] = place,
                None => self.active.push(place),
            }
        }
    }

    /// Of a quiet position that a shard has news of.
    pub fn place_of(&self, tag: usize) -> usize {
        self.places[tag]
    }

    pub fn active(&self) -> &[usize] {
        &self.active
    }

    /// `None` if all are active.
    pub fn sum_of_offsets(&self) -> Option<Offset> {
        (!self.places.is_empty()).then_some(Offset(self.sum_of_offsets))
    }

    /// The client has named the position.
    #[inline]
    pub fn move_to(&mut self, place: usize, position: &mut Position, wanted: Wanted) {
        let (was, (in_a_row, last)) = (position.wanted, position.moves);
        let in_a_row = if last.wrapping_add(1) == self.fetch { in_a_row + 1 } else { 1 };
        let is_at_the_end = |[_, ends @ ..]: [Offset; 3]| ends == [Offset(wanted.offset as u64); 2];
        if position.subscription.is_some()
            && position.told.is_some_and(is_at_the_end)
            && wanted.offset > was.offset
            && wanted.epoch == was.epoch
            && in_a_row < BUSY_AFTER_FETCHES
        {
            position.moves = (in_a_row, self.fetch);
            self.sum_of_offsets =
                self.sum_of_offsets.wrapping_add(wanted.offset.abs_diff(was.offset));
            self.moved.push(position.tag as usize);
        } else {
            self.activate(place, position);
        }
        position.move_to(wanted);
    }

    /// Call before the position changes.
    #[inline]
    pub fn activate(&mut self, place: usize, position: &mut Position) {
        position.quiet_fetches = 0;
        if position.subscription.is_some() {
            self.take_back(place, position, position.located.expect("it was left with a shard"));
            position.is_settled = false;
        }
    }

    fn take_back(&mut self, place: usize, position: &mut Position, was: (PartitionId, Offset)) {
        let number = position.subscription.take().expect("it is quiet");
        let AtShard { subscription, partitions, .. } = &mut self.subscriptions[usize::from(number)];
        debug_assert!(subscription.added.is_empty(), "the shard has answered, or all were reset");
        subscription.removed.push(was.0);
        (*partitions, position.quiet_fetches) = (*partitions - 1, 0);
        self.places.remove(position.tag as usize);
        self.sum_of_offsets = self.sum_of_offsets.wrapping_sub(was.1.0);
        self.active.push(place);
    }

    /// Has `locate` go through all the positions, and takes back those that it changes.
    pub fn relocate(
        &mut self,
        view: &View,
        all: &mut [Position],
        locate: impl FnOnce(&mut [Position]),
    ) {
        let quiet = |(place, it): (_, &Position)| Some((place, it.subscription?, it.located.ok()?));
        let before = Vec::from_iter(all.iter().enumerate().filter_map(quiet));
        locate(all);
        for (place, number, was) in before {
            let (position, shard) =
                (&mut all[place], self.subscriptions[usize::from(number)].subscription.shard);
            let is_the_same = position.is_settled && position.located == Ok(was);
            if !is_the_same || view.catalog.shard_of(was.0) != Some(shard) {
                self.take_back(place, position, was);
            }
        }
    }

    /// Before a fetch: leaves those with their shards that have long had no news, and tells them which have moved.
    pub fn subscribe(&mut self, view: &View, all: &mut [Position]) {
        self.fetch = self.fetch.wrapping_add(1);
        // Some may have been taken back since. No tag is given out again before the end of this.
        for &place in self.moved.drain(..).filter_map(|tag| self.places.get(tag)) {
            let number = all[place].subscription.expect("it has a tag");
            let quiet = at_its_end(&all[place]).expect("it has been moved there");
            self.subscriptions[usize::from(number)].subscription.added.push(quiet);
        }
        self.active.sort_unstable();
        let is_quiet = |position: &Position| position.quiet_fetches >= QUIET_AFTER_FETCHES;
        if !self.active.iter().any(|&place| is_quiet(&all[place])) {
            return;
        } else if !self.has_room(view, all.len()) {
            return all.iter_mut().for_each(|it| it.quiet_fetches = 0);
        }
        let mut active = std::mem::take(&mut self.active);
        active.retain(|&place| {
            !is_quiet(&all[place]) || self.leave(view, place, &mut all[place]).is_none()
        });
        self.active = active;
    }

    fn has_room(&mut self, view: &View, positions: usize) -> bool {
        let Some((room, user)) = &self.account else { return false };
        let partitions = positions.max(self.subscriptions.iter().map(|it| it.most).sum());
        let subscriptions = positions.min(view.catalog.shards().len()) + positions / WORK_IN_A_TURN;
        let bytes = subscriptions.max(self.subscriptions.len()) * Subscription::BYTES
            + partitions * (Subscription::PARTITION_BYTES + TAG_BYTES);
        if bytes > self.charged_bytes {
            let charge =
                self.charge.get_or_insert_with(|| Arc::new(room.charge(user.clone()).into()));
            if charge.lock().expect("nothing panics while it is locked").resize(bytes) {
                self.charged_bytes = bytes;
            }
        }
        bytes <= self.charged_bytes
    }

    fn leave(&mut self, view: &View, place: usize, position: &mut Position) -> Option<()> {
        position.tag = self.places.vacant_key().try_into().ok()?;
        let quiet @ QuietPartition { wanted, .. } = at_its_end(position)?;
        let shard = view.catalog.shard_of(wanted.partition)?;
        let has_room =
            |it: &AtShard| it.subscription.shard == shard && it.partitions < WORK_IN_A_TURN;
        let number = self.subscriptions.iter().position(has_room).unwrap_or_else(|| {
            let charge = self.charge.clone().map(|it| it as _);
            let subscription = Subscription { charge, ..Subscription::new(shard) };
            self.subscriptions.push(AtShard { subscription, partitions: 0, most: 0 });
            self.subscriptions.len() - 1
        });
        position.subscription = Some(number.try_into().ok()?);
        self.places.insert(place);
        let AtShard { subscription, partitions, most } = &mut self.subscriptions[number];
        subscription.added.push(quiet);
        *partitions += 1;
        *most = (*most).max(*partitions);
        self.sum_of_offsets = self.sum_of_offsets.wrapping_add(wanted.offset.0);
        Some(())
    }

    pub fn to_ask(&self) -> Vec<Subscription> {
        let sent = self.subscriptions.iter().filter(|it| it.is_sent());
        sent.map(|it| it.subscription.clone()).collect()
    }

    /// The shards have answered for all of [`Self::to_ask`].
    pub fn answered(&mut self) {
        let sent = self.subscriptions.iter_mut().filter(|it| it.is_sent());
        sent.for_each(|it| it.subscription.advance());
    }
}

impl AtShard {
    fn is_sent(&self) -> bool {
        self.partitions > 0 || !self.subscription.removed.is_empty()
    }
}

fn at_its_end(position: &Position) -> Option<QuietPartition> {
    let (wanted, [start, stable, end]) = (position.to_ask()?, position.told?);
    // The last stable offset can move without a batch, but only while a transaction is open.
    let may_stay = position.is_settled && [stable, end] == [wanted.offset; 2];
    may_stay.then_some(QuietPartition { wanted, start, place: position.tag as usize })
}
