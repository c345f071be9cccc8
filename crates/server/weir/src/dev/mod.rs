//! `weir dev`: a bucket and a few brokers on this machine, each a process of its own.
//!
//! It does what an operator would: write the configurations, found the cluster once, and start the
//! brokers. It restarts nothing, so that scripts can kill a broker and see what follows.

mod children;
mod cluster_file;
mod layout;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{Context, Result, bail};
use tokio::net::TcpStream;
use tokio::time::sleep;
use weir_broker::{Founded, GrowthError, IfRunning, Settings, Status};

pub use self::cluster_file::ClusterFile;
pub use self::layout::Layout;

use self::children::Children;
use self::cluster_file::{BrokerEntry, BucketEntry};
use crate::admin_client::Admin;
use crate::restore;

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Ten seconds.
const LOOKS_PER_REPORT: u32 = 400;

#[derive(clap::Args)]
pub struct Args {
    /// 1, or 3 and more [default: as many as --dir has, or 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    brokers: Option<u16>,
    /// For a new cluster [default: one for each broker]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    shards: Option<u16>,
    /// Deals the brokers to rack-0, rack-1 and so on [default: as before, or no racks]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    racks: Option<u16>,
    /// Where everything is kept. It is used again at the next start
    #[arg(long, default_value = ".weir")]
    dir: PathBuf,
    /// Broker i serves Kafka on this port plus i
    #[arg(long, default_value_t = Settings::KAFKA_PORT)]
    port: u16,
    /// A setting for every broker
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Rebuild the cluster from the bucket alone, read-only until `weir resume`
    #[arg(long)]
    restore: bool,
    /// Restore even from the bucket of a running cluster, which loses what that has not sealed
    #[arg(long, requires = "restore")]
    accept_data_loss: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let told_to_stop = weir_process::told_to_stop()?;
    let layout = Layout::new(&args.dir, args.brokers, args.port)?;
    let _lock = layout.lock()?;
    let mut children = Children::default();
    let outcome = tokio::select! {
        () = told_to_stop => Ok(()),
        failed = serve(&args, &layout, &mut children) => failed,
    };
    children.stop().await;
    outcome
}

