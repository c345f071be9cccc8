//! Random partitions are compacted round by round, and held against a model that keeps every record in a list.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_cleaner::{Check, CleanError, CleanExtent, Outcome, Policy, Round, Survey, Tombstones};
use weir_types::{
    Aborted, Batch, BatchBuilder, BatchRules, BatchView, Compression, Decision, LeaderEpoch,
    MarkerTag, Offset, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionNumber, batches,
    sample, stamp,
};

/// All that a consumer learns of a record.
#[derive(Clone, Debug, PartialEq)]
struct Seen {
    offset: Offset,
    key: Option<Vec<u8>>,
    is_tombstone: bool,
    body: Vec<u8>,
    times: [Timestamp; 2],
    /// Its codec and its kind of time.
    attributes: u16,
    epoch: LeaderEpoch,
}

fn seen_in(batch: BatchView) -> Vec<Seen> {
    let mut all = Vec::new();
    let walked = batch.for_each_record(|it| {
        all.push(Seen {
            offset: it.offset,
            key: it.key.map(Vec::from),
            is_tombstone: it.key.is_some() && it.value.is_none(),
            body: it.body.into(),
            times: [it.written_time, batch.append_time().unwrap_or(it.written_time)],
            attributes: batch.strip().header.attributes & 0b1111,
            epoch: batch.leader_epoch(),
        });
    });
    walked.unwrap();
    all
}

fn records_of(extents: &[CleanExtent]) -> Vec<Seen> {
    extents
        .iter()
        .flat_map(|it| batches(&it.batches))
        .filter(|it| !it.is_marker())
        .flat_map(seen_in)
        .collect()
}

struct Partition {
    rng: StdRng,
    now: Timestamp,
    start: Offset,
    end: Offset,
    sealed: Vec<CleanExtent>,
    prefix: Vec<CleanExtent>,
    prefix_end: Offset,
    tombstones: Tombstones,
    /// The model: the records outside transactions, and those of committed ones.
    committed: Vec<Seen>,
    open: BTreeMap<ProducerId, Vec<Seen>>,
    aborts: Vec<Aborted>,
}

