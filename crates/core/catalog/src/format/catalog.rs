//! The catalog's whole state: the checkpoint of its log, and a snapshot in the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_group::Split;
use weir_proto::catalog as proto;
use weir_proto::catalog::shard::Placement;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{ShardId, Timestamp};

use super::topics::{
    pack_awaited_ends, pack_move, pack_used_names, unpack_move, unpack_topics, unpack_used_names,
};
use super::{require, rows};
use crate::broker::ForkEvidence;
use crate::broker::Roles;
use crate::catalog::Writes;
use crate::recent_changes::RecentChanges;
use crate::shards::Progress;
use crate::unarchived::Revival;
use crate::{
    Address, BrokerInfo, Catalog, Closure, Founding, Revocations, Seed, ShardInfo, Subject,
};

impl Format for Catalog {
    type Proto = proto::Catalog;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            founding,
            first_founding,
            cluster_version,
            generation,
            restored_by,
            unseen_disasters,
            incarnation,
            is_superseded,
            revival,
            version,
            brokers,
            roles,
            shards,
            progress,
            topics,
            losses,
            log_ends,
            deleted_names,
            moves,
            group_splits,
            history,
            orphan_search,
            next_producer,
            old_producers_end,
            assignments_version,
            writes,
            holds,
            transactional_inputs,
            archive,
            backlog,
            access,
            client_quotas,
            group_settings,
            recent_changes,
            recent_access_changes,
            revocations,
            removed_acls,
            unanswered,
            clock_step_back,
        } = self;
        let restored = Founding { brokers: founding.brokers, ..*first_founding };
        assert_eq!(*founding, restored, "a restore changes only the number of brokers");
        let shards =
            (0..=u16::MAX).map(ShardId).zip(progress.iter()).map(|(id, progress)| proto::Shard {
                lost_after: losses.get(&id).map(Format::to_proto).unwrap_or_default(),
                ..pack_shard(progress, shards.get(&id), group_splits.get(&id))
            });
        proto::Catalog {
            cluster_version: cluster_version.to_proto(),
            founding: Some(first_founding.to_proto()),
            version: version.to_proto(),
            generation: generation.to_proto(),
            restored_by: restored_by.to_proto(),
            unseen_disasters: *unseen_disasters,
            generation_broker_count: founding.brokers.to_proto(),
            writes: Some(writes.to_proto()),
            holds: unless_empty(holds.to_proto()),
            transactional_inputs: unless_empty(transactional_inputs.to_proto()),
            incarnation: incarnation.to_proto(),
            is_superseded: *is_superseded,
            revival: revival.to_proto(),
            archive_end: Some(archive.to_proto()),
            backlog: backlog.to_proto(),
            brokers: brokers.to_proto(),
            roles: Some(roles.to_proto()),
            shards: shards.collect(),
            assignments_version: assignments_version.to_proto(),
            topics: topics.iter().map(Format::to_proto).collect(),
            purged_topics: topics.purged.iter().map(Format::to_proto).collect(),
            used_names: pack_used_names(&topics.used_names),
            awaited_ends: pack_awaited_ends(&topics.used_names),
            next_topic_id: topics.next_id.to_proto(),
            last_undeletion_version: topics.last_undeletion.to_proto(),
            deleted_topic_names: deleted_names
                .into_iter()
                .map(|(name, at)| (name.to_string(), at.to_proto()))
                .collect(),
            moves: moves.iter().map(pack_move).collect(),
            next_producer_id: next_producer.to_proto(),
            old_producer_ids_end: old_producers_end.to_proto(),
            access: Some(access.to_proto()),
            client_quotas: client_quotas.to_proto(),
            group_settings: super::group_settings::pack(group_settings),
            history: Some(history.to_proto()),
            orphan_search: orphan_search.clone(),
            recent_changes: unless_empty(recent_changes.to_proto()),
            recent_access_changes: unless_empty(recent_access_changes.to_proto()),
            revocations: revocations.to_proto(),
            removed_acls: unless_empty(removed_acls.to_proto()),
            unanswered: unanswered.to_proto(),
            clock_step_back_micros: clock_step_back.to_proto(),
            log_ends: log_ends.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let first_founding = required(proto.founding)?;
        let Shards { progress, placed, splits, losses } = unpack_shards(proto.shards)?;
        let mut topics = unpack_topics(proto.topics, live(proto.next_topic_id)?)?;
        topics.purged =
            Arc::new(proto.purged_topics.into_iter().map(live).collect::<Decoded<_>>()?);
        topics.used_names = unpack_used_names(proto.used_names, proto.awaited_ends, &topics)?;
        topics.last_undeletion = live(proto.last_undeletion_version)?;
        Ok(Self {
            founding: Founding { brokers: live(proto.generation_broker_count)?, ..first_founding },
            first_founding,
            cluster_version: live(proto.cluster_version)?,
            generation: live(proto.generation)?,
            restored_by: live(proto.restored_by)?,
            unseen_disasters: proto.unseen_disasters,
            incarnation: live(proto.incarnation)?,
            is_superseded: proto.is_superseded,
            revival: live(proto.revival)?,
            version: live(proto.version)?,
            brokers: live(proto.brokers)?,
            roles: required(proto.roles)?,
            shards: Arc::new(placed),
            progress: Arc::new(progress),
            losses: Arc::new(losses),
            log_ends: live(proto.log_ends)?,
            topics: Arc::new(topics),
            deleted_names: (proto.deleted_topic_names.into_iter())
                .map(|(name, at)| Ok((name.into(), live(at)?)))
                .collect::<Decoded<_>>()?,
            moves: Arc::new(proto.moves.into_iter().map(unpack_move).collect::<Decoded<_>>()?),
            group_splits: Arc::new(splits),
            history: required(proto.history)?,
            orphan_search: proto.orphan_search,
            next_producer: live(proto.next_producer_id)?,
            old_producers_end: live(proto.old_producer_ids_end)?,
            assignments_version: live(proto.assignments_version)?,
            writes: required(proto.writes)?,
            holds: live(proto.holds.unwrap_or_default())?,
            transactional_inputs: live(proto.transactional_inputs.unwrap_or_default())?,
            archive: required(proto.archive_end)?,
            backlog: live(proto.backlog)?,
            access: required(proto.access)?,
            client_quotas: live(proto.client_quotas)?,
            group_settings: Arc::new(super::group_settings::unpack(proto.group_settings)?),
            recent_changes: live(proto.recent_changes.unwrap_or_default())?,
            recent_access_changes: live(proto.recent_access_changes.unwrap_or_default())?,
            revocations: live(proto.revocations)?,
            removed_acls: live(proto.removed_acls.unwrap_or_default())?,
            unanswered: live(proto.unanswered)?,
            clock_step_back: live(proto.clock_step_back_micros)?,
        })
    }
}

