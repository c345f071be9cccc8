//! Reads what a surviving replica's log holds, a range at a time, so that it can be sealed.
//!
//! Entries that the replica knows to be committed give the records that clients saw, at the same
//! offsets (I1). Later ones were probably acknowledged too, but a leader that this replica never
//! heard of may have replaced them. Invariant (P3): their records are kept only beyond the hole.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use weir_catalog::{LoggedArrivals, UnarchivedTopics};
use weir_index::{FinishedRun, RetentionClass};
use weir_log::Entry;
use weir_transaction::AbortedByPartition;
use weir_types::format::Undecodable;
use weir_types::{
    Aborted, BatchView, CatalogVersion, LeaderEpoch, LogDigest, LogIndex, Offset, PartitionId,
    Position, Stripped, Term, TopicId, UNSEALED_OFFSET_LIMIT,
};

use crate::ledger::Ledger;
use crate::{AppendOutcome, Appended, Applied, Contents, Shard};

/// The next range of a survivor's log.
#[derive(Clone, Debug)]
pub struct Salvage {
    pub from: LogIndex,
    /// The checkpoint at `from`.
    pub before: Bytes,
    /// It ends here, or if it is committed, at any earlier cut.
    pub through: LogIndex,
    pub certainty: Certainty,
    /// The records below a partition's start here are left out. Past the hole they would be read again.
    pub starts: BTreeMap<PartitionId, Offset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Certainty {
    Committed,
    /// The records take the leader epoch of this term, since clients may have seen a higher one
    /// than their own.
    Uncertain(Term),
}

pub struct Salvaged {
    pub to: Position,
    /// Of the whole log through `to`.
    pub log_digest: Option<LogDigest>,
    pub end: RangeEnd,
    contents: Contents,
    aborted: AbortedByPartition,
    /// The checkpoint at `to`.
    pub after: Bytes,
    /// As of the last assignment up to there.
    pub unarchived: UnarchivedTopics,
    /// The version of the assignment that had those.
    pub adopted: CatalogVersion,
    pub arrivals: LoggedArrivals,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeEnd {
    /// Every replica ends a range here.
    Cut,
    /// It is where the salvage was to stop.
    Limit,
    /// The next entry cannot be read.
    Damage,
}

impl Salvaged {
    pub fn runs(&self, retention_class: impl Fn(TopicId) -> RetentionClass) -> Vec<FinishedRun> {
        self.contents.runs(&self.aborted, retention_class)
    }
}

impl Salvage {
    /// `read` gives entries of the log from an index on, and none if the first is damaged.
    pub fn run<E: From<Undecodable>>(
        self,
        mut read: impl FnMut(LogIndex) -> Result<Vec<Entry>, E>,
    ) -> Result<Salvaged, E> {
        let mut shard = Shard::restore(self.from, self.before.clone())?;
        let (mut contents, mut firsts) = (Contents::default(), BTreeMap::new());
        let mut trimmed = BTreeMap::new();
        let mut last = Position { index: self.from, ..Position::default() };
        let end = 'range: loop {
            if last.index >= self.through {
                break RangeEnd::Limit;
            }
            let entries = read(last.index.next())?;
            if entries.is_empty() {
                break RangeEnd::Damage;
            }
            for entry in entries.iter().filter(|entry| entry.position.index <= self.through) {
                last = entry.position;
                let applied = shard.apply(entry, |partition, batch, outcome| {
                    let AppendOutcome::Appended(at, shift) = outcome else { return };
                    firsts.entry(partition).or_insert(at.base);
                    let end = at.base + batch.header.offsets().into();
                    let start = self.starts.get(&partition).copied().unwrap_or_default();
                    let base = start.clamp(at.base, end);
                    let outcome = AppendOutcome::Appended(Appended { base, ..at }, shift);
                    let (outcome, term) = self.certainty.place(outcome, last.term);
                    if base == at.base {
                        return contents.keep(partition, batch, outcome, term);
                    }
                    trimmed.insert(partition, base);
                    if base < end {
                        let rest = without_first(batch, (base.0 - at.base.0) as u32);
                        let mut rest = BatchView::first_of(&rest).expect("it is a batch").strip();
                        rest.header.arrival = batch.header.arrival;
                        contents.keep(partition, &rest, outcome, term);
                    }
                })?;
                if matches!(applied, Applied::Cut(_)) && self.certainty == Certainty::Committed {
                    break 'range RangeEnd::Cut;
                }
            }
        };
        if shard.last_cut() < last.index {
            shard.cut_at(last);
        }
        let aborted = self.certainty.place_aborts(&shard, &firsts, &trimmed);
        if self.certainty != Certainty::Committed {
            let Ledger { partitions, clock, census, .. } = &mut shard.ledger;
            for (id, &end) in &trimmed {
                if let Some(partition) = partitions.get_mut(id) {
                    partition.producers.disown(firsts[id]..end, clock.now, census);
                }
            }
            shard.skip_a_hole(firsts.into_iter());
        }
        let (after, unarchived) = (shard.copy_ledger().encode(), shard.unarchived_topics().clone());
        let (adopted, log_digest, contents) =
            (shard.adopted(), shard.log_digest(), contents.finish());
        let arrivals = shard.logged_arrivals();
        Ok(Salvaged {
            to: last,
            arrivals,
            log_digest,
            end,
            contents,
            aborted,
            after,
            unarchived,
            adopted,
        })
    }
}

fn without_first(batch: &Stripped, count: u32) -> Vec<u8> {
    let mut whole = BytesMut::new();
    batch.write(&mut whole, Offset(0), LeaderEpoch(0));
    let rest = BatchView::first_of(&whole).and_then(|whole| whole.without_first(count));
    rest.expect("every batch in a log has been validated")
}

impl Certainty {
    /// `firsts` has where each partition's records in the range begin, and `trimmed` where those that are kept do.
    fn place_aborts(
        self,
        shard: &Shard,
        firsts: &BTreeMap<PartitionId, Offset>,
        trimmed: &BTreeMap<PartitionId, Offset>,
    ) -> AbortedByPartition {
        let mut aborted = AbortedByPartition::new();
        for (id, all) in shard.unsealed().iter().flat_map(|range| range.aborted.iter()) {
            let place = |offset| match self {
                Self::Uncertain(_) if offset >= firsts[id] => offset + UNSEALED_OFFSET_LIMIT,
                _ => offset,
            };
            let placed =
                |it: &Aborted| Aborted { marker: place(it.marker), first: place(it.first), ..*it };
            for kept in all.iter().filter(|it| Some(&it.marker) >= trimmed.get(id)) {
                aborted.entry(*id).or_default().push(placed(kept));
            }
        }
        aborted
    }

    fn place(self, outcome: AppendOutcome, term: Term) -> (AppendOutcome, Term) {
        match (self, outcome) {
            (Self::Uncertain(term), AppendOutcome::Appended(at, shift)) => {
                let base = at.base + UNSEALED_OFFSET_LIMIT;
                (AppendOutcome::Appended(Appended { base, ..at }, shift), term)
            }
            _ => (outcome, term),
        }
    }
}
