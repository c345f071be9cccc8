//! Chooses the partitions that must evict producers when a shard holds too many.
//!
//! Invariant: rows are taken from whoever holds most, first among topics and then among a topic's
//! partitions. So a topic that is within an even share of the bound loses none to another's flood.
//! No partition is cut below `LEAST_ROWS`, even if its topic has more partitions than its share has rows.

use std::cmp::Reverse;
use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use weir_types::PartitionId;

/// Every replica stops to look at each row of the partitions that one entry names. So an entry names
/// no more once they have this many, and the rest wait for the next.
const ROWS_AT_ONCE: usize = 1 << 14;
const PARTITIONS_AT_ONCE: usize = 256;
/// With none, a partition would take every retry for new, and lose count of an unknown producer's attempts
/// for good. Of the gaps it keeps the oldest and the newest.
const LEAST_ROWS: usize = 2;
pub(crate) const NO_LIMIT: usize = u32::MAX as usize;

/// A count of rows about producers. A producer has them in each partition that it writes to.
///
/// The two kinds are bounded apart, or a change of leader would evict the producers that are retrying.
/// Temporary ones may also take the room that known ones leave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// Each has a producer's last five batches.
    pub known: usize,
    /// Each has those under an earlier leader, or follows a gap. They last minutes.
    pub temporary: usize,
}

/// The partitions that are to evict next, and what each may keep. `held` is sorted by partition.
pub(crate) fn plan(held: &[(PartitionId, Rows)], most: usize) -> Vec<(PartitionId, Rows)> {
    // After a disaster every row is temporary, and each producer adds a gap as it comes back.
    let unused = most.saturating_sub(held.iter().map(|(_, rows)| rows.known).sum());
    let known = shares(held, |rows| rows.known, most);
    let temporary = shares(held, |rows| rows.temporary, most.saturating_add(unused));
    let kept = known.into_iter().zip(temporary).map(|(known, temporary)| Rows { known, temporary });
    let mut over: Vec<_> = held.iter().zip(kept).filter(|((_, has), kept)| has != kept).collect();
    over.sort_by_key(|((_, has), kept)| Reverse(has.total() - kept.total()));

    let (mut plan, mut rows) = (Vec::new(), 0);
    for (&(partition, has), kept) in over.into_iter().take(PARTITIONS_AT_ONCE) {
        if rows < ROWS_AT_ONCE {
            // More rows will have come by the time that it is applied, and those need not go.
            let limit = |has, kept| if kept < has { kept } else { NO_LIMIT };
            let (known, temporary) =
                (limit(has.known, kept.known), limit(has.temporary, kept.temporary));
            plan.push((partition, Rows { known, temporary }));
            rows += has.total();
        }
    }
    plan
}

/// What each partition may keep of one kind of row.
fn shares(held: &[(PartitionId, Rows)], count: fn(Rows) -> usize, most: usize) -> Vec<usize> {
    let topics = held.chunk_by(|a, b| a.0.topic == b.0.topic);
    let topics: Vec<Vec<_>> = topics.map(|it| it.iter().map(|it| count(it.1)).collect()).collect();
    let totals: Vec<usize> = topics.iter().map(|counts| counts.iter().sum()).collect();
    if totals.iter().sum::<usize>() <= most {
        return topics.concat();
    }
    // Evicting looks at all of a partition's rows, so it makes room for many newcomers at once.
    let shares = level(&totals, most - most / 16);
    let kept = topics.iter().zip(shares).flat_map(|(counts, share)| level(counts, share));
    kept.zip(topics.iter().flatten()).map(|(kept, &has)| kept.max(has.min(LEAST_ROWS))).collect()
}

/// Cuts the largest counts down to the same size, give or take one, so that all add up to `most`.
fn level(counts: &[usize], most: usize) -> Vec<usize> {
    let mut smallest_first = Vec::from_iter(0..counts.len());
    smallest_first.sort_by_key(|&at| counts[at]);
    let (mut kept, mut left) = (counts.to_vec(), most);
    for (served, at) in smallest_first.into_iter().enumerate() {
        kept[at] = counts[at].min(left / (counts.len() - served));
        left -= kept[at];
    }
    kept
}

impl Rows {
    /// The lowest bound that they are within.
    pub fn least_bound(self) -> usize {
        self.known.max(self.total().div_ceil(2))
    }

    fn total(self) -> usize {
        self.known + self.temporary
    }
}

impl AddAssign for Rows {
    fn add_assign(&mut self, more: Self) {
        self.known += more.known;
        self.temporary += more.temporary;
    }
}

impl SubAssign for Rows {
    fn sub_assign(&mut self, fewer: Self) {
        self.known -= fewer.known;
        self.temporary -= fewer.temporary;
    }
}

impl Sum for Rows {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        let mut sum = Self::default();
        each.for_each(|rows| sum += rows);
        sum
    }
}

#[cfg(test)]
mod tests {
    use weir_types::TopicId;

    use super::*;

    fn held(topics: &[&[usize]]) -> Vec<(PartitionId, Rows)> {
        let mut held = Vec::new();
        for (topic, counts) in (0..).map(TopicId).zip(topics) {
            let ids = (0..).map(|index| PartitionId::new(topic, index));
            held.extend(ids.zip(counts.iter().map(|&known| Rows { known, temporary: 1 })));
        }
        held
    }

    #[test]
    fn a_flood_over_many_partitions_takes_nothing_from_a_topic_within_its_share() {
        let plan = plan(&held(&[&[700], &[10; 200]]), 1600);
        assert_eq!(plan.len(), 200);
        for (partition, kept) in plan {
            assert_eq!(
                (partition.topic, kept),
                (TopicId(1), Rows { known: 4, temporary: NO_LIMIT })
            );
        }
    }

    #[test]
    fn within_a_topic_the_fullest_partitions_give_way() {
        let kept = plan(&held(&[&[100, 2000, 900]]), 1600).into_iter();
        assert!(kept.map(|(id, rows)| (id.index, rows.known)).eq([(1, 700), (2, 700)]));
    }

    #[test]
    fn one_entry_looks_at_few_rows_however_many_the_shard_holds() {
        assert_eq!(plan(&held(&[&[400; 1300]]), 500_000).len(), ROWS_AT_ONCE.div_ceil(401));
        assert_eq!(plan(&held(&[&[400; 1300]]), 520_000), []);
    }
}
