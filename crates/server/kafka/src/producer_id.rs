//! InitProducerId. Without a transactional id it always gives a new id, at epoch 0.

use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse};
use weir_access::{Operation, Resource};
use weir_types::{ProducerEpoch, ProducerId};

use crate::call::Call;
use crate::{Backend, codes, transactions};

/// A tagged field of Weir's own. A refusal echoes it if the cluster was restored from, and so no retry will help.
/// Stock clients are left to retry, since their bootstrap address may come to lead to the new cluster.
const RESTORED_FROM_TAG: i32 = 119;

pub async fn init<B: Backend>(
    call: &Call<'_, B>,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    let first_epoch = |serial| ProducerEpoch { producer: issue(call, &request, serial), epoch: 0 };
    let granted = match &request.transactional_id {
        Some(id) if !id.is_empty() => transactions::producer::init(call, id, &request).await,
        _ if !writes_somewhere(call) => {
            Err(call.wire.deny(call.client, Operation::IdempotentWrite, Resource::Cluster))
        }
        _ => call.ask_producer_id().await.map(first_epoch).map_err(codes::producer_id),
    };
    let response = InitProducerIdResponse::default();
    match granted {
        Ok(ProducerEpoch { producer, epoch }) => {
            response.with_producer_id((producer.0 as i64).into()).with_producer_epoch(epoch)
        }
        Err(code) => {
            let is_final = request.unknown_tagged_fields.contains_key(&RESTORED_FROM_TAG)
                && call.view().own.fitness.is_cluster_restored;
            let tag = is_final.then(|| (RESTORED_FROM_TAG, Default::default()));
            let response = response.with_unknown_tagged_fields(tag.into_iter().collect());
            response.with_error_code(code.code()).with_producer_epoch(-1)
        }
    }
}

fn issue<B: Backend>(
    call: &Call<B>,
    request: &InitProducerIdRequest,
    serial: ProducerId,
) -> ProducerId {
    let pipelining = call.client.profile.get().pipelining(call.version(), request);
    serial.issue(pipelining, call.client.owner())
}

fn writes_somewhere<B: Backend>(call: &Call<B>) -> bool {
    call.client.pass.as_ref().is_none_or(|pass| pass.writes_somewhere(&call.view().catalog))
}
