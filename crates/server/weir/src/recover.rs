//! `weir resume` and `vouch`: decisions after a disaster that Weir will not make itself.

use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use weir_broker::{Status, Vouch};
use weir_types::{BrokerId, LogId, ShardId};

use crate::admin_client::{Admin, AdminArgs, has_not_caught_up};
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct VouchArgs {
    #[command(flatten)]
    admin: AdminArgs,
    /// The broker whose disk has not been replaced or rolled back [default: the one at --admin]
    #[arg(long, required_unless_present = "admin")]
    broker: Option<u16>,
    /// Vouch for this shard's log alone
    #[arg(long)]
    shard: Option<u16>,
}

pub async fn resume(args: AdminArgs) -> Result<()> {
    let (admin, _) = args.reach().await?;
    if !admin.current_status().await?.writable {
        admin.post("resume", &()).await?;
        wait_until(&admin, |status| status.writable).await?;
    }
    println!("The cluster takes writes.");
    Ok(())
}

pub async fn vouch(args: VouchArgs) -> Result<()> {
    let (mut admin, status) = args.admin.reach().await?;
    let broker = args.broker.map_or(status.me, BrokerId);
    let needs_catalog = broker != status.me || args.shard.is_some();
    ensure!(status.has_catalog() || !needs_catalog, "{}", has_not_caught_up(&status));
    if broker != status.me {
        let other =
            status.broker(broker).with_context(|| format!("there is no broker {broker}"))?;
        admin = admin.at(&other.admin)?;
    }
    let mut log = None;
    if let Some(id) = args.shard.map(ShardId) {
        let shard = status.shard(id).with_context(|| format!("there is no shard {id}"))?;
        log = Some(LogId::Shard(id, shard.incarnation));
    }
    admin.post("vouch", &Vouch { broker, log }).await?;
    println!("Vouched for broker {broker}. `weir status` shows whether it still waits for anyone.");
    Ok(())
}

async fn wait_until(admin: &Admin, holds: impl Fn(&Status) -> bool) -> Result<()> {
    let mut progress = Progress::new();
    for _ in 0..600 {
        if holds(&admin.status().await?) && admin.current_status().await.is_ok_and(|it| holds(&it))
        {
            return Ok(());
        }
        progress.say("waiting for the archive".into());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    bail!("the change is accepted, but not in effect after a minute; `weir status` says why")
}
