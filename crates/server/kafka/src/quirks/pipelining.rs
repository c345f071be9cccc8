//! Which producers are known to send one batch at a time to a partition.
//!
//! A partition that does not know a producer refuses its batch at first, in case that has overtaken
//! another. These two never overtake at one broker, and cannot afford the refusal:
//!
//! - sarama makes four attempts, and one dead connection can take two.
//! - KafkaJS takes back the sequence numbers of a whole request if any partition of it is refused,
//!   and sends even what was stored again, perhaps to another partition.
//!
//! sarama names itself. KafkaJS does not, and on most connections sends no ApiVersions at all. Whatever
//! is taken for it loses the checks of its sequence numbers, so it must look like KafkaJS both when it
//! asks for its id and in each batch. In doubt the strict rule holds. Only an id from before cluster
//! version 4, which cannot say how it was asked for, goes by its batches alone.
//!
//! Invariant: librdkafka is never taken for either. It reports a batch that was overtaken as delivered.

use std::cell::RefCell;
use std::collections::BTreeMap;

use weir_catalog::Catalog;
use weir_types::{BatchView, PartitionId, Pipelining, Reuse, Sequence};

use super::profile::ClientProfile;

/// KafkaJS stops at this version of Produce.
const KAFKAJS_PRODUCE: i16 = 7;
/// Where a batch has its leader's epoch. KafkaJS puts 0 there, and Kafka's own clients -1.
const LEADER_EPOCH: std::ops::Range<usize> = 12..16;
/// A connection remembers its acknowledgements for so many partitions, which is about 100 KB.
const MOST_PARTITIONS: usize = 4096;

/// `None` unless the batch is taken for KafkaJS's.
#[inline]
pub fn reuse(
    catalog: &Catalog,
    profile: ClientProfile,
    acknowledged: &Acknowledged,
    version: i16,
    to: PartitionId,
    batch: &[u8],
) -> Option<Reuse> {
    if !profile.may_reuse_sequences() || !is_like_kafkajs(version, batch) {
        return None;
    }
    let sequence = BatchView::first_of(batch)?.sequence()?;
    let id = sequence.producer;
    if id.pipelining() != Pipelining::ReusesSequences && !catalog.is_old_producer(id) {
        return None;
    }
    Some(match acknowledged.0.borrow().get(&to) {
        Some(&Told::StoredUpTo(end)) if end > sequence.first => Reuse::OfAcknowledged,
        Some(&Told::FailedAt(first)) if first == sequence.first => Reuse::OfFailed,
        _ => Reuse::Possible,
    })
}

/// For each partition, what KafkaJS was told of its last batch that is stored. Each of its producers has
/// connections of its own.
#[derive(Default)]
pub struct Acknowledged(RefCell<BTreeMap<PartitionId, Told>>);

enum Told {
    StoredUpTo(i32),
    /// Another part of its request was refused, and KafkaJS then takes all of it for failed.
    FailedAt(i32),
}

impl Acknowledged {
    /// Only for a batch that is stored. `is_told` is whether KafkaJS will learn that from the answer.
    pub fn note(&self, to: PartitionId, batch: Sequence, records: u32, is_told: bool) {
        let (first, end) = (batch.first, batch.first.saturating_add_unsigned(records));
        let mut all = self.0.borrow_mut();
        if all.len() < MOST_PARTITIONS || all.contains_key(&to) {
            all.insert(to, if is_told { Told::StoredUpTo(end) } else { Told::FailedAt(first) });
        }
    }

    /// A tree's nodes are about half full.
    pub fn bytes(&self) -> usize {
        self.0.borrow().len() * 2 * size_of::<(PartitionId, Told)>()
    }
}

/// Whether KafkaJS could have sent this batch, in this version of Produce.
#[inline]
fn is_like_kafkajs(version: i16, batch: &[u8]) -> bool {
    version == KAFKAJS_PRODUCE && batch.get(LEADER_EPOCH) == Some(&[0; 4])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_like_kafkajs_only_in_its_version_and_with_its_leader_epoch() {
        let batch = |epoch: i32| [&[0; 12][..], &epoch.to_be_bytes()].concat();
        assert!(is_like_kafkajs(7, &batch(0)));
        for (version, epoch) in [(3, 0), (6, 0), (8, 0), (13, 0), (7, -1)] {
            assert!(!is_like_kafkajs(version, &batch(epoch)));
        }
    }
}
