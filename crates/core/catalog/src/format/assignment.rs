//! What a shard is told.

use weir_index::{pack_partitions, rows_in, unpack_partitions};
use weir_proto::catalog as proto;
use weir_proto::catalog::shard_assignment;
use weir_proto::catalog::shard_assignment::move_role::Role;
use weir_proto::catalog::unarchived_arrivals::Arrival;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{PartitionId, TopicId};

use super::topics::{
    pack_lifecycle, pack_placement_epochs, unpack_lifecycle, unpack_placement_epochs,
};
use super::{require, rows};
use crate::{
    Amendment, EpochShift, MoveRole, PartitionAssignment, ShardAssignment, TopicOutline,
    UnarchivedArrival, UnarchivedArrivals, UnarchivedTopics,
};

impl Format for ShardAssignment {
    type Proto = proto::ShardAssignment;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            version,
            incarnation,
            sealed,
            recorded,
            writable,
            topics,
            deleted_topics,
            last_undeletion,
            partitions,
            move_roles,
            unarchived,
            unarchived_arrivals,
            may_shift_epochs,
            keeps_log_digest,
            has_producer_table,
            is_too_old,
            is_at_version_7,
            is_at_version_8,
            amends,
        } = self;
        let (log_start_offset, floor_offset) = (partitions.iter())
            .map(|PartitionAssignment { id: _, start, floor, placement_epoch: _ }| {
                (start.0, floor.0)
            })
            .unzip();
        proto::ShardAssignment {
            version: version.to_proto(),
            incarnation: incarnation.to_proto(),
            sealed_index: sealed.to_proto(),
            recorded_index: recorded.to_proto(),
            is_writable: *writable,
            topics: topics.to_proto(),
            deleted_topics: deleted_topics.to_proto(),
            last_undeletion_version: last_undeletion.to_proto(),
            partitions: Some(pack_partitions(partitions.iter().map(|it| it.id))),
            log_start_offset,
            floor_offset,
            placement_epochs: pack_placement_epochs(
                partitions.iter().map(|it| &it.placement_epoch),
            ),
            moves: move_roles.iter().map(pack_move_role).collect(),
            unarchived_topics: pack_unarchived_topics(unarchived),
            unarchived_arrivals: unarchived_arrivals.pack(),
            may_shift_epochs: *may_shift_epochs,
            keeps_log_digest: *keeps_log_digest,
            has_producer_table: *has_producer_table,
            is_at_version_6: !is_too_old,
            is_at_version_7: *is_at_version_7,
            is_at_version_8: *is_at_version_8,
            amends: amends.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let ids = unpack_partitions(proto.partitions)?;
        let (starts, floors) = (proto.log_start_offset, proto.floor_offset);
        let placement_epochs = unpack_placement_epochs(proto.placement_epochs, ids.len())?;
        require(ids.is_sorted_by(|a, b| a < b) && proto.topics.is_sorted_by(|a, b| a < b))?;
        require(proto.deleted_topics.is_sorted_by(|a, b| a < b))?;
        let partitions = rows_in(&[ids.len(), starts.len(), floors.len()])?.map(|at| {
            let (start, floor) = (live(starts[at])?, live(floors[at])?);
            Ok(PartitionAssignment {
                id: ids[at],
                start,
                floor,
                placement_epoch: placement_epochs[at],
            })
        });
        Ok(Self {
            version: live(proto.version)?,
            incarnation: live(proto.incarnation)?,
            sealed: live(proto.sealed_index)?,
            recorded: live(proto.recorded_index)?,
            writable: proto.is_writable,
            topics: live(proto.topics)?,
            deleted_topics: live(proto.deleted_topics)?,
            last_undeletion: live(proto.last_undeletion_version)?,
            partitions: partitions.collect::<Decoded<_>>()?,
            move_roles: proto.moves.into_iter().map(unpack_move_role).collect::<Decoded<_>>()?,
            unarchived: unpack_unarchived_topics(proto.unarchived_topics)?,
            unarchived_arrivals: live(proto.unarchived_arrivals.unwrap_or_default())?,
            may_shift_epochs: proto.may_shift_epochs,
            keeps_log_digest: proto.keeps_log_digest,
            has_producer_table: proto.has_producer_table,
            is_too_old: !proto.is_at_version_6,
            is_at_version_7: proto.is_at_version_7,
            is_at_version_8: proto.is_at_version_8,
            amends: live(proto.amends)?,
        })
    }
}

