//! The deletions that have been made, and whose clients may not have heard so.
//!
//! Some clients send a deletion again when their connection breaks, and by then its name may be that
//! of a new topic or group. The catalog keeps one of these tables for topics, and each shard for groups.
//!
//! Invariant: none is forgotten while its client may still repeat it. Without room, a new one is refused.

pub mod correlation_ids;

use std::time::Duration;

use twox_hash::XxHash64;
use weir_types::{Moment, Timestamp};

use crate::{CorrelationIds, PersistentMap, split};

/// Twice as long as Java goes on asking, unless it is told otherwise.
pub const REPEATS_WITHIN: Duration = Duration::from_secs(120);
/// The deletions that one entry of a log calls answered.
pub const ANSWERED_AT_ONCE: usize = 1024;

/// The hashes are stored, so they are part of the format. Two that collide only cause a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deletion {
    /// By the clock of the broker that was asked. It only tells this one from a later one of its `subject`.
    pub at: Timestamp,
    /// A hash of what is deleted and of who asks, which a repeat has too. Its upper half is the
    /// hash by which a split knows the name.
    pub subject: u64,
    pub(crate) user: u64,
    /// Only Java's. In a request, those of its connection. In a table, those of the connection that had
    /// the answer and ended in order, so that only what may be the same client is still refused.
    pub ids: Option<CorrelationIds>,
}

impl Deletion {
    pub fn with_ids(self, ids: Option<CorrelationIds>) -> Self {
        Self { ids, ..self }
    }

    fn may_repeat(self, earlier: Self) -> bool {
        self.ids.zip(earlier.ids).is_none_or(|(own, earlier)| !own.are_anothers_than(earlier))
    }
}

/// Who asks for a deletion, and when.
#[derive(Clone, Copy)]
pub struct Deleter<'a> {
    pub user: &'a str,
    pub client_id: &'a str,
    pub at: Timestamp,
}

impl Deleter<'_> {
    pub fn of_topic(self, name: &str) -> Deletion {
        self.of(0, name)
    }

    pub fn of_group(self, name: &str) -> Deletion {
        self.of(1, name)
    }

    /// By the names in this part of the request, since what they stand for may change before its repeat.
    pub fn of_offsets<'a>(
        self,
        group: &str,
        named: impl Iterator<Item = (&'a str, i32)>,
        part: usize,
    ) -> Deletion {
        let hash = |(topic, index): (&str, i32)| XxHash64::oneshot(index as u64, topic.as_bytes());
        // A repeat may list them in another order.
        self.of(named.map(hash).fold(2 + part as u64, u64::wrapping_add), group)
    }

    fn of(self, kind: u64, name: &str) -> Deletion {
        let Self { user, client_id, at } = self;
        let rest = XxHash64::oneshot(kind, [name, user, client_id].join("\0").as_bytes());
        let subject = u64::from(split::hash(name)) << 32 | rest >> 32;
        Deletion { at, subject, user: XxHash64::oneshot(0, user.as_bytes()), ids: None }
    }
}

/// Why a deletion must not be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotNow {
    MayRepeat(Deletion),
    NoRoom,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unanswered {
    by_subject: PersistentMap<u64, Deletion>,
    /// No count is zero.
    by_user: PersistentMap<u64, usize>,
}

impl Unanswered {
    pub fn get(&self, subject: u64) -> Option<Deletion> {
        self.by_subject.get(&subject).copied()
    }

    /// Notes a deletion that is about to be made. Of `most` places, a user may hold half of those that
    /// the others have left. A refusal changes nothing.
    pub fn admit(&mut self, deletion: Deletion, most: usize) -> Result<(), NotNow> {
        match self.get(deletion.subject) {
            Some(earlier) if deletion.may_repeat(earlier) => {
                return Err(NotNow::MayRepeat(earlier));
            }
            Some(earlier) => self.remove(earlier),
            None if self.held(deletion.user) + self.by_subject.len() >= most => {
                return Err(NotNow::NoRoom);
            }
            None => {}
        }
        self.insert(deletion.with_ids(None));
        Ok(())
    }

    /// Takes them out, but for those that come with ids. False if it had none of them.
    pub fn answered(&mut self, deletions: &[Deletion]) -> bool {
        let mut had_any = false;
        for &deletion in deletions {
            if self.has(deletion) {
                had_any = true;
                self.remove(deletion);
                if deletion.ids.is_some() {
                    self.insert(deletion);
                }
            }
        }
        had_any
    }

    /// At least the bytes that it takes in a checkpoint.
    pub(crate) fn weight(&self) -> usize {
        self.by_subject.len() * 48
    }

