//! A small Kafka client, for the `weir` command, its link and its benchmark.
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
pub use client::{Client, WORK_WITHIN_MS};
pub use connection::Connection;
pub use consumer::Consumer;
pub use dialer::Dialer;
pub use groups::{Group, GroupListing, Member};
pub use login::{Conversation, Login, Mechanism};
pub use metadata::{CURRENT_TAG, Placement, Topic};
pub use offsets::{HOLES_TAG, Offsets, Position, Span, holes_in};
pub use partition::{Partition, by_topic, topic_name};
pub use producer::{Producer, partition_of_key};
pub use quotas::{QuotaEntity, Quotas};
pub use record::{Record, records_in};
pub use refusal::{Refusal, check, check_explained, is_final, is_out_of_range};
pub use rewind::Rewinding;
pub use tls::{Trust, trusting};
pub use topics::Setting;
pub use transactions::{Transaction, TransactionListing};
pub use undelete::{DeletedGroup, DeletedTopic, Deletion};
pub use users::User;
