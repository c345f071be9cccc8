//! The ordinary half of a Kafka client: logins, and who leads what.

mod leaders;
pub mod security;
mod zones;

use std::sync::OnceLock;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;

pub use leaders::{BrokerId, Leader, Leaders};
pub use security::connect;
pub use weir_client::{Address, Connection};
pub use zones::Zone;

/// Java's `request.timeout.ms`.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// An answer this late may never come, so it is time to ask whether its broker still leads.
pub const OVERDUE: Duration = Duration::from_millis(200);
/// Shorter than Java's 100 ms, so that a gap measures the cluster and not this timer.
pub const BACK_OFF: Duration = Duration::from_millis(25);

pub const DEFAULT_CLIENT_ID: &str = "weir-bench";

static CLIENT_ID: OnceLock<String> = OnceLock::new();

/// It holds for the whole process.
pub fn set_client_id(id: String) {
    CLIENT_ID.get_or_init(|| id);
}

pub fn client_id() -> &'static str {
    CLIENT_ID.get().map_or(DEFAULT_CLIENT_ID, String::as_str)
}

/// Turns a response's error code into something that `?` takes.
pub fn unless_refused(error_code: i16) -> Result<(), ResponseError> {
    error_code.err().map_or(Ok(()), Err)
}
