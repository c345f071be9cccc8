//! Kafka's record batch, format v2: the unit that Weir stores and serves.
//!
//! A batch is kept as its producer sent it. Only its base offset and leader epoch are stamped,
//! and the batch's own checksum covers neither. Only compaction rewrites one (`batch::sparse`).

pub mod bad_batch;
pub mod builder;
pub mod compression;
pub mod linked;
pub mod lz4;
pub mod marker;
pub mod reading;
pub mod record;
pub mod sparse;
pub mod stripped;
pub mod validation;

use std::num::NonZeroU32;

use bytes::{Bytes, BytesMut};
use twox_hash::XxHash32;

use crate::{
    ArrivalTime, Flow, LeaderEpoch, Offset, Pipelining, ProducerId, Timestamp, UserKey, Via, crc32c,
};

/// Where each field of the header starts.
pub(crate) mod at {
    pub const BASE_OFFSET: usize = 0;
    pub const LENGTH: usize = 8;
    pub const LEADER_EPOCH: usize = 12;
    pub const MAGIC: usize = 16;
    pub const CRC: usize = 17;
    pub const ATTRIBUTES: usize = 21;
    pub const LAST_OFFSET_DELTA: usize = 23;
    pub const BASE_TIMESTAMP: usize = 27;
    pub const MAX_TIMESTAMP: usize = 35;
    pub const PRODUCER_ID: usize = 43;
    pub const PRODUCER_EPOCH: usize = 51;
    pub const BASE_SEQUENCE: usize = 53;
    pub const RECORD_COUNT: usize = 57;
    pub const RECORDS: usize = 61;
}

/// What the header's `MAGIC` field must say.
pub(crate) const FORMAT_V2: u8 = 2;

/// The bits of the attributes field.
pub(crate) mod attribute {
    pub const COMPRESSION: u16 = 0b111;
    pub const LOG_APPEND_TIME: u16 = 1 << 3;
    pub const TRANSACTIONAL: u16 = 1 << 4;
    pub const CONTROL: u16 = 1 << 5;
}

/// A batch that has passed [`Batch::validate`], so that every consumer can read it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub(crate) bytes: Bytes,
    pub(crate) fingerprint: Option<Fingerprint>,
    pub(crate) user: UserKey,
    pub(crate) flow: Flow,
    /// Only if some record ages from it.
    pub(crate) arrival: Option<ArrivalTime>,
    pub(crate) is_first_attempt: bool,
    pub(crate) is_linked: bool,
    pub(crate) may_be_proxied: bool,
    pub(crate) via: Via,
}

impl Batch {
    pub fn view(&self) -> BatchView<'_> {
        BatchView(&self.bytes)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// With memory of its own, so that it keeps nothing else alive.
    #[must_use]
    pub fn copied(self) -> Self {
        Self { bytes: Bytes::copy_from_slice(&self.bytes), ..self }
    }

    /// In the next bytes of `block`, which must be empty.
    #[must_use]
    #[inline]
    pub fn copied_to(self, block: &mut BytesMut) -> Self {
        debug_assert!(block.is_empty());
        block.extend_from_slice(&self.bytes);
        Self { bytes: block.split().freeze(), ..self }
    }

    /// If it lies in `original`, it is from now on the same part of `copy`.
    pub fn move_to_copy(&mut self, original: &[u8], copy: &Bytes) {
        if let Some(start) = original.element_offset(&self.bytes[0]) {
            self.bytes = copy.slice(start..start + self.bytes.len());
        }
    }

    /// `None` unless the producer is idempotent.
    pub fn fingerprint(&self) -> Option<Fingerprint> {
        self.fingerprint
    }

    /// Whose share of the producers' table it takes.
    #[inline]
    pub fn user(&self) -> UserKey {
        self.user
    }

    #[must_use]
    #[inline]
    pub fn sent_by(self, user: UserKey) -> Self {
        Self { user, ..self }
    }

    #[inline]
    pub fn flow(&self) -> Flow {
        self.flow
    }

    #[inline]
    pub fn set_flow(&mut self, flow: Flow) {
        self.flow = flow;
    }

    /// Whether it is known that its connection has not refused it before. Since cluster version 7.
    #[inline]
    pub fn is_first_attempt(&self) -> bool {
        self.is_first_attempt
    }

    #[inline]
    pub fn set_first_attempt(&mut self, is_first_attempt: bool) {
        self.is_first_attempt = is_first_attempt;
    }

    #[inline]
    pub fn via(&self) -> Via {
        self.via
    }

    #[inline]
    pub fn set_via(&mut self, via: Via) {
        self.via = via;
    }

    /// Whether its client is in this broker's zone, so that a follower may pass it on to the leader.
    #[inline]
    pub fn may_be_proxied(&self) -> bool {
        self.may_be_proxied
    }

    #[inline]
    pub fn set_may_be_proxied(&mut self, may_be_proxied: bool) {
        self.may_be_proxied = may_be_proxied;
    }

