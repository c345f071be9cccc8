//! OffsetFetch: reading a group's offsets.
//!
//! Invariant: "no offset" is said only on the coordinator's word. A consumer that hears it starts
//! over from the beginning or the end, so it must not come from a catalog that merely lags, nor be said
//! of an offset that will return with its topic.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopics;
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponseGroup, OffsetFetchResponsePartition, OffsetFetchResponsePartitions,
    OffsetFetchResponseTopic, OffsetFetchResponseTopics,
};
use kafka_protocol::messages::{OffsetFetchRequest, OffsetFetchResponse};
use weir_access::{Operation, Resource};
use weir_group::{
    Caller, Committed, GroupRefusal, GroupReply, GroupRequest, KnownTopics, OffsetQuery, limits,
};
use weir_node::{Refusal, View};
use weir_types::PartitionId;

use super::membership::{caller, same_client};
use super::{ResponseSize, TOPIC_IDS_FROM, authorize, each_group, guards_old_positions, make_room};
use crate::call::{Call, distinct, mismatched, text};
use crate::codes::{self, Code};
use crate::current_view::current_view;
use crate::fairness::LARGE_READ;
use crate::names::{TopicKey, locate, topic_uuid};
use crate::quirks::{kafkajs, unstable_offsets};
use crate::response::Response;
use crate::{Backend, Closed};

/// Partitions by topic. `None` asks for all that have an offset.
type Asked = Option<Vec<(TopicKey, Vec<i32>)>>;

pub async fn fetch<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let request: OffsetFetchRequest = call.decode().await?;
    call.client.member.readmission.end_if_assigned();
    // Before v8 a request names one group, and its code is that of the whole response.
    let only_group = request.group_id.clone();
    let mut response = fetch_groups(call, request).await;
    if call.client.profile.get().gives_up_fetching_offsets()
        && call.version() >= unstable_offsets::FIRST_VERSION
    {
        unstable_offsets::tell_to_ask_again(&mut response);
        return call.encode(&response, call.version());
    }
    let groups = response.groups.iter().map(|group| (&group.group_id, group.error_code));
    let hangs_up = groups.chain([(&only_group, response.error_code)]).any(|(group, code)| {
        code == Code::NotCoordinator.code()
            && call.wire.config.hang_ups.is_due(group, call.client.member.is_assigned.get())
    });
    if hangs_up { Err(Closed::CoordinatorMoved) } else { call.encode(&response, call.version()) }
}

async fn fetch_groups<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetFetchRequest,
) -> OffsetFetchResponse {
    let size = ResponseSize::default();
    // Whether or not this broker offers transactions, another may.
    let only_stable = request.require_stable;
    if call.version() < 8 {
        let asked = request.topics.map(|all| {
            all.into_iter()
                .map(|t| (TopicKey::Name(t.name.as_str().into()), t.partition_indexes))
                .collect()
        });
        return unbatched(
            fetch_group(call, &request.group_id, None, asked, only_stable, &size).await,
        );
    }
    let key = |topic: &OffsetFetchRequestTopics| match call.version() >= TOPIC_IDS_FROM {
        true => TopicKey::Id(topic.topic_id),
        false => TopicKey::Name(topic.name.as_str().into()),
    };
    let groups =
        distinct(request.groups, |group| group.group_id.clone()).into_iter().map(async |group| {
            let asked = group
                .topics
                .map(|all| all.into_iter().map(|t| (key(&t), t.partition_indexes)).collect());
            // Only a member of a consumer group gives an epoch.
            let member = group.member_id.filter(|_| group.member_epoch > 0);
            let caller = member.map(|member| caller(&member, &None, group.member_epoch));
            fetch_group(call, &group.group_id, caller, asked, only_stable, &size)
                .await
                .with_group_id(group.group_id)
        });
    OffsetFetchResponse::default().with_groups(each_group(groups).await)
}

