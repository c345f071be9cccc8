//! One account for each client id of each user: what it has used, whether its user is heavy, and its quotas.
//!
//! Shares go by user, or by client id where nobody logs in. A request only adds to counts and reads flags.
//! [`Accounts::settle`] turns the counts into rates, ten times a second, and sets the flags.
//!
//! Invariant: a client thread never waits for work that grows with the number of accounts.

mod account;
mod directory;
mod level;
mod quota;
mod throttle;
mod usage;

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;
use weir_catalog::{ClientQuotas, QuotaKey, QuotaKind};

pub use account::Name;
pub(crate) use account::{Account, Direction};
use directory::{Directory, HeavyUsers};
pub(crate) use quota::Ticket;
pub(crate) use throttle::{
    LONGEST_HOLD_OF_A_FETCH, PlaceInLine, Reconnecting, Throttled, ToldToWait,
};
pub use usage::Usage;

/// In one report. The rest go in a later one, as they come to be the furthest behind.
const MOST_REPORTED: usize = 2000;
const MOST_OWED: usize = 100_000;
/// Beyond so many, an account is closed with its last connection. So clients that make up ids fill nothing.
const MOST_KEPT_IDLE: usize = 10_000;
/// Rates are means over about this long.
const MEMORY: Duration = Duration::from_secs(2);
/// A light user is protected for so long after its last request, and an account is kept as long.
const IDLE_AFTER: Duration = Duration::from_secs(60);

/// In weight a second. Light users who together have no more than this fit on one thread with room to spare.
const FITS_ON_A_THREAD: f64 = 5e6;

/// One for all the threads of a broker.
#[derive(Clone, Debug, Default)]
pub struct Accounts(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Never locked for more than one account.
    directory: Mutex<Directory>,
    /// No client thread locks it.
    books: Mutex<Books>,
    threads: AtomicUsize,
    /// By direction: the light fit on one thread, and all users together do not.
    light_go_apart: [AtomicBool; 2],
}

#[derive(Debug, Default)]
struct Books {
    entries: Vec<Entry>,
    settled_at: Option<Instant>,
    /// Quotas that are in debt by other brokers' reports, or by closed accounts. Their clients may come here next.
    owed: HashMap<QuotaKey, Arc<quota::Quota>>,
    /// What each user's closed accounts had used, so that its totals never fall.
    closed: HashMap<String, Usage<u64>>,
}

#[derive(Debug)]
struct Entry {
    account: Arc<Account>,
    total: Usage<u64>,
    rate: Usage<f64>,
    /// When it last wrote, and last read.
    active_at: [Option<Instant>; 2],
    used_at: Instant,
}

impl Accounts {
    pub const SETTLE_EVERY: Duration = Duration::from_millis(100);

    /// Also applies the catalog's `limits`. Returns what has been charged to quotas here since the last
    /// call, which the other brokers must [`hear`](Self::hear).
    pub fn settle(&self, limits: &Arc<ClientQuotas>) -> Vec<(QuotaKey, f64)> {
        let (Books { entries, settled_at, owed, closed }, now) =
            (&mut *lock(&self.0.books), Instant::now());
        let earlier_limits = std::mem::replace(&mut self.directory().limits, limits.clone());
        self.enter_the_new(entries, now);
        if !Arc::ptr_eq(&earlier_limits, limits) {
            entries.iter().for_each(|entry| self.directory().apply_limits(&entry.account));
        }
        owed.retain(|key, quota| {
            !quota.delay().is_zero() && self.directory().reported_quota(key).is_some()
        });
        let passed = settled_at.replace(now).map_or(Self::SETTLE_EVERY, |then| now - then);
        let kept = (-passed.div_duration_f64(MEMORY)).exp();
        let is_crowded = entries.len() > MOST_KEPT_IDLE;
        entries.retain_mut(|entry| {
            entry.settle(now, kept, passed);
            let is_idle = (is_crowded || now - entry.used_at >= IDLE_AFTER)
                && Arc::strong_count(&entry.account) == 2;
            let is_closed = is_idle && self.directory().close(&entry.account);
            if let Some(user) = entry.account.name.user.as_ref().filter(|_| is_closed) {
                let total = closed.entry(user.clone()).or_default();
                *total = total.zip(entry.total, |a, b| a + b);
            }
            if is_closed {
                for quota in entry.quotas().filter(|it| !it.delay().is_zero()) {
                    keep_owed(owed, quota);
                }
            }
            !is_closed
        });
        let (heavy, light_go_apart) = heavy_users(entries);
        for (flag, go_apart) in self.0.light_go_apart.iter().zip(light_go_apart) {
            flag.store(go_apart, Relaxed);
        }
        let heavy = Arc::new(heavy);
        let earlier = std::mem::replace(&mut self.directory().heavy, heavy.clone());
        if earlier != heavy {
            self.enter_the_new(entries, now);
            entries.iter().for_each(|entry| entry.account.set_standing(&heavy));
        }
        take_report(entries.iter().flat_map(Entry::quotas).chain(owed.values().cloned()))
    }

    pub fn hear(&self, report: &[(QuotaKey, f64)]) {
        let owed = &mut lock(&self.0.books).owed;
        for (key, amount) in report {
            let Some(quota) = self.directory().reported_quota(key) else { continue };
            quota.charge_for_a_peer(*amount);
            keep_owed(owed, quota);
        }
    }

