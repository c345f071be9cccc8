//! A replica's fetches and lookups that are waiting: first for its leader to be confirmed, then for records.
//!
//! Invariant (I4): no partition is looked at before a quorum has confirmed its leader since the
//! read arrived. So a read sees everything that was acknowledged before it began (P6).

mod isolation;
pub(crate) mod query;
mod subscriptions;
mod watchers;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_machine::QuietPartition;
use weir_machine::interface::fetch_pace::{end_of_wait, next_multiple};
use weir_machine::interface::query::Query;
use weir_machine::output::Output;
use weir_types::{Moment, PartitionId, Ticket};

use self::query::{Source, Wait};
use self::subscriptions::Subscriptions;
use self::watchers::Watchers;

/// How often to look again at a read whose range is on its way from the disk.
const LOOK_WHILE_LOADING: Duration = Duration::from_millis(10);
/// And at most how often at one that has records, but fewer than its `min_bytes`.
const LOOK_FOR_MORE: Duration = Duration::from_millis(8);
/// Hundreds of reads can fall due on one tick. Produces get a turn after this many.
const LOOKS_IN_A_TURN: usize = 64;

#[derive(Default)]
pub(crate) struct Reads {
    reads: FxHashMap<Ticket, Read>,
    due: BTreeSet<(Moment, Ticket)>,
    /// The fetches that have found a partition idle, and cost nothing until it is not.
    watchers: Watchers<Ticket>,
    subscriptions: Subscriptions,
}

struct Read {
    query: Query,
    arrived: Moment,
    /// Neither its confirmation nor a record brings a look before this.
    rests_until: Moment,
    is_confirmed: bool,
    /// `NEVER` until it is confirmed.
    due: Moment,
    /// It may be among the `watchers`, and must be taken out when it is answered.
    is_watching: bool,
    /// The key of its subscription.
    subscription: Option<usize>,
    /// Those in that which have had news, though too little. Further batches do not touch them again.
    watched_news: FxHashSet<PartitionId>,
}

impl Reads {
    /// Returns when it will first be looked at, if it is confirmed by then.
    pub fn arrive(&mut self, now: Moment, ticket: Ticket, mut query: Query) -> Moment {
        query.arrive(now);
        let subscription = query.subscription().map(|it| self.subscriptions.update(it));
        if subscription == Some(None) {
            // Its session must hear at once that nobody watches its quiet partitions.
            query.end_wait();
        }
        let subscription = subscription.flatten();
        // A look before its fetch tick would only find too little.
        let held_until = if query.keeps_up() { query.paced_until() } else { now };
        let rests_until = held_until.clamp(now, now + query.max_wait());
        let read = Read {
            query,
            arrived: now,
            rests_until,
            is_confirmed: false,
            due: Moment::NEVER,
            is_watching: false,
            subscription,
            watched_news: FxHashSet::default(),
        };
        assert!(self.reads.insert(ticket, read).is_none(), "a ticket is in use once at a time");
        rests_until
    }

    pub fn confirmed(&mut self, now: Moment, ticket: Ticket) {
        let read = self.reads.get_mut(&ticket).expect("no read is answered before this");
        read.is_confirmed = true;
        let first_look = read.rests_until.max(now);
        self.look_by(ticket, first_look);
    }

    /// The fetch is answered as soon as the leader is confirmed, if it has not been answered yet.
    pub fn end_wait(&mut self, now: Moment, ticket: Ticket) {
        let Some(read) = self.reads.get_mut(&ticket) else { return };
        read.query.end_wait();
        read.rests_until = now;
        if read.is_confirmed {
            self.look_by(ticket, now);
        }
    }

    #[inline]
    pub fn wake_watchers(&mut self, partition: PartitionId) {
        let mut wake = |ticket| {
            let read = self.reads.get_mut(&ticket).expect("it still waits");
            read.look_by(ticket, read.rests_until, &mut self.due);
        };
        self.subscriptions.touch(partition, &mut wake);
        if let Some(tickets) = self.watchers.take(partition) {
            tickets.into_iter().for_each(wake);
        }
    }

