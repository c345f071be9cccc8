//! The format of a partition's producers. A shard may have millions, so their rows are packed by hand.

use std::num::NonZeroU32;

use bytes::Bytes;
use weir_proto::shard as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format};
use weir_types::varint::{put, put_signed, take, take_signed};
use weir_types::{Fingerprint, Offset, ProducerId, UserKey, Via};

use crate::gaps::attempts::Gap;
use crate::producers::census::Census;
use crate::producers::moving::Chunk;
use crate::producers::producer::{Content, Producer, REMEMBERED};
use crate::producers::row::{MOST_LEADERS, Row, Words, flag};
use crate::producers::table::Table;
use crate::producers::{Producers, Uptime};

/// A row's flags. The number of its earlier leaders lies above them.
const KNOWN: u64 = 1;
const HAS_GAP: u64 = 2;
const HAS_USER: u64 = 4;
const EARLIER_AT: u32 = 3;
/// A producer's flags. The number of its batches lies below them.
const IS_DATED: u64 = 8;
const HAS_EPOCH: u64 = 16;
const HAS_TIMES: u64 = 32;
/// Since cluster version 7.
const HAS_STORED_AHEAD: u64 = 64;
/// Likewise. Its [`Via`] lies above the flags.
const VIA_AT: u32 = 7;

const USUAL_ROW_BYTES: usize = 48;
/// More than [`RowWriter::put_words`] can write for a usual row, with a word to spare.
const SCRATCH_BYTES: usize = 128;

pub(crate) fn pack_table(producers: &Producers, horizon: Uptime) -> proto::ProducerTable {
    let &Producers { ref table, leader_began, known_from, round, rewritten, awaited_chunks } =
        producers;
    let mut writer = RowWriter::default();
    writer.out.reserve(table.row_count() * USUAL_ROW_BYTES);
    let rows = table.rows().filter(|row| row.changed() >= horizon);
    rows.for_each(|row| writer.put_words(row));
    proto::ProducerTable {
        rows: writer.finish(),
        leader_start_offset: leader_began.map(|(end, _)| end.0),
        leader_start_seconds: leader_began.map_or(0, |(_, at)| at.0),
        known_from_offset: known_from.0,
        round,
        rewritten_seconds: rewritten.0,
        awaited_chunks,
        is_partial: false,
    }
}

/// Puts its rows into `table`.
pub(crate) fn unpack_table(
    proto: proto::ProducerTable,
    table: Table,
    census: &mut Census,
) -> Decoded<Producers> {
    let began = Uptime(proto.leader_start_seconds);
    let mut producers = Producers {
        table,
        leader_began: proto.leader_start_offset.map(|end| (Offset(end), began)),
        known_from: Offset(proto.known_from_offset),
        round: proto.round,
        rewritten: Uptime(proto.rewritten_seconds),
        awaited_chunks: proto.awaited_chunks,
    };
    read_rows(&proto.rows, |id, row| producers.put(id, &row, census))?;
    Ok(producers)
}

impl Format for Chunk {
    type Proto = proto::ProducerChunk;

