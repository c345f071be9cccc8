//! Tells a client who leads.

use weir_catalog::BrokerInfo;
use weir_node::{Leader, View};
use weir_records::{BrokerId, LeaderEpoch, ShardId};

use crate::codec::Writer;
use crate::codes::Code;
use crate::names::locate;

/// A leader epoch must never go back, so it stops at the top rather than wrap.
pub fn epoch(epoch: LeaderEpoch) -> i32 {
    epoch.0.try_into().unwrap_or(i32::MAX)
}

/// The shard's leader, if a client could reach it.
pub fn reachable(view: &View, shard: ShardId) -> Option<(Leader, &BrokerInfo)> {
    let leader = view.leader(shard).filter(|leader| view.is_up(leader.broker))?;
    Some((leader, view.catalog.brokers().get(&leader.broker)?))
}

/// Where a refused client should go (KIP-951). Without it some clients wait seconds for their next
/// metadata.
#[derive(Clone, Copy)]
pub struct Hint {
    pub broker: BrokerId,
    epoch: LeaderEpoch,
}

/// For a client that met `code` here.
pub fn hint(view: &View, me: BrokerId, code: Code, topic: &str, index: i32) -> Option<Hint> {
    let (partition, shard) = locate(view.catalog.topic(topic), index)?;
    let hint = Hint { broker: reachable(view, shard)?.0.broker, epoch: view.epoch(partition)? };
    let elsewhere = code == Code::NotLeaderOrFollower && hint.broker != me;
    (elsewhere || code == Code::FencedLeaderEpoch).then_some(hint)
}

pub fn write_hint(writer: &mut Writer, hint: Hint) {
    writer.i32(hint.broker.0.into());
    writer.i32(epoch(hint.epoch));
    writer.end_struct();
}

/// A broker's address, as Metadata and the hints both give it.
pub fn write_broker(writer: &mut Writer, id: BrokerId, broker: &BrokerInfo, with_rack: bool) {
    writer.i32(id.0.into());
    writer.string(&broker.kafka.host);
    writer.i32(broker.kafka.port.into());
    if with_rack {
        writer.nullable_string(broker.rack.as_deref());
    }
    writer.end_struct();
}
