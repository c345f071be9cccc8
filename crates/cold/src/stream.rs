//! One reader's way through one partition: what comes next, and how far ahead to fetch it.
//!
//! Invariant: the plan is the extents from the stream's offset up to `planned_end`, with none left
//! out, and the claims are on its first ones. So serving from the front never skips (I9).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Notify;
use tokio::time::Instant;
use weir_records::{Offset, batches};
use weir_tier::{Extent, ReadFailure};

use crate::cache::{Cache, Claim};

/// A stream reads ahead by what it takes in this long: several times a slow GET.
const LEAD: Duration = Duration::from_millis(500);
/// Or a reader of tiny extents that fetches rarely would get one a fetch, and never catch up.
const LEAST_WINDOW: u64 = 32 << 10;
const LARGEST_WINDOW: u64 = 64 << 20;
pub(crate) const SHORTEST_PLAN: usize = 4;
/// Far enough that a slow stream knows the extents beside those that its neighbours are fetching.
pub(crate) const USUAL_PLAN: usize = 16;
pub(crate) const LONGEST_PLAN: usize = 256;

pub(crate) struct Stream {
    plan: VecDeque<Extent>,
    claims: VecDeque<Claim>,
    claimed_bytes: u64,
    /// Where in the first extent the next batch is, once that is known.
    position: Option<usize>,
    pub planned_end: Offset,
    pub lookup: LookupState,
    /// Whether a read has asked for the stream's offset and has not had it.
    pub is_awaited: bool,
    pub news: Arc<Notify>,
    pub last_asked: Instant,
    /// Orders the streams that want the same: the lower goes first.
    pub turn: u64,
    pub read_ahead: ReadAhead,
}

