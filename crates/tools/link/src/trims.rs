//! Follows the source's deletions of records, whatever the topic's policy. Nothing else raises a linked topic's start.

use anyhow::{Context, Result};
use weir_client::{Client, Offsets};

use crate::cluster::{Clusters, Layout};
use crate::linked::{self, Linked};
use crate::records::{self, Bound};
use crate::survey::check_is_the_original;

/// The source's starts that are above Weir's, where the partition is `copied` that far.
pub async fn due(clusters: &Clusters, linked: &Linked, copied: &Offsets) -> Result<Offsets> {
    let names = Vec::from_iter(linked.keys().map(String::as_str));
    let starts = async |client: &Client, is_source: bool| {
        let layout = Layout::patiently(client, Some(&names)).await?;
        let is_it = |name| {
            linked
                .get(name)
                .is_some_and(|it| !is_source || layout.source_of(name).as_ref() == Some(&it.source))
        };
        let asked = copied
            .keys()
            .filter(|it| is_it(&it.topic))
            .filter_map(|it| Some((it, layout.leader(it).ok()?)));
        let listed = records::list(client, &Vec::from_iter(asked), Bound::Start).await;
        anyhow::Ok(Offsets::from_iter(
            listed.into_iter().filter_map(|(id, it)| Some((id, it.ok()?.offset))),
        ))
    };
    let (mut due, now) =
        (starts(&clusters.source, true).await?, starts(&clusters.weir, false).await?);
    due.retain(|id, start| now.get(id).is_some_and(|now| now < start) && *start <= copied[id]);
    let mut topics = Vec::from_iter(due.keys().map(|it| it.topic.clone()));
    topics.dedup();
    for name in topics {
        if check_is_the_original(clusters, &name, &linked[&name]).await.is_err() {
            due.retain(|id, _| id.topic != name);
        }
    }
    Ok(due)
}

pub async fn follow(weir: &Client, linked: &Linked, due: &Offsets) -> Result<()> {
    if due.is_empty() {
        return Ok(());
    }
    let trim = async || weir.delete_records(due).await;
    let trimmed = linked::change(weir, &linked::ids(linked, due.keys()), trim).await;
    trimmed.context("a trim at the source is not yet followed")
}
