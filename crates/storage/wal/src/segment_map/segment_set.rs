//! Some of a log's segments, as a bitmap. Every write asks about them, and says which are in use.

use crate::format::frame::SegmentId;

#[derive(Default)]
pub struct SegmentSet {
    /// The lowest bit comes first, as in a manifest.
    bits: Vec<u8>,
    len: usize,
}

impl SegmentSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn contains(&self, id: &SegmentId) -> bool {
        self.bits.get(id.place() / 8).is_some_and(|bits| bits & bit(*id) != 0)
    }

    /// The lowest comes first.
    pub fn iter(&self) -> impl Iterator<Item = SegmentId> {
        let places = 0..8 * self.bits.len();
        places.map(|place| SegmentId(place as u16)).filter(|id| self.contains(id))
    }

    pub fn insert(&mut self, id: SegmentId) {
        if !self.contains(&id) {
            self.bits.resize(self.bits.len().max(id.place() / 8 + 1), 0);
            self.bits[id.place() / 8] |= bit(id);
            self.len += 1;
        }
    }

    pub fn remove(&mut self, id: SegmentId) {
        if self.contains(&id) {
            self.bits[id.place() / 8] &= !bit(id);
            self.len -= 1;
        }
    }

    /// A bit for `also`, and for each of the first `count` segments that is not in the set.
    pub fn bitmap_of_the_others(&self, count: usize, also: SegmentId) -> Vec<u8> {
        let mut others = vec![u8::MAX; count.div_ceil(8)];
        others.iter_mut().zip(&self.bits).for_each(|(others, bits)| *others = !bits);
        if !count.is_multiple_of(8) {
            others[count / 8] &= (1 << (count % 8)) - 1;
        }
        others[also.place() / 8] |= bit(also);
        others
    }
}

fn bit(id: SegmentId) -> u8 {
    1 << (id.0 % 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bitmap_of_the_segments_in_use_ends_with_the_last_segment() {
        let mut empty = SegmentSet::default();
        [1, 2, 9, 2].map(SegmentId).into_iter().for_each(|id| empty.insert(id));
        [9, 30].map(SegmentId).into_iter().for_each(|id| empty.remove(id));
        assert_eq!((empty.len(), Vec::from_iter(empty.iter().map(|id| id.0))), (2, vec![1, 2]));
        assert_eq!(empty.bitmap_of_the_others(8, SegmentId(0)), [0b1111_1001]);
        assert_eq!(empty.bitmap_of_the_others(19, SegmentId(2)), [0b1111_1101, 0xff, 0b111]);
    }
}
