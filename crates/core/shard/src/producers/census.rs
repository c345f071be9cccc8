//! Counts the rows of a shard's producers, in all and for each user.
//!
//! There may be as many users as rows, so theirs are counted in a count-min sketch of fixed size. It
//! counts the rows that are in memory, which each replica sweeps in its own time. So only a leader's
//! admission and the metrics may look at it (I1).
//!
//! Invariant: no user is counted for fewer rows than it has.

use weir_types::UserKey;

use super::row::Words;

/// Each half of a user's key names a counter.
const HALF: u32 = UserKey::BITS / 2;
/// A row's part of its page's header and spare room, and of the directory.
const OVERHEAD_BYTES: u64 = 14;

#[derive(Clone, Debug, Default)]
pub struct Census {
    rows: usize,
    words: usize,
    earlier_weight: usize,
    /// Empty until there is a row.
    by_user: Vec<u32>,
}

impl Census {
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> u64 {
        (self.words * size_of::<u64>()) as u64 + self.rows as u64 * OVERHEAD_BYTES
    }

    /// Of all that they keep of earlier leaders.
    pub fn earlier_weight(&self) -> usize {
        self.earlier_weight
    }

    pub fn rows_of(&self, user: UserKey) -> usize {
        let [one, other] = counters(user).map(|at| self.by_user.get(at).copied().unwrap_or(0));
        one.min(other) as usize
    }

    /// Between them. A user who shares one counter with a heavy user shows in the other.
    pub(crate) fn rows_of_users_with_up_to(&self, few: usize) -> usize {
        let light = |half: &[u32]| half.iter().map(|&it| it as usize).filter(|&it| it <= few).sum();
        self.by_user.chunks(1 << HALF).map(light).max().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, row: Words) {
        self.by_user.resize(2 << HALF, 0);
        (self.rows, self.words) = (self.rows + 1, self.words + row.0.len());
        self.earlier_weight += row.earlier_weight();
        counters(row.user()).into_iter().for_each(|at| self.by_user[at] += 1);
    }

    pub(super) fn remove(&mut self, row: Words) {
        (self.rows, self.words) = (self.rows - 1, self.words - row.0.len());
        self.earlier_weight -= row.earlier_weight();
        counters(row.user()).into_iter().for_each(|at| self.by_user[at] -= 1);
    }
}

fn counters(user: UserKey) -> [usize; 2] {
    let bits = user.bits() as usize;
    [bits % (1 << HALF), (1 << HALF) + (bits >> HALF)]
}
