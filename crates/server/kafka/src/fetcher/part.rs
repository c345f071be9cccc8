//! One partition of a fetch, on its way from the request to the response.

use std::ops::Range;

use bytes::Bytes;
use weir_node::{FetchPartition, Fetched, Records, Slices};
use weir_types::{Aborted, BatchView, BrokerId, Offset, Span, batches, marker_before};

use super::{Position, Wanted};
use crate::codes::Code;
use crate::names::TopicKey;

pub struct Part {
    /// Of its position, among those of its fetch.
    pub place: usize,
    pub topic: TopicKey,
    pub wanted: Wanted,
    pub outcome: Result<Served, Code>,
    /// The replica that the client should ask instead.
    pub preferred: Option<BrokerId>,
    /// The response says nothing of it.
    pub is_left_out: bool,
}

pub struct Served {
    pub asked: FetchPartition,
    pub start: Offset,
    pub end: Offset,
    /// The last stable offset.
    pub stable: Offset,
    /// Where this reader must stop: one of those two.
    pub readable_end: Offset,
    /// At `read_committed`: the last stable offset and the sealed end, when the part first went to the bucket.
    pub went_cold_at: Option<(Offset, Offset)>,
    /// Likewise: some may be repeated, or lie beyond the records.
    pub aborted: Vec<Aborted>,
    pub records: Slices,
    /// What follows those records is in the bucket.
    pub is_cold: bool,
    /// It gets no more records in this response.
    pub is_full: bool,
    /// How much it has been given from the bucket.
    pub cold_bytes: usize,
    /// Those of the cold reader's [`ColdRecords`](weir_types::ColdRecords).
    pub gaps: Vec<Range<Offset>>,
    pub spans: Vec<Span>,
    /// How many of the first pieces of `records` are copies.
    copies: usize,
}

impl Part {
    #[inline]
    pub fn new(place: usize, position: &mut Position) -> Self {
        let outcome = position.located.map(|(partition, offset)| {
            Served::new(FetchPartition { partition, offset, max_bytes: position.wanted.max_bytes })
        });
        let (topic, wanted) = (position.topic.clone(), position.wanted);
        let mut part = Self { place, topic, wanted, outcome, preferred: None, is_left_out: false };
        if let (Some(redirect), Ok(served)) = (position.redirect.take(), &mut part.outcome) {
            let (follower, found) = *redirect;
            (served.start, served.stable, served.end) = (found.start, found.stable(), found.end);
            part.preferred = Some(follower);
        }
        part
    }

    /// Gives a consumer that is in a hole a marker at its last offset. With no record after the hole
    /// yet, it would stay there, and never reach the end. librdkafka's position ignores an empty batch.
    pub fn lead_out_of_a_hole(&mut self) {
        let Ok(served) = &mut self.outcome else { return };
        // A committed reader stops inside the hole, if a transaction that is still open began there.
        let (at, stop, hole_end) =
            (Offset(self.wanted.offset as u64), served.readable_end, served.asked.offset);
        if at < stop && stop <= hole_end && self.preferred.is_none() {
            served.records = [marker_before(stop)].into();
        }
    }

    #[inline]
    pub fn needs_action(&self) -> bool {
        self.outcome.is_err() || self.preferred.is_some()
    }

    #[inline]
    pub fn records(&self) -> &[Bytes] {
        self.outcome.as_ref().map_or(&[], |served| &served.records)
    }

    #[inline]
    pub fn record_bytes(&self) -> usize {
        self.outcome.as_ref().map_or(0, Served::record_bytes)
    }
}

/// The offset after the last of the records.
pub fn end_of(records: &[Bytes]) -> Option<Offset> {
    Some(batches(records.last()?).last()?.end_offset())
}

