//! Lends the archive's catalog to a broker that has logs and no catalog, while one is being revived.
//!
//! Its checkpoint may be damaged, or it may have dropped its log for a revival whose survivor was then
//! lost. With the archive's it can compare its bucket with the others', and be the survivor.
//!
//! Invariant: a borrowed catalog is of the disk's own cluster and generation, and so holds only what
//! was committed. It is never stored, no entry is applied to it, and it lets no client be served.

use std::sync::Arc;

use weir_catalog::{ArchiveError, Catalog};
use weir_log::Lineage;
use weir_machine::interface::job::BucketJob;
use weir_machine::interface::shard_status::ReplicaStatus;
use weir_machine::output::Output;
use weir_machine::revival_plan::TRY_AGAIN_AFTER;
use weir_types::{LogId, Moment};

use super::{CatalogCopy, lineage_of};
use crate::peer_table::PeerTable;

#[derive(Default)]
pub(crate) struct Borrowing {
    /// `NEVER` while the archive is being read.
    read_at: Moment,
    pub failure: Option<String>,
    pub is_borrowed: bool,
}

impl CatalogCopy {
    pub fn borrow_if_needed(&mut self, now: Moment, peer_table: &PeerTable, out: &mut Output) {
        if self.needs_a_loan(peer_table) && now >= self.borrowing.read_at {
            self.borrowing.read_at = Moment::NEVER;
            out.transfer(BucketJob::ReadArchivedCatalog);
        }
    }

    pub fn borrow<'a>(
        &mut self,
        now: Moment,
        archived: Result<Box<Catalog>, ArchiveError>,
        own: Lineage,
        mut logs: impl Iterator<Item = &'a ReplicaStatus>,
        peer_table: &PeerTable,
    ) {
        self.borrowing.read_at = now + TRY_AGAIN_AFTER;
        match archived {
            _ if !self.needs_a_loan(peer_table) => {}
            Err(error) => self.borrowing.failure = Some(error.to_string()),
            // The shards would drop their logs by it.
            Ok(other) if lineage_of(&other) != Some(own) => {
                let why =
                    "its bucket's archive is of another cluster, or of another generation of it";
                self.borrowing.failure = Some(why.into());
            }
            // A survivor's own catalog would have shown that. Only the shards' logs are left to.
            Ok(old) if logs.any(|it| knows_more_than(it, &old)) => {
                let why =
                    "its bucket is an old copy, which lacks what this disk knows to be archived";
                self.borrowing.failure = Some(why.into());
            }
            Ok(catalog) => {
                tracing::warn!("this disk has no catalog, so the archive's stands in for it");
                (self.catalog, self.has_news) = (Arc::from(catalog), true);
                self.borrowing = Borrowing { is_borrowed: true, ..Borrowing::default() };
            }
        }
    }

    fn needs_a_loan(&self, peer_table: &PeerTable) -> bool {
        lineage_of(&self.catalog).is_none()
            && !self.decoding.is_under_way()
            && peer_table.is_anybody_reviving(LogId::Catalog)
            && peer_table.leader(LogId::Catalog).is_none()
    }
}

fn knows_more_than(replica: &ReplicaStatus, archived: &Catalog) -> bool {
    let LogId::Shard(id, incarnation) = replica.log else { unreachable!("it is a shard's") };
    let (sealed, topic) = replica.archived;
    sealed > archived.recorded_end(id)
        || topic >= Some(archived.next_topic_id())
        || archived.shards().get(&id).is_some_and(|it| incarnation > it.incarnation)
}
