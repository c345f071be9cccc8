//! Converts groups and their changes to and from their messages in `group.proto`.
//!
//! Invariant: nothing takes more bytes in a checkpoint than it weighs.

mod consumers;
mod deleted_offsets;
mod deletions;
pub(crate) mod offsets;
#[cfg(test)]
mod samples;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use weir_proto::group as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, decode, encode, live, required};
use weir_types::{ProducerEpoch, format_as_enum, format_as_inner};

use crate::group_metadata::{Agreement, Profile};
use crate::groups::stored_group::Group;
use crate::topic_id_fence::TopicIdFence;
use crate::*;

format_as_inner!(ChangeCount(u64), DeletionId(u64), GroupGeneration(i32));
format_as_enum!(LowerCommits, proto::LowerCommits, [Refused, RefusedAndCounted, Taken]);

impl Format for Groups {
    type Proto = proto::Groups;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            groups,
            weights: _,
            counts: _,
            changes,
            clock,
            split,
            backward_commits,
            keeps_deleted_topics,
            reserves_for_deleted_topics,
            notes_members_of_deleted_topics,
            kept_room,
            unanswered,
            deleted,
        } = self;
        let groups = groups.into_iter().map(|(name, group)| {
            let Group {
                owner,
                offsets,
                last_change,
                last_change_at,
                group_metadata,
                consumers,
                absences,
                delays,
                delays_in_assigning,
                past_lost_output,
                holds_trims_for,
                ignored_commits,
                weight: _,
            } = &**group;
            let by_place = |times: &Absences| {
                let places = (0..).zip(group.member_ids());
                let found = places.filter_map(|(at, id)| Some((at, times.get(id)?.to_proto())));
                found.take(times.len()).collect()
            };
            proto::Group {
                id: name.to_string(),
                owner: owner.to_string(),
                offsets: Some(offsets::to_proto(offsets.len(), offsets)),
                group_metadata: encode(group_metadata),
                last_change: last_change.to_proto(),
                last_change_micros: last_change_at.to_proto(),
                consumers: consumers.to_proto(),
                absences: by_place(absences),
                delays: by_place(delays),
                delays_in_assigning: by_place(delays_in_assigning),
                past_lost_output: (0..)
                    .zip(group.member_ids())
                    .filter_map(|(at, id)| past_lost_output.contains(id).then_some(at))
                    .take(past_lost_output.len())
                    .collect(),
                holds_trims_micros: holds_trims_for.to_proto(),
                ignored_commits: *ignored_commits,
            }
        });
        proto::Groups {
            groups: groups.collect(),
            change_count: changes.to_proto(),
            clock_micros: clock.to_proto(),
            split: Some(split.to_proto()),
            backward_commits: *backward_commits,
            keeps_deleted_topics: *keeps_deleted_topics,
            reserves_for_deleted_topics: *reserves_for_deleted_topics,
            notes_members_of_deleted_topics: *notes_members_of_deleted_topics,
            kept_room_bytes: kept_room.to_proto(),
            unanswered: unanswered.to_proto(),
            deleted_offsets: deleted.all().map(|it| it.to_proto()).collect(),
            last_deletion_id: deleted.last_id.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let mut groups = Self {
            changes: live(proto.change_count)?,
            clock: live(proto.clock_micros)?,
            split: required(proto.split)?,
            backward_commits: proto.backward_commits,
            keeps_deleted_topics: proto.keeps_deleted_topics,
            reserves_for_deleted_topics: proto.reserves_for_deleted_topics,
            notes_members_of_deleted_topics: proto.notes_members_of_deleted_topics,
            kept_room: live(proto.kept_room_bytes)?,
            unanswered: live(proto.unanswered)?,
            deleted: deleted_offsets::from_proto(proto.deleted_offsets, proto.last_deletion_id)?,
            ..Self::default()
        };
        require(proto.groups.is_sorted_by(|a, b| a.id < b.id))?;
        for stored in proto.groups {
            let offsets = offsets::from_proto(stored.offsets)?;
            require(offsets.is_sorted_by(|a, b| a.0 < b.0))?;
            let mut group = Group {
                owner: stored.owner.into(),
                offsets: offsets.into_iter().collect(),
                last_change: live(stored.last_change)?,
                last_change_at: live(stored.last_change_micros)?,
                group_metadata: decode(&stored.group_metadata)?,
                consumers: live(stored.consumers)?,
                absences: Absences::default(),
                delays: Absences::default(),
                delays_in_assigning: Absences::default(),
                past_lost_output: Default::default(),
                holds_trims_for: live(stored.holds_trims_micros)?,
                ignored_commits: stored.ignored_commits,
                weight: 0,
            };
            let times = [&stored.absences, &stored.delays, &stored.delays_in_assigning];
            [group.absences, group.delays, group.delays_in_assigning] = times.map(|times| {
                let places = (0..).zip(group.member_ids());
                places
                    .filter_map(|(at, id)| {
                        Some((id.into(), Duration::from_micros(*times.get(&at)?)))
                    })
                    .collect()
            });
            require(group.absences.len() == stored.absences.len())?;
            require(group.delays.len() == stored.delays.len())?;
            require(group.delays_in_assigning.len() == stored.delays_in_assigning.len())?;
            let places = (0..).zip(group.member_ids());
            let past = places.filter(|(at, _)| stored.past_lost_output.binary_search(at).is_ok());
            group.past_lost_output = past.map(|(_, id)| id.into()).collect();
            require(group.past_lost_output.len() == stored.past_lost_output.len())?;
            require(!group.is_empty())?;
            require(
                group.consumers.is_none() || *group.group_metadata == GroupMetadata::default(),
            )?;
            groups.insert(&stored.id, group);
        }
        Ok(groups)
    }
}