    fn to_proto(&self) -> Self::Proto {
        let mut writer = RowWriter::default();
        self.rows.iter().for_each(|(id, row)| writer.put(*id, row));
        proto::ProducerChunk {
            number: Some(self.number),
            uptime_seconds: self.now.0,
            rows: writer.finish(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let mut rows = Vec::new();
        read_rows(&proto.rows, |id, row| rows.push((id, row)))?;
        Ok(Self { number: proto.number.ok_or(Malformed)?, now: Uptime(proto.uptime_seconds), rows })
    }
}

/// The values that were written last. The next are stored as differences from these.
#[derive(Default)]
struct Last {
    id: u64,
    user: UserKey,
    changed: u32,
    base: u64,
    append_time: u32,
}

#[derive(Default)]
pub(crate) struct RowWriter {
    out: Vec<u8>,
    last: Last,
}

impl RowWriter {
    pub fn put(&mut self, id: ProducerId, row: &Row) {
        let (Self { out, last }, &Row { user, changed, ref known, gap, ref earlier }) =
            (&mut *self, row);
        put(out, id.0 - last.id);
        let flags = flag(known.is_some(), KNOWN)
            | flag(gap.is_some(), HAS_GAP)
            | flag(user != last.user, HAS_USER);
        put(out, flags | (earlier.len() as u64) << EARLIER_AT);
        if user != last.user {
            out.extend_from_slice(&user.to_bytes());
        }
        put_signed(out, changed.0.wrapping_sub(last.changed).cast_signed().into());
        (last.id, last.user, last.changed) = (id.0, user, changed.0);
        if let Some((round, Gap { epoch, lowest, attempts, short_returns, latest, end, found })) =
            gap
        {
            [epoch.into(), lowest, latest].into_iter().for_each(|it| put_signed(out, it.into()));
            [round, attempts.into(), short_returns.into(), found.0]
                .into_iter()
                .for_each(|it| put(out, it.into()));
            put(out, end.0);
        }
        known.iter().chain(earlier).for_each(|producer| self.put_producer(producer, changed));
    }

    /// Writes the same bytes as `put`. Every replica writes all its rows at each cut, so a usual one is not unpacked.
    #[inline]
    fn put_words(&mut self, row: Words) {
        let Some(known) = row.usual().filter(|_| row.user() == self.last.user) else {
            return self.put(row.id(), &row.to_row());
        };
        let (last, batches) = (&mut self.last, known.batches());
        let start = self.out.len();
        self.out.extend_from_slice(&[0; SCRATCH_BYTES]);
        let mut out = Scratch { bytes: &mut self.out[start..], len: 0 };
        out.put(row.id().0 - last.id);
        out.put_byte(KNOWN);
        out.put_signed(row.changed().0.wrapping_sub(last.changed).cast_signed().into());
        out.put(
            batches.len() as u64 | flag(known.epoch != 0, HAS_EPOCH) | known.via.bits() << VIA_AT,
        );
        if known.epoch != 0 {
            out.put_signed(known.epoch.into());
        }
        out.put(known.next.cast_unsigned().into());
        out.put_signed(known.base.0.wrapping_sub(last.base).cast_signed());
        let mut end = out.len;
        for (count, fingerprint, step) in batches {
            out.put(count.into());
            out.put_word(fingerprint.into(), size_of::<u32>());
            // The oldest has no step.
            end = out.len;
            out.put(step.into());
        }
        self.out.truncate(start + end);
        (last.id, last.changed, last.base) = (row.id().0, row.changed().0, known.base.0);
    }

    fn put_producer(&mut self, producer: &Producer, changed: Uptime) {
        let (Self { out, last }, &Producer { epoch, overlaps_for, last_seen, next, base, .. }) =
            (self, producer);
        let count = producer.batches_and_steps().count();
        let is_dated = producer.batches.iter().any(|it| it.append_time != 0);
        let has_times = last_seen != changed || overlaps_for > 0;
        put(
            out,
            count as u64
                | producer.via.bits() << VIA_AT
                | flag(is_dated, IS_DATED)
                | flag(epoch != 0, HAS_EPOCH)
                | flag(has_times, HAS_TIMES)
                | flag(producer.stored_ahead > 0, HAS_STORED_AHEAD),
        );
        if epoch != 0 {
            put_signed(out, epoch.into());
        }
        if has_times {
            put(out, changed.0.wrapping_sub(last_seen.0).into());
            put(out, overlaps_for.into());
        }
        if producer.stored_ahead > 0 {
            put(out, producer.stored_ahead.into());
        }
        put(out, next.cast_unsigned().into());
        put_signed(out, base.0.wrapping_sub(last.base).cast_signed());
        last.base = base.0;
        for (at, (batch, step)) in producer.batches_and_steps().enumerate() {
            put(out, batch.count.into());
            out.extend_from_slice(&batch.fingerprint_bits().to_le_bytes());
            if is_dated {
                put_signed(
                    out,
                    batch.append_time.wrapping_sub(last.append_time).cast_signed().into(),
                );
                last.append_time = batch.append_time;
            }
            if at + 1 < count {
                put(out, step.into());
            }
        }
    }

    pub fn finish(self) -> Bytes {
        self.out.into_boxed_slice().into()
    }
}

/// Writes varints with no branch on their lengths, which in rows are too irregular for the processor to predict.
struct Scratch<'a> {
    bytes: &'a mut [u8],
    len: usize,
}

impl Scratch<'_> {
    #[inline(always)]
    fn put(&mut self, mut value: u64) {
        const GOES_ON: u64 = 0x8080_8080;
        let sevens =
            |it: u64| it & 0x7f | it << 1 & 0x7f00 | it << 2 & 0x7f_0000 | it << 3 & 0x7f00_0000;
        while value >> 28 != 0 {
            self.put_word(sevens(value) | GOES_ON, 4);
            value >>= 28;
        }
        let last = (sevens(value) | 1).ilog2() / 8;
        self.put_word(sevens(value) | GOES_ON >> (32 - 8 * last), last as usize + 1);
    }

