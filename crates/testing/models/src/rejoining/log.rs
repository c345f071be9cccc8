//! A replica's log, with nothing in an entry but its term and the voters from there on.

pub const MOST_REPLICAS: usize = 4;
const MOST_ENTRIES: usize = 5;

/// Some replicas, a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(pub u8);

impl Set {
    pub fn has(self, replica: usize) -> bool {
        self.0 >> replica & 1 == 1
    }

    pub fn with(self, replica: usize) -> Self {
        Self(self.0 | 1 << replica)
    }

    pub fn without(self, replica: usize) -> Self {
        Self(self.0 & !(1 << replica))
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..MOST_REPLICAS).filter(move |&replica| self.has(replica))
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn mostly(self, holds: impl Fn(usize) -> bool) -> bool {
        self.iter().filter(|&replica| holds(replica)).count() > self.count() / 2
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub voters: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: u8,
    pub index: u8,
}

/// Index 0 is the first checkpoint, which all logs share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    entries: [Entry; MOST_ENTRIES + 1],
    pub end: u8,
}

impl Log {
    pub fn new(voters: Set) -> Self {
        let mut log = Self::default();
        log.entries[0] = Entry { term: 1, voters };
        log
    }

    pub fn at(&self, index: u8) -> Entry {
        self.entries[usize::from(index)]
    }

    pub fn last(&self) -> Position {
        Position { term: self.at(self.end).term, index: self.end }
    }

    /// A membership is in force as soon as it is in the log.
    pub fn voters(&self) -> Set {
        self.at(self.end).voters
    }

    pub fn holds(&self, position: Position) -> bool {
        position.index <= self.end && self.at(position.index).term == position.term
    }

    /// The indexes at which the voters change, last first.
    pub fn changes(&self) -> impl Iterator<Item = u8> {
        (1..=self.end).rev().filter(|&index| self.at(index).voters != self.at(index - 1).voters)
    }

    pub fn agrees_through(&self, other: &Self) -> u8 {
        let both = 1..=self.end.min(other.end);
        both.take_while(|&index| self.at(index) == other.at(index)).count() as u8
    }

    pub fn push(&mut self, entry: Entry) {
        self.end += 1;
        self.entries[usize::from(self.end)] = entry;
    }

    pub fn cut_after(&mut self, index: u8) {
        self.entries[usize::from(index) + 1..].fill(Entry::default());
        self.end = index;
    }

    /// Takes the first entry that it lacks, in place of all that conflict with it.
    pub fn take_next(&mut self, from: &Self) {
        self.cut_after(self.agrees_through(from));
        self.push(from.at(self.end + 1));
    }
}
