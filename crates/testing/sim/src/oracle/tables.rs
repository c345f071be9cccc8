//! What a reader of a compacted topic may be given, and what it must have once it reaches the end.
//!
//! Every record is as it was written, at its one offset, and of no aborted transaction. At the end, each
//! key has the last record that was committed before the reader began, or a later one.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::records::Record;
use weir_catalog::Catalog;
use weir_types::{BatchBuilder, Offset, PartitionId, Timestamp, sample};

use super::Era;

/// In each partition. Only the even ones are ever deleted, so no tombstone can excuse the loss of the others.
pub const KEYS: u8 = 24;
pub const TOMBSTONES_LAST: Duration = Duration::from_secs(3);
/// The brokers know each other's clocks only so well.
const SURELY_LAST: Duration = Duration::from_millis(2500);
const ID_HEADER: &str = "row";

#[derive(Default)]
pub struct Tables {
    rows: Vec<Row>,
    /// How far DeleteRecords has been asked to go.
    starts: BTreeMap<PartitionId, Offset>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowId(usize);

#[derive(Debug)]
struct Row {
    partition: PartitionId,
    key: u8,
    /// Its length. `None` for a tombstone.
    value: Option<usize>,
    time: Timestamp,
    is_transactional: bool,
    offset: Option<Offset>,
    ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// Nobody has asked to commit it.
    Uncommitted,
    Unknown,
    /// As was last seen in this era.
    Committed(Era),
}

/// One reader's way from a partition's start to its end.
pub struct Replay {
    partition: PartitionId,
    era: Era,
    /// From when `delete.retention.ms` counts for it.
    pub began: Timestamp,
    pub offset: Offset,
    owed: BTreeMap<u8, (Offset, RowId)>,
    table: BTreeMap<u8, (Offset, RowId)>,
    records: usize,
}

impl RowId {
    fn value(self, length: usize) -> Vec<u8> {
        sample::noise(0x7ab1e << 32 | self.0 as u64, length)
    }
}

impl Tables {
    pub fn compose(
        &mut self,
        batch: &mut BatchBuilder,
        (partition, key, value): (PartitionId, u8, Option<usize>),
        time: Timestamp,
        is_transactional: bool,
    ) -> RowId {
        let (id, value) =
            (RowId(self.rows.len()), value.or((key % 2 == 1).then_some(0)).map(|it| it + 8));
        let ending = if is_transactional { Ending::Uncommitted } else { Ending::Unknown };
        self.rows.push(Row { partition, key, value, time, is_transactional, offset: None, ending });
        let (value, header) = (value.map(|it| id.value(it)), (ID_HEADER, &id.0.to_be_bytes()[..]));
        *batch =
            std::mem::take(batch).keyed_record(time, Some(&[key]), value.as_deref(), &[header]);
        id
    }

    pub fn is_at(&mut self, id: RowId, offset: Offset) {
        let row = &mut self.rows[id.0];
        let known = row.offset.replace(offset).unwrap_or(offset);
        // A revival may move the last records past its hole.
        let is_moved = offset >= known + weir_types::UNSEALED_OFFSET_LIMIT / 2;
        assert!(known == offset || is_moved, "P4: {row:?} was at {known}");
    }

    pub fn end(&mut self, rows: &[RowId], ending: Ending) {
        rows.iter().for_each(|id| self.rows[id.0].ending = ending);
    }

    pub fn may_start_at(&mut self, partition: PartitionId, start: Offset) {
        let known = self.starts.entry(partition).or_default();
        *known = start.max(*known);
    }

