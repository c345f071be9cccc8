//! The side of an account that requests touch.
//!
//! Invariant: counting takes no lock, and threads seldom share a cache line for it.

use std::sync::atomic::Ordering::{AcqRel, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use serde::{Deserialize, Serialize};
use weir_types::UserKey;

use super::Usage;

const STRIPES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    /// `None` if nobody has logged in.
    pub user: Option<String>,
    pub client_id: String,
}

#[derive(Debug)]
pub struct Account {
    pub name: Name,
    /// Of [`Name::sharer`].
    pub key: UserKey,
    standing: [AtomicU8; 2],
    /// Since the counts were last taken.
    is_used: AtomicBool,
    stripes: [Stripe; STRIPES],
}

#[derive(Debug, Default)]
#[repr(align(64))]
struct Stripe(Usage<AtomicU64>);

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Writing,
    Reading,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    #[default]
    Light,
    /// With no light user to give way to.
    Heavy,
    HeavyBesideLight,
}

impl Name {
    /// Whom shares go by.
    pub fn sharer(&self) -> &str {
        self.user.as_ref().unwrap_or(&self.client_id)
    }
}

impl Account {
    pub(super) fn new(name: Name) -> Self {
        let (standing, is_used, stripes) = Default::default();
        Self { key: UserKey::of(name.sharer().as_bytes()), name, standing, is_used, stripes }
    }

    #[inline]
    pub fn standing(&self, direction: Direction) -> Standing {
        [Standing::Light, Standing::Heavy, Standing::HeavyBesideLight]
            [usize::from(self.standing[direction as usize].load(Relaxed))]
    }

    /// `thread` is from [`Accounts::next_thread`](super::Accounts::next_thread).
    #[inline]
    pub fn count(&self, thread: usize, more: Usage<u64>) {
        let Stripe(counts) = &self.stripes[thread % STRIPES];
        let add = |count: &AtomicU64, more| {
            if more > 0 {
                count.fetch_add(more, SeqCst);
            }
        };
        add(&counts.bytes_in, more.bytes_in);
        add(&counts.bytes_out, more.bytes_out);
        add(&counts.bytes_from_bucket, more.bytes_from_bucket);
        add(&counts.requests, more.requests);
        add(&counts.batches, more.batches);
        add(&counts.fetches, more.fetches);
        add(&counts.throttled_micros, more.throttled_micros);
        // A store each time would pull its cache line from thread to thread.
        if !self.is_used.load(SeqCst) {
            self.is_used.store(true, SeqCst);
        }
    }

    pub(super) fn take_counts(&self) -> Usage<u64> {
        if !self.is_used.swap(false, SeqCst) {
            return Usage::default();
        }
        let taken = self.stripes.iter().map(|it| it.0.map(|count| count.swap(0, AcqRel)));
        taken.fold(Usage::default(), |sum, more| sum.zip(more, |a, b| a + b))
    }

    pub(super) fn set_standing(&self, standing: [Standing; 2]) {
        self.standing.iter().zip(standing).for_each(|(it, new)| it.store(new as u8, Relaxed));
    }
}
