//! Remembers where a reader was sent, so that one which a follower refuses is not sent there again at once.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use weir_types::{Offset, PartitionId};

use crate::budget::hash_table_bytes;
use crate::codec::MAX_ELEMENTS;

/// A round trip to a follower that refuses costs a reader up to 2.5 s, so it loses a fifth at most.
const STAYS_FOR: Duration = Duration::from_secs(10);

/// A reader that is away for longer has met no refusal, or none worth remembering.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// The partitions for which one connection was lately sent to a follower.
#[derive(Default)]
pub struct Redirects(FxHashMap<PartitionId, Redirect>);

#[derive(Clone, Copy)]
enum Redirect {
    Sent { offset: Offset, at: Instant },
    Returned { at: Instant },
}

impl Redirect {
    fn is_current(self, now: Instant) -> bool {
        match self {
            Self::Sent { at, .. } => now - at < REMEMBERED_FOR,
            Self::Returned { at } => now - at < STAYS_FOR,
        }
    }
}

impl Redirects {
    pub fn should_stay(&mut self, now: Instant, partition: PartitionId, asked: Offset) -> bool {
        let Some(last) = self.0.get_mut(&partition).filter(|it| it.is_current(now)) else {
            return false;
        };
        if matches!(*last, Redirect::Sent { offset, .. } if offset == asked) {
            *last = Redirect::Returned { at: now };
        }
        matches!(last, Redirect::Returned { .. })
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, redirect| redirect.is_current(now));
    }

    pub fn bytes(&self) -> usize {
        hash_table_bytes::<(PartitionId, Redirect)>(self.0.capacity())
    }

    pub fn note(&mut self, now: Instant, partition: PartitionId, offset: Offset) {
        if self.0.len() < MAX_ELEMENTS {
            self.0.insert(partition, Redirect::Sent { offset, at: now });
        }
    }
}