    /// Each account with what it has used since it was opened, and what it uses in a second.
    pub fn for_each(&self, mut visit: impl FnMut(&Name, Usage<u64>, Usage<f64>)) {
        lock(&self.0.books)
            .entries
            .iter()
            .for_each(|it| visit(&it.account.name, it.total, it.rate));
    }

    /// What a user's accounts had used that are now closed.
    pub fn closed_total(&self, user: &str) -> Usage<u64> {
        lock(&self.0.books).closed.get(user).copied().unwrap_or_default()
    }

    pub(crate) fn open(&self, name: Name) -> Arc<Account> {
        self.directory().open(name)
    }

    /// Whether this account is better served by a thread that has no heavy user.
    #[inline]
    pub(crate) fn goes_apart(&self, account: &Account, direction: Direction) -> bool {
        self.0.light_go_apart[direction as usize].load(Relaxed) && !account.is_heavy(direction)
    }

    /// For a thread to count under.
    pub(crate) fn next_thread(&self) -> usize {
        self.0.threads.fetch_add(1, Relaxed)
    }

    fn enter_the_new(&self, entries: &mut Vec<Entry>, now: Instant) {
        let opened = std::mem::take(&mut self.directory().opened);
        entries.extend(opened.into_iter().map(|account| {
            let (total, rate, active_at) = Default::default();
            Entry { account, total, rate, active_at, used_at: now }
        }));
    }

    fn directory(&self) -> MutexGuard<'_, Directory> {
        lock(&self.0.directory)
    }
}

impl Entry {
    fn quotas(&self) -> impl Iterator<Item = Arc<quota::Quota>> {
        QuotaKind::ALL.into_iter().filter_map(|kind| self.account.quota(kind))
    }

    fn settle(&mut self, now: Instant, kept: f64, passed: Duration) {
        let more = self.account.take_counts();
        let scale = (1.0 - kept) / passed.as_secs_f64().max(1e-6);
        self.rate = self.rate.zip(more, |rate, more| rate * kept + more as f64 * scale);
        self.total = self.total.zip(more, |total, more| total + more);
        for (at, count) in self.active_at.iter_mut().zip([more.batches, more.fetches]) {
            *at = if count > 0 { Some(now) } else { at.filter(|&at| now - at < IDLE_AFTER) };
        }
        if more.requests > 0 {
            self.used_at = now;
        }
    }
}

fn keep_owed(owed: &mut HashMap<QuotaKey, Arc<quota::Quota>>, quota: Arc<quota::Quota>) {
    if owed.len() < MOST_OWED {
        owed.insert(quota.key().clone(), quota);
    }
}

/// A quota that accounts share may be among `quotas` many times.
fn take_report(quotas: impl Iterator<Item = Arc<quota::Quota>>) -> Vec<(QuotaKey, f64)> {
    let mut seen = HashSet::new();
    let due = quotas.filter_map(|it| Some((it.unreported()?, it)));
    let mut due = Vec::from_iter(due.filter(|(_, it)| seen.insert(Arc::as_ptr(it))));
    due.sort_by(|a, b| b.0.total_cmp(&a.0));
    due.iter().take(MOST_REPORTED).map(|(_, it)| it.take_report()).collect()
}

/// Also returns `light_go_apart`.
fn heavy_users(entries: &[Entry]) -> (HeavyUsers, [bool; 2]) {
    let (mut heavy, mut light_go_apart) = (HeavyUsers::new(), [false; 2]);
    for direction in [Direction::Writing, Direction::Reading] {
        let mut rates = HashMap::<_, f64>::new();
        for entry in entries.iter().filter(|it| it.active_at[direction as usize].is_some()) {
            *rates.entry(entry.account.name.sharer()).or_default() += entry.rate.weight(direction);
        }
        let level = level::of(rates.values().copied());
        let light: f64 = rates.values().filter(|&&rate| rate <= level).sum();
        light_go_apart[direction as usize] = rates.values().any(|&rate| rate <= level)
            && (light..rates.values().sum()).contains(&FITS_ON_A_THREAD);
        for (name, _) in rates.into_iter().filter(|&(_, rate)| rate > level) {
            heavy.entry(name.into()).or_default()[direction as usize] = true;
        }
    }
    (heavy, light_go_apart)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it is locked")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn light_users_go_apart_only_beside_a_heavy_one_and_while_they_fit_on_a_thread() {
        for (heavy_mb, light_mb, goes_apart) in
            [(0, 0, false), (2, 0, false), (500, 1, true), (500, 20, false)]
        {
            let (accounts, limits) = (Accounts::default(), Arc::default());
            let users = ["a", "b"].map(|id| {
                accounts.open(Name { user: None, client_id: id.into(), is_anonymous: false })
            });
            for _ in 0..5 {
                for (user, mb) in users.iter().zip([heavy_mb, light_mb]) {
                    user.count(0, Usage { bytes_in: mb << 20, batches: 1, ..Usage::default() });
                }
                tokio::time::advance(Duration::from_secs(1)).await;
                accounts.settle(&limits);
            }
            assert_eq!(accounts.goes_apart(&users[1], Direction::Writing), goes_apart);
            assert!(!accounts.goes_apart(&users[1], Direction::Reading));
            assert!(!accounts.goes_apart(&users[0], Direction::Writing));
        }
    }
}
