//! A small Kafka client, for the `weir` command and its benchmark.
//!
//! Invariant: this crate shares no code for records or the protocol with the broker, so that the
//! two cannot agree on a mistake.
//!
//! | subject | modules |
//! |---|---|
//! | reaching one broker | `address`, `connection`, `tls`, `login` |
//! | the bytes | [`primitives`], [`compression`] |

mod address;
pub mod compression;
mod connection;
mod login;
pub mod primitives;
mod tls;

pub use address::Address;
pub use connection::{Connection, Dialer};
pub use login::{Login, Mechanism};
pub use tls::trusting;
