//! A group's offsets: committing and deleting them.

use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest, OffsetDeleteResponse,
};
use weir_access::Operation;
use weir_group::{Commit, Committed, GroupRefusal, GroupReply, GroupRequest};
use weir_records::{Offset, PartitionId};

use super::membership::caller;
use super::{ask, ask_each};
use crate::Backend;
use crate::call::{Call, distinct, mismatched};
use crate::codes::{self, Code};

/// For each partition of a request: its code, or `None` if that is for the coordinator to say.
type Settled = Vec<Option<i16>>;

pub async fn commit<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetCommitRequest,
) -> OffsetCommitResponse {
    let view = call.view();
    let generation = request.generation_id_or_member_epoch;
    // With no generation it comes from a tool, or a consumer that is in no group.
    let caller = (generation >= 0)
        .then(|| caller(&request.member_id, &request.group_instance_id, generation));
    // A negative offset is below any other, so it fares like every commit that goes backward.
    let backward = if caller.is_some() { 0 } else { codes::group(&GroupRefusal::Backward).code() };

    let (mut offsets, mut resets) = (Vec::new(), Vec::new());
    let mut settled = Settled::new();
    for topic in &request.topics {
        let named = call.topic(&view, Operation::Read, &topic.name);
        for asked in &topic.partitions {
            match named.partition(asked.partition_index) {
                Err(code) => settled.push(Some(code.code())),
                Ok(partition) if asked.committed_offset < 0 => {
                    resets.extend(caller.is_some().then_some(partition));
                    settled.push(Some(backward));
                }
                Ok(partition) => {
                    offsets.push((partition, committed(asked)));
                    settled.push(None);
                }
            }
        }
    }
    let group = request.group_id.to_string();
    let answered = async {
        // These come last, so that their codes are the ones that `merge` leaves over.
        offsets.extend(starts_ahead_of_the_group(call, &group, resets).await?);
        ask_each(call, GroupRequest::Commit(Commit { group, caller, offsets })).await
    };
    let mut codes = match answered.await {
        Ok(answered) => merge(settled, answered).into_iter(),
        Err(code) => vec![code.code(); settled.len()].into_iter(),
    };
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

/// For those of `partitions` whose committed offset has been deleted from under the group: the log start.
///
/// KafkaJS recovers from "out of range" by committing a negative offset, and then asking where it is.
/// An offset cannot go back (P7), so it would be out of range for ever. It goes forward instead, past
/// records that nobody can read any more.
async fn starts_ahead_of_the_group<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    partitions: Vec<PartitionId>,
) -> Result<Vec<(PartitionId, Committed)>, Code> {
    if partitions.is_empty() {
        return Ok(Vec::new());
    }
    // Each repeat would call up its metadata again, and have it written to the log again.
    let partitions = Some(distinct(partitions, |&partition| partition));
    let question = GroupRequest::FetchOffsets { group: group.to_owned(), partitions };
    let stored = match ask(call, question).await? {
        GroupReply::Offsets(stored) => stored,
        other => mismatched(other),
    };
    let view = call.view();
    let raised = stored.into_iter().filter_map(|(partition, stored)| {
        let (stored, start) = (stored?, view.catalog.start(partition)?);
        let raised = Committed { offset: start, leader_epoch: None, metadata: stored.metadata };
        (stored.offset < start).then_some((partition, raised))
    });
    Ok(raised.collect())
}

pub async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetDeleteRequest,
) -> OffsetDeleteResponse {
    let view = call.view();
    let mut partitions = Vec::new();
    let mut settled = Settled::new();
    for topic in &request.topics {
        let named = call.topic(&view, Operation::Read, &topic.name);
        for asked in &topic.partitions {
            match named.partition(asked.partition_index) {
                Err(code) => settled.push(Some(code.code())),
                Ok(partition) => {
                    partitions.push((topic.name.to_string(), partition));
                    settled.push(None);
                }
            }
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

fn committed(asked: &OffsetCommitRequestPartition) -> Committed {
    let epoch = asked.committed_leader_epoch;
    Committed {
        offset: Offset(asked.committed_offset as u64),
        leader_epoch: (epoch >= 0).then_some(epoch),
        metadata: asked.committed_metadata.as_deref().unwrap_or_default().to_owned(),
    }
}

/// Fills the gaps among the codes that were settled here with those that the coordinator gave.
fn merge(settled: Settled, answered: Vec<i16>) -> Vec<i16> {
    let mut answered = answered.into_iter();
    let unanswered = Code::CoordinatorNotAvailable.code();
    settled.into_iter().map(|code| code.or_else(|| answered.next()).unwrap_or(unanswered)).collect()
}
