//! Keeps a broker's users and ACLs recent while it is out of touch with the catalog, by reading the archive.
//!
//! Invariant: a secured broker serves clients only within [`LEASE`] of hearing the catalog's leader, or
//! of beginning a read of the archive that succeeded. A revocation succeeds only once the archive or
//! every broker has it, so no cut keeps one from taking effect.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use weir_access::EVERY;
use weir_archive::archived_catalog_from;
use weir_bucket::Bucket;
use weir_catalog::Catalog;
use weir_kafka::Security;
use weir_node::{AccessRules, BucketStanding, Event, View};

use crate::node_handle::NodeHandle;

/// Time for several reads of a bucket that takes 2 s a request.
const LEASE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A broker that is well has caught up by then. It doubles for as long as the archive is needed.
const FIRST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(4);
const TROUBLE: &str = "has closed its Kafka ports: it reaches neither the catalog's leader nor the \
                       bucket, so it may have missed a revocation; bring either back";

pub(crate) async fn keep_rules_recent(
    node: NodeHandle,
    bucket: Arc<dyn Bucket>,
    security: Arc<Security>,
) {
    let keeper = Keeper { node, security, lease: Lease::default() };
    keeper.node.wait_for(|view| view.caught_up).await;
    tokio::join!(keeper.watch_the_catalog(), keeper.read_the_archive(&*bucket));
}

/// It counts looks, and not time. A broker that was paused hears of what it has missed as it wakes.
#[derive(Default)]
struct Lease {
    looks: AtomicU32,
    ends_at: AtomicU32,
}

impl Lease {
    const LOOKS: u32 = (LEASE.as_millis() / LOOK_EVERY.as_millis()) as u32;

    fn now(&self) -> u32 {
        self.looks.load(Relaxed)
    }

    fn tick(&self) {
        self.looks.fetch_add(1, Relaxed);
    }

    fn renew_from(&self, look: u32) {
        self.ends_at.fetch_max(look + Self::LOOKS, Relaxed);
    }

    fn holds(&self) -> bool {
        self.now() < self.ends_at.load(Relaxed)
    }
}

struct Keeper {
    node: NodeHandle,
    security: Arc<Security>,
    lease: Lease,
}

impl Keeper {
    async fn watch_the_catalog(&self) {
        let mut has_alarm = false;
        loop {
            if is_in_touch(&self.node.view()) {
                self.lease.renew_from(self.lease.now());
            }
            self.security.set_has_recent_rules(self.lease.holds());
            // A start takes a moment to reach either.
            let is_overdue = !self.lease.holds() && self.lease.now() >= Lease::LOOKS / 3;
            if std::mem::replace(&mut has_alarm, is_overdue) != is_overdue {
                self.node.tell(Event::Alarm("old rules", is_overdue.then(|| TROUBLE.into())));
            }
            sleep(LOOK_EVERY).await;
            self.lease.tick();
        }
    }

    async fn read_the_archive(&self, bucket: &dyn Bucket) {
        let is_needed = |view: &View| !is_in_touch(view) || self.doubts_everybody(view);
        loop {
            self.node.wait_for(is_needed).await;
            let (mut wait, mut known) = (FIRST_WAIT, self.node.view().catalog.clone());
            while timeout(wait, self.node.wait_for(|view| !is_needed(view))).await.is_err() {
                if let Some(archived) = self.read_after(&known, bucket).await {
                    known = archived;
                }
                wait = LONGEST_WAIT.min(2 * wait);
            }
        }
    }

    /// Reads only the segments that `known` lacks.
    async fn read_after(&self, known: &Catalog, bucket: &dyn Bucket) -> Option<Arc<Catalog>> {
        let began = self.lease.now();
        let archived = archived_catalog_from(bucket, known).await;
        let archived = archived
            .inspect_err(|error| tracing::warn!(%error, "cannot read the archive's users and ACLs"))
            .ok()?;
        let view = self.node.view();
        let is_its_bucket = view.bucket_standing(self.node.me) != BucketStanding::Wrong;
        if self.security.newer_rules.offer(&view.catalog, &archived) && is_its_bucket {
            self.lease.renew_from(began);
        }
        Some(archived.into())
    }

    /// It has missed a revocation that may concern any user.
    fn doubts_everybody(&self, view: &View) -> bool {
        let known = self.security.newer_rules.known_through(&view.catalog);
        matches!(view.access_rules(), AccessRules::ReplacedBy(_))
            && view.may_be_revoked(EVERY, known)
    }
}

fn is_in_touch(view: &View) -> bool {
    view.is_single_broker() || view.follows_the_catalog()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_read_renews_the_lease_only_from_its_start() {
        let lease = Lease::default();
        assert!(!lease.holds(), "a broker that has just started has old rules");
        let began = lease.now();
        (1..Lease::LOOKS).for_each(|_| lease.tick());
        lease.renew_from(began);
        assert!(lease.holds());
        lease.tick();
        assert!(!lease.holds());
    }
}
