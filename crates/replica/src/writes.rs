//! Changes to the log, and the messages that must wait for them.
//!
//! Invariant: no message leaves before the term and vote that it was sent under are durable, and no
//! acknowledgement before the entries that it covers.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use weir_log::{Change, Checkpoint, Entry, EntryKind, Vote};
use weir_records::{BrokerId, LogIndex, Moment, Position};

use crate::cache::cost;
use crate::message::{Body, Message};
use crate::{Effect, Replica, WriteId};

/// Behind a stalled disk, further messages are dropped. Peers ask again.
const MAX_HELD: usize = 8192;
/// Without a limit, one slow write would be held against the replica of an idle log for ever.
const LAG_IS_REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Writes {
    latest: WriteId,
    durable: WriteId,
    pending: VecDeque<Pending>,
    /// The footprint of the entries that are not durable yet.
    pub backlog: u64,
    /// The disk holds the log's entries this far.
    pub persisted: LogIndex,
    last_took: Duration,
    last_ended: Moment,
    pub vote: Vote,
    /// The latest write without which this replica may say nothing.
    gate: WriteId,
    held: Vec<Held>,
    /// The last commit index that was written as a hint, and when a hint was last due.
    hinted: LogIndex,
    hinted_at: Moment,
}

/// A message that waits for a write to be durable.
struct Held {
    awaited: WriteId,
    to: BrokerId,
    message: Message,
}

struct Pending {
    id: WriteId,
    since: Moment,
    bytes: u64,
    /// What `persisted` becomes.
    reaches: LogIndex,
}

impl Writes {
    pub fn new(vote: Vote, persisted: LogIndex, hinted: LogIndex) -> Self {
        Self { vote, persisted, hinted, ..Self::default() }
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

    /// Entries after `index` are being replaced, so earlier writes of them no longer count.
    pub fn disown_after(&mut self, index: LogIndex) {
        self.persisted = self.persisted.min(index);
        self.hinted = self.hinted.min(index);
        self.pending.iter_mut().for_each(|write| write.reaches = write.reaches.min(index));
    }

    pub fn drop_held(&mut self) {
        self.held.clear();
    }
}

impl Replica {
    /// Every write up to and including `through` is durable.
    pub fn written(&mut self, now: Moment, through: WriteId) {
        self.stir(now);
        let writes = &mut self.writes;
        while let Some(write) = writes.pending.pop_front_if(|write| write.id <= through) {
            writes.durable = write.id;
            writes.backlog -= write.bytes;
            writes.persisted = write.reaches;
            writes.last_took = now - write.since;
            writes.last_ended = now;
            if write.id == writes.gate {
                self.election.allow_for_slow_disks(&self.config.timing, now, writes.last_took);
            }
        }
        let durable = writes.durable;
        for Held { to, message, .. } in writes.held.extract_if(.., |held| held.awaited <= durable) {
            // One write often covers several appends, and the last acknowledgement says it all.
            if let Some(Effect::Send(earlier_to, earlier)) = self.effects.last()
                && *earlier_to == to
                && supersedes(&message.body, &earlier.body)
            {
                self.effects.pop();
            }
            self.effects.push(Effect::Send(to, message));
        }
        self.report_persisted();
    }

    /// Replaces the log up to `through`, which has been applied, with the state as of then.
    pub fn truncate(&mut self, through: Position, state: Bytes) {
        let store = self.store();
        if through.index > store.base() && through.index <= store.commit && store.holds(through) {
            let membership = store.membership_at(through.index).clone();
            self.take_checkpoint(Checkpoint { position: through, membership, state });
            self.is_stirred = true;
        }
    }

    /// Sends the message now, or once the writes that it speaks for are durable.
    pub(crate) fn send(&mut self, to: BrokerId, body: Body) {
        let Some(life) = self.lives.of(to) else { return self.greet(to) };
        let awaited = match body {
            Body::Appended { through, .. } if through > self.writes.persisted => self.writes.latest,
            Body::Answer(..) => self.writes.latest,
            _ => self.writes.gate,
        };
        let message = Message { sender: self.config.life, receiver: Some(life), body };
        if awaited <= self.writes.durable {
            self.effects.push(Effect::Send(to, message));
        } else if self.writes.held.len() < MAX_HELD {
            self.writes.held.push(Held { awaited, to, message });
        }
    }

    pub(crate) fn write(&mut self, change: Change) {
        let reaches = self.store().last.index;
        let writes = &mut self.writes;
        let id = WriteId(writes.latest.0 + 1);
        let mut bytes = 0;
        match &change {
            Change::Append(entries) => bytes = entries.iter().map(cost).sum(),
            Change::Vote(vote) => {
                writes.vote = *vote;
                writes.gate = id;
            }
            Change::Prove | Change::Doubt => writes.gate = id,
            _ => {}
        }
        writes.latest = id;
        writes.backlog += bytes;
        writes.pending.push_back(Pending { id, since: self.now, bytes, reaches });
        self.effects.push(Effect::Write(id, change));
    }

    /// Adds consecutive entries, replacing whatever the log held from the first one's index on.
    pub(crate) fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        let kept = LogIndex(first.position.index.0 - 1);
        let replaces = kept < self.store().last.index;
        if replaces {
            self.store_mut().cut_after(kept);
            self.writes.disown_after(kept);
        }
        entries.iter().for_each(|entry| self.store_mut().push(entry.clone()));
        let changes_members = entries.iter().any(|entry| entry.kind == EntryKind::Membership);
        self.write(Change::Append(entries));
        if replaces || changes_members {
            self.enforce_membership();
        }
        // The hint rides on this write, so that a busy log never pays for one of its own.
        if self.now >= self.writes.hinted_at + self.config.timing.heartbeat {
            self.write_hint();
        }
    }

    /// Moves the start of the log up to the checkpoint, keeping whatever entries follow from it.
    pub(crate) fn take_checkpoint(&mut self, checkpoint: Checkpoint) {
        let (store, position) = (self.store(), checkpoint.position);
        let is_first = !store.exists();
        if !is_first && store.holds(position) {
            self.store_mut().truncate(checkpoint.clone());
            self.write(Change::Truncate(checkpoint));
        } else {
            self.store_mut().reset(checkpoint.clone());
            self.writes.disown_after(LogIndex(0));
            self.write(Change::Reset(checkpoint));
        }
        self.writes.hinted = self.writes.hinted.max(position.index);
        self.is_full = false;
        self.realign_library();
        if is_first || self.applied < position.index {
            self.restore();
        }
    }

    /// Writes the commit hint of a log that has gone quiet. Returns when to look again.
    pub(crate) fn hint_if_idle(&mut self) -> Moment {
        if self.store().commit <= self.writes.hinted {
            return Moment::NEVER;
        }
        let due = self.writes.hinted_at + self.config.timing.heartbeat * 4;
        if self.now < due {
            return due;
        }
        self.write_hint();
        Moment::NEVER
    }

    fn write_hint(&mut self) {
        let commit = self.store().commit;
        self.writes.hinted_at = self.now;
        if commit > self.writes.hinted {
            self.writes.hinted = commit;
            self.write(Change::Commit(commit));
        }
    }
}

fn supersedes(later: &Body, earlier: &Body) -> bool {
    matches!(
        (later, earlier),
        (Body::Appended { term, through }, Body::Appended { term: same, through: before })
            if term == same && through >= before
    )
}
