//! What a producer asks its coordinator: InitProducerId, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn.

use std::time::Duration;

use kafka_protocol::messages::add_partitions_to_txn_response::{
    AddPartitionsToTxnPartitionResult, AddPartitionsToTxnTopicResult,
};
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddOffsetsToTxnResponse, AddPartitionsToTxnRequest,
    AddPartitionsToTxnResponse, EndTxnRequest, EndTxnResponse, InitProducerIdRequest,
};
use weir_access::{Operation, Resource};
use weir_transaction::{Init, Participant, TransactionReply, TransactionRequest, limits};
use weir_types::{
    Decision, PartitionId, Pipelining, ProducerEpoch, ProducerId, TransactionProtocol, Transactor,
};

use super::{ask, authorize, protocol, transactor};
use crate::Backend;
use crate::call::{Call, mismatched};
use crate::codes::{self, Code};

pub async fn init<B: Backend>(
    call: &Call<'_, B>,
    id: &str,
    request: &InitProducerIdRequest,
) -> Result<ProducerEpoch, Code> {
    authorize(call.wire, call.client, &call.view(), Operation::Write, id)?;
    let was = match (request.producer_id.0, request.producer_epoch) {
        (-1, -1) => None,
        // As it is given: whoever may write with the id may fence another user's producer of it.
        (producer @ 0.., epoch @ 0..) => {
            Some(ProducerEpoch { producer: ProducerId(producer as u64), epoch })
        }
        _ => return Err(Code::InvalidRequest),
    };
    let timeout = request.transaction_timeout_ms.try_into().map(Duration::from_millis);
    let timeout = timeout.map_err(|_| Code::InvalidTransactionTimeout)?;
    let pipelining = call.client.profile.get().pipelining(call.version(), request);
    let (user, fresh) = (call.client.login().into(), fresh_id(call, pipelining).await?);
    let init = TransactionRequest::Init(Init { id: id.into(), user, timeout, was, fresh });
    ask_for_producer(call, id, init).await
}

pub async fn add_partitions<B: Backend>(
    call: &Call<'_, B>,
    request: AddPartitionsToTxnRequest,
) -> AddPartitionsToTxnResponse {
    let mut codes = add_each(call, &request).await.into_iter();
    let topics = request.v3_and_below_topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut codes).map(|(&index, code)| {
            AddPartitionsToTxnPartitionResult::default()
                .with_partition_index(index)
                .with_partition_error_code(code)
        });
        AddPartitionsToTxnTopicResult::default()
            .with_results_by_partition(partitions.collect())
            .with_name(topic.name)
    });
    AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(topics.collect())
}

/// Adds all the partitions or none, and returns a code for each.
async fn add_each<B: Backend>(call: &Call<'_, B>, request: &AddPartitionsToTxnRequest) -> Vec<i16> {
    let (view, topics) = (call.view(), &request.v3_and_below_topics);
    let for_all = |code| vec![code; topics.iter().map(|it| it.partitions.len()).sum()];
    let (id, producer) = (&request.v3_and_below_transactional_id, request.v3_and_below_producer_id);
    let transactor = match transactor(call, id, producer.0, request.v3_and_below_producer_epoch) {
        Ok(transactor) => transactor,
        Err(code) => return for_all(code.code()),
    };
    let mut found = Vec::new();
    for topic in topics {
        let named = call.topic(&view, Operation::Write, &topic.name);
        let find = |&index| named.partition(index, Code::CoordinatorLoadInProgress);
        found.extend(topic.partitions.iter().map(find));
    }
    let Ok(partitions) = found.iter().copied().collect::<Result<Vec<PartitionId>, _>>() else {
        return found
            .iter()
            .map(|it| it.err().unwrap_or(Code::OperationNotAttempted).code())
            .collect();
    };
    let participants = partitions.into_iter().map(Participant::Partition).collect();
    for_all(codes::of(add(call, transactor, participants).await))
}

pub async fn add_offsets<B: Backend>(
    call: &Call<'_, B>,
    request: AddOffsetsToTxnRequest,
) -> AddOffsetsToTxnResponse {
    let AddOffsetsToTxnRequest { transactional_id, producer_id, producer_epoch, .. } = &request;
    let added = async {
        let transactor = transactor(call, transactional_id, producer_id.0, *producer_epoch)?;
        let group = request.group_id.as_str();
        call.may(Operation::Read, Resource::Group(group))?;
        if !(1..=weir_group::limits::NAME_BYTES).contains(&group.len()) {
            return Err(Code::InvalidGroupId);
        }
        add(call, transactor, vec![Participant::Group(group.into())]).await
    };
    AddOffsetsToTxnResponse::default().with_error_code(codes::of(added.await))
}

async fn add<B: Backend>(
    call: &Call<'_, B>,
    transactor: Transactor,
    participants: Vec<Participant>,
) -> Result<(), Code> {
    // Here, so that the shard does not even have to free what is too large.
    if participants.len() > limits::PARTICIPANTS {
        return Err(codes::TRANSACTION_FULL);
    }
    let id = transactor.id.clone();
    ask(call, &id, TransactionRequest::Add(transactor, participants)).await.map(drop)
}

pub async fn end<B: Backend>(call: &Call<'_, B>, request: EndTxnRequest) -> EndTxnResponse {
    let EndTxnRequest { transactional_id: id, producer_id, producer_epoch, committed, .. } =
        request;
    let ended = async {
        let mut transactor = transactor(call, &id, producer_id.0, producer_epoch)?;
        // Whoever may write with the id may abort another user's transaction, as InitProducerId would.
        if !committed {
            transactor.instance.producer = ProducerId(producer_id.0 as u64);
        }
        let ProducerEpoch { producer, epoch } = transactor.instance;
        let runs_out_of_epochs =
            transactor.protocol == TransactionProtocol::EpochForEach && epoch >= limits::LAST_EPOCH;
        let fresh = match runs_out_of_epochs {
            true => Some(fresh_id(call, producer.pipelining()).await?),
            false => None,
        };
        let decision = if committed { Decision::Commit } else { Decision::Abort };
        ask_for_producer(call, &id, TransactionRequest::End { transactor, decision, fresh }).await
    };
    let response = EndTxnResponse::default();
    // A new epoch fences whatever the producer has given up, and costs its next writes no retry.
    let raises_its_epoch = !committed
        && protocol(call.frame.api, call.version()) == TransactionProtocol::Classic
        && call.client.profile.get().can_raise_its_epoch_in_an_abort()
        && call.view().catalog.cluster_version().fences_aborted_writes();
    match ended.await {
        Ok(_) if raises_its_epoch => {
            response.with_error_code(codes::ABORTED_SO_RAISE_THE_EPOCH.code())
        }
        Ok(ProducerEpoch { producer, epoch }) => {
            response.with_producer_id((producer.0 as i64).into()).with_producer_epoch(epoch)
        }
        Err(code) => response.with_error_code(code.code()),
    }
}

async fn fresh_id<B: Backend>(
    call: &Call<'_, B>,
    pipelining: Pipelining,
) -> Result<ProducerId, Code> {
    let serial = call.ask_producer_id().await.map_err(codes::producer_id)?;
    Ok(serial.issue(pipelining, call.client.owner()))
}

async fn ask_for_producer<B: Backend>(
    call: &Call<'_, B>,
    id: &str,
    request: TransactionRequest,
) -> Result<ProducerEpoch, Code> {
    match ask(call, id, request).await? {
        TransactionReply::Producer(instance) => Ok(instance),
        other => mismatched(other),
    }
}