/// How the search for the extents after the plan is going.
#[derive(PartialEq, Eq)]
pub(crate) enum LookupState {
    Idle,
    Running,
    Failed(ReadFailure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// A reader is waiting.
    Now,
    Ahead,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ReadAhead {
    /// When and from where it was last served.
    last: Option<(Instant, Offset)>,
    /// The bytes served, each fading over `LEAD`.
    recent: f64,
    window: u64,
}

impl ReadAhead {
    /// The bytes just served count only from the next time on. One fetch shows no pace, and a
    /// reader that comes back after seconds is not worth an extent of memory all that while.
    pub fn note(&mut self, now: Instant, from: Offset, bytes: u64) {
        if let Some((then, _)) = self.last {
            self.recent *= (-(now - then).div_duration_f64(LEAD)).exp();
            self.window = (self.recent as u64).clamp(LEAST_WINDOW, LARGEST_WINDOW);
        }
        self.recent += bytes as f64;
        self.last = Some((now, from));
    }
}

impl Stream {
    pub fn new(offset: Offset, read_ahead: ReadAhead, turn: u64, now: Instant) -> Self {
        Self {
            plan: VecDeque::new(),
            claims: VecDeque::new(),
            claimed_bytes: 0,
            position: None,
            planned_end: offset,
            lookup: LookupState::Idle,
            is_awaited: false,
            news: Arc::default(),
            last_asked: now,
            turn,
            read_ahead,
        }
    }

    /// Takes the batches that have arrived, and moves `offset` past them. There may be none.
    pub fn serve(
        &mut self,
        cache: &mut Cache,
        offset: &mut Offset,
        max_bytes: usize,
    ) -> Result<Vec<Bytes>, ReadFailure> {
        let (mut served, mut room) = (Vec::new(), max_bytes);
        // Only the first extent is ever cut: finding a cut means visiting every batch before it.
        while let Some(&extent) = self.plan.front()
            && (served.is_empty() || extent.bytes <= room as u64)
            && (!self.claims.is_empty() || self.claim_next(cache))
        {
            let bytes = match cache.get(&self.claims[0]) {
                Some(Ok(bytes)) => bytes,
                Some(Err(failure)) if served.is_empty() => return Err(failure.clone()),
                Some(Err(_)) | None => break,
            };
            let start = self.position.unwrap_or_else(|| seek(bytes, *offset));
            let cut = cut(&bytes[start..], extent.end, room);
            let (length, end) = cut.ok_or(ReadFailure::Corrupt(extent.object))?;
            served.push(bytes.slice(start..start + length));
            (*offset, room) = (end, room.saturating_sub(length));
            if start + length < bytes.len() {
                self.position = Some(start + length);
                break;
            }
            self.position = None;
            self.plan.pop_front();
            self.claimed_bytes -= extent.bytes;
            self.claims.pop_front().into_iter().for_each(|claim| cache.release(claim));
        }
        match &self.lookup {
            LookupState::Failed(failure) if served.is_empty() && self.plan.is_empty() => {
                Err(failure.clone())
            }
            _ => Ok(served),
        }
    }

    /// The planned extents that it has not claimed.
    pub fn unclaimed(&self) -> impl Iterator<Item = &Extent> {
        self.plan.range(self.claims.len()..)
    }

    /// False if the cache neither has nor expects it.
    pub fn claim_next(&mut self, cache: &mut Cache) -> bool {
        let Some(next) = self.plan.get(self.claims.len()) else { return false };
        let Some(claim) = cache.claim(next, &self.news) else { return false };
        self.claimed_bytes += next.bytes;
        self.claims.push_back(claim);
        true
    }

    /// How much it wants its first unclaimed extent.
    pub fn need(&self) -> Option<Need> {
        let next = self.unclaimed().next()?;
        if self.is_awaited && self.claims.is_empty() {
            return Some(Need::Now);
        }
        (self.claimed_bytes + next.bytes <= self.read_ahead.window).then_some(Need::Ahead)
    }

    /// Whether, with `more` bytes claimed, it would take an extent that costs no GET of its own.
    /// This reaches further than `need`, or neighbours would rarely be wanted at the same moment.
    pub fn would_join(&self, more: u64) -> bool {
        self.claimed_bytes + more < 2 * self.read_ahead.window
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.claimed_bytes
    }

    /// Whether a read of `offset` is this stream going on, not a seek. A client that has thrown
    /// away some of a response asks for it again.
    pub fn is_near(&self, offset: Offset) -> bool {
        self.read_ahead.last.is_some_and(|(_, from)| (from..=self.planned_end).contains(&offset))
    }

    pub fn has_plan(&self) -> bool {
        !self.plan.is_empty()
    }

    pub fn plan_runs_short(&self, shortest: usize, longest: usize) -> bool {
        self.lookup == LookupState::Idle
            && self.plan.len() < longest / 2
            && (self.plan.len() < shortest / 2 || self.planned_bytes() < 2 * self.read_ahead.window)
    }

    /// `extents` are those from `planned_end` on.
    pub fn extend_plan(&mut self, extents: &[Extent], longest: usize) {
        let mut bytes = self.planned_bytes();
        for extent in extents.iter().take(longest.saturating_sub(self.plan.len())) {
            if self.plan.len() >= USUAL_PLAN && bytes >= 3 * self.read_ahead.window {
                break;
            }
            bytes += extent.bytes;
            self.planned_end = extent.end;
            self.plan.push_back(*extent);
        }
    }

    /// Roughly its own size in memory.
    pub fn weight(&self) -> u64 {
        (512 + self.plan.capacity() * (size_of::<Extent>() + size_of::<Claim>())) as u64
    }

    pub fn close(self, cache: &mut Cache) {
        self.claims.into_iter().for_each(|claim| cache.release(claim));
        self.news.notify_waiters();
    }

    fn planned_bytes(&self) -> u64 {
        self.plan.iter().map(|extent| extent.bytes).sum()
    }
}

/// Where the batch that holds `offset` starts.
fn seek(bytes: &[u8], offset: Offset) -> usize {
    let before = batches(bytes).take_while(|batch| batch.end_offset() <= offset);
    before.map(|batch| batch.bytes().len()).sum()
}

/// The length and end offset of the batches that fit in `room`, or of the first if none does.
fn cut(bytes: &[u8], end: Offset, room: usize) -> Option<(usize, Offset)> {
    if (1..=room).contains(&bytes.len()) {
        return Some((bytes.len(), end));
    }
    let ends = batches(bytes).scan(0, |length, batch| {
        let is_first = *length == 0;
        *length += batch.bytes().len();
        (is_first || *length <= room).then(|| (*length, batch.end_offset()))
    });
    ends.last()
}
