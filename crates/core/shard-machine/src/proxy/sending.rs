//! A follower's stream of blocks to its leader, and the batches whose results it has yet to hear.
//!
//! No block is sent twice. A stream that has lost a message is given up, and the next is opened.
//!
//! Invariants (I2, P3): a batch that has been sent is refused only in the leader's own words. Otherwise its fate
//! is unknown. There is one stream at a time, and none is of an earlier term than the one before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use weir_machine::interface::message::Body;
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::interface::proxy::{
    AbridgedAppend, Nonce, ProxyMessage, Results, SentBlock, StreamId,
};
use weir_machine::{Leader, Refusal, WriteTimes};
use weir_raft::Message;
use weir_shard::{Block, ProposalQueue};
use weir_types::timing::clients;
use weir_types::{
    Batch, BrokerId, CatalogVersion, Flow, LogId, Moment, PartitionId, Term, Ticket, Transactor,
    assert_ascending,
};

use super::abridging;
use super::leader_clock::LeaderClock;
use crate::turn::Turn;

const ASK_TO_OPEN_EVERY: Duration = Duration::from_millis(20);
/// While results are missing. An empty block shows the leader any loss, and its answer shows the follower.
const PROBE_AFTER: Duration = Duration::from_millis(250);
/// Then a leader that still leads is given up on.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
assert_ascending!(PROBE_AFTER, LONGEST_SILENCE, clients::REQUEST_TIMEOUT);
/// A deposed leader learns the fate of what it had proposed within this time, or never.
const WAIT_FOR_THE_DEPOSED: Duration = Duration::from_millis(250);
/// Of batches without results (I5). The light may go on while the heavy wait at the leader.
const MOST_BYTES: usize = 16 << 20;
const MOST_HEAVY_BYTES: usize = 8 << 20;

type Queue = ProposalQueue<ReplySlot>;

#[derive(Default)]
pub(crate) struct Proxy {
    stream: Option<Stream>,
    /// The request for the next, and when to repeat it.
    opening: Option<(Leader, Nonce, Moment)>,
    /// The term of the last stream.
    term: Term,
    /// Of that term's leader.
    clock: LeaderClock,
}

struct Stream {
    log: LogId,
    leader: BrokerId,
    id: StreamId,
    next: u64,
    results: u64,
    /// By the number of the first batch.
    blocks: BTreeMap<u64, Unanswered>,
    bytes: usize,
    /// Or when it began to wait, if that is later.
    heard_at: Moment,
    probe_at: Moment,
    /// It takes no more blocks once this is set.
    ends_at: Option<Moment>,
}

struct Unanswered {
    data: Bytes,
    plain_bytes: usize,
    batches: Vec<Option<(PartitionId, Batch, ReplySlot)>>,
    missing: usize,
}

impl Proxy {
    pub fn has_room(&self, flow: Flow) -> bool {
        let most = if flow.is_light() { MOST_BYTES } else { MOST_HEAVY_BYTES };
        self.open_stream().is_some_and(|it| it.bytes < most)
    }

    pub fn is_idle(&self) -> bool {
        self.stream.is_none() && self.opening.is_none()
    }

    pub fn is_open(&self) -> bool {
        self.open_stream().is_some()
    }

    fn open_stream(&self) -> Option<&Stream> {
        self.stream.as_ref().filter(|it| it.ends_at.is_none())
    }

    /// Call in every turn, before any block is sent. `leader` is the one to stand in for, if any.
    pub fn poll(
        &mut self,
        turn: &mut Turn,
        log: LogId,
        leader: Option<Leader>,
        has_batches: bool,
        queue: &mut Queue,
    ) {
        let now = turn.now;
        if let Some(stream) = &mut self.stream {
            if leader.is_none_or(|it| it.term != stream.id.term) {
                stream.ends_at.get_or_insert(now + WAIT_FOR_THE_DEPOSED);
            }
            let is_over = match stream.ends_at {
                Some(end) => stream.blocks.is_empty() || now >= end,
                None => !stream.blocks.is_empty() && now - stream.heard_at >= LONGEST_SILENCE,
            };
            if is_over {
                self.give_up(turn, queue);
            } else if !stream.blocks.is_empty() && now >= stream.probe_at {
                stream.send_empty(turn, Vec::new());
            }
        }
        let wanted = leader.filter(|_| has_batches && self.stream.is_none());
        self.opening = wanted.map(|leader| {
            let number = (now - Moment::START).as_nanos() as u64;
            let fresh = (leader, Nonce { boot_id: turn.config.boot_id, number }, now);
            let (_, nonce, due) = self.opening.filter(|it| it.0 == leader).unwrap_or(fresh);
            if now < due {
                return (leader, nonce, due);
            }
            let open = ProxyMessage::Open(leader.term, nonce);
            turn.out.send(leader.broker, Body::Proxy(log, Box::new(open)));
            (leader, nonce, now + ASK_TO_OPEN_EVERY)
        });
    }

    pub fn next_wake(&self) -> Moment {
        match &self.stream {
            Some(it) if it.blocks.is_empty() => Moment::NEVER,
            Some(it) => it.probe_at.min(it.ends_at.unwrap_or(Moment::NEVER)),
            None => self.opening.map_or(Moment::NEVER, |it| it.2),
        }
    }

