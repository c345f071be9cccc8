//! Eras: the operator numbers each restore from a copy of the bucket.
//!
//! A copy may have no trace of the lost cluster's last revivals and restores, so nothing in it can
//! say which numbers are free. Each era therefore owns a *band* of every kind of number.
//!
//! Invariant (P3): a cluster gives out only numbers that are below the next era's bands. A disaster
//! that would skip further is refused.
//!
//! | number | era N begins at | a band has room for |
//! |---|---|---|
//! | offset | 2⁵² + N × 2⁴⁸, which JavaScript can count | 65,536 holes |
//! | leader epoch | (512 + N × 96) × 2²⁰ | 96 incarnations of a shard |
//! | topic id | 2³⁰ + N × 2²⁷ | 1,023 restores or revivals of the catalog |
//! | producer id | 2³⁷ + N × 2³³, which leaves room for its owner | 15 of those |
//! | generation | N × 1,000 | |
//! | archive segment, catalog version | N × 2⁴⁸ | |
//!
//! A cluster is founded in era 0. Its bands are wide, since they hold all that cluster version 4 could
//! give out, which skipped by the clock as far as 2⁵², 2²⁹, 2³⁰ and 2³⁷.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use weir_types::{
    BootId, CatalogVersion, Generation, Incarnation, Offset, ProducerId, ShardId, TopicId,
    UNSEALED_OFFSET_LIMIT,
};

use crate::backlog::MAX_UNARCHIVED_COMMANDS;
use crate::command::PRODUCER_ID_BLOCK;
use crate::{ArchiveSegmentNumber, Catalog, EpochShift, PlacementEpoch, Rejection, Topic};

const GENERATIONS: u32 = 1000;
const SEGMENTS: u64 = 1 << 48;
const VERSIONS: u64 = 1 << 48;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Era(pub u32);

/// One number of each kind that clients see.
#[derive(Clone, Copy)]
struct Numbers {
    offset: u64,
    epoch: u64,
    topic: u64,
    producer: u64,
}

impl Era {
    pub const LAST: Self = Self(15);

    pub fn of_segment(segment: ArchiveSegmentNumber) -> Self {
        Self((segment.0 / SEGMENTS) as u32)
    }

    pub fn first_segment(self) -> ArchiveSegmentNumber {
        ArchiveSegmentNumber(u64::from(self.0) * SEGMENTS)
    }

    pub fn first_generation(self) -> Generation {
        Generation(self.0 * GENERATIONS)
    }

    /// Where every partition goes on once a restore into this era is resumed.
    pub fn first_offset(self) -> Offset {
        Offset(self.floor().offset)
    }

    fn floor(self) -> Numbers {
        let era = u64::from(self.0);
        Numbers {
            offset: (1 << 52) + (era << 48),
            epoch: (512 + era * 96) * Incarnation::TERMS,
            topic: (1 << 30) + (era << 27),
            producer: (1 << 37) + (era << 33),
        }
    }

    /// The last era has no successor to leave numbers to.
    fn ceiling(self) -> Numbers {
        let all = u64::MAX;
        let none = Numbers { offset: all, epoch: all, topic: all, producer: all };
        if self < Self::LAST { Self(self.0 + 1).floor() } else { none }
    }
}

impl fmt::Display for Era {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Only one that a restore can begin.
impl FromStr for Era {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let era =
            text.trim().parse().ok().map(Self).filter(|it| (Self(1)..=Self::LAST).contains(it));
        era.ok_or_else(|| format!("give a whole number from 1 to {}", Self::LAST))
    }
}

impl Catalog {
    pub fn era(&self) -> Era {
        Era(self.generation.0 / GENERATIONS)
    }

