//! Takes a partition's rows to another shard, in *chunks* so small that any log has room for one.
//!
//! The source puts all but the last chunk into the catalog, and the last into its hand-over. The target
//! finds that one in its assignment, and its leader then logs the others.
//!
//! Invariant (I2): a partition judges no batch until every chunk has arrived.

use bytes::Bytes;
use weir_types::{ProducerId, format};

use super::ageing::Clock;
use super::census::Census;
use super::producer::Producer;
use super::row::Row;
use super::{Producers, Uptime};

const ROWS_IN_A_CHUNK: usize = 64;

pub(crate) struct Chunk {
    /// How many come before it.
    pub number: u32,
    /// The source's time, by which its rows are dated.
    pub now: Uptime,
    /// In the order of their ids.
    pub rows: Vec<(ProducerId, Row)>,
}

/// What a source has to tell the catalog next.
pub enum Departure {
    Chunks(Vec<Bytes>),
    /// The last chunk, for the hand-over.
    Last(Bytes),
}

/// What a partition would take along.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerCount {
    pub rows: u64,
    /// About what their chunks would take.
    pub bytes: u64,
}

impl ProducerCount {
    /// A move of more rows than this waits for the archive before its target opens.
    pub const MOST_IN_A_HAND_OVER: usize = ROWS_IN_A_CHUNK;
}

impl Producers {
    /// It goes by the size of the first chunk.
    pub fn count(&self, clock: Clock) -> ProducerCount {
        let first = self.table.rows().take(ROWS_IN_A_CHUNK).map(|it| (it.id(), it.to_row()));
        let first = Chunk { number: 0, now: clock.now, rows: first.collect() };
        let rows = self.table.row_count() as u64;
        let bytes = format::encode(&first).len() as u64 * rows / first.rows.len().max(1) as u64;
        ProducerCount { rows, bytes }
    }

    /// Goes on after the chunks that are `sent`, with about `most_bytes` more.
    pub fn depart(&self, sent: &[Bytes], most_bytes: usize, clock: Clock) -> Departure {
        let last =
            sent.last().and_then(|it| Some(format::decode::<Chunk>(it).ok()?.rows.last()?.0));
        let rows = self.table.rows_from(last.map_or(ProducerId(0), ProducerId::next));
        let mut rows = rows.filter_map(|it| Some((it.id(), self.row(it.id(), clock)?))).peekable();
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        while chunks.is_empty() || bytes < most_bytes {
            let chunk = format::encode(&Chunk {
                number: (sent.len() + chunks.len()) as u32,
                now: clock.now,
                rows: rows.by_ref().take(ROWS_IN_A_CHUNK).collect(),
            });
            match rows.peek() {
                None if chunks.is_empty() => return Departure::Last(chunk),
                None => break,
                Some(_) => bytes += chunk.len(),
            }
            chunks.push(chunk);
        }
        Departure::Chunks(chunks)
    }

    /// Each shard has a clock of its own, so a row keeps its age and not its time.
    pub fn take_in(&mut self, chunk: Chunk, clock: Clock, census: &mut Census) {
        let here = |then: Uptime| clock.now.less(chunk.now.less(then.0).0);
        self.rewritten = clock.now;
        for (id, mut row) in chunk.rows {
            // A restore has recalled later batches of this producer.
            if let Some(mut later) = self.row(id, clock) {
                row.producers_mut().for_each(|it| {
                    later.keep_for_retries(Producer { last_seen: clock.now, ..it.clone() })
                });
                row = later;
            } else {
                row.producers_mut().for_each(|it| it.last_seen = here(it.last_seen));
                (row.changed, row.gap) = (here(row.changed).max(clock.horizon), None);
            }
            self.put(id, &row, census);
        }
    }
}