    /// Those that have readers, though no fetch names them. Some may be repeated.
    pub fn quiet_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.subscriptions.partitions()
    }

    /// Sends every reader to look for the leader.
    pub fn refuse_all(&mut self, out: &mut Output) {
        self.reads.drain().for_each(|(ticket, read)| out.refuse_query(ticket, read.query));
        self.due.clear();
        self.watchers = Watchers::default();
        self.subscriptions = Subscriptions::default();
    }

    pub fn next_wake(&self) -> Moment {
        self.due.first().map_or(Moment::NEVER, |&(due, _)| due)
    }

    pub fn poll(&mut self, source: &mut Source) {
        let now = source.now;
        self.subscriptions.sweep(now);
        for _ in 0..LOOKS_IN_A_TURN {
            let next = self.due.first().filter(|(due, _)| *due <= now && source.work_left > 0);
            let Some(&(_, ticket)) = next else { break };
            self.due.pop_first();
            let read = self.reads.get_mut(&ticket).expect("it was due");
            assert!(
                read.is_confirmed,
                "I4: no partition is looked at before its leader is confirmed"
            );
            read.due = Moment::NEVER;
            let (arrived, paced_until) = (read.arrived, read.query.paced_until());
            let max_wait = read.query.max_wait();
            let deadline = arrived + max_wait;

            let is_paced = now < paced_until;
            let news = read.subscription.map(|key| self.subscriptions.news(key, source));
            let answer = match &news {
                None => source.answer(&mut read.query, now - arrived, is_paced),
                Some(news) => source.answer_with(news, &mut read.query, now - arrived, is_paced),
            };
            match answer {
                Ok(reply) => {
                    self.forget(ticket);
                    source.out.reply(ticket, reply);
                }
                Err(Wait::NextTurn) => self.look_by(ticket, now),
                Err(Wait::Loading) => self.look_by(ticket, deadline.min(now + LOOK_WHILE_LOADING)),
                // On a busy partition the second look finds records, and nothing is ever watched.
                Err(Wait::Records | Wait::MoreRecords) if is_paced => {
                    self.look_by(ticket, deadline.min(paced_until));
                }
                Err(wait @ (Wait::Records | Wait::MoreRecords)) => {
                    if wait == Wait::MoreRecords {
                        read.rests_until = next_multiple(now, LOOK_FOR_MORE, Duration::ZERO);
                    }
                    self.watch(ticket, &news.unwrap_or_default());
                    self.look_by(ticket, end_of_wait(arrived, max_wait));
                }
            }
        }
    }

    fn look_by(&mut self, ticket: Ticket, due: Moment) {
        let read = self.reads.get_mut(&ticket).expect("it still waits");
        read.look_by(ticket, due, &mut self.due);
    }

    fn watch(&mut self, ticket: Ticket, news: &[QuietPartition]) {
        let read = self.reads.get_mut(&ticket).expect("it still waits");
        read.watched_news.extend(news.iter().map(|it| it.wanted.partition));
        for partition in read.query.partitions().chain(read.watched_news.iter().copied()) {
            if !(read.is_watching && self.watchers.contains(partition, ticket)) {
                self.watchers.add(partition, ticket);
            }
        }
        read.is_watching = true;
        if let Some(key) = read.subscription {
            self.subscriptions.set_waiting(key, ticket, true);
        }
    }

    fn forget(&mut self, ticket: Ticket) {
        let Some(read) = self.reads.remove(&ticket).filter(|read| read.is_watching) else { return };
        if let Some(key) = read.subscription {
            self.subscriptions.set_waiting(key, ticket, false);
        }
        for partition in read.query.partitions().chain(read.watched_news) {
            self.watchers.remove(partition, ticket);
        }
    }
}

impl Read {
    /// Brings its next look forward to `due`, and never puts it off.
    fn look_by(&mut self, ticket: Ticket, due: Moment, all: &mut BTreeSet<(Moment, Ticket)>) {
        if due < self.due {
            all.remove(&(self.due, ticket));
            all.insert((due, ticket));
            self.due = due;
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_machine::Fetch;
    use weir_machine::interface::fetch_pace::FetchPace;

    use super::*;

    /// A reader that waits out every fetch never catches up with a busy partition.
    #[test]
    fn a_fetch_is_held_for_one_pace_at_most_however_far_ahead_its_routers_clock_is() {
        let ms = Duration::from_millis;
        let now = Moment::START + ms(48_000);
        for (ticks, tick_in, held_for) in [(4, 5, 5), (4, 12_000, 8), (0, 12_000, 0)] {
            let fetch = Fetch {
                partitions: Vec::new(),
                subscriptions: Vec::new(),
                min_bytes: 1,
                max_bytes: 1 << 20,
                max_wait: ms(300),
                pace: FetchPace { tick: ms(2), ticks, ticks_in_use: 1 },
                keeps_up: true,
                expects_records: true,
                is_at_its_limit: false,
                may_follow: false,
                takes_it_for_the_leader: false,
                committed_only: false,
            };
            let mut reads = Reads::default();
            reads.arrive(now, Ticket(1), Query::Fetch(fetch, now + ms(tick_in)));
            reads.confirmed(now, Ticket(1));
            assert_eq!(reads.next_wake(), now + ms(held_for));
            assert_eq!(reads.reads[&Ticket(1)].query.paced_until(), now + ms(held_for));
        }
    }
}
