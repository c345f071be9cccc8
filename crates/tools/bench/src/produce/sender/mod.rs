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
use super::nap::Nap;
use super::request::Codec;
use super::routes::{Route, RouteNo, Routes};
use super::stream::Batching;
use crate::batch::{HEADER_BYTES, RECORD_OVERHEAD_BYTES};
use crate::bench::Bench;
use crate::check::Acked;
use crate::client::{Leaders, OVERDUE, REQUEST_TIMEOUT};
use crate::clock::{Schedule, Time};
use crate::compression::Compression;
use crate::layout::{self, Partition, ProducerNo};
use crate::record::Stamp;
use crate::tally::Tally;
use crate::workload::Producers;

const PATROL_EVERY: Duration = Duration::from_millis(25);
/// Before the load, connections are opened this many a millisecond, so that no backlog overflows...
const OPENED_AT_ONCE: usize = 8;
/// ...and their handshakes are taken to be over after this long without a word.
const QUIET: Duration = Duration::from_millis(100);

pub struct Sender<'a> {
    bench: &'a Bench,
    codec: Codec,
    poll: Poll,
    nap: Nap,
    arrivals: Arrivals,
    /// The streams of closed loops whose last record is settled, and since when.
    awaited: Vec<(Time, RouteNo)>,
    producers: Vec<Producer<'a>>,
    routes: Routes,
    links: Vec<Link>,
    /// When to flush which link, soonest first.
    timers: BinaryHeap<Reverse<(Time, usize)>>,
    tally: Tally,
    /// By partition.
    acked: Vec<Acked>,
    sending: requests::Scratch,
    receiving: answers::Scratch,
}

struct Producer<'a> {
    no: ProducerNo,
    class: &'a Producers,
    leaders: &'a Leaders,
    links: Vec<usize>,
    buffered_bytes: u64,
    last_due: Time,
    /// While it is off the network, when it returns.
    offline_until: Time,
    next_outage: Time,
}

impl Producer<'_> {
    /// Of its records for a partition, but for when they are due.
    fn stamp(&self, partition: Partition) -> Stamp {
        Stamp { producer: self.no, partition, due: Time(0), bytes: self.class.record_bytes }
    }
}

