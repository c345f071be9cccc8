//! Rebuilds a producer's row from its sealed batches, for a restore that has no checkpoint with it.

use std::sync::Arc;

use weir_types::{Offset, Sequence};

use super::producer::{Content, Producer};
use super::{Producers, Uptime};

impl Producers {
    /// Remembers a batch that went to `base`. It was judged then, and is not judged again.
    pub fn recall(&mut self, batch: Sequence, content: Content, base: Offset, now: Uptime) {
        let id = batch.producer;
        // A batch does not say whether its producer reuses sequences, but hardly any other has a gap
        // stored. Before cluster version 4 a row has no room for that.
        let overlaps_for = content.fingerprint.map_or(0, |_| self.overlap_after(batch, now));
        let known = Arc::make_mut(&mut self.known);
        match known.get_mut(&id) {
            Some(producer) if (producer.epoch, producer.next) == (batch.epoch, batch.first) => {
                if Some(producer.base) < self.leader_began {
                    self.earlier.keep(id, producer, now);
                }
                producer.remember(content, base, now);
            }
            _ => {
                let producer = Producer::new(batch, content, base, now);
                known.insert(id, Producer { overlaps_for, ..producer });
            }
        }
    }
}
