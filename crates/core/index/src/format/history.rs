//! The formats of the index's top, and of the changes that the catalog makes to it.

use std::sync::Arc;
use std::time::Duration;

use weir_proto::records::Unit;
use weir_proto::tier as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, decode, encode, live, required};
use weir_types::{LogIndex, Offset};

use super::columns::{pack_partitions, pack_rows, rows_in, unpack_partitions, unpack_rows};
use crate::history::{Holding, Root, RootName, ShardHistory};
use crate::table::Table;
use crate::{Erasure, ErasureStep, Fold, History, HistoryRejection, Prefix, Seal, Spans, Swept};

impl Format for History {
    type Proto = proto::History;

    fn to_proto(&self) -> Self::Proto {
        let Self { shards, holdings, prefixes: _ } = self;
        let prefixes = self.prefixes().map(encode).collect();
        let shards = shards.iter().map(|(id, shard)| (id.to_proto(), shard.to_proto())).collect();
        proto::History { shards, holdings: Some(pack_holdings(holdings)), prefixes }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let shards = proto.shards.into_iter().map(|(id, shard)| Ok((live(id)?, live(shard)?)));
        let holdings = unpack_holdings(proto.holdings.ok_or(Malformed)?)?;
        let prefixes = proto.prefixes.iter().map(|it| decode::<Prefix>(it));
        let prefixes = prefixes.map(|it| it.map(|it| (it.partition, Arc::new(it))));
        Ok(Self {
            shards: shards.collect::<Decoded<_>>()?,
            holdings: Arc::new(holdings),
            prefixes: prefixes.collect::<Decoded<_>>()?,
        })
    }
}

fn pack_holdings(holdings: &[Holding]) -> proto::Holdings {
    let partitions = Some(pack_partitions(holdings.iter().map(|holding| holding.partition)));
    let mut table = proto::Holdings { partitions, ..Default::default() };
    for Holding { partition: _, shard, swept, end } in holdings {
        table.shard.push(shard.to_proto());
        table.swept_offset.push(swept.to_proto());
        table.end_offset.push(end.to_proto());
    }
    table
}

fn unpack_holdings(table: proto::Holdings) -> Decoded<Vec<Holding>> {
    let proto::Holdings { partitions, shard, swept_offset: swept, end_offset: end } = table;
    let partitions = unpack_partitions(partitions)?;
    let mut holdings = Vec::new();
    for at in rows_in(&[partitions.len(), shard.len(), swept.len(), end.len()])? {
        let (swept, end) = (Offset(swept[at]), Offset(end[at]));
        holdings.push(Holding { partition: partitions[at], shard: live(shard[at])?, swept, end });
    }
    let is_sorted = holdings.is_sorted_by(|a, b| (a.partition, a.shard) < (b.partition, b.shard));
    is_sorted.then_some(holdings).ok_or(Malformed)
}

impl Format for ShardHistory {
    type Proto = proto::ShardHistory;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            checkpoint,
            bases,
            retries_after,
            last_term,
            log_digest,
            superseded,
            roots,
            erasure,
        } = self;
        proto::ShardHistory {
            checkpoint: checkpoint.to_proto(),
            last_term: last_term.to_proto(),
            log_digest: log_digest.to_proto(),
            checkpoint_bases: bases.to_proto(),
            retries_after_index: retries_after.to_proto(),
            superseded_checkpoints: superseded.to_proto(),
            roots: roots.iter().map(encode).collect(),
            erasure: (*erasure != Erasure::default()).then(|| erasure.to_proto()),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            checkpoint: live(proto.checkpoint)?,
            last_term: live(proto.last_term)?,
            log_digest: live(proto.log_digest)?,
            bases: live(proto.checkpoint_bases)?,
            retries_after: live(proto.retries_after_index)?,
            superseded: live(proto.superseded_checkpoints)?,
            roots: proto.roots.into_iter().map(|root| decode(&root)).collect::<Decoded<_>>()?,
            erasure: live(proto.erasure.unwrap_or_default())?,
        })
    }
}

impl Format for Root {
    type Proto = proto::Root;

    fn to_proto(&self) -> Self::Proto {
        let Self { name, table } = self;
        proto::Root { name: Some(name.to_proto()), table: Some(table.to_proto()) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { name: required(proto.name)?, table: required(proto.table)? })
    }
}

