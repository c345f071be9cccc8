//! A transaction's marker in a partition: Kafka's control batch.
//!
//! It goes through the log as any other batch does, so whatever reads an entry's records needs no second way.

use std::num::NonZeroU32;

use bytes::Bytes;

use crate::batch::{at, attribute, put, renew_checksum, stamp};
use crate::{
    Batch, BatchBuilder, BatchView, Decision, Fingerprint, Offset, ProducerEpoch, ProducerId,
    Sequence, Timestamp, TransactionNumber,
};

/// Which transaction a marker ends, and how. It takes the fingerprint's place in an entry's table,
/// because a follower reads nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarkerTag(pub Fingerprint);

impl MarkerTag {
    pub fn new(number: TransactionNumber, decision: Decision) -> Self {
        let bits = (number.0 as u32) << 2 | (1 + decision as u32);
        Self(Fingerprint(NonZeroU32::new(bits).expect("one of its last two bits is set")))
    }

    /// A marker would have to be 2^30 of its producer's transactions late to pass for another's.
    pub fn is_for(self, number: TransactionNumber) -> bool {
        self == Self::new(number, self.decision())
    }

    pub fn decision(self) -> Decision {
        if self.0.0.get() & 0b11 == 2 { Decision::Commit } else { Decision::Abort }
    }
}

/// No producer is ever given this id.
const NOBODY: ProducerId = ProducerId(i64::MAX as u64);

/// What a reader gets at the last offset of a hole, which moves it on to `offset`. It is never stored.
///
/// It is a commit, since clients match an abort against their list of aborted transactions.
pub fn marker_before(offset: Offset) -> Bytes {
    let mut marker = marker_of_nobody(Timestamp::UNSET);
    put(&mut marker, at::BASE_OFFSET, offset.0.saturating_sub(1).to_be_bytes());
    // It has none, or a client would ask where that epoch ended, and hear that it was before the hole.
    put(&mut marker, at::LEADER_EPOCH, (-1i32).to_be_bytes());
    marker.into()
}

fn marker_of_nobody(time: Timestamp) -> Vec<u8> {
    let of = ProducerEpoch { producer: NOBODY, epoch: 0 };
    let tag = MarkerTag::new(TransactionNumber::default(), Decision::Commit);
    Batch::marker(of, tag, time).bytes.to_vec()
}

impl BatchView<'_> {
    /// What a marker says. `None` if it cannot be read.
    pub fn decision(self) -> Option<Decision> {
        let mut decision = None;
        self.for_each_record(|record| {
            let is_named = |it: &Decision| record.key == Some(&[0, 0, 0, *it as u8]);
            decision = [Decision::Abort, Decision::Commit].into_iter().find(is_named);
        })
        .ok()?;
        decision
    }

    /// A marker at the batch's last offset, which moves a reader past it and ends nobody's transaction.
    pub fn marker_in_its_place(self) -> Vec<u8> {
        let mut marker = marker_of_nobody(self.max_timestamp());
        stamp(&mut marker, Offset(self.end_offset().0 - 1), self.leader_epoch());
        marker
    }

    /// Whether it is from [`marker_before`] or [`Self::marker_in_its_place`].
    pub fn ends_a_hole(self) -> bool {
        self.is_marker() && self.sequence().is_some_and(|it| it.producer == NOBODY)
    }
}

impl Batch {
    pub fn marker(of: ProducerEpoch, tag: MarkerTag, time: Timestamp) -> Self {
        // The key is a version and the decision. The value is a version and the coordinator's epoch.
        let (key, value) = ([0, 0, 0, tag.decision() as u8], [0; 6]);
        let sequence = Sequence { producer: of.producer, epoch: of.epoch, first: -1 };
        let plain = BatchBuilder::default()
            .sequence(sequence)
            .keyed_record(time, Some(&key), Some(&value), &[])
            .build();
        let mut bytes = Vec::from(plain.bytes);
        put(
            &mut bytes,
            at::ATTRIBUTES,
            (attribute::TRANSACTIONAL | attribute::CONTROL).to_be_bytes(),
        );
        renew_checksum(&mut bytes);
        Self { bytes: bytes.into(), fingerprint: Some(tag.0), ..plain }
    }
}
