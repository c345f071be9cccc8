//! The users and the ACLs: the part of the catalog that says who may do what.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use weir_types::ClusterVersion;

use crate::acl::EVERY;
use crate::by_user::ByUser;
use crate::{
    Acl, Filter, Mechanism, Operation, Operations, Pattern, Permission, Resource, ResourceKind,
};

const MAX_USERS: usize = 1_500_000;
const MAX_ACLS: usize = 3_000_000;
const MAX_USERS_AT_VERSION_6: usize = 200_000;
const MAX_ACLS_AT_VERSION_6: usize = 400_000;
const MAX_ACLS_PER_USER: usize = 4096;
pub const LONGEST_NAME: usize = 255;
/// Of one that an ACL names. A certificate's subject is often longer than any other name.
pub(crate) const LONGEST_USER: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Access {
    pub(crate) version: u64,
    pub(crate) users: ByUser<User>,
    /// A tree's node has room for eleven, and most users have one or two. So it holds only pointers.
    pub(crate) acls: ByUser<BTreeSet<Arc<Acl>>>,
    pub(crate) acl_count: usize,
    /// Random bytes from which unknown users' salts are made, so that those outlive a change of the
    /// secret as real ones do. While this is empty, they are made from the secret.
    pub(crate) decoy_seed: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
pub struct User {
    /// Tells this user from an earlier one of the same name.
    pub since: u64,
    pub credentials: BTreeMap<Mechanism, Arc<Credential>>,
}

/// A [`crate::Verifier`] whose keys only the cluster's secret opens.
#[derive(Clone, Debug)]
pub struct Credential {
    pub iterations: u32,
    pub(crate) salt: Vec<u8>,
    pub(crate) locked_keys: Vec<u8>,
    /// While the secret is being changed, the same keys under the old one. Otherwise empty.
    pub(crate) old_locked_keys: Vec<u8>,
}

impl Credential {
    /// It is random, and no client is ever shown it.
    fn nonce(&self) -> &[u8] {
        self.locked_keys.get(..ring::aead::NONCE_LEN).unwrap_or_default()
    }
}

#[derive(Clone, Debug)]
pub enum AccessChange {
    /// Sets or, with `None`, removes passwords. A user with none left is gone.
    Passwords {
        user: String,
        credentials: BTreeMap<Mechanism, Option<Credential>>,
    },
    AddAcl(Acl),
    RemoveAcls(Filter),
    Relock(Vec<Relock>),
}

impl AccessChange {
    /// The user whose open connections it may leave with fewer rights, or `*` for any.
    pub fn revoked_user(&self) -> Option<&str> {
        match self {
            Self::Passwords { user, credentials } => {
                credentials.values().all(Option::is_none).then_some(user)
            }
            Self::AddAcl(acl) => (acl.permission == Permission::Deny).then_some(&acl.user),
            Self::RemoveAcls(filter) => Some(filter.user.as_deref().unwrap_or(EVERY)),
            Self::Relock(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChange {
    #[error(
        "the name of a user or a resource has 1 to {LONGEST_NAME} bytes; from cluster version 7, that of an ACL's user has up to {LONGEST_USER}"
    )]
    BadName,
    #[error("{ADMIN} and {EVERY} cannot be given a password this way; choose another name")]
    ReservedName,
    #[error("that user has no such password")]
    NoSuchPassword,
    #[error(
        "a cluster holds {MAX_USERS} users and {MAX_ACLS} ACLs, {MAX_ACLS_PER_USER} for each user \
         ({MAX_USERS_AT_VERSION_6} and {MAX_ACLS_AT_VERSION_6} before cluster version 7); \
         delete some, or use prefixes"
    )]
    Full,
}

impl Access {
    /// Rises with every change of a user, a password or an ACL, so that whoever remembers a verdict knows when to forget it.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Passes over the versions that changes which were lost may have had.
    pub fn skip_versions(&mut self, count: u64) {
        self.version += count;
    }

    pub fn user(&self, name: &str) -> Option<&User> {
        self.users.get(name)
    }

    /// Call it after a change that leaves a stranger nothing to compare: the first user's password, or
    /// a relock, at which the secret has just changed.
    pub fn seed_decoys(&mut self) {
        if self.decoy_seed.is_empty() {
            let first = self.users.first().and_then(|user| user.credentials.values().next());
            self.decoy_seed = first.map(|it| it.nonce().to_vec()).unwrap_or_default();
        }
    }

    pub(crate) fn some_user(&self, dice: [u8; 32]) -> Option<&User> {
        self.users.pick(dice)
    }

    pub fn users(&self) -> impl Iterator<Item = (&str, &User)> {
        self.users.iter()
    }

    pub fn acls<'a>(&'a self, filter: &'a Filter) -> impl Iterator<Item = &'a Acl> {
        // A filter that names a user need not go through everyone else's.
        let of_one = filter.user.as_deref().and_then(|user| self.acls.get(user));
        let of_all = filter.user.is_none().then(|| self.acls.iter().map(|(_, acls)| acls));
        let candidates = of_one.into_iter().chain(of_all.into_iter().flatten());
        candidates.flatten().map(Arc::as_ref).filter(|acl| filter.selects(acl))
    }

    /// The users, `*` among them, whose own ACLs allow something that the denial may forbid.
    pub fn losers_by<'a>(&'a self, denial: &'a Acl) -> impl Iterator<Item = &'a str> {
        let losing =
            self.acls.iter().filter(|(_, acls)| acls.iter().any(|it| denial.takes_from(it)));
        losing.map(|(user, _)| user)
    }

    pub fn operations(&self, user: &str, host: IpAddr, resource: Resource) -> Operations {
        let (kind, name) = match resource {
            Resource::Topic(name) => (ResourceKind::Topic, name),
            Resource::Group(name) => (ResourceKind::Group, name),
            Resource::TransactionalId(name) => (ResourceKind::TransactionalId, name),
            Resource::Cluster => {
                let on_cluster = self.sets(user).flat_map(|acls| {
                    acls.range::<Acl, _>(Acl::first(ResourceKind::Cluster, Pattern::Literal, "")..)
                        .map(Arc::as_ref)
                });
                return Operations::under(
                    on_cluster
                        .filter(|acl| acl.kind == ResourceKind::Cluster && acl.holds_from(host)),
                );
            }
        };
        Operations::under(self.covering(user, kind, name).filter(|acl| acl.holds_from(host)))
    }

    /// Whether the user may write to some topic, which need not exist.
    pub fn writes_somewhere(&self, user: &str, host: IpAddr) -> bool {
        let does = |acl: &Acl, permission| {
            (acl.kind, acl.permission) == (ResourceKind::Topic, permission)
                && matches!(acl.operation, Operation::Write | Operation::All)
                && acl.holds_from(host)
        };
        self.sets(user).flatten().filter(|acl| does(acl, Permission::Allow)).any(|allowance| {
            let mut others = self.covering(user, ResourceKind::Topic, &allowance.name);
            !others.any(|acl| does(acl, Permission::Deny) && acl.covers_all_of(allowance))
        })
    }

    fn sets(&self, user: &str) -> impl Iterator<Item = &BTreeSet<Arc<Acl>>> + use<'_> {
        [self.acls.get(user), self.acls.get(EVERY)].into_iter().flatten()
    }

    /// Searched for, because one request may name thousands of topics, and a user have as many ACLs.
    fn covering<'a>(
        &'a self,
        user: &str,
        kind: ResourceKind,
        name: &'a str,
    ) -> impl Iterator<Item = &'a Acl> + use<'a> {
        self.sets(user).flat_map(move |acls| {
            let named = move |pattern, name: &'a str| {
                let from_there =
                    acls.range::<Acl, _>(Acl::first(kind, pattern, name)..).map(Arc::as_ref);
                from_there
                    .take_while(move |it| (it.kind, it.pattern, &*it.name) == (kind, pattern, name))
            };
            let literal = named(Pattern::Literal, name).chain(named(Pattern::Literal, EVERY));
            literal
                .chain(prefixes(acls, kind, name).flat_map(move |it| named(Pattern::Prefixed, it)))
        })
    }

    /// Returns the ACLs that it removed. An error has changed nothing.
    pub fn apply(
        &mut self,
        change: AccessChange,
        version: ClusterVersion,
    ) -> Result<Vec<Acl>, BadChange> {
        let (most_users, most_acls) = match version.has_higher_limits() {
            true => (MAX_USERS, MAX_ACLS),
            false => (MAX_USERS_AT_VERSION_6, MAX_ACLS_AT_VERSION_6),
        };
        let mut removed = Vec::new();
        match change {
            AccessChange::Passwords { user, credentials } => {
                self.set_passwords(&user, credentials, most_users)?
            }
            AccessChange::AddAcl(acl) => self.add(acl, most_acls)?,
            AccessChange::RemoveAcls(filter) => {
                removed.extend(self.acls(&filter).cloned());
                removed.iter().for_each(|acl| self.remove(acl));
            }
            // Nobody's rights change, so connections keep their verdicts.
            AccessChange::Relock(relocks) => {
                relocks.into_iter().for_each(|relock| self.relock(relock));
                return Ok(removed);
            }
        }
        self.version += 1;
        Ok(removed)
    }

    fn set_passwords(
        &mut self,
        name: &str,
        credentials: BTreeMap<Mechanism, Option<Credential>>,
        most_users: usize,
    ) -> Result<(), BadChange> {
        check_name(name)?;
        let mut user = match self.user(name) {
            Some(user) => user.clone(),
            None if [ADMIN, EVERY].contains(&name) => return Err(BadChange::ReservedName),
            None if self.users.len() >= most_users => return Err(BadChange::Full),
            None => User { since: self.version, ..User::default() },
        };
        for (mechanism, credential) in credentials {
            match credential {
                Some(credential) => {
                    user.credentials.insert(mechanism, credential.into());
                }
                None => {
                    user.credentials.remove(&mechanism).ok_or(BadChange::NoSuchPassword)?;
                }
            }
        }
        if user.credentials.is_empty() {
            self.users.remove(name);
        } else {
            *self.users.entry(name) = user;
        }
        Ok(())
    }

    fn relock(&mut self, Relock { user, mechanism, replaces, credential }: Relock) {
        let stored = self.user(&user).and_then(|user| user.credentials.get(&mechanism));
        if stored.is_some_and(|stored| stored.locked_keys == replaces) {
            self.users.entry(&user).credentials.insert(mechanism, credential.into());
        }
    }

    fn add(&mut self, acl: Acl, most_acls: usize) -> Result<(), BadChange> {
        check_name(&acl.name)?;
        if !(1..=LONGEST_USER).contains(&acl.user.len()) {
            return Err(BadChange::BadName);
        }
        let of_user = self.acls.get(&acl.user).map_or(0, BTreeSet::len);
        if self.acl_count >= most_acls || of_user >= MAX_ACLS_PER_USER {
            return Err(BadChange::Full);
        }
        self.insert(acl);
        Ok(())
    }

    pub(crate) fn insert(&mut self, acl: Acl) {
        let is_new = self.acls.entry(&acl.user).insert(acl.into());
        if is_new {
            self.acl_count += 1;
        }
    }

    fn remove(&mut self, acl: &Acl) {
        let of_user = self.acls.entry(&acl.user);
        if of_user.remove(acl) {
            self.acl_count -= 1;
        }
        if of_user.is_empty() {
            self.acls.remove(&acl.user);
        }
    }
}

