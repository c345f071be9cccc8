//! Produce, the hot path: decoded in place, answered straight into the connection's outbox.
//!
//! A request is [`Checking`] while its batches are validated, and [`Producing`] while the node has
//! them. Then `response` writes what became of each.
//!
//! A small request allocates nothing. It is checked in the buffer that it was read into, and the router
//! copies its batches from there. What its response needs is kept in `lists`.
//!
//! Invariant: no batch reaches the node unless the whole frame is well formed and that batch valid.

mod inflating;
mod linked;
mod lists;
mod recent_topics;
mod response;
mod transactional;
mod waiting_users;

use std::cell::LazyCell;
use std::hash::Hash;
use std::ops::Range;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::Instant;
use uuid::Uuid;
use weir_access::{Operation, Resource};
use weir_catalog::{TimestampType, Topic};
use weir_group::KnownTopics;
use weir_node::{Appended, Refusal, Reply, Request, View, WriteTimes};
use weir_types::timing::clients;
use weir_types::{
    BadBatch, Batch, BatchRules, BatchView, Flow, PartitionId, ProducerEpoch, Sequence, Timestamp,
    TopicId, TransactionProtocol, prefetch, prefetch_whole,
};

use self::inflating::{Refused, Validating, in_name_of, validate_elsewhere, validate_here};
use self::linked::Currency;
use self::lists::Lists;
pub use self::lists::SpareLists;
pub use self::recent_topics::RecentTopics;
use self::transactional::InTransaction;
pub use self::waiting_users::WaitingUsers;
use crate::accounts::Usage;
use crate::api::Api;
use crate::call::mismatched;
use crate::client::Client;
use crate::client::behind_refusals::{BehindRefusals, Verdict};
use crate::codec::Malformed;
use crate::codes::{self, Unfit};
use crate::frame::Frame;
use crate::names::{locate, topic_by_uuid};
use crate::quirks::pipelining;
use crate::version_6::late_records;
use crate::{Backend, Closed, Wire};

/// What one partition of a request costs in flight, here and in the node, besides its batch.
const PART_OVERHEAD: usize = 192;

/// A request is decoded, handed to the node and answered in one step each. No stock client fits this
/// many batches into its default megabyte.
const MOST_PARTS: usize = 1 << 14;

/// What one request's batches may grow by, where they are stored plain. Any more stay as they were sent.
const MOST_GROWTH: usize = 8 << 20;

/// In one response. A stock client's batch has no more than 10,000 records by default.
const MOST_BAD_RECORDS: usize = 1 << 14;

/// So many bytes of plain batches take microseconds to validate, and so need no look at the clock.
const BYTES_BETWEEN_LOOKS: usize = 16 << 10;

/// From this version on, a topic goes by its id and not by its name.
const TOPIC_IDS_FROM: i16 = 13;

/// A decoded request whose batches are being validated.
pub struct Checking {
    request: Produce,
    timeout_ms: i32,
    /// The first topic that did not exist when the request was read.
    next_topic: TopicId,
    marks_first_attempts: bool,
    checked: usize,
    valid: Vec<(PartitionId, Batch)>,
    /// What those have grown by, where they are stored plain.
    grown_bytes: usize,
    /// The batch of the part that was last checked, while another thread has it, and the most that it may
    /// take once it is plain.
    elsewhere: Option<(PartitionId, Validating, usize)>,
    currency: Currency,
}

/// A request that waits for the node.
pub struct Producing<B: Backend> {
    request: Produce,
    /// `None` if no batch was valid.
    answer: Option<B::Answer>,
}

struct Produce {
    /// It has no bytes once its batches have gone to the node.
    frame: Frame,
    acks: i16,
    transactional: Option<Box<InTransaction>>,
    lists: Lists,
    /// Read once for all its batches.
    wall: Option<Timestamp>,
    is_wall_in_doubt: bool,
    /// Some batch of it is.
    is_from_kafkajs: bool,
    /// Its answer may have changed the connection's notes of refusals.
    is_noted: bool,
    /// The places of a part and of a record for which its batch was refused, in order.
    bad_records: Vec<(usize, u32)>,
}

