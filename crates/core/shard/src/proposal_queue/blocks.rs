//! The batches that a follower passes on to its leader (journal/producing-in-ones-own-zone.md).
//!
//! A *block* is packed and compressed like an entry. The leader judges its batches one by one, like any others.
//! Where they stay together, its entry has the block's frame as it is.
//!
//! Invariant: a batch comes out of a block as it went in, but that it may be passed on no further.

use bytes::{Bytes, BytesMut};
use weir_types::format::Decoded;
use weir_types::format::Undecodable::Malformed;
use weir_types::{Batch, Flow, Moment, PartitionId};

use super::{ENTRY_BYTES, ProposalQueue};
use crate::Uptime;
use crate::frames::{Frame, WholeFrames};
use crate::packing::{EntryRecords, Packer, Stored, batches_in};

/// Batches of one flow.
pub struct Block<T> {
    pub flow: Flow,
    pub data: Bytes,
    /// Its size before it was compressed.
    pub plain_bytes: usize,
    pub batches: Vec<(PartitionId, Batch, T)>,
}

/// The batches that were left out of a block.
pub struct LeftOut<T> {
    /// Their clients mean to write to the leader itself, or they must pass its gate.
    pub for_the_leader: Vec<T>,
    pub behind_refusals: Vec<T>,
}

pub struct Unpacked {
    pub batches: Vec<(PartitionId, Batch)>,
    /// It stands for all of them.
    pub frame: Option<Box<Frame>>,
    /// The follower has forgotten some batches that it refused.
    pub forgot_refusals: bool,
}

fn packer(batch_bytes: usize, forgot_refusals: bool) -> Packer {
    let mut packer = Packer::with_fingerprints(batch_bytes, forgot_refusals);
    // Only then do the rows have their users.
    packer.set_uptime(Uptime(0));
    packer
}

impl<T> ProposalQueue<T> {
    /// The next batches, if their flow `has_room`. The block may have none.
    pub fn pack_block(
        &mut self,
        now: Moment,
        has_room: impl FnOnce(Flow) -> bool,
        left_out: &mut LeftOut<T>,
    ) -> Option<Block<T>> {
        let flow = Some(self.queue.next()?.batch.flow()).filter(|&it| has_room(it))?;
        self.refused.expire(now);
        let mut packer = packer(self.bytes.min(ENTRY_BYTES), self.refused.has_forgotten);
        let (mut batches, mut frames) = (Vec::new(), WholeFrames::default());
        let mut size = 0;
        while let Some(next) = self.queue.pop_next_if(|next| {
            next.batch.flow() == flow && (size == 0 || size + next.size() <= ENTRY_BYTES)
        }) {
            size += next.size();
            // A transaction's batch has passed this broker's gate, which has known of no abort since it led.
            if !next.batch.may_be_proxied() || next.batch.view().is_transactional() {
                left_out.for_the_leader.push(self.refuse(now, next));
                continue;
            }
            self.count_out(&next);
            if self.refused.holds_back(now, next.partition, &next.batch, next.since) {
                left_out.behind_refusals.push(next.slot);
                continue;
            }
            let start = packer.records_bytes();
            packer.push(next.partition, &next.batch);
            frames.packed(next.framing, start..packer.records_bytes());
            batches.push((next.partition, next.batch, next.slot));
        }
        self.refused.has_forgotten &= batches.is_empty();
        let plain = packer.finish();
        let plain_bytes = plain.len();
        let data = self.compressor.compress(&plain, &frames).unwrap_or(plain).into();
        Some(Block { flow, data, plain_bytes, batches })
    }

    /// Compresses batches that have not been in the queue.
    pub fn block_of(&mut self, batches: Vec<(PartitionId, Batch, T)>) -> Block<T> {
        let mut packer = packer(batches.iter().map(|it| it.1.bytes().len()).sum(), false);
        batches.iter().for_each(|(partition, batch, _)| packer.push(*partition, batch));
        let (plain, flow) = (packer.finish(), batches.first().map(|it| it.1.flow()));
        let plain_bytes = plain.len();
        let data = self.compressor.compress(&plain, &WholeFrames::default()).unwrap_or(plain);
        Block { flow: flow.unwrap_or_default(), data: data.into(), plain_bytes, batches }
    }

    /// The leader may never have seen this batch, so those behind it must wait as if it had been refused here.
    pub fn note_lost(&mut self, now: Moment, to: PartitionId, batch: &Batch) {
        self.refused.add(now, to, batch);
    }