impl<'a> Sender<'a> {
    /// Each producer comes with the id that the cluster gave it.
    pub fn new(
        bench: &'a Bench,
        produce_version: i16,
        hand: &[(&'a layout::Producer, i64)],
    ) -> Result<Sender<'a>> {
        let (mut producers, mut routes, mut rates) = (Vec::new(), Routes::default(), Vec::new());
        for &(plan, id) in hand {
            let class = &plan.class;
            let records = batch_records(class, bench.workload.compressed_share());
            let zone = bench.zone_of(plan.no).filter(|_| class.names_zone);
            let leaders = zone.map_or(&*bench.leaders, |zone| &zone.leaders);
            // Until leaders move, a link's routes lie side by side.
            let mut streams = plan.streams.clone();
            streams.sort_by_cached_key(|&(to, _)| (leaders.of(to).map(|l| l.broker), to));
            let partitions = streams.iter().map(|&(partition, _)| partition);
            routes.add(id, Batching { linger: class.linger, records }, partitions);
            rates.extend(
                streams.iter().map(|&(_, rate)| if class.awaits_each { 0.0 } else { rate }),
            );
            producers.push(Producer {
                no: plan.no,
                class,
                leaders,
                links: Vec::new(),
                buffered_bytes: 0,
                last_due: Time(0),
                offline_until: Time(0),
                next_outage: Time::NEVER,
            });
        }
        Ok(Sender {
            bench,
            codec: Codec { version: produce_version },
            poll: Poll::new()?,
            nap: Nap::within(hand.iter().map(|(plan, _)| plan.class.linger)),
            arrivals: Arrivals::new(rates)?,
            awaited: Vec::new(),
            producers,
            routes,
            links: Vec::new(),
            timers: BinaryHeap::new(),
            tally: Tally::default(),
            acked: vec![Acked::default(); bench.layout.shares.len()],
            sending: requests::Scratch::new(bench.payloads),
            receiving: answers::Scratch::default(),
        })
    }

    /// Opens every link, so that no record waits for that. One that fails is tried again later.
    pub fn connect(&mut self) -> Result<()> {
        let mut events = Events::with_capacity(1024);
        self.follow_leaders();
        for index in 0..self.links.len() {
            let _ = self.open(index);
            if (index + 1) % OPENED_AT_ONCE == 0 {
                std::thread::sleep(Duration::from_millis(1));
                self.listen(&mut events, Duration::ZERO)?;
            }
        }
        let give_up = Time::now() + REQUEST_TIMEOUT;
        loop {
            self.listen(&mut events, QUIET)?;
            if events.is_empty() || Time::now() >= give_up {
                return Ok(());
            }
        }
    }

    /// Offers the load, then waits for the last acknowledgements.
    pub fn run(mut self, schedule: Schedule) -> Result<()> {
        self.arrivals.start(schedule, self.bench.workload.warmup_share);
        let awaits =
            |&no: &RouteNo| self.producers[self.routes[no].producer as usize].class.awaits_each;
        self.awaited = self.routes.all().filter(awaits).map(|no| (schedule.start, no)).collect();
        for producer in &mut self.producers {
            if let Some(outages) = producer.class.outages {
                producer.next_outage = schedule.start + self.arrivals.spell(outages.online);
            }
        }
        let mut events = Events::with_capacity(1024);
        let mut changes = Vec::from_iter(self.bench.all_leaders().map(|it| it.changes()));
        changes[0].mark_changed();
        let mut next_patrol = Time(0);
        let mut next_tally = schedule.start + Duration::from_secs(1);
        loop {
            let now = Time::now();
            if changes.iter().any(|it| it.has_changed().is_ok_and(|it| it)) {
                changes.iter_mut().for_each(|it| it.mark_unchanged());
                self.follow_leaders();
            }
            while let Some((due, route)) = self.arrivals.take(now.min(schedule.stop)) {
                self.tally.lag.record(now - due);
                self.admit(route, due);
            }
            while let Some((due, route)) = self.awaited.pop_if(|(due, _)| *due <= now) {
                if due <= schedule.stop {
                    self.admit(route, due);
                }
            }
            self.fire_timers(now)?;
            if now >= next_tally {
                next_tally = next_tally + Duration::from_secs(1);
                self.submit();
            }
            if now >= next_patrol {
                next_patrol = now + PATROL_EVERY;
                self.patrol(now, schedule.stop);
                let is_settled = || self.producers.iter().all(|p| p.buffered_bytes == 0);
                if now >= schedule.give_up || (now >= schedule.stop && is_settled()) {
                    self.finish(now);
                    return Ok(());
                }
            }
            let timeout = self.nap.take(now, self.next_due(schedule.stop));
            self.listen(&mut events, timeout)?;
        }
    }

    fn fire_timers(&mut self, now: Time) -> Result<()> {
        while let Some(&Reverse((at, link))) = self.timers.peek()
            && at <= now
        {
            self.timers.pop();
            // A timer that was brought forward leaves its old entry behind.
            if self.links[link].wake_at == at {
                self.links[link].wake_at = Time::NEVER;
                self.flush(link, now)?;
            }
        }
        Ok(())
    }

    /// When it next has something to send or to admit.
    fn next_due(&self, stop: Time) -> Time {
        let timer = self.timers.peek().map_or(Time::NEVER, |&Reverse((at, _))| at);
        if self.arrivals.next() <= stop { timer.min(self.arrivals.next()) } else { timer }
    }

    fn listen(&mut self, events: &mut Events, timeout: Duration) -> Result<()> {
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
        events.iter().for_each(|event| self.on_event(event));
        Ok(())
    }

    fn admit(&mut self, no: RouteNo, due: Time) {
        let Route { producer, link, .. } = self.routes[no];
        let producer = &mut self.producers[producer as usize];
        let bytes = u64::from(producer.class.record_bytes);
        self.tally.flow.offered_records += 1;
        self.tally.flow.offered_bytes += bytes;
        if producer.buffered_bytes + bytes > producer.class.buffer_bytes {
            self.tally.flow.shed_records += 1;
            return;
        }
        producer.buffered_bytes += bytes;
        // What a van stores in a tunnel is due when it comes out: that wait is not the cluster's.
        producer.last_due = due.max(producer.offline_until).max(Time(producer.last_due.0 + 1));
        self.routes.change(no, |route| route.stream.dues.push_back(producer.last_due));
        if let Some(link) = link {
            self.wake(link as usize, self.routes.ready_at(no));
        }
    }

    fn leaders_of(&self, link: usize) -> &'a Leaders {
        self.producers[self.links[link].producer as usize].leaders
    }

