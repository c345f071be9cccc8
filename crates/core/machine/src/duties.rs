//! Whether this broker may serve, lead, append and seal, and why not.
//!
//! The node sums the broker up as a [`Fitness`], which reaches every shard in the view. What stops only
//! one log, such as a full quota or too few voters, is that log's own to know.

use crate::disk_standing::{DiskStanding, Doubt};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// To answer clients at all (P9).
    Serve,
    /// To keep a lead that another broker could take. If none can, this one goes on.
    Lead,
    /// To put clients' records into a log that it leads (P1).
    Append,
    /// To upload, offer a seal or run maintenance (I13).
    Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    Disk(Doubt),
    Retired,
    Stopping,
    /// It could record no seal, and some other broker could.
    AloneLacksCatalog,
    /// It could neither seal nor serve history, and some other broker could.
    AloneLacksBucket,
    /// The other brokers could not read what it put into another bucket.
    BucketUnconfirmed,
    /// This process could never seal what it took.
    BucketMistaken,
    ClusterRestored,
    HeardOfARestore,
    CatalogRevived,
}

/// All that decides what the broker as a whole may do.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Fitness {
    pub disk: DiskStanding,
    pub is_retired: bool,
    pub stopping: Stopping,
    pub catalog: CatalogContact,
    pub bucket: BucketContact,
    /// A later generation has the archive.
    pub is_cluster_restored: bool,
    /// A peer says so, and this broker has yet to look.
    pub has_heard_of_a_restore: bool,
    /// The catalog was revived out of this broker's sight, and so may any shard have been.
    pub is_catalog_revived: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stopping {
    #[default]
    No,
    /// It takes no more leads, and its shards' leaders make their logs short.
    Soon,
    /// It gives up its leads.
    Now,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum CatalogContact {
    #[default]
    Good,
    Leaderless,
    /// For some seconds, as the others' may be too.
    Lost,
    /// And some other broker's is not.
    LostAlone,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct BucketContact {
    pub is_confirmed: bool,
    /// The broker was started with a bucket that is not the cluster's.
    pub is_mistaken: bool,
    /// Its bucket is wrong or long out of reach, and some other broker's is not.
    pub is_lost_alone: bool,
    /// It has not had the bucket since it started, and some other broker has it.
    pub is_yet_to_be_reached: bool,
    /// It has answered none of this broker's looks for nearly as long as makes it out of reach.
    pub is_silent: bool,
}

impl Fitness {
    /// Fails with the first hindrance that holds.
    pub fn may(&self, duty: Duty) -> Result<(), Hindrance> {
        use Doubt::{BehindTheArchive, CatchingUp, Duplicate, LeftBehind, Outgrown};
        use Hindrance::*;

        let hindrances: &[Hindrance] = match duty {
            Duty::Serve => &[
                Disk(CatchingUp),
                Disk(BehindTheArchive),
                Disk(Duplicate),
                Disk(LeftBehind),
                Disk(Outgrown),
                Retired,
            ],
            Duty::Lead => {
                &[Stopping, Disk(Duplicate), Disk(CatchingUp), AloneLacksCatalog, AloneLacksBucket]
            }
            Duty::Append => &[BucketMistaken, ClusterRestored, CatalogRevived, HeardOfARestore],
            Duty::Seal => &[BucketUnconfirmed],
        };
        hindrances.iter().find(|&&it| self.has(it)).map_or(Ok(()), |&it| Err(it))
    }

    pub fn has(&self, hindrance: Hindrance) -> bool {
        match hindrance {
            Hindrance::Disk(doubt) => self.disk.has(doubt),
            Hindrance::Retired => self.is_retired,
            Hindrance::Stopping => self.stopping == Stopping::Now,
            Hindrance::AloneLacksCatalog => self.catalog == CatalogContact::LostAlone,
            Hindrance::AloneLacksBucket => self.bucket.is_lost_alone,
            Hindrance::BucketUnconfirmed => !self.bucket.is_confirmed,
            Hindrance::BucketMistaken => self.bucket.is_mistaken,
            Hindrance::ClusterRestored => self.is_cluster_restored,
            Hindrance::HeardOfARestore => self.has_heard_of_a_restore,
            Hindrance::CatalogRevived => self.is_catalog_revived,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Duty::*;
    use super::*;
    use crate::disk_standing::Evidence;

    fn barred_by(harm: impl FnOnce(&mut Fitness)) -> Vec<Duty> {
        let mut fitness = Fitness::default();
        (fitness.disk, fitness.bucket.is_confirmed) =
            (fitness.disk.after(Evidence::CaughtUp), true);
        harm(&mut fitness);
        [Serve, Lead, Append, Seal].into_iter().filter(|&it| fitness.may(it).is_err()).collect()
    }

    #[test]
    fn an_outage_of_the_bucket_or_of_the_catalog_stops_no_producer() {
        assert_eq!(barred_by(|it| it.bucket.is_confirmed = false), [Seal]);
        assert_eq!(barred_by(|it| it.catalog = CatalogContact::Lost), []);
    }

    #[test]
    fn a_broker_that_alone_is_cut_off_gives_up_only_its_leads() {
        assert_eq!(barred_by(|it| it.catalog = CatalogContact::LostAlone), [Lead]);
        assert_eq!(barred_by(|it| it.bucket.is_lost_alone = true), [Lead]);
    }

    #[test]
    fn a_cluster_that_was_restored_from_can_still_be_read() {
        assert_eq!(barred_by(|it| it.is_cluster_restored = true), [Append]);
    }

    #[test]
    fn a_replaced_disk_or_process_neither_serves_nor_leads() {
        for evidence in [Evidence::Superseded, Evidence::Duplicate(true)] {
            assert_eq!(barred_by(|it| it.disk = it.disk.after(evidence)), [Serve, Lead]);
        }
    }
}
