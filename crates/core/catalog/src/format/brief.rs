//! What a shard is told.

use weir_index::{pack_partitions, rows_in, unpack_partitions};
use weir_proto::catalog as proto;
use weir_proto::catalog::brief::MoveRole;
use weir_proto::catalog::brief::move_role::Role;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{PartitionId, TopicId};

use super::topics::{pack_tenures, unpack_tenures};
use super::{require, rows};
use crate::{Brief, PartitionBrief, Passage, TopicOutline, UnarchivedTopics};

impl Format for Brief {
    type Proto = proto::Brief;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            version,
            incarnation,
            sealed,
            writable,
            topics,
            partitions,
            passages,
            unarchived,
        } = self;
        let (log_start_offset, floor_offset) = (partitions.iter())
            .map(|PartitionBrief { id: _, start, floor, tenure: _ }| (start.0, floor.0))
            .unzip();
        proto::Brief {
            version: version.to_proto(),
            incarnation: incarnation.to_proto(),
            sealed_index: sealed.to_proto(),
            is_writable: *writable,
            topics: topics.to_proto(),
            partitions: Some(pack_partitions(partitions.iter().map(|it| it.id))),
            log_start_offset,
            floor_offset,
            placement_epochs: pack_tenures(partitions.iter().map(|it| &it.tenure)),
            moves: passages.iter().map(pack_passage).collect(),
            unarchived_topics: pack_unarchived_topics(unarchived),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let ids = unpack_partitions(proto.partitions)?;
        let (starts, floors) = (proto.log_start_offset, proto.floor_offset);
        let tenures = unpack_tenures(proto.placement_epochs, ids.len())?;
        require(ids.is_sorted_by(|a, b| a < b) && proto.topics.is_sorted_by(|a, b| a < b))?;
        let partitions = rows_in(&[ids.len(), starts.len(), floors.len()])?.map(|at| {
            let (start, floor) = (live(starts[at])?, live(floors[at])?);
            Ok(PartitionBrief { id: ids[at], start, floor, tenure: tenures[at] })
        });
        Ok(Self {
            version: live(proto.version)?,
            incarnation: live(proto.incarnation)?,
            sealed: live(proto.sealed_index)?,
            writable: proto.is_writable,
            topics: live(proto.topics)?,
            partitions: partitions.collect::<Decoded<_>>()?,
            passages: proto.moves.into_iter().map(unpack_passage).collect::<Decoded<_>>()?,
            unarchived: unpack_unarchived_topics(proto.unarchived_topics)?,
        })
    }
}

fn pack_passage((partition, passage): (&PartitionId, &Passage)) -> MoveRole {
    let role = match passage {
        Passage::Leaving(id) => Role::Leaving(id.to_proto()),
        Passage::Arriving(producers) => Role::Arriving(producers.clone()),
    };
    MoveRole { partition: Some(partition.to_proto()), role: Some(role) }
}

fn unpack_passage(proto: MoveRole) -> Decoded<(PartitionId, Passage)> {
    let passage = match proto.role.ok_or(Malformed)? {
        Role::Leaving(id) => Passage::Leaving(live(id)?),
        Role::Arriving(producers) => Passage::Arriving(producers),
    };
    Ok((required(proto.partition)?, passage))
}

pub fn pack_unarchived_topics(topics: &UnarchivedTopics) -> Vec<proto::UnarchivedTopic> {
    topics.iter().map(pack_unarchived_topic).collect()
}

pub fn unpack_unarchived_topics(proto: Vec<proto::UnarchivedTopic>) -> Decoded<UnarchivedTopics> {
    proto.into_iter().map(unpack_unarchived_topic).collect()
}

pub(super) fn pack_unarchived_topic(
    (id, outline): (&TopicId, &Option<TopicOutline>),
) -> proto::UnarchivedTopic {
    proto::UnarchivedTopic { id: id.to_proto(), outline: outline.to_proto() }
}

pub(super) fn unpack_unarchived_topic(
    proto: proto::UnarchivedTopic,
) -> Decoded<(TopicId, Option<TopicOutline>)> {
    Ok((live(proto.id)?, live(proto.outline)?))
}

impl Format for TopicOutline {
    type Proto = proto::TopicOutline;

    fn to_proto(&self) -> Self::Proto {
        let Self { name, settings, partitions } = self;
        let (shard, first_offset) =
            partitions.iter().map(|(shard, first)| (shard.to_proto(), first.to_proto())).unzip();
        let settings = Some(settings.to_proto());
        proto::TopicOutline { name: name.clone(), settings, shard, first_offset }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let partitions = rows(live(proto.shard)?, live(proto.first_offset)?)?;
        Ok(Self { name: proto.name, settings: required(proto.settings)?, partitions })
    }
}
