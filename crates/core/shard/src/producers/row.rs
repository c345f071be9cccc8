//! All that a partition knows of one producer, and how that lies in memory.
//!
//! | words | hold |
//! |---|---|
//! | 1 | the producer's id |
//! | 1 | when the row last changed, its user, and which of the following it has |
//! | 2, and 1 for each batch | its last batches. Unusual ones take twice as many words. From the second on, there is room for five. |
//! | 4 | its attempts at a batch that skips ahead |
//! | as many again for each, and 1 | its last batches under earlier leaders, and the time of the oldest |
//!
//! So a producer that has written one batch takes 40 bytes, and one that has written more takes 72.

use std::num::NonZeroU32;

use smallvec::SmallVec;
use weir_types::{Fingerprint, Offset, ProducerId, Sequence, UserKey, Via};

use super::Uptime;
use super::ageing::Clock;
use super::producer::{Content, Producer, REMEMBERED};
use crate::gaps::attempts::Gap;
use crate::gaps::wrapped;

/// A row keeps the batches of no more earlier leaders than this.
pub(crate) const MOST_LEADERS: usize = 32;
/// What a row takes once its producer has written twice, unless it has something rare.
pub(super) const USUAL_BYTES: usize = (4 + REMEMBERED) * size_of::<u64>();

const KNOWN: u64 = 1 << 56;
const HAS_GAP: u64 = 1 << 57;
const HAS_EARLIER: u64 = 1 << 58;
/// Some batches under an earlier leader have no time of their own, because it is the row's.
const SHARES_TIME: u64 = 1 << 59;

/// Where in a row its known producer has the following.
const KNOWN_HEAD: usize = 3;
/// These share a word with a producer's next sequence number and its epoch.
const BATCH_COUNT_AT: u32 = 48;
const BATCH_COUNT: u64 = 0b111 << BATCH_COUNT_AT;
/// Each batch takes two words.
const WIDE: u64 = 1 << 51;
/// A word with `last_seen` and `overlaps_for` comes before the batches.
const HAS_TIMES: u64 = 1 << 52;
/// So does one with `stored_ahead`.
const HAS_STORED_AHEAD: u64 = 1 << 53;
const VIA_AT: u32 = u64::BITS - Via::BITS;
/// A batch of one word has its fingerprint, so many bits for its count, and the rest for its step.
const COUNT_BITS: u32 = 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct Row {
    /// Whose share of the table it takes.
    pub user: UserKey,
    pub changed: Uptime,
    /// `None` if the partition does not know where the producer's next batch begins.
    pub known: Option<Producer>,
    /// With the partition's round in which the attempts were made.
    pub gap: Option<(u32, Gap)>,
    /// Oldest first. These are kept only to answer retries.
    pub earlier: Vec<Producer>,
}

/// A row as it lies in a table.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Words<'a>(pub &'a [u64]);

type Buffer = SmallVec<[u64; 24]>;

impl Row {
    pub fn keep_for_retries(&mut self, producer: Producer) {
        if self.earlier.len() >= MOST_LEADERS {
            let oldest = (0..self.earlier.len()).min_by_key(|&at| self.earlier[at].base);
            self.earlier.remove(oldest.expect("there are some"));
        }
        self.earlier.push(producer);
    }

    /// The producer may have written batches that the partition never saw.
    pub fn forget_next_sequence(&mut self) {
        if let Some(producer) = self.known.take() {
            self.keep_for_retries(producer);
        }
    }

    /// Only a known producer's, since a later retry of those is refused as stale, and not stored again.
    pub fn drop_lapsed(&mut self, clock: Clock) {
        if self.known.is_some() {
            self.earlier.retain(|it| it.last_seen >= clock.earliest_retry());
        }
    }

    pub fn producers(&self) -> impl Iterator<Item = &Producer> {
        self.known.iter().chain(&self.earlier)
    }

    pub fn producers_mut(&mut self) -> impl Iterator<Item = &mut Producer> {
        self.known.iter_mut().chain(&mut self.earlier)
    }

