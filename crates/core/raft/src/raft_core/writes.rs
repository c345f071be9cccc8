//! The writes that are not durable yet, and the messages that must wait for them.
//!
//! Invariant: no message leaves before the term and vote that it was sent under are durable, and no
//! acknowledgement before the entries that it covers.

use std::collections::VecDeque;
use std::time::Duration;

use weir_log::{Change, Entry};
use weir_types::{BrokerId, LogIndex, Moment};

use crate::message::{Message, Rpc};
use crate::{Effect, WriteId};

/// Behind a stalled disk, further messages are dropped. Peers ask again.
const MAX_HELD: usize = 8192;
/// Without a limit, one slow write would be held against the replica of an idle log for ever.
const LAG_IS_REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct DiskWrites {
    latest: WriteId,
    durable: WriteId,
    /// The latest write of its vote, its standing or its registry. Until that is durable, it may say
    /// nothing.
    gate: WriteId,
    /// The latest write of its disk's id.
    identified: WriteId,
    /// The latest write of a repair.
    repair: WriteId,
    /// The latest write of a checkpoint.
    checkpoint: WriteId,
    pending: VecDeque<PendingWrite>,
    backlog: u64,
    persisted: LogIndex,
    last_took: Duration,
    last_ended: Moment,
    held: Vec<HeldMessage>,
}

struct PendingWrite {
    id: WriteId,
    since: Moment,
    bytes: u64,
    /// What `persisted` becomes.
    reaches: LogIndex,
}

/// A message that waits for a write to be durable.
struct HeldMessage {
    awaited: WriteId,
    to: BrokerId,
    message: Message,
}

impl DiskWrites {
    pub(super) fn new(persisted: LogIndex) -> Self {
        Self { persisted, ..Self::default() }
    }

    /// The disk holds the log's entries this far.
    pub fn persisted(&self) -> LogIndex {
        self.persisted
    }

    pub(super) fn latest(&self) -> WriteId {
        self.latest
    }

    /// The footprint of the entries that are not durable yet.
    pub fn backlog(&self) -> u64 {
        self.backlog
    }

    /// How long the oldest unfinished write has taken so far.
    pub fn delay(&self, now: Moment) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |write| now - write.since)
    }

    /// How long a write takes these days.
    pub fn lag(&self, now: Moment) -> Duration {
        let is_recent = now - self.last_ended < LAG_IS_REMEMBERED_FOR;
        if is_recent { self.delay(now).max(self.last_took) } else { self.delay(now) }
    }

    pub fn is_vote_durable(&self) -> bool {
        self.gate <= self.durable
    }

    pub(super) fn is_checkpoint_durable(&self) -> bool {
        self.checkpoint <= self.durable
    }

    pub(super) fn is_repair_durable(&self) -> bool {
        self.repair <= self.durable
    }

    /// With this change, the log ends at `last`.
    pub(super) fn start(&mut self, now: Moment, change: &Change, last: LogIndex) -> WriteId {
        self.latest.0 += 1;
        let mut bytes = 0;
        match change {
            Change::Append(entries) => bytes = entries.iter().map(Entry::footprint).sum(),
            Change::CheckpointPart { bytes: part, .. } => bytes = part.len() as u64,
            Change::Vote(_) | Change::Prove | Change::Doubt | Change::Register(..) => {
                self.gate = self.latest;
            }
            Change::Identify(_) => (self.gate, self.identified) = (self.latest, self.latest),
            Change::Reset(_) | Change::Truncate(_) => self.checkpoint = self.latest,
            Change::Repair(_) => self.repair = self.latest,
            _ => {}
        }
        self.backlog += bytes;
        self.pending.push_back(PendingWrite { id: self.latest, since: now, bytes, reaches: last });
        self.latest
    }

    /// If the vote was among these writes, returns how long it took.
    pub(super) fn finish(&mut self, now: Moment, through: WriteId) -> Option<Duration> {
        assert!(through <= self.latest, "the disk finishes only writes that were asked for");
        let mut vote_took = None;
        while let Some(write) = self.pending.pop_front_if(|write| write.id <= through) {
            self.durable = write.id;
            self.backlog -= write.bytes;
            self.persisted = write.reaches;
            self.last_took = now - write.since;
            self.last_ended = now;
            if write.id == self.gate {
                vote_took = Some(self.last_took);
            }
        }
        vote_took
    }

    /// Entries after `index` are being replaced, so earlier writes of them no longer count.
    pub(super) fn disown_after(&mut self, index: LogIndex) {
        self.persisted = self.persisted.min(index);
        self.pending.iter_mut().for_each(|write| write.reaches = write.reaches.min(index));
    }

    /// Sends the message now, or holds it until the writes that it speaks for are durable.
    pub(super) fn send_or_hold(&mut self, to: BrokerId, message: Message, out: &mut Vec<Effect>) {
        let awaited = match message.body {
            Rpc::AppendAccepted { through, .. } if through > self.persisted => self.latest,
            Rpc::RecoveryResponse(..) => self.latest,
            _ => self.gate,
        };
        self.send_after(awaited, to, message, out);
    }

    pub(super) fn send_once_identified(
        &mut self,
        to: BrokerId,
        message: Message,
        out: &mut Vec<Effect>,
    ) {
        self.send_after(self.identified, to, message, out);
    }

    fn send_after(
        &mut self,
        awaited: WriteId,
        to: BrokerId,
        message: Message,
        out: &mut Vec<Effect>,
    ) {
        if awaited <= self.durable {
            out.push(Effect::Send(to, message));
        } else if self.held.len() < MAX_HELD {
            self.held.push(HeldMessage { awaited, to, message });
        }
    }

    /// Sends the messages that need wait no longer.
    pub(super) fn send_held(&mut self, out: &mut Vec<Effect>) {
        let durable = self.durable;
        for HeldMessage { to, message, .. } in
            self.held.extract_if(.., |held| held.awaited <= durable)
        {
            // One write often covers several appends, and the last acknowledgement says it all.
            if let Some(Effect::Send(earlier_to, earlier)) = out.last()
                && *earlier_to == to
                && supersedes(&message.body, &earlier.body)
            {
                out.pop();
            }
            out.push(Effect::Send(to, message));
        }
    }

    pub(super) fn drop_held(&mut self) {
        self.held.clear();
    }
}

fn supersedes(later: &Rpc, earlier: &Rpc) -> bool {
    matches!(
        (later, earlier),
        (Rpc::AppendAccepted { term, through }, Rpc::AppendAccepted { term: same, through: before })
            if term == same && through >= before
    )
}
