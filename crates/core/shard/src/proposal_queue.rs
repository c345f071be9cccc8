//! The batches that wait at a leader, and the decision to pack them into the next entry.
//!
//! Invariant (I11): batches never take the log beyond `Room::Records`, so there is always space
//! for the entries that empty it. A producer's batches for one partition keep their order, also
//! while some wait for a row in the producers' table.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_log::footprint;
use weir_types::timing::clients;
use weir_types::{Batch, Moment, PartitionId, Pipelining, ProducerId, assert_ascending};

use crate::compressing::Compressor;
use crate::packing::{EntryRecords, Packer};
use crate::prefetch::prefetch;
use crate::refused::Refused;
use crate::{Admission, Room, Shard};

const QUEUE_BYTES: usize = 128 << 20;
const ENTRY_BYTES: usize = 1 << 20;
/// In batches.
const PREFETCH_AHEAD: usize = 6;

/// A log that is all sealed still holds a few small entries.
const NEARLY_EMPTY: f64 = 0.03;
/// Allowed for what an entry adds to its first batch: a tag, and the size of its table.
const ENTRY_OVERHEAD: usize = 16;
/// An entry of several batches takes at most this share of the room that is left.
const SHARE_OF_ROOM: f64 = 1.0 / 16.0;

/// A slowed producer may use up the room that is left at a rate that would take this long. The
/// log then settles where that rate equals the rate of sealing.
const SLOW_OVER: Duration = Duration::from_secs(1);

/// A batch waits so long for a row before it is refused. sarama would spend its three retries on
/// instant refusals in a third of a second.
const WAIT_FOR_A_ROW: Duration = Duration::from_secs(3);
assert_ascending!(clients::FEWEST_RETRIES_LAST, WAIT_FOR_A_ROW, clients::REQUEST_TIMEOUT);
/// Once a producer that pipelines has been refused, its batches wait only this long. It retries for
/// minutes, and each batch that is held stops all those behind it on its connection.
const WAIT_FOR_A_ROW_AGAIN: Duration = Duration::from_millis(100);
const ASK_FOR_A_ROW_EVERY: Duration = Duration::from_millis(100);
/// Beyond these, batches are refused at once, so that a flood takes little from the others.
const MOST_HELD: usize = 4096;
const MOST_HELD_BYTES: usize = QUEUE_BYTES / 8;

/// `T` says whom to answer.
pub struct ProposalQueue<T> {
    queue: VecDeque<Waiting<T>>,
    bytes: usize,
    held: Held<T>,
    /// Some producers that pipeline, each with when it was last refused a row.
    refused_a_row: BTreeMap<ProducerId, Moment>,
    slowed_until: Moment,
    /// When the last wait for room ended. `None` while one lasts.
    has_room_since: Option<Moment>,
    refused: Refused,
    compressor: Compressor,
}

struct Waiting<T> {
    partition: PartitionId,
    batch: Batch,
    slot: T,
    since: Moment,
    /// When it was first held for want of a row.
    held_since: Option<Moment>,
}

/// The batches that wait for a row, apart from the queue, so that they hold up nobody else.
struct Held<T> {
    batches: Vec<Waiting<T>>,
    bytes: usize,
    pairs: BTreeSet<(PartitionId, ProducerId)>,
    /// When they go back to the queue.
    until: Moment,
}

impl<T> Held<T> {
    fn none() -> Self {
        Self { batches: Vec::new(), bytes: 0, pairs: BTreeSet::new(), until: Moment::NEVER }
    }

    #[inline]
    fn has_one_ahead_of(&self, waiting: &Waiting<T>) -> bool {
        !self.pairs.is_empty() && waiting.pair().is_some_and(|it| self.pairs.contains(&it))
    }

    /// Gives it back if it is to be refused.
    #[cold]
    fn push(
        &mut self,
        now: Moment,
        mut waiting: Waiting<T>,
        patience: Duration,
    ) -> Option<Waiting<T>> {
        if now - *waiting.held_since.get_or_insert(now) >= patience
            || self.batches.len() >= MOST_HELD
            || self.bytes + waiting.size() > MOST_HELD_BYTES
        {
            return Some(waiting);
        }
        self.until = self.until.min(now + ASK_FOR_A_ROW_EVERY);
        self.bytes += waiting.size();
        self.pairs.extend(waiting.pair());
        self.batches.push(waiting);
        None
    }
}

impl<T> Waiting<T> {
    fn size(&self) -> usize {
        self.batch.bytes().len()
    }

