//! A small Kafka client, for the `weir` command and its benchmark.
//!
//! Invariant: this crate shares no code for records or the protocol with the broker, so that the
//! two cannot agree on a mistake.
//!
//! | subject | modules |
//! |---|---|
//! | reaching one broker | `address`, `connection`, `tls`, `login` |
//! | finding the right broker, and trying again | `client`, `metadata`, `refusal` |
//! | what an operator asks of a [`Client`] | `topics`, `offsets`, `groups`, `commits`, `users`, `acls` |
//! | records | `producer`, `consumer`, `record` |
//! | the bytes | [`primitives`], [`compression`] |

mod acls;
mod address;
mod client;
mod commits;
pub mod compression;
mod connection;
mod consumer;
mod groups;
mod login;
mod metadata;
mod offsets;
pub mod primitives;
mod producer;
mod record;
mod refusal;
mod tls;
mod topics;
mod users;

pub use acls::{Acl, Operation, Resource};
pub use address::Address;
pub use client::Client;
pub use connection::{Connection, Dialer};
pub use consumer::Consumer;
pub use groups::{Group, GroupListing, Member};
pub use login::{Login, Mechanism};
pub use metadata::{Partition, Placement, Topic};
pub use offsets::{Offsets, Position};
pub use producer::{Producer, partition_of_key};
pub use record::Record;
pub use tls::trusting;
pub use topics::Setting;
pub use users::User;
