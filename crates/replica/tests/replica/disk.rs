//! What a disk does with a replica's changes, reduced to their meaning.

use weir_log::{
    Change, Checkpoint, Entry, EntryKind, OwnDisk, ReadError, Recovered, Registry, Standing, Vote,
    footprint,
};
use weir_records::{LogIndex, Position};

#[derive(Clone, Default)]
pub struct Disk {
    checkpoint: Option<Checkpoint>,
    entries: Vec<Entry>,
    vote: Vote,
    commit: LogIndex,
    is_whole: bool,
    dismissed_at: Position,
    own_disk: OwnDisk,
    registry: Registry,
    /// Lost with the power, and never part of an image.
    pub is_marked: bool,
    pub damaged: Option<LogIndex>,
}

impl Disk {
    pub fn change(&mut self, change: Change) {
        match change {
            Change::Append(entries) => {
                let first = entries[0].position.index;
                assert!(first > self.commit, "entry {first} is committed, and was replaced");
                assert!(first <= self.last().next(), "entry {first} leaves a gap");
                self.entries.truncate((first.0 - self.base().0 - 1) as usize);
                self.entries.extend(entries);
                self.damaged = self.damaged.filter(|&index| index < first);
            }
            Change::Vote(vote) => {
                assert!(vote.term >= self.vote.term, "the term went back");
                self.vote = vote;
            }
            Change::Commit(index) => {
                assert!(index <= self.last(), "the commit hint is beyond the log");
                self.commit = index;
            }
            Change::Truncate(checkpoint) => {
                let position = checkpoint.position;
                assert!(self.entries.iter().any(|entry| entry.position == position));
                self.entries.retain(|entry| entry.position.index > position.index);
                self.damaged = self.damaged.filter(|&index| index > position.index);
                self.commit = self.commit.max(position.index);
                self.checkpoint = Some(checkpoint);
            }
            Change::Reset(checkpoint) => {
                self.entries.clear();
                (self.commit, self.damaged) = (checkpoint.position.index, None);
                self.checkpoint = Some(checkpoint);
            }
            Change::Prove => (self.is_whole, self.is_marked) = (true, true),
            Change::Doubt => (self.is_whole, self.is_marked) = (false, false),
            Change::Dismiss(position) => self.dismissed_at = self.dismissed_at.max(position),
            Change::Register(broker, registration) => {
                self.registry.raise(broker, registration);
            }
            Change::Identify(own) => self.own_disk = own,
            Change::Remove => *self = Self::default(),
        }
    }

    pub fn read(
        &self,
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        if from <= self.base() || from > self.last() {
            return Err(ReadError::Gone);
        }
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in &self.entries[(from.0 - self.base().0 - 1) as usize..] {
            bytes += entry.data.len();
            if !entries.is_empty() && (entry.position.index > through || bytes > max_bytes) {
                break;
            }
            if self.damaged == Some(entry.position.index) {
                return Err(ReadError::Damaged);
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    pub fn recover(&mut self) -> Option<Recovered> {
        let checkpoint = self.checkpoint.clone()?;
        if let Some(damaged) = self.damaged.take() {
            self.entries.retain(|entry| entry.position.index < damaged);
            self.commit = self.commit.min(self.last());
            self.change(Change::Doubt);
        }
        let mut term_starts: Vec<_> = self.entries.iter().map(|entry| entry.position).collect();
        term_starts.dedup_by_key(|position| position.term);
        let memberships = self.entries.iter().filter(|entry| entry.kind == EntryKind::Membership);
        Some(Recovered {
            standing: match (self.is_whole, self.is_marked) {
                (true, true) => Standing::Current,
                (true, false) => Standing::Unproven,
                (false, _) => Standing::Incomplete,
            },
            vote: self.vote,
            commit: self.commit,
            term_starts,
            membership_entries: memberships.cloned().collect(),
            last: self.entries.last().map_or(checkpoint.position, |entry| entry.position),
            footprints: (self.entries.chunks(3))
                .map(|stretch| (stretch[stretch.len() - 1].position.index, used(stretch)))
                .collect(),
            checkpoint,
            dismissed_at: self.dismissed_at,
            own_disk: self.own_disk,
            registry: self.registry.clone(),
        })
    }

    pub fn image(&self) -> Self {
        Self { is_marked: false, ..self.clone() }
    }

    pub fn used(&self) -> u64 {
        used(&self.entries)
    }

    pub fn base(&self) -> LogIndex {
        self.checkpoint.as_ref().map_or(LogIndex(0), |checkpoint| checkpoint.position.index)
    }

    pub fn last(&self) -> LogIndex {
        self.base() + self.entries.len() as u64
    }
}

fn used(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| footprint(entry.data.len())).sum()
}
