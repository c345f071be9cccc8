//! Short ways to write the commands that most tests need.

use weir_catalog::{BrokerInfo, Command, Founding};
use weir_types::{BrokerId, ClusterId, ClusterVersion, ShardId};

pub const SHARD: ShardId = ShardId(0);

pub fn founding(cluster: u64, brokers: u16, shards: u16) -> Founding {
    Founding {
        cluster: ClusterId(cluster),
        brokers,
        shards,
        replicas: 3,
        version: ClusterVersion::NEWEST,
    }
}

pub fn register(broker: u16, rack: Option<String>) -> Command {
    Command::Register { broker: BrokerId(broker), info: BrokerInfo { rack, ..Default::default() } }
}

pub fn create(name: &str, partitions: u32, settings: &[(&str, &str)]) -> Command {
    let settings = settings.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    Command::CreateTopic { name: name.into(), partitions, settings, validate_only: false }
}

pub fn grow(name: &str, partitions: u32) -> Command {
    Command::GrowTopic { name: name.into(), partitions, validate_only: false }
}