    /// See [`Unpacked::forgot_refusals`].
    pub fn note_forgotten_refusals(&mut self) {
        self.refused.has_forgotten = true;
    }
}

impl Unpacked {
    pub fn from_block(data: &Bytes, flow: Flow) -> Decoded<Self> {
        let body = batches_in(data)?.ok_or(Malformed)?;
        let (mut reader, mut rows) = (body.rows(), Vec::new());
        while !reader.is_done() {
            rows.push(reader.next().ok_or(Malformed)?);
        }
        let mut records = EntryRecords::in_data(data)?;
        let mut memory = BytesMut::with_capacity(rows.iter().map(|it| it.header.size()).sum());
        let batches = Vec::from_iter(rows.iter().map(|row| {
            let mut batch =
                records.next(&row.header).to_batch(&mut memory, row.fingerprint, row.linked_at);
            batch.set_via(row.via);
            batch.set_flow(flow);
            (row.partition, batch.sent_by(row.user))
        }));
        let frame = match &body.records {
            Stored::Plain(_) => None,
            Stored::Compressed(it) => Some(Frame::of(batches.len(), it.bytes)),
        };
        Ok(Self { batches, frame, forgot_refusals: body.forgot_refusals() })
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{BatchBuilder, ProducerId, Sequence, Timestamp, UserKey};

    use super::*;

    fn scan(first: i32, may_be_proxied: bool) -> Batch {
        let sequence = Sequence { producer: ProducerId(7), epoch: 0, first };
        let value = format!(r#"{{"parcel":"QM{first:010}GB","event":"SORTED"}}"#).repeat(20);
        let builder = BatchBuilder::default().sequence(sequence);
        let mut batch = builder.record(Timestamp(5), value.as_bytes()).build();
        batch.set_first_attempt(first % 2 == 0);
        batch.set_via(weir_types::Via::broker(weir_types::BrokerId(first as u16 / 2)));
        batch.set_may_be_proxied(may_be_proxied);
        batch.set_flow(Flow::heavy(UserKey::of(b"ops"), false));
        batch.sent_by(UserKey::of(b"ops"))
    }

    fn block(queue: &mut ProposalQueue<i32>, sent: &[(i32, bool)]) -> (Block<i32>, LeftOut<i32>) {
        for &(first, is_proxied) in sent {
            queue
                .push(Moment::START, PartitionId::default(), scan(first, is_proxied), first)
                .unwrap();
        }
        let mut left_out = LeftOut { for_the_leader: Vec::new(), behind_refusals: Vec::new() };
        (queue.pack_block(Moment::START, |_| true, &mut left_out).unwrap(), left_out)
    }

    #[test]
    fn a_leader_gets_the_batches_that_its_follower_had() {
        let (block, _) = block(&mut ProposalQueue::default(), &[(0, true), (1, true), (2, true)]);
        assert!(block.data.len() < block.plain_bytes / 2);
        let Unpacked { batches, frame, .. } =
            Unpacked::from_block(&block.data, block.flow).unwrap();
        let expected = [0, 1, 2].map(|first| (PartitionId::default(), scan(first, false)));
        assert_eq!((&batches[..], frame.is_some()), (&expected[..], true));
    }

    #[test]
    fn a_deposed_leader_passes_no_batch_of_a_transaction_around_its_successors_gate() {
        let sequence = Sequence { producer: ProducerId(8), epoch: 0, first: 0 };
        let builder = BatchBuilder::default().sequence(sequence).transactional();
        let mut gated = builder.record(Timestamp(5), b"aborted by now").build();
        gated.set_may_be_proxied(true);
        let mut queue = ProposalQueue::default();
        queue.push(Moment::START, PartitionId::default(), gated, -1).unwrap();
        let (block, left_out) = block(&mut queue, &[]);
        assert_eq!((block.batches.len(), left_out.for_the_leader), (0, vec![-1]));
    }

    #[test]
    fn no_batch_is_passed_on_behind_one_that_was_refused_or_lost() {
        let mut queue = ProposalQueue::default();
        let (_, left_out) = block(&mut queue, &[(0, false), (1, true)]);
        assert_eq!((left_out.for_the_leader, left_out.behind_refusals), (vec![0], vec![1]));
        assert_eq!(block(&mut queue, &[(0, true), (1, true)]).0.batches.len(), 2);

        queue.note_lost(Moment::START, PartitionId::default(), &scan(1, true));
        assert_eq!(block(&mut queue, &[(2, true)]).1.behind_refusals, [2]);
    }
}
