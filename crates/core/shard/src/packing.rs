//! How an entry holds its batches: all their records, then a table with a row for each batch, then
//! the size of that table. `compressing` may then make the records smaller.
//!
//! A follower needs only the rows to keep its ledger. They lie together and are never compressed, so
//! it neither inflates the records nor brings them into its processor's cache.
//!
//! Since cluster version 4, the table begins with a byte of flags, and the row of an idempotent batch
//! ends with its fingerprint. Since version 5, the time follows the flags, and the user the fingerprint.
//! Since version 7, a link's batch has its first offset and the count of its gaps after its header.

use std::num::NonZeroU32;

use bytes::Bytes;
use weir_log::{Entry, EntryKind};
use weir_types::format::Decoded;
use weir_types::format::Undecodable::Malformed;
use weir_types::{
    Batch, Fingerprint, Header, MOST_LINKED_OFFSETS, Offset, PartitionId, Stripped, Timestamp,
    TopicId, UserKey, Via, codec, varint,
};

use crate::Uptime;

/// Tag 0 held batches with whole headers, before any release.
pub(crate) const BATCHES: u8 = 2;
/// Since cluster version 2.
pub(crate) const COMPRESSED_BATCHES: u8 = 3;
/// Since cluster version 4.
pub(crate) const FINGERPRINTED: u8 = 4;
pub(crate) const COMPRESSED_FINGERPRINTED: u8 = 5;
/// A flag: the leader has forgotten some batches that it refused.
const FORGOT_REFUSALS: u8 = 1;
/// Another: the entry has the time and the users, which a producers' table needs.
const HAS_UPTIME: u8 = 2;
/// Flags of a row, after its fingerprint: its user is not that of the row before, and follows.
const IS_ANOTHER_USERS: u8 = 1;
/// Since cluster version 7.
const IS_FIRST_ATTEMPT: u8 = 2;
/// Likewise. It came by another broker than that of the row before, which follows the user.
const CAME_ANOTHER_WAY: u8 = 4;
/// A bit above those of a row's partition index. Since cluster version 7.
const IS_LINKED: u64 = 1 << u32::BITS;
/// Records that shrink further are padded. Without that, a topic of zeros could leave thousands of
/// ranges in one log, each with a checkpoint in every replica's memory.
pub(crate) const MOST_RATIO: usize = 16;
const TABLE_SIZE_BYTES: usize = 4;
/// An entry has left the cache by the time that it is applied, so its records are asked for this far ahead.
const READ_AHEAD: usize = 2 << 10;

pub(crate) struct Packer {
    entry: Vec<u8>,
    table: Vec<u8>,
    last_time: Timestamp,
    /// `None` if the entry names no users.
    last_user: Option<UserKey>,
    last_via: Via,
}

impl Packer {
    /// `batch_bytes` is about how much will be pushed. Only old logs hold entries of this kind.
    pub fn new(batch_bytes: usize) -> Self {
        let mut entry = Vec::with_capacity(batch_bytes + 16);
        entry.push(BATCHES);
        Self {
            entry,
            table: Vec::with_capacity(batch_bytes / 8),
            last_time: Timestamp(0),
            last_user: None,
            last_via: Via::default(),
        }
    }

    pub fn with_fingerprints(batch_bytes: usize, forgot_refusals: bool) -> Self {
        let mut packer = Self::new(batch_bytes);
        packer.entry[0] = FINGERPRINTED;
        packer.table.push(if forgot_refusals { FORGOT_REFUSALS } else { 0 });
        packer
    }

    /// For a shard that has a producers' table. Call it before the first batch.
    pub fn set_uptime(&mut self, now: Uptime) {
        assert_eq!(self.table.len(), 1, "the time follows the flags");
        self.table[0] |= HAS_UPTIME;
        varint::put(&mut self.table, now.0.into());
        self.last_user = Some(UserKey::default());
    }

