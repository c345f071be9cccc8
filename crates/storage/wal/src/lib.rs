//! The write-ahead log (WAL): the one log on disk that all of a broker's replicas share, under a
//! single fsync.
//!
//! - A replica's entries, and its checkpoint, are **streams**: bytes that are only ever added to
//!   and dropped from. An offset in a stream is never used twice, so a copy is as good as the
//!   original and the order in which copies are found does not matter.
//! - A **write** is some **frames**, each some bytes of one stream, and then a **manifest**. That
//!   has the **metadata** of every replica: its vote, and the **live ranges** of streams that make
//!   up its log.
//! - Writes fill **segments**: files of one size, which are used again once nothing in them is
//!   live.
//!
//! Recovery replays nothing. The newest whole write says what there should be; a replica that then
//! misses some of it is damaged, and no other is. It still knows just what it misses, and a
//! `Repair` puts that back.
//!
//! Start with `weir_log::Change` and `log`. Each of these uses only those below it.
//!
//! | module | its job |
//! |---|---|
//! | `log` | what each change does to a replica's metadata and streams, and keeping room for the next |
//! | `recovery` | works out at start what the disk holds |
//! | `writer` | turns bytes of streams into durable writes, and advances the `mark` |
//! | `scrub` | looks for damage before a reader meets it |
//! | `reader` | reads entries back, from any thread |
//! | `volume`, `segment_map` | the bytes of a stream, and where each live one is |
//! | `format`, `space` | how things lie on disk, and how much of it the log owns |
//! | `disk` | the disk, real or simulated |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod config;
mod disk;
mod error;
mod format;
mod identity_files;
mod last_stop;
mod log;
mod mark;
mod reader;
mod recovery;
mod scrub;
mod segment_map;
mod space;
mod volume;
mod writer;

pub use config::{LogConfig, LogMemory};
pub use disk::{BlockRead, Disk, DiskFile, DiskImage, FileDisk, Inode, MemoryDisk};
pub use error::LogError;
pub use log::Log;
pub use reader::LogReader;
pub use writer::LARGEST_WRITE;
