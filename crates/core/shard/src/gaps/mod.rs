//! Judges a gap in a producer's sequence: a batch that comes although the one before it is not stored.
//!
//! The missing batch may yet come, or may have been given up. A wrong guess one way stores records out
//! of order, and the other way makes clients write duplicates. The evidence lies at three stages of a
//! batch's way, and no stage can see that of another. So each has its rule here, and keeps its own state.
//!
//! | stage | what only it knows | it decides | rule |
//! |---|---|---|---|
//! | the leader's queue | what it refused without proposing it | whether the batch is proposed | `refused` |
//! | the ledger | the attempts that every replica has applied | whether the batch is stored | `attempts` |
//! | the client's connection | every error that the client was told, even for an unknown topic | whether "out of order" becomes "try again" | `excuses` |
//!
//! Invariant (I2): only the ledger lets a batch with a gap be stored. The other two only make it wait.

pub(crate) mod attempts;
pub(crate) mod excuses;
pub(crate) mod refused;

/// Sequence numbers wrap from 2³¹ - 1 to zero.
#[inline]
pub(crate) fn wrapped(sequence: i32) -> i32 {
    sequence & i32::MAX
}

/// Whether one sequence number comes before another, by the shorter way round.
pub fn precedes(one: i32, other: i32) -> bool {
    wrapped(one.wrapping_sub(other)) > i32::MAX / 2
}
