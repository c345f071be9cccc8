//! Keeps a change out of the log once its user has lost the right to it, before cluster version 4.
//!
//! An entry of that time cannot name who asked for it. So its origin checks the user before each copy
//! that it sends, and the leader drops a copy if it has taken a revocation of that user since. A
//! proposal's number carries a hash of the user. To every other build that is just a number.
//!
//! Invariant: if both run this build, no change comes after an entry that takes away the right to it.

use weir_access::{AccessChange, EVERY, Requester, ResourceKind};
use weir_catalog::{Catalog, Command, Subject};
use weir_types::format;

use crate::interface::message::{Forwarded, Proposal, ProposalId};

const SERIAL_BITS: u32 = 48;

pub(super) struct Guard {
    by: Requester,
    command: Command,
}

/// Two users who share one only cause a copy to be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum UserTag {
    Everybody,
    One(u16),
}

/// A change that may take rights away.
pub(super) struct Revocation {
    of: UserTag,
    /// It touches only ACLs on topics or on groups.
    spares_the_cluster: bool,
}

impl Guard {
    /// Takes off the envelope that only a later cluster version can read.
    pub fn unwrap(command: Command, catalog: &Catalog) -> (Command, Option<Self>) {
        match command {
            Command::Requested { command, by: Some(by), .. } if !catalog.checks_requests() => {
                (*command.clone(), Some(Self { by: *by, command: *command }))
            }
            other => (other, None),
        }
    }

    pub fn holds_in(&self, catalog: &Catalog) -> bool {
        catalog.allows(&self.by, &self.command)
    }

    pub fn number(&self, serial: u64) -> u64 {
        u64::from(hash(&self.by.principal.user)) << SERIAL_BITS | serial
    }
}

impl UserTag {
    /// `None` if it has no guard.
    fn of(id: ProposalId) -> Option<Self> {
        Some((id.number >> SERIAL_BITS) as u16).filter(|&it| it != 0).map(Self::One)
    }
}

impl Revocation {
    pub fn by(command: &Command) -> Option<Self> {
        let Command::Access(change) = command.bare() else { return None };
        let user = change.revoked_user()?;
        let kind = match change {
            AccessChange::AddAcl(acl) => Some(acl.kind),
            AccessChange::RemoveAcls(filter) => filter.kind,
            AccessChange::Passwords { .. } | AccessChange::Relock(_) => None,
        };
        Some(Self {
            of: if user == EVERY { UserTag::Everybody } else { UserTag::One(hash(user)) },
            spares_the_cluster: matches!(kind, Some(ResourceKind::Topic | ResourceKind::Group)),
        })
    }

    /// Whether it may take away the right that this copy's guard checked.
    pub fn bears_on(&self, copy: &Forwarded) -> bool {
        // A change of users or ACLs needs Alter on the cluster, and nothing else.
        let changes_access = || {
            matches!(format::decode(&copy.entry), Ok(Proposal { command: Command::Access(_), .. }))
        };
        UserTag::of(copy.id).is_some_and(|user| [user, UserTag::Everybody].contains(&self.of))
            && !(self.spares_the_cluster && changes_access())
    }
}

pub(super) fn serial(id: ProposalId) -> u64 {
    id.number % (1 << SERIAL_BITS)
}

fn hash(user: &str) -> u16 {
    (Subject::hash_of_user(user) as u16).max(1)
}

#[cfg(test)]
pub(super) mod tests {
    use weir_access::{
        Access, Acl, Filter, Gate, Mechanism, Operation, Pattern, Permission, Secret,
    };
    use weir_types::{BootId, LogIndex, Term};

    use super::*;

    pub fn of(user: &str) -> Guard {
        let gate = Gate::new(Secret::new(&"s".repeat(32)).unwrap(), None, &[]);
        let mut principal = gate.anonymous(&Access::default());
        principal.user = user.into();
        Guard { by: Requester { principal, host: [127, 0, 0, 1].into() }, command: Command::Resume }
    }

    pub fn revocation_of(user: &str) -> Revocation {
        let filter = Filter { user: Some(user.into()), ..Filter::default() };
        Revocation::by(&Command::Access(AccessChange::RemoveAcls(filter))).unwrap()
    }

    #[test]
    fn only_a_change_of_access_passes_a_revocation_and_only_one_that_spares_the_cluster() {
        use ResourceKind::*;
        let removal =
            |kind| Command::Access(AccessChange::RemoveAcls(Filter { kind, ..Filter::default() }));
        let denial = |kind| {
            Command::Access(AccessChange::AddAcl(Acl {
                kind,
                pattern: Pattern::Literal,
                name: EVERY.into(),
                user: EVERY.into(),
                host: None,
                operation: Operation::All,
                permission: Permission::Deny,
            }))
        };
        let deletion = Command::Access(AccessChange::Passwords {
            user: "van".into(),
            credentials: [(Mechanism::Sha256, None)].into(),
        });
        let copy_of = |command| {
            let id = ProposalId { origin: BootId(1), number: of("van").number(1) };
            let entry = format::encode(&Proposal { id, command });
            Forwarded { term: Term(1), id, absent_through: LogIndex(0), entry }
        };
        for (command, spares_the_cluster) in [
            (denial(Topic), true),
            (denial(Group), true),
            (removal(Some(Topic)), true),
            (denial(Cluster), false),
            (removal(Some(Cluster)), false),
            (removal(None), false),
            (deletion, false),
        ] {
            let revocation = Revocation::by(&command).unwrap();
            assert!(revocation.bears_on(&copy_of(Command::DeleteTopic { name: "scans".into() })));
            assert_eq!(revocation.bears_on(&copy_of(denial(Topic))), !spares_the_cluster);
        }
    }
}
