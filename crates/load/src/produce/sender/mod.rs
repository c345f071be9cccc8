//! The event loop of one thread of producers.
//!
//! Invariant: a record's latency runs from when it fell due, however late this loop gets to it;
//! and how late that was is reported as the generator's lag.

mod answers;
mod requests;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll};

use super::arrivals::Arrivals;
use super::link::Link;
use super::request::Codec;
use super::stream::Stream;
use crate::batch::{HEADER_BYTES, RECORD_OVERHEAD_BYTES};
use crate::check::{Acked, Evidence, Offset};
use crate::client::{OVERDUE, REQUEST_TIMEOUT};
use crate::clock::{Schedule, Time};
use crate::compression::Compression;
use crate::layout;
use crate::record::Stamp;
use crate::run::Bench;
use crate::tally::Tally;
use crate::workload::Producers;

/// `poll` cannot wait for less than a millisecond, so shorter waits are naps of this length. An
/// answer that arrives during one is timed at its end, which errs against the cluster.
const NAP: Duration = Duration::from_micros(100);
const PATROL_EVERY: Duration = Duration::from_millis(25);

pub struct Sender<'a> {
    bench: &'a Bench,
    schedule: Schedule,
    codec: Codec,
    poll: Poll,
    arrivals: Arrivals,
    producers: Vec<Producer<'a>>,
    routes: Vec<Route>,
    links: Vec<Link>,
    timers: BinaryHeap<Reverse<(Time, usize)>>,
    tally: Tally,
    /// By partition.
    acked: Vec<Acked>,
    requests: requests::Scratch,
    answers: answers::Scratch,
}

struct Producer<'a> {
    class: &'a Producers,
    links: Vec<usize>,
    buffered_bytes: u64,
    last_due: Time,
    /// While it is off the network, when it returns.
    offline_until: Time,
    next_outage: Time,
}

/// A stream, with where it leads and what has been heard back.
struct Route {
    stream: Stream,
    /// Of its records, but for when they are due.
    stamp: Stamp,
    producer: usize,
    link: Option<usize>,
    last_ack: Time,
    /// Just past its last acknowledged record.
    end: Offset,
}

