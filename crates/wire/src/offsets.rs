//! Questions about a partition's offsets: ListOffsets and OffsetForLeaderEpoch.
//!
//! Invariant: a search that could not read the bucket is an error to retry, never an answer from
//! the tail alone.

use std::collections::BTreeSet;
use std::time::Duration;

use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use kafka_protocol::messages::{
    ListOffsetsRequest, ListOffsetsResponse, OffsetForLeaderEpochRequest,
    OffsetForLeaderEpochResponse,
};
use tokio::time::{Instant, timeout_at};
use weir_access::Operation;
use weir_node::{Found, Lookup};
use weir_records::{PartitionId, RecordTime, Timestamp};

use crate::Backend;
use crate::call::{Call, side_by_side};
use crate::codes::{self, Code};
use crate::leaders::epoch;

/// Times that stand for something else.
const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const NEWEST: i64 = -3;

const SEARCHES_AT_ONCE: usize = 32;

/// Well within the time that clients give a request, so that they hear of it and ask again.
const SEARCH_TIME: Duration = Duration::from_secs(15);

/// One question about one partition, unless it has been refused already.
pub type Question = Result<(PartitionId, Lookup), Code>;

/// Puts the questions that are not refused to the node, and returns an answer for each of all.
pub async fn look_up<B: Backend>(
    call: &Call<'_, B>,
    questions: &[Question],
) -> Vec<Result<Found, Code>> {
    let mut answers =
        call.ask_lookup(questions.iter().flatten().copied().collect()).await.into_iter();
    let answer = |question: &Question| {
        (*question)?;
        answers.next().ok_or(Code::NotLeaderOrFollower)?.map_err(codes::read)
    };
    questions.iter().map(answer).collect()
}

pub async fn list<B: Backend>(
    call: &Call<'_, B>,
    request: ListOffsetsRequest,
) -> ListOffsetsResponse {
    let view = call.view();
    let mut questions = Vec::new();
    for topic in &request.topics {
        let named = call.topic(&view, Operation::Describe, &topic.name);
        questions.extend(topic.partitions.iter().map(|asked| {
            let partition =
                named.partition_at(asked.partition_index, asked.current_leader_epoch)?;
            match asked.timestamp {
                LATEST | EARLIEST => Ok((partition, Lookup::Bounds)),
                NEWEST => Ok((partition, Lookup::Newest)),
                time @ 0.. => Ok((partition, Lookup::Time(Timestamp(time)))),
                _ => Err(Code::UnsupportedVersion),
            }
        }));
    }
    refuse_repeated_searches(&mut questions);
    let mut answers = answer(call, &questions).await.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut answers).map(|(asked, answer)| {
            listed(asked.timestamp, answer, call.version())
                .with_partition_index(asked.partition_index)
        });
        ListOffsetsTopicResponse::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    ListOffsetsResponse::default().with_topics(topics.collect())
}

/// A search may inflate a batch on the node's thread, so one small request could keep that busy for
/// minutes. Kafka too refuses a partition that is named twice.
fn refuse_repeated_searches(questions: &mut [Question]) {
    let mut searched = BTreeSet::new();
    for question in questions {
        if let Ok((partition, Lookup::Time(_) | Lookup::Newest)) = *question
            && !searched.insert(partition)
        {
            *question = Err(Code::InvalidRequest);
        }
    }
}

/// A time is looked for in the bucket first. Every unsealed record is usually late enough, so the
/// node would open its oldest range, perhaps from the disk, for an answer that is then not used.
async fn answer<B: Backend>(
    call: &Call<'_, B>,
    questions: &[Question],
) -> Vec<Result<Found, Code>> {
    let deadline = Instant::now() + SEARCH_TIME;
    let without_time = |question: &Question| match *question {
        Ok((partition, Lookup::Time(_))) => Ok((partition, Lookup::Bounds)),
        other => other,
    };
    let found = look_up(call, &Vec::from_iter(questions.iter().map(without_time))).await;
    let mut answers = search_all(call, questions, found, deadline).await;

    // More may have been sealed by the time that the node looks, so the bucket is searched again.
    let is_open = |pair: &(&Question, &mut Result<Found, Code>)| {
        matches!(pair, (Ok((_, Lookup::Time(_))), Ok(Found { record: None, .. })))
    };
    let (open, places): (Vec<Question>, Vec<_>) =
        questions.iter().zip(&mut answers).filter(is_open).map(|(q, place)| (*q, place)).unzip();
    let found = look_up(call, &open).await;
    for (place, answer) in places.into_iter().zip(search_all(call, &open, found, deadline).await) {
        *place = answer;
    }
    answers
}

