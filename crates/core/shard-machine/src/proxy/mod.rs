//! Lets a follower stand in for its leader, for the clients in its zone.
//!
//! | module | where | its job |
//! |---|---|---|
//! | `sending` | follower | passes batches on in a stream of blocks, and answers their producers |
//! | `leader_clock` | follower | says what the leader's clock has reached at least |
//! | `taking` | leader | queues the blocks' batches like any others, and sends their results back |
//! | `abridging` | both | leaves the bytes that a follower sent out of its appends |
//! | `lookups` | both | passes look-ups of offsets on |
//!
//! The first two belong to the replica. The rest, which is here, outlasts it, since it still has answers to send.
//!
//! Metadata names the follower with the true leader's epoch. A client so moves between the two within one
//! epoch, and then does all that it would at a change of leader. A producer's row therefore notes which broker
//! each batch came by. The leader names each stream, which lasts for one term at most. The follower gives it up
//! when a message is missing, when its socket closes, after 3 s of silence, and 250 ms after the leader is
//! deposed. A transaction's write goes in a block of its own, to the leader's gate.

pub(crate) mod abridging;
mod leader_clock;
mod lookups;
pub(crate) mod sending;
mod taking;

use weir_machine::interface::outbox::RouterId;
use weir_machine::interface::proxy::ProxyMessage;
use weir_types::{BrokerId, LogId, Moment};

use self::lookups::Lookups;
use self::taking::Streams;
use crate::ShardMachine;

#[derive(Default)]
pub(crate) struct Proxying {
    streams: Streams,
    lookups: Lookups,
}

impl Proxying {
    pub fn next_wake(&self) -> Moment {
        self.lookups.next_wake()
    }
}

impl ShardMachine {
    pub(super) fn receive_proxied(
        &mut self,
        now: Moment,
        from: BrokerId,
        log: LogId,
        message: ProxyMessage,
    ) {
        match message {
            ProxyMessage::Open(term, nonce) => self.open_stream(now, from, log, term, nonce),
            ProxyMessage::Block(block) => self.take_block(now, from, log, block),
            ProxyMessage::LookUp(nonce, routed_by, lookups) => {
                self.take_lookups(now, (from, log, nonce), routed_by, lookups)
            }
            ProxyMessage::Found(nonce, found) => self.take_found(nonce, found),
            message => {
                if let Some(replica) = self.placement.replica_of(log) {
                    replica.hear_leader(&mut self.around.turn(now), from, message);
                }
            }
        }
    }

    /// Call last in every turn, since no driver knows where these answers go.
    pub(super) fn answer_proxies(&mut self, now: Moment) {
        self.refuse_lost_lookups(now);
        // Before the results, with which a follower lets go of its blocks.
        self.proxying.streams.abridge(&mut self.around.out.outbox.messages);
        let all = &mut self.around.out.outbox.answers;
        let place = all.iter().position(|(to, _)| *to == RouterId::PROXIES);
        let answers = place.map(|it| all.remove(it).1).unwrap_or_default();
        self.proxying.streams.send_results(now, answers.batches, &mut self.around.out);
        answers.replies.into_iter().for_each(|(ticket, reply)| self.send_found(ticket, reply));
    }
}
