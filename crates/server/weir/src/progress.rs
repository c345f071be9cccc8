//! Says on standard error how long work is going: a spinner on a terminal, and lines in a log.

use std::time::{Duration, Instant};

use anstream::eprintln;
use indicatif::ProgressBar;

/// Work that ends sooner says nothing.
const FIRST_LINE_AFTER: Duration = Duration::from_secs(2);
const LINE_EVERY: Duration = Duration::from_secs(10);

/// The spinner goes when this is dropped.
pub struct Progress {
    spinner: ProgressBar,
    next_line: Instant,
}

impl Progress {
    pub fn new() -> Self {
        let spinner = ProgressBar::new_spinner();
        spinner.enable_steady_tick(Duration::from_millis(100));
        Self { spinner, next_line: Instant::now() + FIRST_LINE_AFTER }
    }

    /// Call it often, whether or not there is news.
    pub fn say(&mut self, state: String) {
        if self.spinner.is_hidden() && Instant::now() >= self.next_line {
            self.next_line = Instant::now() + LINE_EVERY;
            eprintln!("{state}");
        }
        self.spinner.set_message(state);
    }

    pub fn clear(&self) {
        self.spinner.finish_and_clear();
    }

    /// For work that has nothing to tell but what it is.
    pub async fn during<T>(doing: &str, work: impl Future<Output = T>) -> T {
        let (mut progress, mut work) = (Self::new(), std::pin::pin!(work));
        loop {
            progress.say(doing.into());
            if let Ok(done) = tokio::time::timeout(Duration::from_secs(1), &mut work).await {
                return done;
            }
        }
    }
}