async fn serve(args: &Args, layout: &Layout, children: &mut Children) -> Result<()> {
    layout.check_ports()?;
    ClusterFile::remove(&layout.dir)?;
    let settings = layout.write_configs(&args.set, args.racks)?;

    let bucket = start_bucket(layout, children).await?;
    begin(args, layout, &settings).await?;
    let mut brokers = Vec::new();
    for settings in &settings {
        brokers.push(start_broker(layout, settings, children)?);
    }
    let secret_file = settings[0].auth.secret_file.as_deref();
    let status = wait_until_ready(&brokers, secret_file, children).await?;

    let bootstrap = brokers.iter().map(|broker| &*broker.kafka).collect::<Vec<_>>().join(",");
    let cluster = ClusterFile {
        bootstrap,
        bucket,
        brokers,
        secret_file: secret_file.map(Path::to_owned),
        admin_password_file: settings[0].auth.admin_password_file.clone(),
        certificate: settings[0].tls.certificate.clone(),
    };
    cluster.write(&layout.dir)?;
    welcome(&cluster, &status, layout);
    if settings[0].auth.secret_file.is_some() || settings[0].tls.key.is_some() {
        println!("It is secured, so other clients need the settings in docs/security.md as well.");
    }
    loop {
        if let Err(death) = children.expect_alive() {
            eprintln!("{death}\nIt is not started again; its command is in cluster.json.");
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Returns once it listens.
async fn start_bucket(layout: &Layout, children: &mut Children) -> Result<BucketEntry> {
    let command = layout.bucket_command()?;
    let pid = children.start("the bucket", &command, &layout.log("bucket"))?;
    while TcpStream::connect(layout.bucket_address()).await.is_err() {
        children.expect_alive()?;
        sleep(LOOK_EVERY).await;
    }
    Ok(BucketEntry { pid, url: layout.bucket_url(), dir: layout.bucket_dir(), command })
}

fn start_broker(
    layout: &Layout,
    settings: &Settings,
    children: &mut Children,
) -> Result<BrokerEntry> {
    let id = settings.id;
    let command = layout.broker_command(id)?;
    let log = layout.log(&format!("broker-{id}"));
    Ok(BrokerEntry {
        id,
        pid: children.start(&format!("broker {id}"), &command, &log)?,
        kafka: settings.kafka_address().to_string(),
        admin: format!("http://{}", settings.admin_address()),
        data_dir: settings.data_dir.clone(),
        command,
    })
}

/// Founds or restores the cluster, unless some broker already has a log.
async fn begin(args: &Args, layout: &Layout, settings: &[Settings]) -> Result<()> {
    // A log that will not open is left to its broker, which says why.
    let is_used = |broker: &&Settings| weir_broker::holds_log(broker).unwrap_or(true);
    match (settings.iter().find(is_used), args.restore) {
        (Some(_), false) if settings[1..].iter().any(|it| is_used(&it)) => {}
        (Some(_), false) => grow_if_asked(layout, &settings[0]).await?,
        (Some(broker), true) => bail!(
            "{} still holds a log; --restore is for when every broker's disk is gone",
            broker.data_dir.display()
        ),
        (None, true) => {
            // Its own bucket was not running a moment ago, so no other cluster can be using it.
            let is_own = settings[0].bucket.endpoint == Some(layout.bucket_url());
            // That it ran lately is no reason to refuse: its disks are known to be gone.
            let if_running =
                if is_own || args.accept_data_loss { IfRunning::EndIt } else { IfRunning::Refuse };
            let catalog =
                restore::restore_with_progress(&settings[0], layout.brokers, if_running).await?;
            restore::print_shards(&catalog);
        }
        (None, false) => {
            let shards = args.shards.unwrap_or(layout.brokers);
            let advice = "cannot found a cluster (to rebuild one from its bucket, add --restore)";
            match weir_broker::found(&settings[0], layout.brokers, shards).await.context(advice)? {
                Founded::Now(_) => {}
                Founded::Before => bail!("{advice}: one was founded here, and its logs are gone"),
                Founded::Elsewhere(in_use) => return Err(in_use).context(advice),
            }
        }
    }
    Ok(())
}

/// A folder that has a single broker is being started with more.
async fn grow_if_asked(layout: &Layout, first: &Settings) -> Result<()> {
    if layout.brokers > 1 {
        match weir_broker::grow(first, layout.brokers).await {
            Ok(Ok(_)) => println!("The single broker is now the first of {}.", layout.brokers),
            // A log that will not open is left to its broker, which says why.
            Err(_) | Ok(Err(GrowthError::NotSingle | GrowthError::NoCluster)) => {}
            Ok(Err(why)) => {
                layout.forget_all_but_the_first()?;
                bail!("cannot grow the single broker, which `--brokers 1` starts: {why}")
            }
        }
    }
    Ok(())
}

/// Until every broker answers clients and sees a leader for everything.
async fn wait_until_ready(
    brokers: &[BrokerEntry],
    secret_file: Option<&Path>,
    children: &mut Children,
) -> Result<Status> {
    let secret = secret_file.map(weir_broker::read_secret).transpose()?;
    let mut last = None;
    for broker in brokers {
        let admin = Admin::new(&broker.admin, secret.clone())?;
        for look in 1.. {
            children.expect_alive()?;
            last = admin.status().await.ok();
            if last.as_ref().is_some_and(Status::is_whole)
                && admin.is_ready().await
                && TcpStream::connect(&broker.kafka).await.is_ok()
            {
                break;
            }
            if look % LOOKS_PER_REPORT == 0
                && let Some(status) = &last
            {
                eprintln!("Still waiting: {}", status.troubles.join("; "));
            }
            sleep(LOOK_EVERY).await;
        }
    }
    last.context("no broker answered")
}

fn welcome(cluster: &ClusterFile, status: &Status, layout: &Layout) {
    let ClusterFile { bootstrap, brokers, .. } = cluster;
    let dir = layout.dir.display();
    // The folder tells a command the ports and the secrets, from wherever it is run.
    let this = format!("--dir {dir}");
    println!(
        "Weir is ready: {} brokers and {} shards, in {dir}.\n",
        brokers.len(),
        status.shards.len()
    );
    println!("  bootstrap  {bootstrap}");
    println!("  produce    echo hello | weir produce scans {this}");
    println!("  consume    weir consume scans {this}");
    println!("  or         kcat -b {} -C -t scans -e  (any Kafka client)", brokers[0].kafka);
    println!("  watch      {}  (in a browser)", brokers[0].admin);
    println!("  look       weir status {this}");
    if let [_, _, .., last] = &brokers[..] {
        println!("  break      kill -9 {}  (broker {}; the others carry on)", last.pid, last.id);
    }
    println!("  logs       {}\n", layout.log("*").display());
    if !status.writable && status.has_catalog() {
        println!("It is read-only until: weir resume {this}\n");
    }
    crate::recover::print_holds(status.holds, &this);
    println!("Topics are created on first use. Ctrl-C stops it, and keeps the data.");
}
