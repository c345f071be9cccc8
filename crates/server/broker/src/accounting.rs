//! Settles the users' accounts, and exchanges with the other brokers what was charged to quotas.

use tokio::sync::mpsc;
use weir_kafka::Accounts;
use weir_node::{Body, PeerMessage, Relayed};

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
        let (me, version) = (node.me, view.version_heard_of());
        let reported = weir_node::Links(&view.brokers);
        for &to in view.catalog.brokers().keys().filter(|&&it| it != me && !used.is_empty()) {
            let body = Body::QuotaUse(used.clone());
            // Each end of a cut link would otherwise give the whole rate.
            let goes_round = version.relays_quota_use() && !reported.reaches(me, to);
            match goes_round.then(|| reported.detour(node.clock.now(), me, to)).flatten() {
                Some(third) => {
                    let body = Body::Relayed(Relayed { from: me, to, body: Box::new(body) });
                    links.send(third, PeerMessage { version, body });
                }
                None if view.is_up(to) => links.send(to, PeerMessage { version, body }),
                None => {}
            }
        }
    }
}
