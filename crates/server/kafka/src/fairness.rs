//! Shares out slow work among users, so that one with many connections cannot starve the others.
//!
//! Each kind of work has one queue, first come, first served. A user may have only so much in it.
//! Where nobody logs in, an address stands for a user.
//!
//! Invariant: what is kept grows with the users who have work, not with all who ever had.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each may hold a batch of 64 MiB, and as much again in its decoder.
const INFLATING_AT_ONCE: usize = 2;
/// The turns of a question whose answer may have thousands of rows.
pub(crate) const LARGE_READ: usize = 128;
/// Copies of sealed records may take one part in this many of `cold.memory`.
pub const COLD_COPIES_PART: usize = 16;
/// Of that part, so much is left for what the allocator keeps of freed copies, in each client thread.
const FREED_COPIES: usize = 6 << 20;

/// One for all the threads of a broker.
#[derive(Debug)]
pub struct Fairness {
    /// `None` for the caller's own runtime.
    inflaters: Option<Handle>,
    inflating: Arc<Semaphore>,
    inflating_for: PerUser<1>,
    matching: Arc<Semaphore>,
    pub(crate) matching_for: PerUser<1>,
    /// A search by time holds unsealed batches until they have been opened.
    pub(crate) unsealed_searches: PerUser<4>,
    /// A search that waits takes little memory, and those that wait together share their downloads.
    pub(crate) cold_searches: PerUser<8192>,
    /// At the thread for admin requests.
    pub(crate) answering: PerUser<1>,
    pub(crate) large_requests: PerUser<1>,
    /// Of one kind of request. So one user's long lists take little of any thread's budget.
    pub(crate) decoded: PerUser<{ 32 << 20 }>,
    pub(crate) unsent_bytes: PerUser<{ 64 << 20 }>,
    /// On their way to the catalog. Every broker's node applies them, between produces.
    pub(crate) commands: PerUser<32>,
    /// The node checks each offset against its partition's end as soon as it arrives.
    pub(crate) commit_bytes: PerUser<{ 128 << 10 }>,
    pub(crate) group_answers: PerUser<{ 64 << 20 }>,
    /// Questions about transactions and producers. A shard builds all their answers in one step.
    pub(crate) transaction_reads: PerUser<{ 2 * LARGE_READ }>,
    /// Of fetches that wait for `fetch.min.bytes`. One that finds no room is answered at once.
    pub(crate) waiting_records: PerUser<{ 64 << 20 }>,
    /// The sealed bytes among those, of all users' fetches that only wait to be filled.
    cold_copies: Arc<Semaphore>,
}

impl Fairness {
    /// Large batches are opened, and patterns matched, on the blocking threads of `inflaters`.
    pub fn new(inflaters: Option<Handle>, cold_memory: usize) -> Arc<Self> {
        let part = cold_memory / COLD_COPIES_PART;
        Arc::new(Self {
            inflaters,
            inflating: Arc::new(Semaphore::new(INFLATING_AT_ONCE)),
            inflating_for: PerUser::default(),
            matching: Arc::new(Semaphore::new(1)),
            matching_for: PerUser::default(),
            unsealed_searches: PerUser::default(),
            cold_searches: PerUser::default(),
            answering: PerUser::default(),
            large_requests: PerUser::default(),
            decoded: PerUser::default(),
            unsent_bytes: PerUser::default(),
            commands: PerUser::default(),
            commit_bytes: PerUser::default(),
            group_answers: PerUser::default(),
            transaction_reads: PerUser::default(),
            waiting_records: PerUser::default(),
            cold_copies: Arc::new(Semaphore::new(part.saturating_sub(FREED_COPIES).max(part / 8))),
        })
    }

    /// Adds to `held` until it covers copies of so many sealed `bytes`. False if there is no room.
    pub(crate) fn try_hold_cold_copies(
        &self,
        held: &mut Option<OwnedSemaphorePermit>,
        bytes: usize,
    ) -> bool {
        try_hold(self.cold_copies.clone(), held, bytes)
    }

    /// Runs `work`, which opens a batch, on another thread. Until then, dropping this withdraws it.
    pub(crate) async fn inflate<T: Send + 'static>(
        &self,
        user: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turns = (self.inflating_for.turn(user).await, acquire(self.inflating.clone()).await);
        self.run_aside(turns, work).await
    }

    /// Likewise for `work` that matches a pattern against the topics' names.
    pub(crate) async fn match_pattern<T: Send + 'static>(
        &self,
        users_turn: OwnedSemaphorePermit,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run_aside((users_turn, acquire(self.matching.clone()).await), work).await
    }

    async fn run_aside<T: Send + 'static>(
        &self,
        turns: (OwnedSemaphorePermit, OwnedSemaphorePermit),
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let inflaters = self.inflaters.clone().unwrap_or_else(Handle::current);
        let done = inflaters.spawn_blocking(move || {
            // Held here, or a client that hangs up would start the next beside it.
            let _turns = turns;
            work()
        });
        done.await.expect("no input makes a decoder or a matcher panic")
    }
}

#[derive(Debug, Default)]
pub(crate) struct PerUser<const AT_ONCE: usize>(Mutex<HashMap<String, Weak<Semaphore>>>);

impl<const AT_ONCE: usize> PerUser<AT_ONCE> {
    pub async fn turn(&self, user: &str) -> OwnedSemaphorePermit {
        acquire(self.semaphore(user)).await
    }

    /// As many as `count`, or all that a user has.
    pub async fn turns(&self, user: &str, count: usize) -> OwnedSemaphorePermit {
        let turns = self.semaphore(user).acquire_many_owned(count.min(AT_ONCE) as u32);
        turns.await.expect("it is never closed")
    }

    /// Adds to `held` until it has `count` turns, or all that a user has. False if that means waiting.
    pub fn try_hold(
        &self,
        user: &str,
        held: &mut Option<OwnedSemaphorePermit>,
        count: usize,
    ) -> bool {
        try_hold(self.semaphore(user), held, count.min(AT_ONCE))
    }

    fn semaphore(&self, user: &str) -> Arc<Semaphore> {
        let mut users = self.0.lock().expect("nothing panics while it is locked");
        if let Some(in_use) = users.get(user).and_then(Weak::upgrade) {
            return in_use;
        }
        if users.len() == users.capacity() {
            users.retain(|_, turns| turns.strong_count() > 0);
        }
        let turns = Arc::new(Semaphore::new(AT_ONCE));
        users.insert(user.to_owned(), Arc::downgrade(&turns));
        turns
    }
}

fn try_hold(turns: Arc<Semaphore>, held: &mut Option<OwnedSemaphorePermit>, count: usize) -> bool {
    let lacking = count.saturating_sub(held.as_ref().map_or(0, |held| held.num_permits()));
    let Ok(mut turns) = turns.try_acquire_many_owned(lacking as u32) else { return false };
    held.take().into_iter().for_each(|earlier| turns.merge(earlier));
    *held = Some(turns);
    true
}

async fn acquire(turns: Arc<Semaphore>) -> OwnedSemaphorePermit {
    turns.acquire_owned().await.expect("it is never closed")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_user_waits_only_for_itself_and_is_forgotten_when_idle() {
        let turns = PerUser::<1>::default();
        let held = turns.turn("van").now_or_never().unwrap();
        for other in 0..1000 {
            assert!(turns.turn(&other.to_string()).now_or_never().is_some());
            assert!(turns.turn("van").now_or_never().is_none());
        }
        assert!(turns.0.lock().unwrap().len() < 10);
        drop(held);
        assert!(turns.turn("van").now_or_never().is_some());
    }
}