    #[inline]
    pub fn push(&mut self, partition: PartitionId, batch: &Batch) {
        let Stripped { mut header, records } = batch.strip();
        // Like the users, it came with cluster version 5.
        header.arrival = self.last_user.and(header.arrival);
        varint::put(&mut self.table, partition.topic.0.into());
        let linked_at = batch.linked_at();
        varint::put(
            &mut self.table,
            u64::from(partition.index) | linked_at.map_or(0, |_| IS_LINKED),
        );
        header.encode(self.last_time, &mut self.table);
        if let Some(at) = linked_at {
            varint::put(&mut self.table, at.0);
            varint::put(&mut self.table, header.gaps.into());
        }
        if let Some(fingerprint) = batch.fingerprint().filter(|_| self.entry[0] == FINGERPRINTED) {
            self.table.extend_from_slice(&fingerprint.0.get().to_le_bytes());
            if let Some(last) = &mut self.last_user {
                let is_another = std::mem::replace(last, batch.user()) != batch.user();
                let came_otherwise =
                    std::mem::replace(&mut self.last_via, batch.via()) != batch.via();
                self.table.push(
                    (u8::from(is_another) * IS_ANOTHER_USERS)
                        | (u8::from(batch.is_first_attempt()) * IS_FIRST_ATTEMPT)
                        | (u8::from(came_otherwise) * CAME_ANOTHER_WAY),
                );
                if is_another {
                    self.table.extend_from_slice(&batch.user().to_bytes());
                }
                if came_otherwise {
                    varint::put(&mut self.table, batch.via().bits());
                }
            }
        }
        self.last_time = header.max_timestamp;
        let ahead = self.entry.spare_capacity_mut().get(READ_AHEAD..READ_AHEAD + records.len());
        weir_types::prefetch(ahead.unwrap_or_default());
        self.entry.extend_from_slice(records);
    }

    #[inline]
    pub fn records_bytes(&self) -> usize {
        self.entry.len() - 1
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.entry.extend_from_slice(&self.table);
        self.entry.extend_from_slice(&(self.table.len() as u32).to_le_bytes());
        self.entry
    }
}

/// An entry of batches, taken apart but not yet read.
pub(crate) struct Body<'a> {
    pub records: Stored<'a>,
    /// `None` before cluster version 4.
    flags: Option<u8>,
    pub uptime: Option<Uptime>,
    rows: &'a [u8],
    table_bytes: usize,
}

pub(crate) enum Stored<'a> {
    Plain(&'a [u8]),
    Compressed(Compressed<'a>),
}

impl<'a> Body<'a> {
    /// `bytes` is the entry after its tag.
    pub fn parse(tag: u8, bytes: &'a [u8]) -> Decoded<Self> {
        let (rest, table_bytes) = bytes.split_last_chunk::<TABLE_SIZE_BYTES>().ok_or(Malformed)?;
        let table_at = rest.len().checked_sub(u32::from_le_bytes(*table_bytes) as usize);
        let (records, table) = rest.split_at(table_at.ok_or(Malformed)?);
        let records = match tag {
            BATCHES | FINGERPRINTED => Stored::Plain(records),
            _ => Stored::Compressed(Compressed::parse(records)?),
        };
        let (flags, mut rows) = match (tag, table) {
            (BATCHES | COMPRESSED_BATCHES, rows) => (None, rows),
            (_, [flags, rows @ ..]) if flags & !(FORGOT_REFUSALS | HAS_UPTIME) == 0 => {
                (Some(*flags), rows)
            }
            _ => return Err(Malformed),
        };
        let mut uptime = None;
        if flags.is_some_and(|it| it & HAS_UPTIME != 0) {
            let seconds = varint::take(&mut rows).and_then(|it| it.try_into().ok());
            uptime = Some(Uptime(seconds.ok_or(Malformed)?));
        }
        Ok(Self { records, flags, uptime, rows, table_bytes: table.len() })
    }

    pub fn forgot_refusals(&self) -> bool {
        self.flags.is_some_and(|it| it & FORGOT_REFUSALS != 0)
    }

    /// The size of the entry before it was compressed.
    pub fn plain_size(&self) -> usize {
        1 + self.records_bytes() + self.table_bytes + TABLE_SIZE_BYTES
    }

    pub fn rows(&self) -> RowReader<'a> {
        RowReader {
            table: self.rows,
            has_fingerprints: self.flags.is_some(),
            last_user: self.uptime.map(|_| UserKey::default()),
            last_via: Via::default(),
            records_left: self.records_bytes(),
            last_time: Timestamp(0),
        }
    }

    fn records_bytes(&self) -> usize {
        match &self.records {
            Stored::Plain(records) => records.len(),
            Stored::Compressed(records) => records.plain_size,
        }
    }
}