async fn fetch_group<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    caller: Option<Caller>,
    asked: Asked,
    only_stable: bool,
    size: &ResponseSize,
) -> OffsetFetchResponseGroup {
    if call.client.profile.get().keeps_positions_through_any_rebalance()
        && guards_old_positions(call)
    {
        note_dropped_positions(call, &asked);
    }
    let asked = asked.map(each_once);
    let found = async {
        let named = only_stable.then(|| ids(&call.view(), &asked)).flatten();
        let named = named.filter(|it| it.len() <= limits::PARTITIONS_AT_ONCE);
        // First, or a transaction could end in between, and leave its older offset unmarked.
        let mut unstable = if only_stable {
            ask_for_unstable(call, group, named.clone()).await?
        } else {
            BTreeSet::new()
        };
        let (offsets, view) = read(call, group, caller, &asked, size).await?;
        // A name has come to mean another topic.
        if named.is_some() && named != ids(&view, &asked) {
            return Err(Code::CoordinatorLoadInProgress);
        }
        let set_aside = set_aside(call, &view, &asked, offsets.keys().chain(&unstable));
        let waits_for_unstable = only_stable
            || call.client.profile.get().gives_up_fetching_offsets()
                && call.version() >= unstable_offsets::FIRST_VERSION;
        // An outsider would take the offset into a new topic of that name. Members have their fences for
        // that, and must not wait, since their leader may go on assigning the topic beside live ones.
        let withholds = !set_aside.is_empty() && !has_members(call, group).await?;
        if withholds {
            unstable.extend(set_aside.values());
        }
        if withholds && !waits_for_unstable {
            return Err(Code::CoordinatorLoadInProgress);
        }
        Ok(((unstable, set_aside, offsets), view))
    };
    let (code, ((unstable, set_aside, offsets), view)) = match found.await {
        Ok(found) => (0, found),
        // Only an admin client asks for all offsets.
        Err(Code::NotCoordinator) if asked.is_none() && may_forward(call) => {
            (Code::CoordinatorLoadInProgress.code(), (Default::default(), call.view()))
        }
        Err(code) => (code.code(), (Default::default(), call.view())),
    };
    let all = || BTreeSet::from_iter(offsets.keys().chain(&unstable).copied());
    let asked = asked.unwrap_or_else(|| by_topic(call, &view, Vec::from_iter(all())));
    let topics = asked.into_iter().map(|(key, indexes)| {
        let (known, code) = match call.topic_by_key(&view, Operation::Describe, &key).topic {
            _ if code != 0 => (None, code),
            Ok(known) => (known, 0),
            Err(code) => (None, code.code()),
        };
        let partitions = indexes.into_iter().map(|index| {
            // The error goes on each partition too, for clients that look nowhere else.
            let entry = OffsetFetchResponsePartitions::default()
                .with_partition_index(index)
                .with_error_code(code);
            let partition = locate(known, index).map(|(partition, _)| partition);
            let partition = partition.or_else(|| set_aside.get(&(key.clone(), index)).copied());
            match partition.and_then(|it| offsets.get(&it)) {
                _ if partition.is_some_and(|it| unstable.contains(&it)) => entry
                    .with_error_code(Code::UnstableOffsetCommit.code())
                    .with_committed_offset(unstable_offsets::offset_for(call.client.profile.get())),
                Some(committed) => entry
                    .with_committed_offset(committed.offset.0 as i64)
                    .with_committed_leader_epoch(committed.leader_epoch.unwrap_or(-1))
                    .with_metadata(Some(text(&committed.metadata))),
                None => entry.with_committed_offset(-1),
            }
        });
        let topic = OffsetFetchResponseTopics::default().with_partitions(partitions.collect());
        match key {
            TopicKey::Name(name) => topic.with_name(text(&*name).into()),
            TopicKey::Id(id) => topic.with_topic_id(id),
        }
    });
    OffsetFetchResponseGroup::default().with_topics(topics.collect()).with_error_code(code)
}

fn note_dropped_positions<B: Backend>(call: &Call<B>, asked: &Asked) {
    let (view, mut kept) = (call.view(), call.client.member.kept_positions.borrow_mut());
    for (key, indexes) in asked.iter().flatten() {
        let TopicKey::Name(name) = key else { continue };
        let topic = key.find(&view).map(|it| it.id);
        indexes.iter().for_each(|&index| kept.note_fetch(name, index as u32, topic));
    }
}

