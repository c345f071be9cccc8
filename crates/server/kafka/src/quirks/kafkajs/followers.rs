//! KafkaJS keeps to a follower that refuses it until its metadata is five minutes old, whichever
//! replica the refusal names. So it is never sent to one.

use crate::quirks::pipelining::Software;

/// KafkaJS stops at this version, which is the first with a rack.
const FETCH_VERSION: i16 = 11;

/// It gives no name, and has no fetch sessions. Whoever is mistaken for it reads from the leader, and
/// hears nothing of a partition whose records are not ready.
pub fn is_its_fetch(software: Software, version: i16, session_epoch: i32) -> bool {
    software == Software::Unnamed && version == FETCH_VERSION && session_epoch == -1
}
