//! Starts the threads that produce and read, and tells the scheduler what each kind needs.

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

#[derive(Clone, Copy)]
pub enum Kind {
    /// Any wait of its for a processor is counted in the cluster's acknowledgements.
    Sender,
    Tail,
    Replay,
}

pub fn spawn<T: Send + 'static>(
    threads: &mut JoinSet<Result<T>>,
    kind: Kind,
    main: impl FnOnce() -> Result<T> + Send + 'static,
) {
    let name = match kind {
        Kind::Sender => "sender",
        Kind::Tail => "tail",
        Kind::Replay => "replay",
    };
    let (ended, outcome) = oneshot::channel();
    let started = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        if matches!(kind, Kind::Sender) {
            weir_process::ask_for_short_turns();
        }
        let _ = ended.send(main());
    });
    threads.spawn(async move {
        started.with_context(|| format!("starting a {name} thread"))?;
        outcome.await.with_context(|| format!("a {name} thread died"))?
    });
}