impl Partition {
    fn new(seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            now: Timestamp(1_800_000_000_000),
            start: Offset(0),
            end: Offset(0),
            sealed: Vec::new(),
            prefix: Vec::new(),
            prefix_end: Offset(0),
            tombstones: Tombstones::default(),
            committed: Vec::new(),
            open: BTreeMap::new(),
            aborts: Vec::new(),
        }
    }

    fn seal(&mut self, batch: &Batch) -> Vec<Seen> {
        let mut bytes = batch.bytes().to_vec();
        stamp(&mut bytes, self.end, LeaderEpoch(self.sealed.len() as u64 / 4));
        if self.sealed.last().is_none_or(|it| it.end < self.end) || self.rng.random_bool(0.3) {
            self.sealed.push(CleanExtent { base: self.end, ..CleanExtent::default() });
        }
        let (view, extent) =
            (BatchView::first_of(&bytes).unwrap(), self.sealed.last_mut().unwrap());
        extent.batches.extend(&bytes);
        extent.arrival = extent.arrival.max(batch.strip().header.arrival);
        (extent.end, self.end) = (view.end_offset(), view.end_offset());
        seen_in(view)
    }

    fn produce(&mut self, transaction: Option<ProducerId>) {
        let rng = &mut self.rng;
        let mut builder =
            BatchBuilder::default().compression(*Compression::ALL.choose(rng).unwrap());
        if let Some(producer) = transaction {
            builder = builder.sequence(Sequence { producer, epoch: 0, first: 0 }).transactional();
        }
        for _ in 0..rng.random_range(1..8) {
            let key = "k".repeat(rng.random_range(0..40));
            let size = if rng.random_bool(0.004) { 400_000 } else { rng.random_range(0..30) };
            let value = sample::noise(rng.random(), size);
            let time = match rng.random_range(0..40) {
                0 => Timestamp(-1),
                1 => Timestamp(5),
                earlier => self.now - Duration::from_millis(earlier),
            };
            let key = rng.random_bool(0.98).then_some(key.as_bytes());
            let headers = &[("depot", &b"Leeds"[..])][..rng.random_range(0..2)];
            builder =
                builder.keyed_record(time, key, rng.random_bool(0.8).then_some(&value), headers);
        }
        let (append_time, in_transaction) = (rng.random_bool(0.1), transaction.is_some());
        let rules = BatchRules { append_time, in_transaction, ..BatchRules::LAX };
        let records =
            self.seal(&Batch::validate(builder.build().bytes().clone(), rules, self.now).unwrap());
        transaction
            .map_or(&mut self.committed, |it| self.open.entry(it).or_default())
            .extend(records);
    }

    /// As a link copies a record, or a gap that has none after it.
    fn link(&mut self) {
        let (gap, key) = (self.rng.random_range(0..20), "k".repeat(self.rng.random_range(0..40)));
        let record = BatchBuilder::default().gap(gap);
        let batch = match self.rng.random_bool(0.7) {
            true => record.keyed_record(self.now, Some(key.as_bytes()), Some(b"v"), &[]).build(),
            false => Batch::linked_gap(gap + 1).unwrap(),
        };
        let records = self.seal(&batch);
        self.committed.extend(records.into_iter().filter(|_| !batch.view().is_marker()));
    }

    fn decide(&mut self, producer: ProducerId) {
        let decision = *[Decision::Abort, Decision::Commit].choose(&mut self.rng).unwrap();
        let first = self.open.get(&producer).filter(|_| decision == Decision::Abort);
        self.aborts.extend(first.map(|it| Aborted {
            marker: self.end,
            first: it[0].offset,
            producer,
        }));
        let tag = MarkerTag::new(TransactionNumber(0), decision);
        self.seal(&Batch::marker(ProducerEpoch { producer, epoch: 0 }, tag, self.now));
        let records = self.open.remove(&producer).filter(|_| decision == Decision::Commit);
        self.committed.extend(records.unwrap_or_default());
        self.committed.sort_by_key(|it| it.offset);
    }

    fn live(&mut self, steps: usize) {
        for _ in 0..steps {
            let pause = Duration::from_millis(self.rng.random_range(0..3000));
            self.now = self.now + pause;
            self.tombstones.age_by(pause);
            let producer = ProducerId(self.rng.random_range(0..3));
            match self.rng.random_range(0..100) {
                0 => self.end = self.end + (1 << 32),
                1 => self.start = self.end.min(self.start + self.rng.random_range(0..60)),
                2..25 => self.decide(producer),
                50..60 => self.link(),
                25..50 => self.produce(Some(producer)),
                _ => self.produce(None),
            }
        }
    }

    fn ends_with_a_marker(&self) -> bool {
        self.prefix
            .iter()
            .flat_map(|it| batches(&it.batches))
            .last()
            .is_some_and(|it| it.is_marker())
    }

    fn round(&mut self, min_lag: Duration, memory_bytes: usize) -> Round {
        let policy =
            Policy { min_lag, delete_retention: Duration::from_secs(40), ..Policy::default() };
        Round {
            start: self.start,
            dirty_from: self.prefix_end,
            limit: self.end,
            expired_below: self.tombstones.expired_below(&policy),
            policy,
            now: self.now,
            memory_bytes,
            secret: self.rng.random(),
        }
    }

    /// The filter is given `dirty` in place of the sealed extents.
    fn rewrite(
        &self,
        round: Round,
        dirty: &[CleanExtent],
    ) -> Result<(Vec<CleanExtent>, Check), CleanError> {
        let mut survey = Survey::new(round);
        for extent in &self.sealed {
            if survey.read(&extent.batches, extent.arrival, self.aborts.clone())?.is_break() {
                break;
            }
        }
        let (mut filter, mut extents) = (survey.finish(), Vec::new());
        for extent in self.prefix.iter().chain(dirty) {
            for full in filter.clean(&extent.batches, extent.arrival)? {
                extents.push(full?);
            }
        }
        let (last, check) = filter.finish()?;
        Ok(([extents, last].concat(), check))
    }

    fn compact(&mut self, min_lag: Duration, memory_bytes: usize) {
        let mut round = self.round(min_lag, memory_bytes);
        if !min_lag.is_zero() {
            round.limit.0 = round.limit.0.saturating_sub(self.rng.random_range(0..80));
        }
        let (extents, check) = self.rewrite(round, &self.sealed).unwrap();
        let Outcome { end, new_tombstones_below, .. } = verdict(check, &extents).unwrap();

        let ends_an_extent = end <= round.limit && self.sealed.iter().any(|it| it.end == end);
        assert!(ends_an_extent || end == self.start.max(self.prefix_end));
        let is_covered = |it: &&Seen| (self.start..end).contains(&it.offset);
        assert_eq!(self.open.values().flatten().find(is_covered), None);
        let covered = Vec::from_iter(self.committed.iter().filter(is_covered));
        let mut newly = covered.iter().filter(|it| it.offset >= self.prefix_end);
        assert!(newly.all(|it| it.times[1] + min_lag <= self.now));
        let latest = BTreeMap::from_iter(covered.iter().map(|it| (&it.key, it.offset)));
        let expected = (covered.iter().copied())
            .filter(|it| it.key.is_none() || latest[&it.key] == it.offset)
            .filter(|it| !it.is_tombstone || it.offset >= round.expired_below);
        let expected = Vec::from_iter(expected.cloned());
        assert!(records_of(&extents) == expected);
        let last = covered.last().filter(|it| it.offset + 1 == end);
        assert!(last.is_none() || last.copied() == expected.last(), "the last record stays");
        assert_tiling(&extents, self.start, end);

        self.committed.retain(|it| it.offset >= end);
        self.committed.splice(..0, expected);
        self.tombstones.advance(round.expired_below, new_tombstones_below);
        (self.prefix, self.prefix_end) = (extents, end);
    }
}

