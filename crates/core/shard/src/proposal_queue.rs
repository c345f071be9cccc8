//! The batches that wait at a leader, and the decision to pack them into the next entry.
//!
//! Invariant (I11): batches never take the log beyond `Room::Records`, so there is always space
//! for the entries that empty it. A producer's batches for one partition keep their order, also
//! while some wait for a row in the producers' table.
//!
//! Light users' batches go first. Heavy users take turns at what is left of each entry and of the
//! log's room. No heavy batch overtakes a light one, which may be from the same connection. While
//! all that waits will fit in the next entry, turns decide nothing, and every batch counts as light.

pub(crate) mod blocks;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use weir_log::footprint;
use weir_types::timing::clients;
use weir_types::{
    Batch, Flow, Moment, PartitionId, Pipelining, ProducerEpoch, ProducerId, assert_ascending,
};

use crate::compressing::Compressor;
use crate::fair_queue::{FairQueue, Queued};
use crate::frames::{Framing, WholeFrames};
use crate::gaps::refused::Refused;
use crate::packing::{EntryRecords, Packer};
use crate::sealer::rate::SealingRate;
use crate::thinning::{Pair, Thinning};
use crate::{Admission, Room, Shard};
use weir_types::prefetch;

const QUEUE_BYTES: usize = 128 << 20;
/// The last of the queue is kept for light users.
const HEAVY_QUEUE_BYTES: usize = QUEUE_BYTES / 8 * 7;
/// A batch takes a shard's thread as long as so many bytes of records do.
pub const BATCH_WEIGHT: usize = 400;
const ENTRY_BYTES: usize = 1 << 20;
/// In batches.
const PREFETCH_AHEAD: usize = 6;
const FREED_TOGETHER: usize = 32;

/// A log that is all sealed still holds a few small entries.
const NEARLY_EMPTY: f64 = 0.03;
/// Allowed for what an entry adds to its first batch: a tag, and the size of its table.
const ENTRY_OVERHEAD: usize = 16;
/// An entry of several batches takes at most this share of the room that is left.
const SHARE_OF_ROOM: f64 = 1.0 / 16.0;

/// A slowed producer may use up the room that is left at a rate that would take this long. The
/// log then settles where that rate equals the rate of sealing.
const SLOW_OVER: Duration = Duration::from_secs(1);
/// Once the rate of sealing is known, producers are slowed from this share of the quota. They get exactly
/// that rate while the next share is left, which is over two ranges.
const RATE_COUNTS_FROM: f64 = 0.5;
const ROOM_AT_THE_RATE_OF_SEALING: f64 = 0.14;
/// Beside heavy users, light ones may go so many times as fast.
const LEAD_OF_THE_LIGHT: f64 = 4.0;
/// At that rate, a queue that would take longer is thinned.
const THIN_FROM: Duration = Duration::from_millis(250);

/// For overdue batches behind retries.
const SEARCH_EVERY: Duration = Duration::from_millis(100);

/// The last of the log's room is kept from heavy users, so that the light are refused last. Little is
/// kept for light users who are not writing, or it would lie idle through an outage.
const KEPT_FOR_BUSY_LIGHT: f64 = 0.03;
const KEPT_FOR_IDLE_LIGHT: f64 = 0.005;
const LIGHT_IS_IDLE_AFTER: Duration = Duration::from_secs(2);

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
    queue: FairQueue<Waiting<T>>,
    bytes: usize,
    /// Of those bytes.
    heavy_bytes: usize,
    /// The memory that they take beside those bytes.
    overhead: usize,
    /// The flow in which a producer that reuses sequences may still have a batch waiting, and since when.
    reusers: BTreeMap<ProducerId, (Flow, Moment)>,
    held: Held<T>,
    /// The producers of transactions that have had a batch here since the queue was last empty.
    transacting: BTreeSet<ProducerId>,
    /// Some producers that pipeline, each with when it was last refused a row.
    refused_a_row: BTreeMap<ProducerId, Moment>,
    light: Pacing,
    heavy: Pacing,
    light_writes_until: Moment,
    sealing_rate: SealingRate,
    /// The log is so empty that nobody is slowed.
    has_ample_room: bool,
    /// While sealing sets the pace.
    thinning: Option<Thinning>,
    /// When a retry last took its place ahead of batches that have waited longer.
    retry_came_at: Option<Moment>,
    /// When the whole queue is next searched for those.
    search_at: Moment,
    /// When a batch first found no room, if none has been freed since, and how full the log last was.
    full: Option<(Moment, f64)>,
    /// When a batch last waited for room in the log, or for the rate of sealing.
    lacked_room_at: Option<Moment>,
    /// Since [`Self::refuse_pipelined`] last looked.
    has_new_batches: bool,
    refused: Refused,
    compressor: Compressor,
}

/// How light users, or heavy ones, are held to the room that the log has for them.
struct Pacing {
    slowed_until: Moment,
    /// When the last wait for room ended. `None` while one lasts.
    has_room_since: Option<Moment>,
}

impl Pacing {
    const FREE: Self = Self { slowed_until: Moment::START, has_room_since: Some(Moment::START) };

