//! A cut's checkpoint is encoded by a job, and may be wanted before that is done.

use weir_log::Change;
use weir_types::{BootId, LogId};

use crate::broker::{Broker, founded_disk, open};

fn truncates_the_shard((log, change): &(LogId, Change)) -> bool {
    matches!((log, change), (LogId::Shard(..), Change::Truncate(_)))
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_known_to_be_sealed_before_its_checkpoint_is_encoded_is_still_dropped() {
    let mut broker = Broker::found().await;
    broker.produce().await.unwrap();
    broker.run_and_archive().await;
    assert!(broker.written.iter().any(truncates_the_shard));

    // This log has the cut, and the news of its seal, so a start applies both at once.
    let disk = founded_disk();
    let mut log = open(&disk, BootId(3)).0;
    for change in broker.written.iter().filter(|change| !truncates_the_shard(change)) {
        log.write(std::slice::from_ref(change)).unwrap();
    }
    drop(log);
    let restarted = Broker::start(disk, BootId(4)).await;
    assert!(restarted.written.iter().any(truncates_the_shard));
}