    pub fn to_words(&self, id: ProducerId) -> Buffer {
        let flags = flag(self.known.is_some(), KNOWN)
            | flag(self.gap.is_some(), HAS_GAP)
            | flag(!self.earlier.is_empty(), HAS_EARLIER)
            | flag(self.earlier.iter().any(|it| it.last_seen == self.changed), SHARES_TIME);
        let mut out = Buffer::from_slice(&[id.0, join(self.changed.0, self.user.bits()) | flags]);
        if let Some(producer) = &self.known {
            put_producer(producer, self.changed, &mut out);
            out.resize(out.len() + unused_words(out[KNOWN_HEAD]), 0);
        }
        if let Some((round, gap)) = self.gap {
            let Gap { epoch, lowest, attempts, short_returns, latest, end, found } = gap;
            let [a, b] = epoch.to_le_bytes();
            out.push(end.0);
            out.push(join(lowest.cast_unsigned(), latest.cast_unsigned()));
            out.push(join(found.0, u32::from_le_bytes([a, b, attempts, short_returns])));
            out.push(round.into());
        }
        self.earlier.iter().for_each(|producer| put_producer(producer, self.changed, &mut out));
        out.extend(self.earlier.iter().map(|it| it.last_seen.0.into()).min());
        out
    }
}

impl Words<'_> {
    #[inline]
    pub fn id(self) -> ProducerId {
        ProducerId(self.0[0])
    }

    #[inline]
    pub fn changed(self) -> Uptime {
        Uptime(self.0[1] as u32)
    }

    #[inline]
    pub fn user(self) -> UserKey {
        UserKey::from_bits(split(self.0[1]).1)
    }

    /// What it keeps of earlier leaders: one for each batch, and one for each leader.
    #[inline]
    pub fn earlier_weight(self) -> usize {
        if self.0[1] & HAS_EARLIER == 0 {
            return 0;
        }
        self.to_row().earlier.iter().map(|it| 1 + it.batches_and_steps().count()).sum()
    }

    /// Whether its last word still has the time of its oldest batches, as it would after a restart.
    pub fn has_its_oldest_time(self) -> bool {
        let oldest = self.to_row().earlier.iter().map(|it| u64::from(it.last_seen.0)).min();
        oldest.is_none_or(|it| self.0.last() == Some(&it))
    }

    /// `None` unless it is of a known producer, and has nothing rare.
    #[inline(always)]
    pub fn usual(&self) -> Option<Usual<'_>> {
        let &[_, head, base, producer, ref batches @ ..] = self.0 else { return None };
        let is_usual = head & (KNOWN | HAS_GAP | HAS_EARLIER) == KNOWN
            && producer & (WIDE | HAS_TIMES | HAS_STORED_AHEAD) == 0;
        is_usual.then(|| Usual {
            epoch: split(producer).1 as i16,
            next: producer as i32,
            via: Via::from_bits(producer >> VIA_AT),
            base: Offset(base),
            batches: &batches[..batch_count(producer)],
        })
    }

    pub fn to_row(self) -> Row {
        let (changed, flags, rest) = (self.changed(), self.0[1], &mut &self.0[2..]);
        let known = (flags & KNOWN != 0).then(|| take_producer(rest, changed));
        if known.is_some() {
            *rest = &rest[unused_words(self.0[KNOWN_HEAD])..];
        }
        let gap = (flags & HAS_GAP != 0).then(|| {
            let (end, (lowest, latest)) = (Offset(take(rest)), split(take(rest)));
            let (lowest, latest) = (lowest.cast_signed(), latest.cast_signed());
            let (found, small) = split(take(rest));
            let [a, b, attempts, short_returns] = small.to_le_bytes();
            let (epoch, found) = (i16::from_le_bytes([a, b]), Uptime(found));
            (take(rest) as u32, Gap { epoch, lowest, attempts, short_returns, latest, end, found })
        });
        let earlier = std::iter::from_fn(|| (rest.len() > 1).then(|| take_producer(rest, changed)));
        Row { user: self.user(), changed, known, gap, earlier: earlier.collect() }
    }
}

/// The known producer of a row, read where it lies.
pub(crate) struct Usual<'a> {
    pub epoch: i16,
    pub next: i32,
    pub via: Via,
    pub base: Offset,
    batches: &'a [u64],
}

