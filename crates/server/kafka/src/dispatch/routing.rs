//! Decides which thread answers a request that is not a produce, and takes it there and back.
//!
//! | request | thread |
//! |---|---|
//! | trivial: ApiVersions, Metadata of a few topics, a producer's small request for an id or to its coordinator | its connection's own |
//! | a consumer's | a consumers' thread, where its connection usually is by then |
//! | any other | the broker's one thread for admin requests, at which users take turns |
//!
//! The connection stays where it is, and waits as it would for the node. So its order is kept.
//!
//! Invariant: a producers' thread decodes and answers no list but a produce's.

use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep_until, timeout};

use crate::admin::repeated_deletions;
use crate::api::Api;
use crate::budget::Account;
use crate::call::Call;
use crate::client::Client;
use crate::dispatch::{Running, start};
use crate::frame::Frame;
use crate::response::{Response, hold_until_sent, size};
use crate::{Backend, Closed, Wire, metadata};

const LARGEST_TRIVIAL: usize = 1 << 10;
/// A request that waits for nothing could keep the thread for as long as its client sends more.
const TRIVIAL_PACE: Duration = Duration::from_millis(4);
const TRIVIAL_BURST: u32 = 100;

/// Decoded, a request can take a hundred times its frame, and keep that while the catalog is slow.
const LARGE_REQUEST: usize = 16 << 10;
const LARGE_RESPONSE: usize = 64 << 10;
/// After this an unread response is left to its thread's budget, if its user has room there.
const UNSENT_COUNTS_FOR: Duration = Duration::from_secs(1);

/// Where one thread forwards requests to. Without a route it answers them itself.
///
/// A connection has one request under way at most, which bounds these queues (I5).
#[derive(Clone, Debug, Default)]
pub struct Routes {
    pub consumers: Option<mpsc::UnboundedSender<Forwarded>>,
    pub admin: Option<mpsc::UnboundedSender<Forwarded>>,
}

/// A request of another thread's connection.
pub struct Forwarded {
    frame: Frame,
    account: Account,
    client: Box<Client>,
    reply: oneshot::Sender<(Box<Client>, Result<Response, Closed>)>,
}

/// Nothing happens, not even decoding, until the result is polled.
pub fn route<B: Backend>(call: Call<'_, B>) -> Running<'_> {
    Box::pin(answer(call))
}

async fn answer<B: Backend>(call: Call<'_, B>) -> Result<Response, Closed> {
    let (routes, api) = (&call.wire.config.routes, call.frame.api);
    let throttled = call.client.account().throttle(call.wire.thread, api);
    if let Some(throttled) = throttled {
        throttled.await;
    }
    let route = if api.is_a_consumers() {
        routes.consumers.as_ref()
    } else if !is_trivial(&call) {
        routes.admin.as_ref()
    } else {
        // Boxed, or every request that waits its turn would carry room for a timer.
        Box::pin(pace(&call)).await;
        None
    };
    match route {
        Some(route) => forward(call, route).await,
        None => start(&call).await,
    }
}

impl Api {
    fn is_a_consumers(self) -> bool {
        use Api::*;
        self.marks_a_consumer()
            || matches!(self, OffsetForLeaderEpoch | FindCoordinator | LeaveGroup | TxnOffsetCommit)
    }

    fn is_a_producers(self) -> bool {
        use Api::*;
        matches!(self, InitProducerId | AddPartitionsToTxn | AddOffsetsToTxn | EndTxn)
    }
}

fn is_trivial<B: Backend>(call: &Call<B>) -> bool {
    call.frame.bytes.len() <= LARGEST_TRIVIAL
        && match call.frame.api {
            Api::ApiVersions => true,
            Api::Metadata => metadata::is_small(call),
            api => api.is_a_producers(),
        }
}

async fn pace<B: Backend>(call: &Call<'_, B>) {
    // It waits for the node, and so gives up the thread anyway.
    if call.frame.api.is_a_producers() {
        return;
    }
    let (now, paced_until) = (Instant::now(), &call.client.paced_until);
    let until = paced_until.get().map_or(now, |until| until.max(now)) + TRIVIAL_PACE;
    paced_until.set(Some(until));
    if until > now + TRIVIAL_PACE * TRIVIAL_BURST {
        sleep_until(until - TRIVIAL_PACE * TRIVIAL_BURST).await;
    }
}

async fn forward<B: Backend>(
    Call { client, account, frame, .. }: Call<'_, B>,
    route: &mpsc::UnboundedSender<Forwarded>,
) -> Result<Response, Closed> {
    let copy = client.lend_copy();
    let ((reply, answered), is_change) = (oneshot::channel(), frame.api.changes_something());
    let _ =
        route.send(Forwarded { frame, account: account.for_another_thread(), client: copy, reply });
    let (copy, response) = answered.await.expect("threads end only with the process");
    client.take_copy_back(copy);
    if is_change {
        // So this thread has read through its version, and dates nothing that follows the answer before it.
        yield_now().await;
    }
    response
}

impl Forwarded {
    /// Gives up if the connection ends.
    pub async fn answer<B: Backend>(self, wire: Rc<Wire<B>>) {
        let Self { frame, account, client, mut reply } = self;
        let response = {
            let call = Call::new(&wire, &client, account, frame);
            let answering = async {
                if call.frame.api.is_a_consumers() {
                    // Many more may be built before its connection's thread has seen this one.
                    start(&call).await.inspect(|response| call.account.charge(size(response)))
                } else {
                    in_turn(&call).await
                }
            };
            let mut answering = std::pin::pin!(answering);
            let answering = std::future::poll_fn(|cx| {
                let began = client.account().has_quotas().then(std::time::Instant::now);
                let polled = answering.as_mut().poll(cx);
                began.inspect(|&began| client.charge_time(began));
                polled
            });
            tokio::select! {
                biased;
                () = reply.closed() => return,
                response = answering => response,
            }
        };
        repeated_deletions::after_a_request(&wire, &client);
        let _ = reply.send((client, response));
    }
}

/// A user's turn lasts until its request has to wait for something else, or has been answered.
async fn in_turn<B: Backend>(call: &Call<'_, B>) -> Result<Response, Closed> {
    let (fairness, user) = (&call.wire.config.fairness, call.client.user());
    let _alone = match call.frame.bytes.len() > LARGE_REQUEST {
        // One of each kind, or Metadata would wait for a catalog that is down.
        true => Some(fairness.large_requests.turn(&format!("{:?} {user}", call.frame.api)).await),
        false => None,
    };
    let mut turn = Some(fairness.answering.turn(&user).await);
    // Whoever else has a turn goes first.
    yield_now().await;
    let mut running = start(call);
    let mut response = match futures::poll!(&mut running) {
        Poll::Ready(response) => response?,
        Poll::Pending => {
            turn = None;
            running.await?
        }
    };
    // Thirty bytes can ask for megabytes. The user's next request waits until these have room.
    let size = size(&response);
    call.account.charge(size);
    if size > LARGE_RESPONSE {
        let room = fairness.unsent_bytes.turns(&user, size).await;
        let account = call.account.clone();
        let (on_drop, mut sent) = oneshot::channel::<()>();
        hold_until_sent(&mut response, on_drop);
        spawn_local(async move {
            while timeout(UNSENT_COUNTS_FOR, &mut sent).await.is_err() && !account.has_room() {}
            drop(room);
        });
    }
    drop(turn);
    Ok(response)
}
