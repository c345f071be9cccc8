//! Tells a client who leads.

use std::collections::BTreeMap;

use weir_catalog::Topic;
use weir_node::View;
use weir_types::{BrokerId, LeaderEpoch, ShardId, Via};

use crate::call::distinct;
use crate::client::Client;
use crate::codec::Writer;
use crate::codes::Code;
use crate::listener::{Endpoint, Listener};
use crate::names::{epoch, locate};
use crate::quirks::stranded::may_serve_the_catalog;
use crate::zones::Whereabouts;
use crate::{Backend, Wire};

/// The tagged field of a response to Produce or Fetch that holds the hinted brokers' addresses.
const ADDRESSES_TAG: usize = 0;

/// The shard's leader, if it is up.
pub fn leader(view: &View, shard: ShardId) -> Option<BrokerId> {
    view.leader(shard).map(|leader| leader.broker).filter(|&leader| view.is_up(leader))
}

/// For a client that has asked who leads. One cut link between brokers must not hide a leader from it.
pub fn leader_to_name(view: &View, shard: ShardId) -> Option<BrokerId> {
    leader(view, shard).or_else(|| Some(view.leader_by_hearsay(shard)?.broker))
}

/// The follower to name to a client in its zone, in place of the shard's leader.
pub fn stand_in(client: Whereabouts, view: &View, shard: ShardId) -> Option<BrokerId> {
    let follower = view.read_replica(shard, client.zone?)?;
    // A producer's row could not tell that its retry has come by another broker.
    let is_alike =
        |&other: &BrokerId| other != follower && Via::broker(other) == Via::broker(follower);
    (client.is_beside(view, follower)
        && client.listener.reaches(view, follower)
        && !view.replicas(shard).iter().chain(view.in_sync(shard)).any(is_alike))
    .then_some(follower)
}

/// Whether this broker is that follower.
pub fn stands_in<B: Backend>(wire: &Wire<B>, client: &Client, view: &View, shard: ShardId) -> bool {
    client.whereabouts(|it| stand_in(it, view, shard)) == Some(wire.config.me)
}

/// The replicas that clients are told of: the one that is `named` as the leader, and no more in all than the topic
/// asked for.
pub fn listed_replicas(
    view: &View,
    shard: ShardId,
    named: Option<BrokerId>,
    at_most: Option<u8>,
) -> Vec<BrokerId> {
    let leader = leader_to_name(view, shard);
    // While a shard moves, those who hold it may not yet be those who should.
    let all = view.replicas(shard).iter().chain(view.in_sync(shard)).chain(&leader);
    // Kafka's tools take the first for the preferred leader, and report any other that leads.
    let host = view.host(shard);
    let all = host.iter().chain(all);
    let mut replicas = distinct(all.copied().collect(), |&id| id);
    if let Some(count) = at_most {
        // Such a topic has all its copies too, and should not look short of them for one that is down.
        replicas.sort_by_key(|&id| {
            (Some(id) != named, Some(id) != leader, !view.in_sync(shard).contains(&id))
        });
        replicas.truncate(count.into());
    }
    replicas
}

/// Any broker that reaches the catalog serves admin calls, and the choice should change rarely. One that is
/// cut off names a peer that is seen to run, since an admin client would otherwise never ask another.
pub fn controller<B: Backend>(wire: &Wire<B>, view: &View, listener: &Listener) -> BrokerId {
    let is_ready = |id: &BrokerId| view.brokers.get(id).is_some_and(|broker| broker.ready);
    let listed = || listener.endpoints(view).map(|it| it.id);
    let in_touch = listed().filter(is_ready).find(|&id| view.reaches_catalog(id));
    let elsewhere = || {
        let others = may_serve_the_catalog(wire, view);
        listed().find(|id| others.contains(id))
    };
    in_touch.or_else(elsewhere).or_else(|| listed().find(is_ready)).unwrap_or(wire.config.me)
}

/// Where a refused client should go (KIP-951). Without it some clients wait seconds for their next
/// metadata.
#[derive(Clone, Copy)]
pub struct Hint {
    broker: BrokerId,
    epoch: LeaderEpoch,
}

/// The brokers that one response's hints have named. It ends with their addresses.
pub struct Hints<'a> {
    client: &'a Client,
    named: BTreeMap<BrokerId, Endpoint>,
}

impl<'a> Hints<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, named: BTreeMap::new() }
    }

    /// The hint for a client that met `code` here, if another try elsewhere could help.
    pub fn give(
        &mut self,
        view: &View,
        me: BrokerId,
        code: Code,
        topic: Option<&Topic>,
        index: i32,
    ) -> Option<Hint> {
        let (partition, shard) = locate(topic, index)?;
        let stand_in = self.client.whereabouts(|it| stand_in(it, view, shard));
        let hint =
            Hint { broker: stand_in.or(leader(view, shard))?, epoch: view.epoch(partition)? };
        let is_led_elsewhere = code == Code::NotLeaderOrFollower && hint.broker != me;
        if !is_led_elsewhere && code != Code::FencedLeaderEpoch {
            return None;
        }
        self.named.insert(hint.broker, self.client.listener.endpoint(view, hint.broker)?);
        Some(hint)
    }

    pub fn end_response(&self, writer: &mut Writer) {
        if self.named.is_empty() {
            return writer.end_struct();
        }
        writer.end_struct_with(ADDRESSES_TAG, |writer| {
            writer.count(self.named.len());
            self.named.values().for_each(|broker| write_broker(writer, broker, true));
        });
    }
}

/// Ends what a response says of one partition. Its hint goes in the field with this `tag`.
#[inline]
pub fn end_partition(writer: &mut Writer, tag: usize, hint: Option<Hint>) {
    let Some(hint) = hint else { return writer.end_struct() };
    writer.end_struct_with(tag, |writer| {
        writer.i32(hint.broker.0.into());
        writer.i32(epoch(hint.epoch));
        writer.end_struct();
    });
}

/// A broker's address, as Metadata and the hints both give it.
pub fn write_broker(writer: &mut Writer, broker: &Endpoint, with_rack: bool) {
    writer.i32(broker.id.0.into());
    writer.string(&broker.address.host);
    writer.i32(broker.address.port.into());
    if with_rack {
        writer.nullable_string(broker.rack.as_deref());
    }
    writer.end_struct();
}
