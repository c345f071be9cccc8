//! DeleteRecords: raises the start of partitions.
//!
//! The start is the catalog's, and only the shard knows the end that it must not pass. So this asks
//! the shard, tells the catalog, and answers once the shard has heard: from then on no fetch is
//! served what was deleted.
//!
//! A trim behind a transaction's offset goes only as far as no disaster can take that group back.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kafka_protocol::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use kafka_protocol::messages::{DeleteRecordsRequest, DeleteRecordsResponse};
use tokio::time::{Instant, sleep};
use weir_access::{Operation, Resource};
use weir_catalog::Command;
use weir_node::{Found, Lookup};
use weir_transaction::{TransactionReply, TransactionRequest};
use weir_types::{Offset, PartitionId};

use super::submit::submit;
use super::{RETRY_PAUSE, authorize, deadline};
use crate::Backend;
use crate::call::Call;
use crate::codes::{self, Code};
use crate::offsets::{Question, look_up};

/// Stands for the partition's end.
const EVERYTHING: i64 = -1;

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
    let raises = each.map(|((question, found), offset)| {
        let (partition, _) = question?;
        let start = new_start(offset, found?)?;
        let is_meant = is_prompt || offset != EVERYTHING;
        if is_meant { Ok((partition, start)) } else { Err(Code::RequestTimedOut) }
    });

    let raises: Vec<Raise> = raises.collect();
    let exact = raises.iter().zip(&offsets).filter(|(_, offset)| **offset != EVERYTHING);
    let exact = BTreeMap::from_iter(exact.filter_map(|(raise, _)| raise.ok()));
    let needed = still_needed(call, &exact).await;
    let safe =
        raises.iter().map(|it| it.map(|(id, to)| (id, to.min(*needed.get(&id).unwrap_or(&to)))));
    let starts = raise(call, safe.collect(), deadline).await;
    // The rest is not waited for: that takes seals, and Streams' rebalances queue behind this request.
    let mut starts = raises.iter().zip(starts).map(|(asked, start)| match asked {
        Ok((id, _)) if needed.contains_key(id) => start.and(Err(Code::RequestTimedOut)),
        _ => start,
    });
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut starts).map(|(asked, start)| {
            DeleteRecordsPartitionResult::default()
                .with_partition_index(asked.partition_index)
                .with_low_watermark(start.map_or(-1, |start| start.0 as i64))
                .with_error_code(codes::of(start))
        });
        DeleteRecordsTopicResult::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    DeleteRecordsResponse::default().with_topics(topics.collect())
}

/// The offsets below these starts to which a group that has passed them may have to go back.
/// Only the shards that have a replica on this broker answer.
async fn still_needed<B: Backend>(
    call: &Call<'_, B>,
    starts: &BTreeMap<PartitionId, Offset>,
) -> BTreeMap<PartitionId, Offset> {
    let mut needed = BTreeMap::new();
    if starts.is_empty() || call.client.listener.refuses_transactions(&call.view()).is_some() {
        return needed;
    }
    let shards = Vec::from_iter(call.view().catalog.shards().keys().copied());
    for shard in shards {
        let Ok(TransactionReply::InDoubt(found)) =
            call.ask_transaction(shard, TransactionRequest::InDoubt).await
        else {
            continue;
        };
        for (id, span) in found.may_be_read_again {
            if starts.get(&id).is_some_and(|&start| span.start < start && start <= span.end) {
                let lowest = needed.entry(id).or_insert(span.start);
                *lowest = span.start.min(*lowest);
            }
        }
    }
    needed
}

fn new_start(offset: i64, found: Found) -> Result<Offset, Code> {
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
        if !shown.contains(&Err(Code::RequestTimedOut)) || Instant::now() >= deadline {
            return shown;
        }
        sleep(RETRY_PAUSE).await;
    }
}
