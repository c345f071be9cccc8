//! Logging in by a token, and the session that lasts as long as the token does (KIP-368).
//!
//! As in Kafka, a session's end closes its connection only at the next request that is to begin, once the earlier ones
//! are answered. A client without idempotence would otherwise store a batch twice.
//!
//! Invariant: a signature is refused only by keys that were fetched after its token came, so a provider
//! may rotate its keys at any time. If none can be had, the client is hung up on, and tries again. A
//! refusal would end a Java client for good.

use std::fmt::{Debug, Display};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use weir_access::{ExternalUsers, Principal};
use weir_identity::{Keys, TokenRules};

use crate::Closed;

pub const OAUTHBEARER: &str = "OAUTHBEARER";
const WAITS_FOR_KEYS: Duration = Duration::from_secs(7);
/// Whoever has stolen a key that was then withdrawn could otherwise keep it good, by keeping the provider away.
const KEYS_LAST: Duration = Duration::from_secs(24 * 3600);
/// A token may name an expiry that no `Instant` can hold.
const LONGEST_SESSION: Duration = Duration::from_secs(u32::MAX as u64);

/// The cluster's, so that one broker's wrong clock neither refuses a good token nor takes an expired one.
pub trait TimeOfDay: Debug + Send + Sync {
    fn since_1970(&self) -> Duration;
}

/// Shared by all of a broker's threads. The broker fetches the keys.
#[derive(Debug)]
pub struct Tokens {
    rules: TokenRules,
    users: ExternalUsers,
    time: Arc<dyn TimeOfDay>,
    fetched: watch::Sender<Fetched>,
    wanted: Notify,
}

#[derive(Debug, Default)]
struct Fetched {
    /// The last that the provider gave.
    keys: Arc<Keys>,
    /// When the fetch that gave them began.
    keys_are_from: Option<Instant>,
    /// When the last fetch that has ended began.
    began: Option<Instant>,
    has_failed: bool,
}

/// A connection's, on whichever thread.
#[derive(Clone)]
pub struct TokenSession(Arc<Mutex<SessionState>>);

struct SessionState {
    /// Or why the token that was to renew it was refused.
    expiry: Result<Instant, String>,
    /// The client has sent SaslHandshake, and so may send a token.
    is_renewing: bool,
}

impl Tokens {
    pub fn new(rules: TokenRules, users: ExternalUsers, time: Arc<dyn TimeOfDay>) -> Self {
        Self { rules, users, time, fetched: watch::Sender::default(), wanted: Notify::new() }
    }

    /// Ends once a login waits for a fetch.
    pub async fn keys_are_wanted(&self) {
        self.wanted.notified().await;
    }

    /// Takes the outcome of the fetch that `began` then. An empty set withdraws the old keys, but is a
    /// failure too, so that a provider's slip ends no client for good.
    pub fn note_fetch(&self, began: Instant, keys: Option<Keys>) {
        self.fetched.send_modify(|fetched| {
            (fetched.began, fetched.has_failed) =
                (Some(began), keys.as_ref().is_none_or(Keys::is_empty));
            if let Some(keys) = keys {
                (fetched.keys, fetched.keys_are_from) = (keys.into(), Some(began));
            }
        });
    }

    /// `message` is the client's first. Also returns the token's expiry.
    pub(crate) async fn check(&self, message: &[u8]) -> Result<(Principal, Instant), Closed> {
        let (now, time) = (Instant::now(), self.time.since_1970());
        let token = self.rules.read(message, time).map_err(refusal)?;
        let known = self.fetched.borrow().keys_at(now);
        let claims = match token.verify(&known) {
            Ok(claims) => claims,
            Err(_) => {
                token.verify(&*self.fresh_keys().await.ok_or(Closed::NoKeys)?).map_err(refusal)?
            }
        };
        let expiry = now + claims.expiry.saturating_sub(time).min(LONGEST_SESSION);
        Ok((self.users.principal(claims.user).map_err(refusal)?, expiry))
    }

    async fn fresh_keys(&self) -> Option<Arc<Keys>> {
        let (asked, mut fetched) = (Instant::now(), self.fetched.subscribe());
        self.wanted.notify_one();
        let fresh = fetched.wait_for(|it| it.began >= Some(asked));
        let fresh = timeout(WAITS_FOR_KEYS, fresh).await.ok()?.ok()?;
        (!fresh.has_failed).then(|| fresh.keys.clone())
    }
}

impl Fetched {
    fn keys_at(&self, now: Instant) -> Arc<Keys> {
        let are_good = self.keys_are_from.is_some_and(|from| now - from < KEYS_LAST);
        if are_good { self.keys.clone() } else { Arc::default() }
    }
}

impl TokenSession {
    pub(crate) fn until(expiry: Instant) -> Self {
        Self(Arc::new(Mutex::new(SessionState { expiry: Ok(expiry), is_renewing: false })))
    }

    /// Why its connection must be closed, if it must.
    pub(crate) fn ending(&self) -> Option<Closed> {
        match &self.state().expiry {
            Ok(expiry) => (Instant::now() >= *expiry).then_some(Closed::TokenExpired),
            Err(why) => Some(Closed::BadToken(why.clone())),
        }
    }

    pub(crate) fn begin_renewal(&self) {
        self.state().is_renewing = true;
    }

    /// False if none was begun, or an earlier one has failed.
    pub(crate) fn take_renewal(&self) -> bool {
        let mut state = self.state();
        std::mem::take(&mut state.is_renewing) && state.expiry.is_ok()
    }

    pub(crate) fn end_renewal(&self, expiry: Result<Instant, String>) {
        self.state().expiry = expiry;
    }

    fn state(&self) -> MutexGuard<'_, SessionState> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

/// As SaslAuthenticate tells it, where 0 would mean for ever. Clients turn it into nanoseconds, which must fit.
pub fn lifetime_ms(expiry: Instant) -> i64 {
    expiry.saturating_duration_since(Instant::now()).as_millis().clamp(1, i32::MAX as u128) as i64
}

fn refusal(why: impl Display) -> Closed {
    Closed::BadToken(why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug)]
    struct AnyTime;

    impl TimeOfDay for AnyTime {
        fn since_1970(&self) -> Duration {
            Duration::ZERO
        }
    }

    #[test]
    fn a_providers_keys_outlast_its_outage_by_a_day_and_no_longer() {
        let rules =
            TokenRules { issuer: "idp".into(), audiences: vec![], user_claim: "sub".into() };
        let tokens = Tokens::new(rules, ExternalUsers::default(), Arc::new(AnyTime));
        let json = format!(
            r#"{{"keys": [{{"kty": "OKP", "crv": "Ed25519", "x": "{}"}}]}}"#,
            "A".repeat(43)
        );
        let (start, keys) = (Instant::now(), || Keys::parse(json.as_bytes()).ok());
        let has_keys = |after| !tokens.fetched.borrow().keys_at(start + after).is_empty();
        tokens.note_fetch(start, keys());
        tokens.note_fetch(start + KEYS_LAST / 2, None);
        assert!(has_keys(KEYS_LAST / 2) && !has_keys(KEYS_LAST));
        tokens.note_fetch(start + KEYS_LAST, keys());
        assert!(has_keys(KEYS_LAST));
    }
}