    #[inline(always)]
    fn put_signed(&mut self, value: i64) {
        self.put(((value << 1) ^ (value >> 63)) as u64);
    }

    #[inline(always)]
    fn put_byte(&mut self, byte: u64) {
        self.put_word(byte, 1);
    }

    /// Keeps only the first `len` of its bytes.
    #[inline(always)]
    fn put_word(&mut self, word: u64, len: usize) {
        self.bytes[self.len..self.len + 8].copy_from_slice(&word.to_le_bytes());
        self.len += len;
    }
}

pub(crate) fn read_rows(mut bytes: &[u8], mut each: impl FnMut(ProducerId, Row)) -> Decoded<()> {
    let (mut last, mut least_step) = (Last::default(), 0);
    while !bytes.is_empty() {
        let step = take(&mut bytes).filter(|&step| step >= least_step);
        (last.id, least_step) = (step.and_then(|it| last.id.checked_add(it)).ok_or(Malformed)?, 1);
        each(ProducerId(last.id), take_row(&mut last, &mut bytes).ok_or(Malformed)?);
    }
    Ok(())
}

fn take_row(last: &mut Last, bytes: &mut &[u8]) -> Option<Row> {
    let flags = take(bytes).filter(|flags| flags >> EARLIER_AT <= MOST_LEADERS as u64)?;
    if flags & HAS_USER != 0 {
        last.user = UserKey::from_bytes(plain(bytes)?);
    }
    last.changed = last.changed.wrapping_add_signed(signed(bytes)?);
    // No horizon could ever pass the very last second.
    let changed = Some(Uptime(last.changed)).filter(|it| it.0 < u32::MAX)?;
    let mut row = Row { user: last.user, changed, ..Row::default() };
    if flags & HAS_GAP != 0 {
        let (epoch, lowest, latest) = (signed(bytes)?, signed(bytes)?, signed(bytes)?);
        let (round, attempts, short_returns) =
            (unsigned(bytes)?, unsigned(bytes)?, unsigned(bytes)?);
        let (found, end) = (Uptime(unsigned(bytes)?), Offset(take(bytes)?));
        row.gap = Some((round, Gap { epoch, lowest, attempts, short_returns, latest, end, found }));
    }
    if flags & KNOWN != 0 {
        row.known = Some(take_producer(last, bytes)?);
    }
    for _ in 0..flags >> EARLIER_AT {
        row.earlier.push(take_producer(last, bytes)?);
    }
    Some(row)
}

