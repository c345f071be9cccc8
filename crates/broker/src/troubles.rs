//! Writes this broker's troubles to its log as they come and go, for whoever is not watching
//! `weir status` at the time.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;
use weir_records::BrokerId;

use crate::node_thread::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(crate) async fn log(me: BrokerId, node: NodeHandle) {
    let mut logged = BTreeMap::new();
    loop {
        sleep(LOOK_EVERY).await;
        let view = node.view();
        let troubles = view.brokers.get(&me).into_iter().flat_map(|report| &report.troubles);
        let present: BTreeMap<_, _> = troubles.map(|text| (gist(text), text.clone())).collect();
        for (_, trouble) in logged.iter().filter(|(gist, _)| !present.contains_key(*gist)) {
            tracing::info!("no longer so: {trouble}");
        }
        for (_, trouble) in present.iter().filter(|(gist, _)| !logged.contains_key(*gist)) {
            tracing::warn!("{trouble}");
        }
        logged = present;
    }
}

/// What a trouble is about and what it says, without the figures and the quoted causes, which
/// change from one look to the next.
fn gist(trouble: &str) -> (String, String) {
    let (subject, rest) = trouble.split_once(':').unwrap_or_default();
    let words = rest.chars().take_while(|&c| c != '(').filter(|c| !c.is_ascii_digit());
    (subject.into(), words.collect())
}