/// What an earlier cluster version did not have takes no bytes there.
fn unless_empty<T: Default + PartialEq>(part: T) -> Option<T> {
    Some(part).filter(|it| *it != T::default())
}

fn pack_shard(
    progress: &Progress,
    info: Option<&ShardInfo>,
    split: Option<&Split>,
) -> proto::Shard {
    let Progress { incarnation, began, sealed, recorded_until, assignment_version } = progress;
    let placement = info.map(
        |ShardInfo { incarnation: placed, replicas, unseeded, seeded_by, seed, closed }| {
            assert_eq!(placed, incarnation, "each incarnation is placed as it begins");
            let (replicas, unseeded) = (replicas.to_proto(), unseeded.to_proto());
            let seeded_by =
                seeded_by.iter().map(|(at, by)| (at.to_proto(), by.to_proto())).collect();
            Placement {
                replicas,
                seed: Some(seed.to_proto()),
                unseeded,
                seeded_by,
                closed: closed.to_proto(),
            }
        },
    );
    proto::Shard {
        incarnation: incarnation.to_proto(),
        began_version: began.to_proto(),
        sealed_index: sealed.to_proto(),
        recorded_until: recorded_until.to_proto(),
        assignment_version: assignment_version.to_proto(),
        placement,
        group_split: split.map(Split::to_proto),
        lost_after: Vec::new(),
    }
}

