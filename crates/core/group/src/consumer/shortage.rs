//! What a group does when it has no room for a change that no member has asked for: a pattern's new
//! matches, or partitions.
//!
//! Invariant: such a change never ends a member, as "full" would. The member is told to ask again, the
//! group holds back that kind of growth for a while, and the operator hears of it.

use std::sync::Arc;
use std::time::Duration;

use weir_types::Moment;

use super::ConsumerGroup;
use crate::outbox::Outbox;
use crate::{GroupRefusal, PartitionSet, Pattern, limits};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(20);

/// Why a member's entry in the log changes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Cause {
    /// It has joined, or asked for something else.
    #[default]
    Request,
    Matches,
    Partitions,
}

impl Cause {
    /// Newcomers leave room for the topics that members will match, and both for their partitions.
    pub fn share_of(self, room: usize, is_new: bool) -> usize {
        match self {
            Self::Request if is_new => room / 4 * 3,
            Self::Matches => room / 8 * 7,
            Self::Request | Self::Partitions => room,
        }
    }
}

#[derive(Default)]
pub(super) struct Shortage {
    no_matches_until: Moment,
    /// Until then, a member is given no more than `most_runs` at a time.
    few_partitions_until: Moment,
    most_runs: usize,
}

impl Shortage {
    /// The oldest topics come first, since they were being read before the room ran out.
    pub fn ration(&self, now: Moment, free: PartitionSet) -> PartitionSet {
        if self.few_partitions_until <= now {
            return free;
        }
        free.runs().iter().take(self.most_runs).cloned().collect()
    }

    /// Takes new matches out of `given` while there is no room, and returns whether it did. Those that
    /// are gone must go all the same, since the member may have lost the right to see them.
    pub fn narrow(&self, now: Moment, given: &mut Pattern, saved: &Pattern) -> bool {
        if self.no_matches_until <= now || given.text != saved.text {
            return false;
        }
        let all = given.matches.clone();
        let old = all.iter().copied().filter(|it| saved.matches.binary_search(it).is_ok());
        given.matches = Arc::from_iter(old);
        given.matches.len() < all.len()
    }
}

impl ConsumerGroup {
    /// What a member is told whose change does not fit.
    pub(super) fn lacks_room(
        &mut self,
        now: Moment,
        cause: Cause,
        granted: &PartitionSet,
        out: &mut Outbox,
    ) -> GroupRefusal {
        let (shortage, until) = (&mut self.shortage, now + TRY_AGAIN_AFTER);
        match cause {
            Cause::Request => return GroupRefusal::Full,
            Cause::Matches => shortage.no_matches_until = until,
            Cause::Partitions => {
                (shortage.few_partitions_until, shortage.most_runs) =
                    (until, granted.runs().len() / 2);
            }
        }
        out.short_of_room = Some((self.name.clone(), now + limits::SHORTAGE_IS_NEWS_FOR));
        GroupRefusal::Busy
    }
}
