//! Which requests for offsets are answered by hanging up, instead of with "not coordinator".
//!
//! Told that the coordinator has moved, a librdkafka member never asks again, and leaves its new
//! partitions unread until the next rebalance. It does ask again after losing its connection, but
//! may come back here before it has looked the coordinator up. One that names itself, and is recent
//! enough, is told to ask again instead: see `unstable_offsets`.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

const KEPT_FOR: Duration = Duration::from_secs(10);
const KEPT: usize = 4096;

/// The groups whose members were hung up on lately, oldest first. Clones share them, because a
/// client's next connection may go to another thread.
#[derive(Clone, Debug, Default)]
pub struct HangUps(Arc<Mutex<VecDeque<(Instant, u64)>>>, RandomState);

impl HangUps {
    /// Whether to hang up: always on a member, which is a connection that has been given an
    /// assignment, and on any other for a while after that, since it may be the same client.
    pub(crate) fn is_due(&self, group: &str, is_member: bool) -> bool {
        let (now, group) = (Instant::now(), self.1.hash_one(group));
        let mut recent = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        while recent.pop_front_if(|(at, _)| now - *at >= KEPT_FOR).is_some() {}
        if is_member && recent.len() < KEPT {
            recent.push_back((now, group));
        }
        is_member || recent.iter().any(|&(_, other)| other == group)
    }
}
