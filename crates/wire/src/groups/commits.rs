//! A group's offsets: committing and deleting them.

use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest, OffsetDeleteResponse,
};
use weir_access::{Operation, Resource};
use weir_group::{Commit, Committed, GroupRefusal, GroupRequest};
use weir_records::Offset;

use super::ask_each;
use super::membership::caller;
use crate::Backend;
use crate::call::Call;
use crate::codes::{self, Code};
use crate::names::locate;

pub async fn commit<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetCommitRequest,
) -> OffsetCommitResponse {
    let (view, generation) = (call.view(), request.generation_id_or_member_epoch);
    let caller = (generation >= 0)
        .then(|| caller(&request.member_id, &request.group_instance_id, generation));
    // A negative offset is below any other, so it fares like every commit that goes backward.
    let backward = if caller.is_some() { 0 } else { codes::group(&GroupRefusal::Backward).code() };

    let (mut offsets, mut settled) = (Vec::new(), Vec::new());
    for topic in &request.topics {
        let known = view.catalog.topic(&topic.name);
        let allowed = call.may(Operation::Read, Resource::Topic(&topic.name));
        for asked in &topic.partitions {
            settled.push(match (locate(known, asked.partition_index), asked.committed_offset) {
                _ if allowed.is_err() => Some(codes::of(allowed)),
                (None, _) => Some(Code::UnknownTopicOrPartition.code()),
                (Some(_), ..0) => Some(backward),
                (Some((partition, _)), offset) => {
                    let committed = Committed {
                        offset: Offset(offset as u64),
                        leader_epoch: Some(asked.committed_leader_epoch)
                            .filter(|&epoch| epoch >= 0),
                        metadata: asked
                            .committed_metadata
                            .as_deref()
                            .unwrap_or_default()
                            .to_owned(),
                    };
                    offsets.push((partition, committed));
                    None
                }
            });
        }
    }
    let commit = Commit { group: request.group_id.to_string(), caller, offsets };
    let mut codes = match ask_each(call, GroupRequest::Commit(commit)).await {
        Ok(answered) => merge(settled, answered),
        Err(code) => vec![code.code(); settled.len()],
    }
    .into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut codes).map(|(asked, code)| {
            OffsetCommitResponsePartition::default()
                .with_partition_index(asked.partition_index)
                .with_error_code(code)
        });
        OffsetCommitResponseTopic::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    OffsetCommitResponse::default().with_topics(topics.collect())
}

pub async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetDeleteRequest,
) -> OffsetDeleteResponse {
    let view = call.view();
    let (mut partitions, mut settled) = (Vec::new(), Vec::new());
    for topic in &request.topics {
        let known = view.catalog.topic(&topic.name);
        let allowed = call.may(Operation::Read, Resource::Topic(&topic.name));
        for asked in &topic.partitions {
            let located = locate(known, asked.partition_index);
            let located = allowed.and(located.ok_or(Code::UnknownTopicOrPartition));
            partitions.extend(located.map(|(partition, _)| (topic.name.to_string(), partition)));
            settled.push(located.err().map(|code| code.code()));
        }
    }
    let deletion = GroupRequest::DeleteOffsets { group: request.group_id.to_string(), partitions };
    let mut codes = match ask_each(call, deletion).await {
        Ok(answered) => merge(settled, answered).into_iter(),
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

/// Fills the gaps among the codes that were settled here with those that the coordinator gave.
fn merge(settled: Vec<Option<i16>>, answered: Vec<i16>) -> Vec<i16> {
    let mut answered = answered.into_iter();
    let unanswered = Code::CoordinatorNotAvailable.code();
    settled.into_iter().map(|code| code.or_else(|| answered.next()).unwrap_or(unanswered)).collect()
}
