//! A ledger's partitions, in pages that its copies share.
//!
//! Every replica copies its ledger at a cut, between two acknowledgements. That copies only the list of
//! pages. A page is copied when it is next written to, if the checkpoint is still being encoded.
//!
//! Invariant: `places` says where each partition is, and every page but the last is full.

use rustc_hash::FxHashMap;
// See `producers::table`.
use triomphe::Arc;
use weir_types::{PartitionId, prefetch_at, prefetch_whole};

use super::partition::Partition;

const IN_A_PAGE: usize = 16;

type Slot = Option<(PartitionId, Partition)>;

#[derive(Clone, Default)]
pub(crate) struct PartitionMap {
    places: Arc<FxHashMap<PartitionId, u32>>,
    pages: Vec<Arc<[Slot; IN_A_PAGE]>>,
}

impl PartitionMap {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn contains_key(&self, id: &PartitionId) -> bool {
        self.places.contains_key(id)
    }

    #[inline]
    pub fn get(&self, id: &PartitionId) -> Option<&Partition> {
        self.at(self.place_of(id)?)
    }

    #[inline(always)]
    pub fn place_of(&self, id: &PartitionId) -> Option<u32> {
        self.places.get(id).copied()
    }

    #[inline(always)]
    pub fn prefetch(&self, place: u32) {
        if let Some(page) = self.pages.get(place as usize / IN_A_PAGE) {
            // A write first reads the count of references.
            prefetch_at(page.heap_ptr(), 1);
            prefetch_whole(&page[place as usize % IN_A_PAGE]);
        }
    }

    #[inline(always)]
    pub fn at(&self, place: u32) -> Option<&Partition> {
        self.slot_at(place)?.as_ref().map(|(_, it)| it)
    }

    /// Like `get_mut`, but quicker if the partition is at that place.
    #[inline(always)]
    pub fn get_mut_near(&mut self, id: &PartitionId, guess: u32) -> Option<&mut Partition> {
        let is_there = matches!(self.slot_at(guess), Some(Some((there, _))) if there == id);
        let place = if is_there { guess } else { self.place_of(id)? };
        self.slot(place).as_mut().map(|(_, it)| it)
    }

    #[inline]
    pub fn get_mut(&mut self, id: &PartitionId) -> Option<&mut Partition> {
        self.slot(*self.places.get(id)?).as_mut().map(|(_, it)| it)
    }

    /// Returns the one that it replaces.
    pub fn insert(&mut self, id: PartitionId, partition: Partition) -> Option<Partition> {
        let next = self.len() as u32;
        let place = *Arc::make_mut(&mut self.places).entry(id).or_insert(next);
        self.fit_pages();
        self.slot(place).replace((id, partition)).map(|(_, it)| it)
    }

    pub fn remove(&mut self, id: &PartitionId) -> Option<Partition> {
        let place = Arc::make_mut(&mut self.places).remove(id)?;
        let mut gone = self.slot(self.len() as u32).take().expect("the last place is taken");
        if gone.0 != *id {
            Arc::make_mut(&mut self.places).insert(gone.0, place);
            gone = self.slot(place).replace(gone).expect("a partition is in its place");
        }
        self.fit_pages();
        Some(gone.1)
    }

    /// In no order, like the rest.
    pub fn iter(&self) -> impl Iterator<Item = (&PartitionId, &Partition)> {
        self.pages.iter().flat_map(|page| page.iter().flatten()).map(|(id, it)| (id, it))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&PartitionId, &mut Partition)> {
        self.pages.iter_mut().flat_map(Arc::make_mut).flatten().map(|(id, it)| (&*id, it))
    }

    pub fn keys(&self) -> impl Iterator<Item = &PartitionId> {
        self.places.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &Partition> {
        self.iter().map(|(_, it)| it)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        self.iter_mut().map(|(_, it)| it)
    }

    #[inline(always)]
    fn slot_at(&self, place: u32) -> Option<&Slot> {
        Some(&self.pages.get(place as usize / IN_A_PAGE)?[place as usize % IN_A_PAGE])
    }

    #[inline(always)]
    fn slot(&mut self, place: u32) -> &mut Slot {
        &mut Arc::make_mut(&mut self.pages[place as usize / IN_A_PAGE])[place as usize % IN_A_PAGE]
    }

    fn fit_pages(&mut self) {
        self.pages.resize_with(self.len().div_ceil(IN_A_PAGE), Arc::default);
    }
}

impl std::ops::Index<&PartitionId> for PartitionMap {
    type Output = Partition;

    fn index(&self, id: &PartitionId) -> &Partition {
        self.get(id).expect("the ledger has that partition")
    }
}

impl FromIterator<(PartitionId, Partition)> for PartitionMap {
    fn from_iter<T: IntoIterator<Item = (PartitionId, Partition)>>(all: T) -> Self {
        let mut map = Self::default();
        all.into_iter().for_each(|(id, partition)| drop(map.insert(id, partition)));
        map
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::PartitionAssignment;
    use weir_types::{Offset, TopicId};

    use super::*;

    fn id(index: u32) -> PartitionId {
        PartitionId::new(TopicId(0), index)
    }

    /// Each starts at its own number.
    fn numbered(count: u32) -> PartitionMap {
        PartitionMap::from_iter((0..count).map(|index| {
            let (id, start, (floor, placement_epoch)) =
                (id(index), Offset(index.into()), Default::default());
            let told = PartitionAssignment { id, start, floor, placement_epoch };
            (id, Partition::new(&told, None, Default::default(), &mut Default::default()))
        }))
    }

    #[test]
    fn a_write_after_a_cut_copies_one_page_and_leaves_the_checkpoint_as_it_was() {
        let mut map = numbered(1000);
        let copy = map.clone();
        map.get_mut(&id(500)).unwrap().start = Offset(7);
        let copied = map.pages.iter().zip(&copy.pages).filter(|(a, b)| !Arc::ptr_eq(a, b));
        assert_eq!(copied.count(), 1);
        assert_eq!([map[&id(500)].start, copy[&id(500)].start], [Offset(7), Offset(500)]);
    }

    #[test]
    fn the_other_partitions_are_still_found_after_each_removal() {
        let mut map = numbered(50);
        for (index, left) in (0..50).map(|it| it * 7 % 50).zip((0..50).rev()) {
            assert_eq!(map.remove(&id(index)).unwrap().start, Offset(index.into()));
            assert_eq!((map.len(), map.iter().count()), (left, left));
            assert!(map.keys().all(|id| map[id].start == Offset(id.index.into())));
        }
    }
}
