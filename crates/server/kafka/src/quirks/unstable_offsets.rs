//! librdkafka never repeats an OffsetFetch after "not coordinator", and after "load in progress" only
//! while its assignment is the same. It reports the error, and never reads those partitions. It does
//! ask again for a partition whose offset is "unstable", so that is how it is told to wait.
//!
//! Invariant: no such answer can be taken for "no offset". An error is taken off a group only if
//! partitions carry it, and none of those has the offset -1.

use kafka_protocol::messages::OffsetFetchResponse;

use super::profile::ClientProfile;
use crate::codes::Code;

/// The first version of OffsetFetch whose answer may call an offset unstable.
pub const FIRST_VERSION: i16 = 7;

/// librdkafka's `RD_KAFKA_OFFSET_STORED`. If its assignment has changed since it asked, it starts an
/// unstable partition from the offset in the answer. This one means "ask the coordinator", where -1
/// would mean `auto.offset.reset`.
const ASK_AGAIN: i64 = -1000;

/// For a partition whose offset really is unstable.
pub fn offset_for(profile: ClientProfile) -> i64 {
    if profile.gives_up_fetching_offsets() { ASK_AGAIN } else { -1 }
}

/// An admin client's request is just like a consumer's. Its caller finds the error on each partition.
pub fn tell_to_ask_again(response: &mut OffsetFetchResponse) {
    let partitions = response.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
    let partitions = partitions.map(|it| (&mut it.error_code, &mut it.committed_offset));
    replace(&mut response.error_code, partitions);
    for group in &mut response.groups {
        let partitions = group.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
        let partitions = partitions.map(|it| (&mut it.error_code, &mut it.committed_offset));
        replace(&mut group.error_code, partitions);
    }
}

fn replace<'a>(
    of_the_group: &mut i16,
    partitions: impl Iterator<Item = (&'a mut i16, &'a mut i64)>,
) {
    let is_loading = *of_the_group == Code::CoordinatorLoadInProgress.code();
    if !is_loading && *of_the_group != Code::NotCoordinator.code() {
        return;
    }
    for (code, offset) in partitions {
        (*code, *offset) = (Code::UnstableOffsetCommit.code(), ASK_AGAIN);
        // "Not coordinator" stays, since it makes the client look for the coordinator.
        if is_loading {
            *of_the_group = 0;
        }
    }
}
