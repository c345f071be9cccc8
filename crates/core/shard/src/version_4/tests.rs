mod evicted;

use rand::prelude::*;
use weir_types::{Fingerprint, Pipelining, Reuse, Sequence, Timestamp, UNSEALED_OFFSET_LIMIT};

use super::*;
use crate::Refusal;
use crate::producers::RETRIES_LAST;
use crate::producers::SequenceCheck::{self, New, Refused};
use crate::producers::producer::Content;

const UNKNOWN: SequenceCheck = Refused(Refusal::UnknownProducer);
const OVERTAKING: SequenceCheck = Refused(Refusal::Overtaking);

fn duplicate(base: Offset) -> SequenceCheck {
    SequenceCheck::Duplicate(base, 0)
}

/// A partition, and the producer that is writing to it.
#[derive(Default)]
struct Partition {
    producers: Producers,
    end: Offset,
    now: Uptime,
    id: u64,
    epoch: i16,
}

impl Partition {
    fn send(&mut self, first: i32, count: u32) -> SequenceCheck {
        self.offer(first, Content::new(count, Some(Fingerprint::of([])), None))
    }

    fn offer(&mut self, first: i32, content: Content) -> SequenceCheck {
        let batch = Sequence { producer: ProducerId(self.id), epoch: self.epoch, first };
        let mut rows = self.producers.rows();
        let check = self.producers.admit(batch, content, self.end, self.now, &mut rows);
        assert_eq!(rows, self.producers.rows());
        self.end = self.end + if check == New { content.count.into() } else { 0 };
        check
    }

    /// Sends batches of one record.
    fn hears<const N: usize>(&mut self, firsts: [i32; N]) -> [SequenceCheck; N] {
        firsts.map(|first| self.send(first, 1))
    }

    fn write(&mut self, firsts: std::ops::Range<i32>) {
        firsts.for_each(|first| assert_eq!(self.send(first, 1), New));
    }

    fn change_leader(&mut self) {
        self.producers.leader_changed(self.end);
        self.wait(0);
    }

    fn wait(&mut self, seconds: u32) {
        self.now.0 += seconds;
        self.producers.expire(self.now);
    }
}

#[test]
fn eviction_takes_the_rows_that_were_used_longest_ago_and_bounds_each_kind_apart() {
    let mut partition = Partition::default();
    for (ids, firsts) in [([1, 2, 3, 4], 0..1), ([4, 1, 3, 2], 1..6)] {
        partition.change_leader();
        for id in ids {
            partition.id = id;
            partition.write(firsts.clone());
        }
    }
    let most = Rows { known: 2, temporary: 3 };
    partition.producers.keep_only(most);
    assert_eq!(partition.producers.rows(), most);
    let mut hears = |id, first| {
        partition.id = id;
        partition.send(first, 1)
    };
    assert_eq!([1, 2, 3, 4].map(|id| hears(id, 6)), [UNKNOWN, New, New, UNKNOWN]);
    assert_eq!([2, 3, 4].map(|id| hears(id, 0)), [1, 2, 3].map(|at| duplicate(Offset(at))));
}

/// Evicting the least recent would drop each one's first attempt just before its second.
#[test]
fn more_unknown_producers_than_there_is_room_to_watch_all_get_through_in_turn() {
    let most = Rows { known: 10, temporary: 10 };
    let mut partition = Partition::default();
    let mut waiting = Vec::from_iter(0..50);
    for _ in 0..20 {
        waiting.retain(|&id| {
            // Others write meanwhile.
            (partition.id, partition.end) = (id, partition.end.next());
            let is_refused = partition.send(7, 1) == UNKNOWN;
            partition.producers.keep_only(most);
            assert!(partition.producers.rows().temporary <= most.temporary);
            is_refused
        });
    }
    assert!(waiting.is_empty(), "{waiting:?}");
}

