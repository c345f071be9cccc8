//! Shares the bytes that one response may have among its partitions.

use bytes::Bytes;
use weir_types::Limit;

use super::{Limits, Part, Served, record_bytes};
use crate::budget::Account;
use crate::call::Call;

/// The bytes of records that one response may still take.
pub(super) struct Portions<'a> {
    max_bytes: usize,
    taken: usize,
    /// The place of the first part that has records.
    first_served: Option<usize>,
    /// Asked again each time: hundreds of readers may have begun to wait while it was still empty.
    room: &'a Account,
}

impl<'a> Portions<'a> {
    pub fn of<B>(call: &'a Call<B>, parts: &[Part], limits: Limits) -> Self {
        let first_served = parts.iter().position(|part| !part.records().is_empty());
        let (max_bytes, room) = (limits.max_bytes, &call.account);
        Self { max_bytes, taken: record_bytes(parts), first_served, room }
    }

    pub fn left(&self) -> usize {
        self.max_bytes.min(self.room.for_response()).saturating_sub(self.taken)
    }

    /// It goes by the order of the request, although warm parts are served first. Otherwise a busy
    /// one would have the first batch of every response, wherever the client put it.
    pub fn is_first_in_line(&self, place: usize) -> bool {
        self.first_served.is_none_or(|first| place < first)
    }

    /// A cold batch that was first in line may have needed room that later, warm parts had taken.
    ///
    /// A part that loses its records loses its read among `reads` too, since that continues them.
    pub fn take_back_the_excess<R>(&mut self, parts: &mut [Part], reads: &mut Vec<(usize, R)>) {
        let Some(first) = self.first_served else { return };
        for (place, part) in parts.iter_mut().enumerate().skip(first + 1).rev() {
            if self.taken <= self.max_bytes {
                break;
            }
            if !part.records().is_empty() {
                reads.retain(|(of, _)| *of != place);
            }
            self.taken -= part.record_bytes();
            part.outcome.iter_mut().for_each(|served| served.records.clear());
        }
    }

    /// Gives the part the whole batches that fit, and says whether all did. The first of a response
    /// always fits, or a consumer whose limit is smaller than a batch would never get past it.
    pub fn give(
        &mut self,
        place: usize,
        served: &mut Served,
        records: impl IntoIterator<Item = Bytes>,
    ) -> bool {
        let mut left = served.room().min(self.left());
        records.into_iter().all(|mut piece| {
            let whole = piece.len();
            let at_least_one = self.is_first_in_line(place);
            let size = Limit { bytes: left, at_least_one }.take(&piece);
            piece.truncate(size);
            left = left.saturating_sub(size);
            self.taken += size;
            if size > 0 {
                served.records.push(piece);
                self.first_served = Some(self.first_served.map_or(place, |first| first.min(place)));
            }
            size == whole
        })
    }
}
