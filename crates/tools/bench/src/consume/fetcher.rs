//! Fetches a member's partitions from their `sources`, one request at a time to each.
//!
//! Invariant: a partition has at most one fetcher, and a fetcher's partitions never change. When
//! a source changes, the fetchers that it touches are replaced, along with their sessions.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::FetchRequest;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::sleep;

use super::Reader;
use super::cursor::{Cursor, Pace};
use super::request::{Answer, Position, Request};
use super::sources::Sources;
use crate::admin;
use crate::check::{Offset, Wrong};
use crate::client::{
    BACK_OFF, BrokerId, Connection, OVERDUE, REQUEST_TIMEOUT, connect, unless_refused,
};
use crate::clock::Time;
use crate::layout::{GroupNo, Partition};
use crate::tally::cause;

const PATROL_EVERY: Duration = Duration::from_millis(100);

pub type Cursors = BTreeMap<Partition, Rc<RefCell<Cursor>>>;

/// Keeps a fetcher running for each source of `cursors`, until it is dropped.
pub async fn fetch_all(
    reader: &Rc<Reader>,
    group: GroupNo,
    place: usize,
    pace: Option<Pace>,
    cursors: &Cursors,
) -> Infallible {
    let leaders = &reader.bench.leaders;
    let sources = Rc::new(Sources::new(leaders.rack_in_turn(place)));
    let overdue = reader.bench.group(group).class.fetch_max_wait + OVERDUE;
    let mut changes = leaders.changes();
    let mut running = BTreeMap::<BrokerId, Running>::new();
    loop {
        changes.mark_unchanged();
        let mut wanted = BTreeMap::<BrokerId, Vec<_>>::new();
        for &partition in cursors.keys() {
            if let Some(leader) = leaders.of(partition) {
                let broker = sources.of(partition, leader);
                wanted.entry(broker).or_default().push((partition, leader.epoch));
            }
        }
        running.retain(|broker, fetcher| wanted.get(broker) == Some(&fetcher.led));
        for (broker, led) in wanted {
            running.entry(broker).or_insert_with(|| {
                Running::start(reader, group, pace, broker, led, cursors, &sources)
            });
        }

        loop {
            tokio::select! {
                _ = changes.changed() => break,
                () = sources.changed.notified() => break,
                () = sleep(PATROL_EVERY) => {}
            }
            let (now, before) = (Time::now(), running.len());
            if running.values().any(|fetcher| now - fetcher.asked_at.get() > overdue) {
                leaders.doubt();
            }
            let is_timed_out = |_: &_, it: &mut Running| now - it.asked_at.get() >= REQUEST_TIMEOUT;
            for (_, fetcher) in running.extract_if(.., is_timed_out) {
                fetcher.led.iter().for_each(|&(partition, _)| sources.back_to_leader(partition));
            }
            if running.len() < before {
                reader.tally.borrow_mut().retry("fetch: timed out");
                break;
            }
        }
    }
}

struct Running {
    /// Its partitions, each with its leader's epoch.
    led: Vec<(Partition, i32)>,
    asked_at: Rc<Cell<Time>>,
    task: JoinHandle<()>,
}

