//! A limit on connections, at which a newcomer takes the place of the one that has been idle longest.
//!
//! Stock clients open several connections for each that they use. If newcomers were turned away, the
//! idle ones would keep out those with records to send. But a user who has over half of the connections
//! gives up its own first. Otherwise it could keep them all busy, and so put everybody else out.
//!
//! Invariant: a connection's own thread takes no lock here. It only notes when it last heard anything.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;
use weir_access::Principal;
use weir_kafka::{Closed, ConnectionId};

use crate::last_heard::{LastHeard, uptime};
use crate::security::Certified;

pub(crate) struct ConnectionSlots {
    pub limit: usize,
    /// Among so many, nobody is put out who has been idle for less. The newcomer waits instead.
    grace: fn(usize) -> Duration,
    /// A quarter of them have this much grace at least, so that some get through however many come.
    shelter: Duration,
    /// Each of those holds a reference to this, and that counts them.
    sheltered: Arc<()>,
    free: Arc<Semaphore>,
    occupants: Mutex<Occupants>,
    evictions: AtomicU64,
}

#[derive(Default)]
struct Occupants {
    /// By when each was last heard, as far as anybody has looked. Some have ended.
    by_idleness: BTreeMap<(Duration, ConnectionId), Occupant>,
    users: HashMap<String, Weak<User>>,
    /// The last to have had over half of the slots in use.
    largest_user: Weak<User>,
}

/// Each of a user's slots holds a reference to it, and that counts them.
struct User;

struct Occupant {
    user: Weak<User>,
    last_heard: LastHeard,
    login: Option<Login>,
    is_sheltered: bool,
    /// Dropping this ends the connection, and so does sending another reason than eviction.
    stay: oneshot::Sender<Closed>,
    must_reset: Arc<AtomicBool>,
}

/// What keeps a connection's login good.
pub(crate) struct Login {
    pub identity: Principal,
    pub certified: Option<Arc<Certified>>,
}

/// Counts toward the limit until it is dropped.
pub(crate) struct ConnectionSlot {
    pub last_heard: LastHeard,
    /// The socket is to be reset when it is dropped, not closed behind what it has yet to send.
    pub must_reset: Arc<AtomicBool>,
    evicted: oneshot::Receiver<Closed>,
    _user: Arc<User>,
    _shelter: Option<Arc<()>>,
    _permit: OwnedSemaphorePermit,
    file: OwnedSemaphorePermit,
}

impl ConnectionSlots {
    pub fn new(limit: usize, grace: fn(usize) -> Duration) -> Self {
        let free = Arc::new(Semaphore::new(limit));
        let (shelter, sheltered, occupants, evictions) = Default::default();
        Self { limit, grace, shelter, sheltered, free, occupants, evictions }
    }

    pub fn sheltering_for(self, shelter: Duration) -> Self {
        Self { shelter, ..self }
    }

    pub fn evictions(&self) -> u64 {
        self.evictions.load(Relaxed)
    }

    pub async fn take(
        &self,
        id: ConnectionId,
        user: String,
        login: Option<Login>,
        file: OwnedSemaphorePermit,
    ) -> ConnectionSlot {
        let permit = self.make_room_in(&self.free).await;
        let ((stay, evicted), last_heard) = (oneshot::channel(), LastHeard::default());
        last_heard.is_now();
        let mut occupants = self.occupants.lock().expect("nothing panics while it is locked");
        let Occupants { by_idleness, users, largest_user } = &mut *occupants;
        if by_idleness.len().max(users.len()) > 2 * self.in_use() {
            by_idleness.retain(|_, occupant| !occupant.stay.is_closed());
            users.retain(|_, user| user.strong_count() > 0);
        }
        let known = users.entry(user).or_default();
        let user = known.upgrade().unwrap_or_else(|| Arc::new(User));
        *known = Arc::downgrade(&user);
        if self.is_over_half(known) {
            *largest_user = known.clone();
        }
        let must_reset = Arc::<AtomicBool>::default();
        let is_sheltered =
            !self.shelter.is_zero() && Arc::strong_count(&self.sheltered) <= self.in_use() / 4;
        let occupant = Occupant {
            is_sheltered,
            user: known.clone(),
            login,
            last_heard: last_heard.clone(),
            stay,
            must_reset: must_reset.clone(),
        };
        by_idleness.insert((last_heard.get(), id), occupant);
        ConnectionSlot {
            last_heard,
            must_reset,
            evicted,
            _user: user,
            _shelter: is_sheltered.then(|| self.sheltered.clone()),
            _permit: permit,
            file,
        }
    }

    /// Resets every connection.
    pub fn hang_up(&self) {
        let mut occupants = self.occupants.lock().expect("nothing panics while it is locked");
        for occupant in std::mem::take(&mut occupants.by_idleness).into_values() {
            occupant.must_reset.store(true, Relaxed);
        }
    }

    pub fn pick_from_logins<T>(&self, pick: impl Fn(&Login) -> Option<T>) -> Vec<T> {
        let occupants = self.occupants.lock().expect("nothing panics while it is locked");
        occupants.by_idleness.values().filter_map(|it| pick(it.login.as_ref()?)).collect()
    }

    /// Closes each connection for whose login `ending` gives a reason.
    pub fn end_logins(&self, ending: impl Fn(&Login) -> Option<Closed>) {
        let mut occupants = self.occupants.lock().expect("nothing panics while it is locked");
        let all = &mut occupants.by_idleness;
        let ended = all.iter().filter_map(|(&key, it)| Some((key, ending(it.login.as_ref()?)?)));
        for (key, why) in Vec::from_iter(ended) {
            let _ = all.remove(&key).expect("it was found").stay.send(why);
        }
    }

