//! Converts between the live types and the messages of `tier.proto`, which describes the format.
//!
//! | module | has |
//! |---|---|
//! | this one | keys, and what an object holds |
//! | `history` | what the catalog holds, and is told |
//! | `columns` | large tables |

pub(crate) mod columns;
mod history;
#[cfg(test)]
mod samples;

use std::collections::BTreeMap;

use weir_proto::records::Unit;
use weir_proto::tier as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{Aborted, Offset, ProducerId, TopicId, format_as_inner};

use self::columns::{deltas, pack_places, pack_rows, rows_in, sums, unpack_places, unpack_rows};
use crate::aborts::AbortList;
use crate::object::{Child, Contents, IndexContents, Parts};
use crate::page::StoredPage;
use crate::table::Row;
use crate::{Attempt, Extent, Kind, ObjectKey, ObjectRef, Place, RangeName, Revision};

format_as_inner!(Attempt(u64));

impl Format for RangeName {
    type Proto = proto::RangeName;

    fn to_proto(&self) -> Self::Proto {
        let Self { cluster, generation, shard, incarnation, from, to } = self;
        proto::RangeName {
            cluster: cluster.to_proto(),
            generation: generation.to_proto(),
            shard: shard.to_proto(),
            incarnation: incarnation.to_proto(),
            from: from.to_proto(),
            to: to.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            cluster: live(proto.cluster)?,
            generation: live(proto.generation)?,
            shard: live(proto.shard)?,
            incarnation: live(proto.incarnation)?,
            from: live(proto.from)?,
            to: live(proto.to)?,
        })
    }
}

impl Format for ObjectKey {
    type Proto = proto::ObjectKey;

    fn to_proto(&self) -> Self::Proto {
        use proto::object_key::Kind as Stored;
        let Self { range, attempt, kind, revision } = self;
        let kind = match *kind {
            Kind::Data(number) => Stored::DataNumber(number),
            Kind::Topic(topic) => Stored::Topic(topic.0),
            Kind::Checkpoint => Stored::Checkpoint(Unit {}),
            Kind::Index(level) => Stored::IndexLevel(level.into()),
            Kind::Compacted(number) => Stored::CompactedNumber(number),
            Kind::CompactedIndex => Stored::CompactedIndex(Unit {}),
        };
        let range = Some(range.to_proto());
        let revision = (*revision != Revision::ORIGINAL).then(|| revision.to_proto());
        proto::ObjectKey { range, attempt: attempt.to_proto(), kind: Some(kind), revision }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        use proto::object_key::Kind as Stored;
        let kind = match proto.kind.ok_or(Malformed)? {
            Stored::DataNumber(number) => Kind::Data(number),
            Stored::Topic(topic) => Kind::Topic(TopicId(topic)),
            Stored::Checkpoint(Unit {}) => Kind::Checkpoint,
            Stored::IndexLevel(0) => return Err(Malformed),
            Stored::IndexLevel(level) => Kind::Index(live(level)?),
            Stored::CompactedNumber(number) => Kind::Compacted(number),
            Stored::CompactedIndex(Unit {}) => Kind::CompactedIndex,
        };
        let revision = proto.revision.map_or(Ok(Revision::ORIGINAL), live)?;
        Ok(Self { range: required(proto.range)?, attempt: live(proto.attempt)?, kind, revision })
    }
}

impl Format for Revision {
    type Proto = proto::Revision;

    fn to_proto(&self) -> Self::Proto {
        let Self { generation, step, nonce } = *self;
        proto::Revision { generation: generation.to_proto(), step, nonce }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { generation: live(proto.generation)?, step: proto.step, nonce: proto.nonce })
    }
}

impl Format for Place {
    type Proto = proto::Place;

    fn to_proto(&self) -> Self::Proto {
        let Self { position, length, checksum } = *self;
        proto::Place { position, length, crc32c: checksum }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { position: proto.position, length: proto.length, checksum: proto.crc32c })
    }
}

impl Format for ObjectRef {
    type Proto = proto::ObjectRef;

    fn to_proto(&self) -> Self::Proto {
        let Self { key, contents } = self;
        proto::ObjectRef { key: Some(key.to_proto()), contents: Some(contents.to_proto()) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { key: required(proto.key)?, contents: required(proto.contents)? })
    }
}

impl Format for Contents {
    type Proto = proto::Contents;

