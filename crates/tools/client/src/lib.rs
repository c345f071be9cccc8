//! A small Kafka client, for the `weir` command, its link and its benchmark.
//!
//! Invariant: this crate shares no code for records or the protocol with the broker, so that the
//! two cannot agree on a mistake.
//!
//! | subject | modules |
//! |---|---|
//! | reaching one broker | `address`, `dialer`, `tls`, `login`, `connection` |
//! | finding the right broker, and trying again | `client`, `metadata`, `partition`, `refusal` |
//! | what an operator asks of a [`Client`] | `admin`, `offsets` |
//! | records | `producer`, `consumer`, `record` |
//! | the bytes | [`primitives`], [`compression`] |

mod address;
mod admin;
mod client;
pub mod compression;
mod connection;
mod consumer;
mod dialer;
mod login;
mod metadata;
mod offsets;
mod partition;
pub mod primitives;
mod producer;
mod record;
mod refusal;
mod tls;

pub use address::{Address, Broker};
pub use admin::acls::{Acl, Operation, Resource};
pub use admin::groups::{Group, GroupListing, Member};
pub use admin::quotas::{QuotaEntity, Quotas};
pub use admin::rewind::Rewinding;
pub use admin::topics::Setting;
pub use admin::transactions::{Transaction, TransactionListing};
pub use admin::undelete::{DeletedGroup, DeletedTopic, Deletion};
pub use admin::users::User;
pub use client::{Client, WORK_WITHIN_MS};
pub use connection::Connection;
pub use consumer::Consumer;
pub use dialer::Dialer;
pub use login::{Conversation, Login, Mechanism};
pub use metadata::{CURRENT_TAG, Placement, Topic};
pub use offsets::{HOLES_TAG, Offsets, Position, Span, holes_in};
pub use partition::{Partition, by_topic, topic_name};
pub use producer::{Producer, partition_of_key};
pub use record::{Record, records_in};
pub use refusal::{Refusal, Unreached, check, check_explained, is_down, is_final, is_out_of_range};
pub use tls::{Trust, trusting};
