//! What one broker needs, besides the catalog, to tell who a client is.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;

use crate::decoy::decoy;
use crate::{ADMIN, Access, Credential, Mechanism, Operation, Purpose, Resource, Secret, Verifier};

/// Kafka's name for whoever has not logged in.
pub(crate) const ANONYMOUS: &str = "ANONYMOUS";

pub struct Gate {
    secret: Secret,
    admin: BTreeMap<Mechanism, Verifier>,
    super_users: BTreeSet<String>,
}

/// Whom a client claims to be.
#[derive(Clone, Debug)]
pub struct Principal {
    pub user: String,
    pub is_super: bool,
    /// `None` for one who is not in the catalog, such as [`ADMIN`].
    pub(crate) since: Option<u64>,
    /// A certificate or a token has named it, so no password's fate concerns it. Never in a [`Requester`].
    pub(crate) is_external: bool,
}

/// Who asked for a change, so that the catalog can judge it by the rules that hold when it is made.
#[derive(Clone, Debug)]
pub struct Requester {
    pub principal: Principal,
    pub host: IpAddr,
}

/// Which of a broker's secrets opened which of a password's locks.
pub(crate) struct Opened {
    pub by_newest_secret: bool,
    pub is_newest_lock: bool,
}

impl Gate {
    pub fn new(secret: Secret, admin_password: Option<&str>, super_users: &[String]) -> Self {
        let (salt, iterations) =
            (secret.sign(Purpose::Salts, ADMIN.as_bytes()), *Verifier::ITERATIONS.start());
        let admin = Mechanism::ALL.into_iter().filter_map(|mechanism| {
            let password = admin_password?.as_bytes();
            Some((mechanism, Verifier::of_password(mechanism, password, &salt, iterations)))
        });
        Self { admin: admin.collect(), secret, super_users: super_users.iter().cloned().collect() }
    }

    /// What the catalog may hold of a password. `nonce` must be random.
    pub fn credential(&self, user: &str, verifier: Verifier, nonce: [u8; 12]) -> Credential {
        let mut locks = self.secret.and_old().map(|it| it.lock(user, &verifier.keys, nonce));
        let [locked_keys, old_locked_keys] = [(); 2].map(|()| locks.next().unwrap_or_default());
        let (iterations, salt) = (verifier.iterations, verifier.salt.clone());
        Credential { iterations, salt, locked_keys, old_locked_keys }
    }

    pub fn is_changing_secret(&self) -> bool {
        self.secret.and_old().count() > 1
    }

    /// Returns who the client is if it satisfies the verifier, and that verifier: the user's own
    /// for the first of `mechanisms` that it has. An unknown user gets one that nothing satisfies,
    /// so that it fails no sooner than a wrong password does.
    pub fn claim(
        &self,
        access: &Access,
        user: &str,
        mechanisms: &[Mechanism],
    ) -> (Principal, Verifier) {
        let known = mechanisms.iter().find_map(|&mechanism| self.verifier(access, user, mechanism));
        // Made for a known user too, so that the time taken is the same.
        let decoy = decoy(&self.secret, access, user, mechanisms);
        let verifier = known.unwrap_or(decoy);
        (self.principal(access, user), verifier)
    }

    /// For a password that is sent as it is, and may be that of any mechanism. One that the user has
    /// comes first, so a right password usually costs one hash. A wrong one always costs all.
    pub fn claim_plain(&self, access: &Access, user: &str) -> (Principal, Vec<Verifier>) {
        let (principal, first) = self.claim(access, user, &Mechanism::ALL);
        let others = Vec::from_iter(Mechanism::ALL.into_iter().filter(|&it| it != first.mechanism));
        let others = others.into_iter().map(|it| self.claim(access, user, &[it]).1);
        (principal, std::iter::once(first).chain(others).collect())
    }

    /// The client of a listener that has no logins.
    pub fn anonymous(&self, access: &Access) -> Principal {
        self.principal(access, ANONYMOUS)
    }

    /// Whether whoever has this user's password is a super user.
    pub fn is_super(&self, user: &str) -> bool {
        user == ADMIN || self.super_users.contains(user)
    }

