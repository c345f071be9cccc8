//! Which of a partition's offsets exist: those from its log start on, but for the holes.
//!
//! A hole is offsets that a lost log, or an earlier topic of the name, may have used, and that are
//! therefore skipped. Invariant: nobody is shown a hole before it is archived, or a second disaster could forget it after the
//! offsets beyond it had been handed out.

use std::ops::Range;

use weir_types::{CatalogVersion, LeaderEpoch, Offset};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Numbering {
    pub start: Offset,
    /// In order.
    pub holes: Vec<Hole>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hole {
    pub from: Offset,
    pub to: Offset,
    /// The command that made it.
    pub made: CatalogVersion,
    /// The first leader epoch after the disaster that made it. It is 0 if it ends no epoch.
    pub next_epoch: LeaderEpoch,
}

impl Hole {
    pub fn new(from: Offset, to: Offset, made: CatalogVersion) -> Self {
        Self { from, to, made, next_epoch: LeaderEpoch(0) }
    }
}

impl Numbering {
    /// A partition that begins above 0 does so because of a restore or a namesake, and says so at once.
    pub fn starting_at(start: Offset) -> Self {
        let hole = Hole::new(Offset(0), start, CatalogVersion(0));
        Self { start, holes: if start > Offset(0) { vec![hole] } else { Vec::new() } }
    }

    /// That is a hole of its own, since leader epochs follow from the `first` offset.
    pub fn raised_by(mut self, skipped: Offset) -> Self {
        if skipped > Offset(0) {
            let (from, to) = (self.start, self.start + skipped.0);
            self.holes.push(Hole::new(from, to, CatalogVersion(0)));
            self.start = to;
        }
        self
    }

    /// How far above its name's floor it began.
    pub fn first(&self, name_floor: Offset) -> Offset {
        let mut before_any_command = self.holes.iter().filter(|it| it.made == CatalogVersion(0));
        let hole = before_any_command.find(|it| it.from == name_floor);
        hole.map_or(Offset(0), |it| Offset(it.to.0 - it.from.0))
    }

    /// The end of the last hole that is shown.
    pub fn floor(&self, archived: CatalogVersion) -> Offset {
        self.shown(archived).last().map_or(Offset(0), |hole| hole.to)
    }

    pub fn past_holes(&self, mut offset: Offset, archived: CatalogVersion) -> Offset {
        for hole in self.shown(archived) {
            if (hole.from..hole.to).contains(&offset) {
                offset = hole.to;
            }
        }
        offset
    }

    /// How many of `offsets` exist.
    pub fn count(&self, offsets: Range<Offset>, archived: CatalogVersion) -> u64 {
        let (start, end) = (offsets.start.max(self.start), offsets.end);
        let among = |from: Offset, to: Offset| to.min(end).0.saturating_sub(from.max(start).0);
        let holes = self.shown(archived).map(|hole| among(hole.from, hole.to));
        holes.fold(among(start, end), u64::saturating_sub)
    }

    pub fn shown(&self, archived: CatalogVersion) -> impl Iterator<Item = &Hole> {
        self.holes.iter().take_while(move |hole| hole.made <= archived)
    }
}
