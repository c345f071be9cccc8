//! Transactions: their coordinator, and what their participants keep (docs/design/transactions.md).

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod limits;
mod request;

pub use request::*;
