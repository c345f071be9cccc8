//! One whole broker, with no I/O.

mod request;
mod view;

pub use request::{Fetch, FetchPartition, Fetched, Found, Lookup, Reply, Request};
pub use view::{BrokerReport, Leader, LogReport, View};
pub use weir_shard::{Appended, Records, Refusal};
