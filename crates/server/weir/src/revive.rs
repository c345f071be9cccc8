//! `weir revive`: a log that has lost its majority goes on from its best survivor.
//!
//! Invariant: nothing is given up but what a plan names. A dry run prints the command that has the
//! plan, and the survivor holds that against what it sees when the command comes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use weir_broker::{CopyStatus, LogStatus, Revive, Status, Survivors};
use weir_node::{Advice, Remedy, RevivalPlan, Stakes};
use weir_types::{BrokerId, Incarnation, LogId, ShardId, assert_ascending, timing};

use crate::admin_client::{Admin, AdminArgs, has_not_caught_up};
use crate::progress::Progress;
use crate::torn::RevivalReport;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A revival that no broker is working on, or that keeps failing, is waited for this long.
const WAIT_FOR_PROGRESS: Duration = Duration::from_secs(60);
/// Longer than an election, or than brokers that have just met need to say what they hold.
const SETTLES_WITHIN: Duration = Duration::from_secs(10);
assert_ascending!(
    timing::ELECTION_MAX.saturating_add(timing::BROKER_HEARTBEAT_IN_A_CROWD),
    SETTLES_WITHIN
);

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
    /// What may be given up of each log, exactly as the dry run has printed it
    #[arg(long, conflicts_with = "from")]
    plan: Vec<RevivalPlan>,
    /// Only say what would be kept and what given up, and print the command that does it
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
    let mut targets =
        Vec::from_iter(args.catalog.then_some(Target(None)).into_iter().chain(shards));
    targets.sort_by_key(|it| it.0);
    targets.dedup_by_key(|it| it.0);
    if args.plan.is_empty() {
        return print_command(&admin, &targets, &args).await;
    }

    ensure!(
        args.plan.iter().map(|it| it.shard).eq(targets.iter().map(|it| it.0)),
        "nothing was changed; give one --plan for each log, in the order of the dry run"
    );
    ensure!(
        args.dry_run || args.accept_data_loss,
        "nothing was changed; if no missing disk can be brought back, add --accept-data-loss"
    );
    // Afterwards the shards soon forget them.
    let report = &mut RevivalReport::default();
    print_transactions(report, &admin, &targets).await;
    let mut left = Vec::from_iter(&args.plan);
    while !left.is_empty() {
        let plan = left.remove(next_in_order(&admin, &left).await);
        let target = Target(plan.shard);
        let refused = || format!("{target} was not revived; a new --dry-run says what is at stake");
        let (survivor, status) =
            survivor_within(&admin, plan, !args.dry_run).await.with_context(refused)?;
        describe(&status, target, status.me)?;
        if !args.dry_run {
            let order = Revive { plan: plan.clone(), broker: status.me };
            survivor.post("revive", &order).await.with_context(refused)?;
            await_revival(&admin, &survivor, &order).await?;
            // The survivor had not applied the last entries that it saved.
            print_transactions(report, &admin, &[target]).await;
        }
    }
    if !args.dry_run {
        crate::recover::print_holds(admin.status().await?.holds, &admin.flags()?);
    }
    Ok(())
}

/// A shard cannot be revived before one that may have taken a partition from it.
async fn next_in_order(admin: &Admin, plans: &[&RevivalPlan]) -> usize {
    if plans.len() == 1 || plans[0].shard.is_none() {
        return 0;
    }
    let mut moves = admin.status().await.map(|it| it.moves).unwrap_or_default();
    moves.retain(|it| it.in_doubt && plans.iter().any(|plan| plan.shard == Some(it.to)));
    plans.iter().position(|plan| moves.iter().all(|it| plan.shard != Some(it.from))).unwrap_or(0)
}

async fn print_command(admin: &Admin, targets: &[Target], args: &Args) -> Result<()> {
    let mut words = Vec::from_iter(args.catalog.then(|| "--catalog".to_owned()));
    let shards = Vec::from_iter(targets.iter().filter_map(|it| Some(it.0?.to_string())));
    words.extend((!shards.is_empty()).then(|| format!("--shard {}", shards.join(","))));
    for &target in targets {
        let status = survivors_status(admin, target, args.from.map(BrokerId)).await?;
        describe(&status, target, status.me)?;
        words.push(format!("--plan {}", target.stakes(&status)?.plan(status.me)));
    }
    print_transactions(&mut RevivalReport::default(), admin, targets).await;
    println!("If no missing disk can be brought back, run:");
    println!("  weir revive {} --accept-data-loss {}", words.join(" "), admin.flags()?);
    ensure!(
        args.dry_run,
        "nothing was changed; a revival needs both --plan and --accept-data-loss, as printed"
    );
    Ok(())
}

async fn print_transactions(report: &mut RevivalReport, admin: &Admin, targets: &[Target]) {
    if targets.iter().any(|it| it.0.is_some()) {
        report.update(admin).await;
    }
}

/// A plan is made by what its survivor sees, since that broker will check it. Across a cut link,
/// the survivor may know of a better one than the broker that was asked does.
async fn survivors_status(admin: &Admin, target: Target, from: Option<BrokerId>) -> Result<Status> {
    let mut status = settled_status(admin, target).await?;
    let mut survivor = choose_survivor(&status, target, from)?;
    while survivor != status.me {
        status = settled_status(&admin_of(admin, &status, survivor)?, target).await?;
        ensure!(status.me == survivor, "broker {} has the admin port of {survivor}", status.me);
        survivor = from.unwrap_or(target.stakes(&status)?.best_or(survivor));
    }
    Ok(status)
}

