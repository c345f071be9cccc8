//! When a broker that is cut off from its peers hangs up on a client that keeps asking it who leads.
//!
//! A client asks the broker that it is connected to, and dials no other while that one answers. So it
//! would never hear of the leaders that the majority has elected. But the others may as well be down,
//! and then the client needs its answers. So it gets them, and only then loses its connection.
//!
//! Two clients come straight back to the same broker: KafkaJS, and kafka-go's groups. They leave only
//! for a broker that they are sent to, so they are sent to another replica, which will know better.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time::Instant;
use weir_node::View;
use weir_types::{BrokerId, ShardId};

use crate::api::Api;
use crate::frame::Frame;

const KAFKAJS_METADATA: i16 = 6;
const KAFKA_GO_FIND_COORDINATOR: i16 = 0;

/// Long enough for an election, and for a tool to ask who leads and then send its one request.
const ASKS_IN_VAIN_FOR: Duration = Duration::from_secs(2);

/// Of one connection.
#[derive(Default)]
pub struct Stranded {
    since: Option<Instant>,
    is_to_close: bool,
}

impl Stranded {
    /// The client has been answered a Metadata or a FindCoordinator.
    pub fn was_told_who_leads(&mut self, is_cut_off: bool) {
        self.since = is_cut_off.then(|| self.since.unwrap_or_else(Instant::now));
        self.is_to_close |= self.has_asked_in_vain();
    }

    pub fn has_asked_in_vain(&self) -> bool {
        self.since.is_some_and(|since| since.elapsed() >= ASKS_IN_VAIN_FOR)
    }

    /// No further request is begun, and the connection ends once the earlier ones are answered.
    pub fn is_to_close(&self) -> bool {
        self.is_to_close
    }
}

/// Whom to name instead of a leader that this broker does not know. It is chosen anew each time, since
/// it may be down or only follow.
pub fn another_to_try(
    frame: &Frame,
    view: &View,
    me: BrokerId,
    shard: ShardId,
) -> Option<BrokerId> {
    let would_come_back = match frame.api {
        Api::Metadata => frame.version == KAFKAJS_METADATA && frame.has_asked_in_vain,
        // It asks on a new connection each time.
        _ => frame.version == KAFKA_GO_FIND_COORDINATOR,
    };
    let unheard = view.replicas(shard).iter().copied().filter(|&it| it != me && !view.is_up(it));
    (would_come_back && view.is_cut_off(me)).then(|| unheard.choose(&mut rand::rng()))?
}