impl Format for GroupChange {
    type Proto = proto::GroupChange;

    fn to_proto(&self) -> Self::Proto {
        use proto::group_change::*;
        let pack =
            |all: &[_]| Some(offsets::to_proto(all.len(), all.iter().map(|(id, it)| (id, it))));
        let kind = match self {
            Self::Rewind { group, as_of, offsets } => Kind::Rewind(Rewind {
                group: group.clone(),
                as_of: as_of.to_proto(),
                offsets: pack(offsets),
            }),
            Self::Commit { group, charge, from_member, lower, offsets } => {
                Kind::Commit(proto::group_change::Commit {
                    group: group.clone(),
                    charge: Some(charge.to_proto()),
                    from_member: *from_member,
                    lower: lower.to_proto(),
                    offsets: pack(offsets),
                })
            }
            Self::CommitInTransaction { group, charge, instance, lower, offsets } => {
                Kind::CommitInTransaction(CommitInTransaction {
                    group: group.clone(),
                    charge: Some(charge.to_proto()),
                    producer_id: instance.producer.0,
                    producer_epoch: instance.epoch.into(),
                    lower: lower.to_proto(),
                    offsets: pack(offsets),
                })
            }
            Self::GroupMetadata { group, charge, group_metadata } => {
                Kind::SetMetadata(SetMetadata {
                    group: group.clone(),
                    charge: Some(charge.to_proto()),
                    group_metadata: Some(group_metadata.to_proto()),
                })
            }
            Self::Consumers { group, charge, change } => Kind::ChangeConsumers(ChangeConsumers {
                group: group.clone(),
                charge: Some(charge.to_proto()),
                change: Some(change.to_proto()),
            }),
            Self::Delete { group } => Kind::DeleteGroup(DeleteGroup { group: group.clone() }),
            Self::DeleteOffsets { group, partitions } => Kind::DeleteOffsets(DeleteOffsets {
                group: group.clone(),
                partitions: partitions.to_proto(),
            }),
            Self::DeleteOnce { group, partitions, deletion, most } => {
                Kind::DeleteOnce(DeleteOnce {
                    group: group.clone(),
                    whole_group: partitions.is_none(),
                    partitions: partitions.to_proto().unwrap_or_default(),
                    deletion: Some(deletion.to_proto()),
                    most_unanswered: most.to_proto(),
                    catalog_version: 0,
                })
            }
            Self::DeleteAndKeep { group, partitions, once, most, catalog_version } => {
                Kind::DeleteAndKeep(DeleteOnce {
                    group: group.clone(),
                    whole_group: partitions.is_none(),
                    partitions: partitions.to_proto().unwrap_or_default(),
                    deletion: once.to_proto(),
                    catalog_version: catalog_version.to_proto(),
                    most_unanswered: most.to_proto(),
                })
            }
            Self::SetAside { group, topic } => {
                Kind::SetAside(SetAside { group: group.clone(), topic: topic.to_proto() })
            }
            Self::Undelete { group, id } => {
                Kind::Undelete(Undelete { group: group.clone(), id: id.to_proto() })
            }
            Self::Purge(ids) => Kind::Purge(Purge { ids: ids.to_proto() }),
            Self::DateDeletions { through, at } => Kind::DateDeletions(DateDeletions {
                through_id: through.to_proto(),
                at_ms: at.to_proto(),
            }),
            Self::DeletionsAnswered(deletions) => {
                Kind::DeletionsAnswered(proto::Deletions { deletions: deletions.to_proto() })
            }
            Self::Expire { group, as_of, partitions } => Kind::Expire(Expire {
                group: group.clone(),
                as_of: as_of.to_proto(),
                whole_group: partitions.is_none(),
                partitions: partitions.to_proto().unwrap_or_default(),
            }),
            Self::Tick(elapsed) => Kind::TickMicros(elapsed.to_proto()),
            Self::Split { shard, shards } => Kind::BeginSplit(BeginSplit {
                shard: shard.to_proto(),
                shard_count: shards.to_proto(),
            }),
            Self::AdoptSplit(split) => Kind::AdoptSplit(split.to_proto()),
            Self::KeepDeletedTopics => Kind::KeepDeletedTopics(KeepDeletedTopics {}),
            Self::KeepRoom(bytes) => Kind::KeepRoomBytes(bytes.to_proto()),
            Self::Absences { group, absences } => {
                let left = absences.into_iter().map(|(id, left)| (id.to_string(), left.to_proto()));
                Kind::SetAbsences(SetAbsences { group: group.clone(), left_micros: left.collect() })
            }
            Self::Delays { group, delays, in_assigning } => {
                let [micros, assigning_micros] = [delays, in_assigning].map(|delays| {
                    delays.into_iter().map(|(id, it)| (id.to_string(), it.to_proto())).collect()
                });
                let group = group.clone();
                Kind::SetDelays(proto::group_change::SetDelays { group, micros, assigning_micros })
            }
        };
        proto::GroupChange { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        use proto::group_change::Kind;
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::Rewind(it) => Self::Rewind {
                group: it.group,
                as_of: live(it.as_of)?,
                offsets: offsets::from_proto(it.offsets)?,
            },
            Kind::Commit(it) => Self::Commit {
                group: it.group,
                charge: required(it.charge)?,
                from_member: it.from_member,
                lower: live(it.lower)?,
                offsets: offsets::from_proto(it.offsets)?,
            },
            Kind::CommitInTransaction(it) => Self::CommitInTransaction {
                group: it.group,
                charge: required(it.charge)?,
                instance: ProducerEpoch {
                    producer: live(it.producer_id)?,
                    epoch: live(it.producer_epoch)?,
                },
                lower: live(it.lower)?,
                offsets: offsets::from_proto(it.offsets)?,
            },
            Kind::SetMetadata(it) => Self::GroupMetadata {
                group: it.group,
                charge: required(it.charge)?,
                group_metadata: required(it.group_metadata)?,
            },
            Kind::ChangeConsumers(it) => Self::Consumers {
                group: it.group,
                charge: required(it.charge)?,
                change: required(it.change)?,
            },
            Kind::DeleteGroup(it) => Self::Delete { group: it.group },
            Kind::DeleteOffsets(it) => {
                Self::DeleteOffsets { group: it.group, partitions: live(it.partitions)? }
            }
            Kind::DeleteOnce(it) => Self::DeleteOnce {
                group: it.group,
                partitions: live((!it.whole_group).then_some(it.partitions))?,
                deletion: required(it.deletion)?,
                most: live(it.most_unanswered)?,
            },
            Kind::DeleteAndKeep(it) => Self::DeleteAndKeep {
                group: it.group,
                partitions: live((!it.whole_group).then_some(it.partitions))?,
                once: live(it.deletion)?,
                catalog_version: live(it.catalog_version)?,
                most: live(it.most_unanswered)?,
            },
            Kind::SetAside(it) => Self::SetAside { group: it.group, topic: live(it.topic)? },
            Kind::Undelete(it) => Self::Undelete { group: it.group, id: live(it.id)? },
            Kind::Purge(it) => Self::Purge(live(it.ids)?),
            Kind::DateDeletions(it) => {
                Self::DateDeletions { through: live(it.through_id)?, at: live(it.at_ms)? }
            }
            Kind::DeletionsAnswered(it) => Self::DeletionsAnswered(live(it.deletions)?),
            Kind::Expire(it) => Self::Expire {
                group: it.group,
                as_of: live(it.as_of)?,
                partitions: live((!it.whole_group).then_some(it.partitions))?,
            },
            Kind::TickMicros(elapsed) => Self::Tick(live(elapsed)?),
            Kind::BeginSplit(it) => {
                Self::Split { shard: live(it.shard)?, shards: live(it.shard_count)? }
            }
            Kind::AdoptSplit(split) => Self::AdoptSplit(live(split)?),
            Kind::KeepDeletedTopics(_) => Self::KeepDeletedTopics,
            Kind::KeepRoomBytes(bytes) => Self::KeepRoom(live(bytes)?),
            Kind::SetAbsences(it) => {
                let absence = |(id, left): (String, _)| (id.into(), Duration::from_micros(left));
                let absences = it.left_micros.into_iter().map(absence).collect();
                Self::Absences { group: it.group, absences }
            }
            Kind::SetDelays(it) => {
                let delay = |(id, micros): (String, _)| (id.into(), Duration::from_micros(micros));
                let [delays, in_assigning] =
                    [it.micros, it.assigning_micros].map(|it| it.into_iter().map(delay).collect());
                Self::Delays { group: it.group, delays, in_assigning }
            }
        })
    }
}

