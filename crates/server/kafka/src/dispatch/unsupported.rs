//! Refuses what Weir leaves out, in words that reach the client's user.
//!
//! Most clients look a request up in ApiVersions, and name one that is missing. But kafka-go sends it all
//! the same and reports `EOF`, sarama does not say what it missed, and librdkafka's share consumer waits
//! in silence. So these few are advertised. A client that is set to an old release of Kafka does not
//! look at all, so the versions that carry old message formats are answered too.

use kafka_protocol::messages::alter_partition_reassignments_response::{
    ReassignablePartitionResponse, ReassignableTopicResponse,
};
use kafka_protocol::messages::elect_leaders_response::{PartitionResult, ReplicaElectionResult};
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, AlterPartitionReassignmentsResponse, ElectLeadersRequest,
    ElectLeadersResponse, ShareGroupHeartbeatRequest, ShareGroupHeartbeatResponse,
};

use crate::api::Api;
use crate::call::Call;
use crate::codec::{Malformed, Reader, Writer};
use crate::codes::{LEFT_OUT, OLD_FORMAT};
use crate::frame::Frame;
use crate::response::{Response, finish};
use crate::{Backend, Closed};

pub async fn share_group<B: Backend>(
    _: &Call<'_, B>,
    _: ShareGroupHeartbeatRequest,
) -> ShareGroupHeartbeatResponse {
    let message = "Weir does not support share groups; use a consumer group";
    ShareGroupHeartbeatResponse::default()
        .with_error_code(LEFT_OUT.code())
        .with_error_message(Some(message.into()))
}

pub async fn reassign<B: Backend>(
    _: &Call<'_, B>,
    request: AlterPartitionReassignmentsRequest,
) -> AlterPartitionReassignmentsResponse {
    let message =
        "Weir does not support reassigning partitions; it places them itself, or use `weir move`";
    // Java wants a result for each partition, whatever the code for the whole is.
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|partition| {
            ReassignablePartitionResponse::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(LEFT_OUT.code())
                .with_error_message(Some(message.into()))
        });
        ReassignableTopicResponse::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    AlterPartitionReassignmentsResponse::default()
        .with_responses(topics.collect())
        .with_error_code(LEFT_OUT.code())
        .with_error_message(Some(message.into()))
}

/// Only a partition's result can hold a message.
pub async fn elect_leaders<B: Backend>(
    call: &Call<'_, B>,
    request: ElectLeadersRequest,
) -> ElectLeadersResponse {
    let message = "Weir does not support leader elections on request; it holds them itself";
    let is_for_all = request.topic_partitions.is_none() && call.version() >= 1;
    let topics = request.topic_partitions.into_iter().flatten().map(|topic| {
        let partitions = topic.partitions.into_iter().map(|index| {
            PartitionResult::default()
                .with_partition_id(index)
                .with_error_code(LEFT_OUT.code())
                .with_error_message(Some(message.into()))
        });
        ReplicaElectionResult::default()
            .with_topic(topic.topic)
            .with_partition_result(partitions.collect())
    });
    ElectLeadersResponse::default()
        .with_replica_election_results(topics.collect())
        .with_error_code(if is_for_all { LEFT_OUT.code() } else { 0 })
}

/// A Produce, Fetch or ListOffsets from before Kafka 0.11. The library has none of these versions.
pub fn old_format(frame: &Frame) -> Result<Response, Closed> {
    let (mut body, mut out) = (frame.body(), Vec::new());
    if frame.api == Api::Produce && frame.body().i16().is_ok_and(|acks| acks == 0) {
        return Err(Closed::UnacknowledgedProduceFailed);
    }
    let refused = refuse_each_partition(frame, &mut body, &mut frame.begin_response(&mut out));
    refused.map_err(|_| frame.malformed())?;
    Ok(finish(out))
}

fn refuse_each_partition(
    frame: &Frame,
    body: &mut Reader,
    out: &mut Writer,
) -> Result<(), Malformed> {
    const NO_THROTTLE: [u8; 4] = [0; 4];
    const NO_OFFSET: [u8; 8] = [0xff; 8];
    const EMPTY: [u8; 4] = [0; 4];
    // The bytes before the request's topics, and what follows each partition's code in the response.
    let (head, after_code): (_, &[&[u8]]) = match (frame.api, frame.version) {
        (Api::Produce, ..2) => (6, &[&NO_OFFSET]),
        (Api::Produce, _) => (6, &[&NO_OFFSET, &NO_OFFSET]),
        (Api::Fetch, ..3) => (12, &[&NO_OFFSET, &EMPTY]),
        (Api::Fetch, _) => (16, &[&NO_OFFSET, &EMPTY]),
        _ => (4, &[&EMPTY]),
    };
    body.skip(head)?;
    if frame.api == Api::Fetch && frame.version >= 1 {
        out.raw(&NO_THROTTLE);
    }
    let topics = body.count()?;
    out.count(topics);
    for _ in 0..topics {
        out.string(body.topic_name()?);
        let partitions = body.count()?;
        out.count(partitions);
        for _ in 0..partitions {
            out.i32(body.i32()?);
            match frame.api {
                Api::Produce => body.blob().map(drop)?,
                _ => body.skip(size_of::<i64>() + size_of::<i32>()).map(drop)?,
            }
            out.i16(OLD_FORMAT.code());
            after_code.iter().for_each(|field| out.raw(field));
        }
    }
    if frame.api == Api::Produce && frame.version >= 1 {
        out.raw(&NO_THROTTLE);
    }
    Ok(())
}
