//! What the process says on standard error. `WEIR_LOG=debug` makes it say more.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

pub const VARIABLE: &str = "WEIR_LOG";

pub fn start(json: bool) {
    let filter = EnvFilter::try_from_env(VARIABLE).unwrap_or_else(|_| "warn,weir=info".into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    // It would report a closed standard error there, and panic.
    let logs = logs.log_internal_errors(false);
    match json {
        true => logs.json().flatten_event(true).init(),
        false => logs.with_ansi(stderr().is_terminal()).with_target(false).init(),
    }
}
