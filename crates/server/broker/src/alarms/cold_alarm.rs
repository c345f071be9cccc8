//! Tells the node when a consumer is stuck on an object that is lost or damaged, or is starved of memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{Absence, LocalBroker};
use weir_bucket::Bucket;
use weir_cold::ColdReader;
use weir_index::ReadFailure;

use crate::maintenance::ThisBroker;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const STARVED: &str = "replays are starved: reads from the bucket keep being refused or kept waiting for want of \
    memory; raise cold.memory, and memory with it, or replay fewer partitions at once";

pub(crate) async fn run(broker: ThisBroker, bucket: Arc<dyn Bucket>, cold: ColdReader) {
    let raise = |why: Option<String>| {
        broker.alarm("cold reads", why.map(|why| format!("a consumer cannot go on: {why}")));
    };
    // Each object is asked about once, since that costs an entry in the catalog's log.
    let mut explained = BTreeMap::new();
    loop {
        let (failures, mut trouble) = (cold.failures(), None);
        explained.retain(|&key, _| failures.contains(&ReadFailure::Missing(key)));
        for failure in failures {
            let ReadFailure::Missing(key) = failure else {
                trouble = Some(failure.to_string());
                break;
            };
            if matches!(explained.get(&key), None | Some(Absence::Unexplained(_))) {
                // The catalog would keep the alarm waiting for seconds.
                if broker.node.view().catalog_leader().is_none() && !explained.contains_key(&key) {
                    raise(Some(Absence::Unexplained(key).to_string()));
                }
                explained.insert(key, Absence::of(key, &*bucket, &broker).await);
            }
            if explained[&key] != Absence::Deleted {
                trouble = Some(explained[&key].to_string());
                break;
            }
        }
        raise(trouble);
        broker.alarm("cold.memory", cold.is_starved().then(|| STARVED.to_owned()));
        sleep(LOOK_EVERY).await;
    }
}