    fn to_proto(&self) -> Self::Proto {
        use proto::contents::Parts as Stored;
        let Self { key, parts } = self;
        let parts = match parts {
            Parts::Data(extents) => {
                let rows: Vec<_> = extents.iter().map(|extent| Row::new(extent, 0)).collect();
                Stored::Data(pack_rows(&rows))
            }
            Parts::Checkpoint(place) => Stored::Checkpoint(place.to_proto()),
            Parts::CheckpointDelta(place, base) => {
                Stored::CheckpointDelta(proto::CheckpointDelta {
                    place: Some(place.to_proto()),
                    base: Some(base.to_proto()),
                })
            }
            Parts::Index(index) => Stored::Index(index.to_proto()),
        };
        proto::Contents { key: Some(key.to_proto()), parts: Some(parts) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        use proto::contents::Parts as Stored;
        let key = required(proto.key)?;
        let parts = match proto.parts.ok_or(Malformed)? {
            Stored::Data(extents) => Parts::Data(extents_in(&[key], Some(extents))?),
            Stored::Checkpoint(place) => Parts::Checkpoint(live(place)?),
            Stored::CheckpointDelta(it) => {
                Parts::CheckpointDelta(required(it.place)?, required(it.base)?)
            }
            Stored::Index(index) => Parts::Index(live(index)?),
        };
        Ok(Self { key, parts })
    }
}

impl Format for IndexContents {
    type Proto = proto::IndexContents;

    fn to_proto(&self) -> Self::Proto {
        let Self { children, pages } = self;
        let (children, witnesses): (_, Vec<_>) = (children.iter().zip(0..))
            .map(|(Child { object, witness }, at)| (object.to_proto(), Row::new(witness, at)))
            .unzip();
        proto::IndexContents {
            children,
            witnesses: Some(pack_rows(&witnesses)),
            pages: Some(pack_places(pages.iter().copied())),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let objects: Vec<ObjectRef> = live(proto.children)?;
        let witnesses = unpack_rows(proto.witnesses)?;
        if !witnesses.iter().map(|row| row.object as usize).eq(0..objects.len()) {
            return Err(Malformed);
        }
        let children = (objects.into_iter().zip(witnesses))
            .map(|(object, witness)| Child { object, witness: witness.extent(object.key) })
            .collect();
        Ok(Self { children, pages: unpack_places(proto.pages)? })
    }
}

impl Format for StoredPage {
    type Proto = proto::Page;

    fn to_proto(&self) -> Self::Proto {
        let (mut objects, mut numbers) = (Vec::new(), BTreeMap::new());
        let row = |extent: &Extent| {
            let number = numbers.entry(extent.object).or_insert_with(|| {
                objects.push(extent.object.to_proto());
                objects.len() as u32 - 1
            });
            Row::new(extent, *number)
        };
        let rows: Vec<_> = self.extents.iter().map(row).collect();
        proto::Page { objects, extents: Some(pack_rows(&rows)), is_apart: self.is_apart }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let extents = extents_in(&live::<Vec<_>>(proto.objects)?, proto.extents)?;
        Ok(Self { extents, is_apart: proto.is_apart })
    }
}

impl Format for AbortList {
    type Proto = proto::AbortList;

    fn to_proto(&self) -> Self::Proto {
        proto::AbortList {
            marker_offset_delta: deltas(self.0.iter().map(|it| it.marker.0.cast_signed())),
            span: self.0.iter().map(|it| it.marker.0 - it.first.0).collect(),
            producer_id: self.0.iter().map(|it| it.producer.0).collect(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (markers, spans, producers) =
            (sums(proto.marker_offset_delta), proto.span, proto.producer_id);
        let row = |at: usize| {
            let marker = markers[at].cast_unsigned();
            let first = Offset(marker.checked_sub(spans[at]).ok_or(Malformed)?);
            Ok(Aborted { marker: Offset(marker), first, producer: ProducerId(producers[at]) })
        };
        rows_in(&[markers.len(), spans.len(), producers.len()])?
            .map(row)
            .collect::<Decoded<_>>()
            .map(Self)
    }
}

fn extents_in(objects: &[ObjectKey], extents: Option<proto::Extents>) -> Decoded<Vec<Extent>> {
    let extent = |row: &Row| Ok(row.extent(*objects.get(row.object as usize).ok_or(Malformed)?));
    unpack_rows(extents)?.iter().map(extent).collect()
}
