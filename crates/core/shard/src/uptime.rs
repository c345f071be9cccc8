//! The time by which a ledger remembers producers.

/// The seconds for which a shard has been able to take writes, as its leaders have logged them. Unlike a
/// wall clock it cannot jump, and so cannot make a shard forget a producer that is still retrying.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Uptime(pub u32);
