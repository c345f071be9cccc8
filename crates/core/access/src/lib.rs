//! Who a client is, and what it may do. No I/O, clock or randomness: nonces are passed in.
//!
//! [`Access`] holds the users and ACLs, and is part of the catalog. A [`Gate`] holds what only a
//! broker's own files say: the cluster's [`Secret`], and who its super users are.
//!
//! Invariant: whatever no ACL allows is denied.
//!
//! Invariant: nothing in the catalog, and so nothing in a log or the bucket, helps to guess a
//! password or to pose as a broker without the secret.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod access;
mod acl;
mod by_user;
mod decoy;
mod external;
mod format;
mod gate;
mod lockout;
mod relocking;
mod scram;
mod secret;

pub use access::{ADMIN, Access, AccessChange, BadChange, Credential, LONGEST_NAME, Relock, User};
pub use acl::{
    Acl, EVERY, Filter, Naming, Operation, Operations, Pattern, Permission, Resource, ResourceKind,
};
pub use by_user::ByUser;
pub use external::{BadName, ExternalUsers};
pub use gate::{Gate, Principal, Requester};
pub use relocking::Locks;
pub use scram::{Challenged, Denied, Hello, Mechanism, Verifier};
pub use secret::{Purpose, Secret, TooShort};