/// One partition of a request.
struct Part {
    /// In the list of topics.
    topic: Span,
    index: i32,
    /// In the frame.
    batch: Span,
    /// What its batch's header claims, even if that is not valid.
    sequence: Option<Sequence>,
    records: u32,
    validity: Result<Valid, Unfit>,
}

/// A range in half the room, since no frame is as large as 4 GiB.
#[derive(Clone, Copy, PartialEq)]
struct Span {
    start: u32,
    end: u32,
}

#[derive(Clone, Copy)]
struct Valid {
    topic: TopicId,
    timestamp_type: TimestampType,
    is_from_kafkajs: bool,
}

impl Checking {
    pub fn decode(frame: Frame, view: &View, spare: &SpareLists) -> Result<Self, Malformed> {
        let mut body = frame.body();
        let id = body.string()?.filter(|id| !id.is_empty());
        let transactional = id.map(|id| InTransaction::new(&frame.bytes[id], frame.version));
        let (acks, timeout_ms) = (body.i16()?, body.i32()?);
        let mut lists = spare.take();
        let Lists { parts, topics, .. } = &mut lists;
        for _ in 0..body.count()? {
            let topic = if frame.version >= TOPIC_IDS_FROM {
                &frame.bytes[body.skip(size_of::<Uuid>())?]
            } else {
                body.topic_name()?
            };
            let start = topics.len();
            topics.extend_from_slice(topic);
            let topic = Span::from(start..topics.len());
            let count = body.count()?;
            if parts.len() + count > MOST_PARTS {
                return Err(Malformed);
            }
            for _ in 0..count {
                let (index, batch) = (body.i32()?, body.blob()?.unwrap_or_default());
                body.end_struct()?;
                let validity = Err(Unfit::UnknownPartition);
                let header = BatchView::first_of(&frame.bytes[batch.clone()]);
                let sequence = header.and_then(BatchView::sequence);
                let records = header.map_or(0, BatchView::record_count);
                parts.push(Part { topic, index, batch: batch.into(), sequence, records, validity });
            }
            body.end_struct()?;
        }
        body.end_struct()?;
        let valid = spare.batches.take();
        let request = Produce {
            frame,
            acks,
            transactional,
            lists,
            wall: None,
            is_wall_in_doubt: false,
            is_from_kafkajs: false,
            is_noted: false,
            bad_records: Vec::new(),
        };
        let next_topic = view.catalog.next_topic_id();
        let marks_first_attempts = view.catalog.cluster_version().marks_first_attempts();
        Ok(Self {
            request,
            timeout_ms,
            next_topic,
            marks_first_attempts,
            checked: 0,
            valid,
            grown_bytes: 0,
            elsewhere: None,
            currency: Currency::Unasked,
        })
    }

    pub fn wants_acks(&self) -> bool {
        self.request.acks != 0
    }

    /// How long its client waits for the answer, or with `acks=0` for the request to be read.
    pub fn timeout(&self) -> Duration {
        match self.timeout_ms {
            ..=0 => clients::REQUEST_TIMEOUT,
            given => Duration::from_millis(given as u64),
        }
    }

    pub fn bytes(&self) -> usize {
        let growth = self.grown_bytes + self.elsewhere.as_ref().map_or(0, |&(.., most)| most);
        self.request.frame.bytes.len() + self.request.lists.parts.len() * PART_OVERHEAD + growth
    }

    /// It must wait, and so gives the thread's buffer back.
    pub fn keep(&mut self) {
        let frame = &mut self.request.frame;
        if std::mem::take(&mut frame.is_borrowed) {
            let copy = Bytes::copy_from_slice(&frame.bytes);
            self.valid.iter_mut().for_each(|(_, batch)| batch.move_to_copy(&frame.bytes, &copy));
            frame.bytes = copy;
        }
    }