impl Format for RootName {
    type Proto = proto::RootName;

    fn to_proto(&self) -> Self::Proto {
        let Self { range, level, attempt } = self;
        let range = Some(range.to_proto());
        proto::RootName { range, level: level.to_proto(), attempt: attempt.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let range = required(proto.range)?;
        Ok(Self { range, level: live(proto.level)?, attempt: live(proto.attempt)? })
    }
}

impl Format for Table {
    type Proto = proto::Table;

    fn to_proto(&self) -> Self::Proto {
        let objects = self.objects().iter().map(Format::to_proto).collect();
        proto::Table { objects, extents: Some(pack_rows(self.rows())) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Self::try_from((live(proto.objects)?, unpack_rows(proto.extents)?)).map_err(|_| Malformed)
    }
}

impl Format for Seal {
    type Proto = proto::Seal;

    fn to_proto(&self) -> Self::Proto {
        let Self { range, last_term, log_digest, checkpoint, base, retries_after, cut_at, table } =
            self;
        proto::Seal {
            range: Some(range.to_proto()),
            checkpoint: Some(checkpoint.to_proto()),
            last_term: last_term.to_proto(),
            log_digest: log_digest.to_proto(),
            checkpoint_base: base.to_proto(),
            retries_after_index: retries_after.to_proto(),
            cut_at: cut_at.to_proto(),
            table: Some(table.to_proto()),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            range: required(proto.range)?,
            checkpoint: required(proto.checkpoint)?,
            last_term: live(proto.last_term)?,
            log_digest: live(proto.log_digest)?,
            base: live(proto.checkpoint_base)?,
            retries_after: live(proto.retries_after_index)?,
            cut_at: live(proto.cut_at)?,
            table: required(proto.table)?,
        })
    }
}

impl Format for Prefix {
    type Proto = proto::Prefix;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            partition,
            revision,
            end,
            table,
            neighbours,
            written_at,
            tombstones,
            grown_bytes,
        } = self;
        proto::Prefix {
            partition: Some(partition.to_proto()),
            revision: *revision,
            end_offset: end.to_proto(),
            table: Some(table.to_proto()),
            neighbours: *neighbours,
            grown_bytes: *grown_bytes,
            written_at: written_at.to_proto(),
            tombstones_below: tombstones.iter().map(|(below, _)| below.to_proto()).collect(),
            tombstones_age_micros: tombstones.iter().map(|(_, age)| age.to_proto()).collect(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (below, ages) = (proto.tombstones_below, proto.tombstones_age_micros);
        let marks = rows_in(&[below.len(), ages.len()])?;
        let prefix = Self {
            partition: required(proto.partition)?,
            revision: proto.revision,
            end: live(proto.end_offset)?,
            table: required(proto.table)?,
            neighbours: proto.neighbours,
            grown_bytes: proto.grown_bytes,
            written_at: live(proto.written_at)?,
            tombstones: marks
                .map(|at| (Offset(below[at]), Duration::from_micros(ages[at])))
                .collect(),
        };
        (prefix.is_well_formed() && prefix.revision < u64::MAX).then_some(prefix).ok_or(Malformed)
    }
}

impl Format for Fold {
    type Proto = proto::Fold;

    fn to_proto(&self) -> Self::Proto {
        let Self { inputs, root } = self;
        proto::Fold { inputs: inputs.to_proto(), root: Some(root.to_proto()) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { inputs: live(proto.inputs)?, root: required(proto.root)? })
    }
}

impl Format for Swept {
    type Proto = proto::Swept;

    fn to_proto(&self) -> Self::Proto {
        let Self { shard, reached, deleted, roots, checkpoints_through, left, regrouped } = self;
        proto::Swept {
            shard: shard.to_proto(),
            partitions: Some(pack_partitions(reached.iter().map(|&(partition, _)| partition))),
            swept_offset: reached.iter().map(|(_, offset)| offset.to_proto()).collect(),
            deleted_partitions: Some(pack_partitions(deleted.iter().copied())),
            roots: roots.to_proto(),
            checkpoints_through: checkpoints_through.to_proto(),
            left: left.to_proto(),
            regrouped_index: regrouped.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (partitions, offsets) = (unpack_partitions(proto.partitions)?, proto.swept_offset);
        let rows = rows_in(&[partitions.len(), offsets.len()])?;
        let deleted = unpack_partitions(proto.deleted_partitions)?;
        Ok(Self {
            shard: live(proto.shard)?,
            reached: rows.map(|at| (partitions[at], Offset(offsets[at]))).collect(),
            deleted: deleted.is_sorted().then_some(deleted).ok_or(Malformed)?,
            roots: live(proto.roots)?,
            checkpoints_through: live(proto.checkpoints_through)?,
            left: live(proto.left)?,
            regrouped: live(proto.regrouped_index)?,
        })
    }
}

impl Format for Spans {
    type Proto = proto::Spans;

