//! TxnOffsetCommit: a group's offsets, which count only once their transaction has committed.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::txn_offset_commit_request::TxnOffsetCommitRequestTopic;
use kafka_protocol::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use kafka_protocol::messages::{TxnOffsetCommitRequest, TxnOffsetCommitResponse};
use tokio::time::{Instant, sleep};
use weir_group::{Commit, GroupRefusal};

use super::newest_connections::{Purpose, admit};
use super::transactor;
use crate::admin::LOOK_AGAIN_AFTER;
use crate::call::Call;
use crate::client::ProducerState;
use crate::groups::commits::commit_topics;
use crate::groups::membership::caller;
use crate::response::Response;
use crate::{Backend, Closed, codes};

/// After that, the client is told to try again.
const LISTED_WITHIN: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

pub async fn commit<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    // Before it is decoded, when it takes ten times as much memory.
    let (turns, user) = (&call.wire.config.fairness.commit_bytes, call.client.user());
    let _turn = turns.turns(&user, call.frame.bytes.len()).await;
    let request: TxnOffsetCommitRequest = call.decode().await?;
    admit(call, Purpose::Offsets, request.producer_id.0, request.producer_epoch)?;
    let mut codes = commit_each(call, &request).await.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut codes).map(|(asked, code)| {
            TxnOffsetCommitResponsePartition::default()
                .with_partition_index(asked.partition_index)
                .with_error_code(codes::transactional_commit(code, call.version()))
        });
        TxnOffsetCommitResponseTopic::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    call.encode(&TxnOffsetCommitResponse::default().with_topics(topics.collect()), call.version())
}

async fn commit_each<B: Backend>(call: &Call<'_, B>, request: &TxnOffsetCommitRequest) -> Vec<i16> {
    let (id, generation) = (&request.transactional_id, request.generation_id_or_member_epoch);
    let transactor = match transactor(call, id, request.producer_id.0, request.producer_epoch) {
        Ok(transactor) => Some(transactor),
        Err(code) => {
            return vec![code.code(); request.topics.iter().map(|it| it.partitions.len()).sum()];
        }
    };
    // Before KIP-447 a producer did not say which member it commits for. One that names a member
    // without a generation has been put out of its group, and must not pass for such a producer.
    let caller = (generation >= 0 || !request.member_id.is_empty())
        .then(|| caller(&request.member_id, &request.group_instance_id, generation));
    let (group, user) = (request.group_id.to_string(), call.client.login().to_owned());
    let offsets = request.topics.iter().flat_map(|topic| {
        let name = topic.name.as_str();
        topic.partitions.iter().map(move |it| (name, it.partition_index, it.committed_offset))
    });
    // Clients list them in any order.
    let write = (request.producer_id.0, request.group_id.as_str(), BTreeSet::from_iter(offsets));
    let ProducerState { last_heard, must_reconnect, .. } = &call.client.producer;
    last_heard.note_request(&write, call.frame.number);
    let head = Commit {
        group,
        user,
        caller,
        transactor,
        sent_since: Some(call.wire.backend.moment(last_heard.at())),
        ..Commit::default()
    };
    let topics = Vec::from_iter(request.topics.iter().map(as_in_a_commit));
    let (until, mut pause) = (Instant::now() + LISTED_WITHIN, LOOK_AGAIN_AFTER);
    let mut codes = commit_topics(call, &head, &topics).await;
    // A shard puts a first commit off until the catalog has listed it.
    while codes.contains(&codes::group(&GroupRefusal::Busy).code()) && Instant::now() < until {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        codes = commit_topics(call, &head, &topics).await;
    }
    if call.client.profile.get().keeps_a_connection_after_a_timeout(call.version()) {
        must_reconnect.update(|it| it || codes.contains(&codes::SEND_OFFSETS_AGAIN.code()));
    } else if codes.iter().any(|&it| it != 0) {
        last_heard.note_refused_request(&write, call.client.admin.requests.load(Relaxed));
    }
    codes
}

fn as_in_a_commit(topic: &TxnOffsetCommitRequestTopic) -> OffsetCommitRequestTopic {
    let partitions = topic.partitions.iter().map(|it| {
        OffsetCommitRequestPartition::default()
            .with_partition_index(it.partition_index)
            .with_committed_offset(it.committed_offset)
            .with_committed_leader_epoch(it.committed_leader_epoch)
            .with_committed_metadata(it.committed_metadata.clone())
    });
    let named = OffsetCommitRequestTopic::default().with_name(topic.name.clone());
    named.with_partitions(partitions.collect())
}
