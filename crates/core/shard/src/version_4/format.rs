//! The format of a partition's producers. A shard may have half a million, so their rows are packed
//! by hand. As columns of tagged numbers they took nearly three times as long.

use std::num::NonZeroU32;
use std::sync::Arc;

use bytes::Bytes;
use weir_proto::shard as proto;
use weir_proto::shard::command::Limit;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::varint::{put, put_signed, take, take_signed};
use weir_types::{Fingerprint, KeyedMap, Offset, PartitionId, ProducerId};

use super::earlier::{EarlierLeaders, Snapshot};
use super::evicted::Evicted;
use super::eviction::{NO_LIMIT, Rows};
use super::gaps::Gaps;
use super::{Producers, Table};
use crate::gaps::attempts::Gap;
use crate::producers::Uptime;
use crate::producers::format::{signed, unsigned};
use crate::producers::producer::{Content, Producer, REMEMBERED};

const LEAST_ROW_BYTES: usize = 7;
const USUAL_ROW_BYTES: usize = 32;
/// The count of a producer's earlier batches shares a number with `overlaps_for`, which counts this much.
const OVERLAP: usize = 8;

impl Format for Producers {
    type Proto = proto::Producers;

    fn to_proto(&self) -> Self::Proto {
        let Self { known, all_seen_since: _, leader_began, earlier, evicted, gaps } = self;
        proto::Producers {
            known: pack_table(known),
            leader_start_offset: leader_began.to_proto(),
            leader_changes: earlier.0.to_proto(),
            evicted: evicted.0.to_proto(),
            gaps: pack_table(&gaps.0),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            known: unpack_table(proto.known)?,
            all_seen_since: Uptime::default(),
            leader_began: live(proto.leader_start_offset)?,
            earlier: EarlierLeaders(live(proto.leader_changes)?),
            evicted: Evicted(live(proto.evicted)?),
            gaps: Gaps(unpack_table(proto.gaps)?),
        })
    }
}

impl Format for Snapshot {
    type Proto = proto::LeaderChange;

    fn to_proto(&self) -> Self::Proto {
        let Self { at, before, moved_from } = self;
        proto::LeaderChange {
            uptime_seconds: at.map(|at| at.0),
            before: pack_table(before),
            moved_from_offsets: moved_from.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            at: proto.uptime_seconds.map(Uptime),
            before: unpack_table(proto.before)?,
            moved_from: live(proto.moved_from_offsets)?,
        })
    }
}

/// A row of one of the tables, without its producer's id.
trait Row: Sized {
    fn pack(&self, before: &mut Before, out: &mut Vec<u8>);

    fn unpack(before: &mut Before, bytes: &mut &[u8]) -> Option<Self>;

    /// The batches that it remembers. Their fingerprints and times lie in a column beside the rows.
    fn batches(&self) -> &[Content] {
        &[]
    }

    fn batches_mut(&mut self) -> &mut [Content] {
        &mut []
    }
}

impl Row for Producer {
    fn pack(&self, before: &mut Before, out: &mut Vec<u8>) {
        let &Self { epoch, overlaps_for, last_seen, next, ref batches, base, ref steps_back } =
            self;
        let counts = batches.map(|it| it.count);
        put_signed(out, epoch.into());
        put(out, next.cast_unsigned().into());
        before.put(last_seen, base, out);
        put(out, counts[0].into());
        let earlier = counts[1..].iter().take_while(|&&count| count > 0).count();
        put(out, (earlier + usize::from(overlaps_for) * OVERLAP) as u64);
        for at in 0..earlier {
            put(out, counts[at + 1].into());
            put(out, steps_back[at].into());
        }
    }

    fn unpack(before: &mut Before, bytes: &mut &[u8]) -> Option<Self> {
        let (epoch, next) = (signed(bytes)?, unsigned(bytes)?);
        let (last_seen, base) = before.take(bytes)?;
        let (mut counts, mut steps_back) = ([0; REMEMBERED], [0; REMEMBERED - 1]);
        let record_count = |bytes: &mut &[u8]| unsigned(bytes).filter(|&count| count > 0);
        counts[0] = record_count(bytes)?;
        let both = unsigned(bytes).filter(|it: &usize| it % OVERLAP < REMEMBERED)?;
        let overlaps_for = (both / OVERLAP).try_into().ok()?;
        for at in 0..both % OVERLAP {
            (counts[at + 1], steps_back[at]) = (record_count(bytes)?, unsigned(bytes)?);
        }
        let batches = counts.map(|count| Content { count, ..Content::default() });
        Some(Self { epoch, overlaps_for, last_seen, next, batches, base, steps_back })
    }

    fn batches(&self) -> &[Content] {
        &self.batches[..self.batches.partition_point(|it| it.count > 0)]
    }

    fn batches_mut(&mut self) -> &mut [Content] {
        let used = self.batches().len();
        &mut self.batches[..used]
    }
}

impl Row for Gap {
    fn pack(&self, before: &mut Before, out: &mut Vec<u8>) {
        let &Self { epoch, lowest, attempts, short_returns, latest, end, found } = self;
        put_signed(out, epoch.into());
        put_signed(out, lowest.into());
        put(out, u16::from_be_bytes([short_returns, attempts]).into());
        put_signed(out, latest.into());
        before.put(found, end, out);
    }

    fn unpack(before: &mut Before, bytes: &mut &[u8]) -> Option<Self> {
        let (epoch, lowest) = (signed(bytes)?, signed(bytes)?);
        let [short_returns, attempts] = u16::to_be_bytes(unsigned(bytes)?);
        let latest = signed(bytes)?;
        let (found, end) = before.take(bytes)?;
        Some(Self { epoch, lowest, attempts, short_returns, latest, end, found })
    }
}

