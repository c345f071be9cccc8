//! A batch's way into a shard's log: it waits in the intake, and is then proposed or refused.
//!
//! Invariant (I2): a batch that is refused while it is still in the intake was never proposed.

use std::time::Duration;

use weir_shard::Packed;
use weir_types::{Batch, Moment, PartitionId};

use super::Host;
use super::in_flight::OwnEntry;
use crate::Refusal;
use crate::context::Context;
use crate::figures::meters::Proposed;
use crate::produces::Asker;

/// Some clients retry only three times, 100 ms apart, so an instant refusal would exhaust them.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(3);
/// Shorter, because this broker may be the one that is cut off, and the client should look around.
const WAIT_FOR_A_LEADER: Duration = Duration::from_millis(700);
/// How long a deposed leader watches the log for the fate of what it had proposed.
const WAIT_FOR_FATE: Duration = Duration::from_millis(200);
/// At the usual pace these span 30 ms, so that a batch does not wait out one slow write or round
/// trip before its own can begin.
const ENTRIES_IN_FLIGHT: usize = 32;
/// This keeps an overload in the intake, and out of the disks' queues, where votes wait too.
const BYTES_IN_FLIGHT: u64 = 4 << 20;

impl Host {
    /// Gives the asker back if the intake is full.
    #[inline]
    pub fn produce(
        &mut self,
        now: Moment,
        to: PartitionId,
        batch: Batch,
        asker: Asker,
    ) -> Result<(), Asker> {
        self.intake.push(now, to, batch, asker)
    }

    pub(super) fn propose_batches(&mut self, cx: &mut Context) {
        while self.may_propose(cx.now) {
            let Some(lead) = &mut self.lead else { return };
            let (fullness, quota) = (self.replica.fullness(), self.replica.smallest_quota());
            // It would hold up every batch behind it, and its producer would send it for ever.
            if let Some(asker) = self.intake.drop_too_large(self.replica.smallest_wanted_quota()) {
                cx.produces.settle(asker, Err(Refusal::TooLarge), cx.out);
                continue;
            }
            // This one will fit once the disks have their space back.
            if let Some(asker) = self.intake.refuse_too_large(cx.now, quota) {
                cx.produces.settle(asker, Err(Refusal::LogFull), cx.out);
                continue;
            }
            let disk_room = |at_least| self.replica.room_to_propose(at_least);
            let Some(packed) = self.intake.pack(cx.now, fullness, quota, disk_room) else { break };
            let Packed { data, askers, behind_refusals, since } = packed;
            cx.produces.refuse(behind_refusals, Refusal::LogFull, cx.out);
            if askers.is_empty() {
                continue;
            }
            // The commit of this entry will confirm the leader to the readers who are waiting.
            lead.read_index.ask(&mut self.replica);
            // If everything was sealed until now, the other brokers must hear that it is not.
            self.has_news |= self.unsealed_bytes() == 0;
            // A producer that waits for each acknowledgement has nobody to share an entry with.
            let is_shared = askers.len() > 1;
            self.next_entry_at = if is_shared { cx.now + cx.config.entry_pace } else { cx.now };

            let bytes = data.len() as u64;
            let proposed = Proposed { since, at: cx.now };
            match self.replica.propose(data) {
                Ok(position) => self.in_flight.push(OwnEntry { position, bytes, askers, proposed }),
                Err(_) => cx.produces.refuse(askers, Refusal::NotLeader, cx.out),
            }
        }
        // Those for whom no entry came in time get a round of heartbeats.
        if let Some(lead) = &mut self.lead
            && lead.read_index.ask_at() <= cx.now
        {
            lead.read_index.ask(&mut self.replica);
        }
    }

    /// When the pace next lets the intake's batches go. If it already does, they wait for something
    /// else, and that will come as an event.
    pub(super) fn next_entry_wake(&self, now: Moment) -> Moment {
        let at = self.next_entry_at.max(self.intake.slowed_until());
        if self.intake.is_empty() || at <= now { Moment::NEVER } else { at }
    }

    fn may_propose(&self, now: Moment) -> bool {
        !self.intake.is_empty()
            && (now >= self.next_entry_at || self.intake.fills_an_entry())
            && self.in_flight.len() < ENTRIES_IN_FLIGHT
            && self.in_flight.bytes() < BYTES_IN_FLIGHT
            && self.shard.is_writable()
            && self.replica.takes_proposals()
    }

    pub(super) fn refuse_the_overdue(&mut self, cx: &mut Context) {
        if self.lead.is_none() && cx.now - self.stepped_down_at >= WAIT_FOR_FATE {
            self.in_flight.lose_track(cx);
        }
        if self.intake.is_empty() {
            return;
        }
        let has_successor = cx.directory.leader(self.log()).is_some_and(|leader| {
            leader.broker != cx.config.me && leader.term >= self.replica.term()
        });
        let (patience, refusal) = match &self.lead {
            Some(_) if self.shard.is_writable() => (WAIT_FOR_ROOM, Refusal::LogFull),
            Some(_) => (WAIT_FOR_ROOM, Refusal::ReadOnly),
            None if has_successor => (Duration::ZERO, Refusal::NotLeader),
            None => (WAIT_FOR_A_LEADER, Refusal::NoMajority),
        };
        cx.produces.refuse(self.intake.expire(cx.now, patience), refusal, cx.out);
    }
}
