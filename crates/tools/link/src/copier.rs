//! Turns what is fetched from one partition into batches for Weir.
//!
//! Invariant: each batch that it makes begins where the one before ended, and together they hold just the
//! committed records of those offsets.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;

use crate::batch::{self, Batch, NO_TIME, Record, WIDEST, batches};

/// Weir takes no more of them until it has sealed.
const WIDE_GAPS_AT_ONCE: usize = 3;

/// One partition's answer to a fetch at `read_committed`.
#[derive(Default)]
pub struct Fetched {
    pub records: Bytes,
    /// The first offset and the producer of each aborted transaction among them.
    pub aborted: Vec<(i64, i64)>,
    pub stable_end: i64,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Copier {
    /// Where Weir's partition ends, once it has all the batches that were made.
    pub end: i64,
    /// Where the next fetch begins. No committed record lies between the two.
    pub next: i64,
    /// The source's leader epoch when it was last found to have what Weir has.
    pub epoch: i32,
}

/// What a partition has at one offset.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Found {
    /// A committed one.
    Record(Record),
    /// With its time. The marker of a gap has that of the source's batch at its last offset.
    Marker(i64),
    Aborted,
    #[default]
    Nothing,
}

pub enum Taken {
    Batches(Vec<Bytes>),
    /// A leader of this later epoch may have replaced records that were copied. The copier is of no more use.
    NewLeader(i32),
}

impl Copier {
    pub fn take(&mut self, fetched: &Fetched) -> Result<Taken> {
        let (mut made, mut time) = (Vec::new(), None);
        for batch in fetched.judged() {
            let (batch, is_committed) = batch?;
            let offsets = batch.offsets();
            if batch.leader_epoch() > self.epoch {
                return Ok(Taken::NewLeader(batch.leader_epoch()));
            }
            if offsets.end <= self.next {
                continue;
            }
            if is_committed && !self.copy(batch, &mut made)? {
                return Ok(Taken::Batches(made));
            }
            (self.next, time) = (offsets.end, Some(batch.max_timestamp()));
        }
        // Any other gap becomes a part of the next record's batch.
        let next = self.next;
        if next >= fetched.stable_end
            && next > self.end
            && self.bring_within_reach(next - 1, next, &mut made)
        {
            made.push(batch::gap(self.end..next, time));
            self.end = next;
        }
        Ok(Taken::Batches(made))
    }

    /// False if the gap before the batch is still too wide.
    fn copy(&mut self, batch: Batch, made: &mut Vec<Bytes>) -> Result<bool> {
        let offsets = batch.offsets();
        if (offsets.start, self.next) == (self.end, self.end)
            && let Some(bytes) = batch.as_it_is()
        {
            made.push(bytes);
            self.end = offsets.end;
            return Ok(true);
        }
        let mut records = batch.records()?;
        records.retain(|it| it.offset >= self.next);
        let Some((first, last)) = records.first().zip(records.last()) else { return Ok(true) };
        if !self.bring_within_reach(first.offset, last.offset + 1, made) {
            self.next = first.offset;
            return Ok(false);
        }
        made.push(batch.rewritten(self.end, &records)?);
        self.end = last.offset + 1;
        Ok(true)
    }

    /// Skips offsets before `first`, until one batch can reach to `end`. It goes by multiples of the widest gap,
    /// by which a later link can tell that no record has been copied yet.
    fn bring_within_reach(&mut self, first: i64, end: i64, made: &mut Vec<Bytes>) -> bool {
        for _ in 0..WIDE_GAPS_AT_ONCE {
            if end - self.end > WIDEST && self.end < first {
                let to = first.min((self.end / WIDEST + 1) * WIDEST);
                made.push(batch::gap(self.end..to, None));
                self.end = to;
            }
        }
        end - self.end <= WIDEST || self.end == first
    }
}

impl Fetched {
    pub fn at(&self, offset: i64) -> Result<Found> {
        for batch in self.judged() {
            let (batch, is_committed) = batch?;
            if batch.offsets().end > offset {
                return Ok(match batch.records()?.into_iter().find(|it| it.offset == offset) {
                    Some(it) if is_committed => Found::Record(it),
                    Some(it) if batch.is_a_true_marker() && it.time != NO_TIME => {
                        Found::Marker(it.time)
                    }
                    Some(_) if !batch.is_control() => Found::Aborted,
                    _ => Found::Nothing,
                });
            }
        }
        Ok(Found::Nothing)
    }