    /// Validates batches until all are done (true), the turn is over, or one has gone to another
    /// thread. A request may hold thousands.
    pub fn advance(
        &mut self,
        wire: &Wire<impl Backend>,
        client: &Client,
        user_has_room: impl FnOnce() -> bool,
        turn_is_over: &impl Fn() -> bool,
    ) -> bool {
        let has_room = LazyCell::new(user_has_room);
        let view = wire.backend.view();
        let (mut last_topic, mut unclocked_bytes) = (None, 0);
        for place in self.checked..self.request.lists.parts.len() {
            if unclocked_bytes >= BYTES_BETWEEN_LOOKS {
                if turn_is_over() {
                    return false;
                }
                unclocked_bytes = 0;
            }
            let mut validity =
                self.check(place, wire, client, &view, || *has_room, &mut last_topic);
            if let Err(Unfit::Linked) = validity {
                let Some(unfit) = self.currency.refusal(&wire.backend, &view) else { return false };
                validity = Err(unfit);
            }
            let part = &mut self.request.lists.parts[place];
            part.validity = validity;
            let batch = BatchView::first_of(part.batch.of(&self.request.frame.bytes));
            unclocked_bytes += match batch.is_some_and(BatchView::is_compressed) {
                true => BYTES_BETWEEN_LOOKS,
                false => PART_OVERHEAD + part.batch.range().len(),
            };
            self.checked += 1;
            if self.waits() {
                return false;
            }
        }
        true
    }

    /// Whether it may not advance until an earlier request of its connection is answered.
    #[inline]
    pub fn awaits_an_answer(&self, client: &Client) -> bool {
        let (request, behind) = (&self.request, &client.producer.behind_refusals);
        !behind.is_empty()
            && request.lists.parts.iter().any(|part| {
                part.sequence
                    .is_some_and(|it| behind.awaits_an_answer(request.partition_of(part), it))
            })
    }

    /// Whether another thread has one of its batches, or the catalog is being asked.
    pub fn waits(&self) -> bool {
        self.elsewhere.is_some() || matches!(self.currency, Currency::Asking(_))
    }

    /// Ready once it no longer [`waits`](Self::waits), and may advance.
    pub fn poll_ready(&mut self, cx: &mut Context) -> Poll<()> {
        if let Some((partition, validating, _)) = &mut self.elsewhere {
            let (place, partition) = (self.checked - 1, *partition);
            match ready!(validating.poll_unpin(cx)) {
                Ok(batch) => self.accept(place, partition, batch),
                Err(refused) => {
                    self.request.lists.parts[place].validity =
                        Err(self.request.blame(place, refused));
                }
            }
            self.elsewhere = None;
        }
        self.currency.poll_ready(cx)
    }

