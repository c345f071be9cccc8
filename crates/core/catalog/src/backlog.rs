//! The commands that the catalog has applied and the archive does not hold yet.
//!
//! They are part of the replicated state, so whoever leads next can archive them. Invariant: the
//! backlog is bounded, in bytes and so in commands, which tells a restore how many ids to skip.
//!
//! Invariant: whatever a user sends, the others have room for changes, and for revoking that user.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use weir_access::ByUser;
use weir_types::{CatalogVersion, ClusterVersion, LogIndex, ShardId, TopicId};

const MAX_BYTES: usize = 16 << 20;
pub(crate) const ORDINARY_BYTES: usize = MAX_BYTES / 2;
/// Besides that, for the index rows that seals carry. A company's come at 2 MB a second, and each
/// waits for four round trips to the bucket.
const MAX_ROW_BYTES: usize = 48 << 20;
/// What a command is charged besides its encoding.
const OVERHEAD_BYTES: usize = 128;
pub(crate) const MAX_UNARCHIVED_COMMANDS: u32 = (MAX_BYTES / OVERHEAD_BYTES) as u32;

/// A user may have this many times what is left. So one alone gets seven eighths.
const SHARE: usize = 7;

/// Blocks of producer ids are counted as the share of this user, whom nobody can be.
pub(crate) const PRODUCERS: &str = "";

/// Every command is applied to a copy of the catalog. In pieces, a backlog is not copied whole.
const PIECE_COMMANDS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct Backlog {
    pieces: VecDeque<Arc<VecDeque<Unarchived>>>,
    bytes: usize,
    /// Of those, the encodings of the commands with index rows.
    row_bytes: usize,
    shares: ByUser<usize>,
}

#[derive(Clone, Debug)]
pub(crate) struct Unarchived {
    pub applied: Applied,
    pub reveals: Reveals,
    /// `None` unless it is for [`PRODUCERS`], or a user who is no super user asked for it.
    pub share: Option<Share>,
}

/// What one command counts against its user.
#[derive(Clone, Debug)]
pub(crate) struct Share {
    pub user: String,
    /// With what each shard has to log of it.
    pub bytes: usize,
}

/// A command as the archive holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// The catalog's version once it was applied.
    pub version: CatalogVersion,
    pub command: Bytes,
}

/// What shards may be told once a command is archived.
#[derive(Clone, Debug)]
pub(crate) enum Reveals {
    Nothing,
    /// That the shard's log is sealed this far.
    Sealed(ShardId, LogIndex),
    /// Nothing, but it has index rows as a seal has. Since cluster version 8.
    Rows,
    /// That a resumed, revived or added shard may take records, and the holes that it must skip.
    Writable,
    /// That partitions are to leave, or have been handed over.
    Moves,
    /// Nothing new, but assignments need no longer carry this topic's creation, growth or deletion.
    Topic(TopicId),
    /// Likewise for a topic that is kept as deleted, and for those that were purged to make room.
    Deletion {
        id: TopicId,
        purged: Vec<TopicId>,
    },
}

/// How full a backlog a command may still join.
pub(crate) enum Urgency {
    Ordinary,
    /// Without it no new producer could start (I3). The extra room is for 60 million of them at least.
    StartsProducers,
    /// It takes rights or a password away. The extra room is for some thousands of those.
    Revokes,
    /// Likewise for a super user, since one who may alter ACLs can make up revocations.
    RevokesAsSuperUser,
    /// A cluster whose bucket has been down for long needs it in order to recover.
    DigsOut,
    /// It has index rows, of which one command may have more than ordinary ones have room for.
    Seals,
}

