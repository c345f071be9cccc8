//! The format of a checkpoint. Every one is taken at a cut, so it holds nothing of an open range.

use weir_catalog::{MoveId, PlacementEpoch, pack_unarchived_topics, unpack_unarchived_topics};
use weir_proto::records::Unit;
use weir_proto::shard as proto;
use weir_proto::shard::outgoing_move::Stage;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, decode, live, required};
use weir_types::{LogIndex, PartitionId, TopicId};

use super::require;
use crate::delta::Layer;
use crate::ledger::Ledger;
use crate::ledger::allowance::Allowance;
use crate::ledger::partition::{Partition, Span};
use crate::producers::Uptime;
use crate::producers::format::{pack_table, unpack_table};
use crate::too_old::Age;
use crate::{Clock, MoveStage, OutgoingMoves, version_4};

impl Format for Ledger {
    type Proto = proto::Ledger;

    fn to_proto(&self) -> Self::Proto {
        let Self {
            adopted,
            writable,
            groups,
            transactions,
            outgoing_moves,
            topics,
            deleted_topics,
            last_undeletion,
            unarchived,
            unarchived_arrivals,
            partitions,
            is_too_old,
            is_assigned,
            is_at_version_7,
            is_at_version_8,
            clock,
            census: _,
            arriving: _,
            sweep: _,
            dated_cuts,
            odd_millis,
            allowance,
            log_digest,
        } = self;
        let mut partitions = Vec::from_iter(partitions.iter());
        partitions.sort_unstable_by_key(|&(id, _)| id);
        proto::Ledger {
            catalog_version: adopted.to_proto(),
            is_writable: *writable,
            topics: topics.to_proto(),
            deleted_topics: deleted_topics.to_proto(),
            last_undeletion_version: last_undeletion.to_proto(),
            unarchived_topics: pack_unarchived_topics(unarchived),
            unarchived_arrivals: unarchived_arrivals.pack(),
            partitions: partitions
                .into_iter()
                .map(|it| pack_partition(it, clock.horizon))
                .collect(),
            outgoing_moves: outgoing_moves.0.iter().map(pack_outgoing_move).collect(),
            groups: Some(groups.to_proto()),
            transactions: Some(transactions.to_proto()).filter(|it| *it != Default::default()),
            uptime_millis: u64::from(clock.now.0) * 1000 + u64::from(*odd_millis),
            retry_window_seconds: (*is_assigned || *is_too_old).then_some(clock.retry_window),
            is_at_version_6: *is_assigned,
            is_at_version_7: *is_at_version_7,
            is_at_version_8: *is_at_version_8,
            horizon_seconds: clock.horizon.0,
            dated_cuts: dated_cuts
                .iter()
                .map(|(index, at)| proto::ledger::DatedCut { index: index.0, uptime_seconds: at.0 })
                .collect(),
            deltas: Vec::new(),
            allowance: Some(allowance.to_proto()),
            log_digest: log_digest.to_proto(),
        }
    }

    fn from_proto(mut proto: Self::Proto) -> Decoded<Self> {
        let deltas = std::mem::take(&mut proto.deltas);
        let whole = Self::default().followed_by(proto)?;
        deltas.iter().try_fold(whole, |base, delta| base.followed_by(decode::<Layer>(delta)?.0))
    }
}

impl Ledger {
    /// Nothing is left of this one but the rows of the tables that `proto` has only in part.
    fn followed_by(mut self, proto: proto::Ledger) -> Decoded<Self> {
        let age = Age::of(&proto);
        let topics: Vec<TopicId> = live(proto.topics)?;
        require(topics.is_sorted() && proto.deleted_topics.is_sorted())?;
        let has_producer_table = proto.retry_window_seconds.is_some();
        let clock = Clock {
            now: Uptime((proto.uptime_millis / 1000).try_into().map_err(|_| Malformed)?),
            horizon: Uptime(proto.horizon_seconds),
            retry_window: proto.retry_window_seconds.unwrap_or(Clock::default().retry_window),
        };
        let unpack =
            |it| unpack_partition(it, &mut self, (!has_producer_table).then_some(clock.now));
        let partitions = unpack_map(proto.partitions, unpack)?;
        let Self { partitions: replaced, census, mut sweep, .. } = self;
        replaced.values().for_each(|it| sweep.abandon(it.producers.table.clone()));

        require(clock.horizon <= clock.now)?;
        let mut ledger = Self {
            adopted: live(proto.catalog_version)?,
            writable: proto.is_writable,
            groups: required(proto.groups)?,
            transactions: live(proto.transactions.unwrap_or_default())?,
            outgoing_moves: OutgoingMoves(unpack_map(proto.outgoing_moves, unpack_outgoing_move)?),
            topics,
            deleted_topics: live(proto.deleted_topics)?,
            last_undeletion: live(proto.last_undeletion_version)?,
            unarchived: unpack_unarchived_topics(proto.unarchived_topics)?,
            unarchived_arrivals: live(proto.unarchived_arrivals.unwrap_or_default())?,
            partitions,
            is_too_old: age == Age::TooOld,
            is_assigned: age == Age::Current,
            is_at_version_7: proto.is_at_version_7,
            is_at_version_8: proto.is_at_version_8,
            clock,
            census,
            sweep,
            dated_cuts: proto
                .dated_cuts
                .iter()
                .map(|it| (LogIndex(it.index), Uptime(it.uptime_seconds)))
                .collect(),
            arriving: Default::default(),
            odd_millis: (proto.uptime_millis % 1000) as u16,
            allowance: required(proto.allowance)?,
            log_digest: live(proto.log_digest)?,
        };
        ledger.note_arrivals(Vec::from_iter(ledger.partitions.keys().copied()));
        Ok(ledger)
    }
}

