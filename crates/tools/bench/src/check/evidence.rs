//! What producers were told and what readers saw, summed by block of offsets, and the judgement
//! of one against the other.
//!
//! Invariant: sums commute, so evidence from any threads and processes merges in any order.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Offset, Violation, Wrong};
use crate::event::mix;
use crate::layout::{GroupNo, Partition};
use crate::record::Stamp;

/// Past this many, a run has failed just as surely.
const MAX_VIOLATIONS: usize = 100;

/// How many offsets share a sum, as a power of two.
#[derive(Clone, Copy)]
pub struct BlockSize(u32);

impl BlockSize {
    /// Longer runs get longer blocks, which is what bounds the evidence.
    pub fn for_run_of(records: f64) -> BlockSize {
        const MOST_BLOCKS: f64 = 200_000.0;
        BlockSize(((records / MOST_BLOCKS) as u64).max(16).next_power_of_two().ilog2())
    }

    pub fn start_of(self, offset: Offset) -> Offset {
        Offset(offset.0 >> self.0 << self.0)
    }

    fn end_of(self, start: Offset) -> Offset {
        Offset(start.0 + (1 << self.0))
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sum {
    start: Offset,
    records: u64,
    hash: u64,
}

impl Sum {
    fn absorb(&mut self, more: Sum) {
        self.records += more.records;
        self.hash = self.hash.wrapping_add(more.hash);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sums {
    /// In order of their blocks.
    earlier: Vec<Sum>,
    /// Nearly every record falls in this block, and reaches it without following a pointer.
    latest: Sum,
}

impl Sums {
    #[inline]
    pub fn add(&mut self, block: BlockSize, offset: Offset, stamp: &Stamp) {
        let hash = mix(stamp.fingerprint() ^ mix(offset.0));
        let sum = Sum { start: block.start_of(offset), records: 1, hash };
        if sum.start == self.latest.start { self.latest.absorb(sum) } else { self.absorb(sum) }
    }

    fn absorb(&mut self, more: Sum) {
        match more.start.cmp(&self.latest.start) {
            Ordering::Equal => self.latest.absorb(more),
            Ordering::Greater => {
                let ended = std::mem::replace(&mut self.latest, more);
                if ended.records > 0 {
                    self.earlier.push(ended);
                }
            }
            Ordering::Less => match self.place_of(more.start) {
                Ok(at) => self.earlier[at].absorb(more),
                Err(at) => self.earlier.insert(at, more),
            },
        }
    }

    fn place_of(&self, start: Offset) -> Result<usize, usize> {
        match self.earlier.last() {
            // Answers to different producers cross, so a record is often just one block behind.
            Some(last) if last.start == start => Ok(self.earlier.len() - 1),
            _ => self.earlier.binary_search_by_key(&start, |sum| sum.start),
        }
    }

    fn at(&self, start: Offset) -> Sum {
        if start == self.latest.start {
            return self.latest;
        }
        self.place_of(start).map_or(Sum::default(), |at| self.earlier[at])
    }

    fn iter(&self) -> impl Iterator<Item = &Sum> {
        self.earlier.iter().chain((self.latest.records > 0).then_some(&self.latest))
    }
}

/// What producers were told about one partition. It fills one cache line.
#[derive(Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
pub struct Acked {
    sums: Sums,
    /// Just past the highest acknowledged offset.
    end: Offset,
    /// Records that were sent and never acknowledged, which the partition may or may not hold.
    pub in_doubt: u64,
}

impl Acked {
    #[inline]
    pub fn add(&mut self, block: BlockSize, offset: Offset, stamp: &Stamp) {
        self.sums.add(block, offset, stamp);
        self.end = self.end.max(Offset(offset.0 + 1));
    }

    /// Leaves it empty. `None` if it was already.
    pub fn take(&mut self) -> Option<Acked> {
        (self.end.0 > 0 || self.in_doubt > 0).then(|| std::mem::take(self))
    }
}

/// The consecutive offsets that one `Reading` covered.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    pub group: GroupNo,
    pub partition: Partition,
    pub start: Offset,
    pub end: Offset,
    pub sums: Sums,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Evidence {
    pub acked: BTreeMap<Partition, Acked>,
    pub stretches: Vec<Stretch>,
    /// Where the cluster said each partition ended, after the last acknowledgement.
    pub ends: BTreeMap<Partition, Offset>,
    pub violations: Vec<Violation>,
}

/// Counts are of acknowledged records, once for each group that should have read them.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// Read back, at their offsets.
    pub matched: u64,
    /// Read and checked, but in a block with a record in doubt, whose sum proves nothing.
    pub beside_doubt: u64,
    pub unread: u64,
    #[serde(skip)]
    pub violations: Vec<Violation>,
}

impl Evidence {
    pub fn accuse(&mut self, violation: Violation) {
        if self.violations.len() < MAX_VIOLATIONS && !self.violations.contains(&violation) {
            self.violations.push(violation);
        }
    }

    pub fn add_acked(&mut self, news: impl IntoIterator<Item = (Partition, Acked)>) {
        for (partition, more) in news {
            let acked = self.acked.entry(partition).or_default();
            more.sums.iter().for_each(|&sum| acked.sums.absorb(sum));
            acked.end = acked.end.max(more.end);
            acked.in_doubt += more.in_doubt;
        }
    }

    pub fn merge(&mut self, other: Evidence) {
        self.add_acked(other.acked);
        for (partition, end) in other.ends {
            let latest = self.ends.entry(partition).or_default();
            *latest = end.max(*latest);
        }
        self.stretches.extend(other.stretches);
        other.violations.into_iter().for_each(|violation| self.accuse(violation));
    }

    /// `duties` says which groups had to read which partitions from end to end.
    pub fn judge(
        &self,
        block: BlockSize,
        duties: impl Iterator<Item = (GroupNo, Partition)>,
    ) -> Verdict {
        let mut verdict = Verdict { violations: self.violations.clone(), ..Verdict::default() };
        for (&partition, acked) in &self.acked {
            if let Some(&offset) = self.ends.get(&partition).filter(|&&end| end < acked.end) {
                verdict.violations.push(Violation { partition, offset, wrong: Wrong::Lost });
            }
        }

        let nothing = Acked::default();
        let mut compared: BTreeMap<_, BTreeSet<Offset>> = BTreeMap::new();
        for stretch in &self.stretches {
            let acked = self.acked.get(&stretch.partition).unwrap_or(&nothing);
            let compared = compared.entry((stretch.group, stretch.partition)).or_default();
            compare(block, stretch, acked, compared, &mut verdict);
        }

        for duty @ (_, partition) in duties {
            let sums = &self.acked.get(&partition).unwrap_or(&nothing).sums;
            let is_read = |sum: &Sum| compared.get(&duty).is_some_and(|c| c.contains(&sum.start));
            verdict.unread += sums.iter().filter(|s| !is_read(s)).map(|s| s.records).sum::<u64>();
        }
        verdict.violations.truncate(MAX_VIOLATIONS);
        verdict
    }
}

/// Compares each block of which the stretch saw all that was acknowledged.
fn compare(
    block: BlockSize,
    stretch: &Stretch,
    acked: &Acked,
    compared: &mut BTreeSet<Offset>,
    verdict: &mut Verdict,
) {
    let mut surplus = 0;
    for read in stretch.sums.iter() {
        if read.start < stretch.start || stretch.end < block.end_of(read.start).min(acked.end) {
            continue;
        }
        let told = acked.sums.at(read.start);
        let fresh = if compared.insert(read.start) { told.records } else { 0 };
        let violation =
            |wrong| Violation { partition: stretch.partition, offset: read.start, wrong };
        if read.records > told.records {
            surplus += read.records - told.records;
            verdict.beside_doubt += fresh;
            if surplus > acked.in_doubt {
                verdict.violations.push(violation(Wrong::Unacknowledged));
            }
        } else if (read.records, read.hash) == (told.records, told.hash) {
            verdict.matched += fresh;
        } else {
            verdict.violations.push(violation(Wrong::NotAsAcknowledged));
        }
    }
}
