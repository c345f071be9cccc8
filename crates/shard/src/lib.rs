//! A shard: many partitions and consumer groups on one replicated log.

mod answer;

pub use answer::{Appended, Records, Refusal};
