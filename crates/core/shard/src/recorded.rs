//! Tells whether what the catalog has recorded of a range is what this log holds in it.
//!
//! A term has one leader, so a cut's index and term nearly always settle that. But an old copy of a
//! disk can lead the same term apart, and cut at the same index.
//!
//! Invariant: a sound log always agrees, however late it asks. Only what follows from the log (I1) is
//! compared, and only with what this shard has sealed, which no move changes. What a fold, a sweep
//! or a topic's deletion may have taken from the catalog is not missed.

use weir_index::{History, Table};
use weir_types::{PartitionId, ShardId};

use crate::{Range, Shard};

impl Shard {
    /// `range` is the one that ends where the history of shard `id` does.
    pub fn agrees_with(
        &self,
        history: &History,
        id: ShardId,
        range: &Range,
        is_live: impl Fn(PartitionId) -> bool,
    ) -> bool {
        let mut spans = range.spans.iter().filter(|(partition, _)| is_live(**partition));
        let is_all_sealed = spans.all(|(&partition, span)| {
            history.holdings_of(partition).iter().any(|it| it.shard == id && it.end == span.end)
        });
        let mut holdings = history.holdings_in(id).filter(|it| is_live(it.partition));
        let goes_on_beyond = holdings.all(|holding| {
            let mut spans = self.spans(holding.partition);
            let next = spans.find(|(cut, _)| cut.is_none_or(|cut| cut > range.to.index));
            next.is_none_or(|(_, span)| span.base >= holding.end)
        });
        let root = history.roots(id).last();
        let own = root.filter(|it| it.name.level == 0 && it.name.range.to == range.to.index);
        is_all_sealed && goes_on_beyond && own.is_none_or(|it| range.looks_like(&it.table, is_live))
    }
}

