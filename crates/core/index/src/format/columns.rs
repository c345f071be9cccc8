//! Tables that are stored by column. That spares each row its tags, and lets a column hold the small
//! differences between neighbours.
//!
//! Invariant: a table is refused unless all its columns are equally long.

use weir_proto::tier as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, required};
use weir_types::{ArrivalTime, Offset, PartitionId, Timestamp, TopicId};

use crate::table::Row;
use crate::{Aborts, Place};

pub(super) fn pack_rows(rows: &[Row]) -> proto::Extents {
    let is_data = rows.iter().all(|row| row.bytes == u64::from(row.place.length));
    let has_arrivals = rows.iter().any(|row| row.arrival.is_some());
    let arrivals = rows.iter().map(|row| row.arrival.map_or(0, |it| it.0.get()));
    proto::Extents {
        partitions: Some(pack_partitions(rows.iter().map(|row| row.partition))),
        base_offset_delta: deltas(rows.iter().map(|row| row.base.0.cast_signed())),
        offsets: rows.iter().map(|row| row.records).collect(),
        first_timestamp_delta: deltas(rows.iter().map(|row| row.first_timestamp.0)),
        max_timestamp_delta: deltas(rows.iter().map(|row| row.max_timestamp.0)),
        arrival_s: if has_arrivals { arrivals.collect() } else { Vec::new() },
        batch_bytes: if is_data { Vec::new() } else { rows.iter().map(|row| row.bytes).collect() },
        object: rows.iter().map(|row| row.object).collect(),
        places: Some(pack_places(rows.iter().map(|row| row.place))),
        aborts: (0..)
            .zip(rows)
            .filter_map(|(row, it)| Some(pack_aborts(row, it.aborts.as_deref()?)))
            .collect(),
    }
}

/// The caller must check each row's `object` against its list.
pub(super) fn unpack_rows(table: Option<proto::Extents>) -> Decoded<Vec<Row>> {
    let table = table.ok_or(Malformed)?;
    let (partitions, places) = (unpack_partitions(table.partitions)?, unpack_places(table.places)?);
    let base = sums(table.base_offset_delta);
    let (first, max) = (sums(table.first_timestamp_delta), sums(table.max_timestamp_delta));
    let (offsets, object, mut bytes) = (table.offsets, table.object, table.batch_bytes);
    if bytes.is_empty() {
        bytes.extend(places.iter().map(|place| u64::from(place.length)));
    }
    let mut arrivals = table.arrival_s;
    if arrivals.is_empty() {
        arrivals.resize(places.len(), 0);
    }
    let rows = rows_in(&[
        partitions.len(),
        base.len(),
        offsets.len(),
        first.len(),
        max.len(),
        arrivals.len(),
        bytes.len(),
        object.len(),
        places.len(),
    ])?;
    let row = |at: usize| Row {
        partition: partitions[at],
        base: Offset(base[at].cast_unsigned()),
        records: offsets[at],
        first_timestamp: Timestamp(first[at]),
        max_timestamp: Timestamp(max[at]),
        arrival: ArrivalTime::from_seconds(arrivals[at]),
        bytes: bytes[at],
        object: object[at],
        place: places[at],
        aborts: None,
    };
    let mut rows: Vec<_> = rows.map(row).collect();
    for it in table.aborts {
        let aborts = Aborts { from: Offset(it.lowest_offset), place: required(it.place)? };
        rows.get_mut(it.row as usize).ok_or(Malformed)?.aborts = Some(Box::new(aborts));
    }
    rows.iter().all(Row::has_offsets).then_some(rows).ok_or(Malformed)
}

fn pack_aborts(row: u32, aborts: &Aborts) -> proto::extents::Aborts {
    proto::extents::Aborts {
        row,
        lowest_offset: aborts.from.0,
        place: Some(aborts.place.to_proto()),
    }
}

pub(super) fn pack_places(places: impl Iterator<Item = Place> + Clone) -> proto::Places {
    proto::Places {
        position: places.clone().map(|place| place.position).collect(),
        length: places.clone().map(|place| place.length).collect(),
        crc32c: places.map(|place| place.checksum).collect(),
    }
}

pub(super) fn unpack_places(table: Option<proto::Places>) -> Decoded<Vec<Place>> {
    let proto::Places { position, length, crc32c } = table.ok_or(Malformed)?;
    let rows = rows_in(&[position.len(), length.len(), crc32c.len()])?;
    let place = |at| Place { position: position[at], length: length[at], checksum: crc32c[at] };
    Ok(rows.map(place).collect())
}

pub fn pack_partitions(ids: impl Iterator<Item = PartitionId> + Clone) -> proto::Partitions {
    proto::Partitions {
        topic_delta: deltas(ids.clone().map(|id| id.topic.0.into())),
        index_delta: deltas(ids.map(|id| id.index.into())),
    }
}

pub fn unpack_partitions(table: Option<proto::Partitions>) -> Decoded<Vec<PartitionId>> {
    let table = table.ok_or(Malformed)?;
    let (topic, index) = (sums(table.topic_delta), sums(table.index_delta));
    let narrow = |number: i64| u32::try_from(number).map_err(|_| Malformed);
    let id = |at| Ok(PartitionId::new(TopicId(narrow(topic[at])?), narrow(index[at])?));
    rows_in(&[topic.len(), index.len()])?.map(id).collect()
}

/// The numbers of the rows in a table whose columns have these lengths.
pub fn rows_in(lengths: &[usize]) -> Decoded<std::ops::Range<usize>> {
    lengths.iter().all(|&length| length == lengths[0]).then_some(0..lengths[0]).ok_or(Malformed)
}

pub(super) fn deltas(values: impl Iterator<Item = i64>) -> Vec<i64> {
    let mut before = 0;
    values.map(|value| value.wrapping_sub(std::mem::replace(&mut before, value))).collect()
}

/// Undoes [`deltas`].
pub(super) fn sums(mut column: Vec<i64>) -> Vec<i64> {
    for at in 1..column.len() {
        column[at] = column[at].wrapping_add(column[at - 1]);
    }
    column
}