fn verdict(mut check: Check, extents: &[CleanExtent]) -> Result<Outcome, CleanError> {
    extents.iter().try_for_each(|it| check.read(&it.batches))?;
    check.finish()
}

fn assert_tiling(extents: &[CleanExtent], mut next: Offset, end: Offset) {
    for extent in extents {
        assert_eq!(extent.base, next);
        next = batches(&extent.batches).last().unwrap().end_offset();
        assert_eq!(extent.end, next);
        for batch in batches(&extent.batches) {
            let records = seen_in(batch);
            assert_eq!(records.last().expect("no batch is empty").offset + 1, batch.end_offset());
            assert!(!batch.is_marker() || batch.end_offset() == end);
            let newest = records.iter().map(|it| it.times[1]).max();
            assert!([Some(batch.max_timestamp()), Some(Timestamp(-1))].contains(&newest));
            assert!(records.iter().all(|it| it.times[0].0 > 5
                || extent.arrival.is_some()
                || batch.append_time().is_some()));
            assert!(batch.max_timestamp() <= extent.max_timestamp);
        }
    }
    assert_eq!(next, end);
}

#[test]
fn compaction_keeps_exactly_the_latest_committed_record_of_each_key_and_ends_without_tombstones() {
    for seed in 0..150 {
        println!("seed {seed}");
        let mut partition = Partition::new(seed);
        let memory_bytes = *[0, 1000, 5000, 1 << 20].choose(&mut partition.rng).unwrap();
        let min_lag = Duration::from_secs(*[0, 0, 20].choose(&mut partition.rng).unwrap());
        for _ in 0..10 {
            partition.live(15);
            partition.compact(min_lag, memory_bytes);
        }

        (0..3).for_each(|producer| partition.decide(ProducerId(producer)));
        while partition.prefix_end < partition.end {
            let before = partition.prefix_end;
            partition.compact(Duration::ZERO, memory_bytes.max(seed as usize * 20));
            assert!(partition.prefix_end > before, "every round gets further, in any memory");
        }
        partition.now = partition.now + Duration::from_secs(40);
        partition.tombstones.age_by(Duration::from_secs(40));
        partition.compact(min_lag, memory_bytes);
        assert!(records_of(&partition.prefix).iter().all(|it| !it.is_tombstone));
        assert!(partition.prefix.is_empty() || partition.ends_with_a_marker());
        assert_eq!(partition.tombstones, Tombstones::default());
    }
}

#[test]
fn a_compacted_prefix_that_lacks_repeats_or_changes_any_batch_fails_its_check() {
    let mut partition = Partition::new(1);
    (0..30).for_each(|_| partition.produce(None));
    partition.compact(Duration::ZERO, 1 << 20);
    (0..5).for_each(|_| partition.produce(None));
    let round = partition.round(Duration::ZERO, 1 << 20);
    let rewrite = || partition.rewrite(round, &partition.sealed).unwrap();
    let (extents, _) = rewrite();
    let whole = extents.iter().flat_map(|it| batches(&it.batches)).map(|it| it.bytes().to_vec());
    let whole = Vec::from_iter(whole);
    let passes = |batches: Vec<Vec<u8>>| {
        let extent = CleanExtent { batches: batches.concat(), ..CleanExtent::default() };
        verdict(rewrite().1, &[extent]).is_ok()
    };
    assert!(whole.len() > 10 && passes(whole.clone()));

    let harms: [fn(&mut Vec<u8>); 6] = [
        Vec::clear,
        |it| it.extend_from_within(..),
        |it| it.truncate(it.len() - 1),
        |it| *it.last_mut().unwrap() ^= 1,
        // Its base offset and its leader epoch, which its checksum leaves out.
        |it| it[7] ^= 1,
        |it| it[15] ^= 1,
    ];
    for at in 0..whole.len() {
        for (which, harm) in harms.iter().enumerate() {
            let mut harmed = whole.clone();
            harm(&mut harmed[at]);
            assert!(!passes(harmed), "harm {which} to batch {at}");
        }
    }
}

