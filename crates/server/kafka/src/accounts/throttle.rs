//! Holds requests to their account's quotas, and says what to tell their clients.
//!
//! Invariant: an account without quotas pays one load for all of this.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use tokio::time::{Instant, timeout};
use weir_catalog::{Catalog, Command, QuotaKind};

use super::quota::{MOST_OWED, Ticket};
use super::{Account, Usage};
use crate::api::Api;

/// A response to a fetch takes at most this much of a second's quota, so that its client waits little.
const SHARE_OF_A_FETCH: f64 = 0.1;

/// A produce then goes ahead on credit. If its client gave up on it, that would send it again.
const PATIENCE_OF_A_PRODUCE: Duration = Duration::from_secs(2);
/// So many of an idempotent producer's requests may wait one after another, within one timeout.
const PRODUCES_IN_FLIGHT: u32 = 5;

/// A produce that gets no credit is refused after this long, or after half of its timeout if that is sooner.
const LONGEST_HOLD: Duration = Duration::from_secs(15);

/// True once the request may go ahead, and false if its time is up.
pub type Throttled = LocalBoxFuture<'static, bool>;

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
        self.has_quotas().then(|| self.queue(thread, api, 0, Duration::MAX, Duration::MAX))?
    }

    /// Likewise, for a produce that has `waited` already. Its client waits for `timeout`, unless it wants no
    /// answer. It costs nothing unless it goes ahead.
    #[inline]
    pub fn throttle_produce(
        self: &Arc<Self>,
        thread: usize,
        bytes: usize,
        timeout: Option<Duration>,
        waited: impl FnOnce() -> Duration,
    ) -> Option<Throttled> {
        if !self.has_quotas() {
            return None;
        }
        let share = timeout.map_or(Duration::MAX, |it| it / (PRODUCES_IN_FLIGHT + 1));
        let patience = share.min(PATIENCE_OF_A_PRODUCE);
        let left = timeout.map(|it| (it / 2).min(LONGEST_HOLD).saturating_sub(waited()));
        self.queue(thread, Api::Produce, bytes, patience, left.unwrap_or(Duration::MAX))
    }

    fn queue(
        self: &Arc<Self>,
        thread: usize,
        api: Api,
        bytes: usize,
        patience: Duration,
        time_left: Duration,
    ) -> Option<Throttled> {
        let account = self.clone();
        let mut tickets = Vec::from_iter(api.quotas().iter().filter_map(|&kind| {
            let amount = match kind {
                QuotaKind::ProducerByteRate => bytes as f64,
                QuotaKind::ConsumerByteRate | QuotaKind::RequestPercentage => 0.0,
                // Each of the request's changes waits by itself.
                QuotaKind::ControllerMutationRate => return None,
            };
            Some(account.quota(kind)?.queue(amount))
        }));
        if tickets.iter().all(Ticket::is_due) {
            tickets.drain(..).for_each(Ticket::redeem);
        }
        (!tickets.is_empty()).then(|| {
            let began = Instant::now();
            async move {
                let credit = join_all(tickets.iter().map(|it| it.wait_for_credit(&account)));
                let may_go = timeout(time_left, credit).await.is_ok();
                if may_go {
                    let turn = join_all(tickets.iter().map(|it| it.wait_until_due(&account)));
                    let _ = timeout(patience.saturating_sub(began.elapsed()), turn).await;
                    tickets.into_iter().for_each(Ticket::redeem);
                }
                account.count_throttled(thread, began.elapsed());
                may_go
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

    /// For `throttle_time_ms`: how long the client should wait before its next such request.
    #[inline]
    pub fn throttle_millis(&self, thread: usize, api: Api) -> i32 {
        if !self.has_quotas() {
            return 0;
        }
        let delays = api.quotas().iter().filter_map(|&kind| {
            let owed = self.quota(kind)?.delay();
            // No longer than it would be held, or a client that obeys would pay for the others' credit.
            let on_credit = owed.saturating_sub(MOST_OWED).max(PATIENCE_OF_A_PRODUCE);
            Some(if kind == QuotaKind::ProducerByteRate { owed.min(on_credit) } else { owed })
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