    /// Turns a wholly archived catalog into the first of `era`, whose archive has no segment yet.
    pub fn begin_era(&mut self, era: Era, brokers: u16, by: BootId) {
        assert!(self.era() < era && era <= Era::LAST, "era {era} is not free");
        self.archive.through =
            self.archive.through.max(CatalogVersion(u64::from(era.0) * VERSIONS));
        self.begin_generation(brokers, by);
        (self.archive.next_segment, self.archive.claim) =
            (era.first_segment(), era.first_segment());
        (self.generation, self.unseen_disasters) = (era.first_generation(), 0);

        // Nothing held version 4 to its bands, so what the copy itself shows counts too.
        let (floor, used) = (era.floor(), self.used());
        let incarnation = floor.epoch.max(used.epoch).div_ceil(Incarnation::TERMS);
        for progress in Arc::make_mut(&mut self.progress) {
            progress.incarnation = Incarnation(incarnation as u32);
        }
        self.next_producer = self.next_producer.max(ProducerId(floor.producer));
        let topics = Arc::make_mut(&mut self.topics);
        topics.purged = Arc::default();
        topics.used_names.raise_all(|it| it.max(era.first_offset()));
        topics.next_id = topics.next_id.max(TopicId(floor.topic as u32));
        for id in topics.ids() {
            let topic = topics.get_mut(id).expect("its id is listed");
            // The resumption and an added partition each go on one hole further.
            let below = Offset(floor.offset - UNSEALED_OFFSET_LIMIT);
            topic.unseen_offsets_end = below.max(topic.unseen_offsets_end + topic.fresh_start.0);
            topic.fresh_start = Offset(UNSEALED_OFFSET_LIMIT);
            topic.placement_epochs.iter_mut().for_each(|it| it.shift = EpochShift(0));
        }
    }

    /// How many more restores, or revivals of the catalog and every shard, this era has room for.
    pub fn disasters_left(&self) -> u64 {
        let (left, added) = (self.left(), self.skip_for_added_partitions());
        let epochs = (1 + added / UNSEALED_OFFSET_LIMIT) * Incarnation::TERMS;
        let ids = left.topic.min(left.producer / PRODUCER_ID_BLOCK);
        // The last one must leave ids to give out.
        let by_ids = (ids / u64::from(MAX_UNARCHIVED_COMMANDS)).saturating_sub(1);
        (left.offset / added).min(left.epoch / epochs).min(by_ids)
    }

    pub fn check_room_for_a_disaster(&self) -> Result<(), Rejection> {
        self.check_room(self.disasters_left() > 0)
    }

    pub(crate) fn check_room_to_revive(&self, shard: ShardId) -> Result<(), Rejection> {
        let (left, is_behind) =
            (self.left(), self.shard_incarnation(shard) < self.highest_incarnation());
        let has_epochs = is_behind || left.epoch >= Incarnation::TERMS;
        self.check_room(has_epochs && left.offset >= 2 * UNSEALED_OFFSET_LIMIT)
    }

    pub(crate) fn check_room_for_ids(&self) -> Result<(), Rejection> {
        let Numbers { topic, producer, .. } = self.era().ceiling();
        let has_producers = (self.next_producer + PRODUCER_ID_BLOCK).0 <= producer;
        self.check_room(has_producers && u64::from(self.topics.next_id.0) < topic)
    }

    /// For a topic that is to begin at that offset.
    pub(crate) fn check_room_for_offsets(&self, first: Offset) -> Result<(), Rejection> {
        self.check_room((first + UNSEALED_OFFSET_LIMIT).0 <= self.era().ceiling().offset)
    }

    fn check_room(&self, has_room: bool) -> Result<(), Rejection> {
        match has_room {
            true => Ok(()),
            false => Err(Rejection::EraUsedUp(self.era().0)),
        }
    }

    fn left(&self) -> Numbers {
        let (ceiling, used) = (self.era().ceiling(), self.used());
        Numbers {
            offset: ceiling.offset.saturating_sub(used.offset),
            epoch: ceiling.epoch.saturating_sub(used.epoch),
            topic: ceiling.topic.saturating_sub(used.topic),
            producer: ceiling.producer.saturating_sub(used.producer),
        }
    }