impl Range {
    /// Two logs may have taken equally many records, but hardly of the same size and time.
    fn looks_like(&self, table: &Table, is_live: impl Fn(PartitionId) -> bool) -> bool {
        let newest = |partition| table.extents_of(partition).map(|it| it.max_timestamp).max();
        let mut spans = self.spans.iter().filter(|(partition, _)| is_live(**partition));
        table.extents().map(|it| it.bytes).sum::<u64>() == self.record_bytes
            && spans.all(|(&partition, span)| newest(partition) == Some(span.newest))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use weir_catalog::{PartitionAssignment, PlacementEpoch, ShardAssignment};
    use weir_index::{Attempt, Draft, Kind, Layout, ObjectKey, Parts, RangeName, Seal, Swept};
    use weir_log::{Entry, EntryKind};
    use weir_types::{
        BatchBuilder, CatalogVersion, LogIndex, Offset, Position, Term, Timestamp, TopicId,
    };

    use super::*;
    use crate::packing::Packer;
    use crate::{Contents, ShardCommand};

    const SCANS: PartitionId = PartitionId::new(TopicId(0), 0);
    const LABELS: PartitionId = PartitionId::new(TopicId(1), 0);
    const OWN: ShardId = ShardId(0);

    struct Log {
        shard: Shard,
        last: LogIndex,
        open: Contents,
    }

    impl Log {
        fn holding(partitions: &[PartitionId], from: Offset) -> Self {
            let shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
            let mut log = Self { shard, last: LogIndex(0), open: Contents::default() };
            log.assign(partitions, from);
            log
        }

        fn apply(&mut self, data: Bytes) {
            self.last = self.last.next();
            let position = Position { term: Term(1), index: self.last };
            let entry = Entry { position, kind: EntryKind::Command, data };
            let kept = self.shard.apply(&entry, |id, batch, outcome| {
                self.open.keep(id, batch, outcome, Term(1));
            });
            kept.unwrap();
        }

        fn assign(&mut self, partitions: &[PartitionId], from: Offset) {
            let placement_epoch = PlacementEpoch { from, ..PlacementEpoch::default() };
            let (start, floor) = Default::default();
            let told = |&id| PartitionAssignment { id, start, floor, placement_epoch };
            let assignment = ShardAssignment {
                version: CatalogVersion(self.last.0 + 1),
                writable: true,
                partitions: partitions.iter().map(told).collect(),
                ..ShardAssignment::default()
            };
            self.apply(ShardCommand::Adopt(assignment).encode());
        }

        /// Cuts a range of one entry, with a record for each of these, and records it.
        fn seal(&mut self, partitions: &[PartitionId], id: ShardId, history: &mut History) {
            let (mut packer, from) = (Packer::new(0), self.shard.last_cut());
            let batch = BatchBuilder::default().record(Timestamp(1), b"scan").build();
            for &partition in partitions {
                packer.push(partition, &batch);
            }
            self.apply(packer.finish().into());
            self.apply(ShardCommand::Cut { age: Duration::ZERO }.encode());

            let (cluster, generation, incarnation) = Default::default();
            let range =
                RangeName { cluster, generation, shard: id, incarnation, from, to: self.last };
            let draft = |kind| Draft::new(ObjectKey { range, attempt: Attempt(1), kind });
            let runs = std::mem::take(&mut self.open).finish().runs(|_| Default::default());
            let mut data = draft(Kind::Data(0));
            let extents = Layout::new(runs, None).objects.into_iter().flatten();
            let extents = Vec::from_iter(extents.map(|it| it.append_to(&mut data)));
            let data = data.close(Parts::Data(extents.clone())).object;
            let table = Table::new(vec![data], extents).unwrap().into();
            let checkpoint = draft(Kind::Checkpoint).close(Parts::Data(Vec::new())).object;
            let seal = Seal { range, last_term: Term(1), checkpoint, cut_at: None, table };
            history.record(seal, |_, end| Some(end)).unwrap();
        }

        fn agrees_with(&self, history: &History, live: &[PartitionId]) -> bool {
            let range = self.shard.range(history.recorded_end(OWN)).unwrap();
            self.shard.agrees_with(history, OWN, range, |it| live.contains(&it))
        }
    }

    /// One range for each list of partitions.
    fn sealed(ranges: &[&[PartitionId]]) -> (Log, History) {
        let (mut log, mut history) =
            (Log::holding(&[SCANS, LABELS], Offset(0)), History::default());
        ranges.iter().for_each(|partitions| log.seal(partitions, OWN, &mut history));
        (log, history)
    }

    fn fold(history: &mut History) {
        let fold = weir_index::next_fold(history, OWN, 2, Default::default(), Attempt(2));
        history.fold(fold.unwrap().0).unwrap();
    }

    #[test]
    fn a_sound_log_agrees_while_its_partition_moves_away_and_back() {
        let (mut log, mut history) = sealed(&[&[SCANS]]);
        Log::holding(&[SCANS], Offset(1)).seal(&[SCANS], ShardId(1), &mut history);
        assert_eq!(history.sealed_end(SCANS), Offset(2));
        assert!(log.agrees_with(&history, &[SCANS]));
        log.assign(&[], Offset(0));
        assert!(log.agrees_with(&history, &[SCANS]));
        log.assign(&[SCANS], Offset(2));
        assert!(log.agrees_with(&history, &[SCANS]));
    }

    #[test]
    fn a_sound_log_agrees_after_a_fold_and_after_a_deleted_topic_is_swept() {
        let (log, mut history) = sealed(&[&[SCANS, LABELS], &[SCANS, LABELS]]);
        let (reached, deleted) = (vec![(LABELS, Offset(2))], vec![LABELS]);
        let (roots, checkpoints_through) = Default::default();
        history.forget(&Swept { shard: OWN, reached, deleted, roots, checkpoints_through });
        assert!(log.agrees_with(&history, &[SCANS]));
        fold(&mut history);
        assert!(log.agrees_with(&history, &[SCANS]));
    }

    #[test]
    fn a_log_with_more_or_fewer_records_disagrees_even_after_a_fold() {
        let (one, two): (&[_], &[_]) = (&[SCANS], &[SCANS, LABELS]);
        for (own, forks) in
            [([one, one], [one, two]), ([one, two], [one, one]), ([one, two], [two, two])]
        {
            let ((log, _), (_, mut history)) = (sealed(&own), sealed(&forks));
            assert!(!log.agrees_with(&history, two));
            fold(&mut history);
            assert!(!log.agrees_with(&history, two));
        }
    }
}
