//! Holds requests to their account's quotas, and says what to tell their clients.
//!
//! No rule can refuse nothing, bound every wait and hold any number of producers to a rate. Where they conflict,
//! the rate gives way: see journal/bugs/a-quota-that-only-delays.md.
//!
//! Invariant: a quota refuses no produce or fetch, and holds none until its client gives up, unless that client
//! has a short timeout and has not waited as it was told to. An account without quotas pays one load for all of this.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, join_all, select};
use tokio::time::{Instant, timeout};
use weir_catalog::{Catalog, Command, QuotaKind};

use super::quota::{Quota, Ticket};
use super::{Account, Usage};
use crate::api::Api;

/// A response to a fetch takes at most this much of a second's quota, so that its client waits little.
const SHARE_OF_A_FETCH: f64 = 0.1;

/// A fetch is then answered with no records. sarama sends no heartbeat meanwhile, and its session lasts 10 s.
pub const LONGEST_HOLD_OF_A_FETCH: Duration = Duration::from_secs(1);

/// sarama sends no heartbeat while it is told to wait. The broker holds a consumer to its rate without its help.
const LONGEST_TOLD_TO_A_CONSUMER: Duration = Duration::from_secs(1);

pub type Throttled = LocalBoxFuture<'static, ()>;

/// A fetch that got no turn leaves its place to the next on its connection. Otherwise only those consumers would
/// ever be served that are waiting at the moment when the debt is paid.
#[derive(Default)]
pub struct PlaceInLine(Cell<Option<Ticket>>);

/// Until when a connection's producer was last told to wait. A short timeout spares it none of that. Nor does
/// hanging up, which leaves the wait to the quota's new connections.
#[derive(Default)]
pub struct ToldToWait(RefCell<Option<(Instant, Arc<Quota>)>>);

impl ToldToWait {
    #[inline]
    pub fn note(&self, account: &Account, throttle_millis: i32) {
        if let Some(quota) = account.quota(QuotaKind::ProducerByteRate) {
            let wait = Duration::from_millis(throttle_millis as u64);
            self.0.replace(Some((Instant::now() + wait, quota)));
        }
    }

    pub fn until(&self, account: &Account) -> Option<Instant> {
        let own = self.0.borrow().as_ref().map(|&(until, _)| until);
        own.or_else(|| Some(account.quota(QuotaKind::ProducerByteRate)?.wait_left_behind()))
    }
}

impl Drop for ToldToWait {
    fn drop(&mut self) {
        if let Some((until, quota)) = self.0.take() {
            quota.leave_wait_behind(until);
        }
    }
}

/// A reader that hangs up if its fetch gets no turn, so that its connection cannot keep its place.
#[derive(Clone, Copy)]
pub struct Reconnecting {
    /// The same on its next connection.
    pub reader: u64,
    /// It also hangs up if it is held for longer, and its turn would then be wasted.
    pub patience: Duration,
}

impl Api {
    fn quotas(self) -> &'static [QuotaKind] {
        use QuotaKind::*;
        match self {
            Api::Produce => &[ProducerByteRate, RequestPercentage],
            Api::Fetch => &[ConsumerByteRate, RequestPercentage],
            Api::CreateTopics | Api::CreatePartitions | Api::DeleteTopics => {
                &[ControllerMutationRate, RequestPercentage]
            }
            // So that a quota which is far too low can be taken back.
            Api::AlterClientQuotas | Api::DescribeClientQuotas => &[],
            _ => &[RequestPercentage],
        }
    }
}

impl Account {
    /// For any request but a produce. It must wait for the result.
    #[inline]
    pub fn throttle(self: &Arc<Self>, thread: usize, api: Api) -> Option<Throttled> {
        self.has_quotas().then(|| self.queue(thread, api, 0, Duration::MAX))?
    }

    /// Likewise, for a produce. It goes ahead once its turn has come, or its `patience` is over.
    #[inline]
    pub fn throttle_produce(
        self: &Arc<Self>,
        thread: usize,
        bytes: usize,
        patience: impl FnOnce() -> Duration,
    ) -> Option<Throttled> {
        self.has_quotas().then(|| self.queue(thread, Api::Produce, bytes, patience()))?
    }

