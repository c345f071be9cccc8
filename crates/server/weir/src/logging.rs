//! What the process says on standard error. `WEIR_LOG=debug` makes it say more.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, stderr};
use std::sync::{Arc, OnceLock};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::repeats::Repeats;
use crate::standard_error::StandardError;

pub const VARIABLE: &str = "WEIR_LOG";
const USUAL: &str = "warn,weir=info";

static QUEUED: OnceLock<Arc<StandardError>> = OnceLock::new();

/// For a broker, before [`start`]. It must serve, stop and crash even if nobody reads what it says.
pub fn never_block() -> io::Result<()> {
    let errors = StandardError::start(stderr())?;
    let errors = QUEUED.get_or_init(|| errors);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or("<unnamed>");
        let message = match trace.status() {
            BacktraceStatus::Captured => format!("thread '{name}' {panic}\n{trace}"),
            _ => format!("thread '{name}' {panic}\n"),
        };
        errors.last_words(message.as_bytes());
    }));
    Ok(())
}

pub fn start(json: bool) {
    let wanted = std::env::var(VARIABLE).ok().filter(|it| !it.trim().is_empty());
    let filter = filter(wanted.as_deref().unwrap_or(USUAL));
    let is_understood = filter.is_some();
    let filter = filter.unwrap_or_else(|| USUAL.into());
    let writer = QUEUED.get().map_or(BoxMakeWriter::new(stderr), |it| BoxMakeWriter::new(&**it));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // It would report a closed standard error there, and panic.
    let logs = logs.log_internal_errors(false);
    match json {
        true => logs.json().flatten_event(true).finish().with(Repeats::default()).init(),
        false => {
            let logs = logs.with_ansi(stderr().is_terminal()).with_target(false);
            logs.finish().with(Repeats::default()).init()
        }
    }
    if !is_understood {
        tracing::warn!("{VARIABLE} is ignored; write error, warn, info, debug or MODULE=LEVEL");
    }
}

/// The library takes a bare word such as `warning` for a module's name, and would log nothing at all.
fn filter(text: &str) -> Option<EnvFilter> {
    let parts = Vec::from_iter(text.split(',').map(str::trim));
    let has_level = |part: &&str| part.contains('=') || part.parse::<LevelFilter>().is_ok();
    // Only a part that names the audit log turns it off.
    let all = format!("{}=info,{}", weir_broker::AUDIT, parts.join(","));
    EnvFilter::try_new(all).ok().filter(|_| parts.iter().all(has_level))
}

/// Before the process ends. The last thing that a stop says is whether it has left its proof.
pub fn flush() {
    if let Some(errors) = QUEUED.get() {
        errors.close_with(b"");
    }
}

/// Says why the process ends.
pub fn last_words(message: &str) {
    match QUEUED.get() {
        Some(errors) => errors.close_with(format!("{message}\n").as_bytes()),
        None => anstream::eprintln!("{message}"),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_filter_that_names_the_audit_log_turns_it_off() {
        let filter = |text| super::filter(text).unwrap().to_string();
        assert_eq!(filter("off"), "weir::audit=info,off");
        assert_eq!(filter("warn,weir::audit=off"), "weir::audit=off,warn");
    }
}