    /// Notes that its producer reuses sequences. The bytes stay as they are.
    #[must_use]
    #[inline]
    pub fn noting(self, reuse: Option<Reuse>) -> Self {
        Self { fingerprint: self.fingerprint.map(|it| it.noting(reuse)), ..self }
    }

    /// The batch as it is judged and stored when this user sends it. A producer id that is another's
    /// is replaced, so that nobody can take up the sequence numbers of somebody else's producer.
    #[must_use]
    #[inline]
    pub fn in_name_of(self, user: &str, has_an_old_id: bool) -> Self {
        let Some(Sequence { producer, .. }) = self.view().sequence() else { return self };
        let own = if has_an_old_id { producer.adopted_by(user) } else { producer.in_name_of(user) };
        if own == producer {
            return self;
        }
        let mut bytes = self.bytes.to_vec();
        put(&mut bytes, at::PRODUCER_ID, own.0.to_be_bytes());
        renew_checksum(&mut bytes);
        Self { bytes: bytes.into(), ..self }
    }
}

/// A hash of a batch's records, which tells a retry from other records under the same sequence.
///
/// The batch's own checksum would not do. It covers the header's timestamps, which KafkaJS and the
/// broker write anew for each attempt, and compressed bytes, which may differ when they are made again.
/// The records' own times are left out too, since a client may date a record when it builds the attempt.
///
/// The last two bits are no part of the hash. They take the batch's [`Reuse`] to every replica. In a
/// batch that a partition remembers, they say instead whether its numbers may be reused once acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint(pub NonZeroU32);

/// What a broker knows of a batch whose producer gives a failed batch's sequence numbers to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reuse {
    Possible = 0b01,
    /// The same connection's last request had a batch with these numbers stored, and failed all the same.
    OfFailed = 0b10,
    /// The same connection has been told that a batch with these numbers is stored.
    OfAcknowledged = 0b11,
}

impl Fingerprint {
    const REUSE: u32 = 0b11;
    /// No batch has the same records as this, since no hash is zero. It notes no [`Reuse`].
    pub const OF_NO_BATCH: Self = Self(NonZeroU32::new(0b10).unwrap());

    pub fn of<'a>(records: impl IntoIterator<Item = &'a [u8]>) -> Self {
        // Not a CRC, which is the same for all values of one length that end in their own.
        let hash = records.into_iter().fold(0, XxHash32::oneshot);
        Self(NonZeroU32::new((hash & !Self::REUSE).max(Self::REUSE + 1)).expect("it is at least 4"))
    }

    #[inline]
    pub fn has_same_records_as(self, other: Self) -> bool {
        (self.0.get() ^ other.0.get()) & !Self::REUSE == 0
    }

    #[must_use]
    #[inline]
    pub fn noting(self, reuse: Option<Reuse>) -> Self {
        Self(self.0 | reuse.map_or(0, |it| it as u32))
    }

    #[inline]
    pub fn reuse(self) -> Option<Reuse> {
        [Reuse::Possible, Reuse::OfFailed, Reuse::OfAcknowledged]
            .into_iter()
            .find(|&it| it as u32 == self.0.get() & Self::REUSE)
    }

    /// As a partition remembers it.
    #[must_use]
    #[inline]
    pub fn remembered(self, is_in_doubt: bool) -> Self {
        let Some(_) = self.reuse() else { return self };
        let hash = NonZeroU32::new(self.0.get() & !Self::REUSE).unwrap_or(NonZeroU32::MIN);
        Self(hash).noting(Some(if is_in_doubt { Reuse::OfAcknowledged } else { Reuse::Possible }))
    }

    /// Of one that is [`remembered`](Self::remembered).
    pub fn is_in_doubt(self) -> bool {
        self.reuse() == Some(Reuse::OfAcknowledged)
    }

    /// What a batch with this fingerprint and this id is judged by.
    #[inline]
    pub fn pipelining(self, id: ProducerId) -> Pipelining {
        match (self.reuse(), id.pipelining()) {
            (Some(_), _) => Pipelining::ReusesSequences,
            (None, Pipelining::ReusesSequences) => Pipelining::Several,
            (None, claimed) => claimed,
        }
    }
}

/// An idempotent producer's claim about where a batch belongs in what it sends to a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    pub producer: ProducerId,
    pub epoch: i16,
    pub first: i32,
}

/// Reads the header of one whole batch in place.
#[derive(Clone, Copy, Debug)]
pub struct BatchView<'a>(&'a [u8]);

impl<'a> BatchView<'a> {
    /// The batch at the front of `bytes`, if all of it is there.
    #[inline]
    pub fn first_of(bytes: &'a [u8]) -> Option<Self> {
        let header = Self(bytes.get(..at::RECORDS)?);
        // The length counts only what comes after its own field.
        let size = at::LEADER_EPOCH + u32::from_be_bytes(header.field(at::LENGTH)) as usize;
        if size < at::RECORDS {
            return None;
        }
        bytes.get(..size).map(Self)
    }

    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn base_offset(self) -> Offset {
        Offset(u64::from_be_bytes(self.field(at::BASE_OFFSET)))
    }

