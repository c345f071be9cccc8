//! Tells a trim which records a disaster could make this shard's groups read again.
//!
//! A group that has copied every record may still be below the trim, behind a marker or aborted records. Nothing here
//! can tell it from one that lags. So a trim waits for both, but for a group below it only until what that had copied
//! when the trim was first asked for is safe. Otherwise a busy group could hold it for as long as its backlog lasts.
//!
//! Invariant: no record whose output may be lost is trimmed, unless a trim of it was asked for before it was copied.

use std::collections::BTreeMap;

use weir_group::{Committed, GroupReply, Groups};
use weir_types::{LogEnd, Offset, PartitionId};

use crate::{InDoubt, Participant, Transactions};

/// The leader's alone. Its successor only makes a trim wait once more.
#[derive(Default)]
pub struct Trims(BTreeMap<(String, PartitionId), Overtaking>);

/// Of a group whose offset in the partition is in doubt.
struct Overtaking {
    granted: Offset,
    /// Granted once the group is safe up to `reached`, where it was when this was asked for.
    asked: Offset,
    reached: Offset,
}

impl Trims {
    /// The offsets below these starts that a group may have to read again.
    pub fn still_needed(
        &mut self,
        state: &Transactions,
        groups: &Groups,
        ends: &[LogEnd],
        starts: &BTreeMap<PartitionId, Offset>,
    ) -> GroupReply {
        let mut in_doubt = BTreeMap::new();
        for (group, id, safe) in InDoubt::of(state, groups, ends, true).safe_offsets {
            let safe = safe.unwrap_or_default();
            in_doubt.entry((group, id)).and_modify(|it| *it = safe.min(*it)).or_insert(safe);
        }
        self.0.retain(|of, _| in_doubt.contains_key(of));
        let mut needed = groups.holds(starts);
        for ((group, id), mut from) in in_doubt {
            let Some(&start) = starts.get(&id) else { continue };
            let parts = state.parts.of(&Participant::Group(group.as_str().into()));
            let known =
                parts.filter_map(|it| it.offsets.get(&id)).chain(groups.committed(&group, id));
            let reached = known.map(|it| it.offset).max().unwrap_or_default();
            // At cluster version 6, a disaster may have taken it back from the start.
            if reached < start && !groups.holds_trims(&group) {
                from = from.max(self.overtake((group, id), start, from, reached));
            }
            if from < *needed.get(&id).unwrap_or(&start) {
                needed.insert(id, from);
            }
        }
        let at = |offset| Some(Committed { offset, ..Committed::default() });
        GroupReply::Offsets(needed.into_iter().map(|(id, offset)| (id, at(offset))).collect())
    }

    /// How far a trim to `asked` may go past the group.
    fn overtake(
        &mut self,
        of: (String, PartitionId),
        asked: Offset,
        safe: Offset,
        reached: Offset,
    ) -> Offset {
        let it = self.0.entry(of).or_insert(Overtaking { granted: Offset(0), asked, reached });
        if it.reached <= safe {
            *it = Overtaking { granted: it.granted.max(it.asked), asked, reached };
        }
        it.granted
    }
}
