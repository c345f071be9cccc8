//! The retries of producers that have been evicted.

use weir_types::UNSEALED_OFFSET_LIMIT;

use super::*;

const MOST: Rows = Rows { known: 120, temporary: 120 };

impl Partition {
    /// So many new producers write a batch each.
    fn is_flooded_by(&mut self, count: u64) {
        let own = self.id;
        for _ in 0..count {
            self.id = 1000 + self.end.0;
            self.write(0..1);
            self.producers.evict(MOST, 5, self.now);
        }
        self.id = own;
    }
}

#[test]
fn a_retry_is_a_duplicate_until_five_times_the_bound_have_been_evicted_since() {
    let mut partition = Partition::default();
    partition.write(0..2);
    partition.is_flooded_by(700);
    assert!(!partition.producers.known.contains_key(&ProducerId(0)));
    assert_eq!(partition.hears([0, 1, 2]), [duplicate(Offset(0)), duplicate(Offset(1)), UNKNOWN]);
    partition.is_flooded_by(21);
    assert_eq!(partition.send(0, 1), New);
}

#[test]
fn an_evicted_row_lasts_for_as_long_as_retries_do_and_follows_its_batch_past_a_hole() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.is_flooded_by(120);
    partition.wait(0);
    partition.producers.records_moved(Offset(0), partition.end + UNSEALED_OFFSET_LIMIT);
    partition.wait(RETRIES_LAST);
    assert_eq!(partition.send(0, 1), duplicate(Offset(UNSEALED_OFFSET_LIMIT)));
    partition.wait(RETRIES_LAST);
    assert!(partition.producers.evicted.0.is_empty());
}

#[test]
fn rows_of_earlier_leaders_that_give_way_take_no_more_room_and_the_newest_stay() {
    let mut partition = Partition::default();
    partition.is_flooded_by(110);
    partition.write(0..1);
    partition.is_flooded_by(5);
    partition.producers.records_lost(partition.end + UNSEALED_OFFSET_LIMIT);
    partition.producers.evict(Rows { known: 120, temporary: 4 }, 5, partition.now);
    assert_eq!((partition.producers.earlier.len(), partition.producers.evicted.len()), (4, 10));
    assert_eq!(partition.send(0, 1), duplicate(Offset(110)));
}

/// Its producer is still known, so the retry of such a row's batch could at worst be refused.
#[test]
fn a_row_of_an_earlier_leader_pushes_out_none_that_was_evicted() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.is_flooded_by(700);
    partition.id = 5000;
    for sequence in 0..20 {
        partition.producers.leader_changed(partition.end);
        partition.write(sequence..sequence + 1);
        partition.producers.evict(Rows { known: 200, temporary: 2 }, 5, partition.now);
    }
    partition.id = 0;
    assert_eq!(partition.send(0, 1), duplicate(Offset(0)));
}