impl Usual<'_> {
    /// Newest first: each one's count of records, the bits of its fingerprint, and its step.
    #[inline(always)]
    pub fn batches(&self) -> impl ExactSizeIterator<Item = (u32, u32, u32)> {
        self.batches.iter().map(|&word| {
            let (fingerprint, rest) = split(word);
            (rest & ((1 << COUNT_BITS) - 1), fingerprint, rest >> COUNT_BITS)
        })
    }
}

/// What a row must meet to take a batch without being unpacked.
pub(super) struct Steady {
    /// Its last batch lies here or later.
    pub base: Offset,
    /// It has changed since.
    pub changed: Uptime,
    /// It holds no batches of an earlier leader from before this.
    pub earlier: Uptime,
    /// Its last batch came this way.
    pub via: Via,
}

/// Remembers a batch that continues two others or more, as nearly all do. Returns false, and changes nothing,
/// if anything else is to be done.
#[inline(always)]
pub(super) fn continue_in_place(
    words: &mut [u64],
    steady: Steady,
    (batch, content): (Sequence, Content),
    base: Offset,
    now: Uptime,
) -> bool {
    let [_, head, last_base, producer, rest @ ..] = words else { return false };
    let expected = join(batch.first.cast_unsigned(), batch.epoch.cast_unsigned().into())
        | steady.via.bits() << VIA_AT;
    // Unpacking also tidies what is kept of earlier leaders. Version 6 does that below five batches,
    // and every replica must do it at the same batch (I1).
    let fewest = if *head & HAS_EARLIER == 0 { 2 } else { REMEMBERED };
    let is_steady = *head & (KNOWN | HAS_GAP) == KNOWN
        && *producer & !(WIDE | BATCH_COUNT) == expected
        && batch_count(*producer) >= fewest
        && *last_base >= steady.base.0
        && *head as u32 >= steady.changed.0
        && (*head & SHARES_TIME == 0 || *head as u32 == now.0)
        && (*head & HAS_EARLIER == 0 || rest[rest.len() - 1] >= steady.earlier.0.into());
    let (true, Ok(step)) = (is_steady, u32::try_from(base.0.wrapping_sub(*last_base))) else {
        return false;
    };
    if *producer & WIDE != 0 {
        rest.copy_within(..2 * REMEMBERED - 2, 2);
        rest[..2].copy_from_slice(&wide(content, step));
    } else if let Some(word) = narrow(content, step) {
        rest.copy_within(..REMEMBERED - 1, 1);
        rest[0] = word;
    } else {
        return false;
    }
    let next = wrapped(batch.first.wrapping_add_unsigned(content.count));
    *producer += flag(batch_count(*producer) < REMEMBERED, 1 << BATCH_COUNT_AT);
    *producer = join(next.cast_unsigned(), split(*producer).1);
    (*head, *last_base) = (join(now.0, split(*head).1), base.0);
    true
}

#[inline]
fn batch_count(head: u64) -> usize {
    ((head & BATCH_COUNT) >> BATCH_COUNT_AT) as usize
}

/// What a known producer keeps free for its next batches. A row that grows moves half of its page.
fn unused_words(head: u64) -> usize {
    match batch_count(head) {
        ..=1 => 0,
        count => (REMEMBERED - count) * if head & WIDE == 0 { 1 } else { 2 },
    }
}

fn put_producer(producer: &Producer, changed: Uptime, out: &mut Buffer) {
    let &Producer { epoch, overlaps_for, last_seen, next, stored_ahead, base, .. } = producer;
    let batches = || producer.batches_and_steps();
    let is_wide = batches().any(|(content, step)| narrow(content, step).is_none());
    let has_times = last_seen != changed || overlaps_for > 0;
    out.push(base.0);
    out.push(
        join(next.cast_unsigned(), epoch.cast_unsigned().into())
            | (batches().count() as u64) << BATCH_COUNT_AT
            | producer.via.bits() << VIA_AT
            | flag(is_wide, WIDE)
            | flag(has_times, HAS_TIMES)
            | flag(stored_ahead > 0, HAS_STORED_AHEAD),
    );
    if has_times {
        out.push(join(last_seen.0, overlaps_for.into()));
    }
    if stored_ahead > 0 {
        out.push(stored_ahead.into());
    }
    for (content, step) in batches() {
        match narrow(content, step).filter(|_| !is_wide) {
            Some(word) => out.push(word),
            None => out.extend_from_slice(&wide(content, step)),
        }
    }
}