    /// Adds the batch of the part at `place` to `valid`, if it is. `last_topic` is the last that this
    /// client was found to be allowed to write to.
    fn check<'v>(
        &mut self,
        place: usize,
        wire: &Wire<impl Backend>,
        client: &Client,
        view: &'v View,
        user_has_room: impl FnOnce() -> bool,
        last_topic: &mut Option<(Span, &'v Topic)>,
    ) -> Result<Valid, Unfit> {
        let Produce { frame, acks, transactional, lists, wall, is_wall_in_doubt, .. } =
            &mut self.request;
        if !matches!(acks, -1..=1) {
            return Err(Unfit::BadAcks);
        }
        let part = &lists.parts[place];
        if let Some(transactional) = transactional {
            transactional.admit(wire, client, view, part.batch.of(&frame.bytes))?;
        }
        let topic = match *last_topic {
            Some((given, topic)) if given == part.topic => topic,
            _ => {
                let given = part.topic.of(&lists.topics);
                let topic = writable_topic(given, frame.version, wire, client, view)?;
                // It has taken the name while the request waited, so its client meant another.
                if frame.version < TOPIC_IDS_FROM
                    && view.catalog.named_at(topic.id) >= self.next_topic
                {
                    return Err(Unfit::UnknownPartition);
                }
                last_topic.insert((part.topic, topic)).1
            }
        };
        let (partition, _) = locate(Some(topic), part.index).ok_or(Unfit::UnknownPartition)?;
        let named = (part.topic.of(&lists.topics), part.index);
        if part.sequence.is_some_and(|it| client.producer.behind_refusals.holds_back(named, it)) {
            return Err(Unfit::BehindARefusal);
        }

        let wall = *wall.get_or_insert_with(|| wire.backend.wall());
        let (range, sent) = (part.batch.range(), part.batch.of(&frame.bytes));
        let of_topic = linked::rules(wire, client, view, topic, sent, transactional.is_some())?;
        let may_grow = of_topic.plain_within > 0
            && view.catalog.cluster_version().stores_batches_plain()
            && user_has_room();
        let room =
            if may_grow { sent.len() + MOST_GROWTH.saturating_sub(self.grown_bytes) } else { 0 };
        let plain_within = of_topic.plain_within.min(room);
        let rules = BatchRules {
            in_transaction: transactional.is_some(),
            plain_within,
            knows_time: !view.time.is_unknown,
            most_before: of_topic.most_before.saturating_add(view.time.held_ahead_by()),
            ..of_topic
        };
        *is_wall_in_doubt |= view.time.is_unknown;
        let (profile, acknowledged) = (client.profile.get(), &client.producer.acknowledged);
        let reuse =
            pipelining::reuse(&view.catalog, profile, acknowledged, frame.version, partition, sent);
        let has_an_old_id = client.pass.is_some()
            && transactional.is_none()
            && part.sequence.is_some_and(|it| view.catalog.is_old_producer(it.producer));
        match validate_here(&frame.bytes, range.clone(), rules, wall) {
            Some(Ok(batch)) => {
                let batch = in_name_of(client.owner(), has_an_old_id, batch)
                    .noting(reuse)
                    .sent_by(client.user_key());
                self.accept(place, partition, batch);
            }
            Some(Err(refused)) => return Err(self.request.blame(place, refused)),
            None => {
                self.keep();
                let bytes = self.request.frame.bytes.slice(range);
                let fairness = wire.config.fairness.clone();
                let validity =
                    validate_elsewhere(fairness, client, reuse, has_an_old_id, bytes, rules, wall);
                self.elsewhere = Some((partition, validity, plain_within));
            }
        }
        let (timestamp_type, is_from_kafkajs) = (topic.settings.timestamp_type, reuse.is_some());
        self.request.is_from_kafkajs |= is_from_kafkajs;
        Ok(Valid { topic: topic.id, timestamp_type, is_from_kafkajs })
    }

    fn accept(&mut self, place: usize, partition: PartitionId, batch: Batch) {
        let sent = self.request.lists.parts[place].batch.range().len();
        self.grown_bytes += batch.bytes().len().saturating_sub(sent);
        self.valid.push((partition, batch));
    }

    /// Known once its batches have been validated.
    pub fn classic_producer(&self) -> Option<ProducerEpoch> {
        let transactor = self.request.transactional.as_ref()?.transactor.as_ref()?;
        (transactor.protocol == TransactionProtocol::Classic).then_some(transactor.instance)
    }

    pub fn usage(&self) -> Usage<u64> {
        let (bytes_in, batches) =
            (self.request.batch_bytes() as u64, self.request.lists.parts.len() as u64);
        Usage { bytes_in, requests: 1, batches, ..Usage::default() }
    }

