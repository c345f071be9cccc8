//! `weir grow`: a single broker becomes the first of three or more.

use anstream::println;
use anyhow::Result;

use crate::config::ConfigArgs;
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArgs,
    /// How many brokers the cluster is to have. More can join later
    #[arg(long, default_value_t = 3)]
    brokers: u16,
    #[arg(long)]
    json: bool,
}

pub async fn run(Args { config, brokers, json }: Args) -> Result<()> {
    let settings = config.settings()?;
    let growing = weir_broker::grow(&settings, brokers);
    let catalog = Progress::during("reading the log and the archive", growing).await??;
    let (cluster, generation) = (catalog.cluster(), catalog.generation());
    if json {
        println!("{}", serde_json::json!({ "cluster": cluster, "generation": generation }));
    } else {
        println!("Cluster {cluster} goes on as generation {generation}, with all that it had.");
        println!("Keep this broker's disk: it holds the records that are not sealed yet.");
        println!(
            "Now run `weir broker` on all {brokers} brokers, with this one among their `join`."
        );
    }
    Ok(())
}
