//! InitProducerId. Without a transactional id it always gives a new id, at epoch 0.

use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse};
use weir_access::Resource;
use weir_types::{ProducerEpoch, ProducerId};

use crate::call::Call;
use crate::{Backend, codes, transactions};

pub async fn init<B: Backend>(
    call: &Call<'_, B>,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    let first_epoch = |serial| ProducerEpoch { producer: issue(call, &request, serial), epoch: 0 };
    let granted = match &request.transactional_id {
        Some(id) if !id.is_empty() => transactions::producer::init(call, id, &request).await,
        _ if !writes_somewhere(call) => Err(call.wire.deny(Resource::Cluster)),
        _ => call.ask_producer_id().await.map(first_epoch).map_err(codes::producer_id),
    };
    let response = InitProducerIdResponse::default();
    match granted {
        Ok(ProducerEpoch { producer, epoch }) => {
            response.with_producer_id((producer.0 as i64).into()).with_producer_epoch(epoch)
        }
        Err(code) => response.with_error_code(code.code()).with_producer_epoch(-1),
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
