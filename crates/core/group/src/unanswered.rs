//! The deletions that have been made, and whose clients may not have heard so.
//!
//! Some clients send a deletion again when their connection breaks, and by then its name may be that
//! of a new topic or group. The catalog keeps one of these tables for topics, and each shard for groups.
//!
//! Invariant: none is forgotten while its client may still repeat it. Without room, a new one is refused.

use std::time::Duration;

use twox_hash::XxHash64;
use weir_types::{PartitionId, Timestamp};

use crate::PersistentMap;

/// Twice as long as Java goes on asking, unless it is told otherwise.
pub const REPEATS_WITHIN: Duration = Duration::from_secs(120);

/// The hashes are stored, so they are part of the format. Two that collide only cause a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deletion {
    /// By the clock of the broker that was asked. It tells this one from a later one of its `subject`.
    pub at: Timestamp,
    /// A hash of what is deleted and of who asks, which a repeat has too.
    pub subject: u64,
    pub(crate) user: u64,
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

    pub fn of_offsets(
        self,
        group: &str,
        partitions: impl Iterator<Item = PartitionId>,
    ) -> Deletion {
        let hash = |PartitionId { topic, index }| {
            XxHash64::oneshot(0, [topic.0.to_be_bytes(), index.to_be_bytes()].as_flattened())
        };
        // A repeat may list them in another order.
        self.of(partitions.map(hash).fold(2, u64::wrapping_add), group)
    }

    fn of(self, kind: u64, name: &str) -> Deletion {
        let Self { user, client_id, at } = self;
        let subject = XxHash64::oneshot(kind, [name, user, client_id].join("\0").as_bytes());
        Deletion { at, subject, user: XxHash64::oneshot(0, user.as_bytes()) }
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
    by_age: PersistentMap<Deletion, ()>,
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
        if let Some(earlier) = self.get(deletion.subject) {
            return Err(NotNow::MayRepeat(earlier));
        }
        // A broker that dies never says that its answers arrived, so old ones must give way.
        let is_old = |it: &Deletion| {
            deletion.at.0.saturating_sub(it.at.0) > REPEATS_WITHIN.as_millis() as i64
        };
        let mut kept = self.clone();
        while kept.held(deletion.user) + kept.by_subject.len() >= most {
            let oldest = kept.iter().next().filter(is_old).ok_or(NotNow::NoRoom)?;
            kept.remove(oldest);
        }
        kept.insert(deletion);
        *self = kept;
        Ok(())
    }

    /// False if it had none of them.
    pub fn answered(&mut self, deletions: &[Deletion]) -> bool {
        let before = self.by_subject.len();
        deletions.iter().for_each(|&deletion| self.remove(deletion));
        self.by_subject.len() < before
    }

    /// At least the bytes that it takes in a checkpoint.
    pub(crate) fn weight(&self) -> usize {
        self.by_subject.len() * 32
    }

    /// Oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Deletion> {
        self.by_age.into_iter().map(|(&deletion, ())| deletion)
    }

    pub(crate) fn insert(&mut self, deletion: Deletion) {
        let earlier = self.by_subject.insert_cow(deletion.subject, deletion);
        assert!(earlier.is_none(), "a repeat is never noted");
        self.by_age.insert_cow(deletion, ());
        self.by_user.insert_cow(deletion.user, self.held(deletion.user) + 1);
    }

    fn remove(&mut self, deletion: Deletion) {
        if self.by_age.remove_cow(&deletion).is_some() {
            self.by_subject.remove_cow(&deletion.subject);
            match self.held(deletion.user) - 1 {
                0 => self.by_user.remove_cow(&deletion.user),
                held => self.by_user.insert_cow(deletion.user, held),
            };
        }
    }

    fn held(&self, user: u64) -> usize {
        self.by_user.get(&user).copied().unwrap_or(0)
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
        assert_eq!(table.admit(deletion("van", 1000, 120_000), 100), Err(NotNow::NoRoom));
        assert_eq!(table, full);
        assert_eq!(table.admit(deletion("van", 1000, 120_001), 100), Ok(()));
        assert_eq!((table.get(first.subject), table.iter().count()), (None, 75));
    }
}
