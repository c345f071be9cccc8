//! Fetch sessions (KIP-227): the client names only the partitions whose position has changed, and
//! hears only of those with news.
//!
//! A session lives and dies with its connection, so there is no cache to evict from. A client that
//! reconnects is told that its session is gone, and opens another.
//!
//! Invariant: no position stays settled through a change of the topics, the ACLs or a shard's term. Only a quiet one
//! stays settled through any other change of the catalog.

use std::cell::Cell;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;
use weir_catalog::ReadStamp;
use weir_node::View;
use weir_types::{CatalogVersion, prefetch_whole};

use super::room::{Charge, Room};
use super::{FetchRequest, Part, Position, Positions, Quiet, Served};
use crate::codec::MAX_ELEMENTS;
use crate::codes::Code;
use crate::names::{TopicKey, digest};

/// What a session takes for a partition, besides its topic's name.
const PARTITION_BYTES: usize = 136;
const _: () = assert!(size_of::<Position>() + size_of::<Numbers>() <= PARTITION_BYTES);

/// The first two parts of a position's key.
type Numbers = (u32, i32);

/// Grants one thread's sessions.
pub struct Sessions {
    room: Room,
    /// For what their subscriptions take at the shards. A session that finds none names all its partitions.
    room_at_shards: Room,
    last_id: Cell<i32>,
}

pub struct Session {
    id: i32,
    next_epoch: i32,
    has_topic_ids: bool,
    /// Sorted by key.
    followed: Vec<Position>,
    /// Of each of those. A search among the positions themselves would miss the processor's cache at every step.
    numbers: Vec<Numbers>,
    quiet: Quiet,
    located_by: Option<Basis>,
    /// The active positions go by this too.
    located_at: CatalogVersion,
    /// Which of them is first in line.
    first: usize,
    charge: Charge,
}

/// All in a view that decides where a position is, and whether its client may read there.
#[derive(PartialEq)]
struct Basis {
    catalog: ReadStamp,
    /// A hash of them.
    terms: u64,
}

impl Sessions {
    pub fn new(bytes: usize) -> Self {
        Self { room: Room::new(bytes), room_at_shards: Room::new(bytes), last_id: Cell::new(0) }
    }

    /// Opens, continues or ends the connection's session. True if it continues, and so has the fetch's positions.
    pub fn update(
        &self,
        current: &mut Option<Session>,
        request: &FetchRequest,
        user: impl FnOnce() -> String,
    ) -> Result<bool, Code> {
        let previous = current.take();
        if request.session_epoch <= 0 {
            drop(previous);
            if request.session_epoch == 0 {
                *current = self.open(request.has_topic_ids, user()).updated(request);
            }
            return Ok(false);
        }
        let session = previous.filter(|session| session.id == request.session_id);
        let session = session.ok_or(Code::FetchSessionIdNotFound)?;
        if session.next_epoch != request.session_epoch {
            return Err(Code::InvalidFetchSessionEpoch);
        } else if session.has_topic_ids != request.has_topic_ids {
            return Err(Code::FetchSessionTopicIdError);
        }
        *current = Some(session.updated(request).ok_or(Code::FetchSessionIdNotFound)?);
        Ok(true)
    }

    fn open(&self, has_topic_ids: bool, user: String) -> Session {
        self.last_id.set(following(self.last_id.get()));
        Session {
            id: self.last_id.get(),
            next_epoch: 0,
            has_topic_ids,
            followed: Vec::new(),
            numbers: Vec::new(),
            quiet: Quiet::within(self.room_at_shards.clone(), user.clone()),
            located_by: None,
            located_at: CatalogVersion(0),
            first: 0,
            charge: self.room.charge(user),
        }
    }
}

impl Session {
    pub fn id(&self) -> i32 {
        self.id
    }

    pub fn partitions(&self) -> usize {
        self.followed.len()
    }

    /// `None` if the session would no longer fit.
    fn updated(mut self, request: &FetchRequest) -> Option<Self> {
        self.next_epoch = following(self.next_epoch);
        let by_topic = || request.wanted.chunk_by(|a, b| std::ptr::eq(a.0, b.0));
        let mut likely = Vec::with_capacity(request.wanted.len());
        for of_topic in by_topic() {
            let digest = digest(of_topic[0].0);
            for (_, wanted) in of_topic {
                let numbers = (digest, wanted.index);
                let from = self.first_with(numbers);
                self.followed.get(from).into_iter().for_each(prefetch_whole);
                likely.push((from, numbers));
            }
        }
        let (mut added, mut likely) = (Vec::new(), likely.into_iter());
        for of_topic in by_topic() {
            let (topic, mut key) = (of_topic[0].0, None);
            for (&(_, wanted), (from, numbers)) in of_topic.iter().zip(&mut likely) {
                match self.find(from, numbers, topic) {
                    Some(place) => self.quiet.move_to(place, &mut self.followed[place], wanted),
                    None => {
                        let key = key.get_or_insert_with(|| request.key(topic));
                        added.push(Position::new(key.clone(), wanted));
                    }
                }
            }
        }
        if added.is_empty() && request.forgotten.is_empty() {
            return Some(self);
        }

        let forgotten = request.forgotten.iter().map(|&(topic, index)| (request.key(topic), index));
        self.add(added);
        self.forget(forgotten);
        self.followed.shrink_to_fit();
        self.numbers = self.followed.iter().map(|it| (it.digest, it.wanted.index)).collect();
        self.quiet.rearrange(&self.followed);

        let bytes = self.followed.iter().map(|it| it.topic.bytes() + PARTITION_BYTES).sum();
        (self.followed.len() <= MAX_ELEMENTS && self.charge.resize(bytes)).then_some(self)
    }

