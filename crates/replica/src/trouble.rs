//! What keeps a replica from doing its job, in words for the operator.

use serde::{Deserialize, Serialize};
use weir_records::{BrokerId, LogIndex};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Trouble {
    #[error("it has no log, and no peer that has one has answered; start the other brokers")]
    NoLog,
    #[error(
        "it cannot prove its disk current and waits for broker {}; start it, which is safer than to vouch for this disk",
        list(.0)
    )]
    WaitingFor(Vec<BrokerId>),
    #[error(
        "it cannot prove its disk current, which names no other voter; start the other brokers, and vouch for this disk only if they are gone and it is no old copy"
    )]
    Alone,
    #[error(
        "its disk was superseded: another disk or process has since rejoined under this broker's id. If that one still runs, stop this one; if not, this one catches up once broker {} has answered",
        list(.0)
    )]
    Superseded(Vec<BrokerId>),
    #[error("it is copying the log from broker {from}, and has reached entry {at} of {end}")]
    Copying { from: BrokerId, at: LogIndex, end: LogIndex },
    #[error(
        "a majority has empty or damaged disks (broker {}); put their disks back, or else `weir status` says how to revive it from a survivor",
        list(.0)
    )]
    MajorityLost(Vec<BrokerId>),
    #[error("it has no leader; check that a majority of brokers {} is up and connected", list(.0))]
    NoLeader(Vec<BrokerId>),
    #[error("its disk has not finished a write for {millis} ms; check the disk")]
    DiskStalled { millis: u64 },
    #[error("its log is at its quota and takes no more entries; check that sealing keeps up")]
    Full,
}

pub(crate) fn list<'a>(brokers: impl IntoIterator<Item = &'a BrokerId>) -> String {
    brokers.into_iter().map(BrokerId::to_string).collect::<Vec<_>>().join(", ")
}
