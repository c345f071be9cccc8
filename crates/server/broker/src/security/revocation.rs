//! Finds the open connections whose certificates have been revoked, or have lost their authority, since they logged in.
//!
//! Invariant: expiry ends none, as in Kafka, and nor does a file that cannot be used.

use std::sync::{Mutex, MutexGuard, OnceLock};

use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::sync::watch;
use weir_kafka::Closed;

use super::certificate::Configs;
use super::client_certificates::cause;

/// What a connection presented.
pub(crate) struct Certified {
    chain: Vec<CertificateDer<'static>>,
    valid_at: UnixTime,
    /// It has seen the files by which the chain was last verified.
    configs: Mutex<watch::Receiver<Configs>>,
    objection: OnceLock<String>,
}

impl Certified {
    pub(super) fn new(
        chain: &[CertificateDer<'static>],
        valid_at: UnixTime,
        configs: watch::Receiver<Configs>,
    ) -> Self {
        Self { chain: chain.into(), valid_at, configs: configs.into(), objection: OnceLock::new() }
    }

    pub fn needs_a_check(&self) -> bool {
        self.configs().has_changed().unwrap_or_default()
    }

    /// It takes about as long as a handshake.
    pub fn check(&self) {
        let trust = self.configs().borrow_and_update().trust.clone();
        if let Some(error) = trust.and_then(|it| it.objection(&self.chain, self.valid_at)) {
            self.objection.get_or_init(|| cause(&error).unwrap_or_else(|| error.to_string()));
        }
    }

    /// Why its connection must be closed, if a check has found that it must.
    pub fn ending(&self) -> Option<Closed> {
        self.objection.get().cloned().map(Closed::BadCertificate)
    }

    fn configs(&self) -> MutexGuard<'_, watch::Receiver<Configs>> {
        self.configs.lock().expect("nothing panics while it is locked")
    }
}