/// The partitions that are asked for by a name that no topic has, if one of `held` is in a deleted topic
/// of that name. Of several, the one that was deleted last counts.
fn set_aside<'a, B: Backend>(
    call: &Call<B>,
    view: &View,
    asked: &Asked,
    held: impl Iterator<Item = &'a PartitionId>,
) -> BTreeMap<(TopicKey, i32), PartitionId> {
    let unknown = BTreeMap::from_iter(
        unknown_names(call, view, asked)
            .map(|(name, indexes)| (&**name, (name, BTreeSet::from_iter(indexes)))),
    );
    let found = held.take_while(|_| !unknown.is_empty()).filter_map(|it| {
        let topic = view.catalog.stored_topic(it.topic)?;
        let (name, indexes) = unknown.get(&*topic.name)?;
        let asked = (TopicKey::Name(Arc::clone(name)), **indexes.get(&(it.index as i32))?);
        Some((topic.deletion()?.version, asked, *it))
    });
    BTreeSet::from_iter(found).into_iter().map(|(_, asked, held)| (asked, held)).collect()
}

async fn has_members<B: Backend>(call: &Call<'_, B>, group: &str) -> Result<bool, Code> {
    let reply = ask(call, GroupRequest::Describe { group: group.to_owned() }).await;
    // This question is not forwarded, and to withhold an offset is always safe.
    if reply == Err(Code::NotCoordinator) && may_forward(call) {
        return Ok(false);
    }
    match reply? {
        GroupReply::Described(it) => Ok(!it.members.is_empty()),
        GroupReply::DescribedConsumers(it) => Ok(!it.members.is_empty()),
        other => mismatched(other),
    }
}

fn unknown_names<'a, B: Backend>(
    call: &Call<B>,
    view: &View,
    asked: &'a Asked,
) -> impl Iterator<Item = (&'a Arc<str>, &'a Vec<i32>)> {
    asked.iter().flatten().filter_map(|(key, indexes)| {
        let TopicKey::Name(name) = key else { return None };
        (key.find(view).is_none() && call.can(Operation::Describe, Resource::Topic(name)))
            .then_some((name, indexes))
    })
}

async fn follows_a_rewind<B: Backend>(call: &Call<'_, B>, group: &str, asked: &Asked) -> bool {
    let view = call.view();
    let partitions = || each_id(&view, asked).flatten();
    // After a join, a member asks where the group is because it has been given partitions.
    let may_have_reconnected =
        call.version() == kafkajs::OFFSET_FETCH_VERSION && !call.client.member.is_assigned.get();
    let recent = &call.wire.config.rewinds;
    call.client.member.rewinds.include(group, partitions())
        || may_have_reconnected
            && recent.include(&call.client.user(), same_client(call, group), partitions()).await
}

/// The group's offsets, and a view that is recent enough to say whose they are.
async fn read<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    caller: Option<Caller>,
    asked: &Asked,
    size: &ResponseSize,
) -> Result<(BTreeMap<PartitionId, Committed>, Arc<View>), Code> {
    let brokers = call.view().catalog.brokers().len();
    if let Some(refusal) = call.client.admin.moves.refusal(group, brokers) {
        return Err(codes::group(&refusal));
    }
    if follows_a_rewind(call, group, asked).await {
        return Err(codes::group(&GroupRefusal::Backward));
    }
    let mut partitions = ids(&call.view(), asked);
    partitions.take_if(|asked| asked.len() > limits::PARTITIONS_AT_ONCE);
    loop {
        size.check()?;
        let offsets = ask_for_offsets(call, group, caller.clone(), partitions.clone()).await?;
        let view = call.view();
        if partitions.is_none() || partitions == ids(&view, asked) {
            let committed = offsets.into_iter().filter_map(|(id, offset)| Some((id, offset?)));
            let mut committed = BTreeMap::from_iter(committed);
            let is_in_doubt = rests_on_a_deletion(call, &view, asked, committed.keys());
            let view = if is_in_doubt { current_view(call).await? } else { view };
            if partitions.is_none() {
                // Where a group had no room to keep its place, only a request for that partition gives it.
                let was_undeleted = |it: &PartitionId| view.catalog.as_new_as(it.topic) != it.topic;
                let lacking = each_id(&view, asked).flatten().filter(was_undeleted);
                let lacking = Vec::from_iter(lacking.filter(|it| !committed.contains_key(it)));
                for part in lacking.chunks(limits::PARTITIONS_AT_ONCE) {
                    let more =
                        ask_for_offsets(call, group, caller.clone(), Some(part.into())).await?;
                    committed.extend(more.into_iter().filter_map(|(id, it)| Some((id, it?))));
                }
            }
            for (id, it) in committed.iter_mut().filter(|(_, it)| it.follows_start()) {
                *it = std::mem::take(it).as_read(view.catalog.log_start(*id));
            }
            size.add(bytes_of(committed.values()))?;
            return Ok((committed, view));
        }
        // A name has come to mean another topic. Asking for everything depends on no name.
        partitions = None;
    }
}

