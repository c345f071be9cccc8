//! What one segment of the archive holds.

use std::collections::BTreeSet;

use weir_types::{BootId, BrokerId, CatalogVersion, Generation};

use crate::ArchiveSegmentNumber;
use crate::backlog::Applied;
use crate::catalog::ArchiveEnd;
use crate::{Catalog, Founding};

/// A segment's limits keep its PUT short, and bound the work of the `Archived` that follows it.
const MAX_COMMANDS: usize = 1024;
const MAX_BYTES: usize = 32 << 20;
const MAX_BYTES_AT_VERSION_6: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveSegment {
    /// It names the cluster. Every segment has it, so that the first can be lost.
    pub founding: Founding,
    pub generation: Generation,
    pub number: ArchiveSegmentNumber,
    /// Where the segment before ended.
    pub after: CatalogVersion,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    Founding,
    Commands(Vec<Applied>),
    /// What an earlier incarnation did after a claim that nobody used, up to its version `through`.
    /// No catalog has gone on from the claim by this. Since cluster version 4.
    CarriedOver {
        commands: Vec<Applied>,
        through: CatalogVersion,
    },
    /// `by` tells a restore that lost its reply whether the claim is its own or a rival's.
    Claim {
        brokers: u16,
        by: BootId,
        /// It ends its era, and the archive goes on from a snapshot.
        from_a_copy: bool,
    },
    /// Begins the next generation, of `brokers`, on the logs of a single broker.
    Growth {
        brokers: u16,
        by: BootId,
    },
    /// Begins the catalog's next incarnation, with voters from among the brokers that are `up`.
    Revival {
        up: BTreeSet<BrokerId>,
        by: BootId,
    },
}

/// What somebody else has made of the archive, where a catalog would have gone on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim {
    Restored(Generation),
    /// A later incarnation of the catalog has archived commands.
    Revived,
    /// Revivals have claimed it, and no catalog has gone on from them. Their survivors are among `up`.
    Unused {
        up: BTreeSet<BrokerId>,
    },
}

impl ArchiveSegment {
    /// The version up to which this segment makes the catalog archived.
    pub fn through(&self) -> CatalogVersion {
        match &self.body {
            Body::Commands(commands) | Body::CarriedOver { commands, .. } => {
                commands.last().map_or(self.after, |last| last.version)
            }
            Body::Founding | Body::Claim { .. } | Body::Growth { .. } | Body::Revival { .. } => {
                self.after
            }
        }
    }
}

impl Catalog {
    /// What should go into the archive next, if anything.
    pub fn segment_to_write(&self) -> Option<ArchiveSegment> {
        self.unarchived_beyond(self.archive).map(|body| self.next_segment(body))
    }

    /// What it has so far for the segment after that one, which it has written.
    pub fn segment_after(&self, written: &ArchiveSegment) -> Option<ArchiveSegment> {
        let (number, after) = (written.number.next(), written.through());
        let end = ArchiveEnd { next_segment: number, through: after, ..self.archive };
        Some(ArchiveSegment { number, after, ..self.next_segment(self.unarchived_beyond(end)?) })
    }

    /// What this catalog has for the next segment of an archive that ends at `end`.
    pub fn unarchived_beyond(&self, end: ArchiveEnd) -> Option<Body> {
        if end.next_segment == ArchiveSegmentNumber::FIRST {
            return Some(Body::Founding);
        }
        let unarchived = self.backlog.iter().skip_while(|applied| applied.version <= end.through);
        let (mut commands, mut bytes) = (Vec::new(), 0);
        let is_wide = self.cluster_version.has_wide_sealing();
        let most = if is_wide { MAX_BYTES } else { MAX_BYTES_AT_VERSION_6 };
        for applied in unarchived.take(MAX_COMMANDS) {
            if bytes >= most {
                break;
            }
            bytes += applied.command.len();
            commands.push(applied.clone());
        }
        (!commands.is_empty()).then_some(Body::Commands(commands))
    }

    /// Likewise for what it has carried over from `old`, but whole, whatever its size.
    pub fn carried_over_beyond(&self, end: ArchiveEnd, old: &Self) -> Option<Body> {
        let unarchived = self.backlog.iter().skip_while(|applied| applied.version <= end.through);
        let commands = Vec::from_iter(unarchived.cloned());
        (!commands.is_empty()).then_some(Body::CarriedOver { commands, through: old.version })
    }

    /// Whether a segment holds the start of what this catalog would put in its next one.
    pub fn would_write(&self, segment: &ArchiveSegment) -> bool {
        let is_own = match &segment.body {
            Body::Founding => segment.founding == self.first_founding,
            Body::Commands(commands) => {
                commands.iter().eq(self.backlog.iter().take(commands.len()))
            }
            Body::CarriedOver { .. }
            | Body::Claim { .. }
            | Body::Growth { .. }
            | Body::Revival { .. } => false,
        };
        is_own && segment.after == self.archive.through
    }

    /// Whether a segment holds only commands that wait in this catalog, further on than its next would.
    pub fn would_write_later(&self, segment: &ArchiveSegment) -> bool {
        let Body::Commands(commands) = &segment.body else { return false };
        let mut waiting = self.backlog.iter().skip_while(|it| it.version != segment.after);
        waiting.next().is_some() && commands.iter().eq(waiting.take(commands.len()))
    }

    pub fn first_segment(&self) -> ArchiveSegment {
        Self::found(self.first_founding).next_segment(Body::Founding)
    }

    pub fn next_segment(&self, body: Body) -> ArchiveSegment {
        let generation = match body {
            Body::Claim { .. } | Body::Growth { .. } => self.generation.next(),
            Body::Founding
            | Body::Commands(_)
            | Body::CarriedOver { .. }
            | Body::Revival { .. } => self.generation,
        };
        let (number, after) = (self.archive.next_segment, self.archive.through);
        ArchiveSegment { founding: self.first_founding, generation, number, after, body }
    }
}
