//! The memory of blocks, counted from before their GET until their last byte is dropped.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use tokio::sync::Notify;

pub(crate) struct Budget {
    limit: u64,
    used: AtomicU64,
    /// Wakes the driver, which may be waiting for room.
    freed: Arc<Notify>,
}

/// Gives its bytes back when dropped.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    bytes: u64,
}

impl Budget {
    pub fn new(limit: u64, freed: Arc<Notify>) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicU64::new(0), freed })
    }

    pub fn reserve(self: &Arc<Self>, bytes: u64) -> Option<Reservation> {
        let take = |used| self.fits(used, bytes).then_some(used + bytes);
        self.used.fetch_update(Relaxed, Relaxed, take).ok()?;
        Some(Reservation { budget: self.clone(), bytes })
    }

    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    pub fn has_room(&self, bytes: u64) -> bool {
        self.fits(self.used(), bytes)
    }

    /// Something larger than the whole budget goes alone, or it would never go.
    fn fits(&self, used: u64, bytes: u64) -> bool {
        used == 0 || used + bytes <= self.limit
    }
}

impl Reservation {
    /// Some of its bytes, to be given back apart from the rest.
    pub fn split_off(&mut self, bytes: u64) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("they were reserved");
        Self { budget: self.budget.clone(), bytes }
    }

    /// The same bytes, not copied. The reservation now lasts as long as any slice of them does.
    pub fn cover(self, bytes: Bytes) -> Bytes {
        struct Covered(Bytes, #[expect(dead_code, reason = "only dropped")] Reservation);
        impl AsRef<[u8]> for Covered {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Covered(bytes, self))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, Relaxed);
        self.budget.freed.notify_one();
    }
}