    /// Of the names, as a split has them.
    pub(crate) fn hashes(&self) -> impl Iterator<Item = u32> {
        self.iter().map(|deletion| (deletion.subject >> 32) as u32)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Deletion> {
        self.by_subject.into_iter().map(|(_, &deletion)| deletion)
    }

    fn has(&self, deletion: Deletion) -> bool {
        self.get(deletion.subject).is_some_and(|it| it.with_ids(deletion.ids) == deletion)
    }

    pub(crate) fn insert(&mut self, deletion: Deletion) {
        let earlier = self.by_subject.insert_cow(deletion.subject, deletion);
        assert!(earlier.is_none(), "a repeat is never noted");
        self.by_user.insert_cow(deletion.user, self.held(deletion.user) + 1);
    }

    fn remove(&mut self, deletion: Deletion) {
        self.by_subject.remove_cow(&deletion.subject).expect("it has just been found");
        match self.held(deletion.user) - 1 {
            0 => self.by_user.remove_cow(&deletion.user),
            held => self.by_user.insert_cow(deletion.user, held),
        };
    }

    fn held(&self, user: u64) -> usize {
        self.by_user.get(&user).copied().unwrap_or(0)
    }
}

/// Makes room in a table, since a broker that dies never says that its answers arrived. The log's leader
/// goes by how long it has itself seen a deletion there, and not by any time of day.
#[derive(Default)]
pub struct UnansweredSweep {
    seen: Unanswered,
    /// From then on all of `seen` are old.
    old_at: Moment,
}

impl UnansweredSweep {
    /// Those to call answered now. It begins long before a table of `most` places refuses anybody.
    pub fn poll(&mut self, now: Moment, table: &Unanswered, most: usize) -> Vec<Deletion> {
        if now < self.old_at {
            return Vec::new();
        }
        let is_crowded = table.by_subject.len() >= most / 4;
        let seen = self.seen.iter().map(|deletion| deletion.with_ids(None));
        let mut old = Vec::from_iter(seen.take(ANSWERED_AT_ONCE).filter(|_| is_crowded));
        if !self.seen.answered(&old) {
            *self = Self { seen: table.clone(), old_at: now + REPEATS_WITHIN };
        }
        old.retain(|&deletion| table.has(deletion));
        old
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deletion(user: &str, name: u32, at: i64) -> Deletion {
        Deleter { user, client_id: "admin", at: Timestamp(at) }.of_topic(&name.to_string())
    }

    #[test]
    fn no_flood_pushes_out_a_deletion_that_may_be_repeated_or_takes_every_place() {
        let (mut table, first) = (Unanswered::default(), deletion("van", 0, 0));
        table.admit(first, 100).unwrap();
        for (user, expected) in [("flood", 50), ("van", 24)] {
            let is_admitted = |&name: &u32| table.admit(deletion(user, name, 9), 100).is_ok();
            assert_eq!((1..1000).filter(is_admitted).count(), expected);
        }
        assert_eq!(table.admit(deletion("van", 0, 500_000), 100), Err(NotNow::MayRepeat(first)));

        let full = table.clone();
        for at in [120_000, 120_001, i64::MAX] {
            assert_eq!(table.admit(deletion("van", 1000, at), 100), Err(NotNow::NoRoom));
        }
        assert_eq!(table, full);
    }

    #[test]
    fn after_an_orderly_end_only_what_may_be_the_same_client_is_refused() {
        let by = |at, first| {
            let ids = CorrelationIds::with(Some(CorrelationIds::with(None, first)), first + 1);
            deletion("van", 0, at).with_ids(Some(ids))
        };
        let mut table = Unanswered::default();
        table.admit(by(0, 2), 2).unwrap();
        assert!(table.admit(by(1, 2), 2).is_err(), "its connection has not ended");
        // The refusal of each repeat is lost in the same way.
        for first in [2, 4, 6] {
            assert!(table.answered(&[by(0, first)]));
            assert_eq!(table.admit(by(1, first + 2), 2), Err(NotNow::MayRepeat(by(0, first))));
        }
        table.admit(by(1, 2), 2).unwrap();
        assert!(!table.answered(&[by(0, 2)]) && table.answered(&[deletion("van", 0, 1)]));
        assert_eq!(table, Unanswered::default());
    }

    #[test]
    fn a_crowded_table_loses_those_that_have_been_there_for_two_minutes_whatever_their_dates() {
        let (mut table, mut sweep) = (Unanswered::default(), UnansweredSweep::default());
        let mut left_at = |table: &mut Unanswered, seconds| {
            let old = sweep.poll(Moment::START + Duration::from_secs(seconds), table, 12);
            table.answered(&old);
            Vec::from_iter(table.iter())
        };
        table.admit(deletion("van", 0, i64::MAX), 12).unwrap();
        for seconds in [0, 120, 240] {
            assert_eq!(left_at(&mut table, seconds).len(), 1, "there is room");
        }
        let behind = [1, 2, 3].map(|name| deletion("van", name, 0));
        behind.iter().for_each(|&it| table.admit(it, 12).unwrap());
        assert_eq!(left_at(&mut table, 359).len(), 4);
        for seconds in [360, 361, 480] {
            let left = left_at(&mut table, seconds);
            assert!(left.len() == 3 && left.iter().all(|it| behind.contains(it)));
        }
        assert_eq!(left_at(&mut table, 481), []);
    }
}
