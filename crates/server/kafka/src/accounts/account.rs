//! The side of an account that requests touch.
//!
//! Invariant: counting takes no lock, and threads seldom share a cache line for it.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::atomic::Ordering::{AcqRel, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, RwLock};

use serde::{Deserialize, Serialize};
use weir_catalog::QuotaKind;
use weir_types::UserKey;

use super::Usage;
use super::directory::ANONYMOUS;
use super::quota::{Quota, Quotas};

const STRIPES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    /// `None` if nobody has logged in.
    pub user: Option<String>,
    pub client_id: String,
    /// It has not logged in, on a cluster where others do. Its id may then be any user's name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_anonymous: bool,
}

#[derive(Debug)]
pub struct Account {
    pub name: Name,
    /// Of [`Name::sharer`].
    pub key: UserKey,
    /// The one that its client id names.
    pub zone: Option<Box<str>>,
    /// By direction.
    is_heavy: [AtomicBool; 2],
    /// A bit for each kind that it has.
    quota_kinds: AtomicU8,
    quotas: RwLock<Quotas>,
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

impl Name {
    /// Whom shares go by.
    pub fn sharer(&self) -> Cow<'_, str> {
        match &self.user {
            Some(user) => user.into(),
            None if self.is_anonymous => format!("{ANONYMOUS}/{}", self.client_id).into(),
            None => self.client_id.as_str().into(),
        }
    }
}

impl Account {
    pub(super) fn new(name: Name) -> Self {
        let (is_heavy, quota_kinds, quotas, is_used, stripes) = Default::default();
        let key = UserKey::of(name.sharer().as_bytes());
        let zone = crate::zones::named_in(&name.client_id).map(Box::from);
        Self { name, key, zone, is_heavy, quota_kinds, quotas, is_used, stripes }
    }

    #[inline]
    pub fn is_heavy(&self, direction: Direction) -> bool {
        self.is_heavy[direction as usize].load(Relaxed)
    }

    #[inline]
    pub fn has_quotas(&self) -> bool {
        self.quota_kinds.load(Relaxed) != 0
    }

    #[inline]
    pub(super) fn quota(&self, kind: QuotaKind) -> Option<Arc<Quota>> {
        if self.quota_kinds.load(Relaxed) & (1 << kind as u8) == 0 {
            return None;
        }
        self.quotas.read().expect("nothing panics while it is locked")[kind as usize].clone()
    }

    pub(super) fn set_quotas(&self, quotas: Quotas) {
        let kinds = quotas.iter().zip(0..).map(|(it, bit)| u8::from(it.is_some()) << bit).sum();
        *self.quotas.write().expect("nothing panics while it is locked") = quotas;
        self.quota_kinds.store(kinds, Relaxed);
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
        add(&counts.throttled_responses, more.throttled_responses);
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

    pub(super) fn set_standing(&self, heavy: &HashMap<String, [bool; 2]>) {
        let standing = heavy.get(&*self.name.sharer()).copied().unwrap_or_default();
        self.is_heavy.iter().zip(standing).for_each(|(it, new)| it.store(new, Relaxed));
    }
}
