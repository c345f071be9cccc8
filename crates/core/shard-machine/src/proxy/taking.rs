//! A leader's end of its followers' streams.
//!
//! Invariant (P3): a follower's batches are stored in the order in which it sent them, and once. So a stream's
//! blocks are taken only in sequence, and only in its term. Its batches are withdrawn when it ends, and when the
//! leader steps down. `weir_models::proxying` shows that each of these rules is needed.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_machine::interface::message::Body;
use weir_machine::interface::outbox::{ReplySlot, RouterId};
use weir_machine::interface::proxy::{Nonce, ProxyMessage, Results, SentBlock, StreamId};
use weir_machine::interface::shard_event::Produce;
use weir_machine::output::Output;
use weir_machine::{Appended, PeerMessage, Refusal};
use weir_raft::Lane;
use weir_shard::Unpacked;
use weir_types::{BrokerId, LogId, Moment, Term, Ticket};

use super::abridging;
use crate::ShardMachine;

/// An entry is searched for so many of a follower's blocks at most.
const MOST_SOUGHT: usize = 8;

#[derive(Default)]
pub(super) struct Streams {
    by_follower: BTreeMap<BrokerId, Stream>,
    last_serial: u64,
    /// The blocks that lack some result, by the key of the first batch's ticket. The others' keys follow it.
    blocks: BTreeMap<u32, Taken>,
    next_key: u32,
}

struct Stream {
    log: LogId,
    id: StreamId,
    nonce: Nonce,
    next: u64,
    results_sent: u64,
    /// `Some` if this turn has something to say, if only that the leader is there.
    results: Option<Vec<(u64, Result<Appended, Refusal>)>>,
}

struct Taken {
    follower: BrokerId,
    stream: StreamId,
    first: u64,
    count: u32,
    missing: u32,
    /// Until an append has left it out. If that append is lost, the next is then whole.
    data: Option<Bytes>,
}

fn ticket(key: u32) -> Ticket {
    RouterId::PROXIES.ticket(key as usize, 0)
}

fn send(out: &mut Output, to: BrokerId, log: LogId, message: ProxyMessage) {
    out.send(to, Body::Proxy(log, Box::new(message)));
}

impl ShardMachine {
    fn leads_in(&mut self, log: LogId, term: Term) -> bool {
        self.placement.replica_of(log).is_some_and(|it| it.led_term() == Some(term))
    }

    pub(super) fn open_stream(
        &mut self,
        now: Moment,
        from: BrokerId,
        log: LogId,
        term: Term,
        nonce: Nonce,
    ) {
        if !self.leads_in(log, term) {
            return;
        }
        let present = self.proxying.streams.by_follower.get(&from);
        let known = present.filter(|it| it.id.term == term && it.nonce.boot_id == nonce.boot_id);
        let id = match known {
            Some(it) if it.nonce.number > nonce.number => return,
            Some(it) if it.nonce == nonce => it.id,
            _ => {
                self.end_stream(now, from);
                let streams = &mut self.proxying.streams;
                streams.last_serial += 1;
                let id = StreamId { term, serial: streams.last_serial };
                let stream = Stream { log, id, nonce, next: 0, results_sent: 0, results: None };
                streams.by_follower.insert(from, stream);
                id
            }
        };
        send(&mut self.around.out, from, log, ProxyMessage::Opened(nonce, id, now));
    }

    /// The follower has given it up, or will.
    pub(crate) fn end_stream(&mut self, now: Moment, follower: BrokerId) {
        if let Some(Stream { log, id, .. }) = self.proxying.streams.by_follower.remove(&follower) {
            self.withdraw_proxied(now, id, |_| true);
            send(&mut self.around.out, follower, log, ProxyMessage::Closed(id));
        }
    }

    fn withdraw_proxied(&mut self, now: Moment, stream: StreamId, is_meant: impl Fn(u64) -> bool) {
        let blocks = self.proxying.streams.blocks.iter().filter(|(_, it)| it.stream == stream);
        let all = blocks.flat_map(|(&key, it)| (key..key + it.count).zip(it.first..));
        let tickets = all.filter(|it| is_meant(it.1)).map(|it| ticket(it.0)).collect();
        if let Some(replica) = &mut self.placement.replica {
            replica.withdraw(&mut self.around.turn(now), &tickets);
        }
    }