/// What an entry's table says of one batch.
pub struct Row {
    pub partition: PartitionId,
    pub header: Header,
    /// `None` unless it is idempotent, and its entry is of cluster version 4 or later.
    pub fingerprint: Option<Fingerprint>,
    pub user: UserKey,
    /// Like the user, only of an idempotent batch.
    pub via: Via,
    /// Where it must be appended, if it is a link's.
    pub linked_at: Option<Offset>,
}

/// Reads the rows of an entry's table, in order.
pub(crate) struct RowReader<'a> {
    table: &'a [u8],
    has_fingerprints: bool,
    last_user: Option<UserKey>,
    last_via: Via,
    records_left: usize,
    last_time: Timestamp,
}

impl RowReader<'_> {
    pub fn is_done(&self) -> bool {
        self.table.is_empty() && self.records_left == 0
    }

    /// The next few dozen rows, and as many again.
    #[inline]
    pub fn prefetch(&self) {
        weir_types::prefetch_start(self.table, READ_AHEAD);
    }

    /// `None` if there is no next row, or it is malformed.
    #[inline(always)]
    pub fn next(&mut self) -> Option<Row> {
        let topic = TopicId(varint::take(&mut self.table)?.try_into().ok()?);
        let index = varint::take(&mut self.table)?;
        let partition = PartitionId::new(topic, (index & !IS_LINKED).try_into().ok()?);
        let mut header = Header::decode(self.last_time, &mut self.table)?;
        let mut linked_at = None;
        if index & IS_LINKED != 0 {
            linked_at = Some(Offset(varint::take(&mut self.table)?));
            header.gaps = varint::take(&mut self.table)?.try_into().ok()?;
            header.record_count.checked_add(header.gaps).filter(|&it| it <= MOST_LINKED_OFFSETS)?;
        }
        self.last_time = header.max_timestamp;
        self.records_left = self.records_left.checked_sub(header.records_bytes as usize)?;
        let mut fingerprint = None;
        if self.has_fingerprints && header.sequence().is_some() {
            let bytes = self.table.split_off(..size_of::<u32>())?.try_into().ok()?;
            fingerprint = Some(Fingerprint(NonZeroU32::new(u32::from_le_bytes(bytes))?));
            if let Some(user) = &mut self.last_user {
                let flags = *self.table.split_off_first()?;
                header.is_first_attempt = flags & IS_FIRST_ATTEMPT != 0;
                if flags & IS_ANOTHER_USERS != 0 {
                    let (bytes, rest) = self.table.split_first_chunk()?;
                    (*user, self.table) = (UserKey::from_bytes(*bytes), rest);
                }
                if flags & CAME_ANOTHER_WAY != 0 {
                    self.last_via = Via::from_bits(varint::take(&mut self.table)?);
                }
            }
        }
        Some(Row {
            partition,
            header,
            fingerprint,
            user: self.last_user.unwrap_or_default(),
            via: self.last_via,
            linked_at,
        })
    }
}

/// The records of an entry, for whoever needs more than its table.
#[derive(Default)]
pub struct EntryRecords {
    records: Bytes,
    taken: usize,
}

