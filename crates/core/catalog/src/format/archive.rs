//! The archive's objects, and the commands that wait for it.

use weir_proto::catalog::{self as proto, archive_segment, unarchived};
use weir_proto::records::Unit;
use weir_types::ClusterVersion;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};

use super::require;
use crate::archive::{ArchiveSegment, Body};
use crate::backlog::{Applied, Backlog, Reveals, Share, Unarchived};
use crate::catalog::ArchiveEnd;
use crate::{ArchiveSegmentNumber, Founding};

/// What is read of a snapshot first. One of a later cluster version may hold what this build would
/// take for damage, such as a setting that it does not know.
pub struct CatalogHeader(pub ClusterVersion);

pub struct Notice(pub ArchiveSegmentNumber);

impl Format for ArchiveSegment {
    type Proto = proto::ArchiveSegment;

    fn to_proto(&self) -> Self::Proto {
        let Self { founding, generation, number, after, body } = self;
        let body = match body {
            Body::Founding => archive_segment::Body::First(Unit {}),
            Body::Commands(commands) => {
                archive_segment::Body::Commands(archive_segment::Commands {
                    commands: commands.to_proto(),
                    carried_over_through: None,
                })
            }
            Body::CarriedOver { commands, through } => {
                archive_segment::Body::Commands(archive_segment::Commands {
                    commands: commands.to_proto(),
                    carried_over_through: Some(through.to_proto()),
                })
            }
            Body::Claim { brokers, by, from_a_copy } => {
                archive_segment::Body::Restore(archive_segment::Restore {
                    broker_count: brokers.to_proto(),
                    claimant: by.to_proto(),
                    from_a_copy: *from_a_copy,
                    ..Default::default()
                })
            }
            Body::Growth { brokers, by } => archive_segment::Body::Grow(archive_segment::Grow {
                broker_count: brokers.to_proto(),
                claimant: by.to_proto(),
            }),
            Body::Revival { up, by } => archive_segment::Body::Revive(archive_segment::Revive {
                live_brokers: up.to_proto(),
                claimant: by.to_proto(),
            }),
        };
        proto::ArchiveSegment {
            founding: Some(founding.to_proto()),
            generation: generation.to_proto(),
            number: number.to_proto(),
            after_version: after.to_proto(),
            body: Some(body),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let body = match proto.body.ok_or(Malformed)? {
            archive_segment::Body::First(Unit {}) => Body::Founding,
            archive_segment::Body::Commands(it) => match it.carried_over_through {
                None => Body::Commands(live(it.commands)?),
                Some(through) => {
                    Body::CarriedOver { commands: live(it.commands)?, through: live(through)? }
                }
            },
            archive_segment::Body::Restore(it) => Body::Claim {
                brokers: live(it.broker_count)?,
                by: live(it.claimant)?,
                from_a_copy: it.from_a_copy,
            },
            archive_segment::Body::Grow(it) => {
                Body::Growth { brokers: live(it.broker_count)?, by: live(it.claimant)? }
            }
            archive_segment::Body::Revive(it) => {
                Body::Revival { up: live(it.live_brokers)?, by: live(it.claimant)? }
            }
        };
        Ok(Self {
            founding: required(proto.founding)?,
            generation: live(proto.generation)?,
            number: live(proto.number)?,
            after: live(proto.after_version)?,
            body,
        })
    }
}

impl Format for Founding {
    type Proto = proto::Founding;

    fn to_proto(&self) -> Self::Proto {
        let Self { cluster, brokers, shards, replicas, version } = self;
        proto::Founding {
            cluster: cluster.to_proto(),
            broker_count: brokers.to_proto(),
            shard_count: shards.to_proto(),
            replication_factor: replicas.to_proto(),
            cluster_version: version.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            cluster: live(proto.cluster)?,
            brokers: live(proto.broker_count)?,
            shards: live(proto.shard_count)?,
            replicas: live(proto.replication_factor)?,
            version: live(proto.cluster_version)?,
        })
    }
}

impl Format for Applied {
    type Proto = proto::Applied;

    fn to_proto(&self) -> Self::Proto {
        let Self { version, command } = self;
        proto::Applied { version: version.to_proto(), command: command.clone() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { version: live(proto.version)?, command: proto.command })
    }
}

impl Format for Backlog {
    type Proto = Vec<proto::Unarchived>;

    fn to_proto(&self) -> Self::Proto {
        let entries =
            self.entries().map(|Unarchived { applied, reveals, share }| proto::Unarchived {
                applied: Some(applied.to_proto()),
                reveals: reveals.to_proto(),
                share: share
                    .clone()
                    .map(|Share { user, bytes }| unarchived::Share { user, bytes: bytes as u32 }),
            });
        entries.collect()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let mut backlog = Self::default();
        for entry in proto {
            let applied: Applied = required(entry.applied)?;
            require(backlog.newest() < Some(applied.version))?;
            require(entry.share.as_ref().is_none_or(|it| it.bytes > 0))?;
            let share = entry.share.map(|it| Share { user: it.user, bytes: it.bytes as usize });
            backlog.push(applied, live(entry.reveals)?, share);
        }
        Ok(backlog)
    }
}

impl Format for Reveals {
    type Proto = Option<unarchived::Reveals>;

    fn to_proto(&self) -> Self::Proto {
        Some(match self {
            Self::Nothing => return None,
            Self::Sealed(shard, through) => unarchived::Reveals::Sealed(unarchived::Sealed {
                shard: shard.to_proto(),
                through_index: through.to_proto(),
            }),
            Self::Writable => unarchived::Reveals::Writable(Unit {}),
            Self::Rows => unarchived::Reveals::Rows(Unit {}),
            Self::Moves => unarchived::Reveals::Moves(Unit {}),
            Self::Deletion { id, purged } => unarchived::Reveals::Deletion(unarchived::Deletion {
                topic: id.to_proto(),
                purged_topics: purged.to_proto(),
            }),
            Self::Topic(id) => unarchived::Reveals::Topic(id.to_proto()),
        })
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto {
            None => Self::Nothing,
            Some(unarchived::Reveals::Sealed(it)) => {
                Self::Sealed(live(it.shard)?, live(it.through_index)?)
            }
            Some(unarchived::Reveals::Writable(Unit {})) => Self::Writable,
            Some(unarchived::Reveals::Rows(Unit {})) => Self::Rows,
            Some(unarchived::Reveals::Moves(Unit {})) => Self::Moves,
            Some(unarchived::Reveals::Deletion(it)) => {
                Self::Deletion { id: live(it.topic)?, purged: live(it.purged_topics)? }
            }
            Some(unarchived::Reveals::Topic(id)) => Self::Topic(live(id)?),
        })
    }
}

impl Format for ArchiveEnd {
    type Proto = proto::ArchiveEnd;

    fn to_proto(&self) -> Self::Proto {
        let Self { next_segment, through, claim } = self;
        proto::ArchiveEnd {
            next_segment: next_segment.to_proto(),
            through_version: through.to_proto(),
            claim_segment: claim.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            next_segment: live(proto.next_segment)?,
            through: live(proto.through_version)?,
            claim: live(proto.claim_segment)?,
        })
    }
}

impl Format for CatalogHeader {
    type Proto = proto::CatalogHeader;

    fn to_proto(&self) -> Self::Proto {
        proto::CatalogHeader { cluster_version: self.0.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        live(proto.cluster_version).map(Self)
    }
}

impl Format for Notice {
    type Proto = proto::Notice;

    fn to_proto(&self) -> Self::Proto {
        proto::Notice { segment: self.0.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        live(proto.segment).map(Self)
    }
}
