//! A group's offsets: committing and deleting them.
//!
//! A long list goes to the coordinator in parts, one after another, so that none holds up the node.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::{
    ApiKey, OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest, OffsetDeleteResponse,
};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};
use weir_access::Operation;
use weir_group::{ChangeCount, Commit, Committed, GroupRefusal, GroupRequest, Reset, limits};
use weir_node::View;
use weir_types::{Offset, PartitionId, TopicId};

use super::membership::{caller, same_client};
use super::{REWIND_TAG, TOPIC_IDS_FROM, ask_each, code_for_member, guards_old_positions};
use crate::admin::{archiving, deadline, repeated_deletions};
use crate::call::Call;
use crate::codes::{self, Code};
use crate::current_view::current_view;
use crate::names::{TopicKey, is_former_id};
use crate::quirks::{held_commits, kafkajs};
use crate::response::Response;
use crate::{Backend, Closed};

const METADATA_AT_ONCE: usize = 256 << 10;
/// Of one request. Each is looked for among all the deleted topics.
const DELETED_NAMES: usize = 128;

/// One part of a commit, and the place in the request of each of its offsets and resets.
#[derive(Default)]
struct Part {
    offsets: Vec<(usize, (PartitionId, Committed))>,
    resets: Vec<(usize, (PartitionId, Reset))>,
    metadata_bytes: usize,
}

pub async fn commit<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    // Before it is decoded, when it takes ten times as much memory.
    let turn = turn_to_commit(call).await;
    let began = Instant::now();
    let response = commit_each(call, call.decode().await?, turn).await;
    archiving::answer(call, began, response).await
}

async fn turn_to_commit<B: Backend>(call: &Call<'_, B>) -> OwnedSemaphorePermit {
    call.wire.config.fairness.commit_bytes.turns(&call.client.user(), call.frame.bytes.len()).await
}

async fn commit_each<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetCommitRequest,
    turn: OwnedSemaphorePermit,
) -> OffsetCommitResponse {
    let generation = request.generation_id_or_member_epoch;
    // With no generation it comes from a tool, or a consumer that is in no group.
    let caller = (generation >= 0)
        .then(|| caller(&request.member_id, &request.group_instance_id, generation));
    let (is_member, user) = (caller.is_some(), call.client.login().to_owned());
    let rewind = request.unknown_tagged_fields.get(&REWIND_TAG);
    let rewinds_from =
        rewind.and_then(|it| Some(ChangeCount(u64::from_be_bytes(it[..].try_into().ok()?))));
    let mut head = Commit {
        group: request.group_id.to_string(),
        user,
        caller,
        rewinds_from,
        ..Commit::default()
    };
    let is_kafkajs = is_member && call.version() == kafkajs::COMMIT_VERSION;

    call.client.member.presence.speak();
    if is_kafkajs {
        call.client.admin.moves.commits(&head.group);
    }
    let client = is_kafkajs.then(|| (call.client.user(), same_client(call, &head.group)));

    let deleted = match is_member && call.client.member.speaks_consumer_protocol.get() {
        true => deleted_topics(call, &request.topics).await,
        false => BTreeMap::new(),
    };
    let (mut codes, mut parts) = split(call, &request.topics, &deleted, is_kafkajs);
    if is_member && call.client.member.readmission.refuses_commits() {
        codes.fill(Code::RebalanceInProgress.code());
        parts.clear();
    }
    if is_member
        && call.client.profile.get().keeps_positions_through_any_rebalance()
        && guards_old_positions(call)
    {
        head.stale = stale_positions(call, &request.topics, &parts);
    }
    // A rewind is one step, so none of it goes ahead unless all of it can.
    if rewind.is_some() {
        let is_invalid = is_member || rewinds_from.is_none() || parts.len() > 1;
        let invalid = is_invalid.then_some(Code::InvalidRequest.code());
        if let Some(code) = invalid.or(codes.iter().copied().find(|&code| code != 0)) {
            codes.fill(code);
            parts.clear();
        }
    }
    let note_rewind = |partition, code| {
        if let Some((user, (client, presence))) = &client {
            let is_backward = code == backward();
            call.client.member.rewinds.note(&head.group, partition, is_backward);
            call.wire.config.rewinds.note(user, (client, presence), partition, is_backward);
        }
    };
    let mut put_off = commit_parts(call, &head, parts, &mut codes, note_rewind).await;
    drop(turn);
    while !put_off.is_empty()
        && call.client.profile.get().gives_up_committing()
        && call.client.member.held_commits.may_try_again(is_member)
    {
        call.end_turn_to_decode();
        sleep(held_commits::TRY_AGAIN_AFTER).await;
        let _turn = turn_to_commit(call).await;
        // Its rights are judged anew, and a name must still mean the same topic.
        let (_, mut parts) = split(call, &request.topics, &deleted, false);
        for part in &mut parts {
            part.offsets.retain(|(place, (partition, _))| put_off.get(place) == Some(partition));
        }
        parts.retain(|part| !part.offsets.is_empty());
        put_off = commit_parts(call, &head, parts, &mut codes, note_rewind).await;
    }
    if is_kafkajs && codes.iter().any(|&code| code != 0) {
        call.client.admin.moves.commit_failed(&head.group);
    }
    // A member has consumed all before its offset, so success is the truth. A tool would take
    // success for a rewind that did not happen.
    let mut codes = codes.into_iter().map(|code| match is_member {
        true if code == backward() => 0,
        true => code_for_member(call, ApiKey::OffsetCommit, code),
        false => code,
    });
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut codes).map(|(asked, code)| {
            OffsetCommitResponsePartition::default()
                .with_partition_index(asked.partition_index)
                .with_error_code(code)
        });
        OffsetCommitResponseTopic::default()
            .with_partitions(partitions.collect())
            .with_topic_id(topic.topic_id)
            .with_name(topic.name)
    });
    OffsetCommitResponse::default().with_topics(topics.collect())
}

