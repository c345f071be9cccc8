//! An idempotent producer that has one batch under way for each partition.
//!
//! Invariant: a batch is encoded once, and a retry sends the same bytes. So no record is stored
//! twice or out of order, whichever broker fails.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{InitProducerIdRequest, ProduceRequest};

use crate::client::WORK_WITHIN_MS;
use crate::compression::Compression;
use crate::partition::by_topic;
use crate::record::{Sequence, encode};
use crate::refusal::{check, check_explained};
use crate::{Client, Offsets, Partition, Record};

pub struct Producer<'a> {
    client: &'a Client,
    compression: Compression,
    first: Sequence,
    sequences: BTreeMap<Partition, Sequence>,
}

impl<'a> Producer<'a> {
    pub async fn new(client: &'a Client, compression: Compression) -> Result<Self> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let first = client.persist(async |_| {
            let granted = client.call_any(&request).await?;
            check(granted.error_code)?;
            Ok(Sequence { producer: granted.producer_id.0, epoch: granted.producer_epoch, next: 0 })
        });
        Ok(Self { client, compression, first: first.await?, sequences: BTreeMap::new() })
    }

    /// Returns each record's offset, once all are acknowledged. Those of a partition must fit in
    /// one batch. After an error some may be stored, and the producer cannot be used again.
    pub async fn send(&mut self, records: &[(Partition, Record)]) -> Result<Vec<i64>> {
        let mut sorted = BTreeMap::<_, Vec<_>>::new();
        records.iter().for_each(|(partition, it)| sorted.entry(partition).or_default().push(it));
        let mut batches = BTreeMap::new();
        for (partition, records) in sorted {
            let sequence = self.sequences.entry(partition.clone()).or_insert(self.first);
            batches.insert(partition, encode(&records, *sequence, self.compression)?.into());
            sequence.next = sequence.next.wrapping_add(records.len() as i32) & i32::MAX;
        }
        let mut offsets = Offsets::new();
        self.client.persist(async |_| self.send_rest(&batches, &mut offsets).await).await?;
        let take_offset = |(partition, _): &(Partition, Record)| {
            let next = offsets.get_mut(partition).expect("every batch was acknowledged");
            std::mem::replace(next, *next + 1)
        };
        Ok(records.iter().map(take_offset).collect())
    }

    async fn send_rest(
        &self,
        batches: &BTreeMap<&Partition, Bytes>,
        acknowledged: &mut Offsets,
    ) -> Result<()> {
        let entry = |index, batch: &Bytes| {
            PartitionProduceData::default().with_index(index).with_records(Some(batch.clone()))
        };
        let ask = async |(leader, batches)| {
            let topics = by_topic(batches, entry).map(|(name, it)| {
                TopicProduceData::default().with_name(name).with_partition_data(it)
            });
            let request = ProduceRequest::default()
                .with_acks(-1)
                .with_timeout_ms(WORK_WITHIN_MS)
                .with_topic_data(topics.collect());
            self.client.call(&leader, &request).await
        };
        let rest = batches.iter().filter(|(partition, _)| !acknowledged.contains_key(partition));
        let rest =
            self.client.by_leader(rest.map(|(&partition, batch)| (partition, batch))).await?;
        for response in join_all(rest.into_iter().map(ask)).await {
            for topic in response?.responses {
                for it in topic.partition_responses {
                    let partition = Partition::new(&topic.name, it.index);
                    check_explained(it.error_code, &it.error_message)
                        .with_context(|| format!("cannot write to {partition}"))?;
                    acknowledged.insert(partition, it.base_offset);
                }
            }
        }
        let is_whole = batches.keys().all(|partition| acknowledged.contains_key(partition));
        ensure!(is_whole, "the broker's answer left partitions out");
        Ok(())
    }
}

/// As Java's producer chooses, by its MurmurHash2, so that a key's records stay together.
pub fn partition_of_key(key: &[u8], partitions: usize) -> usize {
    const M: u32 = 0x5bd1_e995;
    let (words, rest) = key.as_chunks();
    let mut hash = words.iter().fold(0x9747_b28c ^ key.len() as u32, |hash, &word| {
        let word = u32::from_le_bytes(word).wrapping_mul(M);
        hash.wrapping_mul(M) ^ (word ^ word >> 24).wrapping_mul(M)
    });
    if !rest.is_empty() {
        hash ^= rest.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
        hash = hash.wrapping_mul(M);
    }
    hash = (hash ^ hash >> 13).wrapping_mul(M);
    ((hash ^ hash >> 15) & 0x7fff_ffff) as usize % partitions
}
