//! When a broker that is cut off from its peers hangs up on a client that keeps asking it who leads.
//!
//! A client asks the broker that it is connected to, and dials no other while that one answers. So it
//! would never hear of the leaders that the majority has elected. But the others may as well be down,
//! and then the client needs its answers. So it gets them, and only then loses its connection. If the
//! others are seen to be down, it keeps that too: kcat and kafka-python end when they have none left.
//!
//! Two clients come straight back to the same broker: KafkaJS, and kafka-go's groups. They leave only
//! for a broker that they are sent to, so they are sent to another replica, which will know better.

use std::time::Duration;

use tokio::time::Instant;
use weir_node::View;
use weir_types::{BrokerId, ShardId, assert_ascending, timing};

use super::profile::ClientProfile;
use crate::frame::Frame;
use crate::{Backend, Probed, Wire};

const KAFKAJS_METADATA: i16 = 6;
const KAFKA_GO_FIND_COORDINATOR: i16 = 0;

/// Long enough for an election, and for a tool to ask who leads and then send its one request.
const ASKS_IN_VAIN_FOR: Duration = Duration::from_secs(2);
assert_ascending!(timing::ELECTION_MAX, ASKS_IN_VAIN_FOR);

/// Of one connection.
#[derive(Default)]
pub struct Stranded {
    since: Option<Instant>,
}

impl Stranded {
    /// The client has been answered a Metadata or a FindCoordinator.
    pub fn was_told_who_leads(&mut self, should_leave: bool) {
        self.since = should_leave.then(|| self.since.unwrap_or_else(Instant::now));
    }

    pub fn has_asked_in_vain(&self) -> bool {
        self.since.is_some_and(|since| since.elapsed() >= ASKS_IN_VAIN_FOR)
    }
}

/// Whether this broker is cut off or stalled, and its client may fare better with the others.
pub fn should_leave<B: Backend>(wire: &Wire<B>, profile: ClientProfile) -> bool {
    let at_least =
        if profile.ends_if_it_cannot_connect() { Probed::Running } else { Probed::Unreachable };
    let view = wire.backend.view();
    // Its copy of the catalog stands still, so it would never tell of a newer topic.
    if view.may_lack_topics() && view.has_stalled_disk(wire.config.me) {
        let mut peers = view.brokers.values().filter(|it| it.ready && it.reaches_catalog);
        if peers.any(|it| it.catalog_version > view.catalog.version()) {
            return true;
        }
    }
    view.is_cut_off(wire.config.me)
        && view
            .catalog
            .shards()
            .keys()
            .any(|&it| !elsewhere(wire, &view, view.replicas(it), at_least).is_empty())
}

/// Whom to name as a group's coordinator, if this broker knows none. It is chosen anew each time, since
/// it may only follow. kafka-go asks on a new connection each time, so this cannot wait.
pub fn coordinator_to_try<B: Backend>(
    wire: &Wire<B>,
    frame: &Frame,
    view: &View,
    shard: ShardId,
) -> Option<BrokerId> {
    let would_come_back = frame.version == KAFKA_GO_FIND_COORDINATOR;
    would_come_back.then(|| any_of(wire, may_lead(wire, view, shard)))?
}

/// Whom to name as the leader of every shard for which this broker knows none.
///
/// It is one broker for all, so that a wrong guess fails a whole `send`. KafkaJS never goes back to a
/// broker that has taken its part of one, and would report the rest as sent if that one turned out to
/// lead it. For the same reason no guess stands beside a leader that a peer has heard of.
pub fn leader_to_try<B: Backend>(wire: &Wire<B>, frame: &Frame, view: &View) -> Option<BrokerId> {
    let would_come_back = frame.version == KAFKAJS_METADATA && frame.has_asked_in_vain;
    if !would_come_back || !view.hearsay.is_empty() {
        return None;
    }
    let shards = view.catalog.shards().keys();
    any_of(wire, shards.flat_map(|&shard| may_lead(wire, view, shard)).collect())
}

fn any_of<B: Backend>(wire: &Wire<B>, brokers: Vec<BrokerId>) -> Option<BrokerId> {
    Some(brokers[(wire.backend.random() as usize).checked_rem(brokers.len())?])
}

/// The replicas that this broker is cut off from, if enough of them run to elect a leader. Without
/// those, a client is owed the answer that nobody leads (P8).
pub fn may_lead<B: Backend>(wire: &Wire<B>, view: &View, shard: ShardId) -> Vec<BrokerId> {
    elsewhere(wire, view, view.replicas(shard), Probed::Running)
}

/// Likewise of the catalog's voters.
pub fn may_serve_the_catalog<B: Backend>(wire: &Wire<B>, view: &View) -> Vec<BrokerId> {
    elsewhere(wire, view, &Vec::from_iter(view.catalog.voters()), Probed::Running)
}

fn elsewhere<B: Backend>(
    wire: &Wire<B>,
    view: &View,
    replicas: &[BrokerId],
    at_least: Probed,
) -> Vec<BrokerId> {
    let counts = |&it: &BrokerId| !view.is_up(it) && wire.backend.probed(it) >= at_least;
    let found = Vec::from_iter(replicas.iter().copied().filter(counts));
    let may_elect = view.is_cut_off(wire.config.me) && found.len() * 2 > replicas.len();
    if may_elect { found } else { Vec::new() }
}
