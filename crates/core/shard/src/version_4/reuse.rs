//! Judges the batches of a producer that takes a failed batch's sequence numbers back, as KafkaJS does.

use std::sync::Arc;

use weir_types::{Fingerprint, Offset, Reuse, Sequence};

use super::Producers;
use super::earlier::EarlierLeaders;
use crate::Refusal;
use crate::producers::producer::{Content, Producer};
use crate::producers::{SequenceCheck, Uptime};

/// What is kept of a batch that is stored now.
#[inline]
pub(super) fn remembered(content: Content, earlier: &EarlierLeaders) -> Content {
    let fingerprint = content.fingerprint.map(|it| it.remembered(earlier.is_leader_new()));
    Content { fingerprint, ..content }
}

impl Producers {
    /// For a batch that does not continue its producer's last.
    pub(super) fn admit_with_reuse(
        &mut self,
        batch: Sequence,
        content: Content,
        base: Offset,
        now: Uptime,
    ) -> SequenceCheck {
        let id = batch.producer;
        let overlaps_for = self.known.get(&id).map_or(0, |it| it.overlap_after(batch, now));
        if overlaps_for == 0
            && let Some(copy) = self.find(batch, content)
        {
            let duplicate = SequenceCheck::Duplicate(copy.base, copy.earlier_by);
            // A connection's word is about the last batch that this leader stored, and no other.
            let is_last = self.known.get(&id).is_some_and(|it| it.base == copy.base)
                && Some(copy.base) >= self.leader_began;
            match content.fingerprint.and_then(Fingerprint::reuse) {
                // Even an acknowledgement of this one can only have come too late for the producer.
                _ if !copy.is_in_doubt => return duplicate,
                Some(Reuse::OfFailed) if is_last => return duplicate,
                Some(Reuse::OfAcknowledged) => {}
                Some(Reuse::OfFailed | Reuse::Possible) | None => {
                    return SequenceCheck::Refused(Refusal::MayBeNoRetry);
                }
            }
        }
        let content = remembered(content, &self.earlier);
        self.gaps.remove(id);
        let producer = Producer { overlaps_for, ..Producer::new(batch, content, base, now) };
        Arc::make_mut(&mut self.known).insert(id, producer);
        SequenceCheck::New
    }
}
