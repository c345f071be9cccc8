//! Producers that look like Java's idempotent one on the wire, at a fraction of its cost.
//!
//! A `sender` thread runs many producers. Records fall due at random (`arrivals`), whatever the
//! cluster is doing. Each waits in the `stream` from its producer to its partition until the
//! producer's `link` to that partition's leader sends a `request`. A thread's streams lie together
//! in its `routes`. Between passes over them it takes a `nap`.

mod arrivals;
mod link;
mod nap;
mod request;
mod routes;
mod sender;
mod stream;

pub use sender::Sender;

/// Java's `max.in.flight.requests.per.connection`, and how many batches a broker remembers.
const MAX_IN_FLIGHT: usize = 5;