    pub(super) fn take_block(&mut self, now: Moment, from: BrokerId, log: LogId, block: SentBlock) {
        let SentBlock { stream: id, first, routed_by, flow, transaction, data, .. } = block;
        let streams = &mut self.proxying.streams;
        let Some(stream) = streams.by_follower.get_mut(&from).filter(|it| it.id == id) else {
            return send(&mut self.around.out, from, log, ProxyMessage::Closed(id));
        };
        if first < stream.next {
            return;
        }
        if first > stream.next {
            return self.end_stream(now, from);
        }
        if data.is_empty() {
            stream.results.get_or_insert_default();
            if !block.withdrawn.is_empty() {
                self.withdraw_proxied(now, id, |it| block.withdrawn.binary_search(&it).is_ok());
            }
            return;
        }
        let unpacked = Unpacked::from_block(&data, flow).ok().filter(|it| !it.batches.is_empty());
        let Some(Unpacked { batches, frame, forgot_refusals }) = unpacked else {
            return self.end_stream(now, from);
        };
        let count = batches.len() as u32;
        stream.next += u64::from(count);
        let key = streams.next_key.checked_add(count).map_or(0, |_| streams.next_key);
        streams.next_key = key + count;
        let data = Some(data);
        let taken = Taken { follower: from, stream: id, first, count, missing: count, data };
        assert!(streams.blocks.insert(key, taken).is_none(), "keys come round after hours");

        let batches = batches.into_iter().zip(key..);
        let batches = batches.map(|((to, batch), key)| (to, batch, ReplySlot(ticket(key))));
        let frames = Vec::from_iter(frame.map(|it| (0, it)));
        let produce = Produce { routed_by, batches: batches.collect(), frames };
        if !self.leads_in(log, id.term) {
            return self.around.out.refuse(produce.into_slots(), Refusal::NotLeader);
        }
        if forgot_refusals {
            self.placement.replica.iter_mut().for_each(|it| it.note_forgotten_refusals());
        }
        match transaction {
            Some((from, times)) => self.produce_in_transaction(now, from, produce, times),
            None => self.produce(now, produce),
        }
    }
}

impl Streams {
    pub fn send_results(
        &mut self,
        now: Moment,
        answers: Vec<(Ticket, Result<Appended, Refusal>)>,
        out: &mut Output,
    ) {
        for (ticket, result) in answers {
            let key = RouterId::key_and_part(ticket).0 as u32;
            let block = self.blocks.range_mut(..=key).next_back();
            let (&first_key, block) = block.expect("each batch is answered once");
            let stream = self.by_follower.get_mut(&block.follower);
            if let Some(stream) = stream.filter(|it| it.id == block.stream) {
                let number = block.first + u64::from(key - first_key);
                stream.results.get_or_insert_default().push((number, result));
            }
            block.missing -= 1;
            if block.missing == 0 {
                self.blocks.remove(&first_key);
            }
        }
        for (&follower, stream) in &mut self.by_follower {
            let Some(results) = stream.results.take() else { continue };
            let after = stream.results_sent;
            stream.results_sent += results.len() as u64;
            let results = Results { stream: stream.id, after, clock: now, results };
            send(out, follower, stream.log, ProxyMessage::Results(results));
        }
    }

    /// Leaves out of each append what its receiver has sent.
    pub fn abridge(&mut self, messages: &mut [(BrokerId, PeerMessage)]) {
        if self.blocks.is_empty() {
            return;
        }
        for (to, PeerMessage { body, .. }) in messages {
            // On another lane, the results could overtake it.
            let Body::Replica(log, _, message) = body else { continue };
            let is_due = !message.entries().is_empty() && message.lane() == Lane::Data;
            let Some(stream) = self.by_follower.get(to).filter(|it| is_due && it.log == *log)
            else {
                continue;
            };
            let sought = self.blocks.values_mut();
            let sought = sought.filter(|it| it.stream == stream.id && it.data.is_some());
            let mut sought = Vec::from_iter(sought.take(MOST_SOUGHT));
            if sought.is_empty() {
                continue;
            }
            let mut parts = Vec::new();
            message.encode(&mut parts);
            let blocks = sought.iter().filter_map(|it| Some((it.first, &it.data.as_ref()?[..])));
            let Some(append) = abridging::abridge(stream.id, &parts.concat(), blocks) else {
                continue;
            };
            sought.retain(|block| append.excerpts.iter().any(|it| it.block == block.first));
            sought.into_iter().for_each(|it| it.data = None);
            *body = Body::Proxy(*log, Box::new(ProxyMessage::Append(append)));
        }
    }
}
