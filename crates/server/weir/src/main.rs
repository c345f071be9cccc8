//! The `weir` command.
//!
//! | subcommands | where they live |
//! |---|---|
//! | `dev`, `grow`, `read-out`, `restore`, `revive`, `status`, `upgrade`, `verify` | the modules of those names |
//! | `topic`, `group`, `transaction`, `user`, `acl`, `produce`, `consume`, `link` | `kafka` |
//! | `found` | `begin` |
//! | `drain`, `add-shards`, `move` | `reshape` |
//! | `resume`, `vouch` | `recover` |
//! | `broker`, `settings`, `bucket`, `bench`, `null-broker` | other crates |
//!
//! They share `config`, which reads a broker's settings; `admin_client`, which calls its admin port;
//! and `help`, `variables`, `logging`, `progress`, `table` and `time`.
//!
//! All printing uses `anstream`'s macros, which ignore a closed pipe where the standard ones panic.
//! So a command whose reader has gone still does its work, and its exit status still tells how.

mod admin_client;
mod begin;
mod config;
mod dev;
mod grow;
mod help;
mod kafka;
mod logging;
mod progress;
mod read_out;
mod recover;
mod repeats;
mod reshape;
mod restart_gate;
mod restore;
mod revive;
mod standard_error;
mod status;
mod table;
mod time;
mod top;
mod torn;
mod upgrade;
mod variables;
mod verify;

use std::process::ExitCode;

use anstream::print;
use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use weir_broker::settings_reference;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BUILD: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("BUILT_FROM"), ")");

