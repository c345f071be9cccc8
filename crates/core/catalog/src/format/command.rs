//! The commands, which the catalog's log holds for a while and the archive for good.

use std::time::Duration;

use weir_index::{pack_partitions, unpack_partitions};
use weir_proto::catalog as proto;
use weir_proto::catalog::command::delete_topic::Topic;
use weir_proto::catalog::command::*;
use weir_types::PartitionId;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};

use super::assignment::{pack_unarchived_topic, unpack_unarchived_topic};
use super::client_quotas::{pack_quotas, unpack_quotas};
use super::{require, rows};
use crate::{Arrival, Command, FinalSeals, HandOver, Retention};

impl Format for Command {
    type Proto = proto::Command;

    fn to_proto(&self) -> Self::Proto {
        let kind = match self {
            Self::Seal(seal) => Kind::Seal(seal.to_proto()),
            Self::Fold(fold) => Kind::Fold(fold.to_proto()),
            Self::Compact(it) => Kind::Compact(proto::Compaction {
                generation: it.generation.to_proto(),
                settings: Some(it.settings.to_proto()),
                prefixes: it.prefixes.to_proto(),
            }),
            Self::Erase(step) => Kind::Erase(step.to_proto()),
            Self::Swept(swept) => Kind::Swept(swept.to_proto()),
            Self::Archived { segment, through } => Kind::Archived(Archived {
                segment: segment.to_proto(),
                through_version: through.to_proto(),
            }),
            Self::RaiseStart(starts) => Kind::RaiseStart(RaiseStart {
                partitions: Some(pack_partitions(starts.iter().map(|&(partition, _)| partition))),
                log_start_offset: starts.iter().map(|(_, start)| start.to_proto()).collect(),
            }),
            Self::Expire(starts) => Kind::Expire(Expire {
                starts: Vec::from_iter(starts.iter().map(|(id, start, retention)| ExpiredStart {
                    topic: id.topic.to_proto(),
                    partition: id.index,
                    log_start_offset: start.to_proto(),
                    retention_ms: retention.age.map(|age| age.as_millis() as u64),
                    retention_bytes: retention.bytes,
                })),
            }),
            Self::ReserveProducerIds => Kind::ReserveProducerIds(ReserveProducerIds {}),
            Self::SearchedForOrphans { position } => {
                Kind::SearchedForOrphans(SearchedForOrphans { last_key: position.clone() })
            }

            Self::CreateTopic { name, partitions, settings, validate_only } => {
                let settings = settings.iter().cloned();
                let settings = settings.map(|(name, value)| Setting { name, value: Some(value) });
                Kind::CreateTopic(CreateTopic {
                    name: name.clone(),
                    partition_count: *partitions,
                    settings: settings.collect(),
                    validate_only: *validate_only,
                })
            }
            Self::GrowTopic { name, partitions, validate_only } => Kind::GrowTopic(GrowTopic {
                name: name.clone(),
                partition_count: *partitions,
                validate_only: *validate_only,
            }),
            Self::AlterTopic { name, changes, replace, validate_only } => {
                let changes = changes.iter().cloned().map(|(name, value)| Setting { name, value });
                Kind::AlterTopic(AlterTopic {
                    name: name.clone(),
                    changes: changes.collect(),
                    replace: *replace,
                    validate_only: *validate_only,
                })
            }
            Self::DeleteTopic { name } => {
                Kind::DeleteTopic(DeleteTopic { topic: Some(Topic::Name(name.clone())) })
            }
            Self::DeleteTopicById(id) => {
                Kind::DeleteTopic(DeleteTopic { topic: Some(Topic::Id(id.to_proto())) })
            }
            Self::DeleteTopicOnce { name, deletion } => {
                let deletion = Some(deletion.to_proto());
                Kind::DeleteTopicOnce(DeleteTopicOnce { name: name.clone(), deletion })
            }
            Self::DeletionsAnswered(deletions) => {
                Kind::DeletionsAnswered(weir_proto::group::Deletions {
                    deletions: deletions.to_proto(),
                })
            }
            Self::GrowsIn(boot) => Kind::GrowsIn(boot.to_proto()),
            Self::UndeleteTopic { deletion, name } => Kind::UndeleteTopic(UndeleteTopic {
                deletion: Some(deletion.to_proto()),
                name: name.clone(),
            }),
            Self::PurgeTopic(deletion) => Kind::PurgeTopic(deletion.to_proto()),
            Self::NoteClockStepBack(step) => Kind::NoteClockStepBackMicros(step.to_proto()),
            Self::DateDeletions { through, at } => Kind::DateDeletions(DateDeletions {
                through_version: through.to_proto(),
                at_ms: at.to_proto(),
            }),
            Self::FreeNames { through } => {
                Kind::FreeNames(FreeNames { through_version: through.to_proto() })
            }
            Self::AlterGroup { name, allows_rewind, user } => {
                Kind::AlterGroup(proto::GroupSetting {
                    name: name.clone(),
                    allows_rewind: *allows_rewind,
                    user: user.clone(),
                })
            }
            Self::NoteEnds { shard, ends } => Kind::NoteEnds(NoteEnds {
                shard: shard.to_proto(),
                deletion: ends.iter().map(|(it, _)| it.to_proto()).collect(),
                end_offset: ends.iter().map(|(_, it)| it.to_proto()).collect(),
            }),
            Self::AlterQuotas { entity, changes } => {
                Kind::AlterQuotas(pack_quotas(entity, changes))
            }
            Self::Access(change) => Kind::Access(change.to_proto()),

            Self::Register { broker, info } => {
                Kind::Register(Register { broker: broker.to_proto(), info: Some(info.to_proto()) })
            }
            Self::Drain(broker) => Kind::Drain(Broker { broker: broker.to_proto() }),
            Self::Undrain(broker) => Kind::Undrain(Broker { broker: broker.to_proto() }),
            Self::Retire(broker) => Kind::Retire(Broker { broker: broker.to_proto() }),
            Self::ChooseVoters(voters) => {
                Kind::ChooseVoters(ChooseVoters { voters: voters.to_proto() })
            }
            Self::Upgrade { to } => Kind::Upgrade(Upgrade { cluster_version: to.to_proto() }),

            Self::ClaimSeed { shard, incarnation, broker, seeded_by } => {
                Kind::ClaimSeed(ClaimSeed {
                    seeded_by: seeded_by.to_proto(),
                    shard: shard.to_proto(),
                    incarnation: incarnation.to_proto(),
                    broker: broker.to_proto(),
                })
            }
            Self::Place { shard, replicas } => {
                Kind::Place(Place { shard: shard.to_proto(), replicas: replicas.to_proto() })
            }
            Self::AddShards { total, among } => Kind::AddShards(AddShards {
                shard_count: total.to_proto(),
                among_brokers: among.to_proto(),
            }),
            Self::SplitGroups { incarnation, split } => Kind::SplitGroups(SplitGroups {
                incarnation: incarnation.to_proto(),
                split: Some(split.to_proto()),
            }),

            Self::Move { partitions, to } => Kind::BeginMoves(BeginMoves {
                partitions: Some(pack_partitions(partitions.iter().copied())),
                to_shard: to.to_proto(),
            }),
            Self::CancelMove { partition, id } => Kind::CancelMove(MoveName {
                partition: Some(partition.to_proto()),
                id: id.to_proto(),
            }),
            Self::CarryProducers { partition, id, after, chunks } => {
                Kind::CarryProducers(proto::CarryProducers {
                    partition: Some(partition.to_proto()),
                    move_id: id.to_proto(),
                    after_chunks: *after,
                    chunks: chunks.clone(),
                })
            }
            Self::HandOver(hand_over) => Kind::HandOver(hand_over.to_proto()),
            Self::SettleMove { partition, id, arrival } => Kind::SettleMove(SettleMove {
                partition: Some(partition.to_proto()),
                id: id.to_proto(),
                placement_epoch: arrival.as_ref().map(|it| it.placement_epoch.to_proto()),
                producers: arrival.as_ref().map(|it| it.producers.clone()).unwrap_or_default(),
            }),
            Self::Arrived { partition, id } => {
                Kind::Arrived(MoveName { partition: Some(partition.to_proto()), id: id.to_proto() })
            }

            Self::Resume => Kind::Resume(Resume {}),
            Self::ResumeTransactions { held_since } => {
                Kind::ResumeTransactionsHeldSinceVersion(held_since.to_proto())
            }
            Self::ListTransactionalInputs { shard, topics, completes } => {
                Kind::ListTransactionalInputs(ListTransactionalInputs {
                    shard: shard.to_proto(),
                    topics: topics.to_proto(),
                    completes_version: completes.to_proto(),
                })
            }
            Self::ChangeFirstCommits { shard, listed, forgotten } => {
                Kind::ChangeFirstCommits(ChangeFirstCommits {
                    shard: shard.to_proto(),
                    listed: listed.to_proto(),
                    forgotten: forgotten.to_proto(),
                })
            }
            Self::Revive { shard, incarnation, among, salvage } => {
                let FinalSeals { committed, uncertain, closed_at } = &**salvage;
                Kind::ReviveShard(ReviveShard {
                    shard: shard.to_proto(),
                    incarnation: incarnation.to_proto(),
                    among_brokers: among.to_proto(),
                    committed: committed.to_proto(),
                    uncertain: uncertain.to_proto(),
                    closed_version: closed_at.to_proto(),
                })
            }
            Self::CloseShard { shard, incarnation, by } => Kind::CloseShard(CloseShard {
                shard: shard.to_proto(),
                incarnation: incarnation.to_proto(),
                broker: by.to_proto(),
            }),
            Self::ReopenShard { shard, closed_at } => Kind::ReopenShard(ReopenShard {
                shard: shard.to_proto(),
                closed_version: closed_at.to_proto(),
            }),
            Self::RecoverTopic { id, outline, as_of } => {
                let topic = pack_unarchived_topic((id, outline));
                Kind::RecoverTopic(proto::UnarchivedTopic {
                    as_of_version: as_of.to_proto(),
                    ..topic
                })
            }
            Self::Fence { by } => Kind::Fence(Fence { by_generation: by.to_proto() }),
            Self::Supersede { incarnation } => {
                Kind::Supersede(Supersede { incarnation: incarnation.to_proto() })
            }

            Self::Requested { seen, command, by, avoid, reuses_offsets, linked } => {
                Kind::Requested(Box::new(Requested {
                    seen_version: seen.to_proto(),
                    command: Some(Box::new(Self::to_proto(command))),
                    requester: by.as_deref().map(Format::to_proto),
                    avoided_shards: avoid.to_proto(),
                    reuses_offsets: *reuses_offsets,
                    linked_topics: linked.to_proto(),
                }))
            }
        };
        proto::Command { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::Seal(it) => Self::Seal(live(it)?),
            Kind::Fold(it) => Self::Fold(live(it)?),
            Kind::Compact(it) => Self::Compact(Box::new(crate::Compaction {
                generation: live(it.generation)?,
                settings: required(it.settings)?,
                prefixes: live(it.prefixes)?,
            })),
            Kind::Erase(it) => Self::Erase(live(it)?),
            Kind::Swept(it) => Self::Swept(live(it)?),
            Kind::Archived(it) => {
                Self::Archived { segment: live(it.segment)?, through: live(it.through_version)? }
            }
            Kind::RaiseStart(it) => {
                let partitions = unpack_partitions(it.partitions)?;
                Self::RaiseStart(rows(partitions, live(it.log_start_offset)?)?)
            }
            Kind::Expire(it) => {
                let starts = it.starts.into_iter().map(|it| {
                    let age = it.retention_ms.map(Duration::from_millis);
                    let id = PartitionId::new(live(it.topic)?, it.partition);
                    Ok((
                        id,
                        live(it.log_start_offset)?,
                        Retention { age, bytes: it.retention_bytes },
                    ))
                });
                Self::Expire(starts.collect::<Decoded<_>>()?)
            }
            Kind::ReserveProducerIds(ReserveProducerIds {}) => Self::ReserveProducerIds,
            Kind::SearchedForOrphans(it) => Self::SearchedForOrphans { position: it.last_key },

            Kind::CreateTopic(it) => {
                let settings = it.settings.into_iter().map(|it| Some((it.name, it.value?)));
                Self::CreateTopic {
                    name: it.name,
                    partitions: it.partition_count,
                    settings: settings.collect::<Option<_>>().ok_or(Malformed)?,
                    validate_only: it.validate_only,
                }
            }
            Kind::GrowTopic(GrowTopic { name, partition_count, validate_only }) => {
                Self::GrowTopic { name, partitions: partition_count, validate_only }
            }
            Kind::AlterTopic(AlterTopic { name, changes, replace, validate_only }) => {
                let changes = changes.into_iter().map(|it| (it.name, it.value)).collect();
                Self::AlterTopic { name, changes, replace, validate_only }
            }
            Kind::DeleteTopic(it) => match it.topic.ok_or(Malformed)? {
                Topic::Name(name) => Self::DeleteTopic { name },
                Topic::Id(id) => Self::DeleteTopicById(live(id)?),
            },
            Kind::DeleteTopicOnce(it) => {
                Self::DeleteTopicOnce { name: it.name, deletion: required(it.deletion)? }
            }
            Kind::DeletionsAnswered(it) => Self::DeletionsAnswered(live(it.deletions)?),
            Kind::GrowsIn(boot) => Self::GrowsIn(live(boot)?),
            Kind::UndeleteTopic(it) => {
                Self::UndeleteTopic { deletion: required(it.deletion)?, name: it.name }
            }
            Kind::PurgeTopic(it) => Self::PurgeTopic(live(it)?),
            Kind::NoteClockStepBackMicros(it) => Self::NoteClockStepBack(live(it)?),
            Kind::DateDeletions(it) => {
                Self::DateDeletions { through: live(it.through_version)?, at: live(it.at_ms)? }
            }
            Kind::FreeNames(it) => Self::FreeNames { through: live(it.through_version)? },
            Kind::AlterGroup(proto::GroupSetting { name, allows_rewind, user }) => {
                Self::AlterGroup { name, allows_rewind, user }
            }
            Kind::NoteEnds(it) => {
                let ends = rows(live(it.deletion)?, live(it.end_offset)?)?;
                Self::NoteEnds { shard: live(it.shard)?, ends }
            }
            Kind::AlterQuotas(it) => {
                let (entity, changes) = unpack_quotas(it)?;
                Self::AlterQuotas { entity, changes }
            }
            Kind::Access(it) => Self::Access(live(it)?),

            Kind::Register(it) => {
                Self::Register { broker: live(it.broker)?, info: required(it.info)? }
            }
            Kind::Drain(it) => Self::Drain(live(it.broker)?),
            Kind::Undrain(it) => Self::Undrain(live(it.broker)?),
            Kind::Retire(it) => Self::Retire(live(it.broker)?),
            Kind::ChooseVoters(it) => Self::ChooseVoters(live(it.voters)?),
            Kind::Upgrade(it) => Self::Upgrade { to: live(it.cluster_version)? },

            Kind::ClaimSeed(it) => Self::ClaimSeed {
                seeded_by: live(it.seeded_by)?,
                shard: live(it.shard)?,
                incarnation: live(it.incarnation)?,
                broker: live(it.broker)?,
            },
            Kind::Place(it) => Self::Place { shard: live(it.shard)?, replicas: live(it.replicas)? },
            Kind::AddShards(it) => {
                Self::AddShards { total: live(it.shard_count)?, among: live(it.among_brokers)? }
            }
            Kind::SplitGroups(it) => {
                Self::SplitGroups { incarnation: live(it.incarnation)?, split: required(it.split)? }
            }

            Kind::BeginMoves(it) => {
                Self::Move { partitions: unpack_partitions(it.partitions)?, to: live(it.to_shard)? }
            }
            Kind::CancelMove(it) => {
                Self::CancelMove { partition: required(it.partition)?, id: live(it.id)? }
            }
            Kind::CarryProducers(it) => Self::CarryProducers {
                partition: required(it.partition)?,
                id: live(it.move_id)?,
                after: it.after_chunks,
                chunks: it.chunks,
            },
            Kind::HandOver(it) => Self::HandOver(live(it)?),
            Kind::SettleMove(SettleMove { partition, id, placement_epoch, producers }) => {
                let placement_epoch: Option<_> = live(placement_epoch)?;
                let arrival =
                    placement_epoch.map(|placement_epoch| Arrival { placement_epoch, producers });
                Self::SettleMove { partition: required(partition)?, id: live(id)?, arrival }
            }
            Kind::Arrived(it) => {
                Self::Arrived { partition: required(it.partition)?, id: live(it.id)? }
            }

            Kind::Resume(Resume {}) => Self::Resume,
            Kind::ResumeTransactionsHeldSinceVersion(it) => {
                Self::ResumeTransactions { held_since: live(it)? }
            }
            Kind::ListTransactionalInputs(it) => Self::ListTransactionalInputs {
                shard: live(it.shard)?,
                topics: live(it.topics)?,
                completes: live(it.completes_version)?,
            },
            Kind::ChangeFirstCommits(it) => Self::ChangeFirstCommits {
                shard: live(it.shard)?,
                listed: live(it.listed)?,
                forgotten: live(it.forgotten)?,
            },
            Kind::ReviveShard(it) => Self::Revive {
                shard: live(it.shard)?,
                incarnation: live(it.incarnation)?,
                among: live(it.among_brokers)?,
                salvage: Box::new(FinalSeals {
                    committed: live(it.committed)?,
                    uncertain: live(it.uncertain)?,
                    closed_at: live(it.closed_version)?,
                }),
            },
            Kind::CloseShard(it) => Self::CloseShard {
                shard: live(it.shard)?,
                incarnation: live(it.incarnation)?,
                by: live(it.broker)?,
            },
            Kind::ReopenShard(it) => {
                Self::ReopenShard { shard: live(it.shard)?, closed_at: live(it.closed_version)? }
            }
            Kind::RecoverTopic(it) => {
                let as_of = live(it.as_of_version)?;
                let (id, outline) = unpack_unarchived_topic(it)?;
                Self::RecoverTopic { id, outline, as_of }
            }
            Kind::Fence(it) => Self::Fence { by: live(it.by_generation)? },
            Kind::Supersede(it) => Self::Supersede { incarnation: live(it.incarnation)? },

            Kind::Requested(it) => {
                let command: Self = required(it.command.map(|command| *command))?;
                require(!matches!(command, Self::Requested { .. }))?;
                Self::Requested {
                    seen: live(it.seen_version)?,
                    command: Box::new(command),
                    by: it.requester.map(live).transpose()?.map(Box::new),
                    avoid: live(it.avoided_shards)?,
                    reuses_offsets: it.reuses_offsets,
                    linked: live(it.linked_topics)?,
                }
            }
        })
    }
}

impl Format for HandOver {
    type Proto = proto::HandOver;

    fn to_proto(&self) -> Self::Proto {
        let Self { partition, id, end, term, producers } = self;
        proto::HandOver {
            partition: Some(partition.to_proto()),
            move_id: id.to_proto(),
            end_offset: end.to_proto(),
            term: term.to_proto(),
            producers: producers.clone(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            partition: required(proto.partition)?,
            id: live(proto.move_id)?,
            end: live(proto.end_offset)?,
            term: live(proto.term)?,
            producers: proto.producers,
        })
    }
}

impl Format for crate::TopicDeletion {
    type Proto = TopicDeletion;

    fn to_proto(&self) -> Self::Proto {
        let Self { version, topic } = self;
        TopicDeletion { topic: topic.to_proto(), version: version.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { version: live(proto.version)?, topic: live(proto.topic)? })
    }
}
