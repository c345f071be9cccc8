//! Which requests for offsets are answered by hanging up, instead of with "not coordinator".
//!
//! Told that the coordinator has moved, a librdkafka member never asks again, and leaves its new
//! partitions unread until the next rebalance. It does ask again after losing its connection, but
//! may come back here before it has looked the coordinator up. One that names itself, and is recent
//! enough, is told to ask again instead: see `unstable_offsets`.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

const KEPT_FOR: Duration = Duration::from_secs(10);

/// The groups whose members were hung up on lately. Clones share them, because a client's next
/// connection may go to another thread.
///
/// Only time bounds them. Each takes 24 bytes, and has cost its client a connection and a join.
#[derive(Clone, Debug, Default)]
pub struct HangUps(Arc<Mutex<Table>>, RandomState);

#[derive(Debug, Default)]
struct Table {
    latest: HashMap<u64, Instant>,
    pruned_at: Option<Instant>,
}

impl HangUps {
    /// Whether to hang up: always on a member, which is a connection that has been given an
    /// assignment, and on any other for a while after that, since it may be the same client.
    pub(crate) fn is_due(&self, group: &str, is_member: bool) -> bool {
        let (now, group) = (Instant::now(), self.1.hash_one(group));
        let Table { latest, pruned_at } =
            &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if pruned_at.is_none_or(|at| now - at >= KEPT_FOR) {
            latest.retain(|_, at| now - *at < KEPT_FOR);
            *pruned_at = Some(now);
        }
        if is_member {
            latest.insert(group, now);
        }
        latest.get(&group).is_some_and(|&at| now - at < KEPT_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_number_of_other_members_takes_the_place_of_a_group() {
        let hang_ups = HangUps::default();
        assert!((0..10_000).all(|number| hang_ups.is_due(&number.to_string(), true)));
        assert!(hang_ups.is_due("billing", true) && hang_ups.is_due("billing", false));
        assert!(!hang_ups.is_due("audit", false));
        tokio::time::sleep(KEPT_FOR).await;
        assert!(!hang_ups.is_due("billing", false));
    }
}