    /// The offset after this batch's last. Compaction and links can leave fewer records than offsets.
    #[inline]
    pub fn end_offset(self) -> Offset {
        let last_delta = u32::from_be_bytes(self.field(at::LAST_OFFSET_DELTA));
        Offset(self.base_offset().0.saturating_add(u64::from(last_delta) + 1))
    }

    #[inline]
    pub fn record_count(self) -> u32 {
        u32::from_be_bytes(self.field(at::RECORD_COUNT))
    }

    /// The epoch in which the batch was appended.
    pub fn leader_epoch(self) -> LeaderEpoch {
        LeaderEpoch(u32::from_be_bytes(self.field(at::LEADER_EPOCH)).into())
    }

    /// The first record's, as every stock client writes a batch. Nothing checks that it is.
    pub fn first_timestamp(self) -> Timestamp {
        self.time_of_record(Timestamp(i64::from_be_bytes(self.field(at::BASE_TIMESTAMP))))
    }

    #[inline]
    pub fn max_timestamp(self) -> Timestamp {
        Timestamp(i64::from_be_bytes(self.field(at::MAX_TIMESTAMP)))
    }

    /// `None` unless its topic goes by the broker's clock.
    pub fn append_time(self) -> Option<Timestamp> {
        (self.attributes() & attribute::LOG_APPEND_TIME != 0).then(|| self.max_timestamp())
    }

    /// `None` unless the producer is idempotent.
    #[inline]
    pub fn sequence(self) -> Option<Sequence> {
        let producer = u64::try_from(i64::from_be_bytes(self.field(at::PRODUCER_ID))).ok()?;
        Some(Sequence {
            producer: ProducerId(producer),
            epoch: i16::from_be_bytes(self.field(at::PRODUCER_EPOCH)),
            first: i32::from_be_bytes(self.field(at::BASE_SEQUENCE)),
        })
    }

    /// It is a transaction's: its records, or its marker.
    #[inline]
    pub fn is_transactional(self) -> bool {
        self.attributes() & attribute::TRANSACTIONAL != 0
    }

    #[inline]
    pub fn is_marker(self) -> bool {
        self.attributes() & attribute::CONTROL != 0
    }

    #[inline]
    pub fn is_compressed(self) -> bool {
        self.attributes() & attribute::COMPRESSION != 0
    }

    /// A batch that names another format fails too, since the checksum does not cover that field.
    pub fn checksum_holds(self) -> bool {
        self.0[at::MAGIC] == FORMAT_V2
            && u32::from_be_bytes(self.field(at::CRC)) == crc32c(&self.0[at::ATTRIBUTES..])
    }

    /// The time by which a record expires and is searched for, given the one `written` in it. That
    /// is the batch's if the record has none, or if its topic goes by the broker's clock.
    pub fn time_of_record(self, written: Timestamp) -> Timestamp {
        let has_append_time = self.append_time().is_some();
        if has_append_time || written == Timestamp::UNSET { self.max_timestamp() } else { written }
    }

    #[inline]
    pub(crate) fn attributes(self) -> u16 {
        u16::from_be_bytes(self.field(at::ATTRIBUTES))
    }

    #[inline]
    pub(crate) fn field<const N: usize>(self, at: usize) -> [u8; N] {
        self.0[at..at + N].try_into().expect("the slice has N bytes")
    }
}

/// Walks over batches that lie end to end, and stops at the first that is not whole.
pub fn batches(mut bytes: &[u8]) -> impl Iterator<Item = BatchView<'_>> {
    std::iter::from_fn(move || {
        let batch = BatchView::first_of(bytes)?;
        bytes = &bytes[batch.0.len()..];
        Some(batch)
    })
}

/// How many of these bytes hold batches that begin below `end`.
pub fn batches_below(bytes: &[u8], end: Offset) -> usize {
    batches(bytes).take_while(|it| it.base_offset() < end).map(|it| it.0.len()).sum()
}

/// Gives the batch at the front of `batch` its place in a partition.
#[inline]
pub fn stamp(batch: &mut [u8], base: Offset, epoch: LeaderEpoch) {
    put(batch, at::BASE_OFFSET, base.0.to_be_bytes());
    put(batch, at::LEADER_EPOCH, (epoch.0 as u32).to_be_bytes());
}

#[inline]
pub(crate) fn put<const N: usize>(batch: &mut [u8], at: usize, field: [u8; N]) {
    batch[at..at + N].copy_from_slice(&field);
}

/// Writes the length and the format of a batch that has `size` bytes in all.
#[inline]
pub(crate) fn put_framing(batch: &mut [u8], size: usize) {
    put(batch, at::LENGTH, ((size - at::LEADER_EPOCH) as u32).to_be_bytes());
    put(batch, at::MAGIC, [FORMAT_V2]);
}

pub(crate) fn renew_checksum(batch: &mut [u8]) {
    let crc = crc32c(&batch[at::ATTRIBUTES..]);
    put(batch, at::CRC, crc.to_be_bytes());
}
