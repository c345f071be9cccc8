//! What a broker's heartbeats cost among many peers, whom the test plays.

use weir_machine::interface::message::BrokerHeartbeat;
use weir_node::*;
use weir_types::*;

use crate::broker::*;

fn log_of(leader: BrokerId) -> LogId {
    LogId::Shard(ShardId(leader.0), Incarnation(0))
}

/// The last heartbeat to broker 1, which hears all but `unheard`. Each peer leads a shard.
async fn heartbeat_among(brokers: u16, unheard: Option<BrokerId>) -> PeerMessage {
    let mut broker = Broker::newcomer(ME);
    for peer in (1..brokers).map(BrokerId) {
        let hears = (0..brokers).map(BrokerId).filter(|&it| peer.0 != 1 || Some(it) != unheard);
        let mut heartbeat = BrokerHeartbeat::default();
        heartbeat.broker.hears = hears.collect();
        let report = LogReport { leader: Some(peer), term: Term(2), ..LogReport::default() };
        heartbeat.leading.insert(log_of(peer), report);
        let (version, body) = (ClusterVersion::NEWEST, Body::Heartbeat(Box::new(heartbeat)));
        broker.notify(Event::PeerUp(peer));
        broker.hear(peer, PeerMessage { version, body });
    }
    for _ in 0..50 {
        broker.turn().await;
    }
    let is_wanted = |(to, it): &(BrokerId, PeerMessage)| to.0 == 1 && is_heartbeat(it);
    broker.sent.into_iter().rfind(is_wanted).unwrap().1
}

fn is_heartbeat(message: &PeerMessage) -> bool {
    matches!(message.body, Body::Heartbeat(_))
}

#[tokio::test]
async fn a_heartbeat_is_no_larger_among_a_hundred_brokers_than_among_nine() {
    let size = async |brokers| {
        let mut parts = Vec::new();
        heartbeat_among(brokers, None).await.encode(&mut parts);
        parts.concat().len()
    };
    assert_eq!(size(100).await, size(9).await);
}

#[tokio::test]
async fn a_peer_is_told_only_of_the_leaders_that_it_does_not_hear() {
    let Body::Heartbeat(told) = heartbeat_among(100, Some(BrokerId(7))).await.body else {
        panic!()
    };
    assert_eq!(Vec::from_iter(told.heard_leaders.into_keys()), [log_of(BrokerId(7))]);
}

#[tokio::test]
async fn a_hundred_brokers_that_start_within_a_second_are_not_all_told_of_each_one() {
    let mut broker = Broker::newcomer(ME);
    for peer in (1..100).map(BrokerId) {
        broker.notify(Event::PeerUp(peer));
        broker.turn().await;
    }
    let heartbeats = broker.sent.iter().filter(|(_, it)| is_heartbeat(it)).count();
    assert!((99..1000).contains(&heartbeats), "{heartbeats}");
}