#[test]
fn unknown_producers_that_never_return_do_not_keep_a_later_one_out() {
    let mut partition = Partition::default();
    for id in 0..50 {
        (partition.id, partition.end) = (id, partition.end.next());
        assert_eq!(partition.send(7, 1), UNKNOWN);
        partition.producers.keep_only(Rows { known: 10, temporary: 10 });
    }
    assert_eq!(partition.send(7, 1), New);
}

#[test]
fn a_gap_that_has_closed_costs_an_evicted_producer_no_retries() {
    let mut partition = Partition::default();
    partition.change_leader();
    partition.write(0..1);
    assert_eq!(partition.hears([2, 1, 2]), [OVERTAKING, New, New]);
    partition.producers.keep_only(Rows { known: 0, temporary: 10 });
    assert_eq!(partition.hears([3, 3, 3]), [UNKNOWN, UNKNOWN, New]);
}

#[test]
fn before_version_4_a_gap_that_has_closed_keeps_its_row() {
    let mut partition = Partition::default();
    partition.change_leader();
    let checks = [0, 2, 1].map(|first| partition.offer(first, Content::new(1, None, None)));
    assert_eq!((checks, partition.producers.gaps.len()), ([New, OVERTAKING, New], 1));
}

#[test]
fn attempts_and_an_old_leaders_batches_share_one_bound() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.change_leader();
    partition.write(1..2);
    partition.id = 1;
    assert_eq!(partition.hears([5]), [UNKNOWN]);
    partition.producers.keep_only(Rows { known: 1, temporary: 1 });
    let mut rows = partition.producers.rows();
    assert_eq!(rows, Rows { known: 1, temporary: 1 });

    partition.producers.passed_over(ProducerId(1), &mut rows);
    assert_eq!(rows, Rows { known: 1, temporary: 0 });
}

/// Within ten minutes, and with no eviction, the producers' table changes no answer.
#[test]
fn a_converted_partition_judges_every_batch_as_version_4_does() {
    use Pipelining::*;
    for seed in 0..300 {
        let mut dice = StdRng::seed_from_u64(seed);
        let (mut old, mut census, mut next) = (Partition::default(), Census::default(), [0; 6]);
        let mut new = crate::producers::Producers::default();
        for step in 0..400 {
            let (now, at) = (old.now, dice.random_range(0..next.len()));
            match dice.random_range(0..200) {
                _ if step == seed => {
                    old.producers.gaps.clear();
                    new = old.producers.clone().convert(now, &mut census);
                }
                0..6 => {
                    old.change_leader();
                    new.leader_changed(old.end, now);
                }
                6 => {
                    let from = Offset(old.end.0.saturating_sub(dice.random_range(0..20)));
                    old.end = old.end + UNSEALED_OFFSET_LIMIT;
                    old.producers.records_moved(from, old.end);
                    new.records_lost(old.end, now);
                    new.records_moved(from, now, &mut census);
                }
                _ => {
                    let pipelining = [Several, OneAtATime, ReusesSequences][at % 3];
                    let first = i32::max(
                        0,
                        next[at] + [0, 0, 0, 0, 0, -1, -4, -7, 1].choose(&mut dice).unwrap(),
                    );
                    next[at] += i32::from(first == next[at]);
                    let reuse =
                        [Reuse::Possible, Reuse::OfFailed, Reuse::OfAcknowledged].choose(&mut dice);
                    let fingerprint = Fingerprint::of([])
                        .noting(reuse.copied().filter(|_| pipelining == ReusesSequences));
                    let content = Content::new(
                        2,
                        Some(fingerprint),
                        (at > 2).then_some(Timestamp(step as i64)),
                    );
                    let producer = ProducerId(at as u64).issue(pipelining, None);
                    let sent = (
                        Sequence { producer, epoch: 0, first: first * 2 },
                        content,
                        Default::default(),
                    );
                    let check =
                        new.admit(sent, old.end, crate::Clock::default(), true, &mut census);
                    old.id = producer.0;
                    assert_eq!(check, old.offer(first * 2, content), "seed {seed}, step {step}");
                }
            }
        }
    }
}