/// A Kafka-compatible broker that acknowledges from a quorum log and keeps history in a bucket.
#[derive(Parser)]
#[command(name = "weir", version = BUILD, after_help = "Example:\n  weir dev")]
enum Command {
    /// Start a local bucket and a cluster, to try Weir or to test against it
    #[command(after_help = "Example:\n  weir dev --brokers 3 --set log.capacity=1GB")]
    Dev(dev::Args),
    /// Write a record for each line of standard input
    #[command(after_help = "Example:\n  weir produce scans --key-separator : < scans.txt")]
    Produce(kafka::produce::Args),
    /// Print a topic's records, one on each line
    #[command(after_help = "Example:\n  weir consume scans --from 2h --follow")]
    Consume(kafka::consume::Args),
    /// Create, list, describe, alter, trim and delete topics
    #[command(after_help = "Example:\n  weir topic create scans --partitions 100")]
    Topic(kafka::Args<kafka::topic::Command>),
    /// List consumer groups, show their lag, and advance, rewind, delete or undelete them
    #[command(after_help = "Example:\n  weir group describe billing")]
    Group(kafka::Args<kafka::group::Command>),
    /// List, describe and abort transactions
    #[command(after_help = "Example:\n  weir transaction list --open")]
    Transaction(kafka::Args<kafka::transaction::Command>),
    /// Create, list and delete users, and change their passwords
    #[command(after_help = "Example:\n  weir user create van-17")]
    User(kafka::Args<kafka::user::Command>),
    /// Say what each user may do
    #[command(after_help = "Example:\n  weir acl create van-17 --operation write --topic scans")]
    Acl(kafka::Args<kafka::acl::Command>),
    /// Hold users and client ids to rates
    #[command(
        after_help = "Example:\n  weir quota set --for-user backfill producer_byte_rate=50MB"
    )]
    Quota(kafka::Args<kafka::quota::Command>),
    /// Copy another cluster's topics at their own offsets, and then take them over
    #[command(after_help = "Example:\n  weir link run --from kafka-0:9092 --bootstrap weir-0:9092")]
    Link(kafka::link::Args),
    /// Run one broker
    #[command(after_help = "Example:\n  weir broker --config /etc/weir/broker.toml")]
    Broker(config::ConfigArgs),
    /// Found a new cluster. Run it for one broker, before that broker first starts
    #[command(after_help = "Example:\n  weir found --config broker.toml --brokers 9")]
    Found(begin::FoundArgs),
    /// List every setting of a broker, with its default
    #[command(after_help = "Example:\n  weir settings | grep seal")]
    Settings,
    /// Run the local S3-like store
    #[command(after_help = "Example:\n  weir bucket --dir /tmp/bucket --listen 127.0.0.1:9000")]
    Bucket(weir_local_s3::Args),
    /// Serve several of those stores as one
    #[command(after_help = "Example:\n  weir bucket-gateway --stores store-a:9000,store-b:9000")]
    BucketGateway(weir_local_s3::GatewayArgs),
    /// Show brokers, shards, sealing and what is wrong
    #[command(after_help = "Example:\n  weir status --check --admin http://127.0.0.1:9142")]
    Status(status::Args),
    /// Show the busiest users, clients and topics
    #[command(after_help = "Example:\n  weir top --admin http://127.0.0.1:9142")]
    Top(top::Args),
    /// Make a single broker the first of three or more. Run it after a clean stop of that broker
    #[command(after_help = "Example:\n  weir grow --config broker.toml --brokers 3")]
    Grow(grow::Args),
    /// Take everything off a broker and retire it, so that it can be switched off
    #[command(after_help = "Example:\n  weir drain --broker 4")]
    Drain(reshape::DrainArgs),
    /// Add shards, so that more brokers can lead one
    #[command(after_help = "Example:\n  weir add-shards --total 12")]
    AddShards(reshape::AddShardsArgs),
    /// Move a partition to another shard. Its history is not copied
    #[command(after_help = "Example:\n  weir move --topic scans --partition 7 --to 2")]
    Move(reshape::MoveArgs),
    /// Move a cluster on to a new build's formats
    #[command(subcommand, after_help = "Example:\n  weir upgrade finish")]
    Upgrade(upgrade::Command),
    /// Offer a workload to any Kafka-compatible cluster, and check every answer
    Bench(Box<weir_bench::Args>),
    /// Run a broker that answers at once and stores nothing, as the floor for benchmarks
    #[command(after_help = "Example:\n  weir null-broker --brokers 9")]
    NullBroker(weir_bench::null_broker::Args),
    /// Audit a bucket, whether or not brokers are running
    #[command(after_help = verify::EXAMPLES)]
    Verify(verify::Args),
    /// Begin a new, read-only cluster from a bucket alone. Run it once, in place of `found`
    #[command(
        after_help = "Example:\n  weir restore --config broker.toml --original --brokers 9\n  weir restore --config copy.toml --era 1 --sole-writer --accept-data-loss --brokers 9"
    )]
    Restore(restore::Args),
    /// Print the records on a stopped broker's disk as lines of JSON, when too few disks are left to serve them
    #[command(
        after_help = "Example:\n  weir read-out scans --config broker.toml --partition 7 --from 1200"
    )]
    ReadOut(read_out::Args),
    /// End what waits for you after a restore or a revival: writes, expiry and transactions
    #[command(after_help = "Example:\n  weir resume --admin http://127.0.0.1:9142")]
    Resume(recover::ResumeArgs),
    /// Let a shard or the catalog that has lost its majority go on from its best survivor
    #[command(
        after_help = "Example:\n  weir revive --shard 4 --dry-run",
        args_override_self = true
    )]
    Revive(revive::Args),
    /// Declare that a broker's disk is current, so that it stops waiting for a missing peer
    ///
    /// It is safe only where `weir status` advises it, and the disk was neither replaced nor rolled back.
    #[command(after_help = "Example:\n  weir vouch --broker 2")]
    Vouch(recover::VouchArgs),
    /// Print a script with which a shell completes these commands
    #[command(after_help = "Example:\n  weir completions bash > /etc/bash_completion.d/weir")]
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let arguments = help::with_grouped_commands(Command::command()).get_matches();
    let command = Command::from_arg_matches(&arguments).unwrap_or_else(|error| error.exit());
    // A broker's settings say how it logs.
    if !matches!(command, Command::Broker(_)) {
        start_logging(false);
    }
    #[allow(deprecated, reason = "it is how rustls 0.23 is told to use ring")]
    let _ = rustls::crypto::ring::default_provider().install_default();

    match run(command) {
        Ok(()) => {
            logging::flush();
            ExitCode::SUCCESS
        }
        Err(error) => {
            logging::last_words(&format!("weir: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    weir_process::end_when_told()?;
    match command {
        Command::Dev(args) => block_on(dev::run(args)),
        Command::Produce(args) => block_on(kafka::produce::run(args)),
        Command::Consume(args) => block_on(kafka::consume::run(args)),
        Command::Topic(args) => block_on(kafka::topic::run(args)),
        Command::Group(args) => block_on(kafka::group::run(args)),
        Command::Transaction(args) => block_on(kafka::transaction::run(args)),
        Command::User(args) => block_on(kafka::user::run(args)),
        Command::Acl(args) => block_on(kafka::acl::run(args)),
        Command::Quota(args) => block_on(kafka::quota::run(args)),
        Command::Link(args) => block_on(kafka::link::run(args)),
        Command::Broker(args) => {
            let settings = args.settings()?;
            logging::never_block()?;
            start_logging(settings.logging.json);
            weir_broker::run(&settings, BUILD)
        }
        Command::Found(args) => block_on(begin::found(args)),
        Command::Settings => {
            print!("{}", settings_reference());
            Ok(())
        }
        Command::Bucket(args) => weir_local_s3::run(args),
        Command::BucketGateway(args) => weir_local_s3::run_gateway(args),
        Command::Status(args) => block_on(status::run(args)),
        Command::Top(args) => block_on(top::run(args)),
        Command::ReadOut(args) => read_out::run(args),
        Command::Grow(args) => block_on(grow::run(args)),
        Command::Drain(args) => block_on(reshape::drain(args)),
        Command::AddShards(args) => block_on(reshape::add_shards(args)),
        Command::Move(args) => block_on(reshape::move_partition(args)),
        Command::Upgrade(command) => block_on(upgrade::run(command)),
        Command::Bench(args) => weir_bench::run(*args),
        Command::NullBroker(args) => weir_bench::null_broker::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Restore(args) => block_on(restore::run(args)),
        Command::Resume(args) => block_on(recover::resume(args)),
        Command::Revive(args) => block_on(revive::run(args)),
        Command::Vouch(args) => block_on(recover::vouch(args)),
        Command::Completions { shell } => {
            help::print_completions(shell, Command::command());
            Ok(())
        }
    }
}

fn start_logging(json: bool) {
    logging::start(json);
    variables::warn_of_unknown(&Command::command());
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