    fn principal(&self, access: &Access, user: &str) -> Principal {
        let is_super = self.is_super(user);
        let since = access.user(user).map(|user| user.since);
        Principal { user: user.to_owned(), is_super, since, is_external: false }
    }

    fn verifier(&self, access: &Access, user: &str, mechanism: Mechanism) -> Option<Verifier> {
        if user == ADMIN {
            return self.admin.get(&mechanism).cloned();
        }
        let credential = access.user(user)?.credentials.get(&mechanism)?;
        self.open(user, mechanism, credential).map(|(_, verifier)| verifier)
    }

    pub(crate) fn open(
        &self,
        user: &str,
        mechanism: Mechanism,
        Credential { iterations, salt, locked_keys, old_locked_keys }: &Credential,
    ) -> Option<(Opened, Verifier)> {
        for (secret, by_newest_secret) in self.secret.and_old().zip([true, false]) {
            for (locked, is_newest_lock) in [(locked_keys, true), (old_locked_keys, false)] {
                let Some(keys) = secret.unlock(user, locked) else { continue };
                let verifier =
                    Verifier { mechanism, iterations: *iterations, salt: salt.clone(), keys };
                return Some((Opened { by_newest_secret, is_newest_lock }, verifier));
            }
        }
        None
    }
}

impl Principal {
    pub fn is_anonymous(&self) -> bool {
        self.user == ANONYMOUS
    }

    /// False once the user is deleted, even if another is given the name.
    pub fn exists(&self, access: &Access) -> bool {
        self.is_external || access.user(&self.user).map(|user| user.since) == self.since
    }

    /// The catalog knows of no external users. To it, one is whoever has that name in `access`.
    pub fn requester(&self, access: &Access, host: IpAddr) -> Requester {
        let mut principal = self.clone();
        if std::mem::take(&mut principal.is_external) {
            principal.since = access.user(&self.user).map(|user| user.since);
        }
        Requester { principal, host }
    }
}

impl Requester {
    pub fn may(&self, access: &Access, operation: Operation, on: Resource) -> bool {
        let Self { principal, host } = self;
        principal.exists(access)
            && (principal.is_super
                || access.operations(&principal.user, *host, on).contains(operation))
    }
}

impl fmt::Debug for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Gate").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use weir_types::format::encode;

    use super::*;
    use crate::AccessChange;
    use crate::Mechanism::Sha256;

    const NEWEST: weir_types::ClusterVersion = weir_types::ClusterVersion::NEWEST;

    fn gate(secret: &str) -> Gate {
        Gate::new(Secret::new(&secret.repeat(32)).unwrap(), None, &[])
    }

    fn verifier() -> Verifier {
        Verifier::of_password(Sha256, b"pencil", b"salt", 4096)
    }

    fn set(access: &mut Access, user: &str, credential: Option<Credential>) {
        let credentials = [(Sha256, credential)].into();
        access.apply(AccessChange::Passwords { user: user.into(), credentials }, NEWEST).unwrap();
    }

    #[test]
    fn a_stored_password_is_of_no_use_without_the_secret_or_to_another_user() {
        let (mut access, ours) = (Access::default(), gate("a"));
        let credential = ours.credential("van", verifier(), [7; 12]);
        set(&mut access, "van", Some(credential.clone()));
        set(&mut access, "boss", Some(credential));

        let admits = |gate: &Gate, user| {
            gate.claim(&access, user, &Mechanism::ALL).1.check(b"pencil").is_ok()
        };
        assert!(admits(&ours, "van"));
        assert!(!admits(&gate("b"), "van") && !admits(&ours, "boss") && !admits(&ours, ADMIN));
        let stored = encode(&access);
        assert!(verifier().keys.chunks(8).all(|key| stored.windows(8).all(|bytes| bytes != key)));
    }

    #[test]
    fn a_login_outlives_its_password_but_not_its_user() {
        let (mut access, gate) = (Access::default(), gate("a"));
        let credential = Some(gate.credential("van", verifier(), [7; 12]));
        set(&mut access, "van", credential.clone());
        let (van, _) = gate.claim(&access, "van", &[Sha256]);
        set(&mut access, "van", credential.clone());
        assert!(van.exists(&access));
        set(&mut access, "van", None);
        set(&mut access, "van", credential);
        assert!(!van.exists(&access));
    }
}
