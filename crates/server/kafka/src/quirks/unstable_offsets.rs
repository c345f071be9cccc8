//! librdkafka repeats an OffsetFetch after "load in progress" only while its assignment is the same.
//! Otherwise it reports the error, and never reads those partitions. A partition whose offset is
//! "unstable" is asked for again in either case, so that is how it is told to wait.
//!
//! Invariant: an error is taken off a group only if partitions carry it. An answer with neither would
//! say that the group has no offsets.

use kafka_protocol::messages::OffsetFetchResponse;

use crate::codes::Code;

/// Only for a request that asks for stable offsets, as a consumer's does unless it reads uncommitted.
pub fn instead_of_loading(response: &mut OffsetFetchResponse) {
    let partitions = response.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
    replace(&mut response.error_code, partitions.map(|it| &mut it.error_code));
    for group in &mut response.groups {
        let partitions = group.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
        replace(&mut group.error_code, partitions.map(|it| &mut it.error_code));
    }
}

fn replace<'a>(of_the_group: &mut i16, of_partitions: impl Iterator<Item = &'a mut i16>) {
    if *of_the_group == Code::CoordinatorLoadInProgress.code() {
        for code in of_partitions {
            (*of_the_group, *code) = (0, Code::UnstableOffsetCommit.code());
        }
    }
}
