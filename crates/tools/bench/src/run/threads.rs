//! Starts the threads that produce and read, and tells the scheduler what each kind needs.

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

#[derive(Clone, Copy)]
pub enum Kind {
    /// Any wait of its for a processor is counted in the cluster's acknowledgements.
    Sender,
    Tail,
    /// It is busy for milliseconds on end, and should not make a broker on the same machine wait so long.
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
        match kind {
            Kind::Sender => weir_process::ask_for_short_turns(),
            Kind::Tail => {}
            Kind::Replay => weir_process::ask_for_long_turns(),
        }
        let _ = ended.send(main());
    });
    threads.spawn(async move {
        started.with_context(|| format!("starting a {name} thread"))?;
        outcome.await.with_context(|| format!("a {name} thread died"))?
    });
}
