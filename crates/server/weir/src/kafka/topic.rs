//! `weir topic`.

use anstream::println;
use anyhow::{Result, ensure};
use serde_json::json;
use weir_client::{Client, Placement, Position, Topic};

use super::undelete::{self, Deleted};
use super::{Args, Confirmation, assignment, position};
use crate::table::{commas, counted, or_dash, print_json, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a topic
    #[command(
        after_help = "Example:\n  weir topic create scans --partitions 100 --set retention.ms=86400000"
    )]
    Create {
        name: String,
        /// [default: the brokers' topics.partitions]
        #[arg(long, short, value_parser = clap::value_parser!(i32).range(1..))]
        partitions: Option<i32>,
        /// One of the settings in docs/topics.md
        #[arg(long, value_name = "NAME=VALUE", value_parser = assignment)]
        set: Vec<(String, String)>,
        /// Succeed if it exists, and leave it as it is
        #[arg(long)]
        if_not_exists: bool,
    },
    /// List the topics
    #[command(after_help = "Example:\n  weir topic list")]
    List {
        /// List those that are deleted, and can still be brought back
        #[arg(long)]
        deleted: bool,
    },
    /// Show a topic's settings, and each partition's brokers and offsets
    #[command(after_help = "Example:\n  weir topic describe scans")]
    Describe {
        name: String,
        /// Show the settings that are at their defaults too
        #[arg(long)]
        all_settings: bool,
    },
    /// Change a topic's settings, or add partitions
    #[command(
        after_help = "Example:\n  weir topic alter scans --partitions 200 --unset retention.ms"
    )]
    Alter {
        name: String,
        #[command(flatten)]
        changes: Changes,
    },
    /// Delete a topic's oldest records
    #[command(after_help = "Example:\n  weir topic trim scans --partition 3 --before 1201")]
    Trim {
        name: String,
        /// An offset, `end`, a time such as 2027-01-31T08:00:00Z, or an age such as 30d
        #[arg(long, value_name = "WHERE", value_parser = position, allow_negative_numbers = true)]
        before: Position,
        /// [default: all]
        #[arg(long, short, value_delimiter = ',')]
        partition: Vec<i32>,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Delete a topic, and all its records. It can be brought back for a day
    #[command(after_help = "Example:\n  weir topic delete scans")]
    Delete {
        name: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Bring a deleted topic back, with its records, its settings and its groups' offsets
    #[command(after_help = "Example:\n  weir topic undelete scans --as old-scans")]
    Undelete {
        #[command(flatten)]
        which: Deleted,
        /// Give it this name. No live topic is ever replaced [default: the name that it had]
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<String>,
        /// Take a name that another topic has had meanwhile. Stop that topic's consumers first, or they can skip records
        #[arg(long)]
        consumers_stopped: bool,
    },
    /// Give up the deleted topics of this name for good. A live one is left alone
    #[command(after_help = "Example:\n  weir topic purge scans")]
    Purge {
        #[command(flatten)]
        which: Deleted,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(Clone, clap::Args)]
#[group(required = true)]
pub struct Changes {
    /// How many it should have in all. Keys then go to other partitions than before
    #[arg(long, short)]
    partitions: Option<i32>,
    /// One of the settings in docs/topics.md
    #[arg(long, value_name = "NAME=VALUE", value_parser = assignment)]
    set: Vec<(String, String)>,
    /// Put a setting back to its default
    #[arg(long, value_name = "NAME")]
    unset: Vec<String>,
}

pub async fn run(Args { command, json, client }: Args<Command>) -> Result<()> {
    let client = client.connect().await?;
    let (name, done) = match command {
        Command::List { deleted: false } => return list(&client, json).await,
        Command::List { deleted: true } => return undelete::list_topics(&client, json).await,
        Command::Describe { name, all_settings } => {
            return describe(client, &name, all_settings, json).await;
        }
        Command::Create { name, partitions, set, if_not_exists } => {
            let is_new =
                client.decide(async || client.create_topic(&name, partitions, &set).await).await?;
            ensure!(is_new || if_not_exists, "{name} exists; change it with `weir topic alter`");
            (name, if is_new { "created" } else { "left as it was" })
        }
        Command::Alter { name, changes } => {
            client.decide(async || alter(&client, &name, changes.clone()).await).await?;
            (name, "altered")
        }
        Command::Trim { name, before, partition, confirmation } => {
            client
                .decide(async || trim(&client, &name, &partition, before, &confirmation).await)
                .await?;
            (name, "trimmed")
        }
        Command::Delete { name, confirmation } => {
            let delete = async || {
                let topic = client.topic(&name).await?;
                confirmation.ask(&format!("Delete {name} and all its records?"))?;
                client.delete_topic(&topic).await
            };
            client.decide(delete).await?;
            (name, "deleted")
        }
        Command::Undelete { which, new_name, consumers_stopped } => {
            let name = new_name.unwrap_or_else(|| which.name.clone());
            undelete::undelete_topic(&client, &which, &name, consumers_stopped).await?;
            (name, "brought back")
        }
        Command::Purge { which, confirmation } => {
            undelete::purge_topics(&client, &which, &confirmation).await?;
            (which.name, "purged")
        }
    };
    super::report(json, "Topic", &name, done)
}

async fn trim(
    client: &Client,
    name: &str,
    partitions: &[i32],
    before: Position,
    confirmation: &Confirmation,
) -> Result<()> {
    let topic = client.topic(name).await?;
    let partitions = topic.select(partitions)?;
    let starts = client.offsets_within_ends(&partitions, before).await?;
    let spans = client.spans(&partitions).await?.into_values().zip(starts.values());
    let gone: i64 = spans.map(|(span, &new)| span.records_from(0) - span.records_from(new)).sum();
    confirmation.ask(&format!("Delete the oldest {} of {name}?", counted(gone, "offset")))?;
    client.check_is_same(&topic).await?;
    client.delete_records(&starts).await
}

async fn alter(client: &Client, name: &str, changes: Changes) -> Result<()> {
    let Changes { partitions, set, unset } = changes;
    let has = client.topic(name).await?.partitions.len() as i32;
    ensure!(
        partitions.is_none_or(|it| it >= has),
        "{name} has {has} partitions, and cannot lose any"
    );
    let set = set.into_iter().map(|(name, value)| (name, Some(value)));
    let settings = Vec::from_iter(set.chain(unset.into_iter().map(|it| (it, None))));
    match partitions {
        None if settings.is_empty() => Ok(()),
        None => client.change_settings(name, settings.into_iter()).await,
        Some(partitions) if settings.is_empty() => client.grow_topic(name, partitions).await,
        // Neither can be undone, since a shorter retention deletes at once.
        Some(partitions) => {
            client.check_growth(name, partitions).await?;
            client.change_settings(name, settings.into_iter()).await?;
            let grown = client.grow_topic(name, partitions).await;
            grown.map_err(|why| {
                why.context("the settings were changed, but adding partitions failed")
            })
        }
    }
}

async fn list(client: &Client, json: bool) -> Result<()> {
    let topics = client.topics().await?;
    let offline = |topic: &Topic| topic.partitions.len() - topic.led().count();
    if json {
        let entry = |it: &Topic| json!({"name": it.name, "partitions": it.partitions.len(), "without_leader": offline(it)});
        return print_json(&Vec::from_iter(topics.iter().map(entry)));
    }
    let row =
        |it: &Topic| [it.name.clone(), it.partitions.len().to_string(), offline(it).to_string()];
    print_table(["TOPIC", "PARTITIONS", "WITHOUT A LEADER"], topics.iter().map(row));
    super::note_if_none(&topics, "topics");
    Ok(())
}

async fn describe(client: Client, name: &str, all_settings: bool, json: bool) -> Result<()> {
    let topic = client.topic(name).await?;
    let led = Vec::from_iter(topic.led().cloned());
    let starts = client.offsets(&led, Position::Start).await?;
    let ends = client.offsets(&led, Position::End).await?;
    // A user who may read a topic may not always see its settings.
    let settings = client.settings(name).await;
    let settings =
        settings.inspect_err(|why| anstream::eprintln!("weir: no settings: {why:#}")).ok();
    if json {
        let stable = client.reading_committed(true).offsets(&led, Position::End).await?;
        let partitions = topic.partitions.iter().map(|(partition, it)| {
            json!({
                "partition": partition.index, "leader": it.leader, "replicas": it.replicas,
                "in_sync": it.in_sync, "start": starts.get(partition), "end": ends.get(partition),
                "stable": stable.get(partition).min(ends.get(partition)),
            })
        });
        let partitions = Vec::from_iter(partitions);
        return print_json(&json!({"name": name, "partitions": partitions, "settings": settings}));
    }
    println!("Topic {name} has {}.\n", counted(topic.partitions.len(), "partition"));
    let is_shown =
        |it: &weir_client::Setting| all_settings || !it.is_default || it.name == "retention.ms";
    let settings = settings
        .into_iter()
        .flatten()
        .filter(is_shown)
        .map(|it| [it.name, it.value, if it.is_default { "default" } else { "topic" }.into()]);
    print_table(["SETTING", "VALUE", "SOURCE"], settings);
    println!();
    let rows =
        topic.partitions.iter().map(|(partition, Placement { leader, replicas, in_sync })| {
            let [start, end] = [&starts, &ends].map(|offsets| or_dash(offsets.get(partition)));
            [
                partition.index.to_string(),
                or_dash(*leader),
                commas(replicas),
                commas(in_sync),
                start,
                end,
            ]
        });
    print_table(["PARTITION", "LEADER", "REPLICAS", "IN SYNC", "START", "END"], rows);
    Ok(())
}