    /// The committed records from this offset on, and where the next fetch begins.
    pub fn committed_from(&self, offset: i64) -> Result<(Vec<Record>, i64)> {
        let (mut records, mut next) = (Vec::new(), offset);
        for batch in self.judged() {
            let (batch, is_committed) = batch?;
            if is_committed {
                records.extend(batch.records()?.into_iter().filter(|it| it.offset >= offset));
            }
            next = next.max(batch.offsets().end);
        }
        Ok((records, next))
    }

    /// Drops the batches from the first that has a gap which may not be crossed, in it or before it. True if there is one.
    pub fn cut_at_a_gap(
        &mut self,
        mut next: i64,
        may_cross: impl Fn(Range<i64>) -> bool,
    ) -> Result<bool> {
        let (mut kept, mut is_cut) = (0, false);
        for batch in self.judged() {
            let (batch, is_committed) = batch?;
            let Range { start, end } = batch.offsets();
            let mut is_barred_from = |held: Range<i64>| {
                let gap = next..held.start;
                next = next.max(held.end);
                !gap.is_empty() && !may_cross(gap)
            };
            // What an aborted batch has lost was aborted too.
            is_cut = if batch.is_dense() || !(is_committed || batch.is_control()) {
                is_barred_from(start..end)
            } else {
                batch.records()?.iter().any(|it| is_barred_from(it.offset..it.offset + 1))
                    || is_barred_from(end..end)
            };
            // A Weir's marker in the place of compacted records may have a tombstone's offset.
            if batch.is_control() && !batch.is_a_true_marker() {
                is_cut |= !may_cross(end - 1..end);
            }
            if is_cut {
                break;
            }
            kept += batch.size();
        }
        self.records.truncate(kept);
        Ok(is_cut)
    }

