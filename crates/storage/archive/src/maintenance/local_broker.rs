//! What maintenance needs from the broker that it runs in.

use std::sync::Arc;

use async_trait::async_trait;
use weir_bucket::{DownloadedFront, Front};
use weir_catalog::{ArchiveSegmentNumber, Catalog, Command, Outcome, Rejection};
use weir_index::{ObjectTrim, Revised};
use weir_types::{CatalogVersion, Timestamp};

#[async_trait]
pub trait LocalBroker: Send + Sync {
    /// The catalog as this broker has applied it. It may be behind, but holds only what committed.
    fn catalog(&self) -> Arc<Catalog>;

    /// Returns once `catalog()` has a version above `since`.
    async fn changed(&self, since: CatalogVersion);

    /// The catalog as it is now, returned once all of it is in the archive. Whatever it proves, a
    /// restored cluster would prove too (I8).
    async fn archived_catalog(&self) -> Arc<Catalog> {
        loop {
            let wanted = self.catalog();
            if self.gets_archived(&wanted).await {
                return wanted;
            }
        }
    }

    /// Returns once all of that earlier catalog is in the archive. False if a revival may have taken some of it back.
    async fn gets_archived(&self, wanted: &Catalog) -> bool {
        let Some(newest) = wanted.newest_unarchived() else { return true };
        loop {
            let current = self.catalog();
            // A revival raises `through` without archiving what the old log alone had.
            if current.incarnation() != wanted.incarnation() {
                return false;
            }
            if newest <= current.archive_end().through {
                return true;
            }
            self.changed(current.version()).await;
        }
    }

    /// Returns in bounded time, and with an answer only once `catalog()` shows the command.
    /// `None`: its fate is unknown.
    async fn propose(&self, command: Command) -> Option<Result<Outcome, Rejection>>;

    /// Returns once another broker has found this segment in its own bucket, or none is able to look.
    async fn seconded(&self, _: ArchiveSegmentNumber, _through: CatalogVersion) {}

    /// A broker does this on another thread, since all the chores run on one async task.
    async fn open(&self, front: DownloadedFront) -> Front {
        front.open()
    }

    /// Likewise.
    async fn trim(&self, trim: ObjectTrim) -> Revised {
        trim.run()
    }

    /// A time of day that most brokers' clocks have reached. `None` while too few are heard.
    fn wall(&self) -> Option<Timestamp>;

    /// [`Self::wall`] errs toward the past, so as to expire nothing early. This errs the other way.
    fn latest_wall(&self) -> Option<Timestamp> {
        self.wall()
    }

    /// Raises the task's alarm, or with `None` clears it.
    fn alarm(&self, task: &'static str, trouble: Option<String>);
}
