//! Transactions' requests, writes and notes on their way to the shard's leader, and its writes on their way on.
//!
//! Invariant: a write that still waits anywhere on this broker when its transaction's marker comes is
//! refused. A classic producer keeps its epoch, so the ledger would take the write for the next transaction's.

use weir_machine::interface::shard_event::Produce;
use weir_machine::{Refusal, Reply, WriteTimes};
use weir_shard::Shard;
use weir_transaction::{InDoubt, Notes, TransactionReply, TransactionRequest};
use weir_types::TransactionRefusal::Unavailable;
use weir_types::{Moment, Ticket, Transactor};

use super::ShardMachine;
use crate::leader::transactions::{Proposed, Write};

impl ShardMachine {
    pub(super) fn transaction(&mut self, now: Moment, ticket: Ticket, request: TransactionRequest) {
        if let (TransactionRequest::InDoubt, Some(replica)) = (&request, &self.placement.replica) {
            let (shard, ends) = (replica.shard(), self.around.view.catalog.log_ends());
            let found = InDoubt::of(shard.transactions(), shard.groups(), ends, true);
            return self
                .around
                .out
                .reply(ticket, Reply::Transaction(Ok(TransactionReply::InDoubt(found))));
        }
        match self.placement.replica.as_mut().and_then(|it| it.transactions()) {
            Some((lead, _)) => lead.request(now, ticket, request),
            None => {
                // As in Kafka, whose `find-hanging` asks a broker about all its replicas.
                let producers = match (request, &self.placement.replica) {
                    (TransactionRequest::Producers(id), Some(it)) => {
                        it.shard().describe_producers(id)
                    }
                    _ => None,
                };
                let reply = producers.map(TransactionReply::Producers).ok_or(Refusal::NotLeader);
                self.around.out.reply(ticket, Reply::Transaction(reply))
            }
        }
    }

    pub(super) fn produce_in_transaction(
        &mut self,
        now: Moment,
        from: Transactor,
        produce: Produce,
        times: WriteTimes,
    ) {
        if let Some(replica) = &mut self.placement.replica
            && produce.batches.first().is_some_and(|it| it.1.may_be_proxied())
            && replica.stands_in_for(&self.around.turn(now)).is_some()
        {
            return replica.proxy_in_transaction(now, from, produce, times);
        }
        let WriteTimes { held_since, sent_since } = times;
        let (write, out) = (Write::Records(produce), &mut self.around.out);
        match (held_since, self.placement.replica.as_mut().and_then(|it| it.transactions())) {
            (Some(_), None) => write.refuse(out, Err(Refusal::NotLeader)),
            (Some(since), Some((lead, _))) if lead.may_have_ended_since(&from, since) => {
                write.refuse(out, Ok(Unavailable))
            }
            _ => self.write_in_transaction(now, from, write, sent_since),
        }
    }

    pub(super) fn write_in_transaction(
        &mut self,
        now: Moment,
        from: Transactor,
        write: Write,
        sent_since: Option<Moment>,
    ) {
        let (here, moves) = (self.id, self.around.view.catalog.moves());
        let is_on_its_way = |id, shard: &Shard| {
            moves.get(&id).is_some_and(|it| it.to == here) && shard.placement_epoch(id).is_none()
        };
        match (self.placement.replica.as_mut().and_then(|it| it.transactions()), write) {
            // It may arrive ahead of the write, with a part that the gate has not seen.
            (Some((_, shard)), Write::Records(produce))
                if produce.partitions().any(|id| is_on_its_way(id, shard)) =>
            {
                Write::Records(produce).refuse(&mut self.around.out, Ok(Unavailable))
            }
            (Some((lead, shard)), write) => {
                match lead.write(now, (shard, &self.around.view.catalog), from, write, sent_since) {
                    Ok(passed) => passed.into_iter().for_each(|it| self.pass_on(now, it)),
                    Err(write) => write.refuse(&mut self.around.out, Ok(Unavailable)),
                }
            }
            (None, write) => write.refuse(&mut self.around.out, Err(Refusal::NotLeader)),
        }
    }

    /// A broker that does not lead says nothing.
    pub(super) fn take_notes(&mut self, now: Moment, notes: Notes) {
        if let Some((lead, shard)) =
            self.placement.replica.as_mut().and_then(|it| it.transactions())
        {
            lead.notice_disasters(now, &self.around.view.catalog, shard);
            lead.receive(now, shard, notes);
        }
    }

    /// True if the replica has been given something to do.
    pub(super) fn poll_transactions(&mut self, now: Moment) -> bool {
        let Some(replica) = &mut self.placement.replica else { return false };
        let Some(Proposed { passed, ended }) =
            replica.poll_transactions(&mut self.around.turn(now))
        else {
            return false;
        };
        passed.into_iter().for_each(|write| self.pass_on(now, write));
        for instance in ended {
            let turn = &mut self.around.turn(now);
            self.placement.replica.iter_mut().for_each(|it| it.end_transaction(turn, instance));
            for it in self.commits.end_transaction(instance) {
                Write::Offsets(it.ticket, it.commit.into()).refuse(turn.out, Ok(Unavailable));
            }
        }
        true
    }

    fn pass_on(&mut self, now: Moment, write: Write) {
        match write {
            Write::Records(produce) => self.produce(now, produce),
            // Its member may be about to be marked as past lost output.
            Write::Offsets(..) if self.has_yet_to_log_a_disaster() => {
                write.refuse(&mut self.around.out, Ok(Unavailable))
            }
            Write::Offsets(ticket, commit) => self.commit(now, ticket, *commit),
        }
    }

    fn has_yet_to_log_a_disaster(&self) -> bool {
        let state = self.placement.replica.as_ref().map(|it| it.shard().transactions());
        let ends = self.around.view.catalog.log_ends().len();
        state.is_some_and(|it| it.ends_seen() < ends)
    }
}
