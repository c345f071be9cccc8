//! Serves what has arrived, and decides what is fetched next and for whom. No I/O.
//!
//! Invariants:
//! - The first in line is never passed over for want of memory, so a large extent cannot starve.
//! - Memory comes back without anyone needing more of it: a claim ends when its bytes are served,
//!   or when its reader has been away for too long. So there is no deadlock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::futures::OwnedNotified;
use tokio::time::Instant;
use weir_records::{Offset, PartitionId};
use weir_tier::{Extent, History, ReadFailure};

use crate::budget::Reservation;
use crate::cache::{BlockId, Cache, weight};
use crate::haul::{Haul, HaulLimits};
use crate::pages::CachedOnly;
use crate::read_ahead::ReadAhead;
use crate::share::{Cursor, Rank, Share};
use crate::stream::{LONGEST_PLAN, LookupState, Need, SHORTEST_PLAN, Stream, USUAL_PLAN};
use crate::{ColdConfig, ColdError, ReaderId};

/// A stream that nobody has asked for in this long is closed, and its claims with it.
const ABANDONED: Duration = Duration::from_secs(10);

pub(crate) struct Schedule {
    config: ColdConfig,
    pub cache: Cache,
    shares: BTreeMap<ReaderId, Share>,
    /// The readers that want a GET, in the order in which they will get one.
    line: BTreeSet<(Rank, ReaderId)>,
    /// Counts up, so that a stream that has had its turn goes behind all others.
    turns: u64,
    /// The weight of all streams.
    weight: u64,
    /// For the driver to run. They count toward `weight`, since they can outlive their streams.
    lookups: VecDeque<Lookup>,
}

pub(crate) struct Read {
    pub history: Arc<History>,
    pub reader: ReaderId,
    pub partition: PartitionId,
    pub offset: Offset,
    pub max_bytes: usize,
}

pub(crate) enum Served {
    Now(Vec<Bytes>),
    /// Ask again after this.
    After(OwnedNotified),
}

/// The finding of a stream's next extents, when that takes pages from the bucket.
pub(crate) struct Lookup {
    pub history: Arc<History>,
    pub reader: ReaderId,
    pub partition: PartitionId,
    pub from: Offset,
}

/// A GET that may start now.
pub(crate) struct Grant {
    pub block: BlockId,
    pub extents: Vec<Extent>,
    pub reservation: Reservation,
}

impl Schedule {
    pub fn new(config: ColdConfig, cache: Cache) -> Self {
        Self {
            config,
            cache,
            shares: BTreeMap::new(),
            line: BTreeSet::new(),
            turns: 0,
            weight: 0,
            lookups: VecDeque::new(),
        }
    }

    /// Serves what has arrived from `read.offset` on, or says when to ask again.
    pub fn read(
        &mut self,
        now: Instant,
        read: &Read,
        pages: &CachedOnly,
    ) -> Result<Served, ColdError> {
        self.with_share(read.reader, |this, share| {
            let mut stream = match share.take((read.partition, read.offset)) {
                Some(stream) => stream,
                None => this.open(now, read, share)?,
            };
            stream.last_asked = now;
            let mut offset = read.offset;
            let served = this.serve(now, read, &mut stream, &mut offset, pages);
            // One that has read all that is sealed is kept only for its window, if there is room.
            let is_in_the_way =
                || this.is_half_full() && offset >= read.history.sealed_end(read.partition);
            match served {
                Ok(Served::Now(_)) if is_in_the_way() => stream.close(&mut this.cache),
                Ok(_) => share.put((read.partition, offset), stream, &mut this.cache),
                Err(_) => stream.close(&mut this.cache),
            }
            served
        })
    }

    pub fn finish_lookup(&mut self, lookup: &Lookup, found: Result<Vec<Extent>, ReadFailure>) {
        let asked = |stream: &Stream| {
            stream.lookup == LookupState::Running && stream.planned_end == lookup.from
        };
        self.with_share(lookup.reader, |this, share| {
            let Some(cursor) = share.find(lookup.partition, asked) else { return };
            let Some(mut stream) = share.take(cursor) else { return };
            stream.lookup = match found {
                Ok(extents) => {
                    stream.extend_plan(&extents, this.longest_plan());
                    LookupState::Idle
                }
                Err(failure) => LookupState::Failed(failure),
            };
            stream.news.notify_waiters();
            share.put(cursor, stream, &mut this.cache);
        });
    }

    /// The next GET, unless there is none to make or no memory for it.
    pub fn grant(&mut self, may_read_ahead: bool) -> Option<Grant> {
        loop {
            let &(Rank { need, .. }, reader) = self.line.first()?;
            let share = &self.shares[&reader];
            let (cursor, extent) = share.first_in_line()?;
            let ahead_room = self.config.ahead_bytes().saturating_sub(self.cache.pinned());
            if need == Need::Ahead && (!may_read_ahead || weight(&[extent]) > ahead_room) {
                return None;
            }
            if self.cache.has(&extent) {
                self.claim_for(reader, &[cursor]);
                continue;
            }
            let limits = HaulLimits { any: self.config.joined_bytes(), reading_ahead: ahead_room };
            let haul = Haul::around(share, cursor, extent, &self.cache, limits);
            let reservation = self.cache.reserve(weight(&haul.extents))?;
            let block = self.cache.expect(haul.extents.clone());
            self.claim_for(reader, &haul.claimants);
            return Some(Grant { block, extents: haul.extents, reservation });
        }
    }