fn stale_positions<B: Backend>(
    call: &Call<'_, B>,
    topics: &[OffsetCommitRequestTopic],
    parts: &[Part],
) -> BTreeSet<PartitionId> {
    let names = topics.iter().flat_map(|it| it.partitions.iter().map(|_| it.name.as_str()));
    let names = Vec::from_iter(names);
    let offsets = parts.iter().flat_map(|part| &part.offsets);
    let named = Vec::from_iter(offsets.map(|(place, (partition, _))| (names[*place], *partition)));
    call.client.member.kept_positions.borrow_mut().note_commit(&named)
}

/// Returns a code for each partition, with no allowance for any client's quirks.
pub async fn commit_topics<B: Backend>(
    call: &Call<'_, B>,
    head: &Commit,
    topics: &[OffsetCommitRequestTopic],
) -> Vec<i16> {
    let (mut codes, parts) = split(call, topics, &BTreeMap::new(), false);
    commit_parts(call, head, parts, &mut codes, |_, _| {}).await;
    let beyond_the_end = codes::group(&GroupRefusal::BeyondEnd).code();
    // Its records must not be committed without the offset, or their input would be read again.
    if head.transactor.is_some() && (codes.contains(&backward()) || codes.contains(&beyond_the_end))
    {
        let doom = Commit { dooms: true, caller: None, ..head.clone() };
        if let Err(code) = ask_each(call, GroupRequest::Commit(doom)).await {
            codes.fill(code.code());
        }
    }
    codes
}

