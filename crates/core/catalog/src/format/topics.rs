//! Topics, and where their partitions are.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_index::rows_in;
use weir_proto::catalog as proto;
use weir_proto::catalog::lifecycle::{Deleted, Kind};
use weir_proto::catalog::r#move::{self, HandedOver};
use weir_proto::records::Unit;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{LeaderEpoch, Offset, PartitionId, TopicId};

use super::{require, rows};
use crate::topics::numbering::{Hole, Numbering};
use crate::topics::used_names::{UsedName, UsedNames};
use crate::topics::{PurgedTopic, Topics};
use crate::{EpochShift, Lifecycle, Move, Opening, PlacementEpoch, Topic, TopicSettings};

pub(super) fn unpack_topics(stored: Vec<proto::Topic>, next_id: TopicId) -> Decoded<Topics> {
    require(stored.is_sorted_by(|a, b| a.id < b.id))?;
    let mut topics = Topics::default();
    topics.next_id = next_id;
    for topic in stored {
        let topic: Topic = live(topic)?;
        require(topic.id < next_id && (!topic.is_live() || topics.named(&topic.name).is_none()))?;
        topics.insert(Arc::new(topic));
    }
    Ok(topics)
}

impl Format for Topic {
    type Proto = proto::Topic;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            id,
            name,
            lifecycle,
            renamed_at,
            sole_holder_since,
            has_later_twin,
            shards,
            placement_epochs,
            settings,
            numberings,
            fresh_start,
            unseen_offsets_end,
            name_floor,
        } = self;
        let (mut log_start_offset, mut table) = (Vec::new(), proto::Holes::default());
        for (partition, Numbering { start, holes }) in (0..).zip(numberings) {
            log_start_offset.push(start.to_proto());
            for Hole { from, to, made, next_epoch } in holes {
                table.partition.push(partition);
                table.from_offset.push(from.to_proto());
                table.to_offset.push(to.to_proto());
                table.version.push(made.to_proto());
                table.next_leader_epoch.push(next_epoch.0);
            }
        }
        if table.next_leader_epoch.iter().all(|&epoch| epoch == 0) {
            table.next_leader_epoch.clear();
        }
        proto::Topic {
            id: id.to_proto(),
            name: name.clone(),
            lifecycle: pack_lifecycle(lifecycle),
            renamed_at: renamed_at.to_proto(),
            sole_holder_since: sole_holder_since.to_proto(),
            has_later_twin: *has_later_twin,
            settings: Some(settings.to_proto()),
            shard: shards.to_proto(),
            log_start_offset,
            placement_epochs: pack_placement_epochs(placement_epochs.iter()),
            holes: Some(table),
            new_partition_offset: fresh_start.to_proto(),
            unseen_offsets_end: unseen_offsets_end.to_proto(),
            name_floor: name_floor.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let partitions = rows_in(&[proto.shard.len(), proto.log_start_offset.len()])?.len();
        let numbering = |start| Numbering { start: Offset(start), holes: Vec::new() };
        let mut numberings = Vec::from_iter(proto.log_start_offset.into_iter().map(numbering));
        let proto::Holes {
            partition,
            from_offset: from,
            to_offset: to,
            version,
            next_leader_epoch: mut epoch,
        } = proto.holes.ok_or(Malformed)?;
        if epoch.is_empty() {
            epoch.resize(partition.len(), 0);
        }
        for at in rows_in(&[partition.len(), from.len(), to.len(), version.len(), epoch.len()])? {
            require(from[at] <= to[at])?;
            let hole = Hole {
                from: live(from[at])?,
                to: live(to[at])?,
                made: live(version[at])?,
                next_epoch: LeaderEpoch(epoch[at]),
            };
            let holes = &mut numberings.get_mut(partition[at] as usize).ok_or(Malformed)?.holes;
            // Most have one, and a first push would make room for four.
            holes.reserve_exact(usize::from(holes.is_empty()));
            holes.push(hole);
        }
        Ok(Self {
            id: live(proto.id)?,
            name: proto.name,
            lifecycle: unpack_lifecycle(proto.lifecycle)?,
            renamed_at: live(proto.renamed_at)?,
            sole_holder_since: live(proto.sole_holder_since)?,
            has_later_twin: proto.has_later_twin,
            shards: live(proto.shard)?,
            placement_epochs: unpack_placement_epochs(proto.placement_epochs, partitions)?,
            settings: required(proto.settings)?,
            numberings,
            fresh_start: live(proto.new_partition_offset)?,
            unseen_offsets_end: live(proto.unseen_offsets_end)?,
            name_floor: live(proto.name_floor)?,
        })
    }
}

