//! `weir found` and `weir restore`: the two ways in which a cluster begins.

use std::time::Duration;

use anstream::println;
use anyhow::Result;
use indicatif::ProgressBar;
use serde_json::json;

use crate::config::ConfigArgs;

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

pub async fn restore(RestoreArgs { config, brokers, json }: RestoreArgs) -> Result<()> {
    let progress = ProgressBar::new_spinner().with_message("reading the archive");
    progress.enable_steady_tick(Duration::from_millis(100));
    let catalog = weir_broker::restore(&config.settings()?, brokers).await?;
    progress.finish_and_clear();

    let (cluster, generation, topics) =
        (catalog.cluster(), catalog.generation(), catalog.topics().count());
    if json {
        println!("{}", json!({"cluster": cluster, "generation": generation, "topics": topics}));
    } else {
        println!("Restored cluster {cluster} as generation {generation}, with {topics} topics.");
        println!(
            "Stop every broker of the old generation: they can still acknowledge, but not seal."
        );
        println!(
            "Then run `weir broker` on all {brokers} brokers, and `weir resume` to allow writes."
        );
    }
    Ok(())
}
