//! Transactions' requests, writes and notes on their way to the shard's leader, and its writes on their way on.

use weir_machine::{Refusal, Reply};
use weir_transaction::{Notes, TransactionRequest};
use weir_types::{Moment, Ticket, Transactor};

use super::ShardMachine;
use crate::leader::transactions::Write;

impl ShardMachine {
    pub(super) fn transaction(&mut self, now: Moment, ticket: Ticket, request: TransactionRequest) {
        match self.placement.replica.as_mut().and_then(|it| it.transactions()) {
            Some((lead, _)) => lead.request(now, ticket, request),
            None => self.around.out.reply(ticket, Reply::Transaction(Err(Refusal::NotLeader))),
        }
    }

    pub(super) fn write_in_transaction(&mut self, now: Moment, from: Transactor, write: Write) {
        match (self.placement.replica.as_mut().and_then(|it| it.transactions()), write) {
            (Some((lead, shard)), write) => {
                if let Some(write) = lead.write(now, shard, from, write) {
                    self.pass_on(now, write);
                }
            }
            // It waits for a leader as any batch does. If that is this broker, its ledger will judge it.
            (None, Write::Records(produce)) => self.produce(now, produce),
            (None, write) => write.refuse(&mut self.around.out, Err(Refusal::NotLeader)),
        }
    }

    /// A broker that does not lead says nothing.
    pub(super) fn take_notes(&mut self, notes: Notes) {
        if let Some((lead, _)) = self.placement.replica.as_mut().and_then(|it| it.transactions()) {
            lead.receive(notes);
        }
    }

    /// True if the replica has been given something to do.
    pub(super) fn poll_transactions(&mut self, now: Moment) -> bool {
        let Some(replica) = &mut self.placement.replica else { return false };
        let Some(passed) = replica.poll_transactions(&mut self.around.turn(now)) else {
            return false;
        };
        passed.into_iter().for_each(|write| self.pass_on(now, write));
        true
    }

    fn pass_on(&mut self, now: Moment, write: Write) {
        match write {
            Write::Records(produce) => self.produce(now, produce),
            Write::Offsets(ticket, commit) => self.commit(now, ticket, *commit),
        }
    }
}
