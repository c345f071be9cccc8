//! Takes one change to the catalog, and finds out what became of it.
//!
//! Invariant: a change is proposed again only when it is known not to have been made. And it is made
//! on a newer catalog than its request found only while its client is likely to wait still, and never if
//! it would delete records or has lain unread.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use weir_catalog::{Command, Outcome, Rejection};
use weir_node::Refusal;
use weir_types::CatalogVersion;
use weir_types::format::encode;

use super::confirmation::is_not_found;
use super::{Failure, RETRY_PAUSE};
use crate::Backend;
use crate::accounts::Ticket;
use crate::api::Api;
use crate::call::Call;
use crate::codes::{self, Code};

const LARGEST_COMMAND: usize = 4 << 10;
/// A wait for a quota leaves this much of the request's time to the catalog.
const TIME_TO_APPLY: Duration = Duration::from_secs(1);
/// After the deadline, for the node to say whether a deletion ever left this broker.
const VERDICT_WITHIN: Duration = Duration::from_millis(500);

/// Offers a command to the catalog until it is applied or rejected, or the deadline passes.
///
/// `decide` authorizes and builds it, anew for each attempt. The catalog checks that what it saw in
/// this broker's view still holds.
pub(crate) async fn submit<B: Backend>(
    call: &Call<'_, B>,
    deadline: Instant,
    decide: impl Fn() -> Result<Command, Failure>,
) -> Result<Outcome, Failure> {
    let account = call.client.account().clone();
    let ticket = match account.has_quotas() {
        true => account.queue_mutations(&call.view().catalog, &decide()?),
        false => None,
    };
    if let Some(ticket) = &ticket
        && !*call.turn_to_mutate.get_or_init(|| wait_for_turn(call, ticket, deadline)).await
    {
        let message = "this client is above its controller_mutation_rate; ask again later";
        return Err(Failure::new(Code::ThrottlingQuotaExceeded, message));
    }
    let result = offer(call, deadline, decide).await;
    if result.as_ref().err().is_none_or(|it| it.is_fate_unknown) {
        ticket.into_iter().for_each(Ticket::redeem);
    }
    result
}

/// If there is nothing to delete, an earlier try may have done it, and the archive may still lack that.
pub(crate) async fn submit_deletion<B: Backend>(
    call: &Call<'_, B>,
    deadline: Instant,
    decide: impl Fn() -> Result<Command, Failure>,
) -> Result<Outcome, Failure> {
    submit(call, deadline, decide).await.inspect_err(|failure| {
        if is_not_found(failure.code.code()) {
            call.await_the_archive(deadline);
        }
    })
}

/// A request waits once, for the ticket of its first change. False if it is refused.
async fn wait_for_turn<B: Backend>(call: &Call<'_, B>, ticket: &Ticket, deadline: Instant) -> bool {
    let (account, until) = (call.client.account().clone(), deadline - TIME_TO_APPLY);
    // Clients from before KIP-599 take a refusal for final, so their creations go ahead unpaid, as in Kafka.
    timeout_at(until, ticket.wait_until_due(&account)).await.is_ok()
        || matches!(
            (call.frame.api, call.version()),
            (Api::CreateTopics, ..6) | (Api::CreatePartitions, ..3)
        )
}

async fn offer<B: Backend>(
    call: &Call<'_, B>,
    deadline: Instant,
    decide: impl Fn() -> Result<Command, Failure>,
) -> Result<Outcome, Failure> {
    if call.frame.decided_on > Some(call.view().catalog.version()) {
        return Err(behind());
    }
    let not_after = |seen| call.frame.decided_on.map_or(seen, |own| own.min(seen));
    let on_arrival = call.seen_on_arrival();
    let decide = |earlier: CatalogVersion| {
        let (newest, command) = (call.seen().max(earlier), bounded(decide()?)?);
        let seen = if is_judged_as_it_came(call, &command) { on_arrival } else { newest };
        Ok((command, not_after(seen)))
    };
    let (mut command, mut seen) = decide(on_arrival)?;
    let is_deletion =
        matches!(command, Command::DeleteTopic { .. } | Command::DeleteTopicOnce { .. });
    let mut trouble = "the catalog's brokers have no majority; see `weir status`".to_owned();
    let listens_until = if is_deletion { deadline + VERDICT_WITHIN } else { deadline };
    while Instant::now() < deadline {
        let reply = match timeout_at(listens_until, call.ask_catalog(command, seen, deadline)).await
        {
            Ok(reply) => reply,
            Err(_silence) if is_deletion => Err(Refusal::FateUnknown),
            Err(_silence) => break,
        };
        match reply {
            Ok(Ok(outcome)) => return Ok(outcome),
            // This broker has applied whatever it had missed, since it has the answer.
            Ok(Err(Rejection::Outdated))
                if not_after(call.seen()) > seen && decide(seen)?.1 > seen => {}
            Ok(Err(Rejection::Outdated)) if call.frame.decided_on == Some(seen) => {
                return Err(Failure::new(Code::InvalidUpdateVersion, Rejection::Outdated));
            }
            Ok(Err(rejection)) if rejection.is_retriable() => {
                trouble = rejection.to_string();
                sleep(RETRY_PAUSE).await;
            }
            Ok(Err(rejection)) => return Err(Failure::new(codes::catalog(&rejection), rejection)),
            Err(Refusal::FateUnknown) => {
                let message = match is_deletion {
                    true => "the topic may or may not be deleted",
                    false => "the change may or may not have been made; look before asking again",
                };
                let failure = Failure::new(codes::CATALOG_DOWN, message);
                return Err(Failure { is_fate_unknown: true, ..failure });
            }
            Err(Refusal::CatchingUp) => return Err(behind()),
            Err(_never_proposed) => sleep(RETRY_PAUSE).await,
        }
        (command, seen) = decide(seen)?;
    }
    Err(Failure::new(codes::CATALOG_DOWN, format!("{trouble}; the change may yet take effect")))
}

/// However soon it is, its client may have given up and thought better of it. But clients that ask at
/// once look the same, so one that deletes nothing is doubted only if this broker has kept it waiting.
fn is_judged_as_it_came<B: Backend>(call: &Call<'_, B>, command: &Command) -> bool {
    let catalog = &call.view().catalog;
    // It can undo nothing, and those who race to create a topic expect to hear that it exists.
    let exists =
        matches!(command, Command::CreateTopic { name, .. } if catalog.topic(name).is_some());
    // A request of thousands of changes outlasts what the catalog remembers.
    let can_be_judged = catalog.remembers_changes_since(call.seen_on_arrival());
    catalog.would_delete(command) || (call.frame.was_read_late && can_be_judged && !exists)
}

fn behind() -> Failure {
    Failure::new(codes::CATALOG_DOWN, "this broker is behind the catalog")
}

/// Every broker's node reads it, even to reject it. New starts are as many as the partitions.
fn bounded(command: Command) -> Result<Command, Failure> {
    if !matches!(command, Command::RaiseStart(_)) && encode(&command).len() > LARGEST_COMMAND {
        let message = format!("its names and values take over {LARGEST_COMMAND} bytes");
        return Err(Failure::new(Code::InvalidRequest, message));
    }
    Ok(command)
}
