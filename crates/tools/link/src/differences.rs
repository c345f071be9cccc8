//! Refuses a promotion over differences between the clusters that copying does not mend.
//!
//! Invariant: it changes nothing. Only the operator knows which cluster is right, so each refusal names both ways out.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use weir_client::{Client, Offsets, Partition};

use crate::cluster::{Clusters, Layout};
use crate::groups::{self, Commits, ListedGroup};
use crate::records::Bound;
use crate::rights::Rights;
use crate::survey::offsets;
use crate::topics::{self, Linked, Selection, Topics};

const MOST_NAMED: usize = 20;

/// An application would begin on Weir without those records: Streams, for one, with an empty changelog.
pub async fn check_topics(Clusters { source, weir }: &Clusters, topics: &Topics) -> Result<()> {
    ensure!(
        topics.left_out.is_empty(),
        "these topics are not linked: {}. Run the link, which says why if it cannot link them, or leave them out with --topics",
        some_of(&topics.left_out)
    );
    let open = Vec::from_iter(topics.open.iter().map(String::as_str));
    let there = ends_of(source, &open).await.context("at the source")?;
    let here = ends_of(weir, &open).await.context("in Weir")?;
    let short = there.iter().filter(|(id, end)| here.get(id).unwrap_or(&0) < end);
    let short = BTreeSet::from_iter(short.map(|it| &it.0.topic));
    ensure!(
        short.is_empty(),
        "these topics are open for writes on Weir, but the source has records beyond their ends: {}. They were \
         never linked, or the source was written to after their promotion. Leave them out with --topics, or \
         delete them on Weir and run the link",
        some_of(short)
    );
    Ok(())
}

/// Fails if a group would skip records on Weir that it would read at the source.
pub async fn check_groups(
    Clusters { source, weir }: &Clusters,
    linked: &Linked,
    at_source: &BTreeMap<String, Commits>,
    accepted: Option<&Selection>,
) -> Result<()> {
    // Weir is asked first, since its starts follow the source's.
    let all = Vec::from_iter(topics::partitions(linked));
    let here = offsets(weir, &all, Bound::Start).await.context("in Weir")?;
    let there = offsets(source, &all, Bound::Start).await.context("at the source")?;
    let (mut ahead, mut overtaken) = (BTreeSet::new(), BTreeSet::new());
    for ListedGroup { listing, commits } in
        groups::all(weir, linked, false).await.context("in Weir")?
    {
        let name = &listing.name;
        if accepted.is_some_and(|it| it.has(name)) {
            continue;
        }
        let mut further = Vec::new();
        for (id, commit) in commits.with_context(|| format!("group {name} in Weir"))? {
            let original = at_source.get(name).and_then(|it| it.get(&id)).map(|it| it.offset);
            if original < Some(commit.offset) {
                further.push(id);
            } else if let Some((&from, &to)) = there.get(&id).zip(here.get(&id))
                && original.is_some_and(|it| (from..to).contains(&it))
            {
                overtaken.insert(format!("{name} in {}", id.topic));
            }
        }
        if !further.is_empty() {
            // Where it is reading on Weir, it has moved.
            let members = weir.group(name).await?.map(|it| it.members).unwrap_or_default();
            further.retain(|id| members.iter().all(|it| !it.assigned.contains(id)));
            ahead.extend(further.iter().map(|id| format!("{name} in {}", id.topic)));
        }
    }
    ensure!(
        ahead.is_empty(),
        "these groups are further on Weir than at the source: {}. If one was rewound or deleted there, run \
         `weir group delete GROUP --topic TOPIC`, and it gets what the source has. If it has moved to Weir \
         already, name it in --accept-groups",
        some_of(ahead)
    );
    ensure!(
        overtaken.is_empty(),
        "Weir has deleted records that the source still has, and that these groups have not read: {}. Let them \
         catch up at the source, or name them in --accept-groups",
        some_of(overtaken)
    );
    Ok(())
}

pub fn check_acls(rights: &Rights) -> Result<()> {
    ensure!(
        rights.surplus.is_empty(),
        "Weir has ACLs that the source has not: {}. If they were removed there, run `weir acl delete`, and if \
         they are meant, give --accept-acls",
        some_of(&rights.surplus)
    );
    Ok(())
}

async fn ends_of(client: &Client, topics: &[&str]) -> Result<Offsets> {
    let layout = Layout::patiently(client, Some(topics)).await?;
    let all = layout.topics.iter().flat_map(|(name, it)| {
        (0..it.leaders.len() as i32).map(|index| Partition::new(name, index))
    });
    offsets(client, &Vec::from_iter(all), Bound::End).await
}

fn some_of(all: impl IntoIterator<Item = impl ToString>) -> String {
    let mut all = all.into_iter();
    let named = Vec::from_iter(all.by_ref().take(MOST_NAMED).map(|it| it.to_string())).join("; ");
    match all.count() {
        0 => named,
        more => format!("{named}; and {more} more"),
    }
}
