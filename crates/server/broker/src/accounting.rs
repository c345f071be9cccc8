//! Settles the users' accounts, and exchanges with the other brokers what was charged to quotas.

use tokio::sync::mpsc;
use weir_kafka::Accounts;
use weir_node::{Body, PeerMessage};

use crate::node_handle::NodeHandle;
use crate::peers::{Links, QuotaReport};

/// A report that finds no room is dropped, which only lets its users have a little more.
pub(crate) const MOST_WAITING_REPORTS: usize = 256;

pub(crate) async fn run(
    accounts: Accounts,
    node: NodeHandle,
    links: Links,
    mut reports: mpsc::Receiver<QuotaReport>,
) {
    let hearing = async {
        while let Some(report) = reports.recv().await {
            accounts.hear(&report);
        }
    };
    tokio::join!(hearing, settle(&accounts, &node, &links));
}

async fn settle(accounts: &Accounts, node: &NodeHandle, links: &Links) {
    loop {
        tokio::time::sleep(Accounts::SETTLE_EVERY).await;
        let view = node.view();
        // There is nothing to report without a quota, and no quota before cluster version 5.
        let used = accounts.settle(view.catalog.client_quotas());
        let peers = view.catalog.brokers().keys().filter(|&&id| id != node.me && view.is_up(id));
        for &peer in peers.filter(|_| !used.is_empty()) {
            let body = Body::QuotaUse(used.clone());
            links.send(peer, PeerMessage { version: view.version_heard_of(), body });
        }
    }
}
