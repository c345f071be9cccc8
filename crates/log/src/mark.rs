//! The mark: the name of the last durable write, kept off the disk (I12).
//!
//! Invariant: nothing is acknowledged until the mark names the write that holds it. So a disk whose
//! newest write is that one, or the one after it, holds all that was acknowledged. No old copy of
//! the disk does, nor one that went another way from an old copy.
//!
//! A mark stays behind when its disk moves to another machine. So one that is older than the disk,
//! or another disk's, says nothing about it.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_records::encoding::{decode, encode};
use weir_records::{BrokerId, Life, LogId, Position};

use crate::format::envelope;
use crate::format::identity::Identity;
use crate::format::manifest::{Head, Manifest, WriteName};
use crate::{Disk, LogError, Registration, Vote};

/// Names a proof, kept in the bucket, that takes the mark's place after a clean stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanStop {
    /// Counts the broker's clean stops.
    pub number: u64,
    /// The process that stopped.
    pub life: Life,
}

/// With more, the mark would not fit in one page, and a signal could tear it.
const LARGEST_MANIFEST: usize = 2560;

#[derive(Serialize, Deserialize)]
pub struct Mark {
    /// The secret of the disk's identity.
    disk: u64,
    pub write: WriteName,
    /// The replicas whose logs were complete at that write.
    complete: Vec<Marked>,
    /// That write's manifest, encoded, in case it is damaged on the disk. Empty if it is too large.
    manifest: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Marked {
    log: LogId,
    proven: bool,
    vote: Vote,
    newest: Position,
    since: Registration,
}

impl Mark {
    pub fn of(identity: &Identity, write: WriteName, manifest: &Manifest) -> Self {
        let marked = |(&log, head): (&LogId, &Head)| {
            let Head { proven, vote, newest, .. } = *head;
            head.complete.then_some(Marked {
                log,
                proven,
                vote,
                newest,
                since: head.own_disk.since,
            })
        };
        let complete = manifest.heads.iter().filter_map(marked).collect();
        let manifest = Some(encode(manifest)).filter(|it| it.len() <= LARGEST_MANIFEST);
        Self { disk: identity.secret, write, complete, manifest: manifest.unwrap_or_default() }
    }

    pub fn manifest(&self) -> Option<Manifest> {
        decode(&self.manifest).ok()
    }

    pub fn load(disk: &dyn Disk, broker: BrokerId) -> io::Result<Option<Self>> {
        Ok(envelope::unwrap(&disk.load_mark(broker)?).ok())
    }

    /// Whether it says anything about a disk whose newest write is this one.
    pub fn bears_on(&self, identity: &Identity, newest: WriteName, manifest: &Manifest) -> bool {
        // The writes of a disk that was rolled back are numbered anew, but its rejoins are not.
        let has_rejoined_since = |marked: &Marked| {
            manifest.heads.get(&marked.log).is_some_and(|head| head.own_disk.since > marked.since)
        };
        let is_older =
            self.write.number < newest.number || self.complete.iter().any(has_rejoined_since);
        self.disk == identity.secret && (self.write == manifest.previous || !is_older)
    }

    pub fn store(&self, disk: &dyn Disk, broker: BrokerId) -> Result<(), LogError> {
        disk.store_mark(broker, &envelope::wrap(self)).map_err(|source| LogError::Io {
            action: "store the mark of the log",
            dir: disk.location().to_owned(),
            source,
        })
    }

    pub fn proves(&self, log: LogId) -> bool {
        self.complete.iter().any(|marked| marked.log == log && marked.proven)
    }

    /// On a disk that is behind the mark: did the writes that it lacks leave this replica alone?
    pub fn agrees_with(&self, log: LogId, head: &Head) -> bool {
        let found = (log, head.vote, head.newest);
        self.complete.iter().any(|marked| (marked.log, marked.vote, marked.newest) == found)
    }
}

pub fn erase(disk: &dyn Disk, broker: BrokerId) -> io::Result<()> {
    disk.store_mark(broker, &[0; 8])
}

/// After a failed sync nobody knows what the disk holds, so the mark is erased.
pub fn sync_failed(disk: &dyn Disk, broker: BrokerId, source: io::Error) -> LogError {
    if let Err(error) = erase(disk, broker) {
        tracing::error!(%error, "the mark could not be erased after a failed sync");
    }
    LogError::SyncFailed { dir: disk.location().to_owned(), source }
}