impl Format for Charge {
    type Proto = proto::Charge;

    fn to_proto(&self) -> Self::Proto {
        let Self { user, limit } = self;
        proto::Charge { user: user.clone(), limit_bytes: limit.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { user: proto.user, limit: live(proto.limit_bytes)? })
    }
}

impl Format for GroupMetadata {
    type Proto = proto::GroupMetadata;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            agreement,
            members,
            fences,
            next_topic,
            lacks_topic_since,
            interrupted_since,
            tried_finding,
        } = self;
        let Agreement { generation, protocol_type, protocol, leader } = agreement;
        assert_eq!(members.len(), fences.len(), "the metadata has one fence for each member");
        let members = members.iter().zip(fences);
        proto::GroupMetadata {
            generation: generation.to_proto(),
            protocol_type: protocol_type.clone(),
            protocol_name: protocol.clone(),
            leader: leader.clone(),
            members: members.map(|((id, it), fence)| member(id, it, *fence)).collect(),
            next_topic: next_topic.to_proto(),
            interrupted_since: interrupted_since.to_proto(),
            lacks_topic_since: lacks_topic_since.to_proto(),
            tried_finding: *tried_finding,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        require(proto.members.is_sorted_by(|a, b| a.id < b.id))?;
        let mut instances = BTreeSet::new();
        require(
            proto.members.iter().flat_map(|it| &it.instance_id).all(|it| instances.insert(it)),
        )?;

        let agreement = Agreement {
            generation: live(proto.generation)?,
            protocol_type: proto.protocol_type,
            protocol: proto.protocol_name,
            leader: proto.leader,
        };
        let mut group_metadata = Self {
            agreement,
            next_topic: live(proto.next_topic)?,
            interrupted_since: live(proto.interrupted_since)?,
            lacks_topic_since: live(proto.lacks_topic_since)?,
            tried_finding: proto.tried_finding,
            ..Self::default()
        };
        for member in proto.members {
            let profile = Profile {
                instance: member.instance_id,
                client_id: member.client_id,
                client_host: member.client_host,
                session_timeout: live(member.session_timeout_micros)?,
                rebalance_timeout: live(member.rebalance_timeout_micros)?,
                protocols: live(member.protocols)?,
                assignment: member.assignment,
            };
            group_metadata.members.insert(member.id, Arc::new(profile));
            group_metadata.fences.push(TopicIdFence(live(member.topic_id_fence)?));
        }
        Ok(group_metadata)
    }
}

