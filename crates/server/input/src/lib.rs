//! Reads what people type and save, for the settings, the commands and the tools alike.
//!
//! Invariant: text is read as its writer meant it, or is refused with the cause.

mod address;
pub mod duration;
pub mod text;

pub use self::address::{Host, HostPort};

/// Why some text was refused, and what to write instead.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(String);

/// A user's name, which Kafka's tools and settings write as `User:NAME`.
pub fn user_name(text: &str) -> &str {
    text.strip_prefix("User:").unwrap_or(text)
}
