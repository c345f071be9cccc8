//! A small Kafka client, for the `weir` command and its benchmark.
//!
//! Invariant: this crate shares no code for records or the protocol with the broker, so that the
//! two cannot agree on a mistake.
//!
//! | subject | modules |
//! |---|---|
//! | reaching one broker | `address`, `dialer`, `tls`, `login`, `connection` |
//! | finding the right broker, and trying again | `client`, `changes`, `metadata`, `partition`, `refusal` |
//! | what an operator asks of a [`Client`] | `topics`, `offsets`, `groups`, `commits`, `rewind`, `transactions`, `undelete`, `users`, `acls` |
//! | records | `producer`, `consumer`, `record` |
//! | the bytes | [`primitives`], [`compression`] |

mod acls;
mod address;
mod changes;
mod client;
mod commits;
pub mod compression;
mod connection;
mod consumer;
mod dialer;
mod groups;
mod login;
mod metadata;
mod offsets;
mod partition;
pub mod primitives;
mod producer;
mod quotas;
mod record;
mod refusal;
mod rewind;
mod tls;
mod topics;
mod transactions;
mod undelete;
mod users;

pub use acls::{Acl, Operation, Resource};
pub use address::Address;
pub use client::Client;
pub use connection::Connection;
pub use consumer::Consumer;
pub use dialer::Dialer;
pub use groups::{Group, GroupListing, Member};
pub use login::{Conversation, Login, Mechanism};
pub use metadata::{Placement, Topic};
pub use offsets::{Offsets, Position, Span};
pub use partition::Partition;
pub use producer::{Producer, partition_of_key};
pub use quotas::{QuotaEntity, Quotas};
pub use record::{Record, records_in};
pub use rewind::Rewinding;
pub use tls::trusting;
pub use topics::Setting;
pub use transactions::{Transaction, TransactionListing};
pub use undelete::{DeletedGroup, DeletedTopic, Deletion};
pub use users::User;