    fn pair(&self) -> Option<(PartitionId, ProducerId)> {
        Some((self.partition, self.batch.view().sequence()?.producer))
    }
}

/// What an entry may have, which depends on the cluster version.
#[derive(Clone, Copy, Debug)]
pub struct EntryFormat {
    pub may_compress: bool,
}

impl EntryFormat {
    /// The newest, uncompressed.
    pub const PLAIN: Self = Self { may_compress: false };
}

/// One entry, and who asked for each of its batches.
pub struct Packed<T> {
    pub data: Bytes,
    /// Its size before it was compressed.
    pub plain_bytes: u64,
    /// Kept until it is applied, so that its leader need not inflate them.
    pub records: EntryRecords,
    /// If there are none, the entry is not worth proposing.
    pub slots: Vec<T>,
    /// Their batches were left out, because each follows one that was refused.
    pub behind_refusals: Vec<T>,
    /// Likewise, because each needs a row, and its user has its share of the producers' table.
    pub over_share: Vec<T>,
    /// When the oldest of the batches arrived.
    pub since: Moment,
    /// Since when that one has waited for this machine, and not for room in the log.
    pub strains_since: Moment,
}

impl<T> Default for ProposalQueue<T> {
    fn default() -> Self {
        let (refused, compressor) = Default::default();
        let (slowed_until, has_room_since) = (Moment::START, Some(Moment::START));
        Self {
            queue: VecDeque::new(),
            bytes: 0,
            held: Held::none(),
            refused_a_row: BTreeMap::new(),
            slowed_until,
            has_room_since,
            refused,
            compressor,
        }
    }
}

impl<T> ProposalQueue<T> {
    /// Gives the reply slot back if the queue is full.
    #[inline]
    pub fn push(&mut self, now: Moment, to: PartitionId, batch: Batch, slot: T) -> Result<(), T> {
        if self.bytes + batch.bytes().len() > QUEUE_BYTES {
            self.refused.add(now, to, &batch);
            return Err(slot);
        }
        self.bytes += batch.bytes().len();
        self.queue.push_back(Waiting { partition: to, batch, slot, since: now, held_since: None });
        Ok(())
    }

    /// A batch waits for no refused one that is stored. That was a late copy, and will not come again.
    #[inline]
    pub fn release(&mut self, to: PartitionId, batch: &Batch, shard: &Shard) {
        self.refused.release(to, batch, |refused| shard.next_past(to, refused));
    }

    /// Puts the batches that wait for a row back at the head of the queue, if that is due by `due`.
    pub fn ask_for_rows_again(&mut self, now: Moment, due: Moment) {
        if self.held.until <= due {
            let Held { batches, bytes, .. } = std::mem::replace(&mut self.held, Held::none());
            // Their wait so far was not for the log, nor for this machine.
            let since = self.waits_since().unwrap_or(now);
            batches.into_iter().rev().for_each(|it| self.queue.push_front(Waiting { since, ..it }));
            self.bytes += bytes;
        }
    }