    /// A disaster keeps the records that were sealed, but perhaps not the markers of their transactions.
    pub fn begin(
        &self,
        catalog: &Catalog,
        partition: PartitionId,
        era: Era,
        began: Timestamp,
    ) -> Replay {
        let is_sealed = |at| {
            at < catalog.history().sealed_end(partition) && catalog.past_holes(partition, at) == at
        };
        let mut owed = Vec::new();
        for (id, row) in self.rows.iter().enumerate().filter(|(_, it)| it.partition == partition) {
            if let (Ending::Committed(seen_in), Some(offset)) = (row.ending, row.offset)
                && (seen_in == era
                    || !row.is_transactional && catalog.is_archived() && is_sealed(offset))
            {
                owed.push((row.key, (offset, RowId(id))));
            }
        }
        owed.sort_by_key(|&(_, (offset, _))| offset);
        let (offset, owed) =
            (catalog.start(partition).unwrap_or_default(), owed.into_iter().collect());
        Replay { partition, era, began, offset, owed, table: BTreeMap::new(), records: 0 }
    }

    pub fn read(&mut self, replay: &mut Replay, record: &Record) {
        let header = record.headers[ID_HEADER.as_bytes()].as_deref().expect("it is not null");
        let (id, offset) =
            (RowId(usize::from_be_bytes(header.try_into().unwrap())), Offset(record.offset as u64));
        let row = &self.rows[id.0];
        let written = (
            row.partition,
            Some(&[row.key][..]),
            &row.value.map(|it| Bytes::from(id.value(it))),
            row.time.0,
        );
        let is_same =
            (replay.partition, record.key.as_deref(), &record.value, record.timestamp) == written;
        assert!(is_same, "P4: {row:?} is read as {record:?}");
        assert_ne!(row.ending, Ending::Uncommitted, "P5: {row:?} is read at {offset}");
        assert!(offset >= replay.offset, "P3: {offset} is read after {}", replay.offset);
        replay.table.insert(row.key, (offset, id));
        (replay.offset, replay.records) = (offset + 1, replay.records + 1);
        self.is_at(id, offset);
        self.end(&[id], Ending::Committed(replay.era));
    }

    /// The reader has reached the end. `now` is `None` if the brokers' clocks cannot be trusted.
    pub fn check(&self, replay: &Replay, now: Option<Timestamp>) {
        let start = self.starts.get(&replay.partition).copied().unwrap_or_default();
        let may_be_over = |since: Timestamp| now.is_none_or(|now| since + SURELY_LAST <= now);
        for (key, &(offset, id)) in
            replay.owed.iter().filter(|(_, it)| (start..replay.offset).contains(&it.0))
        {
            let has = replay.table.get(key).map(|&(at, id)| (at, &self.rows[id.0]));
            let may_be_deleted = self.rows.iter().any(|it| {
                (it.partition, it.key, it.value) == (replay.partition, *key, None)
                    && it.ending != Ending::Uncommitted
                    && it.offset.is_none_or(|at| at >= offset)
                    && may_be_over(it.time)
            });
            let is_right = match has {
                Some((at, _)) if at >= offset => true,
                Some((_, stale)) if stale.value.is_some() => {
                    may_be_deleted && may_be_over(replay.began)
                }
                _ => may_be_deleted,
            };
            assert!(
                is_right,
                "P1: a reader at {} has {has:?}, and lacks {:?}",
                replay.offset, self.rows[id.0]
            );
        }
    }

    /// Whether the reader got nothing but each key's last value, and perhaps a tombstone just before `end`.
    pub fn is_clean(&self, replay: &Replay, end: Offset) -> bool {
        let stays = |(at, id): &&(Offset, RowId)| self.rows[id.0].value.is_some() || *at + 1 == end;
        replay.records == replay.table.values().filter(stays).count()
    }

    /// How each value of that partition begins which the reader does not have.
    pub fn erased(&self, replay: &Replay) -> impl Iterator<Item = Vec<u8>> {
        let is_erased = |&id: &RowId| {
            let row = &self.rows[id.0];
            row.partition == replay.partition
                && replay.table.get(&row.key).is_none_or(|it| it.1 != id)
        };
        (0..self.rows.len()).map(RowId).filter(is_erased).map(|id| id.value(8))
    }
}
