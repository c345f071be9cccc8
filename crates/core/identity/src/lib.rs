//! Reads a client's name from what an authority outside Weir has signed. No I/O or clock.
//!
//! A certificate has a [`subject()`], which [`MappingRules`] turn into a name. TLS has checked its
//! signature by then. A token is read by [`TokenRules`], and verified with its provider's [`Keys`].
//! What a name may do is for `weir-access` to say.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod keys;
mod mapping;
mod subject;
mod token;

pub use keys::{BadKeys, Keys};
pub use mapping::{BadRule, MappingRules};
pub use subject::subject;
pub use token::{BadToken, Claims, TokenRules, Unverified};