impl UnarchivedArrivals {
    /// With none, it takes no bytes.
    pub fn pack(&self) -> Option<proto::UnarchivedArrivals> {
        (!self.partitions.is_empty()).then(|| self.to_proto())
    }
}

impl Format for UnarchivedArrivals {
    type Proto = proto::UnarchivedArrivals;

    fn to_proto(&self) -> Self::Proto {
        let Self { partitions, seals } = self;
        let arrivals = partitions.iter().map(|(id, UnarchivedArrival { producers, records })| {
            let (partition, producers) = (Some(id.to_proto()), producers.clone());
            Arrival { partition, producers, record_count: *records }
        });
        Self::Proto { arrivals: arrivals.collect(), seals: seals.clone() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let unpack = |Arrival { partition, producers, record_count: records }| {
            Ok((required(partition)?, UnarchivedArrival { producers, records }))
        };
        let partitions = proto.arrivals.into_iter().map(unpack).collect::<Decoded<_>>()?;
        Ok(Self { partitions, seals: proto.seals })
    }
}

impl Format for Amendment {
    type Proto = shard_assignment::Amendment;

    fn to_proto(&self) -> Self::Proto {
        let Self { of, purged_topics, lost_partitions, archived_topics } = self;
        shard_assignment::Amendment {
            of_version: of.to_proto(),
            deleted_topics: purged_topics.to_proto(),
            lost_partitions: lost_partitions.to_proto(),
            archived_topics: archived_topics.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let amendment = Self {
            of: live(proto.of_version)?,
            purged_topics: live(proto.deleted_topics)?,
            lost_partitions: live(proto.lost_partitions)?,
            archived_topics: live(proto.archived_topics)?,
        };
        require(amendment.purged_topics.is_sorted() && amendment.lost_partitions.is_sorted())?;
        Ok(amendment)
    }
}

fn pack_move_role((partition, role): (&PartitionId, &MoveRole)) -> shard_assignment::MoveRole {
    let role = match role {
        MoveRole::Leaving(id) => Role::Leaving(id.to_proto()),
        MoveRole::Arriving(producers) => Role::Arriving(producers.clone()),
    };
    shard_assignment::MoveRole { partition: Some(partition.to_proto()), role: Some(role) }
}

fn unpack_move_role(proto: shard_assignment::MoveRole) -> Decoded<(PartitionId, MoveRole)> {
    let role = match proto.role.ok_or(Malformed)? {
        Role::Leaving(id) => MoveRole::Leaving(live(id)?),
        Role::Arriving(producers) => MoveRole::Arriving(producers),
    };
    Ok((required(proto.partition)?, role))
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
    proto::UnarchivedTopic { id: id.to_proto(), outline: outline.to_proto(), as_of_version: None }
}

pub(super) fn unpack_unarchived_topic(
    proto: proto::UnarchivedTopic,
) -> Decoded<(TopicId, Option<TopicOutline>)> {
    Ok((live(proto.id)?, live(proto.outline)?))
}

impl Format for TopicOutline {
    type Proto = proto::TopicOutline;

    fn to_proto(&self) -> Self::Proto {
        let Self { name, lifecycle, renamed_at, settings, name_floor, partitions, shifts } = self;
        let (shard, first_offset) =
            partitions.iter().map(|(shard, first)| (shard.to_proto(), first.to_proto())).unzip();
        let settings = Some(settings.to_proto());
        let lifecycle = pack_lifecycle(lifecycle);
        proto::TopicOutline {
            name: name.clone(),
            settings,
            lifecycle,
            renamed_at: renamed_at.to_proto(),
            shard,
            name_floor: name_floor.to_proto(),
            first_offset,
            leader_epoch_shift: shifts.iter().map(|it| it.0).collect(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let partitions = rows(live(proto.shard)?, live(proto.first_offset)?)?;
        let lifecycle = unpack_lifecycle(proto.lifecycle)?;
        Ok(Self {
            name: proto.name,
            lifecycle,
            renamed_at: live(proto.renamed_at)?,
            settings: required(proto.settings)?,
            name_floor: live(proto.name_floor)?,
            shifts: proto.leader_epoch_shift.into_iter().map(EpochShift).collect(),
            partitions,
        })
    }
}