async fn search_all<B: Backend>(
    call: &Call<'_, B>,
    questions: &[Question],
    from_node: Vec<Result<Found, Code>>,
    deadline: Instant,
) -> Vec<Result<Found, Code>> {
    let searches = questions.iter().copied().zip(from_node).map(async |(question, found)| {
        let ((partition, lookup), found) = (question?, found?);
        let search = timeout_at(deadline, search(&call.wire.backend, partition, lookup, found));
        let Ok(Some(record)) = search.await else { return Err(codes::COLD_SEARCH_FAILED) };
        Ok(Found { record, ..found })
    });
    side_by_side(SEARCHES_AT_ONCE, searches).await
}

/// Completes the node's answer with the sealed part of the partition. `None` if that failed.
async fn search(
    backend: &impl Backend,
    partition: PartitionId,
    lookup: Lookup,
    found: Found,
) -> Option<Option<RecordTime>> {
    // A hole counts as sealed, but the history ends before it until a later record is.
    let catalog = backend.view().catalog.clone();
    let recorded = catalog.history().sealed_end(partition);
    let ends_in_a_hole = catalog.past_holes(partition, recorded) >= found.sealed_end;
    let end = if ends_in_a_hole { recorded.min(found.sealed_end) } else { found.sealed_end };
    let sealed = found.start..end;
    Some(match lookup {
        Lookup::Bounds => None,
        _ if sealed.is_empty() => found.record,
        Lookup::Time(time) => {
            backend.find_time_cold(partition, sealed, time).await?.or(found.record)
        }
        Lookup::Newest => {
            let cold = backend.newest_cold(partition, sealed).await?;
            // Of equals this takes the last, which is the one with the lower offset.
            found.record.into_iter().chain(cold).max_by_key(|record| record.timestamp)
        }
    })
}

fn listed(time: i64, answer: Result<Found, Code>, version: i16) -> ListOffsetsPartitionResponse {
    let nothing = ListOffsetsPartitionResponse::default();
    let found = match answer {
        Ok(found) => found,
        Err(code) => return nothing.with_error_code(code.code()),
    };
    let (offset, timestamp) = match (time, found.record) {
        (LATEST, _) => (found.end, -1),
        (EARLIEST, _) => (found.start, -1),
        (_, Some(record)) => (record.offset, record.timestamp.0),
        (_, None) => return nothing,
    };
    let epoch = if version >= 4 { epoch(found.epoch) } else { -1 };
    nothing.with_offset(offset.0 as i64).with_timestamp(timestamp).with_leader_epoch(epoch)
}

/// A client asks where an epoch ended to learn whether records that it read were taken back. None
/// ever are, so every epoch reaches as far as the partition does.
pub async fn for_leader_epoch<B: Backend>(
    call: &Call<'_, B>,
    request: OffsetForLeaderEpochRequest,
) -> OffsetForLeaderEpochResponse {
    let view = call.view();
    let mut questions = Vec::new();
    for topic in &request.topics {
        let named = call.topic(&view, Operation::Describe, &topic.topic);
        questions.extend(topic.partitions.iter().map(|asked| {
            let partition = named.partition_at(asked.partition, asked.current_leader_epoch)?;
            Ok((partition, Lookup::Bounds))
        }));
    }
    let mut answers = look_up(call, &questions).await.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut answers).map(|(asked, answer)| {
            let end = EpochEndOffset::default().with_partition(asked.partition);
            match answer {
                Ok(found) => {
                    end.with_leader_epoch(asked.leader_epoch).with_end_offset(found.end.0 as i64)
                }
                Err(code) => end.with_error_code(code.code()),
            }
        });
        OffsetForLeaderTopicResult::default()
            .with_partitions(partitions.collect())
            .with_topic(topic.topic)
    });
    OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
}