impl Served {
    #[inline]
    fn new(asked: FetchPartition) -> Self {
        let (start, end, records) = (asked.offset, asked.offset, Slices::new());
        Self {
            asked,
            start,
            end,
            stable: end,
            readable_end: end,
            went_cold_at: None,
            aborted: Vec::new(),
            records,
            is_cold: false,
            is_full: false,
            cold_bytes: 0,
            gaps: Vec::new(),
            spans: Vec::new(),
            copies: 0,
        }
    }

    /// Takes what the node says of the partition's end and of its transactions.
    #[inline]
    pub fn note_end(&mut self, fetched: &mut Fetched, committed_only: bool) {
        (self.end, self.stable) = (fetched.end, fetched.stable());
        self.readable_end = fetched.readable_end(committed_only);
        if let Some(isolation) = fetched.isolation.take().filter(|_| committed_only) {
            self.aborted.extend(isolation.aborted);
            if matches!(fetched.records, Records::Cold) {
                self.went_cold_at.get_or_insert((isolation.stable, isolation.sealed_end));
            }
        }
    }

    /// Compaction may have overtaken the shard's answer. A reader that stopped at the end which that gave
    /// would lack the keys that were written again after it.
    pub fn reach(&mut self, compacted_end: Offset) {
        for end in [&mut self.end, &mut self.stable, &mut self.readable_end] {
            *end = compacted_end.max(*end);
        }
    }

    /// `None` unless the piece is from a compacted prefix.
    #[inline]
    pub fn gap_before(&self, piece: &[u8]) -> Option<&Range<Offset>> {
        let base = || BatchView::first_of(piece).map(BatchView::base_offset);
        self.gaps.iter().rfind(|gap| Some(gap.end) == base())
    }

    /// `None` unless the cold reader has given just this piece. Its batches must then be visited.
    #[inline]
    pub fn span_of(&self, piece: &[u8]) -> Option<&Span> {
        self.spans.iter().rfind(|span| span.describes(piece))
    }

    /// The offset after the last of its records.
    pub fn end_of_records(&self) -> Option<Offset> {
        let span = self.span_of(self.records.last()?);
        span.map(|it| it.end).or_else(|| end_of(&self.records))
    }

    /// A compacted prefix has no transaction's records.
    pub fn has_transactions(&self) -> bool {
        let may_have = |piece: &&Bytes| {
            self.gap_before(piece).is_none()
                && self.span_of(piece).is_none_or(|it| it.has_transactions)
        };
        self.records
            .iter()
            .filter(may_have)
            .flat_map(|it| batches(it))
            .any(|it| it.is_transactional())
    }

    pub fn uncompacted_batches(&self) -> impl Iterator<Item = BatchView<'_>> {
        self.records.iter().filter(|it| self.gap_before(it).is_none()).flat_map(|it| batches(it))
    }

    /// Whether the partition has records at the offset that was asked for.
    #[inline]
    pub fn is_behind(&self) -> bool {
        self.asked.offset < self.readable_end
    }

    /// What is left of the partition's limit.
    #[inline]
    pub fn room(&self) -> usize {
        self.asked.max_bytes.saturating_sub(self.record_bytes())
    }

    pub fn batches(&self) -> impl Iterator<Item = BatchView<'_>> {
        self.records.iter().flat_map(|records| batches(records))
    }

    /// Of those that it read last.
    pub fn largest_batch(&self) -> usize {
        if let Some(span) = self.records.last().and_then(|piece| self.span_of(piece)) {
            return span.largest_batch;
        }
        let batches = self.records.last().into_iter().flat_map(|records| batches(records));
        batches.map(|batch| batch.bytes().len()).max().unwrap_or(0)
    }

    /// Lets go of the memory that its records are slices of.
    pub fn copy_records(&mut self) {
        for records in self.records.iter_mut().skip(self.copies) {
            *records = Bytes::copy_from_slice(records);
        }
        self.copies = self.records.len();
    }

    #[inline]
    pub fn record_bytes(&self) -> usize {
        self.records.iter().map(Bytes::len).sum()
    }
}
