//! Produce, the hot path: decoded in place, answered straight into the connection's outbox.
//!
//! A request is [`Checking`] while its batches are validated, and [`Producing`] while the node has
//! them. Then `response` writes what became of each.
//!
//! A request costs one list for the node. Its batches are slices of its frame, and its response
//! takes the topics' names from there too.
//!
//! Invariant: no batch reaches the node unless the whole frame is well formed and that batch valid.

mod inflating;
mod response;
mod transactional;
mod waiting_users;

use std::ops::Range;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use smallvec::SmallVec;
use uuid::Uuid;
use weir_access::{Operation, Resource};
use weir_catalog::TimestampType;
use weir_node::{Refusal, Reply, Request, View};
use weir_types::{BadBatch, Batch, BatchRules, BatchView, PartitionId, Timestamp, TopicId};

use self::inflating::{Refused, Validating, in_name_of, validate_elsewhere, validate_here};
use self::transactional::InTransaction;
pub use self::waiting_users::WaitingUsers;
use crate::call::mismatched;
use crate::client::Client;
use crate::codec::Malformed;
use crate::codes::Unfit;
use crate::frame::Frame;
use crate::names::{locate, topic_by_uuid};
use crate::quirks::pipelining;
use crate::{Backend, Closed, Wire};

/// What one partition of a request costs in flight, here and in the node, besides its batch.
const PART_OVERHEAD: usize = 192;

/// A request is decoded, handed to the node and answered in one step each. No stock client fits this
/// many batches into its default megabyte.
const MOST_PARTS: usize = 1 << 14;

/// In one response. A stock client's batch has no more than 10,000 records by default.
const MOST_BAD_RECORDS: usize = 1 << 14;

/// From this version on, a topic goes by its id and not by its name.
const TOPIC_IDS_FROM: i16 = 13;

/// A decoded request whose batches are being validated.
pub struct Checking {
    request: Produce,
    checked: usize,
    valid: Vec<(PartitionId, Batch)>,
    /// The batch of the part that was last checked, while another thread has it.
    elsewhere: Option<(PartitionId, Validating)>,
}

/// A request that waits for the node.
pub struct Producing<B: Backend> {
    request: Produce,
    /// `None` if no batch was valid.
    answer: Option<B::Answer>,
}

struct Produce {
    frame: Frame,
    acks: i16,
    transactional: Option<Box<InTransaction>>,
    parts: SmallVec<[Part; 3]>,
    /// Read once for all its batches.
    wall: Option<Timestamp>,
    is_wall_in_doubt: bool,
    /// The places of a part and of a record for which its batch was refused, in order.
    bad_records: Vec<(usize, u32)>,
}

/// One partition of a request. The ranges are of its frame.
struct Part {
    topic: Range<usize>,
    index: i32,
    batch: Range<usize>,
    validity: Result<Valid, Unfit>,
}

#[derive(Clone, Copy)]
struct Valid {
    topic: TopicId,
    records: u32,
    timestamp_type: TimestampType,
    is_from_kafkajs: bool,
}

impl Checking {
    pub fn decode(frame: Frame) -> Result<Self, Malformed> {
        let mut body = frame.body();
        let id = body.string()?.filter(|id| !id.is_empty());
        let transactional = id.map(|id| InTransaction::new(&frame.bytes[id], frame.version));
        let (acks, _timeout) = (body.i16()?, body.i32()?);
        let mut parts = SmallVec::new();
        for _ in 0..body.count()? {
            let topic = if frame.version >= TOPIC_IDS_FROM {
                body.skip(size_of::<Uuid>())?
            } else {
                let name_bytes = body.topic_name()?.len();
                body.position() - name_bytes..body.position()
            };
            let count = body.count()?;
            if parts.len() + count > MOST_PARTS {
                return Err(Malformed);
            }
            for _ in 0..count {
                let (index, batch) = (body.i32()?, body.blob()?.unwrap_or_default());
                body.end_struct()?;
                let validity = Err(Unfit::UnknownPartition);
                parts.push(Part { topic: topic.clone(), index, batch, validity });
            }
            body.end_struct()?;
        }
        body.end_struct()?;
        let valid = Vec::with_capacity(parts.len());
        let request = Produce {
            frame,
            acks,
            transactional,
            parts,
            wall: None,
            is_wall_in_doubt: false,
            bad_records: Vec::new(),
        };
        Ok(Self { request, checked: 0, valid, elsewhere: None })
    }

    pub fn bytes(&self) -> usize {
        self.request.frame.bytes.len() + self.request.parts.len() * PART_OVERHEAD
    }

    /// Validates batches until all are done (true), the turn is over, or one has gone to another
    /// thread. A request may hold thousands.
    pub fn advance(
        &mut self,
        wire: &Wire<impl Backend>,
        client: &Client,
        turn_is_over: &impl Fn() -> bool,
    ) -> bool {
        let view = wire.backend.view();
        let first = self.checked;
        for place in first..self.request.parts.len() {
            if place > first && turn_is_over() {
                return false;
            }
            self.request.parts[place].validity = self.check(place, wire, client, &view);
            self.checked += 1;
            if self.waits() {
                return false;
            }
        }
        true
    }

    /// Whether another thread has one of its batches.
    pub fn waits(&self) -> bool {
        self.elsewhere.is_some()
    }

