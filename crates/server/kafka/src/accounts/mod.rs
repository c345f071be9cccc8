//! One account for each client id of each user: what it has used, and whether its user is heavy.
//!
//! Shares go by user, or by client id where nobody logs in. A request only adds to counts and reads flags.
//! [`Accounts::settle`] turns the counts into rates, ten times a second, and sets the flags.
//!
//! Invariant (I5): there are at most [`MOST_ACCOUNTS`], and one more for each user.

mod account;
mod level;
mod usage;

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

pub use account::Name;
pub(crate) use account::{Account, Direction, Standing};
pub use usage::Usage;

/// Client ids that come after so many are counted together.
const MOST_ACCOUNTS: usize = 100_000;
const OTHER_CLIENTS: &str = "(others)";
/// Rates are means over about this long.
const MEMORY: Duration = Duration::from_secs(2);
/// A light user is protected for so long after its last request, and an account is kept as long.
const IDLE_AFTER: Duration = Duration::from_secs(60);

/// One for all the threads of a broker.
#[derive(Clone, Debug, Default)]
pub struct Accounts(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    books: Mutex<Books>,
    threads: AtomicUsize,
}

#[derive(Debug, Default)]
struct Books {
    entries: HashMap<Name, Entry>,
    /// By the name that shares go by, those who are not light both ways.
    heavy: HashMap<String, [Standing; 2]>,
    settled_at: Option<Instant>,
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

    pub fn settle(&self) {
        let (books, now) = (&mut *self.books(), Instant::now());
        let passed = books.settled_at.replace(now).map_or(Self::SETTLE_EVERY, |then| now - then);
        let kept = (-passed.div_duration_f64(MEMORY)).exp();
        books.entries.retain(|_, entry| {
            entry.settle(now, kept, passed);
            now - entry.used_at < IDLE_AFTER || Arc::strong_count(&entry.account) > 1
        });
        books.rank(now);
    }

    /// Each account with what it has used since it was opened, and what it uses in a second.
    pub fn for_each(&self, mut visit: impl FnMut(&Name, Usage<u64>, Usage<f64>)) {
        self.books().entries.iter().for_each(|(name, it)| visit(name, it.total, it.rate));
    }

    pub(crate) fn open(&self, mut name: Name) -> Arc<Account> {
        let Books { entries, heavy, .. } = &mut *self.books();
        if entries.len() >= MOST_ACCOUNTS && !entries.contains_key(&name) {
            name.client_id = OTHER_CLIENTS.into();
        }
        let entry = entries.entry(name).or_insert_with_key(|name| {
            let account = Arc::new(Account::new(name.clone()));
            account.set_standing(heavy.get(name.sharer()).copied().unwrap_or_default());
            let (total, rate, active_at) = Default::default();
            Entry { account, total, rate, active_at, used_at: Instant::now() }
        });
        entry.account.clone()
    }

    /// For a thread to count under.
    pub(crate) fn next_thread(&self) -> usize {
        self.0.threads.fetch_add(1, Relaxed)
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.books.lock().expect("nothing panics while it is locked")
    }
}

impl Entry {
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

impl Books {
    fn rank(&mut self, now: Instant) {
        let mut heavy = HashMap::<String, [Standing; 2]>::new();
        for direction in [Direction::Writing, Direction::Reading] {
            let mut rates = HashMap::<&str, f64>::new();
            for (name, entry) in &self.entries {
                if entry.active_at[direction as usize].is_some_and(|at| now - at < IDLE_AFTER) {
                    *rates.entry(name.sharer()).or_default() += entry.rate.weight(direction);
                }
            }
            let level = level::of(rates.values().copied());
            let has_light = rates.values().any(|&rate| rate <= level);
            for (name, _) in rates.into_iter().filter(|&(_, rate)| rate > level) {
                heavy.entry(name.into()).or_default()[direction as usize] =
                    if has_light { Standing::HeavyBesideLight } else { Standing::Heavy };
            }
        }
        if heavy != self.heavy {
            for (name, entry) in &self.entries {
                entry.account.set_standing(heavy.get(name.sharer()).copied().unwrap_or_default());
            }
            self.heavy = heavy;
        }
    }
}
