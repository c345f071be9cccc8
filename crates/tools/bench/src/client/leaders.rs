//! Which broker leads each partition, shared by all the clients of a process.
//!
//! Invariant: a partition's epoch never goes back, so a deposed broker's Metadata misleads no one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::Duration;

use anyhow::Result;
use kafka_protocol::messages::MetadataRequest;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{sleep, timeout};

use super::{Address, Connection, connect};
use crate::layout::Partition;
use crate::layout::TopicNames;
use crate::primitives::Input;

const REFRESH_GAP: Duration = Duration::from_millis(40);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

pub use kafka_protocol::messages::BrokerId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Leader {
    pub broker: BrokerId,
    pub epoch: i32,
}

impl Leader {
    /// From the tagged field in which a refusal may name the new one (KIP-951).
    pub fn from_hint(mut field: Input) -> Option<Leader> {
        Some(Leader { broker: BrokerId(field.i32()?), epoch: field.i32()? })
    }
}

pub struct Leaders {
    pub client_id: &'static str,
    bootstrap: Vec<Address>,
    known: RwLock<Known>,
    changes: watch::Sender<()>,
    doubted: Notify,
}

#[derive(Default)]
struct Known {
    addresses: BTreeMap<BrokerId, Address>,
    racks: BTreeMap<BrokerId, String>,
    leaders: BTreeMap<Partition, Leader>,
    controller: BrokerId,
}

impl Leaders {
    pub fn new(bootstrap: Vec<Address>, client_id: &'static str) -> Leaders {
        let changes = watch::Sender::new(());
        Leaders { client_id, bootstrap, known: RwLock::default(), changes, doubted: Notify::new() }
    }

    fn known(&self) -> RwLockReadGuard<'_, Known> {
        self.known.read().expect("no holder panics")
    }

    pub fn of(&self, partition: Partition) -> Option<Leader> {
        self.known().leaders.get(&partition).copied()
    }

    pub fn address(&self, broker: BrokerId) -> Option<Address> {
        self.known().addresses.get(&broker).cloned()
    }

    pub fn rack(&self, broker: BrokerId) -> Option<String> {
        self.known().racks.get(&broker).cloned()
    }

    pub fn racks(&self) -> BTreeSet<String> {
        self.known().racks.values().cloned().collect()
    }

    /// The brokers' racks, one after the other, round and round.
    pub fn rack_in_turn(&self, turn: usize) -> Option<String> {
        let racks = self.racks();
        racks.iter().nth(turn.checked_rem(racks.len())?).cloned()
    }

    pub fn controller(&self) -> Option<Address> {
        let known = self.known();
        known.addresses.get(&known.controller).cloned()
    }

    /// Every broker that has been heard of, or else the bootstrap list.
    pub fn brokers(&self) -> Vec<Address> {
        let heard_of: Vec<_> = self.known().addresses.values().cloned().collect();
        if heard_of.is_empty() { self.bootstrap.clone() } else { heard_of }
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Asks for fresh Metadata soon. Cheap, and any number of doubts make one request.
    pub fn doubt(&self) {
        self.doubted.notify_one();
    }

    /// Takes in news from Metadata or from a hint in a response (KIP-951).
    pub fn learn(&self, news: impl IntoIterator<Item = (Partition, Leader)>) {
        let mut known = self.known.write().expect("no holder panics");
        let mut changed = false;
        // While a partition has no leader, asking the old one again is as good as waiting.
        for (partition, new) in news.into_iter().filter(|(_, new)| new.broker.0 >= 0) {
            if known.leaders.get(&partition).is_none_or(|old| new.epoch >= old.epoch) {
                changed |= known.leaders.insert(partition, new) != Some(new);
            }
        }
        if changed {
            self.changes.send_replace(());
        }
    }

    /// Returns how many partitions this broker knows a leader for.
    pub async fn refresh(&self, via: &mut Connection, topics: &TopicNames) -> Result<usize> {
        let names = topics.all_names().map(|n| MetadataRequestTopic::default().with_name(Some(n)));
        let request = MetadataRequest::default()
            .with_topics(Some(names.collect()))
            .with_allow_auto_topic_creation(false);
        via.set_client_id(self.client_id);
        let metadata = via.call(&request).await?;

        let mut addresses = Vec::new();
        for broker in &metadata.brokers {
            if let Some(address) = Address::look_up(&broker.host, broker.port as u16).await {
                addresses.push((broker.node_id, address));
            }
        }
        {
            let mut known = self.known.write().expect("no holder panics");
            known.addresses.extend(addresses);
            let racks = metadata.brokers.iter();
            known
                .racks
                .extend(racks.filter_map(|it| Some((it.node_id, it.rack.as_ref()?.to_string()))));
            known.controller = metadata.controller_id;
        }

        let mut news = Vec::new();
        for topic in &metadata.topics {
            let name = topic.name.as_ref().map_or(&[][..], |name| name.as_bytes());
            for entry in topic.partitions.iter().filter(|entry| entry.leader_id.0 >= 0) {
                let leader = Leader { broker: entry.leader_id, epoch: entry.leader_epoch };
                if let Some(partition) = topics.find(name, entry.partition_index) {
                    news.push((partition, leader));
                }
            }
        }
        let led = news.len();
        self.learn(news);
        Ok(led)
    }

    /// Answers doubts for ever, asking the brokers in turn. It does not wait for one before it
    /// asks the next, because the broker in doubt may be the one that is paused.
    pub async fn keep_fresh(self: Arc<Self>, topics: Arc<TopicNames>) {
        let mut connections = BTreeMap::<Address, Arc<Mutex<Option<Connection>>>>::new();
        for turn in 0.. {
            self.doubted.notified().await;
            let brokers = self.brokers();
            let idle = brokers.iter().cycle().skip(turn % brokers.len()).take(brokers.len());
            let idle = idle.cloned().find_map(|address| {
                let slot = connections.entry(address.clone()).or_default().clone();
                Some((address, slot.try_lock_owned().ok()?))
            });
            if let Some((address, mut slot)) = idle {
                let (leaders, topics) = (self.clone(), topics.clone());
                tokio::spawn(timeout(REFRESH_TIMEOUT, async move {
                    let mut connection = match slot.take() {
                        Some(connection) => connection,
                        None => connect(&address).await?,
                    };
                    leaders.refresh(&mut connection, &topics).await?;
                    *slot = Some(connection);
                    anyhow::Ok(())
                }));
            }
            sleep(REFRESH_GAP).await;
        }
    }
}