    /// If this broker has kept it waiting, that began no earlier than `held_since`.
    pub fn submit<B: Backend>(
        self,
        wire: &Wire<B>,
        client: &Client,
        flow: Flow,
        held_since: Option<Instant>,
    ) -> Producing<B> {
        let Self { mut request, mut valid, marks_first_attempts, .. } = self;
        let (via, is_in_this_zone) = (client.via(wire), client.is_in_this_zone(wire));
        for (_, batch) in &mut valid {
            batch.set_via(via);
            batch.set_may_be_proxied(is_in_this_zone);
            batch.set_flow(flow);
            batch.set_first_attempt(marks_first_attempts);
        }
        let behind = &client.producer.behind_refusals;
        if valid.len() < request.lists.parts.len() || !behind.is_empty() {
            request.note_submitted(behind, &mut valid);
        }
        let transactor = request.transactional.as_mut().and_then(|it| it.transactor.take());
        let last_heard = &client.producer.last_heard;
        // At any retry KafkaJS can drop records. Its own next batch collides with a late one instead.
        let is_spared = || {
            request.is_from_kafkajs
                || late_records::are_spared(&wire.backend.view().catalog, client.profile.get())
        };
        let may_be_asked = transactor.is_some() && !is_spared();
        if transactor.is_some() {
            request.writes().for_each(|it| last_heard.note_arrived(it));
        }
        let results = &mut request.lists.results;
        let mut answer = (!valid.is_empty()).then(|| match transactor {
            None => wire.backend.produce(&mut valid, std::mem::take(results)),
            Some(it) => wire.backend.ask(Request::ProduceInTransaction(
                it,
                std::mem::take(&mut valid),
                WriteTimes {
                    held_since: held_since.map(|it| wire.backend.moment(it)),
                    sent_since: may_be_asked.then(|| wire.backend.moment(last_heard.at())),
                },
            )),
        });
        if let Some(answer) = answer.as_mut().filter(|_| request.acks == 0) {
            wire.backend.never_withdraw(answer);
        }
        wire.spare_lists.batches.set(valid);
        request.frame.bytes = Bytes::new();
        Producing { request, answer }
    }
}

impl<B: Backend> Producing<B> {
    #[inline]
    pub fn warm_up(&self) {
        prefetch_whole(self);
        prefetch(&self.request.lists.parts);
        prefetch(&self.request.lists.topics);
    }

    /// Whether its connection keeps a note of what becomes of it.
    pub fn is_remembered(&self) -> bool {
        self.request.is_from_kafkajs
            || self.request.is_noted
            || self.request.lists.parts.iter().any(|it| it.validity.is_err())
    }

    /// Appends the response to `out` once the node has answered. The metrics then say that it `took` so long.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        wire: &Wire<B>,
        client: &Client,
        took: Duration,
        out: &mut Vec<u8>,
    ) -> Poll<Result<(), Closed>> {
        let results = match &mut self.answer {
            Some(answer) => match ready!(answer.poll_unpin(cx)) {
                Reply::Produced(results) => results,
                other => mismatched(other),
            },
            None => Vec::new(),
        };
        self.request.count(&results, took, &mut wire.meters.tally());
        let behind = &client.producer.behind_refusals;
        if !behind.is_empty() || results.contains(&Err(Refusal::UnknownProducer)) {
            self.request.note_answered(behind, &results);
        }
        if results.contains(&Err(Refusal::TooManyProducers)) {
            wire.config.waiting_users.note(client.user());
        }
        if self.request.transactional.is_some() {
            let refused = self
                .request
                .writes()
                .zip(&results)
                .filter(|(_, it)| matches!(it, Err(Refusal::Transaction(_))));
            refused.for_each(|(write, _)| client.producer.last_heard.note_refused(write));
        }
        let has_failed = || {
            results.iter().filter(|result| result.is_ok()).count() < self.request.lists.parts.len()
        };
        let (account, produced) = (client.account(), || self.request.batch_bytes());
        let throttle_millis = account.throttle_millis(wire.thread, Api::Produce, produced);
        client.producer.told_to_wait.note(&account, throttle_millis);
        if self.request.acks != 0 {
            self.request.respond(&results, wire, client, throttle_millis, out);
        } else if has_failed() {
            return Poll::Ready(Err(Closed::UnacknowledgedProduceFailed));
        }
        wire.spare_lists.give_back(Lists { results, ..std::mem::take(&mut self.request.lists) });
        Poll::Ready(Ok(()))
    }
}

