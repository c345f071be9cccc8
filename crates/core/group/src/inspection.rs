//! Answers that change nothing: offsets, descriptions, and what members subscribe to.

use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use weir_types::PartitionId;

use crate::classic::{ClassicGroup, subscription};
use crate::live::LiveGroups;
use crate::{
    Committed, DescribedMember, Description, GroupListing, GroupRefusal, GroupState, Groups, limits,
};

pub(crate) fn offsets(
    groups: &Groups,
    group: &str,
    partitions: Option<Vec<PartitionId>>,
) -> Vec<(PartitionId, Option<Committed>)> {
    match partitions {
        Some(asked) => {
            asked.into_iter().map(|p| (p, groups.committed(group, p).cloned())).collect()
        }
        None => page_of_offsets(groups, group, Bound::Unbounded),
    }
}

pub(crate) fn page_of_offsets(
    groups: &Groups,
    group: &str,
    from: Bound<PartitionId>,
) -> Vec<(PartitionId, Option<Committed>)> {
    let offsets =
        groups.get(group).into_iter().flat_map(|it| it.offsets.range((from, Bound::Unbounded)));
    offsets.take(limits::PARTITIONS_AT_ONCE).map(|(id, it)| (*id, Some(it.clone()))).collect()
}

pub(crate) fn list(groups: &Groups, live: &LiveGroups, after: Option<&str>) -> Vec<GroupListing> {
    let stored = groups.after(after).map(|(name, _)| name).take(limits::LISTED_AT_ONCE);
    let names =
        BTreeSet::from_iter(stored.chain(live.names_after(after).take(limits::LISTED_AT_ONCE)));
    let first = names.into_iter().take(limits::LISTED_AT_ONCE);
    first.map(|name| listing(groups, name, live.get(name))).collect()
}

fn listing(groups: &Groups, group: &str, live: Option<&ClassicGroup>) -> GroupListing {
    let (state, protocol_type) = match (live, groups.group_metadata(group)) {
        (Some(live), _) => (live.state(), live.agreement.protocol_type.clone()),
        (None, Some(group_metadata)) => {
            (GroupState::Empty, group_metadata.agreement.protocol_type.clone())
        }
        (None, None) => (GroupState::Dead, String::new()),
    };
    GroupListing { group: group.to_owned(), protocol_type, state }
}

pub(crate) fn description(
    groups: &Groups,
    group: &str,
    live: Option<&ClassicGroup>,
) -> Description {
    let GroupListing { state, protocol_type, .. } = listing(groups, group, live);
    let protocol =
        live.filter(|_| state == GroupState::Stable).map(|live| &live.agreement.protocol);
    let members = live.into_iter().flat_map(|live| &live.members).map(|(id, member)| {
        let profile = &member.profile;
        let metadata = protocol.and_then(|protocol| profile.metadata(protocol));
        DescribedMember {
            member: id.clone(),
            instance: profile.instance.clone(),
            client_id: profile.client_id.clone(),
            client_host: profile.client_host.clone(),
            metadata: metadata.cloned().unwrap_or_default(),
            assignment: protocol.map_or_else(Bytes::new, |_| profile.assignment.clone()),
        }
    });
    let members = members.collect();
    Description { state, protocol_type, protocol: protocol.cloned().unwrap_or_default(), members }
}

/// Those of the topics that a member subscribes to. One that cannot be understood might read any.
pub(crate) fn subscribed<'a>(
    live: Option<&ClassicGroup>,
    among: &BTreeSet<&'a [u8]>,
) -> Result<BTreeSet<&'a [u8]>, GroupRefusal> {
    let mut topics = BTreeSet::new();
    let Some(live) = live else { return Ok(topics) };
    let is_consumer = live.agreement.protocol_type == subscription::CONSUMER;
    for protocol in live.members.values().flat_map(|member| &member.profile.protocols) {
        match subscription::topics(&protocol.metadata) {
            Some(more) if is_consumer => topics.extend(more.iter().filter_map(|it| among.get(*it))),
            _ => return Err(GroupRefusal::NotEmpty),
        }
    }
    Ok(topics)
}
