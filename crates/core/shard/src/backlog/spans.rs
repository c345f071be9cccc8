//! What one closed range holds of each partition.
//!
//! Every replica keeps this for every unsealed range, so it is packed: about ten bytes for a partition.

use weir_types::{Offset, PartitionId, Timestamp, TopicId};

use crate::ledger::partition::Span;

/// Sorted by partition.
#[derive(Clone, Default)]
pub(crate) struct Spans {
    len: usize,
    topics: Column,
    indexes: Column,
    bases: Column,
    counts: Column,
    newest: Column,
}

impl Spans {
    pub fn new(mut all: Vec<(PartitionId, Span)>) -> Self {
        // A ledger has them nearly in order, of which this sort makes use.
        all.sort_by_key(|it| it.0);
        Self {
            len: all.len(),
            topics: Column::new(all.iter().map(|(id, _)| id.topic.0.into())),
            indexes: Column::new(all.iter().map(|(id, _)| id.index.into())),
            bases: Column::new(all.iter().map(|(_, span)| span.base.0)),
            counts: Column::new(all.iter().map(|(_, span)| span.end.0 - span.base.0)),
            newest: Column::new(all.iter().map(|(_, span)| span.newest.0.cast_unsigned())),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory(&self) -> usize {
        let Self { topics, indexes, bases, counts, newest, .. } = self;
        [topics, indexes, bases, counts, newest].iter().map(|it| it.bytes.len()).sum()
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        (0..self.len).map(|at| self.partition(at))
    }

    pub fn get(&self, id: PartitionId) -> Option<Span> {
        let (mut low, mut high) = (0, self.len);
        while low < high {
            let middle = low.midpoint(high);
            match self.partition(middle).cmp(&id) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Greater => high = middle,
                std::cmp::Ordering::Equal => return Some(self.span(middle)),
            }
        }
        None
    }

    fn partition(&self, at: usize) -> PartitionId {
        PartitionId::new(TopicId(self.topics.get(at) as u32), self.indexes.get(at) as u32)
    }

    fn span(&self, at: usize) -> Span {
        let (base, newest) = (Offset(self.bases.get(at)), self.newest.get(at).cast_signed());
        Span { base, end: base + self.counts.get(at), newest: Timestamp(newest) }
    }
}

/// Numbers as their distances from the least, each in as many bytes as the longest needs.
#[derive(Clone, Default)]
struct Column {
    least: u64,
    width: usize,
    /// Padded, so that a whole word can be read and written at each number.
    bytes: Box<[u8]>,
}

impl Column {
    const WORD: usize = size_of::<u64>();

    fn new(numbers: impl ExactSizeIterator<Item = u64> + Clone) -> Self {
        let least = numbers.clone().min().unwrap_or(0);
        let longest = numbers.clone().max().unwrap_or(0) - least;
        let width = Self::WORD - longest.leading_zeros() as usize / 8;
        let mut bytes = vec![0; numbers.len() * width + Self::WORD];
        for (at, number) in numbers.enumerate() {
            bytes[at * width..][..Self::WORD].copy_from_slice(&(number - least).to_le_bytes());
        }
        Self { least, width, bytes: bytes.into() }
    }

    fn get(&self, at: usize) -> u64 {
        let word = self.bytes[at * self.width..].first_chunk().expect("it is padded");
        let mask = !u64::MAX.unbounded_shl(8 * self.width as u32);
        self.least + (u64::from_le_bytes(*word) & mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_gives_back_numbers_of_any_width() {
        for numbers in [&[][..], &[7, 7], &[300, 45, 301], &[0, 1 << 56], &[u64::MAX, 0, 5]] {
            let column = Column::new(numbers.iter().copied());
            assert!((0..numbers.len()).map(|at| column.get(at)).eq(numbers.iter().copied()));
        }
    }
}