/// The keys must rise, so that none comes twice.
fn unpack_map<P, K: Ord, V, M: FromIterator<(K, V)>>(
    protos: Vec<P>,
    unpack: impl FnMut(P) -> Decoded<(K, V)>,
) -> Decoded<M> {
    let pairs = protos.into_iter().map(unpack).collect::<Decoded<Vec<_>>>()?;
    require(pairs.is_sorted_by(|a, b| a.0 < b.0))?;
    Ok(pairs.into_iter().collect())
}

fn pack_partition(
    (id, partition): (&PartitionId, &Partition),
    horizon: Uptime,
) -> proto::Partition {
    let Partition { start, open, producers, placement_epoch, bytes_taken: _ } = partition;
    proto::Partition {
        id: Some(id.to_proto()),
        log_start_offset: start.to_proto(),
        log_end_offset: open.end.to_proto(),
        placement_epoch: (*placement_epoch != PlacementEpoch::default())
            .then(|| placement_epoch.to_proto()),
        producers: None,
        producer_table: Some(pack_table(producers, horizon)),
    }
}

/// The producers of a checkpoint from before cluster version 5 are `converted_at` its time.
fn unpack_partition(
    proto: proto::Partition,
    base: &mut Ledger,
    converted_at: Option<Uptime>,
) -> Decoded<(PartitionId, Partition)> {
    let id = required(proto.id)?;
    let producers = match converted_at {
        None => {
            let table = proto.producer_table.ok_or(Malformed)?;
            let earlier = match table.is_partial {
                true => base.partitions.remove(&id).ok_or(Malformed)?.producers.table,
                false => Default::default(),
            };
            unpack_table(table, earlier, &mut base.census)?
        }
        Some(now) => {
            required::<version_4::Producers>(proto.producers)?.convert(now, &mut base.census)
        }
    };
    let partition = Partition {
        start: live(proto.log_start_offset)?,
        open: Span::empty(live(proto.log_end_offset)?),
        producers,
        placement_epoch: proto.placement_epoch.map_or(Ok(PlacementEpoch::default()), live)?,
        bytes_taken: 0,
    };
    Ok((id, partition))
}

fn pack_outgoing_move(
    (partition, (id, stage)): (&PartitionId, &(MoveId, MoveStage)),
) -> proto::OutgoingMove {
    let stage = match stage {
        MoveStage::Open => Stage::Open(Unit {}),
        MoveStage::Frozen(cut) => Stage::FrozenAtIndex(cut.to_proto()),
        MoveStage::Final => Stage::Sealed(Unit {}),
    };
    let partition = Some(partition.to_proto());
    proto::OutgoingMove { partition, move_id: id.to_proto(), stage: Some(stage) }
}

fn unpack_outgoing_move(proto: proto::OutgoingMove) -> Decoded<(PartitionId, (MoveId, MoveStage))> {
    let stage = match proto.stage.ok_or(Malformed)? {
        Stage::Open(Unit {}) => MoveStage::Open,
        Stage::FrozenAtIndex(cut) => MoveStage::Frozen(live(cut)?),
        Stage::Sealed(Unit {}) => MoveStage::Final,
    };
    Ok((required(proto.partition)?, (live(proto.move_id)?, stage)))
}

impl Format for Allowance {
    type Proto = proto::Allowance;

    fn to_proto(&self) -> Self::Proto {
        let Self { taken, sealed, at_cuts } = self;
        let cuts = at_cuts.iter();
        let cuts = cuts.map(|&(at, records)| proto::allowance::Cut { index: at.0, records });
        proto::Allowance { sealed_records: *sealed, cuts: cuts.collect(), records: *taken }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::Allowance { sealed_records: sealed, cuts, records: taken } = proto;
        // The counts must only rise, and leave room to go on rising.
        let at_cuts = cuts.iter().map(|cut| cut.records);
        require([sealed].into_iter().chain(at_cuts).chain([taken, u64::MAX / 2]).is_sorted())?;
        let at_cuts = cuts.into_iter().map(|cut| Ok((live(cut.index)?, cut.records)));
        Ok(Self { taken, sealed, at_cuts: at_cuts.collect::<Decoded<_>>()? })
    }
}
