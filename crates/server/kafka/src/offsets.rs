//! Questions about a partition's offsets: ListOffsets and OffsetForLeaderEpoch.
//!
//! Invariant: a search that could not read the bucket is an error to retry, never an answer from
//! the tail alone.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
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
use weir_access::{Operation, Resource};
use weir_catalog::Catalog;
use weir_node::{Found, Lookup, View};
use weir_types::timing::clients;
use weir_types::{
    LeaderEpoch, Offset, PartitionId, RecordTime, Since, Timestamp, assert_ascending,
};

use crate::call::{Call, distinct, side_by_side};
use crate::codes::{self, Code};
use crate::current_view::current_view;
use crate::names::{epoch, locate};
use crate::response::Response;
use crate::{Backend, Closed};

/// Times that stand for something else.
const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const NEWEST: i64 = -3;
/// Those of tiered storage. What is sealed counts as tiered, and the rest as local.
const EARLIEST_LOCAL: i64 = -4;
const LATEST_TIERED: i64 = -5;
const EARLIEST_PENDING_UPLOAD: i64 = -6;

/// Weir's own field, which the `weir` command sends empty. Each partition of the answer then has the
/// first offset and the end of each of its holes, as 64-bit numbers.
const HOLES_TAG: i32 = 119;
/// Another. Searches then go by each record's age, as retention does.
const BY_AGE_TAG: i32 = 120;

/// Enough for a topic, whose partitions lie side by side in the bucket, and can share GETs.
const SEARCHES_AT_ONCE: usize = 128;
/// The node answers each with a batch or two, which stay in memory until they have been opened.
const UNSEALED_SEARCHES_AT_ONCE: usize = 16;

/// Well within the time that clients give a request, so that they hear of it and ask again.
const SEARCH_TIME: Duration = Duration::from_secs(15);
assert_ascending!(SEARCH_TIME, clients::REQUEST_TIMEOUT);

/// One question about one partition, unless it has been refused already.
pub type Question = Result<(PartitionId, Lookup), Code>;

/// The node's answer, and for a search the record that it came to.
#[derive(Clone, Copy)]
struct Answer {
    start: Offset,
    sealed_end: Offset,
    archived_end: Offset,
    stable: Offset,
    end: Offset,
    epoch: LeaderEpoch,
    record: Option<RecordTime>,
}

/// Puts the questions that are not refused to the node, and returns an answer for each of all. One
/// that is repeated is put once.
pub async fn look_up<B: Backend>(
    call: &Call<'_, B>,
    questions: &[Question],
) -> Vec<Result<Found, Code>> {
    let asked = distinct(questions.iter().flatten().copied().collect(), |&question| question);
    let answers = call.ask_lookup(asked.clone()).await;
    assert_eq!(answers.len(), asked.len(), "the node answers each question");
    let answers = BTreeMap::from_iter(asked.into_iter().zip(answers));
    questions.iter().map(|&question| answers[&question?].clone().map_err(codes::read)).collect()
}

/// How one request's searches have fared against their time.
struct Progress {
    deadline: Instant,
    /// The bucket has answered one in the second half of that time, and so not from a cache.
    is_steady: Cell<bool>,
    has_run_out: Cell<bool>,
}

pub async fn list<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let request = call.decode().await?;
    let deadline = Instant::now() + SEARCH_TIME;
    let progress = Progress { deadline, is_steady: false.into(), has_run_out: false.into() };
    let response = list_each(call, request, &progress).await;
    // What was fetched is still cached when it asks again. A producer would also send its batches again.
    // A client that knows no other broker would drop every request, and start from its bootstrap list.
    if progress.has_run_out.get()
        && progress.is_steady.get()
        && call.client.profile.get().searches_again_only_after_a_hang_up()
        && !call.frame.follows_a_produce
        && call.view().brokers.len() > 1
    {
        return Err(Closed::SearchUnfinished);
    }
    call.encode(&response, call.version())
}

