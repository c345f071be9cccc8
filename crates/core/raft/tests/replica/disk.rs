//! What a disk does with a replica's changes, reduced to their meaning.

use weir_log::{
    Change, Checkpoint, CleanStop, Damage, Entry, EntryKind, OwnDisk, ReadError, Recovered,
    Registry, Standing, Vote, footprint,
};
use weir_types::{ClusterVersion, LogIndex, Position};

#[derive(Clone, Default)]
pub struct Disk {
    checkpoint: Option<Checkpoint>,
    entries: Vec<Entry>,
    vote: Vote,
    commit: LogIndex,
    is_whole: bool,
    dismissed_at: Position,
    pub clean_stop: Option<CleanStop>,
    own_disk: OwnDisk,
    registry: Registry,
    /// Lost with the power, and never part of an image.
    pub is_marked: bool,
    pub damage: Damage,
    /// Recovery has the memory to hand over every entry.
    pub hands_over_entries: bool,
}

impl Disk {
    pub fn change(&mut self, change: Change) {
        match change {
            Change::Append(entries) => {
                let first = entries[0].position.index;
                assert!(first > self.commit, "entry {first} is committed, and was replaced");
                assert!(first <= self.last().next(), "entry {first} leaves a gap");
                self.change(Change::Discard(first));
                self.entries.extend(entries);
            }
            Change::Discard(from) => {
                assert!(from > self.commit, "entry {from} is committed, and was dropped");
                self.entries.truncate((from.0 - self.base().0 - 1) as usize);
                self.damage.remove(from, LogIndex(u64::MAX));
            }
            Change::Repair(entries) => {
                for entry in entries {
                    let index = entry.position.index;
                    let original = &self.entries[(index.0 - self.base().0 - 1) as usize];
                    assert_eq!(&entry, original, "entry {index} was repaired with another");
                    self.damage.remove(index, index);
                }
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
                let is_again = self.checkpoint.as_ref().is_some_and(|it| it.position == position);
                assert!(is_again || self.holds(position));
                self.entries.retain(|entry| entry.position.index > position.index);
                self.damage.checkpoint = false;
                self.damage.remove(LogIndex(0), position.index);
                self.commit = self.commit.max(position.index);
                self.checkpoint = Some(checkpoint);
            }
            Change::Reset(checkpoint) => {
                self.entries.clear();
                (self.commit, self.damage) = (checkpoint.position.index, Damage::default());
                self.checkpoint = Some(checkpoint);
            }
            Change::Prove => (self.is_whole, self.is_marked) = (true, true),
            Change::Doubt => (self.is_whole, self.is_marked) = (false, false),
            Change::Dismiss(position) => self.dismissed_at = self.dismissed_at.max(position),
            Change::Register(broker, registration) => {
                self.registry.raise(broker, registration);
            }
            Change::Identify(own) => (self.own_disk, self.clean_stop) = (own, None),
            Change::Reserve(_) | Change::KeepRoom(_) | Change::CheckpointPart { .. } => {}
            Change::Upgrade(_) | Change::Provenance(_) | Change::SeededBy(_) | Change::Flush => {}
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
            match self.damage.run_at(entry.position.index) {
                Some(run) if entries.is_empty() => {
                    return Err(ReadError::Damaged { first: *run.start(), last: *run.end() });
                }
                Some(_) => break,
                None => {}
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    pub fn recover(&mut self) -> Option<Recovered> {
        let mut checkpoint = self.checkpoint.clone()?;
        if self.damage.checkpoint {
            checkpoint.state.clear();
        }
        let mut term_starts: Vec<_> = self.entries.iter().map(|entry| entry.position).collect();
        term_starts.dedup_by_key(|position| position.term);
        let memberships = self.entries.iter().filter(|entry| entry.kind == EntryKind::Membership);
        Some(Recovered {
            cluster_version: ClusterVersion::NONE,
            provenance: Default::default(),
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
                .map(|run| (run[run.len() - 1].position.index, used(run)))
                .collect(),
            newest_entries: if self.hands_over_entries { self.entries.clone() } else { Vec::new() },
            damage: self.damage.clone(),
            checkpoint,
            dismissed_at: self.dismissed_at,
            clean_stop: self.clean_stop,
            claimant: None,
            own_disk: self.own_disk,
            seeded_by: None,
            registry: self.registry.clone(),
        })
    }

    pub fn spoil(&mut self, index: LogIndex) {
        assert!(index > self.base() && index <= self.last());
        self.damage.add(index, index);
    }

    pub fn position_at(&self, index: LogIndex) -> Option<Position> {
        let place = index.0.checked_sub(self.base().0 + 1)?;
        self.entries.get(place as usize).map(|entry| entry.position)
    }

    pub fn holds(&self, position: Position) -> bool {
        self.position_at(position.index) == Some(position)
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