/// The uptime and the offset in the row before. Those of the next are stored as differences.
#[derive(Default)]
struct Before(Uptime, Offset);

impl Before {
    fn put(&mut self, time: Uptime, offset: Offset, out: &mut Vec<u8>) {
        put_signed(out, i64::from(time.0) - i64::from(self.0.0));
        put_signed(out, offset.0.wrapping_sub(self.1.0).cast_signed());
        *self = Self(time, offset);
    }

    fn take(&mut self, bytes: &mut &[u8]) -> Option<(Uptime, Offset)> {
        let time = take_signed(bytes)?.checked_add(self.0.0.into())?.try_into().ok()?;
        *self = Self(Uptime(time), Offset(self.1.0.wrapping_add_signed(take_signed(bytes)?)));
        Some((self.0, self.1))
    }
}

/// What a table holds of each batch since cluster version 4.
#[derive(Default)]
struct Columns {
    fingerprints: Vec<u8>,
    append_times: Vec<u8>,
    last_time: u32,
}

impl Columns {
    fn put(&mut self, batch: &Content) {
        let fingerprint = batch.fingerprint.map_or(0, |it| it.0.get());
        self.fingerprints.extend_from_slice(&fingerprint.to_le_bytes());
        let last_time = std::mem::replace(&mut self.last_time, batch.append_time);
        let step = batch.append_time.wrapping_sub(last_time).cast_signed();
        put_signed(&mut self.append_times, step.into());
    }
}

/// Reads them. One that was left out is `None`.
struct ColumnReader<'a> {
    fingerprints: Option<&'a [u8]>,
    append_times: Option<&'a [u8]>,
    last_time: u32,
}

impl ColumnReader<'_> {
    fn fill(&mut self, batch: &mut Content) -> Option<()> {
        if let Some(bytes) = &mut self.fingerprints {
            let number = u32::from_le_bytes(bytes.split_off(..size_of::<u32>())?.try_into().ok()?);
            batch.fingerprint = NonZeroU32::new(number).map(Fingerprint);
        }
        if let Some(bytes) = &mut self.append_times {
            self.last_time = self.last_time.wrapping_add_signed(signed(bytes)?);
            batch.append_time = self.last_time;
        }
        Some(())
    }

    fn is_done(&self) -> bool {
        [self.fingerprints, self.append_times].into_iter().flatten().all(<[u8]>::is_empty)
    }
}

fn pack_table<T: Row>(table: &Table<T>) -> Option<proto::Table> {
    let mut rows = Vec::from_iter(table.iter().map(|(id, row)| (id.0, row)));
    rows.sort_unstable_by_key(|&(id, _)| id);
    let mut out = Vec::with_capacity(rows.len() * USUAL_ROW_BYTES);
    let (mut last_id, mut before) = (0, Before::default());
    let mut columns = Columns::default();
    for (id, row) in rows {
        row.batches().iter().for_each(|batch| columns.put(batch));
        put(&mut out, id - std::mem::replace(&mut last_id, id));
        row.pack(&mut before, &mut out);
    }
    // Without these two, a table is as it was before cluster version 4.
    let [fingerprints, append_times] = [columns.fingerprints, columns.append_times]
        .map(|it| if it.iter().all(|&byte| byte == 0) { Bytes::new() } else { it.into() });
    let (row_count, rows) = (table.len() as u32, out.into());
    (row_count > 0).then_some(proto::Table { row_count, rows, fingerprints, append_times })
}

fn unpack_table<T: Row>(table: Option<proto::Table>) -> Decoded<Table<T>> {
    let proto::Table { row_count, rows, fingerprints, append_times } = table.unwrap_or_default();
    let [fingerprints, append_times] =
        [&fingerprints[..], &append_times[..]].map(|it| Some(it).filter(|it| !it.is_empty()));
    let mut columns = ColumnReader { fingerprints, append_times, last_time: 0 };
    let (count, mut bytes) = (row_count as usize, &rows[..]);
    // A false count must not make us ask for more memory than the rows could fill.
    (count <= bytes.len() / LEAST_ROW_BYTES).then_some(()).ok_or(Malformed)?;
    let mut table = KeyedMap::with_capacity(count);
    let (mut id, mut before) = (0u64, Before::default());
    for _ in 0..count {
        id = take(&mut bytes).and_then(|step| id.checked_add(step)).ok_or(Malformed)?;
        let mut row = T::unpack(&mut before, &mut bytes).ok_or(Malformed)?;
        row.batches_mut().iter_mut().try_for_each(|batch| columns.fill(batch)).ok_or(Malformed)?;
        table.insert(ProducerId(id), row);
    }
    (bytes.is_empty() && columns.is_done() && table.len() == count)
        .then_some(())
        .ok_or(Malformed)?;
    Ok(Arc::new(table))
}

pub(crate) fn pack_limit(&(partition, Rows { known, temporary }): &(PartitionId, Rows)) -> Limit {
    let limit = |most: usize| (most < NO_LIMIT).then_some(most as u32);
    Limit {
        partition: Some(partition.to_proto()),
        known: limit(known),
        temporary: limit(temporary),
    }
}

pub(crate) fn unpack_limit(limit: Limit) -> Decoded<(PartitionId, Rows)> {
    let most = |limit: Option<u32>| limit.map_or(NO_LIMIT, |most| most as usize);
    let rows = Rows { known: most(limit.known), temporary: most(limit.temporary) };
    Ok((required(limit.partition)?, rows))
}
