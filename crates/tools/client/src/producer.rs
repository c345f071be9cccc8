//! An idempotent producer that has one batch under way for each partition. It may be transactional.
//!
//! Invariant: a batch is encoded once, and a retry sends the same bytes. So no record is stored
//! twice or out of order, whichever broker fails. Only one that is refused as too large is made anew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{EndTxnRequest, InitProducerIdRequest, ProduceRequest};

use crate::admin::transactions::key;
use crate::client::WORK_WITHIN_MS;
use crate::compression::Compression;
use crate::partition::by_topic;
use crate::record::{Sequence, encode};
use crate::refusal::{check, check_explained};
use crate::{Client, Partition, Record};

pub struct Producer<'a> {
    client: &'a Client,
    compression: Compression,
    compresses_to_fit: bool,
    transactional_id: Option<String>,
    first: Sequence,
    sequences: BTreeMap<Partition, Sequence>,
    /// Found by trying: a user who may write a topic need not be allowed to read its limit.
    batch_size: usize,
}

struct Batch {
    bytes: Bytes,
    count: usize,
    /// The sum of its records' sizes.
    size: usize,
    can_shrink: bool,
}

/// Where each batch was stored. `None` for one that is too large, and can be split or compressed.
type Bases = BTreeMap<Partition, Option<i64>>;

