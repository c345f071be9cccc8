//! Fetches and lookups that are waiting: first for their shards to be confirmed, then for records.
//!
//! Invariant (I4): no partition is looked at before a quorum has confirmed its leader since the
//! read arrived. So a read sees everything that was acknowledged before it began (P6).

mod fetch_pace;
pub(crate) mod query;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use weir_catalog::Catalog;
use weir_types::{Moment, PartitionId, ShardId, Ticket};

use self::fetch_pace::{FetchPace, FetchTick, end_of_wait};
use self::query::{Query, Source, Wait};
use crate::output::Output;
use crate::replica_manager::ShardReplicas;
use crate::shard_replica::ShardReplica;

/// How often to look again at a read whose range is on its way from the disk.
const LOOK_WHILE_LOADING: Duration = Duration::from_millis(10);
/// Hundreds of reads can fall due on one tick. Produces get a turn after this many.
const LOOKS_IN_A_TURN: usize = 64;
/// Or sooner, once they have looked at this many partitions, or done as much other work.
const WORK_IN_A_TURN: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReadKey(usize);

pub(crate) struct Reads {
    reads: Slab<Read>,
    due: BTreeSet<(Moment, ReadKey)>,
    /// The fetches that have found a partition idle, and cost nothing until it is not.
    watchers: FxHashMap<PartitionId, SmallVec<[ReadKey; 2]>>,
    pace: FetchPace,
}

struct Read {
    ticket: Ticket,
    query: Query,
    arrived: Moment,
    fetch_tick: FetchTick,
    /// Until then, a few records are not enough to answer it.
    paced_until: Moment,
    /// When to look first, if its shards have been confirmed by then.
    first_look: Moment,
    /// How many of its shards have yet to be confirmed, and which have been.
    unconfirmed: usize,
    confirmed: SmallVec<[ShardId; 4]>,
    /// `NEVER` until no confirmation is outstanding.
    due: Moment,
    last_look: Moment,
    /// It may be among the `watchers`, and must be taken out when it is answered.
    is_watching: bool,
}

impl Reads {
    pub fn new(pace: Duration) -> Self {
        let pace = FetchPace::new(pace);
        Self { reads: Slab::new(), due: BTreeSet::new(), watchers: FxHashMap::default(), pace }
    }

    pub fn arrive(
        &mut self,
        now: Moment,
        ticket: Ticket,
        query: Query,
        catalog: &Catalog,
        replicas: &mut ShardReplicas,
    ) {
        let mut shards = SmallVec::<[ShardId; 4]>::new();
        for shard in query.partitions().filter_map(|partition| catalog.shard_of(partition)) {
            if !shards.contains(&shard) {
                shards.push(shard);
            }
        }
        let key = ReadKey(self.reads.vacant_key());
        let (fetch_tick, keeps_up) = (FetchTick::of(query.partitions()), query.keeps_up());
        let confirm = |replica: &mut ShardReplica| replica.confirm_read(now, keeps_up, key);
        shards.retain(|shard| replicas.get_mut(shard).is_some_and(confirm));
        let paced_until = self.pace.next(fetch_tick, now);
        let mut first_look = now;
        if keeps_up {
            // A look before its fetch tick would only find too little.
            first_look = paced_until.min(now + query.max_wait());
            self.pace.count_held(now);
        }
        self.reads.insert(Read {
            ticket,
            query,
            arrived: now,
            fetch_tick,
            paced_until,
            first_look,
            unconfirmed: shards.len(),
            confirmed: SmallVec::new(),
            due: Moment::NEVER,
            last_look: now,
            is_watching: false,
        });
        if shards.is_empty() {
            self.look_by(key, now);
        }
    }

