//! What can go wrong with the log.

use std::io;

use rustix::io::Errno;
use weir_types::{BrokerId, ClusterVersion, LogId, LogIndex};

/// Each of these ends the process. None leaves the disk in a state that a restart would misread.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error(
        "{dir} belongs to broker {found}, but this is broker {id}; correct the id or the data_dir"
    )]
    WrongDataDir { dir: String, found: BrokerId, id: BrokerId },
    #[error("{dir} is in use by another process; stop it, or give this broker its own data_dir")]
    Locked { dir: String },
    #[error("{dir} was written in format {format} by another version of Weir; run that version")]
    OtherFormat { dir: String, format: u8 },
    #[error(
        "{dir} has been used in cluster version {found}, and this build of Weir knows only up to \
         {knows}; run the newer build, since an upgrade that was finished cannot be rolled back"
    )]
    TooNew { dir: String, found: ClusterVersion, knows: ClusterVersion },
    #[error("log.capacity is {capacity} bytes; raise it to at least {least}")]
    TooSmall { capacity: u64, least: u64 },
    #[error("the log in {dir} has outgrown log.capacity; raise it and start the broker again")]
    OverCapacity { dir: String },
    #[error(
        "the disk under {dir} is full; free some space, but delete no file of the log, and start the broker again"
    )]
    DiskFull { dir: String },
    #[error(
        "a write to {dir} could not be made durable ({source}); check the disk, then start the \
         broker again: it will catch up from its peers"
    )]
    SyncFailed { dir: String, source: io::Error },
    #[error(
        "the files of the log are no longer in {dir} ({source}); put them back if you can, and \
         start the broker again"
    )]
    Moved { dir: String, source: io::Error },
    #[error(
        "the log in {dir} has no room, because parts of it cannot be read and so cannot be moved; \
         mend or replace the disk, or give the log more room, and start the broker again"
    )]
    Unreadable { dir: String },
    #[error("cannot {action} in {dir} ({source}); check the disk, its space and its permissions")]
    Io { action: &'static str, dir: String, source: io::Error },
    #[error("entry {index} does not follow on from the log of {log}; please report this bug")]
    Gap { log: LogId, index: LogIndex },
    #[error("the log was used after it had failed; start the broker again")]
    Failed,
}

impl LogError {
    pub(crate) fn io(action: &'static str, dir: &str, source: io::Error) -> Self {
        let dir = dir.to_owned();
        if is_out_of_space(&source) {
            Self::DiskFull { dir }
        } else {
            Self::Io { action, dir, source }
        }
    }
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(crate) fn is_out_of_files(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
