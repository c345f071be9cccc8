//! What a thread knows of its own pauses, by which it dates the requests that it reads.
//!
//! A request that has lain in a socket must not undo what its client has since done elsewhere. The kernel's
//! evidence of when it came is in `crate::versions`.
//!
//! Invariant: in doubt, a request is dated too early and never too late.

pub mod pauses;
pub mod read_through;
pub mod short_pauses;
