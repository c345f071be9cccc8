//! Everything that Weir stores or sends with tagged fields, as Protocol Buffers.
//!
//! Each crate has one file in `proto/`, and a `format.rs` that converts between those messages and
//! its live types. So a live type can change freely, and a change of format shows as one.
//!
//! Invariant: a field's number and type never change, and a number is never used again.

#![allow(clippy::large_enum_variant, reason = "a message lives only while it is converted")]
#![allow(clippy::module_inception, reason = "a message may have the name of its package")]

include!(concat!(env!("OUT_DIR"), "/all.rs"));

/// All the messages, as an encoded `FileDescriptorSet`.
pub const SCHEMA: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/schema.bin"));
