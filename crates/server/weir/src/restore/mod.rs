//! `weir restore`: begins a cluster from its own bucket, or from a copy of that.
//!
//! Invariant: a restore guesses nothing. Where the bucket cannot decide, it refuses before it has written
//! anything, and prints the command by which the operator decides.

mod copy;
mod flags;
mod old_cluster;
mod original;
mod report;
mod resend;

use anyhow::Result;
use weir_archive::Arrived;
use weir_bucket::S3Bucket;
use weir_catalog::{Catalog, Era};
use weir_types::Timestamp;

pub use flags::Args;
use old_cluster::OldCluster;
pub use original::restore_with_progress;
use report::Report;
pub use resend::print_shards;

/// What a restore has done, or a dry run would do.
struct Restored {
    catalog: Catalog,
    old: OldCluster,
    /// Only for a copy.
    arrived: Option<Arrived>,
    /// Each with its last seal.
    eras_given_up: Vec<(Era, Option<Timestamp>)>,
}

pub async fn run(args: Args) -> Result<()> {
    let settings = args.config.settings()?;
    weir_catalog::check_broker_count(args.brokers).map_err(anyhow::Error::msg)?;
    if !args.dry_run {
        settings.check()?;
    }
    let bucket = S3Bucket::new(&settings.bucket)?;
    let restored = match args.is_for_a_copy() {
        true => copy::restore(&args, &settings, &bucket).await?,
        false => original::restore(&args, &settings, &bucket).await?,
    };
    Report::new(&args, &settings, &restored, &bucket).await.print();
    Ok(())
}
