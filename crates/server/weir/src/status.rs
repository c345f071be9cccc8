//! `weir status`: a broker's `/v1/status`, as tables.

use std::collections::BTreeSet;
use std::io::{IsTerminal, stdout};
use std::time::{Duration, Instant};

use anstream::{eprintln, println};
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use weir_broker::{BrokerStatus, LogStatus, Slowdown, Status};
use weir_types::BrokerId;

use crate::admin_client::{Admin, AdminArgs, NotAdmitted};
use crate::progress::Progress;
use crate::restart_gate::may_go_on;
use crate::table::printable;

const NO_BUCKET: &str = "no broker reaches the bucket, so nothing can be sealed";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,
    #[arg(long)]
    json: bool,
    /// First wait until it is safe to restart another broker: all is well, or only the bucket is
    /// down or slow, for every broker alike
    #[arg(long)]
    wait: bool,
    /// Wait no longer than this, and then exit with an error
    #[arg(long, requires = "wait", default_value = "30m", value_parser = weir_input::duration::parse)]
    timeout: Duration,
    /// Exit with an error if anything is wrong, or any replica is not in sync. Without this, it
    /// fails only if it gets no status
    #[arg(long)]
    check: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let is_enough = if args.check { is_well } else { may_go_on };
    let (admin, status) = if args.wait {
        until(is_enough, &args.admin, args.timeout).await?
    } else {
        args.admin.reach().await?
    };
    if args.json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        print_brokers(&status);
        print_logs(&status);
        print_troubles(&status, &admin.slowdowns().await);
    }
    let waited = weir_input::duration::show(args.timeout);
    ensure!(!args.wait || is_enough(&status), "not all is well after {waited}; see the status");
    ensure!(!args.check || is_well(&status), "not all is well; see what the status says");
    if !args.json && !is_well(&status) {
        eprintln!("Not all is well. For a script, `weir status --check` exits with 1 until it is.");
    }
    Ok(())
}

fn is_well(status: &Status) -> bool {
    status.is_whole() && status.troubles.is_empty() && reaches_bucket(status)
}

/// A shard has a trouble only once its present leader has failed to upload something.
fn reaches_bucket(status: &Status) -> bool {
    status.brokers.iter().any(|it| it.reaches_bucket)
}

