//! One of Kafka's quotas, as one broker counts it for the whole cluster.
//!
//! Every broker pays the quota out at its full rate, and charges it both with what its own clients use
//! and with what the other brokers report. So all see about the same debt, and the cluster's rate is the
//! quota's wherever the leaders are. A request waits until all that was charged before it is paid.
//!
//! A produce that has run out of patience goes ahead on credit, and its client is told to wait afterwards
//! (KIP-219). The credit has a limit, which holds the clients that do not wait.
//!
//! Invariant: a request that leaves the line, because it is given up or refused, costs nothing.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_catalog::{QuotaKey, QuotaKind};

use super::Account;

/// What goes unused may be made up for over this long, which covers the delay of the reports.
const MADE_UP_FOR: Duration = Duration::from_millis(500);
/// The most that produces may be ahead of the rate.
pub(super) const MOST_OWED: Duration = Duration::from_secs(30);
/// The most that `request_percentage` is in debt, as in Kafka. It holds heartbeats too, and goes by the clock,
/// so a pause of the broker counts as work.
const MOST_TIME_OWED: Duration = Duration::from_secs(1);
/// Less than this much of a second's rate is not yet worth a report, so small users cost the peers little.
const WORTH_REPORTING: f64 = 0.02;
/// A request that waits looks this often whether its quota has been raised.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// As many milliseconds as a response can name.
const LONGEST_TOLD: Duration = Duration::from_millis(i32::MAX as u64);

#[derive(Debug)]
pub struct Quota {
    key: QuotaKey,
    balance: Mutex<Balance>,
}

/// Amounts are in bytes, partitions, or hundredths of a thread's second.
#[derive(Debug)]
struct Balance {
    rate: f64,
    charged: f64,
    paid: f64,
    paid_at: Instant,
    unreported: f64,
}

/// A request's place in the line.
pub struct Ticket {
    quota: Arc<Quota>,
    ahead: f64,
    /// What is taken back if the request leaves the line. The other brokers have not been told of it.
    amount: f64,
}

/// The quotas of one account, by kind.
pub type Quotas = [Option<Arc<Quota>>; QuotaKind::ALL.len()];

impl Quota {
    pub(super) fn new(key: QuotaKey, rate: f64) -> Self {
        let paid_at = Instant::now();
        let balance = Balance { rate, charged: 0.0, paid: 0.0, paid_at, unreported: 0.0 };
        Self { key, balance: balance.into() }
    }

    pub(super) fn key(&self) -> &QuotaKey {
        &self.key
    }

    pub fn rate(&self) -> f64 {
        self.balance().rate
    }

    /// A debt takes no longer to pay at a lower rate. It may be half a minute of the old one.
    pub(super) fn set_rate(&self, rate: f64) {
        let it = &mut *self.balance();
        it.paid += (it.charged - it.paid).max(0.0) * (1.0 - rate / it.rate).max(0.0);
        it.rate = rate;
    }

    /// Charges for what is about to be used.
    pub fn queue(self: Arc<Self>, amount: f64) -> Ticket {
        let mut balance = self.balance();
        let ahead = balance.charged;
        balance.charged += amount;
        drop(balance);
        Ticket { quota: self, ahead, amount }
    }

    /// For what has been used.
    pub fn charge(&self, amount: f64) {
        let balance = &mut *self.balance();
        balance.unreported += balance.charge(self.key.kind, amount);
    }

    pub(super) fn charge_for_a_peer(&self, amount: f64) {
        self.balance().charge(self.key.kind, amount);
    }

    /// For how many seconds of its rate a report is due, if one is.
    pub(super) fn unreported(&self) -> Option<f64> {
        let balance = self.balance();
        Some(balance.unreported / balance.rate).filter(|&it| it > WORTH_REPORTING)
    }

    pub(super) fn take_report(&self) -> (QuotaKey, f64) {
        (self.key.clone(), std::mem::take(&mut self.balance().unreported))
    }

    /// How long a request would wait if it came now.
    pub fn delay(&self) -> Duration {
        let balance = self.balance();
        balance.time_to_pay(balance.charged)
    }

    fn balance(&self) -> MutexGuard<'_, Balance> {
        let (mut it, now) =
            (self.balance.lock().expect("nothing panics while it is locked"), Instant::now());
        let passed = now - std::mem::replace(&mut it.paid_at, now);
        let most = it.charged + it.rate * MADE_UP_FOR.as_secs_f64();
        it.paid = (it.paid + it.rate * passed.as_secs_f64()).min(most);
        it
    }
}

impl Balance {
    /// Returns how much of it counts.
    fn charge(&mut self, kind: QuotaKind, mut amount: f64) -> f64 {
        if kind == QuotaKind::RequestPercentage {
            let most = self.paid + self.rate * MOST_TIME_OWED.as_secs_f64();
            amount = amount.min(most - self.charged);
        }
        self.charged += amount;
        amount.max(0.0)
    }

    fn time_to_pay(&self, amount: f64) -> Duration {
        Duration::from_secs_f64(
            ((amount - self.paid) / self.rate).clamp(0.0, LONGEST_TOLD.as_secs_f64()),
        )
    }
}

impl Ticket {
    /// Whether all that came before it is paid.
    pub fn is_due(&self) -> bool {
        self.owed().is_zero()
    }

    pub async fn wait_until_due(&self, holder: &Account) {
        self.wait_until_owed(holder, Duration::ZERO).await
    }

    pub async fn wait_for_credit(&self, holder: &Account) {
        self.wait_until_owed(holder, MOST_OWED).await
    }

    /// Or until the quota is its holder's no more.
    async fn wait_until_owed(&self, holder: &Account, most: Duration) {
        while holder.quota(self.quota.key.kind).is_some_and(|it| Arc::ptr_eq(&it, &self.quota)) {
            match self.owed().saturating_sub(most) {
                Duration::ZERO => return,
                time => sleep(time.min(LOOK_EVERY)).await,
            }
        }
    }

    /// The request goes ahead, so its charge stands.
    pub fn redeem(mut self) {
        self.quota.balance().unreported += std::mem::take(&mut self.amount);
    }

    fn owed(&self) -> Duration {
        let balance = self.quota.balance();
        // Some of those ahead may have left.
        balance.time_to_pay(self.ahead.min(balance.charged - self.amount))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if self.amount > 0.0 {
            self.quota.balance().charged -= self.amount;
        }
    }
}
