//! Copies groups' offsets in linked topics.
//!
//! Invariant: no group is given an offset beyond what is copied. One that has members on Weir is left alone,
//! since Weir takes a commit from outside only while there are none.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, OffsetFetchRequest};
use weir_client::{Client, GroupListing, Offsets, Partition, Refusal, by_topic, check};
use weir_group::limits;

use crate::Notes;
use crate::cluster::Clusters;
use crate::linked::{self, Linked};

const GROUPS_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub offset: i64,
    /// Kafka Streams keeps a partition's time here.
    pub metadata: String,
}

pub type Commits = BTreeMap<Partition, Commit>;

pub struct ListedGroup {
    pub listing: GroupListing,
    /// In linked topics.
    pub commits: Result<Commits>,
}

/// What a group's offset on Weir calls for.
#[derive(Debug, PartialEq, Eq)]
enum Step {
    Commit(Commit),
    /// It is further on Weir. Either it was rewound at the source, or it has moved to Weir.
    Ahead,
    Nothing,
}

/// What became of a group.
pub enum Copied {
    Done,
    /// It has members on Weir, and its offsets in these partitions are not copied.
    InUse(Vec<Partition>),
}

/// With `is_final`, it waits for offsets that an open transaction may yet commit.
pub async fn all(client: &Client, linked: &Linked, is_final: bool) -> Result<Vec<ListedGroup>> {
    let listed = client.groups().await?.into_iter().filter(|it| it.protocol != "share");
    let read = async |listing: GroupListing| ListedGroup {
        commits: commits(client, &listing.name, linked, is_final).await,
        listing,
    };
    Ok(stream::iter(listed).map(read).buffered(GROUPS_AT_ONCE).collect().await)
}

/// Whether Weir takes its id and its metadata, which Kafka lets be longer.
pub fn fits(group: &str, commits: &Commits) -> bool {
    group.len() <= limits::ID_BYTES
        && commits.values().all(|it| it.metadata.len() <= limits::OFFSET_METADATA_BYTES)
}

/// Of every group that has any. It fails unless all can be read.
pub async fn all_commits(client: &Client, linked: &Linked) -> Result<BTreeMap<String, Commits>> {
    let mut found = BTreeMap::new();
    for ListedGroup { listing, commits } in all(client, linked, false).await? {
        let commits = commits.with_context(|| format!("group {}", listing.name))?;
        found.extend((!commits.is_empty()).then_some((listing.name, commits)));
    }
    Ok(found)
}

/// The group that is furthest behind in each partition.
pub async fn lowest(
    source: &Client,
    linked: &Linked,
) -> Result<BTreeMap<Partition, (i64, String)>> {
    let mut lowest = BTreeMap::new();
    for (group, commits) in all_commits(source, linked).await? {
        for (partition, Commit { offset, .. }) in commits {
            let own = (offset, group.clone());
            lowest
                .entry(partition)
                .and_modify(|it: &mut (i64, String)| *it = own.clone().min(it.clone()))
                .or_insert(own);
        }
    }
    Ok(lowest)
}

/// Copies one group's `commits`, as far as each partition is `copied`. `before` are those that were last seen.
pub async fn copy(
    clusters: &Clusters,
    linked: &Linked,
    (group, now, before): (&str, &Commits, Option<&Commits>),
    copied: &Offsets,
    notes: &mut Notes,
) -> Result<Copied> {
    let on_weir = commits(&clusters.weir, group, linked, false).await?;
    let (mut raised, mut ahead) = (Commits::new(), Offsets::new());
    for (partition, at_source) in now {
        let Some(&end) = copied.get(partition) else { continue };
        match step(at_source, on_weir.get(partition), end) {
            Step::Commit(commit) => drop(raised.insert(partition.clone(), commit)),
            Step::Ahead => drop(ahead.insert(partition.clone(), on_weir[partition].offset)),
            Step::Nothing => {}
        }
    }
    if raised.is_empty() && ahead.is_empty() {
        return Ok(Copied::Done);
    }
    if clusters.weir.group(group).await?.is_some_and(|it| !it.members.is_empty()) {
        return Ok(Copied::InUse(raised.into_keys().collect()));
    }
    if !raised.is_empty() {
        let (weir, ids) = (&clusters.weir, linked::ids(linked, raised.keys()));
        weir.while_linked(&ids, commit(weir, group, &raised)).await?;
    }
    if !ahead.is_empty() {
        follow_rewinds(clusters, linked, (group, before), ahead, notes).await?;
    }
    Ok(Copied::Done)
}

