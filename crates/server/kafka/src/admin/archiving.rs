//! A disaster undoes what the bucket lacks, so a change that takes something away is answered once it is there.
//!
//! It is in force already, and must work without the bucket too. So nothing waits for a bucket that is known
//! to be down, unless a broker lacks a revocation. Any other wait that runs out is answered with REQUEST_TIMED_OUT.
//! So is a commit that takes a group back while the bucket is down.
//!
//! Invariant: only the answer waits. The requests behind it are carried out meanwhile.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};
use weir_group::{GroupReply, GroupRequest};
use weir_types::ShardId;

use super::LOOK_AGAIN_AFTER;
use super::confirmation::Confirmation;
use crate::api::Api;
use crate::call::Call;
use crate::client::awaited::{Awaited, End, Goal, Wait};
use crate::response::Response;
use crate::{Backend, Closed};

/// The least wait, and the only one for requests that name no time. A seal takes four of the bucket's answers, which
/// may take 2 s each, and franz-go gives up after 10 s.
const ARCHIVED_WITHIN: Duration = Duration::from_secs(9);

/// Leaves the rest of the wait to the connection as soon as another request is behind this one. librdkafka
/// sends one for each group, all at once, and a deletion that has lain for a second is refused.
pub(crate) async fn answer<B: Backend>(
    call: &Call<'_, B>,
    began: Instant,
    mut response: impl Confirmation,
) -> Result<Response, Closed> {
    let (admin, awaited) = (&call.client.admin, awaited_by(call, began + ARCHIVED_WITHIN).await);
    loop {
        match awaited.end(&call.view()) {
            Some(End::Confirmed) => return call.encode(&response, call.version()),
            Some(End::TimedOut) => {
                response.time_out();
                return call.encode(&response, call.version());
            }
            None if admin.requests.load(Relaxed) > call.frame.number => {
                let confirmed = call.encode(&response, call.version())?;
                response.time_out();
                let timed_out = call.frame.encode_response(&response, call.version())?;
                admin.awaited.set(Some(Box::new(Wait { awaited, timed_out })));
                return Ok(confirmed);
            }
            None => sleep(LOOK_AGAIN_AFTER).await,
        }
    }
}

async fn awaited_by<B: Backend>(call: &Call<'_, B>, usual_end: Instant) -> Awaited {
    let mut goals = Vec::new();
    if let Some((version, deadline)) = call.has_taken_away.take() {
        let until = match call.frame.api {
            Api::AlterConfigs | Api::IncrementalAlterConfigs => usual_end,
            // Only a revocation waits then, for a broker that may be down.
            _ if !call.view().is_archiving() => {
                deadline.min(Instant::now() + ARCHIVED_WITHIN).max(usual_end)
            }
            // It is one of Weir's commands, which listen for 10 s.
            _ if call.frame.decided_on.is_some() => usual_end,
            _ => deadline.max(usual_end),
        };
        let goal = match call.frame.api {
            Api::AlterUserScramCredentials | Api::CreateAcls | Api::DeleteAcls => Goal::Revoked,
            _ => Goal::Archived,
        };
        goals.push((goal(version), until));
    }
    let shards = call.client.admin.has_deleted_in.take();
    let is_a_commit = call.frame.api == Api::OffsetCommit;
    if !shards.is_empty() && (is_a_commit || call.view().is_archiving()) {
        let until = if call.view().is_archiving() { usual_end } else { Instant::now() };
        let seals = join_all(shards.into_iter().map(|it| ask_to_seal(call, it, usual_end))).await;
        let goal = |it| if is_a_commit { Goal::Lowered(Box::new(it)) } else { it };
        goals.extend(seals.into_iter().map(|it| (goal(it), until)));
    }
    goals.shrink_to_fit();
    Awaited(goals)
}

/// Groups reach the bucket only in their shard's checkpoints.
async fn ask_to_seal<B: Backend>(call: &Call<'_, B>, shard: ShardId, until: Instant) -> Goal {
    match timeout_at(until, call.ask_shard(shard, GroupRequest::Seal)).await {
        Ok(Ok(GroupReply::Sealing(incarnation, index))) => Goal::Sealed(shard, incarnation, index),
        _ => Goal::Unknown,
    }
}
