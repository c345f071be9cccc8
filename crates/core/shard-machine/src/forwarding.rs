//! Requests for a group's offsets that a former coordinator passes on to the present one.
//!
//! librdkafka's admin client never looks for a coordinator again, and crashes if it is told to.
//! A trim asks every shard's leader in the same way what its groups still need.
//!
//! Invariant (P7): the leader serves such a request as it does its own clients', so a quorum confirms it
//! after the client has asked. No answer to one request counts for another. Nor does one count unless both
//! brokers know the same topics, since this one turns names into ids, and only the leader knows if its copy will do.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_group::{GroupCall, GroupRefusal, GroupReply, KnownTopics, OffsetQuery};
use weir_machine::interface::message::{Body, OffsetsAnswer, RequestId};
use weir_machine::interface::outbox::RouterId;
use weir_machine::{Refusal, Reply};
use weir_types::timing::{self, clients};
use weir_types::{BrokerId, CatalogVersion, Moment, Ticket, assert_ascending};

use super::ShardMachine;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(3);
assert_ascending!(timing::ELECTION_MAX, LONGEST_WAIT, clients::HEARTBEAT_SLACK);
/// In each direction (I5). One user may have a quarter of those that go out.
const MOST_WAITING: usize = 64;
/// It shares a lane with the log's entries.
const LARGEST_ANSWER: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct Forwarding {
    last_serial: u64,
    outgoing: BTreeMap<u64, Outgoing>,
    incoming: BTreeMap<Ticket, (BrokerId, RequestId)>,
}

struct Outgoing {
    ticket: Ticket,
    asked: Box<(String, OffsetQuery)>,
    send_at: Moment,
    deadline: Moment,
}

impl Forwarding {
    pub fn next_wake(&self) -> Moment {
        self.outgoing.values().map(|it| it.send_at).min().unwrap_or(Moment::NEVER)
    }
}

impl ShardMachine {
    pub(super) fn forward(
        &mut self,
        now: Moment,
        ticket: Ticket,
        user: String,
        query: OffsetQuery,
    ) {
        let (Forwarding { last_serial, outgoing, .. }, out) =
            (&mut self.forwarding, &mut self.around.out);
        let of_its_user = outgoing.values().filter(|it| it.asked.0 == user).count();
        if outgoing.len() >= MOST_WAITING || of_its_user >= MOST_WAITING / 4 {
            return out.reply(ticket, Reply::Group(Err(Refusal::QueueFull)));
        }
        *last_serial += 1;
        let (asked, deadline) = (Box::new((user, query)), now + LONGEST_WAIT);
        outgoing.insert(*last_serial, Outgoing { ticket, asked, send_at: now, deadline });
    }

    pub(super) fn take_forwarded(
        &mut self,
        now: Moment,
        from: BrokerId,
        id: RequestId,
        (user, query): (String, OffsetQuery),
    ) {
        let mut tickets = (0..MOST_WAITING).map(|key| RouterId::PEERS.ticket(key, 0));
        if let Some(ticket) = tickets.find(|it| !self.forwarding.incoming.contains_key(it)) {
            self.forwarding.incoming.insert(ticket, (from, id));
            self.group(now, ticket, GroupCall { user, request: query.request() });
        }
    }

    pub(super) fn take_answer(
        &mut self,
        id: RequestId,
        topics: CatalogVersion,
        answer: OffsetsAnswer,
    ) {
        if id.boot_id == self.around.config.boot_id
            && topics == self.around.view.catalog.topics_version()
            && let Some(Outgoing { ticket, .. }) = self.forwarding.outgoing.remove(&id.serial)
        {
            let reply = match answer {
                OffsetsAnswer::Offsets(all) => {
                    GroupReply::Offsets(all.into_iter().map(|(id, it)| (id, Some(it))).collect())
                }
                OffsetsAnswer::Unstable(all) => GroupReply::Unstable(all),
                OffsetsAnswer::NotNow => GroupReply::Refused(GroupRefusal::Unavailable),
            };
            self.around.out.reply(ticket, Reply::Group(Ok(reply)));
        }
    }

    pub(super) fn poll_forwarding(&mut self, now: Moment) {
        let (turn, shard) = (&mut self.around.turn(now), self.id);
        self.forwarding.outgoing.retain(|&serial, it| {
            if now >= it.deadline {
                turn.out.reply(it.ticket, Reply::Group(Err(Refusal::NotLeader)));
            } else if now >= it.send_at {
                it.send_at = now + ASK_AGAIN_AFTER;
                let id = RequestId { boot_id: turn.config.boot_id, asker: shard, serial, shard };
                if let Some(leader) = turn.view.leader(shard) {
                    turn.out.send(leader.broker, Body::AskOffsets(id, it.asked.clone()));
                }
            }
            now < it.deadline
        });
    }

    /// Call last in every turn, since no driver knows where these answers go.
    pub(super) fn answer_forwarded(&mut self) {
        let out = &mut self.around.out;
        let Some(place) = out.outbox.answers.iter().position(|(to, _)| *to == RouterId::PEERS)
        else {
            return;
        };
        for (ticket, reply) in out.outbox.answers.remove(place).1.replies {
            let (to, id) = self.forwarding.incoming.remove(&ticket).expect("each is answered once");
            if let Some(answer) = answer_to_send(reply) {
                out.send(to, Body::Offsets(id, self.around.view.catalog.topics_version(), answer));
            }
        }
    }
}

/// Without an answer, the other broker asks again, and at last sends its client to the coordinator.
fn answer_to_send(reply: Reply) -> Option<OffsetsAnswer> {
    let Reply::Group(reply) = reply else { unreachable!("only groups' requests are forwarded") };
    match reply {
        Ok(GroupReply::Offsets(all)) => {
            let all = Vec::from_iter(all.into_iter().filter_map(|(id, it)| Some((id, it?))));
            let bytes: usize = all.iter().map(|(_, it)| it.weight()).sum();
            (bytes <= LARGEST_ANSWER).then_some(OffsetsAnswer::Offsets(all))
        }
        Ok(GroupReply::Unstable(all)) => {
            (size_of_val(&all[..]) <= LARGEST_ANSWER).then_some(OffsetsAnswer::Unstable(all))
        }
        Ok(GroupReply::Refused(GroupRefusal::Unavailable)) | Err(Refusal::CatchingUp) => {
            Some(OffsetsAnswer::NotNow)
        }
        _ => None,
    }
}
