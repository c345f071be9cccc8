//! Reads a partition's producers. Their rows were packed by hand.

use std::num::NonZeroU32;

use weir_proto::shard as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live};
use weir_types::varint::{take, take_signed};
use weir_types::{Fingerprint, Offset, ProducerId};

use super::{Producers, Snapshot};
use crate::producers::Uptime;
use crate::producers::format::{signed, unsigned};
use crate::producers::producer::{Content, Producer, REMEMBERED};

const LEAST_ROW_BYTES: usize = 7;
/// The count of a producer's earlier batches shares a number with `overlaps_for`, which counts this much.
const OVERLAP: usize = 8;

impl Format for Producers {
    type Proto = proto::Producers;

    fn to_proto(&self) -> Self::Proto {
        unreachable!("they are converted as soon as they are read")
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let snapshots = |all: Vec<_>| all.into_iter().map(unpack_snapshot).collect::<Decoded<_>>();
        Ok(Producers {
            known: unpack_table(proto.known)?,
            leader_began: live(proto.leader_start_offset)?,
            earlier: snapshots(proto.leader_changes)?,
            evicted: snapshots(proto.evicted)?,
        })
    }
}

fn unpack_snapshot(proto: proto::LeaderChange) -> Decoded<Snapshot> {
    let (before, moved_from) = (unpack_table(proto.before)?, live(proto.moved_from_offsets)?);
    Ok(Snapshot { before, moved_from })
}

fn unpack_row(before: &mut Before, bytes: &mut &[u8]) -> Option<Producer> {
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
    Some(Producer {
        epoch,
        overlaps_for,
        last_seen,
        next,
        stored_ahead: 0,
        via: weir_types::Via::default(),
        batches,
        base,
        steps_back,
    })
}

/// The uptime and the offset in the row before. Those of the next are stored as differences.
#[derive(Default)]
struct Before(Uptime, Offset);

impl Before {
    fn take(&mut self, bytes: &mut &[u8]) -> Option<(Uptime, Offset)> {
        let time = take_signed(bytes)?.checked_add(self.0.0.into())?.try_into().ok()?;
        *self = Self(Uptime(time), Offset(self.1.0.wrapping_add_signed(take_signed(bytes)?)));
        Some((self.0, self.1))
    }
}

/// What a table holds of each batch since cluster version 4. A column that was left out is `None`.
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

fn unpack_table(table: Option<proto::Table>) -> Decoded<Vec<(ProducerId, Producer)>> {
    let proto::Table { row_count, rows, fingerprints, append_times } = table.unwrap_or_default();
    let [fingerprints, append_times] =
        [&fingerprints[..], &append_times[..]].map(|it| Some(it).filter(|it| !it.is_empty()));
    let mut columns = ColumnReader { fingerprints, append_times, last_time: 0 };
    let (count, mut bytes) = (row_count as usize, &rows[..]);
    // A false count must not make us ask for more memory than the rows could fill.
    (count <= bytes.len() / LEAST_ROW_BYTES).then_some(()).ok_or(Malformed)?;
    let mut table = Vec::with_capacity(count);
    let (mut id, mut before) = (0u64, Before::default());
    for _ in 0..count {
        id = take(&mut bytes).and_then(|step| id.checked_add(step)).ok_or(Malformed)?;
        let mut row = unpack_row(&mut before, &mut bytes).ok_or(Malformed)?;
        let mut batches = row.batches.iter_mut().take_while(|it| it.count > 0);
        batches.try_for_each(|batch| columns.fill(batch)).ok_or(Malformed)?;
        table.push((ProducerId(id), row));
    }
    (bytes.is_empty() && columns.is_done() && table.is_sorted_by(|a, b| a.0 < b.0))
        .then_some(())
        .ok_or(Malformed)?;
    Ok(table)
}
