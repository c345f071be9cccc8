//! A follower's tail over a log of two partitions, whose entries each have a record of both.

use bytes::Bytes;
use weir_catalog::{PartitionAssignment, ShardAssignment};
use weir_log::{Entry, EntryKind};
use weir_types::format::Undecodable;
use weir_types::{BatchBuilder, CatalogVersion, Limit, Position, Timestamp, TopicId, batches};

use super::*;
use crate::packing::Packer;
use crate::{Applied, ReadTail, RecentEntries, Records, ShardCommand, Tail};

const SCANS: PartitionId = PartitionId::new(TopicId(0), 0);
const OTHER: PartitionId = PartitionId::new(TopicId(0), 1);
const BUDGET: u64 = 2 << 20;
const EVERYTHING: Limit = Limit { bytes: usize::MAX, at_least_one: true };

struct Follower {
    now: Moment,
    log: Vec<Entry>,
    shard: Shard,
    tail: FollowerTail,
    recent: RecentEntries,
    /// How much `recent` keeps goes by this.
    seal_size: u64,
    /// Of the log.
    read_backs: usize,
}

impl Follower {
    fn new() -> Self {
        let shard = Shard::restore(LogIndex(0), Shard::first_checkpoint()).unwrap();
        let tail = FollowerTail::new(Moment::START, BUDGET, LogIndex(0));
        let (now, log, recent, seal_size, read_backs) = Default::default();
        let mut follower = Self { now, log, shard, tail, recent, seal_size, read_backs };
        let (start, floor, placement_epoch) = Default::default();
        let assign = |id| PartitionAssignment { id, start, floor, placement_epoch };
        let assignment = ShardAssignment {
            version: CatalogVersion(1),
            writable: true,
            partitions: [SCANS, OTHER].map(assign).into(),
            ..Default::default()
        };
        follower.apply(ShardCommand::Adopt(assignment).encode());
        follower
    }

    fn apply(&mut self, data: Bytes) {
        let position = Position { term: Term(1), index: self.last().next() };
        let entry = Entry::new(position, EntryKind::Command, data);
        let keep = |id, batch: &Stripped, outcome| {
            if self.tail.is_read(id) {
                self.tail.keep(id, batch, outcome, Term(1));
            }
            self.recent.note(&[outcome]);
        };
        if let Applied::Cut(to) = self.shard.apply(&entry, keep).unwrap() {
            self.shard.checkpoint_encoded(to, &self.shard.copy_ledger().encode());
        }
        self.tail.applied(self.now, &self.shard, position.index);
        self.recent.push(&entry, self.seal_size, u64::MAX);
        self.log.push(entry);
        assert!(self.tail.memory() <= BUDGET, "it takes {} bytes", self.tail.memory());
    }

    fn last(&self) -> LogIndex {
        LogIndex(self.log.len() as u64)
    }

    fn write(&mut self, records: usize) {
        let batch = BatchBuilder::default().record(Timestamp(1), &[0; 10_000]).build();
        for _ in 0..records {
            let mut packer = Packer::new(0);
            [SCANS, OTHER].into_iter().for_each(|id| packer.push(id, &batch));
            self.apply(packer.finish().into());
        }
    }

    fn cut(&mut self) {
        self.apply(ShardCommand::Cut { age: Duration::ZERO, first_at: None }.encode());
    }

    fn fetch(&mut self, offset: u64) -> Result<Records, Loading> {
        self.tail.note_fetch(self.now, SCANS);
        self.tail.read(self.now, &self.shard, SCANS, Offset(offset), EVERYTHING)
    }

    fn start_read_backs(&mut self, persisted: LogIndex) -> Vec<ReadBack> {
        self.now = self.now + Duration::from_millis(10);
        self.tail.poll(self.now, &self.shard, &self.recent, persisted).collect()
    }

    fn finish(&mut self, range: ReadBack) {
        let read = |at: LogIndex| Ok::<_, Undecodable>(vec![self.log[at.0 as usize - 1].clone()]);
        let (reads_the_log, to, contents) =
            (range.reads_the_log(), range.to, range.run(read).unwrap());
        self.tail.read_back(self.now, to, contents);
        self.read_backs += usize::from(reads_the_log);
    }

    fn poll(&mut self, persisted: LogIndex) {
        self.start_read_backs(persisted).into_iter().for_each(|range| self.finish(range));
    }

    /// Asks for an offset that is not recent, until the log is to be read for it.
    fn miss(&mut self, offset: u64) {
        assert_eq!(self.fetch(offset), Err(Loading));
        self.poll(LogIndex(0));
        assert_eq!(self.fetch(offset), Err(Loading));
    }

    /// Every offset must come once, in order.
    fn read_through(&mut self, offsets: std::ops::Range<u64>) {
        let mut next = offsets.start;
        for _ in 0..100 {
            match self.fetch(next) {
                Ok(Records::Tail(slices)) => {
                    for batch in slices.iter().flat_map(|slice| batches(slice)) {
                        assert_eq!(batch.base_offset(), Offset(next));
                        next += 1;
                    }
                }
                Ok(Records::Cold) => panic!("{next} is not sealed"),
                Ok(Records::AtLeader) => panic!("{next} was slow to come"),
                Err(Loading) => self.poll(self.last()),
            }
            if next == offsets.end {
                return;
            }
        }
        panic!("the reader is stuck at {next}");
    }
}

