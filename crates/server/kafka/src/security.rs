//! Where clients must log in: the exchange that opens a connection, and the pass that it earns.
//!
//! Invariant: until it has a pass, a connection never reaches the code that serves requests.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::messages::{
    SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use weir_access::{Denied, Gate, Operation, Resource, Verifier};
use weir_catalog::Catalog;

use crate::Backend;
use crate::call::Call;
use crate::codes::Code;
use crate::pass::Pass;

const HASHES_AT_ONCE: usize = 2;

/// Shared by all of a broker's threads.
#[derive(Debug)]
pub struct Security {
    pub gate: Gate,
    hashers: Handle,
    turns: Arc<Semaphore>,
}

impl Security {
    /// For TLS's handshake, and again for SASL's.
    pub const DEADLINE: Duration = Duration::from_secs(10);

    /// Passwords are hashed on `hashers`, so that a storm of logins delays no acknowledgement.
    pub fn new(gate: Gate, hashers: Handle) -> Self {
        Self { gate, hashers, turns: Arc::new(Semaphore::new(HASHES_AT_ONCE)) }
    }

    /// For the admin port: whether this is the password of a user who may describe the cluster.
    pub async fn lets_look(
        &self,
        catalog: &Catalog,
        user: &str,
        password: &str,
        from: IpAddr,
    ) -> bool {
        let (identity, verifiers) = self.gate.claim_plain(catalog.access(), user);
        self.check(verifiers, password.into()).await.is_ok()
            && Pass::new(identity, from, catalog.incarnation()).allows(
                catalog,
                Operation::Describe,
                Resource::Cluster,
            )
    }

    /// Whether the password satisfies any of `verifiers`.
    pub(crate) async fn check(
        &self,
        verifiers: Vec<Verifier>,
        password: Vec<u8>,
    ) -> Result<(), Denied> {
        // Those who wait do so here, where their deadline can end the wait. A job, once queued, stays.
        let turn = self.turns.clone().acquire_owned().await;
        let hashed = self.hashers.spawn_blocking(move || {
            let _turn = turn;
            verifiers.iter().find_map(|it| it.check(&password).ok()).ok_or(Denied)
        });
        hashed.await.unwrap_or(Err(Denied))
    }
}

/// A connection logs in once, or on an open cluster not at all.
pub async fn late_handshake<B: Backend>(
    _: &Call<'_, B>,
    _: SaslHandshakeRequest,
) -> SaslHandshakeResponse {
    SaslHandshakeResponse::default().with_error_code(Code::IllegalSaslState.code())
}

pub async fn late_authenticate<B: Backend>(
    _: &Call<'_, B>,
    _: SaslAuthenticateRequest,
) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default().with_error_code(Code::IllegalSaslState.code())
}
