//! `weir upgrade`: switching on a new build's formats, once every broker runs it.

use anstream::println;
use anyhow::Result;
use weir_broker::Upgrade;

use crate::admin_client::AdminArgs;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Switch on the new version's formats. After this no broker can be rolled back
    #[command(after_help = "Example:\n  weir upgrade finish --admin http://127.0.0.1:9142")]
    Finish(FinishArgs),
}

#[derive(clap::Args)]
pub struct FinishArgs {
    #[command(flatten)]
    admin: AdminArgs,
    #[arg(long)]
    json: bool,
}

pub async fn run(Command::Finish(args): Command) -> Result<()> {
    let (admin, _) = args.admin.reach().await?;
    let status = admin.current_status().await?;
    let from = status.cluster_version;
    // The brokers' builds decide, not this command's: it may be run from any machine.
    let to = status.brokers.iter().map(|broker| broker.knows_version).fold(from, Ord::max);
    admin.upgrade(&Upgrade { to }).await?;
    if args.json {
        println!("{}", serde_json::json!({ "from": from, "to": to }));
    } else if to == from {
        println!("The cluster is at version {to}, the newest that its brokers know.");
    } else {
        println!("The cluster has gone from version {from} to {to}. It cannot be rolled back.");
    }
    Ok(())
}
