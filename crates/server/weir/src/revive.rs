//! `weir revive`: a log that has lost its majority goes on from its best survivor.
//!
//! Invariant: nothing is given up before the command has said what, and has been told that it may.

use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use weir_broker::{CopyStatus, LogStatus, Revive, Status, Survivors};
use weir_node::{Advice, Remedy};
use weir_types::{BrokerId, Incarnation, LogId, ShardId};

use crate::admin_client::{Admin, AdminArgs, has_not_caught_up};
use crate::progress::Progress;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A revival that no broker is working on, or that keeps failing, is waited for this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// Longer than an election, or than brokers that have just met need to say what they hold.
const SETTLES_WITHIN: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[group(id = "which", required = true, multiple = true, args = ["catalog", "shard"])]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,
    /// Revive the catalog. No shard can be revived while that has no leader
    #[arg(long)]
    catalog: bool,
    /// Revive these shards
    #[arg(long, value_name = "N,N…", value_delimiter = ',')]
    shard: Vec<u16>,
    /// Go on from this broker's copy, even against the advice [default: the best survivor]
    #[arg(long, value_name = "BROKER")]
    from: Option<u16>,
    /// The brokers that are down and gone for good. If any other that may have a copy is down, nothing is revived
    #[arg(long, value_name = "BROKER,BROKER…", value_delimiter = ',', conflicts_with = "from")]
    gone: Vec<u16>,
    /// Only say what would be kept, and what given up
    #[arg(long)]
    dry_run: bool,
    /// Confirms that the missing disks are gone for good, with whatever they alone held
    #[arg(long, alias = "lose-unsealed-records")]
    accept_data_loss: bool,
}

/// The catalog, or one shard.
#[derive(Clone, Copy)]
struct Target(Option<ShardId>);

pub async fn run(args: Args) -> Result<()> {
    let (admin, _) = args.admin.reach().await?;
    let shards = args.shard.iter().map(|&id| Target(Some(ShardId(id))));
    let mut is_confirmed = true;
    for target in args.catalog.then_some(Target(None)).into_iter().chain(shards) {
        let status = settled_status(&admin, target, &args).await?;
        let from = choose_survivor(&status, target, args.from.map(BrokerId))?;
        describe(&status, target, from)?;
        is_confirmed &= args.dry_run || args.accept_data_loss;
        if let Some(advice) = args.overlooks(&status, target) {
            let flag = advice.gone_flag();
            ensure!(
                !args.is_in_earnest(),
                "{target} was not revived, since a broker that is down may be its best survivor. \
                 Start it, and run this again. Only if each of these is gone for good, give {flag}"
            );
            println!("  needs     {flag}, if each of these is gone for good");
        } else if args.is_in_earnest() {
            revive(&admin, &status, target, from).await?;
        } else if let Some(advice) = target.advice(&status).filter(|it| it.names_the_lost())
            && args.gone.is_empty()
            && args.from.is_none()
        {
            let flag = advice.gone_flag();
            println!(
                "  add       {flag}, so that broker {from} is waited for if it goes down first"
            );
        }
    }
    ensure!(
        is_confirmed,
        "nothing was changed; if no missing disk can be brought back, add --accept-data-loss"
    );
    Ok(())
}

impl Args {
    fn is_in_earnest(&self) -> bool {
        self.accept_data_loss && !self.dry_run
    }

    /// The advice, if it names a broker that is down and that the operator may not have given up.
    /// `--accept-data-loss` speaks of the disks that were missing when the operator decided.
    fn overlooks<'a>(&self, status: &'a Status, target: Target) -> Option<&'a Advice> {
        let advice = target.advice(status).filter(|_| self.from.is_none())?;
        let is_overlooked = match &self.gone[..] {
            [] => advice.may_miss_a_survivor,
            gone => advice.bring_back.iter().any(|broker| !gone.contains(&broker.0)),
        };
        is_overlooked.then_some(advice)
    }
}

