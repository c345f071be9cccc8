//! One partition's batches from one range, stamped and laid end to end in memory.
//!
//! The same bytes serve tail reads and are what the range's objects are made from.
//! Invariant (I5): only the two newest chunks have a row for each batch.

use std::cell::Cell;
use std::ops::{Range, RangeInclusive};

use bytes::{Bytes, BytesMut};
use weir_index::Chunk;
use weir_types::{
    ArrivalTime, BatchView, LeaderEpoch, Limit, Offset, Since, Stripped, Timestamp, batches,
    prefetch_after, prefetch_at, prefetch_start, prefetch_whole,
};

use super::stock::Stock;
use crate::Slices;

/// Chunks grow with the run.
const CHUNK_SIZES: RangeInclusive<usize> = (4 << 10)..=(128 << 10);
/// Beside its batches and rows: its place in a hash table, its list of chunks, and its extent in an upload.
const MEMORY_PER_RUN: usize = 768;

#[derive(Default)]
pub(crate) struct Run {
    offsets: Range<Offset>,
    full: Vec<Chunk>,
    full_bytes: usize,
    growing: BytesMut,
    /// The first offset of that chunk, unless it is empty.
    growing_base: Offset,
    /// Each batch of the growing chunk: the offset after it, and where it begins.
    rows: Vec<(Offset, usize)>,
    /// The same for the last full chunk, where a consumer at the tail often still is.
    earlier_rows: Vec<(Offset, usize)>,
    newest: Option<Timestamp>,
    arrival: Option<ArrivalTime>,
    /// The last copy that was made of the growing chunk's end, and where in the chunk it ends.
    lent: Cell<(Bytes, usize)>,
}

impl Run {
    /// Returns how much more memory the run takes.
    #[inline]
    pub fn append(
        &mut self,
        batch: &Stripped,
        base: Offset,
        epoch: LeaderEpoch,
        stock: &mut Stock,
    ) -> u64 {
        assert!(
            base >= self.offsets.end,
            "offsets only rise (P3): {base} after {:?}",
            self.offsets
        );
        let (size, rows) = (batch.header.size(), self.row_capacity());
        let fits = self.growing.capacity() - self.growing.len() >= size;
        let taken = if fits { 0 } else { self.make_room(size, base, stock) };
        let at = self.growing.len();
        batch.write(&mut self.growing, base, epoch);
        self.offsets.end = base + batch.header.offsets().into();
        self.rows.push((self.offsets.end, at));
        self.newest = self.newest.max(Some(batch.header.max_timestamp));
        self.arrival = self.arrival.max(batch.header.arrival);
        (taken + (self.row_capacity() - rows) * size_of::<(Offset, usize)>()) as u64
    }

    /// For a batch of this size at `base`. Returns how much memory that took.
    fn make_room(&mut self, size: usize, base: Offset, stock: &mut Stock) -> usize {
        let (least, most) = CHUNK_SIZES.into_inner();
        let (used, is_first) = (self.growing.len(), self.full.is_empty());
        let mut taken = 0;
        if is_first && used == 0 {
            (self.offsets.start, self.growing_base, taken) = (base, base, MEMORY_PER_RUN);
        }
        // The first chunk doubles up to the least size, since most of many partitions have only a few batches.
        if is_first && used + size <= least {
            let mut larger = BytesMut::with_capacity((2 * used).clamp(used + size, least));
            larger.extend_from_slice(&self.growing);
            taken += larger.capacity() - self.growing.capacity();
            self.growing = larger;
            return taken;
        }
        self.finish_chunk();
        self.growing_base = base;
        // A multiple of this batch's size wastes least if the next ones are like it.
        let wanted = ((self.full_bytes / 2).clamp(least, most) / size).max(1) * size;
        self.growing = stock.take(wanted);
        taken + wanted
    }

    #[inline(always)]
    fn row_capacity(&self) -> usize {
        self.rows.capacity() + self.earlier_rows.capacity()
    }

