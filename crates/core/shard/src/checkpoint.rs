//! A shard's ledger as it was at a cut, on its way to becoming that cut's checkpoint.
//!
//! A ledger that knows half a million producers takes tens of milliseconds to encode, and all the
//! replicas of a shard reach a cut together. So a cut only copies the ledger, which shares its
//! tables of producers. A job encodes and frees the copy, and the bytes come back as an event.
//!
//! Invariant: the shard itself never encodes. An upload, a read-back or a truncation that needs a
//! checkpoint waits for that event.

use bytes::Bytes;
use weir_types::format;

use crate::ledger::Ledger;

pub struct LedgerCopy(pub(crate) Box<Ledger>);

impl LedgerCopy {
    /// Whether what a checkpoint leaves out is just what a restart would work out again (I1). It visits every row.
    pub fn is_as_after_a_restart(&self) -> bool {
        let (own, read) = (&*self.0, format::decode::<Ledger>(&format::encode(&*self.0)));
        let mut rows = own.partitions.values().flat_map(|it| it.producers.table.rows());
        rows.all(|row| row.has_its_oldest_time())
            && read.is_ok_and(|read| {
                read.arriving == own.arriving && format::encode(&read) == format::encode(own)
            })
    }

    pub fn encode(self) -> Bytes {
        format::encode(&*self.0)
    }
}
