//! Why the archive cannot be read, or may not be written.

use weir_records::encoding::Undecodable;
use weir_records::{ClusterId, Generation};
use weir_tier::BucketError;

use super::SlotNumber;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error("the bucket holds no archive; check the bucket's name and prefix")]
    Empty,
    #[error("the bucket is in use ({key}); restore from it, or give a new cluster another prefix")]
    InUse { key: String },
    #[error("the bucket belongs to cluster {found}; give this cluster its own bucket or prefix")]
    Foreign { found: ClusterId },
    #[error("generation {by} was restored from this cluster's bucket; stop this cluster's brokers")]
    Fenced { by: Generation },
    #[error(
        "a restore is taking over this cluster's bucket; stop this cluster's brokers, or delete \
         the keys under archive/notices/ if the restore was given up"
    )]
    GivingWay,
    #[error("{key} is missing from the bucket; put it back from a copy or an older version")]
    Missing { key: String },
    #[error("{key} fails its checksum; put it back from a copy or an older version")]
    Corrupt { key: String },
    #[error("{key} cannot be read: {why}")]
    Unreadable { key: String, why: Undecodable },
    #[error(
        "the archive has gone on past slot {slot} without this catalog; if that lasts, its \
         voters' disks are old copies: put the newer ones back, or else stop a majority of the \
         voters and see `weir revive --catalog --dry-run`"
    )]
    Overtaken { slot: SlotNumber },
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
    EndsEarly { at: SlotNumber },
    #[error("slot {slot} of the archive does not follow from the ones before it: {why}")]
    Inconsistent { slot: SlotNumber, why: String },
}