fn take_producer(words: &mut &[u64], changed: Uptime) -> Producer {
    let (base, head) = (Offset(take(words)), take(words));
    let (last_seen, overlaps_for) =
        if head & HAS_TIMES != 0 { split(take(words)) } else { (changed.0, 0) };
    let stored_ahead = if head & HAS_STORED_AHEAD != 0 { take(words) as u32 } else { 0 };
    let (mut batches, mut steps) = ([Content::default(); REMEMBERED], [0; REMEMBERED]);
    for at in 0..batch_count(head) {
        let (fingerprint, rest) = split(take(words));
        let (count, (step, append_time)) = match head & WIDE {
            0 => (rest & ((1 << COUNT_BITS) - 1), (rest >> COUNT_BITS, 0)),
            _ => (rest, split(take(words))),
        };
        let fingerprint = NonZeroU32::new(fingerprint).map(Fingerprint);
        (batches[at], steps[at]) = (Content { count, fingerprint, append_time }, step);
    }
    let [steps_back @ .., _] = steps;
    Producer {
        epoch: split(head).1 as i16,
        overlaps_for: overlaps_for as u16,
        last_seen: Uptime(last_seen),
        next: head as i32,
        stored_ahead,
        via: Via::from_bits(head >> VIA_AT),
        batches,
        base,
        steps_back,
    }
}

#[inline]
fn narrow(content: Content, step: u32) -> Option<u64> {
    let fits = content.count >> COUNT_BITS | step >> (32 - COUNT_BITS) | content.append_time == 0;
    fits.then(|| join(content.fingerprint_bits(), content.count | step << COUNT_BITS))
}

#[inline]
fn wide(content: Content, step: u32) -> [u64; 2] {
    [join(content.fingerprint_bits(), content.count), join(step, content.append_time)]
}

fn take(words: &mut &[u64]) -> u64 {
    *words.split_off_first().expect("a row has all that its flags announce")
}

pub(crate) fn flag(is_set: bool, bit: u64) -> u64 {
    if is_set { bit } else { 0 }
}

#[inline]
fn join(low: u32, high: u32) -> u64 {
    u64::from(low) | u64::from(high) << 32
}

#[inline]
fn split(word: u64) -> (u32, u32) {
    (word as u32, (word >> 32) as u32)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_row_takes_batches_in_place_just_as_it_would_unpacked() {
        let (mut dice, id, now) = (StdRng::seed_from_u64(1), ProducerId(7), Uptime(9));
        for (records, earlier) in [(3, 0), (3, 2), (5000, 0), (5000, 2)] {
            let mut content = || Content::new(records, Some(Fingerprint(dice.random())), None);
            let batch =
                |number: u32| Sequence { producer: id, epoch: 2, first: (number * records) as i32 };
            let first = Producer::new(batch(0), content(), Offset(0), now);
            let in_place_from = if earlier == 0 { 2 } else { REMEMBERED as u32 };
            let earlier = vec![first.clone(); earlier];
            let mut row = Row { changed: now, known: Some(first), earlier, ..Row::default() };
            let mut words = row.to_words(id);
            for number in 1..9 {
                let (content, base) = (content(), Offset(u64::from(number * number * records)));
                row.known.as_mut().unwrap().remember(content, base, now);
                let steady =
                    Steady { base: Offset(0), changed: now, earlier: now, via: Via::default() };
                let is_in_place =
                    continue_in_place(&mut words, steady, (batch(number), content), base, now);
                assert_eq!(is_in_place, number >= in_place_from);
                if !is_in_place {
                    words = row.to_words(id);
                }
                assert_eq!(format!("{:?}", Words(&words).to_row()), format!("{row:?}"));
                assert_eq!(words.len(), row.to_words(id).len());
            }
        }
    }
}
