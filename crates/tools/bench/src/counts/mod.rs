//! `weir bench counts`: fills a cluster with topics, partitions, users or a group's members, while a
//! light producer, the *probe*, shows what that does to acknowledgements.
//!
//! Invariant: the run passes only if all that was made is found again: each record at its offset, each
//! user, and each partition with exactly one member.

mod members;
mod probe;
mod run;
mod topics;
mod users;

use anyhow::{Context, Result, ensure};
use weir_client::Address;

use self::run::{Run, Shape};
use crate::Args;
use crate::small_client::bootstrap;

pub fn run(args: &Args) -> Result<()> {
    let shape: Shape = toml::from_str(&args.set.join("\n")).context("reading --set")?;
    ensure!(
        shape.topics + shape.users + shape.classic_members + shape.consumer_members > 0,
        "give --set for one of topics, users, classic_members and consumer_members"
    );
    ensure!(
        shape.partitions_each > 0 && shape.records_per_s > 0,
        "partitions_each and records_per_s cannot be 0"
    );
    ensure!(!shape.only_check || args.run_id.is_some(), "give the --run-id of the run to check");
    weir_process::allow_many_files();
    let bootstrap = bootstrap(args)?;
    let id = args.run_id.clone().unwrap_or_else(|| format!("{:08x}", rand::random::<u32>()));
    let run = Run { shape, id, brokers: Address::of_bootstrap(&bootstrap)?, bootstrap };
    topics::measure(&run)?;
    users::measure(&run)?;
    members::measure(&run)
}
