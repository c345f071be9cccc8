//! What the ledger keeps of one partition.

use weir_catalog::{MoveRole, PartitionAssignment, PlacementEpoch};
use weir_types::{Fingerprint, Header, Offset, Timestamp, UserKey, format};

use crate::producers::ageing::Clock;
use crate::producers::census::Census;
use crate::producers::moving::Chunk;
use crate::producers::producer::Content;
use crate::producers::rules::Terms;
use crate::producers::{Producers, SequenceCheck};
use crate::version_4;

#[derive(Clone)]
pub(crate) struct Partition {
    pub start: Offset,
    /// Its share of the open range. That ends at its next offset.
    pub open: Span,
    pub producers: Producers,
    pub placement_epoch: PlacementEpoch,
    /// Since this replica last read a checkpoint. It only ever tells the planner a rate.
    pub bytes_taken: u64,
}

impl Partition {
    /// A partition that is new, or has just moved here.  
    pub fn new(
        told: &PartitionAssignment,
        role: Option<&MoveRole>,
        clock: Clock,
        census: &mut Census,
    ) -> Self {
        let PlacementEpoch { from, moves, .. } = told.placement_epoch;
        let mut partition = Self {
            start: told.start,
            // A hole since it began here is left to `adopt`, which then forgets the producers.
            open: Span::empty(from),
            producers: Producers::default(),
            placement_epoch: told.placement_epoch,
            bytes_taken: 0,
        };
        // A move may have been handed over before cluster version 5.
        let mut old: version_4::Producers = format::decode(handed_over(role)).unwrap_or_default();
        if moves > 0 {
            old.arrived(from);
        }
        partition.producers = old.convert(clock.now, census);
        if let Some(last) = last_chunk(role) {
            partition.producers.awaited_chunks = last.number;
            partition.producers.take_in(last, clock, census);
        }
        partition
    }

    /// Judges an idempotent batch. It takes the header, so that the usual case need not lay its parts out in memory.
    #[cold]
    #[inline(never)]
    pub fn admit(
        &mut self,
        batch: &Header,
        (fingerprint, user, via): (Option<Fingerprint>, UserKey, weir_types::Via),
        clock: Clock,
        census: &mut Census,
        is_at_version_7: bool,
    ) -> SequenceCheck {
        let (sequence, base) = (batch.sequence().expect("it is idempotent"), self.open.end);
        let content = Content::new(batch.record_count, fingerprint, batch.append_time());
        let (in_transaction, is_first_attempt) = (batch.is_transactional(), batch.is_first_attempt);
        let terms = Terms { is_at_version_7, in_transaction, is_first_attempt, via };
        self.producers.admit((sequence, content, user), base, clock, census, terms)
    }
}

/// `None` unless the partition comes from a ledger that has a producers' table.
fn last_chunk(role: Option<&MoveRole>) -> Option<Chunk> {
    format::decode(handed_over(role)).ok()
}

fn handed_over(role: Option<&MoveRole>) -> &[u8] {
    match role {
        Some(MoveRole::Arriving(producers)) => producers,
        Some(MoveRole::Leaving(_)) | None => &[],
    }
}

/// What one range holds of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub base: Offset,
    pub end: Offset,
    pub newest: Timestamp,
}

impl Span {
    pub fn empty(at: Offset) -> Self {
        Self { base: at, end: at, newest: Timestamp::MIN }
    }
}
