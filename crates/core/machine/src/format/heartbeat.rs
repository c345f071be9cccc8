//! Converts a broker's heartbeat, and the reports in it.
//!
//! Invariant: no field or enum value that a later build adds makes a broker heartbeat undecodable.
//! Its sender would be taken for dead, in the middle of an upgrade.

use weir_catalog::ArchiveSegmentNumber;
use weir_log::Standing;
use weir_proto::node as proto;
use weir_shard::ProducerCount;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{BrokerId, CatalogVersion, PartitionId, format_as_enum};

use super::each;
use super::probe::{suspects_from_proto, suspects_to_proto};
use crate::BucketReport;
use crate::Traffic;
use crate::broker_set::BrokerSet;
use crate::interface::bucket_check::Marker;
use crate::interface::bucket_check::Question;
use crate::interface::bucket_check::SegmentEnd;
use crate::interface::bucket_check::TrialReport;
use crate::interface::message::{BrokerHeartbeat, ClockOpinion, ClockReading};
use crate::moves::ProducerReport;
use crate::{BrokerReport, BucketStanding, GroupRoom, Holding, Leader, LogReport};

format_as_enum!(BucketStanding, proto::BucketStanding, [Checking, Unconfirmed, Confirmed, Wrong]);

impl Format for BrokerHeartbeat {
    type Proto = proto::BrokerHeartbeat;

    fn to_proto(&self) -> Self::Proto {
        let Self { broker, incarnation, leading, awaited, clock, heard_leaders, open_incarnations } =
            self;
        let leading = leading.iter().map(|(log, report)| proto::LedLog {
            log: Some(log.to_proto()),
            report: Some(report.to_proto()),
        });
        let awaited = awaited.iter().map(|(log, broker)| proto::AwaitedVoter {
            log: Some(log.to_proto()),
            broker: broker.to_proto(),
        });
        let heard_leaders = heard_leaders.iter().map(|(log, leader)| proto::HeardLeader {
            log: Some(log.to_proto()),
            broker: leader.broker.to_proto(),
            term: leader.term.to_proto(),
        });
        proto::BrokerHeartbeat {
            broker: Some(broker.to_proto()),
            catalog_incarnation: incarnation.to_proto(),
            leading: leading.collect(),
            awaited: awaited.collect(),
            clock: clock.to_proto(),
            open_incarnations: open_incarnations.to_proto(),
            grown_in_boot: None,
            heard_leaders: heard_leaders.collect(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            broker: required(proto.broker)?,
            incarnation: live(proto.catalog_incarnation)?,
            leading: each(proto.leading, |it| Ok((required(it.log)?, required(it.report)?)))?,
            awaited: each(proto.awaited, |it| Ok((required(it.log)?, live(it.broker)?)))?,
            clock: live(proto.clock)?,
            open_incarnations: live(proto.open_incarnations)?,
            heard_leaders: each(proto.heard_leaders, |it| {
                Ok((required(it.log)?, Leader { broker: live(it.broker)?, term: live(it.term)? }))
            })?,
        })
    }
}

impl Format for ClockReading {
    type Proto = proto::ClockReading;

    fn to_proto(&self) -> Self::Proto {
        let Self { wall, without_jump, opinion } = self;
        proto::ClockReading {
            time_ms: wall.to_proto(),
            without_jump_ms: without_jump.to_proto(),
            opinion: opinion.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            wall: live(proto.time_ms)?,
            without_jump: live(proto.without_jump_ms)?,
            opinion: live(proto.opinion)?,
        })
    }
}

impl Format for ClockOpinion {
    type Proto = proto::ClockOpinion;

    fn to_proto(&self) -> Self::Proto {
        let Self { vote, agreed, reached } = self;
        proto::ClockOpinion {
            vote_ms: vote.to_proto(),
            agreed_ms: agreed.to_proto(),
            reached_ms: reached.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            vote: live(proto.vote_ms)?,
            agreed: live(proto.agreed_ms)?,
            reached: live(proto.reached_ms)?,
        })
    }
}