/// `None` if it lacks a partition, and may be behind. A broker cannot tell at once that it is cut from the catalog.
async fn view_to_list_by<B: Backend>(
    call: &Call<'_, B>,
    request: &ListOffsetsRequest,
) -> Option<Arc<View>> {
    let view = call.view();
    let lacks_one = request.topics.iter().any(|topic| {
        let known = view.catalog.topic(&topic.name);
        let mut asked = topic.partitions.iter().filter(|it| it.current_leader_epoch < 0);
        asked.any(|it| locate(known, it.partition_index).is_none())
            && call.client.can(&view, Operation::Describe, Resource::Topic(&topic.name))
    });
    if lacks_one { current_view(call).await.ok() } else { Some(view) }
}

async fn list_each<B: Backend>(
    call: &Call<'_, B>,
    request: ListOffsetsRequest,
    progress: &Progress,
) -> ListOffsetsResponse {
    let view = view_to_list_by(call, &request).await;
    let (is_sure, view) = (view.is_some(), view.unwrap_or_else(|| call.view()));
    let by_age = request.unknown_tagged_fields.contains_key(&BY_AGE_TAG);
    let since = if by_age { Since::Aging } else { Since::Dated };
    let mut questions = Vec::new();
    for topic in &request.topics {
        let named = call.topic(&view, Operation::Describe, &topic.name);
        questions.extend(topic.partitions.iter().map(|asked| {
            let believed = asked.current_leader_epoch;
            // A client that knows an epoch may have heard of the partition before this broker has.
            // librdkafka takes "unknown" as a reason to reset, and would skip records.
            let partition = match named.partition_at(asked.partition_index, believed) {
                Err(Code::UnknownTopicOrPartition) if believed >= 0 || !is_sure => {
                    Err(Code::NotLeaderOrFollower)
                }
                found => found,
            }?;
            match (asked.timestamp, call.version()) {
                (LATEST | EARLIEST, _)
                | (EARLIEST_LOCAL, 8..)
                | (LATEST_TIERED, 9..)
                | (EARLIEST_PENDING_UPLOAD, 11..) => Ok((partition, Lookup::Bounds)),
                (NEWEST, _) => Ok((partition, Lookup::Newest)),
                (time @ 0.., _) => Ok((partition, Lookup::Time(since(Timestamp(time))))),
                _ => Err(Code::UnsupportedVersion),
            }
        }));
    }
    refuse_repeated_searches(&mut questions);
    let mut answers = questions.iter().zip(answer(call, &questions, progress).await);
    let (view, wants_holes) = (call.view(), request.unknown_tagged_fields.contains_key(&HOLES_TAG));
    let topics = request.topics.into_iter().map(|topic| {
        let partitions =
            topic.partitions.iter().zip(&mut answers).map(|(asked, (question, answer))| {
                let holes = question.ok().filter(|_| wants_holes).map(|(partition, _)| {
                    let edges =
                        view.catalog.holes(partition).flat_map(|hole| [hole.start, hole.end]);
                    (HOLES_TAG, edges.flat_map(|edge| edge.0.to_be_bytes()).collect())
                });
                let mut answer = answer;
                if let (Ok((partition, _)), Ok(found), EARLIEST) =
                    (question, &mut answer, asked.timestamp)
                    && call.client.profile.get().resets_below_the_earliest_offset()
                {
                    found.start = view.catalog.before_holes(*partition, found.start);
                }
                listed(asked.timestamp, answer, request.isolation_level != 0, call.version())
                    .with_unknown_tagged_fields(holes.into_iter().collect())
                    .with_partition_index(asked.partition_index)
            });
        ListOffsetsTopicResponse::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    ListOffsetsResponse::default().with_topics(topics.collect())
}

/// A search may inflate a batch, so one small request could keep a thread busy for
/// hours. Kafka too refuses a partition that is named twice.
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
    progress: &Progress,
) -> Vec<Result<Answer, Code>> {
    let deadline = progress.deadline;
    let bounds = questions.iter().map(|&question| Ok((question?.0, Lookup::Bounds)));
    let bounds = look_up(call, &Vec::from_iter(bounds)).await.into_iter();
    let bounds = bounds.map(|found| Ok(Answer::of(&found?, None)));
    let searches = questions.iter().zip(bounds).map(async |(question, bounds)| match *question {
        Ok((partition, time @ Lookup::Time(_))) => {
            with_sealed(call, partition, time, bounds?, progress).await
        }
        _ => bounds,
    });
    let mut answers = side_by_side(SEARCHES_AT_ONCE, searches).await;

    // More may have been sealed by the time that the node looks, so the bucket is searched again.
    let open = |(question, answer): (&Question, &Result<Answer, Code>)| {
        let is_open = answer.is_ok_and(|answer| answer.record.is_none());
        question.ok().filter(|&(_, lookup)| is_open && lookup != Lookup::Bounds)
    };
    let open = questions.iter().zip(&answers).map(open).enumerate();
    let (places, open): (Vec<_>, Vec<_>) = open.filter_map(|(at, it)| Some((at, it?))).unzip();
    let mut unsealed = Vec::new();
    for some in open.chunks(UNSEALED_SEARCHES_AT_ONCE) {
        let late = || vec![Err(codes::COLD_SEARCH_FAILED); some.len()];
        let found = timeout_at(deadline, search_unsealed(call, some));
        unsealed.extend(if Instant::now() < deadline {
            found.await.unwrap_or_else(|_| late())
        } else {
            late()
        });
    }
    let searches = open.into_iter().zip(unsealed).map(async |((partition, lookup), unsealed)| {
        with_sealed(call, partition, lookup, unsealed?, progress).await
    });
    for (place, answer) in places.into_iter().zip(side_by_side(SEARCHES_AT_ONCE, searches).await) {
        answers[place] = answer;
    }
    answers
}

impl Answer {
    fn of(found: &Found, record: Option<RecordTime>) -> Self {
        let Found { start, sealed_end, archived_end, end, epoch, .. } = *found;
        Self { start, sealed_end, archived_end, stable: found.stable(), end, epoch, record }
    }
}

/// The node finds the batches by their headers, and another thread opens them.
async fn search_unsealed<B: Backend>(
    call: &Call<'_, B>,
    searches: &[(PartitionId, Lookup)],
) -> Vec<Result<Answer, Code>> {
    let (fairness, user) = (&call.wire.config.fairness, call.client.user());
    let _turn = fairness.unsealed_searches.turn(&user).await;
    let mut answers = Vec::new();
    for (&(_, lookup), found) in searches.iter().zip(call.ask_lookup(searches.to_vec()).await) {
        answers.push(match found {
            Ok(found) if found.batches.is_empty() => Ok(Answer::of(&found, None)),
            Ok(found) => {
                Ok(fairness.inflate(&user, move || Answer::of(&found, found.record(lookup))).await)
            }
            Err(refusal) => Err(codes::read(refusal)),
        });
    }
    answers
}

async fn with_sealed<B: Backend>(
    call: &Call<'_, B>,
    partition: PartitionId,
    lookup: Lookup,
    unsealed: Answer,
    progress: &Progress,
) -> Result<Answer, Code> {
    let search = async {
        let user = call.client.user();
        let _turn = call.wire.config.fairness.cold_searches.turn(&user).await;
        search(&call.wire.backend, &user, partition, lookup, unsealed).await
    };
    let mut search = pin!(timeout_at(progress.deadline, search));
    let (record, has_waited) = match futures::poll!(&mut search) {
        Poll::Ready(record) => (record, false),
        Poll::Pending => (search.await, true),
    };
    match record {
        Err(_) => progress.has_run_out.set(true),
        Ok(Some(_))
            if has_waited
                && (progress.deadline - SEARCH_TIME / 2..progress.deadline)
                    .contains(&Instant::now()) =>
        {
            progress.is_steady.set(true)
        }
        Ok(_) => {}
    }
    let record = record.ok().flatten();
    Ok(Answer { record: record.ok_or(codes::COLD_SEARCH_FAILED)?, ..unsealed })
}

/// Completes the node's answer with the sealed part of the partition. `None` if that failed.
async fn search(
    backend: &impl Backend,
    user: &str,
    partition: PartitionId,
    lookup: Lookup,
    found: Answer,
) -> Option<Option<RecordTime>> {
    let sealed =
        found.start..end_in_the_bucket(&backend.view().catalog, partition, found.sealed_end);
    Some(match lookup {
        Lookup::Bounds => None,
        _ if sealed.is_empty() => found.record,
        Lookup::Time(time) => {
            backend.find_time_cold(user, partition, sealed, time).await?.or(found.record)
        }
        Lookup::Newest => {
            let cold = backend.newest_cold(user, partition, sealed).await?;
            // Of equals this takes the last, which is the one with the lower offset.
            found.record.into_iter().chain(cold).max_by_key(|record| record.timestamp)
        }
    })
}

/// To a shard a hole counts as sealed, but the history ends before it until a later record is.
pub fn end_in_the_bucket(catalog: &Catalog, partition: PartitionId, sealed_end: Offset) -> Offset {
    let recorded = catalog.history().sealed_end(partition);
    let ends_in_a_hole = catalog.past_holes(partition, recorded) >= sealed_end;
    if ends_in_a_hole { recorded.min(sealed_end) } else { sealed_end }
}

fn listed(
    time: i64,
    answer: Result<Answer, Code>,
    committed_only: bool,
    version: i16,
) -> ListOffsetsPartitionResponse {
    let nothing = ListOffsetsPartitionResponse::default();
    let found = match answer {
        Ok(found) => found,
        Err(code) => return nothing.with_error_code(code.code()),
    };
    // Clients order positions by epoch first, so it must be the record's own, or else unknown.
    let at = |offset| (offset, -1, (offset == found.end).then_some(found.epoch));
    let has_sealed = found.start < found.archived_end;
    let readable_end = if committed_only { found.stable } else { found.end };
    let record = found.record.filter(|it| !committed_only || it.offset < found.stable);
    let (offset, timestamp, appended_in) = match (time, record) {
        (LATEST, _) => at(readable_end),
        (EARLIEST, _) => at(found.start),
        (EARLIEST_LOCAL, _) => at(found.sealed_end),
        (LATEST_TIERED, _) if has_sealed => at(Offset(found.archived_end.0 - 1)),
        (EARLIEST_PENDING_UPLOAD, _) if has_sealed => at(found.archived_end),
        (_, Some(record)) => (record.offset, record.timestamp.0, Some(record.epoch)),
        (_, None) => return nothing,
    };
    let epoch = appended_in.filter(|_| version >= 4).map_or(-1, epoch);
    nothing.with_offset(offset.0 as i64).with_timestamp(timestamp).with_leader_epoch(epoch)
}

/// A client asks where an epoch ended to learn whether records that it read were taken back. Only a
/// disaster takes any. So an epoch ends where the first hole after it begins, or else with the partition.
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
    let mut answers = questions.iter().zip(look_up(call, &questions).await);
    let view = call.view();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions =
            topic.partitions.iter().zip(&mut answers).map(|(asked, (question, answer))| {
                let end = EpochEndOffset::default().with_partition(asked.partition);
                let (partition, found) = match question.and_then(|(id, _)| Ok((id, answer?))) {
                    Ok(found) => found,
                    Err(code) => return end.with_error_code(code.code()),
                };
                // As in Kafka, an epoch that there has not been has the end -1.
                let known = u64::try_from(asked.leader_epoch).ok().map(LeaderEpoch);
                let Some(known) = known.filter(|&it| it <= found.epoch) else { return end };
                let offset = view.catalog.first_loss_after(partition, known).unwrap_or(found.end);
                end.with_leader_epoch(asked.leader_epoch).with_end_offset(offset.0 as i64)
            });
        OffsetForLeaderTopicResult::default()
            .with_partitions(partitions.collect())
            .with_topic(topic.topic)
    });
    OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
}
