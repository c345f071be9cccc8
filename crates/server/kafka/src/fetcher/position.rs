//! Where a consumer stands in one partition. A session keeps its positions from one fetch to the next.

use weir_node::{FetchPartition, Fetched, Found, Records};
use weir_types::{BrokerId, Offset, PartitionId};

use super::Quiet;
use crate::codes::Code;
use crate::names::TopicKey;

/// One partition, in the client's words.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub index: i32,
    pub epoch: i32,
    pub offset: i64,
    pub max_bytes: usize,
}

pub struct Position {
    pub topic: TopicKey,
    /// Of that. Names lie elsewhere in memory, and are slow to compare.
    pub digest: u32,
    pub wanted: Wanted,
    /// The partition, and the offset that is wanted or the end of its hole.
    pub located: Result<(PartitionId, Offset), Code>,
    /// That holds for any later offset too, until the catalog or a shard's term changes.
    pub is_settled: bool,
    /// The start, the last stable offset and the end that the client last heard in its session.
    pub told: Option<[Offset; 3]>,
    /// For the present fetch: the follower that the client should ask instead, and the bounds here.
    pub redirect: Option<Box<(BrokerId, Found)>>,
    /// How many fetches in a row have had no news of it.
    pub quiet_fetches: u8,
    /// While it is quiet: how many fetches in a row have moved it, and the number of the last.
    pub moves: (u8, u8),
    /// Which of its session's subscriptions has it, if it is quiet.
    pub subscription: Option<u16>,
    /// What that calls it.
    pub tag: u32,
}

impl Position {
    pub fn new(topic: TopicKey, wanted: Wanted) -> Self {
        let (digest, located) = (topic.digest(), Err(Code::UnknownTopicOrPartition));
        Self {
            topic,
            digest,
            wanted,
            located,
            is_settled: false,
            told: None,
            redirect: None,
            quiet_fetches: 0,
            moves: (0, 0),
            subscription: None,
            tag: 0,
        }
    }

    pub fn move_to(&mut self, wanted: Wanted) {
        self.is_settled &= wanted.epoch == self.wanted.epoch && wanted.offset >= self.wanted.offset;
        self.wanted = wanted;
        if let Ok((_, offset)) = &mut self.located {
            *offset = Offset(wanted.offset as u64);
        }
    }

    /// `None` if it has been refused, or sent elsewhere.
    #[inline]
    pub fn to_ask(&self) -> Option<FetchPartition> {
        let (partition, offset) = self.located.ok().filter(|_| self.redirect.is_none())?;
        Some(FetchPartition { partition, offset, max_bytes: self.wanted.max_bytes })
    }

    /// Whether the client has all the records, and has been told these very bounds.
    #[inline]
    pub fn knows(&self, fetched: &Fetched, readable_end: Offset) -> bool {
        self.told == Some([fetched.start, fetched.stable(), fetched.end])
            && self.wanted.offset as u64 == readable_end.0
            && matches!(&fetched.records, Records::Tail(records) if records.is_empty())
    }

    /// Sessions are sorted by this.
    #[inline]
    pub fn key(&self) -> (u32, i32, &TopicKey) {
        (self.digest, self.wanted.index, &self.topic)
    }
}

/// The positions of one fetch.
pub struct Positions<'a> {
    pub all: &'a mut [Position],
    /// Which of them is first in line.
    pub first: usize,
    pub quiet: &'a mut Quiet,
}

impl Positions<'_> {
    /// The places of the active ones, beginning with the one that is first in line.
    pub fn in_turn(&self) -> Vec<usize> {
        let active = self.quiet.active();
        let (last, first) = active.split_at(active.partition_point(|&it| it < self.first));
        [first, last].concat()
    }
}
