//! Why an object that a read did not find is not in the bucket.
//!
//! A read goes by the catalog that it began with, and deletion may overtake it. Invariant: an object
//! is called missing only if a catalog that was current after the read had failed still needs it, and
//! the archive is still that catalog's.

use std::fmt;

use weir_bucket::{Bucket, is_needed};
use weir_catalog::{ArchiveError, Command};
use weir_index::{ObjectKey, ReadFailure};

use super::standing::check_standing;
use super::{LocalBroker, Maintenance, Trouble};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// Its records have been released, so nothing is wrong.
    Deleted,
    /// This one is needed: the object itself, or an index object on the way to it.
    Missing(ObjectKey),
    /// The catalog or the bucket did not answer, or the archive is not this catalog's.
    Unexplained(ObjectKey),
}

impl Absence {
    /// Call it after the read has failed.
    pub async fn of(key: ObjectKey, bucket: &dyn Bucket, broker: &dyn LocalBroker) -> Self {
        match Self::by_the_catalog(key, bucket, broker).await {
            // A restore deletes by a catalog of its own, and this one may have yet to hear of it.
            Self::Missing(key) if check_standing(bucket, broker).await.is_err() => {
                Self::Unexplained(key)
            }
            absence => absence,
        }
    }

    async fn by_the_catalog(
        mut key: ObjectKey,
        bucket: &dyn Bucket,
        broker: &dyn LocalBroker,
    ) -> Self {
        loop {
            let is_answered = broker.propose(Command::BARRIER).await.is_some();
            let catalog = broker.catalog();
            // The cluster that has taken the bucket over deletes by a catalog of its own.
            let is_current = is_answered && catalog.fenced_by().is_none();
            if let Some(name) = key.prefix_name() {
                return match catalog.may_need_prefix(name) {
                    false => Self::Deleted,
                    true if is_current => Self::Missing(key),
                    true => Self::Unexplained(key),
                };
            }
            let starts = |partition| catalog.uncompacted_start(partition);
            match is_needed(bucket, catalog.history(), &starts, &key).await {
                // Log starts never fall, so even an old catalog proves this.
                Ok(false) if key.range.to <= catalog.recorded_end(key.range.shard) => {
                    return Self::Deleted;
                }
                Ok(true) if is_current => return Self::Missing(key),
                // It is of a higher level, so this ends.
                Err(ReadFailure::Missing(index)) if is_current => key = index,
                Ok(_) | Err(_) => return Self::Unexplained(key),
            }
        }
    }
}

impl fmt::Display for Absence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Deleted => f.write_str("its records have been deleted"),
            Self::Missing(key) => ReadFailure::Missing(key).fmt(f),
            Self::Unexplained(key) => f.write_str(&ReadFailure::Missing(key).unconfirmed()),
        }
    }
}

impl Maintenance<'_> {
    /// A task that deletion has overtaken is in no trouble: its next turn has a newer catalog.
    pub(super) async fn explain(&self, result: Result<(), Trouble>) -> Result<(), Trouble> {
        let Err(trouble) = result else { return Ok(()) };
        if let Some(ArchiveError::Overtaken { .. } | ArchiveError::Missing { .. }) =
            trouble.downcast_ref()
        {
            return self.unless_deposed(trouble).await;
        }
        let Some(&ReadFailure::Missing(key)) = trouble.downcast_ref() else { return Err(trouble) };
        match Absence::of(key, self.bucket, self.broker).await {
            Absence::Deleted => Ok(()),
            absence => Err(absence.to_string().into()),
        }
    }
}
