//! The groups that every run has.

pub const CONSUMER_GROUP: &str = "dispatch";
pub const WITH_MEMBERS: [&str; 2] = ["billing", "search"];
/// They begin one after another, so that some are older than a shard that is added, and some younger.
pub const OUTSIDERS: [&str; 6] = ["backfill", "audit", "export", "fraud", "routes", "vans"];

pub fn groups() -> impl Iterator<Item = &'static str> {
    WITH_MEMBERS.into_iter().chain(OUTSIDERS).chain([CONSUMER_GROUP])
}
