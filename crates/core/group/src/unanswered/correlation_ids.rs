//! Tells a new Java client from one that has only connected again.
//!
//! Java numbers the requests of all its connections with one counter, which starts at 0. So what a client
//! sends again has a higher id than before, and no two of its requests have the same.
//!
//! Invariant: it may take two clients for one, but never one for two.

/// Those of a connection's first request, and of its latest ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CorrelationIds {
    pub(crate) first: u32,
    pub(crate) last: u32,
    /// Bit n is set if it has had the id that is n below `last`.
    pub(crate) had: u32,
}

impl CorrelationIds {
    /// Once a connection that has had `earlier` has had `id` too.
    pub fn with(earlier: Option<Self>, id: u32) -> Self {
        match earlier.filter(|it| it.last < id) {
            Some(it) => Self { first: it.first, last: id, had: it.had_below(id) | 1 },
            None => Self { first: id, last: id, had: 1 },
        }
    }

    /// Ids that do not rise come from no counter, and show nothing.
    pub fn have_risen(&self) -> bool {
        self.first < self.last
    }

    /// Whether its last request cannot be a repeat of the last of `earlier`.
    pub(crate) fn are_anothers_than(self, earlier: Self) -> bool {
        self.last <= earlier.last
            || self.first == earlier.first
            || self.had & earlier.had_below(self.last) != 0
    }

    fn had_below(self, id: u32) -> u32 {
        self.had.unbounded_shl(id - self.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(ids: &[u32]) -> CorrelationIds {
        ids.iter().fold(None, |earlier, &id| Some(CorrelationIds::with(earlier, id))).unwrap()
    }

    #[test]
    fn only_a_lower_id_or_one_that_comes_twice_shows_another_client() {
        let first = of(&[2, 3, 5]);
        for other in [&[2, 3, 5][..], &[0, 1], &[5, 6], &[2, 4, 9]] {
            assert!(of(other).are_anothers_than(first), "{other:?}");
        }
        // The second is a connection that the same client already had.
        for repeat in [&[6, 7][..], &[0, 1, 4, 6], &[900, 901], &[4, u32::MAX]] {
            assert!(!of(repeat).are_anothers_than(first), "{repeat:?}");
        }
        assert!(first.have_risen() && !of(&[1]).have_risen() && !of(&[1, 1]).have_risen());
    }

    #[test]
    fn a_program_that_runs_again_is_another_client_however_much_it_asks_of_other_brokers() {
        let (first, again) = (of(&[2, 3, 50]), of(&[2, 3, 900]));
        assert!(first.have_risen() && again.have_risen() && again.are_anothers_than(first));
        assert!(!of(&[51, 52]).are_anothers_than(first));
    }
}
