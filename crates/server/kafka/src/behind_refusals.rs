//! Keeps a batch from overtaking one that was refused before it reached its shard.
//!
//! The shard never hears of such a refusal. If it does not know the producer, it may take the later batch for the
//! oldest and store it. librdkafka then reports the refused one as delivered.
//!
//! Invariant (I2): the batches that follow a refused one on its connection are refused too, until the producer goes back.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::BuildHasher;

use weir_types::{Pipelining, Sequence};

/// A connection remembers refusals for so many partitions, and then forgets all (I5).
const MOST: usize = 1 << 12;

/// The epoch and sequence number that would follow, by a hash of topic, partition and producer.
#[derive(Default)]
pub struct BehindRefusals(RefCell<HashMap<u64, (i16, i32)>>);

impl BehindRefusals {
    pub(super) fn note(&self, partition: (&[u8], i32), batch: Sequence, records: u32) {
        let all = &mut *self.0.borrow_mut();
        if all.len() >= MOST {
            all.clear();
        }
        if batch.producer.pipelining() == Pipelining::Several {
            let next = batch.first.wrapping_add_unsigned(records) & i32::MAX;
            all.insert(all.hasher().hash_one((partition, batch.producer)), (batch.epoch, next));
        }
    }

    #[inline]
    pub(super) fn holds_back(&self, partition: (&[u8], i32), batch: Sequence) -> bool {
        let all = &mut *self.0.borrow_mut();
        !all.is_empty()
            && all.remove(&all.hasher().hash_one((partition, batch.producer)))
                == Some((batch.epoch, batch.first))
    }

    pub fn bytes(&self) -> usize {
        self.0.borrow().capacity() * size_of::<(u64, (i16, i32))>()
    }
}
