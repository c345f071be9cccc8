//! `weir resume` and `vouch`: decisions after a disaster that Weir will not make itself.

use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use weir_broker::{Holds, ResumeTransactions, Status, Vouch};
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

#[derive(clap::Args)]
pub struct ResumeArgs {
    #[command(flatten)]
    admin: AdminArgs,
    /// Confirms that every application which commits offsets in transactions is stopped, and lets
    /// such commits and trims through again. One that is still running can skip input
    #[arg(long)]
    exactly_once_apps_stopped: bool,
}

pub async fn resume(args: ResumeArgs) -> Result<()> {
    let (admin, _) = args.admin.reach().await?;
    let Status { writable, mut holds, .. } = admin.current_status().await?;
    // Whoever only follows the advice on transactions may not have checked the retentions yet.
    let resumes = !writable || (holds.expiry_is_held && !args.exactly_once_apps_stopped);
    if resumes {
        admin.post("resume", &()).await?;
        wait_until(&admin, |status| status.writable && !status.holds.expiry_is_held).await?;
    }
    println!("The cluster takes writes.");
    if resumes && std::mem::take(&mut holds.expiry_is_held) {
        println!("Records expire again.");
    }
    if let Some(held_since) =
        holds.transactions_held_since.take_if(|_| args.exactly_once_apps_stopped)
    {
        admin.post("resume-transactions", &ResumeTransactions { held_since }).await?;
        wait_until(&admin, |status| status.holds.transactions_held_since.is_none()).await?;
        println!(
            "Transactions and trims work again. Start the exactly-once applications, without \
             the local state that they had."
        );
    }
    print_holds(holds, &admin.flags()?);
    Ok(())
}

pub fn print_holds(holds: Holds, flags: &str) {
    for advice in holds.expiry_advice(flags).into_iter().chain(holds.transactions_advice(flags)) {
        println!("Note: {advice}.");
    }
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
