//! Checkpoints that hold only the rows which have changed since the one before.
//!
//! The producers' table can be larger than a range's records, and most of its rows are only waiting for
//! their window to end. So the bucket is sent a *delta*: the whole ledger, but for those rows.
//!
//! Invariant (I1): appended to its base, a delta reads back as the whole checkpoint does.

use bytes::Bytes;
use weir_proto::shard as proto;
use weir_types::format::{Decoded, Format, decode, encode};

use crate::Uptime;
use crate::producers::format::{RowWriter, read_rows};

/// A delta is given up if nearly all has changed in so small a part of the checkpoint.
const SAMPLED: usize = 8;

/// A checkpoint whose rows are still packed.
pub(crate) struct Layer(pub proto::Ledger);

/// `since` is the uptime in the base. `None` unless the delta is less than half of the whole.
pub fn delta_of(whole: &[u8], since: Uptime) -> Option<Bytes> {
    let Layer(mut ledger) = decode(whole).ok()?;
    let tables = ledger.partitions.iter_mut().flat_map(|it| &mut it.producer_table);
    let (mut read, mut kept) = (0, 0);
    for table in tables.filter(|it| it.rewritten_seconds < since.0) {
        // Keyed producers change every row of every partition between two cuts.
        if read > whole.len() / SAMPLED && kept > read / 8 * 7 {
            return None;
        }
        let mut changed = RowWriter::default();
        read_rows(&table.rows, |id, row| {
            if row.changed >= since {
                changed.put(id, &row);
            }
        })
        .ok()?;
        read += table.rows.len();
        (table.rows, table.is_partial) = (changed.finish(), true);
        kept += table.rows.len();
    }
    let deltas = vec![Some(encode(&Layer(ledger))).filter(|it| it.len() < whole.len() / 2)?];
    Some(encode(&Layer(proto::Ledger { deltas, ..proto::Ledger::default() })))
}

impl Format for Layer {
    type Proto = proto::Ledger;

    fn to_proto(&self) -> Self::Proto {
        self.0.clone()
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self(proto))
    }
}
