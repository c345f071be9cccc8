//! What an account is charged for.

use serde::{Deserialize, Serialize};

use super::Direction;

/// A request, or a batch of a produce, takes the broker as long as so many bytes of records do.
const REQUEST_WEIGHT: f64 = 400.0;

/// Counts, or rates. Bytes are those of whole batches, as clients send and receive them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage<T: Default> {
    pub bytes_in: T,
    pub bytes_out: T,
    /// Of `bytes_out`.
    pub bytes_from_bucket: T,
    pub requests: T,
    pub batches: T,
    pub fetches: T,
    /// For which a quota held its requests here.
    pub throttled_micros: T,
    /// They told it to wait. A client that does so is seldom held.
    pub throttled_responses: T,
}

impl<T: Default> Usage<T> {
    pub fn zip<U: Default, V: Default>(
        self,
        other: Usage<U>,
        mut both: impl FnMut(T, U) -> V,
    ) -> Usage<V> {
        Usage {
            bytes_in: both(self.bytes_in, other.bytes_in),
            bytes_out: both(self.bytes_out, other.bytes_out),
            bytes_from_bucket: both(self.bytes_from_bucket, other.bytes_from_bucket),
            requests: both(self.requests, other.requests),
            batches: both(self.batches, other.batches),
            fetches: both(self.fetches, other.fetches),
            throttled_micros: both(self.throttled_micros, other.throttled_micros),
            throttled_responses: both(self.throttled_responses, other.throttled_responses),
        }
    }

    pub(super) fn map<U: Default>(&self, each: impl Fn(&T) -> U) -> Usage<U> {
        Usage {
            bytes_in: each(&self.bytes_in),
            bytes_out: each(&self.bytes_out),
            bytes_from_bucket: each(&self.bytes_from_bucket),
            requests: each(&self.requests),
            batches: each(&self.batches),
            fetches: each(&self.fetches),
            throttled_micros: each(&self.throttled_micros),
            throttled_responses: each(&self.throttled_responses),
        }
    }
}

impl Usage<f64> {
    /// Orders users by how busy they keep a broker.
    pub fn whole_weight(&self) -> f64 {
        self.bytes_in + self.bytes_out + (self.batches + self.requests) * REQUEST_WEIGHT
    }

    pub(super) fn weight(&self, direction: Direction) -> f64 {
        match direction {
            Direction::Writing => self.bytes_in + self.batches * REQUEST_WEIGHT,
            Direction::Reading => self.bytes_out + self.fetches * REQUEST_WEIGHT,
        }
    }
}
