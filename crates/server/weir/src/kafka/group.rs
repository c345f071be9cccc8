//! `weir group`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use weir_client::{
    Client, Consumer, Group, GroupListing, Member, Offsets, Partition, Position, Topic,
};

use super::undelete::{self, Deleted};
use super::{Args, Confirmation, note_if_none, position, report};
use crate::table::{counted, or_dash, print_json, print_table, printable};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the groups
    #[command(after_help = "Example:\n  weir group list")]
    List {
        /// List the deletions of groups and of offsets that can still be undone
        #[arg(long)]
        deleted: bool,
    },
    /// Show a group's members, and its lag in each partition
    #[command(after_help = "Example:\n  weir group describe billing")]
    Describe {
        name: String,
        /// Also show how old each partition's first unread record is. That reads it
        #[arg(long)]
        ages: bool,
    },
    /// Make a stopped group skip records
    #[command(
        after_help = "Example:\n  weir group advance billing --topic scans --to 2h --dry-run"
    )]
    Advance(Seek),
    /// Make a stopped group read records again. All of its partitions go back in one step
    #[command(after_help = "Example:\n  weir group rewind billing --topic scans --to 2h --dry-run")]
    Rewind(Seek),
    /// Let a group's commits lower its offsets, as on Kafka. The setting stays with the name
    #[command(
        after_help = "Examples:\n  weir group alter billing --allow-rewind\n  weir group alter --default --allow-rewind"
    )]
    Alter {
        #[arg(required_unless_present = "default", value_parser = clap::builder::NonEmptyStringValueParser::new())]
        name: Option<String>,
        /// Alter the cluster's default, which counts for every group without a setting of its own
        #[arg(long, conflicts_with = "name")]
        default: bool,
        #[command(flatten)]
        rewinds: Rewinds,
    },
    /// Delete a stopped group, or its offsets in one topic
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
#[group(required = true, multiple = false)]
pub struct Rewinds {
    /// Take commits below the group's offsets: seeks back, and resets by Kafka's tools
    #[arg(long)]
    allow_rewind: bool,
    /// Let no commit lower an offset
    #[arg(long)]
    no_allow_rewind: bool,
    /// Remove the setting
    #[arg(long)]
    reset: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Forward,
    Back,
}

#[derive(clap::Args)]
pub struct Seek {
    name: String,
    /// `start`, `end`, an offset, -N to leave the last N, a time such as 2027-01-31T08:00:00Z, or an age such as 2h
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
    #[serde(skip_serializing_if = "Option::is_none")]
    lag_ms: Option<u64>,
    member: Option<&'a str>,
}

