//! Tells beforehand whether [`Shard`](crate::Shard) will refuse a log for its age (docs/upgrades.md).

use weir_log::{Entry, EntryKind};
use weir_proto::shard as proto;
use weir_types::format::{self, Format};

use crate::ShardCommand;
use crate::command::{self, Decoded};

/// `entries` are some of those after the checkpoint. What cannot be decoded is left to its reader.
pub fn is_too_old(checkpoint: &[u8], entries: &[Entry]) -> bool {
    match format::decode(checkpoint) {
        Ok(Age::Unassigned) => {
            let commands = entries.iter().filter(|it| it.kind == EntryKind::Command);
            let first_assignment = |entry: &Entry| match command::decode(&entry.data) {
                Ok(Decoded::Command(ShardCommand::Adopt(it))) => Some(it.is_too_old),
                _ => None,
            };
            commands.filter_map(first_assignment).next().unwrap_or(false)
        }
        Ok(Age::TooOld) => true,
        Ok(Age::Current) | Err(_) => false,
    }
}

/// Of a checkpoint. To read it unpacks no producers.
#[derive(PartialEq)]
pub(crate) enum Age {
    /// Until its first assignment, a ledger is the same at every version.
    Unassigned,
    TooOld,
    Current,
}

impl Age {
    pub fn of(ledger: &proto::Ledger) -> Self {
        // A stand-in has no catalog's version.
        let was_assigned = ledger.catalog_version > 0
            || ledger.retry_window_seconds.is_some()
            || !ledger.topics.is_empty();
        match (ledger.is_at_version_6, was_assigned) {
            (true, _) => Self::Current,
            (false, true) => Self::TooOld,
            (false, false) => Self::Unassigned,
        }
    }
}

impl Format for Age {
    type Proto = proto::Ledger;

    fn to_proto(&self) -> Self::Proto {
        unreachable!("it is only read")
    }

    fn from_proto(whole: Self::Proto) -> format::Decoded<Self> {
        match whole.deltas.last() {
            Some(delta) => Ok(Self::of(&format::decode::<crate::delta::Layer>(delta)?.0)),
            None => Ok(Self::of(&whole)),
        }
    }
}
