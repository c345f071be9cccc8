//! Fetch sessions (KIP-227): the client names only the partitions whose position has changed, and
//! hears only of those with news.
//!
//! A session lives and dies with its connection, so there is no cache to evict from. A client that
//! reconnects is told that its session is gone, and opens another.

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use weir_types::Offset;

use super::request::{FetchRequest, Wanted};
use super::{Part, Served};
use crate::codec::MAX_ELEMENTS;
use crate::codes::Code;
use crate::names::TopicKey;

/// What a session takes for a partition, besides its topic's name.
const PARTITION_BYTES: usize = 128;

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
    followed: Vec<Followed>,
    /// Which of them is first in line.
    first: usize,
    bytes: usize,
    user: String,
    room: Arc<Mutex<Room>>,
}

struct Followed {
    topic: TopicKey,
    wanted: Wanted,
    /// The start, the last stable offset and the end that the client last heard.
    told: Option<[Offset; 3]>,
}

impl Sessions {
    pub fn new(bytes: usize) -> Self {
        let room = Room { free_bytes: bytes, held: HashMap::new() };
        Self { room: Arc::new(Mutex::new(room)), last_id: Cell::new(0) }
    }

    /// Opens, continues or ends the connection's session, and lists every partition to fetch.
    pub fn expand(
        &self,
        current: &mut Option<Session>,
        request: FetchRequest,
        user: impl FnOnce() -> String,
    ) -> Result<Vec<(TopicKey, Wanted)>, Code> {
        let previous = current.take();
        if request.session_epoch <= 0 {
            drop(previous);
            if request.session_epoch == 0 {
                *current = self.open(request.has_topic_ids, user()).updated(&request);
            }
            return Ok(request.wanted);
        }
        let session = previous.filter(|session| session.id == request.session_id);
        let session = session.ok_or(Code::FetchSessionIdNotFound)?;
        if session.next_epoch != request.session_epoch {
            return Err(Code::InvalidFetchSessionEpoch);
        } else if session.has_topic_ids != request.has_topic_ids {
            return Err(Code::FetchSessionTopicIdError);
        }
        let session = session.updated(&request).ok_or(Code::FetchSessionIdNotFound)?;
        Ok(current.insert(session).in_turn())
    }

    fn open(&self, has_topic_ids: bool, user: String) -> Session {
        self.last_id.set(following(self.last_id.get()));
        let (id, room) = (self.last_id.get(), self.room.clone());
        Session {
            id,
            next_epoch: 0,
            has_topic_ids,
            followed: Vec::new(),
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
        // A busy consumer names most of its partitions in every fetch, and names are slow to compare.
        for of_topic in request.wanted.chunk_by(|a, b| a.0 == b.0) {
            let topic = &of_topic[0].0;
            let start = self.followed.partition_point(|it| it.topic < *topic);
            let count = self.followed[start..].partition_point(|it| it.topic == *topic);
            let followed = &mut self.followed[start..start + count];
            for &(_, wanted) in of_topic {
                match followed.binary_search_by_key(&wanted.index, |it| it.wanted.index) {
                    Ok(place) => followed[place].wanted = wanted,
                    Err(_) => added.push(Followed { topic: topic.clone(), wanted, told: None }),
                }
            }
        }
        if added.is_empty() && request.forgotten.is_empty() {
            return Some(self);
        }

        let forgotten: BTreeSet<_> =
            request.forgotten.iter().map(|(topic, index)| (topic, *index)).collect();
        self.followed.append(&mut added);
        self.followed.retain(|followed| !forgotten.contains(&followed.key()));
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

    fn find(&self, topic: &TopicKey, index: i32) -> Option<usize> {
        self.followed.binary_search_by(|followed| followed.key().cmp(&(topic, index))).ok()
    }

    /// Every partition that it follows, beginning with the one that is first in line.
    fn in_turn(&mut self) -> Vec<(TopicKey, Wanted)> {
        self.first %= self.followed.len().max(1);
        let (last, first) = self.followed.split_at(self.first);
        first.iter().chain(last).map(|followed| (followed.topic.clone(), followed.wanted)).collect()
    }

    /// Leaves the parts that tell the client something, and decides who goes first next time.
    pub fn omit_unchanged(&mut self, parts: &mut Vec<Part>) {
        let mut in_turn = (self.first..self.followed.len()).chain(0..self.first);
        // The client cannot rotate a list that it does not send. So the first partition that was
        // crowded out leads the next round, where it is sure to get at least one batch.
        self.first += first_crowded_out(parts).unwrap_or(0);

        parts.retain(|part| {
            // Only the fetch that opens a session keeps the client's order, and needs a search.
            let key = (&part.topic, part.wanted.index);
            let place = in_turn.next().filter(|&place| self.followed[place].key() == key);
            let Some(place) = place.or_else(|| self.find(&part.topic, part.wanted.index)) else {
                return true;
            };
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
fn first_crowded_out(parts: &[Part]) -> Option<usize> {
    let first_served = parts.iter().position(|part| !part.records().is_empty())?;
    let is_crowded_out = |part: &Part| {
        let is_behind = part.outcome.as_ref().is_ok_and(Served::is_behind);
        is_behind && part.records().is_empty()
    };
    Some(first_served + parts[first_served..].iter().position(is_crowded_out)?)
}

impl Followed {
    fn key(&self) -> (&TopicKey, i32) {
        (&self.topic, self.wanted.index)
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
