//! How things lie on disk, from the inside out: an `entry` or a `checkpoint` in its stream, a
//! `frame` in its segment, the `manifest` that ends each write, with an `outline` of each log, and
//! the `identity` of the whole. `log.proto` describes every byte, and `messages` converts to it.

pub mod checkpoint;
pub mod entry;
pub mod envelope;
pub mod frame;
pub mod identity;
pub mod live_range;
pub mod manifest;
pub mod manifest_encoder;
pub mod mark;
mod messages;
pub mod outline;
#[cfg(test)]
mod samples;
#[cfg(test)]
mod tests;
