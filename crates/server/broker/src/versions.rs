//! Dates a request by when the kernel got it, and not by when a thread came to read it.
//!
//! Invariant: a client that has learnt of a version from this broker is never dated before that.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;
use weir_kafka::Received;
use weir_types::CatalogVersion;

/// The kernel counts in ticks of up to 10 ms, and may be a few of them behind.
const KERNEL_IS_OFF_BY: Duration = Duration::from_millis(30);
const VERSIONS_REMEMBERED: usize = 4096;

/// Since when this broker's copy of the catalog has had each of its latest versions.
#[derive(Clone, Default)]
pub(crate) struct Versions(Arc<Mutex<VecDeque<(Instant, CatalogVersion)>>>);

impl Versions {
    /// Call it before anybody can learn of the version from this broker.
    pub fn note(&self, version: CatalogVersion) {
        let mut versions = self.0.lock().expect("a panic ends the process");
        if versions.back().is_none_or(|&(_, last)| last != version) {
            if versions.len() == VERSIONS_REMEMBERED {
                versions.pop_front();
            }
            versions.push_back((Instant::now(), version));
        }
    }

    /// For the last bytes that reached a socket, however long they have lain there.
    pub fn of_last_bytes(&self, socket: RawFd) -> Option<Received> {
        let age = weir_process::since_last_bytes(socket)?;
        let at = Instant::now().checked_sub(age.saturating_sub(KERNEL_IS_OFF_BY))?;
        let versions = self.0.lock().expect("a panic ends the process");
        let then = versions.iter().rfind(|&&(since, _)| since <= at);
        Some(Received { seen: then.map(|&(_, it)| it).unwrap_or_default(), at: Some(at) })
    }
}