pub(super) fn pack_lifecycle(lifecycle: &Lifecycle) -> Option<proto::Lifecycle> {
    let kind = match lifecycle {
        Lifecycle::Created => return None,
        Lifecycle::Deleted { version: _, by, at } => {
            Kind::Deleted(Deleted { user: by.clone(), at_ms: at.to_proto() })
        }
        Lifecycle::Undeleted { version: _, as_new_as } => {
            Kind::UndeletedAsNewAs(as_new_as.to_proto())
        }
    };
    Some(proto::Lifecycle { version: lifecycle.version().to_proto(), kind: Some(kind) })
}

pub(super) fn unpack_lifecycle(proto: Option<proto::Lifecycle>) -> Decoded<Lifecycle> {
    let Some(proto) = proto else { return Ok(Lifecycle::Created) };
    let version = live(proto.version)?;
    Ok(match proto.kind.ok_or(Malformed)? {
        Kind::Deleted(it) => Lifecycle::Deleted { version, by: it.user, at: live(it.at_ms)? },
        Kind::UndeletedAsNewAs(id) => Lifecycle::Undeleted { version, as_new_as: live(id)? },
    })
}

impl Format for TopicSettings {
    type Proto = proto::TopicSettings;

    fn to_proto(&self) -> Self::Proto {
        // All else is worked out from these, so a new setting changes nothing here.
        proto::TopicSettings { given: self.given().clone(), is_cleaned: self.cleaning().is_some() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let given = proto.given.iter().map(|(name, value)| (name.as_str(), value.as_str()));
        Self::from_stored(given, proto.is_cleaned).map_err(|_| Malformed)
    }
}

/// A column in which few rows have anything to say.
pub(super) fn pack_placement_epochs<'a>(
    placement_epochs: impl Iterator<Item = &'a PlacementEpoch>,
) -> BTreeMap<u32, proto::PlacementEpoch> {
    let moved = (0..)
        .zip(placement_epochs)
        .filter(|(_, placement_epoch)| **placement_epoch != PlacementEpoch::default());
    moved.map(|(row, placement_epoch)| (row, placement_epoch.to_proto())).collect()
}

pub(super) fn unpack_placement_epochs(
    moved: BTreeMap<u32, proto::PlacementEpoch>,
    rows: usize,
) -> Decoded<Vec<PlacementEpoch>> {
    let mut placement_epochs = vec![PlacementEpoch::default(); rows];
    for (row, placement_epoch) in moved {
        *placement_epochs.get_mut(row as usize).ok_or(Malformed)? = live(placement_epoch)?;
    }
    Ok(placement_epochs)
}

impl Format for PlacementEpoch {
    type Proto = proto::PlacementEpoch;

    fn to_proto(&self) -> Self::Proto {
        let Self { moves, from, shift } = self;
        let (first_offset, leader_epoch_shift) = (from.to_proto(), shift.to_proto());
        proto::PlacementEpoch { epoch: *moves, first_offset, leader_epoch_shift }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (from, shift) = (live(proto.first_offset)?, live(proto.leader_epoch_shift)?);
        Ok(Self { moves: proto.epoch, from, shift })
    }
}

impl Format for PurgedTopic {
    type Proto = proto::PurgedTopic;

