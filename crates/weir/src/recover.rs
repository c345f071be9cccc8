//! `weir resume`, `revive` and `vouch`: decisions after a disaster that Weir will not make itself.

use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use weir_broker::{Revive, Status, Vouch};
use weir_records::{BrokerId, LogId, ShardId};

use crate::admin_client::{Admin, AdminArgs};

#[derive(clap::Args)]
pub struct ReviveArgs {
    #[command(flatten)]
    admin: AdminArgs,
    #[arg(long)]
    shard: u16,
    /// Confirms that the shard's majority is gone for good
    #[arg(long)]
    lose_unsealed_records: bool,
}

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
    let (admin, status) = args.reach().await?;
    if !status.writable {
        admin.post("resume", &()).await?;
        wait_until(&admin, |status| status.writable).await?;
    }
    println!("The cluster takes writes.");
    Ok(())
}

pub async fn revive(args: ReviveArgs) -> Result<()> {
    let (admin, status) = args.admin.reach().await?;
    let shard = ShardId(args.shard);
    let before = status.shard(shard).with_context(|| format!("there is no shard {shard}"))?;
    ensure!(before.log.leader.is_none(), "shard {shard} has a leader, and needs no revival");
    ensure!(
        args.lose_unsealed_records,
        "this loses whatever shard {shard} acknowledged but had not sealed; if its brokers cannot \
         be brought back, add --lose-unsealed-records"
    );
    let among = status.brokers_in_service().map(|broker| broker.id).collect();
    admin.post("revive", &Revive { shard, incarnation: before.incarnation, among }).await?;
    let is_led = |status: &Status| status.shard(shard).is_some_and(|s| s.log.leader.is_some());
    wait_until(&admin, is_led).await?;
    println!("Shard {shard} serves again. Each of its partitions continues past a hole.");
    Ok(())
}

pub async fn vouch(args: VouchArgs) -> Result<()> {
    let (mut admin, status) = args.admin.reach().await?;
    let broker = args.broker.map_or(status.me, BrokerId);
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
    let progress = indicatif::ProgressBar::new_spinner().with_message("waiting for the archive");
    for _ in 0..600 {
        if holds(&admin.status().await?) {
            progress.finish_and_clear();
            return Ok(());
        }
        progress.tick();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    bail!("the change is accepted, but not in effect after a minute; `weir status` says why")
}
