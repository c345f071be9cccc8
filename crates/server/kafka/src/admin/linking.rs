//! What a request must meet to create a linked topic, or to promote one.

use kafka_protocol::messages::create_topics_request::CreatableTopic;
use weir_access::{Operation, Resource};
use weir_catalog::Command;
use weir_types::Offset;

use super::Failure;
use crate::Backend;
use crate::call::Call;
use crate::codes::{self, Code};

/// Weir's own field of a linked topic that is to be created: it may use its name's offsets again.
const REUSE_TAG: i32 = 119;

pub(super) fn authorize<B: Backend>(call: &Call<B>, command: &Command) -> Result<(), Failure> {
    let view = call.view();
    if !view.catalog.links_or_promotes(command) {
        return Ok(());
    }
    let allowed =
        call.wire.authorize(call.client, &view, Operation::ClusterAction, Resource::Cluster);
    allowed.map_err(|_| Failure::new(Code::ClusterAuthorizationFailed, codes::MAY_NOT_LINK))
}

/// A linked topic has its source's offsets, so it cannot begin above those that its name has had.
pub(super) fn check_name<B: Backend>(
    call: &Call<B>,
    topic: &CreatableTopic,
    is_alone: bool,
) -> Result<(), Failure> {
    let catalog = &call.view().catalog;
    if is_alone && topic.unknown_tagged_fields.contains_key(&REUSE_TAG) {
        call.reuses_offsets.set(true);
    }
    let is_used =
        catalog.topic(&topic.name).is_none() && catalog.floor_of_name(&topic.name) > Offset(0);
    if is_used && !call.reuses_offsets.get() {
        let message = "a deleted topic had this name, and its consumers would meet other records at its offsets; give --reuse-names if none of them is left";
        return Err(Failure::new(Code::PolicyViolation, message));
    }
    Ok(())
}
