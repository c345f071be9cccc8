//! Keeps a stopping broker answering for a client that reads Metadata only seldom.
//!
//! franz-go follows a refusal's hint at once, but for that partition alone. If it finds a partition's leader
//! gone, it reads Metadata, and no sooner than 5 s after it last did.
//!
//! Invariant: once a broker has led nothing for that long, such a client either has Metadata that says so,
//! or may read it at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use weir_types::timing::clients::METADATA_MIN_AGE;

use super::profile::ClientProfile;

/// Shared by a broker's threads. It outlasts connections, as a client's Metadata does.
#[derive(Clone, Debug, Default)]
pub struct StaleMetadata(Arc<AtomicBool>);

impl StaleMetadata {
    pub(crate) fn note_greeting(&self, profile: ClientProfile) {
        self.0.fetch_or(profile.reads_metadata_seldom(), Relaxed);
    }

    /// For how long after its last lead this broker's clients may still need its hints.
    pub fn lasts(&self) -> Duration {
        if self.0.load(Relaxed) { METADATA_MIN_AGE } else { Duration::ZERO }
    }
}
