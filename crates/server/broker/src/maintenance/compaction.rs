//! What compaction needs to know of this broker, beyond what maintenance does.

use weir_archive::CompactingBroker;
use weir_node::LogReport;
use weir_types::{BrokerId, PartitionId};

use crate::maintenance::ThisBroker;

/// Compaction waits while a log that this broker leads has used this share of its quota.
const SEALING_IS_BEHIND_ABOVE: f32 = 0.5;

impl CompactingBroker for ThisBroker {
    fn id(&self) -> BrokerId {
        self.node.me
    }

    fn compactors(&self) -> Vec<BrokerId> {
        self.node.view().compactors().collect()
    }

    fn has_the_bucket(&self) -> bool {
        self.node.view().may_compact()
    }

    fn is_served(&self, partition: PartitionId) -> bool {
        self.node.view().serves_history_of(partition)
    }

    fn is_sealing_behind(&self) -> bool {
        let view = self.node.view();
        let mut led = view.logs.values().filter(|log| log.leader == Some(self.node.me));
        // A large checkpoint may fill a log for good, and compaction would then never run.
        let has_a_backlog =
            |log: &LogReport| log.quota.is_some_and(|it| log.unsealed_bytes > it / 4);
        led.any(|log| log.fullness > SEALING_IS_BEHIND_ABOVE && has_a_backlog(log))
    }
}
