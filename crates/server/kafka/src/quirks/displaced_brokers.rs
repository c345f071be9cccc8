//! Tells librdkafka in one answer that a silent broker has lost its partitions, and that it is gone, as Kafka does.
//!
//! A silent leader is replaced about a second before it counts as down. Without idempotence, librdkafka sends new
//! records to a successor at once, and takes back those at the old broker only when Metadata leaves that out.
//! So an answer from that second would let the newer overtake the older.
//!
//! Invariant: only a client that asks about such a partition waits, and only until that broker is heard or missed.

use tokio::time::{sleep, timeout};
use weir_node::View;
use weir_types::ShardId;
use weir_types::timing::BROKER_DOWN_AFTER;

use crate::Backend;
use crate::admin::LOOK_AGAIN_AFTER;
use crate::call::Call;

/// Call it just before Metadata is answered.
pub async fn wait_until_heard_or_missed<B: Backend>(
    call: &Call<'_, B>,
    asks_about: impl Fn(&View, ShardId) -> bool,
) {
    if !call.client.profile.get().overtakes_its_requests_at_a_listed_broker() {
        return;
    }
    let is_in_doubt = |view: &View| {
        view.displaced.iter().any(|it| {
            let may_stand_in =
                || call.client.whereabouts(|client| client.is_beside(view, it.broker));
            (it.had_led || may_stand_in()) && asks_about(view, it.shard)
        })
    };
    let settled = async {
        while is_in_doubt(&call.view()) {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    };
    let _ = timeout(BROKER_DOWN_AFTER, settled).await;
}