    fn note(&mut self, now: Moment, has_room: bool) {
        self.has_room_since = has_room.then(|| self.has_room_since.unwrap_or(now));
    }

    fn slow(&mut self, now: Moment, share_of_room: f64) {
        if share_of_room > 0.0 {
            self.slowed_until = now + SLOW_OVER.mul_f64(share_of_room.min(1.0));
        }
    }
}

struct Waiting<T> {
    partition: PartitionId,
    batch: Batch,
    framing: Framing,
    slot: T,
    since: Moment,
    /// When its first attempt came, if that has kept its place. Each line is in this order.
    first_came: Moment,
    /// When it was first held for want of a row.
    held_since: Option<Moment>,
}

/// The batches that wait for a row, apart from the queue, so that they hold up nobody else.
struct Held<T> {
    batches: Vec<Waiting<T>>,
    bytes: usize,
    pairs: BTreeSet<Pair>,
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
        if waiting.held_since.is_none() {
            // It would otherwise keep a whole block of others' batches alive.
            waiting.batch = waiting.batch.copied();
            waiting.framing.frame = None;
        }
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

impl<T> Queued for Waiting<T> {
    #[inline]
    fn flow(&self) -> Flow {
        self.batch.flow()
    }

    #[inline]
    fn weight(&self) -> usize {
        self.size() + BATCH_WEIGHT
    }
}

impl<T> Waiting<T> {
    fn size(&self) -> usize {
        self.batch.bytes().len()
    }

    fn overhead(&self) -> usize {
        size_of::<Self>() + self.framing.memory()
    }

    fn pipelining_pair(&self) -> Option<Pair> {
        self.pair().filter(|(_, id)| id.pipelining() == Pipelining::Several)
    }

    fn pair(&self) -> Option<Pair> {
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
    /// When the first of the batches arrived.
    pub since: Moment,
    /// Since when that one has waited for this machine, and not for room in the log.
    pub strains_since: Moment,
}

/// What the next entry may take.
struct EntryRoom {
    /// In bytes of all batches, and of heavy users' batches.
    most: usize,
    most_heavy: usize,
    /// These four are of its first batch.
    first_size: usize,
    is_light: bool,
    since: Moment,
    strains_since: Moment,
    /// What is left of the log's quota for all users, and for heavy ones.
    room: f64,
    heavy_room: f64,
    /// `None` unless producers are being slowed.
    stretch: Option<f64>,
}

impl<T> Default for ProposalQueue<T> {
    fn default() -> Self {
        let (refused, compressor) = Default::default();
        Self {
            queue: FairQueue::default(),
            bytes: 0,
            heavy_bytes: 0,
            overhead: 0,
            reusers: BTreeMap::new(),
            held: Held::none(),
            transacting: BTreeSet::new(),
            refused_a_row: BTreeMap::new(),
            light: Pacing::FREE,
            heavy: Pacing::FREE,
            light_writes_until: Moment::START,
            sealing_rate: SealingRate::default(),
            has_ample_room: false,
            thinning: None,
            retry_came_at: None,
            search_at: Moment::START,
            full: None,
            lacked_room_at: None,
            has_new_batches: false,
            refused,
            compressor,
        }
    }
}

impl<T> ProposalQueue<T> {
    /// Call it in every turn, also while nothing waits.
    pub fn note_fullness(&mut self, now: Moment, fullness: f64, quota: u64) {
        self.sealing_rate.note(now, fullness, quota);
        self.has_ample_room = fullness <= RATE_COUNTS_FROM;
        self.thinning = self.stretch(fullness, quota).map(|stretch| {
            let mut thinning = self.thinning.take().unwrap_or_else(|| {
                let mut thinning = Thinning::default();
                for waiting in self.queue.iter() {
                    waiting.pair().inspect(|&pair| thinning.count_in(pair, waiting.size()));
                }
                thinning
            });
            let share_of_room = THIN_FROM.div_duration_f64(SLOW_OVER) / stretch;
            let room = Room::Records.bytes_left(fullness, quota);
            thinning.from_bytes = (room as f64 * share_of_room) as usize;
            thinning
        });
    }

    /// Whether the batch is refused at once, because sealing sets the pace and its producer has one waiting
    /// for that partition, or has yet to send again one that was refused.
    #[inline]
    pub fn turns_away(&mut self, now: Moment, to: PartitionId, batch: &Batch) -> bool {
        let Some(thinning) = &self.thinning else { return false };
        let Some(producer) = batch.view().sequence().map(|it| it.producer) else { return false };
        if batch.fingerprint().is_none_or(|it| it.pipelining(producer) != Pipelining::Several) {
            return false;
        }
        let pair = (to, producer);
        if thinning.refuses(pair, batch.bytes().len(), self.bytes) {
            self.refused.add(now, to, batch);
            return true;
        }
        // A retry ends its refusal, which must stand until the batches that wait have been judged by it.
        let has_one_waiting = thinning.has(pair) || self.held.pairs.contains(&pair);
        !has_one_waiting && self.refused.holds_back(now, to, batch, now)
    }

