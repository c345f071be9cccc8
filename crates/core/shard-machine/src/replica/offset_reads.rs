//! Reads a group's offsets at a replica that does not lead, for a client that cannot be sent to the coordinator.
//!
//! Invariant (I4): nothing is read before this replica has applied all that its leader, asked after the
//! request arrived, said was committed. So the answer is one that the coordinator could have given.

use std::collections::VecDeque;
use std::time::Duration;

use weir_group::{GroupCall, read_offsets};
use weir_machine::{Refusal, Reply};
use weir_raft::ReadRound;
use weir_types::{Moment, Ticket, assert_ascending, timing};

use super::ShardReplica;
use crate::leader::coordination::can_read;
use crate::turn::Turn;

const WAIT_FOR_A_LEADER: Duration = Duration::from_secs(2);
assert_ascending!(timing::ELECTION_MAX, WAIT_FOR_A_LEADER, timing::clients::HEARTBEAT_SLACK);
/// These two bound what such reads take from a thread that also acknowledges.
const MOST_WAITING: usize = 256;
const BETWEEN_READS: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct OffsetReads {
    waiting: VecDeque<Waiting>,
    read_at: Moment,
}

struct Waiting {
    round: ReadRound,
    until: Moment,
    ticket: Ticket,
    call: GroupCall,
}

impl OffsetReads {
    pub fn refuse_all(&mut self, turn: &mut Turn) {
        self.waiting.drain(..).for_each(|it| refuse(turn, it.ticket, Refusal::NotLeader));
    }

    pub fn next_wake(&self, confirmed: ReadRound) -> Moment {
        let wake = |it: &Waiting| if it.round <= confirmed { self.read_at } else { it.until };
        self.waiting.front().map_or(Moment::NEVER, wake)
    }
}

impl ShardReplica {
    pub(super) fn group_as_follower(&mut self, turn: &mut Turn, ticket: Ticket, call: GroupCall) {
        if !call.may_follow || self.is_restoring() {
            return refuse(turn, ticket, Refusal::NotLeader);
        }
        if self.offset_reads.waiting.len() >= MOST_WAITING {
            return refuse(turn, ticket, Refusal::CatchingUp);
        }
        let (round, until) = (self.raft.ask_leader_for_read_index(), turn.now + WAIT_FOR_A_LEADER);
        self.offset_reads.waiting.push_back(Waiting { round, until, ticket, call });
    }

    pub(super) fn read_offsets_as_follower(&mut self, turn: &mut Turn) {
        let (now, confirmed) = (turn.now, self.raft.confirmed_by_leader());
        while (self.leader.is_some() || now >= self.offset_reads.next_wake(confirmed))
            && let Some(Waiting { round, ticket, call, .. }) = self.offset_reads.waiting.pop_front()
        {
            if self.leader.is_some() {
                self.group(turn, ticket, call);
            } else if round > confirmed || !self.can_serve_as_follower(turn) {
                refuse(turn, ticket, Refusal::NotLeader);
            } else if !can_read(&call.request, turn.catalog, &self.shard) {
                refuse(turn, ticket, Refusal::CatchingUp);
            } else {
                let reply = read_offsets(self.shard.groups(), call.request);
                turn.out.reply(ticket, Reply::Group(reply.ok_or(Refusal::NotLeader)));
                self.offset_reads.read_at = now + BETWEEN_READS;
            }
        }
    }
}

fn refuse(turn: &mut Turn, ticket: Ticket, why: Refusal) {
    turn.out.reply(ticket, Reply::Group(Err(why)));
}
