//! Chooses which failures of one kind are written during one window of time.
//!
//! Invariant: a window takes bounded memory and lines, and each failure is either written or counted.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash, RandomState};
use std::net::IpAddr;
use std::sync::LazyLock;

const MOST_SOURCES: usize = 100;
const LINES_OF_A_SOURCE: usize = 20;
/// Beyond this, a source gets only its first line.
const SHARED_LINES: usize = 200;

#[derive(Clone, Copy, Hash)]
pub enum Source<'a> {
    User(&'a str),
    Address(IpAddr),
}

pub struct Window {
    /// By each one's fingerprint.
    sources: BTreeMap<u64, Tally>,
    lines: usize,
    /// The failures of the sources that found no room.
    others: u64,
}

struct Tally {
    name: String,
    written: BTreeSet<u64>,
    left_out: u64,
}

/// It has a secret key, so nobody can make one failure pass for a repeat of another.
pub fn fingerprint(of: impl Hash) -> u64 {
    static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    KEY.hash_one(of)
}

impl Window {
    pub const fn new() -> Self {
        Self { sources: BTreeMap::new(), lines: 0, others: 0 }
    }

    pub fn admits(&mut self, source: Source, failure: u64) -> bool {
        let key = fingerprint(source);
        if self.sources.len() == MOST_SOURCES && !self.sources.contains_key(&key) {
            self.others += 1;
            return false;
        }
        let tally = self.sources.entry(key).or_insert_with(|| {
            let name = match source {
                Source::User(user) => format!("user:{user}"),
                Source::Address(address) => address.to_string(),
            };
            Tally { name, written: BTreeSet::new(), left_out: 0 }
        });
        let allowed = if self.lines < SHARED_LINES { LINES_OF_A_SOURCE } else { 1 };
        let is_admitted = tally.written.len() < allowed && tally.written.insert(failure);
        self.lines += usize::from(is_admitted);
        tally.left_out += u64::from(!is_admitted);
        is_admitted
    }

    pub fn left_out(self) -> impl Iterator<Item = (String, u64)> {
        let named = self.sources.into_values().map(|it| (it.name, it.left_out));
        named.chain([("others".into(), self.others)]).filter(|&(_, count)| count > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_users_flood_hides_no_failure_of_another() {
        let mut window = Window::new();
        let written = (0..10_000).filter(|n| window.admits(Source::User("hog"), n / 2)).count();
        assert_eq!(written, LINES_OF_A_SOURCE);
        assert_eq!([1, 1, 2].map(|it| window.admits(Source::User("van"), it)), [true, false, true]);
        let expected = [("user:hog".into(), 9980), ("user:van".into(), 1)];
        assert_eq!(BTreeMap::from_iter(window.left_out()), expected.into());
    }

    #[test]
    fn a_flood_from_many_addresses_takes_bounded_lines_that_account_for_all_of_it() {
        let mut window = Window::new();
        let address = |n: u32| Source::Address((n / 50).to_be_bytes().into());
        let written = (0..100_000).filter(|&n| window.admits(address(n), n.into())).count();
        let counts = Vec::from_iter(window.left_out().map(|(_, count)| count));
        assert!(written + counts.len() <= SHARED_LINES + 2 * MOST_SOURCES);
        assert_eq!(written as u64 + counts.iter().sum::<u64>(), 100_000);
    }
}