/// The prefixes of `name` that may have ACLs, longest first. Any shorter one that has must also be a
/// prefix of the ACL that sorts just before.
fn prefixes<'a>(
    acls: &'a BTreeSet<Arc<Acl>>,
    kind: ResourceKind,
    name: &'a str,
) -> impl Iterator<Item = &'a str> {
    let longest = &name[..name.floor_char_boundary(LONGEST_NAME)];
    std::iter::successors(Some(longest), move |prefix| {
        let before =
            acls.range::<Acl, _>(..Acl::first(kind, Pattern::Prefixed, prefix)).next_back()?;
        let common = before.name.bytes().zip(prefix.bytes()).take_while(|(a, b)| a == b).count();
        let is_prefixed = (before.kind, before.pattern) == (kind, Pattern::Prefixed);
        (is_prefixed && common > 0).then(|| &prefix[..prefix.floor_char_boundary(common)])
    })
}

fn check_name(name: &str) -> Result<(), BadChange> {
    if (1..=LONGEST_NAME).contains(&name.len()) { Ok(()) } else { Err(BadChange::BadName) }
}

/// The super user whose password is in a file of the broker's. It makes the first of the others.
pub const ADMIN: &str = "admin";

/// The same password under other locks.
#[derive(Clone, Debug)]
pub struct Relock {
    pub(crate) user: String,
    pub(crate) mechanism: Mechanism,
    /// It takes effect only if these are still the credential's locked keys.
    pub(crate) replaces: Vec<u8>,
    pub(crate) credential: Credential,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Naming;
    use crate::Operation::*;
    use crate::Pattern::{Literal, Prefixed};
    use crate::Permission::{Allow, Deny};

