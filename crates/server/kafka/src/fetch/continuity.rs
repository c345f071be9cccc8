//! The last check of a response. Its records come from several places and rounds, and a client takes whatever it
//! gets for what comes next.
//!
//! Invariant: a partition's first batch holds the offset that was asked for, and each other begins where the one
//! before it ends. Only a hole may lie between, or a gap in a compacted prefix for which the cold reader vouches.
//! Within a piece that has a `Span`, the cold reader has made this check.

use weir_catalog::Catalog;
use weir_types::batches;

use super::Served;
use crate::call::Call;

/// A mismatch is a bug in the broker. The partition is then as if its records were not ready.
pub(super) fn withhold_a_mismatch<B>(call: &Call<B>, catalog: &Catalog, served: &mut Served) {
    if !is_continuous(served, catalog) {
        served.records.clear();
        call.wire.meters.tally().withheld_a_mismatch();
    }
}

fn is_continuous(served: &Served, catalog: &Catalog) -> bool {
    let mut next = served.asked.offset;
    let follows = |due, at| at == due || at == catalog.past_holes(served.asked.partition, due);
    served.records.iter().enumerate().all(|(nth_piece, piece)| {
        let gap = served.gap_before(piece);
        let mut goes_on = |nth, base, end| {
            let due = std::mem::replace(&mut next, end);
            follows(due, base)
                || (nth_piece + nth == 0 && (base..end).contains(&due))
                || gap.is_some_and(|gap| base > due && (nth > 0 || follows(due, gap.start)))
        };
        match served.span_of(piece) {
            Some(span) if span.base >= served.asked.offset => goes_on(0, span.base, span.end),
            _ => (0..)
                .zip(batches(piece))
                .all(|(nth, it)| goes_on(nth, it.base_offset(), it.end_offset())),
        }
    })
}
