//! The one log on disk that all of a broker's replicas share, under a single fsync.
//!
//! - A replica's entries, and its checkpoint, are **streams**: bytes that are only ever added to
//!   and dropped from. An offset in a stream is never used twice, so a copy is as good as the
//!   original and the order in which copies are found does not matter.
//! - A **write** is some **frames**, each a stretch of one stream, and then a **manifest**: every
//!   replica's vote, and which parts of which streams make up its log.
//! - Writes fill **segments**: files of one size, which are used again once nothing in them is live.
//!
//! Recovery replays nothing. The newest whole write says what there should be; a replica that then
//! misses some of it is damaged, and no other is.
//!
//! Start with `change` and `log`. An append then goes through `entry`, `writer` and `draft`.
//!
//! | subject | modules |
//! |---|---|
//! | what a replica asks for | `change`, `log`, `error` |
//! | how it lies on disk | `entry`, `checkpoint`, `frame`, `manifest`, `identity`, `envelope` |
//! | writing | `writer`, `draft`, `mark` |
//! | reading | `reader`, `index` |
//! | keeping room | `space`, `relocation` |
//! | starting | `recovery`, `scan`, `survey` |
//! | the disk, real or simulated | `disk`, `file_disk`, `memory_disk` |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod change;
mod checkpoint;
mod disk;
mod draft;
mod entry;
mod envelope;
mod error;
mod file_disk;
mod frame;
mod identity;
mod index;
mod log;
mod manifest;
mod mark;
mod memory_disk;
mod reader;
mod recovery;
mod relocation;
mod scan;
mod space;
mod survey;
mod writer;

pub use change::{Change, Checkpoint, Entry, EntryKind, Membership, Recovered, Standing, Vote};
pub use disk::{Disk, DiskFile};
pub use error::{LogError, ReadError};
pub use file_disk::FileDisk;
pub use log::{Log, LogConfig};
pub use memory_disk::{DiskImage, MemoryDisk};
pub use reader::LogReader;
pub use space::{footprint, quota_pool};