#[test]
fn only_partitions_with_readers_take_memory_and_only_for_as_long_as_they_have_them() {
    let mut follower = Follower::new();
    follower.write(10);
    assert_eq!(follower.tail.memory(), 0);
    follower.tail.note_fetch(follower.now, SCANS);
    follower.write(10);
    follower.read_through(10..20);
    assert!(follower.tail.newest.run(OTHER).is_none());
    assert_eq!(follower.read_backs, 0);

    follower.now = follower.now + READER_IS_GONE_AFTER;
    follower.cut();
    follower.write(10);
    follower.shard.release(follower.shard.last_cut());
    follower.now = follower.now + READERS_RETURN_WITHIN;
    follower.poll(follower.last());
    assert_eq!(follower.tail.memory(), 0);
    assert_eq!(follower.fetch(19), Ok(Records::Cold));
}

#[test]
fn a_late_reader_gets_what_came_before_it_with_one_read_of_each_range() {
    let mut follower = Follower::new();
    follower.write(10);
    follower.cut();
    follower.write(10);
    assert_eq!(follower.fetch(3), Err(Loading));
    follower.write(10);
    follower.read_through(3..30);
    assert_eq!(follower.read_backs, 2);
    assert!(follower.tail.earlier.iter().all(|it| it.contents.run(OTHER).is_none()));
}

#[test]
fn readers_that_are_a_moment_behind_need_no_disk_even_while_it_is_busy() {
    let mut follower = Follower { seal_size: 1 << 20, ..Follower::new() };
    follower.write(30);
    follower.read_through(29..30);
    follower.write(1);
    follower.read_through(27..31);
    assert_eq!(follower.read_backs, 0);
    assert!(follower.tail.earlier.iter().all(|it| it.contents.run(OTHER).is_none()));

    follower.miss(0);
    let stuck = follower.start_read_backs(follower.last());
    assert_eq!(stuck.len(), 1);
    follower.tail.note_fetch(follower.now, OTHER);
    let read_other =
        |it: &mut Follower| it.tail.read(it.now, &it.shard, OTHER, Offset(30), EVERYTHING);
    assert_eq!(read_other(&mut follower), Err(Loading));
    follower.poll(follower.last());
    assert!(matches!(read_other(&mut follower), Ok(Records::Tail(_))));
}

#[test]
fn a_reader_is_sent_to_the_leader_while_the_disk_is_slow_and_is_served_when_it_returns() {
    for is_written in [true, false] {
        let mut follower = Follower::new();
        follower.write(10);
        follower.miss(0);
        let slow =
            follower.start_read_backs(if is_written { follower.last() } else { LogIndex(0) });
        assert_eq!(follower.fetch(0), Err(Loading));
        follower.now = follower.now + WAIT_FOR_THE_MISSING;
        assert_eq!(follower.fetch(0), Ok(Records::AtLeader));
        slow.into_iter().for_each(|range| follower.finish(range));
        follower.poll(follower.last());
        follower.read_through(5..10);
    }
}

#[test]
fn a_reader_that_takes_the_follower_for_its_leader_waits_for_the_disk() {
    let mut follower = Follower::new();
    follower.tail.stands_in = true;
    follower.write(10);
    follower.miss(0);
    let slow = follower.start_read_backs(follower.last());
    follower.now = follower.now + 10 * WAIT_FOR_THE_MISSING;
    assert_eq!(follower.fetch(0), Err(Loading));
    slow.into_iter().for_each(|range| follower.finish(range));
    follower.read_through(0..10);
}

#[test]
fn nothing_is_read_back_before_the_disk_has_it() {
    let mut follower = Follower::new();
    follower.write(10);
    follower.miss(0);
    follower.poll(LogIndex(follower.last().0 - 1));
    assert_eq!(follower.read_backs, 0);
    follower.read_through(0..10);
}

#[test]
fn a_backlog_beyond_the_budget_is_dropped_and_still_served() {
    let mut follower = Follower::new();
    follower.tail.note_fetch(follower.now, SCANS);
    for _ in 0..20 {
        follower.write(30);
        follower.cut();
    }
    follower.read_through(0..600);
    assert!(follower.read_backs > 10);
}

#[test]
fn a_follower_that_is_elected_serves_its_readers_at_once() {
    let mut follower = Follower::new();
    follower.tail.note_fetch(follower.now, SCANS);
    follower.write(10);
    follower.apply(Bytes::new());
    let Follower { now, shard, tail: warm, .. } = follower;
    let mut tail = Tail::new(BUDGET, BUDGET, RecentEntries::default());
    tail.inherit(now, warm);
    assert!(matches!(tail.read(now, &shard, SCANS, Offset(2), EVERYTHING), Ok(Records::Tail(_))));
    assert_eq!(tail.read(now, &shard, OTHER, Offset(2), EVERYTHING), Err(Loading));
}
