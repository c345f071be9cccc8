//! `weir link`: copies another cluster's topics at their own offsets. The work is `weir-link`'s.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anstream::println;
use anyhow::{Result, ensure};
use weir_link::{
    Accepted, Endpoint, Notes, PartitionStatus, PromoteOptions, Promotion, RunOptions, Selection,
    Status,
};

use super::Confirmation;
use super::connecting::ClientArgs;
use crate::table::{commas, counted, or_dash, print_json, print_table, printable};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The source's brokers: Kafka's, or another Weir's
    #[arg(long, global = true, value_name = "HOST:PORT,...")]
    from: Option<String>,
    /// Kafka's client properties for the source, with its TLS and its login
    #[arg(long, global = true, value_name = "FILE")]
    from_config: Option<PathBuf>,
    /// A pattern for whole names [default: all that do not begin with __]
    #[arg(long, global = true, value_name = "REGEX")]
    topics: Option<Selection>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Copy topics, groups' offsets, ACLs and quotas, until it is stopped
    Run {
        /// How many threads copy records
        #[arg(long, default_value = "4", value_parser = clap::value_parser!(u8).range(1..))]
        threads: u8,
        /// Serve /metrics here
        #[arg(long, value_name = "IP:PORT")]
        metrics: Option<SocketAddr>,
        /// Link topics whose names deleted topics of Weir have had, and so use their offsets again
        #[arg(long)]
        reuse_names: bool,
    },
    /// Show how far each topic is copied, and what cannot be
    Status {
        /// Fail if a partition has stopped or is unknown, or if the clusters differ
        #[arg(long)]
        check: bool,
        /// Read compacted topics in both clusters, as a promotion does, for deleted keys that live on in Weir
        #[arg(long)]
        compare_keys: bool,
        #[command(flatten)]
        accepted: AcceptedArgs,
    },
    /// Copy the last records and offsets, and open topics for writes
    Promote {
        /// Only check that the source is ready
        #[arg(long)]
        dry_run: bool,
        /// How long the source must stand still
        #[arg(long, default_value = "2s", value_parser = weir_input::duration::parse)]
        quiet_for: Duration,
        #[command(flatten)]
        accepted: AcceptedArgs,
        /// Do not read compacted topics, though keys that the source has deleted may live on in Weir
        #[arg(long)]
        accept_deleted_keys: bool,
        /// Do without the source, and give up the records and the groups' offsets that are not copied
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(clap::Args)]
struct AcceptedArgs {
    /// Let these groups go on from their offsets on Weir, though they would read other records at the source
    #[arg(long, value_name = "REGEX")]
    accept_groups: Option<Selection>,
    /// Go on though Weir has ACLs that the source has not, or though ACLs cannot be copied
    #[arg(long)]
    accept_acls: bool,
    /// Go on though Weir has deleted records that the source has, and that their retention keeps
    #[arg(long)]
    accept_deleted_records: bool,
}

impl From<AcceptedArgs> for Accepted {
    fn from(it: AcceptedArgs) -> Self {
        Self {
            groups: it.accept_groups,
            acls: it.accept_acls,
            deleted_records: it.accept_deleted_records,
        }
    }
}

pub async fn run(Args { command, from, from_config, topics, json, client }: Args) -> Result<()> {
    let (weir, selection) = (client.endpoint()?, topics.unwrap_or_default());
    let source = || Endpoint::of_source(from.as_deref(), from_config.as_deref(), weir.patience);
    match command {
        Command::Run { threads, metrics, reuse_names: reuses_names } => {
            let threads = NonZero::new(threads.into()).expect("it is at least 1");
            weir_link::run(
                &source()?,
                &weir,
                RunOptions { selection, threads, reuses_names, metrics },
            )
            .await
        }
        Command::Status { check, compare_keys, accepted } => {
            let status =
                weir_link::status(&source()?, &weir, &selection, &accepted.into(), compare_keys)
                    .await?;
            if json {
                print_json(&status)?
            } else {
                print_status(&status)
            }
            let stopped = status.partitions.iter().filter(|it| it.stopped.is_some()).count();
            ensure!(
                !check || stopped == 0,
                "{} cannot be copied on",
                counted(stopped, "partition")
            );
            let is_known = status.partitions.iter().all(|it| it.waiting.is_none());
            ensure!(
                !check || (is_known && status.differences.is_empty()),
                "a promotion would refuse"
            );
            Ok(())
        }
        Command::Promote {
            dry_run,
            quiet_for,
            accepted,
            accept_deleted_keys,
            accept_data_loss,
            confirmation,
        } => {
            let promotion = if accept_data_loss {
                let confirm = |topics: &str| {
                    confirmation.ask(&format!("Give up the records and the groups' offsets that are not copied, in {topics}?"))
                };
                weir_link::promote_without_source(&weir, &selection, dry_run, confirm).await?
            } else {
                let options = PromoteOptions {
                    selection,
                    quiet: quiet_for,
                    is_dry_run: dry_run,
                    accepted: accepted.into(),
                    accepts_deleted_keys: accept_deleted_keys,
                };
                weir_link::promote(&source()?, &weir, &options).await?
            };
            if json {
                return print_json(&promotion);
            }
            print_promotion(&promotion, dry_run);
            Ok(())
        }
    }
}

fn print_status(Status { partitions, open, differences, notes }: &Status) {
    let topics = partitions.chunk_by(|a, b| a.partition.topic == b.partition.topic).map(|all| {
        let lag: Option<i64> = all.iter().map(PartitionStatus::lag).sum();
        let state = match lag {
            _ if all.iter().any(|it| it.stopped.is_some()) => "stopped",
            _ if all.iter().any(|it| it.waiting.is_some()) => "unknown",
            None => "unknown",
            Some(0) => "caught up",
            Some(_) => "behind",
        };
        [all[0].partition.topic.clone(), all.len().to_string(), or_dash(lag), state.into()]
    });
    match partitions.is_empty() {
        true => println!("No topic that this user can see is linked to that source."),
        false => print_table(["TOPIC", "PARTITIONS", "LAG", "STATE"], topics),
    }
    for PartitionStatus { partition, stopped, waiting, .. } in partitions {
        stopped.iter().for_each(|why| println!("{partition} has stopped: {}.", printable(why)));
        waiting.iter().for_each(|why| println!("{partition} is unknown: {}.", printable(why)));
    }
    if !open.is_empty() {
        println!("Open for writes on Weir, and not copied: {}.", commas(open));
    }
    differences
        .iter()
        .for_each(|it| println!("A promotion would refuse, since {}.", printable(it)));
    print_notes(notes);
}

fn print_promotion(Promotion { promoted, open_already, notes }: &Promotion, is_dry_run: bool) {
    let done = if is_dry_run { "can be promoted" } else { "was promoted" };
    promoted.iter().for_each(|name| println!("Topic {name} {done}."));
    open_already.iter().for_each(|name| println!("Topic {name} is open for writes already."));
    print_notes(notes);
}

fn print_notes(notes: &Notes) {
    notes.iter().for_each(|note| println!("Note: {}.", printable(note)));
}
