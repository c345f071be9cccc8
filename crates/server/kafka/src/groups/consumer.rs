//! ConsumerGroupHeartbeat: how a member of KIP-848's protocol joins, stays, is assigned and leaves.

use std::sync::Arc;

use kafka_protocol::messages::consumer_group_heartbeat_response::{Assignment, TopicPartitions};
use kafka_protocol::messages::{ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse};
use uuid::Uuid;
use weir_access::{Operation, Resource};
use weir_group::{
    Assignor, ConsumerHeartbeat, GroupRefusal, GroupReply, GroupRequest, HeartbeatAnswer,
    KnownTopics, MemberEpoch, PartitionSet, TopicsSeen,
};
use weir_node::View;
use weir_types::{PartitionId, TopicId};

use super::membership::{client_host, given};
use super::{make_room, pattern};
use crate::Backend;
use crate::call::{Call, mismatched, text};
use crate::codec::millis;
use crate::codes::{self, Code};
use crate::names::{topic_id, topic_uuid};

/// A code, with a message where clients would otherwise not know what to do.
type Failure = (Code, Option<String>);

pub async fn heartbeat<B: Backend>(
    call: &Call<'_, B>,
    mut request: ConsumerGroupHeartbeatRequest,
) -> ConsumerGroupHeartbeatResponse {
    call.client.member.speaks_consumer_protocol.set(true);
    // librdkafka drops its connections if such a heartbeat waits for one interval, so nothing may be held.
    call.client.member.held_commits.note_session(std::time::Duration::ZERO);
    // From v1 on, clients choose their own.
    if call.version() == 0 && request.member_epoch == 0 && request.member_id.is_empty() {
        let random = || call.wire.backend.random();
        request.member_id = text(Uuid::from_u64_pair(random(), random()).to_string());
    }
    let (view, member) = (call.view(), request.member_id.clone());
    let response = ConsumerGroupHeartbeatResponse::default();
    match answer(call, &view, request).await {
        Ok(HeartbeatAnswer { epoch, interval, assignment }) => response
            .with_member_id(Some(member))
            .with_member_epoch(epoch.0)
            .with_heartbeat_interval_ms(interval.as_millis() as i32)
            // The coordinator may have given it a topic under a newer id than `view` has.
            .with_assignment(assignment.map(|it| listed(&call.view(), &it))),
        Err((code, message)) => {
            response.with_error_code(code.code()).with_error_message(message.map(text))
        }
    }
}

async fn answer<B: Backend>(
    call: &Call<'_, B>,
    view: &View,
    request: ConsumerGroupHeartbeatRequest,
) -> Result<HeartbeatAnswer, Failure> {
    authorize(call, &request).map_err(|code| (code, None))?;
    let mut heartbeat = Box::new(read(call, view, &request)?);
    let mut to_match = request.subscribed_topic_regex.as_deref().map(Arc::from);
    drop(request);
    let answer = loop {
        if let Some(text) = to_match {
            let invalid = |bad| (Code::InvalidRegularExpression, Some(format!("{bad}")));
            heartbeat.pattern = Some(pattern::resolve(call, view, text).await.map_err(invalid)?);
        }
        let reply = call.ask_group(GroupRequest::ConsumerHeartbeat(heartbeat.clone())).await;
        match reply.map_err(|refusal| (codes::coordinator(refusal), None))? {
            GroupReply::Heartbeat(answer) => break answer,
            GroupReply::Refused(GroupRefusal::MatchAgain(text)) if heartbeat.pattern.is_none() => {
                to_match = Some(text);
            }
            GroupReply::Refused(it) => return Err((codes::group(&it), Some(it.to_string()))),
            other => mismatched(other),
        }
    };
    if let Some(assignment) = &answer.assignment {
        make_room(call, 20 * assignment.runs().len() + 4 * assignment.count())
            .map_err(|code| (code, None))?;
        call.client.member.is_assigned.set(true);
    }
    Ok(answer)
}

/// An assignment would tell that a topic exists, and how many partitions it has.
fn authorize<B: Backend>(
    call: &Call<B>,
    request: &ConsumerGroupHeartbeatRequest,
) -> Result<(), Code> {
    call.may(Operation::Read, Resource::Group(&request.group_id))?;
    let mut topics = request.subscribed_topic_names.iter().flatten();
    topics.try_for_each(|name| call.may(Operation::Describe, Resource::Topic(name)))
}

/// All but the pattern.
fn read<B: Backend>(
    call: &Call<B>,
    view: &View,
    request: &ConsumerGroupHeartbeatRequest,
) -> Result<ConsumerHeartbeat, Failure> {
    let assignor = request.server_assignor.as_ref().map(|name| {
        let message = || "set group.remote.assignor to uniform or range".to_owned();
        Assignor::named(name).ok_or_else(|| (Code::UnsupportedAssignor, Some(message())))
    });
    let topics = request.subscribed_topic_names.as_ref().map(|names| {
        let mut names = Vec::from_iter(names.iter().map(|name| name.to_string()));
        names.sort_unstable();
        names.dedup();
        names.into()
    });
    let owned = request.topic_partitions.as_ref().map(|topics| {
        let known = topics.iter().filter_map(|it| Some((topic_id(view, it.topic_id)?, it)));
        let partitions = known.flat_map(|(topic, it)| {
            let indexes = it.partitions.iter().filter_map(|&index| index.try_into().ok());
            indexes.map(move |index| PartitionId::new(topic, index))
        });
        partitions.collect()
    });
    let (catalog, timeout) = (&view.catalog, request.rebalance_timeout_ms);
    Ok(ConsumerHeartbeat {
        group: request.group_id.to_string(),
        user: call.client.login().to_owned(),
        member: request.member_id.to_string(),
        epoch: MemberEpoch(request.member_epoch),
        instance: request.instance_id.as_ref().and_then(given),
        client_id: call.frame.client_id(),
        client_host: client_host(call),
        seen: TopicsSeen { topics: catalog.topics_version(), acls: catalog.access().version() },
        rack: request.rack_id.as_ref().and_then(given),
        rebalance_timeout: (timeout >= 0).then(|| millis(timeout)),
        topics,
        pattern: None,
        assignor: assignor.transpose()?,
        owned,
    })
}

fn listed(view: &View, assignment: &PartitionSet) -> Assignment {
    let topics = by_topic(assignment).map(|(topic, partitions)| {
        TopicPartitions::default()
            .with_topic_id(topic_uuid(view, topic))
            .with_partitions(partitions)
    });
    Assignment::default().with_topic_partitions(topics.collect())
}

pub(super) fn by_topic(set: &PartitionSet) -> impl Iterator<Item = (TopicId, Vec<i32>)> {
    set.runs().chunk_by(|a, b| a.topic == b.topic).map(|runs| {
        let indexes = runs.iter().flat_map(|run| run.indexes.clone());
        (runs[0].topic, indexes.map(|index| index as i32).collect())
    })
}
