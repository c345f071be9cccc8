//! The page's answers about consumer groups.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Serialize;
use weir_types::{BrokerId, Offset, PartitionId, ShardId};

use super::listing::{Asked, Listing, Row};
use super::{Survey, coordinator};
use crate::observe::membership::Membership;

/// Of those that a group reads.
const TOPICS_NAMED: usize = 3;

#[derive(Default)]
pub(super) struct Group<'a> {
    state: Option<&'a str>,
    committed: &'a [(PartitionId, Offset)],
}

/// In a list for a topic or a partition, its figures are for that alone.
#[derive(Serialize)]
pub(super) struct GroupRow {
    name: String,
    state: Option<String>,
    coordinator: Option<BrokerId>,
    topics: Vec<String>,
    topic_count: usize,
    partitions: usize,
    /// If it has just one.
    committed: Option<Offset>,
    lag: u64,
    /// Some partition's leader has not answered, so the lag may be more.
    is_partial: bool,
}

#[derive(Serialize)]
pub(super) struct GroupPage {
    #[serde(flatten)]
    row: GroupRow,
    shard: Option<ShardId>,
    protocol: Option<String>,
    member_count: Option<usize>,
    members: Vec<MemberRow>,
    offsets: Listing<OffsetRow>,
}

#[derive(Serialize)]
struct MemberRow {
    id: String,
    client_id: String,
    host: String,
    partitions: usize,
    lag: u64,
}

/// A partition that the group has committed for, or that one of its members has.
#[derive(Serialize)]
struct OffsetRow {
    topic: String,
    index: u32,
    committed: Option<Offset>,
    end: Option<Offset>,
    lag: Option<u64>,
    /// A place among the members.
    member: Option<usize>,
}

impl Survey {
    pub(super) fn groups(&self, asked: &Asked) -> Listing<GroupRow> {
        let topic = asked.topic.as_ref().map(|name| self.view.catalog.topic(name).map(|it| it.id));
        let is_wanted = |(id, _): &(PartitionId, Offset)| {
            topic.is_none_or(|it| it == Some(id.topic))
                && asked.partition.is_none_or(|it| it == id.index)
        };
        let named = self.all_groups().into_iter().filter(|(name, _)| asked.matches(name));
        let rows = named.filter_map(|(name, group)| {
            let committed = &Vec::from_iter(group.committed.iter().copied().filter(is_wanted));
            (topic.is_none() || !committed.is_empty())
                .then(|| self.group_row(name, &Group { committed, ..group }))
        });
        asked.list(rows.collect())
    }

    pub(super) fn group(
        &self,
        name: &str,
        membership: Option<Membership>,
        asked: &Asked,
    ) -> Option<GroupPage> {
        let group = self.all_groups().remove(name)?;
        let committed = HashMap::<_, _>::from_iter(group.committed.iter().copied());
        let lag = |id| Some(self.ends.after(id, *committed.get(&id)?));
        let members = membership.as_ref().map_or(&[][..], |it| &it.members);

        let mut owners = BTreeMap::from_iter(committed.keys().map(|&id| (id, None)));
        for (place, member) in members.iter().enumerate() {
            owners.extend(member.partitions.iter().map(|&id| (id, Some(place))));
        }
        let offsets = owners.into_iter().filter_map(|(id, member)| {
            let topic = &self.view.catalog.topic_by_id(id.topic)?.name;
            asked.matches(&format!("{topic}/{}", id.index)).then(|| OffsetRow {
                topic: topic.clone(),
                index: id.index,
                committed: committed.get(&id).copied(),
                end: self.ends.heard(id),
                lag: lag(id),
                member,
            })
        });
        let members = members.iter().map(|member| MemberRow {
            id: member.id.clone(),
            client_id: member.client_id.clone(),
            host: member.host.clone(),
            partitions: member.partitions.len(),
            lag: member.partitions.iter().filter_map(|&id| lag(id)).fold(0, u64::saturating_add),
        });
        let state = membership.as_ref().map(|it| &*it.state).or(group.state);
        Some(GroupPage {
            row: self.group_row(name, &Group { state, ..group }),
            shard: self.view.catalog.shard_of_group(name),
            protocol: membership.as_ref().map(|it| it.protocol.clone()),
            member_count: membership.as_ref().map(|it| it.member_count),
            members: members.collect(),
            offsets: asked.list(offsets.collect()),
        })
    }

    pub(super) fn all_groups(&self) -> BTreeMap<&str, Group<'_>> {
        let mut groups = BTreeMap::<_, Group>::new();
        for reading in &self.readings {
            for (name, committed) in reading.groups.iter() {
                groups.entry(&**name).or_default().committed = committed;
            }
            for (name, state) in &reading.states {
                groups.entry(name).or_default().state = Some(state);
            }
        }
        groups
    }

    fn group_row(&self, name: &str, &Group { state, committed }: &Group) -> GroupRow {
        let topics = BTreeSet::from_iter(committed.iter().map(|(id, _)| id.topic));
        let named = topics.iter().filter_map(|&id| self.view.catalog.topic_by_id(id));
        GroupRow {
            name: name.into(),
            state: state.map(String::from),
            coordinator: coordinator(&self.view, name),
            topics: named.take(TOPICS_NAMED).map(|topic| topic.name.clone()).collect(),
            topic_count: topics.len(),
            partitions: committed.len(),
            committed: committed.first().filter(|_| committed.len() == 1).map(|&(_, at)| at),
            lag: self.ends.lag(committed),
            is_partial: committed.iter().any(|&(id, _)| self.ends.heard(id).is_none()),
        }
    }
}

impl Row for GroupRow {
    fn figure(&self, column: &str) -> Option<f64> {
        match column {
            "partitions" => Some(self.partitions as f64),
            "lag" => Some(self.lag as f64),
            _ => None,
        }
    }
}

impl Row for OffsetRow {
    fn figure(&self, column: &str) -> Option<f64> {
        self.lag.filter(|_| column == "lag").map(|lag| lag as f64)
    }
}
