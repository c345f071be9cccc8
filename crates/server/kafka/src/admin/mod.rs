//! Requests that change the catalog. Any broker takes them, and the node carries them to its leader.
//!
//! Invariant: whatever would mislead is refused at once, with a message that says why.

pub mod acls;
mod broker_settings;
pub mod cluster;
pub mod configs;
pub mod quorum;
pub mod quotas;
pub mod records;
pub mod repeated_deletions;
pub mod submit;
pub mod topics;
pub mod users;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::protocol::StrBytes;
use tokio::time::{Instant, sleep, timeout_at};
use weir_access::{Operation, Resource};
use weir_catalog::Catalog;
use weir_group::{GroupReply, GroupRequest};
use weir_node::BrokerReport;
use weir_types::timing::clients;
use weir_types::{ShardId, assert_ascending};

use crate::api::Api;
use crate::call::{Call, side_by_side, text};
use crate::codec::millis;
use crate::codes::Code;
use crate::{Backend, Security};

/// For a request that names no time of its own.
const USUAL_WAIT: Duration = Duration::from_secs(5);

/// Less than the 30 s after which the Java client stops listening.
const LONGEST_WAIT: Duration = clients::REQUEST_TIMEOUT.saturating_sub(Duration::from_secs(5));
assert_ascending!(USUAL_WAIT, LONGEST_WAIT);

/// For settings and groups, whose requests name no time. A seal takes four of the bucket's answers, which
/// may take 2 s each, and franz-go gives up after 10 s.
const ARCHIVED_WITHIN: Duration = Duration::from_secs(9);

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A broker that takes longer to learn of a change is not waited for.
const SPREADS_WITHIN: Duration = Duration::from_secs(2);
pub(crate) const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(2);
const COMMANDS_AT_ONCE: usize = 32;

/// A message may quote the client, and must still fit in one of Kafka's strings.
const MESSAGE_BYTES: usize = 1 << 10;

/// Why one item of an admin request was not done.
pub(crate) struct Failure {
    pub code: Code,
    pub message: String,
    /// It may have been done all the same, or may yet be.
    is_fate_unknown: bool,
}

impl Failure {
    pub fn new(code: Code, message: impl ToString) -> Self {
        let mut message = message.to_string();
        message.truncate(message.floor_char_boundary(MESSAGE_BYTES));
        Self { code, message, is_fate_unknown: false }
    }

    /// For "no such topic", which an admin client's caller takes for final.
    pub fn unless_in_doubt(self, view: &weir_node::View) -> Self {
        let why = "this broker is out of touch with the catalog, and may have missed that topic";
        if view.may_lack_topics() { Self::new(crate::codes::CATALOG_DOWN, why) } else { self }
    }
}

pub(crate) fn authorize<B: Backend>(
    call: &Call<B>,
    operation: Operation,
    on: Resource,
) -> Result<(), Failure> {
    let why = |code| Failure::new(code, format!("no ACL allows this user {operation:?} on {on:?}"));
    call.may(operation, on).map_err(why)
}

/// For requests about users and ACLs, which an open cluster would accept and ignore.
fn secured<'a, B: Backend>(
    call: &Call<'a, B>,
    operation: Operation,
) -> Result<&'a Security, Failure> {
    authorize(call, operation, Resource::Cluster)?;
    let off = || Failure::new(Code::SecurityDisabled, "this cluster is open; set auth.secret_file");
    call.wire.config.security.as_deref().ok_or_else(off)
}

/// The error code and message of a result.
fn code_and_message<T>(result: &Result<T, Failure>) -> (i16, Option<StrBytes>) {
    match result {
        Ok(_) => (0, None),
        Err(failure) => (failure.code.code(), Some(text(&failure.message))),
    }
}

pub(crate) fn deadline(timeout_ms: i32) -> Instant {
    Instant::now() + if timeout_ms > 0 { millis(timeout_ms).min(LONGEST_WAIT) } else { USUAL_WAIT }
}

/// The result of each item of one request, in order.
async fn each<T>(items: impl Iterator<Item = impl Future<Output = T>>) -> Vec<T> {
    side_by_side(COMMANDS_AT_ONCE, items).await
}

/// Returns once every broker that follows the catalog has the topics that this one has. A client's
/// next request may go to any of them, and some clients take "unknown topic" as final.
pub(crate) async fn wait_until_topics_have_spread<B: Backend>(call: &Call<'_, B>) {
    wait_until_spread(call, call.view().catalog.assignments_version()).await;
}

async fn wait_until_spread<B: Backend>(call: &Call<'_, B>, version: weir_types::CatalogVersion) {
    let lags = |broker: &BrokerReport| broker.reaches_catalog && broker.catalog_version < version;
    let deadline = Instant::now() + SPREADS_WITHIN;
    while call.view().brokers.values().any(lags) && Instant::now() < deadline {
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// A disaster undoes what the archive lacks, so a deletion or a revocation is answered once it is there.
/// It is in force already, and must work without the bucket too. So it waits for half its time at most.
pub(crate) async fn wait_for_the_archive<B: Backend>(call: &Call<'_, B>, began: Instant) {
    if let Some((version, deadline)) = call.has_taken_away.take() {
        if matches!(call.frame.api, Api::AlterConfigs | Api::IncrementalAlterConfigs) {
            call.client.admin.has_altered.set(Some(version));
        } else {
            let until = Instant::now() + (deadline - Instant::now()) / 2;
            while_archiving(call, until, |it| it.archive_end().through < version).await;
        }
    }
    if !call.frame.api.changes_something() {
        return;
    }
    if let Some(version) = call.client.admin.has_altered.take() {
        let waits = |it: &Catalog| it.archive_end().through < version && !is_followed(call);
        while_archiving(call, began + ARCHIVED_WITHIN, waits).await;
        call.client.admin.has_altered.set(is_followed(call).then_some(version));
    }
    let shards = call.client.admin.has_deleted_in.take();
    join_all(shards.iter().map(|&it| wait_for_a_seal(call, it, began + ARCHIVED_WITHIN))).await;
    if is_followed(call) {
        call.client.admin.has_deleted_in.replace(shards);
    }
}

/// Whether another request waits behind this one. librdkafka sends one for each group, all at once,
/// and a deletion that has lain for a second is refused. So the last of such a run waits for them all.
fn is_followed<B: Backend>(call: &Call<B>) -> bool {
    call.client.admin.requests.load(Relaxed) > call.frame.number
}

/// Groups reach the bucket only in their shard's checkpoints.
async fn wait_for_a_seal<B: Backend>(call: &Call<'_, B>, shard: ShardId, until: Instant) {
    if !call.view().is_archiving() || is_followed(call) {
        return;
    }
    let reply = timeout_at(until, call.ask_shard(shard, GroupRequest::Seal)).await;
    while_archiving(call, until, |catalog| match reply {
        _ if is_followed(call) => false,
        Ok(Ok(GroupReply::Sealing(incarnation, index))) => {
            catalog.sealed_through(shard, incarnation).is_some_and(|it| it < index)
        }
        // The next leader seals at once, but nobody here knows how far.
        _ => true,
    })
    .await;
}

async fn while_archiving<B: Backend>(
    call: &Call<'_, B>,
    until: Instant,
    lacks_it: impl Fn(&Catalog) -> bool,
) {
    while let view = call.view()
        && lacks_it(&view.catalog)
        && view.is_archiving()
        && Instant::now() < until
    {
        drop(view);
        sleep(LOOK_AGAIN_AFTER).await;
    }
}
