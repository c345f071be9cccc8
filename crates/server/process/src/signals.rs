//! Being told to stop, by SIGTERM or Ctrl-C.
//!
//! Invariant: neither signal is ever dropped. It ends the process at once, until something awaits it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_shutdown;
use tokio::signal::unix::{SignalKind, signal};

static ENDS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// A container's first process gets only the signals that it has a handler for. Any other process
/// is ended by them already.
pub fn end_when_told() -> io::Result<()> {
    if std::process::id() == 1 {
        for signal in [SIGTERM, SIGINT] {
            register_conditional_shutdown(signal, 128 + signal, ENDS_AT_ONCE.clone())?;
        }
    }
    Ok(())
}

/// From this call on, the caller ends the process: the signals only complete the future.
pub fn told_to_stop() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    ENDS_AT_ONCE.store(false, Ordering::SeqCst);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
