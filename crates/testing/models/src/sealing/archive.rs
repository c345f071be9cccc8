//! The bucket, and how a catalog is read back from it.

pub const MOST_SEGMENTS: usize = 10;

/// The cluster that was founded, or the one that is restored from its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Generation {
    Old,
    New,
}

/// One attempt at one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Object {
    pub generation: Generation,
    pub range: u8,
    pub attempt: u8,
}

/// Some objects, a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Objects(u32);

impl Objects {
    pub fn has(self, object: Object) -> bool {
        self.0 & Self::bit(object) != 0
    }

    pub fn set(&mut self, object: Object, is_there: bool) {
        self.0 = self.0 & !Self::bit(object) | if is_there { Self::bit(object) } else { 0 };
    }

    fn bit(object: Object) -> u32 {
        1 << (object.range * 4 + object.attempt * 2 + object.generation as u8)
    }
}

/// A catalog as it once was. Each generation's commands are one sequence, so a count names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    pub generation: Generation,
    pub commands: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ArchiveSegment {
    Commands { after: u8, through: Version },
    Claim,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bucket {
    pub objects: Objects,
    pub segments: [Option<ArchiveSegment>; MOST_SEGMENTS],
    /// By the segment at which replay goes on.
    pub snapshots: [Option<Version>; MOST_SEGMENTS],
}

/// A replay of the archive that has got as far as segment `next`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Replay {
    pub next: u8,
    pub version: Version,
}

impl Replay {
    /// `None` if the segment does not follow from the ones before it.
    pub fn then(self, segment: ArchiveSegment) -> Option<Self> {
        let version = match segment {
            ArchiveSegment::Claim => self.version,
            ArchiveSegment::Commands { after, .. } if after > self.version.commands => return None,
            ArchiveSegment::Commands { through, .. } => through.max(self.version),
        };
        Some(Self { next: self.next + 1, version })
    }
}

impl Bucket {
    /// Newest first.
    pub fn snapshot_numbers(&self) -> impl Iterator<Item = u8> {
        (0..MOST_SEGMENTS as u8)
            .rev()
            .filter(|&number| self.snapshots[usize::from(number)].is_some())
    }

    pub fn segment(&self, number: u8) -> Option<ArchiveSegment> {
        self.segments[usize::from(number)]
    }

    /// Creates the segment unless it is taken, and says what it holds then.
    pub fn fill(&mut self, number: u8, segment: ArchiveSegment) -> ArchiveSegment {
        *self.segments[usize::from(number)].get_or_insert(segment)
    }

    pub fn begin_replay(&self) -> Replay {
        let next = self.snapshot_numbers().next().unwrap_or(0);
        let founding = Version { generation: Generation::Old, commands: 0 };
        Replay { next, version: self.snapshots[usize::from(next)].unwrap_or(founding) }
    }

    /// What a restore would find if nothing else moved. `None` if it would meet a gap.
    pub fn replay(&self) -> Option<Version> {
        let mut replay = self.begin_replay();
        while (replay.next..MOST_SEGMENTS as u8).any(|number| self.segment(number).is_some()) {
            replay = replay.then(self.segment(replay.next)?)?;
        }
        Some(replay.version)
    }
}
