//! Folds the index's newest roots into index objects, so that the catalog stays small.
//!
//! A fold that is not recorded, because its inputs changed or its leader did, leaves an orphan.

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use weir_bucket::{fold, retry};
use weir_catalog::{Catalog, Command};
use weir_index::{Attempt, Kind, ObjectKey, RootName};
use weir_types::ShardId;

use super::{Maintenance, Trouble};
use crate::check_holds_archive;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // The clock is mixed in so that even a seed that is used twice names different objects.
    let attempts = StdRng::seed_from_u64(
        maintenance.config.seed ^ maintenance.broker.wall().unwrap_or_default().0 as u64,
    );
    let mut folder = Folder { maintenance, attempts, was_refused: false };
    loop {
        let result = folder.fold_all().await;
        maintenance.rest("fold", result, maintenance.config.chore_interval).await;
    }
}

struct Folder<'a> {
    maintenance: &'a Maintenance<'a>,
    attempts: StdRng,
    was_refused: bool,
}

impl Folder<'_> {
    async fn fold_all(&mut self) -> Result<(), Trouble> {
        // A leader that is cut off sees the same fold due for ever, and would upload it every turn.
        if self.was_refused {
            self.maintenance.check_standing().await?;
            self.was_refused = false;
        }
        let shards: Vec<_> = self.maintenance.broker.catalog().history().shards().collect();
        let mut result = Ok(());
        for shard in shards {
            result = result.and(self.fold_shard(shard).await);
        }
        result
    }

    /// The endpoint may have led to an empty store for a moment. If it still does, the archive is
    /// missing, and if it no longer does, the object is.
    async fn find(&self, catalog: &Catalog, name: RootName) -> Result<(), Trouble> {
        let (bucket, RootName { range, level, attempt }) = (self.maintenance.bucket, name);
        check_holds_archive(bucket, catalog).await?;
        let key = ObjectKey::new(range, attempt, Kind::Index(level)).to_string();
        retry(|| bucket.get(&key, Some(0..1))).await?;
        Ok(())
    }

    async fn fold_shard(&mut self, shard: ShardId) -> Result<(), Trouble> {
        let Maintenance { bucket, broker, config, .. } = self.maintenance;
        loop {
            let _turn = self.maintenance.replacing_roots.lock().await;
            let (catalog, attempt) = (broker.catalog(), Attempt(self.attempts.next_u64()));
            let (history, generation) = (catalog.history(), catalog.generation());
            let due = fold(*bucket, history, shard, config.fanout, generation, attempt).await?;
            let Some(due) = due else { return Ok(()) };
            self.find(&catalog, due.root().name).await?;
            if !matches!(broker.propose(Command::Fold(due)).await, Some(Ok(_))) {
                self.was_refused = true;
                return Ok(());
            }
        }
    }
}
