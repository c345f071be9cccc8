//! Keeps a change out of the log once its user has lost the right to it, before cluster version 4.
//!
//! An entry of that time cannot name who asked for it. So its origin checks the user before each copy
//! that it sends, and the leader drops a copy if it has taken a revocation of that user since. A
//! proposal's number carries a hash of the user. To every other build that is just a number.
//!
//! Invariant: if both run this build, no change comes after an entry that takes away the right to it.

use weir_access::{EVERY, Requester};
use weir_catalog::{Catalog, Command, Subject};

use crate::interface::message::ProposalId;

const SERIAL_BITS: u32 = 48;

pub(super) struct Guard {
    by: Requester,
    command: Command,
}

/// Two users who share one only cause a copy to be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum UserTag {
    Everybody,
    One(u16),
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
    pub fn of(id: ProposalId) -> Option<Self> {
        Some((id.number >> SERIAL_BITS) as u16).filter(|&it| it != 0).map(Self::One)
    }

    pub fn revoked_by(command: &Command) -> Option<Self> {
        let Command::Access(change) = command.bare() else { return None };
        change
            .revoked_user()
            .map(|it| if it == EVERY { Self::Everybody } else { Self::One(hash(it)) })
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
    use weir_access::{Access, AccessChange, Filter, Gate, Secret};

    use super::*;

    pub fn of(user: &str) -> Guard {
        let gate = Gate::new(Secret::new(&"s".repeat(32)).unwrap(), None, &[]);
        let mut principal = gate.anonymous(&Access::default());
        principal.user = user.into();
        Guard { by: Requester { principal, host: [127, 0, 0, 1].into() }, command: Command::Resume }
    }

    pub fn revocation_of(user: &str) -> UserTag {
        let filter = Filter { user: Some(user.into()), ..Filter::default() };
        UserTag::revoked_by(&Command::Access(AccessChange::RemoveAcls(filter))).unwrap()
    }
}
