//! Folds the index's newest roots into index objects, so that the catalog stays small.
//!
//! A fold that is not recorded, because its inputs changed or its leader did, leaves an orphan.

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use weir_records::ShardId;
use weir_tier::{Attempt, fold};

use super::{Keeper, Trouble};
use crate::Command;

pub(super) async fn run(keeper: &Keeper<'_>) {
    // The clock is mixed in so that even a seed that is used twice names different objects.
    let mut attempts = StdRng::seed_from_u64(keeper.config.seed ^ keeper.seat.wall().0 as u64);
    loop {
        let shards: Vec<_> = keeper.seat.catalog().history().shards().collect();
        let mut result = Ok(());
        for shard in shards {
            result = result.and(fold_shard(keeper, shard, &mut attempts).await);
        }
        keeper.rest("fold", result, keeper.config.chore_interval).await;
    }
}

async fn fold_shard(
    keeper: &Keeper<'_>,
    shard: ShardId,
    attempts: &mut StdRng,
) -> Result<(), Trouble> {
    loop {
        let (catalog, fanout) = (keeper.seat.catalog(), keeper.config.fanout);
        let (generation, attempt) = (catalog.generation(), Attempt(attempts.next_u64()));
        let due =
            fold(keeper.bucket, catalog.history(), shard, fanout, generation, attempt).await?;
        let Some(due) = due else { return Ok(()) };
        if !matches!(keeper.seat.propose(Command::Fold(due)).await, Some(Ok(_))) {
            return Ok(());
        }
    }
}
