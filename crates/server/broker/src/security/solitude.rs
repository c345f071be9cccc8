//! Tells the ports when this broker hears no other, and so may have missed a revocation.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_kafka::Security;

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A short stall of the network turns nobody away. Looks are counted, so a pause of its own does not either.
const LOOKS_OF_GRACE: u32 = 20;

pub(crate) async fn watch_solitude(node: NodeHandle, security: Arc<Security>) {
    // It has heard nobody for as long as it was stopped.
    let mut grace = 0;
    loop {
        let view = node.view();
        let is_alone = view.is_cut_off(node.me) && view.brokers.len() == 1;
        grace = if is_alone { u32::saturating_sub(grace, 1) } else { LOOKS_OF_GRACE };
        security.set_alone(grace == 0);
        drop(view);
        sleep(LOOK_EVERY).await;
    }
}
