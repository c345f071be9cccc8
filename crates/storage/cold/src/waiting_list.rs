//! Extents that are wanted once, and who waits for each. No I/O.
//!
//! A user's extents are fetched in the order in which they were asked for. So in a crowd one request
//! after another is finished, where equal shares would leave them all half done at their deadline.
//! Users take turns. One GET answers all who wait for an extent, wherever they stand in line, so the
//! longer the line is, the less each costs.
//!
//! Invariant: nothing is fetched or kept for a waiter that has gone.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::oneshot::{self, Receiver, Sender};
use weir_index::{Extent, ObjectKey};

/// On whose behalf an extent is wanted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UserId(u64);

impl UserId {
    /// A user's cursors wait for the pages of the index in a line of their own, and not behind its searches.
    pub(crate) fn for_cursors(self) -> Self {
        Self(!self.0)
    }

    pub fn of(name: &str) -> Self {
        // The quicker hash can be run backward, to find a name that shares another user's turns.
        Self(BuildHasherDefault::<DefaultHasher>::default().hash_one(name))
    }
}

pub(crate) struct WaitingList<T> {
    waiters: FxHashMap<Extent, Vec<Sender<T>>>,
    /// Those whose GET has not started, in the bucket's order.
    unstarted: BTreeMap<Position, Extent>,
    /// Oldest first. An extent that is no longer `unstarted` is passed over.
    lines: BTreeMap<UserId, VecDeque<Position>>,
    last_served: UserId,
}

type Position = (ObjectKey, u64);

/// Extents that lie end to end, and whose turn it is.
pub(crate) struct Turn {
    pub user: UserId,
    pub extents: Vec<Extent>,
}

impl<T> Default for WaitingList<T> {
    fn default() -> Self {
        Self {
            waiters: FxHashMap::default(),
            unstarted: BTreeMap::new(),
            lines: BTreeMap::new(),
            last_served: UserId::default(),
        }
    }
}

impl<T: Clone> WaitingList<T> {
    /// Joins the line, unless the extent's GET has started.
    pub fn wait(&mut self, user: UserId, extent: Extent) -> Receiver<T> {
        let position = position(&extent);
        if !self.waiters.contains_key(&extent) || self.unstarted.contains_key(&position) {
            self.unstarted.insert(position, extent);
            self.lines.entry(user).or_default().push_back(position);
        }
        self.wait_for_arrival(extent)
    }

    /// For an extent that is on its way.
    pub fn wait_for_arrival(&mut self, extent: Extent) -> Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.entry(extent).or_default().push(sender);
        receiver
    }

    /// The next GET, grown to `most_bytes` over neighbours that anybody waits for. It stays the next
    /// until it is [taken](Self::take).
    pub fn next_turn(&mut self, most_bytes: u64, size: fn(&Extent) -> u64) -> Option<Turn> {
        let (user, first) = self.first_in_line()?;
        let (mut extents, mut bytes) = (VecDeque::from([first]), size(&first));
        let mut fits = |extent: &Extent| {
            bytes += size(extent);
            bytes <= most_bytes
        };
        for (_, next) in self.unstarted.range((Excluded(position(&first)), Unbounded)) {
            if !(extents[extents.len() - 1].adjoins(next) && self.is_awaited(next) && fits(next)) {
                break;
            }
            extents.push_back(*next);
        }
        for (_, before) in self.unstarted.range(..position(&first)).rev() {
            if !(before.adjoins(&extents[0]) && self.is_awaited(before) && fits(before)) {
                break;
            }
            extents.push_front(*before);
        }
        Some(Turn { user, extents: extents.into() })
    }

    pub fn take(&mut self, turn: &Turn) {
        self.last_served = turn.user;
        self.note_started(&turn.extents);
    }

    pub fn note_started(&mut self, extents: &[Extent]) {
        for extent in extents {
            self.unstarted.remove(&position(extent));
        }
    }

    pub fn answer(&mut self, extent: &Extent, answer: impl FnOnce() -> T) {
        let Some(waiters) = self.waiters.remove(extent) else { return };
        let answer = answer();
        for waiter in waiters {
            // It may have gone since.
            let _ = waiter.send(answer.clone());
        }
    }

    /// Bounds the list while no GET can start, and clients ask and hang up.
    pub fn forget_the_gone(&mut self) {
        let Self { waiters, unstarted, lines, .. } = self;
        waiters.retain(|extent, waiters| {
            waiters.retain(|waiter| !waiter.is_closed());
            !waiters.is_empty() || unstarted.remove(&position(extent)).is_none()
        });
        lines.retain(|_, line| {
            let mut seen = FxHashSet::default();
            line.retain(|position| unstarted.contains_key(position) && seen.insert(*position));
            !line.is_empty()
        });
    }

    fn first_in_line(&mut self) -> Option<(UserId, Extent)> {
        loop {
            let later = self.lines.range((Excluded(self.last_served), Unbounded));
            let (&user, line) = later.chain(&self.lines).next()?;
            let Some(position) = line.front() else {
                self.lines.remove(&user);
                continue;
            };
            if let Some(&extent) = self.unstarted.get(position) {
                if self.is_awaited(&extent) {
                    return Some((user, extent));
                }
                self.waiters.remove(&extent);
                self.note_started(&[extent]);
            }
            self.lines.get_mut(&user)?.pop_front();
        }
    }

    fn is_awaited(&self, extent: &Extent) -> bool {
        self.waiters[extent].iter().any(|waiter| !waiter.is_closed())
    }
}

fn position(extent: &Extent) -> Position {
    (extent.object, extent.range().start)
}