    pub fn waits_since(&self) -> Option<Moment> {
        self.queue.front().map(|oldest| oldest.since)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Waiting longer would not make the next entry any larger.
    pub fn fills_an_entry(&self) -> bool {
        self.bytes >= ENTRY_BYTES
    }

    pub fn slowed_until(&self) -> Moment {
        self.slowed_until
    }

    /// Packs the oldest batches into one entry, as far as the log's quota allows.
    ///
    /// `disk_room` gives the largest footprint that the disk takes now, unless that is less than the
    /// one that it is asked about. There is no `admission` at version 4.
    pub fn pack(
        &mut self,
        now: Moment,
        fullness: f64,
        quota: u64,
        format: EntryFormat,
        mut admission: Option<&mut Admission>,
        disk_room: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<Packed<T>> {
        let room = Room::Records.left(fullness) * quota as f64;
        let oldest = self.queue.front()?;
        let (first_size, since) = (oldest.size(), oldest.since);
        let had_room_since = self.has_room_since.take();
        if now < self.slowed_until || footprint(first_size + ENTRY_OVERHEAD) as f64 > room {
            return None;
        }
        let fits = disk_room(footprint(first_size + ENTRY_OVERHEAD))? - footprint(ENTRY_OVERHEAD);
        let strains_since = since.max(*self.has_room_since.insert(had_room_since.unwrap_or(now)));
        let most =
            ENTRY_BYTES.min((room * SHARE_OF_ROOM).min(fits as f64) as usize).max(first_size);
        self.refused.expire(now);
        let mut packer =
            Packer::with_fingerprints(most.min(self.bytes), self.refused.has_forgotten);
        admission.iter().for_each(|it| packer.set_uptime(it.now));
        let mut slots = Vec::with_capacity(self.queue.len().min(most / first_size));
        let (mut size, mut behind_refusals, mut over_share) = (0, Vec::new(), Vec::new());
        while let Some(next) = self.queue.pop_front_if(|next| size + next.size() <= most) {
            size += next.size();
            self.queue.get(PREFETCH_AHEAD).inspect(|later| prefetch(later.batch.bytes()));
            if self.held.has_one_ahead_of(&next)
                || admission.as_mut().is_some_and(|it| !it.admits(next.partition, &next.batch))
            {
                over_share.extend(self.hold(now, next));
            } else if self.refused.holds_back(now, next.partition, &next.batch) {
                behind_refusals.push(next.slot);
            } else {
                packer.push(next.partition, &next.batch);
                slots.push(next.slot);
            }
        }
        self.bytes -= size;
        self.refused.has_forgotten &= slots.is_empty();
        let plain = Bytes::from(packer.finish());
        let records = EntryRecords::in_data(&plain).expect("it was just packed");
        let plain_bytes = plain.len() as u64;
        let compressed = format.may_compress.then(|| self.compressor.compress(&plain)).flatten();
        let data = compressed.map_or(plain, Bytes::from);
        if fullness > Room::SLOW_FROM {
            self.slowed_until = now + SLOW_OVER.mul_f64(footprint(data.len()) as f64 / room);
        }
        Some(Packed {
            data,
            plain_bytes,
            records,
            slots,
            behind_refusals,
            over_share,
            since,
            strains_since,
        })
    }

    /// Has a batch wait for a row. Gives its reply slot back if it is refused instead.
    #[cold]
    fn hold(&mut self, now: Moment, waiting: Waiting<T>) -> Option<T> {
        let id =
            waiting.pair().map(|(_, id)| id).filter(|id| id.pipelining() == Pipelining::Several);
        let last_refusal = id.and_then(|id| self.refused_a_row.get(&id));
        let is_retrying = last_refusal.is_some_and(|&at| now - at < WAIT_FOR_A_ROW);
        let refused = self.held.push(
            now,
            waiting,
            if is_retrying { WAIT_FOR_A_ROW_AGAIN } else { WAIT_FOR_A_ROW },
        )?;
        if self.refused_a_row.len() >= MOST_HELD {
            self.refused_a_row.clear();
        }
        self.refused_a_row.extend(id.map(|id| (id, now)));
        self.refused.add(now, refused.partition, &refused.batch);
        Some(refused.slot)
    }

    /// Gives up on the oldest batch if no amount of sealing would make room for it.
    pub fn drop_too_large(&mut self, quota: u64) -> Option<T> {
        Some(self.pop_too_large(quota)?.slot)
    }

    /// Likewise, for a quota that is only small for now. Its producer will send it again.
    pub fn refuse_too_large(&mut self, now: Moment, quota: u64) -> Option<T> {
        let refused = self.pop_too_large(quota)?;
        self.refused.add(now, refused.partition, &refused.batch);
        Some(refused.slot)
    }

    fn pop_too_large(&mut self, quota: u64) -> Option<Waiting<T>> {
        let most = Room::Records.left(NEARLY_EMPTY) * quota as f64;
        let oldest = self.queue.pop_front_if(|oldest| footprint(oldest.size()) as f64 > most)?;
        self.bytes -= oldest.size();
        Some(oldest)
    }

    /// Gives up on the batches that have waited for `patience` or longer.
    pub fn expire(&mut self, now: Moment, patience: Duration) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || {
            let expired = self.queue.pop_front_if(|waiting| now - waiting.since >= patience)?;
            self.bytes -= expired.size();
            self.refused.add(now, expired.partition, &expired.batch);
            Some(expired.slot)
        })
    }