    /// Whether a leader may queue this batch as a light one. The batches of many users then stay in the order
    /// in which they came, and so in their frames.
    #[inline]
    pub fn is_uncontended(&self, batch: &Batch) -> bool {
        self.has_ample_room
            && self.heavy_bytes + self.held.bytes == 0
            && self.bytes + batch.bytes().len() <= ENTRY_BYTES
    }

    /// Gives the reply slot back if the queue is full.
    #[inline]
    pub fn push(&mut self, now: Moment, to: PartitionId, batch: Batch, slot: T) -> Result<(), T> {
        self.push_framed(now, to, batch, slot, Framing::default())
    }

    #[inline]
    pub fn push_framed(
        &mut self,
        now: Moment,
        to: PartitionId,
        batch: Batch,
        slot: T,
        framing: Framing,
    ) -> Result<(), T> {
        let most = if batch.flow().is_light() { QUEUE_BYTES } else { HEAVY_QUEUE_BYTES };
        if self.bytes + self.overhead + batch.bytes().len() > most {
            self.refused.add(now, to, &batch);
            return Err(slot);
        }
        if self.bytes + self.held.bytes == 0 {
            self.transacting.clear();
        }
        if batch.view().is_transactional() {
            self.transacting.extend(batch.view().sequence().map(|it| it.producer));
        }
        let mut waiting = Waiting {
            partition: to,
            batch,
            framing,
            slot,
            since: now,
            first_came: now,
            held_since: None,
        };
        if waiting.batch.fingerprint().is_some_and(|it| it.reuse().is_some()) {
            self.keep_to_one_flow(&mut waiting);
        }
        let place = self
            .thinning
            .as_mut()
            .and_then(|it| it.take_place(now, waiting.flow().line(), waiting.pipelining_pair()));
        self.count_in(&waiting);
        match place {
            None => self.queue.push_back(waiting),
            Some(first_came) => {
                self.retry_came_at = Some(now);
                let retry = Waiting { first_came, ..waiting };
                self.queue.insert(retry, |it| it.first_came <= first_came);
            }
        }
        Ok(())
    }

    /// A producer's next connection may have another flow, and so overtake a copy that its last one left
    /// here. The ledger refuses such a late copy, unless its producer reuses sequences.
    #[cold]
    fn keep_to_one_flow(&mut self, waiting: &mut Waiting<T>) {
        let Some((_, id)) = waiting.pair() else { return };
        let may_wait = |&(flow, since): &(Flow, Moment)| {
            self.queue.heads().any(|it| it.flow().line() == flow.line() && it.first_came <= since)
        };
        if let Some(&(flow, _)) = self.reusers.get(&id).filter(|it| may_wait(it)) {
            waiting.batch.set_flow(flow);
        }
        if self.reusers.len() % MOST_HELD == MOST_HELD - 1 && !self.reusers.contains_key(&id) {
            self.reusers.retain(|_, it| may_wait(it));
        }
        // Nothing overtakes the light.
        match waiting.flow() {
            Flow::LIGHT => self.reusers.remove(&id),
            flow => self.reusers.insert(id, (flow, waiting.since)),
        };
    }

    #[inline]
    fn count_in(&mut self, waiting: &Waiting<T>) {
        if let Some(thinning) = &mut self.thinning {
            waiting.pair().inspect(|&pair| thinning.count_in(pair, waiting.size()));
        }
        self.has_new_batches = true;
        self.bytes += waiting.size();
        self.overhead += waiting.overhead();
        self.heavy_bytes += if waiting.flow().is_light() { 0 } else { waiting.size() };
    }

    #[inline]
    fn count_out(&mut self, waiting: &Waiting<T>) {
        if let Some(thinning) = &mut self.thinning {
            waiting.pair().inspect(|&pair| thinning.count_out(pair, waiting.size()));
        }
        self.bytes -= waiting.size();
        self.overhead -= waiting.overhead();
        self.heavy_bytes -= if waiting.flow().is_light() { 0 } else { waiting.size() };
    }

    /// A batch waits for no refused one that is stored. That was a late copy, and will not come again.
    #[inline]
    pub fn release(&mut self, to: PartitionId, batch: &Batch, shard: &Shard) {
        self.refused.release(to, batch, |refused| shard.next_past(to, refused));
    }

    /// Puts the batches that wait for a row back at the head of the queue, if that is due by `due`.
    pub fn ask_for_rows_again(&mut self, now: Moment, due: Moment) {
        if self.held.until <= due {
            let Held { batches, .. } = std::mem::replace(&mut self.held, Held::none());
            for waiting in batches.into_iter().rev() {
                let line = waiting.flow().line();
                let head = self.queue.heads().find(|it| it.flow().line() == line);
                // Its wait so far was not for the log, nor for this machine.
                let (since, first_came) = head.map_or((now, now), |it| (it.since, it.first_came));
                self.count_in(&waiting);
                self.queue.push_front(Waiting { since, first_came, ..waiting });
            }
        }
    }

    pub fn waits_since(&self) -> Option<Moment> {
        self.queue.heads().map(|oldest| oldest.since).min()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.next().is_none()
    }

