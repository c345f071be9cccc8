//! Keeps the stored passwords locked under this broker's secrets, and says so while they are not.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use weir_access::{AccessChange, Locks, Relock};
use weir_catalog::Command;
use weir_kafka::Security;
use weir_node::{Event, Reply, Request};

use crate::node_handle::NodeHandle;

/// The source of an alarm that ends by itself. Until it has, the old secret must not be dropped.
pub(crate) const RELOCKING: &str = "old secret";

/// Every broker applies a command in one step, between produces.
const RELOCKS_IN_A_COMMAND: usize = 64;

/// Call it before the node starts, or that could be ready before any password has been looked at.
pub(crate) fn hold_readiness(node: &NodeHandle, security: &Security) {
    let trouble = "it has yet to see which passwords need it; keep auth.old_secret_file";
    node.tell(Event::Alarm(RELOCKING, security.gate.is_changing_secret().then(|| trouble.into())));
}

/// Any broker may do this. Two at once only repeat each other's work.
pub(crate) async fn keep_passwords_open(
    node: NodeHandle,
    security: Arc<Security>,
    every: Duration,
) {
    node.wait_for(|view| view.caught_up).await;
    let mut has_swapped = false;
    loop {
        let (catalog, security) = (node.view().catalog.clone(), security.clone());
        let version = catalog.access().version();
        let check = move || security.gate.check_locks(catalog.access(), rand::random);
        let locks = spawn_blocking(check).await.expect("a panic ends the process");
        // It is not ready before this, so that it is not restarted without the old secret too soon.
        if !has_swapped && !locks.swaps.is_empty() {
            has_swapped = relock(&node, &locks.swaps).await;
            sleep(every).await;
            continue;
        }
        has_swapped = true;
        raise_alarms(&node, &locks);

        let is_done = locks.relocks.is_empty();
        if is_done || !relock(&node, &locks.relocks).await {
            sleep(every).await;
        }
        if is_done {
            node.wait_for(|view| view.catalog.access().version() != version).await;
        }
    }
}

/// False if the catalog did not take them all.
async fn relock(node: &NodeHandle, relocks: &[Relock]) -> bool {
    for some in relocks.chunks(RELOCKS_IN_A_COMMAND) {
        let command = Command::Access(AccessChange::Relock(some.to_vec()));
        if !matches!(node.ask(Request::Catalog(command)).await, Reply::Catalog(Ok(Ok(_)))) {
            return false;
        }
    }
    tracing::info!(passwords = relocks.len(), "locked the stored passwords under its secrets");
    true
}

/// Only what ends by itself is raised as [`RELOCKING`], since readiness waits for that.
fn raise_alarms(node: &NodeHandle, &Locks { only_old, unknown, .. }: &Locks) {
    let only_old = (only_old > 0).then(|| {
        format!(
            "{only_old} passwords open only with the old secret; keep auth.old_secret_file until \
             this ends"
        )
    });
    let unknown = (unknown > 0).then(|| {
        format!(
            "{unknown} passwords are locked under a secret that it lacks, so those users cannot \
             log in there; restart it with that secret as auth.old_secret_file, or set them again"
        )
    });
    node.tell(Event::Alarm("secret", unknown));
    node.tell(Event::Alarm(RELOCKING, only_old));
}
