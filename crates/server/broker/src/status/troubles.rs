//! Writes troubles to the log as they come and go, for whoever is not watching `weir status` at
//! the time: this broker's own, and those of the cluster as a whole.
//!
//! Each is said once when it begins, again if it turns into another, and once when it is over.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use crate::Status;
use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Each trouble's text, by what it is about.
type Troubles = BTreeMap<String, String>;

pub(crate) async fn log(node: NodeHandle) {
    let mut logged = Troubles::new();
    let mut general_before = Vec::new();
    loop {
        sleep(LOOK_EVERY).await;
        let view = node.view();
        let general = Status::of(node.me, &view).general_troubles(&view);
        // An election or a start is over by the next look, and is no trouble.
        let lasting = general.iter().filter(|&trouble| general_before.contains(trouble));
        let own = view.brokers.get(&node.me).into_iter().flat_map(|report| &report.troubles);
        let present: Troubles =
            own.chain(lasting).map(|trouble| (subject(trouble), trouble.clone())).collect();

        for (_, trouble) in logged.iter().filter(|(subject, _)| !present.contains_key(*subject)) {
            tracing::info!("no longer so: {trouble}");
        }
        for (subject, trouble) in &present {
            if logged.get(subject).is_none_or(|before| gist(before) != gist(trouble)) {
                tracing::warn!("{trouble}");
            }
        }
        logged = present;
        general_before = general;
    }
}

fn subject(trouble: &str) -> String {
    trouble.split([':', ',', ';']).next().unwrap_or_default().into()
}

/// Without the figures and the quoted causes, which change from one look to the next.
fn gist(trouble: &str) -> String {
    trouble.chars().take_while(|&c| c != '(').filter(|c| !c.is_ascii_digit()).collect()
}