/// Whether the answer takes one of the group's topics for deleted. That may have come back under any
/// name, or its name may have gone to another, before this broker has heard.
fn rests_on_a_deletion<'a, B: Backend>(
    call: &Call<B>,
    view: &View,
    asked: &Asked,
    mut held: impl Iterator<Item = &'a PartitionId>,
) -> bool {
    let is_gone = |it: &PartitionId| view.catalog.topic_by_id(it.topic).is_none();
    if asked.is_none() {
        return held.any(is_gone);
    }
    unknown_names(call, view, asked).any(|(_, indexes)| !indexes.is_empty()) && held.any(is_gone)
}

/// Without `partitions` it reads all, a page at a time.
async fn ask_for_offsets<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    caller: Option<Caller>,
    partitions: Option<Vec<PartitionId>>,
) -> Result<Vec<(PartitionId, Option<Committed>)>, Code> {
    let (mut offsets, reads_all) = (Vec::new(), partitions.is_none());
    let mut request = GroupRequest::FetchOffsets { group: group.to_owned(), partitions, caller };
    loop {
        let page = match ask(call, request).await? {
            GroupReply::Offsets(page) => page,
            other => mismatched(other),
        };
        make_room(call, bytes_of(page.iter().flat_map(|(_, committed)| committed)))?;
        let last_of_a_full_page = page.get(limits::PARTITIONS_AT_ONCE - 1).map(|(id, _)| *id);
        offsets.extend(page);
        let Some(after) = last_of_a_full_page.filter(|_| reads_all) else { return Ok(offsets) };
        request = GroupRequest::FetchOffsetsAfter { group: group.to_owned(), after };
    }
}

/// Those of `partitions`, or without a list of all, in which a transaction has an offset pending.
async fn ask_for_unstable<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    partitions: Option<Vec<PartitionId>>,
) -> Result<BTreeSet<PartitionId>, Code> {
    let rows = partitions.as_ref().map_or(limits::PARTITIONS_AT_ONCE, |it| it.len().max(1));
    let turns = (rows * LARGE_READ).div_ceil(limits::PARTITIONS_AT_ONCE);
    let _turns =
        call.wire.config.fairness.transaction_reads.turns(&call.client.user(), turns).await;
    match ask(call, GroupRequest::Unstable { group: group.to_owned(), partitions }).await? {
        GroupReply::Unstable(partitions) => {
            make_room(call, 2 * size_of_val(&partitions[..]))?;
            Ok(partitions.into_iter().collect())
        }
        other => mismatched(other),
    }
}

async fn ask<B: Backend>(call: &Call<'_, B>, request: GroupRequest) -> Result<GroupReply, Code> {
    authorize(call, &request)?;
    let query = may_forward(call).then(|| OffsetQuery::of(&request)).flatten();
    let reply = match (call.ask_group(request).await, query) {
        (Err(Refusal::NotLeader | Refusal::NoMajority), Some(query)) => forward(call, query).await,
        (reply, _) => reply,
    };
    match reply.map_err(codes::offset_fetch)? {
        // Older Java clients do not expect "not available" here.
        GroupReply::Refused(GroupRefusal::Unavailable) => Err(Code::CoordinatorLoadInProgress),
        GroupReply::Refused(refusal) => Err(codes::group(&refusal)),
        reply => Ok(reply),
    }
}

