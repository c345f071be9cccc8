//! When a replica that does not lead passes its clients' batches on to the one that does.
//!
//! They wait in the proposal queue, like a leader's. So they keep their order whoever leads by the time that they
//! leave it, and an election costs them only its time.

use std::collections::{BTreeSet, VecDeque};

use weir_machine::interface::proxy::ProxyMessage;
use weir_machine::interface::shard_event::Produce;
use weir_machine::{Leader, Refusal, WriteTimes};
use weir_shard::LeftOut;
use weir_types::{BrokerId, CatalogVersion, Moment, Term, Ticket, Transactor};

use super::ShardReplica;
use super::proposing::WAIT_FOR_A_LEADER;
use crate::proxy::sending::Proxy;
use crate::turn::Turn;

#[derive(Default)]
pub(super) struct StandingIn {
    pub proxy: Proxy,
    /// The oldest catalog that routed a batch which may be passed on, since the queue was last empty.
    routed_by: Option<CatalogVersion>,
    /// They go to the leader's gate, and so not through the queue. Each is here since that moment.
    pub transactional: VecDeque<(Moment, Transactor, Produce, WriteTimes)>,
}

impl StandingIn {
    #[inline]
    pub fn note_queued(&mut self, routed_by: CatalogVersion) {
        self.routed_by = Some(self.routed_by.map_or(routed_by, |it| it.min(routed_by)));
    }

    pub fn has_queued(&self) -> bool {
        self.routed_by.is_some()
    }

    pub fn withdraw(&mut self, turn: &mut Turn, requests: &BTreeSet<Ticket>) {
        self.proxy.withdraw(turn, requests);
        for write in std::mem::take(&mut self.transactional) {
            match requests.contains(&write.2.batches[0].2.request()) {
                true => turn.out.refuse(write.2.into_slots(), Refusal::QueueFull),
                false => self.transactional.push_back(write),
            }
        }
    }
}

impl ShardReplica {
    /// The term in which it serves clients as their leader.
    pub fn led_term(&self) -> Option<Term> {
        self.leader.as_ref().map(|it| it.term)
    }

    /// It is fit for that whenever Metadata names it, and a little longer.
    pub fn stands_in_for(&self, turn: &Turn) -> Option<Leader> {
        let is_fit = self.may_stand_in(turn) && self.raft.is_a_sound_follower();
        Some(Leader { broker: self.raft.leader().filter(|_| is_fit)?, term: self.raft.term() })
    }

    pub(super) fn may_stand_in(&self, turn: &Turn) -> bool {
        let me = turn.config.me;
        self.leader.is_none()
            && turn.out.version.has_proxies()
            && turn.view.replicas(self.id).contains(&me)
            && turn.view.may_serve_as_follower(me)
    }

    /// See [`weir_shard::Unpacked::forgot_refusals`].
    pub fn note_forgotten_refusals(&mut self) {
        self.proposal_queue.note_forgotten_refusals();
    }

    #[inline]
    pub fn note_proxied(&mut self, routed_by: CatalogVersion) {
        self.standing_in.note_queued(routed_by);
    }

    pub fn proxy_in_transaction(
        &mut self,
        now: Moment,
        from: Transactor,
        produce: Produce,
        times: WriteTimes,
    ) {
        self.standing_in.transactional.push_back((now, from, produce, times));
    }

    pub fn hear_leader(&mut self, turn: &mut Turn, from: BrokerId, message: ProxyMessage) {
        let (log, queue) = (self.log(), &mut self.proposal_queue);
        if let Some(message) = self.standing_in.proxy.hear(turn, log, from, message, queue) {
            self.raft.receive(turn.now, from, message);
        }
    }

    pub fn peer_closed(&mut self, turn: &mut Turn, peer: BrokerId) {
        self.raft.peer_closed(turn.now, peer);
        self.standing_in.proxy.peer_closed(turn, peer, &mut self.proposal_queue);
    }

    pub(super) fn pass_batches_on(&mut self, turn: &mut Turn) {
        let StandingIn { proxy, routed_by, transactional } = &mut self.standing_in;
        routed_by.take_if(|_| self.proposal_queue.waits_since().is_none());
        let has_batches = routed_by.is_some() || !transactional.is_empty();
        if !has_batches && proxy.is_idle() {
            return;
        }
        let (log, leader) = (self.log(), self.stands_in_for(turn));
        self.standing_in.proxy.poll(turn, log, leader, has_batches, &mut self.proposal_queue);
        self.pass_transactional_on(turn, leader.is_some());

        let Some(routed_by) = self.standing_in.routed_by else { return };
        if turn.now < self.next_entry_at && !self.proposal_queue.fills_an_entry(turn.now) {
            return;
        }
        let mut left_out = LeftOut { for_the_leader: Vec::new(), behind_refusals: Vec::new() };
        let mut sent = 0;
        while let Some(block) = self.proposal_queue.pack_block(
            turn.now,
            |flow| self.standing_in.proxy.has_room(flow),
            &mut left_out,
        ) {
            if !block.batches.is_empty() {
                sent += block.batches.len();
                self.note_packed(turn.now, block.plain_bytes as u64, block.data.len());
                self.standing_in.proxy.send(turn, routed_by, block, None);
            }
        }
        if sent > 1 {
            self.next_entry_at = self.pace.next_entry_at(turn.now, turn.config.entry_pace);
        }
        self.standing_in.routed_by.take_if(|_| self.proposal_queue.is_empty());
        turn.out.refuse(left_out.for_the_leader, Refusal::NotLeader);
        turn.out.refuse(left_out.behind_refusals, Refusal::LogFull);
    }

    fn pass_transactional_on(&mut self, turn: &mut Turn, has_a_leader: bool) {
        let StandingIn { proxy, transactional, .. } = &mut self.standing_in;
        while let Some((since, _, produce, _)) = transactional.front() {
            let goes = proxy.has_room(produce.batches[0].1.flow());
            if !goes && has_a_leader && turn.now - *since < WAIT_FOR_A_LEADER {
                return;
            }
            let (_, from, produce, times) = transactional.pop_front().expect("it has a front");
            if goes {
                let block = self.proposal_queue.block_of(produce.batches);
                proxy.send(turn, produce.routed_by, block, Some((from, times)));
            } else {
                turn.out.refuse(produce.into_slots(), Refusal::NotLeader);
            }
        }
    }

    pub(super) fn stop_standing_in(&mut self, turn: &mut Turn) {
        self.standing_in.proxy.give_up(turn, &mut self.proposal_queue);
        self.pass_transactional_on(turn, false);
    }
}
