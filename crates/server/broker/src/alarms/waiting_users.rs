//! Tells the operator whose new producers wait for room in a producers' table.

use std::time::Duration;

use weir_kafka::WaitingUsers;
use weir_node::Event;

use crate::node_handle::NodeHandle;

/// Longer than a batch is held, so that the alarm lasts for as long as a client keeps trying.
const LOOK_EVERY: Duration = Duration::from_secs(5);

pub(crate) async fn report(node: NodeHandle, waiting: WaitingUsers) {
    let mut last = None;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let users = Vec::from_iter(waiting.take().iter().map(|user| format!("{user:?}")));
        let trouble = (!users.is_empty()).then(|| {
            format!(
                "some of those of {} wait, since a shard's table has no more room for them; \
                 make those clients keep their producers, or raise memory and log.capacity",
                users.join(", ")
            )
        });
        if trouble != last {
            node.tell(Event::Alarm("producers", trouble.clone()));
            last = trouble;
        }
    }
}