/// Fills in the coordinator's `codes`, and shows each to `note`.
/// Returns the partitions that it has put off one by one, by their places in the request.
async fn commit_parts<B: Backend>(
    call: &Call<'_, B>,
    head: &Commit,
    parts: Vec<Part>,
    codes: &mut [i16],
    note: impl Fn(PartitionId, i16),
) -> BTreeMap<usize, PartitionId> {
    let mut put_off = BTreeMap::new();
    for part in parts {
        let offsets = part.offsets.iter().map(|(place, (partition, _))| (*place, *partition));
        let resets = part.resets.iter().map(|(place, (partition, _))| (*place, *partition));
        let places = Vec::from_iter(offsets.chain(resets));
        let offsets = part.offsets.into_iter().map(|(_, offset)| offset).collect();
        let resets = part.resets.into_iter().map(|(_, reset)| reset).collect();
        let commit = GroupRequest::Commit(Commit { offsets, resets, ..head.clone() });
        let answered = match ask_each(call, commit).await {
            Ok(answered) => answered,
            // A first commit waits for the bucket, and its other parts must not wait in turn.
            Err(code) if head.transactor.is_some() && code == codes::group(&GroupRefusal::Busy) => {
                vec![code.code(); places.len()]
            }
            // A client may send all of it again: an offset that is repeated changes nothing.
            Err(code) => {
                codes.fill(code.code());
                return BTreeMap::new();
            }
        };
        assert_eq!(answered.len(), places.len(), "one result for each partition");
        for ((place, partition), code) in places.into_iter().zip(answered) {
            codes[place] = code;
            note(partition, code);
            if code == codes::group(&GroupRefusal::EndUnknown).code() {
                put_off.insert(place, partition);
            }
        }
    }
    put_off
}

/// The deleted topics that a member commits in as it gives them up, by their places in the request.
async fn deleted_topics<B: Backend>(
    call: &Call<'_, B>,
    topics: &[OffsetCommitRequestTopic],
) -> BTreeMap<usize, TopicId> {
    let has_ids = call.version() >= TOPIC_IDS_FROM;
    let find = |view: &View| {
        let keys = topics.iter().map(|it| match has_ids {
            true => TopicKey::Id(it.topic_id),
            false => TopicKey::Name(it.name.as_str().into()),
        });
        let unknown = keys.enumerate().filter(|(_, key)| key.find(view).is_none());
        let unknown = unknown.take(if has_ids { usize::MAX } else { DELETED_NAMES });
        BTreeMap::from_iter(
            unknown.filter_map(|(place, key)| Some((place, key.find_deleted(view)?.id))),
        )
    };
    let found = find(&call.view());
    if found.is_empty() || has_ids {
        return found;
    }
    // The position may be in a namesake of which this broker has yet to hear.
    current_view(call).await.map(|view| find(&view)).unwrap_or_default()
}

/// A code for each partition, which is 0 so far if the coordinator is to say, and what to ask it.
fn split<B: Backend>(
    call: &Call<'_, B>,
    topics: &[OffsetCommitRequestTopic],
    deleted: &BTreeMap<usize, TopicId>,
    is_kafkajs: bool,
) -> (Vec<i16>, Vec<Part>) {
    let view = call.view();
    let (mut codes, mut parts, mut part) = (Vec::new(), Vec::new(), Part::default());
    for (number, topic) in topics.iter().enumerate() {
        let mut named = match call.version() >= TOPIC_IDS_FROM {
            true => call.topic_by_key(&view, Operation::Read, &TopicKey::Id(topic.topic_id)),
            false => call.topic(&view, Operation::Read, &topic.name),
        };
        if let Some(deleted) = deleted.get(&number).and_then(|&it| view.catalog.stored_topic(it)) {
            named.topic =
                call.topic(&view, Operation::Read, &deleted.name).topic.map(|_| Some(deleted));
        } else if call.version() >= TOPIC_IDS_FROM
            && call.client.member.speaks_consumer_protocol.get()
            && is_former_id(&view, topic.topic_id)
        {
            // It would retry "unknown id" until its rebalance timeout, and hold up its group.
            named.topic = Err(Code::UnknownMemberId);
        }
        for asked in &topic.partitions {
            if part.is_full() {
                parts.push(std::mem::take(&mut part));
            }
            let place = codes.len();
            codes.push(
                match named.partition(asked.partition_index, Code::CoordinatorLoadInProgress) {
                    Err(code) => code.code(),
                    Ok(partition) => part.add(place, partition, asked, is_kafkajs),
                },
            );
        }
    }
    parts.push(part);
    (codes, parts)
}

