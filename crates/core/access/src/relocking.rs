//! Carries the stored passwords over to a new secret.
//!
//! A broker that holds two secrets locks each password under both, so that it opens on brokers that
//! have yet to get the new one, and on those that have dropped the old. These remove the old lock.
//!
//! Invariant: a broker never removes a lock that is newer than its own secret, and a relock never
//! undoes a change of password.

use crate::{Access, Gate, Relock};

/// How the stored passwords stand with one broker's secrets.
#[derive(Debug, Default)]
pub struct Locks {
    /// Only its old secret opens these, so it must keep that.
    pub only_old: usize,
    /// Nobody can log in there with these.
    pub unknown: usize,
    pub relocks: Vec<Relock>,
    /// For passwords whose newer lock is its old secret's, as when a change is abandoned. Nobody would
    /// ever remove that lock. Brokers that have yet to be restarted want the opposite, so each process
    /// makes these only once, and the last to start prevails.
    pub swaps: Vec<Relock>,
}

impl Gate {
    /// Opens every password, so it is no work for a thread that acknowledges. Nonces must be random.
    pub fn check_locks(&self, access: &Access, mut nonce: impl FnMut() -> [u8; 12]) -> Locks {
        let mut locks = Locks::default();
        for (user, stored) in access.users() {
            for (&mechanism, credential) in &stored.credentials {
                let Some((opened, verifier)) = self.open(user, mechanism, credential) else {
                    locks.unknown += 1;
                    continue;
                };
                let has_a_spent_lock = opened.is_newest_lock
                    && !credential.old_locked_keys.is_empty()
                    && !self.is_changing_secret();
                locks.only_old += usize::from(!opened.by_newest_secret);
                let wanted = if has_a_spent_lock || !opened.by_newest_secret {
                    &mut locks.relocks
                } else if !opened.is_newest_lock && self.is_changing_secret() {
                    &mut locks.swaps
                } else {
                    continue;
                };
                let replaces = credential.locked_keys.clone();
                let credential = self.credential(user, verifier, nonce());
                wanted.push(Relock { user: user.into(), mechanism, replaces, credential });
            }
        }
        locks
    }
}

#[cfg(test)]
mod tests {
    use weir_types::format::encode;
    use weir_types::sample::check_sample;

    use super::*;
    use crate::Mechanism::Sha256;
    use crate::{AccessChange, Secret, Verifier};

    const NEWEST: weir_types::ClusterVersion = weir_types::ClusterVersion::NEWEST;

    /// A broker with these secrets, the newest first.
    fn gate(letters: &str) -> Gate {
        let secrets = letters.chars().map(|it| Secret::new(&it.to_string().repeat(32)).unwrap());
        Gate::new(secrets.reduce(Secret::replacing).unwrap(), None, &[])
    }

    fn set(access: &mut Access, secrets: &str, password: &[u8], nonce: u8) {
        let verifier = Verifier::of_password(Sha256, password, b"salt", 4096);
        let credential = gate(secrets).credential("van", verifier, [nonce; 12]);
        let credentials = [(Sha256, Some(credential))].into();
        access.apply(AccessChange::Passwords { user: "van".into(), credentials }, NEWEST).unwrap();
    }

    fn relock(access: &Access, secrets: &str) -> AccessChange {
        AccessChange::Relock(gate(secrets).check_locks(access, || [9; 12]).relocks)
    }

    fn admitted_by(access: &Access, password: &[u8]) -> Vec<&'static str> {
        let admits = |it: &&str| gate(it).claim(access, "van", &[Sha256]).1.check(password).is_ok();
        ["a", "ba", "b"].into_iter().filter(admits).collect()
    }

    #[test]
    fn a_password_opens_on_every_broker_that_can_be_running_as_the_secret_changes() {
        let mut access = Access::default();
        set(&mut access, "a", b"pencil", 1);
        assert_eq!(gate("ba").check_locks(&access, || [2; 12]).only_old, 1);
        assert_eq!(gate("b").check_locks(&access, || [2; 12]).unknown, 1);

        let change = relock(&access, "ba");
        check_sample("access/relock", &change);
        access.apply(change, NEWEST).unwrap();
        assert_eq!(admitted_by(&access, b"pencil"), ["a", "ba", "b"]);
        for content in ["a", "ba"] {
            assert!(gate(content).check_locks(&access, || [3; 12]).relocks.is_empty());
        }

        access.apply(relock(&access, "b"), NEWEST).unwrap();
        assert_eq!(admitted_by(&access, b"pencil"), ["ba", "b"]);
        for content in ["ba", "b"] {
            assert!(gate(content).check_locks(&access, || [3; 12]).relocks.is_empty());
        }
    }

    #[test]
    fn a_late_relock_brings_back_neither_a_password_nor_a_user() {
        let mut access = Access::default();
        set(&mut access, "a", b"pencil", 1);
        let late = relock(&access, "ba");
        set(&mut access, "a", b"crayon", 2);
        access.apply(late.clone(), NEWEST).unwrap();
        assert_eq!(admitted_by(&access, b"crayon"), ["a", "ba"]);

        let credentials = [(Sha256, None)].into();
        access.apply(AccessChange::Passwords { user: "van".into(), credentials }, NEWEST).unwrap();
        let before = encode(&access);
        access.apply(late, NEWEST).unwrap();
        assert_eq!(encode(&access), before);
    }
}
