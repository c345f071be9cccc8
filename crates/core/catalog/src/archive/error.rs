//! Why the archive cannot be read, or may not be written.

use std::time::Duration;

use weir_index::BucketError;
use weir_types::format::Undecodable;
use weir_types::{BrokerId, ClusterId, ClusterVersion, Generation};

use crate::ArchiveSegmentNumber;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error("the bucket holds no archive; check the bucket's name and prefix")]
    Empty,
    #[error(
        "the bucket is in use ({key}); give a new cluster another prefix, or start the old one's \
         brokers, and restore from it only if all their disks are lost"
    )]
    InUse { key: String },
    #[error("the bucket belongs to cluster {found}; give this cluster its own bucket or prefix")]
    Foreign { found: ClusterId },
    #[error(
        "{key} is of cluster {found}, but the archive is of cluster {owner}; move that object out \
         of the prefix"
    )]
    Stray { key: String, found: ClusterId, owner: ClusterId },
    #[error(
        "the bucket lacks this cluster's archive/slots/{:020}; if it is an old copy, correct the \
         bucket's name, prefix and endpoint, and if not, put that object back",
        lacks.0
    )]
    OldCopy { lacks: ArchiveSegmentNumber },
    #[error("{}", crate::Rejection::Fenced { by: *by })]
    Fenced { by: Generation },
    #[error(
        "a restore is taking over this cluster's bucket, so nothing is sealed; if the restore was \
         given up, delete the keys under archive/notices/"
    )]
    GivingWay,
    #[error(
        "no other broker finds what this one has put into the archive, so nothing is sealed; see \
         that every broker's bucket.endpoint leads to the same store"
    )]
    Unseconded,
    #[error(
        "the bucket's cluster is still running (broker {broker} answered), and a restore would end \
         it for good, with all that it has not sealed; mend that cluster, or see how much that is \
         with --dry-run and then add --accept-data-loss"
    )]
    StillRunning { broker: BrokerId },
    #[error(
        "the bucket's cluster is at version {0}, and this build of Weir knows only up to {newest}; \
         use a newer one",
        newest = ClusterVersion::NEWEST
    )]
    TooNew(ClusterVersion),
    #[error("cannot use the catalog's snapshot in the bucket: {0}")]
    TooOld(weir_types::TooOld),
    #[error(
        "the bucket's cluster is or lately was running (broker {broker} was, {} s ago), and a \
         restore would end it for good, with all that it has not sealed; if any of its disks is \
         left, start that broker instead, and if none is, add --accept-data-loss (--dry-run shows \
         what would come back)",
        ago.as_secs()
    )]
    LatelyRunning { broker: BrokerId, ago: Duration },
    #[error(
        "the archive has grown since this restore began, so the bucket's cluster or another restore \
         is running, and nothing was restored; find out which before you try again"
    )]
    GrewMeanwhile,
    #[error(
        "{key} came or went while this restore read the bucket, so nothing was restored; stop the \
         replication to it, and any broker that uses it"
    )]
    CopyChanged { key: String },
    #[error(
        "a restore from a copy claimed slot {segment} of the archive, and the bucket lacks the \
         snapshot that it wrote next; put that back, or run `weir restore --era N` again"
    )]
    UnfinishedRestore { segment: ArchiveSegmentNumber },
    #[error(
        "this cluster has already had era {0} or a later one; give one above every era in your own \
         records, since a copy of the bucket may not show the last"
    )]
    EraTaken(crate::Era),
    #[error("the cluster ran in another bucket or prefix, so this is a copy")]
    IsACopy,
    #[error(transparent)]
    Rejected(#[from] crate::Rejection),
    #[error("{key} is missing from the bucket; put it back from a copy or an older version")]
    Missing { key: String },
    #[error("{key} fails its checksum; put it back from a copy or an older version")]
    Corrupt { key: String },
    #[error("{key} cannot be read: {why}")]
    Unreadable { key: String, why: Undecodable },
    #[error(
        "the archive has gone on past slot {segment} without this catalog; if that lasts, its \
         voters' disks are old copies: put the newer ones back, or else stop a majority of the \
         voters and see `weir revive --catalog --dry-run`"
    )]
    Overtaken { segment: ArchiveSegmentNumber },
    #[error("the catalog was revived on other brokers; connect these to them, and they follow it")]
    Superseded,
    #[error(
        "the catalog is still being archived, so a majority of its voters is running somewhere; \
         connect them to the other brokers, or stop them"
    )]
    CatalogIsAlive,
    #[error(
        "the archive ends at slot {at}, which this catalog is past; check the bucket's name and \
         prefix, and that it is no old copy"
    )]
    EndsEarly { at: ArchiveSegmentNumber },
    #[error("slot {segment} of the archive does not follow from the ones before it: {why}")]
    Inconsistent { segment: ArchiveSegmentNumber, why: String },
}

/// A field that this build does not know would be passed over in silence.
pub fn check_is_known(version: ClusterVersion) -> Result<(), ArchiveError> {
    if version > ClusterVersion::NEWEST { Err(ArchiveError::TooNew(version)) } else { Ok(()) }
}