impl EntryRecords {
    /// Inflates them if need be. An entry that holds no batches has none.
    pub fn of(entry: &Entry) -> Decoded<Self> {
        if entry.kind == EntryKind::Command {
            Self::in_data(&entry.data)
        } else {
            Ok(Self::default())
        }
    }

    /// Zero unless [`Self::of`] would have to inflate them.
    pub fn bytes_to_inflate(entry: &Entry) -> usize {
        match (entry.kind, batches_in(&entry.data)) {
            (EntryKind::Command, Ok(Some(Body { records: Stored::Compressed(it), .. }))) => {
                it.plain_size
            }
            _ => 0,
        }
    }

    pub(crate) fn in_data(data: &Bytes) -> Decoded<Self> {
        let records = match batches_in(data)?.map(|body| body.records) {
            None => Bytes::new(),
            Some(Stored::Plain(records)) => data.slice_ref(records),
            Some(Stored::Compressed(records)) => records.inflate()?.into(),
        };
        Ok(Self { records, taken: 0 })
    }

    /// The batch of the entry's next row. Every row must be given, in order.
    #[inline]
    pub fn next(&mut self, header: &Header) -> Stripped<'_> {
        let start = self.taken;
        self.taken += header.records_bytes as usize;
        let ahead = self.records.get(start + READ_AHEAD..).unwrap_or_default();
        weir_types::prefetch(&ahead[..ahead.len().min(self.taken - start)]);
        Stripped { header: *header, records: &self.records[start..self.taken] }
    }
}

/// The records of an entry, for whoever may want none of its batches. They are inflated at the first
/// that is wanted. Every row must be given, in order, to `skip` or `next`.
pub struct LazyRecords<'a> {
    entry: &'a Entry,
    records: Option<EntryRecords>,
    skipped: usize,
}

impl<'a> LazyRecords<'a> {
    /// Whoever proposed the entry has its `records` already.
    pub fn new(entry: &'a Entry, records: Option<EntryRecords>) -> Self {
        Self { entry, records, skipped: 0 }
    }

    /// Whether any batch was wanted. `None` if there was none.
    pub fn were_wanted(&self) -> Option<bool> {
        let taken = self.records.as_ref().map_or(0, |it| it.taken);
        (taken + self.skipped > 0).then_some(taken > 0)
    }

    #[inline]
    pub fn skip(&mut self, header: &Header) {
        self.skipped += header.records_bytes as usize;
    }

    #[inline]
    pub fn next(&mut self, header: &Header) -> Decoded<Stripped<'_>> {
        let records = match &mut self.records {
            Some(records) => records,
            none => none.insert(EntryRecords::of(self.entry)?),
        };
        records.taken += std::mem::take(&mut self.skipped);
        Ok(records.next(header))
    }
}

/// An entry's records, not yet inflated.
pub(crate) struct Compressed<'a> {
    pub plain_size: usize,
    pub bytes: &'a [u8],
}

impl<'a> Compressed<'a> {
    /// `stored` is what lies between the entry's tag and its table.
    pub fn parse(mut stored: &'a [u8]) -> Decoded<Self> {
        let mut size = || usize::try_from(varint::take(&mut stored)?).ok();
        let (plain_size, size) = size().zip(size()).ok_or(Malformed)?;
        let bytes = stored.get(..size).filter(|_| plain_size <= stored.len() * MOST_RATIO);
        Ok(Self { plain_size, bytes: bytes.ok_or(Malformed)? })
    }

    pub fn inflate(&self) -> Decoded<Vec<u8>> {
        let mut plain = vec![0; self.plain_size];
        codec::inflate(self.bytes, &mut plain)?;
        Ok(plain)
    }
}

/// `None` for an entry of any other kind, which is passed over unread.
pub(crate) fn batches_in(data: &[u8]) -> Decoded<Option<Body<'_>>> {
    match data.split_first() {
        Some((&tag @ BATCHES..=COMPRESSED_FINGERPRINTED, body)) => Body::parse(tag, body).map(Some),
        _ => Ok(None),
    }
}
