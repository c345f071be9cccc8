//! Transactions. Each request goes to the shard that coordinates its transactional id, with names turned
//! into ids; nothing about a transaction is decided here.
//!
//! Invariant: no request reaches a shard unless the broker offers transactions, and its user may use the id.

pub mod describe;
pub mod newest_connections;
pub mod offsets;
pub mod producer;

use weir_access::{Operation, Resource};
use weir_node::View;
use weir_transaction::{TransactionReply, TransactionRequest, limits};
use weir_types::{ProducerEpoch, ProducerId, TransactionProtocol, Transactor};

use crate::api::Api;
use crate::call::Call;
use crate::client::Client;
use crate::codes::{self, Code};
use crate::{Backend, Wire};

pub fn authorize<B>(
    wire: &Wire<B>,
    client: &Client,
    view: &View,
    operation: Operation,
    id: &str,
) -> Result<(), Code> {
    if !client.listener.offers_transactions(view) {
        return Err(codes::NO_TRANSACTIONS);
    }
    wire.authorize(client, view, operation, Resource::TransactionalId(id))?;
    if (1..=limits::ID_BYTES).contains(&id.len()) { Ok(()) } else { Err(Code::InvalidRequest) }
}

/// A request's version says which protocol its producer follows (KIP-890).
pub fn protocol(api: Api, version: i16) -> TransactionProtocol {
    match (api, version) {
        (Api::Produce, 12..) | (Api::TxnOffsetCommit | Api::EndTxn, 5..) => {
            TransactionProtocol::EpochForEach
        }
        _ => TransactionProtocol::Classic,
    }
}

/// Who the request says it is from, if its user may write with that id.
fn transactor<B: Backend>(
    call: &Call<B>,
    id: &str,
    producer: i64,
    epoch: i16,
) -> Result<Transactor, Code> {
    authorize(call.wire, call.client, &call.view(), Operation::Write, id)?;
    let instance = instance(call.client, producer, epoch).ok_or(Code::InvalidProducerIdMapping)?;
    Ok(Transactor { id: id.into(), instance, protocol: protocol(call.frame.api, call.version()) })
}

/// As the shards know this client's batches.
pub fn instance(client: &Client, producer: i64, epoch: i16) -> Option<ProducerEpoch> {
    let given = ProducerId(producer.try_into().ok().filter(|_| epoch >= 0)?);
    let producer = client.owner().map_or(given, |owner| given.in_name_of(owner));
    Some(ProducerEpoch { producer, epoch })
}

/// The reply of the id's coordinator, or the code of whoever refused.
async fn ask<B: Backend>(
    call: &Call<'_, B>,
    id: &str,
    request: TransactionRequest,
) -> Result<TransactionReply, Code> {
    let shard = call.view().catalog.shard_of_group(id).ok_or(Code::CoordinatorNotAvailable)?;
    match call.ask_transaction(shard, request).await.map_err(codes::coordinator)? {
        TransactionReply::Refused(refusal) => {
            Err(codes::transaction(refusal, call.frame.api, call.version()))
        }
        reply => Ok(reply),
    }
}
