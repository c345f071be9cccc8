//! One consumer's way through one partition: what comes next, and how much of it is claimed.
//!
//! Invariant: the plan is the extents from the cursor's offset up to `planned_end`, with none left
//! out, and the claims are on its first ones. So serving from the front never skips (I9).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;
use weir_index::{Extent, ReadFailure};
use weir_types::{BatchView, ColdRecords, Limit, Offset, PartitionId, Span, batches};

use crate::cache::{Cache, Checked, Claim};
use crate::eviction::Standpoint;
use crate::read_ahead::{ReadAhead, Wait};

/// How many extents a plan holds when memory is short.
pub(crate) const SHORTEST_PLAN: usize = 4;
/// Far enough that a slow cursor knows the extents beside those that its neighbours are fetching.
pub(crate) const USUAL_PLAN: usize = 16;
/// For a fast cursor over small extents.
pub(crate) const LONG_PLAN: usize = 256;
/// For a few of those, over a quiet partition: over a second's worth of GETs.
pub(crate) const LONGEST_PLAN: usize = 8192;
/// The memory that a cursor takes besides its plan.
const CURSOR_OVERHEAD: usize = 512;
/// When memory is short, a consumer that takes longer than this may have to download it again.
const SECONDS_FOR_AN_EXTENT: u64 = 5;
const IN_VAIN_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Cursor {
    /// It moves by whole extents.
    standpoint: Standpoint,
    plan: VecDeque<Extent>,
    claims: VecDeque<Claim>,
    planned_bytes: u64,
    claimed_bytes: u64,
    /// Where in the first extent the next batch is, once that is known.
    position: Option<usize>,
    pub planned_end: Offset,
    /// That of the partition's compacted prefix, in the history by which all of the plan was made.
    pub revision: u64,
    pub lookup: LookupState,
    /// Whether a read has asked for the cursor's offset and has not had it.
    pub is_awaited: bool,
    /// When it first asked, if so.
    pub awaited_since: Instant,
    /// Wakes the reads that wait on this cursor, so that they ask again.
    pub news: Arc<Notify>,
    pub last_asked: Instant,
    /// Orders the cursors that want the same: the lower goes first.
    pub turn: u64,
    pub read_ahead: ReadAhead,
}

