//! Folds the index's newest roots into index objects, so that the catalog stays small.
//!
//! A fold that is not recorded, because its inputs changed or its leader did, leaves an orphan.

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use weir_index::{Attempt, fold};
use weir_types::ShardId;

use super::{Keeper, Trouble};
use crate::Command;

pub(super) async fn run(keeper: &Keeper<'_>) {
    // The clock is mixed in so that even a seed that is used twice names different objects.
    let attempts = StdRng::seed_from_u64(keeper.config.seed ^ keeper.seat.wall().0 as u64);
    let mut folder = Folder { keeper, attempts, was_refused: false };
    loop {
        let result = folder.fold_all().await;
        keeper.rest("fold", result, keeper.config.chore_interval).await;
    }
}

struct Folder<'a> {
    keeper: &'a Keeper<'a>,
    attempts: StdRng,
    was_refused: bool,
}

impl Folder<'_> {
    async fn fold_all(&mut self) -> Result<(), Trouble> {
        // A keeper that is cut off sees the same fold due for ever, and would upload it every turn.
        if self.was_refused {
            self.keeper.check_standing().await?;
            self.was_refused = false;
        }
        let shards: Vec<_> = self.keeper.seat.catalog().history().shards().collect();
        let mut result = Ok(());
        for shard in shards {
            result = result.and(self.fold_shard(shard).await);
        }
        result
    }

    async fn fold_shard(&mut self, shard: ShardId) -> Result<(), Trouble> {
        let Keeper { bucket, seat, config, .. } = self.keeper;
        loop {
            let (catalog, attempt) = (seat.catalog(), Attempt(self.attempts.next_u64()));
            let (history, generation) = (catalog.history(), catalog.generation());
            let due = fold(*bucket, history, shard, config.fanout, generation, attempt).await?;
            let Some(due) = due else { return Ok(()) };
            if !matches!(seat.propose(Command::Fold(due)).await, Some(Ok(_))) {
                self.was_refused = true;
                return Ok(());
            }
        }
    }
}
