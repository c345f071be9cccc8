//! Fetch sessions (KIP-227): the client names only the partitions whose position has changed, and
//! hears only of those with news.
//!
//! A session lives and dies with its connection, so there is no cache to evict from. A client that
//! reconnects is told that its session is gone, and opens another.
//!
//! Invariant: no position stays settled through a change of the catalog, or of a shard's term.

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex};

use rustc_hash::FxHasher;
use weir_node::View;
use weir_types::{CatalogVersion, Incarnation};

use super::{FetchRequest, Part, Position, Positions, Served};
use crate::codec::MAX_ELEMENTS;
use crate::codes::Code;
use crate::names::digest;

/// What a session takes for a partition, besides its topic's name.
const PARTITION_BYTES: usize = 128;
const _: () = assert!(size_of::<Position>() <= PARTITION_BYTES);

/// A user's sessions may take this many times what they leave, so one alone gets seven eighths.
const SHARE: usize = 7;

/// Grants one thread's sessions.
pub struct Sessions {
    room: Arc<Mutex<Room>>,
    last_id: Cell<i32>,
}

struct Room {
    free_bytes: usize,
    /// Only of the users who hold something.
    held: HashMap<String, usize>,
}

pub struct Session {
    id: i32,
    next_epoch: i32,
    has_topic_ids: bool,
    /// Sorted by key.
    followed: Vec<Position>,
    located_by: Option<Basis>,
    /// Which of them is first in line.
    first: usize,
    bytes: usize,
    user: String,
    room: Arc<Mutex<Room>>,
}

/// All in a view that decides where a position is, and whether its client may read there.
#[derive(PartialEq)]
struct Basis {
    catalog: (Incarnation, CatalogVersion),
    /// A hash of them.
    terms: u64,
}

impl Sessions {
    pub fn new(bytes: usize) -> Self {
        let room = Room { free_bytes: bytes, held: HashMap::new() };
        Self { room: Arc::new(Mutex::new(room)), last_id: Cell::new(0) }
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
        let (id, room) = (self.last_id.get(), self.room.clone());
        Session {
            id,
            next_epoch: 0,
            has_topic_ids,
            followed: Vec::new(),
            located_by: None,
            first: 0,
            bytes: 0,
            user,
            room,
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
        let mut added = Vec::new();
        for of_topic in request.wanted.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
            let (topic, mut key) = (of_topic[0].0, None);
            let digest = digest(topic);
            for &(_, wanted) in of_topic {
                match self.find(digest, wanted.index, topic) {
                    Some(place) => self.followed[place].move_to(wanted),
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

        let forgotten: BTreeSet<_> =
            request.forgotten.iter().map(|&(topic, index)| (request.key(topic), index)).collect();
        self.followed.append(&mut added);
        self.followed.retain(|it| !forgotten.contains(&(it.topic.clone(), it.wanted.index)));
        self.followed.sort_by(|a, b| a.key().cmp(&b.key()));
        self.followed.dedup_by(|a, b| a.key() == b.key());
        self.followed.shrink_to_fit();

        let bytes = self.followed.iter().map(|it| it.topic.bytes() + PARTITION_BYTES).sum();
        (self.followed.len() <= MAX_ELEMENTS && self.resize(bytes)).then_some(self)
    }

    /// False if its user has no room for that.
    fn resize(&mut self, bytes: usize) -> bool {
        let mut room = self.room.lock().expect("nothing panics while it is locked");
        let held = room.held.get(&self.user).unwrap_or(&0) - self.bytes + bytes;
        let left = (room.free_bytes + self.bytes).checked_sub(bytes);
        let Some(left) = left.filter(|left| bytes <= self.bytes || held <= SHARE * left) else {
            return false;
        };
        (room.free_bytes, self.bytes) = (left, bytes);
        match held {
            0 => room.held.remove(&self.user),
            _ => room.held.insert(self.user.clone(), held),
        };
        true
    }

    #[inline]
    fn find(&self, digest: u32, index: i32, topic: &[u8]) -> Option<usize> {
        let order = |it: &Position| {
            let by_numbers = (it.digest, it.wanted.index).cmp(&(digest, index));
            by_numbers.then_with(|| it.topic.as_bytes().cmp(topic))
        };
        self.followed.binary_search_by(order).ok()
    }

    /// Every partition that it follows. Those that are still settled hold in this view.
    pub fn positions(&mut self, view: &View) -> Positions<'_> {
        let basis = Some(Basis::of(view));
        if self.located_by != basis {
            self.followed.iter_mut().for_each(|it| it.is_settled = false);
            self.located_by = basis;
        }
        self.first %= self.followed.len().max(1);
        Positions { all: &mut self.followed, first: self.first }
    }

    /// Leaves the parts that tell the client something, and decides who goes first next time.
    /// Unless they are of its `own` positions, they are those of the fetch that opened it.
    pub fn omit_unchanged(&mut self, parts: &mut Vec<Part>, own: bool) {
        let place_of = |this: &Self, Part { place, topic, wanted, .. }: &Part| match own {
            true => Some(*place),
            false => this.find(topic.digest(), wanted.index, topic.as_bytes()),
        };
        // The client cannot rotate a list that it does not send. So the first partition that was
        // crowded out leads the next round, where it is sure to get at least one batch.
        self.first =
            first_crowded_out(parts).and_then(|it| place_of(self, it)).unwrap_or(self.first);

        parts.retain(|part| {
            let Some(place) = place_of(self, part) else { return true };
            if part.is_left_out {
                return false;
            }
            let bounds = part.outcome.as_ref().ok().map(|it| [it.start, it.stable, it.end]);
            let told = std::mem::replace(&mut self.followed[place].told, bounds);
            bounds.is_none()
                || told != bounds
                || !part.records().is_empty()
                || part.preferred.is_some()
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
        Self {
            catalog: (view.catalog.incarnation(), view.catalog.version()),
            terms: terms.finish(),
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Ids and epochs wrap around to 1: zero and below have meanings of their own.
fn following(number: i32) -> i32 {
    number.checked_add(1).unwrap_or(1)
}
