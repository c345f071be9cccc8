//! DeleteRecords: raises the start of partitions.
//!
//! The start is the catalog's, and only the shard knows the end that it must not pass. So this asks
//! the shard, tells the catalog, and answers once the shard has heard: from then on no fetch is
//! served what was deleted.
//!
//! A trim behind a transaction's offset goes only as far as no disaster can take that group back.
//! After a disaster, no trim to an offset goes anywhere until the operator has resumed transactions:
//! Kafka Streams trims up to the commit that it remembers, even if that is lost.
//!
//! A trim does not wait for a catalog that is lost, since Streams' rebalances queue behind it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use kafka_protocol::messages::{DeleteRecordsRequest, DeleteRecordsResponse};
use tokio::time::{Instant, sleep};
use weir_access::{Operation, Resource};
use weir_catalog::Command;
use weir_group::{GroupReply, GroupRequest, OffsetQuery};
use weir_node::{Found, Lookup};
use weir_types::{Offset, PartitionId, ShardId};

use super::submit::submit;
use super::{RETRY_PAUSE, authorize, deadline};
use crate::Backend;
use crate::call::Call;
use crate::codes::{self, Code};
use crate::current_view::current_view;
use crate::offsets::{Question, look_up};

/// Stands for the partition's end.
const EVERYTHING: i64 = -1;
/// A shard that is busy, or has yet to log a disaster, is asked again for so long.
const ASK_SHARDS_FOR: Duration = Duration::from_secs(2);

/// A partition and the start that it should have.
type Raise = Result<(PartitionId, Offset), Code>;

