//! How a broker goes from one incarnation of the catalog's log to the next, after a revival.
//!
//! Invariant: replicas of two incarnations never hear each other. The old voters may come back with
//! their disks, or never have stopped, and to Raft they would be members with a log as good as any.
//! Whoever learns of a later incarnation drops its own log, and copies the new one. So nobody
//! is told of one before its first voter has it on disk.

use weir_catalog::Catalog;
use weir_log::{Checkpoint, Membership, Recovered};
use weir_machine::output::Output;
use weir_raft::{Message, Replica, ReplicaConfig};
use weir_types::{BootId, BrokerId, Incarnation, LogId, LogIndex, Moment, Position};

use super::CatalogCopy;
use crate::NodeConfig;

/// Each incarnation has indexes of its own, as it has terms, so that neither ever goes back.
const INDEX_BITS: u32 = 40;

/// Where a log begins, whether it is founded, restored or revived. A restore keeps the incarnation.
pub(super) fn first_position(incarnation: Incarnation) -> Position {
    let index = LogIndex((u64::from(incarnation.0) << INDEX_BITS).max(1));
    Position { term: incarnation.first_term(), index }
}

/// Its checkpoint says so too, but may be damaged. The log would then be dropped as an earlier one.
pub(super) fn of_log(log: &Recovered) -> Incarnation {
    of_index(log.checkpoint.position.index)
}

/// Too low for a log that a build of cluster version 3 or earlier restored: that began at index 1.
pub(crate) fn of_index(index: LogIndex) -> Incarnation {
    let incarnation = index.0 >> INDEX_BITS;
    Incarnation(incarnation.try_into().expect("each incarnation's indexes begin with its number"))
}

impl CatalogCopy {
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Only its indexes speak for its incarnation, and those may be of a log that was restored.
    pub fn doubts_its_incarnation(&self) -> bool {
        self.incarnation == Incarnation(0)
            && self.applied == Position::default()
            && self.replica.damage().checkpoint
    }

    /// A peer has shown which incarnation this very log is of.
    pub fn correct_incarnation(&mut self, incarnation: Incarnation) {
        assert!(self.doubts_its_incarnation() && incarnation > self.incarnation);
        self.incarnation = incarnation;
    }

    /// The one that peers may hear of.
    pub fn durable_incarnation(&self) -> Incarnation {
        self.replaces.unwrap_or(self.incarnation)
    }

    pub fn is_beginning(&self) -> bool {
        self.replaces.is_some()
    }

    /// A message of an earlier incarnation is dropped.
    pub fn receive(&mut self, now: Moment, from: BrokerId, of: Incarnation, message: Message) {
        if of == self.incarnation {
            self.replica.receive(now, from, message);
        }
    }

    /// The last copy stays in memory, and is served, until the new one has arrived.
    pub fn follow(
        &mut self,
        now: Moment,
        config: &NodeConfig,
        later: Incarnation,
        out: &mut Output,
    ) {
        tracing::warn!(incarnation = %later, "the catalog has been revived; copying it afresh");
        self.replaces = None;
        self.replica = Replica::open(self.drop_log(config, later, out), None, now);
        self.replica.expect_peers(usize::MAX);
    }

    /// This broker has claimed the archive for `revived`. It is the only voter until it adds others.
    /// Poll at once, so that the new log follows the removal of the old one in the same write.
    pub fn begin(&mut self, now: Moment, config: &NodeConfig, revived: &Catalog, out: &mut Output) {
        let incarnation = revived.incarnation();
        tracing::warn!(%incarnation, "the catalog goes on from this broker's copy");
        self.replaces = Some(self.durable_incarnation());
        let checkpoint = Checkpoint {
            position: first_position(incarnation),
            membership: Membership { voters: [self.me].into(), ..Membership::default() },
            state: revived.encode(),
        };
        self.replica = Replica::seed(self.drop_log(config, incarnation, out), checkpoint, now);
        self.replica.campaign();
        self.starts_its_log = true;
    }

    /// Returns what the next replica starts with.
    fn drop_log(
        &mut self,
        config: &NodeConfig,
        next: Incarnation,
        out: &mut Output,
    ) -> ReplicaConfig {
        assert!(next > self.incarnation, "the catalog's incarnation only rises");
        out.remove(LogId::Catalog);
        self.incarnation = next;
        self.since_checkpoint = 0;
        self.decoding = Default::default();
        config.replica(
            BootId(config.boot_id.0.wrapping_add(next.0.into())),
            weir_machine::quotas::for_catalog(config.log_capacity),
        )
    }
}
