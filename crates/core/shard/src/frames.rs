//! Lets the client threads compress a busy shard's records (journal/a-shard-that-only-orders.md).
//!
//! A router compresses the records of neighbouring batches into a *frame*, and sends that along with them.
//! The leader still decides about each batch by itself. Where it puts a frame's batches into one entry,
//! it copies the frame. It compresses only what lies between such frames.
//!
//! Invariant: a frame stands in an entry only for all of its batches, in their order, with none between.

use std::ops::Range;

use weir_types::{Batch, codec};

/// In bytes of records. A smaller frame compresses much worse, and a larger one is more often broken up.
const SMALLEST: usize = 8 << 10;
const ENOUGH: usize = 64 << 10;

/// The compressed records of so many batches.
pub struct Frame {
    batches: u64,
    bytes: Vec<u8>,
}

impl Frame {
    pub(crate) fn of(batches: usize, bytes: &[u8]) -> Box<Self> {
        Box::new(Self { batches: batches as u64, bytes: bytes.to_vec() })
    }
}

/// What a waiting batch needs, for frames to be recognised. The default is in no frame.
#[derive(Default)]
pub struct Framing {
    /// It counts from one all the batches that have come to the shard, whether they were queued or not.
    pub number: u64,
    /// The frame that begins with this batch.
    pub frame: Option<Box<Frame>>,
}

impl Framing {
    #[inline]
    pub(crate) fn memory(&self) -> usize {
        self.frame.as_ref().map_or(0, |it| it.bytes.capacity())
    }
}

#[derive(Default)]
pub struct Framer {
    records: Vec<u8>,
}

impl Framer {
    /// Each frame comes with the place of its first batch.
    pub fn frames<T>(
        &mut self,
        all: &[T],
        batch: impl Fn(&T) -> &Batch,
    ) -> Vec<(usize, Box<Frame>)> {
        let (mut frames, mut place) = (Vec::new(), 0);
        let records = |it| batch(it).strip().records;
        while place < all.len() {
            let run = first_run(&all[place..], &batch);
            let mut left: usize = run.iter().map(|it| records(it).len()).sum();
            let is_worthwhile = left >= SMALLEST;
            let mut first = 0;
            for (at, it) in run.iter().enumerate().take_while(|_| is_worthwhile) {
                self.records.extend_from_slice(records(it));
                left -= records(it).len();
                if at + 1 == run.len() || (self.records.len() >= ENOUGH && left >= SMALLEST) {
                    let mut bytes = codec::quick_frame(&self.records);
                    bytes.shrink_to_fit();
                    let batches = (at + 1 - first) as u64;
                    frames.push((place + first, Box::new(Frame { batches, bytes })));
                    self.records.clear();
                    first = at + 1;
                }
            }
            place += run.len();
        }
        self.records.shrink_to(4 * ENOUGH);
        frames
    }
}

/// Two flows leave a contended queue apart, so one that has enough for a frame shares none. Smaller ones
/// share theirs, which stays whole unless users have to take turns.
fn first_run<T>(all: &[T], batch: impl Fn(&T) -> &Batch) -> &[T] {
    let is_small =
        |run: &&[T]| run.iter().map(|it| batch(it).strip().records.len()).sum::<usize>() < SMALLEST;
    let mut runs = all.chunk_by(|one, next| batch(one).flow() == batch(next).flow());
    match runs.next().unwrap_or_default() {
        first if first.len() == all.len() || !is_small(&first) => first,
        first => &all[..first.len() + runs.take_while(is_small).map(<[T]>::len).sum::<usize>()],
    }
}

/// The frames whose batches have all been packed into one entry.
#[derive(Default)]
pub(crate) struct WholeFrames {
    /// Each with the bytes of the entry's records that it stands for.
    whole: Vec<(Range<usize>, Box<Frame>)>,
    /// The frame that may yet be whole: where its records begin, and the numbers that it still needs.
    open: Option<(usize, Range<u64>, Box<Frame>)>,
}

impl WholeFrames {
    /// Call for each batch of the entry, with the place of its `records` among all the entry's.
    #[inline]
    pub fn packed(&mut self, Framing { number, frame }: Framing, records: Range<usize>) {
        if let Some(frame) = frame {
            self.open = Some((records.start, number..number + frame.batches, frame));
        }
        let Some((_, needed, _)) = &mut self.open else { return };
        if needed.next() != Some(number) {
            self.open = None;
        } else if let Some((start, _, frame)) = self.open.take_if(|it| it.1.is_empty()) {
            self.whole.push((start..records.end, frame));
        }
    }

