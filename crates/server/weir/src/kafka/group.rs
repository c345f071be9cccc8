//! `weir group`.

use std::collections::{BTreeMap, BTreeSet};

use anstream::println;
use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde_json::json;
use weir_client::{Client, Group, GroupListing, Member, Offsets, Partition, Position, Topic};

use super::connecting::ClientArgs;
use super::undelete::{self, Deleted};
use super::{Confirmation, note_if_none, position, report};
use crate::table::{counted, or_dash, print_json, print_table, printable};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// Report in JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the groups
    #[command(after_help = "Example:\n  weir group list")]
    List {
        /// List the deletions of groups and of offsets that can still be undone
        #[arg(long)]
        deleted: bool,
    },
    /// Show a group's members, and its lag in each partition
    #[command(after_help = "Example:\n  weir group describe billing")]
    Describe { name: String },
    /// Make a stopped group skip records. Its offsets never move backward
    #[command(
        after_help = "Example:\n  weir group advance billing --topic scans --to 2h --dry-run"
    )]
    Advance(Advance),
    /// Delete a stopped group, or its offsets in one topic. That is how to start over
    #[command(after_help = "Example:\n  weir group delete billing --topic scans")]
    Delete {
        name: String,
        /// Only its offsets in this topic
        #[arg(long, short)]
        topic: Option<String>,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Undo the latest deletion of a group, or of some of its offsets. It keeps any higher offset that it has
    #[command(after_help = "Example:\n  weir group undelete billing")]
    Undelete(Deleted),
    /// Give up a group's deleted offsets for good. Those that it has now are left alone
    #[command(after_help = "Example:\n  weir group purge billing")]
    Purge {
        #[command(flatten)]
        which: Deleted,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(clap::Args)]
struct Advance {
    name: String,
    /// `end`, an offset, -N to leave the last N, a time such as 2027-01-31T08:00:00Z, or an age such as 2h
    #[arg(long, value_name = "WHERE", value_parser = position, allow_negative_numbers = true)]
    to: Position,
    /// [default: all for which the group has offsets]
    #[arg(long, short)]
    topic: Option<String>,
    /// [default: all]
    #[arg(long, short, value_delimiter = ',', requires = "topic")]
    partition: Vec<i32>,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

#[derive(Serialize)]
struct Progress<'a> {
    #[serde(flatten)]
    partition: &'a Partition,
    committed: Option<i64>,
    end: Option<i64>,
    lag: Option<i64>,
    member: Option<&'a str>,
}

pub async fn run(Args { command, json, client }: Args) -> Result<()> {
    let client = client.connect().await?;
    match command {
        Command::List { deleted: false } => list(&client, json).await,
        Command::List { deleted: true } => undelete::list_groups(&client, json).await,
        Command::Describe { name } => describe(&client, &name, json).await,
        Command::Advance(args) => advance(&client, args, json).await,
        Command::Delete { name, topic: None, confirmation } => {
            confirmation.ask(&format!("Delete {name} and its offsets?"))?;
            client.delete_group(&name).await?;
            report(json, "Group", &name, "deleted")
        }
        Command::Delete { name, topic: Some(topic), confirmation } => {
            let found = client.topic(&topic).await?;
            confirmation.ask(&format!("Delete the offsets of {name} in {topic}?"))?;
            client.check_is_same(&found).await?;
            client.delete_commits(&name, &found.select(&[])?).await?;
            report(json, "Group", &name, &format!("cleared of its offsets in {topic}"))
        }
        Command::Undelete(which) => {
            undelete::undelete_group(&client, &which).await?;
            report(json, "Group", &which.name, "given its offsets back")
        }
        Command::Purge { which, confirmation } => {
            undelete::purge_group(&client, &which, &confirmation).await?;
            report(json, "Group", &which.name, "purged of its deleted offsets")
        }
    }
}

async fn list(client: &Client, json: bool) -> Result<()> {
    let groups = client.groups().await?;
    if json {
        return print_json(&groups);
    }
    note_if_none(&groups, "groups");
    let rows = groups.into_iter().map(|it| [it.name, it.state, it.protocol]);
    print_table(["GROUP", "STATE", "PROTOCOL"], rows);
    Ok(())
}

async fn existing(client: &Client, name: &str) -> Result<Group> {
    let group = client.group(name).await?;
    group.with_context(|| format!("there is no group {name}; see `weir group list`"))
}

async fn describe(client: &Client, name: &str, json: bool) -> Result<()> {
    let group = existing(client, name).await?;
    // The commits first, so that no lag is below zero.
    let commits = client.committed(name).await?;
    let owners = group.members.iter().flat_map(|it| it.assigned.iter().map(move |own| (own, it)));
    let owners = BTreeMap::from_iter(owners);
    let partitions = BTreeSet::from_iter(commits.keys().chain(owners.keys().copied()));
    let topics = client.topics().await?;
    let led = topics.iter().flat_map(Topic::led).filter(|it| partitions.contains(it));
    let led = Vec::from_iter(led.cloned());
    let spans = client.spans(&led).await?;
    let progress = Vec::from_iter(partitions.into_iter().map(|partition| {
        let (committed, span) = (commits.get(partition).copied(), spans.get(partition));
        let (end, lag) = span.map(|it| (it.end, it.records_from(committed.unwrap_or(0)))).unzip();
        let member = owners.get(partition).map(|member| member.id.as_str());
        Progress { partition, committed, end, lag, member }
    }));
    let lag: i64 = progress.iter().filter_map(|it| it.lag).sum();
    if json {
        let mut report = json!(group);
        (report["lag"], report["partitions"]) = (lag.into(), json!(progress));
        return print_json(&report);
    }

    let GroupListing { state, protocol, .. } = &group.listing;
    let members = counted(group.members.len(), "member");
    let at_least = if progress.iter().any(|it| it.lag.is_none()) { "at least " } else { "" };
    println!("Group {name} is {state}, with {members} and a lag of {at_least}{lag}.");
    if !group.members.is_empty() {
        let assignor = printable(&group.assignor);
        println!("It uses the {protocol} protocol, and the assignor {assignor}.\n");
    }
    let rows = group.members.iter().map(|Member { id, instance, client, host, assigned }| {
        [
            id.clone(),
            or_dash(instance.as_ref()),
            client.clone(),
            host.clone(),
            assigned.len().to_string(),
        ]
    });
    print_table(["MEMBER", "INSTANCE", "CLIENT", "HOST", "PARTITIONS"], rows);
    println!();
    let rows = progress.iter().map(|it| {
        let [committed, end, lag] = [it.committed, it.end, it.lag].map(or_dash);
        let Partition { topic, index } = it.partition;
        [topic.clone(), index.to_string(), committed, end, lag, or_dash(it.member)]
    });
    print_table(["TOPIC", "PARTITION", "COMMITTED", "END", "LAG", "MEMBER"], rows);
    Ok(())
}

async fn advance(client: &Client, args: Advance, json: bool) -> Result<()> {
    let Advance { name, to, topic, partition, dry_run, confirmation } = args;
    let topics = client.topics().await?;
    let before = client.committed(&name).await?;
    let partitions = match topic {
        Some(topic) => client.topic(&topic).await?.select(&partition)?,
        None if before.is_empty() => {
            bail!("{name} has no offsets; check its name, or give --topic")
        }
        None => {
            let read = topics.iter().filter(|topic| before.keys().any(|it| it.topic == topic.name));
            read.map(|topic| topic.select(&[])).collect::<Result<Vec<_>>>()?.concat()
        }
    };
    let wanted = client.offsets_within_ends(&partitions, to).await?;
    let is_behind = |(it, to): &(Partition, i64)| before.get(it) < Some(to);
    let after = Offsets::from_iter(wanted.clone().into_iter().filter(is_behind));
    if after.is_empty() && wanted.iter().any(|(it, to)| before.get(it) > Some(to)) {
        bail!(
            "{name} is past that, and never goes back; to start over, `weir group delete {name}`"
        );
    }
    if !dry_run && !after.is_empty() {
        let count = counted(after.len(), "partition");
        confirmation.ask(&format!("Advance {name} in {count}? It cannot be moved back."))?;
        // Offsets of a topic that has been replaced meanwhile would skip the new one's records.
        for topic in topics.iter().filter(|topic| after.keys().any(|it| it.topic == topic.name)) {
            client.check_is_same(topic).await?;
        }
        client.commit(&name, &topics, &after).await?;
    }
    if json {
        let entry = |(it, to): (&Partition, _)| json!({"topic": it.topic, "partition": it.index, "from": before.get(it), "to": to});
        let partitions = Vec::from_iter(after.iter().map(entry));
        return print_json(&json!({"name": name, "dry_run": dry_run, "partitions": partitions}));
    }
    let rows = after.iter().map(|(it, to)| {
        [it.topic.clone(), it.index.to_string(), or_dash(before.get(it)), to.to_string()]
    });
    print_table(["TOPIC", "PARTITION", "FROM", "TO"], rows);
    let verb = if dry_run { "would be" } else { "was" };
    println!(
        "Group {name} {verb} advanced in {} of {}.",
        after.len(),
        counted(wanted.len(), "partition")
    );
    Ok(())
}