    fn to_proto(&self) -> Self::Proto {
        let Self { id, name_checksum, places } = self;
        let (shard, leader_epoch_shift) =
            places.iter().map(|(shard, shift)| (shard.to_proto(), shift.0)).unzip();
        Self::Proto { id: id.to_proto(), name_checksum: *name_checksum, shard, leader_epoch_shift }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let shifts = proto.leader_epoch_shift.into_iter().map(EpochShift).collect();
        let places = rows(live(proto.shard)?, shifts)?.into();
        Ok(Self { id: live(proto.id)?, name_checksum: proto.name_checksum, places })
    }
}

pub(super) fn pack_used_names(names: &UsedNames) -> Vec<proto::UsedName> {
    let pack =
        |(name, UsedName { floor, holder, deleted_at }): (&Arc<str>, &UsedName)| proto::UsedName {
            name: name.to_string(),
            floor: floor.to_proto(),
            last_topic: holder.to_proto(),
            deleted_at_version: deleted_at.to_proto(),
        };
    names.iter().map(pack).collect()
}

pub(super) fn pack_awaited_ends(names: &UsedNames) -> Vec<proto::AwaitedEnd> {
    let awaited = names.awaited.into_iter().map(|(deletion, shards)| proto::AwaitedEnd {
        topic: deletion.topic.to_proto(),
        shards: shards.to_proto(),
    });
    awaited.collect()
}

pub(super) fn unpack_used_names(
    used: Vec<proto::UsedName>,
    awaited: Vec<proto::AwaitedEnd>,
    topics: &Topics,
) -> Decoded<UsedNames> {
    let mut names = UsedNames::default();
    for it in used {
        let (floor, holder) = (live(it.floor)?, live(it.last_topic)?);
        names
            .insert(&it.name, UsedName { floor, holder, deleted_at: live(it.deleted_at_version)? });
    }
    for it in awaited {
        let deletion = topics.get(live(it.topic)?).and_then(Topic::deletion).ok_or(Malformed)?;
        names.awaited.insert_cow(deletion, live(it.shards)?);
    }
    Ok(names)
}

pub(super) fn pack_move((partition, moving): (&PartitionId, &Move)) -> proto::Move {
    let Move { id, from, to, chunks, producers, left, opening } = moving;
    assert_eq!(producers.is_some(), left.is_some(), "a hand-over sets both");
    let handed_over =
        producers.clone().zip(*left).map(|(producers, (version, placement_epoch))| {
            let placement_epoch = Some(placement_epoch.to_proto());
            HandedOver { version: version.to_proto(), placement_epoch, producers }
        });
    proto::Move {
        partition: Some(partition.to_proto()),
        id: id.to_proto(),
        from_shard: from.to_proto(),
        to_shard: to.to_proto(),
        handed_over,
        chunks: chunks.to_vec(),
        opening: match opening {
            Opening::OnceArchived => None,
            Opening::Queued => Some(r#move::Opening::Queued(Unit {})),
            Opening::AtOnce => Some(r#move::Opening::AtOnce(Unit {})),
            Opening::InDoubt(since) => Some(r#move::Opening::InDoubtSinceVersion(since.0)),
            Opening::PastAHole(since) => Some(r#move::Opening::PastAHoleSinceVersion(since.0)),
        },
    }
}

pub(super) fn unpack_move(proto: proto::Move) -> Decoded<(PartitionId, Move)> {
    let (producers, left) = match proto.handed_over {
        Some(it) => (Some(it.producers), Some((live(it.version)?, required(it.placement_epoch)?))),
        None => (None, None),
    };
    let opening = match proto.opening {
        None => Opening::OnceArchived,
        Some(r#move::Opening::Queued(Unit {})) => Opening::Queued,
        Some(r#move::Opening::AtOnce(Unit {})) => Opening::AtOnce,
        Some(r#move::Opening::InDoubtSinceVersion(since)) => Opening::InDoubt(live(since)?),
        Some(r#move::Opening::PastAHoleSinceVersion(since)) => Opening::PastAHole(live(since)?),
    };
    let (id, from, to) = (live(proto.id)?, live(proto.from_shard)?, live(proto.to_shard)?);
    Ok((
        required(proto.partition)?,
        Move { id, from, to, chunks: proto.chunks.into(), producers, left, opening },
    ))
}