    /// One line of each of its buffers, which is little enough for many runs' addresses to be translated at once.
    #[inline(always)]
    pub fn prefetch_ends(&self) {
        prefetch_after(&self.growing, 1);
        prefetch_at(self.rows.as_ptr_range().end, 1);
    }

    /// Where the next batch will go.
    #[inline]
    pub fn prefetch_room(&self, size: usize) {
        prefetch_after(&self.growing, size);
    }

    /// What a reader who keeps up will want.
    #[inline]
    pub fn prefetch_newest(&self) {
        prefetch_start(&self.rows[self.rows.len().saturating_sub(8)..], usize::MAX);
        prefetch_start(&self.growing[self.growing.len().saturating_sub(768)..], usize::MAX);
    }

    pub fn finish_chunk(&mut self) {
        if self.growing.is_empty() {
            return;
        }
        let (base, end) = (self.growing_base, self.offsets.end);
        let max_timestamp = self.newest.take().unwrap_or(Timestamp::MIN);
        let bytes = std::mem::take(&mut self.growing).freeze();
        std::mem::swap(&mut self.rows, &mut self.earlier_rows);
        self.rows.clear();
        self.lent.take();
        self.full_bytes += bytes.len();
        if self.full.is_empty() {
            self.full.reserve_exact(1);
        }
        self.full.push(Chunk { bytes, base, end, max_timestamp, arrival: self.arrival.take() });
    }

    pub fn holds(&self, offset: Offset) -> bool {
        self.offsets.contains(&offset)
    }

    pub fn end(&self) -> Offset {
        self.offsets.end
    }

    pub fn chunks(&self) -> &[Chunk] {
        &self.full
    }

    /// About how many bytes lie at or after `offset`, counting no further than `enough`.
    pub fn bytes_from(&self, offset: Offset, enough: usize) -> usize {
        let mut size = self.growing_from(offset).len();
        for chunk in self.full.iter().rev().take_while(|chunk| chunk.end > offset) {
            let records = chunk.end.0 - chunk.base.0;
            let wanted = chunk.end.0 - chunk.base.max(offset).0;
            size += (chunk.bytes.len() as u64 * wanted).div_ceil(records) as usize;
            if size >= enough {
                break;
            }
        }
        size
    }

    /// Whole batches, from the one that holds `offset`.
    pub fn read(&self, offset: Offset, mut limit: Limit, scraps: &mut Scraps) -> Slices {
        let mut slices = Slices::new();
        for chunk in self.full_from(offset) {
            let from = self.place_in(chunk, offset);
            let to = from + limit.take(&chunk.bytes[from..]);
            if to > from {
                slices.push(chunk.bytes.slice(from..to));
            }
            if to < chunk.bytes.len() {
                return slices;
            }
        }
        let growing = self.growing_from(offset);
        match limit.take(growing) {
            0 => {}
            size @ ..Scraps::LARGEST => slices.push(scraps.copy(&growing[..size])),
            size if size < growing.len() => slices.push(Bytes::copy_from_slice(&growing[..size])),
            _ => slices.push(self.lend(growing)),
        }
        slices
    }

    /// A copy of the growing chunk's `last` bytes, which cannot be shared while the chunk is written.
    /// A partition's readers come on the same fetch tick, so one copy serves them all.
    fn lend(&self, last: &[u8]) -> Bytes {
        let (mut copy, copy_end) = self.lent.take();
        if copy_end != self.growing.len() || copy.len() < last.len() {
            copy = Bytes::copy_from_slice(last);
        }
        let slice = copy.slice(copy.len() - last.len()..);
        self.lent.set((copy, self.growing.len()));
        slice
    }

    /// The batch that holds `offset`, which must exist.
    pub fn batch_holding(&self, offset: Offset) -> Bytes {
        match self.full_from(offset).first() {
            Some(chunk) => first_batch(chunk.bytes.slice(self.place_in(chunk, offset)..)),
            None => first_batch(self.lend(self.growing_from(offset))),
        }
    }

