//! The batches that a link copies from another cluster, each at the offsets that it has there.
//!
//! Such a batch spans the gap before its records. A gap with no record after it is a control batch.
//!
//! Invariant: a linked batch has a record at its last offset, so a fetch at any offset within it gets one.

use crate::batch::{at, attribute, put, renew_checksum};
use crate::{BadBatch, Batch, BatchRules, BatchView, Decision, Offset, Timestamp, varint};

/// A link says this in place of a leader epoch, which no producer's batch has any use for.
const LINKS_EPOCH: i32 = -119;
/// A quarter of what a shard may have unsealed.
pub const MOST_LINKED_OFFSETS: u32 = 1 << 30;

impl BatchRules {
    /// The source has judged these records already, and has dated them.
    pub const LINKED: Self = Self { max_bytes: 8 << 20, is_linked: true, ..Self::LAX };
}

impl BatchView<'_> {
    /// Of a batch as it was sent.
    #[inline]
    pub fn is_from_a_link(self) -> bool {
        i32::from_be_bytes(self.field(at::LEADER_EPOCH)) == LINKS_EPOCH
    }

    pub(crate) fn check_linked_header(self) -> Result<(), BadBatch> {
        let last_delta = u32::from_be_bytes(self.field(at::LAST_OFFSET_DELTA));
        if !self.checksum_holds() {
            return Err(BadBatch::WrongChecksum);
        }
        let is_a_gap = || {
            !self.is_compressed()
                && self.record_count() == 1
                && self.decision() == Some(Decision::Commit)
        };
        let is_sound = last_delta < MOST_LINKED_OFFSETS
            && self.base_offset() < Offset(1 << 62)
            && self.record_count() > 0
            && self.sequence().is_none()
            && !self.is_transactional()
            && (!self.is_marker() || is_a_gap());
        if is_sound { Ok(()) } else { Err(BadBatch::NotALinks) }
    }
}

impl Batch {
    /// Where it must be appended, if it is a link's.
    #[inline]
    pub fn linked_at(&self) -> Option<Offset> {
        self.is_linked.then(|| self.view().base_offset())
    }

    /// What a link would send for records at these offsets, each with its offset for a value. For tests.
    pub fn linked(base: Offset, records: &[Offset]) -> Result<Self, BadBatch> {
        let plain = crate::BatchBuilder::default().record(Timestamp(1), b"").build();
        let mut bytes = plain.bytes[..at::RECORDS].to_vec();
        for offset in records {
            let mut record = vec![0, 0];
            for field in [(offset.0 - base.0).cast_signed(), -1, 8] {
                varint::put_signed(&mut record, field);
            }
            record.extend(offset.0.to_be_bytes().into_iter().chain([0]));
            varint::put_signed(&mut bytes, record.len() as i64);
            bytes.extend(record);
        }
        let (size, last) = (bytes.len(), records.last().map_or(0, |it| it.0 - base.0));
        crate::batch::put_framing(&mut bytes, size);
        put(&mut bytes, at::BASE_OFFSET, base.0.to_be_bytes());
        put(&mut bytes, at::LAST_OFFSET_DELTA, (last as u32).to_be_bytes());
        put(&mut bytes, at::RECORD_COUNT, (records.len() as u32).to_be_bytes());
        renew_checksum(&mut bytes);
        Self::validate(bytes.into(), BatchRules::LINKED, Timestamp(1))
    }

    /// Likewise, for so many offsets that have no record.
    pub fn linked_gap(offsets: u32) -> Result<Self, BadBatch> {
        let key = [0, 0, 0, Decision::Commit as u8];
        let gap = crate::BatchBuilder::default().gap(offsets - 1);
        let mut bytes = gap
            .keyed_record(Timestamp::UNSET, Some(&key), Some(&[0; 6]), &[])
            .build()
            .bytes
            .to_vec();
        put(&mut bytes, at::ATTRIBUTES, attribute::CONTROL.to_be_bytes());
        renew_checksum(&mut bytes);
        Self::validate(bytes.into(), BatchRules::LINKED, Timestamp(1))
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;

    use super::*;
    use crate::LeaderEpoch;

    fn offsets(batch: &[u8]) -> Vec<u64> {
        let mut found = Vec::new();
        BatchView::first_of(batch).unwrap().for_each_record(|it| found.push(it.offset.0)).unwrap();
        found
    }

    #[test]
    fn a_linked_batch_keeps_its_gaps_when_it_is_stripped_and_when_it_is_trimmed() {
        let batch = Batch::linked(Offset(10), &[13, 14, 90].map(Offset)).unwrap();
        let mut written = BytesMut::new();
        batch.strip().write(&mut written, Offset(10), LeaderEpoch(0));
        assert!(BatchView::first_of(&written).unwrap().checksum_holds());
        assert_eq!(offsets(&written), [13, 14, 90]);
        for (count, left) in [(1, &[13, 14, 90][..]), (4, &[14, 90]), (5, &[90]), (80, &[90])] {
            let rest = batch.view().without_first(count).unwrap();
            let view = BatchView::first_of(&rest).unwrap();
            assert_eq!(
                view.base_offset()..view.end_offset(),
                Offset(10) + count.into()..Offset(91)
            );
            assert_eq!(offsets(&rest), left);
        }
    }

    #[test]
    fn a_linked_batch_must_end_with_a_record_and_name_no_producer() {
        let sound = Batch::linked(Offset(0), &[Offset(3)]).unwrap().bytes().to_vec();
        let judge = |change: &dyn Fn(&mut [u8])| {
            let mut bytes = sound.clone();
            change(&mut bytes);
            renew_checksum(&mut bytes);
            Batch::validate(bytes.into(), BatchRules::LINKED, Timestamp(1)).err()
        };
        assert_eq!(judge(&|_| {}), None);
        let refused = Some(BadBatch::NotALinks);
        assert_eq!(judge(&|it| put(it, at::LAST_OFFSET_DELTA, 4u32.to_be_bytes())), refused);
        assert_eq!(judge(&|it| put(it, at::PRODUCER_ID, 7u64.to_be_bytes())), refused);
        assert_eq!(judge(&|it| put(it, at::ATTRIBUTES, attribute::CONTROL.to_be_bytes())), refused);
        assert_eq!(Batch::linked(Offset(0), &[Offset(1 << 30)]).err(), refused);
        assert!(Batch::validate(sound.into(), BatchRules::LAX, Timestamp(1)).is_err());
    }
}
