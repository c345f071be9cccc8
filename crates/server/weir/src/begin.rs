//! `weir found`: begins a cluster in an unused bucket.

use anstream::println;
use anyhow::Result;
use weir_broker::Founded;
use weir_catalog::Founding;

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
    /// Succeed, and found nothing, if the bucket has a cluster that this disk does not know.
    /// For scripts that run before every start, also on a disk that has been replaced
    #[arg(long)]
    if_unused: bool,
}

pub async fn found(FoundArgs { config, brokers, shards, if_unused }: FoundArgs) -> Result<()> {
    let settings = config.settings()?;
    let asked = (brokers, shards.unwrap_or(brokers));
    match weir_broker::found(&settings, asked.0, asked.1).await? {
        Founded::Now(catalog) => {
            let Founding { cluster, brokers, shards, .. } = catalog.founding();
            println!("Founded cluster {cluster}.");
            if (brokers, shards) != asked {
                println!(
                    "An earlier try had claimed the bucket for {brokers} brokers and {shards} shards, and that holds. More of both can be added later."
                );
            }
            println!(
                "Now run `weir broker` on all {brokers} brokers, with this one among their `join`."
            );
        }
        Founded::Before => println!("This disk already belongs to a cluster. Nothing was changed."),
        Founded::Elsewhere(_) if if_unused => {
            weir_broker::note_as_founded(&settings)?;
            println!(
                "The bucket has a cluster, so none was founded. `weir broker` joins that one."
            );
        }
        Founded::Elsewhere(in_use) => return Err(in_use.into()),
    }
    Ok(())
}
