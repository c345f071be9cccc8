//! Estimates what a request will cost, and so whether it waits for its turn in the `queue`.

use super::Coordinator;
use crate::{GroupRequest, Groups, KnownTopics, limits};

/// A heartbeat, a commit or a fetch of offsets that is no larger than this never waits for its turn.
const SMALL_REQUEST_BYTES: usize = 16 << 10;

impl Coordinator {
    /// How many members or offsets a request looks at, and how many bytes. `None` if it is cheap.
    pub(super) fn size(
        &self,
        groups: &Groups,
        topics: &dyn KnownTopics,
        request: &GroupRequest,
    ) -> Option<(usize, usize)> {
        let name = request.group().unwrap_or_default();
        let stored = || groups.get(name).map_or((0, 0), |it| (it.offsets.len(), it.weight));
        let (members, weight) = self.live.size(name);
        let (items, bytes) = (request.items(), request.bytes());
        let unless_small = |size: (usize, usize)| (size.1 > SMALL_REQUEST_BYTES).then_some(size);
        // It pays for the loading of its group when that is done.
        let if_unloaded = || self.unloaded(groups, name).map(|_| (items, bytes));
        let size = match request {
            GroupRequest::Heartbeat(_)
            | GroupRequest::Seal
            | GroupRequest::StillNeeded(_)
            | GroupRequest::Forward(_) => None,
            GroupRequest::ConsumerHeartbeat(heartbeat) => {
                let walked =
                    self.live.consumer(name).map_or(weight, |group| group.cost_of(heartbeat));
                unless_small((items + walked / limits::RUN_WEIGHT, bytes + walked))
            }
            // It sets off a roll call, as a leave does.
            GroupRequest::Commit(commit) if self.may_expel(commit, topics) => {
                Some((members + items, bytes))
            }
            GroupRequest::Commit(_)
            | GroupRequest::Peek { .. }
            | GroupRequest::Unstable { .. }
            | GroupRequest::DeletionsAnswered(_) => unless_small((items, bytes)),
            GroupRequest::FetchOffsets { partitions: None, .. }
            | GroupRequest::FetchOffsetsAfter { .. } => {
                unless_small((stored().0.min(limits::PARTITIONS_AT_ONCE), stored().1))
            }
            GroupRequest::FetchOffsets { .. } => {
                let metadata = stored().1.min(items * limits::OFFSET_METADATA_BYTES);
                unless_small((items, bytes + metadata))
            }
            GroupRequest::List { .. } => {
                let listed = limits::LISTED_AT_ONCE.min(groups.count());
                Some((listed, listed * limits::ID_BYTES))
            }
            GroupRequest::ListDeleted { .. } => Some((limits::LISTED_AT_ONCE, bytes)),
            GroupRequest::Undelete { id, .. } | GroupRequest::Purge { id, .. } => {
                Some((groups.deleted.get(name, *id).map_or(0, |it| it.offsets.len()), bytes))
            }
            GroupRequest::Delete { .. } => Some(stored()),
            GroupRequest::Join(_) | GroupRequest::Sync(_) => Some((items, bytes)),
            GroupRequest::Leave(_) => Some((members + items, bytes)),
            GroupRequest::Describe { .. } | GroupRequest::DeleteOffsets { .. } => {
                Some((members + items, weight + bytes))
            }
        };
        size.or_else(if_unloaded)
    }
}
