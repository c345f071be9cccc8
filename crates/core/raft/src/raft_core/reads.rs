//! The reads of the disk that are under way. Invariant (I5): each reader has one at most.

use std::collections::BTreeMap;

use weir_types::{BrokerId, Moment};

use crate::ReadId;

/// Whom entries are read for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReadFor {
    StateMachine,
    Follower(BrokerId),
    Copier(BrokerId),
    /// A replica whose own copy is damaged, which may be this one.
    Repair(BrokerId),
}

#[derive(Default)]
pub(super) struct DiskReads {
    latest: ReadId,
    under_way: BTreeMap<ReadFor, ReadId>,
    paused_until: Moment,
}

impl DiskReads {
    /// `None` if the reader has to wait.
    pub fn start(&mut self, now: Moment, reader: ReadFor) -> Option<ReadId> {
        if now < self.paused_until || self.under_way.contains_key(&reader) {
            return None;
        }
        self.latest.0 += 1;
        self.under_way.insert(reader, self.latest);
        Some(self.latest)
    }

    /// `None` if the read was abandoned.
    pub fn finish(&mut self, id: ReadId) -> Option<ReadFor> {
        let (reader, _) = self.under_way.extract_if(.., |_, awaited| *awaited == id).next()?;
        Some(reader)
    }

    pub fn pause_until(&mut self, moment: Moment) {
        self.paused_until = moment;
    }

    pub fn abandon(&mut self) {
        self.under_way.clear();
    }
}