/// A log may lack a leader only for an election, and advice only until its brokers have been heard.
/// A survivor may be down only for a restart. And a catalog that was just revived hands on its lead.
async fn settled_status(admin: &Admin, target: Target, args: &Args) -> Result<Status> {
    let began = Instant::now();
    loop {
        let status = admin.status().await?;
        let is_over = began.elapsed() >= SETTLES_WITHIN;
        let awaits_survivor = args.is_in_earnest() && args.overlooks(&status, target).is_some();
        let is_advised = target.advice(&status).is_some() && !awaits_survivor;
        // Only a dry run can do without the catalog, so only that need not wait for one that is lost.
        let is_settled = match target.awaits_catalog(&status) {
            true => !args.is_in_earnest() && Target(None).advice(&status).is_some(),
            false => is_advised,
        };
        if target.of(&status)?.0.leader.is_some() {
            bail!("{target} has a leader, and needs no revival");
        } else if is_over || is_settled {
            return Ok(status);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn choose_survivor(status: &Status, target: Target, from: Option<BrokerId>) -> Result<BrokerId> {
    let Survivors { best, holders, .. } = target.survivors(status)?;
    let other_holder =
        holders.first().filter(|_| target.0.is_none() && !holders.contains(&status.me));
    match (from, target.advice(status)) {
        (Some(from), _) => Ok(from),
        (None, Some(Advice { last_resort: Remedy::Revive { from }, .. })) => {
            Ok(from.or(other_holder.copied()).unwrap_or(status.me))
        }
        (None, Some(advice)) => bail!(
            "there is a way that keeps more. {advice}. If a disk is an old copy, add --from {}",
            best.unwrap_or(status.me)
        ),
        (None, None) => match (best, target.0) {
            // Enough for a dry run. Brokers with new disks say nothing of a shard without the catalog.
            (Some(best), _) if target.awaits_catalog(status) => Ok(best),
            (None, None) => bail!(
                "no broker that is up has a copy of the catalog; start one that has. Only if every \
                 disk is lost, see `weir restore --help`"
            ),
            _ => bail!(
                "{target} may yet elect a leader, or waits for the catalog; see `weir status`. To \
                 give up on it all the same, add --from {}",
                best.unwrap_or(status.me)
            ),
        },
    }
}

fn describe(status: &Status, target: Target, from: BrokerId) -> Result<()> {
    let survivors = target.survivors(status)?;
    let copy = survivors.copies.iter().find(|copy| copy.broker == from);
    let size = |bytes| ByteSize(bytes).display().si();
    println!("To revive {target}:");
    match (target.0.and_then(|id| status.shard(id)), copy) {
        (None, _) if survivors.best.is_none() => {
            println!("  keeps     the bucket's archive, and every shard's records");
            println!(
                "  gives up  changes to users, ACLs, settings and empty topics that were not archived"
            );
        }
        (None, _) => {
            println!(
                "  keeps     broker {from}'s copy, the bucket's archive, and every shard's records"
            );
            println!(
                "  gives up  changes to users, ACLs, settings and empty topics that neither has"
            );
        }
        (Some(_), Some(&CopyStatus { committed, last, unsealed_bytes, .. })) => {
            let unsealed = size(unsealed_bytes);
            println!(
                "  keeps     all that is sealed, and {unsealed} of unsealed records on broker {from}"
            );
            if last > committed {
                println!(
                    "  moves     the records of its last {} entries past the hole, unless they prove to be committed",
                    last.0 - committed.0
                );
            }
            println!("  gives up  whatever was acknowledged after entry {last} of the log");
        }
        (Some(shard), None) => {
            println!("  keeps     all that is sealed; broker {from} has no copy of the rest");
            match survivors.last_reported.and(shard.unsealed_bytes) {
                Some(bytes) => println!("  gives up  {} of records or more", size(bytes)),
                None => println!("  gives up  every record that was not sealed"),
            }
        }
    }
    let kept = copy.map(|copy| if target.0.is_some() { copy.last } else { copy.committed });
    let cut_off = copy.map_or(0, |copy| copy.cut_off);
    match (kept, survivors.last_reported) {
        (Some(kept), reported) if cut_off > 0 => println!(
            "  how much  {} entries or more: broker {from}'s log is damaged there, and the rest depends on that",
            cut_off.max(reported.unwrap_or_default().0.saturating_sub(kept.0))
        ),
        (Some(kept), Some(reported)) => println!(
            "  how much  {} entries, as far as its last leader reported; it may have gone on unheard",
            reported.0.saturating_sub(kept.0)
        ),
        (_, None) => println!("  how much  unknown: broker {} never heard its leader", status.me),
        (None, Some(_)) => {}
    }
    let in_service = status.brokers.iter().filter(|broker| broker.up).count();
    if in_service < target.of(status)?.0.replicas.len() {
        println!(
            "  but       it will have only {in_service} of its replicas, until more brokers are up"
        );
    }
    if let Some(best) = survivors.best.filter(|&best| best != from) {
        println!("  but       broker {best} has more of it");
    }
    for broker in target.advice(status).into_iter().flat_map(|advice| &advice.bring_back) {
        println!(
            "  but       broker {broker} is down and may have more: start it, or see that it stays off"
        );
    }
    Ok(())
}

async fn revive(admin: &Admin, status: &Status, target: Target, from: BrokerId) -> Result<()> {
    ensure!(
        !target.awaits_catalog(status),
        "the catalog has no leader, and comes first; see `weir status`"
    );
    let survivor = match status.broker(from) {
        _ if from == status.me => admin.clone(),
        Some(broker) => admin.clone().at(&broker.admin)?,
        None => {
            bail!("broker {} does not know broker {from}; give --admin its admin port", status.me)
        }
    };
    let (_, incarnation) = target.of(status)?;
    let order = Revive { shard: target.0, incarnation, broker: Some(from) };
    survivor.post("revive", &order).await?;

    let mut progress = Progress::new();
    let mut moved_at = Instant::now();
    loop {
        // The broker that was asked first must have heard too, since the next target starts there.
        let status = admin.status().await?;
        let (log, now_in) = target.of(&status)?;
        let is_revived = now_in > incarnation;
        if log.leader.is_some()
            && (is_revived || is_called_off(&survivor, target, incarnation).await)
        {
            progress.clear();
            match (is_revived, target.0) {
                (true, Some(id)) => {
                    println!("Shard {id} serves again, past a hole in each partition.")
                }
                (true, None) => println!(
                    "The catalog has a leader again. `weir status` names any shard that has none."
                ),
                // A PUT that has failed may still be stored.
                (false, None) => println!(
                    "The catalog has found a leader by itself. If a claim of this revival has reached the bucket, or does, it revives itself and keeps its changes."
                ),
                (false, Some(_)) => {
                    println!("Nothing was given up: {target} has found a leader by itself.")
                }
            }
            return Ok(());
        }
        let failure = match log.survivors.as_ref().and_then(|it| it.reviving.clone()) {
            Some((_, None)) => {
                moved_at = Instant::now();
                None
            }
            Some((_, failure)) => failure,
            None if log.is_being_revived && log.leader.is_some() => {
                Some("it has a leader again, but a step of the revival is still on its way".into())
            }
            None => None,
        };
        let why = failure.unwrap_or("`weir status` says why".into());
        ensure!(
            moved_at.elapsed() < PATIENCE,
            "{target} is not revived after a minute: {why}. Broker {from} goes on trying; to call \
             that off, restart it. What it has sent may still take effect, as `weir status` will show"
        );
        progress.say(format!("reviving {target}"));
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Only the survivor can say that nothing of its revival is still on its way.
async fn is_called_off(survivor: &Admin, target: Target, incarnation: Incarnation) -> bool {
    let Ok(status) = survivor.status().await else { return false };
    target.of(&status).is_ok_and(|(log, now_in)| {
        // A broker may hear the revived catalog's leader before it has a copy of that.
        let is_old_log = now_in == incarnation && log.term < incarnation.next().first_term();
        is_old_log && log.leader.is_some() && !log.is_being_revived
    })
}

impl Target {
    fn of(self, status: &Status) -> Result<(&LogStatus, Incarnation)> {
        let Some(id) = self.0 else { return Ok((&status.catalog, status.catalog_incarnation)) };
        ensure!(status.has_catalog(), "{}", has_not_caught_up(status));
        let shard = status.shard(id).with_context(|| format!("there is no shard {id}"))?;
        Ok((&shard.log, shard.incarnation))
    }

    fn awaits_catalog(self, status: &Status) -> bool {
        self.0.is_some() && status.catalog.leader.is_none()
    }

    fn survivors(self, status: &Status) -> Result<Survivors> {
        Ok(self.of(status)?.0.survivors.clone().unwrap_or_default())
    }

    fn advice(self, status: &Status) -> Option<&Advice> {
        status.advice.iter().find(|advice| match advice.log {
            LogId::Catalog => self.0.is_none(),
            LogId::Shard(id, _) => self.0 == Some(id),
        })
    }
}

impl std::fmt::Display for Target {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.0 {
            Some(id) => write!(f, "shard {id}"),
            None => f.write_str("the catalog"),
        }
    }
}
