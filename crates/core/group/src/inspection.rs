//! Answers that change nothing: offsets, descriptions, and what members subscribe to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use bytes::Bytes;
use weir_types::{PartitionId, TopicId};

use crate::classic::ClassicGroup;
use crate::live::{LiveGroup, LiveGroups};
use crate::subscription;
use crate::{
    Committed, ConsumerDescription, DescribedMember, Description, GroupCounters, GroupListing,
    GroupRefusal, GroupReply, GroupState, GroupType, Groups, Subscription, limits,
};

pub(crate) fn offsets(
    groups: &Groups,
    group: &str,
    partitions: Option<Vec<PartitionId>>,
) -> Vec<(PartitionId, Option<Committed>)> {
    match partitions {
        Some(asked) => asked.into_iter().map(|p| (p, groups.position(group, p).cloned())).collect(),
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
    let live = offsets.map(|(id, _)| *id).take(limits::PARTITIONS_AT_ONCE);
    let first_topic = match from {
        Bound::Included(it) | Bound::Excluded(it) => it.topic,
        Bound::Unbounded => TopicId(0),
    };
    let mut page = BTreeSet::<PartitionId>::new();
    for aside in groups.deleted.set_aside(group, first_topic) {
        if page.len() >= limits::PARTITIONS_AT_ONCE && page.last().map(|it| it.topic) < aside.topic
        {
            break;
        }
        let passed =
            aside.offsets.partition_point(|(id, _)| !(from, Bound::Unbounded).contains(id));
        page.extend(
            aside.offsets[passed..].iter().map(|(id, _)| id).take(limits::PARTITIONS_AT_ONCE),
        );
    }
    page.extend(live);
    let page = page.into_iter().take(limits::PARTITIONS_AT_ONCE);
    page.map(|id| (id, groups.position(group, id).cloned())).collect()
}

pub(crate) fn list(groups: &Groups, live: &LiveGroups, after: Option<&str>) -> Vec<GroupListing> {
    let from = after.map_or(Bound::Unbounded, Bound::Excluded);
    let stored = groups.from(from).map(|(name, _)| name).take(limits::LISTED_AT_ONCE);
    let names =
        BTreeSet::from_iter(stored.chain(live.names_from(from).take(limits::LISTED_AT_ONCE)));
    let first = names.into_iter().take(limits::LISTED_AT_ONCE);
    first.map(|name| listing(groups, name, live.get(name))).collect()
}

fn listing(groups: &Groups, name: &str, live: Option<&LiveGroup>) -> GroupListing {
    use GroupType::{Classic, Consumer};
    let (group_type, state, protocol_type) = match (live, groups.get(name)) {
        (Some(LiveGroup::Classic(live)), _) => {
            (Classic, live.state(), &*live.agreement.protocol_type)
        }
        (Some(LiveGroup::Consumer(live)), _) => (Consumer, live.state(), subscription::CONSUMER),
        (None, Some(group)) => {
            // One with members has yet to be loaded by a new coordinator.
            let state =
                if group.member_count() > 0 { GroupState::Stable } else { GroupState::Empty };
            match group.consumers {
                Some(_) => (Consumer, state, subscription::CONSUMER),
                None => (Classic, state, &*group.group_metadata.agreement.protocol_type),
            }
        }
        (None, None) => (Classic, GroupState::Dead, ""),
    };
    GroupListing { group: name.to_owned(), group_type, protocol_type: protocol_type.into(), state }
}

pub(crate) fn description(groups: &Groups, name: &str, live: Option<&LiveGroup>) -> GroupReply {
    let GroupListing { state, protocol_type, .. } = listing(groups, name, live);
    let counters = groups.get(name).map_or_else(GroupCounters::default, |it| GroupCounters {
        last_change: it.last_change,
        ignored_commits: it.ignored_commits,
    });
    let without_members = Description { state, protocol_type, counters, ..Description::default() };
    match (live, groups.get(name).and_then(|group| group.consumers.as_ref())) {
        (Some(LiveGroup::Consumer(live)), _) => {
            GroupReply::DescribedConsumers(live.describe(counters))
        }
        (Some(LiveGroup::Classic(live)), _) => {
            GroupReply::Described(with_members(without_members, live))
        }
        (None, Some(consumers)) => GroupReply::DescribedConsumers(ConsumerDescription {
            state,
            epoch: consumers.progress.epoch,
            counters,
            ..ConsumerDescription::default()
        }),
        (None, None) => GroupReply::Described(without_members),
    }
}

fn with_members(description: Description, live: &ClassicGroup) -> Description {
    let protocol = (description.state == GroupState::Stable).then_some(&live.agreement.protocol);
    let members = live.members.iter().map(|(id, member)| {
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
    Description { protocol: protocol.cloned().unwrap_or_default(), members, ..description }
}

/// The topics among those asked that a member subscribes to. One that cannot be understood might
/// read any.
pub(crate) fn subscribed(
    live: Option<&LiveGroup>,
    asked: &[(String, PartitionId)],
) -> Result<BTreeSet<TopicId>, GroupRefusal> {
    let mut unread = BTreeMap::from_iter(asked.iter().map(|(it, id)| (it.as_bytes(), id.topic)));
    let mut unmatched = BTreeSet::from_iter(unread.values().copied());
    let mut topics = BTreeSet::new();
    match live {
        None => {}
        Some(LiveGroup::Consumer(live)) => {
            for Subscription { topics: names, pattern, .. } in
                live.consumers().map(|it| &it.subscription)
            {
                topics.extend(names.iter().filter_map(|name| unread.remove(name.as_bytes())));
                topics.extend(pattern.matches.iter().filter(|topic| unmatched.remove(topic)));
            }
        }
        Some(LiveGroup::Classic(live)) => {
            let is_consumer = live.agreement.protocol_type == subscription::CONSUMER;
            for protocol in live.members.values().flat_map(|member| &member.profile.protocols) {
                let names = subscription::topics(&protocol.metadata).filter(|_| is_consumer);
                let names = names.ok_or(GroupRefusal::NotEmpty)?;
                topics.extend(names.into_iter().filter_map(|name| unread.remove(name)));
            }
        }
    }
    Ok(topics)
}