impl Part {
    fn is_full(&self) -> bool {
        self.offsets.len() + self.resets.len() == limits::PARTITIONS_AT_ONCE
            || self.metadata_bytes >= METADATA_AT_ONCE
    }

    /// Returns the partition's code so far.
    fn add(
        &mut self,
        place: usize,
        partition: PartitionId,
        asked: &OffsetCommitRequestPartition,
        is_kafkajs: bool,
    ) -> i16 {
        if let Ok(offset) = asked.committed_offset.try_into() {
            let committed = Committed {
                offset: Offset(offset),
                leader_epoch: Some(asked.committed_leader_epoch).filter(|&epoch| epoch >= 0),
                metadata: asked.committed_metadata.as_deref().unwrap_or_default().to_owned(),
                was_taken_back: false,
            };
            self.metadata_bytes += committed.metadata.len();
            self.offsets.push((place, (partition, committed)));
        } else if is_kafkajs {
            self.resets.push((place, (partition, kafkajs::reset(asked.committed_offset))));
        } else {
            // A negative offset is below any other, so it fares like every commit that goes backward.
            return backward();
        }
        0
    }
}

fn backward() -> i16 {
    codes::group(&GroupRefusal::Backward).code()
}

pub async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetDeleteRequest,
) -> OffsetDeleteResponse {
    let mut codes = match delete_each(call, &request).await {
        Ok(codes) => codes.into_iter(),
        Err(code) => return OffsetDeleteResponse::default().with_error_code(code.code()),
    };
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut codes).map(|(asked, code)| {
            OffsetDeleteResponsePartition::default()
                .with_partition_index(asked.partition_index)
                .with_error_code(code)
        });
        OffsetDeleteResponseTopic::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    OffsetDeleteResponse::default().with_topics(topics.collect())
}

async fn delete_each<B: Backend>(
    call: &Call<'_, B>,
    request: &OffsetDeleteRequest,
) -> Result<Vec<i16>, Code> {
    let view = call.view();
    let (mut codes, mut named) = (Vec::new(), Vec::new());
    for topic in &request.topics {
        let found = call.topic(&view, Operation::Read, &topic.name);
        for index in topic.partitions.iter().map(|it| it.partition_index) {
            let partition = found.partition(index, Code::CoordinatorLoadInProgress);
            named.push(((topic.name.as_str(), index), codes.len(), partition.ok()));
            codes.push(codes::of(partition));
        }
    }
    // Each part is a deletion of its own. So a repeat must have each partition in the same part,
    // whatever its order, and whichever topics exist by then.
    named.sort_unstable_by_key(|&(name, ..)| name);
    for number in 0..named.len().div_ceil(limits::PARTITIONS_AT_ONCE).max(1) {
        let part = named.chunks(limits::PARTITIONS_AT_ONCE).nth(number).unwrap_or_default();
        let known = part.iter().filter_map(|&((topic, _), place, id)| Some((place, topic, id?)));
        let partitions = Vec::from_iter(known.clone().map(|(_, topic, id)| (topic.to_owned(), id)));
        if partitions.is_empty() && number > 0 {
            continue;
        }
        let group = request.group_id.to_string();
        let names = part.iter().map(|&(name, ..)| name);
        let once = repeated_deletions::once(call, |by| by.of_offsets(&group, names, number));
        repeated_deletions::note_request(call, once.into_iter(), deadline(0)).await;
        match ask_each(call, GroupRequest::DeleteOffsets { group, partitions, once }).await {
            Ok(answered) => known.zip(answered).for_each(|((place, ..), code)| codes[place] = code),
            // An earlier part has deleted its last offset, and so the group.
            Err(Code::GroupIdNotFound) if number > 0 => break,
            Err(code) => return Err(code),
        }
    }
    Ok(codes)
}
