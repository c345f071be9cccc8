//! Users whom a certificate or a token names. They need not be in the catalog.
//!
//! As in Kafka, a name has the same ACLs and quotas however it was proved.
//!
//! Invariant: such a user is a super user only if it is listed for that very way of logging in. Weir
//! has no say in which names another authority gives out.

use std::collections::BTreeSet;

use crate::access::LONGEST_USER;
use crate::gate::ANONYMOUS;
use crate::{ADMIN, EVERY, Principal};

/// Those of one authority.
#[derive(Clone, Debug, Default)]
pub struct ExternalUsers {
    pub super_users: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadName {
    #[error("its user's name has {0} bytes, and ACLs take names of 1 to {LONGEST_USER}")]
    Length(usize),
    #[error("its user's name, {0:?}, has a control character")]
    Control(String),
    #[error("its user's name, {0:?}, is reserved")]
    Reserved(String),
}

impl ExternalUsers {
    pub fn principal(&self, user: String) -> Result<Principal, BadName> {
        let is_super = self.super_users.contains(&user);
        if !(1..=LONGEST_USER).contains(&user.len()) {
            Err(BadName::Length(user.len()))
        } else if user.contains(char::is_control) {
            Err(BadName::Control(user))
        } else if [ANONYMOUS, EVERY].contains(&&*user) || (user == ADMIN && !is_super) {
            Err(BadName::Reserved(user))
        } else {
            Ok(Principal { user, is_super, since: None, is_external: true })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, AccessChange, Gate, Mechanism, Operation, Resource, Secret, Verifier};

    const NEWEST: weir_types::ClusterVersion = weir_types::ClusterVersion::NEWEST;

    fn with_super_user(name: &str) -> ExternalUsers {
        ExternalUsers { super_users: [name.into()].into() }
    }

    #[test]
    fn no_external_name_makes_a_super_user_unless_it_is_listed() {
        let is_super =
            |name: &str| with_super_user("ops").principal(name.into()).map(|it| it.is_super);
        assert_eq!(["ops", "Ops", "ops "].map(is_super), [Ok(true), Ok(false), Ok(false)]);
        for name in [ADMIN, ANONYMOUS, EVERY, "", "a\nb", &"x".repeat(1025)] {
            assert!(is_super(name).is_err(), "{name}");
        }
        assert!(with_super_user(ADMIN).principal(ADMIN.into()).unwrap().is_super);
    }

    #[test]
    fn an_external_user_keeps_its_rights_while_a_password_of_its_name_comes_and_goes() {
        let ops = with_super_user("ops").principal("ops".into()).unwrap();
        let gate = Gate::new(Secret::new(&"a".repeat(32)).unwrap(), None, &[]);
        let verifier = Verifier::of_password(Mechanism::Sha256, b"pencil", b"salt", 4096);
        let mut access = Access::default();
        for credential in [Some(gate.credential("ops", verifier, [7; 12])), None] {
            let credentials = [(Mechanism::Sha256, credential)].into();
            let change = AccessChange::Passwords { user: "ops".into(), credentials };
            access.apply(change, NEWEST).unwrap();
            assert!(ops.exists(&access));
            let requester = ops.requester(&access, [10, 0, 0, 9].into());
            assert!(requester.may(&access, Operation::Alter, Resource::Cluster));
        }
    }
}