impl Running {
    fn start(
        reader: &Rc<Reader>,
        group: GroupNo,
        pace: Option<Pace>,
        broker: BrokerId,
        led: Vec<(Partition, i32)>,
        cursors: &Cursors,
        sources: &Rc<Sources>,
    ) -> Running {
        let slots = led.iter().map(|&(partition, epoch)| Slot {
            partition,
            epoch,
            cursor: cursors[&partition].clone(),
            told: None,
        });
        let asked_at = Rc::new(Cell::new(Time::NEVER));
        let fetcher = Fetcher {
            reader: reader.clone(),
            group,
            pace,
            broker,
            sources: sources.clone(),
            is_in_another_rack: reader.bench.leaders.rack(broker) != sources.rack,
            slots: slots.collect(),
            asked_at: asked_at.clone(),
        };
        Running { led, asked_at, task: spawn_local(fetcher.run()) }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Fetcher {
    reader: Rc<Reader>,
    group: GroupNo,
    pace: Option<Pace>,
    broker: BrokerId,
    sources: Rc<Sources>,
    is_in_another_rack: bool,
    /// Sorted by partition.
    slots: Vec<Slot>,
    asked_at: Rc<Cell<Time>>,
}

struct Slot {
    partition: Partition,
    epoch: i32,
    cursor: Rc<RefCell<Cursor>>,
    /// The offset that the broker's session holds for it.
    told: Option<Offset>,
}

impl Fetcher {
    async fn run(mut self) {
        loop {
            let Err(error) = self.fetch_until_broken().await;
            let cause = match error.downcast_ref() {
                Some(&code) => cause("fetch", code),
                None => "fetch: connection lost".to_owned(),
            };
            self.reader.tally.borrow_mut().retry(&cause);
            self.reader.bench.leaders.doubt();
            sleep(BACK_OFF).await;
            self.slots.iter().for_each(|slot| self.sources.back_to_leader(slot.partition));
        }
    }

    async fn fetch_until_broken(&mut self) -> Result<Infallible> {
        let bench = self.reader.bench.clone();
        let (class, topics) = (&bench.group(self.group).class, &bench.layout.topics);
        self.asked_at.set(Time::now());
        let mut connection = self.idle_or_new_connection().await?;
        let version = connection.version::<FetchRequest>()?;
        let mut request = Request::new(version, class);
        request.rack = self.sources.rack.clone().filter(|_| class.client_rack).unwrap_or_default();

        let mut round = 0;
        loop {
            round += 1;
            let now = Time::now();
            self.asked_at.set(now);
            if !self.slots.iter().any(|slot| self.wanted(slot, now).is_some()) {
                sleep(BACK_OFF).await;
                continue;
            }
            self.fill(&mut request, round, now);
            let write = |out: &mut _| {
                request.write(out, topics);
                Ok(())
            };
            let body = connection.exchange::<FetchRequest>(version, write).await?;
            let response = request.read_response(&body, topics).context("a malformed response")?;
            unless_refused(response.error_code)?;
            request.follow(response.session_id);
            if response.answers.iter().any(|it| it.preferred.is_some() || it.error_code != 0) {
                // This fetcher may be replaced while it deals with those.
                self.sources.idle.borrow_mut().insert(self.broker, connection);
                self.on_answers(&response.answers).await?;
                connection = self.idle_or_new_connection().await?;
            } else {
                self.on_answers(&response.answers).await?;
            }
        }
    }

    async fn idle_or_new_connection(&self) -> Result<Connection> {
        if let Some(idle) = self.sources.idle.borrow_mut().remove(&self.broker) {
            return Ok(idle);
        }
        let address = self.reader.bench.leaders.address(self.broker);
        connect(&address.context("the leader has no address")?).await
    }

    /// Takes all the records before it deals with any refusal, which may take a while.
    async fn on_answers(&self, answers: &[Answer<'_>]) -> Result<()> {
        let bench = &self.reader.bench;
        let now = Time::now();
        self.reader.tally.borrow_mut().flow.fetch_requests += 1;
        let (mut refusals, mut is_redirected) = (Vec::new(), false);
        for answer in answers {
            let at = self.slots.binary_search_by_key(&answer.partition, |slot| slot.partition);
            let slot = &self.slots[at.ok().context("fetched a partition not asked for")?];
            match (answer.error_code.err(), answer.preferred) {
                (None, None) => self.take(slot, answer, now),
                (None, Some(replica)) => {
                    self.sources.prefer(slot.partition, replica, slot.epoch);
                    is_redirected = true;
                }
                (Some(code), _) => refusals.push((slot, code, answer.hint)),
            }
        }
        if is_redirected {
            // It is about to be replaced, and must not ask for those partitions again.
            sleep(BACK_OFF).await;
        }
        if refusals.is_empty() {
            return Ok(());
        }
        for &(slot, code, hint) in &refusals {
            bench.leaders.learn(hint.map(|hint| (slot.partition, hint)));
            self.on_refusal(slot, code).await?;
        }
        bench.leaders.doubt();
        sleep(BACK_OFF).await;
        refusals.iter().for_each(|(slot, ..)| self.sources.back_to_leader(slot.partition));
        Ok(())
    }

    /// The offset to fetch from, unless the partition is paused.
    fn wanted(&self, slot: &Slot, now: Time) -> Option<Offset> {
        let cursor = slot.cursor.borrow();
        let is_ahead = self.pace.is_some_and(|pace| cursor.reached > pace.target(now));
        (!is_ahead && !cursor.is_stuck).then(|| cursor.next())
    }

    /// Lists every partition, or in a session only those that have moved or paused (KIP-227).
    fn fill(&mut self, request: &mut Request, round: usize, now: Time) {
        request.listed.clear();
        request.forgotten.clear();
        // Brokers fill a response in the order asked, so the first place goes round.
        let first = round % self.slots.len();
        for at in (first..self.slots.len()).chain(0..first) {
            let wanted = self.wanted(&self.slots[at], now);
            let slot = &mut self.slots[at];
            let told = slot.told.filter(|_| request.is_in_session());
            slot.told = wanted;
            match wanted.map(|offset| Position { offset, leader_epoch: slot.epoch }) {
                _ if wanted == told => {}
                None => request.forgotten.push((slot.partition, ())),
                Some(position) => request.listed.push((slot.partition, position)),
            }
        }
    }

    fn take(&self, slot: &Slot, &Answer { records, end, .. }: &Answer, now: Time) {
        if records.is_empty() {
            return;
        }
        let Cursor { reading, fresh_from, reached, is_stuck } = &mut *slot.cursor.borrow_mut();
        let mut tally = self.reader.tally.borrow_mut();
        if self.sources.rack.is_some() {
            tally.flow.fetched_bytes_in_racks += records.len() as u64;
        }
        if self.is_in_another_rack {
            tally.flow.fetched_bytes_across_racks += records.len() as u64;
        }
        let checked =
            reading.read(records, &mut self.reader.unpacked.borrow_mut(), |offset, stamp| {
                *reached = stamp.due;
                if self.pace.is_some() {
                    tally.flow.replayed_bytes += u64::from(stamp.bytes);
                } else if offset >= *fresh_from {
                    tally.flow.read_bytes += u64::from(stamp.bytes);
                    tally.end_to_end.record(now - stamp.due);
                }
            });
        if end == Some(reading.stretch.end) {
            *reached = now;
        }
        if let Err(violation) = checked {
            *is_stuck = true;
            self.reader.bench.accuse(violation);
        }
    }

    async fn on_refusal(&self, slot: &Slot, code: ResponseError) -> Result<()> {
        let cause = cause("fetch", code);
        match code {
            // The codes that Java's consumer keeps from the application.
            ResponseError::NotLeaderOrFollower
            | ResponseError::ReplicaNotAvailable
            | ResponseError::KafkaStorageError
            | ResponseError::FencedLeaderEpoch
            | ResponseError::UnknownLeaderEpoch
            | ResponseError::OffsetNotAvailable
            | ResponseError::UnknownTopicOrPartition
            | ResponseError::UnknownServerError => self.reader.tally.borrow_mut().retry(&cause),
            _ => self.reader.tally.borrow_mut().error(&cause, 1),
        }
        if code == ResponseError::OffsetOutOfRange {
            self.skip_expired(slot).await?;
        }
        Ok(())
    }

    /// Retention may have overtaken the reader. If it has not, records that were there are gone.
    async fn skip_expired(&self, slot: &Slot) -> Result<()> {
        let (bench, partition) = (&self.reader.bench, slot.partition);
        let starts =
            admin::list_offsets(bench, &[partition], admin::EARLIEST, REQUEST_TIMEOUT).await?;
        let start = *starts.get(&partition).context("the partition has no start")?;
        let mut cursor = slot.cursor.borrow_mut();
        if start > cursor.next() {
            let old =
                std::mem::replace(&mut cursor.reading, bench.reading(self.group, partition, start));
            self.reader.findings.borrow_mut().evidence.stretches.push(old.stretch);
        } else {
            cursor.is_stuck = true;
            bench.accuse(cursor.reading.violation(Wrong::Lost));
        }
        Ok(())
    }
}
