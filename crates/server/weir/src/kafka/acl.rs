//! `weir acl`.

use std::net::IpAddr;

use anstream::eprintln;
use anyhow::{Result, ensure};
use clap::ValueEnum;
use weir_client::{Acl, Operation, Resource};
use weir_input::user_name;

use super::{Args, Confirmation, note_if_none};
use crate::table::{counted, or_dash, print_json, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Allow a user each of some operations on each of some resources, or deny them
    #[command(after_help = "Examples:
  weir acl create van-17 --operation write --topic scans
  weir acl create billing --operation read --topic scans --group billing")]
    Create {
        /// A user, or * for all
        #[arg(value_name = "USER")]
        name: String,
        #[command(flatten)]
        parts: Parts,
    },
    /// List the ACLs that have all that is given
    #[command(after_help = "Example:\n  weir acl list --topic scans")]
    List {
        #[arg(value_name = "USER")]
        name: Option<String>,
        #[command(flatten)]
        parts: Parts,
    },
    /// Delete the ACLs that `list` shows for the same arguments
    #[command(after_help = "Example:\n  weir acl delete van-17 --topic scans")]
    Delete {
        #[arg(value_name = "USER", required_unless_present_any = ["topic", "group", "transactional_id", "cluster"])]
        name: Option<String>,
        #[command(flatten)]
        parts: Parts,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(clap::Args)]
pub struct Parts {
    /// A producer needs write on its topic, and a consumer read on its topic and its group
    #[arg(long, short, value_delimiter = ',', ignore_case = true)]
    operation: Vec<Operation>,
    /// A topic, or * for all
    #[arg(long, short)]
    topic: Vec<String>,
    /// A group, or * for all
    #[arg(long, short)]
    group: Vec<String>,
    /// A transactional id, or * for all. Its producer needs write on it
    #[arg(long, value_name = "ID")]
    transactional_id: Vec<String>,
    /// The cluster itself
    #[arg(long)]
    cluster: bool,
    /// Every topic, group or transactional id whose name begins so
    #[arg(long)]
    prefixed: bool,
    /// Only from this address
    #[arg(long, value_name = "IP")]
    host: Option<IpAddr>,
    /// A denial, which beats any allowance
    #[arg(long)]
    deny: bool,
}

pub async fn run(Args { command, json, client }: Args<Command>) -> Result<()> {
    let client = client.connect().await?;
    let matching = async |name: &Option<String>, parts: &Parts| {
        let mut acls = client.acls(name.as_deref().map(user_name)).await?;
        acls.retain(|acl| parts.matches(acl));
        anyhow::Ok(acls)
    };
    match command {
        Command::Create { name, parts } => {
            let acls = parts.acls_of(user_name(&name));
            ensure!(
                !acls.is_empty(),
                "give --operation, and --topic, --group, --transactional-id or --cluster"
            );
            let create = async || {
                for acl in &acls {
                    client.create_acl(acl).await?;
                }
                Ok(())
            };
            client.decide(create).await?;
            print(&acls, json)?;
            eprintln!("Created {}.", counted(acls.len(), "ACL"));
        }
        Command::List { name, parts } => {
            let acls = matching(&name, &parts).await?;
            print(&acls, json)?;
            note_if_none(&acls, "such ACLs");
        }
        Command::Delete { name, parts, confirmation } => {
            let delete = async || {
                let acls = matching(&name, &parts).await?;
                ensure!(!acls.is_empty(), "there is no such ACL; see `weir acl list`");
                print(&acls, json)?;
                confirmation.ask("Delete these?")?;
                for acl in &acls {
                    client.delete_acl(acl).await?;
                }
                Ok(acls)
            };
            let acls = client.decide(delete).await?;
            eprintln!("Deleted {}.", counted(acls.len(), "ACL"));
            // The broker may have been behind when it listed them. It is not, now that it has answered.
            let left = matching(&name, &parts).await?;
            ensure!(left.is_empty(), "{} more had been created; ask again", left.len());
        }
    }
    Ok(())
}

impl Parts {
    fn resources(&self) -> Vec<Resource> {
        let topics = self.topic.iter().cloned().map(Resource::Topic);
        let groups = self.group.iter().cloned().map(Resource::Group);
        let ids = self.transactional_id.iter().cloned().map(Resource::TransactionalId);
        topics.chain(groups).chain(ids).chain(self.cluster.then_some(Resource::Cluster)).collect()
    }

    fn acls_of(&self, user: &str) -> Vec<Acl> {
        let on = |resource: Resource| {
            self.operation.iter().map(move |&operation| Acl {
                user: user.into(),
                prefixed: self.prefixed && resource != Resource::Cluster,
                resource: resource.clone(),
                operation,
                allow: !self.deny,
                host: self.host.map_or("*".into(), |host| host.to_string()),
            })
        };
        self.resources().into_iter().flat_map(on).collect()
    }

    fn matches(&self, acl: &Acl) -> bool {
        let resources = self.resources();
        (resources.is_empty() || resources.contains(&acl.resource))
            && (self.operation.is_empty() || self.operation.contains(&acl.operation))
            && (!self.prefixed || acl.prefixed || acl.resource == Resource::Cluster && self.cluster)
            && (!self.deny || !acl.allow)
            && self.host.is_none_or(|host| acl.host.parse() == Ok(host))
    }
}

fn print(acls: &[Acl], json: bool) -> Result<()> {
    if json {
        return print_json(&acls);
    }
    let rows = acls.iter().map(|Acl { user, resource, prefixed, operation, allow, host }| {
        let (kind, name) = match resource {
            Resource::Topic(name) => ("topic", Some(name)),
            Resource::Group(name) => ("group", Some(name)),
            Resource::TransactionalId(name) => ("transactional-id", Some(name)),
            Resource::Cluster => ("cluster", None),
        };
        let operation = operation.to_possible_value().expect("none is skipped");
        let permission = if *allow { "allow" } else { "deny" };
        let pattern = if *prefixed { "prefixed" } else { "literal" };
        [user, permission, operation.get_name(), kind, &or_dash(name), pattern, host]
            .map(String::from)
    });
    print_table(["USER", "PERMISSION", "OPERATION", "RESOURCE", "NAME", "PATTERN", "HOST"], rows);
    Ok(())
}
