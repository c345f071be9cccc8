//! A run's topics, as Kafka's requests name them.

use kafka_protocol::messages::TopicName;

use crate::layout::Partition;
use crate::primitives::{Encoding, Input};

/// Translates between `Partition`s and Kafka's topic names and indexes.
#[derive(Clone)]
pub struct TopicNames {
    prefix: String,
    names: Vec<String>,
    partitions_each: u32,
}

impl TopicNames {
    pub fn new(run_id: &str, count: u32, partitions_each: u32) -> TopicNames {
        let prefix = format!("bench-{run_id}-");
        let names = (0..count).map(|topic| format!("{prefix}{topic}")).collect();
        TopicNames { prefix, names, partitions_each }
    }

    pub fn all_names(&self) -> impl Iterator<Item = TopicName> {
        (0..self.names.len() as u32).map(|topic| self.kafka_name(topic))
    }

    pub fn all_partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        (0..self.names.len() as u32 * self.partitions_each).map(Partition)
    }

    pub fn partitions_of(&self, topic: u32) -> impl Iterator<Item = Partition> + use<> {
        (topic * self.partitions_each..(topic + 1) * self.partitions_each).map(Partition)
    }

    pub fn name(&self, topic: u32) -> &str {
        &self.names[topic as usize]
    }

    pub fn kafka_name(&self, topic: u32) -> TopicName {
        TopicName(self.name(topic).to_owned().into())
    }

    pub fn topic(&self, partition: Partition) -> u32 {
        partition.0 / self.partitions_each
    }

    pub fn index(&self, partition: Partition) -> i32 {
        (partition.0 % self.partitions_each) as i32
    }

    pub fn find(&self, name: &[u8], index: i32) -> Option<Partition> {
        let number = name.strip_prefix(self.prefix.as_bytes())?;
        let digit = |byte: &u8| char::from(*byte).to_digit(10);
        let (first, rest) = number.split_first()?;
        let append = |sum: u32, byte| sum.checked_mul(10)?.checked_add(digit(byte)?);
        let topic = rest.iter().try_fold(digit(first)?, append)?;
        let index = u32::try_from(index).ok()?;
        ((topic as usize) < self.names.len() && index < self.partitions_each)
            .then(|| Partition(topic * self.partitions_each + index))
    }

    /// Writes items under their topics, each behind its partition's index, as Kafka's requests do.
    pub fn put_nested<T>(
        &self,
        out: &mut Vec<u8>,
        encoding: Encoding,
        items: &[(Partition, T)],
        mut put: impl FnMut(&mut Vec<u8>, &T),
    ) {
        let by_topic = || items.chunk_by(|a, b| self.topic(a.0) == self.topic(b.0));
        encoding.put_count(out, by_topic().count());
        for items in by_topic() {
            encoding.put_string(out, self.name(self.topic(items[0].0)));
            encoding.put_count(out, items.len());
            for (partition, item) in items {
                out.extend_from_slice(&self.index(*partition).to_be_bytes());
                put(out, item);
            }
            encoding.put_no_tags(out);
        }
    }

    /// The reverse, for responses. `None` if one is malformed or names a stranger.
    pub fn read_nested<'a>(
        &self,
        input: &mut Input<'a>,
        encoding: Encoding,
        mut read: impl FnMut(&mut Input<'a>, Partition) -> Option<()>,
    ) -> Option<()> {
        for _ in 0..encoding.count(input)? {
            let name = encoding.string(input)?;
            for _ in 0..encoding.count(input)? {
                let partition = self.find(name, input.i32()?)?;
                read(input, partition)?;
            }
            encoding.skip_tags(input)?;
        }
        Some(())
    }

    /// Nests items, sorted by partition, under their topics, for the general codec.
    pub fn nest<T>(
        &self,
        items: impl IntoIterator<Item = (Partition, T)>,
    ) -> impl Iterator<Item = (TopicName, Vec<T>)> {
        let mut nested: Vec<(u32, Vec<T>)> = Vec::new();
        for (partition, item) in items {
            match nested.last_mut() {
                Some((topic, items)) if *topic == self.topic(partition) => items.push(item),
                _ => nested.push((self.topic(partition), vec![item])),
            }
        }
        nested.into_iter().map(|(topic, items)| (self.kafka_name(topic), items))
    }
}