/// When the time is up, it returns what it last saw.
async fn until(
    is_enough: fn(&Status) -> bool,
    admin: &AdminArgs,
    timeout: Duration,
) -> Result<(Admin, Status)> {
    let (began, mut progress) = (Instant::now(), Progress::new());
    loop {
        let state = match admin.reach().await {
            Ok(reached) if is_enough(&reached.1) => return Ok(reached),
            Err(error) if error.is::<NotAdmitted>() => return Err(error),
            last if began.elapsed() >= timeout => return last,
            Ok((_, status)) if status.troubles.is_empty() && status.is_whole() => NO_BUCKET.into(),
            Ok((_, status)) => {
                status.troubles.into_iter().next().unwrap_or("replicas are catching up".into())
            }
            Err(error) => error.to_string(),
        };
        progress.say(format!("waiting: {state}"));
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

fn print_brokers(status: &Status) {
    let width = status.brokers.iter().map(|broker| broker.kafka.len()).max().unwrap_or(0);
    println!(
        "{:<9}{:<11}{:<width$}  {:<12}{:<17} STATUS PAGE",
        "BROKER", "STATE", "KAFKA", "RACK", "VERSION"
    );
    for broker in &status.brokers {
        let state = match (broker.up, broker.ready) {
            (true, true) if broker.draining => "draining",
            (true, true) => "up",
            (true, false) => "not ready",
            (false, _) => "down",
        };
        let rack = broker.rack.as_deref().unwrap_or("-");
        let BrokerStatus { id, kafka, version, admin, .. } = broker;
        let admin = if status.has_https { &admin.replacen("http:", "https:", 1) } else { admin };
        println!("{id:<9}{state:<11}{kafka:<width$}  {rack:<12}{version:<17} {admin}");
    }
}

fn print_logs(status: &Status) {
    let row = |name: &str, log: &LogStatus, stored: &str, unsealed: &str| {
        let leader = log.leader.map_or("none".into(), |leader| leader.to_string());
        let (replicas, in_sync) = (list(&log.replicas), list(&log.in_sync));
        let is_known = log.leader.is_some() || log.fullness > 0.0;
        let used = if is_known { format!("{:.0}%", log.fullness * 100.0) } else { "-".into() };
        println!(
            "{name:<9}{leader:<8}{:<10}{replicas:<11}{in_sync:<11}{used:<10}{stored:<21}{unsealed}",
            log.term
        );
    };
    println!(
        "\nSHARD    LEADER  TERM      REPLICAS   IN SYNC    LOG USED  SIZE IN LOG, BUCKET  NOT YET IN THE BUCKET"
    );
    row("catalog", &status.catalog, "", "");
    for shard in &status.shards {
        let age =
            weir_input::duration::show(Duration::from_secs(shard.unsealed_ms.unwrap_or(0) / 1000));
        let unsealed = match shard.unsealed_bytes {
            None => "unknown".into(),
            Some(0) => "nothing".into(),
            Some(bytes) => format!("{}, the oldest for {age}", ByteSize(bytes).display().si()),
        };
        let percent =
            |ratio: Option<f64>| ratio.map_or("-".into(), |it| format!("{:.0}%", it * 100.0));
        let stored = format!("{}, {}", percent(shard.log_ratio), percent(shard.bucket_ratio));
        row(&shard.id.to_string(), &shard.log, &stored, &unsealed);
    }
    print_group_room(status);
    print_compaction(status);
}

fn print_compaction(status: &Status) {
    let Some(it) = &status.compaction else { return };
    if it.exempt_topics > 0 {
        let mut names = printable(&it.exempt_names.join(", "));
        if it.exempt_topics > it.exempt_names.len() {
            names += &format!(" and {} more", it.exempt_topics - it.exempt_names.len());
        }
        println!(
            "\nThese topics had `compact` before cluster version 7, and keep every record \
             until they are given a max.compaction.lag.ms: {names}."
        );
    }
    if it.topics == 0 {
        return;
    }
    let [compacted, dirty] =
        [it.compacted_bytes, it.dirty_bytes].map(|it| ByteSize(it).display().si());
    let rest = match &it.dirtiest_topic {
        Some(topic) => {
            format!("{dirty} more is yet to be compacted, of which {} has most", printable(topic))
        }
        None => "All their sealed records are compacted".into(),
    };
    let other = if it.exempt_topics > 0 { "other " } else { "" };
    println!("\nThe {other}compacted topics hold {compacted} after compaction. {rest}.");
}

/// Offsets stay until they are deleted, so abandoned groups add up.
fn print_group_room(status: &Status) {
    let rooms =
        status.shards.iter().filter_map(|it| Some((it.id, it.group_bytes?, it.group_bytes_limit?)));
    let fullest = rooms.max_by_key(|&(_, bytes, limit)| (bytes * 1000 / limit.max(1), bytes));
    if let Some((shard, bytes @ 1.., limit)) = fullest {
        let [bytes, limit] = [bytes, limit].map(|it| ByteSize(it).display().si());
        println!(
            "
Groups and their offsets take {bytes} of {limit} on shard {shard}, the fullest."
        );
    }
}

fn print_troubles(status: &Status, slowdowns: &[Slowdown]) {
    println!();
    if status.era > 0 {
        println!("The cluster is in era {}. Keep a record of that outside the bucket.", status.era);
    }
    if status.clock_step_back_ms > 0 {
        let step = status.clock_step_back_ms.div_ceil(1000);
        println!(
            "The clocks were once set back, or behind the bucket's, by {step} s, so records and deleted topics are kept that much longer."
        );
    }
    for change in &status.changes {
        println!("> {change}");
    }
    let held = status.holds.transactions_advice("").filter(|it| !status.troubles.contains(it));
    held.iter().for_each(|it| println!("> {it}"));
    slowdowns.iter().for_each(|it| println!("~ {}", printable(&it.words)));
    if status.troubles.is_empty() {
        match status.is_whole() {
            true if !reaches_bucket(status) => println!("! {NO_BUCKET}"),
            true if slowdowns.iter().any(|it| it.is_flood) => {
                println!("Nothing has failed, but heavy users are being slowed; see `weir top`.")
            }
            true => println!("All is well."),
            false => println!("Every shard serves, and some replicas are still catching up."),
        }
    }
    // A script looks for one shard's or broker's own line, and an older broker gives no summary.
    let is_summed_up = stdout().is_terminal() && !status.summary.is_empty();
    for trouble in if is_summed_up { &status.summary } else { &status.troubles } {
        println!("! {trouble}");
    }
}

fn list(brokers: &[BrokerId]) -> String {
    BTreeSet::from_iter(brokers).into_iter().map(BrokerId::to_string).collect::<Vec<_>>().join(",")
}
