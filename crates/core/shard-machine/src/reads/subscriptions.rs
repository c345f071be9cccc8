//! The quiet partitions that fetch sessions have left with this replica. They cost nothing until they change.
//!
//! A partition changes by a batch, by an assignment or in the catalog. A batch marks that partition as touched.
//! After either of the others, each subscription's next fetch looks at all of its partitions.
//!
//! Invariant: each partition of a subscription is either in its `touched` or among the `subscribers`. One with news
//! stays touched until the session moves it or takes it back, so a reply that nobody reads loses nothing.

use std::any::Any;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;
use smallvec::SmallVec;
use weir_catalog::ReadStamp;
use weir_machine::{QuietPartition, Subscription};
use weir_shard::LOOKED_UP_TOGETHER;
use weir_types::{CatalogVersion, Moment, PartitionId, Ticket};

use super::query::Source;
use super::watchers::Watchers;

/// How soon the subscriptions of a session that has ended are freed.
const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// The catalog, and the last assignment that concerned any partition.
type Basis = (ReadStamp, CatalogVersion);

#[derive(Default)]
pub(super) struct Subscriptions {
    all: Slab<Standing>,
    /// By the address of the token, which no other can have while its `Weak` is here.
    keys: FxHashMap<usize, usize>,
    subscribers: Watchers<usize>,
    sweep_at: Option<Moment>,
}

#[derive(Default)]
struct Standing {
    token: Weak<()>,
    _charge: Option<Arc<dyn Any + Send + Sync>>,
    epoch: u64,
    partitions: FxHashMap<PartitionId, Left>,
    touched: Vec<PartitionId>,
    checked_by: Option<Basis>,
    /// The fetches that wait for its records.
    waiting: SmallVec<[Ticket; 2]>,
}

/// A partition that a session has left here.
struct Left {
    quiet: QuietPartition,
    /// It is in `touched`.
    is_touched: bool,
    /// By the present basis it may be read here, so only the ledger can have news of it.
    is_placed: bool,
}

/// A table that has just grown is seven sixteenths full. Each partition is in two, and may be in `touched`.
const _: () = assert!(
    (size_of::<(PartitionId, Left)>() + size_of::<(PartitionId, SmallVec<[usize; 2]>)>() + 2) * 16
        / 7
        + 2 * size_of::<PartitionId>()
        <= Subscription::PARTITION_BYTES
);

impl Subscriptions {
    /// Returns its key, or `None` if this replica has missed some of its changes.
    pub fn update(&mut self, subscription: &Subscription) -> Option<usize> {
        let Subscription { token, charge, epoch, removed, added, .. } = subscription;
        let key = *self.keys.entry(Arc::as_ptr(token).addr()).or_insert_with(|| {
            let (token, _charge) = (Arc::downgrade(token), charge.clone());
            self.all.insert(Standing { token, _charge, ..Standing::default() })
        });
        let Standing { epoch: applied, partitions, touched, .. } = &mut self.all[key];
        if *epoch == *applied + 1 {
            *applied = *epoch;
            for &id in removed {
                partitions.remove(&id).expect("a session takes back only what it has left");
                self.subscribers.remove(id, key);
            }
            if !removed.is_empty() {
                touched.retain(|id| partitions.contains_key(id));
            }
            for &quiet in added {
                let id = quiet.wanted.partition;
                let new = Left { quiet, is_touched: false, is_placed: false };
                let left = partitions.entry(id).and_modify(|it| {
                    if !it.is_touched {
                        self.subscribers.remove(id, key);
                    }
                });
                let left = left.or_insert(new);
                left.quiet = quiet;
                if !std::mem::replace(&mut left.is_touched, true) {
                    touched.push(id);
                }
            }
        }
        (*epoch <= *applied).then_some(key)
    }

    /// Shows `wake` each fetch that waits for the partition.
    #[inline]
    pub fn touch(&mut self, id: PartitionId, mut wake: impl FnMut(Ticket)) {
        let Some(keys) = self.subscribers.take(id) else { return };
        for key in keys {
            let standing = &mut self.all[key];
            standing.partitions.get_mut(&id).expect("it subscribes").is_touched = true;
            standing.touched.push(id);
            standing.waiting.iter().copied().for_each(&mut wake);
        }
    }

    /// The partitions that have news.
    pub fn news(&mut self, key: usize, source: &mut Source) -> Vec<QuietPartition> {
        let Standing { partitions, touched, checked_by, .. } = &mut self.all[key];
        let basis = (source.catalog.read_stamp(), source.shard.repartitioned());
        if checked_by.as_ref() != Some(&basis) {
            *checked_by = Some(basis);
            source.spend(partitions.len());
            for (&id, left) in partitions.iter_mut() {
                left.is_placed = !left.is_touched && !source.has_news(&left.quiet);
                if !left.is_touched && !left.is_placed {
                    left.is_touched = true;
                    touched.push(id);
                    self.subscribers.remove(id, key);
                }
            }
        }
        source.spend(touched.len());
        for group in touched.chunks(LOOKED_UP_TOGETHER) {
            source.shard.warm_up_bounds(group.iter().copied());
        }
        let mut news = Vec::with_capacity(touched.len());
        touched.retain(|&id| {
            let Left { quiet, is_touched, is_placed } =
                partitions.get_mut(&id).expect("only its own are touched");
            *is_touched = source.ledger_has_news(quiet) || (!*is_placed && source.has_news(quiet));
            if *is_touched {
                news.push(*quiet);
            } else {
                *is_placed = true;
                self.subscribers.add(id, key);
            }
            *is_touched
        });
        debug_assert!(
            partitions.values().all(|it| it.is_touched == source.has_news(&it.quiet)),
            "a look at every partition would find the same"
        );
        news
    }

    pub fn set_waiting(&mut self, key: usize, ticket: Ticket, is_waiting: bool) {
        let waiting = &mut self.all[key].waiting;
        waiting.retain(|it| *it != ticket);
        waiting.extend(is_waiting.then_some(ticket));
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.all.iter().flat_map(|(_, it)| it.partitions.keys().copied())
    }

    /// A fetch holds its subscription's token, so no key is freed while a fetch has it.
    pub fn sweep(&mut self, now: Moment) {
        if self.all.is_empty() || Some(now) < self.sweep_at {
            return;
        }
        self.sweep_at = Some(now + SWEEP_EVERY);
        // Thousands of sessions may end together, so each partition's subscribers are walked only once.
        let mut left = FxHashSet::default();
        self.all.retain(|_, standing| {
            let is_held = standing.token.strong_count() > 0;
            if !is_held {
                self.keys.remove(&standing.token.as_ptr().addr());
                left.extend(standing.partitions.keys().copied());
            }
            is_held
        });
        for id in left {
            self.subscribers.retain(id, |&key| self.all.contains(key));
        }
    }
}