    /// Sees to it that the link is flushed no later than `at`.
    fn wake(&mut self, index: usize, at: Time) {
        let link = &mut self.links[index];
        let at = at.max(link.not_before);
        if at < link.wake_at && !link.requests.is_full() {
            link.wake_at = at;
            self.timers.push(Reverse((at, index)));
        }
    }

    /// Moves each stream to its partition's leader, without waiting for the old one to answer.
    fn follow_leaders(&mut self) {
        for no in self.routes.all() {
            let Route { partition, producer, link, .. } = self.routes[no];
            let Producer { no: number, leaders, .. } = self.producers[producer as usize];
            let Some(leader) = leaders.of(partition) else { continue };
            if let Some(old) = link.map(|old| &mut self.links[old as usize]) {
                if old.broker == leader.broker {
                    continue;
                }
                old.routes.retain(|other| *other != no);
            }
            let links = &mut self.producers[producer as usize].links;
            let known =
                links.iter().copied().find(|&link| self.links[link].broker == leader.broker);
            let link = known.unwrap_or_else(|| {
                links.push(self.links.len());
                let zone = self.bench.zone_of(number).zip(leaders.rack(leader.broker));
                let crosses_racks = zone.map(|(zone, rack)| zone.rack != rack);
                self.links.push(Link::new(leader.broker, producer, crosses_racks));
                self.links.len() - 1
            });
            self.routes.change(no, |route| {
                route.link = Some(link as u32);
                route.stream.rewind(Time(0));
            });
            let routes = &mut self.links[link].routes;
            routes.insert(routes.partition_point(|&r| self.routes[r].partition < partition), no);
            self.wake(link, self.routes.ready_at(no));
        }
    }

    /// Looks for requests that are overdue, and for producers whose turn it is to drop off.
    fn patrol(&mut self, now: Time, stop: Time) {
        for index in 0..self.links.len() {
            let link = &self.links[index];
            let waited = link.requests.first().map_or(Duration::ZERO, |sent| now - sent.at);
            if waited > OVERDUE && !link.routes.is_empty() {
                self.leaders_of(index).doubt();
            }
            if waited > REQUEST_TIMEOUT {
                self.fail(index, "produce: timed out", now);
            }
        }

        for producer in &mut self.producers {
            // It drops off between records, so that no latency includes the outage.
            if now >= producer.next_outage
                && producer.buffered_bytes == 0
                && let Some(outages) = producer.class.outages
            {
                let back = (now + self.arrivals.spell(outages.offline)).min(stop);
                producer.offline_until = back;
                producer.next_outage = back + self.arrivals.spell(outages.online);
                producer.links.iter().for_each(|&link| self.links[link].close());
            }
        }
    }

    fn finish(mut self, now: Time) {
        for route in self.routes.all().map(|no| &self.routes[no]) {
            if let Some(&oldest) = route.stream.dues.front() {
                let gap = now - oldest.max(route.last_ack);
                self.tally.longest_gap = self.tally.longest_gap.max(gap);
                self.tally.error("produce: never acknowledged", route.stream.dues.len() as u64);
            }
            self.acked[route.partition.slot()].in_doubt += route.stream.in_doubt();
        }
        self.submit();
    }

    fn submit(&mut self) {
        let all = self.bench.layout.topics.all_partitions().zip(&mut self.acked);
        let acked = all.filter_map(|(partition, acked)| Some((partition, acked.take()?))).collect();
        self.bench.submit(Tally { acked, ..std::mem::take(&mut self.tally) });
    }
}

/// How many records fill a batch. Like Java, it counts on the compression that it expects.
fn batch_records(class: &Producers, compressed_share: f64) -> usize {
    let ratio = if class.compression == Compression::None { 1.0 } else { compressed_share };
    let room = f64::from(class.batch_bytes.saturating_sub(HEADER_BYTES));
    ((room / ratio / f64::from(class.record_bytes + RECORD_OVERHEAD_BYTES)) as usize).max(1)
}
