//! Where a restore from a copy of the bucket goes on, at the least.
//!
//! The copy may have no trace of an earlier restore from another copy, and no count of disasters can
//! tell the two apart. The time can. So offsets, ids and leader epochs go on from a point that rises
//! with it, faster than a cluster uses them until its next disaster.
//!
//! Invariant: whatever the clock says, this leaves most of each kind of number. For offsets that is
//! of the 2⁵³ which a JavaScript client can count.

use std::sync::Arc;

use weir_types::{Offset, ProducerId, Timestamp, TopicId};

use crate::backlog::MAX_UNARCHIVED_COMMANDS;
use crate::command::PRODUCER_ID_BLOCK;
use crate::{Catalog, Topic};

/// The start of 2026.
const ORIGIN: Timestamp = Timestamp(1_767_225_600_000);
/// Until late in 2060.
const MOST_MILLISECONDS: i64 = 1 << 40;
/// Four million a second, and a disaster's hole in 18 minutes.
const OFFSETS_PER_MILLISECOND: u64 = 1 << 12;
/// One in two seconds, and so a quarter of them by 2060.
const OFFSETS_PER_EPOCH: u64 = OFFSETS_PER_MILLISECOND << 11;
const MILLISECONDS_PER_PRODUCER_ID: u64 = 1 << 3;
const MILLISECONDS_PER_TOPIC_ID: u64 = 1 << 10;

impl Catalog {
    /// Before the skips for disasters, so that those come on top.
    pub(crate) fn skip_ids_by_time(&mut self, now: Timestamp) {
        let producer = ProducerId(milliseconds(now) / MILLISECONDS_PER_PRODUCER_ID);
        self.next_producer = self.next_producer.max(producer);
        let topics = Arc::make_mut(&mut self.topics);
        let topic = TopicId((milliseconds(now) / MILLISECONDS_PER_TOPIC_ID) as u32);
        topics.next_id = topics.next_id.max(topic);
    }

    /// Ids that an earlier restore has left ahead of the time would be the same in two restores. So the
    /// time moves them too, but by less than `skip_unarchived_ids` does, or they would not last.
    pub(crate) fn stagger_ids_by_time(&mut self, now: Timestamp) {
        let most = u64::from(MAX_UNARCHIVED_COMMANDS);
        let producers = milliseconds(now) / MILLISECONDS_PER_PRODUCER_ID;
        self.next_producer = self.next_producer + producers % (most * PRODUCER_ID_BLOCK);
        let topics = Arc::make_mut(&mut self.topics);
        topics.next_id =
            topics.next_id + (milliseconds(now) / MILLISECONDS_PER_TOPIC_ID % most) as u32;
    }

    /// For offsets it takes effect at the resumption, and for both in each partition that is added.
    pub(crate) fn skip_offsets_and_epochs_by_time(&mut self, now: Timestamp) {
        let offset = Offset(milliseconds(now) * OFFSETS_PER_MILLISECOND);
        let topics = Arc::make_mut(&mut self.topics);
        for id in topics.ids().to_vec() {
            let topic = topics.get_mut(id).expect("its id is listed");
            let before = topic.epochs_skipped_by_time();
            topic.unseen_offsets_end = topic.unseen_offsets_end.max(offset);
            let more = topic.epochs_skipped_by_time() - before;
            topic.placement_epochs.iter_mut().for_each(|it| *it = it.raised_by(more));
        }
    }
}

impl Topic {
    /// Every one of its partitions has so many on top of all else, so no other skip is undone by it.
    pub(crate) fn epochs_skipped_by_time(&self) -> u64 {
        self.unseen_offsets_end.0 / OFFSETS_PER_EPOCH
    }
}

fn milliseconds(now: Timestamp) -> u64 {
    now.0.saturating_sub(ORIGIN.0).clamp(0, MOST_MILLISECONDS).cast_unsigned()
}