impl<'a> Sender<'a> {
    /// Each producer comes with the id that the cluster gave it.
    pub fn new(
        bench: &'a Bench,
        schedule: Schedule,
        produce_version: i16,
        hand: &[(&'a layout::Producer, i64)],
    ) -> Result<Sender<'a>> {
        let rates = hand.iter().flat_map(|(plan, _)| &plan.streams).map(|(_, rate)| *rate);
        let mut arrivals = Arrivals::new(rates.collect(), schedule.start)?;
        let (mut producers, mut routes) = (Vec::new(), Vec::new());
        for &(plan, id) in hand {
            let class = &plan.class;
            let batch_records = batch_records(class, bench.workload.random_share);
            routes.extend(plan.streams.iter().map(|&(partition, _)| Route {
                stream: Stream::new(id, class.linger, batch_records),
                stamp: Stamp {
                    producer: plan.no,
                    partition,
                    due: Time(0),
                    bytes: class.record_bytes,
                },
                producer: producers.len(),
                link: None,
                last_ack: Time(0),
                end: Offset(0),
            }));
            let first_spell = class.outages.map(|outages| arrivals.spell(outages.online));
            producers.push(Producer {
                class,
                links: Vec::new(),
                buffered_bytes: 0,
                last_due: Time(0),
                offline_until: Time(0),
                next_outage: first_spell.map_or(Time::NEVER, |spell| schedule.start + spell),
            });
        }
        Ok(Sender {
            bench,
            schedule,
            codec: Codec { version: produce_version },
            poll: Poll::new()?,
            arrivals,
            producers,
            routes,
            links: Vec::new(),
            timers: BinaryHeap::new(),
            tally: Tally::default(),
            acked: vec![Acked::default(); bench.layout.shares.len()],
            requests: requests::Scratch::new(bench.payloads),
            answers: answers::Scratch::default(),
        })
    }

    /// Offers the load, then waits for the last acknowledgements.
    pub fn run(mut self) -> Result<Evidence> {
        let mut events = Events::with_capacity(1024);
        let mut leaders = self.bench.leaders.changes();
        leaders.mark_changed();
        let mut next_patrol = Time(0);
        let mut next_tally = self.schedule.start + Duration::from_secs(1);
        loop {
            let now = Time::now();
            if leaders.has_changed()? {
                leaders.mark_unchanged();
                self.follow_leaders();
            }
            while let Some((due, route)) = self.arrivals.take(now.min(self.schedule.stop)) {
                self.tally.lag.record(now - due);
                self.admit(route, due);
            }
            while let Some(&Reverse((at, link))) = self.timers.peek().filter(|t| t.0.0 <= now) {
                self.timers.pop();
                if self.links[link].wake_at == at {
                    self.links[link].wake_at = Time::NEVER;
                    self.flush(link, now)?;
                }
            }
            if now >= next_tally {
                next_tally = next_tally + Duration::from_secs(1);
                self.bench.submit(std::mem::take(&mut self.tally));
            }
            if now >= next_patrol {
                next_patrol = now + PATROL_EVERY;
                self.patrol(now);
                let is_settled = || self.producers.iter().all(|p| p.buffered_bytes == 0);
                if now >= self.schedule.give_up || now >= self.schedule.stop && is_settled() {
                    return Ok(self.finish(now));
                }
            }

            self.wait(&mut events, now)?;
            for event in &events {
                self.on_event(event);
            }
        }
    }

    fn wait(&mut self, events: &mut Events, pass_began: Time) -> Result<()> {
        let timer = self.timers.peek().map_or(Time::NEVER, |timer| timer.0.0);
        let arrival = Some(self.arrivals.next).filter(|&next| next <= self.schedule.stop);
        let now = Time::now();
        let mut timeout = Duration::from_millis(1);
        if timer.min(arrival.unwrap_or(Time::NEVER)) < now + timeout {
            timeout = Duration::ZERO;
            if now < pass_began + NAP {
                std::thread::sleep(pass_began + NAP - now);
            }
        }
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error.into()),
            _ => Ok(()),
        }
    }

    fn admit(&mut self, index: usize, due: Time) {
        let route = &mut self.routes[index];
        let producer = &mut self.producers[route.producer];
        let bytes = u64::from(route.stamp.bytes);
        self.tally.flow.offered_records += 1;
        self.tally.flow.offered_bytes += bytes;
        if producer.buffered_bytes + bytes > producer.class.buffer_bytes {
            self.tally.flow.shed_records += 1;
            return;
        }
        producer.buffered_bytes += bytes;
        // What a van stores in a tunnel is due when it comes out: that wait is not the cluster's.
        producer.last_due = due.max(producer.offline_until).max(Time(producer.last_due.0 + 1));
        route.stream.dues.push_back(producer.last_due);
        if let Some(link) = route.link {
            let at = route.stream.ready_at();
            self.wake(link, at);
        }
    }

    /// Sees to it that the link is flushed no later than `at`.
    fn wake(&mut self, index: usize, at: Time) {
        let link = &mut self.links[index];
        let at = at.max(link.not_before);
        if at < link.wake_at && link.requests.len() < super::MAX_IN_FLIGHT {
            link.wake_at = at;
            self.timers.push(Reverse((at, index)));
        }
    }

    /// Moves each stream to its partition's leader, without waiting for the old one to answer.
    fn follow_leaders(&mut self) {
        for index in 0..self.routes.len() {
            let route = &mut self.routes[index];
            let partition = route.stamp.partition;
            let Some(leader) = self.bench.leaders.of(partition) else { continue };
            if let Some(old) = route.link {
                if self.links[old].broker == leader.broker {
                    continue;
                }
                self.links[old].routes.retain(|&other| other != index);
            }
            let links = &mut self.producers[route.producer].links;
            let known =
                links.iter().copied().find(|&link| self.links[link].broker == leader.broker);
            let link = known.unwrap_or_else(|| {
                links.push(self.links.len());
                self.links.push(Link::new(route.producer, leader.broker));
                self.links.len() - 1
            });
            route.link = Some(link);
            route.stream.rewind(Time(0));
            let at = route.stream.ready_at();
            let routes = &mut self.links[link].routes;
            let place = routes.partition_point(|&r| self.routes[r].stamp.partition < partition);
            routes.insert(place, index);
            self.wake(link, at);
        }
    }

    /// Looks for requests that are overdue, and for producers whose turn it is to drop off.
    fn patrol(&mut self, now: Time) {
        let mut is_overdue = false;
        for index in 0..self.links.len() {
            let link = &self.links[index];
            let waited = link.requests.front().map_or(Duration::ZERO, |(sent, _)| now - *sent);
            is_overdue |= waited > OVERDUE && !link.routes.is_empty();
            if waited > REQUEST_TIMEOUT {
                self.fail(index, "produce: timed out", now);
            }
        }
        if is_overdue {
            self.bench.leaders.doubt();
        }

        for producer in &mut self.producers {
            // It drops off between records, so that no latency includes the outage.
            if now >= producer.next_outage
                && producer.buffered_bytes == 0
                && let Some(outages) = producer.class.outages
            {
                let back = (now + self.arrivals.spell(outages.offline)).min(self.schedule.stop);
                producer.offline_until = back;
                producer.next_outage = back + self.arrivals.spell(outages.online);
                producer.links.iter().for_each(|&link| self.links[link].close());
            }
        }
    }

    fn finish(mut self, now: Time) -> Evidence {
        for route in self.routes {
            if let Some(&oldest) = route.stream.dues.front() {
                let gap = now - oldest.max(route.last_ack);
                self.tally.longest_gap = self.tally.longest_gap.max(gap);
                self.tally.error("produce: never acknowledged", route.stream.dues.len() as u64);
            }
            self.acked[route.stamp.partition.slot()].in_doubt += route.stream.in_doubt();
        }
        self.bench.submit(self.tally);
        let acked = self.bench.layout.topics.all_partitions().zip(self.acked).collect();
        Evidence { acked, ..Evidence::default() }
    }
}

/// How many records fill a batch. Like Java, it counts on the compression that it expects.
fn batch_records(class: &Producers, random_share: f64) -> usize {
    let ratio = if class.compression == Compression::None { 1.0 } else { random_share.max(0.1) };
    let room = f64::from(class.batch_bytes.saturating_sub(HEADER_BYTES));
    ((room / ratio / f64::from(class.record_bytes + RECORD_OVERHEAD_BYTES)) as usize).max(1)
}
