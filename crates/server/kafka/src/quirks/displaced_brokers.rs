//! Tells librdkafka in one answer that a silent broker has lost its partitions, and that it is gone, as Kafka does.
//!
//! A silent leader is replaced about a second before it counts as down. Without idempotence, librdkafka sends new
//! records to a successor at once, and takes back those at the old broker only when Metadata leaves that out.
//! So an answer from that second would let the newer overtake the older.
//!
//! Invariant: only a client that asks about such a partition waits, and only until that broker is heard or missed.
//! One that wakes counts as heard once it has had time to refuse what it holds. Its own answers cannot wait
//! for that, since a produce may lie behind them on their connection. So they name no leader meanwhile.

use weir_node::{Displaced, View};
use weir_types::{BrokerId, ShardId};

use crate::zones::Whereabouts;

/// Whether a broker that this client may take for a leader has been displaced, and is yet to be heard or missed.
pub fn is_in_doubt(
    view: &View,
    me: BrokerId,
    client: Whereabouts,
    asks_about: impl Fn(ShardId) -> bool,
) -> bool {
    let mut named =
        view.displaced.iter().filter(|it| it.had_led || client.is_beside(view, it.broker));
    named.any(|it| asks_about(it.shard) && !has_woken_without(view, me, it.shard))
}

/// Whether this broker has just woken to find that it no longer leads the shard.
pub fn has_woken_without(view: &View, me: BrokerId, shard: ShardId) -> bool {
    view.displaced.contains(&Displaced { broker: me, shard, had_led: true, is_waking: true })
}
