//! What keeps a replica from doing its job, in words for the operator.

use std::fmt;

use weir_types::{BrokerId, LogIndex};

use crate::message::WantedCopy;

/// Other brokers know a stalled disk by these words.
pub const DISK_STALLED: &str = "its disk has not finished a";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("it has no log, and no peer that has one has answered; start the other brokers")]
    NoLog,
    /// For nobody, between two rounds of asking or while its claim of a clean stop is under way.
    #[error("it cannot prove its disk current{}", wait(.0))]
    WaitingFor(Vec<BrokerId>),
    #[error(
        "it cannot prove its disk current, which names no other voter; if the cluster has more brokers than this one, start them, on empty disks if theirs are lost"
    )]
    Alone,
    #[error(
        "its disk was superseded: another disk or process has since rejoined under this broker's id. If that one still runs, stop this one; if not, this one catches up once broker {} has answered",
        list(.0)
    )]
    Superseded(Vec<BrokerId>),
    #[error(
        "its log is known to lack writes, and it waits for broker {}, which may have the only copy of them; start it",
        list(.0)
    )]
    Incomplete(Vec<BrokerId>),
    /// `silent` are those that were asked for a good copy, and have not answered.
    #[error("its log is damaged in {part}, and {}", search(silent))]
    Damaged { part: DamagedPart, silent: Vec<BrokerId> },
    #[error(
        "its log is damaged in {part}, and no replica has a good copy; the {entries_after} entries after that cannot be applied without it"
    )]
    NoGoodCopy { part: DamagedPart, entries_after: u64 },
    #[error("it is copying the log from broker {from}, and has reached entry {at} of {end}")]
    Copying { from: BrokerId, at: LogIndex, end: LogIndex },
    #[error(
        "a majority has disks that are empty or have lost writes (broker {}); put their disks back, or else `weir status` says how to revive it from a survivor",
        list(.0)
    )]
    MajorityLost(Vec<BrokerId>),
    #[error("it has no leader; check that a majority of brokers {} is up and connected", list(.0))]
    NoLeader(Vec<BrokerId>),
    #[error("{DISK_STALLED} write for {millis} ms; check the disk")]
    DiskStalled { millis: u64 },
    #[error("{DISK_STALLED} read for {millis} ms; check the disk")]
    ReadsHang { millis: u64 },
    #[error("it has no room for more entries; check its disk, and that sealing keeps up")]
    Full,
}

/// The first damage in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamagedPart {
    Checkpoint(LogIndex),
    Entries { first: LogIndex, last: LogIndex },
}

impl From<WantedCopy> for DamagedPart {
    fn from(wanted: WantedCopy) -> Self {
        match wanted {
            WantedCopy::Checkpoint(position) => Self::Checkpoint(position.index),
            WantedCopy::Entries { first, last } => Self::Entries { first: first.index, last },
        }
    }
}

impl fmt::Display for DamagedPart {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Checkpoint(index) => write!(f, "the checkpoint at entry {index}"),
            Self::Entries { first, last } if first == last => write!(f, "entry {first}"),
            Self::Entries { first, last } => write!(f, "entries {first} to {last}"),
        }
    }
}

fn wait(silent: &[BrokerId]) -> String {
    if silent.is_empty() {
        " yet, but every broker that it asked has answered".into()
    } else {
        let silent = list(silent);
        format!(
            " and waits for broker {silent}; start it, which is safer than to vouch for this disk"
        )
    }
}

fn search(silent: &[BrokerId]) -> String {
    if silent.is_empty() {
        "it is asking its peers for a good copy".into()
    } else {
        format!("it waits for broker {}, which may have a good copy; start it", list(silent))
    }
}

pub(crate) fn list<'a>(brokers: impl IntoIterator<Item = &'a BrokerId>) -> String {
    brokers.into_iter().map(BrokerId::to_string).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_has_every_answer_asks_for_no_broker_to_be_started() {
        let said = |silent| Trouble::WaitingFor(silent).to_string();
        assert!(said(vec![BrokerId(2)]).contains("waits for broker 2; start it"));
        assert!(!said(Vec::new()).contains("start it"), "{}", said(Vec::new()));
    }
}
