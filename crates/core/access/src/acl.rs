//! One ACL, with Kafka's meaning, and the filters that select them.

use std::net::IpAddr;

/// As a user or as a literal name: all of them.
pub const EVERY: &str = "*";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Acl {
    pub kind: ResourceKind,
    pub pattern: Pattern,
    pub name: String,
    pub user: String,
    /// `None` for any.
    pub host: Option<IpAddr>,
    pub operation: Operation,
    pub permission: Permission,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ResourceKind {
    Topic,
    Group,
    Cluster,
    /// Since cluster version 5.
    TransactionalId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pattern {
    Literal,
    Prefixed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Permission {
    Deny,
    Allow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    All,
    Read,
    Write,
    Create,
    Delete,
    Alter,
    Describe,
    DescribeConfigs,
    AlterConfigs,
    IdempotentWrite,
    /// On the cluster, it is the right to link and promote topics. Since cluster version 7.
    ClusterAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource<'a> {
    Topic(&'a str),
    Group(&'a str),
    TransactionalId(&'a str),
    Cluster,
}

/// A set of operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operations(u16);

/// Selects ACLs. A field that is `None` selects any.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    pub kind: Option<ResourceKind>,
    pub name: Option<String>,
    pub naming: Naming,
    pub user: Option<String>,
    /// `Some(None)` selects only the ACLs that hold for any host.
    pub host: Option<Option<IpAddr>>,
    pub operation: Option<Operation>,
    pub permission: Option<Permission>,
}

/// How a filter's name is compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Naming {
    #[default]
    AnyPattern,
    Only(Pattern),
    /// Every ACL that bears on a resource of that name.
    Covering,
}

impl Acl {
    /// Sorts before every real ACL on that name.
    pub(crate) fn first(kind: ResourceKind, pattern: Pattern, name: &str) -> Self {
        let (operation, permission) = (Operation::All, Permission::Deny);
        Self {
            kind,
            pattern,
            name: name.into(),
            user: String::new(),
            host: None,
            operation,
            permission,
        }
    }

    pub(crate) fn holds_from(&self, host: IpAddr) -> bool {
        self.host.is_none_or(|only| only == host.to_canonical())
    }

    /// Whether it bears on every name that `other` does.
    pub(crate) fn covers_all_of(&self, other: &Self) -> bool {
        let is_on_all = |acl: &Self| acl.pattern == Pattern::Literal && acl.name == EVERY;
        match (self.pattern, other.pattern) {
            (Pattern::Literal, Pattern::Prefixed) => is_on_all(self),
            _ if is_on_all(other) => is_on_all(self),
            _ => self.covers_name(&other.name),
        }
    }

    /// Whether this denial may take away some of what `allowance` gives.
    pub(crate) fn takes_from(&self, allowance: &Self) -> bool {
        let given = Operations::under([allowance].into_iter());
        self.kind == allowance.kind
            && Operations::under([allowance, self].into_iter()) != given
            && (self.kind == ResourceKind::Cluster
                || self.covers_name(&allowance.name)
                || allowance.covers_name(&self.name))
    }

    fn covers_name(&self, name: &str) -> bool {
        match self.pattern {
            Pattern::Literal => self.name == name || self.name == EVERY,
            Pattern::Prefixed => name.starts_with(&self.name),
        }
    }
}

impl std::ops::BitAnd for Operations {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Operations {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(!0);

    /// What these ACLs leave a user free to do. A denial beats any allowance.
    pub(crate) fn under<'a>(acls: impl Iterator<Item = &'a Acl>) -> Self {
        use Operation::*;
        let (mut allowed, mut denied) = (0, 0);
        for acl in acls {
            let named = if acl.operation == All { !0 } else { bit(acl.operation) };
            // As in Kafka, whoever may use something may also describe it.
            match (acl.permission, acl.operation) {
                (Permission::Deny, _) => denied |= named,
                (_, Read | Write | Delete | Alter) => allowed |= named | bit(Describe),
                (_, AlterConfigs) => allowed |= named | bit(DescribeConfigs),
                (Permission::Allow, _) => allowed |= named,
            }
        }
        Self(allowed & !denied)
    }

    pub fn contains(self, operation: Operation) -> bool {
        self.0 & bit(operation) != 0
    }
}

fn bit(operation: Operation) -> u16 {
    1 << operation as u16
}

impl Filter {
    pub(crate) fn selects(&self, acl: &Acl) -> bool {
        let name = self.name.as_deref();
        let is_named = match self.naming {
            Naming::Covering => name.is_none_or(|name| acl.covers_name(name)),
            Naming::Only(pattern) if pattern != acl.pattern => false,
            Naming::Only(_) | Naming::AnyPattern => name.is_none_or(|name| name == acl.name),
        };
        is_named
            && self.kind.is_none_or(|kind| kind == acl.kind)
            && self.user.as_ref().is_none_or(|user| *user == acl.user)
            && self.host.is_none_or(|host| host == acl.host)
            && self.operation.is_none_or(|operation| operation == acl.operation)
            && self.permission.is_none_or(|permission| permission == acl.permission)
    }
}