    /// Waiting longer would not make the next entry any larger.
    pub fn fills_an_entry(&self, now: Moment) -> bool {
        let slowed = if now < self.heavy.slowed_until { self.heavy_bytes } else { 0 };
        self.bytes - slowed >= ENTRY_BYTES
    }

    /// Whether the log's room has held a batch back `within` that time.
    pub fn has_lacked_room(&self, now: Moment, within: Duration) -> bool {
        self.lacked_room_at.is_some_and(|at| now - at <= within)
    }

    /// Of the batch whose turn it is.
    pub fn slowed_until(&self) -> Moment {
        match self.queue.next().is_some_and(|it| it.flow().is_light()) {
            true => self.light.slowed_until,
            false => self.heavy.slowed_until,
        }
    }

    /// Packs the next batches into one entry, as far as the log's quota allows.
    ///
    /// `disk_room` gives the largest footprint that the disk takes now, unless that is less than the
    /// one that it is asked about. There is no `admission` before the shard's first assignment.
    pub fn pack(
        &mut self,
        now: Moment,
        fullness: f64,
        quota: u64,
        format: EntryFormat,
        mut admission: Option<&mut Admission>,
        disk_room: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<Packed<T>> {
        let room = self.room_for_an_entry(now, fullness, quota, disk_room)?;
        let EntryRoom { most, most_heavy, first_size, since, strains_since, .. } = room;
        let expected = most.min(self.bytes);
        self.refused.expire(now);
        let mut packer = Packer::with_fingerprints(expected, self.refused.has_forgotten);
        admission.iter().for_each(|it| packer.set_uptime(it.now));
        let mut slots = Vec::with_capacity(self.queue.len().min(expected / first_size));
        let (mut size, mut behind_refusals, mut over_share) = (0, Vec::new(), Vec::new());
        let (mut heavy_size, mut frames) = (0, WholeFrames::default());
        // To let go of a batch takes a locked instruction, which would wait until its copy had been stored.
        let mut copied = Vec::with_capacity(FREED_TOGETHER);
        while let Some(next) = self.queue.pop_next_if(|next| {
            size + next.size() <= most
                && (next.flow().is_light() || heavy_size + next.size() <= most_heavy)
        }) {
            self.count_out(&next);
            size += next.size();
            heavy_size += if next.flow().is_light() { 0 } else { next.size() };
            self.queue.upcoming(PREFETCH_AHEAD).inspect(|later| prefetch(later.batch.bytes()));
            if self.held.has_one_ahead_of(&next)
                || admission.as_mut().is_some_and(|it| !it.admits(next.partition, &next.batch))
            {
                over_share.extend(self.hold(now, next));
            } else if self.refused.holds_back(now, next.partition, &next.batch, next.since) {
                behind_refusals.push(next.slot);
            } else {
                let start = packer.records_bytes();
                packer.push(next.partition, &next.batch);
                frames.packed(next.framing, start..packer.records_bytes());
                slots.push(next.slot);
                copied.push(next.batch);
                if copied.len() == FREED_TOGETHER {
                    copied.clear();
                }
            }
        }
        self.refused.has_forgotten &= slots.is_empty();
        let plain = Bytes::from(packer.finish());
        let records = EntryRecords::in_data(&plain).expect("it was just packed");
        let plain_bytes = plain.len() as u64;
        let compressed =
            format.may_compress.then(|| self.compressor.compress(&plain, &frames)).flatten();
        let data = compressed.map_or(plain, Bytes::from);
        self.slow_after(now, &room, data.len(), size, heavy_size);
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

    /// `None` if the batch whose turn it is must wait.
    fn room_for_an_entry(
        &mut self,
        now: Moment,
        fullness: f64,
        quota: u64,
        disk_room: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<EntryRoom> {
        let room = Room::Records.left(fullness) * quota as f64;
        let is_short = fullness > Room::SLOW_FROM;
        let kept = if is_short { self.kept_for_the_light(now) * quota as f64 } else { 0.0 };
        let heavy_room = (room - kept).max(0.0);
        self.full = self.full.filter(|it| it.1 <= fullness).map(|(since, _)| (since, fullness));
        let first = self.queue.next()?;
        let (first_size, is_light, since) = (first.size(), first.flow().is_light(), first.since);
        let is_free = |pacing: &Pacing, room: f64, size: usize| {
            now >= pacing.slowed_until && footprint(size + ENTRY_OVERHEAD) as f64 <= room
        };
        let (pacing, its_room) =
            if is_light { (&mut self.light, room) } else { (&mut self.heavy, heavy_room) };
        let fits = is_free(pacing, its_room, first_size)
            .then(|| disk_room(footprint(first_size + ENTRY_OVERHEAD)))
            .flatten();
        pacing.note(now, fits.is_some());
        if fits.is_none() {
            self.lacked_room_at = Some(now);
        }
        let fits = fits? - footprint(ENTRY_OVERHEAD);
        let strains_since = since.max(pacing.has_room_since.expect("it has room"));
        let stretch = self.stretch(fullness, quota);
        let share = SHARE_OF_ROOM / stretch.unwrap_or(1.0);
        let most = ENTRY_BYTES.min((room * share).min(fits as f64) as usize).max(first_size);
        let most_heavy = match is_light {
            true if now < self.heavy.slowed_until => 0,
            true => (heavy_room * SHARE_OF_ROOM) as usize,
            false => ((heavy_room * SHARE_OF_ROOM) as usize).max(first_size),
        };
        let stretch = stretch.or(is_short.then_some(1.0));
        Some(EntryRoom {
            most,
            most_heavy,
            first_size,
            is_light,
            since,
            strains_since,
            room,
            heavy_room,
            stretch,
        })
    }

    /// Paces each kind of user by its part of an entry. That is `entry_bytes` long, and has batches of `size`.
    fn slow_after(
        &mut self,
        now: Moment,
        room: &EntryRoom,
        entry_bytes: usize,
        size: usize,
        heavy_size: usize,
    ) {
        let &EntryRoom { is_light, room, heavy_room, stretch, .. } = room;
        if is_light {
            self.light_writes_until = now + LIGHT_IS_IDLE_AFTER;
        }
        if let Some(stretch) = stretch {
            let has_heavy = now < self.heavy.slowed_until + LIGHT_IS_IDLE_AFTER;
            let of_light = if has_heavy { (stretch / LEAD_OF_THE_LIGHT).max(1.0) } else { stretch };
            let stored = |part: usize| footprint(entry_bytes) as f64 * part as f64 / size as f64;
            self.light.slow(now, of_light * stored(size - heavy_size) / room);
            self.heavy.slow(now, stretch * stored(heavy_size) / heavy_room);
        }
    }

    /// How many times [`SLOW_OVER`] the room must last, for producers to go at the rate of sealing.
    fn stretch(&self, fullness: f64, quota: u64) -> Option<f64> {
        let rate = (fullness > RATE_COUNTS_FROM).then(|| self.sealing_rate.get())??;
        let seconds = ROOM_AT_THE_RATE_OF_SEALING * quota as f64 / rate;
        Some(seconds / SLOW_OVER.as_secs_f64()).filter(|&it| it > 1.0)
    }

    /// The share of the log's quota that heavy users must leave.
    fn kept_for_the_light(&self, now: Moment) -> f64 {
        if now < self.light_writes_until { KEPT_FOR_BUSY_LIGHT } else { KEPT_FOR_IDLE_LIGHT }
    }

    /// Has a batch wait for a row. Gives its reply slot back if it is refused instead.
    #[cold]
    fn hold(&mut self, now: Moment, waiting: Waiting<T>) -> Option<T> {
        let id = waiting.pipelining_pair().map(|(_, id)| id);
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
        let oldest = self.queue.pop_head_if(|oldest| footprint(oldest.size()) as f64 > most)?;
        self.count_out(&oldest);
        Some(oldest)
    }

    /// Gives up on the batches that have waited for `patience` or longer.
    pub fn expire(&mut self, now: Moment, patience: Duration) -> impl Iterator<Item = T> {
        let is_due = move |waiting: &Waiting<T>| now - waiting.since >= patience;
        let mut expired = Vec::from_iter(std::iter::from_fn(|| self.queue.pop_head_if(is_due)));
        if self.retry_came_at.is_some() && now >= self.search_at {
            self.search_at = now + SEARCH_EVERY;
            self.retry_came_at.take_if(|at| now - *at >= patience);
            expired.extend(self.queue.take_all(is_due));
        }
        let refused = expired.into_iter().map(|waiting| {
            if let (Some(thinning), Some(pair)) = (&mut self.thinning, waiting.pipelining_pair()) {
                thinning.keep_place(pair, waiting.first_came);
            }
            self.refuse(now, waiting)
        });
        Vec::from_iter(refused).into_iter()
    }

    /// Call when nothing could be packed. Once the log has been full for `patience`, this gives up on the
    /// batches of idempotent producers that pipeline. Each holds back the answers to stored batches behind it.
    /// If it times out meanwhile, librdkafka sends those again under a new epoch, and they are stored twice.
    pub fn refuse_pipelined(
        &mut self,
        now: Moment,
        fullness: f64,
        quota: u64,
        patience: Duration,
    ) -> Vec<T> {
        let Some(next) = self.queue.next() else { return Vec::new() };
        let is_light = next.flow().is_light();
        let kept = if is_light { 0.0 } else { self.kept_for_the_light(now) };
        let room = Room::Records.bytes_left(fullness + kept, quota);
        if footprint(next.size() + ENTRY_OVERHEAD) <= room
            || now - self.full.get_or_insert((now, fullness)).0 < patience
            || !std::mem::take(&mut self.has_new_batches)
        {
            return Vec::new();
        }
        self.refuse_all(now, |it| {
            it.pipelining_pair().is_some() && (is_light || !it.flow().is_light())
        })
    }

    /// Gives up on the batches for which nobody waits any more.
    pub fn withdraw(&mut self, now: Moment, is_abandoned: impl Fn(&T) -> bool) -> Vec<T> {
        self.refuse_all(now, |it| is_abandoned(&it.slot))
    }

    /// Gives up on the batches of a transaction that has ended. Its producer's next one would take them.
    pub fn end_transaction(&mut self, now: Moment, of: ProducerEpoch) -> Vec<T> {
        if !self.transacting.contains(&of.producer) {
            return Vec::new();
        }
        self.refuse_all(now, |it| {
            let sequence =
                it.batch.view().sequence().filter(|_| it.batch.view().is_transactional());
            sequence.is_some_and(|it| (it.producer, it.epoch) == (of.producer, of.epoch))
        })
    }

    fn refuse_all(&mut self, now: Moment, is_meant: impl Fn(&Waiting<T>) -> bool) -> Vec<T> {
        if self.held.batches.iter().any(&is_meant) {
            self.ask_for_rows_again(now, Moment::NEVER);
        }
        let taken = self.queue.take_all(is_meant).into_iter();
        Vec::from_iter(taken.map(|it| self.refuse(now, it)))
    }

    /// It has been taken from the queue.
    fn refuse(&mut self, now: Moment, waiting: Waiting<T>) -> T {
        self.count_out(&waiting);
        self.refused.add(now, waiting.partition, &waiting.batch);
        waiting.slot
    }

    /// This broker has begun to lead. What it refused before may since have gone to another leader.
    pub fn forget_refusals(&mut self) {
        self.refused.forget();
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use weir_types::{BatchBuilder, ProducerId, Reuse, Sequence, Timestamp, UserKey};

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

    /// Offers 2 MB/s for ten minutes, while an eighth of the quota is sealed at each of `seconds`.
    /// Returns the kB that were taken in each second, and the final fullness.
    fn offer_to_a_narrow_bucket(seconds: impl Fn(u64) -> bool) -> (Vec<u64>, f64) {
        let batch = BatchBuilder::default().record(Timestamp(0), &[0; 20_000]).build();
        let (mut queue, mut used, mut taken) = (ProposalQueue::default(), 0u64, vec![0; 600]);
        let fullness = |used| used as f64 / QUOTA as f64;
        for ms in (0..600_000).step_by(10) {
            let now = Moment::START + Duration::from_millis(ms);
            queue.note_fullness(now, fullness(used), QUOTA);
            queue.push(now, PartitionId::default(), batch.clone(), ()).unwrap();
            queue.expire(now, Duration::from_secs(3)).for_each(drop);
            while let Some(entry) =
                queue.pack(now, fullness(used), QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA))
            {
                used += footprint(entry.data.len());
                taken[ms as usize / 1000] += entry.data.len() as u64 / 1000;
            }
            if ms % 1000 == 0 && seconds(ms / 1000) {
                used = used.saturating_sub(QUOTA / 8);
            }
        }
        (taken, fullness(used))
    }

    #[test]
    fn a_bucket_that_takes_half_of_the_load_in_large_ranges_gives_a_steady_rate() {
        let (taken, fullness) = offer_to_a_narrow_bucket(|second| second % 12 == 0);
        assert!(taken.iter().all(|&kb| kb > 600), "{taken:?}");
        assert!(taken[120..].iter().all(|&kb| kb < 1700), "{taken:?}");
        assert!(fullness < 0.82, "{fullness}");
    }

    /// Its log is at 75%, and sealing frees 5 MB a second.
    fn behind_a_narrow_bucket<T>() -> (ProposalQueue<T>, Moment) {
        let (mut queue, mut now) = (ProposalQueue::default(), Moment::START);
        for fullness in [0.85, 0.8, 0.75] {
            now = now + Duration::from_secs(1);
            queue.note_fullness(now, fullness, QUOTA);
        }
        (queue, now)
    }

    #[test]
    fn behind_a_narrow_bucket_a_long_queue_takes_one_large_batch_of_each_producer() {
        let (mut queue, now) = behind_a_narrow_bucket();
        let offer = |queue: &mut ProposalQueue<_>, id, first| {
            let sequence = Sequence { producer: ProducerId(id), epoch: 0, first };
            let batch = BatchBuilder::default().sequence(sequence);
            let batch =
                batch.record(Timestamp(0), &vec![0; if id == 9 { 100 } else { 500_000 }]).build();
            !queue.turns_away(now, PartitionId::default(), &batch)
                && queue.push(now, PartitionId::default(), batch, (id, first)).is_ok()
        };
        let offered = [(7, 0), (7, 1), (7, 2), (7, 3), (8, 0), (8, 1), (8, 2), (9, 0), (9, 1)];
        let taken = offered.map(|(id, first)| offer(&mut queue, id, first));
        assert_eq!(taken, [true, true, true, false, true, true, false, true, true]);
        let pack = |second| {
            let now = now + Duration::from_secs(second);
            queue.pack(now, 0.75, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA))
        };
        let packed = Vec::from_iter((0..).map_while(pack).flat_map(|it| it.slots));
        assert_eq!(packed, [(7, 0), (7, 1), (7, 2), (8, 0), (8, 1), (9, 0), (9, 1)]);
        assert!(!offer(&mut queue, 8, 3), "it follows one that was refused");
        assert!(offer(&mut queue, 8, 2) && offer(&mut queue, 8, 3));
    }

    #[test]
    fn behind_a_narrow_bucket_a_retry_does_not_free_the_batches_that_wait_ahead_of_it() {
        let (mut queue, start) = behind_a_narrow_bucket();
        let at = |seconds| start + Duration::from_secs(seconds);
        let offer = |queue: &mut ProposalQueue<_>, seconds, first| {
            let sequence = Sequence { producer: ProducerId(7), epoch: 0, first };
            let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(0), b"");
            let batch = batch.build();
            assert!(!queue.turns_away(at(seconds), PartitionId::default(), &batch));
            queue.push(at(seconds), PartitionId::default(), batch, first).unwrap();
        };
        offer(&mut queue, 0, 0);
        offer(&mut queue, 1, 1);
        assert!(queue.expire(at(3), Duration::from_secs(3)).eq([0]));
        offer(&mut queue, 3, 0);
        let packed = queue.pack(at(3), 0.75, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
        assert_eq!(packed.map(|it| (it.slots, it.behind_refusals)), Some((vec![0], vec![1])));
    }

    #[test]
    fn behind_a_narrow_bucket_each_producer_is_served_once_in_a_round_that_outlasts_its_wait() {
        const PRODUCERS: u64 = 600;
        let (mut queue, start) = behind_a_narrow_bucket();
        let (mut served_at, mut longest) = (vec![start; PRODUCERS as usize], Duration::ZERO);
        let (mut due, mut dice) = (Vec::from_iter(0..PRODUCERS), StdRng::seed_from_u64(1));
        for now in (0..1200).map(|it| start + Duration::from_millis(50 * it)) {
            due.shuffle(&mut dice);
            for id in due.drain(..) {
                let sequence = Sequence { producer: ProducerId(id), epoch: 0, first: 0 };
                let batch = BatchBuilder::default().sequence(sequence);
                let batch = batch.record(Timestamp(0), &[0; 50_000]).build();
                assert!(!queue.turns_away(now, PartitionId::default(), &batch));
                queue.push(now, PartitionId::default(), batch, id).unwrap();
            }
            let entry = queue.pack(now, 0.75, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
            for id in entry.into_iter().flat_map(|it| it.slots) {
                served_at[id as usize] = now;
                due.push(id);
            }
            due.extend(queue.expire(now, Duration::from_secs(3)));
            longest = longest.max(now - *served_at.iter().min().unwrap());
        }
        // A round takes about 10 s.
        assert!(longest < Duration::from_secs(13), "{longest:?}");
    }

    #[test]
    fn behind_a_narrow_bucket_a_retry_passes_only_batches_that_can_keep_their_places() {
        let (mut queue, start) = behind_a_narrow_bucket();
        let at = |seconds| start + Duration::from_secs(seconds);
        let push = |queue: &mut ProposalQueue<_>, seconds, id: Option<u64>| {
            let sequence = id.map(|id| Sequence { producer: ProducerId(id), epoch: 0, first: 0 });
            let batch = sequence.into_iter().fold(BatchBuilder::default(), BatchBuilder::sequence);
            let batch = batch.record(Timestamp(0), b"").build();
            queue.push(at(seconds), PartitionId::default(), batch, id).unwrap();
        };
        push(&mut queue, 0, Some(7));
        push(&mut queue, 1, None);
        push(&mut queue, 2, Some(8));
        assert!(queue.expire(at(3), Duration::from_secs(3)).eq([Some(7)]));
        push(&mut queue, 3, Some(7));
        assert!(queue.queue.iter().map(|it| it.slot).eq([None, Some(7), Some(8)]));
        assert!(queue.expire(at(5), Duration::from_secs(3)).eq([None, Some(8)]));
    }

    #[test]
    fn behind_a_narrow_bucket_a_connection_that_turns_heavy_keeps_its_order() {
        let ((mut queue, start), mut packed) = (behind_a_narrow_bucket(), Vec::new());
        for serial in 0..100 {
            let flow = if serial < 50 { Flow::LIGHT } else { heavy() };
            queue.push(start, PartitionId::default(), batch_in(flow, 30_000), serial).unwrap();
        }
        for ms in 0..2000 {
            let now = start + Duration::from_millis(ms);
            let entry = queue.pack(now, 0.75, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
            packed.extend(entry.into_iter().flat_map(|it| it.slots));
        }
        assert_eq!(packed, Vec::from_iter(0..100));
    }

    #[test]
    fn an_outage_has_the_whole_log_whatever_the_rate_of_sealing_was() {
        let (_, fullness) = offer_to_a_narrow_bucket(|second| second < 540 && second % 12 == 0);
        assert!(fullness > 0.879, "{fullness}");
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

    fn batch_in(flow: Flow, size: usize) -> Batch {
        let mut batch = BatchBuilder::default().record(Timestamp(0), &vec![0; size]).build();
        batch.set_flow(flow);
        batch
    }

    fn heavy() -> Flow {
        Flow::heavy(UserKey::of(b"backfill"), false)
    }

    /// A heavy user offers 50 MB/s and a light one 200 kB/s for 30 s, while a range is sealed in each
    /// `ms_a_range`. Returns the light one's longest wait, the final fullness, and how full the log was
    /// when the heavy one was last served.
    fn flood_beside_a_light_user(ms_a_range: u64) -> (Duration, f64, f64) {
        let batches = [batch_in(heavy(), 50_000), batch_in(Flow::LIGHT, 100)];
        let (mut queue, mut used) = (ProposalQueue::default(), 0u64);
        let (mut longest, mut heavy_served_at) = (Duration::ZERO, 0.0);
        let fullness = |used| used as f64 / QUOTA as f64;
        for ms in 1..30_000 {
            let now = Moment::START + Duration::from_millis(ms);
            for batch in &batches {
                let slot = (batch.flow(), now);
                let refused = queue.push(now, PartitionId::default(), batch.clone(), slot).is_err();
                assert!(!refused || batch.flow() == heavy());
            }
            let mut done = Vec::from_iter(queue.expire(now, Duration::from_secs(3)));
            while let Some(entry) =
                queue.pack(now, fullness(used), QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA))
            {
                used += footprint(entry.data.len());
                let has_heavy = entry.slots.iter().any(|(flow, _)| !flow.is_light());
                heavy_served_at = if has_heavy { fullness(used) } else { heavy_served_at };
                done.extend(entry.slots);
            }
            let light = done.iter().filter(|(flow, _)| flow.is_light());
            longest = light.map(|&(_, since)| now - since).fold(longest, Duration::max);
            used = used.saturating_sub(if ms % ms_a_range == 0 { QUOTA / 16 } else { 0 });
        }
        (longest, fullness(used), heavy_served_at)
    }

    #[test]
    fn a_light_user_never_waits_beside_a_flood_at_twice_the_rate_of_sealing() {
        let (longest, fullness, _) = flood_beside_a_light_user(250);
        assert_eq!(longest, Duration::ZERO);
        assert!(fullness > 0.5, "{fullness}");
    }

    #[test]
    fn in_an_outage_all_of_the_logs_room_is_used_and_the_last_of_it_by_the_light() {
        let (_, fullness, heavy_served_at) = flood_beside_a_light_user(u64::MAX);
        assert!((0.875..=0.88).contains(&fullness), "{fullness}");
        assert!((0.84..=0.85).contains(&heavy_served_at), "{heavy_served_at}");
    }

    #[test]
    fn a_heavy_user_leaves_little_of_the_log_to_idle_light_ones() {
        let is_packed = |flow, fullness| {
            let (mut queue, now) = (ProposalQueue::default(), Moment::START);
            queue.push(now, PartitionId::default(), batch_in(flow, 1000), ()).unwrap();
            let entry = queue.pack(now, fullness, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
            assert_eq!(queue.has_lacked_room(now, Duration::ZERO), entry.is_none());
            entry.is_some()
        };
        assert!(is_packed(heavy(), 0.874) && !is_packed(heavy(), 0.876));
        assert!(is_packed(Flow::LIGHT, 0.8799));
    }

    #[test]
    fn a_light_batch_passes_a_flood_of_tiny_ones_that_wait() {
        let (mut queue, now) = (ProposalQueue::default(), Moment::START);
        for flow in std::iter::repeat_n(heavy(), 100_000).chain([Flow::LIGHT]) {
            queue.push(now, PartitionId::default(), batch_in(flow, 1), flow).unwrap();
        }
        let entry = queue.pack(now, 0.0, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
        assert_eq!(entry.unwrap().slots[0], Flow::LIGHT);
        assert!(!queue.is_empty());
    }

    #[test]
    fn users_take_turns_only_beyond_one_entry_or_when_the_log_is_short_of_room() {
        let (mut queue, now) = (ProposalQueue::default(), Moment::START);
        let [small, large] = [100, ENTRY_BYTES].map(|size| batch_in(heavy(), size));
        for (fullness, is_uncontended) in [(0.6, false), (0.4, true)] {
            queue.note_fullness(now, fullness, QUOTA);
            assert_eq!(queue.is_uncontended(&small), is_uncontended);
        }
        assert!(!queue.is_uncontended(&large));
        queue.push(now, PartitionId::default(), small.clone(), ()).unwrap();
        assert!(!queue.is_uncontended(&small), "it would overtake its own line");
    }

    #[test]
    fn a_producer_that_reuses_sequences_never_overtakes_what_its_last_connection_left() {
        let (mut queue, now) = (ProposalQueue::default(), Moment::START);
        for (first, flow) in [(0, heavy()), (1, Flow::LIGHT)] {
            let sequence = Sequence { producer: ProducerId(7), epoch: 0, first };
            let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(0), b"");
            let mut batch = batch.build().noting(Some(Reuse::Possible));
            batch.set_flow(flow);
            queue.push(now, PartitionId::default(), batch, first).unwrap();
        }
        let packed = queue.pack(now, 0.0, QUOTA, EntryFormat::PLAIN, None, |_| Some(QUOTA));
        assert_eq!(packed.unwrap().slots, [0, 1]);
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
