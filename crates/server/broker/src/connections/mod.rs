//! Which connections a broker keeps, and how it tells clients that one is of no more use.
//!
//! `descriptors` and `slots` bound their number, and `counts` shows it. A client cannot see that a machine has
//! gone silent, so `lost` and `silent_peers` decide when to tell it. A mistake in those costs
//! a client time, and never a right answer.

pub mod counts;
pub mod descriptors;
pub mod lost;
pub mod silent_peers;
pub mod slots;
