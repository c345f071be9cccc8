//! Decodes a Fetch, v4 to v17.

use std::time::Duration;

use uuid::Uuid;

use super::position::{Position, Wanted};
use crate::codec::millis;
use crate::codec::{Malformed, Reader};
use crate::frame::Frame;
use crate::names::TopicKey;

/// A count is believed this far before its partitions have been read.
const ROOM_AT_FIRST: usize = 256;

pub struct FetchRequest<'a> {
    pub max_wait: Duration,
    pub min_bytes: usize,
    pub max_bytes: usize,
    /// Its isolation level is `read_committed`.
    pub committed_only: bool,
    pub session_id: i32,
    /// -1 asks for no session and 0 for a new one. Each later request of a session counts up.
    pub session_epoch: i32,
    pub has_topic_ids: bool,
    /// Each with its topic's name, or the bytes of its id.
    pub wanted: Vec<(&'a [u8], Wanted)>,
    pub forgotten: Vec<(&'a [u8], i32)>,
    /// The consumer's `client.rack`.
    pub rack: Option<String>,
}

impl<'a> FetchRequest<'a> {
    pub fn decode(frame: &'a Frame) -> Result<Self, Malformed> {
        let (body, version) = (&mut frame.body(), frame.version);
        let has_topic_ids = version >= 13;
        if version < 15 {
            let _replica = body.i32()?;
        }
        let (max_wait, min_bytes, max_bytes) = (millis(body.i32()?), size(body)?, size(body)?);
        let committed_only = frame.bytes[body.skip(1)?] != [0];
        let (session_id, session_epoch) =
            if version >= 7 { (body.i32()?, body.i32()?) } else { (0, -1) };
        let wanted = by_topic(body, has_topic_ids, |body| Wanted::decode(body, version))?;
        let forgotten =
            if version >= 7 { by_topic(body, has_topic_ids, Reader::i32)? } else { Vec::new() };
        let rack = if version >= 11 { body.string()? } else { None };
        let rack = rack.filter(|it| !it.is_empty()).map(|it| &frame.bytes[it]);
        let rack = rack.map(|it| String::from_utf8_lossy(it).into_owned());
        body.end_struct()?;
        Ok(Self {
            max_wait,
            min_bytes,
            max_bytes,
            committed_only,
            session_id,
            session_epoch,
            has_topic_ids,
            wanted,
            forgotten,
            rack,
        })
    }

    /// Of a topic in `wanted` or `forgotten`.
    pub fn key(&self, topic: &[u8]) -> TopicKey {
        match self.has_topic_ids {
            true => TopicKey::Id(Uuid::from_slice(topic).expect("it was read as one")),
            false => TopicKey::Name(match str::from_utf8(topic) {
                Ok(name) => name.into(),
                Err(_) => String::from_utf8_lossy(topic).into(),
            }),
        }
    }

    /// Those that it names, in its own order.
    pub fn positions(&self) -> Vec<Position> {
        let mut positions = Vec::with_capacity(self.wanted.len());
        for of_topic in self.wanted.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
            let topics = std::iter::repeat_n(self.key(of_topic[0].0), of_topic.len());
            positions.extend(topics.zip(of_topic).map(|(topic, it)| Position::new(topic, it.1)));
        }
        positions
    }

    /// The Java consumer sends this as it closes, with its usual wait, and waits for the answer.
    pub fn only_ends_a_session(&self) -> bool {
        self.session_id != 0 && self.session_epoch < 0 && self.wanted.is_empty()
    }
}

impl Wanted {
    fn decode(body: &mut Reader, version: i16) -> Result<Self, Malformed> {
        let index = body.i32()?;
        let epoch = if version >= 9 { body.i32()? } else { -1 };
        let offset = body.i64()?;
        // Only Kafka's own replicas use these two.
        if version >= 12 {
            let _last_fetched_epoch = body.i32()?;
        }
        if version >= 5 {
            let _log_start = body.i64()?;
        }
        let max_bytes = size(body)?;
        body.end_struct()?;
        Ok(Self { index, epoch, offset, max_bytes })
    }
}

fn by_topic<'a, T>(
    body: &mut Reader<'a>,
    has_topic_ids: bool,
    partition: impl Fn(&mut Reader<'a>) -> Result<T, Malformed>,
) -> Result<Vec<(&'a [u8], T)>, Malformed> {
    let topics = body.count()?;
    let mut all = Vec::with_capacity(topics.min(ROOM_AT_FIRST));
    for _ in 0..topics {
        let topic = if has_topic_ids { body.raw(size_of::<Uuid>())? } else { body.topic_name()? };
        let partitions = body.count()?;
        all.reserve(partitions.min(ROOM_AT_FIRST));
        for _ in 0..partitions {
            all.push((topic, partition(body)?));
        }
        body.end_struct()?;
    }
    Ok(all)
}

fn size(body: &mut Reader) -> Result<usize, Malformed> {
    Ok(body.i32()?.try_into().unwrap_or(0))
}
