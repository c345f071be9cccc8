//! Makes the reads that the writing thread can do without on another, so that one which hangs stops no write.
//!
//! Invariant: one such thread runs at most.

#![expect(clippy::disallowed_methods, reason = "this is the real disk")]

use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError, channel};
use std::time::{Duration, Instant};

/// Doubles each time that it runs out, so that a disk which is merely slow still gets its work done.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Errands {
    patience: Duration,
    /// Is hung up on when the errand that outlasted the wait ends.
    overdue: Option<Receiver<()>>,
}

impl Default for Errands {
    fn default() -> Self {
        Self { patience: PATIENCE, overdue: None }
    }
}

impl Errands {
    pub fn is_one_overdue(&mut self) -> bool {
        self.overdue.take_if(|it| it.try_recv() == Err(TryRecvError::Disconnected));
        self.overdue.is_some()
    }

    /// Drops the errand if the last is overdue, or no thread is to be had.
    pub fn run(&mut self, errand: impl FnOnce() + Send + 'static) {
        if self.is_one_overdue() {
            return;
        }
        let ((running, ended), began) = (channel(), Instant::now());
        let _ = std::thread::Builder::new().name("log-errand".into()).spawn(move || {
            errand();
            drop(running);
        });
        if ended.recv_timeout(self.patience) == Err(RecvTimeoutError::Timeout) {
            (self.patience, self.overdue) = (2 * self.patience, Some(ended));
        } else if began.elapsed() < PATIENCE {
            self.patience = PATIENCE;
        }
    }
}