    /// The first batch that begins at or after `from` and has a record that is dated `time` or later.
    pub fn first_batch_since(&self, from: Offset, time: Since) -> Option<Bytes> {
        let full =
            self.full_from(from).iter().filter(|it| time.may_be_among(it.max_timestamp, None));
        let chunks = full.map(|chunk| &chunk.bytes[..]).chain([self.growing_from(from)]);
        let is_it = |it: &BatchView| {
            it.base_offset() >= from && time.may_be_among(it.max_timestamp(), None)
        };
        Some(self.batch_holding(chunks.flat_map(batches).find(is_it)?.base_offset()))
    }

    /// Adds the batches of the chunks with a record that ages from an arrival at `time` or later, until
    /// one chunk lies wholly at or after `from`. Says whether one did.
    pub fn add_batches_that_arrived(&self, from: Offset, time: Since, to: &mut Vec<Bytes>) -> bool {
        let full = self.full_from(from).iter().map(|chunk| (&chunk.bytes[..], chunk.arrival));
        let chunks = full.chain([(&self.growing[..], self.arrival)]);
        for (chunk, _) in chunks.filter(|&(_, arrival)| time.young_arrival(arrival).is_some()) {
            let wanted = batches(chunk).filter(|batch| batch.end_offset() > from);
            to.extend(wanted.map(|batch| Bytes::copy_from_slice(batch.bytes())));
            if BatchView::first_of(chunk).is_some_and(|first| first.base_offset() >= from) {
                return true;
            }
        }
        false
    }

    /// The highest timestamp in the batches that begin at or after `from`.
    pub fn newest(&self, from: Offset) -> Timestamp {
        let in_batches = |bytes: &[u8]| {
            let whole = batches(bytes).filter(|batch| batch.base_offset() >= from);
            whole.map(BatchView::max_timestamp).max()
        };
        let in_chunk = |chunk: &Chunk| {
            if chunk.base < from { in_batches(&chunk.bytes) } else { Some(chunk.max_timestamp) }
        };
        let full = self.full_from(from).iter().filter_map(in_chunk).max();
        full.max(in_batches(self.growing_from(from))).unwrap_or(Timestamp::MIN)
    }

    fn full_from(&self, offset: Offset) -> &[Chunk] {
        // Nearly every read is at the tail, and need not look at them.
        if !self.growing.is_empty() && self.growing_base <= offset {
            return &[];
        }
        &self.full[self.full.partition_point(|chunk| chunk.end <= offset)..]
    }

    fn growing_from(&self, offset: Offset) -> &[u8] {
        place(&self.rows, offset).map_or(&[], |at| &self.growing[at..])
    }

    /// Where in a full chunk the first batch that ends after `offset` begins.
    fn place_in(&self, chunk: &Chunk, offset: Offset) -> usize {
        if offset <= chunk.base {
            0
        } else if self.earlier_rows.last().is_some_and(|&(end, _)| end == chunk.end) {
            place(&self.earlier_rows, offset).unwrap_or(chunk.bytes.len())
        } else {
            let earlier = batches(&chunk.bytes).take_while(|batch| batch.end_offset() <= offset);
            earlier.map(|batch| batch.bytes().len()).sum()
        }
    }
}

fn first_batch(bytes: Bytes) -> Bytes {
    bytes.slice_ref(BatchView::first_of(&bytes).expect("a run holds whole batches").bytes())
}

/// Where small reads are copied to, many to a block. An allocation for each, freed by another
/// thread, would cost more than the copy.
#[derive(Default)]
pub(crate) struct Scraps(BytesMut);

impl Scraps {
    /// A response copies anything this small, so no slow client keeps a block alive.
    const LARGEST: usize = 2 << 10;
    const BLOCK: usize = 32 << 10;

