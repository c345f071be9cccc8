//! Hands each request to the function that answers it.

pub mod routing;
pub mod unsupported;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use kafka_protocol::messages::ApiKey;
use kafka_protocol::protocol::{Decodable, Encodable};

use crate::admin::confirmation::Confirmation;
use crate::admin::{acls, cluster, configs, quorum, quotas, records, topics, users};
use crate::api::Api;
use crate::api_versions::api_versions;
use crate::call::Call;
use crate::groups::{
    self, commits, consumer, describe, find_coordinator, membership, offset_fetch,
};
use crate::response::Response;
use crate::transactions::newest_connections::{self, Purpose};
use crate::{
    Backend, Closed, fetch, metadata, offsets, producer_id, security::reauthentication,
    transactions, undelete,
};

pub type Running<'a> = LocalBoxFuture<'a, Result<Response, Closed>>;

pub fn start<'a, B: Backend>(call: &'a Call<'a, B>) -> Running<'a> {
    // It may have waited in its connection's queue since before its token expired.
    if let Some(why) = call.client.ending_for(call.frame.api) {
        return async { Err(why) }.boxed_local();
    }
    match call.frame.api {
        api if api.has_old_format(call.version()) => {
            async { unsupported::old_format(&call.frame) }.boxed_local()
        }
        Api::Produce => unreachable!("the connection handles {:?} itself", ApiKey::Produce),
        Api::Fetch => fetch::fetch(call).boxed_local(),
        Api::Metadata => metadata::metadata(call).boxed_local(),
        Api::ApiVersions => {
            let (is_secured, mut profile) =
                (call.wire.config.security.is_some(), call.client.profile.get());
            let has_transactions = call.client.listener.offers_transactions(&call.view());
            let response = api_versions(&call.frame, is_secured, has_transactions, &mut profile);
            call.client.profile.set(profile);
            call.wire.config.stale_metadata.note_greeting(profile);
            async { response }.boxed_local()
        }
        Api::InitProducerId => run(call, producer_id::init),
        Api::ListOffsets => offsets::list(call).boxed_local(),
        Api::OffsetForLeaderEpoch => run(call, offsets::for_leader_epoch),

        Api::FindCoordinator => find_coordinator::find(call).boxed_local(),
        Api::ListGroups => run(call, groups::admin::list),
        Api::DescribeGroups => run(call, describe::classic_groups),
        Api::DeleteGroups => run_and_archive(call, groups::admin::delete),
        Api::JoinGroup => run(call, membership::join),
        Api::SyncGroup => run(call, membership::sync),
        Api::Heartbeat => run(call, membership::heartbeat),
        Api::LeaveGroup => run(call, membership::leave),
        Api::ConsumerGroupHeartbeat => run(call, consumer::heartbeat),
        Api::ConsumerGroupDescribe => run(call, describe::consumer_groups),
        Api::OffsetCommit => commits::commit(call).boxed_local(),
        Api::OffsetFetch => offset_fetch::fetch(call).boxed_local(),
        Api::OffsetDelete => run_and_archive(call, commits::delete),

        Api::AddPartitionsToTxn => {
            run_for_a_transactor(call, transactions::producer::add_partitions, |it| {
                let id = &it.v3_and_below_transactional_id;
                (id, it.v3_and_below_producer_id.0, it.v3_and_below_producer_epoch)
            })
        }
        Api::AddOffsetsToTxn => {
            run_for_a_transactor(call, transactions::producer::add_offsets, |it| {
                (&it.transactional_id, it.producer_id.0, it.producer_epoch)
            })
        }
        Api::EndTxn => run_for_a_transactor(call, transactions::producer::end, |it| {
            (&it.transactional_id, it.producer_id.0, it.producer_epoch)
        }),
        Api::TxnOffsetCommit => transactions::offsets::commit(call).boxed_local(),
        Api::DescribeProducers => run(call, transactions::describe::producers),
        Api::DescribeTransactions => run(call, transactions::describe::transactions),
        Api::ListTransactions => run(call, transactions::describe::list),

        Api::CreateTopics => topics::create(call).boxed_local(),
        Api::CreatePartitions => run(call, topics::grow),
        Api::DeleteTopics => run_and_archive(call, async |call, request| {
            match undelete::answer(call, &request).await {
                Some(response) => response,
                None => topics::delete(call, request).await,
            }
        }),
        Api::DeleteRecords => run_and_archive(call, records::delete),
        Api::DescribeConfigs => configs::describe(call).boxed_local(),
        Api::AlterConfigs => run_and_archive(call, configs::replace),
        Api::IncrementalAlterConfigs => run_and_archive(call, configs::alter),
        Api::DescribeClientQuotas => run(call, quotas::describe),
        Api::AlterClientQuotas => run(call, quotas::alter),
        Api::DescribeCluster => run(call, cluster::describe),
        Api::DescribeQuorum => run(call, quorum::describe),
        Api::ListConfigResources => run(call, configs::list_resources),
        Api::DescribeLogDirs => run(call, cluster::describe_log_dirs),
        Api::ListPartitionReassignments => run(call, cluster::list_reassignments),

        Api::ElectLeaders => run(call, unsupported::elect_leaders),
        Api::AlterPartitionReassignments => run(call, unsupported::reassign),
        Api::ShareGroupHeartbeat => run(call, unsupported::share_group),

        Api::SaslHandshake => run(call, reauthentication::handshake),
        Api::SaslAuthenticate => reauthentication::authenticate(call).boxed_local(),
        Api::DescribeAcls => run(call, acls::describe),
        Api::CreateAcls => run_and_archive(call, acls::create),
        Api::DeleteAcls => run_and_archive(call, acls::delete),
        Api::DescribeUserScramCredentials => run(call, users::describe),
        Api::AlterUserScramCredentials => run_and_archive(call, users::alter),
    }
}

fn run<'a, B: Backend, Asked: Decodable, Answered: Encodable>(
    call: &'a Call<'a, B>,
    answer: impl AsyncFnOnce(&'a Call<'a, B>, Asked) -> Answered + 'a,
) -> Running<'a> {
    async move {
        let response = answer(call, call.decode().await?).await;
        debug_assert!(call.has_taken_away.get().is_none(), "its answer must wait for the archive");
        call.encode(&response, call.version())
    }
    .boxed_local()
}

/// For a request that may take something away.
fn run_and_archive<'a, B: Backend, Asked: Decodable, Answered: Confirmation + 'a>(
    call: &'a Call<'a, B>,
    answer: impl AsyncFnOnce(&'a Call<'a, B>, Asked) -> Answered + 'a,
) -> Running<'a> {
    async move {
        let began = tokio::time::Instant::now();
        let response = answer(call, call.decode().await?).await;
        crate::admin::archiving::answer(call, began, response).await
    }
    .boxed_local()
}

/// For a request to a transaction's coordinator. `sender` finds its transactional id, producer id and epoch.
fn run_for_a_transactor<'a, B: Backend, Asked: Decodable + 'a, Answered: Encodable>(
    call: &'a Call<'a, B>,
    answer: impl AsyncFnOnce(&'a Call<'a, B>, Asked) -> Answered + 'a,
    sender: fn(&Asked) -> (&str, i64, i16),
) -> Running<'a> {
    async move {
        let request = call.decode().await?;
        let (id, producer, epoch) = sender(&request);
        newest_connections::admit(call, Purpose::Coordinator, producer, epoch)?;
        newest_connections::admit_across_terms(call, id)?;
        call.encode(&answer(call, request).await, call.version())
    }
    .boxed_local()
}
