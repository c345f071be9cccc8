//! `weir found` and `weir restore`: the two ways in which a cluster begins.

use std::time::{Duration, UNIX_EPOCH};

use anstream::println;
use anyhow::Result;
use indicatif::ProgressBar;
use serde_json::json;
use weir_broker::{IfRunning, Settings};
use weir_catalog::{Catalog, ROLL_CALL_LASTS, rehearse_restore};
use weir_records::{ShardId, Timestamp};
use weir_tier::S3Bucket;

use crate::config::ConfigArgs;

/// The end of the year 9999.
const LAST_PRINTABLE_MS: i64 = 253_402_300_799_999;

#[derive(clap::Args)]
pub struct FoundArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// The cluster serves once this many brokers have started
    #[arg(long, default_value_t = 3)]
    brokers: u16,
    /// [default: one for each broker]
    #[arg(long)]
    shards: Option<u16>,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// The cluster serves once this many brokers have started
    #[arg(long, default_value_t = 3)]
    brokers: u16,
    /// Only say what would come back. It writes nothing, to the bucket or to the disk
    #[arg(long)]
    dry_run: bool,
    /// Restore even if the bucket's cluster is running. That ends it, and loses what it has not sealed
    #[arg(long)]
    accept_data_loss: bool,
    #[arg(long)]
    json: bool,
}

pub async fn found(FoundArgs { config, brokers, shards }: FoundArgs) -> Result<()> {
    let settings = config.settings()?;
    let catalog = weir_broker::found(&settings, brokers, shards.unwrap_or(brokers)).await?;
    println!("Founded cluster {}.", catalog.cluster());
    println!("Now run `weir broker` on all {brokers} brokers, with this one among their `join`.");
    Ok(())
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    let RestoreArgs { config, brokers, dry_run, accept_data_loss, json } = args;
    let settings = config.settings()?;
    let catalog = if dry_run {
        let _progress = spinner("reading the archive".into());
        rehearse_restore(&S3Bucket::new(&settings.bucket)?, brokers).await?
    } else {
        restore_with_progress(&settings, brokers, accept_data_loss).await?
    };

    let (cluster, generation, topics) =
        (catalog.cluster(), catalog.generation(), catalog.topics().count());
    if json {
        let shard = |(id, until): (ShardId, Option<Timestamp>)| json!({"id": id, "complete_until": until.map(in_utc), "complete_until_ms": until});
        let shards = Vec::from_iter(catalog.recorded_until().map(shard));
        let report = json!({
            "cluster": cluster, "generation": generation, "topics": topics, "shards": shards,
            "dry_run": dry_run,
        });
        println!("{report}");
        return Ok(());
    }
    let verb = if dry_run { "Would restore" } else { "Restored" };
    println!("{verb} cluster {cluster} as generation {generation}, with {topics} topics.");
    print_shards(&catalog);
    if dry_run {
        println!("Nothing was changed, and no broker was asked whether that cluster is running.");
    } else {
        println!("If any old broker still has its disk, keep that: it holds the later records.");
        println!("Run `weir broker` on all {brokers} brokers, and `weir resume` to allow writes.");
    }
    Ok(())
}

/// Unless it may end a running cluster, it first makes sure that there is none.
pub async fn restore_with_progress(
    settings: &Settings,
    brokers: u16,
    may_end_a_cluster: bool,
) -> Result<Catalog> {
    let seconds = ROLL_CALL_LASTS.as_secs();
    let (if_running, doing) = match may_end_a_cluster {
        true => (IfRunning::EndIt, "reading the archive".into()),
        false => (
            IfRunning::Refuse,
            format!("giving old brokers {seconds} s to answer, then reading the archive"),
        ),
    };
    let _progress = spinner(doing);
    weir_broker::restore(settings, brokers, if_running).await
}

/// What producers need to know in order to send again.
pub fn print_shards(catalog: &Catalog) {
    for (shard, until) in catalog.recorded_until() {
        match until.map(in_utc) {
            Some(until) => println!("  shard {shard} has all that it acknowledged until {until}"),
            None => println!("  shard {shard} has no timed seal, and may lack any record"),
        }
    }
    println!("Later records may be lost. Send them again from the earliest of those times.");
}

fn in_utc(time: Timestamp) -> String {
    let since_1970 = Duration::from_millis(time.0.clamp(0, LAST_PRINTABLE_MS) as u64);
    humantime::format_rfc3339_millis(UNIX_EPOCH + since_1970).to_string()
}

/// It goes when it is dropped.
fn spinner(message: String) -> ProgressBar {
    let progress = ProgressBar::new_spinner().with_message(message);
    progress.enable_steady_tick(Duration::from_millis(100));
    progress
}
