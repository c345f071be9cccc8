//! Cold reads: sealed records, served from the bucket within a fixed amount of memory.
//!
//! A *cursor* is one consumer going through one partition. It has a *plan*: the extents that come
//! next. It *claims* the first few, which keeps their *blocks* (a block is what one GET fetches) in
//! the cache until it has read them. The *schedule* decides whose turn it is, without I/O, and the
//! *driver* makes the GETs.
//!
//! A read that finds nothing cached goes this way:
//!
//! 1. [`ColdReader::read`] asks the schedule, which opens a `cursor` (`schedule/serving`).
//! 2. The cursor's plan comes from the index (`schedule/planning`). If that takes `pages` that are
//!    not cached, the `driver` runs a *lookup*, and the read asks again afterwards.
//! 3. When its `consumer` is first in line, the schedule widens the GET (`coalesced_get`), reserves
//!    its memory in the `budget`, and grants it to the driver (`schedule/granting`).
//! 4. The driver has it fetched and checked (`download`), and puts the block in the `cache`.
//! 5. That wakes the read. The cursor serves its batches, and notes how far to `read_ahead`.
//!
//! A `time_search` has no cursor. It waits for its pages and then for its extent, each on a
//! `waiting_list`, where one GET answers all who want the same bytes or their neighbours.
//!
//! Invariants:
//! - A read gives exactly the sealed batches from the offset asked for, or fails (I9).
//! - No GET starts before its memory is reserved, and the reservation lasts until the last
//!   response that shares its bytes is gone (I5).
//! - A caller's thread never blocks on the low-priority threads that download (I10).

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod abort_lists;
mod aborted;
mod budget;
mod cache;
mod coalesced_get;
mod config;
mod consumer;
mod cursor;
mod download;
mod driver;
mod error;
mod eviction;
mod pages;
mod read_ahead;
mod reader;
mod retry;
mod schedule;
mod shared;
mod stats;
mod throttle;
mod time_search;
mod waiting_list;

pub use config::ColdConfig;
pub use consumer::ConsumerId;
pub use error::ColdError;
pub use reader::ColdReader;
pub use stats::ColdStats;
pub use waiting_list::UserId;