fn member(id: &str, profile: &Profile, TopicIdFence(fence): TopicIdFence) -> proto::Member {
    let Profile {
        instance,
        client_id,
        client_host,
        session_timeout,
        rebalance_timeout,
        protocols,
        assignment,
    } = profile;
    proto::Member {
        id: id.into(),
        instance_id: instance.clone(),
        client_id: client_id.clone(),
        client_host: client_host.clone(),
        session_timeout_micros: session_timeout.to_proto(),
        rebalance_timeout_micros: rebalance_timeout.to_proto(),
        protocols: protocols.to_proto(),
        assignment: assignment.clone(),
        topic_id_fence: fence.to_proto(),
    }
}

impl Format for Protocol {
    type Proto = proto::Protocol;

    fn to_proto(&self) -> Self::Proto {
        let Self { name, metadata } = self.clone();
        proto::Protocol { name, metadata }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { name: proto.name, metadata: proto.metadata })
    }
}

impl Format for Split {
    type Proto = proto::Split;

    fn to_proto(&self) -> Self::Proto {
        let Self { shard, shards, kept } = self;
        proto::Split {
            shard: shard.to_proto(),
            shard_count: shards.to_proto(),
            kept_hashes: kept.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            shard: live(proto.shard)?,
            shards: live(proto.shard_count)?,
            kept: live(proto.kept_hashes)?,
        })
    }
}

fn require(holds: bool) -> Decoded<()> {
    if holds { Ok(()) } else { Err(Malformed) }
}