pub async fn run(Args { command, json, client }: Args<Command>) -> Result<()> {
    let client = client.connect().await?;
    match command {
        Command::List { deleted: false } => list(&client, json).await,
        Command::List { deleted: true } => undelete::list_groups(&client, json).await,
        Command::Describe { name, ages } => describe(&client, &name, ages, json).await,
        Command::Advance(args) => seek(&client, args, Direction::Forward, json).await,
        Command::Rewind(args) => seek(&client, args, Direction::Back, json).await,
        Command::Alter { name, default: _, rewinds } => {
            let is_allowed = (!rewinds.reset).then_some(rewinds.allow_rewind);
            client.decide(async || client.allow_rewind(name.as_deref(), is_allowed).await).await?;
            let done = match is_allowed {
                Some(true) => "set to take lower commits",
                Some(false) => "set to ignore lower commits",
                None => "reset",
            };
            match name {
                Some(name) => report(json, "Group", &name, done),
                None => report(json, "The cluster's", "default", done),
            }
        }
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

/// How old the first record in each range is, by its timestamp, or 0 if there is none.
async fn ages_ms<'a>(
    client: &Client,
    topics: &[Topic],
    unread: impl Iterator<Item = (&'a Partition, Range<i64>)> + Clone,
) -> Result<BTreeMap<Partition, u64>> {
    let mut ages = BTreeMap::from_iter(unread.clone().map(|(it, _)| (it.clone(), 0)));
    for topic in topics {
        let own = unread.clone().filter(|(it, _)| it.topic == topic.name);
        let (starts, ends) =
            own.map(|(it, range)| ((it.clone(), range.start), (it.clone(), range.end))).unzip();
        let mut consumer = Consumer::new(client, topic, starts, ends);
        while let Some(mut records) = consumer.poll().await? {
            records.dedup_by(|later, first| later.0 == first.0);
            for (partition, _, record) in records {
                consumer.stop_reading(&partition);
                let age = crate::time::now().0.saturating_sub(record.timestamp);
                ages.insert(partition, age.max(0) as u64);
            }
        }
    }
    Ok(ages)
}

async fn describe(client: &Client, name: &str, with_ages: bool, json: bool) -> Result<()> {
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
    let unread = spans.iter().filter(|_| with_ages).map(|(partition, span)| {
        (partition, commits.get(partition).map_or(span.start, |&it| it.max(span.start))..span.end)
    });
    let ages = ages_ms(client, &topics, unread).await?;
    let progress = Vec::from_iter(partitions.into_iter().map(|partition| {
        let (committed, span) = (commits.get(partition).copied(), spans.get(partition));
        let (end, lag) = span.map(|it| (it.end, it.records_from(committed.unwrap_or(0)))).unzip();
        let member = owners.get(partition).map(|member| member.id.as_str());
        Progress { partition, committed, end, lag, lag_ms: ages.get(partition).copied(), member }
    }));
    let lag: i64 = progress.iter().filter_map(|it| it.lag).sum();
    if json {
        let mut report = json!(group);
        (report["lag"], report["partitions"]) = (lag.into(), json!(progress));
        return print_json(&report);
    }
    print_group(name, &group, &progress, lag, ages.into_values().max());
    Ok(())
}

fn print_group(name: &str, group: &Group, progress: &[Progress], lag: i64, oldest_ms: Option<u64>) {
    let GroupListing { state, protocol, .. } = &group.listing;
    let members = counted(group.members.len(), "member");
    let at_least = if progress.iter().any(|it| it.lag.is_none()) { "at least " } else { "" };
    println!("Group {name} is {state}, with {members} and a lag of {at_least}{lag}.");
    let in_words = |ms: u64| weir_input::duration::show(Duration::from_secs(ms / 1000));
    if let Some(oldest @ 1..) = oldest_ms {
        println!("Its oldest unread record was written {} ago.", in_words(oldest));
    }
    match group.rewinding {
        Some(it) if it.allows_rewind => {
            println!("It allows rewinds, so a commit may lower its offsets.")
        }
        Some(it) if it.ignored_lower_commits > 0 => println!(
            "It has ignored {} below its offsets, so a replay would not survive a restart.\n\
             To go back for good, use `weir group rewind`, or `weir group alter --allow-rewind`.",
            counted(it.ignored_lower_commits as usize, "commit")
        ),
        _ => {}
    }
    // While it rebalances, it has none.
    if !group.members.is_empty() && !group.assignor.is_empty() {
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
        let [committed, end, mut lag] = [it.committed, it.end, it.lag].map(or_dash);
        if let Some(ms @ 1..) = it.lag_ms {
            lag += &format!(" ({})", in_words(ms));
        }
        let Partition { topic, index } = it.partition;
        [topic.clone(), index.to_string(), committed, end, lag, or_dash(it.member)]
    });
    print_table(["TOPIC", "PARTITION", "COMMITTED", "END", "LAG", "MEMBER"], rows);
}

impl Seek {
    /// Those that it is to move the group in.
    async fn partitions(
        &self,
        client: &Client,
        direction: Direction,
        topics: &[Topic],
        before: &Offsets,
    ) -> Result<Vec<Partition>> {
        let Self { name, topic, partition, .. } = self;
        if direction == Direction::Back && before.is_empty() {
            bail!("{name} has no offsets to rewind; see `weir group list`");
        }
        let mut partitions = match topic {
            Some(topic) => client.topic(topic).await?.select(partition)?,
            None if before.is_empty() => {
                bail!("{name} has no offsets; check its name, or give --topic")
            }
            None => {
                let read =
                    topics.iter().filter(|topic| before.keys().any(|it| it.topic == topic.name));
                read.map(|topic| topic.select(&[])).collect::<Result<Vec<_>>>()?.concat()
            }
        };
        if direction == Direction::Back {
            // Given an offset where it has none, the group could skip records.
            partitions.retain(|it| before.contains_key(it));
            ensure!(
                !partitions.is_empty(),
                "{name} has no offsets there; see `weir group describe`"
            );
        }
        Ok(partitions)
    }
}

async fn seek(client: &Client, args: Seek, direction: Direction, json: bool) -> Result<()> {
    let Seek { ref name, to, dry_run, ref confirmation, .. } = args;
    let topics = client.topics().await?;
    let before = client.committed(name).await?;
    let partitions = args.partitions(client, direction, &topics, &before).await?;
    let mut wanted = client.offsets_within_ends(&partitions, to).await?;
    for (partition, start) in client.offsets(&partitions, Position::Start).await? {
        wanted.entry(partition).and_modify(|offset| *offset = start.max(*offset));
    }
    let moves = |(it, to): &(Partition, i64)| match direction {
        Direction::Forward => before.get(it).is_none_or(|from| from < to),
        Direction::Back => before.get(it).is_some_and(|from| from > to),
    };
    let after = Offsets::from_iter(wanted.clone().into_iter().filter(moves));
    if after.is_empty() && wanted.iter().any(|(it, to)| before.get(it) != Some(to)) {
        match direction {
            Direction::Forward => {
                bail!("{name} is past that, and this never goes back; use `weir group rewind`")
            }
            // It may be a repeat. An age names a later offset each time.
            Direction::Back
                if matches!(to, Position::Time(_))
                    || wanted.iter().any(|(it, to)| before.get(it) == Some(to)) => {}
            Direction::Back => bail!("{name} has not come that far; use `weir group advance`"),
        }
    }
    if direction == Direction::Back
        && let Err(why) = client.check_rewind(name, &after).await
    {
        // People look before they stop their consumers.
        ensure!(dry_run, why);
        eprintln!("Just now the rewind would be refused: {why:#}");
    }
    if !dry_run && !after.is_empty() {
        let count = counted(after.len(), "partition");
        confirmation.ask(&match direction {
            Direction::Forward => format!("Advance {name} in {count}? It will skip records."),
            Direction::Back => format!("Rewind {name} in {count}? It will read records again."),
        })?;
        // Offsets of a topic that has been replaced meanwhile would skip the new one's records.
        for topic in topics.iter().filter(|topic| after.keys().any(|it| it.topic == topic.name)) {
            client.check_is_same(topic).await?;
        }
        match direction {
            Direction::Forward => client.place(name, &topics, &after).await?,
            Direction::Back => client.rewind(name, &topics, &before, &after).await?,
        }
    } else if !dry_run && direction == Direction::Back {
        // It may be run again because the bucket lacked it.
        let mut present = before.clone();
        present.retain(|it, _| wanted.contains_key(it));
        client.rewind(name, &topics, &before, &present).await?;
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
    let moved = if direction == Direction::Back { "rewound" } else { "advanced" };
    let verb = if dry_run { "would be" } else { "was" };
    println!(
        "Group {name} {verb} {moved} in {} of {}.",
        after.len(),
        counted(wanted.len(), "partition")
    );
    Ok(())
}