#[derive(Default)]
struct Shards {
    progress: Vec<Progress>,
    placed: BTreeMap<ShardId, ShardInfo>,
    splits: BTreeMap<ShardId, Split>,
    losses: BTreeMap<ShardId, BTreeSet<Timestamp>>,
}

fn unpack_shards(stored: Vec<proto::Shard>) -> Decoded<Shards> {
    let mut shards = Shards::default();
    for (id, shard) in (0..).zip(stored) {
        let (id, incarnation) = (live(id)?, live(shard.incarnation)?);
        shards.progress.push(Progress {
            incarnation,
            began: live(shard.began_version)?,
            sealed: live(shard.sealed_index)?,
            recorded_until: live(shard.recorded_until)?,
            assignment_version: live(shard.assignment_version)?,
        });
        if let Some(Placement { replicas, seed, unseeded, seeded_by, closed }) = shard.placement {
            let seeded_by = seeded_by.into_iter().map(|(at, by)| Ok((live(at)?, live(by)?)));
            let seeded_by = seeded_by.collect::<Decoded<_>>()?;
            let (replicas, unseeded, seed) = (live(replicas)?, live(unseeded)?, required(seed)?);
            shards.placed.insert(
                id,
                ShardInfo {
                    incarnation,
                    replicas,
                    unseeded,
                    seeded_by,
                    seed,
                    closed: live(closed)?,
                },
            );
        }
        if !shard.lost_after.is_empty() {
            shards.losses.insert(id, live(shard.lost_after)?);
        }
        if let Some(split) = live::<Option<Split>>(shard.group_split)? {
            require(split.shard == id)?;
            shards.splits.insert(id, split);
        }
    }
    require(shards.placed.is_empty() || shards.placed.len() == shards.progress.len())?;
    Ok(shards)
}

impl Format for Closure {
    type Proto = proto::shard::Closure;

    fn to_proto(&self) -> Self::Proto {
        let Self { by, at } = self;
        proto::shard::Closure { broker: by.to_proto(), version: at.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { by: live(proto.broker)?, at: live(proto.version)? })
    }
}

impl Format for Seed {
    type Proto = proto::Seed;

    fn to_proto(&self) -> Self::Proto {
        let Self { index, checkpoint, bases, voters } = self;
        let (checkpoint, voters) = (checkpoint.to_proto(), voters.to_proto());
        proto::Seed { index: index.to_proto(), checkpoint, bases: bases.to_proto(), voters }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (checkpoint, voters) = (live(proto.checkpoint)?, live(proto.voters)?);
        Ok(Self { index: live(proto.index)?, checkpoint, bases: live(proto.bases)?, voters })
    }
}

impl Format for Writes {
    type Proto = proto::catalog::Writes;

    fn to_proto(&self) -> Self::Proto {
        match self {
            Self::Allowed(since) => Self::Proto::WritableFromVersion(since.to_proto()),
            Self::AwaitResume { first_new } => {
                Self::Proto::AwaitsResumeBelowTopic(first_new.to_proto())
            }
            Self::Fenced { by } => Self::Proto::FencedByGeneration(by.to_proto()),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto {
            Self::Proto::WritableFromVersion(since) => Self::Allowed(live(since)?),
            Self::Proto::AwaitsResumeBelowTopic(id) => Self::AwaitResume { first_new: live(id)? },
            Self::Proto::FencedByGeneration(by) => Self::Fenced { by: live(by)? },
        })
    }
}

