//! Guards that only a cluster at version 6 needs. The next release can delete them.

pub mod forgotten_ids;
pub mod kept_positions;
pub mod late_records;
