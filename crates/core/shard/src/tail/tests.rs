//! A leader's tail and sealer behind a backlog, with a disk and a bucket of limited speed. Time is in
//! ticks, and in each the log grows by one entry.

use std::collections::VecDeque;

use weir_catalog::{PartitionAssignment, ShardAssignment};
use weir_index::{Attempt, Kind, ObjectKey, ObjectRef, Place, RangeName, Seal, Table};
use weir_log::{Entry, EntryKind};
use weir_types::format::Undecodable;
use weir_types::{BatchBuilder, CatalogVersion, Limit, Position, TopicId, batches};

use super::*;
use crate::packing::Packer;
use crate::{Applied, Range, ReadTail, Records, SealRules, SealStep, Sealer, ShardCommand};

const SCANS: PartitionId = PartitionId::new(TopicId(0), 0);
const TICK: Duration = Duration::from_millis(100);
const BUDGET: u64 = 2 << 20;
/// About as many entries as make a range.
const RANGE: u64 = 40;

struct Leader {
    now: Moment,
    log: Vec<Entry>,
    shard: Shard,
    tail: Tail,
    sealer: Sealer,
    /// Each with when it ends.
    reading: Option<(Moment, ReadBack)>,
    uploads: VecDeque<(Moment, Range)>,
    /// How many entries the disk gives back in a tick, and the bucket takes.
    disk_speed: f64,
    bucket_speed: f64,
    entries_read: u64,
    /// How far the disk holds the log.
    persisted: LogIndex,
}

impl Leader {
    fn new(disk_speed: f64) -> Self {
        let shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
        let rules = SealRules { size: 1 << 30, interval: Duration::from_secs(3600) };
        let mut leader = Self {
            now: Moment::START,
            log: Vec::new(),
            tail: Tail::new(BUDGET, u64::MAX, RecentEntries::default()),
            sealer: Sealer::new(Moment::START, rules, &shard),
            shard,
            reading: None,
            uploads: VecDeque::new(),
            disk_speed,
            bucket_speed: 0.0,
            entries_read: 0,
            persisted: LogIndex(u64::MAX),
        };
        leader.apply(assignment(1, Offset(0)));
        leader
    }

    fn apply(&mut self, data: Bytes) {
        let entry = entry(self.log.len() as u64 + 1, data);
        let keep = |id, batch: &Stripped, outcome| self.tail.keep(id, batch, outcome, Term(1));
        if let Applied::Cut(to) = self.shard.apply(&entry, keep).unwrap() {
            self.shard.checkpoint_encoded(to, &self.shard.copy_ledger().encode());
            self.tail.cut(self.now, to);
            self.sealer.cut_applied(self.now, &self.shard, to);
        }
        self.log.push(entry);
    }

    fn run(&mut self, ticks: u64) {
        for _ in 0..ticks {
            self.now = self.now + TICK;
            self.apply(one_record());
            if self.tail.is_open_range_full() {
                self.apply(ShardCommand::Cut { age: Duration::ZERO, first_at: None }.encode());
            }
            self.seal();
            self.read_back();
            assert!(self.tail.memory() < BUDGET * 5 / 4, "it takes {} bytes", self.tail.memory());
        }
    }

    /// The bucket takes one range at a time. While it is down, an upload hangs.
    fn seal(&mut self) {
        let now = self.now;
        if let Some((began, range)) = self.uploads.front()
            && (now - *began).div_duration_f64(TICK) * self.bucket_speed >= RANGE as f64
        {
            self.sealer.uploaded(now, range.to.index, Some(seal_of(range)));
            self.uploads.pop_front();
            self.uploads.iter_mut().for_each(|(began, _)| *began = now);
        }
        loop {
            let recorded = self.shard.sealed_through();
            match self
                .sealer
                .poll(now, &self.shard, &mut self.tail, recorded, |_| Default::default())
            {
                Some(SealStep::Upload { range, .. }) => {
                    self.uploads.push_back((now, range.clone()))
                }
                Some(SealStep::Record(seal)) => {
                    self.shard.release(seal.range.to);
                    self.sealer.sealed(seal.range.to);
                }
                Some(SealStep::Hurry(_) | SealStep::Yield) => {}
                None => return,
            }
        }
    }

    fn read_back(&mut self) {
        if let Some((_, range)) = self.reading.take_if(|(ends, _)| self.now >= *ends) {
            let (to, read) = (range.to, |index: LogIndex| {
                self.entries_read += 1;
                Ok::<_, Undecodable>(vec![self.log[index.0 as usize - 1].clone()])
            });
            let contents = range.run(read).unwrap();
            self.tail.read_back(self.now, to, contents);
        }
        if let Some(range) = self.tail.poll(self.now, &self.shard, self.persisted) {
            self.reading = Some((self.now + TICK.mul_f64(RANGE as f64 / self.disk_speed), range));
        }
    }

    /// In entries.
    fn backlog(&self) -> u64 {
        self.log.len() as u64 - self.shard.sealed_through().0
    }