impl Format for LogReport {
    type Proto = proto::LogReport;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            leader,
            term,
            applied,
            adopted,
            members,
            in_sync,
            unsealed_bytes,
            unsealed_ms,
            fullness,
            traffic,
            groups,
            quota,
            sealed,
            producers,
        } = self;
        proto::LogReport {
            producers: producers.to_proto(),
            leader: leader.to_proto(),
            term: term.to_proto(),
            applied_index: applied.to_proto(),
            assignment_version: adopted.to_proto(),
            members: members.to_proto(),
            in_sync: in_sync.to_proto(),
            unsealed_bytes: *unsealed_bytes,
            unsealed_ms: *unsealed_ms,
            fullness: *fullness,
            quota_bytes: *quota,
            sealed_index: sealed.to_proto(),
            traffic: traffic.to_proto(),
            groups: groups.map(|it| proto::GroupRoom { bytes: it.bytes, limit: it.limit }),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            leader: live(proto.leader)?,
            term: live(proto.term)?,
            applied: live(proto.applied_index)?,
            adopted: live(proto.assignment_version)?,
            members: live(proto.members)?,
            in_sync: live(proto.in_sync)?,
            unsealed_bytes: proto.unsealed_bytes,
            unsealed_ms: proto.unsealed_ms,
            fullness: proto.fullness,
            quota: proto.quota_bytes,
            sealed: live(proto.sealed_index)?,
            traffic: live(proto.traffic)?,
            producers: live(proto.producers)?,
            groups: proto.groups.map(|it| GroupRoom { bytes: it.bytes, limit: it.limit }),
        })
    }
}

impl Format for ProducerReport {
    type Proto = proto::ProducerReport;

    fn to_proto(&self) -> Self::Proto {
        let pack = |&(id, ProducerCount { rows, bytes }): &(PartitionId, _)| {
            proto::producer_report::Count { partition: Some(id.to_proto()), rows, bytes }
        };
        let largest = self.largest.iter().map(pack).collect();
        proto::ProducerReport { room_rows: self.room, largest }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let unpack = |proto::producer_report::Count { partition, rows, bytes }| {
            Ok((required(partition)?, ProducerCount { rows, bytes }))
        };
        let largest = proto.largest.into_iter().map(unpack).collect::<Decoded<_>>()?;
        Ok(Self { room: proto.room_rows, largest })
    }
}

impl Format for Traffic {
    type Proto = proto::Traffic;

    fn to_proto(&self) -> Self::Proto {
        let Self { rate, log_rate, fetched, busiest, ack_wait } = self;
        proto::Traffic {
            bytes_per_second: *rate,
            log_bytes_per_second: *log_rate,
            fetched_bytes_per_second: *fetched,
            busiest_topics: busiest.iter().map(|(id, _)| id.topic.to_proto()).collect(),
            busiest_indexes: busiest.iter().map(|(id, _)| id.index).collect(),
            busiest_bytes_per_second: busiest.iter().map(|&(_, rate)| rate).collect(),
            ack_wait_ms: ack_wait.as_millis() as u64,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (topics, indexes) = (proto.busiest_topics, proto.busiest_indexes);
        let rates = proto.busiest_bytes_per_second;
        if topics.len() != rates.len() || indexes.len() != rates.len() {
            return Err(Malformed);
        }
        let row = |((topic, index), rate)| Ok((PartitionId::new(live(topic)?, index), rate));
        let busiest = topics.into_iter().zip(indexes).zip(rates).map(row);
        let ack_wait = std::time::Duration::from_millis(proto.ack_wait_ms);
        Ok(Self {
            rate: proto.bytes_per_second,
            log_rate: proto.log_bytes_per_second,
            fetched: proto.fetched_bytes_per_second,
            busiest: busiest.collect::<Decoded<_>>()?,
            ack_wait,
        })
    }
}

impl Format for BrokerReport {
    type Proto = proto::BrokerReport;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            ready,
            catching_up,
            catalog_version,
            access_version,
            revocations,
            reaches_catalog,
            bucket,
            troubles,
            holdings,
            reviving,
            admin,
            suspects,
            hears,
            reaches,
            gathers,
            full_link,
        } = self;
        let holdings =
            holdings.iter().map(|(log, Holding { remains, unsealed_bytes, former_voters })| {
                proto::Holding {
                    log: Some(log.to_proto()),
                    remains: Some(remains.to_proto()),
                    unsealed_bytes: *unsealed_bytes,
                    former_voters: former_voters.to_proto(),
                }
            });
        let reviving = reviving.iter().map(|(log, obstacle)| proto::Revival {
            log: Some(log.to_proto()),
            obstacle: obstacle.clone(),
        });
        proto::BrokerReport {
            is_ready: *ready,
            catching_up: catching_up.to_proto(),
            catalog_version: catalog_version.to_proto(),
            access_version: *access_version,
            revocations: revocations.to_proto(),
            reaches_catalog: *reaches_catalog,
            bucket: Some(bucket.to_proto()),
            troubles: troubles.clone(),
            holdings: holdings.collect(),
            reviving: reviving.collect(),
            suspects: suspects_to_proto(suspects),
            hears: Vec::new(),
            reaches: Vec::new(),
            heard_runs: hears.to_proto(),
            reached_runs: reaches.to_proto(),
            admin_address: admin.clone(),
            gathered_shards: gathers.to_proto(),
            full_link_bytes_per_second: *full_link,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            ready: proto.is_ready,
            catching_up: live(proto.catching_up)?,
            catalog_version: live(proto.catalog_version)?,
            access_version: proto.access_version,
            revocations: live(proto.revocations)?,
            reaches_catalog: proto.reaches_catalog,
            bucket: required(proto.bucket)?,
            troubles: proto.troubles,
            holdings: each(proto.holdings, |it| Ok((required(it.log)?, holding_from_proto(it)?)))?,
            reviving: each(proto.reviving, |it| Ok((required(it.log)?, it.obstacle)))?,
            suspects: suspects_from_proto(proto.suspects)?,
            hears: brokers_from_proto(proto.hears, proto.heard_runs)?,
            reaches: brokers_from_proto(proto.reaches, proto.reached_runs)?,
            admin: proto.admin_address,
            gathers: live(proto.gathered_shards)?,
            full_link: proto.full_link_bytes_per_second,
        })
    }
}

