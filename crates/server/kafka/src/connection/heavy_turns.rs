//! Keeps a thread's heavy connections, however many, to one turn between two looks at its sockets.
//!
//! So a light connection waits for one turn, and not for one of each. The heavy go in the order in which
//! they asked, and get all the time that the light leave.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct HeavyTurns {
    /// Since the thread was last made to look at its sockets.
    spent: Cell<Duration>,
    line: Mutex<()>,
}

impl HeavyTurns {
    pub fn must_wait(&self, turn: Duration) -> bool {
        self.spent.get() >= turn || self.line.try_lock().is_err()
    }

    /// The next in line waits until the result is dropped.
    pub async fn wait(&self, turn: Duration) -> MutexGuard<'_, ()> {
        let first = self.line.lock().await;
        if self.spent.get() >= turn {
            tokio::task::yield_now().await;
            self.spent.take();
        }
        first
    }

    pub fn spend(&self, time: Duration) {
        self.spent.set(self.spent.get() + time);
    }
}