    fn is_served(&mut self, offset: u64) -> bool {
        self.tail.read(self.now, &self.shard, SCANS, Offset(offset), EVERYTHING).is_ok()
    }
}

const EVERYTHING: Limit = Limit { bytes: usize::MAX, at_least_one: true };

fn entry(index: u64, data: Bytes) -> Entry {
    let position = Position { term: Term(1), index: LogIndex(index) };
    Entry::new(position, EntryKind::Command, data)
}

fn assignment(version: u64, floor: Offset) -> Bytes {
    let (start, placement_epoch) = Default::default();
    let partitions = vec![PartitionAssignment { id: SCANS, start, floor, placement_epoch }];
    let version = CatalogVersion(version);
    ShardCommand::Adopt(ShardAssignment {
        version,
        writable: true,
        partitions,
        ..Default::default()
    })
    .encode()
}

fn one_record() -> Bytes {
    let mut packer = Packer::new(0);
    packer.push(SCANS, &BatchBuilder::default().record(Timestamp(1), &[0; 10_000]).build());
    packer.finish().into()
}

fn seal_of(range: &Range) -> Seal {
    let (cluster, generation, shard, incarnation) = Default::default();
    let (from, to) = (range.from, range.to.index);
    let range = RangeName { cluster, generation, shard, incarnation, from, to };
    let key = ObjectKey::new(range, Attempt(1), Kind::Checkpoint);
    let checkpoint = ObjectRef { key, contents: Place { position: 0, length: 0, checksum: 0 } };
    let table = Table::new(Vec::new(), Vec::new()).unwrap().into();
    Seal {
        range,
        last_term: Term(1),
        log_digest: None,
        checkpoint,
        base: None,
        retries_after: None,
        cut_at: None,
        table,
    }
}

#[test]
fn a_range_of_many_partitions_is_finished_over_several_turns_and_is_freed_elsewhere() {
    let mut leader = Leader::new(1.0);
    let ids = Vec::from_iter((0..5000).map(|index| PartitionId::new(SCANS.topic, index)));
    let (start, floor, placement_epoch) = Default::default();
    let partitions =
        ids.iter().map(|&id| PartitionAssignment { id, start, floor, placement_epoch }).collect();
    let assignment = ShardAssignment {
        version: CatalogVersion(2),
        writable: true,
        partitions,
        ..Default::default()
    };
    leader.apply(ShardCommand::Adopt(assignment).encode());
    let (mut packer, batch) =
        (Packer::new(0), BatchBuilder::default().record(Timestamp(1), b"a").build());
    for &id in &ids {
        packer.push(id, &batch);
    }
    leader.apply(packer.finish().into());
    leader.apply(ShardCommand::Cut { age: Duration::ZERO, first_at: None }.encode());

    let (Leader { now, mut shard, mut tail, mut sealer, .. }, mut yields) = (leader, 0);
    let runs = loop {
        let read = tail.read(now, &shard, ids[4999], Offset(0), EVERYTHING);
        assert!(matches!(read, Ok(Records::Tail(slices)) if slices.len() == 1));
        match sealer.poll(now, &shard, &mut tail, LogIndex(0), |_| Default::default()).unwrap() {
            SealStep::Upload { runs, .. } => break runs,
            step => yields += usize::from(matches!(step, SealStep::Yield)),
        }
    };
    assert_eq!(yields, 2);
    assert!(
        runs.iter().map(|it| (it.partition, it.chunks.len())).eq(ids.iter().map(|&id| (id, 1)))
    );
    shard.release(shard.last_cut());
    tail.poll(now + Duration::from_secs(5), &shard, LogIndex(0));
    assert_eq!(tail.take_dropped().len(), 1);
}

#[test]
fn a_range_is_read_back_only_once_the_disk_holds_all_of_it() {
    let mut leader = Leader::new(100.0);
    leader.run(10 * RANGE);
    // As a replica that drains, which has nothing in memory.
    leader.tail = Tail::new(BUDGET, u64::MAX, RecentEntries::default());
    let first =
        leader.log.iter().map(|it| it.position.index).find(|&it| leader.shard.range(it).is_some());
    let first = first.expect("nothing was sealed");
    leader.tail.hold(std::iter::empty(), Some(first));
    let mut poll =
        |persisted| leader.tail.poll(leader.now, &leader.shard, persisted).map(|it| it.to);
    assert_eq!(poll(LogIndex(first.0 - 1)), None);
    assert_eq!(poll(first), Some(first), "later ranges need not be on the disk");
}

#[test]
fn an_outage_that_fits_in_memory_costs_no_read_of_the_log() {
    let mut leader = Leader::new(1.0);
    leader.run(3 * RANGE);
    leader.bucket_speed = 10.0;
    leader.run(4 * RANGE);
    assert!(leader.backlog() < 2 * RANGE);
    assert_eq!(leader.entries_read, 0);
}