    /// One of the read's shards was confirmed, or (`None`) never will be.
    pub fn confirmed(&mut self, now: Moment, key: ReadKey, shard: Option<ShardId>) {
        let read = &mut self.reads[key.0];
        read.confirmed.extend(shard);
        read.unconfirmed -= 1;
        if read.unconfirmed == 0 {
            let due = if shard.is_some() { read.first_look.max(now) } else { now };
            self.look_by(key, due);
        }
    }

    #[inline]
    pub fn wake_watchers(&mut self, partition: PartitionId) {
        if self.watchers.is_empty() {
            return;
        }
        for key in self.watchers.remove(&partition).into_iter().flatten() {
            let read = &self.reads[key.0];
            self.look_by(key, self.pace.next(read.fetch_tick, read.last_look));
        }
    }

    /// Sends the fetches that wait on `shard` to look for its new leader.
    pub fn leadership_lost(&mut self, now: Moment, shard: ShardId) {
        let waits = |read: &Read| read.unconfirmed == 0 && read.confirmed.contains(&shard);
        let waiting = self.reads.iter().filter(|(_, read)| waits(read));
        let keys: Vec<_> = waiting.map(|(key, _)| ReadKey(key)).collect();
        for key in keys {
            self.look_by(key, now);
        }
    }

    pub fn next_wake(&self) -> Moment {
        self.due.first().map_or(Moment::NEVER, |&(due, _)| due)
    }

    pub fn poll(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        replicas: &mut ShardReplicas,
        out: &mut Output,
    ) {
        let mut work_left = WORK_IN_A_TURN;
        for _ in 0..LOOKS_IN_A_TURN {
            if work_left == 0 {
                break;
            }
            let Some(&(_, key)) = self.due.first().filter(|(due, _)| *due <= now) else { break };
            self.due.pop_first();
            let read = &mut self.reads[key.0];
            read.due = Moment::NEVER;
            read.last_look = now;
            let Read { arrived, paced_until, .. } = *read;
            let max_wait = read.query.max_wait();
            let deadline = arrived + max_wait;

            let (confirmed, metrics) = (&read.confirmed, &mut out.metrics);
            let mut source =
                Source { now, catalog, replicas, confirmed, metrics, work_left: &mut work_left };
            let is_paced = now < paced_until;
            match read.query.answer(&mut source, now - arrived, is_paced) {
                Ok(reply) => out.reply(self.finish(key), reply),
                Err(Wait::NextTurn) => self.look_by(key, now),
                Err(Wait::Loading) => self.look_by(key, deadline.min(now + LOOK_WHILE_LOADING)),
                // On a busy partition the second look finds records, and nothing is ever watched.
                Err(Wait::Records) if is_paced => {
                    self.pace.count_held(now);
                    self.look_by(key, deadline.min(paced_until));
                }
                Err(Wait::Records) => {
                    self.watch(key);
                    self.look_by(key, end_of_wait(arrived, max_wait));
                }
            }
        }
    }

    /// Brings the read's next look forward to `due`, and never puts it off.
    fn look_by(&mut self, key: ReadKey, due: Moment) {
        let read = &mut self.reads[key.0];
        if due < read.due {
            self.due.remove(&(read.due, key));
            self.due.insert((due, key));
            read.due = due;
        }
    }

    fn watch(&mut self, key: ReadKey) {
        let read = &mut self.reads[key.0];
        for partition in read.query.partitions() {
            let watchers = self.watchers.entry(partition).or_default();
            if !(read.is_watching && watchers.contains(&key)) {
                watchers.push(key);
            }
        }
        read.is_watching = true;
    }

    fn finish(&mut self, key: ReadKey) -> Ticket {
        let read = self.reads.remove(key.0);
        if !read.is_watching {
            return read.ticket;
        }
        for partition in read.query.partitions() {
            if let Some(watchers) = self.watchers.get_mut(&partition) {
                watchers.retain(|watcher| *watcher != key);
                if watchers.is_empty() {
                    self.watchers.remove(&partition);
                }
            }
        }
        read.ticket
    }
}
