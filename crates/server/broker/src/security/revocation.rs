//! Finds the open connections whose certificates have been revoked since they logged in.
//!
//! Invariant: only a revocation ends one. Expiry does not, as in Kafka, and nor does a slip in the files.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{CertificateError, Error};
use tokio::sync::watch;
use weir_kafka::Closed;

use super::certificate::Configs;
use super::client_certificates::REVOKED;

/// What a connection presented.
pub(crate) struct Certified {
    chain: Vec<CertificateDer<'static>>,
    valid_at: UnixTime,
    /// It has seen the files by which the chain was last verified.
    configs: Mutex<watch::Receiver<Configs>>,
    is_revoked: AtomicBool,
}

impl Certified {
    pub(super) fn new(
        chain: &[CertificateDer<'static>],
        valid_at: UnixTime,
        configs: watch::Receiver<Configs>,
    ) -> Self {
        Self { chain: chain.into(), valid_at, configs: configs.into(), is_revoked: false.into() }
    }

    pub fn needs_a_check(&self) -> bool {
        self.configs().has_changed().unwrap_or_default()
    }

    /// It takes about as long as a handshake.
    pub fn check(&self) {
        let verifier = self.configs().borrow_and_update().verifier.clone();
        let verdict = verifier.verify_client_cert(&self.chain[0], &self.chain[1..], self.valid_at);
        if let Err(Error::InvalidCertificate(CertificateError::Revoked)) = verdict {
            self.is_revoked.store(true, Relaxed);
        }
    }

    /// Why its connection must be closed, if a check has found that it must.
    pub fn ending(&self) -> Option<Closed> {
        self.is_revoked.load(Relaxed).then(|| Closed::BadCertificate(REVOKED.into()))
    }

    fn configs(&self) -> MutexGuard<'_, watch::Receiver<Configs>> {
        self.configs.lock().expect("nothing panics while it is locked")
    }
}
