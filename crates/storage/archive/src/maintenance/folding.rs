//! Folds the index's newest roots into index objects, so that the catalog stays small.
//!
//! A fold that is not recorded, because its inputs changed or its leader did, leaves an orphan.

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use weir_bucket::fold;
use weir_catalog::{Command, Rejection};
use weir_index::{Attempt, Fanout, Kind, ObjectKey, RootName};
use weir_types::ShardId;

use super::{Maintenance, Trouble};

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
        let mut shards: Vec<_> = self.maintenance.broker.catalog().history().shards().collect();
        let mut result = Ok(());
        while !shards.is_empty() {
            result = result.and(self.fold_each_once(&mut shards).await);
        }
        result
    }

    /// Keeps the shards that may have more to fold. They share one wait for the archive.
    async fn fold_each_once(&mut self, shards: &mut Vec<ShardId>) -> Result<(), Trouble> {
        let Maintenance { bucket, broker, config, .. } = self.maintenance;
        let _turn = self.maintenance.replacing_roots.lock().await;
        let (mut folds, mut result) = (Vec::new(), Ok(()));
        for shard in std::mem::take(shards) {
            let (catalog, attempt) = (broker.catalog(), Attempt(self.attempts.next_u64()));
            let (history, generation) = (catalog.history(), catalog.generation());
            let fanout = Fanout { roots: config.fanout, rows: config.rows_in_a_level };
            let version = catalog.cluster_version();
            match fold(*bucket, history, shard, fanout, version, generation, attempt).await {
                Ok(due) => folds.extend(due),
                Err(error) => result = result.and(Err(error.into())),
            }
        }
        let uploaded = folds.iter().map(|it| it.root().name);
        let key = |it: RootName| ObjectKey::new(it.range, it.attempt, Kind::Index(it.level));
        if !self.maintenance.find(uploaded.map(key).collect()).await? {
            self.was_refused = true;
            return result;
        }
        for due in folds {
            let shard = due.root().name.range.shard;
            match broker.propose(Command::Fold(due)).await {
                Some(Ok(_)) => shards.push(shard),
                Some(Err(why @ Rejection::BacklogFull)) => {
                    self.was_refused = true;
                    result = result
                        .and(
                            Err(format!("the index of shard {shard} is not folded: {why}").into()),
                        );
                }
                _ => self.was_refused = true,
            }
        }
        result
    }
}
