//! Where clients must log in: the exchange that opens a connection, and the pass that it earns.
//!
//! Invariant: until it has a pass, a connection never reaches the code that serves requests.

pub mod guesses;
pub mod reauthentication;

use std::collections::HashSet;
use std::fmt;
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
use crate::pass::Pass;
use crate::pass::newer_rules::NewerRules;
use crate::security::guesses::Guesses;

const HASHES_AT_ONCE: usize = 2;
/// About 6 MB. Beyond that they are all forgotten, and each costs one hash again.
const MOST_REMEMBERED_PASSWORDS: usize = 100_000;
/// From the start of an attempt that learns nothing, so that the time to judge it tells nothing either.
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
    right_passwords: RightPasswords,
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
            right_passwords: RightPasswords::default(),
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

    /// Waits until a client may learn that its password is right, or wrong. False if it may not.
    pub(crate) async fn may_tell(
        &self,
        began: Instant,
        from: IpAddr,
        user: &str,
        is_right: bool,
    ) -> bool {
        let guesses = || self.guesses.lock().expect("a panic ends the process");
        let wait = guesses().attempt(Instant::now(), from, user, is_right);
        match wait {
            Some(Duration::ZERO) => {}
            Some(wait) => tokio::time::sleep(wait).await,
            None => tokio::time::sleep_until(began + AFTER_TOO_MANY_GUESSES).await,
        }
        wait.is_some()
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
        let began = Instant::now();
        let is_right = self.check(verifiers, password.into()).await.is_ok();
        self.may_tell(began, from, user, is_right).await
            && is_right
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
        // Only now, or a guesser could try passwords faster than they are hashed.
        if verifiers.iter().any(|it| self.right_passwords.has(it, &password)) {
            return Ok(());
        }
        let right_passwords = self.right_passwords.clone();
        let hashed = self.hashers.spawn_blocking(move || {
            let _turn = turn;
            let satisfied = verifiers.iter().find(|it| it.check(&password).is_ok());
            satisfied.map(|it| right_passwords.add(it, &password)).ok_or(Denied)
        });
        hashed.await.unwrap_or(Err(Denied))
    }
}

/// The passwords that have satisfied a verifier. When a lead moves, all its producers log in at once.
/// A new password has a new verifier, so nothing here ever needs to be taken back.
#[derive(Clone, Default)]
struct RightPasswords(Arc<Mutex<HashSet<Vec<u8>>>>);

impl RightPasswords {
    fn has(&self, verifier: &Verifier, password: &[u8]) -> bool {
        let fingerprint = verifier.fingerprint_with(password);
        self.0.lock().expect("a panic ends the process").contains(&fingerprint)
    }

    fn add(&self, verifier: &Verifier, password: &[u8]) {
        let mut all = self.0.lock().expect("a panic ends the process");
        if all.len() >= MOST_REMEMBERED_PASSWORDS {
            all.clear();
        }
        all.insert(verifier.fingerprint_with(password));
    }
}

impl fmt::Debug for RightPasswords {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("RightPasswords").finish_non_exhaustive()
    }
}

/// Clients show `why` to their users.
pub fn failure(why: &str) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default()
        .with_error_code(Code::SaslAuthenticationFailed.code())
        .with_error_message(Some(text(format!("Authentication failed: {why}"))))
}

#[cfg(test)]
mod tests {
    use weir_access::Secret;

    use super::*;

    #[tokio::test]
    async fn a_right_password_is_hashed_once_and_opens_nothing_but_its_own_verifier() {
        let gate = Gate::new(Secret::new(&"a".repeat(32)).unwrap(), None, &[]);
        let mut security = Security::new(gate, Handle::current());
        let of = |password| vec![Verifier::of_password(Mechanism::Sha256, password, b"salt", 4096)];
        let (old, new) = (of(b"pencil"), of(b"crayon"));
        assert_eq!(security.check(old.clone(), "pencil".into()).await, Ok(()));
        for _ in 0..2 {
            assert_eq!(security.check(old.clone(), "crayon".into()).await, Err(Denied));
            assert_eq!(security.check(new.clone(), "pencil".into()).await, Err(Denied));
        }

        // From here on no hash can succeed.
        let hashers = tokio::runtime::Builder::new_current_thread().build().unwrap();
        security.hashers = hashers.handle().clone();
        hashers.shutdown_background();
        assert_eq!(security.check(old, "pencil".into()).await, Ok(()));
        assert_eq!(security.check(new, "crayon".into()).await, Err(Denied));
    }
}
