//! The mark: the name of the last durable write, kept off the disk (I12).
//!
//! Invariant: nothing is acknowledged until the mark names the write that holds it. So a disk whose
//! newest write is that one, or the one after it, holds all that was acknowledged. No old copy of
//! the disk does, nor one that went another way from an old copy.
//!
//! A mark stays behind when its disk moves to another machine. So one that is older than the disk,
//! or another disk's, says nothing about it.
//!
//! An old copy that is started by mistake takes the mark over. It hands on what that said of the logs
//! that it lacks, so the right disk still agrees with the mark when it is put back.
//!
//! From a clean stop on, the mark proves nothing by itself, and names the stop's proof instead. Only
//! one copy of the disk can claim that, whether or not it has the stop's last write.
//! The mark names the claimant, so a process that ends meanwhile leaves its claim to the next.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use weir_log::CleanStop;
use weir_types::{BrokerId, ClusterVersion, LogId};

use crate::format::envelope;
use crate::format::identity::DiskIdentity;
use crate::format::manifest::{Manifest, ReplicaMetadata, WriteName};
use crate::format::mark::{Mark, Marked};
use crate::{Disk, LogError};

/// A signal could tear a mark that is larger than one page.
const PAGE: usize = 4096;

/// Makes the mark name this write, whose manifest was written as `encoded`.
pub fn advance(
    disk: &dyn Disk,
    identity: &DiskIdentity,
    write: WriteName,
    manifest: &Manifest,
    encoded: Bytes,
    stop: Option<CleanStop>,
) -> Result<(), LogError> {
    let mark = of_write(identity, write, manifest, encoded, stop);
    store(disk, identity.broker, manifest.cluster_version, mark, stop)
}

pub fn of_write(
    identity: &DiskIdentity,
    write: WriteName,
    manifest: &Manifest,
    encoded: Bytes,
    stop: Option<CleanStop>,
) -> Mark {
    let marked = |(&log, metadata): (&LogId, &ReplicaMetadata)| {
        let ReplicaMetadata { proven, vote, own_disk, .. } = *metadata;
        metadata.complete.then(|| Marked {
            log,
            proven,
            vote,
            last: metadata.last(),
            since: own_disk.since,
            is_handed_on: false,
            is_stopped: stop.is_some() && metadata.clean_stop == stop,
        })
    };
    let complete = manifest
        .replicas
        .iter()
        .filter_map(marked)
        .chain(manifest.lacked.values().copied())
        .collect();
    let is_claiming = manifest.cluster_version >= ClusterVersion::SIXTH
        && manifest.replicas.values().any(|it| it.clean_stop.is_some());
    let claimant = manifest.claimant.filter(|_| is_claiming);
    Mark { disk: identity.secret, write, complete, manifest: encoded, clean_stop: None, claimant }
}

/// Has the mark give way to the proof of a clean stop. That takes no write to the disk, which may
/// be slow. So a stop that is given up leaves the one or the other.
pub fn give_way(
    disk: &dyn Disk,
    broker: BrokerId,
    version: ClusterVersion,
    stop: CleanStop,
) -> Result<(), LogError> {
    Mark::load(disk, broker)?.map_or(Ok(()), |mark| store(disk, broker, version, mark, Some(stop)))
}

fn store(
    disk: &dyn Disk,
    broker: BrokerId,
    version: ClusterVersion,
    mut mark: Mark,
    stop: Option<CleanStop>,
) -> Result<(), LogError> {
    (mark.clean_stop, mark.claimant) = (stop, mark.claimant.filter(|_| stop.is_none()));
    for marked in mark.complete.iter_mut().filter(|_| stop.is_some()) {
        marked.is_stopped |= std::mem::take(&mut marked.proven);
    }
    let wrap = |mark: &Mark| envelope::wrap(version, mark);
    let whole = (mark.manifest.len() < PAGE).then(|| wrap(&mark)).filter(|it| it.len() <= PAGE);
    let bytes = whole.unwrap_or_else(|| {
        mark.manifest.clear();
        wrap(&mark)
    });
    disk.store_mark(broker, &bytes).map_err(|source| LogError::Io {
        action: "store the mark of the log",
        dir: disk.location().to_owned(),
        source,
    })
}

impl Mark {
    pub fn manifest(&self) -> Option<Manifest> {
        Manifest::decode(&self.manifest).ok()
    }

    pub fn load(disk: &dyn Disk, broker: BrokerId) -> Result<Option<Self>, LogError> {
        let failed = |source| LogError::io("read the mark of the log", disk.location(), source);
        envelope::intact(disk, envelope::unwrap(&disk.load_mark(broker).map_err(failed)?))
    }

    /// Whether it says anything about a disk whose newest write is this one.
    pub fn bears_on(
        &self,
        identity: &DiskIdentity,
        newest: WriteName,
        manifest: &Manifest,
    ) -> bool {
        // The writes of a disk that was rolled back are numbered anew, but its rejoins are not.
        let has_rejoined_since = |marked: &Marked| {
            manifest
                .replicas
                .get(&marked.log)
                .is_some_and(|metadata| metadata.own_disk.since > marked.since)
        };
        let is_older =
            self.write.number < newest.number || self.complete.iter().any(has_rejoined_since);
        self.disk == identity.secret && (self.write == manifest.previous || !is_older)
    }

    pub fn proves(&self, log: LogId) -> bool {
        self.complete.iter().any(|marked| marked.log == log && marked.proven)
    }

    pub fn has_stopped(&self, log: LogId) -> bool {
        self.complete.iter().any(|marked| marked.log == log && marked.is_stopped)
    }

    /// On a disk that is behind the mark: did the writes that it lacks leave this replica alone?
    pub fn agrees_with(&self, log: LogId, metadata: &ReplicaMetadata) -> bool {
        let (vote, last) = (metadata.vote, metadata.last());
        self.complete.iter().filter(|marked| marked.log == log).any(|marked| {
            match marked.is_handed_on {
                false => (vote, last) == (marked.vote, marked.last),
                // A crash can have left the right disk one write ahead of the earlier mark.
                true => vote.term >= marked.vote.term && last >= marked.last,
            }
        })
    }

    /// What it says of the replicas that are not complete on this disk. That proves none of them.
    pub fn lacked_by(&self, manifest: &Manifest) -> BTreeMap<LogId, Marked> {
        let is_lacked = |it: &&Marked| !manifest.is_complete(it.log);
        let lacked = self.complete.iter().filter(is_lacked);
        lacked
            .map(|it| {
                (it.log, Marked { proven: false, is_stopped: false, is_handed_on: true, ..*it })
            })
            .collect()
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