#[test]
fn a_round_fails_if_the_filter_misses_the_record_that_superseded_another() {
    let mut partition = Partition::new(2);
    for key in [b"a", b"a", b"b"] {
        // The gap gives each batch an extent of its own.
        partition.end = partition.end + 1;
        let builder =
            BatchBuilder::default().keyed_record(partition.now, Some(key), Some(b""), &[]);
        partition.seal(&builder.build());
    }
    let round = partition.round(Duration::ZERO, 1 << 20);
    let without = |missed| {
        let mut dirty = partition.sealed.clone();
        dirty.remove(missed);
        partition.rewrite(round, &dirty).and_then(|(extents, check)| verdict(check, &extents))
    };
    assert_eq!(without(1), Err(CleanError::NotCovered("a key is missing")));
    assert_eq!(without(2), Err(CleanError::NotCovered("the input ended early")));
}

#[test]
fn a_last_tombstone_stays_until_a_later_record_exists_and_has_its_time_only_then() {
    let mut partition = Partition::new(3);
    let mut keys_after = |write: Option<(&[u8], Option<&[u8]>)>, seconds| {
        if let Some((key, value)) = write {
            let builder =
                BatchBuilder::default().keyed_record(partition.now, Some(key), value, &[]);
            let records = partition.seal(&builder.build());
            partition.committed.extend(records);
        }
        partition.tombstones.age_by(Duration::from_secs(seconds));
        partition.compact(Duration::ZERO, 1 << 20);
        Vec::from_iter(records_of(&partition.prefix).into_iter().flat_map(|it| it.key.unwrap()))
    };
    assert_eq!(keys_after(Some((b"a", None)), 0), b"a");
    assert_eq!(keys_after(None, 1000), b"a");
    assert_eq!(keys_after(Some((b"b", Some(b""))), 1000), b"ab");
    assert_eq!(keys_after(None, 39), b"ab");
    assert_eq!(keys_after(None, 1), b"b");
}

#[test]
fn a_linked_batch_or_gap_is_compacted_though_the_partition_starts_in_its_gap() {
    let record = BatchBuilder::default().gap(50).record(Timestamp(1 << 40), b"v").build();
    for batch in [record, Batch::linked_gap(51).unwrap()] {
        for start in [0, 1, 50] {
            let mut partition = Partition::new(4);
            let records = partition.seal(&batch);
            partition.committed.extend(records.into_iter().filter(|_| !batch.view().is_marker()));
            partition.start = Offset(start);
            partition.compact(Duration::ZERO, 1 << 20);
            assert_eq!(partition.prefix_end, Offset(51));
        }
    }
}

#[test]
fn records_that_were_compressed_together_take_no_more_room_after_compaction() {
    let label = sample::noise(1, 8000);
    for codec in Compression::ALL {
        for (is_transactional, repeats_a_key) in [(true, false), (true, true), (false, true)] {
            let (mut partition, producer) = (Partition::new(5), ProducerId(0));
            let mut builder = BatchBuilder::default().compression(codec);
            if is_transactional {
                builder =
                    builder.sequence(Sequence { producer, epoch: 0, first: 0 }).transactional();
            }
            for at in 0..100u8 {
                let (key, time) = ([at.max(repeats_a_key.into())], [partition.now, Timestamp(-1)]);
                builder =
                    builder.keyed_record(time[usize::from(at % 2)], Some(&key), Some(&label), &[]);
            }
            partition.seal(&builder.build());
            let tag = MarkerTag::new(TransactionNumber(0), Decision::Commit);
            partition.seal(&Batch::marker(
                ProducerEpoch { producer, epoch: 0 },
                tag,
                partition.now,
            ));
            let round = partition.round(Duration::ZERO, 1 << 20);
            let (extents, _) = partition.rewrite(round, &partition.sealed).unwrap();
            let size = |all: &[CleanExtent]| all.iter().map(|it| it.batches.len()).sum::<usize>();
            assert_eq!(records_of(&extents).len(), 100 - usize::from(repeats_a_key));
            let (before, after) = (size(&partition.sealed), size(&extents));
            assert!(after <= before + before / 100, "{codec:?} went from {before} to {after}");
        }
    }
}

#[test]
fn an_extent_with_more_keys_than_a_broker_has_memory_for_is_an_error() {
    let mut partition = Partition::new(6);
    let add = |it: BatchBuilder, _| it.keyed_record(partition.now, Some(b""), None, &[]);
    let batch = (0..=1 << 22).fold(BatchBuilder::default(), add).build();
    let read =
        Survey::new(Round { limit: Offset(1 << 30), ..partition.round(Duration::ZERO, 1 << 20) })
            .read(batch.bytes(), None, Vec::new());
    assert_eq!(read, Err(CleanError::TooManyRecords(Offset(0))));
}
