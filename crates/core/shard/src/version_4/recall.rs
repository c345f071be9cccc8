//! Rebuilds a producer's row from its sealed batches, for a restore that has no checkpoint with it.

use std::sync::Arc;

use weir_types::{Offset, Sequence};

use super::Producers;
use crate::producers::Uptime;
use crate::producers::producer::{Content, Producer};

impl Producers {
    /// Remembers a batch that went to `base`. It was judged then, and is not judged again.
    pub fn recall(&mut self, batch: Sequence, content: Content, base: Offset, now: Uptime) {
        let (id, content) = (batch.producer, content.in_doubt());
        let known = Arc::make_mut(&mut self.known);
        match known.get_mut(&id) {
            Some(producer) if (producer.epoch, producer.next) == (batch.epoch, batch.first) => {
                if Some(producer.base) < self.leader_began {
                    self.earlier.keep(id, producer, now);
                }
                producer.remember(content, base, now);
            }
            before => {
                let producer = Producer::recalled(batch, content, base, now, before.as_deref());
                known.insert(id, producer);
            }
        }
    }
}
