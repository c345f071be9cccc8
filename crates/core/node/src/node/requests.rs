//! Routes each client's request to the part that answers it.

use weir_catalog::Command;
use weir_types::{Batch, Moment, PartitionId, Ticket};

use super::Node;
use crate::catalog_copy::proposals::Purpose;
use crate::reads::query::Query;
use crate::{Refusal, Reply, Request};

impl Node {
    pub(super) fn request(&mut self, now: Moment, ticket: Ticket, request: Request) {
        match request {
            Request::Produce(batches) => self.produce(now, ticket, batches),
            Request::Fetch(fetch) => self.read(now, ticket, Query::Fetch(fetch)),
            Request::Lookup(lookups) => self.read(now, ticket, Query::lookup(lookups)),
            Request::Group(shard, request) => self.group(now, ticket, shard, request),
            Request::Catalog(_) if self.copy.proposals.is_full() => {
                self.out.reply(ticket, Reply::Catalog(Err(Refusal::QueueFull)));
            }
            Request::Catalog(Command::CreateTopic { .. } | Command::GrowTopic { .. })
                if self.quotas.is_crowded_by_checkpoints() =>
            {
                self.out.reply(ticket, Reply::Catalog(Err(Refusal::LogFull)));
            }
            Request::Catalog(command) => {
                self.copy.proposals.propose(now, command, Purpose::Client(ticket));
            }
            Request::ProducerId => self.producer_ids.ask(ticket, &mut self.out),
        }
    }

    fn read(&mut self, now: Moment, ticket: Ticket, query: Query) {
        self.reads.arrive(
            now,
            ticket,
            query,
            &self.copy.catalog,
            &mut self.replica_manager.replicas,
        );
    }

    /// Puts each batch in the proposal queue of its shard. The reply goes out when the last is
    /// settled.
    fn produce(&mut self, now: Moment, ticket: Ticket, batches: Vec<(PartitionId, Batch)>) {
        if batches.is_empty() {
            return self.out.reply(ticket, Reply::Produced(Vec::new()));
        }
        let slots = self.produces.open(ticket, batches.len());
        for (slot, (partition, batch)) in slots.zip(batches) {
            let Some(shard) = self.copy.catalog.shard_of(partition) else {
                self.produces.settle(slot, Err(Refusal::UnknownPartition), &mut self.out);
                continue;
            };
            let Some(replica) = self.replica_manager.replicas.get_mut(&shard) else {
                self.produces.settle(slot, Err(Refusal::NotLeader), &mut self.out);
                continue;
            };
            if let Err(slot) = replica.produce(now, partition, batch, slot) {
                self.produces.settle(slot, Err(Refusal::QueueFull), &mut self.out);
            }
        }
    }
}
