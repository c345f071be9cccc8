//! Keeps a batch from overtaking one that was refused before a ledger judged it.
//!
//! A ledger that does not know the producer refuses the later batch once. If that comes again, the ledger takes it
//! for the oldest and stores it. librdkafka then reports the earlier one as delivered. Many stages can refuse a
//! batch, and only its connection hears them all.
//!
//! Invariant (I2): once a connection has refused a producer's batch, or heard that the partition does not know that
//! producer, its batches go to the node one at a time. None goes that is ahead of the last refused one. That ends
//! when one of them has its final answer. The notes end with the connection, so the ledger counts only the attempts
//! on one: each batch tells it whether it is the first.
//!
//! Nothing is forgotten for want of room. The notes count among the connection's tables, so it is closed instead (I5).

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::BuildHasher;

use weir_node::precedes;
use weir_types::{Pipelining, Sequence};

/// The topic is in the client's words.
type Partition<'a> = (&'a [u8], i32);

/// By a hash of topic, partition and producer.
#[derive(Default)]
pub struct BehindRefusals(RefCell<HashMap<u64, Latest>>);

struct Latest {
    epoch: i16,
    first: i32,
    /// Otherwise it is at the node.
    is_refused: bool,
}

/// What the node has said of a batch.
#[derive(Clone, Copy)]
pub(crate) enum Verdict {
    UnknownProducer,
    Retry,
    Final,
}

impl BehindRefusals {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// Whether the batch cannot be judged until the one before it is answered.
    pub(crate) fn awaits_an_answer(&self, to: Partition, batch: Sequence) -> bool {
        self.0.borrow().get(&self.key(to, batch)).is_some_and(|it| !it.is_refused)
    }

    #[inline]
    pub(crate) fn holds_back(&self, to: Partition, batch: Sequence) -> bool {
        let is_ahead = |it: &Latest| it.epoch == batch.epoch && precedes(it.first, batch.first);
        !self.is_empty() && self.0.borrow().get(&self.key(to, batch)).is_some_and(is_ahead)
    }

    /// Whether its producer has gone back to this batch after a refusal.
    pub(crate) fn is_sent_again(&self, to: Partition, batch: Sequence) -> bool {
        let goes_back = |it: &Latest| {
            it.is_refused && it.epoch == batch.epoch && !precedes(it.first, batch.first)
        };
        self.0.borrow().get(&self.key(to, batch)).is_some_and(goes_back)
    }

    pub(crate) fn note_refused(&self, to: Partition, batch: Sequence) {
        let (key, Sequence { producer, epoch, first }) = (self.key(to, batch), batch);
        let mut all = self.0.borrow_mut();
        if producer.pipelining() == Pipelining::Several || all.contains_key(&key) {
            all.insert(key, Latest { epoch, first, is_refused: true });
        }
    }

    pub(crate) fn note_submitted(&self, to: Partition, batch: Sequence) {
        let (key, Sequence { epoch, first, .. }) = (self.key(to, batch), batch);
        if let Some(latest) = self.0.borrow_mut().get_mut(&key) {
            *latest = Latest { epoch, first, is_refused: false };
        }
    }

    pub(crate) fn note_answered(&self, to: Partition, batch: Sequence, verdict: Verdict) {
        let (key, mut all) = (self.key(to, batch), self.0.borrow_mut());
        match (all.get_mut(&key), verdict) {
            (None, Verdict::UnknownProducer) => {
                all.insert(
                    key,
                    Latest { epoch: batch.epoch, first: batch.first, is_refused: true },
                );
            }
            (None, _) => {}
            // It was at the node before the note was made.
            (Some(it), _)
                if it.is_refused || (it.epoch, it.first) != (batch.epoch, batch.first) => {}
            (Some(it), Verdict::UnknownProducer | Verdict::Retry) => it.is_refused = true,
            (Some(_), Verdict::Final) => {
                all.remove(&key);
                if all.is_empty() {
                    all.shrink_to_fit();
                }
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.borrow().capacity() * size_of::<(u64, Latest)>()
    }

    fn key(&self, to: Partition, batch: Sequence) -> u64 {
        self.0.borrow().hasher().hash_one((to, batch.producer))
    }
}