    fn is_over_half(&self, user: &Weak<User>) -> bool {
        user.strong_count() > self.in_use() / 2
    }

    fn in_use(&self) -> usize {
        self.limit - self.free.available_permits()
    }

    /// Takes one of what every occupant holds, and puts out the idlest if there is none.
    pub async fn make_room_in(&self, free: &Arc<Semaphore>) -> OwnedSemaphorePermit {
        if let Ok(permit) = free.clone().try_acquire_owned() {
            return permit;
        }
        let mut freed = std::pin::pin!(free.clone().acquire_owned());
        loop {
            // A slot that is freed may go to another newcomer, so this never waits for good.
            let wait = self.evict_the_idlest().err().unwrap_or(Duration::from_secs(1));
            if let Ok(permit) = timeout(wait, &mut freed).await {
                return permit.expect("it is never closed");
            }
        }
    }

    /// Fails with how much of its grace that one has left.
    fn evict_the_idlest(&self) -> Result<(), Duration> {
        let mut occupants = self.occupants.lock().expect("nothing panics while it is locked");
        let Occupants { by_idleness, largest_user, .. } = &mut *occupants;
        let only_of = Some(&*largest_user).filter(|user| self.is_over_half(user));
        let (began, mut from) = (uptime(), (Duration::ZERO, ConnectionId(0)));
        let may_go = |it: &Occupant| {
            only_of.is_none_or(|user| user.ptr_eq(&it.user))
                && (!it.is_sheltered || it.last_heard.get() + self.shelter <= began)
        };
        let grace = (self.grace)(self.in_use());
        while let Some((&next, _)) = by_idleness.range(from..).find(|(_, it)| may_go(it)) {
            let ((filed_at, id), occupant) = by_idleness.remove_entry(&next).expect("it was found");
            from = next;
            let heard = occupant.last_heard.get();
            let idle = began.saturating_sub(heard);
            if occupant.stay.is_closed() {
                continue;
            }
            // Without the second condition, connections that are all busy could keep this going.
            if heard > filed_at && filed_at < began {
                by_idleness.insert((heard, id), occupant);
            } else if idle < grace {
                by_idleness.insert((heard, id), occupant);
                return Err(grace - idle);
            } else {
                self.evictions.fetch_add(1, Relaxed);
                break;
            }
        }
        Ok(())
    }
}

impl ConnectionSlot {
    /// The connection keeps its file.
    pub fn leave(self) -> OwnedSemaphorePermit {
        self.file
    }

    /// Fails if the slot is taken away first. The connection must then be closed.
    pub async fn during<T>(
        &mut self,
        work: impl Future<Output = Result<T, Closed>>,
    ) -> Result<T, Closed> {
        tokio::select! {
            biased;
            why = &mut self.evicted => Err(why.unwrap_or(Closed::Evicted)),
            outcome = work => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::sleep;

    use super::*;

    fn a_file() -> OwnedSemaphorePermit {
        Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap()
    }

    #[tokio::test]
    async fn a_newcomer_takes_the_slot_of_the_idlest_and_not_of_the_oldest() {
        let slots = ConnectionSlots::new(3, |_| Duration::ZERO);
        let mut connections = Vec::new();
        for id in 0..3 {
            let mut slot = slots.take(ConnectionId(id), id.to_string(), None, a_file()).await;
            let last_heard = slot.last_heard.clone();
            connections.push((
                last_heard,
                tokio::spawn(async move { slot.during(pending::<Result<(), _>>()).await }),
            ));
        }
        sleep(Duration::from_millis(2)).await;
        connections[0].0.is_now();
        let _newcomer = slots.take(ConnectionId(3), "new".into(), None, a_file()).await;
        let has_ended = connections.iter().map(|(_, task)| task.is_finished());
        assert!(has_ended.eq([false, true, false]));
    }

    #[tokio::test]
    async fn a_stalled_login_loses_its_file_and_an_older_one_that_advances_keeps_its_own() {
        let slots = ConnectionSlots::new(10, |_| Duration::from_millis(20));
        let files = Arc::new(Semaphore::new(2));
        let mut logins = Vec::new();
        for id in 0..2 {
            let file = slots.make_room_in(&files).await;
            let mut slot = slots.take(ConnectionId(id), "van".into(), None, file).await;
            let last_heard = slot.last_heard.clone();
            let stalls = async move { slot.during(pending::<Result<(), _>>()).await };
            logins.push((last_heard, tokio::spawn(stalls)));
        }
        sleep(Duration::from_millis(2)).await;
        logins[0].0.is_now();
        let _newcomers = slots.make_room_in(&files).await;
        assert!(logins.iter().map(|(_, task)| task.is_finished()).eq([false, true]));
    }

    #[tokio::test]
    async fn connections_that_come_and_go_leave_nothing_behind() {
        let slots = ConnectionSlots::new(1000, |_| Duration::ZERO);
        for id in 0..10_000 {
            slots.take(ConnectionId(id), id.to_string(), None, a_file()).await;
        }
        let Occupants { by_idleness, users, .. } = &*slots.occupants.lock().unwrap();
        assert!(by_idleness.len() < 10 && users.len() < 10 && slots.evictions() == 0);
    }
}
