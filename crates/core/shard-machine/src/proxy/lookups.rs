//! Look-ups of offsets that a follower passes on to its leader, since only that can search all unsealed records.
//!
//! Invariant (I4): the leader serves one as it does its own clients', so a quorum confirms it after the client has asked.

use std::collections::BTreeMap;
use std::time::Duration;

use slab::Slab;
use weir_machine::interface::message::Body;
use weir_machine::interface::outbox::RouterId;
use weir_machine::interface::proxy::{Nonce, ProxyMessage};
use weir_machine::interface::query::{LONGEST_LOOKUP_WAIT, Query};
use weir_machine::{Found, Leader, Lookup, Refusal, Reply};
use weir_types::timing::clients;
use weir_types::{BrokerId, CatalogVersion, LogId, Moment, PartitionId, Ticket, assert_ascending};

use crate::ShardMachine;

const LONGEST_WAIT: Duration = Duration::from_secs(6);
assert_ascending!(LONGEST_LOOKUP_WAIT, LONGEST_WAIT, clients::REQUEST_TIMEOUT);

/// Who asked, of which log.
type Asker = (BrokerId, LogId, Nonce);

/// Both lists are bounded by what the followers' connections may have outstanding (I5).
#[derive(Default)]
pub(super) struct Lookups {
    last_number: u64,
    outgoing: BTreeMap<u64, Outgoing>,
    incoming: Slab<(Asker, CatalogVersion)>,
}

struct Outgoing {
    ticket: Ticket,
    count: usize,
    to: Leader,
    deadline: Moment,
}

impl Lookups {
    pub fn next_wake(&self) -> Moment {
        self.outgoing.first_key_value().map_or(Moment::NEVER, |(_, it)| it.deadline)
    }
}

fn refusals(count: usize) -> Vec<Result<Found, Refusal>> {
    vec![Err(Refusal::NotLeader); count]
}

impl ShardMachine {
    pub(crate) fn look_up_anywhere(
        &mut self,
        now: Moment,
        ticket: Ticket,
        routed_by: CatalogVersion,
        lookups: Vec<(PartitionId, Lookup)>,
    ) {
        let turn = &mut self.around.turn(now);
        let Some(replica) = &mut self.placement.replica else {
            return turn.out.reply(ticket, Reply::Found(refusals(lookups.len())));
        };
        let Some(to) = replica.stands_in_for(turn) else {
            return replica.read(turn, ticket, Query::lookup(lookups.into_iter()));
        };
        let Lookups { last_number, outgoing, .. } = &mut self.proxying.lookups;
        *last_number += 1;
        let (count, deadline) = (lookups.len(), now + LONGEST_WAIT);
        outgoing.insert(*last_number, Outgoing { ticket, count, to, deadline });
        let nonce = Nonce { boot_id: turn.config.boot_id, number: *last_number };
        let message = ProxyMessage::LookUp(nonce, routed_by, lookups);
        turn.out.send(to.broker, Body::Proxy(replica.log(), Box::new(message)));
    }

    pub(super) fn take_lookups(
        &mut self,
        now: Moment,
        asker: Asker,
        routed_by: CatalogVersion,
        lookups: Vec<(PartitionId, Lookup)>,
    ) {
        let key = self.proxying.lookups.incoming.insert((asker, routed_by));
        let (ticket, query) =
            (RouterId::PROXIES.ticket(key, 0), Query::lookup(lookups.into_iter()));
        match self.placement.replica_of(asker.1) {
            Some(replica) => replica.read(&mut self.around.turn(now), ticket, query),
            None => self.around.out.refuse_query(ticket, query),
        }
    }

    pub(super) fn send_found(&mut self, ticket: Ticket, reply: Reply) {
        let Reply::Found(mut found) = reply else { unreachable!("only look-ups are passed on") };
        let key = RouterId::key_and_part(ticket).0;
        let ((to, log, nonce), routed_by) = self.proxying.lookups.incoming.remove(key);
        // The client may mean a later topic of that name, which the follower's copy of the catalog lacks.
        let replica = self.placement.replica_of(log);
        if replica.is_none_or(|it| it.shard().may_have_renamed_since(routed_by)) {
            found = refusals(found.len());
        }
        self.around.out.send(to, Body::Proxy(log, Box::new(ProxyMessage::Found(nonce, found))));
    }

    pub(super) fn take_found(&mut self, nonce: Nonce, found: Vec<Result<Found, Refusal>>) {
        if nonce.boot_id == self.around.config.boot_id
            && let Some(asked) = self.proxying.lookups.outgoing.remove(&nonce.number)
        {
            let mut found = if found.len() == asked.count { found } else { refusals(asked.count) };
            // The leader's copy of the catalog may be behind this one, and clients take "unknown" for final.
            for unknown in
                found.iter_mut().filter(|it| matches!(it, Err(Refusal::UnknownPartition)))
            {
                *unknown = Err(Refusal::NotLeader);
            }
            self.around.out.reply(asked.ticket, Reply::Found(found));
        }
    }

    pub(super) fn refuse_lost_lookups(&mut self, now: Moment) {
        if self.proxying.lookups.outgoing.is_empty() {
            return;
        }
        let turn = &mut self.around.turn(now);
        let leader = self.placement.replica.as_ref().and_then(|it| it.stands_in_for(turn));
        let is_lost = |_: &u64, it: &mut Outgoing| now >= it.deadline || Some(it.to) != leader;
        for (_, lost) in self.proxying.lookups.outgoing.extract_if(.., is_lost) {
            turn.out.reply(lost.ticket, Reply::Found(refusals(lost.count)));
        }
    }
}
