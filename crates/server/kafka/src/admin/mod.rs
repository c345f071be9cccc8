//! Requests that change the catalog. Any broker takes them, and the node carries them to its leader.
//!
//! Invariant: whatever would mislead is refused at once, with a message that says why.

pub mod acls;
pub mod archiving;
mod broker_settings;
pub mod cluster;
pub mod configs;
pub mod confirmation;
mod group_settings;
mod linking;
mod long_answer;
pub mod quorum;
pub mod quotas;
pub mod records;
pub mod repeated_deletions;
pub mod submit;
pub mod topics;
pub mod users;

use std::time::Duration;

use kafka_protocol::protocol::StrBytes;
use tokio::time::{Instant, sleep};
use weir_access::{Operation, Resource};
use weir_node::BrokerReport;
use weir_types::assert_ascending;
use weir_types::timing::clients;

use crate::call::{Call, side_by_side, text};
use crate::codec::millis;
use crate::codes::Code;
use crate::{Backend, Security};

/// For a request that names no time of its own.
const USUAL_WAIT: Duration = Duration::from_secs(5);

/// Less than the 30 s after which the Java client stops listening.
const LONGEST_WAIT: Duration = clients::REQUEST_TIMEOUT.saturating_sub(Duration::from_secs(5));
assert_ascending!(USUAL_WAIT, LONGEST_WAIT);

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
