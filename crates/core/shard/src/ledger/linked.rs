//! How the ledger takes the batches of a link.
//!
//! Invariant: a linked batch is appended only at the offset that it names, so no two links can repeat or
//! reorder a record. Its gaps are offsets like any others, and the allowance bounds them (P3).
//!
//! A range is charged only for the partition that has run furthest in it, and an eighth of the allowance is left for
//! other producers. So all partitions cross about three billion offsets with each seal, and a source that begins at
//! offset 10¹¹ takes a few minutes to reach.

use weir_types::{MOST_LINKED_OFFSETS, Offset};

use super::{Guess, Ledger};
use crate::packing::Row;
use crate::{AppendOutcome, Refusal};

/// Of the allowance. No gap takes it, so a link cannot stop the shard's other producers.
const KEPT_FOR_OTHERS: u32 = MOST_LINKED_OFFSETS / 2;

impl Ledger {
    /// A disaster's hole need only be as wide as each partition's own unsealed offsets. So a range is
    /// charged for the partition that has run furthest in it, and all may cross a wide gap together.
    #[cold]
    pub(super) fn append_linked(&mut self, row: &Row, at: Offset, guess: Guess) -> AppendOutcome {
        let Some(open) = self.open_span(row.partition) else {
            return self.append_records(row, guess);
        };
        if open.end != at {
            return AppendOutcome::Refused(Refusal::OutOfRange);
        }
        let (count, end) = (row.header.record_count, at + row.header.offsets().into());
        let charged = self.allowance.taken_since_the_cut() + u64::from(count);
        let for_gaps = (end.0 - open.base.0).saturating_sub(charged) as u32;
        let markers_to_come = self.transactions.parts.count();
        if for_gaps > 0
            && !self.allowance.covers(count + for_gaps + KEPT_FOR_OTHERS, markers_to_come)
        {
            return AppendOutcome::Refused(Refusal::LogFull);
        }
        let outcome = self.append_records(row, guess);
        if let AppendOutcome::Appended(..) = outcome {
            self.partitions.get_mut(&row.partition).expect("it took the batch").open.end = end;
            self.allowance.take(for_gaps);
        }
        outcome
    }
}