    /// Of two with one key the older stays, so no quiet one goes.
    fn add(&mut self, mut added: Vec<Position>) {
        if !added.is_empty() {
            self.followed.reserve_exact(added.len());
            self.followed.append(&mut added);
            self.followed.sort_by(|a, b| a.key().cmp(&b.key()));
            self.followed.dedup_by(|a, b| a.key() == b.key());
        }
    }

    fn forget(&mut self, partitions: impl Iterator<Item = (TopicKey, i32)>) {
        let mut is_kept = vec![true; self.followed.len()];
        for (topic, index) in partitions {
            let key = (topic.digest(), index, &topic);
            if let Ok(place) = self.followed.binary_search_by(|it| it.key().cmp(&key)) {
                self.quiet.activate(place, &mut self.followed[place]);
                is_kept[place] = false;
            }
        }
        let mut is_kept = is_kept.into_iter();
        self.followed.retain(|_| is_kept.next().expect("one for each position"));
    }

    #[inline]
    fn first_with(&self, numbers: Numbers) -> usize {
        self.numbers.partition_point(|it| *it < numbers)
    }

    /// Nearly always it is `from`, the first position with those numbers.
    #[inline]
    fn find(&self, from: usize, numbers: Numbers, topic: &[u8]) -> Option<usize> {
        if self.numbers.get(from) == Some(&numbers) && self.followed[from].topic.as_bytes() == topic
        {
            return Some(from);
        }
        // A client can choose any number of names that share a digest.
        let order = |it: &Position| {
            let by_numbers = (it.digest, it.wanted.index).cmp(&numbers);
            by_numbers.then_with(|| it.topic.as_bytes().cmp(topic))
        };
        self.followed.binary_search_by(order).ok()
    }

    /// Every partition that it follows. `locate` is shown those that may not hold in this view.
    pub fn positions(&mut self, view: &View, locate: impl Fn(&mut [Position])) -> Positions<'_> {
        let (basis, version) = (Some(Basis::of(view)), view.catalog.version());
        let is_current = std::mem::replace(&mut self.located_at, version) == version;
        if self.located_by != basis {
            self.followed.iter_mut().for_each(|it| it.is_settled = false);
            self.located_by = basis;
            self.quiet.relocate(view, &mut self.followed, locate);
        } else {
            for run in self.quiet.active().chunk_by(|a, b| a + 1 == *b) {
                let run = &mut self.followed[run[0]..][..run.len()];
                run.iter_mut().for_each(|it| it.is_settled &= is_current);
                locate(run);
            }
        }
        self.first %= self.followed.len().max(1);
        Positions { all: &mut self.followed, first: self.first, quiet: &mut self.quiet }
    }

    /// Leaves the parts that tell the client something, and decides who goes first next time.
    /// Unless they are of its `own` positions, they are those of the fetch that opened it.
    pub fn omit_unchanged(&mut self, parts: &mut Vec<Part>, own: bool) {
        let place_of = |this: &Self, Part { place, topic, wanted, .. }: &Part| match own {
            true => Some(*place),
            false => {
                let numbers = (topic.digest(), wanted.index);
                this.find(this.first_with(numbers), numbers, topic.as_bytes())
            }
        };
        // The client cannot rotate a list that it does not send. So the first partition that was
        // crowded out leads the next round, where it is sure to get at least one batch.
        self.first =
            first_crowded_out(parts).and_then(|it| place_of(self, it)).unwrap_or(self.first);

        parts.retain(|part| {
            let Some(place) = place_of(self, part) else { return true };
            let position = &mut self.followed[place];
            if part.is_left_out {
                self.quiet.activate(place, position);
                return false;
            }
            let bounds = part.outcome.as_ref().ok().map(|it| [it.start, it.stable, it.end]);
            let told = std::mem::replace(&mut position.told, bounds);
            let is_news = bounds.is_none()
                || told != bounds
                || !part.records().is_empty()
                || part.preferred.is_some();
            // Its shard goes on reporting these records until the client has moved past them.
            let reaches_the_end =
                |it: &Served| it.cold_bytes == 0 && it.end_of_records() == Some(it.end);
            let may_stay_quiet = position.subscription.is_some()
                && !part.needs_action()
                && part.outcome.as_ref().is_ok_and(reaches_the_end);
            if !may_stay_quiet && (is_news || part.outcome.as_ref().is_ok_and(Served::is_behind)) {
                self.quiet.activate(place, position);
            }
            is_news
        });
    }
}

/// The first part that is behind and got no records, after one that did get some.
fn first_crowded_out(parts: &[Part]) -> Option<&Part> {
    let first_served = parts.iter().position(|part| !part.records().is_empty())?;
    let is_crowded_out = |part: &&Part| {
        let is_behind = part.outcome.as_ref().is_ok_and(Served::is_behind);
        is_behind && part.records().is_empty()
    };
    parts[first_served..].iter().find(is_crowded_out)
}

impl Basis {
    fn of(view: &View) -> Self {
        let mut terms = FxHasher::default();
        view.logs.iter().for_each(|(log, report)| (log, report.term).hash(&mut terms));
        Self { catalog: view.catalog.read_stamp(), terms: terms.finish() }
    }
}

/// Ids and epochs wrap around to 1: zero and below have meanings of their own.
fn following(number: i32) -> i32 {
    number.checked_add(1).unwrap_or(1)
}
