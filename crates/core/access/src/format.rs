//! Converts users and ACLs to and from their messages in `access.proto`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use weir_proto::access as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live};
use weir_types::format_as_enum;

use crate::*;

format_as_enum!(Mechanism, proto::Mechanism, [Sha256, Sha512]);
format_as_enum!(ResourceKind, proto::ResourceType, [Topic, Group, Cluster, TransactionalId]);
format_as_enum!(Pattern, proto::PatternType, [Literal, Prefixed]);
format_as_enum!(Permission, proto::Permission, [Deny, Allow]);
format_as_enum!(BadChange, proto::BadChange, [BadName, ReservedName, NoSuchPassword, Full]);
format_as_enum! {
    Operation, proto::Operation,
    [All, Read, Write, Create, Delete, Alter, Describe, DescribeConfigs, AlterConfigs, IdempotentWrite,
     ClusterAction]
}

impl Format for Access {
    type Proto = proto::Access;

    fn to_proto(&self) -> Self::Proto {
        let Self { version, users, acls, acl_count: _, decoy_seed } = self;
        let users = users.iter().map(|(name, User { since, credentials })| proto::User {
            name: name.into(),
            created_at_version: *since,
            credentials: credentials.iter().map(|(of, it)| credential_to_proto((of, it))).collect(),
        });
        let acls = acls.iter().flat_map(|(_, acls)| acls).map(|acl| Acl::to_proto(acl));
        proto::Access {
            version: *version,
            users: users.collect(),
            acls: acls.collect(),
            decoy_seed: decoy_seed.clone().into(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let mut access =
            Self { version: proto.version, decoy_seed: proto.decoy_seed.into(), ..Self::default() };
        for proto::User { name, created_at_version: since, credentials } in proto.users {
            let credentials = by_mechanism(credentials.into_iter().map(credential_from_proto))?;
            if credentials.is_empty() || access.user(&name).is_some() {
                return Err(Malformed);
            }
            let credentials = credentials.into_iter().map(|(of, it)| (of, Arc::new(it))).collect();
            *access.users.entry(&name) = User { since, credentials };
        }
        for acl in proto.acls {
            access.insert(live(acl)?);
        }
        Ok(access)
    }
}

impl Format for Requester {
    type Proto = proto::Requester;

    fn to_proto(&self) -> Self::Proto {
        let Self { principal: Principal { user, is_super, since, is_external }, host } = self;
        assert!(!is_external, "a requester is a user as the catalog knows it");
        proto::Requester {
            user: user.clone(),
            is_super_user: *is_super,
            created_at_version: *since,
            host: host_to_proto(Some(*host)),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::Requester { user, is_super_user, created_at_version, host } = proto;
        let principal = Principal {
            user,
            is_super: is_super_user,
            since: created_at_version,
            is_external: false,
        };
        Ok(Self { principal, host: host_from_proto(host)?.ok_or(Malformed)? })
    }
}

impl Format for AccessChange {
    type Proto = proto::Change;

    fn to_proto(&self) -> Self::Proto {
        use proto::change::{Kind, Passwords, Relocks};
        let kind = match self {
            Self::Passwords { user, credentials } => {
                let mut passwords = Passwords { user: user.clone(), ..Passwords::default() };
                for (mechanism, credential) in credentials {
                    match credential {
                        Some(it) => passwords.set.push(credential_to_proto((mechanism, it))),
                        None => passwords.remove.push(mechanism.to_proto()),
                    }
                }
                Kind::Passwords(passwords)
            }
            Self::AddAcl(acl) => Kind::AddAcl(acl.to_proto()),
            Self::RemoveAcls(filter) => Kind::RemoveAcls(filter.to_proto()),
            Self::Relock(relocks) => {
                Kind::Relocks(Relocks { relocks: relocks.iter().map(Relock::to_proto).collect() })
            }
        };
        proto::Change { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        use proto::change::{Kind, Passwords, Relocks};
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::Passwords(Passwords { user, set, remove }) => {
                let set = set.into_iter().map(|it| {
                    let (mechanism, credential) = credential_from_proto(it)?;
                    Ok((mechanism, Some(credential)))
                });
                let remove = remove.into_iter().map(|mechanism| Ok((live(mechanism)?, None)));
                Self::Passwords { user, credentials: by_mechanism(set.chain(remove))? }
            }
            Kind::AddAcl(acl) => Self::AddAcl(live(acl)?),
            Kind::RemoveAcls(filter) => Self::RemoveAcls(live(filter)?),
            Kind::Relocks(Relocks { relocks }) => {
                Self::Relock(relocks.into_iter().map(live).collect::<Decoded<_>>()?)
            }
        })
    }
}

impl Format for Relock {
    type Proto = proto::Relock;

    fn to_proto(&self) -> Self::Proto {
        let Self { user, mechanism, replaces, credential } = self;
        proto::Relock {
            user: user.clone(),
            replaces_encrypted_keys: Bytes::copy_from_slice(replaces),
            credential: Some(credential_to_proto((mechanism, credential))),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (mechanism, credential) = credential_from_proto(proto.credential.ok_or(Malformed)?)?;
        let replaces = proto.replaces_encrypted_keys.into();
        Ok(Self { user: proto.user, mechanism, replaces, credential })
    }
}

impl Format for Acl {
    type Proto = proto::Acl;

    fn to_proto(&self) -> Self::Proto {
        let Self { kind, pattern, name, user, host, operation, permission } = self;
        proto::Acl {
            resource_type: kind.to_proto(),
            pattern_type: pattern.to_proto(),
            resource_name: name.clone(),
            user: user.clone(),
            host: host_to_proto(*host),
            operation: operation.to_proto(),
            permission: permission.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            kind: live(proto.resource_type)?,
            pattern: live(proto.pattern_type)?,
            name: proto.resource_name,
            user: proto.user,
            host: host_from_proto(proto.host)?,
            operation: live(proto.operation)?,
            permission: live(proto.permission)?,
        })
    }
}

impl Format for Filter {
    type Proto = proto::Filter;

    fn to_proto(&self) -> Self::Proto {
        let Self { kind, name, naming, user, host, operation, permission } = self;
        proto::Filter {
            resource_type: kind.to_proto(),
            pattern_type: match naming {
                Naming::AnyPattern => proto::PatternType::Any.into(),
                Naming::Covering => proto::PatternType::Match.into(),
                Naming::Only(pattern) => pattern.to_proto(),
            },
            resource_name: name.clone(),
            user: user.clone(),
            host: host.map(host_to_proto),
            operation: operation.to_proto(),
            permission: permission.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            kind: live(proto.resource_type)?,
            naming: match proto.pattern_type() {
                proto::PatternType::Any => Naming::AnyPattern,
                proto::PatternType::Match => Naming::Covering,
                _ => Naming::Only(live(proto.pattern_type)?),
            },
            name: proto.resource_name,
            user: proto.user,
            host: proto.host.map(host_from_proto).transpose()?,
            operation: live(proto.operation)?,
            permission: live(proto.permission)?,
        })
    }
}

fn credential_to_proto((mechanism, credential): (&Mechanism, &Credential)) -> proto::Credential {
    let Credential { iterations, salt, locked_keys, old_locked_keys } = credential;
    proto::Credential {
        mechanism: mechanism.to_proto(),
        iterations: *iterations,
        salt: Bytes::copy_from_slice(salt),
        encrypted_keys: Bytes::copy_from_slice(locked_keys),
        old_encrypted_keys: Bytes::copy_from_slice(old_locked_keys),
    }
}

fn credential_from_proto(proto: proto::Credential) -> Decoded<(Mechanism, Credential)> {
    if proto.salt.is_empty() {
        return Err(Malformed);
    }
    let (salt, locked_keys) = (proto.salt.into(), proto.encrypted_keys.into());
    let (iterations, old_locked_keys) = (proto.iterations, proto.old_encrypted_keys.into());
    Ok((live(proto.mechanism)?, Credential { iterations, salt, locked_keys, old_locked_keys }))
}

/// Refuses a mechanism that comes twice.
fn by_mechanism<T>(
    items: impl Iterator<Item = Decoded<(Mechanism, T)>>,
) -> Decoded<BTreeMap<Mechanism, T>> {
    let mut map = BTreeMap::new();
    for item in items {
        let (mechanism, value) = item?;
        if map.insert(mechanism, value).is_some() {
            return Err(Malformed);
        }
    }
    Ok(map)
}

fn host_to_proto(host: Option<IpAddr>) -> Bytes {
    match host {
        None => Bytes::new(),
        Some(IpAddr::V4(address)) => Bytes::copy_from_slice(&address.octets()),
        Some(IpAddr::V6(address)) => Bytes::copy_from_slice(&address.octets()),
    }
}

fn host_from_proto(host: Bytes) -> Decoded<Option<IpAddr>> {
    let v4 = <[u8; 4]>::try_from(&host[..]).map(IpAddr::from);
    match v4.or_else(|_| <[u8; 16]>::try_from(&host[..]).map(IpAddr::from)) {
        Ok(address) => Ok(Some(address)),
        Err(_) if host.is_empty() => Ok(None),
        Err(_) => Err(Malformed),
    }
}

#[cfg(test)]
mod tests {
    use weir_types::format::decode;
    use weir_types::sample::{check_sample, check_sample_bytes};

