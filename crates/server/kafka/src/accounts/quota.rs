//! One of Kafka's quotas, as one broker counts it for the whole cluster.
//!
//! Every broker pays the quota out at its full rate, and charges it both with what its own clients use
//! and with what the other brokers report. So all see about the same debt, and the cluster's rate is the
//! quota's wherever the leaders are. A request waits until all that was charged before it is paid.
//!
//! A produce goes ahead unpaid rather than be given up by its client: see `throttle`.
//!
//! Invariant: a request that leaves the line, because it is given up or refused, costs nothing.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_catalog::{QuotaKey, QuotaKind};

use super::Account;

/// What goes unused may be made up for over this long, which covers the delay of the reports.
const MADE_UP_FOR: Duration = Duration::from_millis(500);
/// What is produced beyond so much debt is not charged. Otherwise a flood would be paid for long after its end.
const MOST_OWED: Duration = Duration::from_secs(30);
/// A producer is never slowed below so small a part of an even share among those who wait here, so a light one
/// does not wait for heavy ones. All who pass that way together get no more than this part of the rate.
const LEAST_SHARE: f64 = 1.0 / 32.0;
/// So many always count as waiting, since others wait at other brokers, or where they were told to.
const FEWEST_WAITING: u32 = 16;
/// The most that `request_percentage` is in debt, as in Kafka. It holds heartbeats too, and goes by the clock,
/// so a pause of the broker counts as work.
const MOST_TIME_OWED: Duration = Duration::from_secs(1);
/// Less than this much of a second's rate is not yet worth a report, so small users cost the peers little.
const WORTH_REPORTING: f64 = 0.02;
/// A request that waits looks this often whether its quota has been raised.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A longer debt is told in parts.
const LONGEST_TOLD: Duration = Duration::from_secs(60);
/// For readers that are between two connections. Those who are furthest ahead keep theirs.
const MOST_PLACES_KEPT: usize = 255;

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
    /// The tickets that have an amount, and how much of `charged` is theirs.
    waiting: u32,
    waiting_amount: f64,
    /// Each reader, and what is ahead of it, in the order of the line.
    kept_places: Vec<(u64, f64)>,
    /// The latest time until which a producer that has hung up was told to wait.
    wait_left_behind: Instant,
}

/// A request's place in the line.
pub struct Ticket {
    quota: Arc<Quota>,
    ahead: f64,
    queued_at: Instant,
    /// What is taken back if the request leaves the line. The other brokers have not been told of it.
    amount: f64,
}

/// The quotas of one account, by kind.
pub type Quotas = [Option<Arc<Quota>>; QuotaKind::ALL.len()];

impl Quota {
    pub(super) fn new(key: QuotaKey, rate: f64) -> Self {
        let paid_at = Instant::now();
        let balance = Balance {
            rate,
            charged: 0.0,
            paid: 0.0,
            paid_at,
            unreported: 0.0,
            waiting: 0,
            waiting_amount: 0.0,
            kept_places: Vec::new(),
            wait_left_behind: paid_at,
        };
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
        let (ahead, queued_at) = (balance.charged, balance.paid_at);
        balance.charged += amount;
        balance.waiting += u32::from(amount > 0.0);
        balance.waiting_amount += amount;
        drop(balance);
        Ticket { quota: self, ahead, queued_at, amount }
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

    /// How long a client should wait after it has produced `amount`.
    pub fn delay_after(&self, amount: f64) -> Duration {
        let it = self.balance();
        let most = it.longest_wait_for(amount).min(MOST_OWED).max(it.time_for(amount));
        it.time_to_pay(it.charged).min(most)
    }

    pub(super) fn leave_wait_behind(&self, until: Instant) {
        let left_behind = &mut self.balance().wait_left_behind;
        *left_behind = until.max(*left_behind);
    }

    pub(super) fn wait_left_behind(&self) -> Instant {
        self.balance().wait_left_behind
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
        self.time_for(amount - self.paid)
    }

    fn longest_wait_for(&self, amount: f64) -> Duration {
        self.time_for(amount * f64::from(self.waiting.max(FEWEST_WAITING)) / LEAST_SHARE)
    }

    fn time_for(&self, amount: f64) -> Duration {
        Duration::from_secs_f64((amount / self.rate).clamp(0.0, LONGEST_TOLD.as_secs_f64()))
    }

    /// Takes a ticket's `amount` out of the line.
    fn leave(&mut self, amount: f64, is_charged: bool) {
        self.waiting -= u32::from(amount > 0.0);
        self.waiting_amount -= amount;
        match is_charged {
            true => self.unreported += amount,
            false => self.charged -= amount,
        }
    }
}

impl Ticket {
    /// Whether all that came before it is paid, or it is a produce that has waited long enough for its size.
    pub fn is_due(&self) -> bool {
        self.time_left().is_zero()
    }

    /// Or until the quota is its holder's no more.
    pub async fn wait_until_due(&self, holder: &Account) {
        while holder.quota(self.quota.key.kind).is_some_and(|it| Arc::ptr_eq(&it, &self.quota)) {
            match self.time_left() {
                Duration::ZERO => return,
                time => sleep(time.min(LOOK_EVERY)).await,
            }
        }
    }

    /// The request goes ahead, whether it is due or not.
    pub fn redeem(mut self) {
        let mut it = self.quota.balance();
        let is_forgiven =
            self.is_for_a_produce() && it.time_to_pay(it.charged - it.waiting_amount) > MOST_OWED;
        it.leave(std::mem::take(&mut self.amount), !is_forgiven);
    }

    /// For a fetch that got no turn, and will be repeated on another connection.
    pub fn keep_place_for(self, reader: u64) {
        let Balance { kept_places: places, paid, .. } = &mut *self.quota.balance();
        if places.len() == MOST_PLACES_KEPT {
            // Those whose turn has come may never be back.
            places.retain(|&(_, ahead)| ahead > *paid);
        }
        places.insert(places.partition_point(|it| it.1 <= self.ahead), (reader, self.ahead));
        places.truncate(MOST_PLACES_KEPT);
    }

    pub fn take_place_of(&mut self, reader: u64) {
        let places = &mut self.quota.balance().kept_places;
        if let Some(at) = places.iter().position(|it| it.0 == reader) {
            self.ahead = places.remove(at).1;
        }
    }

    fn is_for_a_produce(&self) -> bool {
        self.quota.key.kind == QuotaKind::ProducerByteRate
    }

    fn time_left(&self) -> Duration {
        let balance = self.quota.balance();
        // Some of those ahead may have left.
        let owed = balance.time_to_pay(self.ahead.min(balance.charged - self.amount));
        if !self.is_for_a_produce() {
            return owed;
        }
        let waited = balance.paid_at - self.queued_at;
        owed.min(balance.longest_wait_for(self.amount).saturating_sub(waited))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if self.amount > 0.0 {
            self.quota.balance().leave(self.amount, false);
        }
    }
}