    /// The stream must have room. The times are by this broker's clock.
    pub fn send(
        &mut self,
        turn: &mut Turn,
        routed_by: CatalogVersion,
        Block { flow, data, plain_bytes, batches }: Block<ReplySlot>,
        transaction: Option<(Transactor, WriteTimes)>,
    ) {
        let stream = self.stream.as_mut().filter(|it| it.ends_at.is_none()).expect("it has room");
        let there = |moment: Option<Moment>| moment.map(|it| self.clock.at(it));
        let transaction = transaction.map(|(from, WriteTimes { held_since, sent_since })| {
            (from, WriteTimes { held_since: there(held_since), sent_since: there(sent_since) })
        });
        let block = stream.empty_block();
        stream.send(turn, SentBlock { routed_by, flow, transaction, data: data.clone(), ..block });
        if stream.blocks.is_empty() {
            stream.heard_at = turn.now;
        }
        let (missing, batches) = (batches.len(), batches.into_iter().map(Some).collect());
        assert!(missing > 0, "a block is known by its first batch");
        stream.blocks.insert(stream.next, Unanswered { data, plain_bytes, batches, missing });
        stream.next += missing as u64;
        stream.bytes += plain_bytes;
    }

    /// The leader still answers each.
    pub fn withdraw(&mut self, turn: &mut Turn, requests: &BTreeSet<Ticket>) {
        let Some(stream) = &mut self.stream else { return };
        let all = stream.blocks.iter().flat_map(|(&first, it)| (first..).zip(&it.batches));
        let abandoned =
            all.filter(|(_, it)| it.as_ref().is_some_and(|it| requests.contains(&it.2.request())));
        let withdrawn = Vec::from_iter(abandoned.map(|it| it.0));
        if !withdrawn.is_empty() {
            stream.send_empty(turn, withdrawn);
        }
    }

    /// Returns the message for the replica that this one stood for, if any.
    pub fn hear(
        &mut self,
        turn: &mut Turn,
        log: LogId,
        from: BrokerId,
        message: ProxyMessage,
        queue: &mut Queue,
    ) -> Option<Message> {
        let stream = self.stream.as_mut().filter(|it| it.leader == from);
        match (message, stream) {
            (ProxyMessage::Opened(nonce, id, clock), None) => {
                self.opening
                    .take_if(|it| (it.0.broker, it.0.term, it.1) == (from, id.term, nonce))?;
                assert!(self.stream.is_none() && self.term <= id.term, "streams follow each other");
                // As when a leader begins: what was refused here may since have gone to another.
                if std::mem::replace(&mut self.term, id.term) < id.term {
                    queue.forget_refusals();
                    self.clock = LeaderClock::default();
                }
                self.clock.hear(turn.now, clock);
                self.stream = Some(Stream::new(turn.now, log, from, id));
            }
            (ProxyMessage::Results(results), Some(stream)) if stream.id == results.stream => {
                if results.after > stream.results {
                    self.give_up(turn, queue);
                } else if results.after == stream.results {
                    self.clock.hear(turn.now, results.clock);
                    stream.take_results(turn, results);
                }
            }
            (ProxyMessage::Closed(id), Some(stream)) if stream.id == id => {
                self.give_up(turn, queue)
            }
            (ProxyMessage::Append(append), Some(stream)) if stream.id == append.stream => {
                return stream.complete(append);
            }
            _ => {}
        }
        None
    }

    pub fn peer_closed(&mut self, turn: &mut Turn, peer: BrokerId, queue: &mut Queue) {
        if self.stream.as_ref().is_some_and(|it| it.leader == peer) {
            self.give_up(turn, queue);
        }
    }

    pub fn give_up(&mut self, turn: &mut Turn, queue: &mut Queue) {
        let blocks = self.stream.take().into_iter().flat_map(|it| it.blocks.into_values());
        for (partition, batch, slot) in blocks.flat_map(|it| it.batches).flatten() {
            queue.note_lost(turn.now, partition, &batch);
            turn.out.answer(slot, Err(Refusal::FateUnknown));
        }
    }
}

impl Stream {
    fn new(now: Moment, log: LogId, leader: BrokerId, id: StreamId) -> Self {
        Self {
            log,
            leader,
            id,
            next: 0,
            results: 0,
            blocks: BTreeMap::new(),
            bytes: 0,
            heard_at: now,
            probe_at: now,
            ends_at: None,
        }
    }

    fn empty_block(&self) -> SentBlock {
        SentBlock {
            stream: self.id,
            first: self.next,
            routed_by: CatalogVersion::default(),
            flow: Flow::LIGHT,
            transaction: None,
            withdrawn: Vec::new(),
            data: Bytes::new(),
        }
    }

    fn send_empty(&mut self, turn: &mut Turn, withdrawn: Vec<u64>) {
        self.probe_at = turn.now + PROBE_AFTER;
        self.send(turn, SentBlock { withdrawn, ..self.empty_block() });
    }

    fn send(&mut self, turn: &mut Turn, block: SentBlock) {
        if self.blocks.is_empty() {
            self.probe_at = turn.now + PROBE_AFTER;
        }
        turn.out.send(self.leader, Body::Proxy(self.log, Box::new(ProxyMessage::Block(block))));
    }

    fn take_results(&mut self, turn: &mut Turn, Results { results, .. }: Results) {
        (self.heard_at, self.probe_at) = (turn.now, turn.now + PROBE_AFTER);
        self.results += results.len() as u64;
        for (number, result) in results {
            let Some((&first, block)) = self.blocks.range_mut(..=number).next_back() else {
                continue;
            };
            let batch = block.batches.get_mut((number - first) as usize).and_then(Option::take);
            let Some((_, _, slot)) = batch else { continue };
            turn.out.answer(slot, result);
            block.missing -= 1;
            if block.missing == 0 {
                self.bytes -= block.plain_bytes;
                self.blocks.remove(&first);
            }
        }
    }

    /// `None` is a lost append, which the leader sends again in full.
    fn complete(&self, append: AbridgedAppend) -> Option<Message> {
        let whole = abridging::complete(&append, |first| Some(&self.blocks.get(&first)?.data[..]))?;
        Message::decode(whole).ok()
    }
}