impl<'a> Producer<'a> {
    pub async fn new(client: &'a Client, compression: Compression) -> Result<Self> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let first = client.persist(async |_| {
            let granted = client.call_any(&request).await?;
            check(granted.error_code)?;
            Ok(Sequence { producer: granted.producer_id.0, epoch: granted.producer_epoch, next: 0 })
        });
        Ok(Self::starting_at(first.await?, client, compression))
    }

    /// It follows KIP-890, so its first `send` begins a transaction.
    pub async fn transactional(
        client: &'a Client,
        compression: Compression,
        id: &str,
        timeout: Duration,
    ) -> Result<Self> {
        let first = client.init_transactions(id, timeout.as_millis().try_into()?, None).await?;
        let has_kip_890 =
            client.serves::<EndTxnRequest>(&client.responsive().await?, Some(5)).await?;
        ensure!(has_kip_890, "the broker lacks KIP-890's transactions, which Kafka has since 4.0");
        Ok(Self {
            transactional_id: Some(id.into()),
            ..Self::starting_at(first, client, compression)
        })
    }

    fn starting_at(first: Sequence, client: &'a Client, compression: Compression) -> Self {
        let (sequences, batch_size) = (BTreeMap::new(), usize::MAX);
        Self {
            client,
            compression,
            compresses_to_fit: false,
            transactional_id: None,
            first,
            sequences,
            batch_size,
        }
    }

    /// For copies of records, which may have fitted where they were first written only because they were compressed.
    pub fn compressing_to_fit(self, compresses_to_fit: bool) -> Self {
        Self { compresses_to_fit, ..self }
    }

    pub async fn end_transaction(&mut self, commit: bool) -> Result<()> {
        let id = self.transactional_id.as_deref().context("the producer is not transactional")?;
        let request = EndTxnRequest::default()
            .with_transactional_id(key(id))
            .with_producer_id(self.first.producer.into())
            .with_producer_epoch(self.first.epoch)
            .with_committed(commit);
        let next = self.client.persist(async |_| {
            let ended = self.client.call_coordinator(id, &request).await?;
            check(ended.error_code)?;
            Ok(Sequence { producer: ended.producer_id.0, epoch: ended.producer_epoch, next: 0 })
        });
        self.first = next.await?;
        self.sequences.clear();
        Ok(())
    }

    /// Returns each record's offset, once all are acknowledged. After an error some may be stored,
    /// and the producer cannot be used again.
    pub async fn send(&mut self, records: &[(Partition, Record)]) -> Result<Vec<i64>> {
        let mut unsent = BTreeMap::<_, VecDeque<_>>::new();
        for (place, (partition, _)) in records.iter().enumerate() {
            unsent.entry(partition).or_default().push_back(place);
        }
        let (mut offsets, mut too_large) = (vec![0; records.len()], BTreeSet::new());
        while !unsent.is_empty() {
            let mut batches = BTreeMap::new();
            for (&partition, places) in &unsent {
                let (most, compression) = match too_large.contains(&places[0]) {
                    true => (1, Compression::Zstd),
                    false => (usize::MAX, self.compression),
                };
                let records = places.iter().take(most).map(|&place| &records[place].1);
                batches.insert(partition, self.next_batch(partition, records, compression)?);
            }
            let mut bases = Bases::new();
            self.client.persist(async |_| self.send_rest(&batches, &mut bases).await).await?;
            for (partition, batch) in batches {
                let Some(base) = bases[partition] else {
                    match batch.count {
                        1 => _ = too_large.insert(unsent[partition][0]),
                        _ => self.batch_size = self.batch_size.min(batch.size / 2),
                    }
                    continue;
                };
                let places = unsent.get_mut(partition).expect("the batch was made of them");
                places.drain(..batch.count).zip(base..).for_each(|(at, it)| offsets[at] = it);
                let sequence = self.sequences.entry(partition.clone()).or_insert(self.first);
                sequence.next = sequence.next.wrapping_add(batch.count as i32) & i32::MAX;
            }
            unsent.retain(|_, places| !places.is_empty());
        }
        Ok(offsets)
    }

    /// Of as many of the records as fit, and at least one.
    fn next_batch<'r>(
        &self,
        partition: &Partition,
        records: impl Iterator<Item = &'r Record>,
        compression: Compression,
    ) -> Result<Batch> {
        let (mut taken, mut size) = (Vec::new(), 0);
        for record in records {
            if !taken.is_empty() && size + record.size() > self.batch_size {
                break;
            }
            size += record.size();
            taken.push(record);
        }
        let sequence = *self.sequences.get(partition).unwrap_or(&self.first);
        let bytes = encode(&taken, sequence, compression, self.transactional_id.is_some())?.into();
        let can_be_compressed = self.compresses_to_fit && compression == Compression::None;
        Ok(Batch {
            bytes,
            count: taken.len(),
            size,
            can_shrink: taken.len() > 1 || can_be_compressed,
        })
    }

    async fn send_rest(
        &self,
        batches: &BTreeMap<&Partition, Batch>,
        answered: &mut Bases,
    ) -> Result<()> {
        let entry = |index, batch: &Batch| {
            PartitionProduceData::default()
                .with_index(index)
                .with_records(Some(batch.bytes.clone()))
        };
        let ask = async |(leader, batches)| {
            let topics = by_topic(batches, entry).map(|(name, it)| {
                TopicProduceData::default().with_name(name).with_partition_data(it)
            });
            let request = ProduceRequest::default()
                .with_transactional_id(self.transactional_id.as_deref().map(key))
                .with_acks(-1)
                .with_timeout_ms(WORK_WITHIN_MS)
                .with_topic_data(topics.collect());
            self.client.call(&leader, &request).await
        };
        let rest = batches.iter().filter(|(partition, _)| !answered.contains_key(partition));
        let rest =
            self.client.by_leader(rest.map(|(&partition, batch)| (partition, batch))).await?;
        for response in join_all(rest.into_iter().map(ask)).await {
            for topic in response?.responses {
                for it in topic.partition_responses {
                    let partition = Partition::new(&topic.name, it.index);
                    if it.error_code == ResponseError::MessageTooLarge.code()
                        && batches.get(&partition).is_some_and(|it| it.can_shrink)
                    {
                        answered.insert(partition, None);
                        continue;
                    }
                    check_explained(it.error_code, &it.error_message)
                        .with_context(|| format!("cannot write to {partition}"))?;
                    answered.insert(partition, Some(it.base_offset));
                }
            }
        }
        let is_whole = batches.keys().all(|partition| answered.contains_key(partition));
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
