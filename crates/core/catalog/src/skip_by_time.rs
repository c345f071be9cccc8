//! Where a restore from a copy of the bucket goes on, at the least.
//!
//! The copy may have no trace of an earlier restore from another copy, and no count of disasters can
//! tell the two apart. The time can. So offsets and ids go on from a point that rises with it, faster
//! than a cluster uses them. Leader epochs have too few bits for that.
//!
//! Invariant: whatever the clock says, this leaves most of each kind of number. For offsets that is
//! of the 2⁵³ which a JavaScript client can count.

use std::sync::Arc;

use weir_types::{Offset, ProducerId, Timestamp, TopicId};

use crate::Catalog;
use crate::backlog::MAX_UNARCHIVED_COMMANDS;
use crate::command::PRODUCER_ID_BLOCK;

/// The start of 2026.
const ORIGIN: Timestamp = Timestamp(1_767_225_600_000);
/// Until late in 2060.
const MOST_MILLISECONDS: i64 = 1 << 40;
/// Four million a second, and a disaster's hole in 18 minutes.
const OFFSETS_PER_MILLISECOND: u64 = 1 << 12;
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

    /// It takes effect at the resumption, and in each partition that is added.
    pub(crate) fn skip_offsets_by_time(&mut self, now: Timestamp) {
        let offset = Offset(milliseconds(now) * OFFSETS_PER_MILLISECOND);
        let topics = Arc::make_mut(&mut self.topics);
        for id in topics.ids().to_vec() {
            let topic = topics.get_mut(id).expect("its id is listed");
            topic.unseen_offsets_end = topic.unseen_offsets_end.max(offset);
        }
    }
}

fn milliseconds(now: Timestamp) -> u64 {
    now.0.saturating_sub(ORIGIN.0).clamp(0, MOST_MILLISECONDS).cast_unsigned()
}