    /// Closes the streams whose readers have gone. Returns how many are left.
    pub fn close_abandoned(&mut self, now: Instant) -> usize {
        let (mut abandoned, mut left) = (Vec::new(), 0);
        for (&reader, share) in &self.shares {
            for (&cursor, stream) in share.streams() {
                let away = now - stream.last_asked;
                if away >= ABANDONED {
                    abandoned.push((reader, cursor));
                    continue;
                }
                left += 1;
                if away >= ABANDONED / 2 {
                    // A read that is still waiting now asks again, and so keeps its place in line.
                    stream.news.notify_waiters();
                }
            }
        }
        for (reader, cursor) in abandoned {
            self.with_share(reader, |this, share| share.close(cursor, &mut this.cache));
        }
        left
    }

    pub fn next_lookup(&mut self) -> Option<Lookup> {
        self.lookups.pop_front()
    }

    /// Roughly the memory of everything but the blocks.
    pub fn weight(&self) -> u64 {
        self.weight + (self.lookups.len() * size_of::<Lookup>()) as u64
    }

    /// The new stream replaces one of the partition that nobody waits on: its reader has moved.
    fn open(&mut self, now: Instant, read: &Read, share: &mut Share) -> Result<Stream, ColdError> {
        let mut read_ahead = ReadAhead::default();
        let left_behind = share.find(read.partition, |stream| !stream.is_awaited);
        if let Some(old) = left_behind.and_then(|cursor| share.take(cursor)) {
            if old.is_near(read.offset) {
                read_ahead = old.read_ahead;
            }
            old.close(&mut self.cache);
        } else if self.weight() >= self.config.stream_bytes() {
            return Err(ColdError::Crowded);
        }
        Ok(Stream::new(read.offset, read_ahead, self.next_turn(), now))
    }

    fn serve(
        &mut self,
        now: Instant,
        read: &Read,
        stream: &mut Stream,
        offset: &mut Offset,
        pages: &CachedOnly,
    ) -> Result<Served, ColdError> {
        self.plan(read, stream, pages);
        let batches = stream.serve(&mut self.cache, offset, read.max_bytes)?;
        stream.is_awaited = batches.is_empty();
        if stream.is_awaited {
            if !stream.has_plan() && stream.lookup == LookupState::Idle {
                return Err(ColdError::NotSealed(read.partition, read.offset));
            }
            return Ok(Served::After(stream.news.clone().notified_owned()));
        }
        // Another read of the same offset must now open a stream of its own.
        stream.news.notify_waiters();
        stream.turn = self.next_turn();
        if read.reader != ReaderId::SEARCHES {
            stream.read_ahead.note(now, read.offset, batches.iter().map(|b| b.len() as u64).sum());
            self.plan(read, stream, pages);
        }
        Ok(Served::Now(batches))
    }

    /// Tops up a plan that runs short: at once if the index's pages are cached, or else by a lookup.
    fn plan(&mut self, read: &Read, stream: &mut Stream, pages: &CachedOnly) {
        let (partition, from) = (read.partition, stream.planned_end);
        let longest = self.longest_plan();
        if !stream.plan_runs_short(USUAL_PLAN, longest)
            || from >= read.history.sealed_end(partition)
        {
            return;
        }
        match read.history.locate(pages, partition, from).now_or_never() {
            Some(Ok(extents)) => stream.extend_plan(&extents, longest),
            Some(Err(failure)) => stream.lookup = LookupState::Failed(failure),
            // A page of the index is not worth a GET until the stream itself is about to need it.
            None if !stream.plan_runs_short(SHORTEST_PLAN, longest) => {}
            None => {
                stream.lookup = LookupState::Running;
                let (history, reader) = (read.history.clone(), read.reader);
                self.lookups.push_back(Lookup { history, reader, partition, from });
            }
        }
    }

    /// Long plans give way before new streams are refused.
    fn longest_plan(&self) -> usize {
        if self.is_half_full() { SHORTEST_PLAN } else { LONGEST_PLAN }
    }

    fn is_half_full(&self) -> bool {
        self.weight() >= self.config.stream_bytes() / 2
    }

    /// Each of these streams claims its next extent, and goes to the back of the line.
    fn claim_for(&mut self, reader: ReaderId, cursors: &[Cursor]) {
        self.with_share(reader, |this, share| {
            for &cursor in cursors {
                let Some(mut stream) = share.take(cursor) else { continue };
                stream.claim_next(&mut this.cache);
                stream.turn = this.next_turn();
                share.put(cursor, stream, &mut this.cache);
            }
        });
    }

    fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }

    /// Takes a share out, or makes one, lets `change` at it, and gives it its new place in line.
    fn with_share<T>(
        &mut self,
        reader: ReaderId,
        change: impl FnOnce(&mut Self, &mut Share) -> T,
    ) -> T {
        let mut share = self.shares.remove(&reader).unwrap_or_default();
        if let Some(rank) = share.rank() {
            self.line.remove(&(rank, reader));
        }
        let weight_before = share.weight();
        let result = change(self, &mut share);
        self.weight = self.weight - weight_before + share.weight();
        if let Some(rank) = share.rank() {
            self.line.insert((rank, reader));
        }
        if share.streams().len() > 0 {
            self.shares.insert(reader, share);
        }
        result
    }
}
