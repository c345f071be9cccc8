//! When a connection last heard from its client. Its socket notes that, and other threads read it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tokio::time::Instant;

/// In microseconds of [`uptime`].
#[derive(Clone, Default)]
pub(crate) struct LastHeard(Arc<AtomicU64>);

impl LastHeard {
    pub fn is_now(&self) {
        self.0.store(uptime().as_micros() as u64, Relaxed);
    }

    pub fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

pub(crate) fn uptime() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}
