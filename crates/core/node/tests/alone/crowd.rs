//! What a broker's heartbeats cost among many peers, whom the test plays.

use weir_catalog::ArchiveSegmentNumber;
use weir_machine::interface::bucket_check::SegmentEnd;
use weir_machine::interface::message::BrokerHeartbeat;
use weir_node::*;
use weir_types::*;

use crate::broker::*;

fn log_of(leader: BrokerId) -> LogId {
    LogId::Shard(ShardId(leader.0), Incarnation(0))
}

/// What a peer says that hears all but `unheard`, and leads a shard.
fn heartbeat_of(peer: BrokerId, brokers: u16, unheard: Option<BrokerId>) -> BrokerHeartbeat {
    let mut heartbeat = BrokerHeartbeat::default();
    heartbeat.broker.hears = (0..brokers).map(BrokerId).filter(|&it| Some(it) != unheard).collect();
    let report = LogReport { leader: Some(peer), term: Term(2), ..LogReport::default() };
    heartbeat.leading.insert(log_of(peer), report);
    heartbeat
}

fn message(version: ClusterVersion, heartbeat: BrokerHeartbeat) -> PeerMessage {
    PeerMessage { version, body: Body::Heartbeat(Box::new(heartbeat)) }
}

/// Broker 1 does not hear `unheard`.
async fn among(brokers: u16, unheard: Option<BrokerId>, version: ClusterVersion) -> Broker {
    let mut broker = Broker::newcomer(ME);
    for peer in (1..brokers).map(BrokerId) {
        let heartbeat = heartbeat_of(peer, brokers, unheard.filter(|_| peer.0 == 1));
        broker.notify(Event::PeerUp(peer));
        broker.hear(peer, message(version, heartbeat));
    }
    for _ in 0..50 {
        broker.turn().await;
    }
    broker
}

fn last_heartbeat_to_broker_1(broker: Broker) -> PeerMessage {
    broker.sent.into_iter().rfind(|(to, it)| to.0 == 1 && is_heartbeat(it)).unwrap().1
}

async fn heartbeat_among(brokers: u16, unheard: Option<BrokerId>) -> PeerMessage {
    last_heartbeat_to_broker_1(among(brokers, unheard, ClusterVersion::NEWEST).await)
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

#[tokio::test]
async fn at_version_6_a_heartbeat_lists_every_broker_and_leader_as_that_release_expects() {
    let sent = last_heartbeat_to_broker_1(among(100, None, ClusterVersion::SIXTH).await);
    assert_eq!(sent.version, ClusterVersion::SIXTH);
    let mut parts = Vec::new();
    sent.encode(&mut parts);
    let ids = Vec::from_iter(0..100_u8);
    assert_eq!(parts.concat().windows(100).filter(|it| *it == ids).count(), 2, "hears and reaches");
    let Body::Heartbeat(told) = sent.body else { panic!() };
    assert_eq!(told.heard_leaders.len(), 99);
}

const SEGMENT: SegmentEnd =
    SegmentEnd { number: ArchiveSegmentNumber(9), through: CatalogVersion(9) };

#[tokio::test]
async fn in_a_crowd_a_peers_new_segment_or_word_of_a_restore_is_acted_on_in_the_same_turn() {
    for (segment, has_found_a_restore) in [(Some(SEGMENT), false), (None, true)] {
        let (mut broker, peer) = (among(100, None, ClusterVersion::NEWEST).await, BrokerId(1));
        broker.node.round(broker.now);
        let mut heartbeat = heartbeat_of(peer, 100, None);
        let bucket = BucketReport { segment, has_found_a_restore, ..BucketReport::default() };
        heartbeat.broker.bucket = bucket.clone();
        broker.hear(peer, message(ClusterVersion::NEWEST, heartbeat));
        broker.node.round(broker.now);
        assert_eq!(broker.node.view.as_ref().unwrap().brokers[&peer].bucket, bucket);
    }
}

#[tokio::test]
async fn in_a_crowd_each_segment_is_announced_at_once_since_seals_wait_for_that() {
    let mut broker = among(100, None, ClusterVersion::NEWEST).await;
    for through in [9, 10].map(CatalogVersion) {
        broker.notify(Event::WroteSegment(SegmentEnd { through, ..SEGMENT }));
        let sent = broker.node.round(broker.now).messages;
        assert_eq!(sent.iter().filter(|(_, it)| is_heartbeat(it)).count(), 99);
    }
}
