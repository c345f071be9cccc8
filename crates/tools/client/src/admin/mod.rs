//! What an operator asks of a [`Client`](crate::Client), with one module for each subject.

pub mod acls;
pub mod changes;
pub mod commits;
pub mod groups;
pub mod quotas;
pub mod rewind;
pub mod topics;
pub mod transactions;
pub mod undelete;
pub mod users;