    /// Bounds on what the logs may have given out, also in a partition that is added to any shard.
    fn used(&self) -> Numbers {
        let purged = self.topics.purged.iter().flat_map(|it| it.places.iter().map(|it| it.1));
        let floors = self.topics.used_names.iter().map(|(_, it)| it.floor);
        let (mut offset, mut shift) =
            (floors.max().unwrap_or_default(), purged.fold(EpochShift(0), Ord::max));
        // Every status asks for this. Both lists are sorted, so neither is searched.
        let mut sealed = self.history.partitions().peekable();
        for topic in self.topics.iter() {
            let ends = topic.partitions().zip(topic.numberings.iter()).map(|(id, numbering)| {
                while sealed.next_if(|it| it.0 < id).is_some() {}
                let end = sealed.next_if(|it| it.0 == id).map_or(Offset(0), |it| it.1);
                let end = numbering.past_holes(end, self.version);
                debug_assert_eq!(end, self.sealed_end_past_holes(id));
                end
            });
            offset = ends.fold(offset.max(topic.new_numbering(topic.fresh_start).start), Ord::max);
            let shifts = topic.placement_epochs.iter().map(|it| it.shift);
            let added = PlacementEpoch::first(topic.fresh_start);
            shift = shifts
                .fold(shift.max(added.raised_by(topic.epochs_skipped_by_time()).shift), Ord::max);
        }
        let terms = u64::from(self.highest_incarnation().next().0) * Incarnation::TERMS;
        Numbers {
            offset: (offset + UNSEALED_OFFSET_LIMIT).0,
            epoch: terms.saturating_add_signed(shift.0),
            topic: self.topics.next_id.0.into(),
            producer: self.next_producer.0,
        }
    }
}

impl Topic {
    /// What an added partition's epochs skip if version 4 has restored the topic from a copy. That set
    /// `unseen_offsets_end` by the clock, and skipped epochs in step. An era's are in its shards' terms.
    pub(crate) fn epochs_skipped_by_time(&self) -> u64 {
        Some(self.unseen_offsets_end.0).filter(|&it| it <= 1 << 52).map_or(0, |it| it >> 23)
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{BrokerId, ClusterId};

    use super::*;
    use crate::{Command, Founding};

    fn create(catalog: &mut Catalog, name: &str) -> Result<(), Rejection> {
        let (name, settings) = (name.into(), Vec::new());
        let command = Command::CreateTopic { name, partitions: 1, settings, validate_only: false };
        catalog.apply(command).map(drop)
    }

    fn with_a_topic() -> Catalog {
        let (cluster, version, broker) =
            (ClusterId(1), weir_types::ClusterVersion::NEWEST, BrokerId(0));
        let mut catalog =
            Catalog::found(Founding { cluster, brokers: 1, shards: 1, replicas: 1, version });
        catalog.apply(Command::Register { broker, info: Default::default() }).unwrap();
        create(&mut catalog, "scans").unwrap();
        catalog
    }

    #[test]
    fn no_id_of_the_next_era_is_given_out() {
        let (mut catalog, used_up) = (with_a_topic(), Err(Rejection::EraUsedUp(0)));
        catalog.next_producer = ProducerId(Era(1).floor().producer - PRODUCER_ID_BLOCK);
        assert!(catalog.apply(Command::ReserveProducerIds).is_ok());
        assert_eq!(catalog.apply(Command::ReserveProducerIds).map(drop), used_up);

        let mut catalog = with_a_topic();
        Arc::make_mut(&mut catalog.topics).next_id = TopicId(Era(1).floor().topic as u32 - 1);
        assert_eq!(create(&mut catalog, "last"), Ok(()));
        assert_eq!(create(&mut catalog, "beyond"), used_up);
    }

    /// It skipped to these numbers if the clock said 2061 or later, and then for eight disasters.
    #[test]
    fn era_0_has_room_beyond_the_farthest_skip_of_version_4() {
        let mut catalog = with_a_topic();
        catalog.next_producer = ProducerId(1 << 37);
        let topics = Arc::make_mut(&mut catalog.topics);
        topics.next_id = TopicId(1 << 30);
        topics.get_mut(TopicId(0)).unwrap().unseen_offsets_end = Offset(1 << 52);
        (0..8).for_each(|_| catalog.begin_generation(1, BootId(0)));
        assert!(catalog.used().epoch > 1 << 29);
        assert_eq!(catalog.disasters_left(), 7);
    }

    #[test]
    fn clients_can_count_every_number_of_the_last_era() {
        let end = Era(Era::LAST.0 + 1).floor();
        assert!(end.offset <= 1 << 53 && end.epoch <= 1 << 31);
        assert!(end.topic < 1 << 32 && end.producer <= 1 << 38);
    }

    #[test]
    fn only_an_era_that_a_restore_can_begin_is_understood() {
        assert_eq!(["1", "15\r"].map(str::parse), [Ok(Era(1)), Ok(Era::LAST)]);
        assert!(["", "0", "16", "-1", "2.0", "two"].iter().all(|it| it.parse::<Era>().is_err()));
    }
}
