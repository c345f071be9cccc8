//! Asks about the parts that stay open at a shard's leader. Only after a disaster does that end one.
//!
//! The coordinator answers with the marker that the part has lost. If its own log has lost the decision, it
//! disowns the transaction. Some other participant may have had the marker by then, so every shard is asked.
//!
//! Invariant: a part is committed only on the word of a ledger that has its commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_types::{Decision, Moment, ShardId};

use crate::limits::{LONGEST_DOUBT, REPEAT_AFTER};
use crate::{Marker, Note, Outbox, Parts, Routes, TransactionKey};

/// A part is asked about so often, once it has been open for as long.
const INQUIRE_EVERY: Duration = Duration::from_secs(2);

pub struct Inquirer {
    here: ShardId,
    /// The transactions that had parts at the last inquiry.
    seen: BTreeMap<TransactionKey, Seen>,
    oldest: Option<(TransactionKey, Duration)>,
    inquire_at: Moment,
}

struct Seen {
    since: Moment,
    disowned_at: Option<Moment>,
    /// The shards that have said since then that they have had no commit.
    denials: BTreeSet<ShardId>,
}

impl Inquirer {
    pub fn new(now: Moment, here: ShardId) -> Self {
        Self { here, seen: BTreeMap::new(), oldest: None, inquire_at: now }
    }

    pub fn disowned(&mut self, now: Moment, key: &TransactionKey) {
        if let Some(seen) = self.seen.get_mut(key).filter(|it| it.disowned_at.is_none()) {
            seen.disowned_at = Some(now);
            self.hurry(now);
        }
    }

    pub fn denied(&mut self, now: Moment, by: ShardId, key: &TransactionKey) {
        if self.seen.get_mut(key).is_some_and(|it| it.denials.insert(by)) {
            self.hurry(now);
        }
    }

    pub fn poll(&mut self, now: Moment, parts: &Parts, routes: &dyn Routes, out: &mut Outbox) {
        if now < self.inquire_at {
            return;
        }
        self.inquire_at = now + INQUIRE_EVERY;
        let mut open = BTreeMap::<_, Vec<_>>::new();
        for (participant, part) in parts.all() {
            open.entry(&part.key).or_default().push(participant.clone());
        }
        self.seen.retain(|key, _| open.contains_key(key));
        for (key, participants) in open {
            let Some(seen) = self.seen.get(key) else {
                let seen = Seen { since: now, disowned_at: None, denials: BTreeSet::new() };
                self.seen.insert(key.clone(), seen);
                continue;
            };
            let Some(disowned_at) = seen.disowned_at else {
                let inquiry = Note::Inquire(key.clone(), participants);
                out.notes.extend(routes.coordinator(&key.id).map(|shard| (shard, inquiry)));
                continue;
            };
            let mut silent = routes.shards();
            silent.retain(|it| !seen.denials.contains(it));
            if silent.is_empty() || now >= disowned_at + LONGEST_DOUBT {
                let abort = Marker { key: key.clone(), decision: Decision::Abort, participants };
                out.notes.push((self.here, Note::Marker(abort)));
            } else {
                let question = Note::AskForCommit(key.clone(), participants);
                out.notes.extend(silent.into_iter().map(|shard| (shard, question.clone())));
            }
        }
        let written = parts.all().filter(|(_, it)| it.first.is_some() || !it.offsets.is_empty());
        let oldest = written.map(|(_, it)| (self.seen[&it.key].since, &it.key)).min();
        self.oldest = oldest.map(|(since, key)| (key.clone(), now - since));
    }

    pub fn next_wake(&self, parts: &Parts) -> Moment {
        if parts.is_empty() && self.seen.is_empty() { Moment::NEVER } else { self.inquire_at }
    }

    /// The transaction that has held readers back for longest, and for how long at least, as of the last inquiry.
    pub fn oldest(&self) -> Option<(&TransactionKey, Duration)> {
        self.oldest.as_ref().map(|(key, age)| (key, *age))
    }

    /// Readers are waiting, and the other answers are on their way.
    fn hurry(&mut self, now: Moment) {
        self.inquire_at = self.inquire_at.min(now + REPEAT_AFTER);
    }
}
