//! One producer's last five batches in one partition.

use weir_types::{Fingerprint, Offset, Reuse, Sequence, Timestamp, Via};

use super::Uptime;
use crate::gaps::{precedes, wrapped};

/// As many batches as a Kafka producer may have in flight on one connection.
pub(crate) const REMEMBERED: usize = 5;

/// What is remembered of a batch, besides its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Content {
    /// How many records it has.
    pub count: u32,
    /// `None` before cluster version 4. Any records are then taken for the same.
    pub fingerprint: Option<Fingerprint>,
    /// The low bits of the time that the broker gave it, in milliseconds. Zero if it gave none, and
    /// before cluster version 4.
    pub append_time: u32,
}

impl Content {
    #[inline]
    pub fn new(count: u32, fingerprint: Option<Fingerprint>, time: Option<Timestamp>) -> Self {
        Self { count, fingerprint, append_time: fingerprint.and(time).map_or(0, |it| it.0 as u32) }
    }

    /// Zero if it has none.
    #[inline]
    pub fn fingerprint_bits(self) -> u32 {
        self.fingerprint.map_or(0, |it| it.0.get())
    }

    /// No sealed record says how new its leader was, and an old id does not say whether it is KafkaJS's.
    /// Only a batch that is taken for that client's heeds the doubt.
    pub fn in_doubt(self) -> Self {
        let in_doubt = |it: Fingerprint| it.noting(Some(Reuse::Possible)).remembered(true);
        Self { fingerprint: self.fingerprint.map(in_doubt), ..self }
    }

    fn is_same_as(self, other: Self) -> bool {
        let fingerprints = self.fingerprint.zip(other.fingerprint);
        self.count == other.count
            && fingerprints.is_none_or(|(one, other)| one.has_same_records_as(other))
    }