fn brokers_from_proto(listed: Vec<u32>, runs: Vec<u32>) -> Decoded<BrokerSet> {
    if runs.is_empty() { each(listed, live::<BrokerId>) } else { live(runs) }
}

/// For a cluster version that has no runs.
pub(super) fn list_brokers(report: &BrokerReport, proto: &mut proto::BrokerReport) {
    let list = |brokers: &BrokerSet| brokers.iter().map(|it| it.to_proto()).collect();
    (proto.hears, proto.reaches) = (list(&report.hears), list(&report.reaches));
    (proto.heard_runs, proto.reached_runs) = Default::default();
}

/// An unproven log is never a reason to advise a revival, and its own broker decides on a vouch.
fn holding_from_proto(proto: proto::Holding) -> Decoded<Holding> {
    let mut remains = proto.remains.ok_or(Malformed)?;
    remains.standing = live(remains.standing).unwrap_or(Standing::Unproven).to_proto();
    let former_voters = live(proto.former_voters)?;
    Ok(Holding { remains: live(remains)?, unsealed_bytes: proto.unsealed_bytes, former_voters })
}

impl Format for BucketReport {
    type Proto = proto::BucketReport;

    fn to_proto(&self) -> Self::Proto {
        let Self { standing, is_in_reach, question, answers, trial, has_found_a_restore, segment } =
            self;
        let answers = answers.iter().map(|&(question, is_found)| proto::MarkerAnswer {
            query: Some(question.to_proto()),
            is_found,
        });
        proto::BucketReport {
            standing: standing.to_proto(),
            is_in_reach: *is_in_reach,
            has_found_a_restore: *has_found_a_restore,
            segment: segment
                .map(|it| proto::SegmentEnd { number: it.number.0, through: it.through.0 }),
            query: question.to_proto(),
            answers: answers.collect(),
            trial: trial.map(|TrialReport { bytes, landed_in_a_row, asks }| proto::TrialReport {
                bytes,
                landed_in_a_row,
                asks,
            }),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            standing: live(proto.standing).unwrap_or(BucketStanding::Unconfirmed),
            is_in_reach: proto.is_in_reach,
            has_found_a_restore: proto.has_found_a_restore,
            segment: proto.segment.map(|it| SegmentEnd {
                number: ArchiveSegmentNumber(it.number),
                through: CatalogVersion(it.through),
            }),
            question: live(proto.query)?,
            answers: each(proto.answers, |it| Ok((required(it.query)?, it.is_found)))?,
            trial: proto.trial.map(|proto::TrialReport { bytes, landed_in_a_row, asks }| {
                TrialReport { bytes, landed_in_a_row, asks }
            }),
        })
    }
}

impl Format for Question {
    type Proto = proto::MarkerQuery;

    fn to_proto(&self) -> Self::Proto {
        let Self { marker: Marker { cluster, broker, boot_id }, round } = *self;
        proto::MarkerQuery {
            cluster_id: cluster.to_proto(),
            broker: broker.to_proto(),
            boot_id: boot_id.to_proto(),
            round,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::MarkerQuery { cluster_id, broker, boot_id, round } = proto;
        let marker =
            Marker { cluster: live(cluster_id)?, broker: live(broker)?, boot_id: live(boot_id)? };
        Ok(Self { marker, round })
    }
}
