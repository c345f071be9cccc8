//! Indexes a compacted prefix's objects, and keeps each partition's prefix in the history.

use std::sync::Arc;

use weir_types::format::encode_versioned;
use weir_types::{ClusterVersion, Medium, Offset, PartitionId, TopicId};

use crate::page::{StoredPage, point_at};
use crate::{
    Child, Closed, Draft, Extent, History, HistoryRejection, IndexContents, Kind, ObjectRef, Parts,
    Prefix, PrefixName, Table, block_of,
};

/// The catalog has a row for each page, which is about 1 GiB of records.
const EXTENTS_PER_PAGE: usize = 1024;

impl PrefixName {
    pub fn draft(self, kind: Kind) -> Draft {
        let mut draft = Draft::new(self.key(kind));
        draft.format = ClusterVersion::SEVENTH.format_of(Medium::Bucket);
        draft
    }

    /// The index object over one prefix's data objects, and the table that points into it. `None` unless those
    /// make a [`Table`].
    pub fn index(self, objects: Vec<ObjectRef>, extents: Vec<Extent>) -> Option<(Closed, Table)> {
        let mut draft = self.draft(Kind::CompactedIndex);
        let pointers = Vec::from_iter(extents.chunks(EXTENTS_PER_PAGE).map(|page| {
            let stored = StoredPage { extents: page.to_vec(), is_apart: false };
            let place = draft.push([encode_versioned(draft.format, &stored)]);
            point_at(page, draft.key, place)
        }));
        let below = Table::new(objects, extents)?;
        let child = |(object, extents): (_, Vec<_>)| Child { object, witness: extents[0] };
        let children = below.by_object().into_iter().map(child).collect();
        let pages = pointers.iter().map(|pointer| pointer.place).collect();
        let closed = draft.close(Parts::Index(IndexContents { children, pages }));
        let table = Table::new(vec![closed.object], pointers)?;
        Some((closed, table))
    }
}

impl History {
    pub fn prefix(&self, partition: PartitionId) -> Option<&Prefix> {
        self.prefixes.get(&partition).map(Arc::as_ref)
    }

    /// Sealed extents that end at or before this are no longer read.
    #[inline]
    pub fn compacted_end(&self, partition: PartitionId) -> Offset {
        self.prefix(partition).map_or(Offset(0), |prefix| prefix.end)
    }

    /// That of the partition's prefix, or 0 if it has never had one.
    pub fn revision(&self, partition: PartitionId) -> u64 {
        self.prefix(partition).map_or(0, |prefix| prefix.revision)
    }

    /// The partition's next revision, in which nothing has changed yet.
    pub fn next_prefix(&self, partition: PartitionId) -> Prefix {
        let mut next = self.prefix(partition).cloned().unwrap_or_else(|| {
            let (revision, end, table, neighbours, written_at, tombstones, grown_bytes) =
                Default::default();
            Prefix {
                partition,
                revision,
                end,
                table,
                neighbours,
                written_at,
                tombstones,
                grown_bytes,
            }
        });
        next.revision += 1;
        next
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &Prefix> {
        self.prefixes.into_iter().map(|(_, prefix)| prefix.as_ref())
    }

    /// Whether some prefix lies in the objects of that name.
    pub fn has_prefix_in(&self, name: PrefixName) -> bool {
        self.prefixes_in(name) > 0
    }

    /// Whether it keeps alive an object in which another partition's prefix has been replaced.
    pub fn is_left_behind(&self, prefix: &Prefix) -> bool {
        prefix.neighbours > 0
            && prefix.name().is_some_and(|it| self.prefixes_in(it) <= prefix.neighbours)
    }

    fn prefixes_in(&self, name: PrefixName) -> u32 {
        let block = self.prefixes.range(block_of(name.partition));
        block.filter(|(_, it)| it.name() == Some(name)).count() as u32
    }

    /// Records all of them, which must be sorted by partition, or none.
    pub fn compact(&mut self, prefixes: Vec<Prefix>) -> Result<(), HistoryRejection> {
        if !prefixes.is_sorted_by(|a, b| a.partition < b.partition) {
            return Err(HistoryRejection::Malformed);
        }
        for prefix @ &Prefix { partition, revision, end, .. } in &prefixes {
            if revision != self.revision(partition) + 1 {
                return Err(HistoryRejection::InputsChanged);
            }
            let may_end = self.compacted_end(partition)..=self.sealed_end(partition);
            if !prefix.is_well_formed() || !may_end.contains(&end) {
                return Err(HistoryRejection::Malformed);
            }
        }
        prefixes.into_iter().for_each(|it| self.replace_prefix(it.partition, Some(it)));
        Ok(())
    }

    /// Unchecked, for a restore that must go back to an earlier revision.
    pub fn replace_prefix(&mut self, partition: PartitionId, prefix: Option<Prefix>) {
        match prefix {
            Some(prefix) => self.prefixes.insert_cow(partition, Arc::new(prefix)),
            None => self.prefixes.remove_cow(&partition),
        };
    }

    pub fn prefixes_of(&self, topic: TopicId) -> impl Iterator<Item = &Prefix> {
        let all = PartitionId::new(topic, 0)..=PartitionId::new(topic, u32::MAX);
        self.prefixes.range(all).map(|(_, prefix)| prefix.as_ref())
    }
}