    fn millis_before(self, retry: Self) -> i32 {
        let are_dated = self.append_time != 0 && retry.append_time != 0;
        if are_dated { retry.append_time.wrapping_sub(self.append_time).cast_signed() } else { 0 }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Producer {
    pub epoch: i16,
    /// Only `version_6` sets this, and while it is set no batch is taken for a retry.
    pub overlaps_for: u16,
    pub last_seen: Uptime,
    /// The sequence number at which its next batch must begin.
    pub next: i32,
    /// It has reused numbers, and so many from `next` on were stored before that. Since cluster version 7.
    pub stored_ahead: u32,
    /// Where it sent its newest batch.
    pub via: Via,
    /// Its last batches, newest first. Unused places have no records.
    pub batches: [Content; REMEMBERED],
    /// Where the newest went.
    pub base: Offset,
    /// How far each of the others lies before the one after it.
    pub steps_back: [u32; REMEMBERED - 1],
}

/// A stored batch that has the sequence and the records of a later one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FirstCopy {
    pub base: Offset,
    /// How many milliseconds earlier the broker dated it.
    pub earlier_by: i32,
    /// The later one need not be its retry. See `reuse`.
    pub is_in_doubt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Written {
    first: i32,
    content: Content,
    base: Offset,
}

impl Producer {
    pub fn new(batch: Sequence, content: Content, base: Offset, now: Uptime) -> Self {
        let (batches, steps_back) = Default::default();
        let mut producer = Self {
            epoch: batch.epoch,
            overlaps_for: 0,
            last_seen: now,
            next: batch.first,
            stored_ahead: 0,
            via: Via::default(),
            batches,
            base,
            steps_back,
        };
        producer.remember(content, base, now);
        producer
    }

    /// From a sealed batch that does not continue what is `known` of its producer.
    pub fn recalled(
        batch: Sequence,
        content: Content,
        base: Offset,
        now: Uptime,
        known: Option<&Self>,
    ) -> Self {
        let producer = Self::new(batch, content, base, now);
        match known {
            Some(known) => producer.in_place_of(known),
            // Those before it may lie in a hole, and be sent again ahead of its own retry.
            None => producer.reaching_back_to(0),
        }
    }

    /// For one with a single batch, which has reused numbers of `known`. It keeps the lowest and the highest of those.
    pub fn in_place_of(self, known: &Self) -> Self {
        if self.epoch != known.epoch {
            return self;
        }
        let (highest, lowest) = (known.highest(), known.lowest());
        let ahead = if precedes(self.next, highest) { highest.wrapping_sub(self.next) } else { 0 };
        let producer = Self { stored_ahead: wrapped(ahead).cast_unsigned(), ..self };
        if precedes(lowest, producer.lowest()) {
            producer.reaching_back_to(lowest)
        } else {
            producer
        }
    }

    /// For one with a single batch. The numbers before that count as one more, for which no retry is taken.
    pub fn reaching_back_to(mut self, lowest: i32) -> Self {
        let count = wrapped(self.lowest().wrapping_sub(lowest)).cast_unsigned();
        if count > 0 {
            self.batches[1] = Content::new(count, Some(Fingerprint::OF_NO_BATCH), None);
        }
        self
    }

    /// Where the oldest of its last batches begins.
    pub fn lowest(&self) -> i32 {
        self.recent().last().map_or(self.next, |it| it.first)
    }

    /// The number after the highest that is stored.
    pub fn highest(&self) -> i32 {
        wrapped(self.next.wrapping_add_unsigned(self.stored_ahead))
    }

    /// Its next batch went to `base`.
    #[inline]
    pub fn remember(&mut self, content: Content, base: Offset, now: Uptime) {
        let [a, b, c, d, _] = self.batches;
        let none = Content::default();
        let [p, q, r, _] = self.steps_back;
        (self.batches, self.steps_back) = match u32::try_from(base.0.wrapping_sub(self.base.0)) {
            Ok(step) => ([content, a, b, c, d], [step, p, q, r]),
            // Four billion records have come since the earlier ones. No retry is that late.
            Err(_) => ([content, none, none, none, none], [0; REMEMBERED - 1]),
        };
        self.next = wrapped(self.next.wrapping_add_unsigned(content.count));
        self.stored_ahead = self.stored_ahead.saturating_sub(content.count);
        self.overlaps_for = self.overlap_left(now);
        (self.base, self.last_seen) = (base, now);
    }

    /// Takes its newest batches back until one `is_kept`. Returns whether any is left.
    /// An older one that is lost keeps its place, but no retry is taken for it.
    pub fn go_back_to(&mut self, is_kept: impl Fn(Offset) -> bool) -> bool {
        while self.recent().next().is_some_and(|it| !is_kept(it.base)) {
            let ([newest, a, b, c, d], [step, p, q, r]) = (self.batches, self.steps_back);
            (self.batches, self.steps_back) = ([a, b, c, d, Content::default()], [p, q, r, 0]);
            self.next = wrapped(self.next.wrapping_sub_unsigned(newest.count));
            self.base = Offset(self.base.0.saturating_sub(step.into()));
        }
        self.disown(|base| !is_kept(base));
        self.recent().next().is_some()
    }

    /// These batches keep their places, but no retry is taken for one.
    pub fn disown(&mut self, is_gone: impl Fn(Offset) -> bool) {
        let before = self.clone();
        for (content, written) in self.batches.iter_mut().zip(before.recent()) {
            if is_gone(written.base) {
                content.fingerprint = Some(Fingerprint::OF_NO_BATCH);
            }
        }
    }

    /// Forgets its batches before that offset. Returns whether any is left.
    pub fn keep_from(&mut self, from: Offset) -> bool {
        let kept = self.recent().take_while(|it| it.base >= from).count();
        self.batches[kept..].fill(Content::default());
        kept > 0
    }

    /// Forgets its oldest batches, as far as `others` have them too. It keeps its newest.
    pub fn leave_to(&mut self, others: &[Self]) {
        let is_elsewhere = |own: &Written| {
            others
                .iter()
                .rev()
                .filter(|it| it.epoch == self.epoch)
                .flat_map(Self::recent)
                .any(|it| it == *own)
        };
        let oldest = self.recent().filter(|it| !is_elsewhere(it)).last();
        self.keep_from(oldest.map_or(self.base, |it| it.base));
    }

    /// Newest first, each with how far the one before it lies back.
    #[inline]
    pub fn batches_and_steps(&self) -> impl Iterator<Item = (Content, u32)> {
        let used = self.batches.iter().take_while(|content| content.count > 0).count();
        (0..used)
            .map(move |at| (self.batches[at], if at + 1 < used { self.steps_back[at] } else { 0 }))
    }

    /// Where its next batch begins, if that is past this one.
    pub fn next_past(&self, batch: Sequence) -> Option<i32> {
        (self.epoch == batch.epoch && precedes(batch.first, self.next)).then_some(self.next)
    }

    /// This very batch, if it is one of the last five.
    pub fn find(&self, batch: Sequence, content: Content) -> Option<FirstCopy> {
        let is_same = |it: &Written| it.first == batch.first && it.content.is_same_as(content);
        let copy = self
            .recent()
            .find(is_same)
            .filter(|_| self.epoch == batch.epoch && self.overlaps_for == 0)?;
        Some(FirstCopy {
            base: copy.base,
            earlier_by: copy.content.millis_before(content),
            is_in_doubt: copy.content.fingerprint.is_some_and(Fingerprint::is_in_doubt),
        })
    }

    /// Whether a restore lost this batch, but kept a later one.
    pub fn lacks(&self, batch: Sequence) -> bool {
        let spans = |it: Written| {
            wrapped(batch.first.wrapping_sub(it.first)).cast_unsigned() < it.content.count
        };
        self.epoch == batch.epoch && self.lost().any(spans)
    }

    /// Whether a restore lost a batch that may be in flight ahead of this one.
    pub fn lacks_one_before(&self, batch: Sequence) -> bool {
        let last = |it: Written| wrapped(it.first.wrapping_add_unsigned(it.content.count - 1));
        self.epoch == batch.epoch && self.lost().any(|it| precedes(last(it), batch.first))
    }

    /// Whether one of its last batches is aborted or lost.
    pub fn has_disowned_one(&self) -> bool {
        self.lost().next().is_some()
    }

    fn lost(&self) -> impl Iterator<Item = Written> {
        self.recent().filter(|it| it.content.fingerprint == Some(Fingerprint::OF_NO_BATCH))
    }

    /// Where the oldest of its last five batches went, if it has written so many.
    pub fn fifth_last(&self) -> Option<Offset> {
        Some(self.recent().nth(REMEMBERED - 1)?.base)
    }

    /// Its last batches, newest first.
    fn recent(&self) -> impl Iterator<Item = Written> {
        let (mut first, mut base) = (self.next, self.base);
        let steps = [0].into_iter().chain(self.steps_back);
        let used = self.batches.into_iter().take_while(|content| content.count > 0);
        used.zip(steps).map(move |(content, step)| {
            first = wrapped(first.wrapping_sub_unsigned(content.count));
            base = Offset(base.0.saturating_sub(step.into()));
            Written { first, content, base }
        })
    }
}