    fn copy(&mut self, bytes: &[u8]) -> Bytes {
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(Self::BLOCK);
        }
        // The reference count waits for the stores of the copy, so those must not miss.
        let ahead = self.0.spare_capacity_mut().get(Self::LARGEST..Self::LARGEST + bytes.len());
        prefetch_whole(ahead.unwrap_or_default());
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }
}

/// Searches from the end, because that is where nearly all readers are.
fn place(rows: &[(Offset, usize)], offset: Offset) -> Option<usize> {
    rows.iter().rev().take_while(|&&(end, _)| end > offset).last().map(|&(_, at)| at)
}

#[cfg(test)]
mod tests {
    use weir_types::BatchBuilder;

    use super::*;

    /// 1,000 batches of two records, over many chunks. Record `n` has timestamp `n`.
    fn long_run() -> (Run, usize) {
        let mut run = Run::default();
        let mut size = 0;
        for base in (0..2000).step_by(2) {
            let batch = BatchBuilder::default().record(Timestamp(base), &[1; 100]);
            let batch = batch.record(Timestamp(base + 1), &[2; 100]).build();
            run.append(&batch.strip(), Offset(base as u64), LeaderEpoch(3), &mut Stock::default());
            size = batch.bytes().len();
        }
        (run, size)
    }

    fn bases(slices: &[Bytes]) -> Vec<u64> {
        slices.iter().flat_map(|slice| batches(slice)).map(|b| b.base_offset().0).collect()
    }

    #[test]
    fn a_read_from_any_offset_gives_the_whole_batches_that_fit_with_no_gap() {
        let (run, size) = long_run();
        for offset in 0..=2000 {
            let limit = Limit { bytes: 40 * size + 5, at_least_one: false };
            let expected: Vec<_> = (offset / 2 * 2..2000).step_by(2).take(40).collect();
            assert_eq!(bases(&run.read(Offset(offset), limit, &mut Scraps::default())), expected);
        }
    }

    #[test]
    fn a_batch_beyond_the_limit_is_given_only_to_a_reader_who_has_nothing_else() {
        let (run, _) = long_run();
        for offset in [0, 1998] {
            let read = |at_least_one| {
                run.read(Offset(offset), Limit { bytes: 1, at_least_one }, &mut Scraps::default())
            };
            assert_eq!(bases(&read(true)), [offset]);
            assert!(read(false).is_empty());
        }
    }

    #[test]
    fn readers_of_the_newest_batches_share_a_copy_and_never_get_a_stale_one() {
        let batch = BatchBuilder::default().record(Timestamp(0), &[1; 600]).build();
        let (mut run, all) = (Run::default(), Limit { bytes: usize::MAX, at_least_one: true });
        let (mut scraps, mut shared) = (Scraps::default(), 0);
        for end in 1..=300 {
            run.append(&batch.strip(), Offset(end - 1), LeaderEpoch(3), &mut Stock::default());
            let reads = [4, 5, 5, 2, 1].map(|behind| {
                let from = end.saturating_sub(behind);
                let slices = run.read(Offset(from), all, &mut scraps);
                assert_eq!(bases(&slices), Vec::from_iter(from..end));
                slices
            });
            shared += usize::from(reads[1][0].as_ptr() == reads[2][0].as_ptr());
        }
        assert!(shared > 280);
    }

    #[test]
    fn a_time_is_found_in_any_chunk() {
        let (run, _) = long_run();
        for time in 0..2000 {
            let batch = run.first_batch_since(Offset(0), Since::Dated(Timestamp(time))).unwrap();
            let found = BatchView::first_of(&batch).unwrap().find_time(Offset(0), Timestamp(time));
            assert_eq!(found.unwrap().offset.0, time as u64);
        }
        assert_eq!(run.first_batch_since(Offset(0), Since::Dated(Timestamp(2000))), None);
    }
}
