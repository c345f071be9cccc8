//! What `weir topic` and `weir group` do with things that are deleted, and not yet purged.

use anstream::eprintln;
use anyhow::{Result, ensure};
use weir_client::{Client, Deletion};
use weir_types::Timestamp;

use super::{Confirmation, note_if_none};
use crate::table::{counted, print_json, print_table};
use crate::time;

#[derive(clap::Args)]
pub struct Deleted {
    pub name: String,
    /// Which deletion, if the name has had several. `list --deleted` shows their ids
    #[arg(long)]
    id: Option<u64>,
}

impl Deleted {
    /// Those that are meant, oldest first. `kind` is `topic` or `group`.
    fn among<T>(&self, mut all: Vec<Deletion<T>>, kind: &str) -> Result<Vec<Deletion<T>>> {
        let Self { name, id } = self;
        all.retain(|it| it.name == *name && id.is_none_or(|id| id == it.id));
        let with = id.map(|id| format!(" with the id {id}")).unwrap_or_default();
        ensure!(
            !all.is_empty(),
            "no deleted {kind} {name}{with} is kept; see `weir {kind} list --deleted`, as a \
             super user if your ACLs have changed since the deletion"
        );
        Ok(all)
    }

    fn latest<T>(&self, all: Vec<Deletion<T>>, kind: &str) -> Result<Deletion<T>> {
        let mut meant = self.among(all, kind)?;
        let (count, latest) = (meant.len(), meant.pop().expect("there is one at least"));
        if count > 1 {
            eprintln!(
                "This is the latest of {count} deletions of {}; see `weir {kind} list --deleted`.",
                self.name
            );
        }
        Ok(latest)
    }
}

pub(super) async fn list_topics(client: &Client, json: bool) -> Result<()> {
    let deleted = client.deleted_topics().await?;
    if json {
        return print_json(&deleted);
    }
    note_if_none(&deleted, "deleted topics");
    let rows = deleted
        .iter()
        .map(|it| [it.name.clone(), it.id.to_string(), when(it), it.of.partitions.to_string()]);
    print_table(["TOPIC", "ID", "DELETED", "PARTITIONS"], rows);
    Ok(())
}

pub(super) async fn undelete_topic(
    client: &Client,
    which: &Deleted,
    name: &str,
    consumers_stopped: bool,
) -> Result<()> {
    let deletion = which.latest(client.deleted_topics().await?, "topic")?;
    ensure!(
        client.topics().await?.iter().all(|it| it.name != name),
        "another topic is named {name} now; choose a name with --as NAME"
    );
    client.undelete_topic(&deletion, name, consumers_stopped).await
}

pub(super) async fn purge_topics(
    client: &Client,
    which: &Deleted,
    confirmation: &Confirmation,
) -> Result<()> {
    let meant = which.among(client.deleted_topics().await?, "topic")?;
    let count = counted(meant.len(), "deleted topic");
    confirmation.ask(&format!("Purge {count} named {}? That cannot be undone.", which.name))?;
    for deletion in &meant {
        client.purge_topic(deletion).await?;
    }
    Ok(())
}

pub(super) async fn list_groups(client: &Client, json: bool) -> Result<()> {
    let deleted = client.deleted_groups().await?;
    if json {
        return print_json(&deleted);
    }
    note_if_none(&deleted, "deleted groups or offsets");
    let rows = deleted.iter().map(|it| {
        [
            it.name.clone(),
            it.id.to_string(),
            when(it),
            it.of.offsets.to_string(),
            it.of.topics.join(","),
        ]
    });
    print_table(["GROUP", "ID", "DELETED", "OFFSETS", "TOPICS"], rows);
    Ok(())
}

pub(super) async fn undelete_group(client: &Client, which: &Deleted) -> Result<()> {
    client.undelete_group(&which.latest(client.deleted_groups().await?, "group")?).await
}

pub(super) async fn purge_group(
    client: &Client,
    which: &Deleted,
    confirmation: &Confirmation,
) -> Result<()> {
    let meant = which.among(client.deleted_groups().await?, "group")?;
    confirmation
        .ask(&format!("Purge the deleted offsets of {}? That cannot be undone.", which.name))?;
    for deletion in &meant {
        client.purge_group(deletion).await?;
    }
    Ok(())
}

/// The leader dates a deletion as a chore, a little afterwards.
fn when<T>(deletion: &Deletion<T>) -> String {
    deletion.deleted_at_ms.map_or("recently".into(), |it| time::in_utc(Timestamp(it)))
}
