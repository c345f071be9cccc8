//! How many Kafka connections this broker has had, and why they ended.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use weir_kafka::Closed;

/// Counted as connections come and go, and never for a request.
#[derive(Clone, Default)]
pub(crate) struct ConnectionCounts(Arc<Mutex<ConnectionTotals>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ConnectionTotals {
    pub accepted: u64,
    pub logging_in: u64,
    pub serving: u64,
    /// The most that may be served at once.
    pub limit: u64,
    /// By [`Closed::reason`]. A client that hangs up between requests is in neither.
    pub failed_logins: BTreeMap<Cow<'static, str>, u64>,
    pub cut_off: BTreeMap<Cow<'static, str>, u64>,
}

/// A connection, which counts as open until this is dropped.
pub(crate) struct Counted {
    counts: ConnectionCounts,
    is_serving: bool,
}

impl ConnectionCounts {
    pub fn totals(&self) -> ConnectionTotals {
        self.lock().clone()
    }

    pub fn set_limit(&self, limit: usize) {
        self.lock().limit = limit as u64;
    }

    pub fn accepted(&self) -> Counted {
        let mut totals = self.lock();
        totals.accepted += 1;
        totals.logging_in += 1;
        Counted { counts: self.clone(), is_serving: false }
    }

    /// At the admin port, which takes the same passwords.
    pub fn wrong_password(&self) {
        let reason = Closed::WrongPassword { user: None }.reason();
        *self.lock().failed_logins.entry(reason.into()).or_default() += 1;
    }

    fn lock(&self) -> MutexGuard<'_, ConnectionTotals> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Counted {
    pub fn logged_in(mut self) -> Self {
        let mut totals = self.counts.lock();
        totals.logging_in -= 1;
        totals.serving += 1;
        drop(totals);
        self.is_serving = true;
        self
    }

    pub fn closed(self, why: &Closed) {
        let mut totals = self.counts.lock();
        let by_reason =
            if self.is_serving { &mut totals.cut_off } else { &mut totals.failed_logins };
        *by_reason.entry(why.reason().into()).or_default() += 1;
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut totals = self.counts.lock();
        *if self.is_serving { &mut totals.serving } else { &mut totals.logging_in } -= 1;
    }
}
