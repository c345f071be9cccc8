//! Adds records from the bucket to a fetch that the node could not fully serve.

use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use tokio::time::sleep_until;
use weir_types::{Limit, PartitionId};

use super::{Limits, Part, Served, racks, record_bytes, take_warm, warm};
use crate::Backend;
use crate::budget::Account;
use crate::call::Call;
use crate::codes::Code;

/// A failure has a code if the client is to hear of it.
type ColdRead = Result<Vec<Bytes>, Option<Code>>;

/// Takes the cold reads that are ready. If that leaves the client with nothing, waits for
/// whichever comes first: one of them, news of a warm partition, or the deadline.
pub(super) async fn fill<B: Backend>(call: &Call<'_, B>, parts: &mut [Part], limits: Limits) {
    let mut portions = Portions::of(call, parts, limits);
    let (user, connection) = (call.client.user(), call.client.connection);
    let mut reads = Vec::new();
    for (place, part) in parts.iter_mut().enumerate().filter(|(_, part)| part.is_cold()) {
        let Ok(Served { asked, .. }) = part.outcome else { continue };
        if portions.left() == 0 && !portions.is_first_in_line(place) {
            break;
        }
        let backend = &call.wire.backend;
        let max_bytes = asked.max_bytes.min(portions.left());
        let read = backend.read_cold(&user, connection, asked.partition, asked.offset, max_bytes);
        let read =
            async move { read.await.ok_or_else(|| code_for_a_failure(call, asked.partition)) };
        // Even if we do not wait for it, this poll starts the download for the client's next fetch.
        let mut read = Box::pin(read);
        match read.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(records) => portions.give(place, part, records),
            Poll::Pending => reads.push((place, read)),
        }
    }
    portions.take_back_the_excess(parts);
    if portions.taken > 0 || parts.iter().any(Part::needs_action) {
        return;
    }

    let partitions = warm(parts);
    let warm_news = async {
        if partitions.is_empty() {
            pending::<()>().await;
        }
        call.ask_fetch(limits.fetch(partitions)).await
    };
    let answers = tokio::select! {
        biased;
        () = poll_fn(|cx| poll_reads(cx, &mut reads, parts, &mut portions)) => return,
        () = sleep_until(limits.deadline) => return,
        () = call.client.awaited_coordinators.until_any() => return,
        answers = warm_news => answers,
    };
    take_warm(call, parts, answers);
}

/// A failure may be this broker's alone, so a follower lets the leader try. A leader has no news.
fn code_for_a_failure<B: Backend>(call: &Call<B>, partition: PartitionId) -> Option<Code> {
    racks::leader_elsewhere(call, partition).map(|_| Code::NotLeaderOrFollower)
}

/// Ready once any read has brought records or a refusal. One that merely fails is forgotten.
fn poll_reads(
    cx: &mut Context,
    reads: &mut Vec<(usize, Pin<Box<impl Future<Output = ColdRead>>>)>,
    parts: &mut [Part],
    portions: &mut Portions,
) -> Poll<()> {
    reads.retain_mut(|(place, read)| match read.as_mut().poll(cx) {
        Poll::Ready(records) => {
            portions.give(*place, &mut parts[*place], records);
            false
        }
        Poll::Pending => true,
    });
    let has_news = portions.taken > 0 || parts.iter().any(Part::needs_action);
    if has_news { Poll::Ready(()) } else { Poll::Pending }
}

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

    fn left(&self) -> usize {
        self.max_bytes.min(self.room.for_response()).saturating_sub(self.taken)
    }

    /// It goes by the order of the request, although warm parts are served first. Otherwise a busy
    /// one would have the first batch of every response, wherever the client put it.
    fn is_first_in_line(&self, place: usize) -> bool {
        self.first_served.is_none_or(|first| place < first)
    }

    /// A cold batch that was first in line may have needed room that later, warm parts had taken.
    pub fn take_back_the_excess(&mut self, parts: &mut [Part]) {
        let Some(first) = self.first_served else { return };
        for part in parts[first + 1..].iter_mut().rev() {
            if self.taken <= self.max_bytes {
                break;
            }
            self.taken -= part.record_bytes();
            part.outcome.iter_mut().for_each(|served| served.records.clear());
        }
    }

    /// Gives the part the whole batches that fit. The first of a response always does, or a
    /// consumer whose limit is smaller than a batch would never get past it.
    pub fn give(&mut self, place: usize, part: &mut Part, records: ColdRead) {
        if let Err(Some(code)) = records {
            part.outcome = Err(code);
        }
        let Ok(served) = &mut part.outcome else { return };
        let mut left = served.asked.max_bytes.min(self.left());
        for mut piece in records.into_iter().flatten() {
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
            if size < whole {
                return;
            }
        }
    }
}
