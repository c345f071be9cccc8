//! The answers that can confirm a change which takes something away, and what they say if the bucket lacks it.

use kafka_protocol::messages::{
    AlterConfigsResponse, AlterUserScramCredentialsResponse, CreateAclsResponse,
    DeleteAclsResponse, DeleteGroupsResponse, DeleteRecordsResponse,
    IncrementalAlterConfigsResponse, OffsetCommitResponse, OffsetDeleteResponse,
};
use kafka_protocol::protocol::{Encodable, StrBytes};

use crate::codes::Code;

pub(crate) const NOT_ARCHIVED: &str =
    "the change may be in force, but the bucket lacks it so far, and a restore would undo it";
/// For `weir topic trim`, since DeleteRecords has no field for a message.
const MESSAGE_TAG: i32 = 119;

pub(crate) trait Confirmation: Encodable {
    /// Takes back each success.
    fn time_out(&mut self);
}

/// Weir's commands take "outdated" for success, if their own earlier try was the cause.
pub(crate) fn time_out(code: &mut i16, message: &mut Option<StrBytes>) {
    if [0, Code::InvalidUpdateVersion.code()].contains(code) {
        *code = Code::RequestTimedOut.code();
        *message = Some(StrBytes::from_static_str(NOT_ARCHIVED));
    }
}

/// Whoever repeats a deletion takes this for success, so it needs the same proof.
pub(crate) fn is_not_found(code: i16) -> bool {
    use Code::{GroupIdNotFound, ResourceNotFound, UnknownTopicId, UnknownTopicOrPartition};
    let all = [UnknownTopicOrPartition, UnknownTopicId, GroupIdNotFound, ResourceNotFound];
    all.iter().any(|it| it.code() == code)
}

pub(crate) fn time_out_deletion(code: &mut i16, message: &mut Option<StrBytes>) {
    if is_not_found(*code) {
        *code = 0;
    }
    time_out(code, message);
}

macro_rules! with_messages {
    ($($response:ty: $results:ident),*) => {$(
        impl Confirmation for $response {
            fn time_out(&mut self) {
                for it in &mut self.$results {
                    time_out(&mut it.error_code, &mut it.error_message);
                }
            }
        }
    )*};
}

with_messages!(
    AlterConfigsResponse: responses,
    IncrementalAlterConfigsResponse: responses,
    CreateAclsResponse: results,
    DeleteAclsResponse: filter_results
);

impl Confirmation for AlterUserScramCredentialsResponse {
    fn time_out(&mut self) {
        for it in &mut self.results {
            time_out_deletion(&mut it.error_code, &mut it.error_message);
        }
    }
}

impl Confirmation for DeleteRecordsResponse {
    fn time_out(&mut self) {
        for it in self.topics.iter_mut().flat_map(|topic| &mut topic.partitions) {
            // An error beside a start means that a group holds the trim back.
            if it.error_code == 0 {
                it.low_watermark = -1;
                it.unknown_tagged_fields.insert(MESSAGE_TAG, NOT_ARCHIVED.into());
            }
            time_out(&mut it.error_code, &mut None);
        }
    }
}

impl Confirmation for DeleteGroupsResponse {
    fn time_out(&mut self) {
        self.results.iter_mut().for_each(|it| time_out_deletion(&mut it.error_code, &mut None));
    }
}

impl Confirmation for OffsetDeleteResponse {
    fn time_out(&mut self) {
        // A group goes with its last offset.
        if is_not_found(self.error_code) || (self.error_code == 0 && self.topics.is_empty()) {
            self.error_code = Code::RequestTimedOut.code();
        }
        for it in self.topics.iter_mut().flat_map(|topic| &mut topic.partitions) {
            time_out(&mut it.error_code, &mut None);
        }
    }
}

impl Confirmation for OffsetCommitResponse {
    fn time_out(&mut self) {
        for it in self.topics.iter_mut().flat_map(|topic| &mut topic.partitions) {
            time_out(&mut it.error_code, &mut None);
        }
    }
}
