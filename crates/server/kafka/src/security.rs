//! Where clients must log in: the exchange that opens a connection, and the pass that it earns.
//!
//! Invariant: until it has a pass, a connection never reaches the code that serves requests.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kafka_protocol::messages::SaslAuthenticateResponse;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;
use weir_access::{Denied, Gate, Mechanism, Operation, Principal, Resource, Verifier};
use weir_catalog::Catalog;

use crate::Tokens;
use crate::call::text;
use crate::codes::Code;
use crate::guesses::Guesses;
use crate::newer_rules::NewerRules;
use crate::pass::Pass;

const HASHES_AT_ONCE: usize = 2;
/// Well within the time that clients allow for a login. KafkaJS ends if one is broken off.
const AFTER_TOO_MANY_GUESSES: Duration = Duration::from_secs(3);

/// Shared by all of a broker's threads.
#[derive(Debug)]
pub struct Security {
    pub gate: Gate,
    /// `None` if no listener takes tokens.
    pub tokens: Option<Arc<Tokens>>,
    pub newer_rules: Arc<NewerRules>,
    hashers: Handle,
    turns: Arc<Semaphore>,
    guesses: Mutex<Guesses>,
    has_recent_rules: watch::Sender<bool>,
}

impl Security {
    /// For TLS's handshake, and again for SASL's.
    pub const DEADLINE: Duration = Duration::from_secs(10);

    /// Passwords are hashed on `hashers`, so that a storm of logins delays no acknowledgement.
    pub fn new(gate: Gate, hashers: Handle) -> Self {
        let (turns, guesses) = (Semaphore::new(HASHES_AT_ONCE), Guesses::new(Instant::now()));
        Self {
            gate,
            tokens: None,
            newer_rules: Arc::default(),
            hashers,
            turns: turns.into(),
            guesses: guesses.into(),
            has_recent_rules: watch::Sender::new(false),
        }
    }

    pub fn set_has_recent_rules(&self, has: bool) {
        self.has_recent_rules.send_if_modified(|had| std::mem::replace(had, has) != has);
    }

    /// Without them, any user may have lost its rights without this broker's hearing of it.
    pub fn has_recent_rules(&self) -> bool {
        *self.has_recent_rules.borrow()
    }

    pub async fn until_has_recent_rules_is(&self, wanted: bool) {
        let mut has = self.has_recent_rules.subscribe();
        has.wait_for(|&has| has == wanted).await.expect("the sender is in self");
    }

    pub(crate) fn claim(
        &self,
        catalog: &Catalog,
        user: &str,
        mechanism: Mechanism,
    ) -> (Principal, Verifier) {
        self.newer_rules.with_newest(catalog, |it| self.gate.claim(it, user, &[mechanism]))
    }

    pub(crate) fn claim_plain(&self, catalog: &Catalog, user: &str) -> (Principal, Vec<Verifier>) {
        self.newer_rules.with_newest(catalog, |it| self.gate.claim_plain(it, user))
    }

    /// Waits until a client may learn that its password is right, or wrong.
    pub(crate) async fn pace(&self, from: IpAddr, user: &str, is_right: bool) {
        let guesses = || self.guesses.lock().expect("a panic ends the process");
        if !guesses().may_tell(Instant::now(), from, user, is_right) {
            tokio::time::sleep(AFTER_TOO_MANY_GUESSES).await;
        }
    }

    /// For the admin port: whether this is the password of a user who may describe the cluster.
    pub async fn lets_look(
        &self,
        catalog: &Catalog,
        user: &str,
        password: &str,
        from: IpAddr,
    ) -> bool {
        let (identity, verifiers) = self.claim_plain(catalog, user);
        let is_right = self.check(verifiers, password.into()).await.is_ok();
        self.pace(from, user, is_right).await;
        is_right
            && Pass::new(identity, from, catalog.incarnation(), self.newer_rules.clone()).allows(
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

/// Clients show `why` to their users.
pub fn failure(why: &str) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default()
        .with_error_code(Code::SaslAuthenticationFailed.code())
        .with_error_message(Some(text(format!("Authentication failed: {why}"))))
}
