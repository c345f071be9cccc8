//! What the local bucket holds, and what it has done since it started.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

/// The answer to `GET /_weir/stats`. Work counts when it is done, even if its reply is then lost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Objects on disk now, in all buckets.
    pub objects: u64,
    /// Their size.
    pub bytes: u64,
    /// PUTs that stored an object.
    pub puts: u64,
    pub put_bytes: u64,
    /// PUTs that replaced an object.
    pub overwrites: u64,
    /// GETs that found their object. HEADs are not counted.
    pub gets: u64,
    /// The bytes that those asked for.
    pub get_bytes: u64,
    /// Objects removed, singly or in a batch.
    pub deletes: u64,
    /// Pages listed.
    pub lists: u64,
    /// Requests that `odd_answer_rate` has struck.
    pub odd_answers: u64,
    /// Answers with a 5xx status, injected or not.
    pub errors: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Counter {
    Puts,
    PutBytes,
    Overwrites,
    Gets,
    GetBytes,
    Deletes,
    Lists,
    OddAnswers,
    Errors,
}

#[derive(Default)]
pub(crate) struct Counters([AtomicU64; Counter::Errors as usize + 1]);

impl Counters {
    pub fn add(&self, counter: Counter, amount: u64) {
        self.0[counter as usize].fetch_add(amount, Relaxed);
    }

    pub fn stats(&self, objects: u64, bytes: u64) -> Stats {
        let read = |counter: Counter| self.0[counter as usize].load(Relaxed);
        Stats {
            objects,
            bytes,
            puts: read(Counter::Puts),
            put_bytes: read(Counter::PutBytes),
            overwrites: read(Counter::Overwrites),
            gets: read(Counter::Gets),
            get_bytes: read(Counter::GetBytes),
            deletes: read(Counter::Deletes),
            lists: read(Counter::Lists),
            odd_answers: read(Counter::OddAnswers),
            errors: read(Counter::Errors),
        }
    }
}