/// The broker that can carry out the plan. It may be down only for a restart, and a catalog that
/// was just revived may be electing a leader, so a refusal must last.
async fn survivor_within(
    admin: &Admin,
    plan: &RevivalPlan,
    needs_catalog: bool,
) -> Result<(Admin, Status)> {
    let (began, target) = (Instant::now(), Target(plan.shard));
    let look = async |asked: Result<Status>| {
        let asked = asked?;
        let from = plan.survivor(&target.stakes(&asked)?);
        let survivor = admin_of(admin, &asked, from)?;
        let is_down = || format!("broker {from} is down, and the plan keeps its copy; start it");
        let status = survivor.status().await.with_context(is_down)?;
        plan.check(status.me, &target.stakes(&status)?)?;
        ensure!(
            !(needs_catalog && target.awaits_catalog(&status)),
            "the catalog has no leader, and comes first; see `weir status`"
        );
        Ok((survivor, status))
    };
    loop {
        let asked = admin.status().await;
        if let Ok(asked) = &asked {
            target.check_has_no_leader(asked)?;
        }
        match look(asked).await {
            Err(_) if began.elapsed() < SETTLES_WITHIN => tokio::time::sleep(LOOK_EVERY).await,
            outcome => return outcome,
        }
    }
}

/// `admin` leads to the broker whose `status` this is.
pub fn admin_of(admin: &Admin, status: &Status, broker: BrokerId) -> Result<Admin> {
    if broker == status.me {
        return Ok(admin.clone());
    }
    let announced = status.catalog.survivors.as_ref().and_then(|it| it.admins.get(&broker));
    let url = announced.or(status.broker(broker).map(|it| &it.admin)).with_context(|| {
        format!("broker {} does not know broker {broker}; give --admin its admin port", status.me)
    })?;
    admin.clone().at(url)
}

/// A log may lack a leader only for an election, and advice only until its brokers have been heard.
async fn settled_status(admin: &Admin, target: Target) -> Result<Status> {
    let began = Instant::now();
    loop {
        let status = admin.status().await?;
        target.check_has_no_leader(&status)?;
        // Brokers with new disks say nothing of a shard without the catalog.
        let first = if target.awaits_catalog(&status) { Target(None) } else { target };
        if first.advice(&status).is_some() || began.elapsed() >= SETTLES_WITHIN {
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
    println!("To revive {target}:");
    say_what_is_kept(status, target, from, &survivors, copy);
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
    say_what_to_mind(status, target, from, &survivors)
}

fn say_what_is_kept(
    status: &Status,
    target: Target,
    from: BrokerId,
    survivors: &Survivors,
    copy: Option<&CopyStatus>,
) {
    let size = |bytes| ByteSize(bytes).display().si();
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
            if let Some(copy) = copy.filter(|it| {
                it.last > it.committed && !status.cluster_version.holds_after_disasters()
            }) {
                println!(
                    "  and       any in its last {} entries, which it does not know to be committed",
                    copy.last.0 - copy.committed.0
                );
            }
        }
        (Some(_), Some(&CopyStatus { committed, last, unsealed_bytes, cut_off, .. })) => {
            // That size includes what lies behind any damage.
            let unsealed = match cut_off {
                0 => format!("{} of unsealed records", size(unsealed_bytes)),
                _ => "the unsealed records before the damage".into(),
            };
            println!("  keeps     all that is sealed, and {unsealed} on broker {from}");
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
}

fn say_what_to_mind(
    status: &Status,
    target: Target,
    from: BrokerId,
    survivors: &Survivors,
) -> Result<()> {
    let in_service = status.brokers.iter().filter(|broker| broker.up).count();
    if in_service < target.of(status)?.0.replicas.len() {
        println!(
            "  but       it will have only {in_service} of its replicas, until more brokers are up"
        );
    }
    if let Some(best) = survivors.best.filter(|&best| best != from) {
        println!("  but       broker {best} has more of it");
    }
    let in_doubt = status.moves.iter().filter(|it| it.in_doubt && target.0 == Some(it.from));
    for to in BTreeSet::from_iter(in_doubt.map(|it| it.to)) {
        if status.shard(to).is_some_and(|it| it.log.leader.is_none()) {
            println!(
                "  but       shard {to} may have taken a partition from it: mend that first, or revive both in one command"
            );
        }
    }
    for broker in target.stakes(status)?.down {
        println!(
            "  but       broker {broker} is down and may have more: start it, or see that it stays off"
        );
    }
    Ok(())
}

async fn await_revival(admin: &Admin, survivor: &Admin, order: &Revive) -> Result<()> {
    let (target, incarnation, from) =
        (Target(order.plan.shard), order.plan.incarnation, order.broker);
    let mut progress = Progress::new();
    let mut moved_at = Instant::now();
    loop {
        // The broker that was asked first must have heard too, since the next target starts there.
        let status = admin.status().await?;
        let (log, now_in) = target.of(&status)?;
        let is_revived = now_in > incarnation;
        if log.leader.is_some()
            && (is_revived || is_called_off(survivor, target, incarnation).await)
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
            moved_at.elapsed() < WAIT_FOR_PROGRESS,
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
        ensure!(!status.shards.is_empty(), "{}", has_not_caught_up(status));
        let shard = status.shard(id).with_context(|| format!("there is no shard {id}"))?;
        Ok((&shard.log, shard.incarnation))
    }

    fn check_has_no_leader(self, status: &Status) -> Result<()> {
        ensure!(self.of(status)?.0.leader.is_none(), "{self} has a leader, and needs no revival");
        Ok(())
    }

    fn stakes(self, status: &Status) -> Result<Stakes> {
        self.check_has_no_leader(status)?;
        self.survivors(status)?.stakes.with_context(|| {
            format!(
                "broker {} runs an earlier build; ask the survivor, with its own `weir`",
                status.me
            )
        })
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
