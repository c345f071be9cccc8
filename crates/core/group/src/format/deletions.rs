//! The deletions whose clients may repeat them.

use weir_proto::group as proto;
use weir_types::format::{Decoded, Format, live};

use super::require;
use crate::{Deletion, Unanswered};

impl Format for Deletion {
    type Proto = proto::Deletion;

    fn to_proto(&self) -> Self::Proto {
        let Self { at, subject, user } = *self;
        proto::Deletion { at_ms: at.to_proto(), subject, user }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { at: live(proto.at_ms)?, subject: proto.subject, user: proto.user })
    }
}

impl Format for Unanswered {
    type Proto = Vec<proto::Deletion>;

    fn to_proto(&self) -> Self::Proto {
        self.iter().map(|deletion| deletion.to_proto()).collect()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let mut unanswered = Self::default();
        for deletion in live::<Vec<Deletion>>(proto)? {
            require(unanswered.get(deletion.subject).is_none())?;
            unanswered.insert(deletion);
        }
        Ok(unanswered)
    }
}
