//! The deletions whose clients may repeat them.

use weir_proto::group as proto;
use weir_types::format::{Decoded, Format, live};

use super::require;
use crate::{CorrelationIds, Deletion, Unanswered};

impl Format for Deletion {
    type Proto = proto::Deletion;

    fn to_proto(&self) -> Self::Proto {
        let Self { at, subject, user, ids } = *self;
        let correlation_ids = ids.map_or(0, |it| u64::from(it.last) << 32 | u64::from(it.had));
        let first_id = ids.map_or(0, |it| it.first);
        proto::Deletion { at_ms: at.to_proto(), subject, user, correlation_ids, first_id }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::Deletion { at_ms, subject, user, correlation_ids: both, first_id: first } =
            proto;
        let (last, had) = ((both >> 32) as u32, both as u32);
        let ids = (both != 0).then_some(CorrelationIds { first, last, had });
        Ok(Self { at: live(at_ms)?, subject, user, ids })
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
