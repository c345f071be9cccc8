//! `weir quota`.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use weir_client::{QuotaEntity, Quotas};

use super::{Args, assignment, note_if_none, report};
use crate::table::{or_dash, print_json, print_table};

const USER: &str = "user";
const CLIENT_ID: &str = "client-id";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Hold a user, a client id or a pair of them to rates, which count for the whole cluster
    #[command(
        after_help = "Example:\n  weir quota set --for-user backfill producer_byte_rate=50MB"
    )]
    Set {
        #[command(flatten)]
        entity: Entity,
        /// producer_byte_rate, consumer_byte_rate, request_percentage or controller_mutation_rate
        #[arg(value_name = "QUOTA=RATE", value_parser = rate, required = true)]
        rates: Vec<(String, f64)>,
    },
    /// List the quotas
    #[command(after_help = "Example:\n  weir quota list")]
    List,
    /// Remove quotas
    #[command(after_help = "Example:\n  weir quota delete --for-user backfill")]
    Delete {
        #[command(flatten)]
        entity: Entity,
        /// Which [default: all that it has]
        #[arg(value_name = "QUOTA")]
        names: Vec<String>,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Entity {
    /// For this user. `--user` is whom this command logs in as
    #[arg(long, value_name = "NAME")]
    for_user: Option<String>,
    /// For each user that has no quota of its own
    #[arg(long, conflicts_with = "for_user")]
    for_each_user: bool,
    /// For this client id
    #[arg(long, value_name = "ID")]
    for_client: Option<String>,
    /// For each client id that has no quota of its own
    #[arg(long, conflicts_with = "for_client")]
    for_each_client: bool,
}

pub async fn run(Args { command, json, client }: Args<Command>) -> Result<()> {
    let client = client.connect().await?;
    match command {
        Command::Set { entity, rates } => {
            let entity = entity.parts();
            let changes = Vec::from_iter(rates.into_iter().map(|(name, rate)| (name, Some(rate))));
            client.decide(async || client.alter_quotas(&entity, &changes).await).await?;
            report(json, "The quota for", &in_words(&entity), "set")
        }
        Command::List if json => print_json(&client.quotas().await?),
        Command::List => {
            let all = client.quotas().await?;
            note_if_none(&all, "quotas");
            let rows = all.iter().flat_map(|Quotas { entity, rates }| {
                let part =
                    |kind| or_dash(entity.get(kind).map(|it| it.as_deref().unwrap_or("(each)")));
                rates.iter().map(move |(name, rate)| {
                    [part(USER), part(CLIENT_ID), name.clone(), rate.to_string()]
                })
            });
            print_table(["USER", "CLIENT", "QUOTA", "RATE"], rows);
            Ok(())
        }
        Command::Delete { entity, names } => {
            let entity = entity.parts();
            let delete = async || {
                let found = client.quotas().await?.into_iter().find(|it| it.entity == entity);
                let lacks = || format!("{} has no quota; see `weir quota list`", in_words(&entity));
                let had = Vec::from_iter(found.with_context(lacks)?.rates.into_keys());
                let names = if names.is_empty() { &had } else { &names };
                let changes = Vec::from_iter(names.iter().map(|name| (name.clone(), None)));
                client.alter_quotas(&entity, &changes).await
            };
            client.decide(delete).await?;
            report(json, "The quota for", &in_words(&entity), "deleted")
        }
    }
}

impl Entity {
    fn parts(self) -> QuotaEntity {
        let user = self.for_user.map(|name| weir_input::user_name(&name).to_owned());
        let parts =
            [(USER, user, self.for_each_user), (CLIENT_ID, self.for_client, self.for_each_client)];
        let given = parts.into_iter().filter(|(_, name, is_default)| name.is_some() || *is_default);
        given.map(|(kind, name, _)| (kind.to_owned(), name)).collect()
    }
}

fn in_words(entity: &QuotaEntity) -> String {
    let parts = entity.iter().rev().map(|(kind, name)| match name {
        Some(name) => format!("{kind} {name}"),
        None => format!("each {kind}"),
    });
    Vec::from_iter(parts).join(" with ")
}

/// A rate of bytes may have a unit.
fn rate(text: &str) -> Result<(String, f64), String> {
    let (name, value) = assignment(text)?;
    let bytes = || value.parse::<ByteSize>().ok().filter(|_| name.ends_with("_byte_rate"));
    let rate = value.parse().ok().or_else(|| Some(bytes()?.as_u64() as f64));
    let rate = rate.ok_or("give a number for each second, such as 100, or 50MB for bytes")?;
    Ok((name, rate))
}