fn take_producer(last: &mut Last, bytes: &mut &[u8]) -> Option<Producer> {
    let flags = take(bytes).filter(|&flags| flags >> VIA_AT < 1 << Via::BITS)?;
    let count = Some((flags % IS_DATED) as usize).filter(|it| (1..=REMEMBERED).contains(it))?;
    let epoch = if flags & HAS_EPOCH != 0 { signed(bytes)? } else { 0 };
    let (age, overlaps_for) =
        if flags & HAS_TIMES != 0 { (unsigned(bytes)?, unsigned(bytes)?) } else { (0, 0) };
    let stored_ahead = if flags & HAS_STORED_AHEAD != 0 { unsigned(bytes)? } else { 0 };
    let next = unsigned(bytes)?;
    last.base = last.base.wrapping_add_signed(take_signed(bytes)?);
    let (mut batches, mut steps_back) = ([Content::default(); REMEMBERED], [0; REMEMBERED - 1]);
    for (at, batch) in batches[..count].iter_mut().enumerate() {
        batch.count = unsigned(bytes).filter(|&records| records > 0)?;
        batch.fingerprint = NonZeroU32::new(u32::from_le_bytes(plain(bytes)?)).map(Fingerprint);
        if flags & IS_DATED != 0 {
            last.append_time = last.append_time.wrapping_add_signed(signed(bytes)?);
            batch.append_time = last.append_time;
        }
        if at + 1 < count {
            steps_back[at] = unsigned(bytes)?;
        }
    }
    let (last_seen, base) = (Uptime(last.changed.wrapping_sub(age)), Offset(last.base));
    let via = Via::from_bits(flags >> VIA_AT);
    Some(Producer {
        epoch,
        overlaps_for,
        last_seen,
        next,
        stored_ahead,
        via,
        batches,
        base,
        steps_back,
    })
}

#[inline(always)]
pub(crate) fn plain<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[inline(always)]
pub(crate) fn unsigned<T: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<T> {
    take(bytes)?.try_into().ok()
}

#[inline(always)]
pub(crate) fn signed<T: TryFrom<i64>>(bytes: &mut &[u8]) -> Option<T> {
    take_signed(bytes)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_row_is_written_the_same_whether_or_not_it_is_unpacked() {
        let mut dice = StdRng::seed_from_u64(1);
        // Numbers of every length, up to so many bits.
        let mut up_to = |bits: u32| dice.random::<u64>() >> dice.random_range(64 - bits..64);
        let mut usual = 0;
        for _ in 0..2000 {
            let (mut direct, mut unpacked, mut id) =
                (RowWriter::default(), RowWriter::default(), 0);
            for _ in 0..4 {
                id += up_to(62);
                let (changed, mut batches) =
                    (Uptime(up_to(32) as u32), [Content::default(); REMEMBERED]);
                for batch in &mut batches[..=up_to(8) as usize % REMEMBERED] {
                    batch.count = up_to(10) as u32 + 1;
                    batch.fingerprint = NonZeroU32::new(up_to(32) as u32).map(Fingerprint);
                }
                let known = Some(Producer {
                    epoch: up_to(16) as i16,
                    overlaps_for: (up_to(16) >> 15) as u16,
                    last_seen: changed,
                    next: up_to(31) as i32,
                    stored_ahead: (up_to(16) >> 15) as u32,
                    via: Via::from_bits(up_to(10)),
                    batches,
                    base: Offset(up_to(64)),
                    steps_back: std::array::from_fn(|_| up_to(23) as u32),
                });
                let user = UserKey::from_bits((up_to(16) >> 15) as u32);
                let row = Row { user, changed, known, ..Row::default() };
                let words = row.to_words(ProducerId(id));
                usual += usize::from(Words(&words).usual().is_some());
                direct.put_words(Words(&words));
                unpacked.put(ProducerId(id), &row);
            }
            assert_eq!(direct.finish(), unpacked.finish());
        }
        assert!((6000..7900).contains(&usual), "{usual}");
    }
}