    /// False if the fetch must be answered with no records. It is not held once it `holds_up_another` request.
    pub async fn wait_for_turn_to_fetch(
        &self,
        thread: usize,
        place: &PlaceInLine,
        reconnecting: impl FnOnce() -> Option<Reconnecting>,
        holds_up_another: impl Future<Output = ()>,
    ) -> bool {
        let ticket =
            place.0.take().or_else(|| Some(self.quota(QuotaKind::ConsumerByteRate)?.queue(0.0)));
        let Some(mut ticket) = ticket else { return true };
        let (reconnecting, mut hold) = (reconnecting(), LONGEST_HOLD_OF_A_FETCH);
        if let Some(Reconnecting { reader, patience }) = reconnecting {
            ticket.take_place_of(reader);
            hold = hold.min(patience);
        }
        if ticket.is_due() {
            return true;
        }
        let began = Instant::now();
        // Boxed, or every fetch would carry room for two timers.
        let turn = Box::pin(timeout(hold, ticket.wait_until_due(self)));
        let has_turn =
            matches!(select(turn, pin!(holds_up_another)).await, Either::Left((Ok(()), _)));
        self.count_throttled(thread, began.elapsed());
        match reconnecting {
            _ if has_turn => {}
            Some(it) => ticket.keep_place_for(it.reader),
            None => place.0.set(Some(ticket)),
        }
        has_turn
    }

    fn queue(
        self: &Arc<Self>,
        thread: usize,
        api: Api,
        bytes: usize,
        patience: Duration,
    ) -> Option<Throttled> {
        let account = self.clone();
        let mut tickets = Vec::from_iter(api.quotas().iter().filter_map(|&kind| {
            let amount = match kind {
                QuotaKind::ProducerByteRate => bytes as f64,
                QuotaKind::RequestPercentage => 0.0,
                // The request waits for these by itself, since its answer depends on how the wait ends.
                QuotaKind::ConsumerByteRate | QuotaKind::ControllerMutationRate => return None,
            };
            Some(account.quota(kind)?.queue(amount))
        }));
        if patience.is_zero() || tickets.iter().all(Ticket::is_due) {
            tickets.drain(..).for_each(Ticket::redeem);
        }
        (!tickets.is_empty()).then(|| {
            let began = Instant::now();
            async move {
                let turn = join_all(tickets.iter().map(|it| it.wait_until_due(&account)));
                let _ = timeout(patience, turn).await;
                tickets.into_iter().for_each(Ticket::redeem);
                account.count_throttled(thread, began.elapsed());
            }
            .boxed_local()
        })
    }

    /// The command's place in the line, if it has one. Redeem it unless the command is known to have failed.
    pub fn queue_mutations(&self, catalog: &Catalog, command: &Command) -> Option<Ticket> {
        let quota = self.quota(QuotaKind::ControllerMutationRate)?;
        let count = mutations(catalog, command);
        (count > 0).then(|| quota.queue(count.into()))
    }

    /// For `throttle_time_ms`: how long the client should wait before its next such request. It has just
    /// `produced` so many bytes.
    #[inline]
    pub fn throttle_millis(&self, thread: usize, api: Api, produced: impl Fn() -> usize) -> i32 {
        if !self.has_quotas() {
            return 0;
        }
        let delays = api.quotas().iter().filter_map(|&kind| {
            self.quota(kind).map(|quota| match kind {
                QuotaKind::ProducerByteRate => quota.delay_after(produced() as f64),
                QuotaKind::ConsumerByteRate => quota.delay().min(LONGEST_TOLD_TO_A_CONSUMER),
                _ => quota.delay(),
            })
        });
        let delay = delays.max().unwrap_or_default();
        self.count(
            thread,
            Usage { throttled_responses: u64::from(!delay.is_zero()), ..Usage::default() },
        );
        delay.as_millis() as i32
    }

    #[inline]
    pub fn charge(&self, kind: QuotaKind, amount: impl FnOnce() -> f64) {
        if let Some(quota) = self.quota(kind) {
            quota.charge(amount());
        }
    }

    /// For the time that a thread has worked for it since `began`.
    #[inline]
    pub fn charge_time(&self, began: std::time::Instant) {
        self.charge(QuotaKind::RequestPercentage, || began.elapsed().as_secs_f64() * 100.0);
    }

    pub fn largest_fetch(&self) -> usize {
        let quota = self.quota(QuotaKind::ConsumerByteRate);
        quota.map_or(usize::MAX, |it| ((it.rate() * SHARE_OF_A_FETCH) as usize).max(1))
    }

    fn count_throttled(&self, thread: usize, time: Duration) {
        self.count(thread, Usage { throttled_micros: time.as_micros() as u64, ..Usage::default() });
    }
}

/// How many partitions the command creates or deletes, if it is applied to `catalog`.
fn mutations(catalog: &Catalog, command: &Command) -> u32 {
    let has = |name| catalog.topic(name).map_or(0, |topic| topic.shards.len() as u32);
    match command {
        Command::CreateTopic { name, partitions, validate_only: false, .. }
        | Command::GrowTopic { name, partitions, validate_only: false } => {
            partitions.saturating_sub(has(name))
        }
        Command::DeleteTopic { name } | Command::DeleteTopicOnce { name, .. } => has(name),
        _ => 0,
    }
}