    use super::*;
    use crate::Operation::*;

    const NEWEST: weir_types::ClusterVersion = weir_types::ClusterVersion::NEWEST;

    fn gate() -> Gate {
        Gate::new(Secret::new(&"a".repeat(32)).unwrap(), None, &[])
    }

    fn password(mechanism: Mechanism) -> (Mechanism, Option<Credential>) {
        let verifier = Verifier::of_password(mechanism, b"pencil", b"salt", 4096);
        (mechanism, Some(gate().credential("van", verifier, [mechanism as u8; 12])))
    }

    /// Every value of every field comes up.
    fn acls() -> impl Iterator<Item = Acl> {
        let operations = [All, Read, Write, Create, Delete, Alter, Describe].into_iter();
        let operations = operations.chain([DescribeConfigs, AlterConfigs, IdempotentWrite]);
        operations.enumerate().map(|(n, operation)| Acl {
            kind: [ResourceKind::Topic, ResourceKind::Group, ResourceKind::Cluster][n % 3],
            pattern: [Pattern::Literal, Pattern::Prefixed][n % 2],
            name: "scans".into(),
            user: ["van", "*"][n % 2].into(),
            host: ["10.0.0.9", "fd00::9", "*"][n % 3].parse().ok(),
            operation,
            permission: [Permission::Allow, Permission::Deny][n / 5],
        })
    }