    /// Ready once it no longer [`waits`](Self::waits), and may advance.
    pub fn poll_ready(&mut self, cx: &mut Context) -> Poll<()> {
        if let Some((partition, validating)) = &mut self.elsewhere {
            match ready!(validating.poll_unpin(cx)) {
                Ok(batch) => self.valid.push((*partition, batch)),
                Err(refused) => {
                    let place = self.checked - 1;
                    self.request.parts[place].validity = Err(self.request.blame(place, refused));
                }
            }
            self.elsewhere = None;
        }
        Poll::Ready(())
    }

    /// Adds the batch of the part at `place` to `valid`, if it is.
    fn check(
        &mut self,
        place: usize,
        wire: &Wire<impl Backend>,
        client: &Client,
        view: &View,
    ) -> Result<Valid, Unfit> {
        let Produce { frame, acks, transactional, parts, wall, is_wall_in_doubt, .. } =
            &mut self.request;
        if !matches!(acks, -1..=1) {
            return Err(Unfit::BadAcks);
        }
        let part = &parts[place];
        if let Some(transactional) = transactional {
            transactional.admit(wire, client, view, &frame.bytes[part.batch.clone()])?;
        }
        let name = part.topic_name(frame, view).ok_or(Unfit::UnknownTopicId)?;
        let allowed = wire.authorize(client, view, Operation::Write, Resource::Topic(name));
        allowed.map_err(|_| Unfit::Forbidden)?;
        let topic = view.catalog.topic(name).ok_or(Unfit::UnknownPartition)?;
        let (partition, _) = locate(Some(topic), part.index).ok_or(Unfit::UnknownPartition)?;

        let rules =
            BatchRules { in_transaction: transactional.is_some(), ..topic.settings.batch_rules() };
        let wall = *wall.get_or_insert_with(|| wire.backend.wall());
        *is_wall_in_doubt |= view.time.is_uncompared;
        let bytes = || frame.bytes.slice(part.batch.clone());
        let sent = &frame.bytes[part.batch.clone()];
        let (profile, acknowledged) = (client.profile.get(), &client.producer.acknowledged);
        let reuse =
            pipelining::reuse(&view.catalog, profile, acknowledged, frame.version, partition, sent);
        match validate_here(bytes(), rules, wall) {
            Some(Ok(batch)) => {
                let batch =
                    in_name_of(client.owner(), batch).noting(reuse).sent_by(client.user_key());
                self.valid.push((partition, batch));
            }
            Some(Err(refused)) => return Err(self.request.blame(place, refused)),
            None => {
                let fairness = wire.config.fairness.clone();
                let validity = validate_elsewhere(fairness, client, reuse, bytes(), rules, wall);
                self.elsewhere = Some((partition, validity));
            }
        }
        let records = BatchView::first_of(&frame.bytes[part.batch.clone()]);
        let records = records.map_or(0, BatchView::record_count);
        let (timestamp_type, is_from_kafkajs) = (topic.settings.timestamp_type, reuse.is_some());
        Ok(Valid { topic: topic.id, records, timestamp_type, is_from_kafkajs })
    }

    pub fn submit<B: Backend>(mut self, backend: &B) -> Producing<B> {
        let transactor = self.request.transactional.take().and_then(|it| it.transactor);
        let answer = (!self.valid.is_empty()).then(|| match transactor {
            None => backend.ask(Request::Produce(self.valid)),
            Some(transactor) => backend.ask(Request::ProduceInTransaction(transactor, self.valid)),
        });
        Producing { request: self.request, answer }
    }
}

impl<B: Backend> Producing<B> {
    /// Appends the response to `out` once the node has answered.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        wire: &Wire<B>,
        client: &Client,
        out: &mut Vec<u8>,
    ) -> Poll<Result<(), Closed>> {
        let results = match &mut self.answer {
            Some(answer) => match ready!(answer.poll_unpin(cx)) {
                Reply::Produced(results) => results,
                other => mismatched(other),
            },
            None => Vec::new(),
        };
        self.request.count(&results, &mut wire.meters.tally());
        if results.contains(&Err(Refusal::TooManyProducers)) {
            wire.config.waiting_users.note(client.user());
        }
        if self.request.acks != 0 {
            self.request.respond(results, wire, client, out);
            return Poll::Ready(Ok(()));
        }
        let appended = results.iter().filter(|result| result.is_ok()).count();
        if appended < self.request.parts.len() {
            return Poll::Ready(Err(Closed::UnacknowledgedProduceFailed));
        }
        Poll::Ready(Ok(()))
    }
}

impl Produce {
    fn blame(&mut self, part: usize, Refused { why, records }: Refused) -> Unfit {
        if self.is_wall_in_doubt && matches!(why, BadBatch::TooNew(_) | BadBatch::TooOld(_)) {
            return Unfit::ClockInDoubt;
        }
        let room = MOST_BAD_RECORDS - self.bad_records.len();
        self.bad_records.extend(records.into_iter().take(room).map(|record| (part, record)));
        Unfit::Batch(why)
    }
}

impl Part {
    /// `None` for an id that the view does not know.
    fn topic_name<'a>(&self, frame: &'a Frame, view: &'a View) -> Option<&'a str> {
        let given = &frame.bytes[self.topic.clone()];
        if frame.version < TOPIC_IDS_FROM {
            // No topic has a name that is not UTF-8, nor this one.
            return Some(str::from_utf8(given).unwrap_or("\u{fffd}"));
        }
        Some(&topic_by_uuid(view, Uuid::from_slice(given).ok()?)?.name)
    }
}