/// How the lookup of the extents after the plan is going.
#[derive(PartialEq, Eq)]
pub(crate) enum LookupState {
    Idle,
    Running,
    Failed(ReadFailure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// A consumer is waiting.
    Now,
    /// It has asked, but has had other records or has some coming. It may not be back for seconds.
    Soon,
    Ahead,
}

impl Cursor {
    pub fn new(
        cache: &mut Cache,
        (partition, offset): (PartitionId, Offset),
        revision: u64,
        read_ahead: ReadAhead,
        turn: u64,
        now: Instant,
    ) -> Self {
        let standpoint = Standpoint { partition, offset, cursor: turn };
        cache.idle.cursors.insert(standpoint);
        Self {
            standpoint,
            plan: VecDeque::new(),
            claims: VecDeque::new(),
            planned_bytes: 0,
            claimed_bytes: 0,
            position: None,
            planned_end: offset,
            revision,
            lookup: LookupState::Idle,
            is_awaited: false,
            awaited_since: now,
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
    ) -> Result<ColdRecords, ReadFailure> {
        let (mut served, mut gaps, mut spans) = (Vec::new(), Vec::new(), Vec::new());
        let mut limit = Limit { bytes: max_bytes, at_least_one: true };
        while let Some(&extent) = self.plan.front() {
            // Only the first extent is ever served in part, since that means visiting its batches.
            if !served.is_empty() && extent.bytes > limit.bytes as u64 {
                break;
            }
            if self.claims.is_empty() && !self.claim_next(cache) {
                break;
            }
            let Checked { bytes, span } = match cache.get(&self.claims[0]) {
                Some(Ok(checked)) => checked,
                Some(Err(failure)) if served.is_empty() => return Err(failure.clone()),
                Some(Err(_)) | None => break,
            };
            let start = self.position.unwrap_or_else(|| seek(bytes, *offset));
            let end = start + limit.take(&bytes[start..]);
            if end == start {
                return Err(ReadFailure::Corrupt(extent.object));
            }
            served.push(bytes.slice(start..end));
            let base = BatchView::first_of(&bytes[start..]).expect("it was taken").base_offset();
            let next = BatchView::first_of(&bytes[end..]);
            match *span {
                Some(whole) => {
                    let next = next.map_or(whole.end, BatchView::base_offset);
                    spans.push(Span { base, end: next, bytes: end - start, ..whole });
                }
                None => gaps.push(*offset..base),
            }
            if let Some(next) = next {
                // The consumer asks next for where its last batch ends, though no record may be there.
                let last = extent.is_compacted().then(|| batches(&bytes[start..end]).last());
                *offset = last.flatten().map_or(next.base_offset(), BatchView::end_offset);
                self.position = Some(end);
                break;
            }
            *offset = extent.end;
            self.finish_first_extent(cache);
        }
        match &self.lookup {
            LookupState::Failed(failure) if served.is_empty() && self.plan.is_empty() => {
                Err(failure.clone())
            }
            _ => Ok(ColdRecords { pieces: served, gaps, spans }),
        }
    }

    /// Of a read that is about to be served.
    pub fn wait(&self, now: Instant, cache: &Cache) -> Wait {
        let arrival = self.claims.front().and_then(|claim| cache.arrival_of(claim));
        let until = |time: Instant| time.saturating_duration_since(self.awaited_since);
        Wait { in_all: until(now), for_the_bucket: arrival.map_or(Duration::ZERO, until) }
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
        let is_demanded = self.claimed_bytes < self.read_ahead.demanded;
        (is_demanded || self.claimed_bytes + next.bytes <= self.read_ahead.window())
            .then_some(Need::Ahead)
    }

    /// Whether, with `more` bytes claimed, it would take an extent that costs no GET of its own.
    /// This reaches further than `need`, or neighbours would rarely be wanted at the same moment.
    pub fn would_join(&self, more: u64) -> bool {
        self.claimed_bytes + more < 2 * self.read_ahead.window()
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.claimed_bytes
    }

    /// Whether a read of `offset` is this cursor going on, not a seek. A client that has thrown
    /// away some of a response asks for it again.
    pub fn is_near(&self, offset: Offset) -> bool {
        self.read_ahead
            .last_offset()
            .is_some_and(|last| (last..=self.planned_end).contains(&offset))
    }

    /// Whether what it was asked for is on its way, or has arrived since.
    pub fn has_answer_coming(&self) -> bool {
        self.is_awaited && !self.claims.is_empty()
    }

    /// It has served a part of an extent that has been here for long. That goes by the extent, since
    /// a client can have new cursors and connections for nothing.
    pub fn lingers(&self, cache: &Cache) -> bool {
        self.position.is_some()
            && self.claims.front().is_some_and(|it| cache.seconds_here(it) > SECONDS_FOR_AN_EXTENT)
    }

    /// It was asked for the same again, a while after the first time.
    pub fn is_asked_in_vain(&self) -> bool {
        self.is_awaited && self.last_asked - self.awaited_since >= IN_VAIN_AFTER
    }

    /// Closing it would waste no download.
    pub fn holds_nothing(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn has_plan(&self) -> bool {
        !self.plan.is_empty()
    }

    /// Whether to look up more extents: the plan holds under half of `shortest`, or covers less
    /// than two windows. Never while it holds half of `longest`.
    pub fn plan_runs_short(&self, shortest: usize, longest: usize) -> bool {
        if self.lookup != LookupState::Idle || self.plan.len() >= longest / 2 {
            return false;
        }
        self.plan.len() < shortest / 2 || self.planned_bytes < 2 * self.read_ahead.window()
    }

    pub fn bytes_to_plan(&self) -> u64 {
        3 * self.read_ahead.window()
    }

    /// `extents` are those from `planned_end` on.
    pub fn extend_plan(&mut self, extents: &[Extent], longest: usize) {
        for extent in extents.iter().take(longest.saturating_sub(self.plan.len())) {
            if self.plan.len() >= USUAL_PLAN && self.planned_bytes >= self.bytes_to_plan() {
                break;
            }
            self.planned_bytes += extent.bytes;
            self.planned_end = extent.end;
            self.plan.push_back(*extent);
        }
        self.plan.shrink_to(longest);
    }

    /// Roughly its own size in memory.
    pub fn weight(&self) -> u64 {
        Self::weight_with(self.plan.capacity())
    }

    pub fn weight_with(planned: usize) -> u64 {
        (CURSOR_OVERHEAD + planned * (size_of::<Extent>() + size_of::<Claim>())) as u64
    }

    pub fn close(self, cache: &mut Cache) {
        cache.idle.cursors.remove(&self.standpoint);
        for claim in self.claims {
            cache.unclaim(claim);
        }
        self.news.notify_waiters();
    }

    fn finish_first_extent(&mut self, cache: &mut Cache) {
        self.position = None;
        if let Some(extent) = self.plan.pop_front()
            && let Some(claim) = self.claims.pop_front()
        {
            self.planned_bytes -= extent.bytes;
            self.claimed_bytes -= extent.bytes;
            cache.idle.cursors.remove(&self.standpoint);
            self.standpoint.offset = extent.end;
            cache.idle.cursors.insert(self.standpoint);
            cache.unclaim(claim);
        }
    }
}

/// Where the batch that holds `offset` starts.
fn seek(bytes: &[u8], offset: Offset) -> usize {
    let before = batches(bytes).take_while(|batch| batch.end_offset() <= offset);
    before.map(|batch| batch.bytes().len()).sum()
}
