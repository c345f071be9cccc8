//! One shard's part of a client's request to read.

use weir_types::PartitionId;

use crate::{Fetch, Found, Lookup, Refusal};

/// One shard's part of a client's request.
pub enum Query {
    Fetch(Fetch, FetchTick),
    Lookup(Vec<Search>),
}

/// Searches may need different ranges in turn, so each keeps its answer once it has one.
pub struct Search {
    pub(crate) partition: PartitionId,
    pub(crate) lookup: Lookup,
    pub(crate) found: Option<Result<Found, Refusal>>,
}

/// Which tick of each pace is a fetch's own.
#[derive(Clone, Copy, Default)]
pub struct FetchTick(pub(crate) u32);
