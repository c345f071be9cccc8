//! FindCoordinator: the coordinator of a group or a transactional id is the leader of the shard that holds its name.

use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::{FindCoordinatorRequest, FindCoordinatorResponse};
use kafka_protocol::protocol::StrBytes;
use weir_access::{Operation, Resource};
use weir_node::View;

use super::each_group;
use crate::call::{Call, text};
use crate::codes::{self, Code};
use crate::quirks::stranded::coordinator_to_try;
use crate::quirks::unheard_coordinators;
use crate::response::Response;
use crate::{Backend, Closed, leaders};

/// The kinds of key that have a coordinator.
const GROUP: i8 = 0;
const TRANSACTION: i8 = 1;

pub async fn find<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let response = find_each(call, call.decode().await?).await;
    let (client, code) = (call.client, response.coordinators.first().map(|it| it.error_code));
    let code = code.unwrap_or(response.error_code);
    if client.listener.offers_transactions(&call.view())
        && client.member.vain_lookups.are_too_many(code)
    {
        return Err(Closed::CoordinatorMoved);
    }
    call.encode(&response, call.version())
}

async fn find_each<B: Backend>(
    call: &Call<'_, B>,
    request: FindCoordinatorRequest,
) -> FindCoordinatorResponse {
    let view = call.view();
    let find = |key| coordinator(call, &view, request.key_type, key);
    let response = FindCoordinatorResponse::default();
    if call.version() >= 4 {
        let found = request.coordinator_keys.into_iter().map(async |key| find(key));
        return response.with_coordinators(each_group(found).await);
    }
    let only = find(request.key);
    response
        .with_node_id(only.node_id)
        .with_host(only.host)
        .with_port(only.port)
        .with_error_code(only.error_code)
        .with_error_message(only.error_message)
}

fn coordinator<B: Backend>(call: &Call<B>, view: &View, kind: i8, key: StrBytes) -> Coordinator {
    let found = match kind {
        GROUP if let Err(forbidden) = call.may(Operation::Describe, Resource::Group(&key)) => {
            Err((forbidden, "no ACL lets this user describe the group"))
        }
        TRANSACTION if !call.client.listener.offers_transactions(view) => {
            let why = codes::NO_TRANSACTIONS_HERE;
            Err((codes::transaction_coordinator(call.version()), why))
        }
        TRANSACTION
            if let Err(forbidden) =
                call.may(Operation::Describe, Resource::TransactionalId(&key)) =>
        {
            Err((forbidden, "no ACL lets this user describe the transactional id"))
        }
        GROUP | TRANSACTION => {
            let shard = view.catalog.shard_of_group(&key);
            let another = |shard| coordinator_to_try(call.wire, &call.frame, view, shard);
            let leader =
                shard.and_then(|it| leaders::leader_to_name(view, it).or_else(|| another(it)));
            let leader = leader.and_then(|leader| call.client.listener.endpoint(view, leader));
            leader.ok_or(match kind {
                GROUP => (
                    unheard_coordinators::not_known(call.client.profile.get()),
                    "the group's shard has no leader yet",
                ),
                _ => (Code::CoordinatorNotAvailable, "the id's shard has no leader yet"),
            })
        }
        _ => Err((Code::InvalidRequest, "Weir coordinates consumer groups and transactions only")),
    };
    let coordinator = Coordinator::default().with_key(key);
    match found {
        Ok(broker) => coordinator
            .with_node_id(i32::from(broker.id.0).into())
            .with_host(text(&broker.address.host))
            .with_port(broker.address.port.into())
            .with_error_message(None),
        Err((code, message)) => coordinator
            .with_node_id((-1).into())
            .with_port(-1)
            .with_error_code(code.code())
            .with_error_message(Some(text(message))),
    }
}
