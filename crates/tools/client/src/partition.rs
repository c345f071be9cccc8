//! A partition, as Kafka's clients name it.

use std::collections::BTreeMap;
use std::fmt;

use kafka_protocol::messages::TopicName;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Partition {
    pub topic: String,
    #[serde(rename = "partition")]
    pub index: i32,
}

impl Partition {
    pub fn new(topic: &str, index: i32) -> Self {
        Self { topic: topic.into(), index }
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.topic, self.index)
    }
}

pub fn topic_name(name: &str) -> TopicName {
    TopicName(name.to_owned().into())
}

/// Requests list their partitions topic by topic.
pub fn by_topic<'a, T, Entry>(
    items: impl IntoIterator<Item = (&'a Partition, T)>,
    entry: impl Fn(i32, T) -> Entry,
) -> impl Iterator<Item = (TopicName, Vec<Entry>)> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for (partition, item) in items {
        topics.entry(topic_name(&partition.topic)).or_default().push(entry(partition.index, item));
    }
    topics.into_iter()
}