fn step(at_source: &Commit, on_weir: Option<&Commit>, end: i64) -> Step {
    let wanted = match at_source.offset <= end {
        true => at_source.clone(),
        false => Commit { offset: end, metadata: String::new() },
    };
    match on_weir {
        Some(it) if it.offset > at_source.offset => Step::Ahead,
        Some(it) if *it == wanted || (it.offset >= end && at_source.offset > end) => Step::Nothing,
        _ => Step::Commit(wanted),
    }
}

/// An offset is lowered if the group is still reading the partition at the source, or if the link saw it fall.
async fn follow_rewinds(
    Clusters { source, weir, .. }: &Clusters,
    linked: &Linked,
    (group, before): (&str, Option<&Commits>),
    ahead: Offsets,
    notes: &mut Notes,
) -> Result<()> {
    // Read again, since another link may have copied later offsets than this one had read.
    let (now, described) =
        (commits(source, group, linked, false).await?, source.group(group).await?);
    let is_read_there =
        |id| described.iter().flat_map(|it| &it.members).any(|it| it.assigned.contains(id));
    let mut lowered = Offsets::new();
    for (id, &on_weir) in &ahead {
        let Some(offset) = now.get(id).map(|it| it.offset).filter(|&it| it < on_weir) else {
            continue;
        };
        if is_read_there(id)
            || before.and_then(|it| it.get(id)).is_some_and(|it| it.offset >= on_weir)
        {
            lowered.insert(id.clone(), offset);
        } else {
            notes.insert(format!(
                "group {group} is further on Weir than at the source in topic {}, and is left so; a \
                 promotion will ask which is right",
                id.topic
            ));
        }
    }
    if !lowered.is_empty() {
        let (topics, ids) = (weir.topics().await?, linked::ids(linked, lowered.keys()));
        weir.while_linked(&ids, weir.rewind(group, &topics, &ahead, &lowered)).await?;
    }
    Ok(())
}

async fn commits(client: &Client, group: &str, linked: &Linked, is_final: bool) -> Result<Commits> {
    let request = OffsetFetchRequest::default()
        .with_group_id(GroupId(group.to_owned().into()))
        .with_topics(None);
    let attempt = async |_| {
        let coordinator = client.coordinator(group).await?;
        let is_stable =
            is_final && client.serves::<OffsetFetchRequest>(&coordinator, Some(7)).await?;
        let response =
            client.call(&coordinator, &request.clone().with_require_stable(is_stable)).await?;
        let mut commits = Commits::new();
        match check(response.error_code) {
            Err(Refusal { code: ResponseError::GroupIdNotFound, .. }) => return Ok(commits),
            outcome => outcome?,
        }
        for topic in response.topics.into_iter().filter(|it| linked.contains_key(it.name.as_str()))
        {
            for it in topic.partitions {
                check(it.error_code)?;
                let metadata = it.metadata.unwrap_or_default().to_string();
                let commit = Commit { offset: it.committed_offset, metadata };
                commits.extend(
                    (commit.offset >= 0)
                        .then(|| (Partition::new(&topic.name, it.partition_index), commit)),
                );
            }
        }
        Ok(commits)
    };
    client.persist(attempt).await
}

async fn commit(weir: &Client, group: &str, commits: &Commits) -> Result<()> {
    let entry = |index, it: &Commit| {
        OffsetCommitRequestPartition::default()
            .with_partition_index(index)
            .with_committed_offset(it.offset)
            .with_committed_metadata(Some(it.metadata.clone().into()))
    };
    let topics = by_topic(commits, entry)
        .map(|(name, it)| OffsetCommitRequestTopic::default().with_name(name).with_partitions(it));
    let request = OffsetCommitRequest::default()
        .with_group_id(GroupId(group.to_owned().into()))
        .with_topics(topics.collect());
    let attempt = async |_| {
        let response = weir.call(&weir.coordinator(group).await?, &request).await?;
        Ok(response
            .topics
            .iter()
            .flat_map(|it| &it.partitions)
            .try_for_each(|it| check(it.error_code))?)
    };
    weir.persist(attempt).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_gets_its_offset_and_its_metadata_but_nothing_beyond_what_is_copied() {
        let at = |offset, metadata: &str| Commit { offset, metadata: metadata.into() };
        assert_eq!(step(&at(40, "t"), None, 50), Step::Commit(at(40, "t")));
        assert_eq!(step(&at(70, "t"), Some(&at(40, "s")), 50), Step::Commit(at(50, "")));
        assert_eq!(step(&at(50, "t"), Some(&at(50, "")), 50), Step::Commit(at(50, "t")));
        assert_eq!(step(&at(40, "t"), Some(&at(40, "t")), 50), Step::Nothing);
        // Another link has copied more, and has given it that.
        assert_eq!(step(&at(70, "t"), Some(&at(60, "")), 50), Step::Nothing);
        assert_eq!(step(&at(30, "t"), Some(&at(40, "s")), 50), Step::Ahead);
    }
}
