//! Transactions: their coordinator, and what their participants keep (docs/design/transactions.md).
//!
//! Every shard plays both roles. Nothing here does I/O or reads a clock.
//!
//! | role | on every replica, changed only by the log | only on the leader |
//! |---|---|---|
//! | coordinator | [`TransactionalIds`], each with its `id_state` | [`Coordinator`] |
//! | participant | [`Parts`] | [`Gate`] |
//! | either, for disasters | [`Fallbacks`], with each commit's `proof` | [`Settler`], [`Inquests`], [`Locator`] |
//!
//! The first column together is the ledger's `state`. A client sends a `request`. Leaders send each other a `note`, and put a `change` in their own log.
//! All three leave through the `outbox`.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod aborts;
mod change;
mod coordinator;
mod fallback;
mod format;
mod gate;
mod id_state;
mod ids;
mod inquest;
mod key;
pub mod limits;
mod locator;
mod note;
mod outbox;
mod parts;
mod proof;
mod request;
mod state;

pub use change::{Change, Changes, Outcome};
pub use coordinator::{Asker, Coordinator, Read};
pub use fallback::{Fallbacks, Settler};
pub use gate::{Gate, Leaving, Ledger};
pub use ids::TransactionalIds;
pub use inquest::Inquests;
pub use key::TransactionKey;
pub use locator::Locator;
pub use note::{Enlistment, Marker, Note, Notes, QuestionId};
pub use outbox::{Outbox, Route, Routes};
pub use parts::{AbortedByPartition, MovedParts, Part, Parts};
pub use proof::{Outputs, Proof};
pub use request::*;
pub use state::{Partitions, Transactions};
