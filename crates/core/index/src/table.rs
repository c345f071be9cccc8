//! A node of the index: some objects, and the extents in them.
//!
//! Invariant: rows are sorted by partition and offset, and each names one of the table's objects.
//! Objects are in the order in which they were sealed.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::{ArrivalTime, Offset, PartitionId, Timestamp};

use crate::{Aborts, Extent, ObjectKey, ObjectRef, Place};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    objects: Vec<ObjectRef>,
    rows: Vec<Row>,
}

/// An [`Extent`] at little more than half the size: rows are nearly all of the catalog's memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub partition: PartitionId,
    pub base: Offset,
    pub records: u64,
    pub first_timestamp: Timestamp,
    pub max_timestamp: Timestamp,
    pub arrival: Option<ArrivalTime>,
    pub bytes: u64,
    /// A position in the table's objects.
    pub object: u32,
    pub place: Place,
    /// Few have any.
    pub aborts: Option<Box<Aborts>>,
}

impl Row {
    pub fn new(extent: &Extent, object: u32) -> Self {
        let Extent {
            partition,
            base,
            end,
            first_timestamp,
            max_timestamp,
            arrival,
            bytes,
            object: _,
            place,
            aborts,
        } = *extent;
        let records = end.0.saturating_sub(base.0);
        Self {
            partition,
            base,
            records,
            first_timestamp,
            max_timestamp,
            arrival,
            bytes,
            object,
            place,
            aborts: aborts.map(Box::new),
        }
    }

    pub fn extent(&self, object: ObjectKey) -> Extent {
        let Self {
            partition,
            base,
            records,
            first_timestamp,
            max_timestamp,
            arrival,
            bytes,
            place,
            ..
        } = *self;
        let end = base + records;
        Extent {
            partition,
            base,
            end,
            first_timestamp,
            max_timestamp,
            arrival,
            bytes,
            object,
            place,
            aborts: self.aborts.as_deref().copied(),
        }
    }

    pub fn has_offsets(&self) -> bool {
        self.records > 0 && self.base.0.checked_add(self.records).is_some()
    }
}

impl Table {
    /// Leaves out objects that no extent is in. `None` if an extent is empty or in none of them.
    pub fn new(objects: Vec<ObjectRef>, extents: Vec<Extent>) -> Option<Self> {
        Self::of_extents(objects, extents.into_iter())
    }

    /// Likewise, with no more in memory than the rows.
    pub(crate) fn of_extents(
        mut objects: Vec<ObjectRef>,
        extents: impl Iterator<Item = Extent>,
    ) -> Option<Self> {
        let keys = Vec::from_iter(objects.iter().map(|object| object.key));
        let numbers: BTreeMap<_, u32> = keys.iter().copied().zip(0..).collect();
        let (mut rows, mut in_use) = (Vec::with_capacity(extents.size_hint().0), BTreeSet::new());
        for extent in extents {
            rows.push(Row::new(&extent, *numbers.get(&extent.object)?));
            in_use.insert(extent.object);
        }
        rows.sort_by_key(|row| (row.partition, row.base));
        objects.retain(|object| in_use.contains(&object.key));
        if objects.len() < keys.len() {
            let numbers: BTreeMap<_, u32> = objects.iter().map(|it| it.key).zip(0..).collect();
            rows.iter_mut().for_each(|row| row.object = numbers[&keys[row.object as usize]]);
        }
        Self::try_from((objects, rows)).ok()
    }

    /// The inverse of [`by_object`](Self::by_object).
    pub fn of_objects(entries: Vec<(ObjectRef, Vec<Extent>)>) -> Self {
        let (objects, extents): (_, Vec<_>) = entries.into_iter().unzip();
        Self::new(objects, extents.concat()).expect("each extent came with its object")
    }

    pub fn objects(&self) -> &[ObjectRef] {
        &self.objects
    }

    pub fn is_regrouped(&self) -> bool {
        self.objects.iter().any(|it| it.key.is_regrouped())
    }

    pub(crate) fn rows(&self) -> &[Row] {
        &self.rows
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.rows.iter().map(|row| self.extent(row))
    }

    pub fn extents_of(&self, partition: PartitionId) -> impl Iterator<Item = Extent> {
        let first = self.rows.partition_point(|row| row.partition < partition);
        let rows = self.rows[first..].iter().take_while(move |row| row.partition == partition);
        rows.map(|row| self.extent(row))
    }

    /// Each object with its extents, oldest first.
    pub fn by_object(&self) -> Vec<(ObjectRef, Vec<Extent>)> {
        let mut groups: Vec<_> = self.objects.iter().map(|&object| (object, Vec::new())).collect();
        for row in &self.rows {
            groups[row.object as usize].1.push(self.extent(row));
        }
        groups
    }

    pub fn heap_bytes(&self) -> usize {
        self.objects.capacity() * size_of::<ObjectRef>() + self.rows.capacity() * size_of::<Row>()
    }

    pub(crate) fn extent(&self, row: &Row) -> Extent {
        row.extent(self.objects[row.object as usize].key)
    }
}

impl TryFrom<(Vec<ObjectRef>, Vec<Row>)> for Table {
    type Error = &'static str;

    fn try_from((mut objects, mut rows): (Vec<ObjectRef>, Vec<Row>)) -> Result<Self, Self::Error> {
        let is_sound = |row: &Row| (row.object as usize) < objects.len() && row.has_offsets();
        if !rows.iter().all(is_sound) || !rows.is_sorted_by_key(|row| (row.partition, row.base)) {
            return Err("a table's rows are malformed");
        }
        objects.shrink_to_fit();
        rows.shrink_to_fit();
        Ok(Self { objects, rows })
    }
}