    const DEPOT: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 9));

    fn acl(user: &str, permission: Permission, operation: Operation, on: (Pattern, &str)) -> Acl {
        let (name, user) = (on.1.into(), user.into());
        Acl {
            kind: ResourceKind::Topic,
            pattern: on.0,
            name,
            user,
            host: None,
            operation,
            permission,
        }
    }

    fn with(acls: &[Acl]) -> Access {
        let mut access = Access::default();
        acls.iter().for_each(|acl| {
            drop(access.apply(AccessChange::AddAcl(acl.clone()), ClusterVersion::NEWEST).unwrap())
        });
        access
    }

    fn may(access: &Access, user: &str, operation: Operation, topic: &str) -> bool {
        access.operations(user, DEPOT, Resource::Topic(topic)).contains(operation)
    }

    #[test]
    fn a_van_may_write_its_topic_and_read_nothing() {
        let access = with(&[acl("van", Allow, Write, (Literal, "scans"))]);
        assert!(may(&access, "van", Write, "scans") && may(&access, "van", Describe, "scans"));
        assert!(!may(&access, "van", Read, "scans"));
        assert!(!may(&access, "van", Write, "scans2") && !may(&access, "lorry", Write, "scans"));
        assert_eq!(access.operations("van", DEPOT, Resource::Group("scans")), Operations::NONE);
    }

    #[test]
    fn a_denial_beats_any_allowance_and_implies_nothing() {
        let access = with(&[
            acl("*", Allow, All, (Literal, "*")),
            acl("van", Deny, Read, (Prefixed, "pay")),
        ]);
        assert!(!may(&access, "van", Read, "payroll") && may(&access, "van", Describe, "payroll"));
        assert!(may(&access, "van", Read, "pa") && may(&access, "clerk", Read, "payroll"));
    }

    #[test]
    fn a_user_writes_somewhere_only_if_the_denials_leave_it_a_topic() {
        let writes = |allowed, denied| {
            let acls = [acl("*", Allow, All, allowed), acl("van", Deny, Write, denied)];
            with(&acls).writes_somewhere("van", DEPOT)
        };
        assert!(!writes((Literal, "scans"), (Literal, "scans")));
        assert!(!writes((Prefixed, "scans"), (Prefixed, "sc")));
        assert!(!writes((Prefixed, "scans"), (Literal, "*")));
        assert!(writes((Prefixed, "scans"), (Literal, "scans")));
        assert!(writes((Literal, "*"), (Prefixed, "*")));
    }

    #[test]
    fn the_search_finds_the_same_acls_as_reading_them_all() {
        let letters = ["", "a", "b", "é", "è", "*"];
        let longer = |names: &[String]| {
            Vec::from_iter(names.iter().flat_map(|it| letters.map(|end| format!("{it}{end}"))))
        };
        let names = longer(&longer(&longer(&[String::new()])));
        for step in [1, 7, 23] {
            let some = names.iter().filter(|name| !name.is_empty()).step_by(step);
            let acls = some.zip([Prefixed, Prefixed, Literal].into_iter().cycle());
            let acls = Vec::from_iter(
                acls.map(|(name, pattern)| acl("van", Allow, Read, (pattern, name))),
            );
            let access = with(&acls);
            for name in longer(&names) {
                let covering = Filter {
                    name: Some(name.clone()),
                    naming: Naming::Covering,
                    ..Filter::default()
                };
                let found = BTreeSet::from_iter(access.covering("van", ResourceKind::Topic, &name));
                assert_eq!(found, access.acls(&covering).collect(), "{name}");
            }
        }
    }

    #[test]
    fn an_acl_for_one_host_holds_only_there() {
        let access = with(&[Acl { host: Some(DEPOT), ..acl("van", Allow, Read, (Literal, "a")) }]);
        let from =
            |host: &str| access.operations("van", host.parse().unwrap(), Resource::Topic("a"));
        assert!(from("10.0.0.9").contains(Read) && from("::ffff:10.0.0.9").contains(Read));
        assert_eq!(from("10.0.0.8"), Operations::NONE);
    }

    #[test]
    fn a_filter_removes_what_it_selects_and_no_more() {
        let on = [(Literal, "scans"), (Literal, "*"), (Prefixed, "sc"), (Prefixed, "pay")];
        let mut access = with(&on.map(|on| acl("van", Allow, Write, on)));
        let exact = Filter { name: Some("scans".into()), ..Filter::default() };
        assert_eq!(access.acls(&exact).count(), 1);
        let covering = Filter { naming: Naming::Covering, ..exact };
        assert_eq!(
            access.apply(AccessChange::RemoveAcls(covering), ClusterVersion::NEWEST).unwrap().len(),
            3
        );
        assert!(!may(&access, "van", Write, "scans") && may(&access, "van", Write, "payroll"));
    }

    #[test]
    fn a_user_beyond_the_limit_of_cluster_version_6_is_taken_only_after_the_upgrade() {
        let (salt, locked_keys, old_locked_keys) = Default::default();
        let credential = Credential { iterations: 4096, salt, locked_keys, old_locked_keys };
        let mut access = Access::default();
        let mut add = |number, version| {
            let credentials = [(Mechanism::Sha256, Some(credential.clone()))].into();
            access.apply(
                AccessChange::Passwords { user: format!("van-{number}"), credentials },
                version,
            )
        };
        (0..200_000).for_each(|number| drop(add(number, ClusterVersion::SIXTH).unwrap()));
        assert_eq!(add(200_000, ClusterVersion::SIXTH), Err(BadChange::Full));
        assert_eq!(add(200_000, ClusterVersion::SEVENTH), Ok(Vec::new()));
    }
}