/// A member is no admin client, and its heartbeats must not wait here.
fn may_forward<B: Backend>(call: &Call<B>) -> bool {
    call.client.profile.get().may_crash_if_its_coordinator_moves()
        && !call.client.member.held_commits.has_session()
}

async fn forward<B: Backend>(
    call: &Call<'_, B>,
    query: OffsetQuery,
) -> Result<GroupReply, Refusal> {
    let shard = call.view().catalog.shard_of_group(&query.group).ok_or(Refusal::CatchingUp)?;
    let reply = call.ask_shard(shard, GroupRequest::Forward(query)).await;
    let view = call.view();
    // If it is a consumer, it must be sent to look for a coordinator wherever it might find one.
    let may_find_one = view.leader(shard).or(view.leader_by_hearsay(shard)).is_some()
        || view.is_cut_off(call.wire.config.me);
    reply.map_err(|why| if may_find_one { why } else { Refusal::CatchingUp })
}

fn bytes_of<'a>(offsets: impl Iterator<Item = &'a Committed>) -> usize {
    offsets.map(|committed| 20 + committed.metadata.len()).sum()
}

/// `None` unless this view knows every one.
fn ids(view: &View, asked: &Asked) -> Option<Vec<PartitionId>> {
    asked.as_ref().and_then(|_| each_id(view, asked).collect())
}

fn each_id(view: &View, asked: &Asked) -> impl Iterator<Item = Option<PartitionId>> {
    asked.iter().flatten().flat_map(|(key, indexes)| {
        let known = key.find(view);
        indexes.iter().map(move |&index| Some(locate(known, index)?.0))
    })
}

/// Takes sorted partitions. Leaves out those of deleted topics, and those that the client may not see.
fn by_topic<B: Backend>(
    call: &Call<B>,
    view: &View,
    partitions: Vec<PartitionId>,
) -> Vec<(TopicKey, Vec<i32>)> {
    let topics = partitions.chunk_by(|a, b| a.topic == b.topic).filter_map(|partitions| {
        let topic = view.catalog.topic_by_id(partitions[0].topic);
        let topic = topic.filter(|it| call.can(Operation::Describe, Resource::Topic(&it.name)))?;
        let key = match call.version() >= TOPIC_IDS_FROM {
            true => TopicKey::Id(topic_uuid(view, topic.id)),
            false => TopicKey::Name(topic.name.as_str().into()),
        };
        Some((key, partitions.iter().map(|partition| partition.index as i32).collect()))
    });
    topics.collect()
}

/// Four bytes of request can call up four kilobytes of metadata, so they do so only once.
fn each_once(asked: Vec<(TopicKey, Vec<i32>)>) -> Vec<(TopicKey, Vec<i32>)> {
    let mut merged = BTreeMap::<_, Vec<_>>::new();
    asked.into_iter().for_each(|(name, indexes)| merged.entry(name).or_default().extend(indexes));
    merged.into_iter().map(|(name, indexes)| (name, distinct(indexes, |&index| index))).collect()
}

/// Before v8 there is one group, whose fields are the same under other names.
fn unbatched(group: OffsetFetchResponseGroup) -> OffsetFetchResponse {
    let topics = group.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.into_iter().map(|partition| {
            OffsetFetchResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_committed_offset(partition.committed_offset)
                .with_committed_leader_epoch(partition.committed_leader_epoch)
                .with_metadata(partition.metadata)
                .with_error_code(partition.error_code)
        });
        OffsetFetchResponseTopic::default()
            .with_name(topic.name)
            .with_partitions(partitions.collect())
    });
    OffsetFetchResponse::default().with_topics(topics.collect()).with_error_code(group.error_code)
}
