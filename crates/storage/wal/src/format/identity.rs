//! Whose log this is, and how to read it.

use weir_types::BrokerId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskIdentity {
    pub broker: BrokerId,
    pub segment_size: u32,
    /// Goes into the checksum of every frame's header.
    pub secret: u64,
}
