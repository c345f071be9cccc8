//! Entries on their way out of the log: to the state machine, and from the disk when they are no
//! longer in memory. Each reader has at most one bounded read under way.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use weir_log::{Entry, ReadError};
use weir_records::{BrokerId, LogIndex, Moment};

use crate::store::membership_in;
use crate::{Effect, ReadId, Replica};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reader {
    StateMachine,
    Follower(BrokerId),
    Copier(BrokerId),
}

#[derive(Default)]
pub(crate) struct Reads {
    latest: ReadId,
    under_way: BTreeMap<Reader, ReadId>,
    /// After a read that found nothing, so that a disk at odds with us is not asked in a spin.
    paused_until: Moment,
}

impl Reads {
    pub fn abandon(&mut self) {
        self.under_way.clear();
    }
}

impl Replica {
    pub fn read_done(&mut self, now: Moment, id: ReadId, result: Result<Vec<Entry>, ReadError>) {
        self.stir(now);
        let finished = self.reads.under_way.extract_if(.., |_, awaited| *awaited == id).next();
        let Some((reader, _)) = finished else { return };
        let mut entries = match result {
            Ok(entries) => entries,
            Err(ReadError::Damaged) => return self.report_damage(now),
            Err(ReadError::Gone) => {
                self.reads.paused_until = now + self.config.timing.round_trip();
                return;
            }
        };
        // The log may have been cut or truncated while the read was under way.
        let held = entries.iter().take_while(|entry| self.store().holds(entry.position)).count();
        entries.truncate(held);
        match reader {
            Reader::StateMachine => {
                for entry in entries {
                    self.apply(entry);
                }
            }
            Reader::Follower(peer) => self.send_entries(peer, entries),
            Reader::Copier(peer) => self.serve_entries(peer, entries),
        }
    }

    /// The next piece of the log if it is in memory. Otherwise `read_done` will bring it.
    pub(crate) fn load(
        &mut self,
        reader: Reader,
        wanted: RangeInclusive<LogIndex>,
        max_bytes: u64,
    ) -> Option<Vec<Entry>> {
        let (from, through) = wanted.into_inner();
        let max_bytes = max_bytes.min(self.config.piece_bytes());
        if let Some(entries) = self.store().cache.piece(from, through, max_bytes) {
            return Some(entries);
        }
        let through = through.min(self.writes.persisted);
        let reads = &mut self.reads;
        if from <= through
            && self.now >= reads.paused_until
            && !reads.under_way.contains_key(&reader)
        {
            let id = ReadId(reads.latest.0 + 1);
            reads.latest = id;
            reads.under_way.insert(reader, id);
            self.effects.push(Effect::Read { id, from, through, max_bytes: max_bytes as usize });
        }
        None
    }

    /// A committed entry is durable on a majority, so this does not wait for the local disk.
    pub(crate) fn apply_committed(&mut self) {
        while self.applied < self.store().commit {
            let next = self.applied.next();
            let Some(entry) = self.store().cache.get(next).cloned() else {
                self.load(Reader::StateMachine, next..=self.store().commit, u64::MAX);
                return;
            };
            self.apply(entry);
        }
    }

    /// As after a restart. If it were elected now, it could serve nobody until it had finished.
    pub(crate) fn is_applying_from_disk(&self) -> bool {
        self.applied < self.store().commit && self.store().cache.get(self.applied.next()).is_none()
    }

    pub(crate) fn restore(&mut self) {
        let checkpoint = self.store().checkpoint.clone();
        self.applied = checkpoint.position.index;
        self.applied_membership = checkpoint.membership.clone();
        self.effects.push(Effect::Restore(checkpoint));
    }

    /// Forgets entries that the disk holds, first those that nobody is waiting for.
    pub(crate) fn shrink_cache(&mut self) {
        let (config, persisted) = (self.config, self.writes.persisted);
        let unwanted = self.replicated_everywhere().min(self.applied).min(persisted);
        let cache = &mut self.store_mut().cache;
        cache.shrink(config.idle_cache_bytes(), unwanted);
        cache.shrink(config.cache_bytes(), persisted);
    }

    fn apply(&mut self, entry: Entry) {
        let index = entry.position.index;
        if index == self.applied.next() && index <= self.store().commit {
            self.applied = index;
            if let Some(membership) = membership_in(&entry) {
                self.applied_membership = membership;
            }
            self.effects.push(Effect::Apply(entry));
        }
    }
}
