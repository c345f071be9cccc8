//! What a broker keeps of a shard's log that it has dropped: how far that had been committed.
//!
//! A replica that comes back from an old disk may take this broker for a voter still. If it could
//! only say that it has nothing, that replica and one that lags would start a second log.
//!
//! Invariant (I12): no crash leaves the disk with neither the log nor how far it was committed.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_catalog::Catalog;
use weir_log::{Change, Checkpoint, Membership, Recovered};
use weir_machine::output::Output;
use weir_types::{LogId, Position};

use super::placement::is_replaced;

/// On the disk, each is a checkpoint without voters or state.
#[derive(Default)]
pub(crate) struct Tombstones(BTreeMap<LogId, Position>);

impl Tombstones {
    /// Keeps a tombstone, and gives any other log back.
    pub fn keep_if_one(&mut self, log: LogId, found: Recovered) -> Option<Recovered> {
        if !found.checkpoint.membership.voters.is_empty() {
            return Some(found);
        }
        self.0.insert(log, found.dismissed_at);
        None
    }

    pub fn bury(&mut self, log: LogId, position: Position, out: &mut Output) {
        let (membership, state) = (Membership::default(), Bytes::new());
        out.write(log, Change::Dismiss(position));
        out.write(log, Change::Doubt);
        out.write(log, Change::Reset(Checkpoint { position, membership, state }));
        self.0.insert(log, position);
    }

    /// For a replica that is about to start. The disk keeps the position, also beside a new log.
    pub fn take(&mut self, log: LogId) -> Option<Position> {
        self.0.remove(&log)
    }

    pub fn drop_replaced(&mut self, catalog: &Catalog, out: &mut Output) {
        let replaced = self.0.extract_if(.., |log, _| is_replaced(catalog, log));
        replaced.for_each(|(log, _)| out.remove(log));
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{Incarnation, LogIndex, ShardId, Term};

    use super::*;

    #[test]
    fn how_far_a_dropped_log_was_committed_is_written_before_the_log_goes() {
        let log = LogId::Shard(ShardId(0), Incarnation(0));
        let position = Position { term: Term(3), index: LogIndex(70) };
        let (mut tombstones, mut out) = (Tombstones::default(), Output::for_test());
        tombstones.bury(log, position, &mut out);
        let changes = out.outbox.flush.unwrap().changes;
        assert!(matches!(changes[0], (_, Change::Dismiss(at)) if at == position));
        assert_eq!(tombstones.take(log), Some(position));
    }
}
