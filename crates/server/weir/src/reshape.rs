//! `weir drain`, `add-shards` and `move`: changing a running cluster's shape.
//!
//! Each only tells the catalog what is wanted, and then watches. The cluster goes on without it.

use std::time::Duration;

use anstream::println;
use anyhow::{Result, ensure};
use weir_broker::{AddShards, Drain, MovePartition, Status};
use weir_types::{BrokerId, ShardId};

use crate::admin_client::{Admin, AdminArgs};
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    watch: Watch,
    #[arg(long)]
    broker: u16,
    /// Take the broker back, even if it has been retired
    #[arg(long)]
    undo: bool,
}

#[derive(clap::Args)]
pub struct AddShardsArgs {
    #[command(flatten)]
    watch: Watch,
    /// How many shards the cluster should have in all
    #[arg(long)]
    total: u16,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    #[command(flatten)]
    watch: Watch,
    #[arg(long)]
    topic: String,
    #[arg(long)]
    partition: u32,
    /// The shard to move it to
    #[arg(long, value_name = "SHARD", required_unless_present = "cancel")]
    to: Option<u16>,
    /// Call off the partition's move, if it has not been handed over yet
    #[arg(long, conflicts_with = "to")]
    cancel: bool,
}

#[derive(clap::Args)]
struct Watch {
    #[command(flatten)]
    admin: AdminArgs,
    /// Return once the change is accepted; `weir status` shows how far it has come
    #[arg(long)]
    no_wait: bool,
}

pub async fn drain(DrainArgs { watch, broker, undo }: DrainArgs) -> Result<()> {
    let broker = BrokerId(broker);
    let (mut admin, status) = watch.admin.reach().await?;
    // A retired broker no longer follows the catalog, so it is not the one to ask.
    let others = || status.brokers_in_service().filter(|other| other.id != broker);
    if !others().any(|other| other.id == status.me)
        && let Some(other) = others().next()
    {
        admin = admin.at(&other.admin)?;
    }
    admin.post("drain", &Drain { broker, undo }).await?;
    if undo {
        println!("Broker {broker} stays, and takes its share again.");
        return Ok(());
    }
    let left = |status: &Status| {
        // Once it is retired it is no longer listed, and nothing is left.
        status.broker(broker)?;
        let held = status.shards.iter().filter(|shard| shard.members.contains(&broker)).count();
        Some(format!("broker {broker} still holds {held} replicas"))
    };
    if watch.until_done(&admin, left).await? {
        println!("Broker {broker} holds nothing, and is retired. It can be switched off.");
    }
    Ok(())
}

pub async fn add_shards(AddShardsArgs { watch, total }: AddShardsArgs) -> Result<()> {
    let (admin, _) = watch.admin.reach().await?;
    let status = admin.current_status().await?;
    let has = status.shards.len();
    ensure!(has <= total.into(), "the cluster has {has} shards, and cannot lose any");
    let among = status.brokers_in_service().map(|broker| broker.id).collect();
    admin.post("shards", &AddShards { total, among }).await?;
    let left = |status: &Status| {
        let leaderless = status.shards.iter().filter(|shard| shard.log.leader.is_none()).count();
        (leaderless > 0).then(|| format!("{leaderless} shards have no leader yet"))
    };
    if watch.until_done(&admin, left).await? {
        println!("The cluster has {total} shards. New partitions and moved ones will fill them.");
    }
    Ok(())
}

pub async fn move_partition(MoveArgs { watch, topic, partition, to, .. }: MoveArgs) -> Result<()> {
    let (admin, _) = watch.admin.reach().await?;
    let to = to.map(ShardId);
    admin.post("move", &MovePartition { topic: topic.clone(), partition, to }).await?;
    let left = |status: &Status| {
        let own = status.moves.iter().find(|it| it.topic == topic && it.partition == partition)?;
        Some(own.to_string())
    };
    if watch.until_done(&admin, left).await? {
        let on = admin.shards_of(&topic).await?.get(partition as usize).copied();
        let Some(on) = on.filter(|&on| to.is_none_or(|to| to == on)) else {
            anyhow::bail!("the move was called off; if not by you, its shard's leader logged why");
        };
        println!("Partition {topic}/{partition} is on shard {on}.");
    }
    Ok(())
}

impl Watch {
    /// Shows what is `left` until nothing is. False if the operator does not want to wait.
    async fn until_done(
        &self,
        admin: &Admin,
        left: impl Fn(&Status) -> Option<String>,
    ) -> Result<bool> {
        if self.no_wait {
            println!("Accepted. `weir status` shows how far it has come.");
            return Ok(false);
        }
        let mut progress = Progress::new();
        loop {
            let status = admin.status().await?;
            // Nothing is left, either, in the eyes of a broker that has yet to hear of the change.
            let left = match left(&status) {
                Some(left) => left,
                None => match admin.current_status().await.map(|current| left(&current)) {
                    Ok(None) => break,
                    Ok(Some(left)) => left,
                    Err(error) => error.to_string(),
                },
            };
            let trouble = status.troubles.first().map(|it| format!(" ({it})")).unwrap_or_default();
            progress.say(format!("{left}{trouble}"));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(true)
    }
}