impl Produce {
    #[cold]
    fn note_submitted(&self, behind: &BehindRefusals, valid: &mut [(PartitionId, Batch)]) {
        let mut valid = valid.iter_mut();
        for part in &self.lists.parts {
            let batch = part.validity.ok().map(|_| valid.next().expect("one for each valid part"));
            let Some(sequence) = part.sequence else { continue };
            if let Some((_, batch)) = batch
                && behind.is_sent_again(self.partition_of(part), sequence)
            {
                batch.set_first_attempt(false);
            }
            match part.validity {
                Ok(_) => behind.note_submitted(self.partition_of(part), sequence),
                Err(unfit) if codes::unfit(unfit).0.is_retriable() => {
                    behind.note_refused(self.partition_of(part), sequence)
                }
                Err(_) => {}
            }
        }
    }

    #[cold]
    fn note_answered(&mut self, behind: &BehindRefusals, results: &[Result<Appended, Refusal>]) {
        self.is_noted = true;
        for (part, &result) in self.lists.parts.iter().filter(|it| it.validity.is_ok()).zip(results)
        {
            let Some(sequence) = part.sequence else { continue };
            let verdict = match result {
                Err(Refusal::UnknownProducer) => Verdict::UnknownProducer,
                Err(refusal) if codes::produce(refusal).0.is_retriable() => Verdict::Retry,
                _ => Verdict::Final,
            };
            behind.note_answered(self.partition_of(part), sequence, verdict);
        }
    }

    fn partition_of(&self, part: &Part) -> (&[u8], i32) {
        (part.topic.of(&self.lists.topics), part.index)
    }

    /// What a retry of each valid batch has in common with it.
    fn writes(&self) -> impl Iterator<Item = impl Hash> {
        self.lists.parts.iter().filter_map(|part| {
            let sequence = part.sequence.map(|it| (it.producer, it.epoch, it.first));
            Some((part.validity.ok()?.topic, part.index, sequence))
        })
    }

    fn batch_bytes(&self) -> usize {
        self.lists.parts.iter().map(|part| part.batch.range().len()).sum()
    }

    fn blame(&mut self, part: usize, Refused { why, records }: Refused) -> Unfit {
        if self.is_wall_in_doubt && matches!(why, BadBatch::TooNew(_) | BadBatch::TooOld(_)) {
            return Unfit::ClockInDoubt;
        }
        let room = MOST_BAD_RECORDS - self.bad_records.len();
        self.bad_records.extend(records.into_iter().take(room).map(|record| (part, record)));
        Unfit::Batch(why)
    }
}

impl Span {
    #[inline]
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    #[inline]
    fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.range()]
    }
}

impl From<Range<usize>> for Span {
    #[inline]
    fn from(range: Range<usize>) -> Self {
        Self { start: range.start as u32, end: range.end as u32 }
    }
}

/// `given` is a name or an id, as the request's version has it.
#[inline]
fn find_topic<'v, B>(
    given: &[u8],
    version: i16,
    wire: &Wire<B>,
    view: &'v View,
) -> Option<&'v Topic> {
    match version < TOPIC_IDS_FROM {
        true => wire.recent_topics.find(&view.catalog, given),
        false => topic_by_uuid(view, Uuid::from_slice(given).ok()?),
    }
}

#[inline]
fn writable_topic<'v>(
    given: &[u8],
    version: i16,
    wire: &Wire<impl Backend>,
    client: &Client,
    view: &'v View,
) -> Result<&'v Topic, Unfit> {
    let found = find_topic(given, version, wire, view);
    let name = match found {
        Some(topic) if client.pass.as_ref().is_none_or(|it| it.may_write(&view.catalog, topic)) => {
            return Ok(topic);
        }
        Some(topic) => &topic.name,
        None if version >= TOPIC_IDS_FROM => return Err(Unfit::UnknownTopicId),
        // No topic has a name that is not UTF-8, nor this one.
        None => str::from_utf8(given).unwrap_or("\u{fffd}"),
    };
    // Whether a name is taken is not for everybody to know.
    let allowed = wire.authorize(client, view, Operation::Write, Resource::Topic(name));
    allowed.map_err(|_| Unfit::Forbidden)?;
    found.ok_or(Unfit::UnknownPartition)
}
