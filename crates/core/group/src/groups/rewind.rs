//! Takes a stopped group back, and counts the commits that tried to in vain.
//!
//! Invariant: a rewind is applied whole or not at all, and at most once. It names the group's last
//! change and is itself one, so a copy that comes late does nothing.

use weir_types::PartitionId;

use crate::{ChangeCount, Committed, GroupOutcome, GroupRefusal, Groups, LowerCommits};

impl Groups {
    pub(crate) fn rewind(
        &mut self,
        name: &str,
        as_of: ChangeCount,
        offsets: &[(PartitionId, Committed)],
    ) -> Result<GroupOutcome, GroupRefusal> {
        let group = self.get(name).ok_or(GroupRefusal::UnknownGroup)?;
        // Given an offset where it had none, the group could skip records.
        let goes_back = |(partition, to): &(PartitionId, Committed)| {
            group.offsets.get(partition).is_some_and(|from| to.offset <= from.offset)
        };
        if group.last_change != as_of || !offsets.iter().all(goes_back) {
            return Err(GroupRefusal::Changed);
        }
        self.grow_within(
            name,
            "",
            |_, _| 0,
            |group, most| {
                for (partition, to) in offsets {
                    let Committed { offset, was_taken_back, .. } = *to;
                    let to = Committed { offset, was_taken_back, ..Committed::default() };
                    let lowered = group.commit(*partition, &to, LowerCommits::Taken, most);
                    lowered.expect("without metadata it takes no more room");
                }
                GroupOutcome::Done
            },
        )
    }

    /// Whether the group is past any of these offsets.
    pub fn is_above_any(&self, name: &str, offsets: &[(PartitionId, Committed)]) -> bool {
        let own = |partition| self.committed(name, partition).map(|it| it.offset);
        offsets.iter().any(|(partition, new)| own(*partition) > Some(new.offset))
    }

    /// `results` are those of one commit.
    pub(crate) fn count_ignored(
        &mut self,
        name: &str,
        lower: LowerCommits,
        results: &[Result<(), GroupRefusal>],
    ) {
        if lower == LowerCommits::RefusedAndCounted
            && results.contains(&Err(GroupRefusal::Backward))
        {
            let counted =
                self.edit(name, |it| it.ignored_commits = it.ignored_commits.saturating_add(1));
            counted.expect("it has a higher offset");
        }
    }
}