/// The budget has five ranges, and one of them is the packed copy of the upload that hangs.
#[test]
fn an_outage_that_is_one_range_too_long_for_memory_costs_a_read_of_that_range_alone() {
    let mut leader = Leader::new(1.0);
    leader.run(4 * RANGE);
    leader.bucket_speed = 10.0;
    leader.run(4 * RANGE);
    assert!(leader.backlog() < 2 * RANGE);
    assert!(leader.entries_read < RANGE * 5 / 4, "{} entries were read", leader.entries_read);
}

#[test]
fn a_backlog_drains_on_a_disk_that_gives_it_back_more_slowly_than_the_log_grows() {
    let mut leader = Leader::new(0.5);
    leader.run(20 * RANGE);
    let backlog = leader.backlog();
    leader.bucket_speed = 10.0;
    leader.run(2 * backlog);
    assert!(leader.backlog() < 2 * RANGE, "{} entries are left", leader.backlog());
    assert!(leader.entries_read < backlog, "{} entries were read", leader.entries_read);
}

#[test]
fn all_of_a_slow_bucket_goes_to_the_ranges_that_free_the_log() {
    let mut leader = Leader::new(2.0);
    leader.run(20 * RANGE);
    leader.bucket_speed = 0.5;
    leader.run(20 * RANGE);
    assert!(leader.shard.sealed_through().0 >= 9 * RANGE);
}

#[test]
fn a_reader_in_the_backlog_neither_waits_for_it_to_drain_nor_stops_it() {
    let mut leader = Leader::new(2.0);
    leader.run(30 * RANGE);
    leader.bucket_speed = 10.0;
    for range in [20, 25, 15, 22, 17] {
        let ticks = (0..).take_while(|_| {
            !leader.is_served(range * RANGE) && {
                leader.run(1);
                true
            }
        });
        assert!(ticks.count() as u64 <= RANGE + 1, "it waited for more than two ranges");
    }
    assert!(leader.shard.sealed_through().0 >= 6 * RANGE);
}

#[test]
fn a_read_back_ends_when_its_leader_does() {
    let mut leader = Leader::new(0.001);
    leader.run(10 * RANGE);
    assert!(!leader.is_served(5 * RANGE));
    leader.run(1);
    let (_, range) = leader.reading.take().unwrap();
    drop(leader);
    assert!(range.run(|_| Err(Undecodable::Malformed)).is_ok_and(|it| it.is_none()));
}

#[test]
fn a_new_leader_serves_the_last_records_without_the_log_and_steps_over_no_hole() {
    let mut shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
    let (mut recent, record) = (RecentEntries::default(), one_record);
    let cut = ShardCommand::Cut { age: Duration::ZERO, first_at: None }.encode();
    let before = [assignment(1, Offset(0)), record(), cut, assignment(2, Offset(100))];
    for (index, data) in (1..).zip(before.into_iter().chain([record(), record(), Bytes::new()])) {
        let entry = entry(index, data);
        shard.apply(&entry, |_, _, outcome| recent.note(&[outcome])).unwrap();
        recent.push(&entry, u64::MAX, BUDGET);
    }

    let (now, mut tail) = (Moment::START, Tail::new(BUDGET, u64::MAX, recent));
    let unpacking = tail.poll(now, &shard, LogIndex(0)).unwrap();
    tail.read_back(now, unpacking.to, unpacking.run(|_| Err(Undecodable::Malformed)).unwrap());
    let mut read = |offset| tail.read(now, &shard, SCANS, Offset(offset), EVERYTHING);
    let Ok(Records::Tail(slices)) = read(100) else { panic!("it is not in memory") };
    let bases = slices.iter().flat_map(|slice| batches(slice)).map(|batch| batch.base_offset().0);
    assert!(bases.eq([100, 101]));
    assert_eq!(read(0), Err(Loading));
}

#[test]
fn a_batch_that_is_not_stored_is_cut_in_time_all_the_same_so_that_it_leaves_the_disks() {
    // It has no assignment, so it refuses every batch.
    let mut shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
    let rules = SealRules { size: 1 << 30, interval: Duration::from_secs(60) };
    let mut sealer = Sealer::new(Moment::START, rules, &shard);
    shard.apply(&entry(1, one_record()), |_, _, _| {}).unwrap();
    assert!(!shard.is_dirty());
    let mut is_cut =
        |after| sealer.cut_if_due(Moment::START + after, &shard, 1 << 30, false).is_some();
    assert_eq!([is_cut(Duration::ZERO), is_cut(rules.interval)], [false, true]);
}

#[test]
fn a_partition_with_a_few_small_batches_takes_little_memory_and_all_of_that_is_counted() {
    let batch = BatchBuilder::default().record(Timestamp(1), b"52.5200,13.4050").build();
    let (mut run, mut stock, mut memory) = (Run::default(), stock::Stock::default(), 0);
    for count in 1..=200 {
        memory += run.append(&batch.strip(), Offset(count - 1), Default::default(), &mut stock);
        let least = size_of::<Run>() as u64 + count * batch.bytes().len() as u64;
        assert!((least..1024 + 3 * least).contains(&memory), "{memory} bytes for {count} batches");
    }
}