impl Format for Revival {
    type Proto = proto::Revival;

    fn to_proto(&self) -> Self::Proto {
        let Self { earliest, latest, first_lost, deleted } = self;
        proto::Revival {
            earliest_version: earliest.to_proto(),
            latest_version: latest.to_proto(),
            first_lost_topic: first_lost.to_proto(),
            deleted_topics: deleted.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            earliest: live(proto.earliest_version)?,
            latest: live(proto.latest_version)?,
            first_lost: live(proto.first_lost_topic)?,
            deleted: live(proto.deleted_topics)?,
        })
    }
}

impl Format for RecentChanges {
    type Proto = proto::RecentChanges;

    fn to_proto(&self) -> Self::Proto {
        let Self { forgotten_through, changes } = self;
        proto::RecentChanges {
            forgotten_through_version: forgotten_through.to_proto(),
            version: changes.iter().map(|(version, _)| version.to_proto()).collect(),
            subject: changes.iter().map(|(_, subject)| subject.0).collect(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let subjects = proto.subject.into_iter().map(Subject).collect();
        let changes = rows(live(proto.version)?, subjects)?.into();
        Ok(Self { forgotten_through: live(proto.forgotten_through_version)?, changes })
    }
}

impl Format for Revocations {
    type Proto = Option<proto::RecentChanges>;

    fn to_proto(&self) -> Self::Proto {
        unless_empty(self.0.to_proto())
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self(live(proto.unwrap_or_default())?))
    }
}

impl Format for Roles {
    type Proto = proto::Roles;

    fn to_proto(&self) -> Self::Proto {
        let Self { voters, draining, retired, grown_at, began_by_growing, fork_evidence } = self;
        let ForkEvidence { grown_in, shrunk_at } = fork_evidence;
        let (voters, draining) = (voters.to_proto(), draining.to_proto());
        let (grown_at_version, grown_in_boot) = (grown_at.to_proto(), grown_in.to_proto());
        proto::Roles {
            voters,
            draining,
            retired: retired.to_proto(),
            grown_at_version,
            grown_in_boot,
            began_by_growing: *began_by_growing,
            shrunk_at_version: shrunk_at.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (voters, draining) = (live(proto.voters)?, live(proto.draining)?);
        let (grown_at, grown_in) = (live(proto.grown_at_version)?, live(proto.grown_in_boot)?);
        let shrunk_at = live(proto.shrunk_at_version)?;
        let fork_evidence = ForkEvidence { grown_in, shrunk_at };
        Ok(Self {
            voters,
            draining,
            retired: live(proto.retired)?,
            grown_at,
            began_by_growing: proto.began_by_growing,
            fork_evidence,
        })
    }
}

impl Format for BrokerInfo {
    type Proto = proto::BrokerInfo;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            build,
            knows,
            kafka: Address { host, port },
            listeners,
            peer,
            admin,
            rack,
            log_capacity,
        } = self.clone();
        let listener =
            |(name, Address { host, port })| proto::Listener { name, host, port: port.to_proto() };
        proto::BrokerInfo {
            build,
            max_cluster_version: knows.to_proto(),
            kafka_host: host,
            kafka_port: port.to_proto(),
            listeners: listeners.into_iter().map(listener).collect(),
            peer_address: peer,
            admin_address: admin,
            rack,
            log_capacity_bytes: log_capacity,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let listener =
            |proto::Listener { name, host, port }| Ok((name, Address { host, port: live(port)? }));
        Ok(Self {
            build: proto.build,
            knows: live(proto.max_cluster_version)?,
            kafka: Address { host: proto.kafka_host, port: live(proto.kafka_port)? },
            listeners: proto.listeners.into_iter().map(listener).collect::<Decoded<_>>()?,
            peer: proto.peer_address,
            admin: proto.admin_address,
            rack: proto.rack,
            log_capacity: proto.log_capacity_bytes,
        })
    }
}