    /// Each batch, and whether it has committed records, by the rule of Kafka's own consumer.
    fn judged(&self) -> impl Iterator<Item = Result<(Batch<'_>, bool)>> {
        let (mut to_come, mut aborting) = (self.aborted.clone(), BTreeSet::new());
        to_come.sort_by(|a, b| b.cmp(a));
        batches(&self.records).map(move |batch| {
            let batch = batch?;
            while let Some((_, producer)) = to_come.pop_if(|it| it.0 < batch.offsets().end) {
                aborting.insert(producer);
            }
            let aborted = batch.transactor().filter(|it| aborting.contains(it));
            if let Some(producer) = aborted
                && batch.is_an_abort()?
            {
                aborting.remove(&producer);
            }
            Ok((batch, aborted.is_none() && !batch.is_control()))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use weir_client::compression::Compression;
    use weir_types::{BatchRules, Timestamp};

    use super::*;

    /// A source's partition, with transactions that overlap, batches that compaction has thinned, and wide gaps.
    #[derive(Default)]
    struct Log {
        batches: Vec<(Range<i64>, Vec<u8>)>,
        /// Each one's first offset, producer and marker.
        aborted: Vec<(i64, i64, i64)>,
        committed: BTreeMap<i64, Record>,
        end: i64,
    }

    impl Log {
        fn random(dice: &mut StdRng) -> Self {
            let (mut log, mut open) = (Self::default(), BTreeMap::<i64, Vec<Record>>::new());
            for _ in 0..40 {
                log.end += [0, 0, 0, 0, 0, 7, WIDEST - 3, 5 * WIDEST][dice.random_range(0..8)];
                let transactor = Some(dice.random_range(0..4)).filter(|&it| it > 0);
                if let Some(producer) = transactor.filter(|_| dice.random_bool(0.4)) {
                    log.decide(producer, open.remove(&producer).unwrap_or_default(), dice.random());
                    continue;
                }
                let offsets = log.end..log.end + dice.random_range(1..6);
                let (kept, thinning) =
                    (dice.random_range(offsets.clone()), dice.random_range(0..2));
                let left = Vec::from_iter(
                    offsets.clone().filter(|&it| it == kept || dice.random_range(0..2) >= thinning),
                );
                let records = Vec::from_iter(left.into_iter().map(|offset| {
                    let body = vec![1, 2, offset as u8, 0].into();
                    Record { offset, time: dice.random_range(0..1000), body }
                }));
                let codec = Compression::ALL[dice.random_range(0..5)];
                log.push(
                    offsets.clone(),
                    batch::of_source(offsets, &records, codec, (transactor, false)),
                );
                match transactor {
                    Some(producer) => open.entry(producer).or_default().extend(records),
                    None => log.committed.extend(records.into_iter().map(|it| (it.offset, it))),
                }
            }
            open.into_iter().for_each(|(producer, all)| log.decide(producer, all, dice.random()));
            log
        }

        fn decide(&mut self, producer: i64, records: Vec<Record>, commits: bool) {
            let (offset, body) = (self.end, vec![8, 0, 0, 0, commits.into(), 1, 0].into());
            let marker = [Record { offset, time: 0, body }];
            let role = (Some(producer), true);
            self.push(
                offset..offset + 1,
                batch::of_source(offset..offset + 1, &marker, Compression::None, role),
            );
            match commits {
                true => self.committed.extend(records.into_iter().map(|it| (it.offset, it))),
                false => {
                    self.aborted.extend(records.first().map(|it| (it.offset, producer, offset)))
                }
            }
        }

        fn push(&mut self, offsets: Range<i64>, bytes: Vec<u8>) {
            self.end = offsets.end;
            self.batches.push((offsets, bytes));
        }

        fn fetch(&self, from: i64, bytes: usize) -> Fetched {
            let later = || self.batches.iter().filter(|it| it.0.end > from);
            let bytes = bytes.max(later().next().map_or(0, |it| it.1.len()));
            let aborted = self.aborted.iter().filter(|it| it.2 >= from).map(|it| (it.0, it.1));
            let records = later().flat_map(|it| it.1.iter().copied()).take(bytes).collect();
            Fetched { records, aborted: aborted.collect(), stable_end: self.end }
        }
    }

    #[test]
    fn weir_gets_each_committed_record_at_its_offset_however_often_the_link_is_killed() {
        for seed in 0..300 {
            let mut dice = StdRng::seed_from_u64(seed);
            let log = Log::random(&mut dice);
            let (mut copier, mut end, mut copied) =
                (Copier { end: 0, next: 0, epoch: 0 }, 0, BTreeMap::new());
            while end < log.end {
                let fetched = log.fetch(copier.next, dice.random_range(0..600));
                let Ok(Taken::Batches(mut made)) = copier.take(&fetched) else {
                    panic!("seed {seed}")
                };
                let is_killed = dice.random_bool(0.2);
                if is_killed {
                    made.truncate(dice.random_range(0..=made.len()));
                }
                for bytes in made {
                    let taken = weir_types::Batch::validate(
                        bytes.clone(),
                        BatchRules::LINKED,
                        Timestamp(1),
                    );
                    assert!(taken.unwrap().view().is_from_a_link());
                    let batch = batches(&bytes).next().unwrap().unwrap();
                    assert_eq!(
                        std::mem::replace(&mut end, batch.offsets().end),
                        batch.offsets().start
                    );
                    let records =
                        batch.records().unwrap().into_iter().filter(|_| !batch.is_control());
                    copied.extend(records.map(|it| (it.offset, it)));
                }
                if is_killed {
                    copier = Copier { end, next: end, epoch: 0 };
                }
                let last = match log.fetch((end - 1).max(0), 0).at(end - 1).unwrap() {
                    Found::Record(it) => Some(it),
                    Found::Marker(_) | Found::Aborted | Found::Nothing => None,
                };
                assert_eq!(last.as_ref(), copied.get(&(end - 1)), "seed {seed}");
            }
            assert_eq!((end, copied), (log.end, log.committed), "seed {seed}");
        }
    }

    #[test]
    fn a_fetch_is_cut_before_the_first_gap_that_may_not_be_crossed() {
        let mut log = Log::default();
        for (offsets, left) in
            [(0..2, &[0, 1][..]), (4..6, &[4, 5]), (6..10, &[7, 8]), (10..11, &[10])]
        {
            let record = |&offset| Record { offset, time: 0, body: vec![1, 1, 0].into() };
            let records = Vec::from_iter(left.iter().map(record));
            log.push(
                offsets.clone(),
                batch::of_source(offsets, &records, Compression::None, (None, false)),
            );
        }
        let reached = |from, barred| {
            let mut fetched = log.fetch(from, usize::MAX);
            let is_cut = fetched.cut_at_a_gap(from, |gap| !gap.contains(&barred)).unwrap();
            is_cut.then(|| fetched.committed_from(from).unwrap().1)
        };
        let barred_at = [1, 2, 3, 6, 7, 9].map(|barred| reached(0, barred));
        assert_eq!(barred_at, [None, Some(2), Some(2), Some(6), None, Some(6)]);
        assert_eq!([reached(7, 6), reached(7, 9)], [None, Some(7)]);
    }

    #[test]
    fn nothing_is_taken_from_a_later_leader_or_from_a_damaged_batch() {
        let mut fetched = Log::random(&mut StdRng::seed_from_u64(0)).fetch(0, 0);
        assert!(matches!(
            Copier { end: 0, next: 0, epoch: -1 }.take(&fetched),
            Ok(Taken::NewLeader(0))
        ));
        let mut damaged = fetched.records.to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        fetched.records = damaged.into();
        assert!(Copier { end: 0, next: 0, epoch: 0 }.take(&fetched).is_err());
    }
}
