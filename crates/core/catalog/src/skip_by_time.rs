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

/// The start of 2026.
const ORIGIN: Timestamp = Timestamp(1_767_225_600_000);
/// Until late in 2060.
const MOST_MILLISECONDS: i64 = 1 << 40;
/// Four million a second, and a disaster's hole in 18 minutes.
const OFFSETS_PER_MILLISECOND: u64 = 1 << 12;
const MILLISECONDS_PER_PRODUCER_ID: u64 = 1 << 3;
const MILLISECONDS_PER_TOPIC_ID: u64 = 1 << 10;

impl Catalog {
    /// Before any other skip, so that those come on top.
    pub(crate) fn skip_ids_by_time(&mut self, now: Timestamp) {
        let producer = ProducerId(milliseconds(now) / MILLISECONDS_PER_PRODUCER_ID);
        self.next_producer = self.next_producer.max(producer);
        let topics = Arc::make_mut(&mut self.topics);
        let topic = TopicId((milliseconds(now) / MILLISECONDS_PER_TOPIC_ID) as u32);
        topics.next_id = topics.next_id.max(topic);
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
