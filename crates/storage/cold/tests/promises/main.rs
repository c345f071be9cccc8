//! What cold reads promise, on a paused clock: times here are the bucket's, not this machine's.

mod aborts;
mod answers;
mod packed;
mod replays;
mod sealed;
mod searches;
mod sharing;
mod slow_bucket;
mod slow_consumers;
mod slow_link;
mod stage;
