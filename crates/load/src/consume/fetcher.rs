//! Fetches a member's partitions from their leaders, one request at a time to each.
//!
//! Invariant: a partition has at most one fetcher, and a fetcher's partitions never change. When
//! a leader moves, the fetchers that it touches are replaced, along with their sessions.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic, ForgottenTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

use super::Reader;
use super::cursor::{Cursor, Pace};
use crate::check::{Offset, Wrong};
use crate::client::{
    BACK_OFF, BrokerId, Connection, Leader, OVERDUE, REQUEST_TIMEOUT, admin, unless_refused,
};
use crate::clock::Time;
use crate::layout::{GroupNo, Partition};
use crate::tally::cause;

const PATROL_EVERY: Duration = Duration::from_millis(100);
const NO_SESSION: i32 = -1;

pub type Cursors = BTreeMap<Partition, Rc<RefCell<Cursor>>>;

/// Keeps a fetcher running for each leader of `cursors`, until it is dropped.
pub async fn fetch_all(
    reader: &Rc<Reader>,
    group: GroupNo,
    pace: Option<Pace>,
    cursors: &Cursors,
) -> Infallible {
    let leaders = &reader.bench.leaders;
    let overdue = reader.bench.group(group).class.fetch_max_wait + OVERDUE;
    let mut changes = leaders.changes();
    let mut running = BTreeMap::<BrokerId, Running>::new();
    loop {
        changes.mark_unchanged();
        let mut wanted = BTreeMap::<BrokerId, Vec<_>>::new();
        for &partition in cursors.keys() {
            if let Some(Leader { broker, epoch }) = leaders.of(partition) {
                wanted.entry(broker).or_default().push((partition, epoch));
            }
        }
        running.retain(|broker, fetcher| wanted.get(broker) == Some(&fetcher.led));
        for (broker, led) in wanted {
            running
                .entry(broker)
                .or_insert_with(|| Running::start(reader, group, pace, broker, led, cursors));
        }

        while timeout(PATROL_EVERY, changes.changed()).await.is_err() {
            let (now, before) = (Time::now(), running.len());
            if running.values().any(|fetcher| now - fetcher.asked_at.get() > overdue) {
                leaders.doubt();
            }
            running.retain(|_, fetcher| now - fetcher.asked_at.get() < REQUEST_TIMEOUT);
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
        }
    }

    async fn fetch_until_broken(&mut self) -> Result<Infallible> {
        let bench = self.reader.bench.clone();
        let class = &bench.group(self.group).class;
        self.asked_at.set(Time::now());
        let address = bench.leaders.address(self.broker).context("the leader has no address")?;
        let mut connection = Connection::open(&address).await?;
        let sessions = class.fetch_sessions && connection.version::<FetchRequest>()? >= 7;
        let mut request = FetchRequest::default()
            .with_max_wait_ms(class.fetch_max_wait.as_millis() as i32)
            .with_min_bytes(class.fetch_min_bytes)
            .with_max_bytes(class.fetch_max_bytes)
            .with_session_epoch(if sessions { 0 } else { NO_SESSION });

        let mut round = 0;
        loop {
            round += 1;
            let now = Time::now();
            self.asked_at.set(now);
            if !self.slots.iter().any(|slot| self.wanted(slot, now).is_some()) {
                sleep(BACK_OFF).await;
                continue;
            }
            self.fill(&mut request, round, now, class.partition_max_bytes);
            let response = connection.call(&request).await?;
            unless_refused(response.error_code)?;
            if sessions {
                let next = request.session_epoch.checked_add(1).unwrap_or(1);
                request.session_epoch = if response.session_id == 0 { 0 } else { next };
                request.session_id = response.session_id;
            }
            self.on_response(response).await?;
        }
    }

    /// Takes all the records before it deals with any refusal, which may take a while.
    async fn on_response(&self, response: FetchResponse) -> Result<()> {
        let bench = &self.reader.bench;
        let now = Time::now();
        self.reader.tally.borrow_mut().flow.fetch_requests += 1;
        let mut refusals = Vec::new();
        for topic in response.responses {
            for data in topic.partitions {
                let partition =
                    bench.layout.topics.find(topic.topic.as_bytes(), data.partition_index);
                let at = self.slots.binary_search_by_key(&partition, |slot| Some(slot.partition));
                let slot = &self.slots[at.ok().context("fetched a partition not asked for")?];
                match data.error_code.err() {
                    None => self.take(slot, &data, now),
                    Some(code) => refusals.push((slot, code, data.current_leader)),
                }
            }
        }
        if refusals.is_empty() {
            return Ok(());
        }
        for (slot, code, hint) in refusals {
            let hint = Leader { broker: hint.leader_id, epoch: hint.leader_epoch };
            bench.leaders.learn([(slot.partition, hint)]);
            self.on_refusal(slot, code).await?;
        }
        bench.leaders.doubt();
        sleep(BACK_OFF).await;
        Ok(())
    }

    /// The offset to fetch from, unless the partition is paused.
    fn wanted(&self, slot: &Slot, now: Time) -> Option<Offset> {
        let cursor = slot.cursor.borrow();
        let is_ahead = self.pace.is_some_and(|pace| cursor.reached > pace.target(now));
        (!is_ahead && !cursor.is_stuck).then(|| cursor.next())
    }

    /// Lists every partition, or in a session only those that have moved or paused (KIP-227).
    fn fill(&mut self, request: &mut FetchRequest, round: usize, now: Time, max_bytes: i32) {
        let topics = &self.reader.bench.layout.topics;
        let (mut listed, mut forgotten) = (Vec::new(), Vec::new());
        // Brokers fill a response in the order asked, so the first place goes round.
        let first = round % self.slots.len();
        for at in (first..self.slots.len()).chain(0..first) {
            let wanted = self.wanted(&self.slots[at], now);
            let slot = &mut self.slots[at];
            let told = if request.session_id == 0 { None } else { slot.told };
            slot.told = wanted;
            let index = topics.index(slot.partition);
            match wanted {
                _ if wanted == told => {}
                None => forgotten.push((slot.partition, index)),
                Some(offset) => {
                    let entry = FetchPartition::default()
                        .with_partition(index)
                        .with_current_leader_epoch(slot.epoch)
                        .with_fetch_offset(offset.0 as i64)
                        .with_partition_max_bytes(max_bytes);
                    listed.push((slot.partition, entry));
                }
            }
        }
        request.topics.clear();
        request.topics.extend(topics.nest(listed).map(|(name, partitions)| {
            FetchTopic::default().with_topic(name).with_partitions(partitions)
        }));
        request.forgotten_topics_data.clear();
        request.forgotten_topics_data.extend(topics.nest(forgotten).map(|(name, partitions)| {
            ForgottenTopic::default().with_topic(name).with_partitions(partitions)
        }));
    }

    fn take(&self, slot: &Slot, data: &PartitionData, now: Time) {
        let Some(records) = data.records.as_ref().filter(|bytes| !bytes.is_empty()) else { return };
        let Cursor { reading, fresh_from, reached, is_stuck } = &mut *slot.cursor.borrow_mut();
        let mut tally = self.reader.tally.borrow_mut();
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
        if Offset::from_wire(data.high_watermark) == Some(reading.stretch.end) {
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
