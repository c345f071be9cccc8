//! Fetch sessions (KIP-227): the client names only the partitions whose position has changed, and
//! hears only of those with news.
//!
//! A session lives and dies with its connection, so there is no cache to evict from. A client that
//! reconnects is told that its session is gone, and opens another.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_records::Offset;

use super::Part;
use super::request::{FetchRequest, TopicKey, Wanted};
use crate::codec::MAX_ELEMENTS;
use crate::codes::Code;

/// What a session takes for a topic, besides its name, and for a partition.
const TOPIC_BYTES: usize = 768;
const PARTITION_BYTES: usize = 128;

/// Grants one thread's sessions.
pub struct Sessions {
    free_bytes: Rc<Cell<usize>>,
    last_id: Cell<i32>,
}

pub struct Session {
    id: i32,
    next_epoch: i32,
    has_topic_ids: bool,
    topics: BTreeMap<TopicKey, BTreeMap<i32, Followed>>,
    /// Which partition, counting through `topics`, is first in line.
    first: usize,
    bytes: usize,
    free_bytes: Rc<Cell<usize>>,
}

struct Followed {
    wanted: Wanted,
    /// The start and end that the client last heard.
    told: Option<(Offset, Offset)>,
}

impl Sessions {
    pub fn new(bytes: usize) -> Self {
        Self { free_bytes: Rc::new(Cell::new(bytes)), last_id: Cell::new(0) }
    }

    /// Opens, continues or ends the connection's session, and lists every partition to fetch.
    pub(super) fn expand(
        &self,
        current: &mut Option<Session>,
        request: FetchRequest,
    ) -> Result<Vec<(TopicKey, Wanted)>, Code> {
        let previous = current.take();
        if request.session_epoch <= 0 {
            drop(previous);
            if request.session_epoch == 0 {
                *current = self.open(request.has_topic_ids).updated(&request);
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

    fn open(&self, has_topic_ids: bool) -> Session {
        self.last_id.set(following(self.last_id.get()));
        let (id, free_bytes) = (self.last_id.get(), self.free_bytes.clone());
        Session {
            id,
            next_epoch: 0,
            has_topic_ids,
            topics: BTreeMap::new(),
            first: 0,
            bytes: 0,
            free_bytes,
        }
    }
}

impl Session {
    pub fn id(&self) -> i32 {
        self.id
    }

    /// `None` if the session would no longer fit.
    fn updated(mut self, request: &FetchRequest) -> Option<Self> {
        self.next_epoch = following(self.next_epoch);
        for (topic, wanted) in &request.wanted {
            let partitions = self.topics.entry(topic.clone()).or_default();
            let fresh = Followed { wanted: *wanted, told: None };
            partitions.entry(wanted.index).or_insert(fresh).wanted = *wanted;
        }
        for (topic, index) in &request.forgotten {
            self.topics.get_mut(topic).and_then(|partitions| partitions.remove(index));
        }
        self.topics.retain(|_, partitions| !partitions.is_empty());

        let topic_bytes: usize = self.topics.keys().map(|topic| topic.bytes() + TOPIC_BYTES).sum();
        let bytes = topic_bytes + self.len() * PARTITION_BYTES;
        let free = (self.free_bytes.get() + self.bytes).checked_sub(bytes)?;
        self.free_bytes.set(free);
        self.bytes = bytes;
        (self.len() <= MAX_ELEMENTS).then_some(self)
    }

    fn len(&self) -> usize {
        self.topics.values().map(BTreeMap::len).sum()
    }

    fn in_turn(&mut self) -> Vec<(TopicKey, Wanted)> {
        let mut all = Vec::with_capacity(self.len());
        for (topic, partitions) in &self.topics {
            all.extend(partitions.values().map(|followed| (topic.clone(), followed.wanted)));
        }
        self.first %= all.len().max(1);
        all.rotate_left(self.first);
        all
    }

    /// Leaves the parts that tell the client something, and decides who goes first next time.
    pub(super) fn omit_unchanged(&mut self, parts: &mut Vec<Part>) {
        // The client cannot rotate a list that it does not send. So the first partition that was
        // crowded out leads the next round, where it is sure to get at least one batch.
        let first_served = parts.iter().position(|part| !part.records().is_empty());
        let crowded_out = |part: &Part| {
            let behind = part.outcome.as_ref().is_ok_and(|served| served.asked.offset < served.end);
            behind && part.records().is_empty()
        };
        if let Some(from) = first_served {
            self.first +=
                parts[from..].iter().position(crowded_out).map_or(0, |place| from + place);
        }

        parts.retain(|part| {
            let partitions = self.topics.get_mut(&part.topic);
            let Some(followed) = partitions.and_then(|all| all.get_mut(&part.wanted.index)) else {
                return true;
            };
            let bounds = part.outcome.as_ref().ok().map(|served| (served.start, served.end));
            let told = std::mem::replace(&mut followed.told, bounds);
            bounds.is_none() || told != bounds || !part.records().is_empty()
        });
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.free_bytes.set(self.free_bytes.get() + self.bytes);
    }
}

/// Ids and epochs wrap around to 1: zero and below have meanings of their own.
fn following(number: i32) -> i32 {
    number.checked_add(1).unwrap_or(1)
}