    #[test]
    fn stored_users_and_acls_are_read_as_they_were_written_and_passwords_still_work() {
        let mut access = Access::default();
        let credentials = Mechanism::ALL.map(password).into();
        for change in acls()
            .map(AccessChange::AddAcl)
            .chain([AccessChange::Passwords { user: "van".into(), credentials }])
        {
            access.apply(change, NEWEST).unwrap();
        }
        check_sample("access/access", &access);
        for stored in check_sample_bytes("access/access", &weir_types::format::encode(&access)) {
            let read: Access = decode(&stored).unwrap();
            assert_eq!(read.acl_count, 10);
            for mechanism in Mechanism::ALL {
                assert_eq!(gate().claim(&read, "van", &[mechanism]).1.check(b"pencil"), Ok(()));
            }
        }
    }

    #[test]
    fn changes_are_read_as_they_were_written() {
        let credentials = [password(Mechanism::Sha256), (Mechanism::Sha512, None)].into();
        check_sample(
            "access/passwords",
            &AccessChange::Passwords { user: "van".into(), credentials },
        );
        let acl = acls().next().unwrap();
        check_sample("access/add-acl", &AccessChange::AddAcl(acl.clone()));
        let exact = Filter {
            kind: Some(acl.kind),
            name: Some(acl.name),
            naming: Naming::Only(acl.pattern),
            user: Some(acl.user),
            host: Some(acl.host),
            operation: Some(acl.operation),
            permission: Some(acl.permission),
        };
        let covering = Filter { naming: Naming::Covering, host: Some(None), ..Filter::default() };
        for (name, filter) in [("exact", exact), ("covering", covering), ("all", Filter::default())]
        {
            check_sample(&format!("access/remove-acls-{name}"), &AccessChange::RemoveAcls(filter));
        }
    }

    #[test]
    fn a_requester_is_read_as_it_was_written() {
        let principal =
            Principal { user: "van".into(), is_super: true, since: Some(7), is_external: false };
        check_sample("access/requester", &Requester { principal, host: [10, 0, 0, 9].into() });
    }

    #[test]
    fn the_right_to_link_is_read_as_it_was_written() {
        let acl = Acl { operation: ClusterAction, ..acls().nth(2).unwrap() };
        check_sample("access/add-acl-to-link", &AccessChange::AddAcl(acl));
    }

    /// Otherwise a message that had lost its fields would remove every ACL.
    #[test]
    fn an_empty_message_is_no_filter() {
        assert!(decode::<Filter>(&[]).is_err());
    }
}