impl Backlog {
    pub fn has_room(
        &self,
        version: ClusterVersion,
        command: &Bytes,
        urgency: Urgency,
        user: Option<&str>,
    ) -> bool {
        // Revocations go on top of what producers have taken, and not into what those have left.
        let for_producers = self.shares.get(PRODUCERS).map_or(0, |&it| it.min(MAX_BYTES / 4));
        let limit = match urgency {
            Urgency::Ordinary => ORDINARY_BYTES,
            Urgency::StartsProducers => MAX_BYTES / 4 * 3,
            Urgency::Revokes => MAX_BYTES / 16 * 9 + for_producers,
            Urgency::RevokesAsSuperUser => MAX_BYTES / 16 * 10 + for_producers,
            Urgency::Seals if version.has_wide_sealing() => {
                return self.row_bytes + command.len() <= MAX_ROW_BYTES
                    && self.bytes_of_commands(version) + OVERHEAD_BYTES <= MAX_BYTES;
            }
            Urgency::DigsOut | Urgency::Seals => MAX_BYTES,
        };
        self.allows(limit, self.bytes_of_commands(version) + charge(command), user)
    }

    /// Without the rows, where those have room of their own.
    pub fn bytes_of_commands(&self, version: ClusterVersion) -> usize {
        self.bytes - if version.has_wide_sealing() { self.row_bytes } else { 0 }
    }

    pub fn has_room_within(&self, limit: usize, bytes: usize, user: Option<&str>) -> bool {
        self.allows(limit, self.bytes + bytes, user)
    }

    fn allows(&self, limit: usize, taken: usize, user: Option<&str>) -> bool {
        let Some(left) = limit.checked_sub(taken) else { return false };
        let held = user.and_then(|user| self.shares.get(user));
        held.is_none_or(|&held| held < SHARE * left.min(limit / (SHARE + 1)))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, applied: Applied, reveals: Reveals, share: Option<Share>) {
        self.bytes += charge(&applied.command);
        self.row_bytes += row_bytes(&applied, &reveals);
        if let Some(Share { user, bytes }) = &share {
            *self.shares.entry(user) += bytes;
        }
        let entry = Unarchived { applied, reveals, share };
        match self.pieces.back_mut().filter(|piece| piece.len() < PIECE_COMMANDS) {
            Some(piece) => Arc::make_mut(piece).push_back(entry),
            None => self.pieces.push_back(Arc::new([entry].into())),
        }
    }

    /// Takes the oldest command off, unless it is newer than `through`.
    pub fn pop_through(&mut self, through: CatalogVersion) -> Option<Reveals> {
        if self.iter().next()?.version > through {
            return None;
        }
        let piece = Arc::make_mut(self.pieces.front_mut()?);
        let Unarchived { applied, reveals, share } = piece.pop_front()?;
        if piece.is_empty() {
            self.pieces.pop_front();
        }
        self.bytes -= charge(&applied.command);
        self.row_bytes -= row_bytes(&applied, &reveals);
        if let Some(Share { user, bytes }) = share {
            let held = self.shares.entry(&user);
            *held -= bytes;
            if *held == 0 {
                self.shares.remove(&user);
            }
        }
        Some(reveals)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Applied> {
        self.entries().map(|it| &it.applied)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Unarchived> {
        self.pieces.iter().flat_map(|piece| piece.iter())
    }

    pub fn changed_topics(&self) -> impl Iterator<Item = TopicId> {
        self.entries().flat_map(|it| {
            let (id, purged) = match &it.reveals {
                Reveals::Topic(id) => (Some(*id), &[][..]),
                Reveals::Deletion { id, purged } => (Some(*id), &purged[..]),
                _ => (None, &[][..]),
            };
            purged.iter().copied().chain(id)
        })
    }

    pub fn newest(&self) -> Option<CatalogVersion> {
        self.pieces.back()?.back().map(|it| it.applied.version)
    }
}

fn row_bytes(applied: &Applied, reveals: &Reveals) -> usize {
    if matches!(reveals, Reveals::Sealed(..) | Reveals::Rows) { applied.command.len() } else { 0 }
}

pub(crate) fn charge(command: &Bytes) -> usize {
    command.len() + OVERHEAD_BYTES
}