    /// `None` if that would save too little.
    pub fn compress(&self, records: &[u8]) -> Option<Vec<u8>> {
        if self.whole.is_empty() {
            return codec::compress_quickly(records);
        }
        let size = self.whole.iter().map(|(_, frame)| frame.bytes.len()).sum();
        let (mut compressed, mut done) = (Vec::with_capacity(size), 0);
        let frames = self.whole.iter().map(|(place, frame)| (place.clone(), &frame.bytes[..]));
        for (place, frame) in frames.chain([(records.len()..records.len(), &[][..])]) {
            if done < place.start {
                compressed.extend(codec::quick_frame(&records[done..place.start]));
            }
            compressed.extend_from_slice(frame);
            done = place.end;
        }
        debug_assert!(inflates_to(&compressed, records), "every frame has its own batches");
        codec::saves_enough(records.len(), compressed.len()).then_some(compressed)
    }

    #[cfg(test)]
    pub fn bytes_covered(&self) -> usize {
        self.whole.iter().map(|(place, _)| place.len()).sum()
    }
}

fn inflates_to(compressed: &[u8], records: &[u8]) -> bool {
    let mut plain = vec![0; records.len()];
    codec::inflate(compressed, &mut plain).is_ok() && plain == records
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use weir_types::{BatchBuilder, Flow, Moment, PartitionId, Timestamp, UserKey};

    use super::*;
    use crate::packing::batches_in;
    use crate::{EntryFormat, EntryRecords, ProposalQueue};

    /// All have one size, so that a frame in the wrong place would still inflate.
    fn scan(number: u64, flow: Flow) -> Batch {
        let value = format!(r#"{{"parcel":"QM{number:010}GB","event":"SORTED"}}"#).repeat(40);
        let mut batch = BatchBuilder::default().record(Timestamp(0), value.as_bytes()).build();
        batch.set_flow(flow);
        batch
    }

    fn framings(batches: &[Batch], first: u64) -> impl Iterator<Item = Framing> + use<> {
        let mut frames = Framer::default().frames(batches, |it| it).into_iter().peekable();
        (0..batches.len()).map(move |place| Framing {
            number: first + place as u64,
            frame: frames.next_if(|it| it.0 == place).map(|it| it.1),
        })
    }

    #[test]
    fn a_leader_compresses_nothing_of_a_large_run_that_stays_together() {
        for (count, users, is_framed) in [(100, 1, true), (3, 1, false), (100, 50, true)] {
            let heavy = |it| Flow::heavy(UserKey::from_bits(it as u32 % users), false);
            let batches = Vec::from_iter((0..count).map(|it| scan(it, heavy(it))));
            let (mut whole, mut end) = (WholeFrames::default(), 0);
            for (batch, framing) in batches.iter().zip(framings(&batches, 1)) {
                let start = end;
                end += batch.strip().records.len();
                whole.packed(framing, start..end);
            }
            assert_eq!(whole.bytes_covered(), if is_framed { end } else { 0 });
        }
    }

    #[test]
    fn an_entry_has_its_own_batches_whichever_are_refused_withdrawn_or_overtaken() {
        let flows = [
            Flow::LIGHT,
            Flow::heavy(UserKey::default(), false),
            Flow::heavy(UserKey::default(), true),
        ];
        for seed in 0..30 {
            let (mut dice, mut queue) = (StdRng::seed_from_u64(seed), ProposalQueue::default());
            let mut sent = vec![scan(0, Flow::LIGHT)];
            for _ in 0..12 {
                let (first, mut flow) = (sent.len(), Flow::LIGHT);
                for number in first..first + dice.random_range(1..150) {
                    flow = if dice.random_ratio(1, 30) {
                        *flows.choose(&mut dice).unwrap()
                    } else {
                        flow
                    };
                    sent.push(scan(number as u64, flow));
                }
                for (number, framing) in (first..).zip(framings(&sent[first..], first as u64)) {
                    if !dice.random_ratio(1, 60) {
                        let batch = sent[number].clone();
                        queue
                            .push_framed(
                                Moment::START,
                                PartitionId::default(),
                                batch,
                                number,
                                framing,
                            )
                            .unwrap();
                    }
                }
            }
            queue.withdraw(Moment::START, |number| number % 97 == seed as usize);
            let format = EntryFormat { may_compress: true };
            while let Some(packed) = queue.pack(Moment::START, 0.0, 1 << 40, format, None, |_| {
                Some(dice.random_range(20_000..400_000))
            }) {
                assert!(packed.data.len() < packed.plain_bytes as usize / 2);
                let mut rows = batches_in(&packed.data).unwrap().unwrap().rows();
                let mut records = EntryRecords::in_data(&packed.data).unwrap();
                for number in packed.slots {
                    assert_eq!(records.next(&rows.next().unwrap().header), sent[number].strip());
                }
            }
            assert!(queue.is_empty());
        }
    }
}