    /// This broker has begun to lead. What it refused before may since have gone to another leader.
    pub fn forget_refusals(&mut self) {
        self.refused.forget();
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{BatchBuilder, ProducerId, Sequence, Timestamp};

    use super::*;

    const QUOTA: u64 = 100_000_000;

    /// Offers 50 MB/s for a minute while `sealed_per_ms` bytes leave the log, and returns the
    /// final fullness and the bytes taken in the last second.
    fn offer(sealed_per_ms: u64) -> (f64, u64) {
        let batch = BatchBuilder::default().record(Timestamp(0), &[0; 50_000]).build();
        let (mut queue, mut used, mut last_second) = (ProposalQueue::default(), 0u64, 0);
        for ms in 0..60_000 {
            let now = Moment::START + Duration::from_millis(ms);
            queue.push(now, PartitionId::default(), batch.clone(), ()).unwrap();
            queue.expire(now, Duration::from_millis(100)).for_each(drop);
            while let Some(entry) =
                queue.pack(now, used as f64 / QUOTA as f64, QUOTA, EntryFormat::PLAIN, None, |_| {
                    Some(QUOTA)
                })
            {
                used += footprint(entry.data.len());
                last_second += if ms >= 59_000 { entry.data.len() as u64 } else { 0 };
            }
            used = used.saturating_sub(sealed_per_ms);
        }
        (used as f64 / QUOTA as f64, last_second)
    }

    #[test]
    fn a_batch_is_not_proposed_behind_one_of_its_producers_that_was_refused() {
        let at = |seconds| Moment::START + Duration::from_secs(seconds);
        let push = |queue: &mut ProposalQueue<_>, seconds, id, first| {
            let sequence = Sequence { producer: ProducerId(id), epoch: 0, first };
            let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(0), b"");
            queue.push(at(seconds), PartitionId::default(), batch.build(), (id, first)).unwrap();
        };
        let mut queue = ProposalQueue::default();
        for (seconds, id, first) in [(0, 7, 0), (0, 8, 0), (1, 7, 1), (1, 7, 2), (1, 9, 1)] {
            push(&mut queue, seconds, id, first);
        }
        assert!(queue.expire(at(3), Duration::from_secs(3)).eq([(7, 0), (8, 0)]));
        // One producer goes back to its refused batch. The other, on a slow link, has given its own up.
        for (seconds, id, first) in [(4, 7, 0), (4, 7, 1), (130, 8, 1), (130, 8, 1), (130, 8, 1)] {
            push(&mut queue, seconds, id, first);
        }
        let packed =
            queue.pack(at(130), 0.0, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA)).unwrap();
        assert_eq!(packed.behind_refusals, [(7, 1), (7, 2), (8, 1), (8, 1)]);
        assert_eq!(packed.slots, [(9, 1), (7, 0), (7, 1), (8, 1)]);
    }

    #[test]
    fn the_next_entry_says_that_refusals_were_forgotten() {
        let sequence = Sequence { producer: ProducerId(7), epoch: 0, first: 0 };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(0), b"").build();
        let (mut queue, much_later) =
            (ProposalQueue::default(), Moment::START + Duration::from_secs(3600));
        queue.push(Moment::START, PartitionId::default(), batch.clone(), ()).unwrap();
        queue.expire(Moment::START, Duration::ZERO).for_each(drop);
        let says_so = [(); 2].map(|()| {
            queue.push(much_later, PartitionId::default(), batch.clone(), ()).unwrap();
            let packed =
                queue.pack(much_later, 0.0, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
            crate::packing::batches_in(&packed.unwrap().data).unwrap().unwrap().forgot_refusals()
        });
        assert_eq!(says_so, [true, false]);
    }

    /// A broker that takes itself for overloaded suspects nobody of limping, and sheds its load.
    #[test]
    fn a_wait_for_room_is_no_strain_though_the_log_is_empty_by_the_time_that_it_ends() {
        let at = |seconds| Moment::START + Duration::from_secs(seconds);
        let batch = BatchBuilder::default().record(Timestamp(0), &[0; ENTRY_BYTES]).build();
        let mut queue = ProposalQueue::default();
        (0..3).for_each(|_| queue.push(at(1), PartitionId::default(), batch.clone(), ()).unwrap());
        let mut pack = |seconds, fullness| {
            let packed =
                queue.pack(at(seconds), fullness, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
            packed.map(|it| it.strains_since)
        };
        assert_eq!(pack(2, 0.0), Some(at(1)));
        assert_eq!(pack(3, 0.9), None);
        assert_eq!([pack(4, 0.0), pack(5, 0.0)], [Some(at(4)); 2]);
    }

    #[test]
    fn producers_are_slowed_to_the_rate_of_sealing() {
        let (fullness, rate) = offer(5_000);
        assert!((Room::SLOW_FROM..0.88).contains(&fullness), "{fullness}");
        assert!((4_500_000..5_500_000).contains(&rate), "{rate}");
    }

    #[test]
    fn records_never_take_the_last_slice_of_the_log() {
        let (fullness, rate) = offer(0);
        assert!((0.87..=0.88).contains(&fullness), "{fullness}");
        assert_eq!(rate, 0);
    }
}
