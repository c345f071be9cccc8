//! Rebuilds a producer's row from its sealed batches, for a restore that has no checkpoint with it.

use std::sync::Arc;

use weir_types::{Fingerprint, Offset, Pipelining, Reuse, Sequence};

use super::producer::{Content, Producer};
use super::reuse::OVERLAP_LASTS;
use super::{Producers, Uptime};

impl Producers {
    /// Remembers a batch that went to `base`. It was judged then, and is not judged again.
    pub fn recall(&mut self, batch: Sequence, mut content: Content, base: Offset, now: Uptime) {
        let id = batch.producer;
        // No record says how new its leader was, and an id from before cluster version 4 does not say
        // whether it is KafkaJS's. Only a batch that is taken for that client's heeds the doubt.
        let in_doubt = |it: Fingerprint| it.noting(Some(Reuse::Possible)).remembered(true);
        content.fingerprint = content.fingerprint.map(in_doubt);
        // The batch before it was not read, so nothing shows that none was skipped.
        let may_skip = batch.first != 0 && !self.known.contains_key(&id);
        let overlaps_for = match content.fingerprint {
            // Before cluster version 4 a row has no room for it.
            None => 0,
            Some(_) if may_skip && id.pipelining() == Pipelining::ReusesSequences => OVERLAP_LASTS,
            // Hardly any other producer has a gap stored, whatever its id says.
            Some(_) => self.overlap_after(batch, now),
        };
        let known = Arc::make_mut(&mut self.known);
        match known.get_mut(&id) {
            Some(producer) if (producer.epoch, producer.next) == (batch.epoch, batch.first) => {
                if Some(producer.base) < self.leader_began {
                    self.earlier.keep(id, producer, now);
                }
                producer.remember(content, base, now);
            }
            _ => {
                let mut producer = Producer::new(batch, content, base, now);
                // Those before it may lie in a hole, and be sent again ahead of its own retry.
                if may_skip && content.fingerprint.is_some() && overlaps_for == 0 {
                    let before = batch.first.cast_unsigned();
                    producer.batches[1] =
                        Content::new(before, Some(Fingerprint::OF_NO_BATCH), None);
                }
                known.insert(id, Producer { overlaps_for, ..producer });
            }
        }
    }
}
