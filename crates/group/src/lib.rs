//! Consumer groups: Kafka's classic protocol, and the offsets that groups commit.

mod reply;
mod request;

pub use reply::*;
pub use request::*;
