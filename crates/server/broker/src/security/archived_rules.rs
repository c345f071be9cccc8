//! Reads the archive's users and ACLs while a missed revocation puts everybody's rights in doubt.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_access::EVERY;
use weir_archive::archived_catalog_from;
use weir_bucket::Bucket;
use weir_kafka::Security;
use weir_node::{AccessRules, View};

use crate::node_handle::NodeHandle;

/// A broker that is well has caught up by then. It doubles while the archive lacks the revocation too.
const FIRST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(60);

pub(crate) async fn fetch_missed_rules(
    node: NodeHandle,
    bucket: Arc<dyn Bucket>,
    security: Arc<Security>,
) {
    let doubts_everybody = |view: &View| {
        let known = security.newer_rules.known_through(&view.catalog);
        view.caught_up
            && matches!(view.access_rules(), AccessRules::ReplacedBy(_))
            && view.may_be_revoked(EVERY, known)
    };
    let mut wait = FIRST_WAIT;
    loop {
        node.wait_for(doubts_everybody).await;
        sleep(wait).await;
        if doubts_everybody(&node.view()) {
            let own = node.view().catalog.clone();
            match archived_catalog_from(&*bucket, &own).await {
                Ok(archived) => security.newer_rules.offer(&node.view().catalog, &archived),
                Err(error) => tracing::warn!(%error, "cannot read the archive's users and ACLs"),
            }
            if !doubts_everybody(&node.view()) {
                tracing::info!("missed a wide revocation, and heeds the archive's users and ACLs");
            }
        }
        wait = if doubts_everybody(&node.view()) { LONGEST_WAIT.min(2 * wait) } else { FIRST_WAIT };
    }
}