pub async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: DeleteRecordsRequest,
) -> DeleteRecordsResponse {
    let view = call.view();
    let deadline = deadline(request.timeout_ms);
    let (mut questions, mut offsets) = (Vec::new(), Vec::new());
    for topic in &request.topics {
        let named = call.topic(&view, Operation::Delete, &topic.name);
        for asked in &topic.partitions {
            let partition = named.partition(asked.partition_index, Code::NotLeaderOrFollower);
            questions.push(partition.map(|partition| (partition, Lookup::Bounds)));
            offsets.push(asked.offset);
        }
    }
    let bounds = look_up(call, &questions).await;
    // The end that it finds now may be past records that were written after its client gave up.
    let is_prompt = call.is_prompt();
    let each = questions.into_iter().zip(bounds).zip(offsets.iter().copied());
    let mut exact = BTreeMap::new();
    let raises = each.map(|((question, found), offset)| {
        let ((partition, _), found) = (question?, found?);
        let (old, start) = (found.start, new_start(offset, &found)?);
        if call.view().has_lost_the_catalog() {
            return Err(Code::RequestTimedOut);
        }
        if offset != EVERYTHING && start > old {
            // Otherwise the catalog names every shard that must be asked, once this broker has caught up.
            if found.has_unlisted_readers {
                return Err(Code::RequestTimedOut);
            }
            exact.insert(partition, start);
        }
        let is_meant = is_prompt || offset != EVERYTHING;
        if is_meant { Ok((partition, old, start)) } else { Err(Code::RequestTimedOut) }
    });

    let raises = Vec::from_iter(raises);
    let needed = still_needed(call, &exact, deadline).await;
    let safe = raises.iter().map(|&raise| {
        let (id, old, start) = raise?;
        match needed.get(&id).copied() {
            Some(None) => Err(Code::RequestTimedOut),
            // Its client repeats this, which must not cost an entry of the catalog's each time.
            Some(Some(needed)) if needed <= old => Err(Code::RequestTimedOut),
            Some(Some(needed)) => Ok((id, start.min(needed))),
            _ => Ok((id, start)),
        }
    });
    let starts = raise(call, safe.collect(), deadline).await;
    // The rest is not waited for: that takes seals, and Streams' rebalances queue behind this request.
    // Only a trim that is held back has both an error and a start, by which `weir` can name the cause.
    let mut starts = raises.iter().zip(starts).map(|(asked, start)| match asked {
        Ok((id, old, _)) if matches!(needed.get(id), Some(Some(_))) => {
            (Some(start.unwrap_or(*old)), start.and(Err(Code::RequestTimedOut)))
        }
        _ => (start.ok(), start),
    });
    let topics = request.topics.into_iter().map(|topic| {
        let partitions =
            topic.partitions.iter().zip(&mut starts).map(|(asked, (start, result))| {
                DeleteRecordsPartitionResult::default()
                    .with_partition_index(asked.partition_index)
                    .with_low_watermark(start.map_or(-1, |start| start.0 as i64))
                    .with_error_code(codes::of(result))
            });
        DeleteRecordsTopicResult::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    DeleteRecordsResponse::default().with_topics(topics.collect())
}

/// The offsets below these starts that a group may have to read again. `None` where that is not known.
async fn still_needed<B: Backend>(
    call: &Call<'_, B>,
    starts: &BTreeMap<PartitionId, Offset>,
    deadline: Instant,
) -> BTreeMap<PartitionId, Option<Offset>> {
    let unknown = || starts.keys().map(|&id| (id, None)).collect();
    let has_holds = call.view().catalog.cluster_version().holds_after_disasters();
    if starts.is_empty() || (!has_holds && !call.client.listener.offers_transactions(&call.view()))
    {
        return BTreeMap::new();
    }
    if has_holds && !catch_up(call, deadline).await {
        return unknown();
    }
    let view = call.view();
    let questions = view.catalog.shards().keys().map(|&shard| {
        let mut starts = starts.clone();
        starts.retain(|id, _| view.catalog.may_be_transactional_input(id.topic, shard));
        (shard, starts)
    });
    let questions = Vec::from_iter(questions.filter(|(_, starts)| !starts.is_empty()));
    let answers = join_all(questions.iter().map(|(shard, starts)| ask(call, *shard, starts)));
    let mut needed = BTreeMap::new();
    for (id, offset) in answers.await.into_iter().flatten() {
        let lowest = needed.entry(id).or_insert(offset);
        *lowest = offset.min(*lowest);
    }
    // A shard may have answered after a disaster, which has taken its groups back already.
    if has_holds && !questions.is_empty() && !catch_up(call, deadline).await {
        return unknown();
    }
    if call.view().catalog.transactions_held_since().is_some() {
        needed.extend(starts.keys().map(|&id| (id, Some(Offset(0)))));
    }
    needed
}

/// Whether this broker's copy of the catalog has become current. It outlasts an election.
async fn catch_up<B: Backend>(call: &Call<'_, B>, deadline: Instant) -> bool {
    while current_view(call).await.is_err() {
        if Instant::now() >= deadline || call.view().has_lost_the_catalog() {
            return false;
        }
        sleep(RETRY_PAUSE).await;
    }
    true
}

async fn ask<B: Backend>(
    call: &Call<'_, B>,
    shard: ShardId,
    starts: &BTreeMap<PartitionId, Offset>,
) -> Vec<(PartitionId, Option<Offset>)> {
    let until = Instant::now() + ASK_SHARDS_FOR;
    loop {
        let query = OffsetQuery { trim: Some(starts.clone()), ..OffsetQuery::default() };
        match call.ask_shard(shard, GroupRequest::Forward(query)).await {
            Ok(GroupReply::Offsets(all)) => {
                return all
                    .into_iter()
                    .filter_map(|(id, it)| Some((id, Some(it?.offset))))
                    .collect();
            }
            _ if Instant::now() >= until => return starts.keys().map(|&id| (id, None)).collect(),
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

fn new_start(offset: i64, found: &Found) -> Result<Offset, Code> {
    match u64::try_from(offset).map(Offset) {
        Ok(offset) if offset <= found.end => Ok(offset),
        Err(_) if offset == EVERYTHING => Ok(found.end),
        _ => Err(Code::OffsetOutOfRange),
    }
}

/// Returns each partition's start, once it is at least what was asked.
async fn raise<B: Backend>(
    call: &Call<'_, B>,
    raises: Vec<Raise>,
    deadline: Instant,
) -> Vec<Result<Offset, Code>> {
    let mut starts: Vec<_> = raises.iter().flatten().copied().collect();
    // Of a partition that is named again, only the highest start goes into the catalog's log.
    starts.sort_by_key(|&start| Reverse(start));
    starts.dedup_by_key(|&mut (partition, _)| partition);
    starts.reverse();
    let decide = || {
        let catalog = call.view().catalog.clone();
        for topic in starts.iter().filter_map(|(partition, _)| catalog.topic_by_id(partition.topic))
        {
            authorize(call, Operation::Delete, Resource::Topic(&topic.name))?;
        }
        Ok(Command::RaiseStart(starts.clone()))
    };
    if !starts.is_empty()
        && let Err(failure) = submit(call, deadline, decide).await
    {
        // This request does not go to the controller, so clients do not expect to hear of one.
        let code =
            if failure.code == codes::CATALOG_DOWN { Code::RequestTimedOut } else { failure.code };
        return raises.iter().map(|raise| raise.and(Err(code))).collect();
    }
    let questions: Vec<Question> = raises
        .iter()
        .map(|raise| raise.map(|(partition, _)| (partition, Lookup::Bounds)))
        .collect();
    loop {
        let shown = raises.iter().zip(look_up(call, &questions).await).map(|(raise, found)| {
            let start = found?.start;
            let (_, wanted) = (*raise)?;
            if start >= wanted { Ok(start) } else { Err(Code::RequestTimedOut) }
        });
        let shown: Vec<_> = shown.collect();
        let lags =
            |(raise, shown): (&Raise, _)| raise.is_ok() && shown == &Err(Code::RequestTimedOut);
        if !raises.iter().zip(&shown).any(lags) || Instant::now() >= deadline {
            return shown;
        }
        sleep(RETRY_PAUSE).await;
    }
}