    fn to_proto(&self) -> Self::Proto {
        proto::Spans { bounds: self.0.iter().flat_map(|(from, to)| [from.0, to.0]).collect() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (spans, []) = proto.bounds.as_chunks() else { return Err(Malformed) };
        let spans = spans.iter().map(|&[from, to]| (LogIndex(from), LogIndex(to))).collect();
        proto.bounds.is_sorted().then_some(Self(spans)).ok_or(Malformed)
    }
}

impl Format for Erasure {
    type Proto = proto::Erasure;

    fn to_proto(&self) -> Self::Proto {
        let Self { steps, last_replacing, pass, next_pass, regroups_from, last_regrouped } = self;
        proto::Erasure {
            steps: *steps,
            last_replacing_step: *last_replacing,
            pass: Some(pass.to_proto()),
            next_pass: Some(next_pass.to_proto()),
            regroups_from_index: regroups_from.to_proto(),
            last_regrouped_index: last_regrouped.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            steps: proto.steps,
            last_replacing: proto.last_replacing_step,
            pass: live(proto.pass.unwrap_or_default())?,
            next_pass: live(proto.next_pass.unwrap_or_default())?,
            regroups_from: live(proto.regroups_from_index)?,
            last_regrouped: live(proto.last_regrouped_index)?,
        })
    }
}

impl Format for ErasureStep {
    type Proto = proto::ErasureStep;

    fn to_proto(&self) -> Self::Proto {
        let Self { shard, generation, number, through, skipped, replaces, regrouped } = self;
        proto::ErasureStep {
            shard: shard.to_proto(),
            generation: generation.to_proto(),
            number: *number,
            through_index: through.to_proto(),
            skipped: Some(skipped.to_proto()),
            regrouped_index: regrouped.to_proto(),
            old_root: replaces.as_ref().map(|(old, _)| old.to_proto()),
            new_root: replaces.as_ref().map(|(_, new)| new.to_proto()),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            shard: live(proto.shard)?,
            generation: live(proto.generation)?,
            number: proto.number,
            through: live(proto.through_index)?,
            skipped: required(proto.skipped)?,
            regrouped: live(proto.regrouped_index)?,
            replaces: match (proto.old_root, proto.new_root) {
                (None, None) => None,
                (old, new) => Some((required(old)?, required(new)?)),
            },
        })
    }
}

impl Format for HistoryRejection {
    type Proto = proto::HistoryRejection;

    fn to_proto(&self) -> Self::Proto {
        use proto::history_rejection::{NotDense, Reason};
        let reason = match self {
            Self::NotAtEnd { end } => Reason::NotAtEnd(end.to_proto()),
            Self::NotDense { partition, expected, found } => Reason::NotDense(NotDense {
                partition: Some(partition.to_proto()),
                expected_offset: expected.to_proto(),
                found_offset: found.to_proto(),
            }),
            Self::InputsChanged => Reason::InputsChanged(Unit {}),
            Self::Malformed => Reason::Malformed(Unit {}),
        };
        proto::HistoryRejection { reason: Some(reason) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        use proto::history_rejection::Reason;
        Ok(match proto.reason.ok_or(Malformed)? {
            Reason::NotAtEnd(end) => Self::NotAtEnd { end: live(end)? },
            Reason::NotDense(gap) => Self::NotDense {
                partition: required(gap.partition)?,
                expected: live(gap.expected_offset)?,
                found: live(gap.found_offset)?,
            },
            Reason::InputsChanged(Unit {}) => Self::InputsChanged,
            Reason::Malformed(Unit {}) => Self::Malformed,
        })
    }
}
